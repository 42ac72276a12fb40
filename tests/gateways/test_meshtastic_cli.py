"""The unmodified official CLI against a live mesh."""

import pytest
from meshtastic.tcp_interface import TCPInterface

from cellmesh.client.model import InboxMessage
from tests.support.gateways import (
    read_line_containing,
    run_gateway,
    run_meshtastic_cli,
    start_meshtastic_cli,
)
from tests.support.live_mesh import LiveMesh, wait_until

BEN_ID = "!ce110002"


@pytest.fixture
def mesh(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        yield mesh


@pytest.fixture
def gateway(mesh):
    with run_gateway("meshtastic", mesh.data_directory, "ana") as gateway:
        yield gateway


def read_messages(mesh, node_name):
    with mesh.connect(node_name) as node:
        items = node.read_inbox()
    return [(item.recipient, item.text) for item in items if isinstance(item, InboxMessage)]


def test_settings_are_written_and_listed(mesh, gateway):
    arguments = ("--set-owner", "Ana Núñez", "--setlat", "39.375", "--setlon", "-121.025")
    run_meshtastic_cli(gateway, *arguments)
    with mesh.connect("ana") as node:
        wait_until(
            lambda: (cell := node.get_node("ana").display_name) and cell.value == "Ana Núñez"
        )
        position = node.get_node("ana").position.value
        assert (position.latitude, position.longitude) == pytest.approx(
            (39.375, -121.025), abs=2e-4
        )
        run_meshtastic_cli(gateway, "--setlat", "95.0", "--setlon", "10.0")
        wait_until(lambda: "latitude=95.0 is outside" in gateway.log_path.read_text())
        assert node.get_node("ana").position.value == position
        run_meshtastic_cli(gateway, "--remove-position")
        wait_until(lambda: node.get_node("ana").position.value.latitude < 39.37)

    output = run_meshtastic_cli(gateway, "--info", "--nodes")
    assert "Owner: Ana Núñez (ana)" in output
    assert '"name": "crew"' in output
    table_rows = [line for line in output.splitlines() if line.startswith("│") and "!ce11" in line]
    assert len(table_rows) == 4
    assert any(BEN_ID in row and "ben" in row for row in table_rows)


def test_acknowledgements_distinguish_delivery(mesh, gateway):
    output = run_meshtastic_cli(gateway, "--sendtext", "to crew", "--ch-index", "1", "--ack")
    assert "Received an implicit ACK" in output
    wait_until(lambda: ("#crew", "to crew") in read_messages(mesh, "ben"))

    output = run_meshtastic_cli(gateway, "--sendtext", "to ben", "--dest", BEN_ID, "--ack")
    assert "Received an ACK." in output
    assert ("ben", "to ben") in read_messages(mesh, "ben")

    output = run_meshtastic_cli(gateway, "--sendtext", "x", "--dest", "!ce110099", "--ack")
    assert "Received a NAK, error reason: NO_ROUTE" in output


def test_listener_continues_after_node_is_killed(mesh, gateway):
    with start_meshtastic_cli(gateway, "--listen") as process, mesh.connect("ben") as ben:
        read_line_containing(process, "Connected to radio")
        ben.send_message("#crew", "before the kill")
        assert "before the kill'" in read_line_containing(process, "meshtastic.receive.text")
        mesh.run_drill("kill", "ana")
        mesh.run_drill("start", "ana")
        ben.send_message("ana", "after the kill")
        assert "after the kill'" in read_line_containing(process, "meshtastic.receive.text")
        read_line_containing(process, "Publishing meshtastic.receive.position")


def test_official_library_sends_more_texts_than_queue_capacity(stub_node):
    texts = [f"text {index}" for index in range(40)]
    with (
        run_gateway("meshtastic", stub_node.data_directory, stub_node.name) as gateway,
        TCPInterface("127.0.0.1", portNumber=gateway.port) as interface,
    ):
        wait_until(lambda: interface.queueStatus)
        for text in texts:
            interface.sendText(text)
        wait_until(lambda: len(stub_node.sent_messages) >= len(texts))
    assert [message.text for message in stub_node.sent_messages] == texts


def test_setting_for_own_node_id_is_written_and_acknowledged(mesh, gateway):
    output = run_meshtastic_cli(gateway, "--set-owner", "Ana N", "--dest", "!ce110001")
    assert "Received an implicit ACK" in output
    with mesh.connect("ana") as node:
        assert node.get_node("ana").display_name.value == "Ana N"
