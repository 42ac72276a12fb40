"""Elevation files for tests, and Longley-Rice as the itmlogic package computes it."""

import math

import numpy as np
from itmlogic.preparatory_subroutines.qlrpfl import qlrpfl
from itmlogic.preparatory_subroutines.qlrps import qlrps
from itmlogic.statistics.avar import avar

from cellmesh.channel.longley_rice import compute_attenuations_db
from cellmesh.channel.terrain_profile import GEOMETRY_COLUMN_COUNT, analyse_profile
from cellmesh.scenario.elevation_grid import decode_elevations
from cellmesh.scenario.geometry import compute_distance_m

CELL_DEGREES = 1 / 1200
RIDGE_NODES = (
    "name,kind,latitude,longitude\n"
    "west,handheld,39.05,-120.958\nbeside,handheld,39.06,-120.958\neast,handheld,39.05,-120.942\n"
)


def create_ridge():
    """Return 120 by 120 cells: a plain at 100 m, and a ridge of 400 m along longitude -120.95."""
    return np.tile(100 + np.maximum(0, 400 - 80 * abs(np.arange(120) - 59.5)), (120, 1))


def write_geotiff(path, values, **profile):
    """By default, the cells have three arc seconds, from latitude 39.1 and longitude -121."""
    import rasterio

    bands = values.reshape(-1, *values.shape[-2:])
    profile = {
        "crs": "EPSG:4326",
        "transform": rasterio.Affine(CELL_DEGREES, 0, -121, 0, -CELL_DEGREES, 39.1),
        "dtype": "float32",
        **dict(zip(("count", "height", "width"), bands.shape, strict=True)),
        **profile,
    }
    with rasterio.open(path, "w", driver="GTiff", **profile) as dataset:
        dataset.write(bands.astype(profile["dtype"]))


def write_ridge_scenario(directory, values=None, nodes=RIDGE_NODES, name="dem.tif", **profile):
    """Write a scenario without randomness in its links."""
    directory.mkdir(exist_ok=True)
    (directory / "nodes.csv").write_text(nodes)
    (directory / "scenario.toml").write_text(
        "warmup_s = 100\nduration_s = 300\n[channel]\nshadowing_db = 0\nloss_probability = 0\n"
        f'[terrain]\nelevation_file = "{name}"\n'
    )
    if name.endswith(".tif"):
        write_geotiff(directory / name, create_ridge() if values is None else values, **profile)
    return directory


def sample_profile_m(scenario, first, second, max_spacing_m):
    """Return the elevations between two nodes, and their spacing, without the channel's code."""
    grid = decode_elevations(scenario.settings.terrain)
    distance_m = compute_distance_m(first.coordinates, second.coordinates)
    interval_count = math.ceil(distance_m / max_spacing_m)
    coordinates = np.linspace(first.coordinates, second.coordinates, interval_count + 1)
    profile_m = grid.interpolate_elevations_m(grid.locate_cells(*coordinates.T))
    return profile_m, distance_m / interval_count


def compute_free_space_db(distance_m, frequency_mhz):
    return 32.45 + 20 * math.log10(frequency_mhz * distance_m / 1000)


def compute_own_attenuation_db(profile_m, spacing_m, heights_m, wave):
    geometries = np.empty((1, GEOMETRY_COLUMN_COUNT))
    analyse_profile(profile_m, spacing_m, tuple(map(float, heights_m)), geometries[0])
    return compute_attenuations_db(wave, geometries)[0]


def compute_itmlogic_attenuation_db(
    profile_m,
    spacing_m,
    heights_m,
    frequency_mhz,
    conductivity_s_per_m=0.005,
    is_vertical=True,
    climate=5,
    deviates=(0, 0, 0),
):
    """`deviates` select the quantiles of time, location and situation."""
    last = len(profile_m) - 1
    state = {"pfl": [last, spacing_m, *profile_m.tolist()], "hg": list(heights_m)}
    state |= {"kwx": 0, "lvar": 5, "mdvarx": 12, "klimx": climate}
    mean_elevation_m = profile_m[last // 10 : last - last // 10 + 1].mean()
    state["wn"], state["gme"], state["ens"], state["zgnd"] = qlrps(
        frequency_mhz, mean_elevation_m, 301, int(is_vertical), 15, conductivity_s_per_m
    )
    return avar(*deviates, qlrpfl(state))[0]
