"""Meshes whose slot grid, which follows the roster, does not suit the radios that run."""

import random

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.scenario.model import Action, Event, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.detached_node import DetachedNode
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
)


def run_mesh(output_directory, roster_count, walk_in_count=0, idle_count=0):
    """Run radios within 2 km of one repeater. The idle ones are on the roster, and stay off."""
    rng, nodes = random.Random(1), [Node("ridge", NodeKind.REPEATER, 45.01, -120, 15, 27, ())]
    for index in range(roster_count + idle_count + walk_in_count):
        position = 45 + rng.random() * 0.015, -120 + rng.random() * 0.015
        on_roster = index < roster_count + idle_count
        nodes.append(
            Node(f"radio-{index}", NodeKind.HANDHELD, *position, 1.5, 22, ("#all",), on_roster)
        )
    settings = Settings(warmup_s=600, duration_s=1500)
    idle_nodes = tuple(range(1 + roster_count, 1 + roster_count + idle_count))
    events = (Event(settings.end_s + 1, Action.START, idle_nodes),) if idle_nodes else ()
    scenario = Scenario("field", settings, tuple(nodes), events=events)
    return Simulation(RunSetup(scenario), output_directory).finish()


def test_walk_ins_that_outnumber_the_roster_get_report_slots(tmp_path):
    result = run_mesh(tmp_path, roster_count=3, walk_in_count=40)
    assert (result.violations, result.stuck_copies) == ([], [])
    assert result.summary["telemetry_staleness_s"]["p95"] <= 60


@expect_miss("The slots of radios that are off stay unused.")
def test_idle_radios_on_the_roster_do_not_slow_the_others(tmp_path):
    result = run_mesh(tmp_path, roster_count=19, idle_count=200)
    assert (result.violations, result.stuck_copies) == ([], [])
    check_limit([result.summary["telemetry_staleness_s"]["p95"]], 60, 160)


def test_walk_in_whose_report_slot_is_too_late_sends_its_notice_in_extra_frames(start_mesh):
    names = [f"walk-in-{index}" for index in range(40)]
    mesh = start_mesh(walk_in_names=names, duration_s=2000)
    mesh.apply_action("start", names)
    mesh.advance(1200)
    for name in names[::4]:
        node = DetachedNode(mesh, name)
        node.node.begin_shutdown(node.now_us)
        node.advance(29)
        grid = node.node._gossip.grid
        slots = (grid.find_next_slot(time_us + 1) - 1 for time_us, _ in node.transmissions)
        assert set(map(grid.get_kind, slots)) - {SlotKind.WINDOW}, name
