"""Measure the reach of `flood` on Meshtasticator's default layout and traffic.

Clients stand at random in a 15 km square, each within the 2 km range of an earlier one, and
broadcast 56-byte texts at exponential intervals with hop limit 3. Reach is the share of all other
nodes that receive a text.
"""

import itertools
import random
import statistics
from concurrent.futures import ProcessPoolExecutor

import click

from cellmesh.protocol.effects import MessageDelivered
from cellmesh.scenario import model
from cellmesh.scenario.generation.layout import PROJECTION
from cellmesh.scenario.generation.plane import Rectangle, unproject_points
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

NODE_COUNTS = (50, 150, 300, 640)
SEEDS = (1, 2, 3)
AREA = Rectangle.around(0, 7500 + 7500j)
RANGE_M = 2000
RADIO = model.RadioConfig(preamble_symbols=16, sensitivity_dbm=-130.2)  # 2 km at 1.5 m and 22 dBm.
CHANNELS = {
    # Like Meshtasticator's, except that interference is summed.
    "ideal": model.ChannelConfig(
        shadowing_db=0, fading_db=0, loss_probability=0, carrier_sense_miss_probability=0
    ),
    "default": model.ChannelConfig(),
}
TRAFFIC_DURATION_S = {900: 900, 30: 300}  # By mean period.
TEXT_SIZE_BYTES = 34
OPTIONS = {"utilization_gate_percent": "0"}  # Texts only.


def draw_layout(rng, node_count):
    points = [AREA.draw_point(rng)]
    while len(points) < node_count:
        point = AREA.draw_point(rng)
        if any(abs(point - other) <= RANGE_M for other in points):
            points.append(point)
    return points


def create_scenario(node_count, period_s, channel_name, seed):
    rng = random.Random(seed)
    coordinates = unproject_points(PROJECTION, draw_layout(rng, node_count))
    nodes = tuple(
        model.Node(
            f"radio{index}", model.NodeKind.HANDHELD, *coordinates[index], 1.5, 22, ("#all",)
        )
        for index in range(node_count)
    )
    duration_s = model.BOOT_WINDOW_S + TRAFFIC_DURATION_S[period_s]
    messages = []
    time_s = model.BOOT_WINDOW_S
    while (time_s := time_s + rng.expovariate(node_count / period_s)) < duration_s:
        text = str(len(messages)).zfill(TEXT_SIZE_BYTES)
        messages.append(model.Message(time_s, rng.randrange(node_count), "#all", text))
    settings = model.Settings(seed, 0, duration_s, RADIO, CHANNELS[channel_name])
    return model.Scenario("square", settings, nodes, tuple(messages))


def measure_reach(scenario):
    """Return the reach and the mean delay of first receptions in seconds."""
    delays_s = []

    def record_delays(time_us, effects):
        for event in effects.events:
            if isinstance(event, MessageDelivered):
                delays_s.append(time_us / 1e6 - scenario.messages[int(event.text)].time_s)

    simulation = Simulation(RunSetup(scenario, "flood", OPTIONS))
    node_indexes = range(len(scenario.nodes))
    for index in node_indexes:
        simulation.get_host(index).effects_observer = record_delays
    simulation.advance(scenario.settings.end_s)
    for index in node_indexes:
        simulation.get_host(index)  # Applies the receptions that the node has not seen yet.
    pair_count = len(scenario.messages) * (len(scenario.nodes) - 1)
    return len(delays_s) / pair_count, statistics.fmean(delays_s)


@click.command(help=__doc__)
@click.option("--jobs", "job_count", type=click.IntRange(min=1))
def main(job_count):
    cases = list(itertools.product(NODE_COUNTS, TRAFFIC_DURATION_S, CHANNELS))
    click.echo(f"| Nodes | Period, s | Channel | Reach, seeds {SEEDS} | Mean delay, s |")
    with ProcessPoolExecutor(job_count) as executor:
        scenarios = [create_scenario(*case, seed) for case in cases for seed in SEEDS]
        results = executor.map(measure_reach, scenarios)
        for case in cases:
            reaches, delays_s = zip(*itertools.islice(results, len(SEEDS)), strict=True)
            cells = [*case, ", ".join(f"{reach:.1%}" for reach in reaches)]
            click.echo(f"| {' | '.join(map(str, cells))} | {statistics.fmean(delays_s):.1f} |")


if __name__ == "__main__":
    main()
