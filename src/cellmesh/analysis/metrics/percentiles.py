"""Weighted nearest-rank percentiles."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellmesh.analysis.intervals import NEVER_US, SECOND_US, Floats, Integers

FRACTIONS = {"p50": 0.5, "p95": 0.95, "p99": 0.99, "p999": 0.999, "max": 1.0}
# Above the rounding error of a sum of weights, and below the least weight, 1/1023.
WEIGHT_TOLERANCE = 1e-5

Figures = dict[str, Any]


def compute_delays_s(starts_us: Integers | int, ends_us: Integers) -> Floats:
    """Return infinity where the end is `NEVER_US`."""
    return np.where(ends_us == NEVER_US, math.inf, (ends_us - starts_us) / SECOND_US)


def encode_figure(value: float) -> float | None:
    """Return None for infinity, which JSON lacks."""
    return None if math.isinf(value) else round(float(value), 6)


class Samples:
    """Values with positive weights, sorted by value."""

    def __init__(self, values: Floats, weights: NDArray[Any] | None = None) -> None:
        self._order: Integers = values.argsort()
        self._values = values[self._order]
        self._weights = np.ones(len(values), np.int64) if weights is None else weights[self._order]

    def compute_group_percentiles(self, groups: Integers, group_count: int, name: str) -> Floats:
        """Return the percentile of each group, or NaN without samples. A negative group is none.

        `groups` is in the order of the values that the constructor took.
        """
        sorted_groups = groups[self._order].astype(np.int16 if group_count < 1 << 15 else np.int32)
        order = sorted_groups.argsort(kind="stable")
        bounds = sorted_groups[order].searchsorted(np.arange(group_count + 1))
        totals = np.append(0, self._weights[order].cumsum())
        used = np.flatnonzero(bounds[1:] > bounds[:-1])
        before, after = totals[bounds[used]], totals[bounds[used + 1]]
        ranks = before + FRACTIONS[name] * (after - before) - WEIGHT_TOLERANCE
        percentiles = np.full(group_count, math.nan)
        percentiles[used] = self._values[order[totals.searchsorted(ranks) - 1]]
        return percentiles

    def summarize(self, names: Sequence[str]) -> Figures:
        """Without samples, each percentile is 0 and `sample_count` says so."""
        if not len(self._values):
            return {**dict.fromkeys(names, 0.0), "sample_count": 0}
        totals = self._weights.cumsum()
        ranks = np.array([FRACTIONS[name] for name in names]) * totals[-1] - WEIGHT_TOLERANCE
        figures = map(encode_figure, self._values[totals.searchsorted(ranks)])
        sample_count = int(totals[-1]) if totals.dtype.kind == "i" else len(totals)
        return {**dict(zip(names, figures, strict=True)), "sample_count": sample_count}


def compute_share(part: float, total: float) -> float:
    return float(part / total) if total else 0.0
