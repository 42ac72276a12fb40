"""Which nodes were connected, settled or partitioned at each time."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from cellmesh.analysis.history.reading import Action, History
from cellmesh.analysis.intervals import SECOND_US, Integers, IntervalSet
from cellmesh.analysis.truth.components import INACTIVE, ComponentTracker, Labels
from cellmesh.analysis.truth.lifecycle import Lifecycle
from cellmesh.channel.medium import MAIN_GROUP
from cellmesh.channel.propagation import Propagation

SETTLED_CONNECTION_US = 120 * SECOND_US
SETTLED_UPTIME_US = 300 * SECOND_US
_TOPOLOGY_ACTIONS = ("partition", "heal", "block_link", "unblock_link")


@dataclass(frozen=True, slots=True)
class PairIntervals:
    """The relation of one node to each other node, which is the key."""

    connected: IntervalSet
    established: IntervalSet  # Connected, and both running for 300 s.
    settled: IntervalSet


class Connectivity:
    """`labels[node, i]` names the node's component from `boundaries_us[i]` to the next boundary.

    `groups` and `group_boundaries_us` name its partition group in the same way.
    """

    def __init__(
        self,
        history: History,
        lifecycle: Lifecycle,
        propagation: Propagation,
        revoked_us: dict[int, int],
    ) -> None:
        """A node is connected to no other from its time in `revoked_us` on."""
        self._running = lifecycle.running
        node_count, active = history.node_count, lifecycle.active
        actions_by_time: defaultdict[int, list[Action]] = defaultdict(list)
        for action in history.actions:
            if action.action in _TOPOLOGY_ACTIONS and action.time_us < history.end_us:
                actions_by_time[action.time_us].append(action)
        times_us = sorted(
            {0, history.end_us, *actions_by_time, *revoked_us.values()}
            | {*active.starts_us.tolist(), *active.ends_us.tolist()}
        )
        tracker = ComponentTracker(history.scenario, propagation)
        nodes = np.arange(node_count)
        groups = np.full(node_count, MAIN_GROUP, np.int16)
        is_link_blocked = np.zeros((node_count, node_count), bool)
        is_pair_blocked = is_link_blocked
        groups_by_time = {0: groups.copy()}
        for index, start_us in enumerate(times_us[:-1]):
            for action in actions_by_time.get(start_us, ()):
                if action.action == "partition":
                    groups[action.nodes] = np.setdiff1d(np.arange(1, node_count + 2), groups)[0]
                elif action.action == "heal":
                    groups[action.nodes or nodes] = MAIN_GROUP
                else:
                    is_link_blocked[tuple(action.nodes)] = action.action == "block_link"
                    is_pair_blocked = is_link_blocked | is_link_blocked.T
                groups_by_time[start_us] = groups.copy()
            active_groups = groups.copy()
            active_groups[active.find_ends(nodes, start_us) < 0] = INACTIVE
            active_groups[[node for node in revoked_us if revoked_us[node] <= start_us]] = INACTIVE
            tracker.add_period(start_us, times_us[index + 1], active_groups, is_pair_blocked)
        self.boundaries_us: Integers = np.array([*tracker.times_us, history.end_us])
        self.labels: Labels = np.stack(tracker.label_rows, axis=1)
        self.group_boundaries_us = np.array([*groups_by_time, history.end_us])
        self.groups = np.stack(list(groups_by_time.values()), axis=1)

    def get_labels(self, time_us: int) -> Labels:
        return self.labels[:, self.boundaries_us[:-1].searchsorted(time_us, "right") - 1]

    def compute_pair_intervals(self, node: int) -> PairIntervals:
        own_labels = self.labels[node]
        is_connected = self.labels == np.where(own_labels == INACTIVE, INACTIVE - 1, own_labels)
        is_connected[node] = False
        connected = IntervalSet.from_mask(is_connected, self.boundaries_us)
        starts_us, ends_us = connected.starts_us, connected.ends_us
        established_us = SETTLED_UPTIME_US + np.maximum(
            self._running.find_starts(connected.keys, starts_us),
            self._running.find_starts(node, starts_us),
        )
        return PairIntervals(
            connected,
            connected.replace_bounds(np.maximum(starts_us, established_us), ends_us),
            connected.replace_bounds(
                np.maximum(starts_us + SETTLED_CONNECTION_US, established_us), ends_us
            ),
        )

    def compute_holder_connections(
        self, holdings: IntervalSet, readers: Integers, start_us: int, end_us: int
    ) -> IntervalSet:
        """Return when each of the sorted `readers` was connected to another node in `holdings`."""
        times_us = np.concatenate([self.boundaries_us, holdings.starts_us, holdings.ends_us])
        boundaries_us = np.unique(np.append(times_us.clip(start_us, end_us), [start_us, end_us]))
        times_us = boundaries_us[:-1]
        columns = self.boundaries_us[:-1].searchsorted(times_us, "right") - 1
        is_holding = (holdings.starts_us[:, None] <= times_us) & (
            times_us < holdings.ends_us[:, None]
        )
        # Each (time, label) has a bin; `INACTIVE` falls into the first of its time.
        bin_count = len(self.labels) + 1
        offsets = np.arange(len(times_us)) * bin_count - INACTIVE
        holder_bins = (self.labels[holdings.keys][:, columns] + offsets)[is_holding]
        holder_counts = np.bincount(holder_bins, minlength=len(times_us) * bin_count)
        holder_counts[::bin_count] = 0
        reachable_counts = holder_counts[self.labels[readers][:, columns] + offsets]
        for row in np.flatnonzero(np.isin(holdings.keys, readers)):
            reachable_counts[readers.searchsorted(holdings.keys[row])] -= is_holding[row]
        intervals = IntervalSet.from_mask(reachable_counts > 0, boundaries_us)
        return IntervalSet(readers[intervals.keys], intervals.starts_us, intervals.ends_us)
