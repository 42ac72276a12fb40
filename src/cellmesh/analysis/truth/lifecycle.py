"""When each node was running, paused or shut down."""

import numpy as np

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import NEVER_US, IntervalSet

SYNC_DURATION_US = 10_000
# Unpaused time from an input to the report of its effects: five queued disk syncs.
MAX_REPORT_DELAY_US = 5 * SYNC_DURATION_US
MIN_CLOCK_RATE = 1 - 20e-6  # Holders measure an age with their monotonic clocks, which drift.
_END_TYPES = (EventType.CRASH, EventType.SHUTDOWN, EventType.STOP)


class _IntervalBuilder:
    def __init__(self, end_us: int) -> None:
        self._end_us = end_us
        self._rows: list[tuple[int, int, int]] = []
        self._open_node = -1

    def open_interval(self, node: int, time_us: int) -> None:
        if self._rows and self._rows[-1][0] == node:
            time_us = max(time_us, self._rows[-1][2] + 1)  # An instant restart is still a break.
        self._rows.append((node, time_us, self._end_us))
        self._open_node = node

    def close_interval(self, node: int, time_us: int) -> None:
        if self._open_node == node:
            self._rows[-1] = (node, self._rows[-1][1], time_us)
            self._open_node = -1

    def build_set(self) -> IntervalSet:
        return IntervalSet.from_rows([row for row in self._rows if row[1] < row[2]])


class Lifecycle:
    """A node runs from its boot to its crash or shutdown request. It is active unless paused.

    It listens while it is active, and also from a shutdown request to the stop.
    """

    def __init__(self, history: History) -> None:
        running, active, listening = (_IntervalBuilder(history.end_us) for _ in range(3))
        self.shutdowns: list[tuple[int, int, int]] = []  # (node, request time, next boot time)
        self.stops_us: dict[tuple[int, int], int] = {}  # By (node, request time), if it completed.
        running_node = -1
        for event in history.iterate_events(
            EventType.BOOT, EventType.PAUSE, EventType.RESUME, *_END_TYPES
        ):
            node, time_us = event.node, event.time_us
            if event.type in (EventType.BOOT, EventType.RESUME):
                listening.open_interval(node, time_us)
            elif event.type is not EventType.SHUTDOWN:
                listening.close_interval(node, time_us)
            if event.type is EventType.BOOT:
                running_node = node
                running.open_interval(node, time_us)
                active.open_interval(node, time_us)
                if self.shutdowns and self.shutdowns[-1][::2] == (node, NEVER_US):
                    self.shutdowns[-1] = (node, self.shutdowns[-1][1], time_us)
            elif event.type in _END_TYPES:
                running_node = -1
                running.close_interval(node, time_us)
                active.close_interval(node, time_us)
                if event.type is EventType.SHUTDOWN:
                    self.shutdowns.append((node, time_us, NEVER_US))
                elif event.type is EventType.STOP and self.shutdowns:
                    self.stops_us[self.shutdowns[-1][:2]] = time_us
            elif event.type is EventType.PAUSE:
                active.close_interval(node, time_us)
            elif running_node == node:
                active.open_interval(node, time_us)
        self.running = running.build_set()
        self.active = active.build_set()
        self.listening = listening.build_set()

    def find_earliest_input_us(self, node: int, reported_us: int) -> int:
        """Return the earliest time of an input whose effects the host reported at `reported_us`."""
        listening = self.listening
        remaining_us = MAX_REPORT_DELAY_US
        rows = np.flatnonzero((listening.keys == node) & (listening.starts_us <= reported_us))
        for row in rows[::-1]:
            input_us = min(int(listening.ends_us[row]), reported_us) - remaining_us
            remaining_us = int(listening.starts_us[row]) - input_us
            if remaining_us <= 0:
                return input_us
        return 0
