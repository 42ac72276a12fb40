"""The places that lose their cell to another place of their owner.

An owner that has lost a disk may write a new place into a cell that only seems free. A reader
cannot tell that from a deletion which it has missed, so it keeps the replaced version to itself. It
publishes that, as a cell of `DISPLACED_KINDS`, once the owner's loss cell covers it, or at once if
another place has replaced it after the owner's reboot. The owner then moves it to a free cell, if
its present disk has replaced it and has never held it.
"""

from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.records import DISPLACED_KINDS, LOSS, Cell, freeze_value, is_newer_cell
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.places import DELETED_PLACE, have_same_id
from cellmesh.protocol.values import PLACE_KINDS

DISPLACED_KEY_PREFIX = "displaced-places/"


def is_other_place(old_value: str, new_value: str) -> bool:
    """Return whether `new_value` is neither an edit nor the deletion of `old_value`."""
    return new_value != DELETED_PLACE and not have_same_id(old_value, new_value)


class DisplacedPlaces:
    def __init__(self, context: NodeContext, store: RecordStore) -> None:
        self._context = context
        self._store = store
        self._cells: dict[int, dict[int, Cell]] = {}  # By owner and kind.
        for _, fields in context.load_records(DISPLACED_KEY_PREFIX):
            cell = Cell(*freeze_value(fields))
            self._cells.setdefault(cell.owner, {})[cell.kind] = cell

    def note_replacement(self, old: Cell, new: Cell, has_rebooted: bool) -> None:
        """Take two successive held versions of another owner's place cell.

        A deletion may follow a place that this node never got. It leaves a kept place alone.
        `has_rebooted` is whether the owner may have booted since it wrote `old`. If that is the
        only record of its lost disk, it writes no loss cell.
        """
        kind = DISPLACED_KINDS[PLACE_KINDS.index(old.kind)]
        kept = self._cells.get(old.owner, {}).get(kind)
        is_deletion = new.value == DELETED_PLACE != old.value
        is_free = kept is None or kept.value[0] == DELETED_PLACE
        if is_other_place(old.value, new.value) or (is_deletion and is_free):
            cell = Cell(old.owner, kind, old.stamp, (old.value, new.stamp))
            self._cells.setdefault(cell.owner, {})[kind] = cell
            self._context.store_record(f"{DISPLACED_KEY_PREFIX}{cell.owner}/{kind}", cell)
            if has_rebooted and DELETED_PLACE not in (old.value, new.value):
                self._publish_cell(cell)
            self.publish_cells(cell.owner)

    def publish_cells(self, owner: int) -> None:
        """Publish each place that the owner may lack, and whatever outdates a published one."""
        store, loss = self._store, self._store.cells[LOSS][owner]
        for cell in self._cells.get(owner, {}).values():
            held = store.cells[cell.kind][owner]
            may_be_lost = cell.value[0] != DELETED_PLACE and loss and cell.stamp <= loss.stamp
            if held or may_be_lost:
                self._publish_cell(cell)

    def _publish_cell(self, cell: Cell) -> None:
        if is_newer_cell(cell, self._store.cells[cell.kind][cell.owner]):
            self._store.set_cell(cell, DISTANT_PAST_US)
            self._store.store_cell(cell)
