"""A place that exceeds a turn, in a storm of routine messages."""

import math

import pytest

from cellmesh.node.writes import PlaceWrite
from cellmesh.protocol.places import MAX_VERTEX_COUNT, PlaceValue, quantize_points
from cellmesh.protocol.values import PLACE_KINDS
from tests.field_faults.test_urgent_messages import CALLER, start_storm
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)
from tests.support.valley import list_nodes


def measure_spread_s(output_directory, seed):
    """Return the time until nine in ten radios have the longest polygon."""
    mesh, _ = start_storm(output_directory, seed)
    caller, radios = mesh.setup.scenario.nodes[CALLER], list_nodes(mesh, is_repeater=False)
    angles = (math.tau * index / MAX_VERTEX_COUNT for index in range(MAX_VERTEX_COUNT))
    points = [
        (caller.latitude + math.sin(x) / 200, caller.longitude + math.cos(x) / 200) for x in angles
    ]
    place = PlaceValue(1, "perimeter", "Ridge fire", "qxzj" * 25, quantize_points(points))
    mesh.write_cell(CALLER, PlaceWrite(0, place))

    def has_spread():
        count = sum(PLACE_KINDS[0] in mesh.get_owner(each, CALLER).cells for each in radios)
        return count >= 0.9 * len(radios)

    delay_s = measure_wait_s(mesh, has_spread, 900, 5)
    finish_without_violation(mesh)
    return delay_s


@pytest.mark.slow
@expect_miss("journal/bug-calls-starve-routine-messages.md#a-polygon-in-a-storm")
def test_longest_polygon_crosses_any_valley_within_two_minutes_of_a_storm(tmp_path):
    check_limit([measure_spread_s(tmp_path / str(seed), seed) for seed in range(1, 13)], 120, 600)
