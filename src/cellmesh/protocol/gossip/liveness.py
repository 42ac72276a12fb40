"""Liveness sets, which renew the evidence of hundreds of owners in a few bytes.

A set lists the owners heard since a tick that all relays round alike, so the sets merge from relay
to relay. Sets are bit masks by address.
"""

import bisect

from cellmesh.protocol.cells.replica import Replica
from cellmesh.protocol.cells.rows import TICK_US
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LivenessSet

LIVENESS_AGE_TICKS = 11
LIVENESS_STEP_TICKS = 2
LIVENESS_SIZE_BITS = 250
LIVENESS_EXPOSURE_LIMIT = 3


class Liveness:
    def __init__(self, context: NodeContext, clock: MeshClock, replica: Replica) -> None:
        self._context = context
        self._clock = clock
        self._replica = replica
        self._tick = -1
        self._listed_mask = 0  # The owners in the sets of `_tick` that were sent or heard.
        self._exposure = 0.0  # Of those sets, each weighted by the share of owners that it covers.

    def merge_set(self, item: LivenessSet, exposure: float, now_us: int) -> None:
        self._advance_tick(item.tick)
        new_mask = item.mask
        if item.tick == self._tick:
            new_mask &= ~self._listed_mask
            self._listed_mask |= item.mask
            share = item.mask.bit_count() / max(1, self._replica.alive_count)
            self._exposure += exposure * min(1, share)
        addresses = []
        while new_mask:
            addresses.append(new_mask.bit_length() - 1)
            new_mask ^= 1 << addresses[-1]
        self._replica.note_evidence(addresses, item.tick * TICK_US - self._clock.offset_us, now_us)

    def add_set(self, body: FrameBody, now_us: int) -> list[int]:
        """Add a set if one is due. Otherwise return the live owners that the sets have missed."""
        tick = body.origin.time_us // TICK_US - LIVENESS_AGE_TICKS
        if (tick := tick - tick % LIVENESS_STEP_TICKS) < 0:
            return []
        self._advance_tick(tick)
        since_us = tick * TICK_US - self._clock.offset_us
        addresses = [
            address
            for address, heard_us in enumerate(self._replica.heard_us)
            if heard_us >= since_us or address == self._context.address
        ]
        if self._exposure >= LIVENESS_EXPOSURE_LIMIT:
            return [address for address in addresses if not self._listed_mask >> address & 1]
        mask, end = sum(1 << address for address in addresses), addresses[-1] + 1
        anchor = self._context.rng.randrange(end)

        def build_set(count: int) -> LivenessSet:
            first = min(anchor - anchor % count, end - count)
            return LivenessSet(tick, first, count, mask & (1 << count) - 1 << first)

        counts = range(1, end + 1)
        count = bisect.bisect(
            counts, LIVENESS_SIZE_BITS, key=lambda n: body.count_bits(build_set(n))
        )
        if body.add_item(item := build_set(max(1, count))):
            self.merge_set(item, 1, now_us)
        return []

    def _advance_tick(self, tick: int) -> None:
        if tick > self._tick:
            self._tick, self._listed_mask, self._exposure = tick, 0, 0
