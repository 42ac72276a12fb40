"""Staleness and position error, sampled every 10 s over the settled reader and owner pairs.

A sample's value depends only on its time and the shown version. The readers are therefore counted
for each (version, sample time), which keeps exact percentiles at a size that does not grow with
the number of readers.
"""

import math
from dataclasses import dataclass

import numpy as np

from cellmesh.analysis.history.reading import NULL
from cellmesh.analysis.history.schema import CELL_KIND_NAMES, POSITION, STATUS, TELEMETRY
from cellmesh.analysis.intervals import (
    SECOND_US,
    Booleans,
    Floats,
    Integers,
    IntervalSet,
    expand_ranges,
)
from cellmesh.analysis.metrics.percentiles import (
    FRACTIONS,
    WEIGHT_TOLERANCE,
    Figures,
    Samples,
    compute_share,
    encode_figure,
)
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT, decode_positions
from cellmesh.analysis.truth.views import ReaderView

SAMPLE_PERIOD_US = 10 * SECOND_US
MOVING_WINDOW_US = 60 * SECOND_US
SAMPLED_KINDS = np.array([POSITION, TELEMETRY, STATUS])
MAX_BUFFERED_RUN_COUNT = 4_000_000


class SampleCounts:
    """How many readers show each rank at each sample. A key is rank * key stride + sample."""

    def __init__(self) -> None:
        # After `compact`: at each of the sorted keys, the number of readers changes by the delta.
        self.keys: Integers = np.empty(0, np.int64)
        self.deltas: Integers = np.empty(0, np.int64)
        self.reader_p95_s: list[float] = []  # Of position staleness; NaN without samples.
        self._runs: list[tuple[Integers, Integers]] = []
        self._run_count = 0
        self._changes: list[tuple[Integers, Integers]] = []

    def add_reader(self, start_keys: Integers, end_keys: Integers, p95_s: float) -> None:
        self.reader_p95_s.append(p95_s)
        self._runs.append((start_keys, end_keys))
        self._run_count += len(start_keys)
        if self._run_count >= MAX_BUFFERED_RUN_COUNT:
            self.compact()

    def merge(self, later: "SampleCounts") -> None:
        """Add the compacted counts of the next readers."""
        self.reader_p95_s += later.reader_p95_s
        self._changes.append((later.keys, later.deltas))

    def compact(self) -> None:
        for key_arrays, sign in zip(zip(*self._runs, strict=True), (1, -1), strict=False):
            keys, counts = np.unique(np.concatenate(key_arrays), return_counts=True)
            self._changes.append((keys, sign * counts))
        keys, deltas = map(
            np.concatenate, zip((self.keys, self.deltas), *self._changes, strict=True)
        )
        order = keys.argsort(kind="stable")
        keys = keys[order]
        firsts = np.flatnonzero(np.diff(keys, prepend=-1))
        self.keys, self.deltas = keys[firsts], np.add.reduceat(deltas[order], firsts)
        self._runs, self._run_count, self._changes = [], 0, []


@dataclass(frozen=True, slots=True)
class StalenessResult:
    figures: Figures
    excluded_share: float
    node_columns: dict[str, Floats]
    timeline_columns: dict[str, Floats]


class StalenessSampler:
    def __init__(self, run: Run) -> None:
        self._run = run
        history = run.history
        end_us = min(history.duration_us, history.end_us)
        self.times_us: Integers = np.arange(history.warmup_us, end_us, SAMPLE_PERIOD_US)
        self._key_stride = len(self.times_us) + 1

    def _find_next_samples(self, times_us: Integers) -> Integers:
        """Return the index of the first sample at or after each time."""
        offsets_us = times_us + (SAMPLE_PERIOD_US - 1 - self._run.history.warmup_us)
        samples: Integers = (offsets_us // SAMPLE_PERIOD_US).clip(0, len(self.times_us))
        return samples

    def sample_reader(self, view: ReaderView, settled: IntervalSet, totals: SampleCounts) -> None:
        history, versions = self._run.history, self._run.versions
        runs = view.find_runs(
            settled.keys,
            np.maximum(settled.starts_us, history.warmup_us),
            np.minimum(settled.ends_us, history.duration_us),
            SAMPLED_KINDS,
        )
        starts = self._find_next_samples(runs.starts_us)
        counts = self._find_next_samples(runs.ends_us) - starts
        sampled = np.flatnonzero(counts)
        ranks, starts, counts = runs.ranks[sampled], starts[sampled], counts[sampled]
        positions = np.flatnonzero(versions.cells[ranks] % KIND_COUNT == POSITION)
        position_counts = counts[positions]
        first_us = self.times_us[starts[positions]] - versions.superseded_us[ranks[positions]]
        first_us -= (position_counts.cumsum() - position_counts) * SAMPLE_PERIOD_US
        staleness_us = first_us.repeat(position_counts)
        staleness_us += np.arange(0, len(staleness_us) * SAMPLE_PERIOD_US, SAMPLE_PERIOD_US)
        p95_s = math.nan
        if len(staleness_us):
            index = math.ceil(FRACTIONS["p95"] * len(staleness_us) - WEIGHT_TOLERANCE) - 1
            staleness_us.partition(index)
            p95_s = max(0, staleness_us[index]) / SECOND_US
        start_keys = ranks * self._key_stride + starts
        totals.add_reader(start_keys, start_keys + counts, p95_s)

    def _list_counts(self, totals: SampleCounts, kind: int) -> tuple[Integers, Integers, Integers]:
        """Return the columns (rank, sample, reader count) for the cells of one kind."""
        keys, reader_counts = totals.keys, totals.deltas.cumsum()
        cells = self._run.versions.cells[keys // self._key_stride]
        rows = np.flatnonzero((reader_counts > 0) & (cells % KIND_COUNT == kind))
        lengths = keys[rows + 1] - keys[rows]
        ranks, samples = np.divmod(expand_ranges(keys[rows], lengths), self._key_stride)
        return ranks, samples, reader_counts[rows].repeat(lengths)

    def _find_moving_owners(self) -> Booleans:
        """Return by [owner, sample] whether a position was newly written in the last 60 s."""
        versions = self._run.versions
        ranks = np.flatnonzero(
            (versions.cells % KIND_COUNT == POSITION)
            & ~versions.is_missing
            & (versions.origin_version_ids == NULL)
        )
        starts = self._find_next_samples(versions.stored_us[ranks])
        counts = self._find_next_samples(versions.stored_us[ranks] + MOVING_WINDOW_US) - starts
        is_moving = np.zeros((self._run.history.node_count, len(self.times_us)), bool)
        owners = versions.cells[ranks] // KIND_COUNT
        is_moving[owners.repeat(counts), expand_ranges(starts, counts)] = True
        return is_moving

    def _compute_errors_m(self, ranks: Integers, samples: Integers) -> Floats:
        if not len(ranks):
            return np.empty(0)
        versions, mobility = self._run.versions, self._run.propagation.mobility
        values = self._run.history.versions["value"][versions.version_ids]
        copies_m = mobility.projection.project(*decode_positions(values))
        true_m = mobility.compute_paths_m(self.times_us.tolist())
        offsets_m = copies_m[:, ranks] - true_m[:, samples, versions.cells[ranks] // KIND_COUNT]
        return np.where(versions.is_missing[ranks], math.inf, np.hypot(*offsets_m))

    def summarize(self, totals: SampleCounts) -> StalenessResult:
        totals.compact()
        versions, node_count = self._run.versions, self._run.history.node_count
        figures: Figures = {}
        node_columns = {"position_staleness_as_reader_p95_s": np.array(totals.reader_p95_s)}
        timeline_columns = {"time_s": self.times_us / SECOND_US}
        for kind in SAMPLED_KINDS.tolist():
            name = f"{CELL_KIND_NAMES[kind]}_staleness"
            ranks, samples, weights = self._list_counts(totals, kind)
            staleness_s = (self.times_us[samples] - versions.superseded_us[ranks]).clip(0) / 1e6
            distribution = Samples(staleness_s, weights)
            figures[f"{name}_s"] = distribution.summarize(("p50", "p95", "p999", "max"))
            owners = versions.cells[ranks] // KIND_COUNT
            node_columns[f"{name}_as_owner_p95_s"] = distribution.compute_group_percentiles(
                owners, node_count, "p95"
            )
            for percentile in ("p50", "p95", "max"):
                timeline_columns[f"{name}_{percentile}_s"] = distribution.compute_group_percentiles(
                    samples, len(self.times_us), percentile
                )
            if kind == POSITION:
                moving = np.flatnonzero(self._find_moving_owners()[owners, samples])
                moving_p95 = Samples(staleness_s[moving], weights[moving]).summarize(["p95"])["p95"]
                errors_m = self._compute_errors_m(ranks[moving], samples[moving])
                error_figures = Samples(errors_m, weights[moving]).summarize(("p50", "p95"))
        position_figures = figures["position_staleness_s"]
        position_figures["moving_p95"] = moving_p95
        for role in ("owner", "reader"):
            p95_s = node_columns[f"position_staleness_as_{role}_p95_s"]
            position_figures[f"worst_{role}_p95"] = encode_figure(np.nanmax(p95_s, initial=0))
        figures["position_error_m"] = error_figures
        pair_count = node_count * (node_count - 1) * len(self.times_us)
        excluded_share = compute_share(pair_count - position_figures["sample_count"], pair_count)
        return StalenessResult(figures, excluded_share, node_columns, timeline_columns)
