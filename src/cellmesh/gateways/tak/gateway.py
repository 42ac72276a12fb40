"""Sends the feed to a TAK server, which keeps neither chat nor emergencies for absent users."""

import asyncio
import contextlib
import math
import time

from lxml.etree import _Element as Element
from yarl import URL

from cellmesh.gateways.bridge.bridge import RECONNECT_INTERVAL_S, Bridge
from cellmesh.gateways.bridge.items import (
    Alert,
    Entry,
    Eviction,
    Item,
    Marker,
    NodeStatus,
    PlaceImport,
    Radio,
    Request,
)
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.tak.connection import TakConnection, open_connection
from cellmesh.gateways.tak.events import REFRESH_INTERVAL_S, UID_PREFIX, EventEncoder
from cellmesh.gateways.tak.parsing import get_timestamp, is_user_report
from cellmesh.gateways.tak.receiver import EventReceiver

DEFAULT_PORTS = {"tcp": 8087, "tls": 8089}
PING_INTERVAL_S = 15
MIN_USER_LIFETIME_S = 60


async def serve_server(
    bridge: Bridge, url: URL, channel: str, position_callsign: str | None
) -> None:
    encoder = EventEncoder(bridge.locator, channel)
    receiver = EventReceiver(bridge, encoder, channel, position_callsign)
    outage_log = OutageLog(str(url))
    while True:
        try:
            async with open_connection(url) as connection:
                await TakSession(bridge, encoder, receiver, connection).run(outage_log)
        except OSError as error:
            outage_log.report_failure(error)
        bridge.save_state()
        await asyncio.sleep(RECONNECT_INTERVAL_S)


class TakSession:
    """Serves one connection."""

    def __init__(
        self,
        bridge: Bridge,
        encoder: EventEncoder,
        receiver: EventReceiver,
        connection: TakConnection,
    ) -> None:
        self._bridge = bridge
        self._feed = bridge.feed
        self._encoder = encoder
        self._receiver = receiver
        self._connection = connection
        self._wake_event = asyncio.Event()
        self._user_deadlines_s: dict[str, float] = {}  # By UID: when the last report goes stale.
        self._sent_states: dict[str, object] = {}
        self._has_new_user = False

    async def run(self, outage_log: OutageLog) -> None:
        loop = asyncio.get_running_loop()
        self._feed.handle_change = lambda: loop.call_soon_threadsafe(self._wake_event.set)
        # `gather` and `TaskGroup` drop a cancellation that coincides with a task's failure.
        tasks = [
            asyncio.create_task(self._send_changes(outage_log)),
            asyncio.create_task(self._connection.receive_events(self._handle_event)),
        ]
        try:
            ended_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
            ended_tasks.pop().result()
        finally:
            self._feed.handle_change = lambda: None
            for task in tasks:
                if not task.cancel() and not task.cancelled():
                    task.exception()  # Otherwise asyncio logs it as never retrieved.

    def _handle_event(self, event: Element) -> None:
        uid, now_s = event.get("uid", ""), time.monotonic()
        if is_user_report(event) and not uid.startswith(UID_PREFIX):
            if now_s > self._user_deadlines_s.get(uid, -math.inf):
                self._has_new_user = True
                self._wake_event.set()
            lifetime_s = get_timestamp(event, "stale") - get_timestamp(event, "time")
            self._user_deadlines_s[uid] = now_s + max(MIN_USER_LIFETIME_S, lifetime_s)
        self._receiver.handle_event(event, self._connection.write_event)

    async def _send_changes(self, outage_log: OutageLog) -> None:
        refresh_time_s = -math.inf
        status = None
        while True:
            self._wake_event.clear()
            old_status, status = status, self._feed.get_item(NodeStatus, "status")
            # The history is in the feed only once the node has been read.
            is_replay = self._has_new_user and status is not None
            is_refresh = is_replay or status != old_status or time.monotonic() >= refresh_time_s
            events = []
            if is_replay:
                self._has_new_user = False
                self._sent_states.clear()
            if is_refresh:
                refresh_time_s = time.monotonic() + REFRESH_INTERVAL_S
                events.append(self._encode_contact(status))
            items = self._feed.take_changes(include_unchanged=is_refresh)
            events += [self._encode_item(item, status, is_replay) for item in items]
            await self._connection.send_events(events, self._encoder.encode_ping())
            self._bridge.confirm_items(items)
            outage_log.report_recovery()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PING_INTERVAL_S):
                    await self._wake_event.wait()

    def _encode_contact(self, status: NodeStatus | None) -> bytes:
        radio = self._feed.get_item(Radio, f"radio/{self._bridge.locator.node_name}")
        return self._encoder.encode_contact(radio, status is not None and status.is_connected)

    def _encode_item(self, item: Item, status: NodeStatus | None, is_replay: bool) -> bytes:
        """The result is empty if the server needs nothing. A refresh repeats what goes stale."""
        match item:
            case Radio(address=self._bridge.locator.address):
                return self._encode_contact(status)
            case Radio() if status:
                return self._encoder.encode_radio(item, status.is_connected)
            case Marker() if self._record_state(item.key, item) and not self._is_imported(item):
                return self._encoder.encode_marker(item)
            case Alert() if self._record_state(item.key, item.is_active) or item.is_active:
                return self._encoder.encode_alert(item)
            case Entry() if is_replay or not self._feed.is_forwarded(item):
                return self._encoder.encode_entry(item)
            case Request() if self._record_state(item.key, item.state):
                return self._encoder.encode_outcome(item)
            case Eviction():
                self._sent_states.pop(item.key, None)
        return b""

    def _is_imported(self, marker: Marker) -> bool:
        """TAK users already have such a place, under its original UID."""
        address, place_id = marker.logged.key
        is_own = address == self._bridge.locator.address
        return is_own and self._feed.get_item(PlaceImport, f"import/{place_id}") is not None

    def _record_state(self, key: str, state: object) -> bool:
        """Return whether it differs from the last one that was sent."""
        is_changed = self._sent_states.get(key) != state
        self._sent_states[key] = state
        return is_changed
