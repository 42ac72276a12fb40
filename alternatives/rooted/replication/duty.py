"""Token buckets of airtime."""

from alternatives.rooted.context import SECOND_US

RADIO_DUTY_CYCLE = 0.08
REPEATER_DUTY_CYCLE = 0.3
DUTY_BURST_US = 60 * SECOND_US


class AirtimeBudget:
    def __init__(self, share: float, burst_us: int) -> None:
        self.share = share
        self.burst_us = burst_us
        self._balance_us = burst_us
        self._updated_us = 0

    def get_balance_us(self, now_us: int) -> int:
        refill_us = int((now_us - self._updated_us) * self.share)
        return min(self.burst_us, self._balance_us + refill_us)

    def get_refill_us(self, balance_us: int = 0) -> int:
        """Return when the balance reaches `balance_us`."""
        return self._updated_us + int((balance_us - self._balance_us) / self.share)

    def has_reserve(self, now_us: int) -> bool:
        return self.get_balance_us(now_us) > self.burst_us // 3

    def charge_airtime(self, airtime_us: int, now_us: int) -> None:
        self._balance_us = max(-self.burst_us, self.get_balance_us(now_us) - airtime_us)
        self._updated_us = now_us


def create_duty_budget(is_repeater: bool) -> AirtimeBudget:
    return AirtimeBudget(REPEATER_DUTY_CYCLE if is_repeater else RADIO_DUTY_CYCLE, DUTY_BURST_US)
