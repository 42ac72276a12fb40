"""One connection to the broker, with blocking calls. Every failure raises `OSError`."""

import socket
import threading
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from paho.mqtt.client import Client, MQTTMessage, MQTTv5
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode
from paho.mqtt.subscribeoptions import SubscribeOptions
from yarl import URL

from cellmesh.gateways.bridge.bridge import SERVER_TIMEOUT_S
from cellmesh.gateways.mqtt.topics import STATUS_TOPIC

KEEPALIVE_S = 30
SESSION_EXPIRY_S = 7 * 86_400  # For this long, the broker queues requests for a stopped gateway.
WINDOW_SIZE = 1000  # Unacknowledged publications. Packet identifiers wrap at 65,535.


@dataclass(frozen=True, slots=True)
class BrokerSettings:
    url: URL
    password: str | None
    client_id: str
    prefix: str


class BrokerConnection:
    """Topics are relative to the prefix. The callbacks run in the network thread."""

    def __init__(
        self,
        settings: BrokerSettings,
        handle_message: Callable[[str, bytes], bool],
        handle_failure: Callable[[], None],
    ) -> None:
        """If `handle_message` returns False, the broker repeats the message later."""
        self._settings = settings
        self._prefix = f"{settings.prefix}/"
        self._handle_message = handle_message
        self._handle_failure = handle_failure
        self._condition = threading.Condition()
        self._unanswered_count = 0
        self._failure: str | None = None
        self._client = client = Client(
            CallbackAPIVersion.VERSION2,
            settings.client_id,
            protocol=MQTTv5,
            reconnect_on_failure=False,
            manual_ack=True,
        )
        client.on_connect = lambda _client, _data, _flags, code, _: self._count_reply([code])
        client.on_publish = lambda _client, _data, _id, code, _: self._count_reply([code])
        client.on_subscribe = lambda _client, _data, _id, codes, _: self._count_reply(codes)
        client.on_unsubscribe = lambda _client, _data, _id, codes, _: self._count_reply(codes)
        client.on_disconnect = lambda *_: self._record_failure("the connection was closed")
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
        assert url.raw_host and url.port
        client.connect(
            url.raw_host, url.port, KEEPALIVE_S, clean_start=False, properties=properties
        )
        if isinstance(stream := client.socket(), socket.socket):
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.loop_start()
        self._wait_for_replies(1)

    def close(self) -> None:
        """The broker then publishes the will."""
        self._client.disconnect(ReasonCode(PacketTypes.DISCONNECT, "Disconnect with will message"))
        self._client.loop_stop()

    def subscribe(self, options_by_filter: Mapping[str, SubscribeOptions]) -> None:
        self._client.subscribe([(self._prefix + k, v) for k, v in options_by_filter.items()])
        self._wait_for_replies(1)

    def unsubscribe(self, topic_filters: tuple[str, ...]) -> None:
        self._client.unsubscribe([self._prefix + each for each in topic_filters])
        self._wait_for_replies(1)

    def publish_retained(self, payloads: Mapping[str, bytes]) -> None:
        """Return once the broker has acknowledged all. With none, only check the connection."""
        publications = list(payloads.items())
        for start_index in range(0, len(publications), WINDOW_SIZE):
            window = publications[start_index : start_index + WINDOW_SIZE]
            for topic, payload in window:
                self._client.publish(self._prefix + topic, payload, qos=1, retain=True)
            self._wait_for_replies(len(window))
        self._wait_for_replies(0)

    def _wait_for_replies(self, reply_count: int) -> None:
        with self._condition:
            self._unanswered_count += reply_count
            while self._unanswered_count > 0 and not self._failure:
                earlier_count = self._unanswered_count
                if not self._condition.wait(SERVER_TIMEOUT_S) and (
                    self._unanswered_count == earlier_count
                ):
                    raise TimeoutError(f"no reply within timeout_s={SERVER_TIMEOUT_S:g}")
            if self._failure:
                raise ConnectionError(self._failure)

    def _count_reply(self, codes: list[ReasonCode]) -> None:
        with self._condition:
            for code in codes:
                if code.is_failure:
                    self._record_failure(f"the broker replied: {code}")
            self._unanswered_count -= 1
            if self._unanswered_count == 0:
                self._condition.notify()

    def _record_failure(self, reason: str) -> None:
        with self._condition:
            self._failure = self._failure or reason
            self._condition.notify()
        self._handle_failure()

    def _receive_message(self, client: Client, _data: Any, message: MQTTMessage) -> None:
        """The session may still have the subscriptions of another prefix."""
        topic = message.topic.removeprefix(self._prefix)
        if topic == message.topic or self._handle_message(topic, bytes(message.payload)):
            client.ack(message.mid, message.qos)
        else:
            self._record_failure("a request could not be stored")
