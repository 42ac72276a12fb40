"""Elevation files as people download them, and their copies."""

import shutil
from dataclasses import replace

import numpy as np
import pytest
import rasterio
from rasterio import warp

from cellmesh.channel.propagation import Propagation
from cellmesh.errors import InputError
from cellmesh.scenario.elevation_grid import decode_elevations, validate_elevations
from cellmesh.scenario.generator import populate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.scaling import scale_radios
from cellmesh.scenario.writing import write_scenario
from tests.support.terrain import (
    CELL_DEGREES,
    RIDGE_NODES,
    create_ridge,
    write_geotiff,
    write_ridge_scenario,
)


def compute_slope_m(latitudes, longitudes):
    return 500 + 3000 * (latitudes - 39) + 1000 * (longitudes + 121)


def assert_slope_at_nodes(directory):
    scenario = load_scenario(directory)
    grid = decode_elevations(scenario.settings.terrain)
    coordinates = np.array([node.coordinates for node in scenario.nodes]).T
    elevations_m = grid.interpolate_elevations_m(grid.locate_cells(*coordinates))
    assert elevations_m == pytest.approx(compute_slope_m(*coordinates), abs=0.5)


def test_ridge_blocks_a_link_that_flat_ground_has(tmp_path):
    scenario = load_scenario(write_ridge_scenario(tmp_path))
    flat = replace(scenario, settings=replace(scenario.settings, terrain=None))
    assert Propagation(scenario).compute_links(0)[0].tolist() == [False, True, False]
    assert Propagation(flat).compute_links(0)[0].tolist() == [False, True, True]


@pytest.mark.parametrize(
    ("crs", "east_step", "north_step", "unit"),
    [
        ("EPSG:4269", CELL_DEGREES, -CELL_DEGREES, "metre"),
        ("EPSG:4326", 2 * CELL_DEGREES, CELL_DEGREES, ""),  # The first row is the southern one.
        ("EPSG:32610", 90, -90, ""),
        ("EPSG:3857", 100, -100, ""),
        ("EPSG:2226", 300, -300, "ft"),
    ],
)
def test_any_coordinate_system_gives_the_same_elevations(
    crs, east_step, north_step, unit, tmp_path
):
    [east], [north] = warp.transform("EPSG:4326", crs, [-120.95], [39.05])
    west, top = east - 30 * east_step, north - 30 * north_step
    rows, columns = np.indices((60, 60)).reshape(2, -1) + 0.5
    longitudes, latitudes = np.array(
        warp.transform(crs, "EPSG:4326", west + columns * east_step, top + rows * north_step)
    )
    values = compute_slope_m(latitudes, longitudes).reshape(60, 60) / (
        0.3048 if unit == "ft" else 1
    )
    transform = rasterio.Affine(east_step, 0, west, 0, north_step, top)
    write_ridge_scenario(tmp_path, values, crs=crs, transform=transform)
    with rasterio.open(tmp_path / "dem.tif", "r+") as dataset:
        dataset.units = [unit]
    assert_slope_at_nodes(tmp_path)


def test_elevations_without_a_unit_are_refused_if_the_coordinates_are_in_feet(tmp_path):
    transform = rasterio.Affine(300, 0, 6.85e6, 0, -300, 2.15e6)
    write_ridge_scenario(tmp_path, crs="EPSG:2226", transform=transform)
    with pytest.raises(InputError, match=r"US survey foot.*elevation_unit"):
        load_scenario(tmp_path)


def test_srtm_tile_is_placed_by_its_name(tmp_path):
    write_ridge_scenario(tmp_path, name="N39W121.hgt")
    latitudes, longitudes = np.linspace(40, 39, 1201)[:, None], np.linspace(-121, -120, 1201)
    compute_slope_m(latitudes, longitudes).round().astype(">i2").tofile(tmp_path / "N39W121.hgt")
    assert_slope_at_nodes(tmp_path)
    write_ridge_scenario(tmp_path, name="hills.hgt")
    (tmp_path / "N39W121.hgt").rename(tmp_path / "hills.hgt")
    with pytest.raises(InputError, match="original name, such as N36W085"):
        load_scenario(tmp_path)


def test_file_across_the_antimeridian_is_read(tmp_path):
    nodes = RIDGE_NODES.replace("-120.958", "179.992").replace("-120.942", "-179.992")
    transform = rasterio.Affine(CELL_DEGREES, 0, 179.95, 0, -CELL_DEGREES, 39.1)
    scenario = load_scenario(write_ridge_scenario(tmp_path, nodes=nodes, transform=transform))
    assert Propagation(scenario).compute_links(0)[0].tolist() == [False, True, False]


def test_copy_of_a_scenario_holds_a_file_from_another_directory(tmp_path):
    (tmp_path / "tiles").mkdir()
    scenario = load_scenario(write_ridge_scenario(tmp_path / "a", name="../tiles/Höhe 1.tif"))
    write_scenario(scenario, tmp_path / "b" / "a")
    shutil.rmtree(tmp_path / "tiles")
    assert load_scenario(tmp_path / "b" / "a") == scenario


@pytest.mark.parametrize(("marker", "nodata"), [(-32768, -32768), (0, 0), (-9999, None)])
def test_only_a_void_between_the_nodes_is_refused(marker, nodata, tmp_path):
    values = create_ridge()
    values[49, 68] = marker  # In the nodes' bounding box, but beside their triangle.
    load_scenario(write_ridge_scenario(tmp_path, values, nodata=nodata))
    values[58, 60] = marker
    with pytest.raises(InputError, match=r"void_count=1\), the first at 39.05125,-120.94958"):
        load_scenario(write_ridge_scenario(tmp_path, values, nodata=nodata))


def test_nodes_and_tracks_outside_the_file_are_named(tmp_path):
    write_ridge_scenario(tmp_path, nodes=RIDGE_NODES + "far,handheld,39.2,-120.95\n")
    (tmp_path / "tracks.csv").write_text(
        "name,time_s,lat,lon\neast,0,39.05,-120.94\neast,90,39,-120.8"
    )
    with pytest.raises(InputError) as error:
        load_scenario(tmp_path)
    assert (
        "covers latitudes 39.0000 to 39.1000 and longitudes -121.0000 to -120.9000; outside it: "
        "the track of 'east' at 39.00000,-120.80000, 'far' at 39.20000,-120.95000;"
    ) in str(error.value)


def write_sparse_geotiff(path):
    with rasterio.open(path) as dataset:
        profile = dataset.profile | {"width": 9000, "height": 9000, "sparse_ok": True}
    rasterio.open(path, "w", **profile).close()


def extend_file(path):
    with path.open("r+b") as file:
        file.truncate(129 << 20)


@pytest.mark.parametrize(
    ("damage_file", "expected_text"),
    [
        (lambda path: path.unlink(), "scenario.toml:7: terrain.elevation_file: .* No such file"),
        (lambda path: path.write_bytes(b""), "the file is empty"),
        (lambda path: path.write_text("<html>Log in</html>"), "not a complete and valid GeoTIFF"),
        (lambda path: path.write_bytes(path.read_bytes()[:9000]), "not a complete and valid"),
        (lambda path: write_geotiff(path, create_ridge(), crs=None), "no coordinate system"),
        (lambda path: write_geotiff(path, create_ridge(), dtype="uint8"), "is an image"),
        (lambda path: write_geotiff(path, np.ones((3, 120, 120))), "band_count=3"),
        (write_sparse_geotiff, "9,000 by 9,000 cells exceed the limit"),
        (extend_file, "exceeds the limit of 128 MiB"),
    ],
)
def test_unusable_file_gets_an_error_that_names_the_cause(damage_file, expected_text, tmp_path):
    damage_file(write_ridge_scenario(tmp_path) / "dem.tif")
    with pytest.raises(InputError, match=expected_text):
        load_scenario(tmp_path)


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ('terrain = "dem.tif"', "must be a table"),
        ('elevation_file = "dem.tif"', "did you mean 'terrain.elevation_file'"),
        ('[terrain]\nfile = "dem.tif"', "did you mean 'terrain.elevation_file'"),
        ("[terrain]\nelevation_file = 1", "not the path of a GeoTIFF"),
        ('[terrain]\nelevation_file = "N39W121.hgt.zip"', "unpacked SRTM tile"),
    ],
)
def test_invalid_terrain_table_is_refused(text, expected_text, tmp_path):
    (write_ridge_scenario(tmp_path) / "scenario.toml").write_text(text)
    with pytest.raises(InputError, match=expected_text):
        load_scenario(tmp_path)


def test_unused_elevation_file_gets_a_warning(tmp_path, caplog):
    (write_ridge_scenario(tmp_path) / "scenario.toml").write_text('[terrain]\nelevation_file = ""')
    assert load_scenario(tmp_path).settings.terrain is None
    assert "dem.tif is ignored, and the ground is flat" in caplog.text


def test_generated_tracks_and_copies_stay_where_elevations_are_known(tmp_path):
    values = create_ridge()
    values[:, :49] = values[62:] = np.nan
    scenario = load_scenario(write_ridge_scenario(tmp_path, values))
    populated = populate_scenario(scenario, moving_share=1)
    assert all(len({point[1:] for point in node.track}) > 1 for node in populated.nodes)
    for derived in (populated, scale_radios(scenario, 10)):
        validate_elevations(scenario.settings.terrain, derived.nodes)


@pytest.mark.parametrize("has_terrain", [False, True])
def test_antenna_gain_counts_at_both_ends_but_not_twice_in_a_measurement(has_terrain, tmp_path):
    def compute_power_dbm(west_gain, east_gain):
        header, west, beside, east = RIDGE_NODES.splitlines()
        nodes = f"{header},Antenna gain (dBi)\n{west},{west_gain}\n{beside},\n{east},{east_gain}"
        write_ridge_scenario(tmp_path, nodes=nodes)
        if not has_terrain:
            (tmp_path / "scenario.toml").write_text("")
        (tmp_path / "links.csv").write_text("from,to,rssi_dbm\nbeside,east,-90")
        power_mw = Propagation(load_scenario(tmp_path)).compute_mean_power_mw(0)
        return 10 * np.log10(power_mw[[0, 0, 2, 1], [1, 2, 0, 2]])

    assert compute_power_dbm("6 dBi", -2) - compute_power_dbm("", "") == pytest.approx([6, 4, 4, 0])
