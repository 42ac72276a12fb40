"""Each defect of the message path is reported, and the nearest legal history is not."""

import pytest


def test_legal_history_breaks_no_promise(history):
    broadcast, direct = history.send(0, 10), history.send(0, 11, "node-2")
    history.deliver(1, 12, broadcast)
    history.deliver(2, 12, broadcast, direct)
    history.acknowledge(13, broadcast)
    history.record(0, 13, "receipt", direct)
    history.evict(0, 13, direct)
    assert history.check().violations == []


def test_duplicate_across_a_crash_is_reported(history):
    message = history.send(0, 10)
    history.deliver(1, 11, message)
    history.restart(1, 20)
    history.deliver(1, 30, message)
    assert history.count_violations() == {"message_duplicated": 1}


@pytest.mark.parametrize(
    ("disk_action", "snapshot_s", "expected"),
    [("wipe", 15, {}), ("restore", 5, {}), ("restore", 15, {"message_duplicated": 2})],
)
def test_duplicates_are_judged_against_the_current_disk(history, disk_action, snapshot_s, expected):
    messages = history.send(0, 9), history.send(0, 10)
    history.deliver(1, 11, *messages)
    history.apply(1, snapshot_s, "snapshot")
    history.restart(1, 20, disk_action)
    history.deliver(1, 30, *messages)
    assert history.count_violations() == expected


@pytest.mark.parametrize("has_sender_restarted", [False, True])
def test_order_spans_sessions(history, has_sender_restarted):
    first = history.send(0, 10)
    if has_sender_restarted:
        history.restart(0, 20)
    history.deliver(1, 40, history.send(0, 30), first)
    assert history.count_violations() == {"message_reordered": 1}


@pytest.mark.parametrize(
    ("case", "expected_kind"),
    [
        ("wipe", "late_after_disk_loss"),
        ("older snapshot", "late_after_disk_loss"),
        ("snapshot has it", "message_reordered"),
        ("sender recovered it", "message_reordered"),
        ("reader held it", "late_after_disk_loss"),
        ("reader lost it too", "late_after_disk_loss"),
        ("overtaken within its session", "message_reordered"),
    ],
)
@pytest.mark.parametrize("is_late", [True, False])
def test_only_an_unknowable_message_may_arrive_late(history, case, expected_kind, is_late):
    expected_kind = expected_kind if is_late else "message_reordered"
    first = history.send(0, 10, "node-1")
    history.hold(2, 11, first)
    history.acknowledge(12, first)
    if case == "overtaken within its session":
        history.deliver(1, 14, history.send(0, 13, "node-1"))
    history.apply(0, 5 if case == "older snapshot" else 15, "snapshot")
    history.restart(0, 20, "restore" if "snapshot" in case else "wipe")
    if case in ("sender recovered it", "reader held it"):
        history.hold(0 if "sender" in case else 1, 25, first)
    if case == "reader lost it too":
        history.deliver(1, 24, first)
        history.restart(1, 25, "wipe")
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    history.deliver(1, 40, first, is_late=is_late)
    assert history.check().exit_status == (expected_kind == "message_reordered")
    assert [row["kind"] for row in history.read_details("violations")] == [expected_kind]


@pytest.mark.parametrize(
    ("is_holder_wiped", "is_noticed"), [(True, True), (True, False), (False, True)]
)
def test_message_wiped_everywhere_needs_its_own_gap_notice(history, is_holder_wiped, is_noticed):
    first = history.send(0, 10, "node-1")
    history.hold(2, 11, first)
    history.acknowledge(12, first)
    history.restart(0, 13)
    later = history.send(0, 15, "node-1")
    history.restart(0, 20, "wipe")
    if is_holder_wiped:
        history.restart(2, 20, "wipe")
    if is_noticed:
        history.notice_gap(1, 30, (*later[:2], 0))
    history.deliver(1, 30, later)
    assert history.count_violations() == {"loss_without_gap_notice": 1}


def test_gap_notice_does_not_excuse_a_late_session_that_its_sender_knew_of(history):
    first = history.send(0, 10, "node-1")
    history.hold(2, 11, first)
    history.restart(0, 13)
    later = history.send(0, 15, "node-1")
    history.restart(0, 20, "wipe")
    history.notice_gap(1, 30, (*later[:2], 0))
    history.deliver(1, 30, later)
    history.deliver(1, 40, first)
    assert history.count_violations() == {"message_reordered": 1}


@pytest.mark.parametrize(
    ("case", "expected"),
    [
        ("legal", {}),
        ("from number 1", {"loss_without_gap_notice": 1}),
        ("other disk", {"loss_without_gap_notice": 1}),
        ("connected holder", {"avoidable_gap_notice": 1}),
    ],
)
def test_gap_notice_from_number_0_includes_earlier_sessions_of_that_disk(history, case, expected):
    first = history.send(0, 10, "node-1")
    history.hold(2, 11, first)
    history.acknowledge(12, first)
    history.restart(0, 13, *["wipe"] * (case == "other disk"))
    skipped, later = (history.send(0, time_s, "node-1") for time_s in (15, 16))
    history.add_action(20, "partition", 0 if case == "connected holder" else 1)
    history.notice_gap(1, 30, (*skipped[:2], int(case == "from number 1")), skipped)
    history.deliver(1, 30, later)
    history.add_action(40, "heal")
    assert history.count_violations() == expected


@pytest.mark.parametrize(
    ("recovery_s", "is_connected", "expected"),
    [
        (15.5, False, {}),
        (15.5, True, {"avoidable_gap_notice": 1}),
        (16.5, False, {"loss_without_gap_notice": 1}),
    ],
)
def test_gap_notice_from_number_0_includes_what_was_recovered_within_its_range(
    history, recovery_s, is_connected, expected
):
    lost = history.send(0, 10, "node-1")
    history.hold(2, 11, lost)
    history.acknowledge(12, lost)
    history.restart(0, 13, "wipe")
    first = history.send(0, 15, "node-1")
    if recovery_s < 16:
        history.hold(0, recovery_s, lost)
    last = history.send(0, 16, "node-1")
    if recovery_s > 16:
        history.hold(0, recovery_s, lost)
    later = history.send(0, 17, "node-1")
    history.add_action(20, "partition", 0 if is_connected else 1)
    history.notice_gap(1, 30, (*first[:2], 0), last)
    history.deliver(1, 30, later)
    history.add_action(40, "heal")
    assert history.count_violations() == expected


@pytest.mark.parametrize(("sender", "reader"), [(0, 1), (1, 0)])
@pytest.mark.parametrize("is_connected", [False, True])
def test_range_of_a_gap_notice_does_not_depend_on_the_addresses(
    history, sender, reader, is_connected
):
    lost = history.send(sender, 10, f"node-{reader}")
    history.hold(2, 11, lost)
    history.acknowledge(12, lost)
    history.restart(sender, 13, "wipe")
    history.hold(sender, 15, lost)
    skipped, later = (history.send(sender, time_s, f"node-{reader}") for time_s in (16, 17))
    history.add_action(20, "partition", sender if is_connected else reader)
    history.notice_gap(reader, 30, (*skipped[:2], 0), skipped)
    history.deliver(reader, 30, later)
    history.add_action(40, "heal")
    assert history.count_violations() == ({"avoidable_gap_notice": 1} if is_connected else {})


@pytest.mark.parametrize("is_synced", [True, False])
def test_skipped_message_is_a_silent_loss(history, is_synced):
    history.send(0, 10, is_synced=is_synced)
    history.deliver(1, 12, history.send(0, 11))
    assert history.count_violations() == {"loss_without_gap_notice": 1}


def test_message_to_another_node_or_refused_or_interrupted_is_no_loss(history):
    history.record(0, 8, "refused_send", "#all", "ring is full")
    history.send(0, 9, "node-2")
    history.send(0, 10, is_synced=False)
    history.restart(0, 10.005)
    history.deliver(1, 21, history.send(0, 20))
    assert history.count_violations() == {}


@pytest.mark.parametrize(
    ("is_acknowledged", "is_holder_away", "expected"),
    [
        (False, True, {}),
        (False, False, {"loss_without_gap_notice": 1}),
        (True, True, {}),
        (True, False, {"loss_without_gap_notice": 1}),
    ],
)
def test_message_destroyed_with_the_sender_disk(history, is_acknowledged, is_holder_away, expected):
    first = history.send(0, 10, "node-1")
    history.hold(2, 11, first)
    if is_acknowledged:
        history.acknowledge(12, first)
    if is_holder_away:
        history.add_action(15, "partition", 2)
    history.restart(0, 20, "wipe")
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    assert history.count_violations() == expected


@pytest.mark.parametrize(
    ("later_count", "is_reader_away", "expected"),
    [(127, False, {"avoidable_gap_notice": 1}), (128, False, {}), (127, True, {})],
)
def test_gap_notice_needs_a_full_ring_or_no_holder(history, later_count, is_reader_away, expected):
    first = history.send(0, 10)
    later_messages = [history.send(0, 11) for _ in range(later_count)]
    if is_reader_away:
        history.add_action(15, "partition", 1)
    history.notice_gap(1, 20, first)
    history.deliver(1, 20, *later_messages)
    assert history.count_violations() == expected
    assert history.check().summary["gap_notice_count"] == 1


@pytest.mark.parametrize(
    ("notice_s", "frames", "is_avoidable"),
    [
        (210, [], False),
        (319, [], False),
        (321, [], True),
        (210, [(205, 2, [1])], True),
        (210, [(204, 2, [0]), (205, 0, [1])], True),
        (210, [(204, 0, [1]), (205, 2, [0])], False),
        (210, [(15, 2, [1]), (211, 2, [1])], False),
    ],
)
def test_gap_notice_is_avoidable_once_a_returned_holder_can_have_been_heard(
    history, notice_s, frames, is_avoidable
):
    hidden, later = (history.send(0, time_s, "node-1") for time_s in (10, 11))
    history.hold(2, 12, hidden)
    history.add_action(20, "partition", 2)
    history.restart(0, 30, "wipe")
    history.add_action(200, "heal")
    for frame in frames:
        history.add_frame(*frame)
    history.notice_gap(1, notice_s, hidden)
    history.deliver(1, notice_s, later)
    history.deliver(1, 400, hidden, is_late=True)
    expected = {"avoidable_gap_notice": 1, "message_reordered": 1} if is_avoidable else {}
    assert history.count_violations() == expected


def test_unheard_holder_excuses_no_gap_notice_while_another_is_connected(history):
    hidden = history.send(0, 10, "node-1")
    history.hold(2, 12, hidden)
    history.add_action(20, "partition", 0)
    history.add_action(200, "heal")
    history.notice_gap(1, 210, hidden)
    assert history.count_violations() == {"avoidable_gap_notice": 1}


def test_delivery_of_an_unknown_or_altered_message_is_reported(history):
    history.record(1, 11, "delivery", history.send(0, 10), "#all", "altered")
    history.record(2, 11, "delivery", (0, 1, 1), "#all", "invented")
    assert history.count_violations() == {"message_not_sent": 2}


def test_delivery_to_another_node_is_reported(history):
    history.deliver(2, 11, history.send(0, 10, "node-1"))
    assert history.count_violations() == {"message_misdelivered": 1}


def test_reused_message_id_is_reported(history):
    history.record(0, 11, "send", history.send(0, 10), "#all", "again")
    assert history.count_violations() == {"version_reused": 1}


def test_acknowledgement_needs_a_synced_sender_copy(history):
    message = history.send(0, 10, "node-2", is_synced=False)
    history.hold(1, 11, message)
    history.acknowledge(12, message)
    assert history.count_violations() == {"ack_without_owner_copy": 1}


def test_acknowledgement_before_the_second_sync_is_reported(history):
    message = history.send(0, 10, "node-2")
    history.hold(1, 12.01, message)
    history.acknowledge(12, message)
    assert history.count_violations() == {"ack_without_second_holder": 1}


def test_receipt_before_delivery_is_reported(history):
    message = history.send(0, 10, "node-1")
    history.hold(2, 11, message)
    history.record(0, 12, "receipt", message)
    history.deliver(1, 13, message)
    assert history.count_violations() == {"receipt_without_delivery": 1}


def test_overwriting_an_unacknowledged_entry_is_reported(history):
    first, second = history.send(0, 10), history.send(0, 11, is_synced=False)
    history.record(0, 11, "sync", str(first), second, False)
    assert history.count_violations() == {"unacknowledged_message_evicted": 1}


@pytest.mark.parametrize("excuse", [None, "wipes", "ring"])
def test_acknowledged_message_that_no_node_holds_is_lost(history, excuse):
    message = history.send(0, 10)
    history.hold(1, 11, message)
    history.acknowledge(12, message)
    for _ in range(128 if excuse == "ring" else 127):
        history.send(0, 13)
    for node in (0, 1):
        if excuse == "wipes":
            history.restart(node, 30, "wipe")
        else:
            history.evict(node, 30, message)
    assert history.count_violations() == ({} if excuse else {"acknowledged_write_lost": 1})


@pytest.mark.parametrize(
    ("case", "is_lost"), [("wipe", False), ("restart", True), ("acknowledged", True)]
)
def test_message_without_a_body_is_excused_only_if_destroyed_unacknowledged(history, case, is_lost):
    """It waits for its recipient's key, so the history has no record of it."""
    history.deliver(1, 9, history.send(0, 8, "node-1"))
    waiting = history.send(0, 10, "node-1", is_synced=False)
    if case == "acknowledged":
        history.hold(2, 12, waiting)
        history.acknowledge(12, waiting)
    history.restart(0, 20, None if case == "restart" else "wipe")
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    assert ("loss_without_gap_notice" in history.count_violations()) is is_lost


@pytest.mark.parametrize(("delivered_s", "count"), [(11, 0), (13, 1), (None, 1)])
def test_confirmation_before_delivery_is_reported(history, delivered_s, count):
    message = history.send(0, 10)
    history.deliver(2, 11, message)
    history.record(0, 12, "confirmations", message, [1, 2])
    if delivered_s:
        history.deliver(1, delivered_s, message)
    assert history.count_violations() == ({"confirmation_without_delivery": 1} if count else {})
