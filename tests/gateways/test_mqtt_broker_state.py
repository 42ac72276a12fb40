"""What clients and radios get from a broker that has crashed, or whose queue is full."""

import contextlib
import signal
import threading
import time

import pytest
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from cellmesh.gateways.bridge.bridge import open_bridge
from cellmesh.gateways.bridge.feed import HISTORY_SIZE
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.mqtt.deliveries import DeliveryLog
from cellmesh.gateways.mqtt.gateway import BrokerSession, create_settings
from tests.support.live_mesh import wait_until
from tests.support.mqtt_client import MqttClient
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.scripted_servers import ScriptedBroker
from tests.support.servers import BridgeGateway, Mosquitto
from tests.support.stub_node import StubNode, create_view


@pytest.fixture
def broker(tmp_path):
    settings = f"allow_anonymous true\npersistence true\npersistence_location {tmp_path}/"
    with Mosquitto(tmp_path / "broker", settings) as broker:
        yield broker


def save_broker_state(broker):
    broker.process.send_signal(signal.SIGUSR1)
    wait_until((broker.log_path.parents[1] / "mosquitto.db").exists)


def read_retained_topics(broker, qos=0):
    """Return what a new subscriber gets."""
    with MqttClient(broker, "m", qos) as client:
        # The broker keeps the order, but may drop it while the subscriber's queue is full.
        wait_until(lambda: client.publish("end", "1") or "end" in client.payloads)
        return client.payloads


def test_status_is_renewed_and_expires_at_a_restored_broker(stub_node, broker, monkeypatch):
    def run_session():
        with contextlib.suppress(OSError):
            BrokerSession(bridge, settings, DeliveryLog(bridge)).run(OutageLog("the broker"))

    for name, duration_s in [
        ("connection.STATUS_EXPIRY_S", 3),
        ("gateway.STATUS_RENEWAL_INTERVAL_S", 0.5),
        ("gateway.PING_INTERVAL_S", 0.25),
    ]:
        monkeypatch.setattr(f"cellmesh.gateways.mqtt.{name}", duration_s, raising=False)
    locator = locate_node(stub_node.data_directory, "base")
    settings = create_settings(locator, broker.url, None, "m")
    with open_bridge(locator, "mqtt") as bridge, MqttClient(broker, "m") as client:
        (thread := threading.Thread(target=run_session, daemon=True)).start()
        client.wait_until(lambda: client.history.count(("status", "online")) >= 4)
        save_broker_state(broker)
        broker.kill()
        thread.join()
    broker.start()
    assert read_retained_topics(broker)["nodes/ana/state"] == "alive"
    wait_until(lambda: "status" not in read_retained_topics(broker))


def test_status_is_renewed_during_a_batch_with_a_qos_that_no_broker_queues(stub_node, monkeypatch):
    def run_session():
        with contextlib.suppress(OSError):
            BrokerSession(bridge, settings, DeliveryLog(bridge)).run(OutageLog("the broker"))

    monkeypatch.setattr("cellmesh.gateways.mqtt.gateway.STATUS_RENEWAL_INTERVAL_S", 0.1)
    locator = locate_node(stub_node.data_directory, "base")
    with open_bridge(locator, "mqtt") as bridge:
        with ScriptedBroker() as broker:
            settings = create_settings(locator, broker.url, None, "m")
            (thread := threading.Thread(target=run_session, daemon=True)).start()
            broker.accept_connection()
            wait_until(lambda: broker.payloads.get("m/status") == b"online")
            broker.send_data = lambda data: None  # The next batch never ends.
            stub_node.deliver_message(1, "#all", "any")
            earlier_count = broker.unqueued_publication_count
            wait_until(lambda: broker.unqueued_publication_count >= earlier_count + 5)
        thread.join()


def test_absent_subscriber_gets_the_status_that_followed_the_will(stub_node, broker, monkeypatch):
    def run_session():
        with contextlib.suppress(OSError):
            BrokerSession(bridge, settings, DeliveryLog(bridge)).run(OutageLog("the broker"))

    @contextlib.contextmanager
    def connect_subscriber():
        subscriber.connect("127.0.0.1", broker.port)
        subscriber.loop_start()
        try:
            yield
        finally:
            subscriber.disconnect()
            subscriber.loop_stop()

    monkeypatch.setattr("cellmesh.gateways.mqtt.connection.STATUS_EXPIRY_S", 1)
    locator = locate_node(stub_node.data_directory, "base")
    settings = create_settings(locator, broker.url, None, "m")
    statuses, subscribed_event = [], threading.Event()
    subscriber = Client(CallbackAPIVersion.VERSION2, "dispatch", clean_session=False)
    subscriber.on_subscribe = lambda *_: subscribed_event.set()
    subscriber.on_message = lambda _client, _data, message: statuses.append(message.payload)
    with connect_subscriber():
        subscriber.subscribe([("m/status", 1), ("m/end", 1)])
        wait_until(subscribed_event.is_set)
    with open_bridge(locator, "mqtt") as bridge, MqttClient(broker, "m") as observer:
        observer.publish("status", "offline", retain=True)  # Like the will of an earlier gateway.
        (thread := threading.Thread(target=run_session, daemon=True)).start()
        observer.wait_for_text("status", "online")
        time.sleep(3)  # At least `STATUS_EXPIRY_S`, which the broker counts in whole seconds.
        observer.publish("end", "end")
        with connect_subscriber():
            wait_until(lambda: b"end" in statuses)
        broker.kill()
        thread.join()
    assert (statuses[0], statuses[statuses.index(b"end") - 1]) == (b"offline", b"online")


def test_request_that_a_restored_broker_repeats_is_labelled(stub_node, broker):
    def list_texts():  # An attempt whose response was lost is repeated under its key.
        return list({each.idempotency_key: each.text for each in stub_node.sent_messages}.values())

    arguments = ("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m")
    with BridgeGateway(*arguments) as gateway, MqttClient(broker, "m") as client:
        client.wait_for_text("status", "online")
        gateway.stop()
        client.wait_for_text("status", "offline")
        client.publish("send", {"recipient": "#all", "text": "Advance"})
        save_broker_state(broker)
        gateway.start()
        client.wait_for_text("status", "online")
        client.publish("send/1", {"recipient": "#all", "text": "Pull back"})
        client.wait_for_json("sent/1", state="pending")
        wait_until(lambda: len(list_texts()) == 2)
        broker.kill()
        broker.start()
        wait_until(lambda: len(list_texts()) == 3)
    assert list_texts()[2].startswith("[possibly sent before")
    assert list_texts()[2].endswith("] Advance")


@pytest.mark.parametrize(
    "settings",
    [
        "max_queued_messages 20000",
        pytest.param("", marks=expect_miss("mosquitto drops what exceeds its default queue")),
    ],
)
def test_new_subscriber_gets_every_topic_of_a_large_mesh(tmp_path, settings):
    views = [create_view(address, f"radio-{address}") for address in range(640)]
    with (
        StubNode(tmp_path / "mesh", views) as node,
        Mosquitto(tmp_path / "broker", f"allow_anonymous true\n{settings}") as broker,
        MqttClient(broker, "m/status") as client,
    ):
        for index in range(HISTORY_SIZE):
            node.deliver_message(1, "#all", str(index))
        with BridgeGateway("mqtt", node.data_directory, "radio-0", broker.url, "--prefix", "m"):
            client.wait_for_text("m/status", "online")
            payloads = read_retained_topics(broker, qos=1)
    topic_count = 1 + HISTORY_SIZE + 4 * len(views)  # With a state, name, position and telemetry.
    missing_count = topic_count - len(payloads.keys() - {"end"})
    check_limit([missing_count], promised=0, tolerated=topic_count - 1000)
