"""A token bucket of airtime, which keeps a node within its duty cycle in every hour."""

from cellmesh.protocol.context import SECOND_US, NodeContext

MAX_RADIO_DUTY_CYCLE = 0.10  # On a battery.
MAX_REPEATER_DUTY_CYCLE = 0.33
HOUR_US = 3600 * SECOND_US
BURST_SHARE = 0.15  # Of an hour's allowance. The rest accrues evenly.


class AirtimeBudget:
    def __init__(self, context: NodeContext) -> None:
        own_limit = MAX_REPEATER_DUTY_CYCLE if context.is_repeater else MAX_RADIO_DUTY_CYCLE
        duty_cycle = min(own_limit, context.radio.max_duty_cycle)
        self._rate = duty_cycle * (1 - BURST_SHARE)
        self._capacity_us = duty_cycle * BURST_SHARE * HOUR_US
        # A legal limit spans boots, and the previous boot may have emptied the bucket.
        self._balance_us = self._capacity_us if context.radio.max_duty_cycle >= 1 else 0.0
        self._updated_us = 0

    def get_balance_us(self, now_us: int) -> float:
        return min(self._capacity_us, self._balance_us + (now_us - self._updated_us) * self._rate)

    def has_surplus(self, now_us: int) -> bool:
        """Return whether there is airtime for repeats, beside a reserve of half the capacity."""
        return self.get_balance_us(now_us) > self._capacity_us / 2

    def has_reserve(self, now_us: int) -> bool:
        """Return whether there is airtime for a backlog, which may use most of that reserve."""
        return self.get_balance_us(now_us) > self._capacity_us / 8

    def spend_airtime(self, now_us: int, airtime_us: int) -> None:
        self._balance_us, self._updated_us = self.get_balance_us(now_us) - airtime_us, now_us
