"""The calls for help that have left an owner's emergency cell.

Invariant: a node that has been given an active call lists it as active until it has proof that a
client of the owner has ended it. A stamp is no such proof, because it may be from a lost disk.

The proofs are a version, a receipt or a log entry that names the call as ended, and a later call of
the same boot. So the version that loses against another enters the owner's log, at any node, and
two logs are joined, not compared. See journal/calls.md.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import NamedTuple

import msgspec

from cellmesh.protocol.calls import NO_CALL, CallValue, is_active_call, pack_call, unpack_call
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.call_receipts import create_end_receipt, has_end_receipt
from cellmesh.protocol.core.clock import MILLISECOND_US
from cellmesh.protocol.core.records import (
    CALL_LOG,
    EMERGENCY,
    Cell,
    Receipt,
    create_copy,
    is_newer_cell,
)
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.interface import CellView, OwnerView
from cellmesh.protocol.values import WriteRefusedError

OWN_CALLS_KEY = "own-calls"
MAX_ENDED_CALL_COUNT = 16  # In a log. An active call never leaves it.

LogValue = tuple[int, tuple[tuple[int, str], ...]]  # The omitted count, and (stamp, packed call).
EMPTY_LOG: LogValue = (0, ())


class LogEntry(NamedTuple):
    stamp: int  # Of the call's highest version.
    call: CallValue


class OwnCalls(msgspec.Struct, array_like=True):
    log_stamp: int = 0
    log: LogValue = EMPTY_LOG
    is_pending: bool = False  # No other node is known to hold the entries of `log`.
    ended_numbers: dict[int, int] = {}  # By session, also for the calls that have left `log`.


def _unpack_entries(versions: Iterable[tuple[int, str]]) -> list[LogEntry]:
    return [LogEntry(stamp, call) for stamp, value in versions if (call := unpack_call(value))]


def _end_entry(entry: LogEntry) -> LogEntry:
    return LogEntry(entry.stamp, entry.call._replace(is_active=False))


def is_ended_by(call: CallValue, other: CallValue) -> bool:
    """Return whether `other` proves that a client of the owner has ended `call`."""
    is_later = (other.number, not other.is_active) > (call.number, False)
    return other.session_id == call.session_id and is_later


def is_known_ended(store: RecordStore, owner: int, call: CallValue) -> bool:
    log = store.cells[CALL_LOG][owner]
    entries = _unpack_entries(log.value[1] if log else ())
    return has_end_receipt(store, owner, call) or any(is_ended_by(call, x.call) for x in entries)


def _list_losers(cells: Iterable[Cell | None], winner: CallValue | None) -> list[LogEntry]:
    """Return the calls of `cells` that tell more than `winner` does."""
    covered = (winner, winner._replace(is_active=True)) if winner else ()
    return [x for x in _unpack_entries(each[2:] for each in cells if each) if x.call not in covered]


def _find_present_entry(entries: Sequence[LogEntry]) -> LogEntry | None:
    """Return the last active call, or else the last call."""
    return max(reversed(entries), key=lambda each: each.call.is_active, default=None)


def _join_entries(entries: Sequence[LogEntry]) -> list[LogEntry]:
    """Return one entry for each call, by ascending stamp."""
    newest = {entry.call[:2]: entry for entry in sorted(entries)}
    return sorted(
        _end_entry(entry) if any(is_ended_by(entry.call, each.call) for each in entries) else entry
        for entry in newest.values()
    )


def _pack_log(omitted_count: int, entries: Sequence[LogEntry]) -> LogValue:
    joined = _join_entries(entries)
    omitted = [each for each in joined if not each.call.is_active][:-MAX_ENDED_CALL_COUNT]
    return omitted_count, tuple((x.stamp, pack_call(x.call)) for x in joined if x not in omitted)


def join_logs(first: LogValue, second: LogValue) -> LogValue:
    return _pack_log(max(first[0], second[0]), _unpack_entries(first[1] + second[1]))


def join_own_calls(stored: OwnCalls, other: OwnCalls) -> OwnCalls:
    """Return `stored` with the calls of another disk of its owner."""
    numbers = dict(sorted([*stored.ended_numbers.items(), *other.ended_numbers.items()]))
    if (log := join_logs(stored.log, other.log)) == stored.log:
        return msgspec.structs.replace(stored, ended_numbers=numbers)
    return OwnCalls(max(stored.log_stamp, other.log_stamp) + 1, log, True, numbers)


def add_unrelated_call(calls: OwnCalls, stamp: int, value: str) -> OwnCalls:
    """Log an emergency cell's version that has lost against one of another disk."""
    entries = [
        _end_entry(x) if x.call.number <= calls.ended_numbers.get(x.call.session_id, 0) else x
        for x in _unpack_entries([(stamp, value)])
    ]
    return join_own_calls(calls, OwnCalls(stamp, _pack_log(0, entries)))


class CallLogs:
    def __init__(self, context: NodeContext, store: RecordStore) -> None:
        self._context = context
        self._store = store
        self._address = context.address
        self._cleared_us = DISTANT_PAST_US  # This boot's last clear of all calls.
        self._own: OwnCalls = context.load_record(OWN_CALLS_KEY, OwnCalls(), OwnCalls)
        if self._own.log != EMPTY_LOG:
            store.load_cell(Cell(self._address, CALL_LOG, self._own.log_stamp, self._own.log))

    def list_entries(self, owner: int) -> list[LogEntry]:
        """Return the calls of the log and of the cell, which is last.

        An active call in the cell is listed as active, since its successor may not have arrived.
        """
        cell, log = self._store.cells[EMERGENCY][owner], self._store.cells[CALL_LOG][owner]
        present = _unpack_entries([cell[2:]] if cell else ())
        if log is None:
            return present
        entries = _join_entries(_unpack_entries(log.value[1]) + present)
        return [x for x in entries if not present or x.call[:2] != present[0].call[:2]] + present

    def add_calls(self, view: OwnerView) -> OwnerView:
        """While a call is active, a cleared cell is not readable, and the call is last known."""
        owner = view.member.address
        if not (entries := self.list_entries(owner)):
            return view
        # The log may have overtaken the cell, whose call then precedes some of the log's.
        is_outdated = is_known_ended(self._store, owner, entries[-1].call)
        calls = tuple(each.call for each in (sorted(entries) if is_outdated else entries))
        view = replace(view, calls=calls, omitted_call_count=self._get_log(owner)[0])
        present, held = _find_present_entry(entries), self._store.cells[EMERGENCY][owner]
        if not (present and present.call.is_active) or (held and is_active_call(held.value)):
            return view
        cell = Cell(owner, EMERGENCY, present.stamp, pack_call(present.call))
        cell_view = CellView(create_copy(self._context.network, cell), None)
        cells = {kind: each for kind, each in view.cells.items() if kind != EMERGENCY}
        clear = view.cells.get(EMERGENCY) or view.last_known.get(EMERGENCY)
        last_known = {**view.last_known, EMERGENCY: cell_view}
        return replace(view, cells=cells, last_known=last_known, withheld_clear=clear)

    def list_pending_cells(self) -> list[Cell]:
        log = self._store.cells[CALL_LOG][self._address]
        return [log] if log and self._own.is_pending else []

    def create_call_value(self, text: str) -> str:
        session_id = self._context.session_id
        calls = (entry.call for entry in self.list_entries(self._address))
        number = max((each.number for each in calls if each.session_id == session_id), default=0)
        return pack_call(CallValue(session_id, number + 1, text, True))

    def create_clear_value(self, call_id: str | None) -> str:
        entry = _find_present_entry(self.list_entries(self._address))
        present_id = entry.call.call_id if entry else None
        if call_id not in (None, present_id):
            cause = f"which is {present_id!r}" if entry else "since it knows of none"
            raise WriteRefusedError(f"{call_id=} is not this radio's present call, {cause}")
        return pack_call(_end_entry(entry).call) if entry else NO_CALL

    def note_own_write(self, old: Cell | None, ends_all_calls: bool, now_us: int) -> list[Receipt]:
        """Take a client's write of the emergency cell over `old`; return receipts to publish."""
        new = self._store.cells[EMERGENCY][self._address]
        assert new is not None
        log, written = self._get_log(self._address), unpack_call(new.value)
        losers = _list_losers([old], written)
        entries = _unpack_entries(log[1]) + losers
        # A reader may list these as active, also an `old` whose clear it has missed.
        open_keys = {each.call[:2] for each in entries if each.call.is_active or each in losers}
        entries = _join_entries(
            [
                _end_entry(x) if ends_all_calls or (written and is_ended_by(x.call, written)) else x
                for x in entries
            ]
        )
        self._note_ended_calls(filter(None, (written, *(each.call for each in entries))))
        versions = _pack_log(0, entries)[1]
        if (value := (log[0] + len(entries) - len(versions), versions)) != log:
            self._own.is_pending = True
            # It outranks the version that each reader derives from `new`.
            self._set_log(self._address, value, new.stamp + 1, now_us)
        self._store_own_calls()
        return [
            create_end_receipt(self._address, call, new.stamp)
            for _, call in entries
            if call[:2] in open_keys
            and call.number
            and not (call.is_active or (written and is_ended_by(call, written)))
        ]

    def note_clear_of_all_calls(self, now_us: int) -> None:
        self._cleared_us = now_us

    def end_recovered_calls(self, offset_us: int, now_us: int) -> list[Receipt]:
        """Apply this boot's clear of all calls to those of lost disks; return receipts to publish.

        `offset_us` is that of the mesh clock. A call with a later stamp stays active, since another
        host may have run this radio meanwhile.
        """
        log, cell = self._get_log(self._address), self._store.cells[EMERGENCY][self._address]
        ended = [
            _end_entry(each)
            for each in _unpack_entries(log[1] if self._cleared_us >= 0 else ())
            if each.call.is_active
            and each.call.session_id != self._context.session_id
            and each.stamp * MILLISECOND_US <= self._cleared_us + offset_us
        ]
        if not (ended and cell):
            return []
        self._note_ended_calls(each.call for each in ended)
        self._own.is_pending = True
        self._set_log(self._address, join_logs(log, _pack_log(0, ended)), cell.stamp + 1, now_us)
        return [create_end_receipt(self._address, x, cell.stamp) for _, x in ended if x.number]

    def note_versions(self, old: Cell | None, heard: Cell, now_us: int) -> None:
        """Call this after `heard` has been merged into an emergency cell that held `old`."""
        owner, held = heard.owner, self._store.cells[EMERGENCY][heard.owner]
        winner = unpack_call(held.value) if held else None
        for entry in (losers := _list_losers([old, heard], winner)):
            # No version names the end of a call of record format 7, so its stamp decides.
            if not entry.call.number or (winner and is_ended_by(entry.call, winner)):
                entry = _end_entry(entry)
            log, addition = self._get_log(owner), _pack_log(0, [entry])
            if join_logs(log, addition) != log:
                # Relays push a recent record. The owner's own log brings the ended calls.
                created_us = now_us if entry.call.is_active else DISTANT_PAST_US
                self._join_log(Cell(owner, CALL_LOG, entry.stamp, addition), created_us, now_us)
        self.apply_end_receipts(owner, now_us)
        self._assert_listed(owner, losers)

    def merge_log(self, heard: Cell, created_us: int, now_us: int) -> None:
        entries = self.list_entries(heard.owner) + _unpack_entries(heard.value[1])
        self._join_log(heard, created_us, now_us)
        self.apply_end_receipts(heard.owner, now_us)
        self._assert_listed(heard.owner, entries)

    def apply_end_receipts(self, owner: int, now_us: int) -> None:
        """End the logged calls that a held receipt covers, since it may leave its ring."""
        for entry in _unpack_entries(self._get_log(owner)[1]):
            if entry.call.is_active and has_end_receipt(self._store, owner, entry.call):
                addition = Cell(owner, CALL_LOG, entry.stamp, _pack_log(0, [_end_entry(entry)]))
                self._join_log(addition, DISTANT_PAST_US, now_us)

    def acknowledge_log(self, log: Cell) -> None:
        if self._own.is_pending and join_logs(self._own.log, log.value) == log.value:
            self._own.is_pending = False
            self._context.defer_record(OWN_CALLS_KEY, self._own)

    def _note_ended_calls(self, calls: Iterable[CallValue]) -> None:
        for call in calls:
            if not call.is_active:
                number = self._own.ended_numbers.get(call.session_id, 0)
                self._own.ended_numbers[call.session_id] = max(number, call.number)

    def _get_log(self, owner: int) -> LogValue:
        cell = self._store.cells[CALL_LOG][owner]
        return EMPTY_LOG if cell is None else cell.value

    def _join_log(self, heard: Cell, created_us: int, now_us: int) -> None:
        """The result is `heard`, the held version, or a version that outranks both."""
        owner, held = heard.owner, self._store.cells[CALL_LOG][heard.owner]
        log = self._get_log(owner)
        value = join_logs(log, heard.value)
        if owner == self._address:
            value = self._end_omitted_calls(value)
        if value == heard.value and is_newer_cell(heard, held):
            self._set_log(owner, value, heard.stamp, created_us)
        elif value != log or is_newer_cell(heard, held):
            is_own_change = owner == self._address and value not in (log, heard.value)
            self._own.is_pending |= is_own_change
            self._set_log(owner, value, heard.stamp + 1, now_us if is_own_change else created_us)

    def _end_omitted_calls(self, log: LogValue) -> LogValue:
        """A node that was away can return a call whose end has left the log. It enters again."""
        entries = _unpack_entries(log[1])
        ended = [
            _end_entry(LogEntry(entries[-1].stamp + 1, call))
            for _, call in entries
            if call.is_active and call.number <= self._own.ended_numbers.get(call.session_id, -1)
        ]
        return _pack_log(log[0], entries + ended)

    def _set_log(self, owner: int, value: LogValue, min_stamp: int, created_us: int) -> None:
        cell, held = Cell(owner, CALL_LOG, min_stamp, value), self._store.cells[CALL_LOG][owner]
        if held and not is_newer_cell(cell, held):
            cell = cell._replace(stamp=held.stamp + 1)
        self._store.set_cell(cell, created_us)
        self._context.effects.changed_owners.append(owner)
        if owner == self._address:
            self._own.log_stamp, self._own.log = cell[2:]
            self._store_own_calls()
        else:
            self._store.store_cell(cell)

    def _store_own_calls(self) -> None:
        self._context.store_record(OWN_CALLS_KEY, self._own)

    def _assert_listed(self, owner: int, given: Sequence[LogEntry]) -> None:
        """An active call may leave the list only as the oldest of a full log of ended calls."""
        listed = self.list_entries(owner)
        is_full = sum(not each.call.is_active for each in listed) >= MAX_ENDED_CALL_COUNT - 1
        call_ids = {each.call[:2] for each in listed}
        assert is_full or all(each.call[:2] in call_ids for each in given), (owner, given, listed)
