"""Meshes that miss the two minutes of promise 5, although their copies agree in the end."""

from dataclasses import replace

import pytest

from cellmesh.protocol.interface import OwnerState
from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import to_microseconds
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak.convergence import MAX_CONVERGENCE_S
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
)

MAX_TOLERATED_CONVERGENCE_S = 900


def test_wiped_readers_of_crew_show_every_node_within_two_minutes():
    """Over half of these wipes fail, so they cannot all pass by chance."""
    mesh = Simulation(RunSetup(replace(load_scenario("crew"), events=())))
    mesh.advance(300)
    mesh.apply_action("quiet")
    for first_index in range(10):
        readers = range(first_index, 30, 10)
        for action in ("crash", "wipe", "start"):
            mesh.apply_action(action, readers)
        mesh.advance(MAX_CONVERGENCE_S)
        states = {view.state for reader in readers for view in mesh.list_owners(reader)}
        assert states == {OwnerState.ALIVE}, f"{readers=}"


@pytest.mark.slow
@expect_miss("journal/bug-slow-convergence.md")
def test_long_canyon_converges_within_two_minutes_of_quiet(tmp_path):
    """Most seeds fail, so they cannot all pass by chance."""
    convergences_s = []
    for seed in range(31, 41):
        settings = GeneratorSettings(
            90, shape=Shape.CANYON, seed=seed, warmup_s=900, duration_s=1300
        )
        mesh = Simulation(RunSetup(generate_scenario(settings)), tmp_path / str(seed))
        mesh.advance_to(to_microseconds(settings.duration_s + MAX_TOLERATED_CONVERGENCE_S))
        convergences_s.append(finish_without_violation(mesh)["convergence_s"])
    check_limit(convergences_s, MAX_CONVERGENCE_S, MAX_TOLERATED_CONVERGENCE_S)
