"""Which roster changes the administrator made, and which each node's disk had at each time."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.history.reading import Event, History
from cellmesh.analysis.history.schema import REVOCATION_KEY, EventType
from cellmesh.analysis.intervals import NEVER_US, Integers


class ChannelPeriod(NamedTuple):
    start_us: int
    channels: frozenset[str]


class RosterHistory:
    """A change of channels takes effect at its radio when that radio has it."""

    def __init__(self, history: History) -> None:
        self._node_count = history.node_count
        self.requests = list(history.iterate_events(EventType.ROSTER_SIGNED))
        self.revoked_us: dict[int, int] = {}  # By node: when a revocation was first signed.
        for request in sorted(self.requests, key=lambda each: each.time_us):
            if request.key == REVOCATION_KEY:
                self.revoked_us.setdefault(request.owner, request.time_us)
        # By node: each change that it took, with the time at which its disk was next replaced.
        self.changes: defaultdict[int, list[tuple[Event, int]]] = defaultdict(list)
        self._periods: dict[int, list[ChannelPeriod]] = {}  # Of the nodes with an own entry.
        for event in history.iterate_events(
            EventType.ROSTER_CHANGED, EventType.WIPE, EventType.RESTORE
        ):
            node, time_us = event.node, event.time_us
            provisioned = ChannelPeriod(0, frozenset(history.scenario.nodes[node].channels))
            if event.type is EventType.ROSTER_CHANGED:
                self.changes[node].append((event, NEVER_US))
                if event.owner == node and event.key != REVOCATION_KEY:
                    period = ChannelPeriod(time_us, frozenset(event.text.split()))
                    self._periods.setdefault(node, [provisioned]).append(period)
                continue
            self.changes[node] = [(each, min(end, time_us)) for each, end in self.changes[node]]
            if node in self._periods:
                self._periods[node].append(provisioned._replace(start_us=time_us))

    def list_revocation_times_us(self) -> Integers:
        """Return `revoked_us` for every node, with `NEVER_US` for one that is not revoked."""
        return np.array([self.revoked_us.get(node, NEVER_US) for node in range(self._node_count)])

    def has_revocation(self, node: int, subject: int, time_us: int) -> bool:
        return any(
            (change.owner, change.key) == (subject, REVOCATION_KEY)
            and change.time_us <= time_us < end_us
            for change, end_us in self.changes.get(node, ())
        )

    def list_reassigned_nodes(self) -> list[int]:
        return sorted(self._periods)

    def find_leave_us(self, node: int, channel: str, start_us: int) -> int:
        """Return the first time from `start_us` at which `node` is off `channel`, or `NEVER_US`."""
        times_us = (max(start_us, period.start_us) for period in self._periods.get(node, ()))
        return next(
            (
                each
                for each in times_us
                if False in self.list_memberships(node, channel, each, each)
            ),
            NEVER_US,
        )

    def list_memberships(self, node: int, channel: str, start_us: int, end_us: int) -> set[bool]:
        """Return whether `node` was on `channel`, for all times from `start_us` to `end_us`.

        The result is empty for a direct message, and for a node with its provisioned channels.
        """
        periods = self._periods.get(node, []) if channel.startswith("#") else []
        ends_us = [*(period.start_us for period in periods[1:]), NEVER_US]
        return {
            channel in period.channels
            for period, period_end_us in zip(periods, ends_us, strict=False)
            if period.start_us <= end_us and start_us <= period_end_us
        }
