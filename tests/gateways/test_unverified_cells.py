"""A silent radio's unverified cells reach each client with a label, and replace no other value."""

import msgspec
import pytest
from playwright.sync_api import expect

from cellmesh.cli.client_text import format_node_row
from cellmesh.client.model import Cell, LateCells, Position, Version
from cellmesh.gateways.web.export import encode_geojson, encode_gpx
from cellmesh.gateways.web.sightings import Sighting, merge_view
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
    last_known = {copy.kind: CellView(copy, 5_000_000) for copy in copies}
    view = convert_owner(OwnerView(member, OwnerState.GONE, None, {}, last_known))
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


def test_gpx_lists_the_values_of_a_radio_without_a_waypoint():
    alive_view = create_view(1, "ana", position=None, status="all clear")
    document = encode_gpx([merge_views(alive_view, create_gone_view(Version(9, 9, 1)))]).decode()
    assert "<wpt" not in document
    assert f'ana (gone; status "all clear"; unverified: {DESCRIPTION})' in document


def create_other_gone_view(version, status, position):
    cells = LateCells(status=Cell(status, version, None), position=Cell(position, version, None))
    return msgspec.structs.replace(create_gone_view(version), unverified_cells=cells)


def read_unverified_values(stub_node, gateway):
    stub_node.start()
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"] is None)
    radio = read_page_radios(gateway)["ana"]
    stub_node.stop()
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"])
    return radio["unverified_status"], (radio["unverified_position"] or {}).get("latitude")


@pytest.mark.parametrize("status", ["all clear", "resting"])
@pytest.mark.parametrize(
    ("version", "boot_ids", "is_replaced"),
    [
        (Version(9, 9, 1), ("first", "second", "third"), False),
        (Version(8, 8, 5), ("first", "after the restore"), False),
        (Version(9, 9, 3), ("first", "after the restore"), True),
        (Version(10, 3, 1), ("first", "after the restore"), True),
        (Version(1, 7, 5), ("first", "second", "after the restore"), False),  # Of `ALIVE_VIEW`.
        (Version(1, 3, 1), ("first", "second", "third"), True),  # The owner was wiped.
        (Version(1, 3, 1), ("first", "second"), True),  # The owner was wiped.
    ],
)
def test_only_a_later_cell_replaces_a_logged_unverified_one(
    stub_node, status, version, boot_ids, is_replaced
):
    is_logged = status == "all clear"
    position = ALIVE_VIEW.position.value if is_logged else Position(39.6, -121.6)
    stub_node.views[1], stub_node.boot_ids = ALIVE_VIEW, ("first", "second")
    stub_node.stop()
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        assert read_unverified_values(stub_node, gateway) == (None, None)
        stub_node.views[1] = create_gone_view(Version(9, 9, 2))
        assert read_unverified_values(stub_node, gateway) == ("MAYDAY", 39.5)
    stub_node.views[1] = create_other_gone_view(version, status, position)
    stub_node.boot_ids = boot_ids
    replaced = (None, None) if is_logged else (status, position.latitude)
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        expected = replaced if is_replaced else ("MAYDAY", 39.5)
        assert read_unverified_values(stub_node, gateway) == expected


def test_log_omits_an_unverified_position_that_precedes_the_logged_one():
    version = msgspec.structs.replace(ALIVE_VIEW.position.version, sequence=0)
    assert merge_views(ALIVE_VIEW, create_gone_view(version)).unverified_position is None


def test_logged_value_does_not_erase_an_unverified_one_that_9b6f197_stored_without_a_version():
    stored = msgspec.structs.replace(merge_views(ALIVE_VIEW), unverified_status="MAYDAY")
    view = create_other_gone_view(ALIVE_VIEW.status.version, "all clear", Position(39.6, -121.6))
    assert merge_view(stored, view, 1, 0).unverified_status == "MAYDAY"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-restore-erases-unverified.md"
)
def test_unnoticed_restore_with_an_unseen_session_keeps_the_unverified_status():
    sighting = merge_view(Sighting(1, "ana"), create_gone_view(Version(9, 9, 2)), 1, 0, ["first"])
    view = create_other_gone_view(Version(8, 8, 5), "all clear", Position(39.6, -121.6))
    assert merge_view(sighting, view, 1, 0, ["first", "restored"]).unverified_status == "MAYDAY"
