"""Changes that subscribers have yet to be sent, coalesced so that memory stays bounded."""

import asyncio
from collections.abc import Collection

from cellmesh.client.model import (
    MAX_SENT_MESSAGE_COUNT,
    PLACE_CELL_NAMES,
    CellWrite,
    SentMessage,
    Topic,
)
from cellmesh.protocol.values import CellCopy


def _get_topic(write: CellWrite | SentMessage) -> Topic:
    is_place = isinstance(write, CellWrite) and write.cell in PLACE_CELL_NAMES
    return "place_writes" if is_place else "writes"


class Subscriber:
    def __init__(self, topics: Collection[Topic], inbox_index: int) -> None:
        self.topics = topics
        self.inbox_index = inbox_index  # Of the next entry to send.
        self.changed_owners: set[int] = set()
        self.changed_cells: dict[str, CellWrite] = {}
        self.replaced_cells: dict[tuple[str, str], CellWrite] = {}  # By cell and state.
        self.changed_messages: dict[str, SentMessage] = {}
        self.final_copies: dict[int, Collection[CellCopy]] = {}  # Unsent, of gone owners.
        self.late_copies: dict[int, dict[int, CellCopy]] = {}  # By gone owner and kind.
        self.has_changes = asyncio.Event()

    def notify_owners(self, addresses: Collection[int]) -> None:
        if addresses and "nodes" in self.topics:
            self.changed_owners.update(addresses)
            self.has_changes.set()

    def notify_gone_owner(self, address: int, final_copies: Collection[CellCopy]) -> None:
        self.late_copies.pop(address, None)  # They arrived before the report.
        if final_copies and address in self.changed_owners:
            self.final_copies[address] = final_copies
        self.notify_owners([address])

    def notify_late_copies(self, copies: Collection[CellCopy]) -> None:
        for copy in copies if "nodes" in self.topics else ():
            self.late_copies.setdefault(copy.owner, {})[copy.kind] = copy
            self.notify_owners([copy.owner])

    def notify_inbox(self) -> None:
        if "inbox" in self.topics:
            self.has_changes.set()

    def notify_write(self, write: CellWrite | SentMessage) -> None:
        if _get_topic(write) not in self.topics:
            return
        if isinstance(write, CellWrite):
            self.changed_cells[write.cell] = write
        else:
            self.changed_messages[write.message_id] = write
            if len(self.changed_messages) > MAX_SENT_MESSAGE_COUNT:
                del self.changed_messages[next(iter(self.changed_messages))]
        self.has_changes.set()

    def notify_replaced_write(self, write: CellWrite) -> None:
        """Report an earlier version of a cell, without displacing an unsent newer one."""
        if _get_topic(write) in self.topics:
            self.replaced_cells.pop((write.cell, write.state), None)  # Keeps the order of changes.
            self.replaced_cells[write.cell, write.state] = write
            self.has_changes.set()

    def take_changes(self) -> tuple[list[int], list[CellWrite | SentMessage]]:
        """Return the changed owners and writes."""
        addresses = sorted(self.changed_owners)
        writes: list[CellWrite | SentMessage] = [
            *self.replaced_cells.values(),
            *self.changed_cells.values(),
            *self.changed_messages.values(),
        ]
        self.changed_owners, self.changed_cells, self.changed_messages = set(), {}, {}
        self.replaced_cells = {}
        self.has_changes.clear()
        return addresses, writes
