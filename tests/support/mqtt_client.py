"""An MQTT 3.1.1 client that records the topics under one prefix."""

import json
import socket
import threading

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from tests.support.live_mesh import TIMEOUT_S


class MqttClient:
    def __init__(self, broker, prefix, qos=0):
        self.prefix = prefix
        self.payloads = {}  # The newest of each topic that is not clear.
        self.history = []  # Each (topic, payload).
        self._condition = threading.Condition()
        self._client = Client(CallbackAPIVersion.VERSION2, reconnect_on_failure=False)
        self._client.on_message = self._record_message
        subscribed_event = threading.Event()
        self._client.on_subscribe = lambda *_: subscribed_event.set()
        self._client.connect("127.0.0.1", broker.port)
        self._client.socket().setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._client.subscribe(f"{prefix}/#", qos)
        self._client.loop_start()
        assert subscribed_event.wait(TIMEOUT_S)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self._client.disconnect()
        self._client.loop_stop()

    def publish(self, topic, payload, retain=False):
        payload = json.dumps(payload) if isinstance(payload, dict) else payload
        self._client.publish(f"{self.prefix}/{topic}", payload, 1, retain).wait_for_publish(10)

    def wait_until(self, get_result):
        with self._condition:
            result = self._condition.wait_for(get_result, TIMEOUT_S)
        assert result, self.payloads
        return result

    def wait_for_text(self, topic, expected_text):
        self.wait_until(lambda: self.payloads.get(topic) == expected_text)

    def wait_for_json(self, topic, **expected_fields):
        def get_match():
            value = json.loads(self.payloads.get(topic, "{}"))
            return value if expected_fields.items() <= value.items() else None

        return self.wait_until(get_match)

    def list_inbox_texts(self):
        """Return those of every entry that arrived, even if it was cleared since."""
        return [
            json.loads(payload).get("text")
            for topic, payload in self.history
            if topic.startswith("inbox/") and payload
        ]

    def _record_message(self, _client, _data, message):
        topic = message.topic.removeprefix(f"{self.prefix}/")
        payload = message.payload.decode(errors="replace")
        with self._condition:
            self.history.append((topic, payload))
            if payload:
                self.payloads[topic] = payload
            else:
                self.payloads.pop(topic, None)
            self._condition.notify_all()
