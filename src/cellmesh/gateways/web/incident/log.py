"""Derives events, alarms and tracks from what the node shows."""

import itertools
import math
import secrets
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from cellmesh.client.model import Cell, CellState, InboxMessage, LateCells, NodeView, Version
from cellmesh.errors import InputError
from cellmesh.gateways.place_log import LoggedPlace
from cellmesh.gateways.presentation import compute_centre, get_emergency_cell, sort_calls
from cellmesh.gateways.web.incident.calls import CallRecorder
from cellmesh.gateways.web.incident.contacts import ContactRecorder
from cellmesh.gateways.web.incident.event_index import EventIndex
from cellmesh.gateways.web.incident.records import (
    Event,
    EventKind,
    Fix,
    RosterChange,
    get_order,
)
from cellmesh.gateways.web.incident.store import IncidentStore
from cellmesh.gateways.web.message_entry import MessageEntry
from cellmesh.gateways.web.radio_record import Sighting

RECENT_EVENT_COUNT = 200
MAX_HISTORY_EVENT_COUNT = 1000  # Of one response.


class OwnCall(Struct, frozen=True):
    """The active call that a clear of the gateway's node would end."""

    call_id: str
    text: str
    state: CellState


class EventPage(Struct):
    revision: str
    alarms: list[Event]  # Unacknowledged, or an active emergency.
    listed_keys: list[str]  # Of the emergencies that the node lists as active.
    events: list[Event]  # The newest, oldest first.
    event_count: int  # Of the whole log.
    own_call: OwnCall | None
    write_error: str | None


class EventHistory(Struct):
    index_id: str  # Indexes are valid for one `index_id`.
    next_index: int
    has_more: bool
    events: list[Event]  # Each replaces any earlier one with its key.


class IncidentLog:
    """Any thread may call it. Alarms are held in memory, so they work without a writable disk."""

    def __init__(self, store: IncidentStore) -> None:
        self.store = store
        self.own_call: OwnCall | None = None
        self._lock = threading.Lock()
        self._polled_statuses: dict[str, str | None] = {}  # By radio name.
        try:
            self._index = EventIndex(store)
            self._last_fixes = store.read_last_fixes(math.inf)
            self._names = store.read_names()
            self.contacts = ContactRecorder(store)
            self.initial_messages = store.read_messages(math.inf)
        except InputError as error:
            raise InputError(f"{error}; move it to start an empty one") from error
        self._calls = CallRecorder(self._index)

    def get_event_page(self, known_revision: str) -> EventPage | None:
        """Return None if nothing has changed since `known_revision`."""
        with self._lock:
            index, own_call, write_error = self._index, self.own_call, self.store.write_error
            listed_keys = sorted(self._calls.listed_keys)
            state = (len(index.changed_keys), own_call, write_error, *listed_keys)
            revision = f"{index.index_id}{hash(state):x}"
            if revision == known_revision:
                return None
            events = list(itertools.islice(reversed(index.events.values()), RECENT_EVENT_COUNT))
            alarms, event_count = sort_calls(index.open_alarms.values()), len(index.events)
        return EventPage(
            revision, alarms, listed_keys, events[::-1], event_count, own_call, write_error
        )

    def get_event_history(self, index_id: str, start_index: int) -> EventHistory:
        """Return the changes from `start_index`, or from the first if `index_id` is another's."""
        with self._lock:
            index = self._index
            start_index = max(0, start_index) if index_id == index.index_id else 0
            keys = index.changed_keys[start_index : start_index + MAX_HISTORY_EVENT_COUNT]
            next_index = start_index + len(keys)
            events = [index.events[key] for key in dict.fromkeys(keys)]
            has_more = next_index < len(index.changed_keys)
        return EventHistory(index.index_id, next_index, has_more, events)

    def list_events(self) -> list[Event]:
        with self._lock:
            return list(self._index.events.values())

    def list_alarms(self) -> list[Event]:
        with self._lock:
            return list(self._index.open_alarms.values())

    def get_emergencies(self) -> dict[str, str]:
        """Return the texts of each radio's active emergencies, by radio name."""
        texts: dict[str, list[str]] = {}
        for alarm in filter(Event.is_active_emergency, self.list_alarms()):
            texts.setdefault(alarm.name, []).append(alarm.text)
        return {name: "; ".join(filter(None, each)) for name, each in texts.items()}

    def acknowledge_alarms(self, keys: Iterable[str]) -> None:
        self._update_alarms(keys, Event.is_unacknowledged, acknowledged_at=time.time())

    def dismiss_emergencies(self, keys: Iterable[str]) -> None:
        """One that has to be acknowledged first is left as it is."""
        self._update_alarms(
            keys,
            lambda event: event.is_active_emergency() and not event.is_unacknowledged(),
            dismissed_at=time.time(),
        )

    def restore_file(self) -> None:
        """Add every event again, because an older copy may have replaced the file."""
        with self._lock:
            for event in self._index.events.values():
                self.store.add_event(event)
            for address, name in self._names.items():
                self.store.add_name(address, name)

    def record_message(self, message: InboxMessage) -> None:
        if message.urgent:
            fields = (message.sender, message.received_at, message.text, message.sent_at)
            event = Event(message.message_id, "urgent_message", *fields, message.position)
            self._add_new_event(replace(event, address=message.sender_address))

    def record_sent_message(self, entry: MessageEntry, own_address: int) -> None:
        """Raise an alarm for it. The node's position need not be its author's."""
        fields = (entry.sender, entry.timestamp, entry.text, entry.sent_at)
        self._add_new_event(Event(entry.key, "urgent_message", *fields, address=own_address))

    def record_place(self, change: LoggedPlace) -> None:
        kind: EventKind = "place_deleted" if change.is_deleted else "place"
        key, place = change.change_key, change.place
        fields = (change.owner, time.time(), place.name, change.written_at, compute_centre(place))
        self._add_new_event(Event(key, kind, *fields, get_order(change.version), place=place))

    def record_roster_change(self, name: str, change: RosterChange) -> None:
        event = Event(secrets.token_hex(8), "roster", name, time.time())
        with self._lock:
            text = _describe_roster_change(change)
            self._index.put_event(replace(event, text=text, roster_change=change))

    def record_name(self, address: int, name: str) -> None:
        with self._lock:
            self._record_name(address, name)

    def record_view(
        self, view: NodeView, sighting: Sighting, convert_age: Callable[[float], float] | None
    ) -> None:
        """`sighting` includes `view`. `convert_age` returns the timestamp of an age in `view`.

        It is None for a streamed view, which may have waited in a buffer.
        """

        def get_write_time(cell: Cell[Any] | None) -> float | None:
            return (
                convert_age(cell.age_s) if convert_age and cell and cell.age_s is not None else None
            )

        last_known = view.last_known or LateCells()
        status = last_known.status or view.status
        position = last_known.position or view.position
        with self._lock:
            self._record_name(view.address, view.name)
            written_at = get_write_time(get_emergency_cell(view))
            self._calls.record_view(view, sighting, written_at, convert_age is not None)
            if convert_age is None:
                self._record_streamed_status(sighting, status)
                return
            is_same_status = status is not None and status.version == sighting.status_version
            self._record_polled_status(sighting, get_write_time(status) if is_same_status else None)
            self._record_presence(sighting)
            if position is not None and position.version == sighting.position_version:
                self._record_fix(sighting, get_write_time(position))

    def _add_new_event(self, event: Event) -> None:
        with self._lock:
            if event.key not in self._index.events:
                self._index.put_event(event)

    def _record_name(self, address: int, name: str) -> None:
        """A node calls a new radio by its address until it has the name."""
        if self._names.get(address) == name:
            return
        self._names[address] = name
        self.store.add_name(address, name)
        for alarm in list(self._index.open_alarms.values()):
            if alarm.address == address:
                self._index.put_event(replace(alarm, name=name))

    def _record_streamed_status(self, sighting: Sighting, cell: Cell[str] | None) -> None:
        current = self._index.get_current_event(sighting.name, "status")
        if cell is None or cell.value == (current.text if current else ""):
            return
        if current is None or get_order(cell.version) > current.version:
            self._add_radio_event("status", sighting, cell.value, None, cell.version)

    def _record_polled_status(self, sighting: Sighting, written_at: float | None) -> None:
        """A change waits for a second poll: the stream's buffer may hold the changes before it."""
        current = self._index.get_current_event(sighting.name, "status")
        previous_status = self._polled_statuses.get(sighting.name, sighting.status)
        self._polled_statuses[sighting.name] = status = sighting.status
        if status is not None and status != (current.text if current else ""):
            if status == previous_status:
                self._add_radio_event(
                    "status", sighting, status, written_at, sighting.status_version
                )
        elif current and current.written_at is None and written_at is not None:
            self._index.put_event(replace(current, written_at=min(written_at, current.seen_at)))

    def _record_presence(self, sighting: Sighting) -> None:
        current = self._index.get_current_event(sighting.name, "presence")
        current_kind = current.kind if current else "returned"
        kind = current_kind
        if sighting.state == "alive" and not sighting.is_revoked:
            kind = "returned"
        elif sighting.is_revoked or current_kind == "revoked":  # A wiped node may not know yet.
            kind = "revoked"
        elif sighting.state == "gone" and sighting.heard_at is not None:
            kind = "shut_down" if sighting.has_shut_down else "gone"
        if kind != current_kind:
            self._add_radio_event(kind, sighting, "", None)

    def _record_fix(self, sighting: Sighting, fix_at: float | None) -> None:
        last_fix, position = self._last_fixes.get(sighting.address), sighting.position
        if position and (not last_fix or last_fix[3:] != (position.latitude, position.longitude)):
            fix = Fix(sighting.address, time.time(), fix_at, position.latitude, position.longitude)
            self._last_fixes[sighting.address] = fix
            self.store.add_fix(fix)

    def _add_radio_event(
        self,
        kind: EventKind,
        sighting: Sighting,
        text: str,
        written_at: float | None,
        version: Version | None = None,
    ) -> None:
        fields = (sighting.name, time.time(), text, written_at, sighting.position)
        self._index.put_event(Event(secrets.token_hex(8), kind, *fields, get_order(version)))

    def _update_alarms(
        self, keys: Iterable[str], is_affected: Callable[[Event], bool], **fields: float
    ) -> None:
        with self._lock:
            for key in keys:
                if (event := self._index.open_alarms.get(key)) and is_affected(event):
                    self._index.put_event(replace(event, **fields))
        self.store.flush()


def _describe_roster_change(change: RosterChange) -> str:
    old, new = change.old, change.new
    texts = [] if old else ["joined"]
    if new.roster_name != (old and old.roster_name):
        texts.append(f'name "{new.roster_name}"' if new.roster_name else "no roster name")
    if new.channels != (old and old.channels):
        texts.append(f"channels {' '.join(new.channels)}" if new.channels else "no channels")
    return "; ".join(texts)
