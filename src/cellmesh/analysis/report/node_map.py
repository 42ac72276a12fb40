"""The SVG geometry of the nodes' map, and the staleness classes that colour it."""

import math
from bisect import bisect_left
from dataclasses import dataclass

import numpy as np

from cellmesh.analysis.report.timeline import WIDTH
from cellmesh.channel.propagation import Propagation
from cellmesh.scenario.model import Scenario, to_microseconds

MAX_HEIGHT = 620
MARGIN = 40
MIN_EXTENT_M = 500
OUTLIER_SHARE = 0.02  # Of the nodes, on each side.
SCALE_BAR_LENGTHS_M = (100, 200, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000)
STALENESS_LIMITS_S = (60, 120, 300, 900)
STALENESS_LABELS = (
    "up to 1 min",
    "1 to 2 min",
    "2 to 5 min",
    "5 to 15 min",
    "over 15 min",
    "never in steady contact",
)


@dataclass(frozen=True, slots=True)
class NodeMap:
    time_s: float
    height: int
    points: list[tuple[float, float]]  # (x, y) by node.
    outlier_count: int  # Nodes drawn at the edge instead of their position.
    scale_bar_width: int
    scale_bar_label: str


def classify_staleness(staleness_s: float) -> int:
    """Return an index into `STALENESS_LABELS`."""
    if math.isnan(staleness_s):
        return len(STALENESS_LABELS) - 1
    return bisect_left(STALENESS_LIMITS_S, staleness_s)


def build_node_map(scenario: Scenario) -> NodeMap:
    """Use the true positions in the middle of the measured period, with north up."""
    time_s = (scenario.settings.warmup_s + scenario.settings.duration_s) / 2
    positions_m = Propagation(scenario).mobility.compute_positions_m(to_microseconds(time_s))
    # A few distant nodes must not shrink the others to a spot.
    low_m = np.quantile(positions_m, OUTLIER_SHARE, axis=1, method="lower")
    high_m = np.quantile(positions_m, 1 - OUTLIER_SHARE, axis=1, method="higher")
    allowance_m = (high_m - low_m).clip(MIN_EXTENT_M) / 4
    drawn_m = positions_m.T.clip(low_m - allowance_m, high_m + allowance_m)
    lowest_m, highest_m = drawn_m.min(axis=0), drawn_m.max(axis=0)
    width_m, height_m = (highest_m - lowest_m).clip(MIN_EXTENT_M)
    scale = min((WIDTH - 2 * MARGIN) / width_m, (MAX_HEIGHT - 2 * MARGIN) / height_m)
    height = round(height_m * scale) + 2 * MARGIN
    offsets = (drawn_m - (lowest_m + highest_m) / 2) * scale
    bar_m = max(length for length in SCALE_BAR_LENGTHS_M if length * scale <= WIDTH / 4)
    return NodeMap(
        time_s,
        height,
        [(round(WIDTH / 2 + x, 1), round(height / 2 - y, 1)) for x, y in offsets.tolist()],
        int((drawn_m != positions_m.T).any(axis=1).sum()),
        round(bar_m * scale),
        f"{bar_m} m" if bar_m < 1_000 else f"{bar_m // 1_000} km",
    )
