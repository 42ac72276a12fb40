"""What the MQTT gateway does about redeliveries, late requests and a broker's limits."""

import json
import resource
import time

import pytest
from msgspec.structs import replace

from cellmesh.client.model import LateCells
from cellmesh.gateways.bridge.bridge import Bridge
from cellmesh.gateways.bridge.items import ServerContact
from cellmesh.gateways.bridge.store import BridgeStore
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.mqtt.connection import Publication
from cellmesh.gateways.mqtt.deliveries import DeliveryLog
from tests.support.live_mesh import wait_until
from tests.support.mqtt_client import MqttClient
from tests.support.scripted_servers import ScriptedBroker, encode_publication
from tests.support.servers import BridgeGateway, Mosquitto
from tests.support.stub_node import create_place_cell, remove_cells

PLACE_LOG_NAME = "gateways/mqtt-places-0.json"


@pytest.fixture
def broker():
    with ScriptedBroker() as broker:
        yield broker


@pytest.fixture
def gateway(stub_node, broker):
    arguments = ("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m")
    with BridgeGateway(*arguments) as gateway:
        broker.accept_connection()
        wait_until(lambda: broker.payloads.get("m/status") == b"online")
        yield gateway


def encode_request(text, packet_id, is_duplicate=False, topic="m/send"):
    payload = json.dumps({"recipient": "ana", "text": text})
    return encode_publication(topic, payload, packet_id, is_duplicate)


def list_sent_messages(stub_node, broker):
    """Return them once every earlier request has been sent."""
    broker.send_data(encode_request("end", 999, topic="m/send/end"))
    wait_until(lambda: stub_node.sent_messages and stub_node.sent_messages[-1].text.endswith("end"))
    return stub_node.sent_messages[:-1]


def test_redelivery_is_sent_once_even_after_a_kill(stub_node, broker, gateway):
    broker.is_confirming = False
    broker.send_data(encode_request("One more engine", 1))
    wait_until(lambda: broker.acknowledged_ids and stub_node.sent_messages)
    gateway.kill()
    broker.is_confirming = True
    gateway.start()
    broker.accept_connection(True, encode_request("One more engine", 1, is_duplicate=True))
    wait_until(lambda: broker.acknowledged_ids == [1, 1])
    assert len({each.idempotency_key for each in list_sent_messages(stub_node, broker)}) == 1


def test_equal_publication_with_a_reused_packet_id_is_sent_again(stub_node, broker, gateway):
    broker.send_data(encode_request("One more engine", 1))
    wait_until(lambda: broker.acknowledged_ids)
    broker.is_confirming = False
    broker.send_data(encode_request("One more engine", 1))
    wait_until(lambda: len(broker.acknowledged_ids) == 2)
    broker.is_confirming = True
    # The first transmission of the third was lost, in a new session.
    broker.accept_connection(False, encode_request("One more engine", 1, is_duplicate=True))
    wait_until(lambda: len(broker.acknowledged_ids) == 3)
    assert len({each.idempotency_key for each in list_sent_messages(stub_node, broker)}) == 3


def test_full_disk_delays_only_the_acknowledgement(stub_node, broker, gateway):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    broker.send_data(encode_request("One more engine", 1))
    wait_until(lambda: stub_node.sent_messages)
    stub_node.deliver_message(1, "base", "mayday")
    wait_until(lambda: "m/inbox/first-disk-1" in broker.payloads)
    assert not broker.acknowledged_ids
    gateway.kill()
    gateway.start()
    broker.accept_connection(True, encode_request("One more engine", 1, is_duplicate=True))
    wait_until(lambda: broker.acknowledged_ids)
    assert len({each.idempotency_key for each in list_sent_messages(stub_node, broker)}) == 1


def test_each_request_of_a_full_disk_keeps_its_key_across_kills(stub_node, broker, gateway):
    texts = ["Hold", "Move", "Evacuate"]
    repeats = [encode_request(text, index, True) for index, text in enumerate(texts, 1)]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    broker.send_data(b"".join(encode_request(text, index) for index, text in enumerate(texts, 1)))
    wait_until(lambda: len(stub_node.sent_messages) == 3)
    gateway.kill()
    broker.is_confirming = False
    gateway.start()
    broker.accept_connection(True, repeats[0])  # The gateway stores only the first.
    wait_until(lambda: broker.acknowledged_ids)
    gateway.kill()
    broker.is_confirming = True
    gateway.start()
    broker.accept_connection(True, *repeats)
    wait_until(lambda: 3 in broker.acknowledged_ids)
    assert len({each.idempotency_key for each in list_sent_messages(stub_node, broker)}) == 3


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_equal_publication_after_a_removal_gets_a_new_id(stub_node, is_disk_full):
    bridge = Bridge(locate_node(stub_node.data_directory, "base"), "mqtt")
    log, request_ids = DeliveryLog(bridge), set()
    for _ in range(3):
        delivery, _ = log.record_publication(Publication("send", b"{}", 1, False, False))
        request_ids.add(delivery.request_id)
        log.remove_deliveries([delivery])
        if not is_disk_full:
            assert bridge.save_state()
    assert len(request_ids) == 3


def test_only_a_request_from_the_outage_is_labelled_as_delayed(stub_node, broker):
    path = stub_node.data_directory / "gateways" / "mqtt-0.sqlite"
    store = BridgeStore(path, lambda: True)
    store.set_record("server_contact", ServerContact(time.time() - 7200))
    store.flush()
    with BridgeGateway("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m"):
        broker.accept_connection(True, encode_request("Hold", 1))
        wait_until(lambda: "m/status" in broker.payloads)
        broker.send_data(encode_request("Go", 2))
        first, second = list_sent_messages(stub_node, broker)
    assert (first.text[:19], second.text) == ("[delayed up to 2 h ", "Go")


def test_repeat_in_another_form_is_sent_once(stub_node, broker, gateway):
    payloads = ['{"recipient":"ana","text":"Go"}', '{"text": "Go", "recipient": "ana"}\n']
    for packet_id, payload in enumerate(payloads, 1):
        broker.send_data(encode_publication("m/send/42", payload, packet_id))
    assert [each.text for each in list_sent_messages(stub_node, broker)] == ["Go"]


def test_receive_maximum_is_respected(stub_node):
    with (
        ScriptedBroker(receive_maximum=2) as broker,
        BridgeGateway("mqtt", stub_node.data_directory, "base", broker.url),
    ):
        broker.accept_connection()
        wait_until(lambda: broker.payloads.get("cellmesh/base/status") == b"online")
    assert broker.max_unanswered_count <= 2


def test_late_dismissal_spares_a_newer_place(stub_node, broker, gateway):
    def set_place(sequence, latitude, address=1, name="Zone"):
        places = {"place_0": create_place_cell(sequence, name, (latitude, -121))}
        view = remove_cells(stub_node.views[address], "gone", 900)
        stub_node.set_view(replace(view, last_known=LateCells(places=places)))

    def wait_for_payload(text):
        wait_until(lambda: text in broker.payloads.get("m/nodes/ana/places/7", b""))
        return json.loads(broker.payloads["m/nodes/ana/places/7"])

    set_place(1, 39.1)
    first_version = wait_for_payload(b"39.1")["version"]
    gateway.stop()
    set_place(2, 39.2)
    gateway.start()
    wait_until(lambda: b"39.2" in (stub_node.data_directory / PLACE_LOG_NAME).read_bytes())
    # The log precedes the feed, which has the change once the log has the next one.
    set_place(1, 39.3, 2, "Later")
    wait_until(lambda: b"Later" in (stub_node.data_directory / PLACE_LOG_NAME).read_bytes())
    broker.accept_connection(True, encode_publication("m/dismiss", "Zone", 1))
    second_version = wait_for_payload(b"39.2")["version"]
    payload = json.dumps({"name": "Zone", "version": first_version})
    broker.send_data(encode_publication("m/dismiss", payload, 2))
    gateway.wait_for_log("has changed since the request was made", count=2)
    payload = json.dumps({"name": "Zone", "version": second_version})
    broker.send_data(encode_publication("m/dismiss", payload, 3))
    wait_until(lambda: broker.payloads["m/nodes/ana/places/7"] == b"")


def test_request_topic_may_be_read_only(tmp_path, stub_node):
    rules = ["topic readwrite #", "user post", "topic read m/#", "topic write m/status"]
    rules += [f"topic write m/{level}/#" for level in ("nodes", "inbox", "sent")]
    (tmp_path / "acl").write_text("\n".join(rules) + "\n")
    settings = f"allow_anonymous true\nacl_file {tmp_path / 'acl'}"
    with Mosquitto(tmp_path / "broker", settings) as broker, MqttClient(broker, "m") as client:
        url = broker.url.replace("//", "//post@")
        with BridgeGateway(
            "mqtt", stub_node.data_directory, "base", url, "--prefix", "m"
        ) as gateway:
            for index in range(3):
                client.publish(f"send/{index}", {"recipient": "ana", "text": "Go"}, retain=True)
                client.wait_for_json(f"sent/{index}", state="pending")
            assert ("status", "offline") not in client.history
            assert "Waiting for mqtt" not in gateway.read_log()


@pytest.fixture
def mosquitto_clients(tmp_path, stub_node):
    """Yield a client of mosquitto, and a gateway that is online there."""
    with Mosquitto(tmp_path / "broker") as broker, MqttClient(broker, "m") as client:
        arguments = ("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m")
        with BridgeGateway(*arguments) as gateway:
            client.wait_for_text("status", "online")
            yield client, gateway


def test_retained_request_with_an_empty_id_is_sent_once_and_cleared(stub_node, mosquitto_clients):
    client, gateway = mosquitto_clients
    client.publish("send/", {"recipient": "#all", "text": "Evacuate"}, retain=True)
    wait_until(lambda: stub_node.sent_messages)
    gateway.stop()
    client.wait_for_text("status", "offline")
    gateway.start()
    client.wait_for_text("status", "online")
    client.publish("send/1", {"recipient": "#all", "text": "end"})
    client.wait_for_json("sent/1", state="pending")
    assert [each.text for each in stub_node.sent_messages] == ["Evacuate", "end"]
    client.wait_for_text("send/", None)


def test_deeply_nested_dismissal_is_refused(mosquitto_clients):
    client, gateway = mosquitto_clients
    client.publish("dismiss", '{"name": "ana", "version": {"x": ' + "[" * 100_000)
    gateway.wait_for_log("Refused a dismissal: invalid request")
