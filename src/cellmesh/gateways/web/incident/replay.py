"""What the incident log held at an earlier time."""

from collections.abc import Sequence

from msgspec import Struct

from cellmesh.client.model import Place
from cellmesh.gateways.web.incident.log import IncidentLog
from cellmesh.gateways.web.incident.records import Conditions, Event, list_place_periods
from cellmesh.gateways.web.message_entry import MessageEntry
from cellmesh.gateways.web.radio_record import Sighting

MAX_ENTRY_COUNT = 50


class ReplayedPlace(Struct):
    owner: str
    owner_address: int
    place: Place
    written_at: float | None
    is_last_known: bool


class Replay(Struct):
    start_time: float  # Of the log.
    now: float  # The replayed time.
    radios: list[Sighting]
    alarms: list[Event]
    events: list[Event]  # The last ones, oldest first.
    messages: list[MessageEntry]
    places: list[ReplayedPlace]
    conditions: Conditions
    event_count: int  # Up to `now`.


def read_replay(
    log: IncidentLog, present_radios: Sequence[Sighting], speed: float, timestamp: float
) -> Replay:
    all_events = log.list_events()
    radios = _read_radios(log, present_radios, timestamp)
    for event in reversed(all_events):  # Undo the roster changes that followed.
        sighting = radios.get(event.name)
        if sighting and event.roster_change and event.seen_at > timestamp:
            if old := event.roster_change.old:
                sighting.roster_name, sighting.channels = old.roster_name, old.channels
            else:
                del radios[event.name]
    events = [event for event in all_events if event.seen_at <= timestamp]
    for event in events:
        if (sighting := radios.get(event.name)) is None:
            continue
        if event.kind == "status":
            sighting.status = event.text
        elif event.kind in ("gone", "shut_down", "revoked", "returned"):
            sighting.state = "alive" if event.kind == "returned" else "gone"
            sighting.has_shut_down = event.kind == "shut_down"
            sighting.is_revoked = event.kind == "revoked"
    conditions = log.contacts.read_conditions(timestamp, speed)
    contacts = log.store.read_last_contacts(timestamp)
    for sighting in radios.values():
        if contact := contacts.get(sighting.address):
            sighting.state = contact.state
            if conditions.outage != "unrecorded":  # Otherwise it may have been heard since.
                sighting.heard_at = contact.heard_at
    return Replay(
        log.store.read_start_time() or timestamp,
        timestamp,
        list(radios.values()),
        [event for event in events if _is_alarm_open(event, timestamp)],
        events[-MAX_ENTRY_COUNT:],
        log.store.read_messages(timestamp, MAX_ENTRY_COUNT),
        [
            ReplayedPlace(
                owner.name, owner.address, each.place, each.written_at, owner.state == "gone"
            )
            for each, end_time in list_place_periods(events)
            if each.place and end_time is None and (owner := radios.get(each.name))
        ],
        conditions,
        len(events),
    )


def _read_radios(
    log: IncidentLog, present_radios: Sequence[Sighting], timestamp: float
) -> dict[str, Sighting]:
    """Return each radio with its position at `timestamp`, by name."""
    fixes, radios = log.store.read_last_fixes(timestamp), {}
    for present in present_radios:
        radio = radios[present.name] = Sighting(
            present.address, present.name, present.kind, present.channels
        )
        radio.display_name, radio.roster_name = present.display_name, present.roster_name
        if fix := fixes.get(radio.address):
            radio.latitude, radio.longitude = fix.latitude, fix.longitude
            radio.fix_at, radio.is_fix_age_minimum = fix.fix_at or fix.seen_at, fix.fix_at is None
            radio.state, radio.is_position_readable = "alive", True
    return radios


def _is_alarm_open(event: Event, timestamp: float) -> bool:
    def is_pending(end_time: float | None) -> bool:
        return end_time is None or end_time > timestamp

    if event.kind == "emergency" and is_pending(event.ended_at) and is_pending(event.dismissed_at):
        return True
    return event.kind in ("emergency", "urgent_message") and is_pending(event.acknowledged_at)
