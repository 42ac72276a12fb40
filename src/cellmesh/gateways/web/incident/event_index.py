"""The incident log's events in memory. The caller serializes the calls."""

import secrets

from cellmesh.gateways.web.incident.records import Event, EventKind
from cellmesh.gateways.web.incident.store import IncidentStore

# Of the events of one radio that share a subject, the last one gives its present state.
SUBJECTS: dict[EventKind, str] = {
    "status": "status",
    "gone": "presence",
    "shut_down": "presence",
    "revoked": "presence",
    "returned": "presence",
}


class EventIndex:
    def __init__(self, store: IncidentStore) -> None:
        self._store = store
        self.index_id = secrets.token_hex(8)
        self.events: dict[str, Event] = {}  # By key, oldest first, as is the next.
        self.open_alarms: dict[str, Event] = {}
        self.changed_keys: list[str] = []  # One for each addition and each update.
        self._current_keys: dict[tuple[str, str], str] = {}  # By radio name and subject.
        for event in store.read_events():
            self._index_event(event)

    def get_current_event(self, name: str, subject: str) -> Event | None:
        return self.events.get(self._current_keys.get((name, subject), ""))

    def put_event(self, event: Event) -> None:
        if event != self.events.get(event.key):
            self._index_event(event)
            self._store.add_event(event)

    def _index_event(self, event: Event) -> None:
        self.events[event.key] = event
        self.changed_keys.append(event.key)
        if event.kind in SUBJECTS:
            self._current_keys[event.name, SUBJECTS[event.kind]] = event.key
        if event.is_unacknowledged() or event.is_active_emergency():
            self.open_alarms[event.key] = event
        else:
            self.open_alarms.pop(event.key, None)
