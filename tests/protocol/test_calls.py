"""Each call for help keeps its identity and its text, and only a client of its owner ends it."""

import random

import pytest

from cellmesh.node.writes import EmergencyWrite
from cellmesh.protocol.calls import unpack_call
from cellmesh.protocol.core.call_log import MAX_ENDED_CALL_COUNT
from cellmesh.protocol.core.records import (
    CALL_LOG,
    EMERGENCY,
    IDENTITY,
    MEMBER,
    POSITION,
    STATUS,
    TELEMETRY,
    Cell,
)
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.effects import CellAcknowledged
from cellmesh.protocol.values import PLACE_KINDS, WriteRefusedError
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.protocol_stack import ProtocolStack


def write_emergency(owner, text, call_id=None):
    """Return the id of the call. The minute between writes keeps them within the rate limit."""
    owner.timeline.advance(60)
    copy = owner.state.write_emergency(text, owner.now_us, call_id)
    owner.sync_effects()
    return (call := unpack_call(copy.value)) and call.call_id


def list_calls(reader, owner):
    return [(call.text, call.is_active) for call in reader.view_owner(owner).calls]


def get_shown_call(reader, owner):
    view = reader.view_owner(owner)
    return unpack_call({**view.last_known, **view.cells}[EMERGENCY].copy.value)


def test_call_with_the_same_text_is_a_new_write(ana, ben):
    call_ids = [write_emergency(ana, "trapped") for _ in range(2)]
    ben.receive_all(ana)
    assert [call.call_id for call in ben.view_owner(ana).calls] == call_ids
    assert list_calls(ben, ana) == [("trapped", False), ("trapped", True)]
    assert call_ids[0] != call_ids[1]


def test_reader_that_was_away_gets_each_cleared_call(ana, ben):
    for text in ("two trapped", "one hurt", ""):
        write_emergency(ana, text)
        write_emergency(ana.restart(), None)
    ben.receive_all(ana)
    expected = [("two trapped", False), ("one hurt", False), ("", False)]
    assert list_calls(ben, ana) == list_calls(ben.restart(), ana) == expected


def test_reader_keeps_a_replaced_call_without_the_log_of_its_owner(ana, ben):
    for text in ("two trapped", "fire near"):
        write_emergency(ana, text)
        ben.merge_records(ana.get_cell(ana, EMERGENCY))
    assert list_calls(ben.restart(), ana) == [("two trapped", False), ("fire near", True)]


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("is_cleared", [False, True])
def test_calls_keep_their_order_if_the_log_overtakes_the_cell(ana, ben, has_restart, is_cleared):
    write_emergency(ana, "first")
    if is_cleared:
        write_emergency(ana, None)
    ben.receive_all(ana)
    for text in ("second", "third", "fourth"):
        write_emergency(ana.restart() if has_restart else ana, text)
    ben.merge_records(ana.get_cell(ana, CALL_LOG))
    assert list_calls(ben, ana) == [("first", not is_cleared), ("second", False), ("third", False)]


def test_clear_of_an_earlier_call_is_refused(ana):
    with pytest.raises(WriteRefusedError, match="knows of none"):
        write_emergency(ana, None, "0-1")
    first_id, second_id = (write_emergency(ana, text) for text in ("first", "second"))
    with pytest.raises(WriteRefusedError, match=f"present call, which is '{second_id}'"):
        write_emergency(ana, None, first_id)
    assert get_shown_call(ana, ana).is_active
    assert [write_emergency(ana, None, second_id) for _ in range(2)] == [second_id] * 2
    assert list_calls(ana, ana) == [("first", False), ("second", False)]


@pytest.mark.parametrize("has_earlier_call", [False, True])
@pytest.mark.parametrize("is_call_first", [False, True])
def test_higher_stamp_of_a_lost_disk_ends_no_call(ana, ben, cho, is_call_first, has_earlier_call):
    ana.wall_clock_error_s = 3600
    if has_earlier_call:
        write_emergency(ana.restart(), "drill")
    write_emergency(ana.restart(), None)
    cells = [ana.get_cell(ana, EMERGENCY)]
    ana.wall_clock_error_s = 0
    call_id = write_emergency(ana.wipe(), "trapped")
    cells.insert(not is_call_first, ana.get_cell(ana, EMERGENCY))
    ben.merge_records(*cells)
    assert not unpack_call(ben.get_cell(ana, EMERGENCY).value or "-0-1 ").is_active
    cho.merge_records(*ben.restart().list_records())
    ana.wipe().merge_records(*cho.list_records())
    for node in (ana, ben, cho):
        assert EMERGENCY not in node.view_owner(ana).cells
        assert get_shown_call(node, ana).call_id == call_id
        assert get_shown_call(node, ana).is_active
    write_emergency(ana, None, call_id)
    ben.receive_all(ana)
    assert list_calls(ben, ana) == [("drill", False)] * has_earlier_call + [("trapped", False)]


def test_clear_that_knew_of_no_call_ends_none(ana, ben):
    """After a restart, the disk may be a backup from before the call."""
    write_emergency(ana, "trapped")
    ben.receive_all(ana)
    write_emergency(ana.wipe(), None)
    ben.receive_all(ana)
    ana.restart().receive_all(ben)
    assert list_calls(ana, ana) == list_calls(ben, ana) == [("trapped", True)]


@pytest.mark.parametrize("is_clear_sent_first", [False, True])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_clear_of_all_calls_ends_those_that_its_boot_recovers(
    ana, ben, cho, is_wiped, is_clear_sent_first
):
    write_emergency(ana, "drill")
    snapshot = {} if is_wiped else ana.take_snapshot()
    write_emergency(ana.restart(), "trapped")
    for reader in (ben, cho):
        reader.receive_all(ana)
    write_emergency(ana.restart(snapshot), None)
    if is_clear_sent_first:
        ben.receive_all(ana)
    ana.receive_all(ben)
    ben.receive_all(ana.restart())
    assert cho.receive_frame(ana, [ana.get_cell(ana, EMERGENCY)])  # Without the log.
    for node in (ana, ben, cho):
        assert list_calls(node, ana) in (
            [("drill", False), ("trapped", False)],
            [("trapped", False), ("drill", False)],
        )
        assert EMERGENCY in node.view_owner(ana).cells


def test_clear_of_all_calls_ends_no_later_call_of_its_boot(ana, ben):
    """The later call enters the reader's log, because it loses against the lost disk's stamp."""
    ana.wall_clock_error_s = 3600
    write_emergency(ana.restart(), "trapped")
    ben.receive_all(ana)
    ana.wall_clock_error_s = 0
    write_emergency(ana.wipe(), None)
    write_emergency(ana, "hurt")
    ben.merge_records(ana.get_cell(ana, EMERGENCY))
    ana.receive_all(ben)
    ben.receive_all(ana)
    assert list_calls(ana, ana) == list_calls(ben, ana) == [("trapped", False), ("hurt", True)]


def test_clear_of_all_calls_ends_no_later_call_from_another_host(ana, ben):
    spare = ProtocolStack(ana.provisioning, ana.timeline, seed=1)
    write_emergency(ana, None)
    write_emergency(spare, "trapped")
    ben.receive_all(spare)
    ana.receive_all(ben)
    ben.receive_all(ana)
    assert list_calls(ana, ana) == list_calls(ben, ana) == [("trapped", True)]


def test_mesh_ends_a_lost_call_after_a_clear_before_any_contact(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", EmergencyWrite("trapped"))
    mesh.advance(60)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", EmergencyWrite(None))
    mesh.advance(120)
    for name in ("ana", "ben", "ridge"):
        assert [call[2:] for call in mesh.get_owner(name, "ana").calls] == [("trapped", False)]
    assert mesh.finish().violations == []


def test_named_clear_ends_only_its_call(ana, ben):
    write_emergency(ana, "trapped")
    ben.receive_all(ana)
    call_id = write_emergency(ana.wipe(), "hurt")
    ana.receive_all(ben)
    write_emergency(ana, None, call_id)
    assert get_shown_call(ana, ana)[2:] == ("trapped", True)


def test_call_whose_end_has_left_the_log_ends_at_a_reader_that_was_away(ana, ben, cho):
    write_emergency(ana, "first")
    ben.receive_all(ana)
    for index in range(MAX_ENDED_CALL_COUNT + 3):
        write_emergency(ana.restart(), f"call {index}")
    write_emergency(ana, None)
    cho.receive_all(ana)
    assert len(list_calls(cho, ana)) == MAX_ENDED_CALL_COUNT + 1
    assert cho.view_owner(ana).omitted_call_count == 3
    for receiver, sender in ((ben, cho), (ana, ben), (ben, ana)):
        receiver.receive_all(sender)
    assert not any(is_active for _, is_active in list_calls(ben, ana))


def test_call_of_record_format_7_is_cleared_by_either_format(ana, ben, cho):
    call = Cell(ana.address, EMERGENCY, 1_800_000_000_000, "!trapped")
    for node in (ana, ben, cho):
        node.merge_records(call)
    assert list_calls(ben, ana) == [("trapped", True)]
    cho.merge_records(call._replace(stamp=call.stamp + 1, value=""))
    write_emergency(ana, None, get_shown_call(ben, ana).call_id)
    ben.receive_all(ana)
    assert list_calls(ben, ana) == list_calls(cho, ana) == [("trapped", False)]


def test_cells_of_a_walk_in_are_acknowledged_only_with_its_identity(dee):
    write_emergency(dee, "trapped")
    dee.write_status("at the gate")
    for kind in (EMERGENCY, STATUS):
        dee.state.note_held_elsewhere(dee.get_cell(dee, kind))
    assert dee.take_events(CellAcknowledged) == []
    assert dee.state.has_pending_call
    dee.state.note_held_elsewhere(dee.get_cell(dee, MEMBER))
    assert {each.copy.kind for each in dee.take_events(CellAcknowledged)} == {EMERGENCY, STATUS}
    assert not dee.state.has_pending_call


@pytest.mark.parametrize("kind", ["emergency", "urgent message", "message", "place"])
def test_walk_in_is_acknowledged_only_by_a_holder_of_its_identity(dee, kind):
    state, identity = dee.state, dee.get_cell(dee, MEMBER)
    first_holder, rebooted_holder, third_holder = (1, 10), (1, 11), (2, 20)
    state.note_held_elsewhere(identity, first_holder)
    if kind == "emergency":
        write_emergency(dee, "trapped")
    elif kind == "place":
        state.write_cell(PLACE_KINDS[0], "hazard", dee.now_us)
    else:
        state.send_message("#all", "trapped", dee.now_us, is_urgent=kind != "message")
    (call,) = state.unacknowledged.values()
    state.note_held_elsewhere(call, rebooted_holder)
    assert state.has_pending_call == (kind not in ("message", "place"))
    assert list(state.unacknowledged.values()) == [identity]
    state.note_held_elsewhere(identity, third_holder)
    assert list(state.unacknowledged.values()) == [call]
    state.note_held_elsewhere(call, rebooted_holder)
    state.note_held_elsewhere(identity, rebooted_holder)
    assert not state.has_pending_call
    assert state.unacknowledged == {}


@pytest.mark.parametrize(
    ("kind", "value"),
    [(STATUS, "at the gate"), (IDENTITY, "Dee"), (POSITION, (1, 2)), (TELEMETRY, 0)],
)
@pytest.mark.parametrize("is_adopted", [False, True])
def test_every_cell_of_a_walk_in_needs_a_holder_of_its_identity(dee, kind, value, is_adopted):
    dee.state.write_cell(kind, value, dee.now_us)
    cell = dee.get_cell(dee, kind)
    if is_adopted:
        dee.wipe().merge_records(cell)
    state, identity = dee.state, dee.get_cell(dee, MEMBER)
    for record, holder in ((identity, (1, 10)), (cell, (2, 20))):
        dee.timeline.advance(600)
        state.note_contact(*holder, dee.now_us, dee.now_us)
        state.note_held_elsewhere(record, holder)
    assert dee.take_events(CellAcknowledged) == []
    assert state.unacknowledged[identity.key] == identity
    state.note_held_elsewhere(identity, (2, 20))
    assert [each.copy.kind for each in dee.take_events(CellAcknowledged)] == [kind]


def test_position_of_a_walk_in_waits_for_the_echo_of_a_holder_in_range(dee):
    state = dee.state
    state.note_contact(1, 10, dee.now_us, dee.now_us)
    state.note_held_elsewhere(dee.get_cell(dee, MEMBER), (1, 10))
    dee.write_position(45.1)
    state.note_held_elsewhere(dee.get_cell(dee, POSITION), (2, 20))
    assert (dee.take_events(CellAcknowledged), state.unacknowledged) == ([], {})
    state.note_held_elsewhere(dee.get_cell(dee, POSITION), (1, 10))
    assert len(dee.take_events(CellAcknowledged)) == 1
    state.note_contact(1, 11, dee.now_us, dee.now_us)
    dee.write_position(45.2)
    state.note_held_elsewhere(dee.get_cell(dee, POSITION), (1, 11))
    assert list(state.unacknowledged) == [(dee.address, MEMBER)]


@pytest.mark.parametrize("is_first_cleared", [False, True])
def test_clear_ends_the_call_of_an_earlier_boot_without_the_log(ana, ben, is_first_cleared):
    write_emergency(ana, "first boot")
    ben.receive_all(ana)
    if is_first_cleared:
        write_emergency(ana, None)
    ana.restart()
    for text in ("second boot", None):
        write_emergency(ana, text)
        ben.synchronize_clocks(ana)
        assert ben.receive_frame(ana, [ana.get_cell(ana, EMERGENCY)])
    assert list_calls(ben, ana) == [("first boot", False), ("second boot", False)]
    assert list_calls(ben.restart(), ana) == [("first boot", False), ("second boot", False)]


def test_receipt_ends_a_replaced_call_and_no_later_one_of_its_boot(ana, ben, cho):
    write_emergency(ana, "first")
    snapshot = ana.take_snapshot()
    ben.receive_all(ana)
    write_emergency(ana, "second")
    cho.merge_records(ana.get_cell(ana, EMERGENCY))
    write_emergency(ana.restart(snapshot), "third")
    for reader in (ben, cho):
        reader.merge_records(ana.get_cell(ana, EMERGENCY), *ana.list_receipts())
    assert list_calls(ben, ana) == [("first", False), ("third", True)]
    assert list_calls(cho, ana) == [("second", True), ("third", True)]


def test_adopted_call_of_a_walk_in_is_acknowledged_only_with_its_identity(dee):
    write_emergency(dee, "trapped")
    call = dee.get_cell(dee, EMERGENCY)
    dee.wipe().merge_records(call)
    assert dee.take_events(CellAcknowledged) == []
    for record in (call, dee.get_cell(dee, MEMBER)):
        dee.state.note_held_elsewhere(record)
    assert [each.copy.kind for each in dee.take_events(CellAcknowledged)] == [EMERGENCY]


def test_owner_keeps_its_clear_over_a_higher_version_of_that_call(ana):
    write_emergency(ana, "trapped")
    call = ana.get_cell(ana, EMERGENCY)
    write_emergency(ana, None)
    ana.restart().merge_records(call._replace(stamp=call.stamp + 3_600_000))
    assert list_calls(ana, ana) == [("trapped", False)]


@expect_miss("journal/bug-place-hides-emergency.md")
def test_restarted_reader_shows_a_status_although_it_lacks_a_place(ana, ben):
    ben.merge_records(ana.write_status("at the gate"))
    ana.state.write_cell(PLACE_KINDS[0], "hazard", ana.now_us)
    ben.restart().timeline.advance(60)
    ben.synchronize_clocks(ana)
    assert ben.receive_frame(ana, (), [(ana, Form.FULL)])
    view = ben.view_owner(ana)
    assert (view.cells | view.last_known)[STATUS].copy.value == "at the gate"
    check_limit([len(view.last_known)], 0, 1)


def test_restarted_reader_shows_an_emergency_although_it_lacks_a_place(ana, ben):
    write_emergency(ana, "trapped")
    ben.receive_all(ana)
    ana.state.write_cell(PLACE_KINDS[0], "perimeter", ana.now_us)
    ben.restart().timeline.advance(60)
    ben.synchronize_clocks(ana)
    assert ben.receive_frame(ana, (), [(ana, Form.FULL)])
    assert list_calls(ben, ana) == [("trapped", True)]
    assert get_shown_call(ben, ana).is_active
    assert EMERGENCY in ben.view_owner(ana).cells
    ben.receive_all(ana)
    assert {EMERGENCY, PLACE_KINDS[0]} <= ben.view_owner(ana).cells.keys()


def test_call_hash_vouches_for_no_earlier_call_and_no_other_cell(ana, ben):
    ana.write_status("all well")
    ana.state.write_cell(PLACE_KINDS[0], "hazard", ana.now_us)
    write_emergency(ana, "trapped")
    ben.receive_all(ana)
    ana.write_status("hurt")
    ana.state.write_cell(PLACE_KINDS[0], "", ana.now_us)
    write_emergency(ana, "two trapped")
    ben.restart().timeline.advance(60)
    ben.synchronize_clocks(ana)
    assert ben.receive_frame(ana, (), [(ana, Form.FULL)])
    assert ben.view_owner(ana).cells == {}
    ben.merge_records(ana.get_cell(ana, EMERGENCY))
    assert ben.view_owner(ana).cells.keys() == {EMERGENCY}
    assert get_shown_call(ben, ana).text == "two trapped"


@pytest.mark.parametrize("seed", range(60))
def test_calls_converge_under_lost_disks_and_wrong_clocks(ana, ben, cho, seed):
    """A call that no client has ended is active at each node that has ever listed it."""
    rng, nodes, snapshots = random.Random(seed), (ana, ben, cho), [{}]
    ended_ids, listed_ids = set(), {ben: set(), cho: set()}
    raised_ids, cleared_ids = set(), set()  # The latter precede a clear of the present boot.

    def get_active_ids(node):
        return {call.call_id for call in node.view_owner(ana).calls if call.is_active}

    for step in range(40):
        if (action := rng.randrange(6)) < 2:
            ended_ids |= get_active_ids(ana)
            call_id = write_emergency(ana, f"call {step}" if action else None)
            raised_ids.add(call_id)
            cleared_ids = cleared_ids if action else set(raised_ids)
        elif action == 2:
            cleared_ids = set()
            snapshots.append(ana.take_snapshot())
            ana.wall_clock_error_s = rng.choice((None, 0, 0, -3600, 3600))
            ana.restart(rng.choice((snapshots[-1], rng.choice(snapshots))))
        else:
            receiver, sender = rng.sample(nodes, 2)
            receiver.merge_records(*(x for x in sender.list_records() if rng.random() < 0.7))
            ended_ids |= cleared_ids & {
                x.call_id for x in ana.view_owner(ana).calls if not x.is_active
            }
        for reader, call_ids in listed_ids.items():
            call_ids |= get_active_ids(reader)
            assert call_ids - ended_ids <= get_active_ids(reader)
    for receiver, sender in ((ana, ben), (ana, cho), (ben, ana), (cho, ana)) * 3:
        ana.timeline.advance(100)
        receiver.receive_all(sender)
    assert len({node.get_cell(ana, CALL_LOG) for node in nodes}) == 1
    assert len({node.view_owner(ana).calls for node in nodes}) == 1


@expect_miss("journal/bug-clear-misses-lost-calls.md")
def test_clear_ends_a_lost_call_although_the_mesh_clock_has_paused(start_mesh):
    mesh, names = start_mesh(("ana",), duration_s=1500), ["ridge", "ana"]
    for action in ("clock_unset", "crash", "wipe", "start"):
        mesh.apply_action(action, names)
    mesh.advance(90)
    mesh.write_cell("ana", EmergencyWrite("trapped"))
    mesh.wait_until(lambda: mesh.get_owner("ridge", "ana").calls, 120)
    mesh.apply_action("crash", names)
    for action in ("wipe", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.advance(20)
    mesh.write_cell("ana", EmergencyWrite(None))
    mesh.advance(240)
    mesh.apply_action("start", ["ridge"])
    mesh.advance(300)
    calls = mesh.get_owner("ridge", "ana").calls
    assert [each.text for each in calls] == ["trapped"]
    assert mesh.finish().violations == []
    check_limit([sum(each.is_active for each in calls)], 0, 1)
