import math
import random

import numpy as np
import pytest

from cellmesh.channel.mobility import Mobility
from cellmesh.channel.propagation import Propagation
from tests.support.channel import create_layout, create_node


def compute_power_dbm(scenario, time_s=0):
    with np.errstate(divide="ignore"):
        return 10 * np.log10(Propagation(scenario).compute_mean_power_mw(round(time_s * 1e6)))


def create_moving_nodes(node_count):
    rng = random.Random(1)
    return [
        create_node(
            f"node-{index}",
            0,
            height_m=rng.choice([1.5, 15]),
            power_dbm=rng.choice([14, 22]),
            track=[(time_s, rng.uniform(-6e3, 6e3), rng.uniform(-6e3, 6e3)) for time_s in (0, 90)],
        )
        for index in range(node_count)
    ]


@pytest.mark.parametrize("distance_m", [5, 100, 1_000, 20_000])
@pytest.mark.parametrize("height_m", [1.5, 40])
def test_path_loss_is_the_larger_of_free_space_and_egli(distance_m, height_m):
    nodes = [create_node("a", 0, height_m=height_m), create_node("b", distance_m, height_m=15)]
    free_space_db = 20 * math.log10(distance_m * 915) - 27.552
    egli_db = 40 * math.log10(distance_m) - 20 * math.log10(height_m * 15 / (915 / 40))
    expected_dbm = 22 - max(free_space_db, egli_db)
    assert compute_power_dbm(create_layout(nodes))[0, 1] == pytest.approx(expected_dbm, abs=0.001)


def test_power_is_finite_between_nodes_at_one_position():
    power_dbm = compute_power_dbm(create_layout([create_node("a", 0), create_node("b", 0)]))
    assert -20 < power_dbm[0, 1] < 0


def test_shadowing_is_gaussian_symmetric_and_seeded():
    nodes = create_moving_nodes(200)
    pairs = np.triu_indices(200, 1)
    base_dbm = compute_power_dbm(create_layout(nodes))
    first_dbm, second_dbm = (
        compute_power_dbm(create_layout(nodes, seed, shadowing_db=6)) for seed in (1, 2)
    )
    shadowing_db = first_dbm[pairs] - base_dbm[pairs]
    assert shadowing_db == pytest.approx(first_dbm.T[pairs] - base_dbm.T[pairs])
    assert (shadowing_db.mean(), shadowing_db.std()) == pytest.approx((0, 6), abs=0.15)
    assert np.mean(shadowing_db > 12) == pytest.approx(0.0228, abs=0.004)
    assert abs(np.corrcoef(shadowing_db, second_dbm[pairs] - base_dbm[pairs])[0, 1]) < 0.03


def test_shadowing_changes_only_at_the_edge_of_a_square():
    nodes = [create_node("a", 0, track=[(0, 0, 10), (500, 500, 10)]), create_node("b", 2_010, 10)]
    shadowing_db = [
        compute_power_dbm(create_layout(nodes, shadowing_db=6), time_s)[0, 1]
        - compute_power_dbm(create_layout(nodes), time_s)[0, 1]
        for time_s in (1, 249, 251, 499)
    ]
    assert shadowing_db[0] == pytest.approx(shadowing_db[1])
    assert shadowing_db[1] != pytest.approx(shadowing_db[2])
    assert shadowing_db[2] == pytest.approx(shadowing_db[3])


def test_removing_a_node_keeps_the_other_links():
    nodes = create_moving_nodes(30)
    complete_dbm = compute_power_dbm(create_layout(nodes, shadowing_db=6), 40)
    reduced_dbm = compute_power_dbm(create_layout(nodes[1:], shadowing_db=6), 40)
    assert np.array_equal(complete_dbm[1:, 1:], reduced_dbm)


@pytest.mark.parametrize(("power_dbm", "expected"), [(12, True), (11, False)])
def test_link_needs_a_3_db_margin_in_both_directions(power_dbm, expected):
    # The path loss over 1 km is 140.1 dB, and a link needs -128.5 dBm.
    nodes = [create_node("a", 0), create_node("b", 1_000, power_dbm=power_dbm)]
    links = Propagation(create_layout(nodes)).compute_links(0)
    assert links.tolist() == [[False, expected], [expected, False]]


def test_rows_pairs_and_matrix_agree():
    nodes = create_moving_nodes(50)
    propagation = Propagation(create_layout(nodes, shadowing_db=6))
    times_us = [0, 30_000_000, 100_000_000]
    positions_m = propagation.mobility.compute_paths_m(times_us)
    pair_links = propagation.compute_pair_links(positions_m, *np.indices((50, 50)).reshape(2, -1))
    assert 0.1 < pair_links.mean() < 0.9
    for time_us, links in zip(times_us, pair_links, strict=True):
        assert np.array_equal(links.reshape(50, 50), propagation.compute_links(time_us))
        row_mw = propagation.compute_gains([37], [time_us])[0] * 10 ** (nodes[37].tx_power_dbm / 10)
        assert np.array_equal(row_mw, propagation.compute_mean_power_mw(time_us)[37])


def test_positions_interpolate_and_hold_in_any_query_order():
    rng = random.Random(1)
    tracks = [
        [
            (time_s, 39 + rng.random(), -121 + rng.random())
            for time_s in sorted(rng.sample(range(10, 90), waypoint_count))
        ]
        for waypoint_count in (1, 2, 9, 30)
    ]
    mobility = Mobility(tracks)
    for time_s in [*range(100), *rng.sample(range(100), 100)]:
        positions_m = mobility.compute_positions_m(time_s * 1_000_000)
        coordinates = np.transpose(mobility.projection.unproject(positions_m))
        for track, actual in zip(map(np.array, tracks), coordinates, strict=True):
            expected = [np.interp(time_s, track[:, 0], track[:, axis]) for axis in (1, 2)]
            assert actual == pytest.approx(expected, abs=1e-9)


def test_distance_is_short_across_the_antimeridian():
    east_m, _ = Mobility([[(0, 60, 179.99)], [(0, 60, -179.99)]]).compute_positions_m(0)
    assert east_m[1] - east_m[0] == pytest.approx(1_112, abs=1)
