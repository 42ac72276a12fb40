"""The SVG geometry of figures and faults over time. All charts share one time axis."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import NamedTuple

from cellmesh.analysis.report.formatting import format_count, format_duration, format_run_time
from cellmesh.scenario.model import Action, Event, Scenario

WIDTH = 960
LEFT, RIGHT = 110, 945
NEVER_Y, TOP, BOTTOM = 12, 34, 190
MIN_PLOTTED_S = 1  # The logarithmic axis starts here, and holds all lower values.
DURATION_TICKS_S = (1, 3, 10, 60, 180, 600, 1800, 7200, 28_800, 172_800, 864_000)
TIME_STEPS_S = (60, 120, 300, 600, 1800, 3600, 7200, 21_600, 43_200, 86_400)
MAX_TIME_TICK_COUNT = 10
MAX_DESCRIBED_EVENT_COUNT = 5
MAX_DESCRIBED_NODE_COUNT = 3

FAULT_LANES = {
    "Crash or stop": (Action.CRASH, Action.SHUTDOWN, Action.PAUSE),
    "Restart": (Action.START, Action.RESUME),
    "Disk lost": (Action.WIPE, Action.RESTORE),
    "Cut off": (Action.PARTITION,),
    "Rejoined": (Action.HEAL,),
    "Clock fault": (Action.CLOCK_STEP, Action.CLOCK_UNSET),
    "Loss changed": (Action.LOSS,),
    "Reports off/on": (Action.QUIET, Action.ACTIVE),
}

Sample = tuple[float, float]  # (time_s, duration_s)


class Mark(NamedTuple):
    position: float
    label: str


@dataclass(frozen=True, slots=True)
class Series:
    label: str
    polylines: list[list[tuple[int, int]]]  # An infinite or missing value ends a polyline.
    infinite_x: list[int]


@dataclass(frozen=True, slots=True)
class Chart:
    series: list[Series]
    duration_ticks: list[Mark]


class Timeline:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._end_s = scenario.settings.end_s
        step_s = next(s for s in TIME_STEPS_S if self._end_s <= s * MAX_TIME_TICK_COUNT)
        unit_s, unit = (60, "min") if step_s < 3600 else (3600, "h")
        self.time_ticks = [
            Mark(self.compute_x(time_s), f"{time_s // unit_s} {unit}")
            for time_s in range(0, int(self._end_s) + 1, step_s)
        ]
        self.fault_lanes = {
            label: marks
            for label, actions in FAULT_LANES.items()
            if (marks := self._mark_events(actions))
        }

    def compute_x(self, time_s: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * time_s / self._end_s)

    def build_chart(self, samples_by_label: dict[str, list[Sample]]) -> Chart | None:
        """Return None without samples. Of several samples at one x, the worst is drawn."""
        columns = {label: self._reduce_samples(rows) for label, rows in samples_by_label.items()}
        values = [value for column in columns.values() for value in column.values()]
        if all(map(math.isnan, values)):
            return None
        highest_s = max(filter(math.isfinite, values), default=0)
        top_s = next(tick for tick in DURATION_TICKS_S if tick >= max(highest_s, 60))

        def compute_y(duration_s: float) -> int:
            height = math.log(max(duration_s / MIN_PLOTTED_S, 1), top_s / MIN_PLOTTED_S)
            return round(BOTTOM - (BOTTOM - TOP) * height)

        series = [
            Series(
                label,
                [
                    [(x, compute_y(value)) for x, value in points]
                    for is_finite, points in groupby(column.items(), lambda p: math.isfinite(p[1]))
                    if is_finite
                ],
                [x for x, value in column.items() if math.isinf(value)],
            )
            for label, column in columns.items()
        ]
        ticks = [Mark(compute_y(s), format_duration(s)) for s in DURATION_TICKS_S if s <= top_s]
        return Chart(series, ticks)

    def _reduce_samples(self, samples: Iterable[Sample]) -> dict[int, float]:
        return {
            x: max((value for _, value in group if not math.isnan(value)), default=math.nan)
            for x, group in groupby(samples, lambda sample: self.compute_x(sample[0]))
        }

    def _mark_events(self, actions: Sequence[Action]) -> list[Mark]:
        events_by_x = defaultdict(list)
        for event in self._scenario.events:
            if event.action in actions and event.time_s <= self._end_s:
                events_by_x[self.compute_x(event.time_s)].append(event)
        marks = []
        for x, events in events_by_x.items():
            lines = [self._describe_event(event) for event in events[:MAX_DESCRIBED_EVENT_COUNT]]
            if len(events) > len(lines):
                lines.append(f"and {len(events) - len(lines)} more")
            marks.append(Mark(x, "\n".join(lines)))
        return marks

    def _describe_event(self, event: Event) -> str:
        if len(event.nodes) > MAX_DESCRIBED_NODE_COUNT:
            subject = format_count(len(event.nodes), "node")
        else:
            subject = ", ".join(self._scenario.nodes[index].name for index in event.nodes)
        value = f"{event.value:g}" if isinstance(event.value, float) else ""
        parts = (format_run_time(event.time_s), event.action.replace("_", " "), subject, value)
        return " ".join(filter(None, parts))
