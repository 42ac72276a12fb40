"""Forged, altered, truncated and replayed frames, given to one simulated node at a time."""

import random

from cellmesh.node.host import NodeUnavailableError
from cellmesh.soak.context import FaultContext, Script, draw_log_uniform
from cellmesh.soak.findings import Finding

MAX_PAYLOAD_SIZE_BYTES = 255


def corrupt_payload(rng: random.Random, payload: bytes, other_payload: bytes) -> bytes:
    index = rng.choice((0, rng.randrange(len(payload))))  # The first byte decides the parsing.
    flipped = bytes([payload[index] ^ 1 << rng.randrange(8)])
    candidates = (
        rng.randbytes(rng.randint(1, MAX_PAYLOAD_SIZE_BYTES)),
        payload[:index] + rng.randbytes(len(payload) - index),
        payload[:index] + flipped + payload[index + 1 :],
        payload[: max(1, index)],
        payload + rng.randbytes(rng.randint(1, 8)),
        payload[:index] + other_payload[index:],
    )
    return rng.choice(candidates)[:MAX_PAYLOAD_SIZE_BYTES]


def inject_corrupt_frames(context: FaultContext, rng: random.Random) -> Script:
    """Require that each frame leaves the receiver's copies and ages unchanged."""
    simulation = context.simulation
    for _ in range(rng.randint(5, 40)):
        yield draw_log_uniform(rng, 0.01, 20)
        receiver = context.draw_node(rng)
        if not context.frames or not context.is_running(receiver):
            continue
        payloads = [frame.payload for frame in rng.choices(context.frames[-20:], k=2)]
        payload = corrupt_payload(rng, *payloads)
        if payload in payloads:
            continue
        try:
            owners = simulation.list_owners(receiver)
        except NodeUnavailableError:  # A disk fault stopped the node during its running sync.
            continue
        context.inject_frame(receiver, payload, f"corrupt frame {payload.hex()}")
        if simulation.list_owners(receiver) != owners:
            context.findings.append(Finding("corrupt_frame_effect", context.trace[-1]))


def replay_frames(context: FaultContext, rng: random.Random) -> Script:
    """Replay to a node frames that it received since its boot, or earlier ones of their senders.

    One script in four replays any frame to any node, which a node cannot always detect.
    """
    is_unrestricted = rng.random() < 0.25
    for _ in range(rng.randint(5, 40)):
        yield draw_log_uniform(rng, 0.01, 60)
        receiver = context.draw_node(rng)
        boot_us = context.simulation.get_host(receiver).clock.boot_us
        received = [
            frame
            for frame in context.frames[-1000:]
            if frame.start_us > boot_us and receiver in frame.receivers
        ]
        if is_unrestricted:
            received = context.frames
        if not received or not context.is_running(receiver):
            continue
        frame = latest = rng.choice(received)
        if rng.random() < 0.5:
            frame = rng.choice(
                [
                    earlier
                    for earlier in context.frames
                    if earlier.sender == latest.sender and earlier.frame_id <= latest.frame_id
                ]
            )
        description = f"replay of frame_id={frame.frame_id} from sender={frame.sender}"
        context.inject_frame(receiver, frame.payload, description)
