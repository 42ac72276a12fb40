"""A roster change excuses only the deliveries that were still open when it took effect."""

import pytest


def revoke_sender(history, time_s):
    history.record(2, time_s, "roster_write", 0, True, None)


def set_reader_channels(history, time_s, channels=()):
    history.record(2, time_s, "roster_write", 1, False, channels)
    history.record(1, time_s, "roster_change", 1, time_s, channels)


@pytest.mark.parametrize("change_roster", [revoke_sender, set_reader_channels])
@pytest.mark.parametrize("change_s", [31, 1000])
def test_message_that_was_skipped_before_the_change_is_lost(history, change_roster, change_s):
    history.send(0, 10)
    history.deliver(1, 30, history.send(0, 20, "node-1"))
    change_roster(history, change_s)
    assert history.count_violations() == {"loss_without_gap_notice": 1}


def test_reader_that_has_not_heard_of_the_revocation_may_skip_no_message(history):
    history.send(0, 10)
    history.deliver(1, 30, history.send(0, 20, "node-1"))
    revoke_sender(history, 25)
    assert history.count_violations() == {"loss_without_gap_notice": 1}


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_reader_may_skip_the_message_of_a_channel_that_it_has_left(history, has_rejoined):
    history.send(0, 10)
    set_reader_channels(history, 25)
    if has_rejoined:
        set_reader_channels(history, 27, ["#all"])
    history.deliver(1, 30, history.send(0, 20, "node-1"))
    assert history.count_violations() == {}


@pytest.mark.parametrize(("leave_s", "expected"), [(25, {}), (35, {"message_reordered": 1})])
def test_late_message_must_have_been_overtaken_after_the_reader_left(history, leave_s, expected):
    overtaken = history.send(0, 10)
    history.deliver(1, 30, history.send(0, 20, "node-1"))
    set_reader_channels(history, leave_s)
    set_reader_channels(history, 40, ["#all"])
    history.deliver(1, 50, overtaken, is_late=True)
    assert history.count_violations() == expected


@pytest.mark.parametrize("change_roster", [revoke_sender, set_reader_channels])
@pytest.mark.parametrize(("change_s", "expected_ratio"), [(619, 1), (621, 0.5)])
def test_delivery_that_was_open_for_two_minutes_counts_as_missed(
    history, change_roster, change_s, expected_ratio
):
    history.deliver(2, 501, history.send(0, 500))
    change_roster(history, change_s)
    summary = history.check().summary
    assert summary["message_delivery_ratio"] == expected_ratio
    assert summary["quiet_periods"][-1]["convergence_s"] == 0
