"""Worked examples of the metrics, and of the tables that the reference test does not cover."""

from dataclasses import replace

import pytest

from cellmesh.analysis.history.schema import INJECTED_SENDER, POSITION
from cellmesh.analysis.metrics import staleness
from cellmesh.analysis.violations import MAX_LISTED_COUNT_PER_KIND
from cellmesh.channel.airtime import compute_airtime_us
from cellmesh.protocol.values import pack_position
from cellmesh.scenario.model import RadioConfig


def test_direct_message_weighs_as_much_as_a_broadcast(history):
    broadcast = history.send(0, 500)
    history.deliver(1, 507, broadcast)
    history.deliver(2, 509, broadcast)
    history.deliver(1, 602, history.send(0, 600, "node-1"))
    history.send(2, 399)  # Before the warm-up.
    summary = history.check().summary
    assert summary["message_delay_s"] == {"p50": 2, "p99": 9, "max": 9, "sample_count": 3}
    assert summary["message_delivery_ratio"] == 1


def test_flagged_messages_have_figures_of_their_own(history):
    history.deliver(1, 490, history.send(0, 450, "node-1"))
    urgent = history.send(0, 500, "node-1")
    history.record(0, 500, "flags", True, True)
    history.deliver(1, 503, urgent)
    history.record(0, 505, "receipt", urgent)
    order = history.send(0, 600)
    history.record(0, 600, "flags", False, True)
    history.deliver(1, 601, order)
    history.deliver(2, 602, order)
    history.record(0, 650, "confirmations", order, [2])
    summary = history.check().summary
    assert summary["urgent_delay_s"] == {"p50": 3, "max": 3, "sample_count": 1}
    expected = {"p50": 5, "p95": None, "max": None, "sample_count": 3}
    assert summary["confirmation_delay_s"] == expected
    assert summary["message_delay_s"]["sample_count"] == 4


def test_refused_message_is_infinite_and_a_skipped_one_is_counted(history):
    history.record(0, 500, "refused_send", "node-1", "ring is full")
    history.record(0, 501, "skipped_send", "node-1", "paused")
    summary = history.check().summary
    assert summary["message_delay_s"]["p50"] is summary["ack_delay_s"]["p50"] is None
    assert summary["message_delivery_ratio"] == 0
    assert summary["refused_message_count"] == summary["skipped_message_count"] == 1


def test_catch_up_starts_with_the_first_long_connection_to_a_holder(history):
    for time_s, action in ((450, "partition"), (600, "heal"), (719, "partition"), (900, "heal")):
        history.add_action(time_s, action, 1)
    message = history.send(0, 500, "node-1")
    history.hold(2, 501, message)
    history.apply(0, 502, "crash")
    history.deliver(1, 942, message)
    summary = history.check().summary
    assert summary["catch_up_delay_s"]["max"] == 42
    assert summary["excluded_share"]["message_delay"] == 1


@pytest.mark.parametrize("max_buffered_run_count", [1, 1000])
def test_staleness_counts_from_the_first_newer_version(
    history, monkeypatch, max_buffered_run_count
):
    monkeypatch.setattr(staleness, "MAX_BUFFERED_RUN_COUNT", max_buffered_run_count)
    copies = [history.write(0, t, pack_position(40, t - 620), POSITION) for t in (500, 605, 620)]
    for reader, shown_s in ((1, 651), (2, 621)):
        history.show(reader, 500, copies[0])
        history.show(reader, shown_s, copies[2])
    figures = history.check().summary["position_staleness_s"]
    assert (figures["max"], figures["sample_count"]) == (45, 6 * 160)
    rows = {row["time_s"]: row for row in history.read_details("timeline")}
    assert [rows[f"{t}.0"]["position_staleness_max_s"] for t in (600, 610, 660)] == [
        "0.0",
        "5.0",
        "0.0",
    ]


def test_instant_restart_unsettles_a_pair(history):
    history.apply(0, 1000, "crash")
    history.boot(0, 1000)
    assert history.check().summary["position_staleness_s"]["sample_count"] == 6 * 160 - 4 * 31


def test_convergence_counts_from_the_last_heal_and_names_the_last_lag(history):
    copy = history.write(0, 1999, "last")
    history.add_action(1900, "partition", 1)
    history.add_action(2050, "heal")
    history.show(2, 2001, copy)
    history.show(1, 2080, copy)
    history.write(0, 2060, "ignored")
    result = history.check()
    assert result.summary["convergence_s"] == 30
    assert [lag[:4] for lag in result.lags] == [
        (2000, 1, "node-2", "node-0"),
        (2050, 30, "node-1", "node-0"),
    ]
    assert history.read_details("unconverged")[0]["shown"] == "no status"


@pytest.mark.parametrize("heal_times_s", [[2200], [2100, 2200]])
def test_late_heal_does_not_hide_the_lag_of_another_node(history, heal_times_s):
    history.write(0, 1999, "never shown")
    history.add_action(1900, "partition", 1)
    for time_s in heal_times_s:
        history.add_action(time_s, "heal", 1)
    assert history.check().summary["promises"]["gone_and_convergence"]["outcome"] == "missed"


def test_convergence_counts_from_the_end_of_total_loss(history):
    copy = history.write(0, 1999, "last")
    for time_s, loss_probability in ((1900, 1), (2050, 0.5), (2060, 0)):
        history.add_action(time_s, "loss", value=loss_probability)
    for reader in (1, 2):
        history.show(reader, 2080, copy)
    assert history.check().summary["convergence_s"] == 30


@pytest.mark.parametrize(("has_survived", "expected_s"), [(False, 0), (True, None)])
def test_version_wiped_from_its_owner_is_expected_if_it_survives(history, has_survived, expected_s):
    copy = history.write(0, 100, "orphan")
    if has_survived:
        history.show(2, 101, copy)
    history.restart(0, 102, "wipe")
    assert history.check().summary["convergence_s"] == expected_s


def test_airtime_is_divided_by_purpose_after_the_fixed_overhead(history):
    history.add_frame(10, 0, [1], purposes={"messages": 7, "overhead": 4})
    history.add_frame(11, 0, [1], purposes={"positions": 11})
    history.add_frame(12, INJECTED_SENDER, [1], [])
    copy = history.write(0, 5, "once")
    history.show(1, 11, copy, copy)
    summary = history.check().summary
    payload_share = (250_000 - compute_airtime_us(RadioConfig(), 0)) / 500_000
    shares = summary["airtime_share"]
    assert shares["positions"] == pytest.approx(payload_share, abs=1e-6)
    assert shares["messages"] == pytest.approx(payload_share * 7 / 11, abs=1e-6)
    assert sum(shares.values()) == pytest.approx(1, abs=1e-5)
    assert summary["max_duty_cycle"] == {"radio": 0.5 / 2300, "repeater": 0}
    assert summary["useful_records_per_airtime_s"]["total"] == 2


def test_details_name_the_slowest_recipient_and_keep_names_as_text(history):
    nodes = history.scenario.nodes
    history.scenario = replace(history.scenario, nodes=(*nodes[:2], replace(nodes[2], name="=1+1")))
    message = history.send(0, 500)
    history.deliver(1, 503, message)
    history.acknowledge(504, message)
    history.check()
    (row,) = history.read_details("messages")
    assert (row["ack_delay_s"], row["median_delay_s"], row["completion_s"]) == ("4.0", "3.0", "inf")
    assert row["slowest_recipient"] == row["undelivered_recipients"] == "'=1+1"
    node_rows = history.read_details("nodes")
    assert [row["message_delay_as_recipient_max_s"] for row in node_rows] == ["", "3.0", "inf"]
    assert [row["undelivered_as_sender_count"] for row in node_rows] == ["1", "0", "0"]


def test_violations_beyond_the_listed_limit_are_still_counted(history):
    older, newer = history.write(0, 10, "older"), history.write(0, 11, "newer")
    for reader in (1, 2):
        history.show(reader, 12, newer, *[older] * (MAX_LISTED_COUNT_PER_KIND + 1))
    result = history.check()
    assert result.summary["safety_violation_count"] == 2 * (MAX_LISTED_COUNT_PER_KIND + 1)
    assert len(result.violations) == MAX_LISTED_COUNT_PER_KIND
