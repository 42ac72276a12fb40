"""A call for help under a duty cycle limit of 1%."""

import math
import statistics
from itertools import combinations

import pytest

from cellmesh.node.writes import EmergencyWrite, StatusWrite
from cellmesh.protocol.values import CellKind
from cellmesh.scenario.model import Link, Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.open_bugs import finish_without_violation, measure_wait_s

RADIO_COUNT = 4


def start_line(seed, duration_s=1500, radio_count=RADIO_COUNT, output_directory=None):
    nodes = tuple(
        Node(f"radio-{index}", NodeKind.HANDHELD, 45, -120 + index / 100, 1.5, 22, ("#all",))
        for index in range(radio_count)
    )
    links = tuple(
        Link(first, second, 125 if second == first + 1 else math.inf)
        for first, second in combinations(range(radio_count), 2)
    )
    settings = Settings(seed=seed, duration_s=duration_s, radio=RadioConfig(max_duty_cycle=0.01))
    mesh = Simulation(RunSetup(Scenario("line", settings, nodes, links=links)), output_directory)
    mesh.advance(1200)
    return mesh


@pytest.mark.parametrize("seed", range(1, 6))
def test_emergency_crosses_three_limited_hops_within_two_minutes(seed):
    mesh = start_line(seed)
    mesh.write_cell(RADIO_COUNT - 1, EmergencyWrite("trapped"))
    mesh.wait_until(lambda: mesh.get_owner(0, RADIO_COUNT - 1).calls, 120)


def measure_status_delay_s(seed):
    mesh, owner = start_line(seed, 1900), RADIO_COUNT - 1
    mesh.write_cell(owner, StatusWrite("at the gate"))

    def has_status():
        view = mesh.get_owner(0, owner)
        return CellKind.STATUS in view.cells.keys() | view.last_known.keys()

    return measure_wait_s(mesh, has_status, 600)


def test_most_statuses_cross_three_limited_hops_within_ten_minutes():
    delays_s = [measure_status_delay_s(seed) for seed in range(1, 8)]
    assert delays_s.count(None) <= 2, delays_s


@pytest.mark.parametrize("seed", range(1, 7))
def test_position_crosses_five_limited_hops_within_20_minutes_of_a_cold_start(seed):
    view = start_line(seed, radio_count=6).get_owner(0, 5)
    assert CellKind.POSITION in view.cells.keys() | view.last_known.keys()


def iterate_message_delays_s(seed, output_directory=None):
    """Five times, a radio beside one repeater raises a call and 15 s later an urgent message."""
    nodes = tuple(
        Node(name, kind, 45, -120 + index / 100, 1.5, 22, ("#all",))
        for index, (name, kind) in enumerate(
            [("hill", NodeKind.REPEATER), *((x, NodeKind.HANDHELD) for x in ("desk", "ana", "ben"))]
        )
    )
    links = tuple(
        Link(first, second, math.inf if first else 125)
        for first, second in combinations(range(len(nodes)), 2)
    )
    settings = Settings(seed=seed, duration_s=4000, radio=RadioConfig(max_duty_cycle=0.01))
    mesh = Simulation(RunSetup(Scenario("star", settings, nodes, links=links)), output_directory)
    for index in range(5):
        mesh.advance_to((300 + 555 * index) * 1_000_000)
        mesh.write_cell("ana", EmergencyWrite(f"crew {index} is cut off below the east ridge"))
        mesh.advance(15)
        mesh.send_message("ana", "desk", text := f"mayday {index}", urgent=True)
        yield measure_wait_s(mesh, lambda text=text: text in read_texts(mesh, "desk"), 500)
    if output_directory is not None:
        finish_without_violation(mesh)


def test_call_leaves_airtime_for_the_next_urgent_message():
    delays_s = [each for seed in range(1, 7) for each in iterate_message_delays_s(seed)]
    assert None not in delays_s
    assert statistics.median(delays_s) <= 15, delays_s
    assert max(delays_s) <= 60, delays_s
