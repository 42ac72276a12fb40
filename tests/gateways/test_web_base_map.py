"""Tiles, the hillshade and overlays, as the gateway serves them and as the page draws them."""

import contextlib
import io
import json
import math
import sqlite3

import pytest
from PIL import Image
from playwright.sync_api import expect
from pmtiles.tile import Compression, TileType, zxy_to_tileid
from pmtiles.writer import write

from cellmesh.errors import InputError
from cellmesh.gateways.web.base_map.hillshade import Hillshade
from cellmesh.gateways.web.base_map.overlays import read_overlay
from cellmesh.gateways.web.base_map.tiles import TileIndex, open_tile_file
from cellmesh.scenario.model import ElevationFile
from tests.support.gateways import open_node_page
from tests.support.live_mesh import wait_until
from tests.support.stub_node import StubNode, create_view
from tests.support.terrain import create_ridge, write_geotiff, write_ridge_scenario

POSITION = (39.05, -120.97)
GREEN = (0, 200, 0)
MARKUP = "<img src=x>"


def locate_pixel(latitude, longitude, zoom):
    """Return the tile and the pixel in it."""
    x = (longitude + 180) / 360 * 2**zoom
    y = (1 - math.asinh(math.tan(math.radians(latitude))) / math.pi) / 2 * 2**zoom
    return TileIndex(zoom, int(x), int(y)), (int(x % 1 * 256), int(y % 1 * 256))


def encode_tile(colour):
    Image.new("RGB", (256, 256), colour).save(output := io.BytesIO(), "PNG")
    return output.getvalue()


def write_mbtiles(path, tiles, **metadata):
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("CREATE TABLE metadata (name, value)")
        database.execute("CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data)")
        database.executemany("INSERT INTO metadata VALUES (?, ?)", metadata.items())
        rows = [(z, x, 2**z - 1 - y, tile) for (z, x, y), tile in tiles.items()]
        database.executemany("INSERT INTO tiles VALUES (?, ?, ?, ?)", rows)
    return path


def write_pmtiles(path, tiles, tile_type=TileType.PNG):
    header = {"min_lon_e7": -122e7, "min_lat_e7": 39e7, "max_lon_e7": -120e7, "max_lat_e7": 40e7}
    header |= {"center_zoom": 0, "center_lon_e7": 0, "center_lat_e7": 0}
    header = {key: int(value) for key, value in header.items()}
    with write(path) as writer:
        for index, tile in tiles.items():
            writer.write_tile(zxy_to_tileid(*index), tile)
        writer.finalize(header | {"tile_type": tile_type, "tile_compression": Compression.NONE}, {})
    return path


@pytest.mark.parametrize(
    ("name", "write_file"), [("a.mbtiles", write_mbtiles), ("a.PMTiles", write_pmtiles)]
)
def test_tile_file_returns_the_tile_of_a_position(tmp_path, name, write_file):
    index, _ = locate_pixel(*POSITION, 12)
    source = open_tile_file(write_file(tmp_path / name, {index: b"tile"}))
    assert source.read_tile(index) == b"tile"
    assert source.read_tile(index._replace(row=index.row + 1)) is None
    west, south, east, north = source.tile_set.bounds
    assert south < POSITION[0] < north and west < POSITION[1] < east
    assert source.tile_set.zooms == [12]


def test_bounds_include_an_area_that_the_lowest_zoom_lacks(tmp_path):
    tiles = {locate_pixel(41, -118, 9)[0]: b"tile", locate_pixel(*POSITION, 12)[0]: b"tile"}
    bounds = open_tile_file(write_mbtiles(tmp_path / "a.mbtiles", tiles)).tile_set.bounds
    assert bounds == pytest.approx((POSITION[1], POSITION[0], -118, 41), abs=0.8)
    assert bounds.west < POSITION[1] and bounds.south < POSITION[0]


def test_tiles_of_an_unusual_format_name_are_identified_by_their_content(tmp_path):
    tiles = {(0, 0, 0): encode_tile(GREEN)}
    paths = (
        write_mbtiles(tmp_path / "a.mbtiles", tiles, format="png8"),
        write_pmtiles(tmp_path / "a.pmtiles", tiles, TileType.UNKNOWN),
    )
    assert {open_tile_file(path).tile_set.content_type for path in paths} == {"image/png"}


def test_overlay_omits_an_empty_point(tmp_path):
    points = [{"type": "Point", "coordinates": each} for each in ([], [-121, 39, 700])]
    (tmp_path / "a.json").write_text(
        json.dumps({"type": "GeometryCollection", "geometries": points})
    )
    (feature,) = read_overlay(tmp_path / "a.json").features
    assert feature.geometry.coordinates == [-121, 39]


def test_unusable_tile_files_are_refused(tmp_path):
    tiles = {(0, 0, 0): b"tile"}
    truncated_path = write_pmtiles(tmp_path / "truncated.pmtiles", tiles)
    truncated_path.write_bytes(truncated_path.read_bytes()[:-1])
    content = bytearray(write_pmtiles(plain_path := tmp_path / "plain.pmtiles", tiles).read_bytes())
    content[97] = Compression.NONE.value  # The header's `internal_compression`.
    plain_path.write_bytes(content)
    for name in ("text.mbtiles", "text.pmtiles"):
        (tmp_path / name).write_text("Not found\n" * 20)
    for path, expected_message in {
        write_mbtiles(tmp_path / "vector.mbtiles", tiles, format="pbf"): "not vector tiles",
        write_pmtiles(tmp_path / "vector.pmtiles", tiles, TileType.MVT): "not vector tiles",
        write_mbtiles(tmp_path / "empty.mbtiles", {}): "has no tiles",
        truncated_path: "is incomplete",
        plain_path: "internal_compression=NONE",
        tmp_path / "text.mbtiles": "not a database",
        tmp_path / "text.pmtiles": "not a file of PMTiles",
        tmp_path / "map.tif": "ends in .mbtiles or .pmtiles",
    }.items():
        with pytest.raises(InputError, match=f"{path.name}: .*{expected_message}"):
            open_tile_file(path)


@pytest.mark.parametrize("is_ridge_north_south", [True, False])
def test_hillshade_is_lit_from_the_north_west(tmp_path, is_ridge_north_south):
    write_geotiff(
        tmp_path / "dem.tif", create_ridge() if is_ridge_north_south else create_ridge().T
    )
    hillshade = Hillshade(ElevationFile("dem.tif", (tmp_path / "dem.tif").read_bytes()))

    def read_pixel(latitude, longitude):
        index, pixel = locate_pixel(latitude, longitude, hillshade.tile_set.zooms[-1])
        return Image.open(io.BytesIO(hillshade.read_tile(index))).getpixel(pixel)

    north_west, plain, south_east = (
        read_pixel(39.05 + d, -120.95 - d) for d in (0.002, 0.02, -0.002)
    )
    assert north_west[0] > plain[0] > south_east[0]
    assert (plain[3], read_pixel(39.05, -121.001)[3]) == (255, 0)


@pytest.mark.parametrize(
    ("document", "expected_message"),
    [
        ('{"type": "Point", "coordinates": [672000, 4360000]}', "degrees.*coordinates"),
        ('{"type": "Point", "coordinates": [39.05, -120.97]}', "degrees.*>= -90"),
        ('{"type": "FeatureCollection", "features": [{"type": "Feature"}]}', "no feature has"),
        ("<kml/>", "not GeoJSON"),
    ],
)
def test_unusable_overlay_is_refused(tmp_path, document, expected_message):
    (tmp_path / "fire.json").write_text(document)
    with pytest.raises(InputError, match=f"fire.json: .*{expected_message}"):
        read_overlay(tmp_path / "fire.json")


def test_page_draws_each_layer_around_the_radio(browser, tmp_path):
    # Zoom 16, at which the page shows a single radio, lies between the file's levels.
    tiles = {
        locate_pixel(*POSITION, 9)[0]: encode_tile(GREEN),
        locate_pixel(*POSITION, 18)[0]: encode_tile("blue"),
    }
    tile_path = write_mbtiles(tmp_path / "topo.mbtiles", tiles, attribution="<a>&copy; Survey</a>")
    ring = [[-120.969, 39, 0, 0], [-120.9, 39], [-120.9, 39.1], [-120.969, 39.1], [-120.969, 39]]
    feature = {
        "type": "Feature",
        "geometry": {"type": "Polygon", "coordinates": [ring]},
        "properties": {"Title": MARKUP, "fill": "#ff0000"},
    }
    (tmp_path / "fire.geojson").write_text(json.dumps(feature), encoding="utf-8-sig")
    options = ("--tiles", tile_path, "--overlay", tmp_path / "fire.geojson")
    with StubNode(tmp_path / "mesh", [create_view(0, "base", position=POSITION)]) as node:
        write_ridge_scenario(node.data_directory / "scenario")
        with open_node_page(browser, node.data_directory, "base", *options) as page:
            expect(page.locator("#attribution")).to_have_text("© Survey")
            box = page.locator("#map").bounding_box()
            x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2 - 50

            def read_colour(offset_px):
                image = page.screenshot(clip={"x": x + offset_px, "y": y, "width": 5, "height": 5})
                return max(Image.open(io.BytesIO(image)).convert("RGB").getcolors())[1]

            wait_until(lambda: read_colour(-100) == GREEN)
            wait_until(lambda: read_colour(100) == pytest.approx((38, 170, 0), abs=2))
            page.mouse.click(x + 100, y)
            expect(page.locator("#tooltip")).to_have_text(MARKUP)
            page.get_by_label("topo").uncheck()
            wait_until(lambda: read_colour(-100) == pytest.approx((217, 219, 213), abs=2))
            with pytest.raises(Exception, match="TrustedHTML"):
                page.evaluate("(markup) => { document.body.innerHTML = markup; }", MARKUP)


def test_display_names_are_shown_and_found_but_select_no_recipient(browser, stub_node):
    stub_node.deliver_message(1, "#all", "first")
    stub_node.deliver_message(2, "#all", "second")
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#message-list p")).to_have_count(2)
        stub_node.set_view(create_view(1, "ana", display_name="Engine Boss"))
        page.get_by_label("Search messages").fill("boss")
        expect(page.locator("#message-list [name=sender]")).to_have_text(["ana · Engine Boss"])
        expect(page.locator("#recipients [value=ana]")).to_have_text("ana · Engine Boss")
        page.get_by_label("To", exact=True).fill("engine boss")
        expect(page.locator("#recipient-warning")).to_contain_text("Address the radio as ana.")
        page.get_by_label("To", exact=True).fill("ana")
        expect(page.locator("#send")).to_have_text("Send to ana · Engine Boss")
