"""Records each roster change once. A node that has lost its disk shows earlier entries again."""

from collections.abc import Callable, Iterable, Sequence
from functools import cache

from cellmesh.client.model import NodeView, Roster, RosterEntry
from cellmesh.gateways.web.incident.log import IncidentLog
from cellmesh.gateways.web.incident.records import RosterChange, RosterFields
from cellmesh.gateways.web.radio_record import Sighting


class RosterRecorder:
    def __init__(self, log: IncidentLog, sightings: Iterable[Sighting]) -> None:
        self._log = log
        self._fields = {each.name: _get_fields(each) for each in sightings}  # By radio name.
        self._logged_versions: set[tuple[str, int]] = set()  # With the radio's name.
        for event in log.list_events():
            if event.roster_change:
                self._note_change(event.name, event.roster_change)

    def record_views(self, views: Sequence[NodeView], get_roster: Callable[[], Roster]) -> None:
        @cache
        def get_entries() -> dict[int, RosterEntry]:
            return {entry.address: entry for entry in get_roster().entries}

        if not self._fields:  # At a first start, no radio has joined.
            self._fields = {view.name: _get_fields(view) for view in views}
        for view in views:
            old = self._fields.get(view.name)
            if old == _get_fields(view) or (entry := get_entries().get(view.address)) is None:
                continue
            is_new = entry.version > 0 and (view.name, entry.version) not in self._logged_versions
            change = RosterChange(old, _get_fields(entry), entry.version)
            if old is None or (is_new and change.new != old):
                self._note_change(view.name, change)
                self._log.record_roster_change(view.name, change)

    def remove_name(self, name: str) -> None:
        """The next radio with `name` is a new one."""
        self._fields.pop(name, None)

    def _note_change(self, name: str, change: RosterChange) -> None:
        self._fields[name] = change.new
        self._logged_versions.add((name, change.version))


def _get_fields(radio: NodeView | Sighting | RosterEntry) -> RosterFields:
    return RosterFields(radio.roster_name, radio.channels)
