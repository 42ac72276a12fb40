"""Retries of a large backlog of messages must not jam a small mesh."""

import pytest

from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

SENDER = 17
DURATION_S = 200


@pytest.fixture(scope="module")
def airtime_share():
    """The share of a sender that has 128 pending messages and that no node hears."""
    scenario = load_scenario("crew")
    node_count = len(scenario.nodes)
    simulation = Simulation(RunSetup(scenario))
    simulation.advance(200)
    for receiver in set(range(node_count)) - {SENDER}:
        simulation.set_link_blocked(SENDER, receiver, True)
    for index in range(128):
        simulation.send_message(SENDER, "#all", f"backlog {index}")
    simulation.advance(60)  # Empties the token buckets.
    frames = simulation.capture_frames()
    simulation.advance(DURATION_S)
    airtime_us = sum(frame.end_us - frame.start_us for frame in frames if frame.sender == SENDER)
    return airtime_us / 1e6 / DURATION_S


def test_unconfirmed_backlog_takes_at_most_twice_a_fair_share(airtime_share):
    assert 0 < airtime_share < 2 / 32
