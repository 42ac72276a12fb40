"""The checks of urgent messages, confirmations and final deliveries report a doctored record."""

import msgspec
import pytest
from msgspec.structs import replace

from audit import record
from audit.checks.calls import check_calls
from audit.checks.cells import check_cell_continuity
from audit.checks.durability import check_acknowledged_cells, check_own_cells
from audit.checks.index import RecordIndex, convert_value
from audit.checks.timing import measure_timing
from audit.report import check_record, report_record
from cellmesh.client.model import (
    Call,
    Cell,
    CellWrite,
    Confirmation,
    Emergency,
    LateCells,
    Place,
    Position,
    Version,
)
from tests.support.audit_record import END_S, NEW, NODES, OLD, REPUBLISHED

FIXES = Position(39.1, -121), Position(39.2, -121)
UNCONFIRMED = Confirmation(0, 1, ("reader",))
CONFIRMED = Confirmation(1, 1, ())


def report_confirmation(builder, time_s, send, confirmation, state="acknowledged"):
    message = replace(send.result, state=state, confirmation=confirmation)
    builder.events.append(record.WriteUpdate("owner", time_s, message))


def send_urgent_messages(builder, times_s):
    for time_s in times_s:
        builder.deliver_message(time_s + 1, builder.send_message(time_s, urgent=True))


@pytest.mark.parametrize(("delivery_s", "exit_status"), [(3100, 0), (3101, 1)])
def test_delivery_after_ten_minutes_of_quiet_fails_the_audit(
    builder, tmp_path, delivery_s, exit_status
):
    builder.deliver_message(delivery_s, builder.send_message(700))
    path = tmp_path / "findings.txt"
    assert report_record(builder.build_index(), path) == exit_status
    assert "late_convergence" in path.read_text()
    assert ("acknowledged_delivery_missing" in path.read_text()) == bool(exit_status)


@pytest.mark.parametrize(
    ("state", "final_status", "expected"),
    [
        ("acknowledged", NEW, False),
        ("acknowledged", OLD, True),
        ("acknowledged", None, True),
        ("pending", OLD, False),
    ],
)
def test_acknowledged_cell_must_return_to_its_wiped_owner(builder, state, final_status, expected):
    write = CellWrite("status", NEW.value, NEW.version, state)
    builder.events.append(record.WriteUpdate("owner", 420, write))
    builder.status = final_status
    builder.restart_node("owner", 700, "wipe")
    assert ("acknowledged_write_lost" in builder.get_kinds()) == expected


@pytest.mark.parametrize("flag", ["urgent", "confirm"])
def test_altered_flag_is_reported(builder, flag):
    builder.deliver_message(701, builder.send_message(700), **{flag: True})
    assert builder.get_kinds() == {"message_flags_altered"}


@pytest.mark.parametrize(
    ("urgent", "is_restarted", "position", "expected"),
    [
        (True, False, FIXES[1], False),
        (True, False, FIXES[0], True),
        (True, False, None, True),
        (True, True, None, False),
        (True, True, FIXES[1], True),
        (False, False, FIXES[1], True),
    ],
)
def test_urgent_message_has_the_last_fix_of_its_boot(
    builder, urgent, is_restarted, position, expected
):
    for time_s, value in enumerate(msgspec.to_builtins(FIXES), 650):
        result = CellWrite("position", value, Version(time_s, 0xA, 0), "pending")
        write = record.Write("owner", "position", value, time_s, time_s, "confirmed", result)
        builder.events.append(write)
    if is_restarted:
        builder.restart_node("owner", 660)
    builder.deliver_message(701, builder.send_message(700, urgent=urgent), position=position)
    assert ("urgent_position_wrong" in builder.get_kinds()) == expected


@pytest.mark.parametrize(
    ("disk_action", "time_s", "expected"),
    [(None, 750, {"urgent_bound_exceeded"}), (None, 760, set()), ("wipe", 750, set())],
)
def test_seventh_urgent_message_must_wait_across_a_restart(builder, disk_action, time_s, expected):
    send_urgent_messages(builder, range(700, 706))
    builder.restart_node("owner", 710, disk_action)
    send_urgent_messages(builder, [time_s])
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("send_count", "time_s", "urgent", "expected"),
    [(6, 750, True, False), (6, 770, True, True), (5, 750, True, True), (6, 750, False, True)],
)
def test_only_the_bound_justifies_a_refusal(builder, send_count, time_s, urgent, expected):
    send_urgent_messages(builder, range(700, 700 + send_count))
    builder.refuse_message(time_s, urgent)
    assert builder.get_kinds() == ({"send_refused_early"} if expected else set())


@pytest.mark.parametrize(
    ("confirmation", "state", "expected"),
    [
        (Confirmation(1, 2, ("other",)), "acknowledged", set()),
        (Confirmation(1, 2, ("reader",)), "acknowledged", {"confirmation_without_delivery"}),
        (Confirmation(2, 2, ()), "acknowledged", {"confirmation_without_delivery"}),
        (Confirmation(1, 2, ("other",)), "delivered", {"confirmation_without_delivery"}),
        (Confirmation(0, 2, ("other",)), "acknowledged", {"confirmation_count_wrong"}),
        (Confirmation(0, 1, ("other",)), "acknowledged", {"confirmation_count_wrong"}),
        (None, "acknowledged", {"confirmation_count_wrong"}),
    ],
)
def test_confirmation_names_only_readers_with_the_message(builder, confirmation, state, expected):
    initial = Confirmation(0, 2, ("reader", "other"))
    send = builder.send_message(700, "pending", "#all", confirmation=initial)
    builder.deliver_message(710, send)
    report_confirmation(builder, 720, send, confirmation, state)
    assert {kind for kind in builder.get_kinds() if kind.startswith("confirmation")} == expected


@pytest.mark.parametrize(
    ("time_s", "expected"), [(705, {"confirmation_without_delivery"}), (715, set())]
)
def test_confirmation_follows_its_delivery(builder, time_s, expected):
    send = builder.send_message(700, confirmation=UNCONFIRMED)
    builder.deliver_message(710, send)
    report_confirmation(builder, time_s, send, CONFIRMED)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("disk_action", "expected"), [(None, {"confirmation_lost"}), ("restore", set())]
)
def test_confirmation_survives_a_restart(builder, disk_action, expected):
    send = builder.send_message(700, confirmation=UNCONFIRMED)
    builder.deliver_message(710, send)
    report_confirmation(builder, 720, send, CONFIRMED)
    builder.restart_node("owner", 730, disk_action)  # It lists the message as it was sent.
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("shown_indexes", "expected"),
    [
        ((0, 1), set()),
        ((1, 0), {"older_version_shown", "version_number_decreased", "earlier_write_shown"}),
        ((2,), {"unwritten_value", "version_number_decreased"}),
        ((0, None), {"cell_disappeared", "last_known_withheld"}),
    ],
)
def test_deleted_place_does_not_return(builder, shown_indexes, expected):
    values = Place(16, "drop", "marker", "", FIXES[:1]), None, Place(16, "x", "marker", "", FIXES)
    cells = [Cell(value, Version(1, 0xA, index), None) for index, value in enumerate(values)]
    for time_s, cell in enumerate(cells[:2], 650):
        result = CellWrite("place_0", convert_value(cell.value), cell.version, "pending")
        write = record.Write("owner", "place_0", result.value, time_s, time_s, "confirmed", result)
        builder.events.append(write)
    for time_s, index in enumerate(shown_indexes, 700):
        builder.poll_node(time_s, NEW, places={} if index is None else {"place_0": cells[index]})
    builder.places = {"place_0": cells[1]}
    assert builder.get_kinds() == expected


def test_delivery_that_is_never_confirmed_is_reported(builder):
    builder.deliver_message(710, builder.send_message(700, confirmation=UNCONFIRMED))
    findings, _ = check_record(builder.build_index())
    assert [(each.kind, each.detail) for each in findings] == [
        ("not_confirmed", "'text 1' by reader")
    ]


def write_emergency(builder, time_s, call_id, is_active=True):
    value = {"active": is_active, "text": "trapped" * is_active}
    version = Version(1, 0xA, time_s)
    result = CellWrite("emergency", value | {"call_id": call_id}, version, "acknowledged")
    builder.events += [
        record.Write("owner", "emergency", value, time_s, time_s, "confirmed", result),
        record.WriteUpdate("owner", time_s, result),
    ]


@pytest.mark.parametrize(
    ("later_write", "listed_calls", "expected"),
    [
        (None, [("a", True)], set()),
        (None, [("a", False)], {"call_ended_without_clear"}),
        (None, [], {"acknowledged_call_missing"}),
        (("a", False), [("a", False)], set()),
        (("a", False), [], {"acknowledged_call_missing"}),
        (("a", True), [("a", True)], {"call_merged"}),
        (("b", True), [("a", False), ("b", True)], set()),
    ],
)
def test_call_is_listed_until_its_owner_ends_it(builder, later_write, listed_calls, expected):
    write_emergency(builder, 500, "a")
    if later_write:
        write_emergency(builder, 600, *later_write)
    calls = tuple(Call(call_id, "trapped", is_active) for call_id, is_active in listed_calls)
    builder.poll_node(700, NEW, calls=calls)
    assert {finding.kind for finding in check_calls(RecordIndex(builder.events))} == expected


@pytest.mark.parametrize(
    ("reader", "disk_action", "is_reported"),
    [("owner", "restore", False), ("owner", None, True), ("reader", "restore", True)],
)
def test_only_an_owner_with_a_lost_disk_may_move_a_cell_to_last_known(
    builder, reader, disk_action, is_reported
):
    builder.restart_node("owner", 700, disk_action)
    builder.poll_node(710, NEW, reader)
    builder.poll_node(720, None, reader, last_known=NEW)
    assert ("cell_disappeared" in builder.get_kinds()) is is_reported


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_wiped_owner_may_list_a_status_as_last_known_until_it_writes_it(builder, is_rewritten):
    builder.restart_node("owner", 700, "wipe")
    if is_rewritten:
        builder.write_status(705, REPUBLISHED)
    status = builder.status
    write = CellWrite("status", status.value, status.version, "acknowledged")
    builder.events.append(record.WriteUpdate("owner", 706, write))
    builder.poll_node(710, status, "owner")
    builder.restart_node("reader", 720, "wipe")
    for name in ("owner", "reader"):
        builder.poll_node(END_S, None, name, last_known=status)
    builder.poll_node(END_S, status, "other")
    index = RecordIndex(builder.events)
    findings = [
        *check_cell_continuity(index),
        *check_acknowledged_cells(index),
        *measure_timing(index).findings,
    ]
    expected = {"cell_disappeared", "acknowledged_write_lost", "not_converged"}
    assert {each.kind for each in findings} == (expected if is_rewritten else set())


def poll_withheld_call(builder, time_s, name):
    """Poll a node that has the owner's call only as last known."""
    call = Cell(Emergency(True, "trapped", "a"), Version(1, 0xA, 500), None)
    builder.poll_node(time_s, NEW, name, calls=(Call("a", "trapped", True),))
    views = builder.events[-1].views
    views[0] = replace(views[0], last_known=LateCells(emergency=call))


@pytest.mark.parametrize(
    ("wiped_s", "cleared_s", "is_reported"),
    [
        pytest.param(600, None, False, id="call of the lost disk"),
        pytest.param(450, None, True, id="call of the present disk"),
        pytest.param(800, None, True, id="later wipe"),
        pytest.param(600, 650, True, id="clear of the present boot"),
    ],
)
def test_only_an_uncleared_call_of_a_lost_disk_withholds_the_emergency(
    builder, wiped_s, cleared_s, is_reported
):
    write_emergency(builder, 500, "a")
    builder.restart_node("owner", wiped_s, "wipe")
    if cleared_s:
        write_emergency(builder, cleared_s, "a", is_active=False)
    poll_withheld_call(builder, 700, "owner")
    findings = check_own_cells(RecordIndex(builder.events))
    assert any(each.time_s == 700 for each in findings) == is_reported


@pytest.mark.parametrize(("wiped_s", "is_reported"), [(600, False), (450, True)])
def test_reader_may_move_only_a_call_of_a_lost_disk_to_last_known(builder, wiped_s, is_reported):
    write_emergency(builder, 500, "a")
    builder.restart_node("owner", wiped_s, "wipe")
    call = Cell(Emergency(True, "trapped", "a"), Version(1, 0xA, 500), None)
    for name in NODES:
        builder.poll_node(690, NEW, name, emergency=call)
        if name != "reader":
            builder.poll_node(END_S, NEW, name, emergency=call)
    poll_withheld_call(builder, END_S, "reader")
    index = RecordIndex(builder.events)
    findings = [*check_cell_continuity(index), *measure_timing(index).findings]
    expected = {"cell_disappeared", "not_converged"} if is_reported else set()
    assert {each.kind for each in findings} == expected
