"""`cellmesh trace`, and the replay of the channel on which it rests."""

from dataclasses import replace
from itertools import pairwise

import pytest
from click.testing import CliRunner

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.trace.replay import explain_frames
from cellmesh.channel.explanation import ExplainingMedium, ReceptionOutcome
from cellmesh.cli.main import main
from cellmesh.scenario.model import Action, Event, Message
from cellmesh.simulation.runner import ProcessMode, run_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.channel import create_layout, create_node
from tests.support.probe_node import ChaoticNode, create_line_scenario


def create_relay_setup():
    """Return "west" and "east", which hear each other only through "ridge", and "distant"."""
    scenario = create_layout(
        [
            create_node("west", -4_000),
            create_node("east", 4_000),
            create_node("ridge", 0, 100, height_m=15, kind="repeater"),
            create_node("distant", 60_000),
        ]
    )
    scenario = replace(
        scenario,
        settings=replace(scenario.settings, warmup_s=100, duration_s=300),
        messages=(Message(150, 0, "east", "direct"), Message(200, 0, "#all", "to everyone")),
        events=(Event(190, Action.CRASH, (1,)),),
    )
    return RunSetup(scenario, "flood")


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("trace")
    run_scenario(create_relay_setup(), output_directory)
    return output_directory


def run_trace(output_directory, *options, expected_status=0):
    """Return the lines of output, with single spaces."""
    arguments = ["trace", str(output_directory), *options]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert result.exit_code == expected_status, result.output
    return [" ".join(line.split()) for line in result.output.splitlines()]


def test_each_cause_of_a_missed_frame_is_named():
    names = ("sender", "received", "transmitting", "blocked", "off")
    nodes = [create_node(name, 10 * index) for index, name in enumerate(names)]
    nodes += [
        create_node("collision", 1_000),
        create_node("interferer", 1_900),
        create_node("weak", 9_000),
    ]
    medium = ExplainingMedium(create_layout(nodes))
    for node in range(len(nodes)):
        medium.set_listening(0, node, node != 4)
    medium.partition_nodes(0, [3])
    medium.set_link_blocked(0, 2, 1, True)
    first = medium.explain_frame(medium.start_transmission(0, 0, 50, 22))
    medium.start_transmission(100_000, 2, 1, -9)
    medium.start_transmission(100_000, 6, 1, 22)
    medium.set_listening(200_000, 4, True)
    medium.set_loss_probability(2_000_000, 1)
    second = medium.explain_frame(medium.start_transmission(2_000_000, 0, 50, 22))
    medium.advance_to(4_000_000)
    for node in (1, 2, 3, 4, 5, 7):
        assert ReceptionOutcome(first.outcomes[node]).name.lower() == nodes[node].name
    assert (first.interferers[5], second.outcomes[1]) == (6, ReceptionOutcome.LOSS)


@pytest.mark.parametrize("seed", [1, 2])
def test_replay_reproduces_every_reception_under_faults(tmp_path, seed):
    scenario = create_line_scenario(10, 700, seed=seed)
    mesh = Simulation(RunSetup(scenario), tmp_path, ChaoticNode)
    mesh.advance(61)
    mesh.apply_action("loss", value=0.2)
    for node in range(9):
        for action in ("crash", "start", "pause", "resume", "partition", "heal"):
            mesh.set_link_blocked(node + 1, node, action == "start")
            mesh.apply_action(action, [node])
            mesh.advance(2)
    mesh.apply_action("shutdown", [3])
    transmissions = []
    mesh.get_host(1).effects_observer = lambda _, effects: transmissions.append(
        effects.transmission
    )
    mesh.wait_until(lambda: any(transmissions), 100, step_s=0.05)
    mesh.advance(0.05)
    mesh.apply_action("crash", [1])  # During its frame.
    mesh.finish()
    history = History(tmp_path)
    traced_frames = explain_frames(history, history.frames["frame_id"])
    assert [each.frame_id for each in traced_frames if not each.is_reproduced] == []
    ended = [each.explanation for each in traced_frames if each.explanation.outcomes is not None]
    assert 500 < len(ended) < len(traced_frames)
    assert {outcome for each in ended for outcome in each.outcomes} == set(ReceptionOutcome)
    for explanation in ended:
        assert explanation.interference_mw[explanation.outcomes == ReceptionOutcome.COLLISION].all()


def test_slowest_message_is_listed_first_and_traced_to_its_causes(finished_run):
    _, slowest, other, _ = run_trace(finished_run)
    assert slowest.endswith("200.000 s west #all never east 2 of 3")
    assert other.endswith("east 0 of 1")
    lines = run_trace(finished_run, "--message", slowest.split()[0])
    assert lines[1] == "200.000 s sent by west"
    index = next(index for index, line in enumerate(lines) if " from west, " in line)
    assert lines[index + 1 : index + 4] == [
        "received 1 (1 waiting): ridge",
        "weak 1 (1 waiting): distant",
        "off 1 (1 waiting): east",
    ]
    assert lines[-1] == "600.000 s never delivered to east, distant"


def test_reader_gets_a_row_only_through_the_repeater(finished_run):
    lines = run_trace(
        finished_run, "--owner", "west", "--reader", "east", "--start", "60", "--end", "189"
    )
    direct_lines = [line for line in lines if " from west, " in line]
    assert {line.split()[-3] for line in direct_lines} == {"weak,"}
    carriers = [previous for previous, line in pairwise(lines) if "shown by east" in line]
    assert carriers
    assert all(" from ridge, " in line and ": received, " in line for line in carriers)
    assert all(60 <= float(line.split()[0]) <= 189 for line in lines[1:])


def test_node_processes_record_the_same_frame_subjects(finished_run, tmp_path):
    run_scenario(create_relay_setup(), tmp_path, process_mode=ProcessMode())
    for options in (["--owner", "west"], ["--message", run_trace(tmp_path)[1].split()[0]]):
        assert run_trace(tmp_path, *options) == run_trace(finished_run, *options)


def test_no_cause_is_given_after_the_scenario_has_changed(tmp_path):
    run_scenario(create_relay_setup(), tmp_path)
    (tmp_path / "scenario" / "scenario.toml").write_text("[channel]\nloss_probability = 1\n")
    assert any("does not reproduce" in line for line in run_trace(tmp_path, "--owner", "west"))


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--message", "1:2"], "'1:2' is not the SESSION_ID:NUMBER"),
        (["--owner", "wets"], "wets"),
        (["--owner", "west", "--message", "1:2"], "cannot be combined"),
        (["--reader", "west"], "need --message or --owner"),
        (["--owner", "west", "--start", "nan"], "--start nan"),
    ],
)
def test_bad_options_are_input_errors(finished_run, options, expected):
    assert expected in run_trace(finished_run, *options, expected_status=2)[0]


def test_history_without_frame_subjects_is_refused(history):
    history.add_frame(10, 0, [1])
    history.finalize()
    [line] = run_trace(history.output_directory, "--owner", "node-0", expected_status=2)
    assert "does not record what its frames carried" in line
