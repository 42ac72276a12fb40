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

from cellmesh.client.model import Cell, Emergency, InboxMessage, LateCells, NodeView, Version
from cellmesh.errors import InputError
from cellmesh.gateways.place_log import LoggedPlace
from cellmesh.gateways.presentation import compute_centre, get_emergency_cell, get_emergency_key
from cellmesh.gateways.web.incident.store import Event, EventKind, Fix, IncidentStore
from cellmesh.gateways.web.radio_record import Sighting

RECENT_EVENT_COUNT = 200
# Of the events of one radio that share a subject, the last one gives its present state.
SUBJECTS: dict[EventKind, str] = {
    "emergency": "emergency",
    "emergency_cleared": "emergency",
    "status": "status",
    "gone": "presence",
    "shut_down": "presence",
    "returned": "presence",
}


class EventPage(Struct):
    revision: str
    alarms: list[Event]  # Unacknowledged, or an active emergency.
    readable_keys: list[str]  # Of the emergencies for which the node vouches.
    events: list[Event]  # The newest, oldest first.
    write_error: str | None


class IncidentLog:
    """Any thread may call it. Alarms are held in memory, so they work without a writable disk."""

    def __init__(self, store: IncidentStore, radio_count: int) -> None:
        self.store = store
        self._lock = threading.Lock()
        self._events: dict[str, Event] = {}  # By key, oldest first.
        self._open_alarms: dict[str, Event] = {}
        self._current_keys: dict[tuple[str, str], str] = {}  # By radio name and subject.
        self._readable_keys: set[str] = set()
        self._polled_statuses: dict[str, str | None] = {}  # By radio name.
        self._revision = ""
        try:
            events = store.read_events()
            self._last_fixes = store.read_last_fixes(radio_count, math.inf)
        except InputError as error:
            raise InputError(f"{error}; move it to start an empty one") from error
        for event in events:
            self._index_event(event)

    def get_event_page(self, known_revision: str) -> EventPage | None:
        """Return None if nothing has changed since `known_revision`."""
        with self._lock:
            write_error = self.store.write_error
            revision = f"{self._revision}-{bool(write_error)}"
            if revision == known_revision:
                return None
            events = list(itertools.islice(reversed(self._events.values()), RECENT_EVENT_COUNT))
            alarms = list(self._open_alarms.values())
            return EventPage(revision, alarms, list(self._readable_keys), events[::-1], write_error)

    def list_events(self) -> list[Event]:
        with self._lock:
            return list(self._events.values())

    def list_alarms(self) -> list[Event]:
        with self._lock:
            return list(self._open_alarms.values())

    def get_emergencies(self) -> dict[str, str]:
        """Return the text of each active emergency, by radio name."""
        return {each.name: each.text for each in self.list_alarms() if each.is_active_emergency()}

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
            for event in self._events.values():
                self.store.add_event(event)

    def record_message(self, message: InboxMessage) -> None:
        with self._lock:
            if message.urgent and message.message_id not in self._events:
                fields = (message.sender, message.received_at, message.text, message.sent_at)
                self._put_event(
                    Event(message.message_id, "urgent_message", *fields, message.position)
                )

    def record_place(self, change: LoggedPlace) -> None:
        kind: EventKind = "place_deleted" if change.is_deleted else "place"
        key, place = change.change_key, change.place
        fields = (change.owner, time.time(), place.name, change.written_at, compute_centre(place))
        with self._lock:
            if key not in self._events:
                self._put_event(Event(key, kind, *fields, _get_order(change.version), place=place))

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
            if emergency := get_emergency_cell(view):
                is_vouched = convert_age is not None and emergency is view.emergency
                self._record_emergency(sighting, emergency, get_write_time(emergency), is_vouched)
            if convert_age is None:
                self._record_streamed_status(sighting, status)
                return
            is_same_status = status is not None and status.version == sighting.status_version
            self._record_polled_status(sighting, get_write_time(status) if is_same_status else None)
            self._record_presence(sighting)
            if position is not None and position.version == sighting.position_version:
                self._record_fix(sighting, get_write_time(position))
            current = self._get_current_event(sighting.name, "emergency")
            if current and (current.key in self._readable_keys) != bool(view.emergency):
                self._readable_keys ^= {current.key}
                self._index_event(current)

    def _record_emergency(
        self, sighting: Sighting, cell: Cell[Emergency], written_at: float | None, is_vouched: bool
    ) -> None:
        """Each version of the cell is one event. `is_vouched`: it is readable at present."""
        now, version = time.time(), _get_order(cell.version)
        key = get_emergency_key(sighting.address, cell)
        kind: EventKind = "emergency" if cell.value.active else "emergency_cleared"
        event = self._events.get(key) or Event(
            key, kind, sighting.name, now, cell.value.text, None, sighting.position, version
        )
        current = self._get_current_event(sighting.name, "emergency")
        if current and current.key != key:
            if is_vouched or version > current.version:
                self._put_event(replace(current, ended_at=now))
                event = replace(event, ended_at=None)
            elif event.ended_at is None:  # It raises an alarm all the same.
                event = replace(event, ended_at=now)
        # A large mesh may need many minutes more to vouch for the cells of a radio that is back.
        is_heard_since = (sighting.heard_at or 0) > (event.dismissed_at or math.inf)
        if is_heard_since and event.ended_at is None:
            event = replace(event, acknowledged_at=None, dismissed_at=None)
        self._put_event(replace(event, written_at=event.written_at or written_at))

    def _record_streamed_status(self, sighting: Sighting, cell: Cell[str] | None) -> None:
        current = self._get_current_event(sighting.name, "status")
        if cell is None or cell.value == (current.text if current else ""):
            return
        if current is None or _get_order(cell.version) > current.version:
            self._add_radio_event("status", sighting, cell.value, None, cell.version)

    def _record_polled_status(self, sighting: Sighting, written_at: float | None) -> None:
        """A change waits for a second poll: the stream's buffer may hold the changes before it."""
        current = self._get_current_event(sighting.name, "status")
        previous_status = self._polled_statuses.get(sighting.name, sighting.status)
        self._polled_statuses[sighting.name] = status = sighting.status
        if status is not None and status != (current.text if current else ""):
            if status == previous_status:
                self._add_radio_event(
                    "status", sighting, status, written_at, sighting.status_version
                )
        elif current and current.written_at is None and written_at is not None:
            self._put_event(replace(current, written_at=min(written_at, current.seen_at)))

    def _record_presence(self, sighting: Sighting) -> None:
        current = self._get_current_event(sighting.name, "presence")
        current_kind = current.kind if current else "returned"
        kind = current_kind
        if sighting.state == "alive":
            kind = "returned"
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
        self._put_event(Event(secrets.token_hex(8), kind, *fields, _get_order(version)))

    def _get_current_event(self, name: str, subject: str) -> Event | None:
        return self._events.get(self._current_keys.get((name, subject), ""))

    def _update_alarms(
        self, keys: Iterable[str], is_affected: Callable[[Event], bool], **fields: float
    ) -> None:
        with self._lock:
            for key in keys:
                if (event := self._open_alarms.get(key)) and is_affected(event):
                    self._put_event(replace(event, **fields))
        self.store.flush()

    def _put_event(self, event: Event) -> None:
        if event != self._events.get(event.key):
            self._index_event(event)
            self.store.add_event(event)

    def _index_event(self, event: Event) -> None:
        self._events[event.key] = event
        if event.kind in SUBJECTS and event.ended_at is None:
            self._current_keys[event.name, SUBJECTS[event.kind]] = event.key
        if event.is_unacknowledged() or event.is_active_emergency():
            self._open_alarms[event.key] = event
        else:
            self._open_alarms.pop(event.key, None)
        self._revision = secrets.token_hex(8)


def _get_order(version: Version | None) -> tuple[int, int]:
    return (version.epoch, version.sequence) if version else (0, 0)
