"""Rounds after the loss of a poll, a forward or the root."""

from dataclasses import replace

from cellmesh.protocol.access import polling
from cellmesh.protocol.node import CellNode
from cellmesh.protocol.wire.frames import Entry, Role
from tests.support.round_log import RoundLog
from tests.support.valley import (
    decode_frame,
    find_root,
    generate_valley,
    get_node_state,
    get_scheduled_share,
    list_nodes,
    start_valley,
)


def start_rounds(radio_count=42, repeater_count=6):
    scenario = replace(generate_valley(radio_count, repeater_count, 2000), messages=())
    mesh = start_valley(scenario, settling_time_s=150)
    return mesh, RoundLog(mesh)


def drop_frames(monkeypatch, receiver, is_dropped):
    """Make `receiver` fail to decode some frames, which it still senses. Return their bodies."""
    receive_frame, bodies = CellNode.receive_frame, []

    def receive_other_frame(node, arrival_us, payload, rssi_dbm):
        context = get_node_state(node).context
        if context.address == receiver and is_dropped(
            body := decode_frame(context.network, payload)
        ):
            bodies.append(body)
            return False
        return receive_frame(node, arrival_us, payload, rssi_dbm)

    monkeypatch.setattr(CellNode, "receive_frame", receive_other_frame)
    return bodies


def list_entry_ids(content):
    return [item.id for item in content.items if isinstance(item, Entry)]


def find_schedule_senders(mesh, log):
    log.take_frames()
    mesh.advance(30)
    return {each.sender for each in log.take_frames() if each.starts_round}


def test_lost_poll_is_repeated_and_rows_that_do_not_fit_the_repeat_follow(monkeypatch):
    mesh, log = start_rounds(80, 7)
    mesh.advance(150)  # In the census, several repeaters deliver the same rows.
    root = find_root(mesh)

    def is_first_full_poll(body):
        if lost or body.header.role is not Role.GATHER or len(body.content.records) < 6:
            return False
        monkeypatch.setattr(polling, "MAX_POLL_STEP_COUNT", 13)  # About three rows.
        return True

    lost = drop_frames(monkeypatch, root, is_first_full_poll)
    frames = next(each for each in log.iterate_rounds(timeout_s=120) if lost)
    records = lost[0].content.records
    repeater = next(each.sender for each in frames if repr(each.content.records) == repr(records))
    polls = frames[-1].header.schedule.polls
    assert (repeater, True) in ((poll.address, poll.is_repeat) for poll in polls)
    held = get_node_state(mesh.get_node(root)).replica.records

    def list_missing_addresses():
        return [
            each.address
            for each in records
            if held[each.address] is None or held[each.address].row.tick < each.tick
        ]

    monkeypatch.undo()
    missing_count = len(list_missing_addresses())
    log.finish_round()
    assert 0 < len(list_missing_addresses()) < missing_count
    tasks = get_node_state(mesh.get_node(repeater)).backlog.rows
    assert all(tasks[address].send_count == 0 for address in list_missing_addresses())
    mesh.wait_until(lambda: not list_missing_addresses(), 60)


def test_lost_forward_is_often_recovered_in_the_same_round(monkeypatch):
    """A repeater resends at random, because its forward may have collided with another."""
    mesh, log = start_rounds()
    root, message_id, recovered_count = find_root(mesh), None, 0

    def is_offer_or_first_forward(body):
        is_first = not any(each.header.role is Role.GATHER for each in lost)
        return is_first and message_id in list_entry_ids(body.content)

    lost = drop_frames(monkeypatch, root, is_offer_or_first_forward)
    for sender in list_nodes(mesh, is_repeater=False)[::2]:
        log.finish_round()
        lost.clear()
        message_id = mesh.send_message(sender, "#all", "smoke on the east ridge")
        frames = log.finish_round()
        has_lost_forward = any(each.header.role is Role.GATHER for each in lost)
        recovered_count += has_lost_forward and message_id in list_entry_ids(frames[-1].content)
    assert recovered_count >= 12  # Of 21.


def test_root_with_weak_reception_hands_over_without_a_pause(monkeypatch):
    mesh, log = start_rounds()
    root = find_root(mesh)
    receive_frame = CellNode.receive_frame
    max_rssi_dbm = int(mesh.provisionings[0].network.radio.sensitivity_dbm) + 9

    def receive_weak_frame(node, arrival_us, payload, rssi_dbm):
        if get_node_state(node).context.address == root:
            rssi_dbm = min(rssi_dbm, max_rssi_dbm)
        return receive_frame(node, arrival_us, payload, rssi_dbm)

    monkeypatch.setattr(CellNode, "receive_frame", receive_weak_frame)
    rounds = log.iterate_rounds(timeout_s=900)
    handover = next(frames[-1] for frames in rounds if frames[-1].header.route.root != root)
    assert handover.sender == root
    first = log.finish_round()[-1]
    assert first.sender == first.header.route.root == handover.header.route.root
    assert first.end_us - handover.end_us < 2 * handover.header.schedule.period_us
    assert find_schedule_senders(mesh, log) == {first.sender}


def test_dead_root_is_replaced_by_one_repeater_before_any_node_leaves_rounds():
    mesh, log = start_rounds()
    last = log.finish_round()[-1]
    mesh.apply_action("crash", [last.sender])
    mesh.wait_until(lambda: find_root(mesh) != last.sender or get_scheduled_share(mesh) < 1, 300)
    assert get_scheduled_share(mesh) == 1
    assert mesh.now_us - last.end_us < 10 * last.header.schedule.period_us
    mesh.advance(30)
    assert find_schedule_senders(mesh, log) == {find_root(mesh)} != {last.sender}
