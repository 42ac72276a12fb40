"""A silent radio's unverified cells reach each client with a label, and replace no other value."""

import msgspec
from playwright.sync_api import expect

from cellmesh.cli.client_text import format_node_row
from cellmesh.client.model import Cell, LateCells, Position, Version
from cellmesh.gateways.web.export import encode_geojson, encode_gpx
from cellmesh.gateways.web.sightings import Sighting, merge_view
from cellmesh.live.views import convert_owner
from cellmesh.protocol.interface import OwnerState, OwnerView
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.values import CellCopy, CellKind, pack_position
from tests.support.gateways import open_node_page
from tests.support.stub_node import create_view, remove_cells

DESCRIPTION = 'status "MAYDAY", position 39.50000, -121.50000'
ALIVE_VIEW = create_view(1, "ana", status="all clear")


def create_gone_view(version):
    cells = LateCells(
        status=Cell("MAYDAY", version, None), position=Cell(Position(39.5, -121.5), version, None)
    )
    return msgspec.structs.replace(remove_cells(ALIVE_VIEW, "gone", 960), unverified_cells=cells)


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
    view = convert_owner(OwnerView(member, OwnerState.GONE, None, {}, copies))
    assert (view.status, view.position) == (None, None)
    assert format_node_row(view)[-1] == f"(unverified: {DESCRIPTION})"


def test_log_keeps_unverified_values_until_a_cell_is_readable():
    views = ALIVE_VIEW, create_gone_view(Version(9, 9, 1)), remove_cells(ALIVE_VIEW, "gone", None)
    sighting = merge_views(*views)
    assert (sighting.status, sighting.latitude) == ("all clear", ALIVE_VIEW.position.value.latitude)
    (feature,) = msgspec.json.decode(encode_geojson([sighting]))["features"]
    assert feature["properties"]["unverified"] == DESCRIPTION
    assert f"unverified: {DESCRIPTION}" in encode_gpx([sighting]).decode()
    sighting = merge_views(*views, ALIVE_VIEW)
    assert (sighting.unverified_status, sighting.unverified_position) == (None, None)


def test_log_omits_an_unverified_status_that_precedes_the_logged_one():
    version = msgspec.structs.replace(ALIVE_VIEW.status.version, sequence=0)
    assert merge_views(ALIVE_VIEW, create_gone_view(version)).unverified_status is None


def test_roll_call_labels_the_unverified_cells(browser, stub_node):
    stub_node.set_view(create_gone_view(Version(9, 9, 1)))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#radio-list li").first).to_contain_text(f"Unverified: {DESCRIPTION}")
