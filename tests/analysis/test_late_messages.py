"""Late marks, history resets, stated ages and expiries. Node 0 sends, 1 reads and 2 holds."""

import pytest

from tests.support.history_builder import UNSET_CLOCK_STEP_S


def send_acknowledged_message(history):
    message = history.send(0, 10, "node-1")
    history.hold(2, 11, message)
    history.acknowledge(12, message)
    return message


@pytest.mark.parametrize(
    ("is_justified", "is_overtaken", "is_late", "expected"),
    [
        (True, True, True, {}),
        (True, False, True, {}),
        (True, True, False, {"message_reordered": 1}),
        (True, False, False, {"late_mark_missing": 1}),
        (False, True, True, {"avoidable_gap_notice": 1, "message_reordered": 1}),
    ],
)
def test_delivery_after_its_gap_notice(history, is_justified, is_overtaken, is_late, expected):
    first, second = history.send(0, 10), history.send(0, 11)
    if is_justified:
        history.add_action(15, "partition", 1)
    history.notice_gap(1, 20, first)
    if is_overtaken:
        history.deliver(1, 20, second)
    history.deliver(1, 30, first, is_late=is_late)
    assert history.count_violations() == expected


def test_gap_notice_on_a_lost_disk_of_the_reader_excuses_nothing(history):
    first, second = history.send(0, 10), history.send(0, 11)
    history.add_action(15, "partition", 1)
    history.notice_gap(1, 20, first)
    history.restart(1, 21, "wipe")
    history.deliver(1, 30, second, first, is_late=True)
    assert history.count_violations() == {"message_reordered": 1}


def test_gap_notice_may_cover_numbers_that_are_not_messages(history):
    first, last = (history.send(0, 10, "node-1", number=number) for number in (5, 9))
    history.add_action(15, "partition", 1)
    history.notice_gap(1, 20, (*first[:2], 1), last)
    summary = history.check().summary
    assert (summary["safety_violation_counts"], summary["gap_notice_count"]) == ({}, 2)


@pytest.mark.parametrize("arrival", ["never", "marked", "unmarked"])
@pytest.mark.parametrize(
    ("knowledge", "reset", "is_excused"),
    [
        ("cell", "before", True),
        ("cell", "after", False),
        ("cell", "earlier session", True),
        ("cell", "earlier session, before the next run", False),
        ("cell", "session without messages", False),
        ("cell", None, False),
        ("message", None, False),
        ("lost cell", None, True),
        (None, None, True),
    ],
)
def test_reader_that_knew_a_wiped_session_needs_a_reset_notice(
    history, knowledge, reset, is_excused, arrival
):
    if knowledge == "message":
        history.deliver(1, 3, history.send(0, 2, "node-1"))
    elif knowledge:
        history.show(1, 3, history.write(0, 2, "known"))
    history.restart(1, 5, "wipe" if knowledge == "lost cell" else None)
    first = send_acknowledged_message(history)
    history.add_action(15, "partition", 2)
    if reset == "earlier session, before the next run":
        history.notice_reset(1, 20.5, first)
    history.restart(0, 17)
    if reset == "session without messages":
        history.notice_reset(1, 31, (0, history.sessions[0][1]))
    history.restart(0, 20, "wipe")
    second = history.send(0, 30, "node-1")
    if reset in ("before", "earlier session"):
        history.notice_reset(1, 31, second if reset == "before" else first)
    history.deliver(1, 31, second)
    if reset == "after":
        history.notice_reset(1, 31, second)
    if arrival != "never":
        history.deliver(1, 40, first, is_late=arrival == "marked")
    kind = "loss_without_gap_notice" if arrival == "never" else "message_reordered"
    assert history.count_violations() == ({} if is_excused and arrival != "unmarked" else {kind: 1})


@pytest.mark.parametrize("is_reader_wiped", [False, True])
@pytest.mark.parametrize(("second_s", "expected"), [(50, {}), (35, {"message_reordered": 1})])
def test_message_of_a_second_lost_disk_is_announced_if_it_follows_the_notice(
    history, second_s, expected, is_reader_wiped
):
    """Only the second disk knew of a loss, so only its message needs a notice before it."""
    status = history.write(0, 2, "known")
    first = send_acknowledged_message(history)
    history.restart(0, 15, "wipe")
    history.store_copy(17, status, status)
    second = history.send(0, 18, "node-1")
    if is_reader_wiped:  # A delivery to its lost disk precedes no notice of the present one.
        history.notice_reset(1, 19, second)
        history.deliver(1, 19, second)
        history.restart(1, 21, "wipe")
    history.restart(0, 20, "wipe")
    third = history.send(0, 30, "node-1")
    history.deliver(1, 31, third)
    steps = {
        second_s: lambda: history.deliver(1, second_s, second, is_late=True),
        40: lambda: history.notice_reset(1, 40, third),
    }
    for time_s in sorted(steps):
        steps[time_s]()
    history.deliver(1, 60, first, is_late=True)
    assert history.count_violations() == expected


@pytest.mark.parametrize("is_notice_first", [True, False])
def test_inbox_order_decides_whether_a_notice_precedes_a_message_of_the_same_sync(
    history, is_notice_first
):
    status = history.write(0, 2, "known")
    first = send_acknowledged_message(history)
    history.restart(0, 15, "wipe")
    history.store_copy(17, status, status)
    second = history.send(0, 18, "node-1")
    history.restart(0, 20, "wipe")
    history.deliver(1, 31, third := history.send(0, 30, "node-1"))
    steps = [
        lambda: history.notice_reset(1, 40, third),
        lambda: history.deliver(1, 40, second, is_late=True),
    ]
    for step in steps if is_notice_first else reversed(steps):
        step()
    history.deliver(1, 60, first, is_late=True)
    assert history.count_violations() == ({} if is_notice_first else {"message_reordered": 1})


@pytest.mark.parametrize("has_reset", [True, False])
@pytest.mark.parametrize(("snapshot_s", "expected"), [(5, {}), (15, {"message_reordered": 1})])
def test_restore_within_a_known_session_excuses_only_the_lost_messages(
    history, has_reset, snapshot_s, expected
):
    history.show(1, 3, history.write(0, 2, "known"))
    first = send_acknowledged_message(history)
    history.apply(0, snapshot_s, "snapshot")
    history.restart(0, 20, "restore")
    second = history.send(0, 30, "node-1")
    if has_reset:
        history.notice_reset(1, 31, second)
    history.deliver(1, 31, second)
    history.deliver(1, 40, first, is_late=True)
    assert history.count_violations() == expected


@pytest.mark.parametrize(
    ("clock_step_s", "is_exempt"), [(-25, True), (-15, False), (UNSET_CLOCK_STEP_S, False)]
)
def test_overtaken_message_with_the_later_stamp_needs_no_late_mark(
    history, clock_step_s, is_exempt
):
    first = send_acknowledged_message(history)
    history.restart(0, 20, "wipe", clock_step_s=clock_step_s)
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    history.notice_reset(1, 40, first)
    history.deliver(1, 40, first)
    summary = history.check().summary
    assert summary["safety_violation_counts"] == ({} if is_exempt else {"message_reordered": 1})
    assert summary["unordered_after_disk_loss_count"] == is_exempt


@pytest.mark.parametrize(
    ("indexes", "expected"), [((2, 0, 1), {}), ((0, 2, 1), {"message_reordered": 1})]
)
def test_inbox_order_decides_whether_a_notice_was_due_within_one_frame(history, indexes, expected):
    messages = [history.send(0, 2, "node-1"), send_acknowledged_message(history)]
    history.restart(0, 20, "wipe")
    messages.append(history.send(0, 30, "node-1"))
    for position, index in enumerate(indexes):
        history.deliver(1, 31, messages[index], is_late=position > indexes.index(2))
    assert history.count_violations() == expected


@pytest.mark.parametrize(("is_known", "expected"), [(False, {}), (True, {"message_reordered": 1})])
def test_notice_may_follow_only_messages_for_which_none_was_due(history, is_known, expected):
    if is_known:
        history.show(1, 3, history.write(0, 2, "known"))
    first = send_acknowledged_message(history)
    history.restart(0, 20, "wipe")
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    history.hold(0, 32, first)
    third = history.send(0, 33, "node-1")
    history.notice_reset(1, 34, third)
    history.deliver(1, 34, third)
    history.deliver(1, 40, first, is_late=True)
    assert history.count_violations() == expected


def test_reset_notice_without_a_lost_disk_is_false_and_excuses_nothing(history):
    send_acknowledged_message(history)
    history.restart(0, 20)
    second = history.send(0, 30, "node-1")
    history.notice_reset(1, 31, second)
    history.deliver(1, 31, second)
    assert history.count_violations() == {"false_history_reset": 1, "loss_without_gap_notice": 1}


@pytest.mark.parametrize(
    ("age_s", "pause_s", "is_understated"),
    [
        (None, None, False),
        (5000, None, False),
        (999.94, None, False),  # Within the disk syncs and 20 ppm.
        (999.92, None, True),
        (0, None, True),
        (100, (110, 1010), False),  # Paused during the sync.
        (100, (110, 1009), True),
    ],
)
def test_stated_age_is_an_upper_bound(history, age_s, pause_s, is_understated):
    if pause_s:
        history.apply(1, pause_s[0], "pause")
        history.apply(1, pause_s[1], "resume")
    history.deliver(1, 1010, history.send(0, 10), age_s=age_s)
    assert history.count_violations() == ({"age_understated": 1} if is_understated else {})


@pytest.mark.parametrize(
    ("later_count", "expected"), [(127, {"message_expired_early": 1}), (128, {})]
)
def test_message_expires_only_after_a_full_ring(history, later_count, expected):
    message = send_acknowledged_message(history)
    for _ in range(later_count):
        history.send(0, 13)
    history.record(0, 14, "expiry", message)
    assert history.count_violations() == expected
    assert history.check().summary["expired_message_count"] == 1


@pytest.mark.parametrize(("last_number", "is_early"), [(128, True), (129, False)])
@pytest.mark.parametrize("has_interrupted_send", [False, True])
def test_messages_without_a_body_fill_the_ring_across_a_restart(
    history, has_interrupted_send, last_number, is_early
):
    """A send that a crash interrupts leaves its number to the next one, and is not in the ring."""
    first, *_ = (history.send(0, 10, is_synced=False, number=number) for number in range(1, 51))
    if has_interrupted_send:
        history.send(0, 11, is_synced=False, number=51)
    history.restart(0, 11.005)
    for number in range(51, last_number + 1):
        history.send(0, 13, number=number)
    history.record(0, 14, "expiry", first)
    assert ("message_expired_early" in history.count_violations()) is is_early


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_last_message_without_a_body_fills_the_ring_unless_a_crash_interrupts_it(
    history, is_interrupted
):
    first, *_ = (history.send(0, 10, number=number) for number in range(1, 51))
    history.restart(0, 11)
    for number in range(51, 130):
        history.send(0, 13, is_synced=number < 129, number=number)
    history.record(0, 13.001, "expiry", first)
    history.restart(0, 13.005 if is_interrupted else 20)
    assert ("message_expired_early" in history.count_violations()) is is_interrupted


def test_jump_of_the_numbers_excuses_no_expiry(history):
    first, _ = (history.send(0, 10, number=number) for number in (1, 129))
    history.record(0, 14, "expiry", first)
    assert "message_expired_early" in history.count_violations()
