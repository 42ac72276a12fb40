"""The mesh, load and faults of one seed.

A case has three phases: faults, a recovery long enough for every node to count as settled, and
the scenario's final quiet, in which convergence is required.
"""

import random
from dataclasses import dataclass, replace
from typing import NamedTuple

from cellmesh.scenario import limits
from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from cellmesh.scenario.model import Node, NodeKind, Scenario
from cellmesh.simulation.provisioning import create_rng
from cellmesh.soak import (
    fire_day,
    frame_faults,
    network_faults,
    node_faults,
    roster_changes,
    season,
)
from cellmesh.soak.context import ScriptFactory, draw_log_uniform

PROTOCOL = "cells"
RECOVERY_DURATION_S = 310
MIN_TRAILING_FAULT_TIME_S = 20  # No fault starts later than this before the recovery.

FAULT_SCRIPTS: dict[str, ScriptFactory] = {
    script.__name__: script
    for script in (
        node_faults.crash_node,
        node_faults.crash_group,
        node_faults.crash_after_acknowledgement,
        node_faults.crash_at_disk_operation,
        node_faults.destroy_node,
        node_faults.shut_down_node,
        node_faults.pause_node,
        node_faults.wipe_disk,
        node_faults.restore_disk,
        node_faults.fill_disk,
        node_faults.loop_boots,
        node_faults.step_clock,
        node_faults.unset_clock,
        node_faults.write_cell_burst,
        network_faults.partition_group,
        network_faults.raise_loss,
        network_faults.stop_periodic_writes,
        network_faults.block_one_way_links,
        network_faults.restart_in_isolation,
        network_faults.carry_old_copies,
        network_faults.leave_for_long,
        network_faults.wrap_counter,
        frame_faults.inject_corrupt_frames,
        frame_faults.replay_frames,
    )
}
# Sequences that overlapping faults seldom produce. A case has each with some probability.
DIRECTED_SCRIPTS: dict[str, ScriptFactory] = {
    script.__name__: script
    for script in (network_faults.bring_old_session, network_faults.hide_message)
}
FIRE_DAY_SCRIPTS: dict[str, ScriptFactory] = {
    script.__name__: script for script in (fire_day.write_emergencies, fire_day.write_places)
}
ROSTER_SCRIPTS = {"change_roster": roster_changes.change_roster}
SEASON_SCRIPTS: dict[str, ScriptFactory] = {
    script.__name__: script for script in (*season.DRAWN_SCRIPTS, season.switch_off_for_night)
}
ALL_SCRIPTS = FAULT_SCRIPTS | DIRECTED_SCRIPTS | FIRE_DAY_SCRIPTS | ROSTER_SCRIPTS | SEASON_SCRIPTS
DIRECTED_FAULT_PROBABILITY = 0.1


class SizeClass(NamedTuple):
    name: str
    weight: float
    node_count_range: tuple[int, int]
    fault_duration_range_s: tuple[float, float]
    fault_count_range: tuple[int, int]


SIZE_CLASSES = (
    SizeClass("tiny", 0.80, (3, 12), (200, 1800), (1, 14)),
    SizeClass("small", 0.05, (13, 29), (300, 1500), (3, 25)),
    SizeClass("medium", 0.09, (30, 80), (300, 1500), (5, 40)),
    SizeClass("large", 0.045, (81, 320), (300, 1500), (5, 40)),
    SizeClass("long", 0.015, (3, 5), (3600, 10 * 3600), (1, 14)),
)


class Fault(NamedTuple):
    number: int  # Keys the fault's random stream, so removing other faults does not change it.
    name: str
    start_s: float


@dataclass(frozen=True, slots=True)
class SoakCase:
    seed: int
    protocol: str
    size_class: str
    scenario: Scenario
    faults: tuple[Fault, ...]
    is_recovery_quiet: bool  # Periodic writes would hide a missing repair of positions.
    late_partition: tuple[int, ...]  # These nodes are cut off until the final quiet starts.

    @property
    def fault_end_s(self) -> float:
        return self.scenario.settings.duration_s - RECOVERY_DURATION_S


def vary_node(rng: random.Random, node: Node) -> Node:
    """Make some nodes walk-ins, and give some the longest name and channel list."""
    walk_in_probability = 0.03 if node.kind is NodeKind.REPEATER else 0.12
    node = replace(node, on_roster=rng.random() >= walk_in_probability)
    if rng.random() < 0.05:
        extra_channels = (
            f"#{number}".ljust(limits.MAX_CHANNEL_NAME_SIZE_BYTES, "~")
            for number in range(limits.MAX_CHANNELS_PER_NODE - len(node.channels))
        )
        node = replace(
            node,
            name=node.name.ljust(limits.MAX_NAME_SIZE_BYTES, "~"),
            channels=(*node.channels, *extra_channels),
        )
    return node


def draw_scenario(rng: random.Random, seed: int, size: SizeClass, duration_s: float) -> Scenario:
    node_count = round(draw_log_uniform(rng, *size.node_count_range))
    (shape,) = rng.choices(list(Shape), (4, 2, 2, 2))
    repeater_count = rng.randint(1, max(1, min(node_count // 3, 3 + node_count // 10)))
    if shape is Shape.NO_REPEATERS:
        repeater_count = 0
    elif shape is Shape.CANYON and node_count > 3:
        repeater_count = rng.randint(2, min(node_count - 2, 6))
    elif shape is Shape.CANYON:
        shape = Shape.VALLEY
    scenario = generate_scenario(
        GeneratorSettings(
            radio_count=node_count - repeater_count,
            shape=shape,
            moving_share=rng.choice((0, 0.3, 0.6, 1)),
            messages_per_hour=draw_log_uniform(rng, 10, 400),
            seed=seed,
            hop_count=max(1, repeater_count - 1),
            repeater_count=None if shape in (Shape.CANYON, Shape.NO_REPEATERS) else repeater_count,
            warmup_s=0,
            duration_s=duration_s,
        )
    )
    nodes = tuple(vary_node(rng, node) for node in scenario.nodes)
    new_names = {old.name: new.name for old, new in zip(scenario.nodes, nodes, strict=True)}
    messages = tuple(
        replace(message, recipient=new_names.get(message.recipient, message.recipient))
        for message in scenario.messages
    )
    return replace(scenario, nodes=nodes, messages=messages)


def draw_faults(rng: random.Random, size: SizeClass, fault_end_s: float) -> tuple[Fault, ...]:
    """Draw from a random subset of the scripts, so that some cases repeat a few faults often."""
    names = rng.sample(list(FAULT_SCRIPTS), round(draw_log_uniform(rng, 1, len(FAULT_SCRIPTS))))
    last_start_s = fault_end_s - MIN_TRAILING_FAULT_TIME_S
    starts = [
        (round(rng.uniform(0, last_start_s) * rng.choice((0.5, 1)), 3), rng.choice(names))
        for _ in range(rng.randint(*size.fault_count_range))
    ]
    if size.name == "long":
        starts.append((rng.randint(100, 400), network_faults.leave_for_long.__name__))
    return tuple(
        Fault(number, name, start_s) for number, (start_s, name) in enumerate(sorted(starts), 1)
    )


def draw_size_class(seed: int) -> SizeClass:
    weights = [size.weight for size in SIZE_CLASSES]
    return create_rng(seed, "soak", "size").choices(SIZE_CLASSES, weights)[0]


def add_fire_day(case: SoakCase) -> SoakCase:
    scenario = fire_day.flag_messages(create_rng(case.seed, "soak", "fire-day"), case.scenario)
    faults = (Fault(*each, 0) for each in enumerate(FIRE_DAY_SCRIPTS, len(case.faults) + 1))
    return replace(case, scenario=scenario, faults=(*case.faults, *faults))


def add_roster_changes(case: SoakCase) -> SoakCase:
    fault = Fault(len(case.faults) + 1, roster_changes.change_roster.__name__, 0)
    return replace(case, faults=(*case.faults, fault))


def add_season(case: SoakCase) -> SoakCase:
    """The added scripts start during the other faults, or soon after. A night follows them."""
    rng, night_s = create_rng(case.seed, "soak", "season"), 0
    starts = [
        (round(rng.uniform(60, case.fault_end_s + 300), 3), script.__name__)
        for script in rng.sample(season.DRAWN_SCRIPTS, rng.randint(1, 3))
    ]
    if rng.random() < season.NIGHT_PROBABILITY:
        night_s = round(draw_log_uniform(rng, *season.NIGHT_RANGE_S))
        start_s = case.fault_end_s + season.ADDED_DURATION_S * 0.6
        starts.append((start_s, season.switch_off_for_night.__name__))
    faults = (
        Fault(number, name, start_s)
        for number, (start_s, name) in enumerate(sorted(starts), len(case.faults) + 1)
    )
    scenario = season.extend_scenario(rng, case.scenario, night_s)
    return replace(case, scenario=scenario, faults=(*case.faults, *faults))


def create_case(seed: int) -> SoakCase:
    """The variations have a random stream of their own, so that they change no other case."""
    rng, variation_rng = create_rng(seed, "soak"), create_rng(seed, "soak", "variation")
    size = draw_size_class(seed)
    fault_end_s = round(draw_log_uniform(rng, *size.fault_duration_range_s))
    scenario = draw_scenario(rng, seed, size, fault_end_s + RECOVERY_DURATION_S)
    node_count = len(scenario.nodes)
    late_partition_size = rng.randrange(1, node_count) if rng.random() < 0.25 else 0
    faults = draw_faults(rng, size, fault_end_s)
    for name in DIRECTED_SCRIPTS:
        if variation_rng.random() < DIRECTED_FAULT_PROBABILITY:
            start_s = round(variation_rng.uniform(0, fault_end_s / 3), 3)
            faults += (Fault(len(faults) + 1, name, start_s),)
    return SoakCase(
        seed,
        PROTOCOL,
        size.name,
        scenario,
        faults,
        is_recovery_quiet=rng.random() < 0.5,
        late_partition=tuple(sorted(rng.sample(range(node_count), late_partition_size))),
    )
