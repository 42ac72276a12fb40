"""Measure the repair airtime when 10, 50 and 200 radios of one mesh miss the same rounds.

Each case continues from one settled mesh: it pauses a random set of radios, resumes them together,
and counts the frames that repair costs. A case that pauses no radio gives the background.
Prints a table and writes out/repair-implosion.png.
"""

import argparse
import math
import multiprocessing
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

from matplotlib.figure import Figure

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.effects import Effects, MessageDelivered, Purpose
from cellmesh.protocol.values import CellCopy, CellKind
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.model import NodeKind
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

CHART_PATH = Path("out/repair-implosion.png")
RADIO_COUNT = 260
PAUSED_COUNTS = (0, 10, 50, 200)
WRITER_COUNT = 5
SETTLING_TIME_S = 900
PAUSE_DURATION_S = 60
WINDOW_S = 300
POLL_INTERVAL_S = 5
CATCH_UP_LIMIT_S = 120
REPAIR_PURPOSES = (Purpose.REPAIR, Purpose.SUMMARIES)


class Result(NamedTuple):
    paused_count: int
    transmit_time_s: float  # Of repair and summaries, summed over their senders.
    channel_time_s: float  # During which at least one of them was on the air.
    frame_count: int  # With any bytes of repair.
    catch_up_times_s: list[float]  # Of the paused radios; infinite after the window.

    @property
    def on_time_percent(self) -> float:
        on_time = [100 * (time_s <= CATCH_UP_LIMIT_S) for time_s in self.catch_up_times_s]
        return statistics.fmean(on_time) if on_time else math.nan


class RepairMeter:
    """A frame counts by repair's share of its content."""

    def __init__(self, mesh: Simulation) -> None:
        self._network = mesh.provisionings[0].network
        self.intervals_us: list[tuple[int, int]] = []
        self.frame_count = 0
        for index in range(len(mesh.provisionings)):
            mesh.get_host(index).effects_observer = self._note_effects

    def _note_effects(self, time_us: int, effects: Effects) -> None:
        if (transmission := effects.transmission) is None:
            return
        sizes_bytes = dict(transmission.purpose_sizes_bytes)
        self.frame_count += bool(sizes_bytes.get(Purpose.REPAIR))
        for purpose in (Purpose.OVERHEAD, Purpose.SCHEDULING):
            sizes_bytes.pop(purpose, None)
        repair_size_bytes = sum(sizes_bytes.get(purpose, 0) for purpose in REPAIR_PURPOSES)
        share = repair_size_bytes / max(1, sum(sizes_bytes.values()))
        airtime_us = self._network.radio.airtime_us[len(transmission.payload)]
        self.intervals_us.append((time_us, time_us + int(share * airtime_us)))

    def measure_channel_time_us(self) -> int:
        total_us = covered_us = 0
        for start_us, end_us in sorted(self.intervals_us):
            total_us += max(0, end_us - max(start_us, covered_us))
            covered_us = max(covered_us, end_us)
        return total_us


def has_status(mesh: Simulation, reader: int, copy: CellCopy) -> bool:
    return mesh.read_cell(reader, copy.owner, CellKind.STATUS) == copy


def read_texts(mesh: Simulation, reader: int) -> set[str]:
    events = (entry.event for entry in mesh.read_inbox(reader))
    return {event.text for event in events if isinstance(event, MessageDelivered)}


def run_case(mesh: Simulation, paused_count: int) -> Result:
    """A radio has caught up when it has the statuses and messages of the time of its pause."""
    scenario = mesh.setup.scenario
    radios = [i for i, node in enumerate(scenario.nodes) if node.kind is not NodeKind.REPEATER]
    random.Random(scenario.settings.seed).shuffle(radios)
    paused, writers = radios[:paused_count], radios[-WRITER_COUNT:]
    if paused:
        mesh.apply_action("pause", paused)
    copies = [mesh.write_cell(writer, StatusWrite("on scene")) for writer in writers]
    texts = {f"message {writer}" for writer in writers}
    for writer in writers:
        mesh.send_message(writer, "#all", f"message {writer}")
    mesh.advance(PAUSE_DURATION_S)
    # What has not yet reached most of the other radios was not missed.
    others = radios[paused_count:-WRITER_COUNT]
    copies = [
        each for each in copies if 2 * sum(has_status(mesh, i, each) for i in others) > len(others)
    ]
    texts = {
        each for each in texts if 2 * sum(each in read_texts(mesh, i) for i in others) > len(others)
    }
    assert copies and texts, f"too little was broadcast in pause_duration_s={PAUSE_DURATION_S}"
    if paused:
        mesh.apply_action("resume", paused)
    meter = RepairMeter(mesh)
    catch_up_times_s = dict.fromkeys(paused, math.inf)
    for elapsed_s in range(POLL_INTERVAL_S, WINDOW_S + 1, POLL_INTERVAL_S):
        mesh.advance(POLL_INTERVAL_S)
        for reader in [reader for reader in paused if catch_up_times_s[reader] > elapsed_s]:
            has_statuses = all(has_status(mesh, reader, copy) for copy in copies)
            if has_statuses and texts <= read_texts(mesh, reader):
                catch_up_times_s[reader] = elapsed_s
    return Result(
        paused_count,
        sum(end_us - start_us for start_us, end_us in meter.intervals_us) / 1e6,
        meter.measure_channel_time_us() / 1e6,
        meter.frame_count,
        sorted(catch_up_times_s.values()),
    )


def measure_seed(seed: int, protocol: str) -> list[Result]:
    """Fork each case from the same settled mesh."""
    duration_s = SETTLING_TIME_S + PAUSE_DURATION_S + WINDOW_S + 60
    settings = GeneratorSettings(RADIO_COUNT, seed=seed, duration_s=duration_s)
    scenario = replace(generate_scenario(settings), events=())
    mesh = Simulation(RunSetup(scenario, protocol))
    mesh.advance(SETTLING_TIME_S)
    context = multiprocessing.get_context("fork")
    results = []
    for paused_count in PAUSED_COUNTS:
        receiver, sender = context.Pipe(duplex=False)
        process = context.Process(
            target=lambda pipe, count: pipe.send(run_case(mesh, count)), args=(sender, paused_count)
        )
        process.start()
        sender.close()
        results.append(receiver.recv())
        process.join()
    return results


def format_row(seed: int, result: Result) -> str:
    times_s = result.catch_up_times_s
    catch_up = ["", "", ""]
    if times_s:
        median_s, late_count = statistics.median_high(times_s), times_s.count(math.inf)
        catch_up = [f"{median_s:g}", f"{result.on_time_percent:.0f}%", str(late_count)]
    cells = [
        seed,
        result.paused_count,
        result.frame_count,
        f"{result.transmit_time_s:.0f}",
        f"{result.channel_time_s:.0f}",
        *catch_up,
    ]
    return f"| {' | '.join(map(str, cells))} |"


def draw_chart(results_by_seed: dict[int, list[Result]], protocol: str) -> None:
    figure = Figure((11, 4.2), 110, layout="constrained")
    figure.suptitle(
        f"Repair in the {WINDOW_S} s after a {PAUSE_DURATION_S} s pause "
        f"({protocol}, {RADIO_COUNT} radios)",
        fontweight="bold",
    )
    panels = {
        "transmit_time_s": "Transmit time of all senders (s)",
        "channel_time_s": "Time with any repair on the air (s)",
        "on_time_percent": f"Caught up within {CATCH_UP_LIMIT_S} s (%)",
    }
    for axes, (field, title) in zip(figure.subplots(1, 3), panels.items(), strict=True):
        for seed, results in results_by_seed.items():
            values = [getattr(result, field) for result in results]
            axes.plot(PAUSED_COUNTS, values, marker="o", label=f"seed {seed}")
        axes.set(title=title, xlabel="Radios that missed the same rounds", xticks=PAUSED_COUNTS[1:])
        axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
        axes.grid(alpha=0.3)
        axes.legend()
    CHART_PATH.parent.mkdir(exist_ok=True)
    figure.savefig(CHART_PATH)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--protocol", default="cells", help="a name, or MODULE:FACTORY")
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as executor:
        results = executor.map(partial(measure_seed, protocol=arguments.protocol), arguments.seeds)
        results_by_seed = dict(zip(arguments.seeds, results, strict=True))
    print(
        "| Seed | Paused radios | Frames with repair | Transmit time (s) | Channel time (s) "
        f"| Median catch-up (s) | Within {CATCH_UP_LIMIT_S} s | Behind after {WINDOW_S} s |"
    )
    print("|---" * 8 + "|")
    for seed, seed_results in results_by_seed.items():
        for result in seed_results:
            print(format_row(seed, result))
    draw_chart(results_by_seed, arguments.protocol)


if __name__ == "__main__":
    main()
