"""How radios and their repeater share the work of repair under a duty cycle limit of 1%."""

import math
import random
from itertools import combinations, permutations
from types import SimpleNamespace

import numpy as np
import pytest

from cellmesh.node.writes import EmergencyWrite, StatusWrite
from cellmesh.protocol.core.records import STATUS, Cell, Message
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.sync.fragments import get_short_fingerprint
from cellmesh.protocol.sync.limited.frame_acknowledgements import FrameAcknowledgements, FrameLog
from cellmesh.protocol.sync.limited.relay import LimitedRelay
from cellmesh.protocol.sync.limited.renewals import Renewals
from cellmesh.protocol.wire.envelope import has_clock_header
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import (
    LIVENESS_STEP_US,
    Acknowledgement,
    FrameOrigin,
    Update,
)
from cellmesh.scenario.model import (
    ChannelConfig,
    Link,
    Node,
    NodeKind,
    RadioConfig,
    Scenario,
    Settings,
)
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts

RADIOS = ("ana", "ben", "cho", "dee")


def start_star(seed=1, are_radios_hidden=False):
    """Return a settled mesh of one repeater, at address 0, without loss."""
    nodes = [Node("ridge", NodeKind.REPEATER, 45, -120, 15, 27, ())]
    nodes += [Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)) for name in RADIOS]
    links = tuple(
        Link(first, second, math.inf if first and are_radios_hidden else 120)
        for first, second in combinations(range(len(nodes)), 2)
    )
    settings = Settings(
        seed=seed,
        duration_s=9000,
        radio=RadioConfig(max_duty_cycle=0.01),
        channel=ChannelConfig(loss_probability=0),
    )
    mesh = Simulation(RunSetup(Scenario("star", settings, tuple(nodes), links=links)))
    mesh.advance(1000)
    return mesh


def has_message(frame):
    return any(type(x) is Update and type(x.content) is Message for x in frame.items)


def write_calls(mesh, count, interval_s=45):
    """At the default interval they take all of the repeater's airtime."""
    for index in range(count):
        mesh.write_cell(RADIOS[2 + index % 2], EmergencyWrite(f"trapped at marker {mesh.now_us}"))
        mesh.advance(interval_s)


def replace_disk(mesh, node):
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, [node])


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_old_message_that_only_a_radio_holds_reaches_a_reader_that_was_off(seed):
    mesh = start_star(seed)
    mesh.apply_action("crash", ["cho"])
    mesh.send_message("ana", "#all", "before the wipe")
    for index in range(100):  # So that it is among neither the relay's nor the topic's newest.
        mesh.advance(10)
        mesh.send_message("ben", "#all", str(index))
    mesh.advance(600)
    mesh.apply_action("crash", ["ana"])
    replace_disk(mesh, "ridge")
    mesh.apply_action("start", ["cho"])
    mesh.wait_until(lambda: "before the wipe" in read_texts(mesh, "cho"), 1200, 10)


def test_radio_gets_a_message_from_its_neighbours_without_any_sign_of_it(monkeypatch):
    monkeypatch.setattr(LimitedRelay, "add_records", lambda *_, **__: [])
    monkeypatch.setattr(LimitedRelay, "add_repair", lambda *_: None)
    mesh, is_lossy = start_star(), True
    drop_frames(monkeypatch, lambda frame, _: is_lossy and has_message(frame), receiver=3)
    mesh.send_message("ana", "#all", "missed")
    mesh.advance(600)
    assert read_texts(mesh, "ben") == ["missed"] and not read_texts(mesh, "cho")
    is_lossy = False
    mesh.wait_until(lambda: read_texts(mesh, "cho") == ["missed"], 600, 10)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_messages_cross_a_repeater_that_calls_keep_below_the_balance_for_mail(seed):
    mesh = start_star(seed, are_radios_hidden=True)
    write_calls(mesh, 20, 60)
    mesh.send_message("ana", "ben", "copy")
    write_calls(mesh, 20, 60)
    assert read_texts(mesh, "ben") == ["copy"]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_wiped_radio_without_a_wall_clock_joins_a_busy_mesh_within_eight_minutes(seed):
    mesh = start_star(seed, are_radios_hidden=True)
    for index in range(8):
        mesh.write_cell("ana", EmergencyWrite(f"trapped {index}"))
        mesh.advance(60)
    mesh.apply_action("clock_unset", ["ben"])
    replace_disk(mesh, "ben")
    for index in range(8):
        mesh.write_cell("ana", EmergencyWrite(f"still trapped {index}"))
        mesh.advance(60)
    assert mesh.get_node("ben")._state.presence.heard_us[0] > 0


def test_busy_repeater_sends_the_clock_in_each_sweep():
    """A node that has restarted with a wrong wall clock, or has missed a key, waits for that."""
    mesh = start_star(are_radios_hidden=True)
    write_calls(mesh, 20)
    frames = mesh.capture_frames()
    for _ in range(5):
        frames.clear()
        write_calls(mesh, 7)
        payloads = [each.payload for each in frames if each.sender == 0]
        assert any(map(has_clock_header, payloads))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_repeater_that_calls_have_drained_sends_its_shutdown_notice(seed):
    mesh = start_star(seed, are_radios_hidden=True)
    write_calls(mesh, 30, 30)
    frames = mesh.capture_frames()
    mesh.wait_until(lambda: 0 in {each.sender for each in frames}, 120, 1)
    mesh.apply_action("shutdown", ["ridge"])
    frames.clear()
    mesh.advance(30)
    assert 0 in {each.sender for each in frames}


def test_calls_that_take_all_airtime_give_no_gone_report():
    mesh = start_star(are_radios_hidden=True)
    for _ in range(20):
        write_calls(mesh, 4, 30)
        assert mesh.get_owner("ana", "ben").state is not OwnerState.GONE


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_urgent_message_crosses_a_line_of_radios_whose_repeater_has_died(seed):
    mesh = start_star(seed)
    mesh.apply_action("crash", ["ridge"])
    for first, second in permutations(range(len(RADIOS)), 2):
        mesh.set_link_blocked(RADIOS[first], RADIOS[second], abs(first - second) > 1)
    mesh.send_message("ana", "dee", "get out", urgent=True)
    mesh.wait_until(lambda: read_texts(mesh, "dee") == ["get out"], 240, 5)


@pytest.mark.parametrize("refused_count", [0, 1])
def test_frame_has_one_acknowledgement_only_if_the_relay_holds_all_of_it(network, refused_count):
    cells = [Cell(owner, STATUS, 1000, "ok") for owner in range(3)]
    held = cells[refused_count:]
    store = SimpleNamespace(get_record={each.key: each for each in held}.get)
    log = FrameLog()
    log.note_frame([Update(each, 0) for each in cells])
    acknowledgements = FrameAcknowledgements(store, log)
    for cell in held:
        acknowledgements.add_record(cell, 1)
    body = FrameBody(network, FrameOrigin(0, 1, 0, True), 100)
    acknowledgements.flush_items(body)

    assert len(body.items) == (len(held) if refused_count else 1)
    expected = {Acknowledgement(get_short_fingerprint(each), 0) for each in held}
    assert set(log.expand_items(body.items)) == expected
    assert not acknowledgements.list_records()


def test_one_item_acknowledges_a_window_of_unrelated_records(monkeypatch):
    monkeypatch.setattr(LimitedRelay, "add_records", lambda *_, **__: [])
    mesh, items = start_star(), set()
    drop_frames(
        monkeypatch, lambda x, _: items.update(y for y in x.items if type(y) is Acknowledgement)
    )
    mesh.write_cell("ana", StatusWrite("holding"))
    message = mesh.send_message("ana", "#all", "copy")
    mesh.advance(300)
    assert mesh.get_message_state(message) is WriteState.ACKNOWLEDGED
    assert len(items) == 1


@pytest.mark.parametrize("is_answered", [False, True])
def test_one_radio_answers_a_turn_that_omits_an_owner(is_answered):
    renewals = Renewals(lap_us=2, rng=random.Random(1), address=1)
    steps, known_steps = np.array([5, 5, 5]), np.full(MAX_NODE_COUNT, -1)
    known_steps[:2], now_us = 5, 5 * LIVENESS_STEP_US
    renewals.note_heard_steps(
        FrameOrigin(0, 0, 8 * LIVENESS_STEP_US, True), known_steps, steps, now_us
    )
    if is_answered:
        origin = FrameOrigin(3, 0, 8 * LIVENESS_STEP_US, False)
        renewals.note_heard_steps(origin, np.full(MAX_NODE_COUNT, 5), steps, now_us)
    assert renewals.is_window_due([now_us] * 3, now_us + 10) is not is_answered
