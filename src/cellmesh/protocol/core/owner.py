"""This node's own cells. Their stamps follow the order of the writes, across lost disks too.

The node cannot tell an old disk from a current one. So a value of this boot outranks any other
of its own that it hears, and a value from its disk yields to a higher stamp. If nothing dates that
value, it outranks each version from before this boot, unless it is known to be overwritten. A text
cell also outranks a version with an earlier write time: see `write_times.py`.

Invariant: a guess is not readable here until a client writes that cell. That is a value which the
node has adopted, since a later one may be at a holder that is away; one that it has kept over
another version without a date; and one that it knows to be overwritten.
"""

from collections.abc import Callable
from typing import Any

import msgspec

from cellmesh.protocol.calls import unpack_call
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.core.call_log import is_ended_by, is_known_ended
from cellmesh.protocol.core.call_receipts import list_last_end_receipts
from cellmesh.protocol.core.clock import MILLISECOND_US, WALL_MARGIN_US, MeshClock
from cellmesh.protocol.core.displaced_places import is_other_place
from cellmesh.protocol.core.ends import compute_omission_mask
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.overwrites import (
    DISK_TAG_COUNT,
    ProvisionalWrite,
    add_disk_tag,
    create_overwrite_receipt,
    has_full_receipt_ring,
    is_overwritten,
    may_be_overwritten,
)
from cellmesh.protocol.core.records import (
    CLIENT_KINDS,
    DISPLACED_KINDS,
    EMERGENCY,
    END,
    LOSS,
    MEMBER,
    POSITION,
    ROW_KINDS,
    SECOND_MS,
    TELEMETRY,
    Cell,
    Receipt,
    compute_text_hash,
    create_copy,
    freeze_value,
    is_newer_cell,
    is_urgent,
)
from cellmesh.protocol.core.rows import TICK_MS, TICK_US, Form, Row, build_row
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.core.text_hashes import compute_row_hash
from cellmesh.protocol.core.write_times import (
    WRITE_TIME_TOLERANCE_MS,
    create_time_receipt,
    get_write_time_bounds,
    is_earlier_write,
)
from cellmesh.protocol.effects import CellAcknowledged, CellStored
from cellmesh.protocol.places import DELETED_PLACE, have_same_id, unpack_place
from cellmesh.protocol.values import PLACE_KINDS

OWN_KEY_PREFIX = "own/"
UNSET_WALL_US = 0
# A boot's time on the mesh clock can be this far before an earlier write, if all nodes were off.
MAX_CLOCK_PAUSE_US = 120 * SECOND_US
CLIENT_TEXT_KINDS = CLIENT_KINDS - set(ROW_KINDS)
RECEIPT_TIMEOUT_US = 60 * SECOND_US  # Half of the time in which copies must converge.
MAX_SENT_STAMP_COUNT = 32
MAX_ROW_STAMP_LAG_MS = TICK_MS + WRITE_TIME_TOLERANCE_MS  # With correct clocks.
# With older cells, a full row may not fit into a report.
MAX_ROW_AGES_US = {POSITION: 3_600 * SECOND_US, TELEMETRY: 780 * SECOND_US}


class OwnCell(msgspec.Struct, array_like=True):
    stamp: int
    value: Any
    first_stamp: int  # As which the client was told of the write.
    is_pending: bool
    # The wall clock at a write that no contact has followed, or UNSET_WALL_US; otherwise None.
    provisional_wall_us: int | None
    uptime_us: int = 0  # At the write.
    provisional_write: ProvisionalWrite | None = None  # If its successor must publish a receipt.
    max_stamp: int = 0  # If a later boot has dated it: it may follow the versions below this stamp.
    # Of a text cell, if a wall clock dates it or a predecessor. Of a row cell, if its stamp lags.
    write_time_ms: int = 0
    is_adopted: bool = False  # It is from another node, and no client has written it on this disk.
    is_contested: bool = False  # Nothing dates it, and it has displaced a version of another disk.
    # Of a place that this disk has put into its cell: it has seen no other place above this stamp.
    seen_stamp: int | None = None
    source_kind: int | None = None  # Of a moved place that no client has written since.
    disk_tag: int | None = None  # See `overwrites.py`.
    is_restored: bool = False  # Of an emergency: the host has put it back from a backup.
    sent_stamp: int | None = None  # With `seen_stamp`: that place's first stamp on a set clock.
    deleted_value: str | None = None  # The last place that a client has deleted from this cell.
    later_stamps: tuple[int, ...] = ()  # The last ones that have followed `sent_stamp`.
    # If this disk found the cell empty: the first and last stamp of its earlier places there.
    earlier_stamp_range: tuple[int, int] | None = None
    earlier_ids: tuple[int, ...] = ()  # Of those places. A lost disk may have had one of them too.


def _get_unit_ms(kind: int) -> int:
    return TICK_MS if kind in ROW_KINDS else SECOND_MS


def _inherit_place_stamps(own: OwnCell, old: OwnCell | None) -> None:
    if old is None:
        own.seen_stamp = 0
        return
    is_deletion = own.value == DELETED_PLACE != old.value
    own.deleted_value = old.value if is_deletion else old.deleted_value
    if old.seen_stamp is not None and not is_other_place(old.value, own.value):
        own.seen_stamp, own.sent_stamp = old.seen_stamp, old.sent_stamp
        own.later_stamps, own.earlier_stamp_range = old.later_stamps, old.earlier_stamp_range
        own.earlier_ids = old.earlier_ids
    elif old.seen_stamp == 0 and len(old.earlier_ids) < MAX_SENT_STAMP_COUNT:
        own.seen_stamp = 0  # A lost disk's place may still precede all versions of this disk.
        place = unpack_place(old.value or old.deleted_value or DELETED_PLACE)
        own.earlier_ids = (*old.earlier_ids, place.place_id) if place else old.earlier_ids
        first_stamp = old.earlier_stamp_range[0] if old.earlier_stamp_range else old.sent_stamp
        own.earlier_stamp_range = None if first_stamp is None else (first_stamp, old.stamp)
    else:
        own.seen_stamp = old.stamp


def _is_of_earlier_place(own: OwnCell, stamp: int) -> bool:
    stamps = own.earlier_stamp_range
    return stamps is not None and stamps[0] <= stamp <= stamps[1]


def _may_have_sent(own: OwnCell, stamp: int) -> bool:
    """A rolled-back disk has versions on both sides of the lost ones, so no range proves this."""
    if stamp == own.sent_stamp or stamp in own.later_stamps:
        return True
    is_full = len(own.later_stamps) == MAX_SENT_STAMP_COUNT
    return is_full and (own.sent_stamp or 0) < stamp < own.later_stamps[0]


class Owner:
    def __init__(
        self,
        context: NodeContext,
        clock: MeshClock,
        store: RecordStore,
        publish_receipt: Callable[[Receipt], None],
    ) -> None:
        self._context = context
        self._clock = clock
        self._store = store
        self._publish_receipt = publish_receipt
        self._address = context.address
        self._own: dict[int, OwnCell] = {}
        self._boot_writes_us: dict[int, int] = {}  # By kind: the values that this boot wrote.
        self._undated_kinds: set[int] = set()  # The earlier boots' values that nothing dates.
        self._contested_us: dict[int, int] = {}  # By kind: when a higher version was first heard.
        self.copied_cells: dict[int, Cell] = {}  # By kind: held elsewhere, and not yet reported so.
        self._has_contact = False
        self.is_ended = self.has_lost_disk = False
        self._is_restored: bool = context.load_record(RESTORED_KEY, False)
        for kind, own in context.load_records(OWN_KEY_PREFIX, OwnCell):
            own.value = freeze_value(own.value)
            self._own[int(kind)] = own
            store.load_cell(Cell(self._address, int(kind), own.stamp, own.value))
            if int(kind) == EMERGENCY and self._is_restored:
                own.is_restored = True  # The lost disk may have replaced this version.
                context.store_record(f"{OWN_KEY_PREFIX}{kind}", own)

    def get_cell(self, kind: int) -> Cell | None:
        return self._store.cells[kind][self._address]

    def is_pending(self, kind: int) -> bool:
        return kind in self._own and self._own[kind].is_pending

    def is_readable(self, kind: int) -> bool:
        own = self._own[kind]
        is_recovered = own.is_adopted or own.source_kind is not None
        return not (is_recovered or own.is_contested or self._is_overwritten(kind))

    def list_pending_cells(self) -> list[Cell]:
        """Return what no other node is known to hold, except earlier boots' ends."""
        kinds = filter(self.is_pending, self._own)
        cells = filter(None, (self.get_cell(k) for k in kinds if k not in self.copied_cells))
        return [each for each in cells if each.kind != END or self.is_ended or each.value is None]

    def can_keep_version(self, kind: int, now_us: int) -> bool:
        """Return whether a write that changes nothing may return the present version.

        One from the disk may be older than a lost write. An old row cell, or one within a tick, has
        a longer code.
        """
        cell = self.get_cell(kind)
        if cell is None or kind not in self._boot_writes_us:
            return False
        is_recent = now_us < self._boot_writes_us[kind] + MAX_ROW_AGES_US.get(kind, 0)
        is_short = cell.stamp % TICK_MS == 0 and is_recent
        return (
            kind not in ROW_KINDS
            or is_short
            or self._clock.compute_stamp(now_us, TICK_MS) <= cell.stamp
        )

    def write_cell(self, kind: int, value: Any, now_us: int, min_stamp: int = 0) -> Cell:
        old, clock = self._own.get(kind), self._clock
        stamp = clock.compute_stamp(now_us, _get_unit_ms(kind))
        stamp = max(stamp, min_stamp, old.stamp + 1 if old else 0)
        wall_us = UNSET_WALL_US if clock.boot_wall_us is None else clock.boot_wall_us + now_us
        self._boot_writes_us[kind] = now_us
        self._undated_kinds.discard(kind)
        own = OwnCell(stamp, value, stamp, True, None if self._has_contact else wall_us, now_us)
        if kind in CLIENT_TEXT_KINDS:
            inherited_ms = old.write_time_ms + 1 if old and old.write_time_ms else 0
            if wall_us != UNSET_WALL_US or inherited_ms > stamp:
                own.write_time_ms = max(wall_us // MILLISECOND_US, inherited_ms)
        elif kind in ROW_KINDS and wall_us // MILLISECOND_US > stamp + MAX_ROW_STAMP_LAG_MS:
            own.write_time_ms = wall_us // MILLISECOND_US
        if kind in PLACE_KINDS:
            _inherit_place_stamps(own, old)
        own.disk_tag = old.disk_tag if old else None
        if own.disk_tag is None and wall_us == UNSET_WALL_US and kind in CLIENT_TEXT_KINDS:
            own.disk_tag = self._context.session_id % DISK_TAG_COUNT
        session_id, write_count = add_disk_tag(self._context.session_id, own.disk_tag), 1
        if old and (write := old.provisional_write):
            self._publish_receipt(create_overwrite_receipt(self._address, kind, write, stamp))
            write_count += write.write_count * (write.session_id == session_id)
        # A wall clock dates a write to a few seconds, which suffices for the row cells.
        needs_receipt = wall_us == UNSET_WALL_US or kind not in ROW_KINDS
        if needs_receipt and kind in CLIENT_KINDS and not self._has_contact:
            own.provisional_write = ProvisionalWrite(session_id, write_count)
        return self._set_cell(kind, own, now_us, False)

    def report_loss(self, stamp: int, intact_stamp: int | None, now_us: int) -> None:
        """Publish that own messages above `intact_stamp` and up to `stamp` may be lost."""
        self._set_cell(LOSS, OwnCell(stamp, intact_stamp, stamp, True, None), now_us, False)

    def end_session(self, now_us: int) -> None:
        min_stamp = 1 + max((own.stamp for own in self._own.values()), default=0)
        min_stamp += -min_stamp % SECOND_MS  # A whole second codes shorter.
        self.is_ended = True
        self.write_cell(END, self._build_end_value(now_us), now_us, min_stamp)

    def merge_cell(self, cell: Cell, now_us: int) -> None:
        """Take a version of an own cell from another node. A higher one is from a lost disk."""
        kind, own = cell.kind, self._own.get(cell.kind)
        if not is_newer_cell(cell, self.get_cell(kind)):
            if own and own.seen_stamp is not None and own.seen_stamp < cell.stamp - 1:
                self._note_replaced_place(own, cell)
            return
        self.has_lost_disk = True
        if own and (kind in self._boot_writes_us or self._may_follow(own, cell)):
            if not self._awaits_receipt(cell, own, now_us):
                own.is_contested |= kind in self._undated_kinds and own.value != cell.value
                self._restamp_cell(kind, cell.stamp + 1)
        else:
            self._undated_kinds.discard(kind)
            is_pending = kind in CLIENT_KINDS and MEMBER in self._own  # See `identity_holders.py`.
            adopted = OwnCell(cell.stamp, cell.value, cell.stamp, is_pending, None, is_adopted=True)
            adopted.disk_tag = own.disk_tag if own else None
            if kind in CLIENT_TEXT_KINDS:
                adopted.write_time_ms = get_write_time_bounds(self._store, cell).max_ms
            self._set_cell(kind, adopted, DISTANT_PAST_US, True)
            if kind in CLIENT_KINDS and not is_pending:
                self._context.emit_event(CellAcknowledged(create_copy(self._context.network, cell)))

    def move_place(self, displaced: Cell, now_us: int) -> None:
        """Take a version that readers have replaced. If it is unseen, give it a cell of its own.

        A later one of the same cell, also a deletion, replaces it there.
        """
        source_kind = PLACE_KINDS[DISPLACED_KINDS.index(displaced.kind)]
        source, (value, successor_stamp) = self._own.get(source_kind), displaced.value
        if source is None or source.seen_stamp is None or source.sent_stamp is None:
            return
        if source.deleted_value and have_same_id(source.deleted_value, value):
            return
        is_deleted = (place := unpack_place(value)) and place.place_id in source.earlier_ids
        if is_deleted or _is_of_earlier_place(source, displaced.stamp):
            return
        is_own = _may_have_sent(source, successor_stamp)
        is_own |= _is_of_earlier_place(source, successor_stamp)
        if not is_own or displaced.stamp > source.stamp:
            value = DELETED_PLACE  # The lost disk itself has replaced it.
        if displaced.stamp < source.seen_stamp + (value != DELETED_PLACE):
            return
        source.seen_stamp = displaced.stamp
        self._context.store_record(f"{OWN_KEY_PREFIX}{source_kind}", source)
        if (kind := self._find_target_kind(source_kind, source.sent_stamp, value)) is None:
            return
        old = self._own.get(kind)
        stamp = max(self._clock.compute_stamp(now_us, SECOND_MS), old.stamp + 1 if old else 0)
        own = OwnCell(stamp, value, stamp, True, None, source_kind=source_kind)
        _inherit_place_stamps(own, old)
        self._boot_writes_us.pop(kind, None)
        self._undated_kinds.discard(kind)
        self._set_cell(kind, own, DISTANT_PAST_US, False)

    def acknowledge_cell(self, cell: Cell) -> None:
        """No node can show a walk-in's cells without its identity, so they wait for that."""
        if self.is_pending(cell.kind) and cell == self.get_cell(cell.kind):
            self.copied_cells[cell.kind] = cell
        if self.is_pending(MEMBER) and MEMBER not in self.copied_cells:
            return
        while self.copied_cells:
            cell = self.copied_cells.popitem()[1]
            self._own[cell.kind].is_pending = False
            self._context.defer_record(f"{OWN_KEY_PREFIX}{cell.kind}", self._own[cell.kind])
            if cell.kind in CLIENT_KINDS:
                self._context.emit_event(CellAcknowledged(create_copy(self._context.network, cell)))

    def note_clock(self, was_set: bool) -> None:
        """Stamp each write that can be dated with its time on the present clock.

        A stamp that may have been sent stays unless it lags by more than wall clocks differ.
        """
        if self.is_ended and self._has_contact:
            return  # Readers may hold the notice, and would take a higher stamp for the next boot.
        margin_ms = WALL_MARGIN_US // MILLISECOND_US * was_set
        for kind, own in list(self._own.items()):
            if kind in self._undated_kinds or self._is_undated(kind):
                self._undated_kinds.add(kind)
                own.max_stamp = self._clock.compute_stamp(0, SECOND_MS)
                self._context.store_record(f"{OWN_KEY_PREFIX}{kind}", own)
                continue
            stamp = own.stamp
            if kind in self._boot_writes_us:
                stamp = self._clock.compute_stamp(self._boot_writes_us[kind], _get_unit_ms(kind))
            elif kind != END and own.provisional_wall_us is not None:
                stamp, own.max_stamp = self._compute_stamp_range(kind, own.provisional_wall_us)
            if stamp > own.stamp + margin_ms:
                self._restamp_cell(kind, stamp)
        for kind, own in self._own.items():
            self._add_time_receipt(kind)
            if self._set_sent_stamp(own):
                self._context.store_record(f"{OWN_KEY_PREFIX}{kind}", own)

    def note_contact(self) -> None:
        """From now on the stamps are on a shared clock, and no later boot has to date them."""
        self._has_contact = True
        for kind, own in self._own.items():
            if own.provisional_wall_us is not None:
                own.provisional_wall_us = None
                self._context.store_record(f"{OWN_KEY_PREFIX}{kind}", own)

    def get_row(self, form: Form, now_us: int) -> Row:
        address, offset_us, written_us = (
            self._address,
            self._clock.offset_us,
            self._store.written_us,
        )
        # Readers take a row from after the end for a proof by the next boot.
        mesh_us = self._own[END].stamp * MILLISECOND_US if self.is_ended else NEVER_US
        return build_row(
            address,
            form,
            min(mesh_us, now_us + offset_us) // TICK_US,
            (self.get_cell(POSITION), self.get_cell(TELEMETRY)),
            (written_us[POSITION][address] + offset_us, written_us[TELEMETRY][address] + offset_us),
            self._compute_row_hash() if form is Form.FULL else 0,
        )

    def _note_replaced_place(self, own: OwnCell, cell: Cell) -> None:
        """A lost disk's version shows that no earlier one of its cell is to be moved."""
        if _is_of_earlier_place(own, cell.stamp):
            return
        if own.sent_stamp is not None and not _may_have_sent(own, cell.stamp):
            own.seen_stamp = cell.stamp - 1
            self._context.store_record(f"{OWN_KEY_PREFIX}{cell.kind}", own)

    def _find_target_kind(self, source_kind: int, min_stamp: int, value: str) -> int | None:
        """An empty cell goes first: a reuse may raise a `seen_stamp` above unseen places."""
        places = {kind: own for kind, own in self._own.items() if kind in PLACE_KINDS}
        kinds = [
            kind
            for kind, own in places.items()
            if own.source_kind == source_kind and own.stamp >= min_stamp
        ]
        if value != DELETED_PLACE and not any(
            have_same_id(x.value, value) for x in places.values()
        ):
            kinds += (kind for kind in PLACE_KINDS if kind not in places)
            kinds += sorted(kind for kind, own in places.items() if own.value == DELETED_PLACE)
        return next(iter(kinds), None)

    def _is_guess(self, kind: int) -> bool:
        """An undated value wins as that of the present disk, unless its receipt may be evicted."""
        own = self._own[kind]
        if own.is_contested and (write := own.provisional_write):
            return may_be_overwritten(self._store, self._address, kind, write)
        return own.is_adopted

    def _compute_row_hash(self) -> int:
        texts = self._store.list_text_cells(self._address)
        if LOSS not in self._own:
            return compute_row_hash(texts)
        kinds = [each.kind for each in texts if each and self._is_guess(each.kind)]
        return compute_row_hash(texts, kinds)

    def _build_end_value(self, now_us: int) -> tuple[Any, ...]:
        """The notice must fit into a report, so it only names an old cell that another holds."""
        fields, omitted, is_dated = [], [], True
        for kind in ROW_KINDS:
            min_stamp = (now_us + self._clock.offset_us - MAX_ROW_AGES_US[kind]) // MILLISECOND_US
            cell = self.get_cell(kind)
            is_needed = cell is not None and (cell.stamp >= min_stamp or self.is_pending(kind))
            fields.append(cell[2:] if cell and is_needed else None)
            omitted.append(None if is_needed else cell)
            if cell and is_needed:
                written_us = self._store.written_us[kind][self._address] + self._clock.offset_us
                is_dated &= written_us // TICK_US >= cell.stamp // TICK_MS
        text_hash = compute_text_hash(*self._store.list_text_cells(self._address))
        return *fields, *(True,) * is_dated, text_hash ^ compute_omission_mask(omitted)

    def _is_undated(self, kind: int) -> bool:
        """Return whether the write is of an earlier boot, and has no time on the present clock."""
        own = self._own[kind]
        if kind in self._boot_writes_us or kind in (END, LOSS):
            return False
        if own.provisional_wall_us is None:
            return self._clock.is_undated(max(own.stamp, own.max_stamp or own.stamp))
        return own.provisional_wall_us == UNSET_WALL_US

    def _is_overwritten(self, kind: int) -> bool:
        write = self._own[kind].provisional_write
        return write is not None and is_overwritten(self._store, self._address, kind, write)

    def _may_follow(self, own: OwnCell, cell: Cell) -> bool:
        """Return whether an earlier boot's write may be later than `cell`, despite its stamp."""
        if self._is_overwritten(cell.kind):
            return False
        if cell.kind == EMERGENCY:
            call, heard = unpack_call(own.value), unpack_call(cell.value)
            if call and heard and call.session_id == heard.session_id and call.number:
                return call != heard and is_ended_by(heard, call)
            if not is_urgent(cell) and self._has_uncleared_call(own):
                return True
        is_dated = own.write_time_ms and not own.is_adopted
        if cell.kind in ROW_KINDS:
            is_dated = is_dated and self._is_wall_time_confirmed(own)
        if is_dated and is_earlier_write(self._store, cell, own.write_time_ms):
            return True
        return cell.kind in self._undated_kinds or cell.stamp < (own.max_stamp or own.stamp)

    def _is_wall_time_confirmed(self, own: OwnCell) -> bool:
        """Return whether the mesh clock lagged at a write, and not the wall clock led.

        A row has no write time, so a successor of `own` would seem earlier on a leading clock.
        """
        if (wall_us := self._clock.boot_wall_us) is None or self._is_restored:
            return False
        error_ms = abs(wall_us - self._clock.offset_us) // MILLISECOND_US
        return error_ms <= WRITE_TIME_TOLERANCE_MS and own.write_time_ms * MILLISECOND_US < wall_us

    def _has_uncleared_call(self, own: OwnCell) -> bool:
        """Return whether `own` is a call that the disk of a heard clear has provably not ended.

        A clear travels with its disk's last end receipts, and its last three overwrite receipts.
        A third disk may have ended a call that is of a backup, which `_awaits_receipt` allows for.
        """
        if own.is_restored or own.is_adopted:
            return False
        store, address, call = self._store, self._address, unpack_call(own.value)
        if not (call and call.is_active and call.number) or is_known_ended(store, address, call):
            return False
        has_all_receipts = not has_full_receipt_ring(store, address, EMERGENCY)
        is_unreplaced = own.provisional_write is not None and has_all_receipts
        return is_unreplaced or not list_last_end_receipts(store, address)

    def _awaits_receipt(self, cell: Cell, own: OwnCell, now_us: int) -> bool:
        """Rows have no attachments, so a holder of a later row cell may lack the receipts.

        Only the call log, which does not travel with a clear, shows whether a third disk has ended
        a call that another node has held.
        """
        if (kind := cell.kind) in self._boot_writes_us:
            return False
        if kind == EMERGENCY:
            if own.is_pending or is_urgent(cell) or not self._has_uncleared_call(own):
                return False
        elif kind not in ROW_KINDS or not own.provisional_write:
            return False
        return now_us < self._contested_us.setdefault(kind, now_us) + RECEIPT_TIMEOUT_US

    def _compute_stamp_range(self, kind: int, wall_us: int) -> tuple[int, int]:
        """Return the stamp of an earlier boot's provisional write, and its `max_stamp`.

        A text cell gets its earliest possible stamp. A higher one must wait for the version that it
        would displace, which may bring the receipt of this write.
        """
        own, clock, unit_ms = self._own[kind], self._clock, _get_unit_ms(kind)
        times_us = self._list_write_times_us(wall_us)
        max_stamp = stamp = clock.compute_stamp(0, unit_ms)
        if (time_us := max(times_us, default=0)) < 0:
            # Below that boot's later writes, whose clock may lag this one by two margins.
            boot_us = time_us - own.uptime_us
            max_stamp = clock.compute_stamp(time_us - WALL_MARGIN_US, unit_ms, boot_us)
        if own.provisional_write and (time_us := min(times_us, default=0)) == 0:
            return own.stamp, max_stamp
        if time_us < 0:
            time_us -= 2 * WALL_MARGIN_US
            stamp = clock.compute_stamp(time_us, unit_ms, time_us) - 1
        return stamp, max_stamp

    def _list_write_times_us(self, wall_us: int) -> list[int]:
        """Return the monotonic times, before this boot, that `wall_us` may stand for."""
        clock = self._clock
        # Either wall clock may be wrong: the one at the write, or the one at this boot.
        # The mesh clock lags a wall clock by one margin, and that one may lag this one by another.
        stamped_us = wall_us - 2 * WALL_MARGIN_US - clock.offset_us
        times_us = [min(stamped_us, 0)] * (stamped_us < MAX_CLOCK_PAUSE_US)
        if clock.boot_wall_us is not None and wall_us < clock.boot_wall_us:
            times_us.append(wall_us - clock.boot_wall_us)
            if max(times_us) - times_us[-1] < 2 * WALL_MARGIN_US:
                return times_us[-1:]  # They agree, and this one has no other node's error.
        return times_us

    def _set_sent_stamp(self, own: OwnCell) -> bool:
        """Return whether `own` is a version of a place that this node could not send before."""
        if own.seen_stamp is None or _may_have_sent(own, own.stamp) or not self._clock.is_set:
            return False
        if own.sent_stamp is None:
            own.sent_stamp, own.later_stamps = own.stamp, ()
        else:
            own.later_stamps = (*own.later_stamps, own.stamp)[-MAX_SENT_STAMP_COUNT:]
        return True

    def _add_time_receipt(self, kind: int) -> None:
        own = self._own[kind]
        # Until the clock is set, the stamp is not sent.
        if own.write_time_ms and kind not in ROW_KINDS and self._clock.is_set:
            cell = Cell(self._address, kind, own.stamp, own.value)
            if receipt := create_time_receipt(cell, own.write_time_ms):
                self._store.add_receipt(receipt)

    def _restamp_cell(self, kind: int, stamp: int) -> None:
        own = msgspec.structs.replace(self._own[kind], stamp=stamp, is_pending=True)
        self._set_cell(kind, own, self._store.written_us[kind][self._address], True)

    def _set_cell(self, kind: int, own: OwnCell, written_us: int, has_origin: bool) -> Cell:
        context = self._context
        cell = Cell(self._address, kind, self._clock.note_stamp(own.stamp), own.value)
        self._own[kind] = own
        self._set_sent_stamp(own)
        self.copied_cells.pop(kind, None)
        self._add_time_receipt(kind)
        self._store.set_cell(cell, written_us)
        copy = create_copy(context.network, cell) if kind in CLIENT_KINDS else None
        context.store_record(f"{OWN_KEY_PREFIX}{kind}", own, copy)
        if copy is not None:
            origin = create_copy(context.network, cell._replace(stamp=own.first_stamp))
            context.emit_event(CellStored(copy, origin if has_origin else None))
            if self.is_ended:  # The notice names the last cells, and outranks them.
                self.end_session(self._boot_writes_us[END])
        return cell
