"""When a walk-in's message or cell is acknowledged.

No node can show it without the walk-in's identity, and the nodes that have acknowledged the
identity may be off or out of range. So one boot of one node must be known to hold both.
"""

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.records import (
    CLIENT_KINDS,
    Cell,
    Key,
    Message,
    Record,
    is_row_cell,
    is_urgent,
)

Holder = tuple[int, int] | None  # An address, and the id of that node's boot.


def needs_identity(record: Record) -> bool:
    """Return whether `record` is a client's write."""
    return record.kind in CLIENT_KINDS if isinstance(record, Cell) else isinstance(record, Message)


class IdentityHolders:
    """A holder that has echoed nothing for `timeout_us` is taken to be out of range."""

    def __init__(self, timeout_us: int) -> None:
        self._timeout_us = timeout_us
        self._echoed_us = DISTANT_PAST_US
        self._holders: set[Holder] = set()
        # With their holders, which may lack the identity. The identity is sent instead of them.
        self._waiting: dict[Key, tuple[Record, set[Holder]]] = {}

    def note_boot(self, address: int, boot_id: int) -> None:
        """An earlier boot of that node echoes nothing more."""
        if any(each and each[0] == address and each[1] != boot_id for each in self._holders):
            self._echoed_us = DISTANT_PAST_US

    def note_echo(self, holder: Holder, now_us: int) -> None:
        if holder in self._holders:
            self._echoed_us = now_us

    def note_record_holder(self, record: Record, holder: Holder, now_us: int) -> bool:
        """Return whether `holder` can show `record`."""
        waiting = self._waiting.pop(record.key, None)
        if holder in self._holders:
            return True
        if is_row_cell(record) and now_us < self._echoed_us + self._timeout_us:
            return False  # Reports repeat it, and a holder in range will echo one.
        holders = waiting[1] if waiting and waiting[0] == record else set()
        self._waiting[record.key] = record, holders | {holder}
        return False

    def note_identity_holder(self, holder: Holder) -> list[Record]:
        """Return the waiting records that `holder` can show. The others are sent again."""
        self._holders.add(holder)
        waiting, self._waiting = self._waiting, {}
        return [record for record, holders in waiting.values() if holder in holders]

    def has_waiting_call(self) -> bool:
        return any(is_urgent(record) for record, _ in self._waiting.values())

    def filter_pending_records(self, pending: list[Record], identity: Record) -> list[Record]:
        """Return what to send of `pending`, and forget the waiting records that have left it."""
        self._waiting = {key: each for key, each in self._waiting.items() if each[0] in pending}
        records = [each for each in pending if each.key not in self._waiting]
        return [identity, *records] if self._waiting else records
