"""The one pass over the copies table. Readers are independent, so they run in parallel."""

import math
from dataclasses import dataclass, field

import numpy as np

from cellmesh.analysis.checks.gone import GoneChecker
from cellmesh.analysis.checks.guesses import GuessIndex
from cellmesh.analysis.checks.holders import HeldCopyChecker
from cellmesh.analysis.checks.readers import ShownCopyChecker
from cellmesh.analysis.checks.stuck import list_outdated_periods
from cellmesh.analysis.history.reading import hash_columns
from cellmesh.analysis.intervals import NEVER_US, Integers
from cellmesh.analysis.metrics.convergence import ReaderLags, list_quiet_periods
from cellmesh.analysis.metrics.map_fill import measure_map_fills_s
from cellmesh.analysis.metrics.staleness import SampleCounts, StalenessSampler
from cellmesh.analysis.parallel import MAX_PROCESS_COUNT, map_in_processes
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView, ResetIndex
from cellmesh.analysis.violations import ViolationLog

MIN_READERS_PER_PROCESS = 32


@dataclass(slots=True)
class ReaderTotals:
    """The findings of consecutive readers. Lists have an entry for each reader."""

    first_held_us: Integers  # By rank: when a node other than the owner first held its version.
    new_version_counts: Integers = field(default_factory=lambda: np.zeros(KIND_COUNT, np.int64))
    log: ViolationLog = field(default_factory=ViolationLog)
    samples: SampleCounts = field(default_factory=SampleCounts)
    outdated_periods: list[Integers] = field(default_factory=list)
    copy_digests: list[bytes] = field(default_factory=list)
    lags: list[list[ReaderLags]] = field(default_factory=list)  # Then by quiet period.
    map_fills_s: list[float] = field(default_factory=list)  # An entry for each boot that counts.

    def merge(self, later: "ReaderTotals") -> None:
        np.minimum(self.first_held_us, later.first_held_us, out=self.first_held_us)
        self.new_version_counts += later.new_version_counts
        self.log.merge(later.log)
        self.samples.merge(later.samples)
        self.copy_digests += later.copy_digests
        self.outdated_periods += later.outdated_periods
        self.lags += later.lags
        self.map_fills_s += later.map_fills_s


class ReaderPass:
    def __init__(self, run: Run) -> None:
        self._run = run
        self._resets = ResetIndex(run.history)
        self._copy_checker = ShownCopyChecker(run)
        self._held_copy_checker = HeldCopyChecker(run)
        self._gone_checker = GoneChecker(run)
        self._guesses = GuessIndex(run)
        self.sampler = StalenessSampler(run)
        self.periods = list_quiet_periods(run)

    def process_readers(self, job_count: int) -> ReaderTotals:
        """Return the totals of all readers, and add their lags to `periods`."""
        readers = range(self._run.history.node_count)
        batch_size = max(
            MIN_READERS_PER_PROCESS, math.ceil(len(readers) / min(job_count, MAX_PROCESS_COUNT))
        )
        batches = [readers[start : start + batch_size] for start in readers[::batch_size]]
        totals, *later_totals = map_in_processes(self._process_batch, batches, job_count)
        for later in later_totals:
            totals.merge(later)
        totals.first_held_us = totals.first_held_us[self._run.versions.first_store_ranks]
        for reader, reader_lags in enumerate(totals.lags):
            for period, lags in zip(self.periods, reader_lags, strict=True):
                period.add_reader_lags(reader, lags)
        return totals

    def _process_batch(self, readers: range) -> ReaderTotals:
        totals = ReaderTotals(np.full(len(self._run.versions.cells), NEVER_US))
        for reader in readers:
            self._process_reader(reader, totals)
        totals.samples.compact()
        return totals

    def _process_reader(self, reader: int, totals: ReaderTotals) -> None:
        run = self._run
        copies = run.history.read_copies(reader)
        totals.copy_digests.append(hash_columns(copies))
        view = ReaderView(reader, copies, run.versions, self._resets)
        pairs = run.connectivity.compute_pair_intervals(reader)
        self._copy_checker.check_reader(view, copies, totals.log)
        self._held_copy_checker.check_reader(view, copies, totals.log)
        self._gone_checker.check_reader(view, pairs, totals.log)
        answers = self._guesses.add_withheld_guesses(view, copies)
        totals.outdated_periods.append(list_outdated_periods(run, answers, pairs.connected))
        self.sampler.sample_reader(view, pairs.settled, totals.samples)
        totals.lags.append([p.find_reader_lags(answers, pairs.established) for p in self.periods])
        totals.map_fills_s += measure_map_fills_s(run, view, pairs.connected)
        np.minimum.at(totals.first_held_us, view.held_ranks, view.held_times_us)
        # Each cell's first row is its missing rank, and every later increase is a new version.
        first_ranks = run.versions.first_store_ranks[view.ranks]
        is_increase = np.diff(np.maximum.accumulate(first_ranks), prepend=-1) > 0
        increase_counts = np.bincount(view.cells[is_increase] % KIND_COUNT)[view.kinds]
        totals.new_version_counts[view.kinds] += increase_counts - run.history.node_count
