"""When pairs of nodes had been in different partition groups for a long time."""

import numpy as np

from cellmesh.analysis.intervals import Integers, IntervalSet
from cellmesh.analysis.truth.components import Labels


class Separations:
    """A pair is separated once it has been in different groups for `min_duration_us` unbroken.

    A node that changes groups can still carry recent evidence across: the reader itself, if it
    returns to a group that the owner has left since. Such a separation is bridged until the
    newest evidence that could have reached the reader is `min_duration_us` old.
    """

    def __init__(self, groups: Labels, boundaries_us: Integers, min_duration_us: int) -> None:
        """`groups[node, i]` holds from `boundaries_us[i]` to `boundaries_us[i + 1]`."""
        self._groups = groups
        self._boundaries_us = boundaries_us
        self._min_duration_us = min_duration_us
        node_count = len(groups)
        together_us = np.zeros((node_count, node_count), np.int64)  # By [reader, owner].
        evidence_us = together_us.copy()
        bridges = []
        for labels, start_us, end_us in zip(
            groups.T, boundaries_us, boundaries_us[1:], strict=False
        ):
            for label in np.unique(labels):
                evidence_us[labels == label] = evidence_us[labels == label].max(axis=0)
            is_together = labels[:, None] == labels
            together_us[is_together] = evidence_us[is_together] = end_us
            pairs = np.nonzero(
                (evidence_us > together_us) & (together_us < end_us - min_duration_us)
            )
            starts_us = np.maximum(together_us[pairs] + min_duration_us, start_us)
            ends_us = np.minimum(evidence_us[pairs] + min_duration_us, end_us)
            bridges.append(np.stack([*pairs, starts_us, ends_us])[:, starts_us < ends_us])
        rows = np.concatenate(bridges, axis=1)
        self._bridges = rows[:, np.lexsort(rows[::-1])]

    def compute_intervals(self, reader: int) -> tuple[IntervalSet, IntervalSet]:
        """Return the reader's unbridged and bridged separations, with the owner as the key."""
        apart = IntervalSet.from_mask(self._groups != self._groups[reader], self._boundaries_us)
        separated = apart.replace_bounds(apart.starts_us + self._min_duration_us, apart.ends_us)
        rows = slice(*self._bridges[0].searchsorted([reader, reader + 1]))
        unbridged = separated.remove_subset(IntervalSet(*self._bridges[1:, rows]))
        return unbridged, separated.remove_subset(unbridged)
