"""Most of a mesh shuts down in one second, after a last status."""

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.interface import OwnerState
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.open_bugs import check_limit, expect_miss, finish_without_violation
from tests.support.raw_text import create_raw_text


@pytest.fixture
def stop_group(tmp_path):
    def stop(radio_count):
        """Return the share of (reader, stopped node) that has no report after 120 s."""
        settings = GeneratorSettings(radio_count, repeater_count=3, warmup_s=0, duration_s=700)
        mesh = Simulation(RunSetup(generate_scenario(settings)), tmp_path)
        mesh.advance(500)
        readers = range(0, radio_count + 3, 4)
        owners = [each for each in range(radio_count + 3) if each not in readers]
        for owner in owners:
            mesh.write_cell(owner, StatusWrite("off shift"))
        mesh.apply_action("shutdown", owners)
        mesh.advance(120)
        views = [mesh.get_owner(reader, owner) for reader in readers for owner in owners]
        running_views = (mesh.get_owner(reader, other) for reader in readers for other in readers)
        assert all(view.state is not OwnerState.GONE for view in running_views)
        assert {each.kind for each in mesh.finish().violations} <= {"late_gone"}
        return sum(not view.has_shut_down for view in views) / len(views)

    return stop


@expect_miss("journal/shutdown-notice-spread.md")
def test_stop_of_three_quarters_of_a_hundred_radios_is_reported_in_two_minutes(stop_group):
    check_limit([stop_group(100)], promised=0, tolerated=0.3)


@expect_miss("journal/bug-notice-displaces-last-message.md")
def test_long_messages_leave_two_radios_that_stop_with_their_repeater(tmp_path):
    nodes = [Node("ridge", NodeKind.REPEATER, 45, -120, 15, 27, ())]
    nodes += (
        Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index / 2000, -120, 1.5, 22, ("#all",))
        for index in range(1, 6)
    )
    missing_count = 0
    for seed in range(8):
        settings = Settings(seed=seed, warmup_s=100, duration_s=700)
        mesh = Simulation(RunSetup(Scenario("crew", settings, tuple(nodes))), tmp_path / str(seed))
        mesh.advance(500)
        texts = {sender: create_raw_text(50, sender) for sender in (4, 5)}
        for sender, text in texts.items():
            mesh.send_message(sender, "#all", text)
        mesh.apply_action("shutdown", [0, *texts])
        mesh.advance(120)
        missing_count += sum(text not in read_texts(mesh, 1) for text in texts.values())
        finish_without_violation(mesh)
    check_limit([missing_count], 0, 15)
