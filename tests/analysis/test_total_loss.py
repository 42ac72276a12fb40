"""Gone reports while every frame is lost. Node 0 is the owner, and node 1 the reader."""

from dataclasses import replace

import pytest

from cellmesh.analysis.history.recorder import ChannelRecorder, create_part_sink
from cellmesh.scenario.model import ChannelConfig, to_microseconds
from tests.analysis.test_gone_checks import is_tested_pair


def list_kinds(history, losses, gone_s):
    """`losses` maps a time to the `loss_probability` from then on."""
    history.show(1, 2, history.write(0, 1, "here"))
    history.add_frame(500, 0, [1])
    history.record(1, gone_s, "owner_gone", 0)
    history.apply(0, gone_s, "crash")
    recorder = ChannelRecorder(create_part_sink(history.output_directory, None))
    for time_s, probability in losses.items():
        recorder.record_action(to_microseconds(time_s), "loss", (), str(probability))
    recorder.flush()
    return [each.kind for each in history.check().violations if is_tested_pair(each)]


@pytest.mark.parametrize(
    ("losses", "gone_s", "expected"),
    [
        ({500: 1}, 1400, []),
        ({500: 0.999}, 1400, ["false_gone"]),
        ({500: 1}, 1370, ["false_gone"]),  # The reader accepted a frame 14.5 minutes before.
        ({1010: 1}, 1400, ["false_gone"]),  # Connected for 8 of the last 14.5 minutes.
        ({500: 1, 900: 0.05}, 1400, ["false_gone"]),  # Connected again for 8 minutes.
        ({500: 1}, 1431, ["late_gone"]),
    ],
)
def test_only_total_loss_disconnects(history, losses, gone_s, expected):
    assert list_kinds(history, losses, gone_s) == expected


def test_total_loss_of_the_settings_disconnects(history):
    settings = replace(history.scenario.settings, channel=ChannelConfig(loss_probability=1))
    history.scenario = replace(history.scenario, settings=settings)
    assert list_kinds(history, {}, 1400) == []


def add_outages(history, starts_s, duration_s=0.001):
    for start_s in starts_s:
        history.add_action(start_s, "loss", value=1)
        history.add_action(start_s + duration_s, "loss", value=0)


@pytest.mark.parametrize(
    ("duration_s", "expected"), [(0.001, ["false_gone"]), (130, ["false_gone"]), (130.001, [])]
)
def test_outages_subtract_their_duration_from_the_8_minutes(history, duration_s, expected):
    add_outages(history, [600, 900, 1200], duration_s)
    assert list_kinds(history, {}, 1400) == expected


@pytest.mark.parametrize(("heal_s", "expected"), [(1031, ["gone_while_connected"]), (1391, [])])
def test_connected_time_is_summed_across_a_partition(history, heal_s, expected):
    history.add_action(1030, "partition", 1)
    history.add_action(heal_s, "heal")
    assert list_kinds(history, {600: 1, 630: 0}, 1400) == expected


@pytest.mark.parametrize(
    ("start_s", "duration_s", "expected_count"),
    [(550, 0.001, 1), (599.9999, 0.001, 1), (650, 0.001, 1), (650, 29, 1), (650, 30, 0)],
)
def test_outage_extends_the_deadline_of_a_shutdown_notice(
    history, start_s, duration_s, expected_count
):
    history.show(1, 2, history.write(0, 1, "here"))
    history.apply(0, 600, "shutdown")
    history.apply(0, 605, "stop")
    history.add_frame(601, 0, [2])
    history.record(2, 601, "owner_gone", 0)
    history.record(1, 750, "owner_gone", 0)
    add_outages(history, [start_s], duration_s)
    assert history.check().summary["late_gone_count"] == expected_count


@pytest.mark.parametrize(("duration_s", "expected_count"), [(0.001, 1), (99, 1), (100, 0)])
def test_outage_subtracts_its_duration_from_a_stuck_copy(history, duration_s, expected_count):
    copy = history.write(0, 100, "value")
    history.show(2, 101, copy)
    history.show(1, 1100, copy)
    add_outages(history, [500], duration_s)
    assert history.check().summary["stuck_copy_count"] == expected_count


@pytest.mark.parametrize(("start_s", "expected_s"), [(1999.5, 199.5), (2030, 199)])
def test_outage_subtracts_its_duration_from_the_convergence_time(history, start_s, expected_s):
    copy = history.write(0, 1999, "last")
    for reader in (1, 2):
        history.show(reader, 2200, copy)
    add_outages(history, [start_s], 1)
    assert history.check().summary["convergence_s"] == expected_s


def test_outages_exclude_no_message_and_no_staleness_sample(history):
    history.send(0, 1000, "node-1")
    add_outages(history, range(100, 2300, 100))
    summary = history.check().summary
    assert summary["promises"]["message_order"]["outcome"] == "missed"
    assert set(summary["excluded_share"].values()) == {0}


def test_outages_do_not_excuse_a_catch_up_that_never_ends(history):
    history.add_action(950, "partition", 1)
    history.send(0, 1000, "node-1")
    history.add_action(1050, "heal")
    add_outages(history, range(1100, 2300, 100))
    assert history.check().summary["catch_up_delay_s"]["max"] is None


@pytest.mark.parametrize(("duration_s", "expected"), [(5, {"avoidable_gap_notice": 1}), (6, {})])
def test_gap_notice_is_justified_only_during_an_outage(history, duration_s, expected):
    history.notice_gap(1, 20, history.send(0, 10))
    add_outages(history, [15], duration_s)
    assert history.check().summary["safety_violation_counts"] == expected


@pytest.mark.parametrize(("duration_s", "expected_count"), [(0.001, 1), (80, 1), (81, 0)])
def test_outage_subtracts_its_duration_from_the_final_connection_to_a_holder(
    history, duration_s, expected_count
):
    first = history.send(0, 10, "node-1")
    history.hold(2, 11, first)
    history.acknowledge(12, first)
    history.add_action(15, "partition", 2)
    history.restart(0, 20, "wipe")
    history.deliver(1, 31, history.send(0, 30, "node-1"))
    history.add_action(2100, "heal")
    add_outages(history, [2200], duration_s)
    assert history.check().summary["undelivered_predecessor_count"] == expected_count


def test_outage_cuts_off_all_nodes_but_one(history):
    history.add_action(450, "partition", 2)
    history.add_action(550, "heal")
    add_outages(history, [500], 100)
    assert history.check().summary["cut_off_s"] == {"node-2": 150, "node-1": 100}
