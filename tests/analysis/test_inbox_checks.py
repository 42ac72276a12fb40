"""Each message for a reader has an outcome on each of its disks. Node 0 sends and 1 reads."""

import pytest

from cellmesh.analysis.history.schema import POSITION
from cellmesh.protocol.values import pack_position

LOSS = {"message_order": ["loss_without_gap_notice"]}
WITHHELD = {"message_order": ["held_message_withheld"]}
STALLED = {"message_order": ["message_stalled"]}


def send_through_holder(history, time_s=10, recipient="node-1"):
    message = history.send(0, time_s, recipient)
    history.hold(2, time_s + 1, message)
    history.acknowledge(time_s + 2, message)
    return message


@pytest.mark.parametrize("wipe_s", [15, 25])
def test_wipe_of_a_bystander_excuses_no_eviction(history, wipe_s):
    message = send_through_holder(history)
    history.hold(1, 11, message)
    history.evict(0, 20, message)
    history.evict(1, 20, message)
    history.restart(2, wipe_s, "wipe")
    assert history.list_broken_promises()["durability"] == ["acknowledged_write_lost"]


@pytest.mark.parametrize("has_left_sender", [False, True])
def test_unacknowledged_message_is_destroyed_only_with_its_last_copy(history, has_left_sender):
    first = history.send(0, 10)
    history.restart(0, 20, "wipe")
    if has_left_sender:
        history.deliver(2, 11, first)
        history.hold(0, 25, first)
    later = history.send(0, 30)
    for reader in (1, 2):
        history.deliver(reader, 31, later)
    assert history.list_broken_promises() == (LOSS if has_left_sender else {})


@pytest.mark.parametrize("disk_action", ["wipe", "restore"])
@pytest.mark.parametrize(("is_repeated", "expected"), [(True, {}), (False, LOSS)])
def test_delivery_on_a_lost_disk_does_not_count(history, disk_action, is_repeated, expected):
    history.apply(1, 5, "snapshot")
    first = send_through_holder(history)
    history.deliver(1, 13, first)
    history.restart(1, 20, disk_action)
    history.deliver(1, 31, *[first] * is_repeated, history.send(0, 30, "node-1"))
    assert history.list_broken_promises() == expected


def test_delivery_on_the_next_disk_does_not_excuse_a_skip(history):
    first, later = send_through_holder(history), send_through_holder(history, 15)
    history.deliver(1, 18, later)
    history.restart(1, 20, "wipe")
    history.deliver(1, 30, first, later)
    assert history.list_broken_promises() == LOSS


@pytest.mark.parametrize(
    "case", ["delivered", "delivered, from 0", "never sent", "sent later", "unknown session"]
)
def test_gap_notice_must_name_missing_messages(history, case):
    history.deliver(1, 11, message := history.send(0, 10, "node-1", number=1))
    history.deliver(1, 31, history.send(0, 30, "node-1", number=2))
    _, session_id, _ = message
    fields = {
        "delivered": (session_id, 1, 1),
        "delivered, from 0": (session_id, 0, 1),
        "never sent": (session_id, 3, 3),
        "sent later": (session_id, 2, 2),
        "unknown session": (7, 0, 1),
    }
    history.record(1, 20, "gap_notice", 0, *fields[case])
    assert history.list_broken_promises() == {"message_order": ["false_gap_notice"]}


@pytest.mark.parametrize(
    ("adopted_s", "has_reset", "expected"), [(25, False, LOSS), (25, True, {}), (35, False, {})]
)
def test_sender_that_adopted_a_cell_owes_a_reset_notice(history, adopted_s, has_reset, expected):
    copy = history.write(0, 5, "status")
    send_through_holder(history)
    history.add_action(15, "partition", 2)
    history.restart(0, 20, "wipe")
    history.store_copy(adopted_s, copy, copy)
    later = history.send(0, 30, "node-1")
    if has_reset:
        history.notice_reset(1, 31, later)
    history.deliver(1, 31, later)
    assert history.list_broken_promises().get("message_order") == expected.get("message_order")


@pytest.mark.parametrize(
    ("absences_s", "outcome"),
    [
        ([], "broken"),
        ([(20, 1110)], "broken"),
        ([(20, 1111)], "missed"),
        ([(600, 601), (1200, 1201), (1800, 1801)], "broken"),
        ([(20, 2180)], "missed"),
    ],
)
def test_last_message_needs_an_outcome_within_20_connected_minutes(history, absences_s, outcome):
    send_through_holder(history)
    for start_s, end_s in absences_s:
        history.add_action(start_s, "partition", 1)
        history.add_action(end_s, "heal")
    result = history.check()
    assert result.summary["promises"]["message_order"]["outcome"] == outcome
    kinds = [each.kind for each in result.violations if each.kind != "late_gone"]
    assert kinds == ["message_stalled"] * (outcome == "broken")
    assert len(result.undelivered_messages) == (outcome == "missed")


def test_message_behind_a_backlog_that_drains_is_not_stalled(history):
    first, _ = send_through_holder(history), send_through_holder(history, 15)
    history.deliver(1, 1200, first)
    result = history.check()
    assert (result.violations, len(result.undelivered_messages)) == ([], 1)


def test_message_that_is_still_pending_at_its_sender_is_not_stalled(history):
    history.send(0, 10, "node-1")
    result = history.check()
    assert (result.violations, len(result.undelivered_messages)) == ([], 1)


@pytest.mark.parametrize(("heal_s", "is_lost"), [(1100, True), (1101, False)])
def test_message_that_an_unrelated_one_overtook_is_lost_only_once_it_stalls(
    history, heal_s, is_lost
):
    history.add_action(5, "partition", 1)
    send_through_holder(history)
    history.restart(0, 20, "wipe")
    history.add_action(25, "partition", 0, 1)
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    history.add_action(heal_s, "heal")
    assert history.count_violations() == ({"loss_without_gap_notice": 1} if is_lost else {})
    result = history.check()
    assert [each.kind for each in result.undelivered_messages] == ["undelivered_predecessor"] * (
        not is_lost
    )
    assert set(result.undelivered_messages) <= set(result.violations)


def test_last_message_to_a_reader_is_due_after_it_has_left_the_ring(history):
    message = send_through_holder(history)
    for _ in range(128):
        history.deliver(2, 21, history.send(0, 20, "node-2"))
    for node in (0, 2):
        history.evict(node, 22, message)
    assert history.list_broken_promises() == STALLED


@pytest.mark.parametrize(
    ("held_s", "is_noticed", "expected"),
    [(2290, True, WITHHELD), (1100, False, WITHHELD), (1101, False, {})],
)
def test_message_on_the_disk_of_its_reader_must_enter_the_inbox(
    history, held_s, is_noticed, expected
):
    history.add_action(5, "partition", 0)
    message = history.send(0, 4, "node-1")
    if is_noticed:
        history.notice_gap(1, 20, message)
    history.hold(1, held_s, message)
    assert history.list_broken_promises().get("message_order") == expected.get("message_order")


@pytest.mark.parametrize("is_delivered", [False, True])
def test_held_message_is_due_once_its_reader_joins_the_channel(history, is_delivered):
    history.hold(1, 11, message := history.send(0, 10, "#new"))
    history.deliver(1, 21, history.send(0, 20, "node-1"))
    history.record(2, 30, "roster_write", 1, False, ["#new"])
    history.record(1, 31, "roster_change", 1, 1, ["#new"])
    if is_delivered:
        history.deliver(1, 31, message, is_late=True)
    assert history.list_broken_promises() == ({} if is_delivered else WITHHELD)


@pytest.mark.parametrize(("left_s", "expected"), [(35, {}), (45, {"loss_without_gap_notice": 1})])
def test_reader_may_skip_a_lost_disks_message_once_it_has_left_the_channel(
    history, left_s, expected
):
    """A message of the next disk has overtaken it before, which no node could know."""
    skipped, direct = history.send(0, 10), history.send(0, 11, "node-1")
    history.deliver(2, 12, skipped)
    history.restart(0, 15, "wipe")
    history.deliver(1, 21, later := history.send(0, 20, "node-1"))
    history.notice_reset(1, 30, later)
    history.record(2, left_s, "roster_write", 1, False, [])
    steps = {
        left_s: lambda: history.record(1, left_s, "roster_change", 1, 1, []),
        40: lambda: history.deliver(1, 40, direct, is_late=True),
    }
    for time_s in sorted(steps):
        steps[time_s]()
    assert history.count_violations() == expected


@pytest.mark.parametrize(
    ("identified_node", "expected"),
    [(None, {}), (2, {"avoidable_gap_notice": 1}), (1, {"held_message_withheld": 1})],
)
def test_direct_message_of_a_walk_in_is_readable_only_with_its_identity(
    history, identified_node, expected
):
    history.remove_from_roster(0)
    message = history.send(0, 10, "node-1")
    history.hold(1, 11, message)
    history.apply(0, 12, "crash")
    if identified_node is not None:
        history.record(identified_node, 11 if identified_node == 2 else 1000, "identity", 0)
    history.notice_gap(1, 950, message)
    assert history.count_violations() == expected


@pytest.mark.parametrize(("later_held_s", "is_avoidable"), [(100, True), (300, False)])
def test_brief_break_does_not_make_a_holder_one_that_has_just_returned(
    history, later_held_s, is_avoidable
):
    hidden, later = send_through_holder(history), history.send(0, 15, "node-1")
    history.restart(0, 20, "wipe")
    history.hold(1, later_held_s, later)
    history.add_action(399, "partition", 2)
    history.add_action(400, "heal")
    history.notice_gap(1, 410, hidden)
    history.deliver(1, 410, later)
    expected = {"message_order": ["avoidable_gap_notice"]} if is_avoidable else {}
    assert history.list_broken_promises() == expected


@pytest.mark.parametrize("omitted_index", [None, 0, 1, 2])
def test_delivery_has_the_flags_and_the_position_of_the_send(history, omitted_index):
    history.write(0, 5, pack_position(40, -120), POSITION)
    history.write(0, 11, pack_position(41, -120), POSITION)
    message = history.send(0, 10, "node-1")
    history.record(0, 10, "flags", True, True)
    fields = [True, True, pack_position(40, -120)]
    if omitted_index is not None:
        fields[omitted_index] = (False, False, None)[omitted_index]
    history.deliver(1, 12, message, flags=fields)
    expected = {} if omitted_index is None else {"message_order": ["message_flags_altered"]}
    assert history.list_broken_promises() == expected


def test_protocol_without_flags_delivers_none(history):
    message = history.send(0, 10, "node-1")
    history.record(0, 10, "flags", True, False)
    history.record(0, 10, "ignored_flags")
    history.deliver(1, 12, message)
    assert history.list_broken_promises() == {}


@pytest.mark.parametrize("is_noticed", [False, True])
def test_held_message_of_a_revoked_sender_needs_a_gap_notice(history, is_noticed):
    history.hold(1, 11, message := send_through_holder(history))
    history.record(2, 30, "roster_write", 0, True, None)
    history.record(1, 31, "roster_change", 0, 1, None)
    if is_noticed:
        history.notice_gap(1, 31, message)
    assert history.list_broken_promises() == ({} if is_noticed else WITHHELD)


def test_overtaken_message_that_only_its_reader_holds_is_undelivered(history):
    first = history.send(0, 10, "node-1")
    history.restart(0, 20, "wipe")
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    history.hold(1, 1500, first)
    result = history.check()
    assert [each.kind for each in result.violations] == ["undelivered_predecessor"]
    assert result.summary["promises"]["message_order"]["outcome"] == "missed"


@pytest.mark.parametrize(("identified_s", "is_early"), [(12, False), (13, True)])
def test_direct_message_of_a_walk_in_is_acknowledged_only_with_its_identity(
    history, identified_s, is_early
):
    history.remove_from_roster(0)
    history.deliver(1, 20, send_through_holder(history))
    history.record(2, identified_s, "identity", 0)
    expected = {"durability": ["ack_without_second_holder"]} if is_early else {}
    assert history.list_broken_promises() == expected


@pytest.mark.parametrize(("revoked_s", "expected"), [(1210, STALLED), (1209, {})])
def test_revocation_excuses_no_earlier_stall(history, revoked_s, expected):
    send_through_holder(history)
    history.record(2, revoked_s, "roster_write", 0, True, None)
    assert history.list_broken_promises() == expected
