"""No unit, scale, direction or void that an elevation file declares is ignored."""

import numpy as np
import pytest
import rasterio

from cellmesh.errors import InputError
from cellmesh.scenario.elevation_grid import decode_elevations, list_coordinates
from cellmesh.scenario.elevation_units import parse_unit
from cellmesh.scenario.loading import load_scenario, load_written_scenario
from cellmesh.scenario.writing import write_scenario
from tests.support.terrain import CELL_DEGREES, create_ridge, write_ridge_scenario


def append_terrain_key(directory, line):
    with (directory / "scenario.toml").open("a") as file:
        file.write(line + "\n")


def write_plain(directory, value, unit=None, **profile):
    write_ridge_scenario(directory, np.full((120, 120), value), **profile)
    if unit:
        with rasterio.open(directory / "dem.tif", "r+") as dataset:
            dataset.units = [unit]


def list_node_elevations_m(directory):
    scenario = load_scenario(directory)
    grid = decode_elevations(scenario.settings.terrain)
    return grid.interpolate_elevations_m(grid.locate_cells(*list_coordinates(scenario.nodes)[1].T))


@pytest.mark.parametrize(
    ("expected", "texts"),
    [
        ("ft", ["US survey feet", "International Feet", "ft.", "us_ft", "ftUS", "Foot_US"]),
        ("m", ["m", "Metre", "meters above sea level"]),
        ("cm", ["centimetres"]),
        (None, ["dB", "m/s", "0.1 m", "feet or metres", "fathom"]),
    ],
)
def test_spellings_of_a_unit(expected, texts):
    assert set(map(parse_unit, texts)) == {expected}


@pytest.mark.parametrize(
    ("value", "profile"),
    [
        (1000, {"unit": "US survey feet"}),
        (0.3048, {"unit": "km"}),
        (1000, {"crs": "EPSG:4269+6360"}),  # Heights in feet.
        (-304.8, {"crs": "EPSG:4326+5715"}),  # Depths.
    ],
)
def test_declared_unit_and_direction_apply(value, profile, tmp_path):
    write_plain(tmp_path, value, **profile)
    assert list_node_elevations_m(tmp_path) == pytest.approx(304.8, abs=0.01)


def test_unknown_unit_is_refused_until_the_scenario_states_it(tmp_path):
    write_plain(tmp_path / "a", 1000, "pieds")
    with pytest.raises(InputError, match=r"unit='pieds', which is not a known.*elevation_unit"):
        load_scenario(tmp_path / "a")
    append_terrain_key(tmp_path / "a", 'elevation_unit = "ft"')
    write_scenario(load_scenario(tmp_path / "a"), tmp_path / "copy")
    assert list_node_elevations_m(tmp_path / "copy") == pytest.approx(304.8)


def test_key_that_contradicts_the_file_is_refused(tmp_path):
    write_plain(tmp_path, 1000, "metre")
    append_terrain_key(tmp_path, 'elevation_unit = "ft"')
    with pytest.raises(InputError, match=r"unit='metre', but scenario\.toml has elevation_unit"):
        load_scenario(tmp_path)


def test_stored_scenario_with_an_unknown_unit_opens_as_its_release_read_it(tmp_path):
    write_plain(tmp_path, 700, "elevation")
    with pytest.raises(InputError, match="elevation_unit"):
        load_scenario(tmp_path)
    terrain = load_written_scenario(tmp_path).settings.terrain
    assert set(decode_elevations(terrain).elevations_m.flat) == {700}


@pytest.mark.parametrize(
    ("elevation_m", "meaning", "expected_m"), [(-80, "land", -80), (-3000, "water", 0)]
)
def test_cells_below_sea_level_need_a_meaning(elevation_m, meaning, expected_m, tmp_path):
    write_plain(tmp_path / "a", elevation_m)
    with pytest.raises(InputError, match=f"below sea level, down to {elevation_m} m"):
        load_scenario(tmp_path / "a")
    load_written_scenario(tmp_path / "a")  # What an earlier release stored still opens.
    append_terrain_key(tmp_path / "a", f'below_sea_level = "{meaning}"')
    write_scenario(load_scenario(tmp_path / "a"), tmp_path / "copy")
    assert list_node_elevations_m(tmp_path / "copy") == pytest.approx(expected_m)


def test_undeclared_void_is_no_sea_floor(tmp_path):
    write_plain(tmp_path, -9999, "ft")
    append_terrain_key(tmp_path, 'below_sea_level = "water"')
    with pytest.raises(InputError, match="without an elevation"):
        load_scenario(tmp_path)


def test_tile_that_a_merge_filled_with_zeros_is_a_void_but_a_shore_is_not(tmp_path):
    rows, columns = np.indices((120, 120))
    load_scenario(write_ridge_scenario(tmp_path, create_ridge() * (rows < 55 + columns // 8)))
    with pytest.raises(InputError, match="lacks no tile"):
        load_scenario(write_ridge_scenario(tmp_path, create_ridge() * (rows < 55)))


@pytest.mark.parametrize("turn_count", range(4))
def test_missing_tile_beside_low_ground_is_a_void_but_a_straight_shore_is_not(turn_count, tmp_path):
    def load_lowland(is_ground):
        values = (20 + (rows + columns) % 7) * is_ground
        load_scenario(write_ridge_scenario(tmp_path, np.rot90(values, turn_count)))

    rows, columns = np.indices((120, 120))
    load_lowland(rows < 55 + (abs(columns - 60) // 40))
    for is_ground in (rows < 55, (rows < 50) | (columns < 50)):
        with pytest.raises(InputError, match="lacks no tile"):
            load_lowland(is_ground)


def test_sidecar_file_is_refused_if_it_changes_the_values(tmp_path):
    path = write_ridge_scenario(tmp_path) / "dem.tif.aux.xml"
    path.write_text("<PAMDataset><PAMRasterBand><Histograms/></PAMRasterBand></PAMDataset>")
    load_scenario(tmp_path)
    path.write_text(path.read_text().replace("<Histograms/>", "<UnitType>ft</UnitType>"))
    with pytest.raises(InputError, match=r"aux\.xml declares a unit"):
        load_scenario(tmp_path)


def test_columns_may_run_from_east_to_west(tmp_path):
    values = np.tile(np.arange(120.0), (120, 1))
    expected_m = list_node_elevations_m(write_ridge_scenario(tmp_path, values))
    transform = rasterio.Affine(-CELL_DEGREES, 0, -120.9, 0, -CELL_DEGREES, 39.1)
    write_ridge_scenario(tmp_path, values[:, ::-1], transform=transform)
    assert list_node_elevations_m(tmp_path) == pytest.approx(expected_m, abs=0.1)


@pytest.mark.parametrize("turn_count", range(4))
@pytest.mark.parametrize("ground_m", [20, 100])
def test_zeros_along_the_border_void_no_separate_lagoon(ground_m, turn_count, tmp_path):
    rows, columns = np.indices((120, 120))
    is_ground = (rows > 0) & (np.hypot(rows - 59.5, columns - 59.5) > 5)
    values = (ground_m + (rows + columns) % 7) * is_ground
    load_scenario(write_ridge_scenario(tmp_path, np.rot90(values, turn_count)))
