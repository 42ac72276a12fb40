"""Pinning spreads the grants over the cores, changes no history, and ends with the run."""

import os
import sys

import pytest

from cellmesh.simulation import core_assignment
from cellmesh.simulation.core_assignment import CoreAssigner
from cellmesh.simulation.forking import count_usable_cores
from cellmesh.simulation.runner import ProcessMode
from tests.simulation.test_determinism import compute_hash

pytestmark = pytest.mark.skipif(
    sys.platform != "linux" or count_usable_cores() < 2, reason="needs Linux and two cores"
)


def test_grant_goes_to_a_least_busy_core_other_than_the_schedulers(monkeypatch):
    cores, masks = os.sched_getaffinity(0), {}
    monkeypatch.setattr(os, "sched_setaffinity", masks.__setitem__)
    nodes = range(1, len(cores))
    assigner = CoreAssigner({node: node for node in range(1, len(cores) + 1)})
    for node in nodes:
        assigner.assign_core(node)
    assert sorted(core for mask in masks.values() for core in mask) == sorted(cores)
    assigner.release_core(nodes[-1])
    assigner.assign_core(len(cores))
    assert masks[len(cores)] == masks[nodes[-1]]


@pytest.mark.parametrize("is_denied", [False, True])
def test_pinned_run_has_the_same_history_and_restores_the_affinity(
    is_denied, tmp_path, monkeypatch
):
    def deny_affinity(process_id, cores):
        raise PermissionError

    cores, core_counts = os.sched_getaffinity(0), set()
    monkeypatch.setattr(core_assignment, "MIN_CORE_COUNT", 2)
    monkeypatch.setattr(core_assignment, "MIN_NODE_COUNT_PER_CORE", 0.001)
    if is_denied:
        monkeypatch.setattr(os, "sched_setaffinity", deny_affinity)
    pinned_hash = compute_hash(
        1,
        tmp_path / "processes",
        process_mode=ProcessMode(),
        report_progress=lambda scheduler: core_counts.add(count_usable_cores()),
    )
    assert core_counts == {len(cores) if is_denied else 1}
    assert os.sched_getaffinity(0) == cores
    assert pinned_hash == compute_hash(1, tmp_path / "objects")
