"""Compares the links of a terrain scenario with other implementations and models.

    pip install pycraf    # GPL-3.0, so it is no dependency.
    python -m benchmarks.terrain_references [SCENARIO] [--ntia DIRECTORY]

DIRECTORY holds `p2p.csv` and `pfls.csv`, the test cases of https://github.com/NTIA/itm.
"""

import argparse
import csv
import itertools
from dataclasses import replace
from pathlib import Path
from statistics import NormalDist

import numpy as np
from astropy import units
from pycraf import pathprof

from cellmesh.channel.longley_rice import create_wave
from cellmesh.channel.propagation import CONNECTED_MARGIN_DB, Propagation
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import NodeKind
from tests.support import terrain


def compute_p452_loss_db(profile_m, spacing_m, first, second, frequency_mhz):
    if len(profile_m) < 5:  # pycraf's minimum.
        indexes = np.linspace(0, len(profile_m) - 1, 5)
        profile_m = np.interp(indexes, np.arange(len(profile_m)), profile_m)
        spacing_m *= indexes[1]
    path = pathprof.PathProp(
        *(frequency_mhz * units.MHz, 288 * units.K, 1013 * units.hPa),
        *(first.longitude * units.deg, first.latitude * units.deg),
        *(second.longitude * units.deg, second.latitude * units.deg),
        *(first.antenna_height_m * units.m, second.antenna_height_m * units.m),
        *(spacing_m * units.m, 50 * units.percent),
        polarization=1,
        hprof_dists=np.arange(len(profile_m)) * spacing_m / 1000 * units.km,
        hprof_heights=profile_m * units.m,
        hprof_bearing=0 * units.deg,
        hprof_backbearing=180 * units.deg,
    )
    return pathprof.loss_complete(path)[4].value


def compare_models(scenario):
    nodes, settings = scenario.nodes, scenario.settings
    settings = replace(settings, channel=replace(settings.channel, shadowing_db=0))
    frequency_mhz = settings.radio.frequency_mhz
    repeaters = [index for index, node in enumerate(nodes) if node.kind is NodeKind.REPEATER]
    radios = [index for index in range(len(nodes)) if index not in repeaters]
    propagation = Propagation(replace(scenario, settings=settings))
    gains = propagation.compute_gains(repeaters, [0] * len(repeaters))
    cell_m = propagation.terrain_loss.model.grid.compute_cell_size_m(nodes[0].latitude)[1]
    rows, budgets_db = [], []
    for (row, repeater), radio in itertools.product(enumerate(repeaters), radios):
        first, second = nodes[repeater], nodes[radio]
        profile = terrain.sample_profile_m(scenario, first, second, cell_m)
        heights_m = first.antenna_height_m, second.antenna_height_m
        itmlogic_db = terrain.compute_itmlogic_attenuation_db(*profile, heights_m, frequency_mhz)
        distance_m = profile[1] * (len(profile[0]) - 1)
        itmlogic_db += terrain.compute_free_space_db(distance_m, frequency_mhz)
        p452_db = compute_p452_loss_db(*profile, first, second, frequency_mhz)
        rows.append((-10 * np.log10(gains[row, radio]), itmlogic_db, p452_db))
        power_dbm = min(first.tx_power_dbm, second.tx_power_dbm)
        budgets_db.append(power_dbm - settings.radio.sensitivity_dbm - CONNECTED_MARGIN_DB)
    losses_db = np.array(rows).T
    for name, model_db in zip(("cellmesh", "itmlogic", "ITU-R P.452"), losses_db, strict=True):
        is_linked = (model_db <= budgets_db).reshape(len(repeaters), -1)
        missing_count = (~is_linked.ravel() & (losses_db[0] <= budgets_db)).sum()
        percentiles = np.percentile(losses_db[0] - model_db, [0, 10, 50, 90, 100]).round(2)
        print(
            f"{name}: {is_linked.sum()} of {is_linked.size} links, "
            f"{(~is_linked.any(axis=0)).sum()} radios without a repeater, "
            f"lacks {missing_count} of cellmesh's links; "
            f"cellmesh's extra loss in dB, min/p10/p50/p90/max: {percentiles.tolist()}"
        )


def compare_ntia_cases(directory):
    """The cases are not medians, so itmlogic supplies each quantile's offset from the median."""
    cases = csv.DictReader((directory / "p2p.csv").read_text().splitlines())
    for texts, line in zip(cases, (directory / "pfls.csv").read_text().split(), strict=True):
        case = {key: float(text) for key, text in texts.items()}
        interval_count, spacing_m, *profile_m = map(float, line.split(","))
        path = np.array(profile_m), spacing_m, (case["h_tx__meter"], case["h_rx__meter"])
        wave = case["f__mhz"], case["sigma"], bool(case["pol"])
        deviates = [-NormalDist().inv_cdf(case[k] / 100) for k in ("time", "location", "situation")]
        offset_db = terrain.compute_itmlogic_attenuation_db(
            *path, *wave, int(case["climate"]), deviates
        ) - terrain.compute_itmlogic_attenuation_db(*path, *wave)
        loss_db = terrain.compute_own_attenuation_db(*path, create_wave(*wave)) + offset_db
        loss_db += terrain.compute_free_space_db(interval_count * spacing_m, case["f__mhz"])
        print(f"NTIA {case['A__db']:.2f} dB, cellmesh {loss_db:.2f} dB")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="jacksboro")
    parser.add_argument("--ntia", type=Path)
    arguments = parser.parse_args()
    compare_models(load_scenario(arguments.scenario))
    if arguments.ntia:
        compare_ntia_cases(arguments.ntia)
