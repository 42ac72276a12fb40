"""The largest scenario of a series that each protocol serves."""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from cellmesh.planning.cases import Case, CaseResult, Variant, run_cases, validate_cases
from cellmesh.planning.series import Series
from cellmesh.sweep.executor import Executor

MIN_DELIVERY_RATIO = 0.99
MIN_ON_TIME_RATIO = 0.99
MAX_STALENESS_P95_S = 120
PROMISED_STALENESS_S = 60
PROMISED_CELL_KINDS = ("position", "telemetry", "status")
# Message delivery can improve with size, because a larger mesh has more relays. Staleness does not,
# so the search ends after so many consecutive sizes at which every variant is too stale.
STOP_SIZE_COUNT = 2


def compute_load_factor(on_time_ratio: float, staleness_p95_s: float) -> float:
    """Return the larger of the two figures relative to its limit. At most 1 meets both.

    A figure without samples, which is NaN, does not meet its limit.
    """
    if math.isnan(on_time_ratio + staleness_p95_s):
        return math.inf
    return max((1 - on_time_ratio) / (1 - MIN_ON_TIME_RATIO), staleness_p95_s / MAX_STALENESS_P95_S)


def select_worst_figure(figures: Iterable[float], select: Callable[[list[float]], float]) -> float:
    """A seed without samples has a figure of NaN, and is left out. If all are, return NaN."""
    return select([figure for figure in figures if not math.isnan(figure)] or [math.nan])


@dataclass(frozen=True)
class Point:
    """One variant at one size, by its worst seed for each figure."""

    size: int
    variant: Variant
    results: Sequence[CaseResult]

    @property
    def delivery_ratio(self) -> float:
        """The share of all addressed recipients, whether connected or not."""
        return select_worst_figure((each.intended_delivery_ratio for each in self.results), min)

    @property
    def on_time_ratio(self) -> float:
        return select_worst_figure((each.on_time_ratio for each in self.results), min)

    @property
    def staleness_p95_s(self) -> float:
        return select_worst_figure((each.position_staleness_p95_s for each in self.results), max)

    @property
    def max_staleness_s(self) -> float:
        """The highest staleness of any copy on any seed."""
        maxima = (
            result.get_percentile(f"{kind}_staleness_s", "max")
            for result in self.results
            for kind in PROMISED_CELL_KINDS
        )
        return select_worst_figure(maxima, max)

    @property
    def load_factor(self) -> float:
        return compute_load_factor(self.on_time_ratio, self.staleness_p95_s)

    def delivers_messages(self) -> bool:
        return self.delivery_ratio >= MIN_DELIVERY_RATIO

    def is_within_limits(self) -> bool:
        return self.load_factor <= 1

    def keeps_staleness_promise(self) -> bool:
        return self.max_staleness_s <= PROMISED_STALENESS_S


@dataclass(frozen=True)
class Curve:
    protocol: str
    unit: str  # That of the sizes.
    points: Sequence[Point]  # The variant with the lowest load factor at each size, ascending.
    results: Sequence[CaseResult]  # Of all variants.
    # At each size where its point delivers too little: a variant that delivers enough, if any.
    delivery_points: Sequence[Point] = ()

    @property
    def all_points(self) -> list[Point]:
        return sorted([*self.points, *self.delivery_points], key=lambda point: point.size)

    @property
    def delivery_capacity(self) -> int:
        """The largest size at which 99% of all messages arrive, or 0."""
        return self.find_max_size(Point.delivers_messages)

    @property
    def capacity(self) -> int:
        """The largest size that is within both limits, or 0."""
        return self.find_max_size(Point.is_within_limits)

    @property
    def promise_capacity(self) -> int:
        """The largest size at which no copy is more than 60 s stale, or 0."""
        return self.find_max_size(Point.keeps_staleness_promise)

    def find_max_size(self, is_met: Callable[[Point], bool]) -> int:
        return max((point.size for point in self.all_points if is_met(point)), default=0)


class CapacitySearch:
    """Tries the sizes in ascending order. The curves do not depend on the job count."""

    def __init__(self, variants: Mapping[str, Sequence[Variant]], series: Series) -> None:
        self._variants = variants  # By protocol.
        self._series = series
        self._size_by_name = {each[0].name: size for size, each in series.scenarios.items()}
        self._results: dict[tuple[int, Variant], list[CaseResult]] = defaultdict(list)

    def measure_curves(
        self, executor: Executor, report_result: Callable[[CaseResult], None]
    ) -> list[Curve]:
        validate_cases(  # The least duty cycle that a protocol needs grows with the roster.
            Case(scenarios[0], variants[0])
            for scenarios in self._series.scenarios.values()
            for variants in self._variants.values()
        )
        for result in run_cases(self._generate_cases(), executor):
            scenario, variant = result.case
            size = self._size_by_name[scenario.name]
            self._results[size, variant].append(result)
            self._results[size, variant].sort(key=lambda each: each.summary["seed"])
            report_result(result)
        return [self._build_curve(protocol) for protocol in self._variants]

    def _generate_cases(self) -> Iterator[Case]:
        for size, scenarios in self._series.scenarios.items():
            for protocol, variants in self._variants.items():
                if size <= self._find_last_size(protocol):
                    yield from (Case(each, variant) for variant in variants for each in scenarios)

    def _list_points(self, protocol: str, size: int) -> list[Point]:
        return [
            Point(size, variant, self._results[size, variant])
            for variant in self._variants[protocol]
        ]

    def _find_last_size(self, protocol: str) -> int:
        """Return the size at which the search ends, by the results so far."""
        stale_size_count = 0
        for size, scenarios in self._series.scenarios.items():
            is_too_stale = all(
                len(point.results) == len(scenarios) and point.staleness_p95_s > MAX_STALENESS_P95_S
                for point in self._list_points(protocol, size)
            )
            stale_size_count = stale_size_count + 1 if is_too_stale else 0
            if stale_size_count == STOP_SIZE_COUNT and self._series.stops_when_stale:
                break
        return size

    def _build_curve(self, protocol: str) -> Curve:
        last_size = self._find_last_size(protocol)
        points_by_size = [
            self._list_points(protocol, size)
            for size in self._series.scenarios
            if size <= last_size
        ]
        ranked_points = [
            sorted(points, key=lambda point: point.load_factor) for points in points_by_size
        ]
        return Curve(
            protocol,
            self._series.unit,
            [points[0] for points in ranked_points],
            [result for points in points_by_size for point in points for result in point.results],
            [
                point
                for best_point, *other_points in ranked_points
                if not best_point.delivers_messages()
                for point in itertools.islice(filter(Point.delivers_messages, other_points), 1)
            ],
        )
