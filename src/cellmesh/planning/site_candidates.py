"""The repeaters from which `cellmesh sites` chooses: the user's, or the terrain's high points."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np

from cellmesh.channel.draws import Floats
from cellmesh.channel.mobility import Projection
from cellmesh.errors import InputError
from cellmesh.scenario.coordinates import describe_outlier
from cellmesh.scenario.elevation_grid import (
    confine_nodes,
    decode_elevations,
    list_coordinates,
    validate_elevations,
)
from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.limits import MAX_DISTANCE_FROM_CENTRE_M
from cellmesh.scenario.model import DEFAULT_TX_POWERS_DBM, Node, NodeKind, Scenario
from cellmesh.scenario.names import get_lookup_key
from cellmesh.scenario.node_file import read_node_entries, refuse_ground_elevations

BLOCK_COUNT = 400  # About so many equal squares cover the nodes, and each gives one candidate.
MIN_BLOCK_SIDE_M = 200
BLOCK_SAMPLE_COUNT = 32  # Along each side, in the search for a block's highest point.
AREA_MARGIN_M = 1000  # A summit just beyond the nodes may overlook them.
COORDINATE_DECIMAL_PLACES = 5  # About 1 m.


def iterate_site_names(scenario: Scenario) -> Iterator[str]:
    """Yield site-1, site-2 and so on, except for the names of `scenario`'s nodes."""
    used_keys = {get_lookup_key(node.name) for node in scenario.nodes}
    names = (f"site-{number}" for number in itertools.count(1))
    return (name for name in names if get_lookup_key(name) not in used_keys)


def read_candidates(path: Path, scenario: Scenario) -> list[Node]:
    used_keys = {get_lookup_key(node.name) for node in scenario.nodes}
    candidates = []
    entries = read_node_entries(path, NodeKind.REPEATER)
    for location, node, _ in entries:
        if node.kind is not NodeKind.REPEATER:
            raise location.create_error(f"kind={node.kind}, but a candidate must be a repeater")
        if get_lookup_key(node.name) in used_keys:
            raise location.create_error(f"the scenario already has a node named {node.name!r}")
        distance_m = compute_distance_m(node.coordinates, scenario.reference_point)
        if distance_m > MAX_DISTANCE_FROM_CENTRE_M:
            raise location.create_error(describe_outlier(node.coordinates, distance_m))
        candidates.append(node)
    if terrain := scenario.settings.terrain:
        try:
            validate_elevations(terrain, [*scenario.nodes, *candidates])
        except InputError as error:
            raise InputError(f"{path}: {error}") from error
        refuse_ground_elevations(entries, terrain)
    return candidates


def generate_candidates(scenario: Scenario, antenna_height_m: float) -> list[Node]:
    """Return the highest point of each block; on flat ground, its centre."""
    projection = Projection(*scenario.reference_point)
    positions_m = projection.project(*list_coordinates(scenario.nodes)[1].T)
    corner_m = positions_m.min(axis=1) - AREA_MARGIN_M
    size_m = positions_m.max(axis=1) + AREA_MARGIN_M - corner_m
    side_m = max(MIN_BLOCK_SIDE_M, math.sqrt(size_m.prod() / BLOCK_COUNT))
    blocks = np.indices(np.ceil(size_m / side_m).astype(int).tolist()).reshape(2, -1)
    points = _locate_high_points(scenario, projection, corner_m[:, None] + side_m * blocks, side_m)
    template = Node(
        "", NodeKind.REPEATER, 0, 0, antenna_height_m, DEFAULT_TX_POWERS_DBM[NodeKind.REPEATER], ()
    )
    candidates = [
        replace(template, name=name, latitude=latitude, longitude=longitude)
        for name, (latitude, longitude) in zip(
            iterate_site_names(scenario), points.tolist(), strict=False
        )
    ]
    # Near a void, only those remain that lie among the nodes.
    confined = confine_nodes(candidates, scenario)
    return [node for node, other in zip(candidates, confined, strict=True) if node == other]


def _locate_high_points(
    scenario: Scenario, projection: Projection, corners_m: Floats, side_m: float
) -> Floats:
    """Return (latitude, longitude) for each block that has an elevation."""
    sample_count = BLOCK_SAMPLE_COUNT if scenario.settings.terrain else 1
    offsets = (np.indices((sample_count, sample_count)).reshape(2, 1, -1) + 0.5) / sample_count
    samples_m = corners_m[:, :, None] + side_m * offsets  # [axis, block, sample]
    coordinates = np.round(
        projection.unproject(samples_m.reshape(2, -1)), COORDINATE_DECIMAL_PLACES
    )
    if not scenario.settings.terrain:
        return coordinates.T
    grid = decode_elevations(scenario.settings.terrain)
    elevations_m = grid.interpolate_elevations_m(grid.locate_cells(*coordinates))
    by_block_m = np.nan_to_num(elevations_m, nan=-math.inf).reshape(samples_m.shape[1:])
    highest = by_block_m.argmax(axis=1) + np.arange(len(by_block_m)) * sample_count**2
    points: Floats = coordinates.T[highest[~np.isnan(elevations_m[highest])]]
    return points
