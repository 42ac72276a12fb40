"""Ten radios of `crew` that stop in the same second."""

from dataclasses import replace

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.values import CellKind
from cellmesh.scenario.bundled import EXAMPLES_DIRECTORY
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

CREWS = [[f"{crew}-{index}" for index in range(10)] for crew in ("crew01", "crew02")]
NIGHT_S = 40_000


def start_crew(directory, duration_s):
    scenario = load_scenario(EXAMPLES_DIRECTORY / "crew")
    settings = replace(scenario.settings, duration_s=duration_s)
    mesh = Simulation(RunSetup(replace(scenario, settings=settings, events=())), directory)
    mesh.advance(400)
    return mesh


def list_unreported_stops(mesh, names):
    mesh.apply_action("shutdown", names)
    mesh.advance(120)
    return [name for name in names if not mesh.get_owner("coordinator", name).has_shut_down]


def test_each_stop_that_follows_a_last_status_is_reported(tmp_path):
    mesh = start_crew(tmp_path, 2400)
    for index in range(6):
        for name in (names := CREWS[index % 2]):
            mesh.write_cell(name, StatusWrite(f"off shift {index}"))
        mesh.advance(0.1)
        assert list_unreported_stops(mesh, names) == []
        mesh.apply_action("start", names)
        mesh.advance(175)


@pytest.fixture
def morning_mesh(tmp_path):
    """Return a mesh that has just booted after a night off. No radio writes a new position."""
    mesh = start_crew(tmp_path, NIGHT_S + 3000)
    for name in (*CREWS[0], *CREWS[1]):
        mesh.write_cell(name, StatusWrite("ok"))
        mesh.advance(5)
    mesh.apply_action("quiet")
    mesh.advance(300)
    names = [node.name for node in mesh.setup.scenario.nodes]
    mesh.apply_action("crash", names)
    mesh.advance(NIGHT_S)
    mesh.apply_action("start", names)
    return mesh


def test_each_stop_of_a_radio_with_an_old_position_is_reported(morning_mesh):
    morning_mesh.advance(900)
    assert list_unreported_stops(morning_mesh, CREWS[0]) == []


def test_status_of_a_radio_with_an_old_position_is_readable_within_two_minutes(morning_mesh):
    def count_withheld_statuses():
        views = [morning_mesh.get_owner("coordinator", name) for name in (*CREWS[0], *CREWS[1])]
        statuses = [(view.last_known | view.cells)[CellKind.STATUS] for view in views]
        assert {status.copy.value for status in statuses} == {"ok"}
        return sum(CellKind.STATUS not in view.cells for view in views)

    morning_mesh.advance(1)
    morning_mesh.wait_until(lambda: not count_withheld_statuses(), 120, 10)
