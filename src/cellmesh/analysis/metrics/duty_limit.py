"""Which nodes transmitted for longer than the scenario's `max_duty_cycle` allows."""

import numpy as np
from numpy.typing import NDArray

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.intervals import SECOND_US
from cellmesh.analysis.metrics.percentiles import Figures

OBSERVATION_PERIOD_US = 3600 * SECOND_US


def compute_peak_airtime_us(
    starts_us: NDArray[np.int64], ends_us: NDArray[np.int64], window_us: int
) -> float:
    """Return the most airtime in any window. The frames are one sender's, so none overlap."""
    edges_us = np.sort(np.concatenate([starts_us, ends_us]))
    durations_us = np.diff(edges_us, prepend=0)
    durations_us[::2] = 0  # The intervals between frames.
    totals_us = durations_us.cumsum()
    # Some window with the most airtime ends at a frame's edge.
    return float((totals_us - np.interp(edges_us - window_us, edges_us, totals_us)).max())


def check_duty_limit(history: History) -> Figures:
    """The window is an hour, or the whole of a shorter run. The highest share is listed first."""
    limit = history.scenario.settings.radio.max_duty_cycle
    window_us = min(OBSERVATION_PERIOD_US, history.end_us)
    frames = history.frames
    shares = {}
    for index, node in enumerate(history.scenario.nodes):
        rows = np.flatnonzero(frames["sender"] == index)
        if len(rows):
            starts_us, ends_us = frames["start_us"][rows], frames["end_us"][rows]
            share = compute_peak_airtime_us(starts_us, ends_us, window_us) / window_us
            if share > limit:
                shares[node.name] = share
    return {
        "limit": limit,
        "window_s": window_us / SECOND_US,
        "exceeding_nodes": dict(sorted(shares.items(), key=lambda item: -item[1])),
    }
