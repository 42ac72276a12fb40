"""Whether another owner's shutdown notice is in force.

A notice ends with its owner's next boot. That boot writes a cell with a later stamp, if need be an
`END` without a value. A reader that has only evidence of that boot stores the fact itself, so that
no restart of the reader puts the notice in force again.
"""

from collections.abc import Iterable, Iterator
from itertools import product

from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, NodeContext
from cellmesh.protocol.core.clock import MILLISECOND_US, MeshClock
from cellmesh.protocol.core.records import (
    END,
    ROW_KINDS,
    SECOND_MS,
    TEXT_HASH_BITS,
    TEXT_KINDS,
    Cell,
    compute_fingerprint,
    compute_text_hash,
    has_dated_cells,
)
from cellmesh.protocol.core.rows import TICK_MS
from cellmesh.protocol.core.store import RecordStore

END_AGE_ERROR_US = 5 * SECOND_US  # Ages are rounded.
END_MARGIN_US = 30 * SECOND_US + END_AGE_ERROR_US  # A node stops within 30 s of its end.
CANCELLED_KEY_PREFIX = "cancelled-ends/"


def find_last_end(store: RecordStore, address: int) -> Cell | None:
    """Return the owner's shutdown notice, unless a held cell is from a later boot."""
    end = store.cells[END][address]
    if end is None or end.value is None:
        return None
    cells = (store.cells[kind][address] for kind in store.list_client_kinds(address))
    return None if any(cell and cell.stamp > end.stamp for cell in cells) else end


def compute_written_us(last: Cell, end: Cell, ended_us: int) -> int:
    """Return a lower bound of the time of a cell that `end` carries, from that of `end`."""
    if ended_us == DISTANT_PAST_US or not has_dated_cells(end):
        return DISTANT_PAST_US
    return ended_us - (end.stamp + SECOND_MS - last.stamp // TICK_MS * TICK_MS) * MILLISECOND_US


def compute_omission_mask(omitted: Iterable[Cell | None]) -> int:
    """Return what a notice XORs into its text hash, to name the row cells that it omits."""
    cells = tuple(filter(None, omitted))
    return compute_fingerprint(cells) % (1 << TEXT_HASH_BITS) if cells else 0


def find_text_hash(store: RecordStore, end: Cell) -> int:
    """Return the text hash in `end`. It matches no texts if an omitted row cell is not held."""
    hashes = _list_unmasked_hashes(store, end)
    held_hashes = set(_iterate_text_hashes(store.list_text_cells(end.owner)))
    return next((each for each in hashes if each in held_hashes), hashes[0])


def has_last_cells(store: RecordStore, end: Cell) -> bool:
    """Return whether each cell that `end` names is held."""
    hashes = _list_unmasked_hashes(store, end)
    return any(each in hashes for each in _iterate_text_hashes(store.list_text_cells(end.owner)))


def _list_unmasked_hashes(store: RecordStore, end: Cell) -> list[int]:
    """Each row cell that `end` lacks is first taken to be the held one, and then to be absent."""
    kinds = (kind for kind, fields in zip(ROW_KINDS, end.value, strict=False) if fields is None)
    choices = (dict.fromkeys((store.cells[kind][end.owner], None)) for kind in kinds)
    return [end.value[-1] ^ compute_omission_mask(each) for each in product(*choices)]


def _iterate_text_hashes(texts: list[Cell | None]) -> Iterator[int]:
    """Yield the hash of `texts`, and those that an owner with a lost disk has for a part of them.

    It has the places that it wrote since the loss, which are the newest.
    """
    basic_texts, places = texts[: len(TEXT_KINDS)], list(filter(None, texts[len(TEXT_KINDS) :]))
    for min_stamp in (*sorted({each.stamp for each in places}), None):
        kept = [each for each in places if min_stamp is not None and each.stamp >= min_stamp]
        for identity, *others in product(*(dict.fromkeys((each, None)) for each in basic_texts)):
            yield compute_text_hash(identity, *others, *kept)


class Ends:
    def __init__(self, context: NodeContext, clock: MeshClock, store: RecordStore) -> None:
        self._context = context
        self._clock = clock
        self._store = store
        self.received_us: dict[int, int] = {}  # By owner. A notice from the disk precedes the boot.
        self._cancelled_stamps = {
            int(address): stamp
            for address, stamp in context.load_records(CANCELLED_KEY_PREFIX, int)
        }

    def get_end(self, address: int, heard_us: int, is_reported: bool) -> Cell | None:
        """Return the notice in force, given the owner's last evidence and whether it is gone.

        Evidence that may be of a later boot neither starts a report nor withdraws one.
        """
        end = find_last_end(self._store, address)
        if end is None or end.stamp == self._cancelled_stamps.get(address):
            return None
        end_us = self._get_latest_time_us(end) if is_reported else self.get_earliest_time_us(end)
        return end if heard_us <= end_us + END_MARGIN_US else None

    def note_evidence(self, address: int, heard_us: int) -> None:
        """Store the cancellation of the owner's notice if `heard_us` or a message proves a boot.

        A stopping node still sends frames, but accepts no message. Stamps do not tell: it may
        raise those of its pending messages.
        """
        end = find_last_end(self._store, address)
        if end is None or end.stamp == self._cancelled_stamps.get(address):
            return
        end_us, messages = self._get_latest_time_us(end), self._store.rings.get(address, {})
        if heard_us > end_us + END_MARGIN_US or any(
            self._store.get_created_us(each) > end_us + END_AGE_ERROR_US
            for each in messages.values()
        ):
            self._cancelled_stamps[address] = end.stamp
            self._context.store_record(f"{CANCELLED_KEY_PREFIX}{address}", end.stamp)

    def get_earliest_time_us(self, end: Cell) -> int:
        stamp_us = end.stamp * MILLISECOND_US - self._clock.offset_us
        return max(stamp_us, self._store.written_us[END][end.owner])

    def _get_latest_time_us(self, end: Cell) -> int:
        """Without an age, the stamp is no upper bound: the mesh clock may have jumped since."""
        if self._store.written_us[END][end.owner] == DISTANT_PAST_US:
            return max(self.get_earliest_time_us(end), self.received_us.get(end.owner, 0))
        return self.get_earliest_time_us(end)
