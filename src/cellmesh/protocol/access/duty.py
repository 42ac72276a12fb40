"""A token bucket of airtime, which keeps a node within its duty cycle in every hour."""

import math
from collections import deque
from enum import Enum

from cellmesh.protocol.access.slots import CLOCK_LEASE_ROUNDS, SlotKind, get_slot_grid
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.provisioning import DutyCycleError, Network

MAX_RADIO_DUTY_CYCLE = 0.10  # On a battery.
MAX_REPEATER_DUTY_CYCLE = 0.33
HOUR_US = 3600 * SECOND_US
BURST_SHARE = 0.15  # Of an hour's allowance. The rest accrues evenly.
NOTICE_COUNT = 2  # Reports whose airtime is kept for the notice of a shutdown.
MIN_CAPACITY_TURNS = 3  # The bucket must hold the longest frame beside the reserves.
MAX_RANGE_TURNS = 4  # Of the balance over which the priorities spread.
MAX_RENEWAL_INTERVAL_US = 500 * SECOND_US  # Older evidence times out in a short loss of contact.
BALANCE_KEY = "airtime"


class Priority(Enum):
    """The share of the bucket's range that a limited node's frame must leave."""

    CALL = None  # A call for help may also use the reserve for the notice of a shutdown.
    EVIDENCE = 0
    LOCAL = 0.1  # Mail, at a node that takes part in no sweep of repeaters.
    TRANSIT = 0.25  # Mail, in a turn that is sent anyway or is overdue.
    CELL = 0.35  # Other cells, in such a turn.
    MAIL = 0.55  # A frame for mail alone, and a retry.
    ROUTINE = 0.8  # Rows.
    SPARE = 0.9  # Further reports.


def compute_min_duty_cycle(network: Network) -> float:
    """Return the limit at which a relay accrues a whole turn and a short one in each renewal."""
    airtimes_us = get_slot_grid(network).airtimes_us
    renewal_us = airtimes_us[SlotKind.TURN] + airtimes_us[SlotKind.REPORT]
    accrual_us = renewal_us * HOUR_US / MAX_RENEWAL_INTERVAL_US
    allowance_us = max(
        accrual_us / (1 - BURST_SHARE), accrual_us + MIN_CAPACITY_TURNS * airtimes_us[SlotKind.TURN]
    )
    return math.ceil(allowance_us / HOUR_US * 10_000) / 10_000


def validate_duty_cycle(network: Network) -> None:
    if (limit := network.radio.max_duty_cycle) < (minimum := compute_min_duty_cycle(network)):
        raise DutyCycleError(
            f"max_duty_cycle={limit:g} is too low for this modem setting and roster: a relay could "
            f"not renew evidence every {MAX_RENEWAL_INTERVAL_US // SECOND_US} s, and running nodes "
            f"would be reported gone. The least value is max_duty_cycle={minimum:g}, and several "
            "hops need more. Under [radio], set a frequency_mhz with a higher legal limit (869.525 "
            "has 0.1), a faster modem setting, or max_duty_cycle where the law allows it"
        )


class AirtimeBudget:
    def __init__(self, context: NodeContext) -> None:
        validate_duty_cycle(context.network)
        self._context, grid = context, get_slot_grid(context.network)
        own_limit = MAX_REPEATER_DUTY_CYCLE if context.is_repeater else MAX_RADIO_DUTY_CYCLE
        duty_cycle = min(own_limit, context.radio.max_duty_cycle)
        allowance_us = duty_cycle * HOUR_US
        self.notice_reserve_us = NOTICE_COUNT * grid.airtimes_us[SlotKind.REPORT]
        min_capacity_us = min(
            MIN_CAPACITY_TURNS * grid.airtimes_us[SlotKind.TURN], allowance_us / 2
        )
        self._capacity_us = max(BURST_SHARE * allowance_us, min_capacity_us)
        self._rate = (allowance_us - self._capacity_us) / HOUR_US
        # The balance is synced with the clock, so it omits the frames of at most one clock lease.
        self._unsynced_us = CLOCK_LEASE_ROUNDS * grid.round_us + grid.airtimes_us[SlotKind.TURN]
        self._balance_us: float = context.load_record(BALANCE_KEY, self._capacity_us)
        if context.radio.max_duty_cycle < 1:  # A legal limit also holds across a lost disk.
            self._balance_us = 0
        self._updated_us = 0
        # Under a binding limit: the start and airtime of each frame of the last hour, and the boot.
        self._frames = deque([(0, 0)] * grid.are_turns_limited)
        self._has_history = grid.are_turns_limited
        self._initial_us = self._balance_us
        self._frame_balance_us = grid.airtimes_us[SlotKind.TURN] + self.notice_reserve_us
        spare_us = max(0, self._capacity_us - self._frame_balance_us)
        max_jitter_us = min(grid.airtimes_us[SlotKind.TURN] // 2, spare_us // 6)
        self._max_jitter_us = max_jitter_us if grid.are_turns_limited else 0
        self._range_us = min(spare_us, MAX_RANGE_TURNS * grid.airtimes_us[SlotKind.TURN])
        self.saved_us = 0  # For a long frame, from all but calls and evidence,
        self.is_saving_before_evidence = False  # with this from evidence too,
        self.is_saving_first = False  # and with this from calls.
        self.min_reserve_us = 0  # Of the notice's reserve, the part that calls leave too.
        self.is_ending = False  # Then no reserve is kept.
        self.turn_jitter_us = 0  # The airtime that a relay saves in addition before its next turn.
        # Then the record has no margin for unsynced frames, so the next frame needs a sync.
        self.is_record_exact = (
            context.radio.max_duty_cycle >= 1 and self._balance_us <= self._frame_balance_us
        )

    def revoke_initial_balance(self, now_us: int) -> None:
        """Call this on proof of a lost disk, whose sessions may have spent that balance."""
        balance_us = max(0, self.get_balance_us(now_us) - self._initial_us)
        self._balance_us, self._updated_us, self._initial_us = balance_us, now_us, 0

    def draw_turn_jitter(self) -> None:
        """Limited relays have one period, so two hidden ones would collide in each turn."""
        if self._max_jitter_us:
            self.turn_jitter_us = round(self._context.rng.random() * self._max_jitter_us)

    def get_balance_us(self, now_us: int) -> float:
        if self._frames and sum(self._frames[0]) < now_us - HOUR_US:
            self._forget_frames(now_us - HOUR_US)
        return self._accrue_balance_us(now_us)

    def get_available_us(self, priority: Priority, now_us: int) -> int:
        is_saving = self.is_saving_before_evidence and priority is Priority.EVIDENCE
        reserve_us = self.saved_us * (self.is_saving_first or is_saving or bool(priority.value))
        if priority.value is not None:
            reserve_us = max(reserve_us, round(priority.value * self._range_us))
        if reserve_us or priority is not Priority.CALL:
            reserve_us += self.notice_reserve_us
        else:
            reserve_us = self.min_reserve_us
        return int(self.get_balance_us(now_us) - reserve_us * (not self.is_ending))

    def can_afford(self, airtime_us: int, priority: Priority, now_us: int) -> bool:
        return airtime_us <= self.get_available_us(priority, now_us)

    def has_surplus(self, now_us: int) -> bool:
        """Return whether there is airtime for repeats, beside a reserve of half the capacity."""
        return self.get_balance_us(now_us) > self._capacity_us / 2

    def has_reserve(self, now_us: int) -> bool:
        """Return whether there is airtime for a backlog, which may use most of that reserve."""
        return self.get_balance_us(now_us) > self._capacity_us / 8

    def store_accrued_balance(self, now_us: int) -> bool:
        """Let short boots accrue the airtime of one frame. Return whether to call this again."""
        if not self.is_record_exact:
            return False
        balance_us = min(int(self.get_balance_us(now_us)), self._frame_balance_us)
        self._context.store_record(BALANCE_KEY, balance_us)
        return balance_us < self._frame_balance_us

    def spend_airtime(self, now_us: int, airtime_us: int) -> None:
        self.is_record_exact = False
        self._balance_us, self._updated_us = self.get_balance_us(now_us) - airtime_us, now_us
        if self._has_history:
            self._frames.append((now_us, airtime_us))
        self._context.defer_record(BALANCE_KEY, max(0, int(self._balance_us) - self._unsynced_us))

    def _accrue_balance_us(self, now_us: int) -> float:
        return min(self._capacity_us, self._balance_us + (now_us - self._updated_us) * self._rate)

    def _forget_frames(self, before_us: int) -> None:
        """Replay the later frames from a full bucket, since no hour includes both them and those.

        A node that stays busy then sends nearly its whole allowance, not only the accrued part.
        """
        while self._frames and sum(self._frames[0]) < before_us:
            self._frames.popleft()
        self._balance_us, self._updated_us = self._capacity_us, before_us - HOUR_US
        for start_us, airtime_us in self._frames:
            self._balance_us = self._accrue_balance_us(start_us) - airtime_us
            self._updated_us = start_us
