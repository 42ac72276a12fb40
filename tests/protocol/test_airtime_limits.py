"""What a node sends when its airtime is scarce."""

import random
import re
from dataclasses import replace
from itertools import permutations

import numpy as np
import pytest

from cellmesh.errors import InputError
from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.access.duty import (
    BALANCE_KEY,
    BURST_SHARE,
    HOUR_US,
    MAX_RADIO_DUTY_CYCLE,
    AirtimeBudget,
)
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.scenario.model import Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.detached_node import DetachedNode
from tests.support.frame_loss import drop_frames
from tests.support.history_builder import create_close_scenario
from tests.support.inbox import read_texts
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text


def start_limited_mesh(radios, max_duty_cycle, output_directory=None):
    nodes = [Node("ridge", NodeKind.REPEATER, 45.01, -120, 15, 27, ())] + [
        Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index in radios
    ]
    settings = Settings(duration_s=3000, radio=RadioConfig(max_duty_cycle=max_duty_cycle))
    return Simulation(RunSetup(Scenario("low", settings, tuple(nodes))), output_directory)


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


def test_lowest_duty_cycle_limit_gives_no_false_gone_report(tmp_path):
    """A limit of 0.001 is refused, and the error names the lowest one that is not."""
    scenario = create_close_scenario(duration_s=2400)

    def start_mesh(max_duty_cycle):
        settings = replace(scenario.settings, radio=RadioConfig(max_duty_cycle=max_duty_cycle))
        return Simulation(RunSetup(replace(scenario, settings=settings)), tmp_path)

    with pytest.raises(InputError, match=r"max_duty_cycle=0\.001 is too low") as raised:
        start_mesh(0.001)
    minimum = float(re.search(r"least value is max_duty_cycle=([\d.]+)", str(raised.value))[1])
    with pytest.raises(InputError):
        start_mesh(minimum - 0.0001)
    mesh = start_mesh(minimum)
    assert mesh.finish().summary["false_gone_count"] == 0


@expect_miss("Each boot starts without airtime.")
def test_shutdown_just_after_a_restart_is_reported_under_a_low_duty_cycle_limit(tmp_path):
    mesh = start_limited_mesh(range(1, 4), 0.01, tmp_path)
    mesh.advance(1200)
    for action in ("crash", "start", "shutdown"):
        mesh.apply_action(action, [1])
        mesh.advance(1)
    delay_s = measure_wait_s(mesh, lambda: mesh.get_owner(2, 1).state is OwnerState.GONE, 930, 10)
    finish_without_violation(mesh)
    check_limit([delay_s], 120, 930)  # The timeout of a silent owner.


def test_radios_of_one_limited_repeater_are_not_reported_gone():
    radios = range(1, 21)
    mesh = start_limited_mesh(radios, 0.01)
    for sender, receiver in permutations(radios, 2):
        mesh.set_link_blocked(sender, receiver, True)
    for _ in range(50):
        mesh.advance(60)
        for reader in radios:
            assert OwnerState.GONE not in {view.state for view in mesh.list_owners(reader)}


def test_windows_leave_a_repeater_airtime_for_its_turns(monkeypatch):
    mesh = start_limited_mesh(range(1, 4), 0.01)
    mesh.advance(600)
    slot_kinds = set()

    def record_frame(frame, grid):
        if frame.origin.sender == 0:
            slot_kinds.add(grid.get_kind(frame.slot))

    drop_frames(monkeypatch, record_frame)
    for index in range(120):  # Each new status is due in a window.
        mesh.write_cell("ridge", StatusWrite(f"status {index}"))
        mesh.advance(5)
    assert SlotKind.TURN in slot_kinds


def test_radio_that_hears_of_its_lost_disk_has_no_full_budget(start_mesh):
    mesh = start_mesh()
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.advance(150)
    ana = DetachedNode(mesh, "ana")
    assert not ana.node._gossip._budget.has_surplus(ana.now_us)


def test_radio_with_an_empty_bucket_accrues_airtime_over_short_boots(start_mesh):
    mesh = start_mesh(duration_s=1500)
    mesh.get_node("ana")._context.store_record(BALANCE_KEY, 0)
    mesh.send_message("ana", "ben", "help")
    frames = mesh.capture_frames()
    for _ in range(100):
        for action in ("crash", "start"):
            mesh.apply_action(action, ["ana"])
        mesh.advance(7)
    assert read_texts(mesh, "ben") == ["help"]
    airtime_us = sum(frame.end_us - frame.start_us for frame in frames if frame.sender == 1)
    assert airtime_us <= MAX_RADIO_DUTY_CYCLE * 700 * SECOND_US


def measure_duty_cycle(ana, is_wiped):
    """Spend every balance of four boots in one hour."""
    airtime_us = 0
    for _ in range(4):
        budget = AirtimeBudget(ana.context)
        for now_us in range(0, HOUR_US // 4, SECOND_US):
            if budget.get_balance_us(now_us) >= SECOND_US:
                budget.spend_airtime(now_us, SECOND_US)
                airtime_us += SECOND_US
                ana.state.clock.store_time(now_us)
        ana.restart({} if is_wiped else None)
    return airtime_us / HOUR_US


def test_restarts_do_not_refill_the_airtime_budget(ana):
    assert 0.9 * MAX_RADIO_DUTY_CYCLE < measure_duty_cycle(ana, False) <= MAX_RADIO_DUTY_CYCLE


def test_unnoticed_wipe_refills_only_the_burst_of_a_battery_limit(ana):
    """A wiped node equals a new one. Each of three wipes adds at most one bucket."""
    assert measure_duty_cycle(ana, True) <= MAX_RADIO_DUTY_CYCLE * (1 + 3 * BURST_SHARE)


def test_unnoticed_wipe_does_not_refill_the_budget_of_a_legal_limit(provisionings):
    network = provisionings["ana"].network
    network = replace(network, radio=replace(network.radio, max_duty_cycle=0.1))
    ana = ProtocolStack(replace(provisionings["ana"], network=network))
    assert 0.05 < measure_duty_cycle(ana, True) <= 0.1


@pytest.mark.parametrize("seed", range(5))
def test_busy_node_uses_most_of_a_binding_limit_and_exceeds_it_in_no_hour(provisionings, seed):
    """Boots of random lengths spend their balance at once, apart from random pauses."""
    network, rng = provisionings["ana"].network, random.Random(seed)
    network = replace(network, radio=replace(network.radio, max_duty_cycle=0.01))
    context = ProtocolStack(replace(provisionings["ana"], network=network)).context
    airtimes_us = []  # By second.
    for duration_s in (*(rng.randrange(9000) for _ in range(6)), 6 * 3600):
        budget, pause_s = AirtimeBudget(context), rng.randrange(duration_s)
        for time_s in range(duration_s):
            airtime_us = rng.choice((0.3, 0.5, 1)) * SECOND_US
            is_sent = budget.get_balance_us(time_s * SECOND_US) >= airtime_us
            is_sent &= duration_s > 9000 or not pause_s <= time_s < pause_s + 700
            airtimes_us.append(airtime_us * is_sent)
            if is_sent:
                budget.spend_airtime(time_s * SECOND_US, round(airtime_us))
    totals_us = np.cumsum(airtimes_us)
    sums_us = totals_us[3600:] - totals_us[:-3600]
    assert sums_us.max() <= 0.01 * HOUR_US
    assert sums_us[-1] > 0.0095 * HOUR_US
