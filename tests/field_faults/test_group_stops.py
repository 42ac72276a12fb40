"""Most of a mesh shuts down in one second, after a last status."""

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.interface import OwnerState
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.open_bugs import check_limit, expect_miss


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
