"""Of which text cells this disk has shown a version.

A guess is a version that its owner has adopted after a lost disk, so a later one may exist. A disk
that has shown the cell holds a version which is at least as new as any that this node has shown.
Any other disk may have replaced one that showed the later version, so it withholds a guess.
"""

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.records import ROW_KINDS, Cell

SHOWN_KEY_PREFIX = "shown-texts/"


class ShownTexts:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._masks: dict[int, int] = {}  # By owner, a bit for each kind.
        is_restored = context.load_record(RESTORED_KEY, False)
        for address, mask in context.load_records(SHOWN_KEY_PREFIX, int):
            if is_restored:
                context.store_record(SHOWN_KEY_PREFIX + address, None)
            else:
                self._masks[int(address)] = mask

    def get_mask(self, address: int) -> int:
        return self._masks.get(address, 0)

    def add_cell(self, cell: Cell) -> None:
        """The record is deferred: without it the next boot only withholds more."""
        if cell.kind not in ROW_KINDS and not (mask := self.get_mask(cell.owner)) >> cell.kind & 1:
            self._masks[cell.owner] = mask = mask | 1 << cell.kind
            self._context.defer_record(f"{SHOWN_KEY_PREFIX}{cell.owner}", mask)
