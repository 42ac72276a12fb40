"""Frames that pass the tag check, against copies of running nodes in each access mode."""

import random
from functools import cache

import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.wire.bits import MalformedFrameError
from cellmesh.protocol.wire.envelope import OVERHEAD_SIZE_BYTES
from cellmesh.protocol.wire.frame_codec import decode_body
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, Role
from tests.support.detached_node import DetachedNode
from tests.support.valley import (
    Sender,
    decrypt_frame,
    find_root,
    generate_valley,
    get_author,
    get_node_state,
    list_nodes,
    start_valley,
)
from tests.support.wire_generator import WireGenerator

MAX_BODY_SIZE_BYTES = MAX_FRAME_SIZE_BYTES - OVERHEAD_SIZE_BYTES
FRAMES_PER_CASE = 25
# (radio count, repeater count, settling time in seconds, access option)
MESHES = {
    "rounds": (42, 6, 300, "rounds"),
    "contention": (18, 3, 200, "contention"),
    "shared-slots": (122, 6, 400, "rounds"),
}


class Target:
    """A node of a settled mesh, and the real bodies that were sent just after it was copied."""

    def __init__(self, node, other_addresses, real_bodies):
        self.node = node
        self._real_bodies = real_bodies
        state = get_node_state(node.node)
        records = [state.replica.records[address] for address in other_addresses]
        self._senders = [
            Sender(node.network, each.row.address, each.row.session_id, each.row.epoch)
            for each in records
            if each is not None
        ]
        self._sessions = [sender[1:3] for sender in self._senders]
        self._sessions += [(state.context.address, state.owner.row.session_id)] * 2
        self._root, self._tick = state.router.root, state.owner.row.tick

    def draw_frame(self, rng, counter, is_generated):
        """Return (sender, body)."""
        sender = rng.choice(self._senders)
        if is_generated:
            generator = WireGenerator(rng, sender.network, self._sessions, self._root, self._tick)
            role, body = rng.choice((*Role, Role.BROADCAST)), None
            while body is None or len(body) > MAX_BODY_SIZE_BYTES:
                content = generator.draw_content(role, sender[1:3])
                body = sender.encode_body(counter, generator.draw_header(role), content)
        elif rng.random() < 0.3:
            body = rng.randbytes(rng.randint(0, rng.choice((4, 12, MAX_BODY_SIZE_BYTES))))
        else:
            body = bytearray(rng.choice(self._real_bodies))
            for _ in range(rng.randint(1, 3)):
                body[rng.randrange(len(body))] ^= 1 << rng.randrange(8)
            body = bytes(body[: rng.choice((len(body), len(body), rng.randrange(len(body))))])
        return sender, body


@cache
def create_targets(mesh_name):
    radio_count, repeater_count, settling_time_s, access = MESHES[mesh_name]
    mesh = start_valley(
        generate_valley(radio_count, repeater_count), settling_time_s=settling_time_s, access=access
    )
    root = find_root(mesh)
    repeaters = [index for index in list_nodes(mesh, is_repeater=True) if index != root]
    radios = list_nodes(mesh, is_repeater=False)
    indexes = [root, repeaters[0], radios[0]]
    assert (get_node_state(mesh.get_node(root)).schedule is not None) == (access == "rounds")
    others, real_bodies = [*indexes, repeaters[1], radios[1]], []
    targets = [
        Target(DetachedNode(mesh, index), [each for each in others if each != index], real_bodies)
        for index in indexes
    ]
    frames = mesh.capture_frames()
    mesh.send_message(radios[2], "#all", "smoke on the east ridge")
    mesh.apply_action("crash", [radios[3]])
    mesh.apply_action("start", [radios[3]])
    mesh.advance(60)
    network = mesh.provisionings[0].network
    real_bodies += [decrypt_frame(network, frame.payload)[-1] for frame in frames]
    return targets


def get_counter(node, frame_index):
    """The counter is above that of every real frame, and grows with the node's clock."""
    return 100 + frame_index + node.now_us // SECOND_US


def is_malformed(sender, counter, body):
    try:
        decode_body(sender.network, get_author(sender.address, sender.session_id, counter), body)
    except MalformedFrameError:
        return True
    return False


def run_case(target, seed):
    """Return how many frames the node accepted."""
    rng, node = random.Random(seed), target.node.clone()
    accepted_count = 0
    for index in range(FRAMES_PER_CASE):
        counter = get_counter(node, index)
        sender, body = target.draw_frame(rng, counter, is_generated=seed % 3 > 0)
        accepted_count += node.receive_frame(
            sender.seal_body(counter, body), rng.randint(-140, -20)
        )
        node.advance(rng.choice((0.25, 0.25, 1, 6)))
    for _ in range(2):
        node.use_client_interface()
        node.advance(1000 if seed % 10 == 0 else 70)
        node.reboot(seed)
    return accepted_count


MESH_NAMES = ["rounds", "contention", pytest.param("shared-slots", marks=pytest.mark.slow)]


def check_malformed_frames(target):
    rng, node = random.Random(1), target.node.clone()
    counter = get_counter(node, 0)
    frames = [target.draw_frame(rng, counter, is_generated=False) for _ in range(1000)]
    payloads = [
        sender.seal_body(counter, body)
        for sender, body in frames
        if is_malformed(sender, counter, body)
    ]
    assert len(payloads) > 300
    node.assert_ignored(payloads)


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
