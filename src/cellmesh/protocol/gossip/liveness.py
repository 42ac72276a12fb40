"""Liveness sets, which renew the evidence of hundreds of owners in a few bytes.

A set dates most owners of an address range to one tick, and lists the older ones with their ages.
Ticks are rounded alike on all relays, so evidence loses nothing more from relay to relay.
"""

import numpy as np

from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US, Replica
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, LivenessSet

LIVENESS_SIZE_BITS = 100
# An older set is shorter, as it has fewer exceptions. After this many steps, evidence still has
# half of the timeout left in which to reach every reader.
MAX_AGE_STEPS = 10
SAFE_AGE_STEPS = 4  # Newer sets are sent less often: the rows have brought nearly all evidence.
EXCEPTION_SIZE_BITS = 5  # Beside the logarithm of the distance to the previous one.
HEADER_SIZE_BITS = 28


class Liveness:
    def __init__(self, context: NodeContext, clock: MeshClock, replica: Replica) -> None:
        self._context = context
        self._clock = clock
        self._replica = replica
        self._merged_masks: dict[int, int] = {}  # By step: the owners that sets have dated to it.

    def merge_set(self, item: LivenessSet, now_us: int) -> None:
        masks = self._merged_masks
        if item.step not in masks and len(masks) > MAX_AGE_STEPS:
            del masks[min(masks)]
        new_mask = item.mask & ~masks.get(item.step, 0)
        masks[item.step] = masks.get(item.step, 0) | new_mask
        evidence_us = item.step * LIVENESS_STEP_US - self._clock.offset_us
        if new_mask:
            bits = np.frombuffer(
                new_mask.to_bytes(new_mask.bit_length() // 8 + 1, "little"), np.uint8
            )
            addresses = np.flatnonzero(np.unpackbits(bits, bitorder="little")).tolist()
            self._replica.note_evidence(addresses, evidence_us, now_us)
        heard_us = self._replica.heard_us
        for address, lag in item.exceptions:
            if lag and heard_us[address] < (time_us := evidence_us - lag * LIVENESS_STEP_US):
                self._replica.note_evidence((address,), time_us, now_us)

    def add_set(self, body: FrameBody, now_us: int) -> None:
        """Add the newest set that covers all owners, or else the oldest for as many as fit."""
        heard_us = np.array(self._replica.heard_us)
        heard_us[self._context.address] = now_us
        is_live = heard_us > now_us - GONE_TIMEOUT_US
        end = int(np.flatnonzero(is_live)[-1]) + 1
        steps = np.where(is_live, (heard_us + self._clock.offset_us) // LIVENESS_STEP_US, -1)[:end]
        frame_step = body.origin.time_us // LIVENESS_STEP_US
        if frame_step < MAX_AGE_STEPS:
            return
        for step in range(frame_step - 1, frame_step - MAX_AGE_STEPS - 1, -1):
            older = np.flatnonzero(steps < step)
            sizes_bits = EXCEPTION_SIZE_BITS + np.log2(np.diff(older, prepend=-1))
            # The owners of a run that has no evidence share one exception.
            sizes_bits[1:] *= (
                (np.diff(older) > 1) | (steps[older[1:]] >= 0) | (steps[older[:-1]] >= 0)
            )
            if sizes_bits.sum() <= LIVENESS_SIZE_BITS - HEADER_SIZE_BITS:
                break
        if self._context.rng.random() > ((frame_step - step) / SAFE_AGE_STEPS) ** 2:
            return
        part_count = min(
            int(sizes_bits.sum() // (LIVENESS_SIZE_BITS - HEADER_SIZE_BITS)) + 1, MAX_PART_COUNT
        )
        while part_count <= end:
            part = self._context.rng.randrange(part_count)
            span = range(end * part // part_count, end * (part + 1) // part_count)
            exceptions = tuple(
                (address, step - int(steps[address]) if steps[address] >= 0 else 0)
                for address in older.tolist()
                if address in span
            )
            if body.add_item(LivenessSet(step, span, exceptions), None, body.free_bits // 2):
                return
            part_count *= 2


MAX_PART_COUNT = 16
