"""For how long a reader waits for a missing message before it gives a gap notice."""

import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import LOSS
from tests.support.open_bugs import check_limit, expect_miss

HOUR_S = 3600
GAP_TIMEOUT_S = 480
EXPECTED_GAP = ["gap 2-2", "b"]


def send_two_messages(sender, reader):
    """Return numbers 2 and 3. The reader has number 1."""
    reader.deliver_records(sender.send_message("#all", "first"))
    return [sender.send_message("#all", text) for text in "ab"]


@pytest.mark.parametrize("sender_history", ["running", "restarted", "wiped before", "wiped twice"])
def test_reader_waits_for_a_sender_that_is_heard_and_holds_the_message(
    ana, ben, ridge, sender_history
):
    if sender_history.startswith("wiped"):
        ben.merge_records(lost := ana.send_message("#all", "before the wipe"))
        ana.wipe().restart()
        if sender_history == "wiped twice":
            ana.merge_records(lost)
            ben.merge_records(ana.get_cell(ana, LOSS))
            ana.wipe()
    missing, blocked = send_two_messages(ana, ben)
    if sender_history != "running":
        ana.restart()
    ben.merge_records(blocked, age_s=1)
    entries = ben.wait_with_relay(ridge, HOUR_S, [ana]) + ben.deliver_records(missing)
    assert [each.split()[0] for each in entries if each != "reset"][-2:] == ["a", "b"]
    assert not any(each.startswith("gap") for each in entries)


def test_wiped_reader_waits_for_a_confirmed_message_that_its_sender_holds(ana, ben, ridge):
    ben.merge_records(confirmed := ana.send_message("ben", "a"))
    ana.merge_records(*(receipts := ben.list_receipts()))
    ben.wipe().take_events()
    ben.merge_records(*receipts, ana.send_message("ben", "b"))
    assert ben.wait_with_relay(ridge, HOUR_S, [ana]) == []
    assert ben.deliver_records(confirmed) == ["a", "b"]


def test_reader_waits_for_a_sender_whose_evidence_is_minutes_old(ana, ben, ridge):
    ben.merge_records(send_two_messages(ana, ben)[1])
    for _ in range(5):
        assert ben.wait_with_relay(ridge, 10, [ana]) + ben.wait_with_relay(ridge, 240) == []
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S) == EXPECTED_GAP


def test_reader_does_not_wait_for_a_sender_that_reports_its_lost_disk(ana, ben, ridge):
    ben.merge_records(blocked := send_two_messages(ana, ben)[1])
    ana.wipe().merge_records(blocked)
    ben.merge_records(ana.get_cell(ana, LOSS))
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana]) == EXPECTED_GAP


@pytest.mark.parametrize("is_isolated", [False, True])
def test_only_an_isolated_reader_gives_up_without_a_relay_that_lacks_the_message(
    ana, ben, cho, timeline, is_isolated
):
    ben.merge_records(send_two_messages(ana, ben)[1])
    for _ in range(45):
        timeline.advance(60)
        if not is_isolated:
            ben.synchronize_clocks(cho)
    assert ben.take_inbox_entries() == EXPECTED_GAP * is_isolated


@pytest.mark.parametrize("pause_s", [415, 1200])
def test_pause_does_not_count_as_isolation(ana, ben, timeline, pause_s):
    ben.merge_records(send_two_messages(ana, ben)[1])
    timeline.advance(60)
    timeline.now_us += pause_s * SECOND_US  # No timer runs.
    timeline.advance(60)
    assert ben.take_inbox_entries() == []


def test_reader_gives_up_only_while_a_relay_still_lacks_the_message(ana, ben, ridge, timeline):
    """The relay may have got it since its last request."""
    ben.merge_records(send_two_messages(ana, ben)[1])
    ben.synchronize_clocks(ridge)
    assert ben.wait_with_relay(ridge, ben.grid.catch_up_us // SECOND_US - 30) == []
    for _ in range(12):
        timeline.advance(10)
        ben.synchronize_clocks(ridge)
    assert ben.take_inbox_entries() == []
    assert ben.wait_with_relay(ridge, 20) == EXPECTED_GAP


def test_reader_waits_while_repair_fills_other_holes_of_the_ring(ana, ben, ridge, timeline):
    """The answers are younger than the timeout, as under a backlog of the sender's messages."""
    missing, blocked = send_two_messages(ana, ben)
    *answers, newest = (ana.send_message("cho", "backlog") for _ in range(12))
    ana.wipe().merge_records(newest)
    ben.merge_records(blocked, newest, ana.get_cell(ana, LOSS), age_s=1)
    entries = []
    for answer in answers:
        entries += ben.wait_with_relay(ridge, 50, [ana]) + ben.deliver_records(answer, age_s=60)
    assert entries + ben.deliver_records(missing) == ["a", "b"]


def test_wait_for_a_heard_sender_does_not_use_up_the_wait_for_a_returned_holder(
    ana, ben, cho, ridge
):
    missing, blocked = send_two_messages(ana, ben)
    ben.merge_records(blocked)
    assert ben.wait_with_relay(ridge, HOUR_S, [ana]) == []
    ana.wipe().merge_records(blocked)
    ben.synchronize_clocks(cho)
    ben.merge_records(ana.get_cell(ana, LOSS))
    assert ben.wait_with_relay(ridge, 60, [ana, cho]) == []
    assert ben.deliver_records(missing) == ["a", "b"]


def test_reader_waits_for_a_holder_that_returns_from_a_short_absence(ana, ben, cho, ridge):
    missing, blocked = send_two_messages(ana, ben)
    ben.synchronize_clocks(cho)
    ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [cho])
    ben.merge_records(blocked)
    assert ben.wait_with_relay(ridge, ben.grid.catch_up_us // SECOND_US - 30) == []
    assert ben.wait_with_relay(ridge, 60, [cho]) == []
    assert ben.deliver_records(missing) == ["a", "b"]


def test_returned_holder_gets_a_catch_up_time_even_if_the_gap_timeout_is_shorter(
    ana, ben, cho, ridge
):
    ben.gap_timeout_us = 60 * SECOND_US
    ben.restart().wait_with_relay(ridge, GAP_TIMEOUT_S)
    ben.merge_records(send_two_messages(ana, ben)[1])
    ben.synchronize_clocks(cho)
    assert ben.wait_with_relay(ridge, 120) == []
    assert ben.wait_with_relay(ridge, 60) == EXPECTED_GAP


@pytest.mark.parametrize(("age_s", "expected"), [(1, EXPECTED_GAP), (HOUR_S, [])])
def test_reader_waits_while_fragments_of_an_old_record_arrive(ana, ben, ridge, age_s, expected):
    ben.merge_records(send_two_messages(ana, ben)[1])
    entries = []
    for _ in range(GAP_TIMEOUT_S // 60):
        ben.state.note_fragment(ben.now_us - age_s * SECOND_US, ben.now_us)
        entries += ben.wait_with_relay(ridge, 60)
    assert entries == expected


def test_reader_gives_up_on_a_walk_ins_identity_only_if_a_relay_lacks_it(dee, ben, ridge):
    assert ben.deliver_records(dee.send_message("ben", "call me")) == []
    for _ in range(HOUR_S // 10):
        ben.timeline.advance(10)
        ben.synchronize_clocks(ridge)
    assert ben.take_inbox_entries() == []
    assert ben.wait_with_relay(ridge, 20) == ["gap 1-1"]


def test_isolated_relay_does_not_give_up_on_its_own_request(ana, ben, timeline):
    ben.synchronize_clocks(ana)
    ben.merge_records(send_two_messages(ana, ben)[1])
    for _ in range(GAP_TIMEOUT_S // 10):
        timeline.advance(10)
        for missing in ben.state.list_missing_messages(ana.address, False):
            ben.state.note_lacked_elsewhere(missing, ben.now_us)  # As its own turn does.
    assert ben.take_inbox_entries() == []


def test_backlog_of_another_sender_delays_a_reported_loss_by_three_timeouts(ana, ben, cho, ridge):
    _, blocked = send_two_messages(ana, ben)
    backlog = [cho.send_message("ana", "backlog") for _ in range(12)]
    ana.wipe().merge_records(blocked)
    ben.gap_timeout_us = 100 * SECOND_US
    ben.restart().merge_records(blocked, ana.get_cell(ana, LOSS))
    entries = []
    for answer in backlog:
        entries += ben.wait_with_relay(ridge, 50, [ana, cho]) + ben.deliver_records(answer)
    assert entries == EXPECTED_GAP


def test_reader_waits_again_after_its_own_isolation(ana, ben, cho, timeline):
    """No node has heard its requests, and the first that it hears is the wiped sender."""
    missing, blocked = send_two_messages(ana, ben)
    ben.merge_records(blocked)
    timeline.advance(GAP_TIMEOUT_S)
    ana.wipe().merge_records(blocked)
    ben.merge_records(ana.get_cell(ana, LOSS))
    assert ben.wait_with_relay(ana, 120) == []
    assert ben.deliver_records(missing) == ["a", "b"]


def test_wait_for_a_heard_sender_does_not_use_up_the_wait_behind_a_backlog(ana, ben, cho, ridge):
    missing, blocked = send_two_messages(ana, ben)
    backlog = [cho.send_message("ana", "backlog") for _ in range(5)]
    ben.gap_timeout_us = 100 * SECOND_US
    ben.restart().merge_records(blocked)
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana, cho]) == []
    ana.wipe().merge_records(blocked)
    ben.merge_records(backlog[0], ana.get_cell(ana, LOSS))
    for answer in backlog[1:]:
        assert ben.wait_with_relay(ridge, 50, [ana, cho]) + ben.deliver_records(answer) == []
    assert ben.deliver_records(missing) == ["a", "b"]


def test_reader_waits_three_timeouts_once_a_holder_has_filled_another_hole(ana, ben, ridge):
    first, _, answer, blocked = (ana.send_message("#all", text) for text in "abcd")
    ben.gap_timeout_us = 100 * SECOND_US
    ben.restart().wait_with_relay(ridge, GAP_TIMEOUT_S)
    assert ben.deliver_records(first, blocked) == ["a"]
    assert ben.wait_with_relay(ridge, 50) + ben.deliver_records(answer) == []
    assert ben.wait_with_relay(ridge, 280) == []
    assert ben.wait_with_relay(ridge, 50) == ["gap 2-2", "c", "d"]


def test_reader_waits_for_as_long_as_a_holder_fills_holes(ana, ben, ridge):
    first, *missing, blocked = (ana.send_message("#all", str(index)) for index in range(12))
    ben.deliver_records(first, blocked)
    entries = []
    for answer in missing:
        entries += ben.wait_with_relay(ridge, 120) + ben.deliver_records(answer)
    assert entries == [str(index) for index in range(1, 12)]


@expect_miss("journal/bug-gap-notice-for-slow-holder.md")
def test_reader_waits_for_a_holder_behind_the_backlog_of_another_sender(ana, ben, cho, ridge):
    missing, blocked = send_two_messages(ana, ben)
    backlog = [cho.send_message("ana", "backlog") for _ in range(12)]
    ana.wipe().merge_records(blocked)
    ben.gap_timeout_us = 100 * SECOND_US
    ben.restart().merge_records(blocked, ana.get_cell(ana, LOSS))
    entries = []
    for answer in (*backlog, missing):
        entries += ben.wait_with_relay(ridge, 50, [ana, cho]) + ben.deliver_records(answer)
    assert entries in (["a", "b"], [*EXPECTED_GAP, "a (late)"])
    check_limit([len(entries)], 2, 3)
