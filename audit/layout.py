"""The audited scenario: the nodes and tracks of any scenario, with no writes of its own."""

import csv
import subprocess
import sys
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

CELLMESH_COMMAND = (sys.executable, "-m", "cellmesh")
_DEFAULT_POSITION_TOLERANCE_M = 20


@dataclass
class NodeLayout:
    name: str
    is_repeater: bool
    is_walk_in: bool
    channels: list[str]
    position: dict[str, float]
    waypoints: list[tuple[float, float, float]] = field(default_factory=list)

    def get_position(self, time_s: float) -> dict[str, float]:
        if not self.waypoints:
            return self.position
        times_s, latitudes, longitudes = zip(*self.waypoints, strict=True)
        return {
            "latitude": float(np.interp(time_s, times_s, latitudes)),
            "longitude": float(np.interp(time_s, times_s, longitudes)),
        }


def prepare_scenario(source: str, directory: Path) -> list[NodeLayout]:
    """Copy `source` to `directory` without its writes, and return its nodes in address order.

    The auditor makes every write itself, so that the record has every value that a reader may show.
    """
    command = [*CELLMESH_COMMAND, "generate", str(directory), "--nodes", source]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    workload = tomllib.loads((directory / "scenario.toml").read_text()).get("workload", {})
    tolerance_m = workload.get("position_tolerance_m", _DEFAULT_POSITION_TOLERANCE_M)
    if tolerance_m != _DEFAULT_POSITION_TOLERANCE_M:
        sys.exit(f"position_tolerance_m={tolerance_m}: the audit supports only the default")
    (directory / "messages.csv").unlink(missing_ok=True)
    (directory / "events.csv").write_text("time_s,action,nodes,value\n0,quiet,,\n")
    nodes = {
        row["name"]: NodeLayout(
            row["name"],
            row["kind"] == "repeater",
            row["on_roster"] == "no",
            row["channels"].split(),
            {key: float(row[key]) for key in ("latitude", "longitude")},
        )
        for row in _read_rows(directory / "nodes.csv")
    }
    for row in _read_rows(directory / "tracks.csv"):
        waypoint = float(row["time_s"]), float(row["latitude"]), float(row["longitude"])
        nodes[row["name"]].waypoints.append(waypoint)
    return list(nodes.values())


def _read_rows(path: Path) -> list[dict[str, str]]:
    if not path.exists():
        return []
    with path.open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))
