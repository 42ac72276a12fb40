"""Keeps the broker's retained topics equal to the feed, and queues the requests that arrive."""

import contextlib
import threading
import time
from collections import deque
from collections.abc import Iterator
from urllib.parse import quote

from paho.mqtt.subscribeoptions import SubscribeOptions

from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import (
    CALL_CHECK_INTERVAL_S,
    PING_INTERVAL_S,
    RECONNECT_INTERVAL_S,
    Bridge,
    compute_identifier,
    parse_server_url,
)
from cellmesh.gateways.bridge.items import Alert, Eviction, Item, Marker, NodeStatus
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.mqtt.connection import BrokerConnection, BrokerSettings, Publication
from cellmesh.gateways.mqtt.deliveries import DeliveryLog
from cellmesh.gateways.mqtt.receiver import REQUEST_OPTIONS, RequestReceiver
from cellmesh.gateways.mqtt.topics import (
    CALL_TOPIC_FILTERS,
    OWNED_TOPIC_FILTERS,
    STATUS_TOPIC,
    encode_emergency,
    encode_item,
)
from cellmesh.gateways.presentation import sort_calls

DEFAULT_PORTS = {"mqtt": 1883, "mqtts": 8883}
MAX_PREFIX_LENGTH = 256
STATUS_RENEWAL_INTERVAL_S = 2 * PING_INTERVAL_S  # A third of `STATUS_EXPIRY_S`.
# For what other clients publish there. Its messages are not queued for a disconnected gateway.
OTHER_CLIENTS_OPTIONS = SubscribeOptions(
    qos=0, noLocal=True, retainHandling=SubscribeOptions.RETAIN_DO_NOT_SEND
)


def create_settings(
    locator: NodeLocator, url_text: str, password: str | None, prefix: str | None
) -> BrokerSettings:
    url = parse_server_url(url_text, DEFAULT_PORTS)
    if password and not url.user:
        raise InputError("a password needs a user name: --url mqtt://USER@HOST")
    if prefix is None:
        prefix = f"cellmesh/{quote(locator.node_name, safe='')}"
    elif (
        not all(prefix.split("/"))
        or len(prefix) > MAX_PREFIX_LENGTH
        or not prefix.isprintable()
        or set(prefix) & set("#+$")
    ):
        raise InputError(
            f"--prefix must have 1 to {MAX_PREFIX_LENGTH} printable characters, "
            "without #, +, $ or an empty level"
        )
    client_id = "cellmesh" + compute_identifier(locator.mesh_id, str(locator.address))[:15]
    return BrokerSettings(url, password, client_id, prefix)


def serve_broker(bridge: Bridge, settings: BrokerSettings) -> None:
    outage_log = OutageLog(str(settings.url))
    delivery_log = DeliveryLog(bridge)
    while True:
        try:
            BrokerSession(bridge, settings, delivery_log).run(outage_log)
        except OSError as error:
            outage_log.report_failure(error)
        bridge.save_state()
        time.sleep(RECONNECT_INTERVAL_S)


class BrokerSession:
    """Serves one connection."""

    def __init__(self, bridge: Bridge, settings: BrokerSettings, delivery_log: DeliveryLog) -> None:
        self._bridge = bridge
        self._wake_event = threading.Event()
        self._connection = BrokerConnection(
            settings,
            delivery_log.reset_session,
            self._handle_message,
            self._wake_event.set,
            STATUS_RENEWAL_INTERVAL_S,
        )
        self._receiver = RequestReceiver(bridge, self._connection, delivery_log)
        self._listed_payloads: dict[str, bytes] = {}  # What the broker had at the connection.
        self._payloads: dict[str, bytes] = {}  # What it has once it has answered.
        self._unconfirmed_alert_keys: set[str] = set()
        self._cleared_topics: deque[str] = (
            deque()
        )  # By other clients. The network thread adds them.

    def run(self, outage_log: OutageLog) -> None:
        feed = self._bridge.feed
        feed.handle_change = self._wake_event.set
        with contextlib.closing(self._connection) as connection:
            connection.connect()
            start_time = time.time()
            connection.subscribe(REQUEST_OPTIONS)
            self._receiver.is_live = True
            connection.subscribe(dict.fromkeys(CALL_TOPIC_FILTERS, OTHER_CLIENTS_OPTIONS))
            self._list_retained_topics()
            feed.record_contact(start_time)  # A request that follows "online" has not waited.
            is_complete = False
            while True:
                self._wake_event.clear()
                items = feed.take_changes(include_unchanged=not is_complete)
                payloads = self._announce_calls(items) | self._encode_items(items)
                if not is_complete:
                    # Before the node has been read, a listed topic may still be current.
                    is_complete = any(isinstance(item, NodeStatus) for item in items)
                    default_payloads = (
                        dict.fromkeys(self._payloads, b"")
                        if is_complete
                        else {STATUS_TOPIC: b"node_down"}
                    )
                    payloads |= {k: v for k, v in default_payloads.items() if k not in payloads}
                self._publish_payloads(self._take_renewals() | payloads, items)
                is_stored = self._receiver.settle_requests()
                self._bridge.confirm_items(items)
                outage_log.report_recovery()
                self._wake_event.wait(PING_INTERVAL_S if is_stored else RECONNECT_INTERVAL_S)

    def _list_retained_topics(self) -> None:
        """An incomplete list, from a broker that drops or defers some, only causes repeats."""
        self._connection.subscribe(dict.fromkeys(OWNED_TOPIC_FILTERS, SubscribeOptions(qos=0)))
        self._connection.complete_round_trip(self._expedite_calls)
        self._payloads = self._listed_payloads | self._payloads

    def _take_renewals(self) -> dict[str, bytes]:
        """Return the payloads that other clients have cleared, and forget them."""
        topics = [self._cleared_topics.popleft() for _ in range(len(self._cleared_topics))]
        return {topic: self._payloads.pop(topic) for topic in topics if self._payloads.get(topic)}

    def _announce_calls(self, items: list[Item]) -> dict[str, bytes]:
        """Publish each new call, even one that has ended. Return the payloads that then apply."""
        feed = self._bridge.feed
        alerts = [item for item in items if isinstance(item, Alert)]
        evicted_items = (item.item for item in items if isinstance(item, Eviction))
        names = [each.name for each in (*alerts, *evicted_items) if isinstance(each, Alert)]
        new_alerts = {
            encode_emergency(each.name, each): each
            for each in alerts
            if not self._is_announced(each)
        }

        def handle_acknowledgement(publication: tuple[str, bytes]) -> None:
            feed.record_shown([new_alerts[publication]])
            self._unconfirmed_alert_keys.discard(new_alerts[publication].key)

        self._unconfirmed_alert_keys.update(each.key for each in new_alerts.values())
        self._connection.write_retained(new_alerts, handle_acknowledgement)
        self._payloads.update(new_alerts.keys())
        # Of a radio's active calls, the topic has that of its readable cell, or else its newest.
        all_alerts = sort_calls(feed.list_items(Alert) if names else ())
        shown_alerts = {
            each.name: each
            for each in sorted(all_alerts, key=lambda alert: not alert.is_last_known)
            if each.is_active and self._is_announced(each)
        }
        return dict(encode_emergency(name, shown_alerts.get(name)) for name in names)

    def _is_announced(self, alert: Alert) -> bool:
        """The network thread marks an alert as shown before it discards its key."""
        is_unconfirmed = alert.key in self._unconfirmed_alert_keys
        return is_unconfirmed or alert.is_converted or self._bridge.feed.is_shown(alert)

    def _encode_items(self, items: list[Item]) -> dict[str, bytes]:
        payloads: dict[str, bytes] = {}
        for item in items:
            if not isinstance(item, Eviction):
                payloads |= encode_item(item)
                continue
            for topic, payload in encode_item(item.item).items():
                if self._payloads.get(topic) == payload:  # A later request may have reused its ID.
                    payloads.setdefault(topic, b"")
        return payloads

    def _publish_payloads(self, payloads: dict[str, bytes], items: list[Item]) -> None:
        changes = {k: v for k, v in payloads.items() if self._payloads.get(k) != v}
        if STATUS_TOPIC in changes:  # "online" follows the topics for which it vouches.
            changes[STATUS_TOPIC] = changes.pop(STATUS_TOPIC)
        markers = {
            publication: [item]
            for item in items
            if isinstance(item, Marker)
            for publication in encode_item(item).items()
        }
        self._connection.publish_retained(
            self._iterate_changes(changes),
            lambda each: self._bridge.feed.record_shown(markers.get(each, ())),
        )

    def _iterate_changes(self, changes: dict[str, bytes]) -> Iterator[tuple[str, bytes]]:
        """If the broker takes long, publish new calls for help before the rest."""
        check_time_s = time.monotonic() + CALL_CHECK_INTERVAL_S
        expedited_topics: set[str] = set()  # `changes` may have an older payload for them.
        for topic, payload in changes.items():
            if time.monotonic() >= check_time_s:
                expedited_topics.update(self._expedite_calls())
                check_time_s = time.monotonic() + CALL_CHECK_INTERVAL_S
            if topic in expedited_topics:
                continue
            if payload or topic.startswith("nodes/"):
                self._payloads[topic] = payload
            else:
                self._payloads.pop(topic, None)
            yield topic, payload

    def _expedite_calls(self) -> list[str]:
        """Return the topics that are now current."""
        feed = self._bridge.feed
        items: list[Item] = [*feed.list_new_alerts(), *feed.list_urgent_entries(skipped_keys=())]
        if not items:
            return []
        payloads = self._announce_calls(items) | self._encode_items(items)
        changes = {k: v for k, v in payloads.items() if self._payloads.get(k) != v}
        self._connection.write_retained(changes.items())
        self._payloads |= changes
        return list(payloads)

    def _handle_message(self, publication: Publication) -> None:
        if publication.topic.partition("/")[0] in ("send", "dismiss"):
            self._receiver.handle_request(publication)
            self._wake_event.set()
        elif publication.payload:
            self._listed_payloads[publication.topic] = publication.payload
        else:
            self._cleared_topics.append(publication.topic)
            self._wake_event.set()
