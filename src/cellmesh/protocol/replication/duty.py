"""A token bucket of airtime. A node whose bucket is empty stops volunteering for others."""

from cellmesh.protocol.context import SECOND_US

RADIO_DUTY_CYCLE = 0.08
REPEATER_DUTY_CYCLE = 0.3
BURST_US = 60 * SECOND_US


class DutyBudget:
    def __init__(self, is_repeater: bool) -> None:
        self.duty_cycle = REPEATER_DUTY_CYCLE if is_repeater else RADIO_DUTY_CYCLE
        self._balance_us = BURST_US
        self._updated_us = 0

    def get_balance_us(self, now_us: int) -> int:
        refill_us = int((now_us - self._updated_us) * self.duty_cycle)
        return min(BURST_US, self._balance_us + refill_us)

    @property
    def is_exhausted(self) -> bool:
        return self._balance_us < 0

    def has_reserve(self, now_us: int) -> bool:
        return self.get_balance_us(now_us) > BURST_US // 3

    def charge_airtime(self, airtime_us: int, now_us: int) -> None:
        self._balance_us = max(-BURST_US, self.get_balance_us(now_us) - airtime_us)
        self._updated_us = now_us
