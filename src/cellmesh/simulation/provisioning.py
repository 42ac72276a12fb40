"""What each node of a scenario is given before its first boot: keys and clocks."""

import random

from cellmesh.channel.airtime import compute_radio_timing
from cellmesh.node.clock import MAX_DRIFT_PPB, NodeClock
from cellmesh.protocol.provisioning import (
    Enrolment,
    NodeKind,
    Provisioning,
    RadioSettings,
    provision_network,
)
from cellmesh.scenario.model import RadioConfig, Scenario

SIMULATED_START_UNIX_S = 1_785_585_600  # 2026-08-01 12:00 UTC.
MAX_WALL_CLOCK_ERROR_S = 2
# By a scenario's kind. That a base does not move makes no difference to the protocol.
PROTOCOL_KINDS = {kind.value: kind for kind in NodeKind} | {"base": NodeKind.HANDHELD}


def create_rng(seed: int, *component: object) -> random.Random:
    """Return a stream determined only by `seed` and the parts of `component`."""
    return random.Random("/".join(map(str, (seed, *component))))


def create_radio_settings(radio: RadioConfig) -> RadioSettings:
    timing = compute_radio_timing(radio)
    return RadioSettings(
        timing.airtime_us,
        timing.symbol_us,
        radio.sensitivity_dbm,
        timing.turnaround_us,
        timing.carrier_sense_us,
        radio.max_duty_cycle,
    )


def provision_scenario(scenario: Scenario, rng: random.Random) -> list[Provisioning]:
    """Draw all keys from `rng`."""
    settings = scenario.settings
    radio = create_radio_settings(settings.radio)
    enrolments = [
        Enrolment(
            node.name, PROTOCOL_KINDS[node.kind], node.channels, node.on_roster, node.tx_power_dbm
        )
        for node in scenario.nodes
    ]
    return provision_network(
        enrolments, radio, *scenario.reference_point, settings.workload.position_tolerance_m, rng
    )


def create_node_clock(
    seed: int, name: str, start_unix_s: float = SIMULATED_START_UNIX_S
) -> NodeClock:
    """`start_unix_s` is the true wall clock at time 0."""
    rng = create_rng(seed, "clock", name)
    return NodeClock(
        drift_ppb=rng.randint(-MAX_DRIFT_PPB, MAX_DRIFT_PPB),
        wall_clock_origin_s=start_unix_s + rng.uniform(-1, 1) * MAX_WALL_CLOCK_ERROR_S,
    )
