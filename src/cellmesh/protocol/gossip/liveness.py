"""Liveness sets, which renew the evidence of hundreds of owners in a few bytes."""

import bisect
import random

from cellmesh.protocol.cells.rows import TICK_US
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LivenessSet

LIVENESS_AGE_TICKS = 12
LIVENESS_STEP_TICKS = 2
LIVENESS_SIZE_BITS = 90
MIN_LIVENESS_SHARE = 0.1  # Of the addresses, however many bits that takes.


def add_liveness_set(
    body: FrameBody, heard_us: list[int], clock_offset_us: int, rng: random.Random
) -> None:
    """List the owners heard since a tick that all relays round alike, so that the sets merge."""
    tick = body.origin.time_us // TICK_US - LIVENESS_AGE_TICKS
    if (tick := tick - tick % LIVENESS_STEP_TICKS) < 0:
        return
    since_us, sender = tick * TICK_US - clock_offset_us, body.origin.sender
    addresses = [
        key for key, time_us in enumerate(heard_us) if time_us >= since_us or key == sender
    ]
    end = addresses[-1] + 1
    anchor = rng.randrange(end)

    def build_set(count: int) -> LivenessSet:
        first = min(anchor - anchor % count, end - count)
        span = slice(*(bisect.bisect_left(addresses, each) for each in (first, first + count)))
        return LivenessSet(tick, first, count, tuple(addresses[span]))

    count = bisect.bisect(
        range(1, end + 1), LIVENESS_SIZE_BITS, key=lambda count: body.count_bits(build_set(count))
    )
    body.add_item(build_set(max(1, count, round(end * MIN_LIVENESS_SHARE))))
