"""Emergencies and confirmed orders from the official CLI, on a live mesh."""

import pytest

from cellmesh.client.model import Confirmation
from tests.support.gateways import (
    read_line_containing,
    run_gateway,
    run_meshtastic_cli,
    start_meshtastic_cli,
)
from tests.support.live_mesh import LiveMesh, wait_until


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    with LiveMesh(tmp_path_factory.mktemp("commands")) as mesh:
        yield mesh


@pytest.fixture(scope="module")
def gateway(mesh):
    with run_gateway("meshtastic", mesh.data_directory, "ana") as gateway:
        yield gateway


def test_long_call_raises_an_emergency_and_arrives_whole(mesh, gateway):
    text = "two trapped at the north gate, one cannot walk"
    assert "implicit ACK" in run_meshtastic_cli(gateway, "--sendtext", f"/SOS {text}", "--ack")
    with mesh.connect("ben") as ben:
        emergency = wait_until(lambda: ben.get_node("ana").emergency).value
        assert (emergency.active, emergency.text) == (True, "two trapped at the north gate, one…")
        run_meshtastic_cli(gateway, "--sendtext", "/sos clear", "--ack")
        run_meshtastic_cli(gateway, "--sendtext", "/sosa is here", "--ack")
        wait_until(lambda: not ben.get_node("ana").emergency.value.active)
        expected = [(text, True), ("/sosa is here", False)]
        wait_until(lambda: [(each.text, each.urgent) for each in ben.read_inbox()] == expected)


def test_longest_call_to_an_unknown_radio_is_acknowledged_and_arrives_whole(mesh, gateway):
    start, end = "Engine rolled over. " * 9 + "We are at", "39.37123,-121.09876, come from east"
    arguments = ("--sendtext", f"/sos {start} {end}", "--dest", "!ce1100ff", "--ack")
    assert "implicit ACK" in run_meshtastic_cli(gateway, *arguments)
    with mesh.connect("ben") as ben:
        wait_until(lambda: [each.text for each in ben.read_inbox()[-2:]] == [f"{start}…", end])


def test_order_is_confirmed_and_lists_the_missing_radio(mesh, gateway):
    assert "BAD_REQUEST" in run_meshtastic_cli(gateway, "--sendtext", "/order", "--ack")
    with mesh.connect("ana") as ana:
        wait_until(lambda: ana.get_node("cho").position)
        mesh.run_drill("kill", "cho")
        assert "implicit ACK" in run_meshtastic_cli(gateway, "--sendtext", "/order Go", "--ack")
        expected = Confirmation(1, 2, ("cho",))
        wait_until(lambda: ana.list_sent_messages()[-1].confirmation == expected)
    with start_meshtastic_cli(gateway, "--sendtext", "/missing", "--listen") as process:
        read_line_containing(process, "[cellmesh] Confirmed by 1 of 2: Go")
        assert "last position 39.37" in read_line_containing(process, "Missing: cho, heard ")
