"""The next hop to each owner: the neighbour that last brought newer evidence of it."""

import numpy as np

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.recipients import map_recipient_names
from cellmesh.protocol.core.records import Message, Receipt, Record
from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member

UNKNOWN_HOP = -1


class Directions:
    def __init__(self, context: NodeContext, state: NodeState) -> None:
        self._context = context
        self._state = state
        self._heard_us = np.array(state.presence.heard_us)
        self._next_hops = np.full(MAX_NODE_COUNT, UNKNOWN_HOP)
        self._members: list[Member] = []
        self._readers: dict[int, list[int]] = {}  # By recipient code.

    def note_frame(self, sender: int) -> None:
        """Call this once the evidence of the frame is merged."""
        heard_us = np.array(self._state.presence.heard_us)
        self._next_hops[heard_us > self._heard_us] = sender
        self._heard_us = heard_us

    def update_readers(self) -> None:
        if (members := self._state.directory.list_members()) != self._members:
            self._members, self._readers = members, {}
            for member in members:
                for recipient in map_recipient_names(self._context.network, member):
                    self._readers.setdefault(recipient, []).append(member.address)

    def list_next_hops(self, record: Record) -> set[int]:
        """Return those to the readers of `record`. A cell is for all, so it has `UNKNOWN_HOP`."""
        if isinstance(record, Message) and record.recipient in self._readers:
            readers = [each for each in self._readers[record.recipient] if each != record.owner]
        elif isinstance(record, Receipt) and record.recipient != record.owner:
            readers = [record.owner]
        else:
            return {UNKNOWN_HOP}
        others = [each for each in readers if each != self._context.address]
        return set(self._next_hops[others].tolist())
