"""Keeps the broker's retained topics equal to the feed, and queues the requests that arrive."""

import contextlib
import logging
import queue
import threading
import time
import uuid
from urllib.parse import quote

import msgspec
from paho.mqtt.subscribeoptions import SubscribeOptions

from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import (
    RECONNECT_INTERVAL_S,
    Bridge,
    compute_identifier,
    parse_server_url,
)
from cellmesh.gateways.bridge.items import Eviction, Item, Message, NodeStatus, Request
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.mqtt.connection import BrokerConnection, BrokerSettings
from cellmesh.gateways.mqtt.topics import OWNED_TOPIC_FILTERS, STATUS_TOPIC, encode_item

DEFAULT_PORTS = {"mqtt": 1883, "mqtts": 8883}
MAX_REQUEST_SIZE_BYTES = 4096
MAX_PREFIX_LENGTH = 256
# A retained request without an ID would be carried out again at each connection.
_LIVE_ONLY = SubscribeOptions(qos=1, retainHandling=SubscribeOptions.RETAIN_DO_NOT_SEND)
REQUEST_OPTIONS = {"send": _LIVE_ONLY, "dismiss": _LIVE_ONLY, "send/+": SubscribeOptions(qos=1)}

logger = logging.getLogger(__name__)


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
    while True:
        try:
            BrokerSession(bridge, settings).run(outage_log)
        except OSError as error:
            outage_log.report_failure(error)
        bridge.save_state()
        time.sleep(RECONNECT_INTERVAL_S)


class BrokerSession:
    """Serves one connection."""

    def __init__(self, bridge: Bridge, settings: BrokerSettings) -> None:
        self._bridge = bridge
        self._wake_event = threading.Event()
        self._connection = BrokerConnection(settings, self._handle_message, self._wake_event.set)
        self._listed_payloads: dict[str, bytes] = {}  # What the broker had at the connection.
        self._payloads: dict[str, bytes] = {}  # What it is known to have.
        self._stored_request_topics: queue.SimpleQueue[str] = queue.SimpleQueue()

    def run(self, outage_log: OutageLog) -> None:
        feed = self._bridge.feed
        feed.handle_change = self._wake_event.set
        with contextlib.closing(self._connection) as connection:
            connection.connect()
            connection.subscribe(REQUEST_OPTIONS)
            self._list_retained_topics()
            is_complete = False
            while True:
                self._wake_event.clear()
                items = feed.take_changes(include_unchanged=not is_complete)
                payloads = self._encode_items(items)
                if not is_complete:
                    # Before the node has been read, a listed topic may still be current.
                    is_complete = any(isinstance(item, NodeStatus) for item in items)
                    default_payloads = (
                        dict.fromkeys(self._payloads, b"")
                        if is_complete
                        else {STATUS_TOPIC: b"node_down"}
                    )
                    payloads |= {k: v for k, v in default_payloads.items() if k not in payloads}
                self._publish_payloads(payloads)
                self._bridge.confirm_items(items)
                outage_log.report_recovery()
                self._wake_event.wait()

    def _list_retained_topics(self) -> None:
        """An incomplete list, from a broker that drops or defers some, only causes repeats."""
        self._connection.subscribe(dict.fromkeys(OWNED_TOPIC_FILTERS, SubscribeOptions(qos=0)))
        self._connection.unsubscribe(OWNED_TOPIC_FILTERS)
        self._payloads = self._listed_payloads.copy()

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

    def _publish_payloads(self, payloads: dict[str, bytes]) -> None:
        changes = {k: v for k, v in payloads.items() if self._payloads.get(k) != v}
        if STATUS_TOPIC in changes:  # "online" follows the topics for which it vouches.
            changes[STATUS_TOPIC] = changes.pop(STATUS_TOPIC)
        while not self._stored_request_topics.empty():
            changes[self._stored_request_topics.get()] = b""
        self._connection.publish_retained(changes)
        for topic, payload in changes.items():
            if payload or topic.startswith("nodes/"):
                self._payloads[topic] = payload
            else:
                self._payloads.pop(topic, None)

    def _handle_message(self, topic: str, payload: bytes) -> bool:
        root_level, _, client_request_id = topic.partition("/")
        if not payload:
            return True
        if root_level == "dismiss":
            try:
                self._bridge.dismiss_last_known(payload.decode(errors="replace"))
            except InputError as error:
                logger.warning("Refused a dismissal: %s", error)
        elif root_level == "send":
            self._bridge.writer.add_request(_parse_request(client_request_id, payload))
        else:
            self._listed_payloads[topic] = payload
            return True
        is_saved = self._bridge.save_state()
        if is_saved and topic.startswith("send/"):
            self._stored_request_topics.put(topic)
            self._wake_event.set()
        return is_saved


def _parse_request(client_request_id: str, payload: bytes) -> Request:
    client_request_id = client_request_id or uuid.uuid4().hex
    request_id = compute_identifier("mqtt", client_request_id, payload)
    try:
        if len(payload) > MAX_REQUEST_SIZE_BYTES:
            raise ValueError(f"it has {len(payload)} bytes; the limit is {MAX_REQUEST_SIZE_BYTES}")
        return Request(request_id, (client_request_id,), msgspec.json.decode(payload, type=Message))
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        return Request(request_id, (client_request_id,), None, error=f"invalid request: {error}")
