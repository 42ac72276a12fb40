"""Evidence along a chain of repeaters whose turns a duty cycle limit spaces by two minutes."""

import math
import random
from itertools import combinations

import numpy as np
import pytest

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.sync.limited.cold_start import ColdStart
from cellmesh.protocol.sync.limited.renewals import Renewals, list_steps
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, FrameOrigin, LivenessSet
from cellmesh.scenario.model import Link, Message, Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.frame_loss import drop_frames
from tests.support.open_bugs import (
    finish_without_violation,
)


def start_chain(repeater_count):
    nodes = tuple(
        Node(f"repeater-{index}", NodeKind.REPEATER, 45, -120 + index / 100, 15, 27, ())
        for index in range(repeater_count)
    )
    links = tuple(
        Link(first, second, 110 if second == first + 1 else math.inf)
        for first, second in combinations(range(repeater_count), 2)
    )
    settings = Settings(duration_s=6000, radio=RadioConfig(max_duty_cycle=0.01))
    return Simulation(RunSetup(Scenario("chain", settings, nodes, links=links)))


def test_no_repeater_of_a_limited_chain_is_reported_gone():
    mesh = start_chain(11)
    mesh.advance(1500)
    for _ in range(100):
        mesh.advance(30)
        for reader in (0, 10):
            assert OwnerState.GONE not in {view.state for view in mesh.list_owners(reader)}


@pytest.mark.parametrize(("is_acknowledged", "expected_count"), [(True, 1), (False, 3)])
def test_renewal_is_repeated_until_a_peer_sends_its_evidence(is_acknowledged, expected_count):
    renewals, sent_count = Renewals(lap_us=2, rng=random.Random(1)), 0
    renewals.peers = {1}
    origin = FrameOrigin(1, 0, 11 * LIVENESS_STEP_US, True)
    renewals.note_sent_steps(list_steps([LivenessSet(10, range(2), ())]), 11, 0)
    renewals.note_relay_steps(origin, list_steps([LivenessSet(10, range(2), ())]))
    steps = list_steps([LivenessSet(21, range(2), ((1, 11),))])
    for now_us in range(100, 120):
        if renewals.is_due(steps[:2], 22, now_us):
            renewals.note_sent_steps(steps, 22, now_us)
            sent_count += 1
        elif is_acknowledged:
            renewals.note_relay_steps(origin, steps)
    assert sent_count == expected_count


def test_limited_turns_of_a_small_mesh_date_their_sender_to_the_minute(monkeypatch):
    mesh, ages_steps = start_chain(5), set()
    mesh.advance(900)

    def record_age(frame, _):
        for item in frame.items:
            if isinstance(item, LivenessSet) and frame.origin.is_turn:
                ages_steps.add(frame.origin.time_us // LIVENESS_STEP_US - item.step)

    drop_frames(monkeypatch, record_age)
    mesh.advance(1200)
    assert ages_steps == {0}


def test_hidden_repeaters_with_equal_balances_do_not_collide_in_most_turns():
    """Both ends get the same balance, and every turn takes the same airtime."""
    mesh = start_chain(3)
    mesh.advance(600)
    budgets = [mesh.get_node(end)._gossip._budget for end in (0, 2)]
    for end, budget in zip((0, 2), budgets, strict=True):
        now_us = mesh.get_host(end).clock.to_monotonic_us(mesh.now_us)
        budget.spend_airtime(now_us, budget.get_balance_us(now_us))
        spend_airtime = budget.spend_airtime
        turn_us = mesh.get_node(end)._gossip.grid.airtimes_us[SlotKind.TURN]
        budget.spend_airtime = lambda now_us, _, spend=spend_airtime, us=turn_us: spend(now_us, us)
    frames = mesh.capture_frames()
    mesh.advance(4500)
    starts_us = [[frame.start_us for frame in frames if frame.sender == end] for end in (0, 2)]
    collision_count = sum(abs(a - b) < turn_us for a in starts_us[0] for b in starts_us[1])
    assert len(starts_us[0]) >= 20
    assert collision_count < len(starts_us[0]) / 2


def test_radio_that_misses_every_turn_gets_evidence_from_a_neighbour(monkeypatch):
    choose_route = Backbone.choose_route

    def choose_route_without_relaying(backbone, now_us):
        choose_route(backbone, now_us)
        backbone.is_relay = backbone._context.is_repeater

    monkeypatch.setattr(Backbone, "choose_route", choose_route_without_relaying)
    nodes = (
        Node("ridge", NodeKind.REPEATER, 45.01, -120, 15, 27, ()),
        Node("ana", NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)),
        Node("ben", NodeKind.HANDHELD, 45.001, -120, 1.5, 22, ("#all",)),
        Node("cho", NodeKind.HANDHELD, 45.002, -120, 1.5, 22, ("#all",)),
    )
    settings = Settings(duration_s=4000, radio=RadioConfig(max_duty_cycle=0.01))
    mesh = Simulation(RunSetup(Scenario("shadow", settings, nodes)))
    mesh.advance(600)
    for link in (("ridge", "ben"), ("cho", "ben"), ("cho", "ana")):
        mesh.set_link_blocked(*link, True)
    for _ in range(100):
        mesh.advance(30)
        assert mesh.get_owner("ben", "cho").state is not OwnerState.GONE


def run_line_of_eight(output_directory, seed):
    """Return the summary of six long messages from end to end. Each repeater has four radios."""
    groups = [*range(8), *(index // 4 for index in range(32))]
    nodes = tuple(
        Node(f"repeater-{index}", NodeKind.REPEATER, 45 + index / 1000, -120, 15, 27, ())
        if index < 8
        else Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index / 1000, -120, 1.5, 22, ("#all",))
        for index in range(len(groups))
    )
    links = tuple(
        Link(a, b, 128 if groups[a] == groups[b] or a + 1 == b < 8 else math.inf)
        for a, b in combinations(range(len(nodes)), 2)
    )
    text = (
        "Crew 7 at 39.3712N 121.0245W: 2 injured - need medevac + 400 gal water. "
        "Spot fire crossed Rd 14N22; win"
    )
    messages = tuple(Message(time_s, 8, "radio-39", text) for time_s in range(1500, 3300, 300))
    settings = Settings(warmup_s=1400, duration_s=4500, radio=RadioConfig(max_duty_cycle=0.01))
    scenario = Scenario("line", settings, nodes, links=links, messages=messages).replace_seed(seed)
    return finish_without_violation(Simulation(RunSetup(scenario), output_directory))


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_long_messages_cross_eight_limited_repeaters(tmp_path, seed):
    summary = run_line_of_eight(tmp_path, seed)
    assert (summary["false_gone_count"], summary["completed_delivery_count"]) == (0, 6)


@pytest.mark.slow
def test_long_messages_cross_eight_limited_repeaters_in_five_minutes(tmp_path):
    assert run_line_of_eight(tmp_path, 1)["message_delay_s"]["p50"] <= 300


@pytest.mark.parametrize(
    ("new_repeaters", "is_expected"), [([9], True), ([0], False), (range(3, 10), False)]
)
def test_only_a_wave_may_use_the_whole_balance_in_a_cold_start(new_repeaters, is_expected):
    cold_start, steps = ColdStart(range(20)), np.full(20, -1)
    steps[10:13] = 100
    cold_start.note_sent_steps(steps)
    steps[list(new_repeaters)] = 100
    assert cold_start.is_minor(steps, set(), 5 * LIVENESS_STEP_US) is is_expected
    assert not cold_start.is_minor(steps, set(), 16 * LIVENESS_STEP_US)
