"""How fast roster changes spread, and how soon radios that were off get the new network key.

Usage: python benchmarks/roster_spread.py SCENARIO [SEED]
"""

import random
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import REVOCATION_KEY
from cellmesh.analysis.truth.roster import RosterHistory
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action, Event, NodeKind
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

ENTRY_S, REVOCATION_S, RETURN_S, DURATION_S = 900, 1100, 1600, 2400
ABSENT_SHARE = 0.05


def print_delays(label: str, delays_s: list[float]) -> None:
    p50, p95, maximum = np.percentile(delays_s, (50, 95, 100), method="inverted_cdf")
    print(f"{label}: {len(delays_s)} nodes, p50 {p50:.0f} s, p95 {p95:.0f} s, max {maximum:.0f} s")


def measure_spread(source: str, seed: int) -> None:
    scenario = truncate_scenario(load_scenario(source), DURATION_S).replace_seed(seed)
    radios = [
        index
        for index, node in enumerate(scenario.nodes)
        if node.on_roster and node.kind is not NodeKind.REPEATER
    ]
    count = 3 + max(2, round(ABSENT_SHARE * len(radios)))
    writer, renamed, revoked, *absent = random.Random(seed).sample(radios, count)
    events = (
        Event(ENTRY_S - 100, Action.CRASH, tuple(absent)),
        Event(ENTRY_S, Action.ROSTER_NAME, (writer, renamed), "Engine 7"),
        Event(ENTRY_S, Action.WIPE, tuple(absent[::2])),
        Event(REVOCATION_S, Action.ROSTER_REVOKE, (writer, revoked)),
        Event(RETURN_S, Action.START, tuple(absent)),
    )
    with tempfile.TemporaryDirectory() as name:
        summary = (
            Simulation(RunSetup(replace(scenario, events=events)), Path(name)).finish().summary
        )
        changes = RosterHistory(History(Path(name))).changes

    def list_delays_s(nodes: set[int], is_revocation: bool, start_s: float) -> list[float]:
        times_us = (
            (
                each.time_us
                for each, _ in changes[node]
                if (each.key == REVOCATION_KEY) == is_revocation
            )
            for node in nodes
        )
        return [min(each, default=np.inf) / 1e6 - start_s for each in times_us]

    present = set(range(len(scenario.nodes))) - {*absent, revoked}
    print(f"{source}, seed {seed}")
    print_delays("Entry", list_delays_s(present, False, ENTRY_S))
    print_delays("Revocation", list_delays_s(present, True, REVOCATION_S))
    print_delays("Key after a return", list_delays_s(set(absent), True, RETURN_S))
    for key in ("message_delay_s", "safety_violation_count", "false_gone_count", "late_gone_count"):
        print(f"{key}: {summary[key]}")


if __name__ == "__main__":
    measure_spread(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 1)
