"""The gateways' state from 0.5.0 (8798128f), recorded with queued requests and a killed node."""

import json
import re
import tarfile
from pathlib import Path

import pytest

from cellmesh.client.model import Cell, Emergency, Version
from cellmesh.gateways.bridge.calls import CallTracker
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert
from cellmesh.gateways.bridge.store import BridgeStore
from tests.support.gateways import run_gateway
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.meshtastic_client import open_client
from tests.support.mqtt_client import MqttClient
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway, Mosquitto
from tests.support.stub_node import create_view

ARCHIVE_PATH = Path(__file__).parent / "fixtures" / "8798128f-gateways.tar.xz"


@pytest.fixture
def mesh(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh:
        yield mesh


def list_sent_texts(mesh):
    with mesh.connect("ana") as ana:
        return [each.text for each in ana.list_sent_messages()]


def test_mqtt_keeps_its_queue_its_ids_and_its_emergency(tmp_path, mesh):
    with (
        Mosquitto(tmp_path / "broker") as broker,
        BridgeGateway("mqtt", mesh.data_directory, "ana", broker.url, "--prefix", "m"),
        MqttClient(broker, "m") as client,
    ):
        client.wait_for_text("status", "online")
        client.publish("send/done", {"recipient": "ben", "text": "sent before"})
        client.publish("send/3", {"recipient": "ben", "text": "new"})
        client.wait_for_json("sent/3", state="delivered")
        assert list_sent_texts(mesh) == ["sent before", "Hold", "Evacuate", "new"]
        assert json.loads(client.payloads["nodes/ben/emergency"])["value"]["text"] == "leg broken"
        assert "nodes/cho/emergency" not in client.payloads


def test_tak_keeps_its_queue_and_its_imported_place(tmp_path, mesh):
    with (
        ScriptedTakServer() as server,
        BridgeGateway("tak", mesh.data_directory, "ana", server.url),
        mesh.connect("ana") as ana,
    ):
        ana.delete_place("Snag")
        # taky passes times on in milliseconds.
        server.accept_connection(re.sub(r"\d{3}Z", "Z", (tmp_path / "marker.xml").read_text()))
        assert server.wait_for_event(type="t-x-d-d").find("detail/link").get("uid") == "m1"
        assert "leg broken" in server.wait_for_event(type="b-a-o-tbl").findtext("detail/remarks")
        wait_until(lambda: list_sent_texts(mesh) == ["sent before", "Dana: queued chat"])
        assert "Snag" not in [each.place.name for each in ana.list_places()]


@pytest.mark.parametrize("call_id", [None, "0000002a-1"])
@pytest.mark.parametrize(("epoch", "is_active"), [(2**40, False), (-1, True)])
def test_stored_call_ends_by_a_later_version_only(tmp_path, call_id, epoch, is_active):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    feed = Feed(BridgeStore(tmp_path / "mesh" / "gateways" / "tak-1.sqlite", lambda: True))
    cell = Cell(Emergency(False, "", call_id), Version(epoch, 7, 1), 30)
    CallTracker(feed).record_view(create_view(2, "ben", emergency=cell), None, lambda cell: None)
    assert feed.get_item(Alert, "alert/ben").is_active == is_active


def test_meshtastic_keeps_what_was_read(mesh):
    with (
        run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        texts = iter(client.read_text, None)
        assert next(each for each in texts if "litter" in each).startswith("[earlier]")
