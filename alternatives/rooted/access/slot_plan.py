"""The reports of one slot, each of which its own repeater is expected to capture.

The model is nominal: power falls with the fourth power of the distance between the positions on
the root's map. A wrong prediction costs a retry.
"""

import math

from alternatives.rooted.access.reporters import Candidate, Point
from alternatives.rooted.access.visits import MIN_DISTANCE_M, Site

RETRY_POWER_RATIO = 2  # A further factor for each failure, up to `MAX_RETRY_COUNT`.
MAX_RETRY_COUNT = 3


def _get_power(distance_m: float) -> float:
    return float(max(distance_m, MIN_DISTANCE_M) ** -4)


class SlotPlan:
    def __init__(self, min_power_ratio: float) -> None:
        self._min_power_ratio = min_power_ratio
        self.addresses: list[int] = []
        self._links: list[tuple[Point, Point]] = []  # Of the owner and its repeater.
        self._allowances: list[float] = []  # The interference that each report can still take.

    def add_report(self, member: Candidate, site: Site) -> bool:
        point = member.point or site.point
        retry_count = min(member.reporter.failure_count, MAX_RETRY_COUNT)
        allowance = _get_power(math.hypot(math.dist(point, site.point), member.drift_m))
        allowance /= self._min_power_ratio * RETRY_POWER_RATIO**retry_count
        allowance -= sum(_get_power(math.dist(other, site.point)) for other, _ in self._links)
        allowances = [
            each - _get_power(math.dist(point, other))
            for each, (_, other) in zip(self._allowances, self._links, strict=True)
        ]
        if min((allowance, *allowances)) < 0:
            return False
        self.addresses.append(member.reporter.address)
        self._links.append((point, site.point))
        self._allowances = [*allowances, allowance]
        return True
