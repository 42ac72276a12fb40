"""The connected components of the true link graph while nodes move.

A full link matrix for every step would dominate the checker's time. A few strong links of each
node that hold through a window join most nodes, and only the pairs that those leave apart are
evaluated at every step. The result does not depend on which links are tried first.
"""

import numpy as np
from numpy.typing import NDArray

from cellmesh.analysis.intervals import SECOND_US, Booleans, Floats, Integers
from cellmesh.channel.propagation import Propagation, convert_from_db
from cellmesh.scenario.model import Scenario

LINK_STEP_US = SECOND_US  # Links are evaluated at multiples of this, and hold until the next.
INACTIVE = -1  # The label of a node that is stopped or paused.

CANDIDATE_COUNT_PER_NODE = 4
STRONG_MARGIN_DB = 15  # Above sensitivity. Such a link usually survives a new shadowing draw.
MIN_WINDOW_STEP_COUNT = 20
WINDOW_NODE_STEP_COUNT = 20_000  # A small mesh gets long windows, which saves call overhead.
WINDOWS_PER_CANDIDATE_CHOICE = 4
MAX_BLOCK_LINK_COUNT = 100_000  # Bounds the temporaries of one evaluation.

Labels = NDArray[np.int16]


def label_components(vertex_count: int, firsts: Integers, seconds: Integers) -> Integers:
    """Return the lowest vertex of each vertex's component, by hooking and pointer jumping."""
    labels = np.arange(vertex_count)
    while len(firsts):
        np.minimum.at(labels, np.maximum(firsts, seconds), np.minimum(firsts, seconds))
        while ((parents := labels[labels]) != labels).any():
            labels = parents
        firsts, seconds = labels[firsts], labels[seconds]
        is_open = firsts != seconds
        firsts, seconds = firsts[is_open], seconds[is_open]
    return labels


class ComponentTracker:
    """Takes consecutive periods, in each of which only the nodes' positions change."""

    def __init__(self, scenario: Scenario, propagation: Propagation) -> None:
        self._propagation = propagation
        self._node_count = len(scenario.nodes)
        self._strong_power_mw = convert_from_db(
            scenario.settings.radio.sensitivity_dbm + STRONG_MARGIN_DB
        )
        self._window_step_count = max(
            MIN_WINDOW_STEP_COUNT, WINDOW_NODE_STEP_COUNT // self._node_count
        )
        self._candidates = np.empty((2, 0), np.int64)
        self._next_choice_step = 0
        self._rng = np.random.default_rng(0)
        self.times_us: list[int] = []
        self.label_rows: list[Labels] = []  # Each holds from its time until the next.

    def add_period(self, start_us: int, end_us: int, groups: Labels, blocked: Booleans) -> None:
        """`groups` gives each node's partition, or `INACTIVE`. `blocked` is symmetric."""
        end_step = (end_us - 1) // LINK_STEP_US + 1
        for first_step in range(start_us // LINK_STEP_US, end_step, self._window_step_count):
            if first_step >= self._next_choice_step:
                self._choose_candidates(first_step)
            steps = range(first_step, min(first_step + self._window_step_count, end_step))
            changes, label_rows = self._label_window(steps, groups, blocked)
            for change, labels in zip(changes.tolist(), label_rows, strict=True):
                if not self.label_rows or (labels != self.label_rows[-1]).any():
                    self.times_us.append(max(start_us, steps[change] * LINK_STEP_US))
                    self.label_rows.append(labels.copy())

    def _choose_candidates(self, step: int) -> None:
        """Choose at random among each node's strong links, so that they span distant clusters."""
        power_mw = self._propagation.compute_mean_power_mw(step * LINK_STEP_US)
        scores = np.minimum(np.minimum(power_mw, power_mw.T), self._strong_power_mw)
        scores *= 1 + self._rng.random(scores.shape, np.float32)
        count = min(CANDIDATE_COUNT_PER_NODE, self._node_count - 1)
        seconds = np.argpartition(-scores, count, axis=1)[:, :count]
        self._candidates = np.stack([np.arange(self._node_count).repeat(count), seconds.ravel()])
        self._next_choice_step = step + WINDOWS_PER_CANDIDATE_CHOICE * self._window_step_count

    def _label_window(
        self, steps: range, groups: Labels, blocked: Booleans
    ) -> tuple[Integers, Labels]:
        """Return the indexes into `steps` at which labels may change, and the labels from each."""
        node_count = self._node_count
        positions_m = self._propagation.locate_nodes([s * LINK_STEP_US for s in steps])
        pairs, links = self._evaluate_pairs(positions_m, self._candidates, groups, blocked)
        clusters = label_components(node_count, *pairs[:, links.all(axis=0)])
        # Every pair of distinct clusters has a member outside the largest cluster.
        largest = np.bincount(clusters).argmax()
        outsiders = np.flatnonzero((clusters != largest) & (groups != INACTIVE))
        rows, seconds = np.nonzero(
            ((clusters[outsiders, None] < clusters) | (clusters == largest))
            & (groups[outsiders, None] == groups)
        )
        pairs, links = self._evaluate_pairs(
            positions_m, np.stack([outsiders[rows], seconds]), groups, blocked
        )
        changes = np.flatnonzero(np.append(True, (links[1:] != links[:-1]).any(axis=1)))
        # One graph holds a copy of the clusters for each change.
        copies, pair_indexes = np.nonzero(links[changes])
        edges = clusters[pairs[:, pair_indexes]] + copies * node_count
        vertex_labels = label_components(len(changes) * node_count, *edges)
        labels = (vertex_labels.reshape(-1, node_count)[:, clusters] % node_count).astype(np.int16)
        labels[:, groups == INACTIVE] = INACTIVE
        return changes, labels

    def _evaluate_pairs(
        self, positions_m: Floats, pairs: Integers, groups: Labels, blocked: Booleans
    ) -> tuple[Integers, Booleans]:
        """Return the pairs that are linked at some step, and their links by [step, pair]."""
        firsts, seconds = pairs
        is_allowed = (groups[firsts] == groups[seconds]) & (groups[firsts] != INACTIVE)
        pairs = pairs[:, is_allowed & ~blocked[firsts, seconds]]
        step_count = positions_m.shape[1]
        links = np.empty((step_count, pairs.shape[1]), bool)
        block_size = max(1, MAX_BLOCK_LINK_COUNT // step_count)
        for start in range(0, pairs.shape[1], block_size):
            block = slice(start, start + block_size)
            links[:, block] = self._propagation.compute_pair_links(positions_m, *pairs[:, block])
        is_linked = links.any(axis=0)
        return pairs[:, is_linked], links[:, is_linked]
