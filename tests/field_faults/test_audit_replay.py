"""The replay of an audit of `millbrook`: faults, an overload, and a restart of all nodes."""

import tarfile
from pathlib import Path

import pytest

from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import to_microseconds
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.open_bugs import check_limit, expect_miss

DELAY_KINDS = {
    "gone_while_connected",
    "held_message_withheld",
    "loss_without_gap_notice",
    "message_stalled",
}


@pytest.mark.slow
@expect_miss("journal/bug-peer-frames-destroy-reports.md")
def test_overloaded_millbrook_recovers_from_a_restart_of_all_nodes(tmp_path):
    with tarfile.open(Path(__file__).parent / "fixtures" / "millbrook-audit.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    scenario = load_scenario(str(tmp_path / "replay"))
    mesh = Simulation(RunSetup(scenario), tmp_path / "run")
    mesh.advance_to(to_microseconds(scenario.settings.end_s))
    summary = mesh.finish().summary
    counts = summary["safety_violation_counts"]
    assert counts.keys() <= DELAY_KINDS and summary["late_gone_count"] == 0
    assert sum(counts.values()) <= 2000
    check_limit([summary["false_gone_count"], sum(counts.values())], 0, 3000)
