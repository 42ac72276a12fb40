"""Three radios of one crew of `district` restart with unsent messages."""

import itertools
from dataclasses import replace

import pytest

from cellmesh.protocol.interface import WriteState
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

pytestmark = pytest.mark.slow


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bug-restarted-radio-keeps-messages-pending.md",
)
def test_backlog_of_a_restarted_crew_is_acknowledged_in_two_minutes():
    mesh = Simulation(RunSetup(replace(load_scenario("district"), messages=(), events=())))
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
    mesh.advance(120)
    assert list(map(mesh.get_message_state, message_ids)).count(WriteState.PENDING) == 0
