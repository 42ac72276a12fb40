"""The frames that the phone apps send on connecting, against a gateway on a live mesh.

The sequences and limits are those of Meshtastic-Android at 5d0379cd2b, with meshtastic-sdk at
fc4af5e0, and of Meshtastic-Apple at b0f1ffb5c. The apps themselves do not run here.
"""

import re
import time

import pytest
from hypothesis import given
from hypothesis import strategies as st
from meshtastic.protobuf import admin_pb2, telemetry_pb2
from meshtastic.protobuf.portnums_pb2 import PortNum

from cellmesh.gateways.meshtastic.short_names import assign_short_names
from cellmesh.scenario.loading import load_scenario
from tests.support.gateways import run_gateway
from tests.support.live_mesh import LiveMesh
from tests.support.meshtastic_client import Error, create_admin_packet, open_client

RIDGE, ANA, BEN, CHO = range(0xCE110000, 0xCE110004)
CONFIG_NONCE, NODES_NONCE = 69420, 69421


@pytest.fixture
def mesh(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        yield mesh


@pytest.fixture
def client(mesh):
    with run_gateway("meshtastic", mesh.data_directory, "ana") as gateway:
        with open_client(gateway) as client:
            yield client
        assert "Refused" not in gateway.log_path.read_text()


def get_variant(message):
    return message.WhichOneof("payload_variant")


def read_configuration(client):
    """Run the first stage, and return the firmware version."""
    messages = client.read_handshake(CONFIG_NONCE)
    # iOS drops a `config` that precedes the local node's `node_info`.
    assert list(map(get_variant, messages[:2])) == ["my_info", "node_info"]
    by_variant = {get_variant(message): message for message in messages}
    assert by_variant["my_info"].my_info.my_node_num == by_variant["node_info"].node_info.num == ANA
    assert by_variant["my_info"].my_info.nodedb_count == 4
    assert by_variant["config"].config.lora.region != 0
    return by_variant["metadata"].metadata.firmware_version


def read_node_database(client):
    messages = client.read_handshake(NODES_NONCE)[:-1]
    assert [(m.node_info.num, m.node_info.user.short_name) for m in messages] == [
        (ANA, "ana"),
        (RIDGE, "ridg"),
        (BEN, "ben"),
        (CHO, "cho"),
    ]


def exchange_heartbeat(client, nonce):
    client.send_message(heartbeat={"nonce": nonce})
    status = client.read_until(lambda message: message.HasField("queueStatus"))[-1].queueStatus
    assert (status.res, status.mesh_packet_id) == (0, 0)
    assert status.free > 0


def read_response(client, packet_id):
    """Return the packet that answers `packet_id`, which must follow its queue status."""
    messages = client.read_until(lambda message: message.packet.decoded.request_id == packet_id)
    assert "clientNotification" not in map(get_variant, messages)
    (status,) = (m.queueStatus for m in messages if m.queueStatus.mesh_packet_id == packet_id)
    assert status.res == 0
    return messages[-1].packet


def request_telemetry(client, packet_id, kind):
    payload = telemetry_pb2.Telemetry(**{kind: {}}).SerializeToString()
    decoded = {"portnum": PortNum.TELEMETRY_APP, "payload": payload, "want_response": True}
    client.send_message(packet={"to": ANA, "id": packet_id, "decoded": decoded})
    response = read_response(client, packet_id)
    return getattr(telemetry_pb2.Telemetry.FromString(response.decoded.payload), kind)


def exchange_texts(client, mesh):
    client.send_packet(b"from the phone", to=BEN, id=900, want_ack=True)
    assert getattr(read_response(client, 900), "from") == BEN
    with mesh.connect("ben") as ben:
        assert [item.text for item in ben.read_inbox()] == ["from the phone"]
        ben.send_message("ana", "to the phone")
    assert client.read_text().endswith("to the phone")


def test_android_handshake(client, mesh):
    with mesh.connect("ana") as node:
        node.set_telemetry(63, 20)
    client.socket.sendall(b"\x94" * 4)
    version = re.search(r"(\d+)\.(\d+)\.(\d+)", read_configuration(client))
    assert tuple(map(int, version.groups())) >= (2, 5, 14)
    client.send_packet(**create_admin_packet(ANA, set_time_only=int(time.time())), id=0)
    assert next(client.messages).HasField("queueStatus")
    exchange_heartbeat(client, 2)
    read_node_database(client)

    client.send_packet(**create_admin_packet(ANA, get_owner_request=True), id=1)
    response = read_response(client, 1)
    assert (getattr(response, "from"), response.decoded.portnum) == (ANA, PortNum.ADMIN_APP)
    owner = admin_pb2.AdminMessage.FromString(response.decoded.payload).get_owner_response
    assert (owner.id, owner.long_name) == ("!ce110001", "ana")
    assert request_telemetry(client, 2, "local_stats").num_total_nodes == 4
    assert request_telemetry(client, 3, "device_metrics").battery_level == 63
    exchange_texts(client, mesh)


def test_ios_handshake(client, mesh):
    exchange_heartbeat(client, 1234)
    version = read_configuration(client).rpartition(".")[0]
    assert tuple(map(int, version.split("."))) >= (2, 6, 0)  # Else it shows a security warning.
    exchange_heartbeat(client, 5678)
    read_node_database(client)
    packet = create_admin_packet(ANA, set_time_only=int(time.time()))
    client.send_packet(**packet, id=300, want_ack=True)
    assert client.read_routing() == (300, ANA, Error.NONE)
    exchange_texts(client, mesh)
    exchange_heartbeat(client, 9012)


def test_short_names_abbreviate_provisioned_names():
    names = [
        "crew07-3",
        "truck-012",
        "Ana Nunez",
        "ridge east",
        "Ridge Eagle",
        "al",
        "A L",
        "🔥 🔥",
    ]
    expected = ["c073", "t012", "AnNu", "riea", "Ridg", "al", "#006", "#007"]
    assert assign_short_names(names) == expected


def test_every_millbrook_radio_has_an_abbreviation():
    short_names = assign_short_names([node.name for node in load_scenario("millbrook").nodes])
    assert len({name for name in short_names if name.isalnum()}) == 640


@given(st.lists(st.text(max_size=8) | st.text("aA1- é火", max_size=8), max_size=30))
def test_short_names_are_visible_and_distinct(names):
    short_names = assign_short_names(names)
    assert len({name.casefold() for name in short_names}) == len(names)
    assert all(len(name.encode()) <= 4 and name.lstrip("#").isalnum() for name in short_names)
