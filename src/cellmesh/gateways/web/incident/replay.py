"""What the incident log held at an earlier time."""

from collections.abc import Sequence

from msgspec import Struct

from cellmesh.client.model import Place
from cellmesh.gateways.web.incident.log import IncidentLog
from cellmesh.gateways.web.incident.store import Event, list_place_periods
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


def read_replay(log: IncidentLog, present_radios: Sequence[Sighting], timestamp: float) -> Replay:
    radio_count = max((radio.address + 1 for radio in present_radios), default=0)
    fixes = log.store.read_last_fixes(radio_count, timestamp)
    radios = {}
    for present in present_radios:
        radio = radios[present.name] = Sighting(
            present.address, present.name, present.kind, present.channels
        )
        radio.display_name, radio.roster_name = present.display_name, present.roster_name
        if fix := fixes.get(radio.address):
            radio.latitude, radio.longitude = fix.latitude, fix.longitude
            radio.fix_at, radio.is_fix_age_minimum = fix.fix_at or fix.seen_at, fix.fix_at is None
            radio.state, radio.is_position_readable = "alive", True
    events = [event for event in log.list_events() if event.seen_at <= timestamp]
    for event in events:
        if (sighting := radios.get(event.name)) is None:
            continue
        if event.kind == "status":
            sighting.status = event.text
        elif event.kind in ("gone", "shut_down", "returned"):
            sighting.state = "alive" if event.kind == "returned" else "gone"
            sighting.has_shut_down = event.kind == "shut_down"
    return Replay(
        log.store.read_start_time(radio_count) or timestamp,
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
    )


def _is_alarm_open(event: Event, timestamp: float) -> bool:
    def is_pending(end_time: float | None) -> bool:
        return end_time is None or end_time > timestamp

    if event.kind == "emergency" and is_pending(event.ended_at) and is_pending(event.dismissed_at):
        return True
    return event.kind in ("emergency", "urgent_message") and is_pending(event.acknowledged_at)
