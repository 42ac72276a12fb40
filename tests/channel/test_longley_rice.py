"""Longley-Rice against references that others wrote, and its use between nodes."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

from cellmesh.channel.longley_rice import compute_attenuations_db, create_wave
from cellmesh.channel.propagation import Propagation
from cellmesh.scenario.elevation_grid import decode_elevations
from cellmesh.scenario.generator import populate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Waypoint
from tests.support import terrain

# The NTIA's five point-to-point test cases: frequency_mhz, is_vertical and the published loss;
# the offset of the case's climate and quantiles from the median, by itmlogic; and the geometry of
# its profile. benchmarks/terrain_references.py starts from the profiles themselves.
NTIA_CASES = """
230 1 207.65 -3.73 367819 96.9697 1.18217e-7 298.86 10 43.7504 54288.1 -.00447876 1 1 4099.1 -.000486248
480 1 157.10 -6.04 7777.3 815.223 1.22605e-7 277.331 3 23.1211 2991.27 .112569 1.5 15.5781 598.254 .0637214
990 0 178.53 -0.93 27988.9 379.994 1.18897e-7 295.691 15 37.7362 15393.9 .0203135 3 12.5316 9696.15 .0145195
5600 0 183.26 11.55 28606.4 33.3247 1.18144e-7 299.196 3 9.92586 23705.3 .00289758 5 14.4347 4901.09 -.00130699
8800 1 218.91 -5.63 25465.6 109.28 1.18274e-7 298.599 1.5 1.5 99.8652 .0227547 10 10 99.8652 .113838
"""  # noqa: E501


@pytest.fixture(scope="module")
def hills():
    scenario = load_scenario("jacksboro")
    settings = scenario.settings
    channel = replace(settings.channel, shadowing_db=0)
    return replace(scenario, settings=replace(settings, channel=channel))


@pytest.mark.parametrize("line", NTIA_CASES.strip().splitlines(), ids=lambda line: line.split()[0])
def test_loss_equals_the_published_figure(line):
    frequency_mhz, is_vertical, expected_db, offset_db, *geometry = map(float, line.split())
    wave = create_wave(frequency_mhz, 0.008, bool(is_vertical))
    [loss_db] = compute_attenuations_db(wave, np.array([geometry]))
    loss_db += terrain.compute_free_space_db(geometry[0], frequency_mhz) + offset_db
    assert loss_db == pytest.approx(expected_db, abs=0.02)


@pytest.mark.parametrize("frequency_mhz", [150, 915, 2400])
@pytest.mark.parametrize(("relief", "spacing_m"), [(1, 64), (0.02, 64), (0, 128), (0.2, 512)])
def test_attenuation_equals_that_of_itmlogic(hills, frequency_mhz, relief, spacing_m):
    """The cases span line of sight, diffraction and, up to 200 km, forward scatter."""
    elevations_m = decode_elevations(hills.settings.terrain).elevations_m
    rng = np.random.default_rng(frequency_mhz)
    wave = create_wave(frequency_mhz)
    for row in rng.permutation(elevations_m)[:100]:
        profile_m = relief * row[: rng.integers(8, len(row))].astype(float)
        # Within line of sight, itmlogic 1.2 reads the last but one elevation for the last.
        profile_m[-1] = profile_m[-2]
        path = profile_m, float(spacing_m), rng.choice([1.5, 2.5, 15, 100], 2).tolist()
        expected_db = max(0, terrain.compute_itmlogic_attenuation_db(*path, frequency_mhz))
        assert terrain.compute_own_attenuation_db(*path, wave) == pytest.approx(
            expected_db, abs=0.1
        )


def test_attenuation_is_finite_on_cliffs_and_short_paths():
    rng = np.random.default_rng(0)
    for _ in range(5000):
        profile_m = rng.choice([0, 1, 30, 2000]) * rng.random(rng.integers(2, 12)) - 400
        heights_m, wave = rng.choice([0.5, 1.5, 999], 2), create_wave(rng.choice([100, 915, 2500]))
        spacing_m = rng.choice([15.0, 100, 600])
        assert 0 <= terrain.compute_own_attenuation_db(profile_m, spacing_m, heights_m, wave) < 400


def test_real_hills_have_the_links_that_itmlogic_finds(hills):
    repeaters, radios = hills.nodes[:4], hills.nodes[4:]
    expected_links = []
    for first, second in itertools.product(repeaters, radios):
        profile_m, spacing_m = terrain.sample_profile_m(hills, first, second, 92.66)
        loss_db = terrain.compute_itmlogic_attenuation_db(profile_m, spacing_m, (15, 1.5), 915)
        loss_db += terrain.compute_free_space_db(spacing_m * (len(profile_m) - 1), 915)
        expected_links.append(22 - loss_db >= -131.5 + 3)
    links = Propagation(hills).compute_links(0)[:4, 4:]
    assert links.ravel().tolist() == expected_links
    assert (links.sum(), (~links.any(axis=0)).sum()) == (40, 16)


def test_moving_radio_loses_its_link_behind_a_ridge(tmp_path):
    scenario = load_scenario(terrain.write_ridge_scenario(tmp_path))
    west, beside, east = scenario.nodes
    track = (Waypoint(10, *beside.coordinates), Waypoint(1000, *east.coordinates))
    moving = Propagation(replace(scenario, nodes=(west, replace(beside, track=track), east)))
    assert [moving.compute_links(s * 10**6)[0, 1] for s in (0, 100, 950, 2000)] == [1, 1, 0, 0]
    # A radio that stands still is at its exact position.
    expected_gains = Propagation(scenario).compute_gains([0], [0])[0, 1:]
    gains = moving.compute_gains([0, 0], [0, 2000 * 10**6])[:, 1]
    assert gains == pytest.approx(expected_gains, rel=1e-6, abs=0)


def test_gains_do_not_depend_on_the_cache_or_the_direction(hills):
    scenario = populate_scenario(hills, moving_share=0.8)
    times_us = [s * 10**6 for s in (3000, 0, 5, 700, 701, 0, 3000)]
    nodes = np.arange(len(scenario.nodes))
    propagation = Propagation(scenario)
    pairs = np.indices((len(nodes), len(nodes))).reshape(2, -1)
    pair_links = propagation.compute_pair_links(propagation.locate_nodes(times_us), *pairs)
    for time_us, links in zip(times_us, pair_links, strict=True):
        gains = propagation.compute_gains(nodes, [time_us] * len(nodes))
        assert (gains == gains.T).all()
        assert (gains[7] == Propagation(scenario).compute_gains([7], [time_us])[0]).all()
        assert (links == Propagation(scenario).compute_links(time_us).ravel()).all()
    assert (pair_links[0] != pair_links[1]).any()
    path_count = propagation.terrain_loss.computed_path_count
    propagation.compute_links(times_us[-1])
    assert propagation.terrain_loss.computed_path_count == path_count
