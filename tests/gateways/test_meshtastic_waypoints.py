"""Places as waypoints, in both directions."""

import contextlib
import queue
import time

from meshtastic.protobuf import mesh_pb2
from meshtastic.protobuf.portnums_pb2 import PortNum
from meshtastic.tcp_interface import TCPInterface
from msgspec.structs import replace
from pubsub import pub

from cellmesh.client.model import LateCells, Place, Position
from tests.support.gateways import run_gateway
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until
from tests.support.meshtastic_client import ANA, BEN, BROADCAST, Error, open_client
from tests.support.stub_node import create_place_cell, remove_cells

TRIANGLE = [(39.37, -121.02), (39.37, -121.017), (39.373, -121.02)]


def read_waypoint(client):
    packet = client.read_packet(PortNum.WAYPOINT_APP)
    return packet, mesh_pb2.Waypoint.FromString(packet.decoded.payload)


def send_waypoint(client, to=BROADCAST, **fields):
    """Return the error of the gateway's reply."""
    defaults = {"name": "x", "latitude_i": 393_700_000, "longitude_i": -1_210_200_000}
    payload = mesh_pb2.Waypoint(**defaults | fields).SerializeToString()
    client.send_packet(payload, to, PortNum.WAYPOINT_APP)
    return client.read_routing()[2]


def test_clients_publish_receive_and_delete_waypoints_on_a_live_mesh(tmp_path):
    packets = queue.Queue()

    def handle_waypoint(packet, interface):
        if packet["from"] == BEN:
            packets.put(packet["decoded"]["waypoint"])

    pub.subscribe(handle_waypoint, "meshtastic.receive.waypoint")
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ben") as ben,
        mesh.connect("ana") as ana,
        run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
        contextlib.closing(TCPInterface("127.0.0.1", portNumber=gateway.port)) as interface,
    ):
        interface.sendWaypoint("Snag", "leans", ord("⚠"), int(time.time()) + 60, 45, 39.37, -121.02)
        [published] = wait_until(ben.list_places)
        assert published.place == Place(45, "Snag", "hazard", "leans", (Position(39.37, -121.02),))
        assert "will not expire" in gateway.log_path.read_text()
        interface.sendWaypoint("Big snag", "", 0, 0, 45, 39.38, -121.02)
        expected = Place(45, "Big snag", "hazard", "", (Position(39.38, -121.02),))
        wait_until(lambda: [each.place for each in ben.list_places()] == [expected])
        interface.deleteWaypoint(45)
        wait_until(lambda: not ben.list_places())

        ben.set_place("Fire", TRIANGLE, "perimeter", "06:00", 46)
        waypoint = packets.get(timeout=TIMEOUT_S)
        assert (waypoint["id"], waypoint["name"], waypoint["icon"]) == (46, "Fire", ord("🔥"))
        assert (waypoint["latitudeI"], waypoint["lockedTo"]) == (393_710_000, BEN)
        assert waypoint["description"] == "[area, within 239 m of here] 06:00"
        assert waypoint["expire"] > time.time()

        ana.set_place("Burn", TRIANGLE, place_id=47)
        with open_client(gateway) as client:
            client.read_handshake()
            refused_fields = [{"id": 46, "expire": 1}, {"id": 47}, {"to": BEN}, {"name": "x" * 31}]
            for fields in refused_fields:
                assert send_waypoint(client, **fields) == Error.BAD_REQUEST
            assert send_waypoint(client, id=47, expire=1) == Error.NONE
        assert [each.place.name for each in ana.list_places()] == ["Fire"]
        ben.delete_place("Fire")
        assert packets.get(timeout=TIMEOUT_S)["expire"] == 1


def test_new_connection_gets_a_dead_radios_place_and_a_deletion_that_it_missed(stub_node):
    def read_first_waypoint():
        with (
            run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
            open_client(gateway) as client,
        ):
            client.read_handshake()
            return read_waypoint(client)

    ana = remove_cells(stub_node.views[1], "gone", 960)
    cells = {"place_2": create_place_cell(1, "Snag", (39.4, -121.0))}
    stub_node.set_view(replace(ana, last_known=LateCells(places=cells)))
    packet, waypoint = read_first_waypoint()
    assert (getattr(packet, "from"), waypoint.name, waypoint.expire > 1) == (ANA, "Snag", True)
    stub_node.set_view(ana)  # The node has lost its disk.
    assert read_first_waypoint()[0].id == packet.id
    stub_node.set_view(replace(ana, state="alive", places={"place_2": create_place_cell(2, "")}))
    deletion_packet, deletion = read_first_waypoint()
    assert (deletion.id, deletion.expire) == (waypoint.id, 1)
    assert deletion_packet.id != packet.id


def test_earlier_version_counts_once_the_node_vouches_for_it(stub_node):
    def set_cell(cell):
        stub_node.set_view(replace(stub_node.views[1], places={"place_0": cell}))

    hazard = create_place_cell(1, "Snag", (39.37, -121.02))
    set_cell(hazard)
    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        assert read_waypoint(client)[1].expire > 1
        set_cell(create_place_cell(2, ""))
        assert read_waypoint(client)[1].expire == 1
        set_cell(hazard)  # The whole mesh was restored.
        assert read_waypoint(client)[1].expire > 1
