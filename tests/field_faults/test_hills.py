"""A valley in which ridges hide most repeaters from some radios."""

import shutil
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest

from cellmesh.scenario.bundled import EXAMPLES_DIRECTORY
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup
from tests.support.open_bugs import check_limit, expect_miss

# The repeaters that reach both sides of the ridge, as node indexes.
CRASHED_BRIDGES, OTHER_BRIDGES = (24, 34), (4, 5, 14)
CRASH_S = 700


def run_valley(parent_directory, events=None):
    directory = parent_directory / "scenario"
    shutil.copytree(Path(__file__).parents[1] / "cases/small_hills", directory)
    shutil.copy(EXAMPLES_DIRECTORY / "jacksboro/jacksboro.tif", directory / "dem.tif")
    if events:
        (directory / "events.csv").write_text(f"time_s,action,nodes,value\n{events}\n")
    return run_scenario(RunSetup(load_scenario(directory)), parent_directory / "run").summary


def compute_turn_share(run_directory, senders, start_s, end_s):
    """Return the share of all turns in which one of the repeaters `senders` sends."""
    frames = pyarrow.parquet.read_table(run_directory / "history/frames.parquet")
    times_s, frame_senders = frames["start_us"].to_numpy() / 1e6, frames["sender"].to_numpy()
    is_turn = (start_s < times_s) & (times_s < end_s) & (frame_senders < 40)
    is_first = np.diff(times_s[is_turn], prepend=0) > 0.1
    turns = np.cumsum(is_first)
    return len(set(turns[np.isin(frame_senders[is_turn], senders)])) / turns[-1]


@pytest.fixture(scope="module")
def summary(tmp_path_factory):
    return run_valley(tmp_path_factory.mktemp("hills"))


def test_crew_that_hears_one_repeater_reports_no_running_radio_gone(summary):
    keys = ("false_gone_count", "late_gone_count", "safety_violation_count")
    assert [summary[key] for key in keys] == [0, 0, 0]
    assert summary["message_delivery_ratio"] == 1


def test_bridges_get_more_turns_which_pass_to_the_others_when_they_crash(tmp_path):
    names = " ".join(f"rpt-{index + 1}" for index in CRASHED_BRIDGES)
    summary = run_valley(tmp_path, f"{CRASH_S},crash,{names},")
    keys = ("false_gone_count", "late_gone_count", "safety_violation_count")
    assert [summary[key] for key in keys] == [0, 0, 0]
    assert summary["message_delivery_ratio"] == 1
    # With one turn each, two repeaters have 10% of the turns, and three 15%.
    assert compute_turn_share(tmp_path / "run", CRASHED_BRIDGES, 500, CRASH_S) > 0.2
    assert compute_turn_share(tmp_path / "run", OTHER_BRIDGES, CRASH_S + 600, 1_500) > 0.3


@pytest.mark.slow
def test_messages_cross_the_ridge_within_a_minute(summary):
    assert summary["safety_violation_count"] == 0
    assert summary["message_delay_s"]["p99"] <= 60


@pytest.mark.slow
@expect_miss("journal/measured-links.md")
def test_weakest_reader_behind_the_ridge_has_positions_within_a_minute(summary):
    assert summary["safety_violation_count"] == 0
    check_limit([summary["position_staleness_s"]["worst_reader_p95"]], 60, 700)
