"""The sweep, the liveness sets and the forwarding of relays under a duty cycle limit of 1%."""

import math
import random
from collections import Counter, defaultdict
from itertools import combinations

import numpy as np
import pytest

from cellmesh.node.writes import EmergencyWrite, PositionWrite, StatusWrite
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.sync.limited.liveness import choose_sets
from cellmesh.protocol.sync.limited.relay import LimitedRelay
from cellmesh.protocol.sync.limited.renewals import Renewals, list_steps
from cellmesh.protocol.sync.limited.sweep import GATHERING_US, SWEEP_PERIOD_US, Stage, Sweep
from cellmesh.protocol.values import CellKind
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import (
    LIVENESS_STEP_US,
    FrameOrigin,
    LivenessSet,
    Phase,
    TurnReport,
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
from tests.support.raw_text import create_raw_text

ROUND_US = 9 * SECOND_US
PERIOD_S = SWEEP_PERIOD_US // SECOND_US
# By repeater: its neighbour towards the root. The addresses are not in the order of any path.
PARENTS = {4: 0, 2: 4, 6: 2, 1: 6, 5: 2, 3: 5}
RADIO_REPEATERS = {"ana": 0, "ben": 4, "cho": 1, "dee": 3}


def start_tree(has_crew=False):
    """Return a mesh without loss whose two branches meet at repeater 2. Its tree has formed."""
    count = len(PARENTS) + 1
    nodes = [
        Node(f"repeater-{index}", NodeKind.REPEATER, 45, -120 + index / 100, 15, 27, ())
        for index in range(count)
    ] + [Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)) for name in RADIO_REPEATERS]
    edges = {frozenset(x) for x in (*PARENTS.items(), *enumerate(RADIO_REPEATERS.values(), count))}
    if has_crew:  # "ana" and "ben" hear each other.
        edges.add(frozenset((count, count + 1)))
    links = tuple(
        Link(*pair, 120 if frozenset(pair) in edges else math.inf)
        for pair in combinations(range(len(nodes)), 2)
    )
    settings = Settings(
        duration_s=6000,
        radio=RadioConfig(max_duty_cycle=0.01),
        channel=ChannelConfig(loss_probability=0),
    )
    mesh = Simulation(RunSetup(Scenario("tree", settings, tuple(nodes), links=links)))
    mesh.advance(6 * PERIOD_S)
    return mesh


def record_frames(monkeypatch):
    """Return a dict that gets each frame which some node opens, by sender and slot."""
    frames = {}

    def record_frame(frame, _):
        frames[frame.origin.sender, frame.slot] = frame

    drop_frames(monkeypatch, record_frame)
    return frames


def list_bodies(frame):
    contents = (item.content for item in frame.items if isinstance(item, Update))
    return [each for each in contents if isinstance(each, Message) and each.body is not None]


def test_sweep_follows_the_tree_up_and_down(monkeypatch):
    """The two branches may collide at their parent, which then goes on without one."""
    mesh, frames = start_tree(), record_frames(monkeypatch)
    mesh.advance(6 * PERIOD_S)
    slots = defaultdict(dict)  # By sweep, then by sender and phase: the first.
    for (sender, slot), frame in sorted(frames.items(), reverse=True):
        for report in (each for each in frame.items if isinstance(each, TurnReport)):
            slots[frame.origin.time_us // SWEEP_PERIOD_US][sender, report.phase] = slot

    def is_in_order(own):
        return all(
            own.get((child, Phase.UP), math.inf) < own[parent, Phase.UP if parent else Phase.DOWN]
            and own[parent, Phase.DOWN] < own.get((child, Phase.DOWN), math.inf)
            for child, parent in PARENTS.items()
        )

    assert sum(is_in_order(slots[number]) for number in sorted(slots)[1:6]) >= 3


def test_relay_follows_its_highest_child_and_times_out_without_it():
    def start_sweep():
        sweep = Sweep(ROUND_US, True, random.Random(1))
        sweep.parent = 0
        for child, height in ((1, 3), (2, 6)):
            sweep.note_turn(child, Stage(0, Phase.DOWN), height, True, 0)
        sweep.note_sent_turn(Stage(0, Phase.DOWN), 0)
        sweep.note_turn(1, Stage(1, Phase.UP), 3, True, SWEEP_PERIOD_US)
        return sweep

    def find_stage(sweep, round_count):
        return sweep.find_due_stage(*[SWEEP_PERIOD_US + round_count * ROUND_US] * 2)

    sweep = start_sweep()
    assert find_stage(sweep, 5) is None
    sweep.note_turn(2, Stage(1, Phase.UP), 6, True, SWEEP_PERIOD_US + 5 * ROUND_US)
    assert find_stage(sweep, 5) == find_stage(start_sweep(), 12) == Stage(1, Phase.UP)


@pytest.mark.parametrize(("is_followed", "expected_count"), [(True, 1), (False, 3)])
def test_stage_is_repeated_until_the_parent_follows_it(is_followed, expected_count):
    sweep, sent_count = Sweep(ROUND_US, True, random.Random(1)), 0
    sweep.parent = 0
    sweep.note_turn(0, Stage(0, Phase.UP), 4, False, 0)
    for now_us in range(SWEEP_PERIOD_US, 2 * SWEEP_PERIOD_US, ROUND_US):
        if stage := sweep.find_due_stage(now_us, now_us):
            sweep.note_sent_turn(stage, now_us)
            sent_count += 1
            if is_followed:
                sweep.note_turn(0, stage, 4, False, now_us)
    assert sent_count == expected_count


def test_rounded_sets_never_overstate_evidence_and_keep_the_gathering_time(provisionings):
    rng, network = random.Random(1), provisionings["ana"].network
    for _ in range(200):
        mesh_us = rng.randrange(10**12, 10**13)
        frame_step = mesh_us // LIVENESS_STEP_US
        steps = np.array([rng.choice((-1, *range(frame_step - 15, frame_step))) for _ in range(99)])
        body = FrameBody(network, FrameOrigin(0, 0, mesh_us, True), 255)
        sent_steps = list_steps(choose_sets(body, steps))[: len(steps)]
        step = (mesh_us - mesh_us % SWEEP_PERIOD_US - GATHERING_US) // LIVENESS_STEP_US
        assert (np.minimum(steps, step) - 1 <= sent_steps).all()
        assert (sent_steps <= steps).all()
        assert (sent_steps[steps >= step] >= step).all()


@pytest.mark.parametrize(("owner", "is_expected"), [(0, True), (30, False)])
def test_only_a_repeater_that_the_sweep_missed_is_renewed_at_once(owner, is_expected):
    renewals = Renewals(ROUND_US, random.Random(1), range(8), True)
    steps = np.full(31, 18)
    sent_steps = list_steps([LivenessSet(18, range(31), ((owner, 4),))])
    renewals.note_sent_steps(sent_steps, 20, 0)
    renewals.swept_step = 18
    assert renewals.is_due(steps, 21, 0) == is_expected


def test_direct_message_takes_no_scarce_airtime_beyond_its_recipient(monkeypatch):
    """Without spare airtime, the other branch gets only its header, with the next message."""
    mesh, frames = start_tree(), record_frames(monkeypatch)
    monkeypatch.setattr(
        "cellmesh.protocol.access.duty.AirtimeBudget.get_balance_us", lambda *_: 3.6 * SECOND_US
    )
    mesh.send_message("ana", "ben", "for ben")
    mesh.advance(PERIOD_S)
    mesh.send_message("ana", "#all", "for all")
    mesh.wait_until(lambda: read_texts(mesh, "dee") == ["for all"], 2 * PERIOD_S)
    assert read_texts(mesh, "ben") == ["for ben", "for all"]
    senders = {key[0] for key, x in frames.items() if any(m.number == 1 for m in list_bodies(x))}
    assert senders.isdisjoint((1, 3, 5, 6))


def test_message_is_repeated_only_by_the_relay_whose_peer_reports_its_loss(monkeypatch):
    mesh, frames = start_tree(), record_frames(monkeypatch)
    monkeypatch.setattr(
        "cellmesh.protocol.access.duty.AirtimeBudget.get_balance_us", lambda *_: 3.6 * SECOND_US
    )
    lost_slots = set()

    def is_first_copy(frame, _):
        if frame.origin.sender == 5 and list_bodies(frame) and not lost_slots:
            lost_slots.add(frame.slot)
        return frame.slot in lost_slots

    drop_frames(monkeypatch, is_first_copy, receiver=3)
    mesh.send_message("ana", "#all", "spot fire")
    mesh.wait_until(lambda: read_texts(mesh, "dee"), 3 * PERIOD_S)
    mesh.advance(PERIOD_S)
    counts = Counter(sender for (sender, _), frame in frames.items() if list_bodies(frame))
    assert counts[5] >= 2
    assert [counts[each] for each in (0, 4, 6, 1)] == [1] * 4


def test_call_overtakes_a_backlog_of_messages():
    mesh = start_tree()
    for index in range(20):
        mesh.send_message("ana", "#all", create_raw_text(100, index))
    mesh.advance(2 * PERIOD_S)
    mesh.write_cell("ana", EmergencyWrite("trapped"))
    mesh.wait_until(lambda: mesh.get_owner("dee", "ana").calls, 120)
    assert len(read_texts(mesh, "dee")) < 20


def test_radio_that_was_off_asks_for_its_old_messages(monkeypatch):
    """A relay without spare airtime sends few summaries, and here none."""
    monkeypatch.setattr(
        "cellmesh.protocol.sync.summaries.Summarizer._add_summary", lambda *_: False
    )
    mesh = start_tree()
    mesh.apply_action("crash", ["ben"])
    mesh.send_message("ana", "#all", "while off")
    for index in range(20):
        mesh.advance(40)
        mesh.write_cell(index % len(PARENTS), StatusWrite(str(index)))
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: read_texts(mesh, "ben") == ["while off"], 4 * PERIOD_S)


def test_last_position_of_a_dead_radio_follows_its_carrier_within_three_sweeps(monkeypatch):
    """A relay without spare airtime sends few rows and summaries, and here none."""
    for name in ("add_due_rows", "add_repair"):
        monkeypatch.setattr(LimitedRelay, name, lambda *_: None)
    mesh = start_tree(has_crew=True)
    mesh.apply_action("partition", ["ana", "ben"])
    mesh.write_cell("ana", PositionWrite(45.001, -120.002))
    mesh.advance(600)
    mesh.apply_action("crash", ["ana"])
    mesh.advance(1000)

    def get_position(reader):
        view = mesh.get_owner(reader, "ana").last_known.get(CellKind.POSITION)
        return view and view.copy

    assert get_position("ben") not in (None, get_position("dee"))
    mesh.apply_action("heal", [])
    mesh.wait_until(lambda: get_position("dee") == get_position("ben"), 3 * PERIOD_S, 10)
