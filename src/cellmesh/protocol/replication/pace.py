"""The round timing that a node follows, if any. Replication derives its timeouts from it."""

from dataclasses import replace

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.provisioning import RadioSettings
from cellmesh.protocol.wire.frames import PHASE_STEPS_PER_SLOT, Schedule

CONTENTION_BLOCK_INTERVAL_US = 12 * SECOND_US
REPORT_SIZE_BYTES = 16  # Most reports take 11 bytes, but one that overran would spoil two slots.
GUARD_US = 12_000  # Covers the turnaround, clock drift, and the rounding of the phase.


class Pace:
    def __init__(self, radio: RadioSettings) -> None:
        self.slot_us = radio.airtime_us[REPORT_SIZE_BYTES] + GUARD_US
        self.schedule: Schedule | None = None
        self.anchor_us = 0  # The start of the round that `schedule` describes.
        self.round_us: int | None = None
        self.is_polled = False

    @property
    def block_interval_us(self) -> int:
        """The longest time between two blocks of a running sequencer."""
        if self.round_us is None:
            return CONTENTION_BLOCK_INTERVAL_US
        return (
            self.round_us if self.is_polled else self.round_us + CONTENTION_BLOCK_INTERVAL_US // 2
        )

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
