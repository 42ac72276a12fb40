"""A Meshtastic client gets unverified cells as a notice, and never as the owner's cells."""

import time

import msgspec
from meshtastic.protobuf.portnums_pb2 import PortNum

from cellmesh.client.model import Cell, LateCells, Version
from cellmesh.gateways.meshtastic.notices import MAX_INITIAL_NOTICE_COUNT
from cellmesh.gateways.meshtastic.read_tracker import MIN_READER_DURATION_S
from tests.gateways.test_meshtastic_backlog import open_reader, read_all_texts, start_gateway
from tests.gateways.test_unverified_cells import DESCRIPTION, create_gone_view
from tests.support.gateways import read_line_containing, run_gateway, start_meshtastic_cli
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until
from tests.support.meshtastic_client import ANA, BASE
from tests.support.stub_node import StubNode, create_view, remove_cells

NOTICE_START = "[cellmesh] ana is silent. Unverified, and possibly outdated: "
NOTICE = NOTICE_START + DESCRIPTION
GONE_VIEW = create_gone_view(Version(9, 9, 1))


def read_notice_packet(client):
    """Assert that neither a position nor a later `last_heard` accompanies the notice."""
    messages = client.read_until(lambda each: each.packet.decoded.portnum)
    entry = next(client.messages).node_info
    assert (entry.num, entry.position.latitude_i) == (ANA, 0)
    assert entry.last_heard <= time.time() - GONE_VIEW.last_heard_s
    packet = messages[-1].packet
    assert packet.decoded.portnum == PortNum.TEXT_MESSAGE_APP
    assert (getattr(packet, "from"), packet.to) == (ANA, BASE)
    return packet


def test_notice_keeps_its_packet_id_and_is_labelled_once_read(stub_node):
    stub_node.set_view(GONE_VIEW)
    with start_gateway(stub_node) as gateway:
        with open_reader(gateway) as client:
            first = read_notice_packet(client)
            time.sleep(MIN_READER_DURATION_S)
        with open_reader(gateway) as client:
            second = read_notice_packet(client)
    assert first.decoded.payload.decode() == NOTICE
    assert (second.id, second.decoded.payload.decode()) == (first.id, f"[earlier] {NOTICE}")


def test_listener_gets_one_notice_for_each_version(stub_node):
    with start_gateway(stub_node) as gateway, open_reader(gateway) as client:
        for index, version in enumerate([Version(9, 9, 1), Version(9, 9, 2)]):
            stub_node.deliver_message(2, "#all", f"marker {index}")
            assert client.read_text() == f"marker {index}"
            for state in ("catching_up", "gone"):
                stub_node.set_view(msgspec.structs.replace(create_gone_view(version), state=state))
            assert client.read_text() == NOTICE


def test_position_alone_gives_a_notice_only_for_a_gone_radio(stub_node):
    cells = msgspec.structs.replace(GONE_VIEW.unverified_cells, status=None)
    view = msgspec.structs.replace(GONE_VIEW, unverified_cells=cells)
    with start_gateway(stub_node) as gateway:
        stub_node.set_view(msgspec.structs.replace(view, state="catching_up"))
        assert read_all_texts(gateway, stub_node) == []
        stub_node.set_view(view)
        assert read_all_texts(gateway, stub_node)[0] == (
            f"{NOTICE_START}position 39.50000, -121.50000"
        )


def test_cut_off_node_gives_notices_only_of_the_newest_statuses(tmp_path):
    views = [create_view(0, "base")]
    for address in range(1, 50):
        cells = LateCells(status=Cell("working", Version(1, 7, 1), 2000 - address))
        view = remove_cells(create_view(address, f"radio-{address}"), "gone", 960)
        views.append(msgspec.structs.replace(view, last_known=cells, unverified_cells=cells))
    with StubNode(tmp_path, views) as node, start_gateway(node) as gateway:
        names = [text.split()[1] for text in read_all_texts(gateway, node)]
    assert names == [view.name for view in views[-MAX_INITIAL_NOTICE_COUNT:]]


def test_cells_that_were_readable_during_the_connection_give_no_notice(stub_node):
    view = stub_node.views[2]
    cells = LateCells(status=view.status, position=view.position)
    with start_gateway(stub_node) as gateway, open_reader(gateway) as client:
        stub_node.deliver_message(1, "#all", "first marker")
        assert client.read_text() == "first marker"
        gone_view = remove_cells(view, "gone", 960)
        stub_node.set_view(msgspec.structs.replace(gone_view, unverified_cells=cells))
        stub_node.deliver_message(1, "#all", "second marker")
        assert client.read_text() == "second marker"


def test_official_cli_prints_the_last_status_at_a_reader_that_booted_after_the_death(tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        run_gateway("meshtastic", mesh.data_directory, "ben") as gateway,
    ):
        mesh.run_drill("kill", "ben")
        with mesh.connect("ana") as ana, mesh.connect("ridge") as ridge:
            ana.wait_for_cell(ana.set_status("MAYDAY"), TIMEOUT_S)
            wait_until(lambda: ridge.get_node("ana").status)
        mesh.run_drill("stop", "ana")
        mesh.run_drill("start", "ben")
        with start_meshtastic_cli(gateway, "--listen") as process:
            read_line_containing(process, f'{NOTICE_START}status "MAYDAY"')
