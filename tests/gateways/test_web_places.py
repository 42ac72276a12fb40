"""Places on the page, in its exports and in the incident log."""

import json
import re
import time

import gpxpy
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client.model import LateCells
from tests.support.gateways import (
    accept_dialog,
    get_json,
    open_node_page,
    run_gateway,
    send_request,
)
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.stub_node import create_place_cell, remove_cells

MARKUP = "<img src=x>&"
CLOCKWISE_TRIANGLE = [(39.4, -121.0), (39.41, -121.0), (39.4, -120.99)]
# Counts the pixels of the map in the colour of a hazard.
COUNT_PIXELS_SCRIPT = """() => {
    const canvas = document.querySelector(".marker-canvas");
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return new Uint32Array(data.buffer).filter((pixel) => pixel === 0xff0762a1).length;
}"""


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).click()


@pytest.mark.parametrize(
    "viewport", [{"width": 1500, "height": 900}, {"width": 390, "height": 740}]
)
def test_page_publishes_changes_and_deletes_a_polygon(browser, tmp_path, viewport):
    with (
        LiveMesh(tmp_path) as mesh,
        mesh.connect("ben") as ben,
        open_node_page(browser, mesh.data_directory, "ana", viewport=viewport) as page,
    ):
        wait_until(lambda: ben.get_node("ana").position)
        expect(page.locator("#summary")).to_contain_text("4 in contact")
        page.locator("#summary button").first.click()
        page.get_by_role("tab", name="Places").click()
        click_button(page, "New place")
        page.get_by_label("Name", exact=True).fill(MARKUP)
        page.get_by_label("Category").select_option("hazard")
        for x, y in ((300, 100), (340, 180)):
            page.locator("#map").click(position={"x": x, "y": y})
        click_button(page, "Publish")
        expect(page.locator("#place-error")).to_contain_text("Refused: the place has 2 distinct")
        page.locator("#map").click(position={"x": 310, "y": 200})
        typed_points = page.get_by_label("Points").input_value()
        mesh.run_drill("partition", "ana")
        click_button(page, "Publish")
        expect(page.locator("#place-pending")).to_have_text("Changes only on your radio: 1")
        mesh.run_drill("heal")
        [published] = wait_until(ben.list_places)
        points = (f"{each.latitude:.5f}, {each.longitude:.5f}" for each in published.place.points)
        assert (published.place.name, "\n".join(points)) == (MARKUP, typed_points)
        expect(page.locator("#place-pending")).to_have_text("")
        page.wait_for_function(f"() => ({COUNT_PIXELS_SCRIPT})() > 100")

        page.locator("#summary button").first.click()
        page.get_by_role("tab", name="Places").click()
        page.locator("#radio-list button").click()
        expect(page.locator("#place-name")).to_have_text(MARKUP)
        click_button(page, "Edit")
        page.get_by_label("Name", exact=True).fill("Slide")
        click_button(page, "Publish")
        expected = replace(published.place, name="Slide")
        wait_until(lambda: [each.place for each in ben.list_places()] == [expected])
        click_button(page, "Delete")
        accept_dialog(page)
        wait_until(lambda: not ben.list_places())
        page.wait_for_function(f"() => ({COUNT_PIXELS_SCRIPT})() === 0")


def test_dead_radios_place_stays_until_it_is_dismissed(browser, stub_node):
    ana = remove_cells(stub_node.views[1], "gone", 960)
    cells = {"place_2": create_place_cell(1, "Snag", (39.4, -121.0), note=MARKUP)}
    stub_node.set_view(replace(ana, last_known=LateCells(places=cells)))
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        wait_until(lambda: get_json(gateway, "/api/places")["places"])
    stub_node.set_view(ana)  # The node has lost its disk.
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_role("tab", name="Places").click()
        rows = page.locator("#radio-list button")
        expect(rows).to_have_text([re.compile(f"SnagHazard{MARKUP}ana · .*Last known")])
        rows.click()
        expect(page.locator("#place-view button:visible")).to_have_text(["×", "Dismiss"])  # noqa: RUF001
        click_button(page, "Dismiss")
        expect(rows).to_have_count(0)
        stub_node.set_view(replace(ana, state="alive", places=cells))
        expect(rows).to_have_text([re.compile("^Snag.*121.00000$")])


def test_exports_and_replay_have_the_places(stub_node):
    cells = {
        "place_0": create_place_cell(1, "Fire", *CLOCKWISE_TRIANGLE, category="perimeter"),
        "place_1": create_place_cell(1, MARKUP, (39.5, -121.5), place_id=8, note="a\0b"),
    }
    stub_node.set_view(replace(stub_node.views[1], places=cells))
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        *_, polygon, point = get_json(gateway, "/export.geojson")["features"]
        ring = [[-121.0, 39.4], [-120.99, 39.4], [-121.0, 39.41], [-121.0, 39.4]]
        assert polygon["geometry"] == {"type": "Polygon", "coordinates": [ring]}
        assert point["geometry"] == {"type": "Point", "coordinates": [-121.5, 39.5]}
        assert point["properties"].items() >= {"kind": "place", "owner": "ana"}.items()
        gpx = gpxpy.parse(send_request(gateway, "/export.gpx")[1])
        assert (gpx.waypoints[-1].name, gpx.waypoints[-1].type) == (MARKUP, "hazard")
        assert [(each.name, each.get_points_no()) for each in gpx.tracks] == [("Fire", 4)]

        earlier_time = int(time.time()) + 1
        wait_until(lambda: time.time() > earlier_time)
        stub_node.set_view(
            replace(stub_node.views[1], places=cells | {"place_0": create_place_cell(2, "")})
        )
        wait_until(lambda: len(get_json(gateway, "/api/places")["places"]) == 1)
        wait_until(lambda: "place_deleted,ana,Fire" in send_request(gateway, "/log/events.csv")[1])
        assert len(get_json(gateway, f"/api/replay?time={earlier_time}")["places"]) == 2
        assert len(get_json(gateway, "/api/replay")["places"]) == 1
        features = json.loads(send_request(gateway, "/log/places.geojson")[1])["features"]
        assert [bool(each["properties"]["end_time"]) for each in features] == [True, False]
