"""A silent radio's unverified cells reach each client with a label, and a restore erases none."""

import msgspec
import pytest
from playwright.sync_api import expect

from cellmesh.cli.client_text import format_node_row
from cellmesh.client.model import Cell, LateCells, Position, Version
from cellmesh.gateways.web.export import encode_geojson, encode_gpx
from cellmesh.gateways.web.radio_record import Sighting, merge_view
from cellmesh.live.views import convert_owner
from cellmesh.protocol.interface import CellView, OwnerState, OwnerView
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.values import CellCopy, CellKind, pack_position
from tests.support.gateways import get_json, open_node_page, read_page_radios, run_gateway
from tests.support.live_mesh import wait_until
from tests.support.stub_node import create_view, remove_cells

DESCRIPTION = 'status "MAYDAY", position 39.50000, -121.50000'
ALIVE_VIEW = create_view(1, "ana", status="all clear")


def create_gone_view(version):
    cells = LateCells(
        status=Cell("MAYDAY", version, None), position=Cell(Position(39.5, -121.5), version, None)
    )
    return msgspec.structs.replace(
        remove_cells(ALIVE_VIEW, "gone", 960), unverified_cells=cells, last_known=cells
    )


def merge_views(*views):
    sighting = Sighting(1, "ana")
    for view in views:
        sighting = merge_view(sighting, view, 1, 0)
    return sighting


def test_node_row_labels_the_unverified_cells():
    copies = [
        CellCopy(1, CellKind.POSITION, 1, 1, 1, pack_position(39.5, -121.5)),
        CellCopy(1, CellKind.STATUS, 1, 1, 1, "MAYDAY"),
    ]
    member = Member(1, "ana", NodeKind.HANDHELD, (), b"")
    last_known = {copy.kind: CellView(copy, 5_000_000) for copy in copies}
    view = convert_owner(OwnerView(member, OwnerState.GONE, None, {}, last_known))
    assert (view.status, view.position) == (None, None)
    assert format_node_row(view)[-1] == f"(unverified: {DESCRIPTION})"


@pytest.mark.parametrize(
    ("last_heard_s", "uptime_s", "is_listed"),
    [(5, 1000, False), (None, 10, False), (None, 200, True), (200, 10, True)],
)
def test_only_a_silent_owner_has_unverified_cells(last_heard_s, uptime_s, is_listed):
    cell = CellView(CellCopy(1, CellKind.STATUS, 1, 1, 1, "MAYDAY"), 300_000_000)
    member = Member(1, "ana", NodeKind.HANDHELD, (), b"")
    age_us = last_heard_s and last_heard_s * 1_000_000
    owner = OwnerView(member, OwnerState.CATCHING_UP, age_us, {}, {CellKind.STATUS: cell})
    view = convert_owner(owner, uptime_s * 1_000_000)
    assert view.last_known.status == Cell("MAYDAY", Version(1, 1, 1), 300)
    expected = LateCells(status=Cell("MAYDAY", Version(1, 1, 1), None)) if is_listed else None
    assert view.unverified_cells == expected


def test_log_keeps_last_known_values_until_a_cell_is_readable():
    views = ALIVE_VIEW, create_gone_view(Version(9, 9, 1)), remove_cells(ALIVE_VIEW, "gone", None)
    sighting = merge_views(*views)
    assert (sighting.status, sighting.latitude) == ("MAYDAY", 39.5)
    sighting = merge_views(*views, ALIVE_VIEW)
    assert (sighting.status, sighting.latitude) == ("all clear", 39.4)


def test_log_omits_cells_that_precede_the_logged_ones_in_their_session():
    sighting = merge_views(ALIVE_VIEW, create_gone_view(Version(1, 7, 0)))
    assert (sighting.status, sighting.latitude) == ("all clear", 39.4)
    assert (sighting.conflicting_status, sighting.conflicting_position) == (None, None)


def test_lower_version_of_another_session_is_listed_beside_the_logged_one(browser, stub_node):
    views = ALIVE_VIEW, create_gone_view(Version(1, 3, 1))
    (feature,) = msgspec.json.decode(encode_geojson([merge_views(*views)], {}))["features"]
    assert feature["properties"]["unverified"] == DESCRIPTION
    assert f"probably older: {DESCRIPTION}" in encode_gpx([merge_views(*views)], {}).decode()
    stub_node.set_view(views[0])
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        stub_node.set_view(views[1])
        expect(page.locator("#radio-list li").first).to_contain_text(
            f"last status: all clear · Conflicting, probably older: {DESCRIPTION}"
        )


def test_gpx_lists_the_status_of_a_radio_without_a_waypoint():
    cells = LateCells(status=Cell("MAYDAY", Version(9, 9, 1), None))
    view = msgspec.structs.replace(create_gone_view(Version(9, 9, 1)), last_known=cells)
    document = encode_gpx([merge_views(view)], {}).decode()
    assert "<wpt" not in document
    assert 'ana (gone; fell silent; status "MAYDAY")' in document


def create_other_gone_view(version, status, position):
    cells = LateCells(status=Cell(status, version, None), position=Cell(position, version, None))
    return msgspec.structs.replace(
        create_gone_view(version), unverified_cells=cells, last_known=cells
    )


def read_last_values(stub_node, gateway):
    stub_node.start()
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"] is None)
    radio = read_page_radios(gateway)["ana"]
    stub_node.stop()
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"])
    return radio["status"], radio["latitude"], radio["conflicting_status"]


@pytest.mark.parametrize(
    ("version", "expected"),
    [
        (Version(9, 9, 1), ("MAYDAY", 39.5, None)),
        (Version(9, 9, 3), ("resting", 39.6, None)),
        (Version(10, 3, 1), ("resting", 39.6, None)),
        (Version(8, 8, 5), ("MAYDAY", 39.5, "resting")),  # The node was restored.
        (Version(1, 3, 1), ("MAYDAY", 39.5, "resting")),  # Or the owner was wiped.
    ],
)
def test_only_a_higher_version_replaces_a_logged_last_known_cell(stub_node, version, expected):
    stub_node.views[1] = ALIVE_VIEW
    stub_node.stop()
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        assert read_last_values(stub_node, gateway) == ("all clear", 39.4, None)
        stub_node.views[1] = create_gone_view(Version(9, 9, 2))
        assert read_last_values(stub_node, gateway) == ("MAYDAY", 39.5, None)
    stub_node.views[1] = create_other_gone_view(version, "resting", Position(39.6, -121.6))
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        assert read_last_values(stub_node, gateway) == expected


def test_unnoticed_restore_with_an_unseen_session_keeps_the_unverified_status():
    view = create_other_gone_view(Version(8, 8, 5), "all clear", Position(39.6, -121.6))
    assert merge_views(create_gone_view(Version(9, 9, 2)), view).status == "MAYDAY"
