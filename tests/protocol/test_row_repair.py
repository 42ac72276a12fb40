"""In a quiet mesh, changed rows and sketches go before the repeats of unchanged rows."""

import random

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.cells.rows import SUBTICK_BITS, TICK_US, Cell, Form, Row
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.entries import Session
from cellmesh.protocol.gossip.queue import GossipQueue
from cellmesh.protocol.gossip.row_selection import RETURN_TIMEOUT_US, RowSelector
from cellmesh.protocol.gossip.row_sketch import add_sketch, merge_sketch
from cellmesh.protocol.values import pack_telemetry
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import FrameOrigin, Sketch
from tests.support.frame_loss import drop_frames
from tests.support.valley import generate_valley, start_valley

OWNERS = (10, 20)
TICK = 100
NOW_US = TICK * TICK_US


def create_row(owner, tick, position_tick=1, telemetry_tick=TICK - 5):
    position = Cell(position_tick << SUBTICK_BITS, (position_tick, 0))
    telemetry = Cell(telemetry_tick << SUBTICK_BITS, pack_telemetry(50, 20))
    return Row(owner, Form.FULL, tick, position, telemetry, (0, 0))


class PathRelay:
    """The rows of a relay on a single path, all of which its readers hold."""

    def __init__(self, stack):
        self.stack = stack
        self.selector = RowSelector(stack.context, stack.grid, stack.state)
        self.selector.is_single_path = True
        for owner in OWNERS:
            stack.state.merge_entry(Session(owner, 1, owner, 0), 0, 0)
            self.receive_row(create_row(owner, TICK - 5))
        for _ in range(10):
            self.send_rows(OWNERS)

    def create_body(self):
        return FrameBody(self.stack.context.network, FrameOrigin(0, 1, NOW_US, True), 120)

    def receive_row(self, row, now_us=NOW_US):
        self.selector.note_rows([row], self.stack.state.merge_rows([row], now_us), 0.01, now_us)

    def list_full_rows(self, owners):
        return [self.stack.state.get_row(owner, Form.FULL, NOW_US) for owner in owners]

    def send_rows(self, owners):
        slot = self.stack.grid.find_slot(SlotKind.TURN, 0)
        self.selector.add_rows(self.create_body(), self.list_full_rows(owners), slot, NOW_US)

    def list_unsent_owners(self):
        return [row.address for row in self.selector.list_unsent_rows(self.list_full_rows(OWNERS))]


def test_turns_of_a_quiet_mesh_carry_sketches(monkeypatch):
    mesh = start_valley(generate_valley(70, 3, duration_s=1200))
    mesh.apply_action("quiet")
    mesh.advance(RETURN_TIMEOUT_US / SECOND_US)
    has_sketch_by_turn = {}

    def record_turn(frame, grid):
        if frame.origin.is_turn:
            has_sketch_by_turn[frame.origin] = Sketch in map(type, frame.items)
        return False

    drop_frames(monkeypatch, record_turn)
    mesh.advance(200)
    assert sum(has_sketch_by_turn.values()) > 0.4 * len(has_sketch_by_turn)


def test_unchanged_rows_do_not_accumulate_the_lag_of_a_change(ridge):
    relay = PathRelay(ridge)
    for tick in range(TICK - 4, TICK):
        relay.receive_row(create_row(10, tick))
    relay.receive_row(create_row(20, TICK, telemetry_tick=TICK - 4))
    assert relay.list_unsent_owners() == [20]


@pytest.mark.parametrize("cause", ["restart", "gone timeout"])
def test_unchanged_rows_are_sent_for_a_returning_reader(ridge, cause):
    relay = PathRelay(ridge)
    if cause == "restart":
        ridge.state.merge_entry(Session(30, 2, 30, 1), NOW_US, NOW_US)
    else:
        for tick in (TICK - GONE_TIMEOUT_US // TICK_US, TICK):
            relay.receive_row(Row(30, Form.HEARTBEAT, tick))
    for tick in (TICK - 1, TICK):
        relay.receive_row(create_row(10, tick))
    assert relay.list_unsent_owners() == [10]
    assert not relay.selector.has_returning_reader(NOW_US + RETURN_TIMEOUT_US)


def test_unsent_telemetry_goes_before_the_repeat_of_a_long_overdue_fix(ridge):
    relay = PathRelay(ridge)
    relay.receive_row(create_row(10, TICK, position_tick=TICK))
    relay.send_rows([10])
    relay.receive_row(create_row(20, TICK, telemetry_tick=TICK - 4))
    rows, _ = relay.selector.list_rows(Form.FULL, 1, NOW_US)
    assert [row[:2] for row in rows] == [(20, Form.FULL)]


@pytest.mark.parametrize("is_sender_newer", [False, True])
def test_row_in_which_a_sketch_differs_is_sent(ridge, ana, is_sender_newer):
    sender, receiver = PathRelay(ana), PathRelay(ridge)
    holder = sender if is_sender_newer else receiver
    holder.receive_row(create_row(20, TICK, telemetry_tick=TICK))
    holder.send_rows([20])
    assert receiver.list_unsent_owners() == []
    add_sketch(body := sender.create_body(), ana.state, 0, random.Random(0))
    result = merge_sketch(ridge.state, body.items[0], body.origin, NOW_US)
    receiver.selector.note_differences(result.recovered_cells, NOW_US)
    assert receiver.list_unsent_owners() == [20]


@pytest.mark.parametrize(("radio_count", "has_parallel_paths"), [(2, True), (7, False)])
def test_relaying_radios_are_no_parallel_paths(radio_count, has_parallel_paths):
    queue = GossipQueue(SECOND_US)
    queue.set_peers({1}, relay_count=8, radio_count=radio_count)
    assert queue.has_parallel_paths() == has_parallel_paths
