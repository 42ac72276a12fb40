"""The one pass over the copies table. Readers are independent, so they run in parallel."""

from typing import NamedTuple

import numpy as np

from cellmesh.analysis.checks.gone import GoneChecker
from cellmesh.analysis.checks.readers import ShownCopyChecker
from cellmesh.analysis.history.reading import hash_columns
from cellmesh.analysis.intervals import NEVER_US, Integers
from cellmesh.analysis.metrics.convergence import ReaderLags, list_quiet_periods
from cellmesh.analysis.metrics.staleness import ReaderSamples, StalenessSampler
from cellmesh.analysis.parallel import map_in_order
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView, ResetIndex
from cellmesh.analysis.violations import ViolationLog


class _ReaderResult(NamedTuple):
    digest: bytes
    log: ViolationLog
    held_ranks: Integers
    held_times_us: Integers
    new_version_counts: Integers
    samples: ReaderSamples
    lags: list[ReaderLags]


class ReaderPass:
    """The public attributes hold the totals over all readers after `process_readers`."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._resets = ResetIndex(run.history)
        self._copy_checker = ShownCopyChecker(run)
        self._gone_checker = GoneChecker(run)
        self.sampler = StalenessSampler(run)
        self.periods = list_quiet_periods(run)
        self.copy_digests: list[bytes] = []
        self.first_held_us: Integers = np.full(len(run.versions.cells), NEVER_US)  # By rank.
        self.new_version_counts: Integers = np.zeros(KIND_COUNT, np.int64)

    def process_readers(self, log: ViolationLog, job_count: int) -> None:
        readers = range(self._run.history.node_count)
        for reader, result in enumerate(map_in_order(self._process_reader, readers, job_count)):
            self.copy_digests.append(result.digest)
            log.merge(result.log)
            np.minimum.at(self.first_held_us, result.held_ranks, result.held_times_us)
            self.new_version_counts += result.new_version_counts
            self.sampler.add_reader(result.samples)
            for period, lags in zip(self.periods, result.lags, strict=True):
                period.add_reader_lags(reader, lags)

    def _process_reader(self, reader: int) -> _ReaderResult:
        """Change no shared state: this runs on several threads."""
        versions = self._run.versions
        copies = self._run.history.read_copies(reader)
        view = ReaderView(reader, copies, versions, self._resets)
        pairs = self._run.connectivity.compute_pair_intervals(reader)
        log = ViolationLog()
        self._copy_checker.check_reader(view, copies, log)
        self._gone_checker.check_reader(view, pairs, log)
        # Each cell's first row is its missing rank, and every later increase is a new version.
        is_increase = np.diff(np.maximum.accumulate(view.ranks), prepend=-1) > 0
        increase_counts = np.bincount(view.cells[is_increase] % KIND_COUNT)
        return _ReaderResult(
            hash_columns(copies),
            log,
            view.held_ranks,
            view.held_times_us,
            increase_counts - self._run.history.node_count,
            self.sampler.sample_reader(view, pairs.settled),
            [period.find_reader_lags(view, pairs.established) for period in self.periods],
        )
