"""Frames that pass the tag check, against copies of running nodes in each access mode."""

import random
from functools import cache

import pytest

from cellmesh.protocol.cells.rows import (
    MAX_COORDINATE,
    POSITION,
    TICK_US,
    Cell,
    CellChange,
    RowDelta,
    apply_delta,
    create_row,
    strip_row,
)
from cellmesh.protocol.wire.bits import MalformedFrameError
from cellmesh.protocol.wire.crypto import TAG_SIZE_BYTES
from cellmesh.protocol.wire.envelope import (
    COUNTER_UNIT_US,
    LATE_REPORT_TICK_LEAD,
    LONG_HEADER_SIZE_BYTES,
)
from cellmesh.protocol.wire.frame_codec import decode_body
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, FrameType
from tests.support.detached_node import DetachedNode
from tests.support.valley import (
    Sender,
    find_sequencer,
    generate_valley,
    get_node_state,
    list_nodes,
    start_valley,
)
from tests.support.wire_generator import WireGenerator

MAX_BODY_SIZE_BYTES = MAX_FRAME_SIZE_BYTES - LONG_HEADER_SIZE_BYTES - 1 - TAG_SIZE_BYTES
FRAMES_PER_CASE = 25
# (radio count, repeater count, settling time in seconds, access option)
MESHES = {
    "rounds": (42, 6, 300, "rounds"),
    "contention": (18, 3, 200, "contention"),
    "phases": (122, 6, 400, "contention"),
}


class Target:
    """A node of a settled mesh, with the real bodies that it received just after it was copied."""

    def __init__(self, node, other_addresses):
        self.node = node
        self.real_bodies = []
        state = get_node_state(node.node)
        rows = [state.replica.get_row(address) for address in other_addresses]
        self._senders = [
            Sender(node.network.key, row.address, row.session_id, row.epoch) for row in rows if row
        ]
        self._sessions = [sender[1:3] for sender in self._senders]
        self._sessions += [(state.context.address, state.owner.row.session_id)] * 2
        self._block_id = state.follower.log.newest_header.id

    def seal_frame(self, node, sender, frame_type, body):
        """The counter is above that of every real frame, and grows with the node's clock."""
        state, counter, base = (
            get_node_state(node.node),
            1000 + node.now_us // COUNTER_UNIT_US,
            None,
        )
        if frame_type == FrameType.REPORT:
            base = state.follower.get_logged_row(sender.address)
        elif frame_type == FrameType.LATE_REPORT:
            tick = counter * COUNTER_UNIT_US // TICK_US - LATE_REPORT_TICK_LEAD
            base = strip_row(node.network, state.replica.get_row(sender.address), tick)
        return sender.seal_frame(frame_type, counter, body, base)

    def draw_frame(self, rng, is_generated):
        """Return (sender, frame type, body)."""
        sender, frame_type = rng.choice(self._senders), rng.choice(list(FrameType))
        if is_generated:
            frame_type = rng.choice((frame_type, FrameType.BLOCK, FrameType.OFFER))
            generator = WireGenerator(rng, self.node.network, self._sessions, [self._block_id] * 5)
            body = generator.draw_body(frame_type, sender.address, sender.session_id)[1].to_bytes()
        elif rng.random() < 0.3:
            body = rng.randbytes(rng.randint(0, rng.choice((4, 12, MAX_BODY_SIZE_BYTES))))
        else:
            frame_type, real_body = rng.choice(self.real_bodies)
            body = bytearray(real_body)
            for _ in range(rng.randint(1, 3)):
                body[rng.randrange(len(body))] ^= 1 << rng.randrange(8)
            body = bytes(body[: rng.choice((len(body), len(body), rng.randrange(len(body))))])
        return sender, frame_type, body[:MAX_BODY_SIZE_BYTES]


@cache
def create_targets(mesh_name):
    radio_count, repeater_count, settling_time_s, access = MESHES[mesh_name]
    mesh = start_valley(
        generate_valley(radio_count, repeater_count), settling_time_s=settling_time_s, access=access
    )
    sequencer = find_sequencer(mesh)
    repeaters = [index for index in list_nodes(mesh, is_repeater=True) if index != sequencer]
    radios = list_nodes(mesh, is_repeater=False)
    indexes = [sequencer, repeaters[0], radios[0]]
    pace = get_node_state(mesh.get_node(sequencer)).pace
    assert (pace.is_polled, pace.is_phased) == (mesh_name == "rounds", mesh_name == "phases")
    others = [*indexes, repeaters[1], radios[1]]
    targets = [
        Target(DetachedNode(mesh, index), [other for other in others if other != index])
        for index in indexes
    ]
    frames = mesh.capture_frames()
    mesh.send_message(radios[2], "#all", "smoke on the east ridge")
    mesh.apply_action("crash", [radios[3]])
    mesh.apply_action("start", [radios[3]])
    mesh.advance(60)
    for target in targets:
        envelope = get_node_state(target.node.clone().node).envelope
        for frame in frames:
            if opened := envelope.open_frame(target.node.now_us + 60_000_000, frame.payload):
                target.real_bodies.append((opened.frame_type, opened.body))
    return targets


def is_malformed(network, sender, frame_type, body):
    try:
        decode_body(network, frame_type, sender.address, sender.session_id, body)
    except MalformedFrameError:
        return True
    return False


def run_case(target, seed):
    """Return how many frames the node accepted."""
    rng, node = random.Random(seed), target.node.clone()
    accepted_count = 0
    for _ in range(FRAMES_PER_CASE):
        sender, frame_type, body = target.draw_frame(rng, is_generated=seed % 3 > 0)
        payload = target.seal_frame(node, sender, frame_type, body)
        accepted_count += node.receive_frame(payload, rng.randint(-140, -20))
        node.advance(rng.choice((0.25, 0.25, 1, 6)))
    for _ in range(2):
        node.use_client_interface()
        node.advance(1000 if seed % 10 == 0 else 70)
        node.reboot(seed)
    return accepted_count


MESH_NAMES = ["rounds", "contention", pytest.param("phases", marks=pytest.mark.slow)]


def check_malformed_frames(target):
    rng, node = random.Random(1), target.node.clone()
    frames = [target.draw_frame(rng, is_generated=False) for _ in range(1000)]
    malformed = [frame for frame in frames if is_malformed(node.network, *frame)]
    assert {frame_type for _, frame_type, _ in malformed} == set(FrameType)
    node.assert_ignored([target.seal_frame(node, *frame) for frame in malformed])


@pytest.mark.parametrize("mesh_name", MESH_NAMES)
def test_malformed_frames_change_nothing_and_no_frame_crashes_a_node(mesh_name):
    for target in create_targets(mesh_name):
        check_malformed_frames(target)
        accepted_count = sum(run_case(target, seed) for seed in range(15))
        assert accepted_count > 15 * FRAMES_PER_CASE // 2


@pytest.mark.slow
@pytest.mark.parametrize("mesh_name", MESHES)
def test_no_frame_crashes_a_node_in_many_cases(mesh_name):
    for target in create_targets(mesh_name):
        assert sum(run_case(target, seed) for seed in range(15, 400)) > 0


def test_delta_that_leaves_the_coordinate_range_has_no_row(network):
    base = create_row(network, 0, 1, 1, 0, (None, Cell(0, (MAX_COORDINATE, 0)), None, None))
    delta = RowDelta(0, 1, (CellChange(POSITION, 0, 0, (1, 0)),), is_compact=True)
    assert apply_delta(network, base, delta) is None
