"""No authenticated body makes a node raise, or prevents it from sending."""

import random

import pytest

from tests.support.detached_node import MAX_FRAME_SIZE_BYTES, DetachedNode
from tests.support.item_generator import ITEM_TYPES, ItemGenerator, encode_items
from tests.support.protocol_stack import ProtocolStack

FRAME_COUNT = 25
SEND_TIMEOUT_S = 120


def draw_payload(rng, target, sender):
    """Return a frame with well-formed items, with such items altered, or with random bytes."""
    slot = target.wait_for_slot(rng.randrange(12))
    origin = sender.framer.create_frame(slot).body.origin
    sessions = [
        (owner, link[0]) for owner, ring in target.state.store.rings.items() for link in ring
    ]
    generator = ItemGenerator(rng, origin, sessions)
    items = [generator.draw_item(rng.choice(ITEM_TYPES)) for _ in range(rng.randint(1, 3))]
    data = bytearray(encode_items(target.network, origin, items))
    if rng.random() < 0.2:
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    elif rng.random() < 0.1:
        data = rng.randbytes(rng.randrange(40))
    return sender.seal_data(slot, bytes(data))[:MAX_FRAME_SIZE_BYTES]


def assert_able_to_send(target, observer_provisioning):
    """A new node decodes a frame of the target, and a pending message is on the air."""
    target.use_client_interface()
    target.transmissions.clear()
    target.advance(SEND_TIMEOUT_S)
    observer = ProtocolStack(observer_provisioning)
    for mesh_us, transmission in target.transmissions:
        assert (
            observer.framer.open_payload(mesh_us + 1 - observer.mesh_us, transmission.payload)
            is not None
        )
    senders = {each.sender for _, sent in target.transmissions for each in sent.message_ids}
    assert target.provisioning.member.address in senders


@pytest.mark.parametrize("seed_count", [60, pytest.param(1500, marks=pytest.mark.slow)])
@pytest.mark.parametrize("name", ["ridge", "ana"])
def test_node_still_sends_after_random_authenticated_bodies(start_mesh, name, seed_count):
    mesh = start_mesh()
    mesh.send_message(name, "ben", "before")
    mesh.advance(30)
    original, provisioning = DetachedNode(mesh, name), mesh.get_host("cho").provisioning
    accepted_count = 0
    for seed in range(seed_count):
        rng, target = random.Random(seed), original.clone()
        sender = ProtocolStack(provisioning)
        try:
            for _ in range(FRAME_COUNT):
                payload = draw_payload(rng, target, sender)
                accepted_count += target.receive_frame(payload, rng.randint(-131, -40))
            assert_able_to_send(target, provisioning)
            target.reboot(seed)
            assert_able_to_send(target, provisioning)
        except Exception as error:
            error.add_note(f"{seed=}")
            raise
    assert 0.5 < accepted_count / (FRAME_COUNT * seed_count) < 1
