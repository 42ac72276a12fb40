"""What a node sends when its airtime is scarce."""

from dataclasses import replace
from itertools import permutations

import pytest

from cellmesh.node.writes import PositionWrite
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.scenario.model import Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.history_builder import create_close_scenario
from tests.support.inbox import read_texts
from tests.support.raw_text import create_raw_text


def start_limited_mesh(radios, max_duty_cycle):
    nodes = [Node("ridge", NodeKind.REPEATER, 45.01, -120, 15, 27, ())] + [
        Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index in radios
    ]
    settings = Settings(duration_s=3000, radio=RadioConfig(max_duty_cycle=max_duty_cycle))
    return Simulation(RunSetup(Scenario("low", settings, tuple(nodes))))


def test_routine_frames_leave_airtime_for_a_shutdown_notice():
    mesh = start_limited_mesh(range(1, 7), 0.01)
    mesh.advance(1800)
    frames = mesh.capture_frames()
    mesh.apply_action("shutdown", range(1, 7))
    mesh.advance(30)
    assert {frame.sender for frame in frames} >= set(range(1, 7))


def test_reports_leave_airtime_for_a_message_under_a_low_duty_cycle_limit():
    radios = range(1, 11)
    mesh, message_ids = start_limited_mesh(radios, 0.02), []
    mesh.advance(60)
    for step in range(80):
        for radio in radios:
            mesh.write_cell(radio, PositionWrite(45 + radio * 4e-4 + step % 8 * 5e-4, -120))
        if 30 <= step < 60 and step % 3 == 0:
            message_ids.append(mesh.send_message(radios[step // 3 - 10], "#all", "spot fire"))
        mesh.advance(30)
    assert set(map(mesh.get_message_state, message_ids)) == {WriteState.ACKNOWLEDGED}


def test_backlog_of_long_messages_is_sent_in_order_and_about_once(start_mesh):
    """One message takes 4 s of air in turns, and the full bucket holds 54 s."""
    mesh = start_mesh(duration_s=3000)
    texts, frames = [create_raw_text(190, index) for index in range(16)], mesh.capture_frames()
    for text in texts:
        mesh.send_message("ana", "ben", text)
    mesh.wait_until(lambda: read_texts(mesh, "ben") == texts, 700, 5)
    airtime_us = sum(frame.end_us - frame.start_us for frame in frames if frame.sender == 1)
    assert airtime_us < 1.6 * 4 * SECOND_US * len(texts)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A node may send for only 3.6 s in an hour."
)
def test_lowest_duty_cycle_limit_gives_no_false_gone_report(tmp_path):
    scenario = create_close_scenario(duration_s=2400)
    settings = replace(scenario.settings, radio=RadioConfig(max_duty_cycle=0.001))
    mesh = Simulation(RunSetup(replace(scenario, settings=settings)), tmp_path)
    assert mesh.finish().summary["false_gone_count"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each boot starts without airtime.")
def test_shutdown_just_after_a_restart_is_reported_under_a_low_duty_cycle_limit():
    mesh = start_limited_mesh(range(1, 4), 0.01)
    mesh.advance(1200)
    for action in ("crash", "start", "shutdown"):
        mesh.apply_action(action, [1])
        mesh.advance(1)
    mesh.advance(120)
    assert mesh.get_owner(2, 1).state is OwnerState.GONE


def test_radios_of_one_limited_repeater_are_not_reported_gone():
    radios = range(1, 21)
    mesh = start_limited_mesh(radios, 0.01)
    for sender, receiver in permutations(radios, 2):
        mesh.set_link_blocked(sender, receiver, True)
    for _ in range(50):
        mesh.advance(60)
        for reader in radios:
            assert OwnerState.GONE not in {view.state for view in mesh.list_owners(reader)}
