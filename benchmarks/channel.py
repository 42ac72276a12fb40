"""Measure the CPU cost of a frame in the medium, and of a full link matrix."""

import random
import sys
import time

from cellmesh.channel.medium import Medium
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Scenario

FRAME_COUNT = 4_000
FRAME_PERIOD_US = 100_000
REPEAT_COUNT = 5


def measure_frame_us(scenario: Scenario, burst_size: int) -> float:
    """Send 10 frames a second, in bursts of `burst_size` that start within one millisecond."""
    medium = Medium(scenario)
    node_count = len(scenario.nodes)
    for node in range(node_count):
        medium.set_listening(0, node, True)
    senders = random.Random(1).sample(range(node_count), node_count)
    start_s = time.process_time()
    for index in range(FRAME_COUNT):
        offset = index % burst_size
        time_us = (index - offset) * FRAME_PERIOD_US + offset * 40
        frame = medium.start_transmission(time_us, senders[index % node_count], 11, 22)
    medium.end_transmission(frame)
    return (time.process_time() - start_s) * 1e6 / FRAME_COUNT


def measure_matrix_ms(scenario: Scenario) -> float:
    propagation = Medium(scenario).propagation
    start_s = time.process_time()
    for time_s in range(10):
        propagation.compute_links(time_s * 1_000_000)
    return (time.process_time() - start_s) * 100


if __name__ == "__main__":
    for name in sys.argv[1:] or ["millbrook", "thousand"]:
        scenario = load_scenario(name)
        for burst_size in (1, 8, 20):
            costs_us = sorted(measure_frame_us(scenario, burst_size) for _ in range(REPEAT_COUNT))
            print(f"{name} {burst_size=}: {costs_us[0]:.0f} to {costs_us[-1]:.0f} us a frame")
        print(f"{name} link matrix: {measure_matrix_ms(scenario):.1f} ms")
