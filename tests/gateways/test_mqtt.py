"""`cellmesh gateway mqtt` with mosquitto."""

import json
import shutil
import subprocess
import time

import pytest
from msgspec.structs import replace

from cellmesh.client.model import Cell, LateCells, Place, Position, Version
from cellmesh.gateways.bridge.feed import HISTORY_SIZE
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.mqtt_client import MqttClient
from tests.support.servers import BridgeGateway, Mosquitto, find_program, write_certificate
from tests.support.stub_node import StubNode, add_emergency, create_view, remove_cells


@pytest.fixture
def broker(tmp_path):
    with Mosquitto(tmp_path / "broker") as broker:
        yield broker


@pytest.fixture
def gateway(stub_node, broker):
    arguments = ("base", broker.url, "--forward-direct-messages")
    with BridgeGateway("mqtt", stub_node.data_directory, *arguments) as gateway:
        yield gateway


@pytest.fixture
def client(gateway, broker):
    with connect_client(broker) as client:
        yield client


def connect_client(broker, node_name="base"):
    client = MqttClient(broker, f"cellmesh/{node_name}")
    client.wait_for_text("status", "online")
    return client


def create_gone_view(view):
    last_known = LateCells(position=view.position, emergency=view.emergency)
    return replace(remove_cells(view, "gone", 900), last_known=last_known)


def list_sent_texts(stub_node):
    return [message.text for message in stub_node.sent_messages]


def test_cells_are_retained_and_follow_changes(stub_node, broker, client):
    position = client.wait_for_json(
        "nodes/ben/position", value={"latitude": -33.9, "longitude": 151.2}
    )
    assert position["written_at"] == pytest.approx(time.time() - 3000, abs=120)
    stub_node.set_view(create_view(1, "ana", status="on scene"))
    client.wait_for_json("nodes/ana/status", value="on scene")

    with connect_client(broker) as late_client:
        late_client.wait_for_json("nodes/ana/status", value="on scene")
        late_client.wait_for_json(
            "nodes/ridge/telemetry", value={"battery_percent": 0, "temperature_c": -5}
        )
    assert [topic for topic, _ in client.history].count("nodes/ana/telemetry") == 1


def test_gone_owner_is_cleared_except_its_emergency(stub_node, gateway, client):
    view = add_emergency(stub_node.views[1], 1, "two trapped")
    stub_node.set_view(view)
    client.wait_for_json("nodes/ana/emergency", is_last_known=False)
    client.publish("dismiss", "ana")
    gateway.wait_for_log("ana is in contact")

    stub_node.set_view(create_gone_view(view))
    client.wait_for_text("nodes/ana/state", "gone")
    emergency = client.wait_for_json("nodes/ana/emergency", is_last_known=True)
    assert emergency["value"]["text"] == "two trapped"
    assert emergency["last_position"] == {"latitude": 39.41, "longitude": -121.02}
    topics = {topic for topic in client.payloads if "/ana/" in topic}
    assert topics == {"nodes/ana/state", "nodes/ana/emergency", "nodes/ana/calls/7-1"}

    client.publish("dismiss", "ANA")
    client.wait_for_text("nodes/ana/emergency", None)
    stub_node.set_view(view)
    client.wait_for_json("nodes/ana/emergency", is_last_known=False)
    stub_node.set_view(add_emergency(view, 2, "", active=False))
    client.wait_for_text("nodes/ana/emergency", None)


def test_emergency_outlasts_the_disks_of_node_and_broker(stub_node, broker, gateway, client):
    stub_node.set_view(add_emergency(stub_node.views[1], 1, "two trapped"))
    client.wait_for_json("nodes/ana/emergency")
    gateway.stop()
    broker.kill()
    stub_node.set_view(remove_cells(stub_node.views[1], "catching_up", None))
    broker.start()
    gateway.start()
    with connect_client(broker) as new_client:
        new_client.wait_for_json("nodes/ana/emergency", is_last_known=True)


def test_restart_clears_outdated_topics_and_repeats_no_message(stub_node, gateway, client):
    stub_node.deliver_message(1, "#all", "before")
    client.wait_until(client.list_inbox_texts)
    gateway.kill()
    client.wait_for_text("status", "offline")
    client.publish("nodes/earlier-mesh/emergency", "{}", retain=True)
    client.publish("send", {"recipient": "#all", "text": "queued by the broker"})
    stub_node.set_view(create_gone_view(stub_node.views[2]))
    stub_node.deliver_message(1, "#all", "during")
    stub_node.stop()

    gateway.start()
    client.wait_for_text("status", "node_down")
    assert "nodes/ana/position" in client.payloads
    stub_node.start()
    client.wait_for_text("status", "online")
    assert client.list_inbox_texts() == ["before", "during"]
    assert not {"nodes/ben/position", "nodes/earlier-mesh/emergency"} & set(client.payloads)
    wait_until(lambda: list_sent_texts(stub_node) == ["queued by the broker"])
    gateway.stop()
    client.wait_for_text("status", "offline")


def test_broker_crash_loses_no_message_in_either_direction(stub_node, broker, gateway, client):
    stub_node.deliver_message(1, "#all", "before")
    client.wait_until(client.list_inbox_texts)
    broker.kill()
    stub_node.deliver_message(1, "base", "during")
    stub_node.deliver_gap(2, 3, 4)
    gateway.wait_for_log("Waiting for mqtt://")
    gateway.kill()
    broker.start()
    with MqttClient(broker, "cellmesh/base") as publisher:  # The gateway has no session now.
        publisher.publish("send/7", {"recipient": "ana", "text": "retained"}, retain=True)
    gateway.start()

    with connect_client(broker) as new_client:
        new_client.wait_for_json("sent/7", state="pending")
        new_client.wait_for_text("send/7", None)
        new_client.wait_until(lambda: len(new_client.list_inbox_texts()) == 3)
        assert set(new_client.list_inbox_texts()) == {"before", "during", None}
    assert list_sent_texts(stub_node) == ["retained"]


def test_running_gateway_restores_a_restarted_broker(stub_node, broker, client):
    broker.kill()
    stub_node.deliver_message(1, "#all", "during")
    broker.start()
    with connect_client(broker) as new_client:
        new_client.wait_for_json("nodes/ben/status", value="en route")
        assert new_client.wait_until(new_client.list_inbox_texts) == ["during"]


def test_backlog_arrives_whole_and_only_the_history_stays(stub_node, broker):
    texts = [str(index) for index in range(HISTORY_SIZE + 700)]
    for text in texts:
        stub_node.deliver_message(1, "#all", text)
    with (
        MqttClient(broker, "cellmesh/base") as client,
        BridgeGateway("mqtt", stub_node.data_directory, "base", broker.url) as gateway,
    ):
        client.wait_for_text("status", "online")
        client.wait_for_text("inbox/first-disk-700", None)
        assert sum(topic.startswith("inbox/") for topic in client.payloads) == HISTORY_SIZE
        gateway.kill()
        client.wait_for_text("status", "offline")
        gateway.start()
        client.wait_for_text("status", "online")
        assert client.list_inbox_texts() == texts


def test_request_survives_a_kill_while_the_node_is_down(stub_node, gateway, client):
    stub_node.stop()
    for _ in range(2):
        client.publish("send/a", {"recipient": "ana", "text": "once"})
    client.publish("send/b", {"recipient": "ana", "text": "second", "urgent": True})
    client.wait_for_json("sent/b", state="queued")
    gateway.kill()
    stub_node.start()
    gateway.start()
    client.wait_for_json("sent/b", state="pending")
    stub_node.set_message_state(1, "delivered")
    stub_node.set_message_state(0, "acknowledged", is_expired=True)
    client.wait_for_json("sent/b", state="delivered")
    client.wait_for_json("sent/a", state="expired")
    assert list_sent_texts(stub_node) == ["once", "second"]


def test_request_stays_with_the_broker_until_it_is_on_disk(stub_node, gateway, client):
    path = stub_node.data_directory / "gateways" / "mqtt-0.sqlite"
    stub_node.stop()
    (link := path.with_name("link")).symlink_to(path.parent)
    link.replace(path)  # In one step, or the gateway would create the file again.
    client.publish("send", {"recipient": "ana", "text": "kept"})
    gateway.wait_for_log("a request could not be stored")
    gateway.kill()
    path.unlink()
    stub_node.start()
    gateway.start()
    wait_until(lambda: list_sent_texts(stub_node) == ["kept"])


def test_malformed_requests_are_refused_with_the_cause(stub_node, client):
    cases = [
        ("hello", "malformed"),
        (b'{"recipient": "ana", "text": "\xff"}', "invalid request"),
        ("[" * 4000, "Expected `object`"),
        ({"text": "hi"}, "`recipient`"),
        ({"recipient": "ana", "text": "hi", "urgnet": True}, "`urgnet`"),
        ({"recipient": "ana", "text": "x" * 1_000_000}, "the limit is 4096"),
    ]
    for index, (payload, expected_text) in enumerate(cases):
        client.publish(f"send/{index}", payload)
        assert expected_text in client.wait_for_json(f"sent/{index}", state="refused")["error"]
    assert not stub_node.sent_messages


def test_name_is_one_topic_level(tmp_path, broker):
    with (
        StubNode(tmp_path / "mesh", [create_view(0, "base"), create_view(1, "E+1/#2")]) as node,
        BridgeGateway("mqtt", node.data_directory, "base", broker.url, "--prefix", "a/b"),
        MqttClient(broker, "a/b") as client,
    ):
        client.wait_for_json("nodes/E%2B1%2F%232/display_name", value="E+1/#2")


def test_tls_and_password(tmp_path, stub_node):
    certificate_path, key_path = write_certificate(tmp_path)
    password_path = tmp_path / "passwords"
    command = [find_program("mosquitto_passwd"), "-c", "-b", password_path, "post", "secret"]
    subprocess.run(command, check=True)
    settings = f"certfile {certificate_path}\nkeyfile {key_path}\npassword_file {password_path}"
    trust = {"SSL_CERT_FILE": str(certificate_path)}
    with Mosquitto(tmp_path / "broker", settings) as broker:
        arguments = ("mqtt", stub_node.data_directory, "base")
        url = f"mqtts://post@127.0.0.1:{broker.port}"
        with BridgeGateway(*arguments, url, "--password", "secret") as gateway:
            gateway.wait_for_log("certificate verify failed")
        with BridgeGateway(*arguments, url, "--password", "wrong", environment=trust) as gateway:
            gateway.wait_for_log("Not authorized")
        environment = trust | {"CELLMESH_MQTT_PASSWORD": "secret"}
        with BridgeGateway(*arguments, url, environment=environment):
            broker.wait_for_log("u'post'")


def test_live_mesh_with_full_ring_urgent_limit_and_lost_disk(tmp_path, broker):
    texts = [f"order {index}" for index in range(140)]
    with (
        LiveMesh(tmp_path, speed=20) as mesh,
        BridgeGateway("mqtt", mesh.data_directory, "ana", broker.url, "--forward-direct-messages"),
        connect_client(broker, "ana") as client,
        mesh.connect("ben") as ben,
    ):
        ben.set_emergency("leg broken")
        ben.send_message("ana", "help")
        client.wait_for_json("nodes/ben/emergency")
        assert client.wait_until(client.list_inbox_texts) == ["help"]
        ben.clear_emergency()
        client.wait_for_text("nodes/ben/emergency", None)
        client.publish("send/x", {"recipient": "nobody", "text": "hi"})
        assert "unknown node" in client.wait_for_json("sent/x", state="refused")["error"]

        mesh.run_drill("partition", "ana")
        client.publish("send/lost", {"recipient": "ben", "text": "from the lost disk"})
        first_id = client.wait_for_json("sent/lost", state="pending")["message_id"]
        mesh.run_drill("kill", "ana")
        shutil.rmtree(mesh.data_directory / "nodes" / "1")
        mesh.run_drill("start", "ana")
        client.wait_until(lambda: first_id not in client.payloads["sent/lost"])
        for index, text in enumerate(texts):
            client.publish(
                f"send/{index}", {"recipient": "#all", "text": text, "urgent": index < 8}
            )
        client.wait_for_json("sent/126", state="pending")
        client.wait_for_json("sent/139", state="queued")
        assert not json.loads(client.payloads["sent/7"])["urgent"]

        mesh.run_drill("heal")
        client.wait_for_json("sent/139", state="acknowledged")

        def list_received_texts():
            return [item.text for item in ben.read_inbox() if hasattr(item, "text")]

        wait_until(lambda: len(list_received_texts()) > len(texts))
        assert list_received_texts() == ["[possibly sent before] from the lost disk", *texts]


def test_places_stay_as_last_known_until_deleted_or_dismissed(stub_node, broker, gateway, client):
    def create_cell(place_id, name):
        place = Place(place_id, name, "hazard", "", (Position(39.4, -121.1),))
        return Cell(place, Version(1, 7, place_id), 5)

    places = {"place_0": create_cell(1, "Snag"), "place_1": create_cell(2, "Wires")}
    stub_node.set_view(replace(stub_node.views[1], places=places))
    assert (
        client.wait_for_json("nodes/ana/places/2", is_last_known=False)["value"]["name"] == "Wires"
    )
    gateway.kill()
    places["place_1"] = Cell(None, Version(1, 7, 3), 5)
    gone_view = remove_cells(stub_node.views[1], "gone", 900)
    stub_node.set_view(replace(gone_view, places={}, last_known=LateCells(places=places)))
    gateway.start()
    client.wait_for_text("nodes/ana/places/2", None)
    client.wait_for_json("nodes/ana/places/1", is_last_known=True)
    client.publish("dismiss", "snag")
    client.wait_for_text("nodes/ana/places/1", None)
