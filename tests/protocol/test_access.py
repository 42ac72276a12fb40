"""The slot grid, the mesh clock and the duty cycle."""

import numpy as np
import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.scenario.model import Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.raw_text import create_raw_text

HOUR_US = 3600 * SECOND_US
EUROPEAN_DUTY_CYCLE = 0.1


def compute_max_duty_cycle(intervals_us):
    """Some hour with the most airtime begins at the start of a frame."""
    starts_us, ends_us = np.array(intervals_us).T
    return (
        max(
            (ends_us.clip(start, start + HOUR_US) - starts_us.clip(start, start + HOUR_US)).sum()
            for start in starts_us
        )
        / HOUR_US
    )


@pytest.mark.parametrize("is_restarting", [False, True], ids=["running", "restarting"])
def test_no_node_exceeds_the_european_duty_cycle_in_any_hour(is_restarting):
    """The messages alone would need more than the repeater's allowance."""
    nodes = [Node("ridge", NodeKind.REPEATER, 45.01, -120, 15, 27, ())] + [
        Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index in range(5)
    ]
    settings = Settings(duration_s=6000, radio=RadioConfig(frequency_mhz=869.525))
    mesh = Simulation(RunSetup(Scenario("europe", settings, tuple(nodes))))
    frames = mesh.capture_frames()
    mesh.advance(120)
    for number in range(1, 500):
        mesh.send_message(1 + number % 5, "#all", create_raw_text(120, number))
        mesh.advance(10)
        for action in ("crash", "start") if is_restarting and number % 90 == 0 else ():
            mesh.apply_action(action, ["ridge"])
    duty_cycles = [
        compute_max_duty_cycle([(f.start_us, f.end_us) for f in frames if f.sender == sender])
        for sender in range(len(nodes))
    ]
    assert EUROPEAN_DUTY_CYCLE / 2 < max(duty_cycles) <= EUROPEAN_DUTY_CYCLE
