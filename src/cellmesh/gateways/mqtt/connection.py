"""One connection to the broker, with blocking calls. Every failure raises `OSError`."""

import math
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from paho.mqtt.client import Client, ConnectFlags, MQTTMessage, MQTTv5
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode
from paho.mqtt.subscribeoptions import SubscribeOptions
from yarl import URL

from cellmesh.gateways.bridge.bridge import (
    CALL_CHECK_INTERVAL_S,
    MAX_STORED_EVENTS_DURATION_S,
    SERVER_TIMEOUT_S,
)
from cellmesh.gateways.mqtt.topics import OWNED_TOPIC_FILTERS, STATUS_TOPIC

KEEPALIVE_S = 30
SESSION_EXPIRY_S = 7 * 86_400  # For this long, the broker queues requests for a stopped gateway.
# A broker that crashes restores its retained topics, but not the will. So the status expires.
STATUS_EXPIRY_S = 90
MAX_RECEIVE_COUNT = 65_535  # The largest Receive Maximum, and its default.
WINDOW_SIZE = 20  # Unacknowledged publications, unless the broker's Receive Maximum is lower.


@dataclass(frozen=True, slots=True)
class BrokerSettings:
    url: URL
    password: str | None
    client_id: str
    prefix: str


class Publication(NamedTuple):
    topic: str
    payload: bytes
    packet_id: int  # 0 for QoS 0.
    is_duplicate: bool
    is_retained: bool


ReplyHandler = Callable[[ReasonCode], object]


class BrokerConnection:
    """Topics are relative to the prefix. The callbacks run in the network thread."""

    def __init__(
        self,
        settings: BrokerSettings,
        handle_new_session: Callable[[], None],
        handle_message: Callable[[Publication], None],
        handle_failure: Callable[[], None],
        status_renewal_interval_s: float,
    ) -> None:
        """The broker repeats a message at each connection, until `acknowledge_message`."""
        self._settings = settings
        self._prefix = f"{settings.prefix}/"
        self._handle_new_session = handle_new_session
        self._handle_message = handle_message
        self._handle_failure = handle_failure
        self._condition = threading.Condition()
        # One for each unanswered request. Publications are answered in order (MQTT-4.6.0-2).
        self._reply_handlers: deque[ReplyHandler] = deque()
        self._window_size = WINDOW_SIZE
        self._failure: str | None = None
        self._reply_count = 0
        # Until the deadline, a message also restarts the timeout of a reply that is behind it.
        self._stored_message_count = 0
        self._stored_messages_deadline_s = time.monotonic() + MAX_STORED_EVENTS_DURATION_S
        self._keepalive_time_s = -math.inf
        self._status_payload = b""
        self._status_renewal_interval_s = status_renewal_interval_s
        self._status_renewal_time_s = math.inf
        self._renewal_ids: set[int] = set()  # paho reports these as published without a reply.
        self._renewal_lock = threading.Lock()
        self._client = client = Client(
            CallbackAPIVersion.VERSION2,
            settings.client_id,
            protocol=MQTTv5,
            reconnect_on_failure=False,
            manual_ack=True,
        )
        client.on_connect = self._receive_connection_reply
        client.on_publish = lambda _client, _data, mid, code, _: self._finish_publication(mid, code)
        client.on_subscribe = lambda _client, _data, _id, codes, _: self._receive_reply(codes)
        client.on_unsubscribe = lambda _client, _data, _id, codes, _: self._receive_reply(codes)
        client.on_disconnect = lambda _client, _data, flags, code, _: self._record_failure(
            f"the broker closed the connection: {code}"
            if flags.is_disconnect_packet_from_server
            else "the connection was closed"
        )
        client.on_message = self._receive_message

    def connect(self) -> None:
        url, client = self._settings.url, self._client
        if url.user:
            client.username_pw_set(url.user, self._settings.password)
        if url.scheme == "mqtts":
            client.tls_set()
        client.will_set(self._prefix + STATUS_TOPIC, b"offline", qos=1, retain=True)
        properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
        properties.SessionExpiryInterval = SESSION_EXPIRY_S
        # mosquitto's default is 20. With this, all queued requests precede its first reply.
        properties.ReceiveMaximum = MAX_RECEIVE_COUNT
        assert url.raw_host and url.port
        self._reply_handlers.append(self._create_check("the connection"))
        client.connect(
            url.raw_host, url.port, KEEPALIVE_S, clean_start=False, properties=properties
        )
        if isinstance(stream := client.socket(), socket.socket):
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.loop_start()
        self._wait_for_replies()

    def close(self) -> None:
        """The broker then publishes the will."""
        self._client.disconnect(ReasonCode(PacketTypes.DISCONNECT, "Disconnect with will message"))
        self._client.loop_stop()

    def subscribe(self, options_by_filter: Mapping[str, SubscribeOptions]) -> None:
        filters = [(self._prefix + k, v) for k, v in options_by_filter.items()]
        self._reply_handlers.append(self._create_check(f"one of {[each for each, _ in filters]}"))
        self._client.subscribe(filters)
        self._wait_for_replies()

    def complete_round_trip(self, handle_delay: Callable[[], object] = lambda: None) -> None:
        """Unsubscribe from the gateway's own topics, and return once the broker has answered.

        It has then handled all that this connection has sent. While its stored messages delay
        the answer, `handle_delay` is called every `CALL_CHECK_INTERVAL_S`. It may publish.
        """
        self._send_unsubscription()
        self._wait_for_replies(handle_delay=handle_delay)

    def publish_retained(
        self,
        publications: Iterable[tuple[str, bytes]],
        handle_acknowledgement: Callable[[tuple[str, bytes]], object],
    ) -> None:
        """Return once the broker has acknowledged all. With none, only check the connection."""
        self.write_retained(publications, handle_acknowledgement)
        self._wait_for_replies()

    def write_retained(
        self,
        publications: Iterable[tuple[str, bytes]],
        handle_acknowledgement: Callable[[tuple[str, bytes]], object] = lambda publication: None,
    ) -> None:
        """Like `publish_retained`, but wait only while the window is full."""
        for publication in publications:

            def handle_reply(code: ReasonCode, sent: tuple[str, bytes] = publication) -> None:
                self._create_check(f"the topic {self._prefix}{sent[0]}")(code)
                if not code.is_failure:
                    handle_acknowledgement(sent)

            self._publish(*publication, handle_reply)

    def clear_topics(self, topics: list[str]) -> list[str]:
        """Return those that the broker has refused to clear."""
        codes: list[ReasonCode] = []
        for topic in topics:
            self._publish(topic, b"", codes.append)
        self._wait_for_replies()
        return [topic for topic, code in zip(topics, codes, strict=True) if code.is_failure]

    def acknowledge_message(self, publication: Publication) -> None:
        self._client.ack(publication.packet_id, qos=1 if publication.packet_id else 0)

    def _send_unsubscription(self) -> None:
        self._reply_handlers.append(self._create_check("to end a subscription"))
        self._client.unsubscribe([self._prefix + each for each in OWNED_TOPIC_FILTERS])

    def _publish(self, topic: str, payload: bytes, handle_reply: ReplyHandler) -> None:
        """paho ignores the broker's Receive Maximum (MQTT-3.3.4-7)."""
        self._wait_for_replies(self._window_size - 1)
        self._reply_handlers.append(handle_reply)
        if topic == STATUS_TOPIC:
            self._publish_status(payload, qos=1)
            # In an absent subscriber's queue, the will outlasts that one. This copy has no expiry.
            self._wait_for_replies(self._window_size - 1)
            self._reply_handlers.append(self._create_check(f"the topic {self._prefix}{topic}"))
            self._client.publish(self._prefix + topic, payload, qos=1, retain=False)
        else:
            self._client.publish(self._prefix + topic, payload, qos=1, retain=True)

    def _publish_status(self, payload: bytes, qos: int) -> int:
        """Return paho's message ID."""
        self._status_payload = payload
        self._status_renewal_time_s = time.monotonic() + self._status_renewal_interval_s
        properties = Properties(PacketTypes.PUBLISH)  # type: ignore[no-untyped-call]
        properties.MessageExpiryInterval = STATUS_EXPIRY_S
        return self._client.publish(self._prefix + STATUS_TOPIC, payload, qos, True, properties).mid

    def _renew_status(self) -> None:
        """With QoS 1, renewals would fill the queue of an absent subscriber, and displace calls."""
        if time.monotonic() >= self._status_renewal_time_s:
            with self._renewal_lock:
                self._renewal_ids.add(self._publish_status(self._status_payload, qos=0))

    def _finish_publication(self, message_id: int, code: ReasonCode) -> None:
        with self._renewal_lock:
            if message_id in self._renewal_ids:
                self._renewal_ids.remove(message_id)
                return
        self._receive_reply([code])

    def _create_check(self, subject: str) -> ReplyHandler:
        def check_reply(code: ReasonCode) -> None:
            if code.is_failure:
                self._record_failure(f"the broker refused {subject}: {code}")

        return check_reply

    def _wait_for_replies(
        self, max_unanswered_count: int = 0, handle_delay: Callable[[], object] = lambda: None
    ) -> None:
        def is_finished() -> bool:
            return len(self._reply_handlers) <= max_unanswered_count or bool(self._failure)

        idle_duration_s = 0.0
        while True:
            self._renew_status()
            with self._condition:
                reply_count, message_count = self._reply_count, self._stored_message_count
                if self._condition.wait_for(is_finished, CALL_CHECK_INTERVAL_S):
                    break
            if self._reply_count != reply_count:
                idle_duration_s = 0
            elif self._stored_message_count != message_count:
                idle_duration_s = 0
                self._postpone_keepalive()
                handle_delay()
            elif (idle_duration_s := idle_duration_s + CALL_CHECK_INTERVAL_S) >= SERVER_TIMEOUT_S:
                raise TimeoutError(f"no reply within timeout_s={SERVER_TIMEOUT_S:g}")
        if self._failure:
            raise ConnectionError(self._failure)

    def _postpone_keepalive(self) -> None:
        """paho pings after `KEEPALIVE_S` without a request, and disconnects at a late answer."""
        if time.monotonic() >= self._keepalive_time_s:
            self._keepalive_time_s = time.monotonic() + KEEPALIVE_S / 3
            self._send_unsubscription()

    def _receive_connection_reply(
        self, _client: Client, _data: Any, flags: ConnectFlags, code: ReasonCode, properties: Any
    ) -> None:
        receive_count = getattr(properties, "ReceiveMaximum", MAX_RECEIVE_COUNT)
        self._window_size = min(WINDOW_SIZE, receive_count)
        if not (code.is_failure or flags.session_present):
            self._handle_new_session()
        self._receive_reply([code])

    def _receive_reply(self, codes: list[ReasonCode]) -> None:
        self._reply_handlers[0](max(codes, key=lambda code: code.is_failure))
        with self._condition:
            self._reply_handlers.popleft()
            self._reply_count += 1
            self._condition.notify()

    def _record_failure(self, reason: str) -> None:
        with self._condition:
            self._failure = self._failure or reason
            self._condition.notify()
        self._handle_failure()

    def _receive_message(self, _client: Client, _data: Any, message: MQTTMessage) -> None:
        """The session may still have the subscriptions of another prefix."""
        if time.monotonic() < self._stored_messages_deadline_s:
            self._stored_message_count += 1
        topic = message.topic.removeprefix(self._prefix)
        packet_id = message.mid if message.qos else 0
        publication = Publication(
            topic, bytes(message.payload), packet_id, bool(message.dup), bool(message.retain)
        )
        if topic == message.topic:
            self.acknowledge_message(publication)
        else:
            self._handle_message(publication)
