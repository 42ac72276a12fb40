"""The round timing that a node follows, if any. Replication derives its timeouts from it."""

from dataclasses import dataclass, replace

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.provisioning import Network, NodeKind, RadioSettings
from cellmesh.protocol.wire.frames import PHASE_STEPS_PER_SLOT, Schedule

CONTENTION_BLOCK_INTERVAL_US = 12 * SECOND_US
REPORT_SIZE_BYTES = 16  # Most reports take 11 bytes, but one that overran would spoil two slots.
SMALL_ROSTER_SIZE = 40  # Up to this size, a mesh is below capacity with carrier sense alone.
LARGE_TREE_SILENCE_FACTOR = 2
MIN_ROW_INTERVAL_US = 4_500_000
MAX_ROW_INTERVAL_US = 20 * SECOND_US
GUARD_US = 12_000  # Covers the turnaround, clock drift, and the rounding of the phase.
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


class Pace:
    def __init__(
        self, radio: RadioSettings, phase_lengths: PhaseLengths | None, roster_size: int
    ) -> None:
        self._roster_size = roster_size
        self.phase_lengths = phase_lengths  # Set if the mesh uses phases and never rounds.
        self.slot_us = radio.airtime_us[REPORT_SIZE_BYTES] + GUARD_US
        self.schedule: Schedule | None = None
        self.anchor_us = 0  # The start of the round that `schedule` describes.
        self.round_us: int | None = None
        self.is_polled = False
        self.row_interval_us = MIN_ROW_INTERVAL_US  # Between blocks of rows, along a tree.

    @property
    def is_phased(self) -> bool:
        return self.phase_lengths is not None

    @property
    def is_routed(self) -> bool:
        """Whether records and blocks travel along the routing tree, with carrier sense alone."""
        return self.phase_lengths is None and not self.is_polled

    @property
    def block_interval_us(self) -> int:
        """The longest time between two blocks of a running sequencer."""
        if self.phase_lengths is not None:
            return self.phase_lengths.cycle_us
        return self.round_us or max(CONTENTION_BLOCK_INTERVAL_US, self.row_interval_us * 4 // 3)

    @property
    def is_large_tree(self) -> bool:
        return self.is_routed and self._roster_size > SMALL_ROSTER_SIZE

    @property
    def silence_unit_us(self) -> int:
        """The unit of the timeouts after which a sequencer counts as lost.

        In a large tree, a fork costs minutes of snapshots, and several blocks in a row go missing.
        """
        return self.block_interval_us * (LARGE_TREE_SILENCE_FACTOR if self.is_large_tree else 1)

    def note_report_delay(self, report_delay_us: int) -> None:
        self.row_interval_us = min(MIN_ROW_INTERVAL_US + report_delay_us // 9, MAX_ROW_INTERVAL_US)

    def set_schedule(self, schedule: Schedule | None, anchor_us: int = 0) -> None:
        self.schedule, self.anchor_us = schedule, anchor_us
        self.round_us = None if schedule is None else schedule.slot_count * self.slot_us
        self.is_polled = schedule is not None and schedule.is_polled

    def get_round_start_us(self, now_us: int) -> int:
        assert self.round_us is not None
        return now_us - (now_us - self.anchor_us) % self.round_us

    def get_anchor_us(self, schedule: Schedule, sent_us: int) -> int:
        return sent_us + schedule.phase * self.slot_us // PHASE_STEPS_PER_SLOT

    def describe_schedule(self, now_us: int, has_lists: bool) -> Schedule | None:
        """Return the schedule for a frame that is requested at `now_us`."""
        if self.schedule is None or self.round_us is None:
            return None
        anchor_us = self.anchor_us
        if anchor_us < now_us:
            anchor_us = self.get_round_start_us(now_us) + self.round_us
        schedule = replace(
            self.schedule,
            phase=round((anchor_us - now_us) * PHASE_STEPS_PER_SLOT / self.slot_us),
            repair_countdown=self.get_repair_countdown(anchor_us),
        )
        return schedule if has_lists else replace(schedule, relays=(), polls=())

    def get_repair_countdown(self, start_us: int) -> int:
        """Return the number of rounds from the one that starts at `start_us` to a repair round."""
        assert self.schedule is not None and self.round_us is not None
        elapsed_count = round((start_us - self.anchor_us) / self.round_us)
        return (self.schedule.repair_countdown - elapsed_count) % self.schedule.repair_period
