import statistics
from collections import Counter
from dataclasses import replace
from itertools import islice, pairwise

import pytest

from cellmesh.node.writes import PositionWrite, TelemetryWrite
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from cellmesh.scenario.model import Action, Event, Waypoint
from cellmesh.simulation.workload import ScheduledAction, ScheduledWrite, Workload
from tests.support.probe_node import create_line_scenario


def list_writes(items, write_type, node):
    return [
        item
        for item in items
        if isinstance(item, ScheduledWrite) and item.node == node and type(item.write) is write_type
    ]


def test_radios_write_periodically_and_repeaters_once_for_each_boot():
    events = [Event(100, Action.CRASH, (4,)), Event(110, Action.START, (4,))]
    items = list(Workload(create_line_scenario(5, events=events, duration_s=600)))
    times_us = [item.time_us for item in items]
    assert times_us == sorted(times_us)
    fixes = list_writes(items, PositionWrite, 0)
    assert Counter(b.time_us - a.time_us for a, b in pairwise(fixes)) == {30_000_000: 19}
    assert len(list_writes(items, PositionWrite, 4)) == 2
    assert len(list_writes(items, TelemetryWrite, 4)) == 5


def test_first_boot_precedes_the_first_fault_and_is_omitted_for_a_late_start():
    events = [Event(0.5, Action.CRASH, (0,)), Event(90, Action.START, (1,))]
    start_times_us = {}
    for item in Workload(create_line_scenario(3, events=events)):
        if isinstance(item, ScheduledAction) and item.action is Action.START:
            start_times_us.setdefault(item.nodes[0], item.time_us)
    assert start_times_us[0] <= 500_000
    assert start_times_us[1] == 90_000_000
    assert start_times_us[2] <= 60_000_000


def test_quiet_stops_periodic_writes_until_active():
    events = [Event(100, Action.QUIET), Event(160, Action.ACTIVE)]
    scenario = create_line_scenario(4, events=events)
    times_s = [
        item.time_us / 1e6 for item in Workload(scenario) if isinstance(item, ScheduledWrite)
    ]
    assert not any(100 <= time_s < 160 for time_s in times_s)
    assert 160 < max(times_s) < 200
    resumed = list(islice(Workload(scenario, is_endless=True, start_us=120_000_000), 50))
    assert resumed[0].action is Action.ACTIVE
    assert resumed[-1].time_us > 200_000_000


def test_fixes_follow_the_track_with_gaussian_noise():
    scenario = create_line_scenario(1, duration_s=30_000)
    track = (Waypoint(0, 40, -120), Waypoint(30_000, 40.3, -120))
    scenario = replace(scenario, nodes=(replace(scenario.nodes[0], track=track),))
    errors_m = [
        (item.write.latitude - 40 - item.time_us / 1e11) * METRES_PER_DEGREE
        for item in list_writes(Workload(scenario), PositionWrite, 0)
    ]
    assert statistics.mean(errors_m) == pytest.approx(0, abs=0.4)
    assert statistics.stdev(errors_m) == pytest.approx(3, abs=0.3)


def test_battery_falls_each_six_minutes_and_temperature_moves_in_30_percent_of_writes():
    items = Workload(create_line_scenario(1, duration_s=120_000))
    writes = [item.write for item in list_writes(items, TelemetryWrite, 0)]
    assert writes[0].battery_percent - writes[30].battery_percent == 10
    assert writes[-1].battery_percent == 0
    steps = Counter(abs(b.temperature_c - a.temperature_c) for a, b in pairwise(writes))
    assert set(steps) == {0, 1}
    assert steps[1] / steps.total() == pytest.approx(0.3, abs=0.05)


def test_removing_a_node_keeps_the_workload_of_the_others():
    scenario = create_line_scenario(4)
    remaining = remove_nodes(scenario, ["n0"])
    for write_type in (PositionWrite, TelemetryWrite):
        expected = [(i.time_us, i.write) for i in list_writes(Workload(scenario), write_type, 3)]
        actual = [(i.time_us, i.write) for i in list_writes(Workload(remaining), write_type, 2)]
        assert actual == expected
