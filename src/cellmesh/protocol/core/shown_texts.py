"""Of which text cells this disk has shown a version.

A guess is a version of which the owner cannot exclude a later one, after a lost disk. A disk that
has shown the cell holds a version which is at least as new as any that this node has shown. Any
other disk may have replaced one that showed the later version, so it withholds a guess. So does one
whose shown version has lost against the guess by less than the error of a stamp.
"""

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.records import CLIENT_KINDS, LOSS, ROW_KINDS, SECOND_MS, Cell
from cellmesh.protocol.core.store import RecordStore

SHOWN_KEY_PREFIX = "shown-texts/"


def find_covering_loss(store: RecordStore, cell: Cell) -> Cell | None:
    """Return the owner's loss cell if `cell` is a text up to its second, and so may be a guess."""
    loss = store.cells[LOSS][cell.owner]
    is_text = cell.kind in CLIENT_KINDS and cell.kind not in ROW_KINDS
    return loss if loss and is_text and 0 <= cell.stamp < loss.stamp + SECOND_MS else None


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
        if cell.kind not in ROW_KINDS:
            self._set_mask(cell.owner, self.get_mask(cell.owner) | 1 << cell.kind)

    def remove_cell(self, cell: Cell) -> None:
        self._set_mask(cell.owner, self.get_mask(cell.owner) & ~(1 << cell.kind))

    def _set_mask(self, address: int, mask: int) -> None:
        """A bit is cleared in the sync of a cell. Without a set one, a boot only withholds more."""
        if mask != self.get_mask(address):
            self._masks[address] = mask
            self._context.defer_record(f"{SHOWN_KEY_PREFIX}{address}", mask)
