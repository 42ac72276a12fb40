"""Sends the feed to a TAK server, which keeps neither chat nor emergencies for absent users."""

import asyncio
import contextlib
import math
import time
from functools import partial

from lxml.etree import _Element as Element
from yarl import URL

from cellmesh.gateways.bridge.bridge import (
    CALL_CHECK_INTERVAL_S,
    PING_INTERVAL_S,
    RECONNECT_INTERVAL_S,
    Bridge,
)
from cellmesh.gateways.bridge.items import (
    Alert,
    Entry,
    Eviction,
    Item,
    Marker,
    NodeStatus,
    Outage,
    Radio,
    Request,
)
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.tak.connection import WINDOW_SIZE, TakConnection, open_connection
from cellmesh.gateways.tak.events import (
    CANCEL_TYPE,
    DELETION_TYPE,
    DELIVERY_RECEIPT_TYPE,
    REFRESH_INTERVAL_S,
    UID_PREFIX,
    EventEncoder,
)
from cellmesh.gateways.tak.markers import ServerMarkers
from cellmesh.gateways.tak.missed_alerts import MissedAlerts
from cellmesh.gateways.tak.parsing import get_detail, get_timestamp, is_map_item, is_user_report
from cellmesh.gateways.tak.receiver import EventReceiver
from cellmesh.gateways.tak.replay import MAX_REPEAT_RATE_HZ, ReplayLog

DEFAULT_PORTS = {"tcp": 8087, "tls": 8089}
MAX_WINDOW_COUNT = 2  # Unanswered ones, which a new call follows: 5 s at 64 kbit/s.


async def serve_server(
    bridge: Bridge, url: URL, channel: str, position_callsign: str | None
) -> None:
    encoder = EventEncoder(bridge.locator, channel)
    outage_log = OutageLog(str(url))
    while True:
        try:
            async with open_connection(url) as connection:
                receiver = EventReceiver(bridge, encoder, channel, position_callsign)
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
        self._replay_log = ReplayLog()
        self._missed_alerts = MissedAlerts(bridge.feed, encoder)
        self._markers = ServerMarkers(bridge, encoder)
        self._refresh_time_s = -math.inf
        self._min_refresh_time_s = -math.inf  # Of one for a new user.
        self._written_keys: set[str] = set()  # Of the alerts and entries that await confirmation.
        self._unsent_keys: set[str] = set()  # Of the items in the rest of the batch.
        self._call_check_time_s = math.inf  # It is finite while a batch is being sent.

    async def run(self, outage_log: OutageLog) -> None:
        loop = asyncio.get_running_loop()
        self._feed.handle_change = lambda: loop.call_soon_threadsafe(self._wake_event.set)
        # `gather` and `TaskGroup` drop a cancellation that coincides with a task's failure.
        tasks = [
            asyncio.create_task(self._send_changes(outage_log)),
            asyncio.create_task(self._expedite_calls()),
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
        uid = event.get("uid", "")
        if is_user_report(event) and not uid.startswith(UID_PREFIX):
            lifetime_s = get_timestamp(event, "stale") - get_timestamp(event, "time")
            if self._replay_log.record_report(uid, lifetime_s, time.monotonic()):
                self._refresh_time_s = min(self._refresh_time_s, self._min_refresh_time_s)
            callsign = get_detail(event, "contact", "callsign")
            is_due = self._missed_alerts.record_report(uid, callsign, self._receiver.is_live)
            if is_due or self._replay_log.replay_time_s < math.inf:
                self._wake_event.set()
        elif event.get("type") == DELIVERY_RECEIPT_TYPE:
            self._missed_alerts.record_receipt(uid)
        elif event.get("type") in (CANCEL_TYPE, DELETION_TYPE):  # Only its radio ends a call.
            uid = uid if event.get("type") == CANCEL_TYPE else get_detail(event, "link", "uid")
            alerts = self._feed.list_items(Alert)
            self._connection.write_event(self._encoder.encode_active_alert(uid, alerts))
        elif is_map_item(event):
            self._markers.record_event(event)
        if self._receiver.is_live:
            self._connection.write_event(self._markers.encode_correction(event))
        self._receiver.handle_event(event, self._connection.write_event)

    async def _send_changes(self, outage_log: OutageLog) -> None:
        status = self._feed.get_item(NodeStatus, "status")
        await self._send_batch([self._encode_contact(status)], [], [], status)
        self._bridge.save_state()  # Without a stored contact, a kill would give no outage.
        while True:
            self._wake_event.clear()
            old_status, status = status, self._feed.get_item(NodeStatus, "status")
            is_refresh = status != old_status or time.monotonic() >= self._refresh_time_s
            self._write_missed_alerts()  # A replay has the later calls.
            events = []
            if is_refresh:
                self._refresh_time_s = time.monotonic() + REFRESH_INTERVAL_S
                radio_count = len(self._feed.list_items(Radio))
                self._min_refresh_time_s = time.monotonic() + radio_count / MAX_REPEAT_RATE_HZ
                events.append(self._encode_contact(status))
            items = self._feed.take_changes(include_unchanged=is_refresh)
            await self._send_batch(events, self._select_items(items), items, status)
            self._bridge.confirm_items(items)
            self._written_keys -= {item.key for item in items}
            outage_log.report_recovery()
            log = self._replay_log
            due_time_s = min(log.replay_time_s, log.urgent_replay_time_s, self._refresh_time_s)
            timeout_s = min(PING_INTERVAL_S, due_time_s - time.monotonic())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(max(0, timeout_s)):
                    await self._wake_event.wait()

    async def _send_batch(
        self,
        first_events: list[bytes],
        due_items: list[Item],
        items: list[Item],
        status: NodeStatus | None,
    ) -> None:
        """Return once the server has `first_events` and `due_items`, and mark `items` as shown.

        All but the alerts are paced, so that the link's buffers hold little before a new call.
        """
        start_time, ping = time.time(), self._encoder.encode_ping()

        def handle_pong() -> None:
            if self._receiver.is_live:
                self._feed.record_contact(start_time)
            else:  # A frozen server's kernel accepts a connection. Only an event ends the outage.
                assert self._connection.first_event_time is not None
                self._feed.record_outage(self._connection.first_event_time)
            self._receiver.is_live = True  # The server's stored events precede its first pong.
            self._feed.record_shown(items)

        self._call_check_time_s = time.monotonic() + CALL_CHECK_INTERVAL_S
        self._unsent_keys = {item.key for item in due_items}
        end_index = max(WINDOW_SIZE, sum(isinstance(item, Alert) for item in due_items))
        events = first_events + self._encode_items(due_items[:end_index], status)
        alerts = [item for item in items if isinstance(item, Alert)]  # The first pong covers them.
        for start_index in range(end_index, len(due_items), WINDOW_SIZE):
            self._connection.write_events(events, ping, partial(self._feed.record_shown, alerts))
            alerts = []
            await self._connection.wait_for_pongs(MAX_WINDOW_COUNT - 1)
            events = self._encode_items(due_items[start_index : start_index + WINDOW_SIZE], status)
        await self._connection.send_events(events, ping, handle_pong)
        self._call_check_time_s = math.inf

    async def _expedite_calls(self) -> None:
        """Write new calls for help into a slow batch. The next one repeats them under their IDs."""
        while True:
            await asyncio.sleep(CALL_CHECK_INTERVAL_S)
            if time.monotonic() < self._call_check_time_s:
                continue
            self._write_missed_alerts()
            new_alerts = list(filter(self._is_new_alert, self._feed.list_new_alerts()))
            repeated_keys = self._unsent_keys | self._replay_log.get_waiting_keys()
            items: list[Item] = [
                *self._feed.add_preceding_alerts(new_alerts),
                *self._feed.list_urgent_entries(self._written_keys, repeated_keys),
            ]
            if items:
                events, ping = self._encode_items(items, None), self._encoder.encode_ping()
                self._connection.write_events(events, ping, partial(self._feed.record_shown, items))

    def _write_missed_alerts(self) -> None:
        if events := self._missed_alerts.take_events():
            ping = self._encoder.encode_ping()
            self._connection.write_events(events, ping, self._missed_alerts.confirm_events)

    def _select_items(self, items: list[Item]) -> list[Item]:
        """Return those that the server needs, and before them what a user may have missed."""
        due_items = [item for item in items if self._record_item(item)]
        now_s = time.monotonic()
        has_entry = any(isinstance(item, Entry) for item in due_items)  # It must not overtake.
        is_replay = has_entry or now_s >= self._replay_log.replay_time_s
        replayed_items = self._replay_log.take_replay(now_s, is_replay)
        replayed_items += self._replay_log.take_urgent_replay(now_s)
        due_items = list({each.key: each for each in replayed_items + due_items}.values())
        return sorted(due_items, key=lambda item: not isinstance(item, Alert))

    def _record_item(self, item: Item) -> bool:
        """Return whether it is due. A refresh repeats what goes stale, and what a server undoes."""
        log = self._replay_log
        match item:
            case Radio():
                return True
            case Alert():
                return log.record_item(item, item) or item.is_active
            case Marker():
                is_imported = self._markers.get_import(item) is not None
                return log.record_item(item, item) or is_imported or not item.is_active
            case Entry() if self._feed.is_forwarded(item):
                if log.record_item(item, None):  # The history has only now been read.
                    log.request_replay()
            case Entry() | Outage():
                return log.record_item(item, None)
            case Request():
                return log.record_item(item, item.state)
            case Eviction():
                log.remove_key(item.key)
        return False

    def _encode_contact(self, status: NodeStatus | None) -> bytes:
        radio = self._feed.get_item(Radio, f"radio/{self._bridge.locator.node_name}")
        return self._encoder.encode_contact(radio, status is not None and status.is_connected)

    def _is_new_alert(self, alert: Alert) -> bool:
        return not (self._feed.is_shown(alert) or alert.key in self._written_keys)

    def _encode_items(self, items: list[Item], status: NodeStatus | None) -> list[bytes]:
        """Write the result at once: later calls rely on the server getting it first."""
        self._unsent_keys.difference_update(item.key for item in items)
        return [self._encode_item(item, status) for item in items]

    def _encode_item(self, item: Item, status: NodeStatus | None) -> bytes:
        """The result is empty if the server needs nothing."""
        match item:
            case Radio(address=self._bridge.locator.address):
                return self._encode_contact(status)
            case Radio() if status:
                return self._encoder.encode_radio(item, status.is_connected)
            case Marker():
                return self._markers.encode_marker(item)
            case Alert():
                if is_new := self._is_new_alert(item):
                    self._written_keys.add(item.key)
                events = self._encoder.encode_alert(item, is_new)
                if is_new and not item.is_converted:
                    events += self._missed_alerts.encode_receipt_requests(item)
                return events
            case Entry():
                if not self._feed.is_forwarded(item):
                    self._written_keys.add(item.key)
                return self._encoder.encode_entry(item)
            case Request():
                return self._encoder.encode_outcome(item)
            case Outage():
                return self._encoder.encode_outage(item)
        return b""
