"""Details of the page that follow the screen, the roster and the shape of a place."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client.model import Position
from cellmesh.gateways.web.place_export import create_feature
from tests.support.gateways import open_node_page
from tests.support.stub_node import add_emergency, create_place_cell


@pytest.mark.parametrize(("width", "height"), [(640, 320), (844, 390)])
def test_map_is_usable_on_a_phone_in_landscape(browser, stub_node, width, height):
    stub_node.set_view(add_emergency(stub_node.views[1], 1, "help"))
    viewport = {"width": width, "height": height}
    with open_node_page(browser, stub_node.data_directory, "base", viewport=viewport) as page:
        page.locator("#alarm-list").get_by_role("button", name="Show").click()
        expect(page.locator("#details")).to_be_visible()
        box = page.locator("#map").bounding_box()
        assert box["height"] >= height / 2
        assert box["width"] >= width / 2


def test_joined_channel_is_usable_without_a_reload(browser, stub_node):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_label("To", exact=True).fill("#crew-07")
        expect(page.locator("#recipient-warning")).to_contain_text("not on #crew-07")
        stub_node.set_view(replace(stub_node.views[0], channels=("#all", "#crew-07")))
        expect(page.locator("#recipient-warning")).to_be_hidden()
        expect(page.locator("#channel-conversations option")).to_have_text(["#all", "#crew-07"])


def test_summary_counts_one_repeater_in_the_singular(browser, stub_node):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#summary")).to_contain_text("1 repeater low on battery")


def test_page_exports_and_locates_unusual_outlines(browser, stub_node):
    places = {
        "place_0": create_place_cell(1, "Crossed", (0, 0), (1, 1), (1, 0), (0, 1), place_id=1),
        "place_1": create_place_cell(2, "Date line", (0, 179.9), (0, -179.7), (3, -179.9)),
    }
    stub_node.set_view(replace(stub_node.views[1], places=places))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_role("tab", name="Places").click()
        expect(page.locator("#radio-list li").last).to_contain_text("around 1.00000, -179.90000")
        features = page.request.get(page.url + "export.geojson").json()["features"]
    crossed, date_line = (each["geometry"] for each in features[-2:])
    assert crossed == {
        "type": "LineString",
        "coordinates": [[0, 0], [1, 1], [0, 1], [1, 0], [0, 0]],
    }
    assert date_line["coordinates"] == [[[179.9, 0], [180.3, 0], [180.1, 3], [179.9, 0]]]


@pytest.mark.parametrize(
    ("points", "expected_type"),
    [
        ([(0, 0), (0, 4), (4, 4), (1, 2), (4, 0)], "Polygon"),
        ([(0, 0), (0, 1), (0, 2), (0, 3), (0, 3), (2, 2), (0, 0)], "Polygon"),
        ([(0, 0), (0, 4), (4, 4), (0, 2), (4, 0)], "LineString"),
        ([(0, 0), (0, 4), (0, 2), (3, 1)], "LineString"),
        ([(0, 0), (1, 1), (2, 2)], "LineString"),
    ],
)
def test_only_a_simple_outline_is_a_polygon(points, expected_type):
    place = replace(
        create_place_cell(1, "Fire", (0, 0)).value, points=[Position(*p) for p in points]
    )
    assert create_feature(place, "ana")["geometry"]["type"] == expected_type
