"""A copy of what the node knows, which answers every browser and outlasts the node's restarts."""

import secrets
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from cellmesh.client import NodeClient, RosterClient
from cellmesh.client.model import (
    MAX_SENT_MESSAGE_COUNT,
    CellWrite,
    Change,
    InboxGap,
    InboxItem,
    InboxMessage,
    NodeInfo,
    NodeView,
    Roster,
    SentMessage,
)
from cellmesh.gateways.follower import NodeFollower, NodeLocator
from cellmesh.gateways.meshtastic.state_file import read_state_file, write_state_file
from cellmesh.gateways.place_log import PlaceLog
from cellmesh.gateways.presentation import (
    convert_age_to_timestamp,
    get_emergency_cell,
    get_inbox_key,
)
from cellmesh.gateways.web.health import Health, HealthMonitor
from cellmesh.gateways.web.incident.log import IncidentLog, OwnCall
from cellmesh.gateways.web.incident.records import Conditions, Outage
from cellmesh.gateways.web.incident.roster import RosterRecorder
from cellmesh.gateways.web.incident.store import open_incident_store
from cellmesh.gateways.web.message_entry import MessageEntry, create_entry
from cellmesh.gateways.web.radio_record import Sighting
from cellmesh.gateways.web.sightings import SightingLog

# In mesh time. Every radio writes telemetry each 120 s, and a copy may be 60 s stale.
MAX_SILENCE_S = 180
# A node that has heard a smaller share of the other alive radios is cut off with a few of them.
MIN_HEARD_RATIO = 0.25


class PartialOutage(Struct):
    heard_count: int  # Of the other alive radios, within `max_silence_s`.
    radio_count: int
    max_silence_s: float = MAX_SILENCE_S


class RadioSnapshot(Struct):
    node_id: str  # See `NodeMirror.node_id`.
    mesh_id: str
    node_name: str
    connection_error: str | None
    silence_s: float | None  # Since any other radio was heard, if over `MAX_SILENCE_S`.
    partial_outage: PartialOutage | None
    speed: float
    now: float  # The real Unix time; browsers compute ages from it, not from their own clocks.
    radios: list[Sighting]
    health: Health

    def is_live(self) -> bool:
        return self.connection_error is None and self.silence_s is None

    def get_conditions(self) -> Conditions:
        outage: Outage | None = "partial" if self.partial_outage else None
        radios, repeaters = (
            replace(each, cycle_s=None) for each in (self.health.radios, self.health.repeaters)
        )
        return Conditions("cut_off" if self.silence_s else outage, self.speed, radios, repeaters)


class StoredEntries(Struct):
    entries: tuple[MessageEntry, ...] = ()  # The unfinished, expired and lost messages.
    format_version: Literal[1] = 1


class MessagePage(Struct):
    mirror_id: str  # Indexes are valid for one `mirror_id`.
    next_index: int
    is_complete: bool  # The node is connected, and no message follows these entries.
    inbox_id: str  # Changes when the node's disk is wiped. Empty until the node is reached.
    entries: list[MessageEntry]
    has_more: bool
    boot_ids: tuple[str, ...]  # See `NodeInfo`. Empty until the node is reached.
    evicted_until: float  # The node no longer lists what it sent up to this time.


class NodeMirror(NodeFollower):
    def __init__(self, locator: NodeLocator, sighting_log: SightingLog) -> None:
        super().__init__(locator, ("nodes", "inbox", "writes"))
        self.node_id = f"{locator.mesh_id}-{locator.address}"  # Differs for any other gateway.
        self.first_attempt_event = threading.Event()
        self._sighting_log = sighting_log
        self.incident_log = IncidentLog(open_incident_store(locator))
        self._roster_recorder = RosterRecorder(self.incident_log, sighting_log.sightings.values())
        self.place_log = PlaceLog(
            locator.get_state_path("page-places", "json"), locator.is_mesh_present
        )
        self.pending_place_count = 0
        self._health = Health()
        self._health_monitor: HealthMonitor  # Of the present connection.
        self._connection_error: str | None = f"connecting to node {locator.node_name!r}"
        self._initial_cursor = 0  # The newest when the connection started.
        self._boot_monotonic_s = time.monotonic()
        self.mirror_id = secrets.token_hex(8)
        # No entry moves, so readers need no lock. None stands for an outdated confirmation.
        self._entries: list[MessageEntry | None] = []
        self._confirmation_indexes: dict[str, int] = {}  # Into `_entries`, by key.
        self._entries_by_key: dict[str, MessageEntry] = {}
        self._newest_sort_key = 0.0
        self._inbox_sort_key = 0.0  # The highest in the present inbox.
        self._replaced_entries: dict[str, MessageEntry] = {}  # Received; not in the present inbox.
        self._entries_path = locator.get_state_path("page-messages", "json")
        stored = read_state_file(self._entries_path, StoredEntries, "lost messages are not listed")
        self._stored_entries = stored.entries if stored else ()
        self._evicted_until = 0.0
        self._load_logged_entries()

    def get_radio_snapshot(self) -> RadioSnapshot:
        speed = self._sighting_log.speed
        now, sightings = time.time(), list(self._sighting_log.sightings.values())
        others = [s for s in sightings if s.address != self.locator.address and s.heard_at]
        uptime_s = (time.monotonic() - self._boot_monotonic_s) * speed
        silence_s = min((s.compute_heard_age_s(now, speed) for s in others), default=uptime_s)
        ages_s = [s.compute_heard_age_s(now, speed) for s in others if s.state == "alive"]
        heard_count = sum(age_s <= MAX_SILENCE_S for age_s in ages_s)
        is_partial_outage = heard_count < MIN_HEARD_RATIO * len(ages_s)
        return RadioSnapshot(
            self.node_id,
            self.locator.mesh_id,
            self.locator.node_name,
            self._connection_error,
            silence_s if silence_s > MAX_SILENCE_S else None,
            PartialOutage(heard_count, len(ages_s)) if is_partial_outage else None,
            speed,
            now,
            sightings,
            self._health,
        )

    def get_message_page(
        self, mirror_id: str, start_index: int, max_entry_count: int
    ) -> MessagePage:
        """Return the entries from `start_index`, or from the first if `mirror_id` is another's."""
        if mirror_id != self.mirror_id:
            start_index = 0
        is_complete = (
            self._connection_error is None and self.inbox_position.cursor >= self._initial_cursor
        )
        entry_count = len(self._entries)
        end_index, entries = min(max(0, start_index), entry_count), list[MessageEntry]()
        while end_index < entry_count and len(entries) < max_entry_count:
            entries.extend(filter(None, [self._entries[end_index]]))
            end_index += 1
        has_more = end_index < entry_count
        return MessagePage(
            self.mirror_id,
            end_index,
            is_complete and not has_more,
            self.inbox_position.inbox_id,
            entries,
            has_more,
            self._sighting_log.node_boot_ids,
            self._evicted_until,
        )

    def handle_connection(self, node: NodeClient, info: NodeInfo) -> None:
        self._initial_cursor = info.inbox_cursor
        self._sighting_log.record_connection(info)
        self._boot_monotonic_s = time.monotonic() - info.uptime_s / info.speed
        self._reconcile_sent_messages(node.list_sent_messages())
        self.incident_log.restore_file()
        self._poll_views(node, info.speed)
        self._health_monitor = HealthMonitor(info)
        self._measure_health(info)
        self._connection_error = None
        self.first_attempt_event.set()

    def handle_timer(self, node: NodeClient) -> None:
        # Polling, because the time since a radio was last heard changes without a notification.
        self._poll_views(node, self._sighting_log.speed)
        self._measure_health(node.get_info())

    def handle_streamed_view(self, view: NodeView) -> None:
        self._sighting_log.record_streamed_view(view)  # The node may die before the next poll.
        sighting = self._sighting_log.sightings.get(view.address)
        self.incident_log.record_view(view, sighting or Sighting(view.address, view.name), None)
        self._record_places(view, None)

    def handle_idle_stream(self) -> None:
        self._sighting_log.store_changes()
        self.incident_log.store.flush()
        self.place_log.flush()

    def handle_disconnection(self, error: Exception) -> None:
        self.handle_idle_stream()
        self.incident_log.contacts.record_disconnection()
        self._connection_error = str(error)
        self._health = Health(self._health.radios, self._health.repeaters)
        self.first_attempt_event.set()

    def handle_change(self, node: NodeClient, change: Change) -> None:
        newest_sort_key = self._newest_sort_key
        if isinstance(change, SentMessage):
            entry = self._create_sent_entry(change, newest_sort_key)
            previous = self._entries_by_key.get(entry.key)
            # Up to 1,000 confirmations, each with a sync, would delay the alarms behind them.
            if not (entry.confirmation and previous and previous.state == entry.state):
                self._store_entries(self._entries_by_key | {entry.key: entry})  # Before it shows.
            self._add_entry(entry)
        elif isinstance(change, NodeView) and change.address == self.locator.address:
            self._read_own_writes(node, change)
        elif isinstance(change, NodeView) and change.state == "gone":
            sighting = self._sighting_log.sightings.get(change.address)
            if sighting and sighting.state == "alive":  # The node may die before the next poll.
                self._poll_views(node, self._sighting_log.speed)
        elif isinstance(change, InboxMessage | InboxGap):
            if isinstance(change, InboxMessage):
                self.incident_log.record_message(change)
            if not self.inbox_position.cursor:  # A restored inbox may start before those shown.
                self._inbox_sort_key = 0
                self._replaced_entries = {
                    key: entry
                    for key, entry in self._entries_by_key.items()
                    if entry.state == "received"
                }
            is_new = change.cursor > self._initial_cursor
            self._add_inbox_item(change, newest_sort_key if is_new else self._inbox_sort_key)

    def _poll_views(self, node: NodeClient, speed: float) -> None:
        request_time_s = time.monotonic()
        views = node.list_nodes()
        uptime_s = (request_time_s - self._boot_monotonic_s) * speed
        for address, name in self._sighting_log.rename_removed_radios(views).items():
            self.incident_log.record_name(address, self._sighting_log.sightings[address].name)
            self._roster_recorder.remove_name(name)
        self._sighting_log.record_views(views, speed, request_time_s, uptime_s)
        sightings = self._sighting_log.sightings
        convert_age = partial(convert_age_to_timestamp, speed=speed, request_time_s=request_time_s)
        self._roster_recorder.record_views(views, self._read_roster)
        for view in views:
            self.incident_log.record_view(view, sightings[view.address], convert_age)
            self._record_places(view, convert_age)
            if view.address == self.locator.address:
                self._read_own_writes(node, view)
        snapshot = self.get_radio_snapshot()
        self.incident_log.contacts.record_poll(
            snapshot.now, snapshot.radios, snapshot.get_conditions()
        )
        self.incident_log.store.flush()
        self.place_log.flush()

    def _read_roster(self) -> Roster:
        with RosterClient(self.locator.data_directory, self.locator.node_name) as client:
            return client.get_roster()

    def _record_places(self, view: NodeView, convert_age: Callable[[float], float] | None) -> None:
        for change in self.place_log.record_view(view, convert_age):
            self.incident_log.record_place(change)

    def _read_own_writes(self, node: NodeClient, own_view: NodeView) -> None:
        writes = (
            CellWrite(name, None, c.version, "pending") for name, c in own_view.places.items()
        )
        self.pending_place_count = sum(node.get_cell_state(each) == "pending" for each in writes)
        cell, own_call = get_emergency_cell(own_view), None
        if cell and cell.value.active and cell.value.call_id:
            state = node.get_cell_state(CellWrite("emergency", None, cell.version, "pending"))
            own_call = OwnCall(cell.value.call_id, cell.value.text, state)
        self.incident_log.own_call = own_call

    def _measure_health(self, info: NodeInfo) -> None:
        self._health = self._health_monitor.measure_health(
            info, time.time(), self._sighting_log.sightings.values(), self._entries_by_key.values()
        )

    def _load_logged_entries(self) -> None:
        """The node may be down, or have lost them. `_stored_entries` reach the disk first."""
        stored_entries = {entry.key: entry for entry in self._stored_entries}
        for entry in self.incident_log.initial_messages:
            if entry.is_unfinished():
                self._index_entry(stored_entries.get(entry.key, entry))
            else:
                self._index_entry(entry)

    def _add_inbox_item(self, item: InboxItem, min_sort_key: float) -> None:
        if previous := self._entries_by_key.get(get_inbox_key(item)):  # A replaced disk had it.
            self._replaced_entries.pop(previous.key, None)
            self._inbox_sort_key = max(self._inbox_sort_key, previous.sort_key)
        else:
            self._inbox_sort_key = max(item.received_at, min_sort_key)
            if isinstance(item, InboxMessage):
                item = self._mark_order(item, self._inbox_sort_key)
            entry = create_entry(item, self.locator.node_name)
            self._add_entry(replace(entry, sort_key=self._inbox_sort_key))

    def _mark_order(self, message: InboxMessage, sort_key: float) -> InboxMessage:
        """The node's marks do not cover the messages of a replaced disk, which stand above."""
        session, _, number = message.message_id.rpartition("-")
        is_order_unknown = False
        for entry in self._replaced_entries.values():
            if entry.sender != message.sender or entry.sort_key > sort_key:
                continue
            other_session, _, other_number = entry.key.rpartition("-")
            if other_session != session:
                is_order_unknown |= message.sent_at is None or message.sent_at < entry.timestamp
            elif int(other_number) > int(number):
                return replace(message, is_late=True, is_order_unknown=False)
        if is_order_unknown and not message.is_late:
            return replace(message, is_order_unknown=True)
        return message

    def _create_sent_entry(self, message: SentMessage, min_sort_key: float) -> MessageEntry:
        entry = create_entry(message, self.locator.node_name)
        if previous := self._entries_by_key.get(entry.key):
            if _is_state_reverted(previous, entry):
                return replace(previous, is_unlisted=True)
            sort_key = previous.sort_key
        else:
            sort_key = max(entry.timestamp, min_sort_key)
        return replace(entry, sort_key=sort_key)

    def _reconcile_sent_messages(self, messages: list[SentMessage]) -> None:
        """A node whose disk was replaced neither sends nor follows the messages that it lacks."""
        message_ids = {message.message_id for message in messages}
        is_full = len(messages) >= MAX_SENT_MESSAGE_COUNT
        self._evicted_until = evicted_until = messages[0].sent_at if is_full else 0
        for entry in self._stored_entries:
            is_evicted = entry.state != "lost" and entry.timestamp <= evicted_until
            if not (entry.key in message_ids or entry.key in self._entries_by_key or is_evicted):
                self._add_entry(replace(entry, state="lost") if entry.is_unfinished() else entry)
        for entry in list(self._entries_by_key.values()):
            if entry.key in message_ids:
                continue
            is_evicted = entry.timestamp <= evicted_until
            if entry.is_unfinished():
                self._add_entry(replace(entry, state="evicted" if is_evicted else "lost"))
            elif entry.state in ("acknowledged", "delivered") and not is_evicted:
                self._add_entry(replace(entry, is_unlisted=True))
        sort_key = 0.0  # A restored message may precede those that are shown.
        for message in messages:
            entry = self._create_sent_entry(message, sort_key)
            self._add_entry(entry)
            sort_key = max(sort_key, entry.sort_key)
        self._store_entries(self._entries_by_key)

    def _store_entries(self, entries_by_key: dict[str, MessageEntry]) -> None:
        """A later gateway needs these to tell which messages the node has lost."""
        entries = tuple(
            entry
            for entry in entries_by_key.values()
            if entry.is_unfinished() or entry.state in ("expired", "lost")
        )[-MAX_SENT_MESSAGE_COUNT:]
        if entries or self._stored_entries:  # Even if equal: a restore may have replaced the file.
            self._stored_entries = entries
            write_state_file(self._entries_path, StoredEntries(entries))

    def _add_entry(self, entry: MessageEntry) -> None:
        if entry != (previous := self._entries_by_key.get(entry.key)):
            if previous is None and entry.is_urgent_from_other_client():
                self.incident_log.record_sent_message(entry, self.locator.address)
            self._index_entry(entry)
            self.incident_log.store.add_message(entry)

    def _index_entry(self, entry: MessageEntry) -> None:
        self._entries_by_key[entry.key] = entry
        self._entries.append(entry)
        if entry.confirmation:  # Each of up to 1,000 updates lists up to 1,000 names.
            if (index := self._confirmation_indexes.get(entry.key)) is not None:
                self._entries[index] = None
            self._confirmation_indexes[entry.key] = len(self._entries) - 1
        self._newest_sort_key = max(self._newest_sort_key, entry.sort_key)


def _is_state_reverted(previous: MessageEntry, entry: MessageEntry) -> bool:
    """A restored node lists the state at the time of its backup."""
    if previous.state == "delivered":
        return entry.state != "delivered"
    return (previous.state, entry.state) == ("acknowledged", "pending")
