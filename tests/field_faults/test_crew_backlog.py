"""Three radios of one crew of `district` restart with unsent messages."""

import itertools
from dataclasses import replace

import pytest

from cellmesh.protocol.interface import WriteState
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)

pytestmark = pytest.mark.slow


@expect_miss("journal/bug-restarted-radio-keeps-messages-pending.md")
def test_backlog_of_a_restarted_crew_is_acknowledged_in_two_minutes(tmp_path):
    scenario = truncate_scenario(replace(load_scenario("district"), messages=(), events=()), 1100)
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(450)
    radios, message_ids = [f"crew01-{index}" for index in range(3)], []
    for _ in range(3):
        for radio, number in itertools.product(radios, range(4)):
            text = f"Spot fire {number} km east of the ridge, need one engine"
            message_ids.append(mesh.send_message(radio, "#all", text))
        mesh.apply_action(Action.CRASH, radios)
        mesh.apply_action(Action.START, radios)
        mesh.advance(5)
    mesh.apply_action(Action.QUIET)
    delay_s = measure_wait_s(
        mesh, lambda: WriteState.PENDING not in map(mesh.get_message_state, message_ids), 400, 5
    )
    finish_without_violation(mesh)
    check_limit([delay_s], 120, 400)
