"""What readers must be shown in the scenarios of tests/cases, and around shutdowns and restarts."""

from dataclasses import replace
from itertools import groupby
from pathlib import Path

import pytest

from cellmesh.analysis.report.formatting import format_share
from cellmesh.analysis.summary_table import format_result
from cellmesh.node.host import HostState
from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.effects import HistoryReset, MessageDelivered
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Waypoint
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.history_builder import create_close_scenario
from tests.support.inbox import read_texts
from tests.support.inbox_events import get_lateness
from tests.support.open_bugs import check_limit, expect_miss, finish_without_violation

CASES_DIRECTORY = Path(__file__).parents[1] / "cases"


@pytest.fixture
def start_case(tmp_path):
    return lambda name: Simulation(RunSetup(load_scenario(CASES_DIRECTORY / name)), tmp_path)


@pytest.fixture
def settled_mesh(tmp_path):
    """Return node-0 to node-2, in range of each other and without periodic writes."""
    mesh = Simulation(RunSetup(create_close_scenario(duration_s=1600)), tmp_path)
    mesh.advance(400)
    mesh.apply_action("quiet")
    return mesh


def poll_statuses(mesh, readers):
    """Play to the end, and return the statuses of "owner" that each reader showed, in order."""
    texts = {reader: [] for reader in readers}
    while mesh.now_us < mesh.setup.scenario.settings.end_s * 1e6:
        mesh.advance(0.25)
        for reader in readers:
            if mesh.get_state(reader) is HostState.RUNNING and (
                copy := mesh.read_cell(reader, "owner", CellKind.STATUS)
            ):
                texts[reader].append(copy.value)
    return [[text for text, _ in groupby(texts[reader])] for reader in readers]


def describe_inbox(mesh):
    """Return (text, is_late) for each message of "reader", and the type of each notice."""
    events = (entry.event for entry in mesh.read_inbox("reader"))
    return [
        (event.text, get_lateness(event)) if isinstance(event, MessageDelivered) else type(event)
        for event in events
    ]


@pytest.mark.parametrize(
    "name", ["restore_with_connected_holder", "wipe_and_restart_before_rejoin"]
)
def test_later_status_wins_across_the_owners_lost_disk(start_case, name):
    mesh = start_case(name)
    assert poll_statuses(mesh, (1, 2)) == [["all clear", "need evacuation"]] * 2
    for node in (1, 2):
        assert mesh.read_cell(node, "owner", CellKind.STATUS).value == "need evacuation"
    view = mesh.get_owner("owner", "owner")
    cells = view.last_known if name == "restore_with_connected_holder" else view.cells  # Adopted.
    assert cells[CellKind.STATUS].copy.value == "need evacuation"
    result = mesh.finish()
    assert (result.violations, result.summary["unordered_after_disk_loss_count"]) == ([], 0)


@pytest.mark.parametrize(
    ("name", "late_entries"),
    [
        ("wiped_sender_reorder", [("go to the ridge", None)]),
        ("wiped_sender_silent_loss", []),
    ],
)
def test_reader_is_told_of_a_reset_before_the_overtaking_message(start_case, name, late_entries):
    """The reader knew no earlier message, and the sender has recovered only its cells."""
    mesh = start_case(name)
    assert mesh.finish().violations == []
    assert describe_inbox(mesh) == [HistoryReset, ("leave the ridge", False), *late_entries]


def test_gap_notice_on_a_marginal_link_discards_no_message(tmp_path):
    """The link passes few frames. After the last send, "east" drives to the repeater "rw"."""
    scenario = load_scenario(CASES_DIRECTORY / "marginal_link")
    *others, east = scenario.nodes
    track = tuple(
        Waypoint(time_s, node.latitude, node.longitude)
        for time_s, node in ((3900, east), (4300, others[1]))
    )
    scenario = replace(scenario, nodes=(*others, replace(east, track=track)))
    mesh = Simulation(RunSetup(scenario), tmp_path)
    result = mesh.finish()
    assert (result.violations, result.summary["intended_delivery_ratio"]) == ([], 1)
    for reader in ("west", "east"):
        expected = [each.text for each in mesh.setup.scenario.messages if each.recipient == reader]
        assert sorted(read_texts(mesh, reader)) == sorted(expected)
        events = (entry.event for entry in mesh.read_inbox(reader))
        assert None not in [each.age_us for each in events if isinstance(each, MessageDelivered)]


def test_truck_that_leaves_coverage_lowers_the_leading_figure(start_case):
    mesh = start_case("distant_repeaters")
    result = mesh.finish()
    delivered_count = len(read_texts(mesh, "base") + read_texts(mesh, "truck"))
    assert 0 < delivered_count < 20
    assert result.summary["intended_delivery_ratio"] == delivered_count / 20
    assert result.summary["cut_off_s"]["truck"] > 3000
    first_row = format_result(result).splitlines()[1]
    assert first_row.split()[:2] == ["Delivered", format_share(delivered_count / 20)]
    assert result.violations == []


def test_slow_modem_delivers_everything_and_reports_no_live_node_gone(start_case):
    result = start_case("slow_modem").finish()
    assert (result.violations, result.summary["intended_delivery_ratio"]) == ([], 1)


@pytest.mark.slow
@expect_miss("journal/leaf-relays.md")
def test_slow_modem_acknowledges_messages_within_two_minutes(start_case):
    summary = finish_without_violation(start_case("slow_modem"))
    check_limit([summary["ack_delay_s"]["p99"]], 120, 900)


def expect_stuck_copies(seed, max_stuck_count, max_gone_count):
    marks = expect_miss("journal/bug-slow-modem-loses-reports.md")
    return pytest.param(seed, max_stuck_count, max_gone_count, marks=marks)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "max_stuck_count", "max_gone_count"),
    [
        *((seed, 0, 0) for seed in range(1, 25) if seed not in (20, 23, 24)),
        expect_stuck_copies(20, 31, 31),  # One radio's clock is 0.4 s ahead, and no node hears it.
        expect_stuck_copies(23, 1, 0),  # One reader's requests for an identity collide.
        expect_stuck_copies(24, 31, 0),  # Extra frames destroy six reports of one radio.
    ],
)
def test_slow_modem_leaves_no_copy_stuck(tmp_path, seed, max_stuck_count, max_gone_count):
    """A stuck copy depends on the seed, so a single one could pass by chance."""
    scenario = load_scenario(CASES_DIRECTORY / "slow_modem").replace_seed(seed)
    result = Simulation(RunSetup(scenario), tmp_path).finish()
    assert all(each.kind == "false_gone" for each in result.violations)
    assert len(result.violations) <= max_gone_count
    check_limit([len(result.stuck_copies)], 0, max_stuck_count)


def test_last_writes_before_a_shutdown_are_shown_before_the_owner_is_gone(settled_mesh):
    mesh = settled_mesh
    shown_copies = {1: [], 2: []}
    for reader, copies in shown_copies.items():
        mesh.get_host(reader).effects_observer = lambda _, effects, copies=copies: copies.extend(
            effects.shown_copies
        )
    expected = {
        mesh.write_cell(0, StatusWrite("going home")),
        mesh.write_cell(0, PositionWrite(40.01, -120.01)),
    }
    mesh.apply_action("shutdown", [0])
    for reader, copies in shown_copies.items():
        mesh.wait_until(
            lambda reader=reader: mesh.get_owner(reader, 0).state is OwnerState.GONE, 120
        )
        assert expected <= set(copies)
    assert mesh.finish().violations == []


@pytest.mark.parametrize("action", ["shutdown", "crash"])
def test_gone_owner_stays_gone_across_the_readers_restart(settled_mesh, action):
    mesh = settled_mesh
    mesh.apply_action(action, [0])
    mesh.wait_until(lambda: mesh.get_owner(1, 0).state is OwnerState.GONE, 930)
    mesh.apply_action("crash", [1])
    mesh.apply_action("start", [1])
    for _ in range(120):
        assert mesh.get_owner(1, 0).state is OwnerState.GONE
        mesh.advance(1)
    mesh.apply_action("start", [0])
    mesh.wait_until(lambda: mesh.get_owner(1, 0).state is OwnerState.ALIVE, 120)
    assert mesh.finish().violations == []
