"""Which nodes had a walk-in's identity, without which its direct messages cannot be read."""

from collections import defaultdict

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import NEVER_US, IntervalSet
from cellmesh.analysis.truth.disks import DiskLineage
from cellmesh.analysis.truth.messages import Message


class Identities:
    def __init__(self, history: History, disks: DiskLineage) -> None:
        # By walk-in, then by (node, end of that disk): the start of the interval.
        starts_us: defaultdict[int, dict[tuple[int, int], int]] = defaultdict(dict)
        for event in history.iterate_events(EventType.OWNER_IDENTIFIED):
            end_us = disks.find_next_loss_us(event.node, event.time_us + 1)
            starts_us[event.owner].setdefault((event.node, end_us), event.time_us)
        self._holders = {
            owner: IntervalSet.from_rows(
                [(owner, 0, NEVER_US)]
                + [
                    (node, start_us, end_us)
                    for (node, end_us), start_us in starts_us[owner].items()
                ]
            )
            for owner, node in enumerate(history.scenario.nodes)
            if not node.on_roster and history.has_client_reads
        }

    def find_holders(self, message: Message) -> IntervalSet | None:
        """Return when each node had the identity, or None if `message` is readable without one."""
        return self._holders.get(message.sender) if message.is_direct else None

    def list_other_holders(self, owner: int, time_us: int) -> list[int] | None:
        """Return the other nodes that had listed `owner` by `time_us`, or None if all know it."""
        if (holders := self._holders.get(owner)) is None:
            return None
        return sorted(set(holders.keys[holders.starts_us <= time_us].tolist()) - {owner})
