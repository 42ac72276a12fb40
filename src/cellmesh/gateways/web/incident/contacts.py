"""Records which radios were in contact, and when the gateway was able to tell."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from cellmesh.gateways.web.incident.records import Conditions, Contact, Period
from cellmesh.gateways.web.incident.store import IncidentStore
from cellmesh.gateways.web.radio_record import Sighting

MIN_RECORDED_SILENCE_S = 60  # In mesh time. It is the lowest overdue threshold of the page.
MAX_POLL_INTERVAL_S = 10  # In real time. After a longer one, the gateway or its node was paused.


class ContactRecorder:
    """One thread records. Any thread may call `read_conditions`."""

    def __init__(self, store: IncidentStore) -> None:
        self._store = store
        self._contacts = store.read_last_contacts(math.inf)
        self._period: Period | None = None  # While the node is connected.

    def record_poll(
        self, now: float, sightings: Iterable[Sighting], conditions: Conditions
    ) -> None:
        for sighting in sightings:
            heard_at = None
            age_s = sighting.compute_heard_age_s(now, conditions.speed)
            if sighting.heard_at and age_s > MIN_RECORDED_SILENCE_S:
                heard_at = math.floor(
                    sighting.heard_at - sighting.heard_offset_s / conditions.speed
                )
            contact = Contact(sighting.address, now, sighting.state, heard_at)
            previous = self._contacts.get(sighting.address)
            if previous is None or (previous.state, previous.heard_at) != (contact.state, heard_at):
                self._contacts[sighting.address] = contact
                self._store.add_contact(contact)
        period = self._get_open_period(now)
        if period and now >= period.end_time:
            self._store.add_period(period := replace(period, end_time=now))
        if period is None or period.end_time != now or period.conditions != conditions:
            self._store.add_period(period := Period(now, now, conditions))
        self._period = period

    def record_disconnection(self) -> None:
        self._period = None

    def read_conditions(self, timestamp: float, speed: float) -> Conditions:
        """`speed` is the present one if nothing was recorded at `timestamp`."""
        period = self._get_open_period(timestamp) or self._store.read_period(timestamp)
        return period.conditions if period else Conditions("unrecorded", speed)

    def _get_open_period(self, timestamp: float) -> Period | None:
        period = self._period
        if period and period.start_time <= timestamp <= period.end_time + MAX_POLL_INTERVAL_S:
            return period
        return None
