"""The search itself, on the flooding baseline: it has no authentication and no repair."""

import itertools
import json
import random
import shlex
import string
from dataclasses import replace

import pytest
from click.testing import CliRunner

from cellmesh.analysis.details import NamedViolation
from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import EventType
from cellmesh.cli.main import main
from cellmesh.cli.soak import iterate_seeds
from cellmesh.node.protocols import get_node_factory
from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.core.roster import Roster
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.model import ROSTER_ACTIONS, Action
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak import search
from cellmesh.soak.case import (
    ALL_SCRIPTS,
    FAULT_SCRIPTS,
    SEASON_SCRIPTS,
    Fault,
    SoakCase,
    add_season,
    create_case,
    draw_size_class,
)
from cellmesh.soak.context import FaultContext
from cellmesh.soak.convergence import check_convergence
from cellmesh.soak.execution import run_case
from cellmesh.soak.findings import Finding
from cellmesh.soak.injection_check import Replay
from cellmesh.soak.season import LOG_CHANNEL


def create_flood_case(*fault_names):
    parameters = GeneratorSettings(4, messages_per_hour=200, warmup_s=0, duration_s=1500)
    faults = tuple(Fault(n, name, 60 + 10 * n) for n, name in enumerate(fault_names, 1))
    return SoakCase(1, "flood", "tiny", generate_scenario(parameters), faults, False, ())


def find_kinds(case, output_directory, node_factory=None):
    return {finding.kind for finding in run_case(case, output_directory, node_factory)}


def test_seeds_cover_every_fault_shape_and_size():
    cases = [create_case(seed) for seed in range(1, 121)]
    names = {fault.name for case in cases for fault in case.faults}
    optional_names = {"write_emergencies", "write_places", "change_roster"}
    assert names == set(ALL_SCRIPTS) - optional_names - set(SEASON_SCRIPTS)
    size_names = {draw_size_class(seed).name for seed in range(1, 501)}  # The rarest has 1.5%.
    assert size_names == {"tiny", "small", "medium", "large", "long"}
    assert len({case.scenario.name.rpartition("-")[0] for case in cases}) == 4
    assert create_case(1) == cases[0]


def test_season_adds_every_script_and_keeps_the_other_faults():
    cases = [create_case(seed) for seed in itertools.islice(iterate_seeds(1, "tiny"), 30)]
    added_names, duty_cycles = set(), set()
    for case in cases:
        season = add_season(case)
        assert season.faults[: len(case.faults)] == case.faults
        assert season.scenario.messages == case.scenario.messages
        assert any(LOG_CHANNEL in node.channels for node in season.scenario.nodes)
        added_names |= {fault.name for fault in season.faults[len(case.faults) :]}
        duty_cycles.add(season.scenario.settings.radio.max_duty_cycle)
    assert (added_names, duty_cycles) == (set(SEASON_SCRIPTS), {0.01, 0.1, 1})


def test_faults_apply_every_action_and_end_with_the_nodes_running(tmp_path):
    names = [name for name in FAULT_SCRIPTS if "frames" not in name and name != "destroy_node"]
    run_case(create_flood_case(*names, "shut_down_node", "pause_node"), tmp_path)
    trace = (tmp_path / "faults.log").read_text(encoding="utf-8")
    expected_steps = {*Action, "block link", "disk full", "crash at disk"} - {Action.STATUS}
    expected_steps -= ROSTER_ACTIONS  # See the next test.
    assert [step for step in expected_steps if f"] {step}" not in trace] == []
    assert "] StatusWrite" in trace
    lifecycle = (EventType.BOOT, EventType.RESUME, EventType.CRASH, EventType.STOP, EventType.PAUSE)
    last_types = {event.node: event.type for event in History(tmp_path).iterate_events(*lifecycle)}
    assert set(last_types.values()) <= {EventType.BOOT, EventType.RESUME}


def test_roster_script_applies_every_change_and_finds_one_that_does_not_spread(
    tmp_path, monkeypatch
):
    case = replace(create_flood_case(*["change_roster"] * 6), protocol="cells")
    merge_cell = Roster.merge_cell
    monkeypatch.setattr(
        Roster,
        "merge_cell",
        lambda roster, cell, created_us, is_written_here: (
            is_written_here and merge_cell(roster, cell, created_us, True)
        ),
    )
    assert "roster_not_converged" in find_kinds(case, tmp_path)
    trace = (tmp_path / "faults.log").read_text(encoding="utf-8")
    assert all(f"] {action}" in trace for action in ROSTER_ACTIONS)


def test_accepted_corrupt_frames_are_found(tmp_path):
    class AcceptAllNode:
        def __init__(self, context):
            self._node = get_node_factory("flood")(context)

        def __getattr__(self, name):
            return getattr(self._node, name)

        def receive_frame(self, arrival_us, payload, rssi_dbm):
            return True

    case = create_flood_case("inject_corrupt_frames")
    assert "corrupt_frame_accepted" in find_kinds(case, tmp_path, AcceptAllNode)


def test_accepted_replays_and_missing_repair_are_found(tmp_path):
    kinds = find_kinds(create_flood_case("replay_frames", "wipe_disk"), tmp_path)
    assert {"replay_accepted", "no_convergence"} <= kinds


def test_exception_in_a_node_is_a_finding(tmp_path):
    def create_node(context):
        if context.stored_records:
            raise KeyError("epoch")
        return get_node_factory("flood")(context)

    kinds = find_kinds(create_flood_case("crash_node"), tmp_path, create_node)
    assert kinds == {"KeyError in create_node"}
    assert "KeyError: 'epoch'" in (tmp_path / "error.log").read_text(encoding="utf-8")


def test_reduction_keeps_only_the_faults_that_the_failure_needs(monkeypatch):
    def fail_with_two_faults(case, output_directory):
        return [Finding("kind", "")] if {2, 5} <= {fault.number for fault in case.faults} else []

    monkeypatch.setattr(search, "create_case", lambda seed: create_flood_case(*FAULT_SCRIPTS))
    monkeypatch.setattr(search, "run_case", fail_with_two_faults)
    outcome = search.evaluate_and_reduce(search.CaseKey(7), should_reduce=True)
    assert outcome.key.format_replay_command() == "cellmesh soak --seed 7 --faults 2,5"


def test_printed_replay_command_reproduces_the_failure(tmp_path):
    result = CliRunner().invoke(main, shlex.split("soak --seeds 2 --jobs 2 --protocol flood"))
    assert result.exit_code == 1
    assert "Seeds run: 2, failed: 2" in result.output
    failure, _, remainder = result.output.partition("replay: cellmesh ")
    hashes = set()
    for name in ("first", "second"):
        arguments = [*shlex.split(remainder.splitlines()[0]), "--output", str(tmp_path / name)]
        assert CliRunner().invoke(main, arguments).output.startswith(failure)
        hashes.add(json.loads((tmp_path / name / "summary.json").read_text())["history_sha256"])
    assert len(hashes) == 1


def test_invalid_fault_list_is_refused():
    result = CliRunner().invoke(main, ["soak", "--seed", "1", "--faults", "1,99"])
    assert result.exit_code == 2
    assert "--faults '1,99'" in result.output


def test_sizes_option_selects_the_seeds_of_those_classes():
    seeds = list(itertools.islice(iterate_seeds(1, "small,medium"), 10))
    names = {seed: draw_size_class(seed).name for seed in range(1, seeds[-1] + 1)}
    assert seeds == [seed for seed, name in names.items() if name in ("small", "medium")]
    result = CliRunner().invoke(main, ["soak", "--sizes", "huge"])
    assert result.exit_code == 2
    assert "--sizes 'huge'" in result.output


@pytest.mark.parametrize(
    ("message_count", "expected_kind"), [(10, "no_convergence"), (120, "backlog_exceeds_channel")]
)
def test_backlog_beyond_the_channel_is_a_kind_of_its_own(tmp_path, message_count, expected_kind):
    """The channel carries about 15 kB in 120 s, and each text needs over 160 bytes."""
    scenario = create_flood_case().scenario
    mesh = Simulation(RunSetup(scenario, "flood"), tmp_path)
    sender, reader = (node.name for node in scenario.nodes[-2:])
    mesh.advance(60)
    mesh.apply_action("partition", [reader])
    rng = random.Random(1)
    for _ in range(message_count):
        mesh.send_message(sender, "#all", "".join(rng.choices(string.printable, k=200)))
        mesh.advance(10)
    mesh.apply_action("heal")
    findings = check_convergence(mesh.finish(), mesh.provisionings[0].network.radio, tmp_path)
    assert [finding.kind for finding in findings] == [expected_kind]


@pytest.mark.parametrize("node_count", [5, 320])
def test_convergence_limit_is_the_same_at_every_size(tmp_path, node_count):
    scenario = create_flood_case().scenario
    mesh = Simulation(RunSetup(scenario, "flood"), tmp_path)
    mesh.advance(1500)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, [scenario.nodes[-1].name])
    result = mesh.finish()
    result.summary["node_count"] = node_count
    result.summary["quiet_periods"][-1]["convergence_s"] = 121
    findings = check_convergence(result, mesh.provisionings[0].network.radio, tmp_path)
    assert [finding.kind for finding in findings] == ["slow_convergence"]


def test_corrupt_frame_is_skipped_if_a_running_sync_stops_its_receiver():
    mesh = Simulation(RunSetup(create_flood_case().scenario))
    context = FaultContext(mesh, 1500)
    mesh.advance(200)
    for node in range(len(context.nodes)):
        mesh.get_store(node).is_full = True
        mesh.get_host(node).write(mesh.now_us, StatusWrite("unsynced"))
        assert mesh.get_host(node).is_syncing
    list(ALL_SCRIPTS["inject_corrupt_frames"](context, random.Random(1)))
    assert not context.has_injected_frames


@pytest.mark.parametrize(
    ("kind", "node", "owner", "has_lost_disk", "is_explained"),
    [
        ("version_regression", "reader", "sender", True, True),
        ("version_regression", "reader", "sender", False, False),
        ("version_regression", "bystander", "sender", True, False),
        ("version_regression", "reader", "bystander", True, False),
        ("late_gone", "reader", "sender", False, True),
        ("late_gone", "bystander", "sender", False, False),
        ("message_duplicated", "reader", "sender", True, False),
    ],
)
def test_replay_explains_only_what_its_receiver_cannot_know(
    kind, node, owner, has_lost_disk, is_explained
):
    replay = Replay(0, "reader", "sender", has_lost_disk, follows_replay=False)
    assert replay.explains_violation(NamedViolation(1, kind, node, owner, "")) is is_explained
