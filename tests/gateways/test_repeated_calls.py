"""Each call for help reaches the Meshtastic, TAK and MQTT clients, and only its own end ends it."""

import json
import signal

import pytest
from meshtastic.protobuf.portnums_pb2 import PortNum
from msgspec.structs import replace

from cellmesh.client.model import LateCells
from tests.support.gateways import run_gateway
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.meshtastic_client import Error, open_client
from tests.support.mqtt_client import MqttClient
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway, Mosquitto
from tests.support.stub_node import add_emergency, remove_cells


@pytest.fixture
def broker(tmp_path):
    with Mosquitto(tmp_path / "broker") as broker:
        yield broker


def start_mqtt_gateway(node, broker, name="base"):
    return BridgeGateway("mqtt", node.data_directory, name, broker.url, "--prefix", "m")


def list_mqtt_texts(client, name):
    """Return the text of each call on the radio's topic, and None for each clear."""
    payloads = [v for k, v in client.history if k == f"nodes/{name}/emergency"]
    values = [json.loads(each)["value"] if each else None for each in payloads]
    changes = [each for index, each in enumerate(values) if each != [0, *values][index]]
    return [each and each["text"] for each in changes]


def list_tak_texts(server):
    """Return the text of each alert, in the order of their first events."""
    alerts = [each for each in server.events if each.get("type") == "b-a-o-tbl"]
    remarks = {each.get("uid"): each.findtext("detail/remarks") for each in alerts}
    return [each.partition(" Raised")[0] for each in remarks.values()]


def read_alert(client):
    return client.read_packet(PortNum.ALERT_APP).decoded.payload.decode()


def test_repeated_and_missed_calls_alarm_every_client(tmp_path, broker):
    with (
        LiveMesh(tmp_path) as mesh,
        ScriptedTakServer() as server,
        BridgeGateway("tak", mesh.data_directory, "ana", server.url),
        start_mqtt_gateway(mesh, broker, "ana"),
        MqttClient(broker, "m") as mqtt_client,
        run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
        open_client(gateway) as client,
        mesh.connect("ben") as ben,
    ):
        server.accept_connection()
        client.read_handshake()
        for count in (1, 2):
            ben.set_emergency("help")
            assert 'EMERGENCY of ben: "help"' in read_alert(client)
            wait_until(lambda count=count: list_tak_texts(server) == ["help"] * count)
            wait_until(lambda count=count: list_mqtt_texts(mqtt_client, "ben") == ["help"] * count)

        mesh.run_drill("kill", "ana")
        ben.wait_for_cell(ben.set_emergency("smoke"), 120)
        ben.wait_for_cell(ben.clear_emergency(), 120)
        mesh.run_drill("start", "ana")
        assert '"smoke"' in (text := read_alert(client)) and "ben" in text
        server.wait_for_chat('call "smoke" of ben has ended')
        assert list_tak_texts(server) == ["help", "help", "smoke"]
        wait_until(lambda: list_mqtt_texts(mqtt_client, "ben")[-1] is None)
        assert "smoke" in list_mqtt_texts(mqtt_client, "ben")


def test_only_a_first_gateway_takes_an_ended_call_for_history(stub_node, broker):
    def raise_and_clear(sequence, text):
        view = add_emergency(stub_node.views[1], sequence, text)
        stub_node.set_view(add_emergency(view, sequence + 1, "", active=False))

    raise_and_clear(1, "last month")
    with MqttClient(broker, "m") as client, start_mqtt_gateway(stub_node, broker) as gateway:
        client.wait_for_json("nodes/ana/calls/7-1", active=False)
        with run_gateway("meshtastic", stub_node.data_directory, "base"):
            client.wait_for_text("status", "online")
        gateway.stop()
        raise_and_clear(3, "just now")
        gateway.start()
        client.wait_for_json("nodes/ana/calls/7-3", text="just now", active=False)
        assert list(filter(None, list_mqtt_texts(client, "ana"))) == ["just now"]
        assert "nodes/ana/emergency" not in client.payloads
    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        assert '"just now"' in (text := read_alert(client)) and text.endswith("It has ended.")


def test_clear_of_another_call_and_a_late_dismissal_end_nothing(stub_node, broker):
    original = stub_node.views[1]
    with MqttClient(broker, "m") as client, start_mqtt_gateway(stub_node, broker) as gateway:
        stub_node.set_view(add_emergency(original, 1, "first"))
        client.wait_for_json("nodes/ana/calls/7-1", active=True)
        view = add_emergency(original, 2, "second")  # Both nodes have lost the first.
        stub_node.set_view(add_emergency(view, 3, "", active=False))
        client.wait_for_json("nodes/ana/calls/7-2", active=False)
        assert client.wait_for_json("nodes/ana/emergency")["value"]["text"] == "first"

        gateway.stop()
        client.publish("dismiss", "ana")
        view = add_emergency(stub_node.views[1], 4, "third")
        last_known = LateCells(emergency=view.emergency)
        stub_node.set_view(replace(remove_cells(view, "gone", 900), last_known=last_known))
        gateway.start()
        client.wait_for_text("nodes/ana/calls/7-1", None)
        client.wait_for_json("nodes/ana/calls/7-4", active=True)
        client.publish("dismiss", {"name": "ana", "call_id": "7-2"})
        gateway.wait_for_log("has changed since")
        assert client.wait_for_json("nodes/ana/emergency")["value"]["text"] == "third"


def test_meshtastic_clear_that_waited_spares_a_later_call(tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
        open_client(gateway) as client,
        mesh.connect("ana") as ana,
    ):
        client.read_handshake()
        ana.set_emergency("first")
        read_alert(client)
        gateway.process.send_signal(signal.SIGSTOP)
        try:
            client.send_packet(b"/sos clear")
            ana.set_emergency("second")
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        assert client.read_routing()[2] == Error.BAD_REQUEST
        assert ana.get_node("ana").emergency.value.active
        client.read_handshake(6)
        client.send_packet(b"/sos clear")
        assert client.read_routing()[2] == Error.NONE
        assert not ana.get_node("ana").emergency.value.active
