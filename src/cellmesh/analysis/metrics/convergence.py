"""The time until every reader is up to date in each quiet period."""

import heapq
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.intervals import SECOND_US, Integers, IntervalSet, merge_intervals
from cellmesh.analysis.truth.messages import Message
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView

MAX_LISTED_COUNT_PER_READER = 10
MAX_LISTED_COUNT_PER_PERIOD = 1000


class Lag(NamedTuple):
    """A reader lacked a version or a message until `end_us`."""

    end_us: int
    start_us: int
    reader: int
    owner: int
    shown_rank: int
    expected_rank: int
    message_description: str = ""  # If this is set, the ranks have no meaning.


class ReaderLags(NamedTuple):
    starts_us: Integers  # With `ends_us`, the union of the reader's lags.
    ends_us: Integers
    last_lags: list[Lag]
    orphan_lags: list[Lag]
    shown_orphan_ranks: list[int]


@dataclass(frozen=True, slots=True)
class PeriodResult:
    start_us: int
    end_us: int
    convergence_s: float
    last_lags: list[Lag]


def _list_heal_times_us(run: Run) -> list[int]:
    """The end of total loss counts, because it reconnects the nodes as a `heal` does."""
    times_us = set()
    loss_probability = run.history.scenario.settings.channel.loss_probability
    for action in run.history.actions:
        if action.action == "heal":
            times_us.add(action.time_us)
        elif action.action == "loss":
            if float(action.value) < 1 <= loss_probability:
                times_us.add(action.time_us)
            loss_probability = float(action.value)
    return sorted(times_us)


def list_quiet_periods(run: Run) -> list["QuietPeriod"]:
    """Each heal within a period starts another one, with the same end."""
    history = run.history
    bounds_us = []
    quiet_since_us = None
    for action in history.actions:
        if action.time_us >= history.duration_us:
            break
        if action.action == "quiet" and quiet_since_us is None:
            quiet_since_us = action.time_us
        elif action.action == "active" and quiet_since_us is not None:
            bounds_us.append((quiet_since_us, action.time_us))
            quiet_since_us = None
    if quiet_since_us is not None:
        bounds_us.append((quiet_since_us, history.end_us))
    bounds_us.append((history.duration_us, history.end_us))
    heal_times_us = _list_heal_times_us(run)
    return [
        QuietPeriod(run, start_us, end_us)
        for quiet_us, end_us in bounds_us
        for start_us in (quiet_us, *(t for t in heal_times_us if t > quiet_us))
        if start_us < end_us
    ]


class QuietPeriod:
    """A version is an orphan if its owner lost its disk and has not stored that cell since.

    An orphan may exist nowhere, so it is expected only where a connected reader shows it.
    """

    def __init__(self, run: Run, start_us: int, end_us: int) -> None:
        self._run = run
        self.start_us = start_us
        self.end_us = end_us
        versions = run.versions
        self._expected_ranks = versions.find_current_ranks(start_us)
        last_loss_us = np.array(
            [
                max((t for t in times_us if t <= start_us), default=-1)
                for times_us in run.disks.loss_times_us
            ]
        )
        stored_us = versions.stored_us[self._expected_ranks]
        self._is_orphan = stored_us <= last_loss_us.repeat(KIND_COUNT)
        self._labels = run.connectivity.get_labels(start_us)
        self._starts_us: list[Integers] = []
        self._ends_us: list[Integers] = []
        self._last_lags: list[Lag] = []
        self._orphan_lags: list[Lag] = []
        self._shown_orphans: set[tuple[int, int]] = set()  # (component label, rank)

    def find_reader_lags(self, view: ReaderView, established: IntervalSet) -> ReaderLags:
        versions = self._run.versions
        rows = (established.starts_us <= self.start_us) & (self.start_us < established.ends_us)
        owners = established.keys[rows]
        runs = view.find_runs(
            owners,
            np.full(len(owners), self.start_us),
            np.minimum(established.ends_us[rows], self.end_us),
        )
        cells = versions.cells[runs.ranks]
        expected_ranks, is_orphan = self._expected_ranks[cells], self._is_orphan[cells]
        is_behind = runs.ranks < expected_ranks

        def list_lags(indexes: Integers) -> list[Lag]:
            columns = (
                runs.ends_us,
                runs.starts_us,
                cells // KIND_COUNT,
                runs.ranks,
                expected_ranks,
            )
            return [
                Lag(end_us, start_us, view.reader, *fields)
                for end_us, start_us, *fields in zip(
                    *(column[indexes].tolist() for column in columns), strict=True
                )
            ]

        lags = np.flatnonzero(is_behind & ~is_orphan)
        is_shown_orphan = is_orphan & (runs.ranks == expected_ranks)
        return ReaderLags(
            *merge_intervals(runs.starts_us[lags], runs.ends_us[lags]),
            list_lags(
                lags[runs.ends_us[lags].argsort(kind="stable")[-MAX_LISTED_COUNT_PER_READER:]]
            ),
            list_lags(np.flatnonzero(is_behind & is_orphan)),
            runs.ranks[is_shown_orphan & (runs.starts_us == self.start_us)].tolist(),
        )

    def add_reader_lags(self, reader: int, lags: ReaderLags) -> None:
        self._starts_us.append(lags.starts_us)
        self._ends_us.append(lags.ends_us)
        self._last_lags += lags.last_lags
        self._orphan_lags += lags.orphan_lags
        self._shown_orphans.update((self._labels[reader], rank) for rank in lags.shown_orphan_ranks)

    def add_message_lags(
        self, message: Message, readers: Integers, resolved_us: Integers, connections: IntervalSet
    ) -> None:
        """`connections` tells when each of `readers` was connected to a holder of `message`."""
        ends_us = np.minimum(resolved_us, connections.find_ends(readers, self.start_us))
        description = message.describe()
        for index in np.flatnonzero(ends_us > self.start_us).tolist():
            end_us, reader = min(int(ends_us[index]), self.end_us), int(readers[index])
            lag = Lag(end_us, self.start_us, reader, message.sender, 0, 0, description)
            self._last_lags.append(lag)

    def summarize(self) -> PeriodResult:
        lags = self._last_lags + [
            lag
            for lag in self._orphan_lags
            if (self._labels[lag.reader], lag.expected_rank) in self._shown_orphans
        ]
        _, ends_us = merge_intervals(
            np.concatenate([*self._starts_us, [self.start_us, *(lag.start_us for lag in lags)]]),
            np.concatenate([*self._ends_us, [self.start_us, *(lag.end_us for lag in lags)]]),
        )
        converged_us = int(ends_us[0])
        return PeriodResult(
            self.start_us,
            self.end_us,
            math.inf if converged_us >= self.end_us else (converged_us - self.start_us) / SECOND_US,
            heapq.nlargest(
                MAX_LISTED_COUNT_PER_PERIOD, (lag for lag in lags if lag.start_us < converged_us)
            ),
        )
