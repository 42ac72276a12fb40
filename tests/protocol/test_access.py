"""The slot grid, the mesh clock and the duty cycle."""

import random
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from cellmesh.node.writes import PositionWrite
from cellmesh.protocol.access.duty import AirtimeBudget
from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.clock import MILLISECOND_US
from cellmesh.protocol.values import CellKind
from cellmesh.scenario.model import Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.detached_node import get_clock_offset_us
from tests.support.inbox import read_texts
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text

HOUR_US = 3600 * SECOND_US
EUROPEAN_DUTY_CYCLE = 0.1


@pytest.mark.parametrize("node_count", [1, 2, 33, 1024])
def test_each_owner_has_one_report_slot_in_each_cycle_and_no_slots_overlap(network, node_count):
    members = list(network.roster.values())
    roster = {key: members[-1 if key % 16 == 15 else 0] for key in range(node_count)}
    grid, radio = SlotGrid(replace(network, roster=roster)), network.radio
    for address in (*roster, 1023):  # A walk-in's address may exceed those of the roster.
        slot = -1
        for cycle in range(4):
            previous_slot, slot = slot, grid.find_report_slot(address, slot + 1)
            assert (grid.get_kind(slot), grid.get_cycle(address, slot)) == (SlotKind.REPORT, cycle)
            interval_us = grid.get_start_us(slot) - grid.get_start_us(previous_slot)
            assert interval_us <= 1.2 * grid.cycle_us + grid.round_us
    for slot, next_slot in pairwise(range(50)):
        end_us = grid.get_deadline_us(slot) + radio.airtime_us[grid.get_size_bytes(slot)]
        assert end_us + radio.turnaround_us <= grid.get_start_us(next_slot)
        assert grid.find_next_slot(grid.get_start_us(slot) + 1) == next_slot


def test_clock_never_goes_back_and_resumes_from_its_stored_time(ana):
    ana.wall_clock_error_s = None
    clock, start_us = ana.state.clock, ana.mesh_us
    assert clock.advance_to(start_us + 900, now_us=100) == 800
    assert clock.advance_to(start_us + 500, now_us=200) == 0
    ana.timeline.advance(1)
    clock.store_time(ana.now_us)
    ana.sync_effects()
    assert 0 <= ana.restart().mesh_us - (start_us + 800 + SECOND_US) <= MILLISECOND_US


def read_clocks_s(mesh):
    hosts = map(mesh.get_host, range(len(mesh.provisionings)))
    return [
        (host.clock.to_monotonic_us(mesh.now_us) + get_clock_offset_us(host.node)) / SECOND_US
        for host in hosts
    ]


@pytest.mark.parametrize("side", [("ana",), ("ana", "ben"), ("ana", "ridge")], ids="+".join)
@pytest.mark.parametrize(
    ("disk_actions", "downtime_s"), [((), 1), ((), 200), (("wipe",), 1)], ids=str
)
@pytest.mark.parametrize("has_wall_clock", [False, True])
def test_clocks_merge_after_a_partition(start_mesh, side, disk_actions, downtime_s, has_wall_clock):
    """Without a wall clock, the clock of the side that restarts falls behind."""
    mesh = start_mesh(("ana", "ben", "cho", "dee"), duration_s=1100)
    for action in ("partition", "crash", *disk_actions, *["clock_unset"] * (not has_wall_clock)):
        mesh.apply_action(action, side)
    mesh.advance(downtime_s)
    mesh.apply_action("start", side)
    mesh.advance(150)
    copies = {}
    for sender, reader in (("ana", "cho"), ("cho", "ana")):
        mesh.send_message(sender, "#all", f"for {reader}")
        copies[reader] = mesh.write_cell(sender, PositionWrite(45.003, -120.003))
    mesh.advance(50)
    clocks_s = read_clocks_s(mesh)
    assert has_wall_clock or np.ptp(clocks_s) >= 0.99 * downtime_s
    mesh.apply_action("heal")
    mesh.advance(120)
    assert np.ptp(read_clocks_s(mesh)) < 0.002
    assert min(read_clocks_s(mesh)) == pytest.approx(max(clocks_s) + 120, abs=0.01)
    for reader, copy in copies.items():
        assert read_texts(mesh, reader) == [f"for {reader}"]
        assert mesh.read_cell(reader, copy.owner, CellKind.POSITION).value == copy.value
    assert mesh.finish().violations == []


def compute_max_duty_cycle(intervals_us):
    """Some hour with the most airtime begins at the start of a frame."""
    starts_us, ends_us = np.array(intervals_us).T
    return (
        max(
            (ends_us.clip(start, start + HOUR_US) - starts_us.clip(start, start + HOUR_US)).sum()
            for start in starts_us
        )
        / HOUR_US
    )


@pytest.mark.parametrize("max_duty_cycle", [0.01, EUROPEAN_DUTY_CYCLE])
@pytest.mark.parametrize("name", ["ana", "ridge"])
def test_budget_keeps_a_saturated_sender_within_the_limit(provisionings, name, max_duty_cycle):
    network = provisionings[name].network
    network = replace(network, radio=replace(network.radio, max_duty_cycle=max_duty_cycle))
    budget = AirtimeBudget(ProtocolStack(replace(provisionings[name], network=network)).context)
    rng, intervals_us = random.Random(0), []
    for now_us in range(0, 5 * HOUR_US, 3 * SECOND_US):
        airtime_us, is_idle = rng.choice(network.radio.airtime_us), now_us // HOUR_US == 2
        if not is_idle and budget.get_balance_us(now_us) >= airtime_us:
            budget.spend_airtime(now_us, airtime_us)
            intervals_us.append((now_us, now_us + airtime_us))
    assert max_duty_cycle / 2 < compute_max_duty_cycle(intervals_us) <= max_duty_cycle


@pytest.mark.parametrize("is_restarting", [False, True], ids=["running", "restarting"])
def test_no_node_exceeds_the_european_duty_cycle_in_any_hour(is_restarting):
    """The messages alone would need more than the repeater's allowance."""
    nodes = [Node("ridge", NodeKind.REPEATER, 45.01, -120, 15, 27, ())] + [
        Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index in range(5)
    ]
    settings = Settings(duration_s=6000, radio=RadioConfig(frequency_mhz=869.525))
    mesh = Simulation(RunSetup(Scenario("europe", settings, tuple(nodes))))
    frames = mesh.capture_frames()
    mesh.advance(120)
    for number in range(1, 500):
        mesh.send_message(1 + number % 5, "#all", create_raw_text(120, number))
        mesh.advance(10)
        for action in ("crash", "start") if is_restarting and number % 90 == 0 else ():
            mesh.apply_action(action, ["ridge"])
    duty_cycles = [
        compute_max_duty_cycle([(f.start_us, f.end_us) for f in frames if f.sender == sender])
        for sender in range(len(nodes))
    ]
    assert EUROPEAN_DUTY_CYCLE / 2 < max(duty_cycles) <= EUROPEAN_DUTY_CYCLE
