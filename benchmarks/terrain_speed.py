"""Times a scenario on flat ground and on real hills, alternately.

    python benchmarks/terrain_speed.py [--repeats N] [--fine] [SCENARIO [-- RUN_OPTIONS]]

The hills are those of the `jacksboro` example, mirrored until they cover the scenario.
"""

import argparse
import json
import resource
import subprocess
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import rasterio

from cellmesh.scenario.elevation_grid import decode_elevations
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import ElevationFile
from cellmesh.scenario.writing import write_scenario

CELL_DEGREES = 1 / 1200
PADDING_CELL_COUNT = 400


def add_hills(scenario):
    hills_m = decode_elevations(load_scenario("jacksboro").settings.terrain).elevations_m
    hills_m = np.pad(hills_m, PADDING_CELL_COUNT, "reflect")
    (latitude, longitude), (height, width) = scenario.reference_point, hills_m.shape
    west, north = longitude - CELL_DEGREES * width / 2, latitude + CELL_DEGREES * height / 2
    transform = rasterio.Affine(CELL_DEGREES, 0, west, 0, -CELL_DEGREES, north)
    with rasterio.MemoryFile() as file:
        with file.open("GTiff", width, height, 1, "EPSG:4326", transform, "float32") as dataset:
            dataset.write(hills_m, 1)
        terrain = ElevationFile("hills.tif", file.read())
    return replace(scenario, settings=replace(scenario.settings, terrain=terrain))


def time_run(directory, output_directory, run_options):
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    command = [sys.executable, "-m", "cellmesh", "run", directory, "--output", output_directory]
    subprocess.run([*command, *run_options], capture_output=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    summary = json.loads((output_directory / "summary.json").read_text())
    cpu_time_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    print(
        f"{directory.name}: {summary['wall_time_s']:.0f} s wall, {cpu_time_s:.0f} s CPU, "
        f"intended_delivery_ratio={summary['intended_delivery_ratio']}",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--fine", action="store_true", help="resample the hills to 30 m")
    parser.add_argument("scenario", nargs="?", default="millbrook")
    parser.add_argument("run_options", nargs="*")
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    with tempfile.TemporaryDirectory() as temporary:
        write_scenario(scenario, Path(temporary, "flat"))
        write_scenario(add_hills(scenario), Path(temporary, "hills"))
        if arguments.fine:
            path = Path(temporary, "hills", "hills.tif")
            coarse_path = path.rename(Path(temporary, "coarse.tif"))
            command = [Path(sys.executable).with_name("rio"), "warp", coarse_path, path]
            options = ["--res", str(CELL_DEGREES / 3), "--resampling", "cubic"]
            subprocess.run([*command, *options], check=True)
        for index in range(arguments.repeats):
            for name in ("flat", "hills"):
                output_directory = Path(temporary, f"{name}-{index}")
                time_run(Path(temporary, name), output_directory, arguments.run_options)
