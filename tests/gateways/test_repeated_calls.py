"""Each call for help reaches the Meshtastic, TAK and MQTT clients, and only its own end ends it."""

import contextlib
import json
import signal
from urllib.parse import quote

import pytest
from meshtastic.protobuf.portnums_pb2 import PortNum
from msgspec.structs import replace

from cellmesh.client.model import Call, LateCells, Telemetry
from cellmesh.gateways.meshtastic.schema import ONLY_NODES_CONFIG_ID
from cellmesh.gateways.presentation import map_late_calls
from tests.support.gateways import get_json, read_page_radios, run_gateway, send_request
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.meshtastic_client import Error, open_client
from tests.support.mqtt_client import MqttClient
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway, Mosquitto
from tests.support.stub_node import add_emergency, create_view, remove_cells


@pytest.fixture
def broker(tmp_path):
    with Mosquitto(tmp_path / "broker") as broker:
        yield broker


def start_mqtt_gateway(node, broker, name="base"):
    return BridgeGateway("mqtt", node.data_directory, name, broker.url, "--prefix", "m")


@contextlib.contextmanager
def connect_all_clients(stub_node, broker):
    with (
        ScriptedTakServer() as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
        MqttClient(broker, "m") as mqtt_client,
        start_mqtt_gateway(stub_node, broker),
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        server.accept_connection()
        client.read_handshake()
        yield server, mqtt_client, client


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


def test_call_that_its_successor_has_overtaken_is_marked_in_every_client(stub_node, broker):
    view = stub_node.views[1]
    for sequence, text in enumerate(("first", "second", "third"), 1):
        view = add_emergency(view, sequence, text)
    with connect_all_clients(stub_node, broker) as (server, mqtt_client, client):
        stub_node.set_view(replace(view, calls=view.calls[2:]))
        assert "late" not in read_alert(client)
        assert "next_call_id" not in mqtt_client.wait_for_json("nodes/ana/calls/7-3")
        wait_until(lambda: list_tak_texts(server) == ["third"])

        stub_node.set_view(view)
        for call in view.calls[:2]:
            text = read_alert(client)
            assert call.text in text and "arrived late" in text
            mqtt_client.wait_for_json(f"nodes/ana/calls/{call.call_id}", next_call_id="7-3")
        wait_until(lambda: len(list_tak_texts(server)) == 3)
        alerts = [each for each in server.events if each.get("type") == "b-a-o-tbl"]
        for remarks in (each.findtext("detail/remarks") for each in alerts):
            assert ("arrived late" in remarks) != remarks.startswith("third")
        wait_until(lambda: list_mqtt_texts(mqtt_client, "ana")[-1] == "third")

        server.close_connection()  # Whoever gets them together gets them in the radio's order.
        server.events.clear()
        server.accept_connection()
        server.wait_for_event(type="b-a-o-tbl")
        uids = [each.get("uid") for each in server.events if each.get("type").startswith("b-a-o")]
        assert [each[-3:] for each in uids[:3]] == ["7-1", "7-2", "7-3"]


def test_active_call_of_a_lost_disk_is_late_and_does_not_replace_the_present_one(stub_node, broker):
    view = add_emergency(stub_node.views[1], 2, "second")
    with connect_all_clients(stub_node, broker) as (server, mqtt_client, client):
        stub_node.set_view(view)
        assert "late" not in read_alert(client)
        mqtt_client.wait_for_json("nodes/ana/calls/7-2", active=True)

        view = replace(view, calls=(Call("6-1", "first", True), *view.calls))
        stub_node.set_view(view)
        assert '"first"' in (text := read_alert(client)) and "arrived late" in text
        mqtt_client.wait_for_json("nodes/ana/calls/6-1", active=True, next_call_id="7-2")
        wait_until(lambda: list_mqtt_texts(mqtt_client, "ana") == ["second", "first", "second"])
        wait_until(lambda: list_tak_texts(server) == ["second", "first"])
        remarks = [each.findtext("detail/remarks", "") for each in server.events]
        assert all("arrived late" in each for each in remarks if each.startswith("first"))

        last_known = LateCells(emergency=view.emergency)
        stub_node.set_view(replace(remove_cells(view, "gone", 900), last_known=last_known))
        cell = mqtt_client.wait_for_json("nodes/ana/emergency", is_last_known=True)
        assert cell["value"]["text"] == "second"


def test_emergency_topic_has_the_call_of_the_readable_cell(stub_node, broker):
    original = stub_node.views[1]
    first_view, second_view = (add_emergency(original, *each) for each in ((1, "a"), (2, "b")))
    with MqttClient(broker, "m") as client, start_mqtt_gateway(stub_node, broker):
        stub_node.set_view(second_view)
        client.wait_for_json("nodes/ana/calls/7-2")
        stub_node.set_view(first_view)  # The gateway's node has lost its disk.
        client.wait_for_json("nodes/ana/calls/7-1")
        stub_node.set_view(replace(second_view, calls=first_view.calls + second_view.calls))
        wait_until(lambda: list_mqtt_texts(client, "ana") == ["b", "a", "b"])


def test_last_active_call_is_never_marked_late(stub_node):
    """The clear of a lost disk with a leading clock holds the cell, and so is listed last."""
    view = replace(stub_node.views[1], calls=(Call("8-1", "new", True), Call("7-1", "old", False)))
    assert map_late_calls(view, {"7-1"}) == {}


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


@pytest.mark.parametrize("has_ended_call", [False, True])
def test_meshtastic_clear_without_an_active_call_is_refused(stub_node, has_ended_call):
    """Such is the view of a node whose empty or old disk lacks the call that other radios hold."""
    if has_ended_call:
        view = add_emergency(stub_node.views[0], 1, "last month")
        stub_node.set_view(add_emergency(view, 2, "", active=False))
    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        client.send_packet(b"/sos clear")
        assert client.read_routing()[2] == Error.BAD_REQUEST


def test_meshtastic_alert_and_end_keep_their_packet_ids_across_a_restart(stub_node):
    packet_ids = []
    for _ in range(2):
        with (
            run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
            open_client(gateway) as client,
        ):
            client.read_handshake(ONLY_NODES_CONFIG_ID)  # A phone app never confirms a read.
            if not packet_ids:
                stub_node.set_view(add_emergency(stub_node.views[1], 1, "trapped"))
            packet_ids.append(client.read_packet(PortNum.ALERT_APP).id)
            assert packet_ids[-1] == packet_ids[0]
            stub_node.set_view(add_emergency(stub_node.views[1], 2, "", active=False))
            messages = client.read_until(lambda each: b"cleared" in each.packet.decoded.payload)
            packet_ids.append(messages[-1].packet.id)
    assert packet_ids[:2] == packet_ids[2:] and packet_ids[0] != packet_ids[1]


def test_omitted_call_ends_but_a_lost_one_stays_active(stub_node, broker):
    def set_calls(*numbers, omitted_count):
        calls = tuple(Call(f"7-{each}", f"call {each}", False) for each in numbers)
        stub_node.set_view(replace(original, calls=calls, omitted_call_count=omitted_count))

    original = stub_node.views[1]
    with connect_all_clients(stub_node, broker) as (server, mqtt_client, client):
        stub_node.set_view(add_emergency(original, 1, "first"))
        read_alert(client)
        mqtt_client.wait_for_json("nodes/ana/calls/7-1", active=True)
        wait_until(lambda: list_tak_texts(server) == ["first"])

        set_calls(19, omitted_count=2)
        server.wait_for_chat('call "first" of ana has ended')
        mqtt_client.wait_for_json("nodes/ana/calls/7-1", active=False)
        assert read_alert(client).endswith("It has ended.")

        stub_node.set_view(add_emergency(stub_node.views[1], 20, "lost"))
        read_alert(client)
        mqtt_client.wait_for_json("nodes/ana/calls/7-20", active=True)
        set_calls(19, 21, omitted_count=2)
        assert read_alert(client).endswith("It has made another call.")
        mqtt_client.wait_for_json("nodes/ana/calls/7-21", active=False)
        mqtt_client.wait_for_json("nodes/ana/calls/7-20", active=True)


@pytest.mark.parametrize("other_session", [6, 7])
def test_call_that_a_restored_node_lacks_is_not_taken_for_an_omitted_one(
    stub_node, broker, other_session
):
    def set_other_call(sequence):
        """The node lists only this ended call, and has omitted older ones."""
        call = Call(f"{other_session}-{sequence}", f"other {sequence}", False)
        view = replace(original, calls=(call,), omitted_call_count=2)
        stub_node.set_view(add_emergency(view, sequence, "", active=False))
        wait_until(lambda: call.text in str(list_page_alarms()))
        mqtt_client.wait_for_json(f"nodes/ana/calls/{call.call_id}")
        server.wait_for_chat(call.text)

    def list_page_alarms():
        alarms = get_json(web_gateway, "/api/events")["alarms"]
        return [(each["text"], each["ended_at"] is None) for each in alarms]

    def wait_for_page_poll():
        """Only a poll ends an unlisted call. The first one may precede the change."""
        for battery_percent in (1, 2):
            telemetry = replace(original.telemetry, value=Telemetry(battery_percent, 0))
            stub_node.views[2] = replace(stub_node.views[2], telemetry=telemetry)
            wait_until(
                lambda x=battery_percent: (
                    read_page_radios(web_gateway)["ben"]["battery_percent"] == x
                )
            )

    original = stub_node.views[1]
    with (
        run_gateway("web", stub_node.data_directory, "base") as web_gateway,
        connect_all_clients(stub_node, broker) as (server, mqtt_client, client),
    ):
        stub_node.set_view(add_emergency(original, 40, "trapped"))
        read_alert(client)
        mqtt_client.wait_for_json("nodes/ana/calls/7-40", active=True)
        wait_until(lambda: list_tak_texts(server) and list_page_alarms())

        set_other_call(19)  # As in the backup.
        wait_for_page_poll()
        assert ("trapped", True) in list_page_alarms()
        assert mqtt_client.wait_for_json("nodes/ana/calls/7-40")["active"]
        assert not any('"trapped" of ana has ended' in each for each in server.list_chat_texts())
        assert read_alert(client).endswith("It has made another call.")

        set_other_call(60)
        wait_until(lambda: ("trapped", False) in list_page_alarms())
        mqtt_client.wait_for_json("nodes/ana/calls/7-40", active=False)


def test_meshtastic_call_says_that_it_is_not_the_newest_after_a_reconnection(stub_node):
    view = stub_node.views[1]
    for sequence, text in enumerate(("first", "second", ""), 1):
        view = add_emergency(view, sequence, text, active=bool(text))
    texts = []
    with run_gateway("meshtastic", stub_node.data_directory, "base") as gateway:
        for calls in (view.calls[1:], view.calls):
            stub_node.set_view(replace(view, calls=calls))
            with open_client(gateway) as client:
                client.read_handshake(ONLY_NODES_CONFIG_ID)  # A phone app never confirms a read.
                texts.append(read_alert(client))
    assert '"second"' in texts[0] and texts[0].endswith("It has ended.")
    assert '"first"' in texts[1] and texts[1].endswith("That radio has made a later call.")


def test_radio_that_gets_a_removed_radios_name_does_not_get_its_call(stub_node, broker):
    def read_calls():
        features = get_json(gateway, "/export.geojson")["features"]
        return {each["id"]: each["properties"]["emergency"] for each in features}

    views, removed_name = stub_node.views, "engine (removed, address 4)"
    with (
        run_gateway("web", stub_node.data_directory, "base") as gateway,
        MqttClient(broker, "m") as client,
        start_mqtt_gateway(stub_node, broker),
    ):
        stub_node.views = [*views, add_emergency(create_view(4, "engine"), 1, "old call")]
        client.wait_for_json("nodes/engine/emergency")
        wait_until(lambda: read_calls().get(4))
        stub_node.views = [*views, create_view(5, "engine")]  # After a restore and `roster add`.
        wait_until(lambda: 5 in read_calls() and not read_calls()[5])
        assert read_calls()[4] == "old call"
        wait_until(lambda: send_request(gateway, "/log/events.csv")[1].count("joined") == 2)
        assert removed_name in send_request(gateway, "/log/tracks.gpx")[1]
        client.wait_for_json(f"nodes/{quote(removed_name)}/emergency", is_last_known=True)
        client.wait_for_text("nodes/engine/emergency", None)


@expect_miss("a radio's present call does not wait for the log of its earlier ones")
def test_calls_from_an_outage_alarm_in_their_order(stub_node, broker):
    """The views are those of a node that was off, and gets the present call before the log."""
    view = add_emergency(add_emergency(stub_node.views[1], 1, "first"), 2, "second")
    with MqttClient(broker, "m") as client, start_mqtt_gateway(stub_node, broker):
        client.wait_for_text("status", "online")
        stub_node.set_view(replace(view, calls=view.calls[1:]))
        client.wait_for_json("nodes/ana/emergency")
        stub_node.set_view(view)
        client.wait_for_json("nodes/ana/calls/7-1", next_call_id="7-2")
        wait_until(lambda: list_mqtt_texts(client, "ana")[-1] == "second")
        check_limit([list_mqtt_texts(client, "ana").index("first")], promised=0, tolerated=1)
