"""Whether this disk knows the latest version of a text cell that this node has ever shown.

A guess is a version of which the owner cannot exclude a later one, after a lost disk. A disk that
has shown the cell, or that was in the mesh before the guess was written, holds any later version
that this node has shown. Any other disk may have replaced one that showed it, so it withholds the
guess. So does one whose shown version has lost against the guess by a stamp that proves no order.
"""

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.overwrites import has_full_receipt_ring
from cellmesh.protocol.core.records import CLIENT_KINDS, LOSS, ROW_KINDS, SECOND_MS, Cell
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.core.write_times import WRITE_TIME_TOLERANCE_MS

SHOWN_KEY_PREFIX = "shown-texts/"
FIRST_STAMP_KEY = "first-contact"
NO_CONTACT_STAMP = 1 << 62


def find_covering_loss(store: RecordStore, cell: Cell) -> Cell | None:
    """Return the owner's loss cell if `cell` is a text up to its second, and so may be a guess."""
    loss = store.cells[LOSS][cell.owner]
    is_text = cell.kind in CLIENT_KINDS and cell.kind not in ROW_KINDS
    return loss if loss and is_text and 0 <= cell.stamp < loss.stamp + SECOND_MS else None


def may_be_misordered(store: RecordStore, held: Cell, higher: Cell) -> bool:
    """Return whether `held` may be the later write of the two.

    A later boot dates a provisional write early, at the last millisecond of a second. An undated
    one is raised by a millisecond over its own successor, once its receipt has been evicted.
    """
    lead_ms = higher.stamp - held.stamp
    if held.stamp % SECOND_MS == SECOND_MS - 1 and lead_ms <= WRITE_TIME_TOLERANCE_MS:
        return True
    return lead_ms == 1 and has_full_receipt_ring(store, held.owner, held.kind)


class ShownTexts:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # By owner, a bit for each kind: those that are shown, and those that are unordered since.
        self._masks = {
            int(address): masks
            for address, masks in context.load_records(SHOWN_KEY_PREFIX, tuple[int, int])
        }
        self._first_stamp = context.load_record(FIRST_STAMP_KEY, 0)  # Of this disk's first contact.
        if context.load_record(RESTORED_KEY, False) or not context.load_records(""):
            for address in list(self._masks):
                self._set_masks(address, 0, 0)
            self._first_stamp = NO_CONTACT_STAMP
            context.store_record(FIRST_STAMP_KEY, NO_CONTACT_STAMP)
        self._is_first_boot = self._first_stamp == NO_CONTACT_STAMP

    def note_contact(self, stamp: int) -> None:
        """Take the time of a boot's first contact, and of the first after each clock jump."""
        if self._is_first_boot:
            self._first_stamp = stamp
            self._context.defer_record(FIRST_STAMP_KEY, stamp)

    def may_show_guess(self, guess: Cell) -> bool:
        is_shown, is_unordered = (x >> guess.kind & 1 for x in self._masks.get(guess.owner, (0, 0)))
        return not is_unordered and (is_shown or self._first_stamp <= guess.stamp)

    def note_shown_cell(self, cell: Cell) -> None:
        if cell.kind not in ROW_KINDS:
            (shown, unordered), bit = self._masks.get(cell.owner, (0, 0)), 1 << cell.kind
            self._set_masks(cell.owner, shown | bit, unordered & ~bit)

    def note_unordered_cell(self, cell: Cell) -> None:
        shown, unordered = self._masks.get(cell.owner, (0, 0))
        self._set_masks(cell.owner, shown, unordered | 1 << cell.kind)

    def _set_masks(self, address: int, *masks: int) -> None:
        """A change that withholds more joins the sync of its cause, and the others may be lost."""
        if masks != self._masks.get(address):
            self._masks[address] = masks
            self._context.defer_record(f"{SHOWN_KEY_PREFIX}{address}", masks)
