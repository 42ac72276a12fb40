"""Rules by which repair on a single path ends in a bounded time, and not by chance."""

import random
from itertools import pairwise

from cellmesh.protocol.access.contention import WindowBackoff
from cellmesh.protocol.access.neighbours import MIN_NEARNESS
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.sync.queue import GossipQueue
from cellmesh.protocol.sync.repair import Reception
from cellmesh.protocol.sync.reporter import Reporter
from cellmesh.protocol.sync.summaries import find_settled_bound
from cellmesh.protocol.values import RING_SIZE
from cellmesh.protocol.wire.frames import ALL_TOPIC, Filter, Route, Summary
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.protocol.test_small_mesh_backlog import build_turn, create_relay
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts
from tests.support.open_bugs import measure_wait_s


def fill_rings(relay_node, senders):
    """Return the repair and the relay of `relay_node`, which holds a ring of each of `senders`."""
    for _ in range(RING_SIZE):
        relay_node.timeline.advance(4)
        relay_node.merge_records(*(x.send_acknowledged_message("#all", "ok") for x in senders))
    relay_node.timeline.advance(600)
    repair, relay = create_relay(relay_node)
    for old, new in relay_node.state.take_changes():
        repair.index.note_change(old, new)
    return repair, relay


def list_filters(node, relay, turn_count):
    filters = []
    for _ in range(turn_count):
        node.timeline.advance(13)
        filters += [each for each in build_turn(node, relay) if isinstance(each, Filter)]
    return filters


def test_relay_sweeps_all_keys_soon_after_a_node_returns(ana, ben, cho, ridge):
    repair, relay = fill_rings(ridge, [ana, ben, cho])
    relay.set_peers(set(), 4, 0)
    list_filters(ridge, relay, 200)
    assert len(list_filters(ridge, relay, 100)) < 15
    relay.note_sender(ana.address, 1, ridge.now_us)
    swept = {
        entry.key
        for each in list_filters(ridge, relay, 45)
        for entry in repair.index.list_entries(ALL_TOPIC, each.start, each.end)
    }
    assert swept == {each.key for each in repair.index.list_entries(ALL_TOPIC, 0, 1 << 60)}


def test_leaf_gets_a_summary_of_a_range_that_is_too_large_for_its_turn(ana, ben, cho, ridge):
    """A leaf sends its requests in turns, behind its route, and has no reports."""
    holder, _ = fill_rings(ridge, [ana, ben])
    messages = [x for each in (ana, ben) for x in ridge.state.store.list_messages(each.address)]
    cho.merge_records(*messages[:-1])
    leaf, _ = create_relay(cho)
    leaf.set_role(False, cho.now_us)
    for old, new in cho.state.take_changes():
        leaf.index.note_change(old, new)
    body, topic = ridge.create_body(now_us=ridge.now_us), messages[0].recipient
    bounds = (find_settled_bound(topic, body, ridge.grid), 0)
    assert holder.summarizer._add_summary(body, [topic], list(bounds))
    leaf.receive_summary(body.items[0], Reception(body.origin, 1, MIN_NEARNESS), cho.now_us)
    cho.timeline.advance(60)
    (turn := cho.create_body(now_us=cho.now_us)).add_item(Route(0, 0, 1, ridge.address, 22))
    leaf.add_requests(turn, 0, cho.now_us)
    request = Filter(topic, 0, bounds[0], 0, 0)
    assert turn.items[1:] == [request]
    holder.receive_filter(request, Reception(turn.origin, 1, MIN_NEARNESS), ridge.now_us)
    holder.summarizer.add_splits(answer := ridge.create_body(now_us=ridge.now_us), 0)
    assert len(answer.items[0].bounds) > len(bounds)


def test_relay_sends_its_filter_of_a_range_that_it_cannot_split(ana, ridge):
    """A summary would have the same range, which the radio would request again without end."""
    message = ana.send_message("#all", "text")
    ridge.merge_records(message)
    ridge.timeline.advance(600)
    repair, _ = create_relay(ridge)
    repair.index.note_change(None, message)
    report = ana.create_body(SlotKind.REPORT, ana.now_us)
    end = find_settled_bound(message.recipient, report, ana.grid)
    request = Filter(message.recipient, 0, end, 0, 0)
    repair.receive_filter(request, Reception(report.origin, 0, 1), ridge.now_us)
    repair.add_requests(turn := ridge.create_body(now_us=ridge.now_us), 0, ridge.now_us)
    repair.summarizer.add_splits(turn, 0)
    (answer,) = turn.items
    assert answer[:3] == request[:3]
    assert answer.bits


def measure_lossy_repair_s(monkeypatch, seed):
    """Return when an old message has crossed a link of two relays that loses 70% of the frames."""
    names, rng = ["ana", "ben", "cho", "dev", "eve", "fay"], random.Random(seed)
    mesh = start_linked_mesh(names, pairwise(names), seed=seed)
    mesh.advance(200)
    for pair in (("cho", "dev"), ("dev", "cho")):
        mesh.set_link_blocked(*pair, True)
    mesh.send_message("ana", "fay", "text")
    mesh.advance(60)
    for name in names[:3]:
        mesh.apply_action("crash", [name])
        mesh.apply_action("start", [name])
    for pair in (("cho", "dev"), ("dev", "cho")):
        mesh.set_link_blocked(*pair, False)
    with monkeypatch.context() as patch:
        for sender, receiver in ((2, 3), (3, 2)):
            drop_frames(
                patch,
                lambda frame, _, sender=sender: (
                    frame.origin.sender == sender and rng.random() < 0.7
                ),
                receiver,
            )
        return measure_wait_s(mesh, lambda: read_texts(mesh, "fay"), 2400)


def test_old_message_crosses_a_lossy_link_of_two_relays(monkeypatch):
    delays_s = [measure_lossy_repair_s(monkeypatch, seed) for seed in range(1, 9)]
    assert max(delays_s) < 900


def test_answer_is_repeated_until_the_requesting_peer_has_it(ana, ben, cho, ridge):
    queue, message = GossipQueue(ridge.address, ridge.grid), ana.send_message("#all", "text")
    queue.set_peers({ben.address, cho.address}, 2)
    queue.request_record(message, 1, 0)
    queue.note_requester(message.key, ben.address)
    for _ in range(2):
        (item,) = queue.list_due_items(0)[1]
        queue.note_send(item, 1)
    queue.note_holder(message.key, ben.address)
    assert queue.list_due_items(0) == ([], [])


def test_radios_that_hear_each_others_reservations_share_the_window(ana):
    backoff, grid = WindowBackoff(ana.grid), ana.grid
    slot = grid.get_slot(SlotKind.WINDOW, 100)
    for address in range(1, 15):
        backoff.note_contender(address, slot - 1)
    assert 15 * backoff.get_probability(slot, False) < 2
    assert backoff.get_probability(slot, True) == 1  # A new message does not wait.
    assert backoff.get_probability(grid.get_slot(SlotKind.WINDOW, 110), False) == 1


def test_owner_retries_a_report_of_which_only_heartbeats_are_echoed(ana):
    reporter = Reporter(ana.context, ana.grid, ana.state)
    ana.write_position(45.1)
    for form in (Form.FULL, Form.HEARTBEAT, Form.HEARTBEAT, Form.HEARTBEAT):
        assert not reporter.lacks_proof(ana.now_us)
        ana.timeline.advance(30)
        reporter.note_echo(ana.state.get_row(ana.address, form, ana.now_us))
    assert reporter.lacks_proof(ana.now_us)
    assert reporter.choose_row(ana.now_us).form is not Form.HEARTBEAT


def test_backlog_of_cells_on_a_single_path_goes_before_summaries(ana, ben, cho, ridge):
    cells = [each.write_status("on the north road") for each in (ana, ben, cho)]
    ridge.merge_records(*cells)
    summary_count = 0
    for _ in range(40):
        ridge.timeline.advance(60)
        _, relay = create_relay(ridge)
        for cell in cells:
            relay.offer_record(cell, 1, ridge.now_us)
        summary_count += Summary in map(type, build_turn(ridge, relay))
    assert summary_count < 20  # Some turns have one, so that no topic starves.
