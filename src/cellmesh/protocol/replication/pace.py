"""The timescales of the access method in use, which replication derives its timeouts from."""

from dataclasses import dataclass

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.provisioning import Network, NodeKind

CONTENTION_BLOCK_INTERVAL_US = 12 * SECOND_US
# Smaller rosters do better without phases; see journal/carrier-sense.md.
MIN_PHASED_NODE_COUNT = 128
MIN_PHASED_REPEATER_COUNT = 6
RELAY_GUARD_US = 100_000


@dataclass(frozen=True, slots=True)
class PhaseLengths:
    """The cycle that a block starts under carrier sense; see `access.phases`."""

    relay_slot_count: int
    max_airtime_us: int
    radio_phase_us: int
    repeater_phase_us: int

    @property
    def max_relay_time_us(self) -> int:
        return self.get_relay_time_us(self.max_airtime_us)

    @property
    def cycle_us(self) -> int:
        return self.max_relay_time_us + self.radio_phase_us + self.repeater_phase_us

    def get_relay_time_us(self, airtime_us: int) -> int:
        """Return the time from the start of a block to the end of its last relay slot."""
        return (1 + self.relay_slot_count) * (airtime_us + RELAY_GUARD_US)


def compute_phase_lengths(network: Network) -> PhaseLengths | None:
    node_count = len(network.roster)
    repeater_count = sum(member.kind is NodeKind.REPEATER for member in network.roster.values())
    if node_count < MIN_PHASED_NODE_COUNT or repeater_count < MIN_PHASED_REPEATER_COUNT:
        return None
    max_airtime_us = network.radio.airtime_us[-1]
    return PhaseLengths(
        relay_slot_count=min(3 + repeater_count // 16, 6),
        max_airtime_us=max_airtime_us,
        radio_phase_us=int(max_airtime_us * (2 + node_count / 160)),
        repeater_phase_us=int(max_airtime_us * (1.5 + repeater_count / 16)),
    )


@dataclass(slots=True)
class Pace:
    phase_lengths: PhaseLengths | None
    round_us: int | None = None  # Set while the node follows rounds.
    gather_delay_us: int = 0  # In rounds: how long a report may take to reach the log.

    @property
    def is_phased(self) -> bool:
        return self.phase_lengths is not None and self.round_us is None

    @property
    def block_interval_us(self) -> int:
        """The longest time between two blocks of a running sequencer."""
        lengths = self.phase_lengths
        return self.round_us or (lengths.cycle_us if lengths else CONTENTION_BLOCK_INTERVAL_US)
