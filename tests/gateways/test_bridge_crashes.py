"""Random kills of the node, the gateway and the server, while messages pass."""

import random
import time

import pytest

from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.mqtt_client import MqttClient
from tests.support.servers import BridgeGateway, Mosquitto, Taky
from tests.support.tak_user import TakUser

pytestmark = pytest.mark.slow
TEXTS = [f"text {index:02}" for index in range(40)]


def crash_and_restart(rng, mesh, gateway, server):
    time.sleep(rng.choice((0, 0.002, 0.01, 0.3, 1.2)))
    if process := rng.choice((None, gateway, server)):
        process.kill()
        process.start()
    else:
        mesh.run_drill("kill", "ana")
        mesh.run_drill("start", "ana")


def test_mqtt_loses_no_message_and_sends_none_twice(tmp_path):
    rng, options = random.Random(1), ("--prefix", "m", "--forward-direct-messages")
    with (
        LiveMesh(tmp_path) as mesh,
        Mosquitto(tmp_path / "broker") as broker,
        BridgeGateway("mqtt", mesh.data_directory, "ana", broker.url, *options) as gateway,
        mesh.connect("ben") as ben,
    ):
        for index, text in enumerate(TEXTS):
            ben.send_message("ana", text)
            request = (f"send/{index}", {"recipient": "ben", "text": text}, True)
            with MqttClient(broker, "m") as client:
                client.publish(*request)
            crash_and_restart(rng, mesh, gateway, broker)
            with MqttClient(broker, "m") as client:
                client.publish(*request)  # The broker may have lost the first.
                client.wait_until(lambda index=index: f"sent/{index}" in client.payloads)
        with MqttClient(broker, "m") as client:
            client.wait_until(lambda: set(client.list_inbox_texts()) == set(TEXTS))
            client.wait_for_json(f"sent/{len(TEXTS) - 1}", state="delivered")
        wait_until(lambda: len(ben.read_inbox()) >= len(TEXTS))
        assert [item.text for item in ben.read_inbox()] == TEXTS


def test_tak_user_gets_every_message(tmp_path):
    rng = random.Random(1)
    with (
        LiveMesh(tmp_path) as mesh,
        Taky(tmp_path / "taky") as server,
        BridgeGateway("tak", mesh.data_directory, "ana", server.url) as gateway,
        mesh.connect("ben") as ben,
    ):
        for text in TEXTS:
            ben.send_message("#all", text)
            crash_and_restart(rng, mesh, gateway, server)
        with TakUser(server) as user:
            user.wait_for_chat(TEXTS[-1])
            notice = "The gateway was disconnected"
            texts = [text[-7:] for text in user.list_chat_texts() if not text.startswith(notice)]
            assert texts == TEXTS
