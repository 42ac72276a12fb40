"""Liveness sets, which renew the evidence of hundreds of owners in a few bytes.

A set dates most owners of an address range to one step, and lists the older ones with their ages.
A set without ages omits them, so it can be newer.
Steps are rounded alike on all relays, so evidence loses nothing more from relay to relay.
"""

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.access.slots import get_slot_grid
from cellmesh.protocol.context import PORTABLE_DECIMALS, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.sync.expiry_risks import (
    HEARTBEAT_GAIN,
    PARALLEL_PATHS,
    SINGLE_PATH,
    ExpiryRisks,
)
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, LivenessSet

LIVENESS_SIZE_BITS = 100
# An older set is shorter, because it has fewer exceptions. One of this age still has a third of the
# timeout in which to reach every reader.
MAX_AGE_STEPS = 10
SAFE_AGE_STEPS = 4  # Newer sets are sent less often: the rows have brought nearly all evidence.
# A set of this age may take one bit for each owner. With older evidence, a reader that leaves the
# range would report owners as gone after half of the timeout.
URGENT_AGE_STEPS = 6
MIN_GAIN_PER_BIT = 0.1  # The expiry risk that a set without ages must remove.
PARALLEL_GAIN_PER_BIT = 0.2  # The same among many relays, where each bit displaces a part of a fix.
EXCEPTION_SIZE_BITS = 5  # Beside the logarithm of the distance to the previous one.
LAG_SIZE_BITS = 3  # Of those. A set in which no exception has a lag omits them.
HEADER_SIZE_BITS = 28
MAX_PART_COUNT = 16  # Then a reader hears of each owner about once in a step, whatever it costs.


def _estimate_size_bits(steps: NDArray[np.int64], step: int) -> float:
    """Return the size of the exceptions of a set. In `steps`, -1 means no evidence."""
    older = np.flatnonzero(steps < step)
    sizes_bits = EXCEPTION_SIZE_BITS + np.log2(np.diff(older, prepend=-1)).round(PORTABLE_DECIMALS)
    bitmap_bits = min(len(steps), sizes_bits.sum() - LAG_SIZE_BITS * len(older))
    # The owners of a run that has no evidence share one exception.
    sizes_bits[1:] *= (np.diff(older) > 1) | (steps[older[1:]] >= 0) | (steps[older[:-1]] >= 0)
    has_lags = (steps[older] >= 0).any()
    return float(sizes_bits.sum() if has_lags else min(sizes_bits.sum(), bitmap_bits))


def _choose_step(
    steps: NDArray[np.int64], frame_step: int, limits_bits: tuple[float, int]
) -> tuple[int, float]:
    """Return the newest step whose set fits, or else the oldest, and the size of its exceptions."""
    for age in range(1, MAX_AGE_STEPS + 1):
        size_bits = _estimate_size_bits(steps, frame_step - age)
        limit_bits = np.interp(age, (SAFE_AGE_STEPS, URGENT_AGE_STEPS), limits_bits)
        if size_bits <= limit_bits - HEADER_SIZE_BITS:
            break
    return frame_step - age, size_bits


def _get_span(end: int, part: int, part_count: int) -> range:
    return range(end * part // part_count, end * (part + 1) // part_count)


def build_set(steps: NDArray[np.int64], step: int, span: range) -> LivenessSet:
    exceptions = tuple(
        (address, step - int(steps[address]) if steps[address] >= 0 else 0)
        for address in np.flatnonzero(steps < step).tolist()
        if address in span
    )
    return LivenessSet(step, span, exceptions)


def build_own_set(body: FrameBody) -> LivenessSet:
    """Return the set of only the sender of `body`, which requests the evidence of all owners."""
    sender, step = body.origin.sender, body.origin.time_us // LIVENESS_STEP_US
    return LivenessSet(step, range(sender, sender + 1), ())


class Liveness:
    def __init__(self, context: NodeContext, state: NodeState) -> None:
        self._context = context
        self._clock = state.clock
        self._state = state
        self._grid = get_slot_grid(context.network)
        self.has_many_repeaters = False  # In range of this node.
        self.has_parallel_paths = False
        self.risks = ExpiryRisks()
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
            self._state.note_alive(addresses, evidence_us, now_us)
        heard_us = self._state.presence.heard_us
        for address, lag in item.exceptions:
            if lag and heard_us[address] < (time_us := evidence_us - lag * LIVENESS_STEP_US):
                self._state.note_alive((address,), time_us, now_us)

    def add_set(self, body: FrameBody, now_us: int, message_bits: int = 0) -> None:
        """Add a set without ages if readers need one, or else the newest with ages that fits.

        In half of the turns, a long set leaves `message_bits` free.
        """
        rng, frame_step = self._context.rng, body.origin.time_us // LIVENESS_STEP_US
        steps = self._compute_steps(now_us)
        end, reserved_bits = len(steps), body.free_bits // 2
        max_size_bits = min(end, body.free_bits // 2)
        if max_size_bits > body.free_bits - message_bits and rng.random() < 0.5:
            max_size_bits = body.free_bits - message_bits
            if max_size_bits >= LIVENESS_SIZE_BITS:
                reserved_bits = message_bits  # The set may be longer than its estimate.
        max_size_bits = max(max_size_bits, LIVENESS_SIZE_BITS)
        is_starting = now_us < MAX_AGE_STEPS * LIVENESS_STEP_US  # Its evidence is incomplete.
        if self._add_partial_set(body, steps, max_size_bits) or is_starting:
            return
        if self.has_many_repeaters:  # Evidence crosses few hops, so it needs no ages.
            return
        limits_bits = LIVENESS_SIZE_BITS, max_size_bits
        step, size_bits = _choose_step(steps, frame_step, limits_bits)
        if rng.random() > min((frame_step - step) / SAFE_AGE_STEPS, 1) ** 2:
            return
        part_count = min(int(size_bits // (max_size_bits - HEADER_SIZE_BITS)) + 1, MAX_PART_COUNT)
        while part_count <= end:
            span = _get_span(end, rng.randrange(part_count), part_count)
            if self._add_to_turn(body, build_set(steps, step, span), reserved_bits):
                return
            part_count *= 2

    def add_window_set(self, body: FrameBody, now_us: int) -> None:
        """Add the newest set of all owners that fits into the free bits of `body`, if any."""
        steps, frame_step = self._compute_steps(now_us), body.origin.time_us // LIVENESS_STEP_US
        step, _ = _choose_step(steps, frame_step, (body.free_bits, body.free_bits))
        for each in range(step, frame_step - MAX_AGE_STEPS - 1, -1):  # The size was an estimate.
            if body.add_item(build_set(steps, each, range(len(steps)))):
                return

    def compute_gains(self, now_us: int) -> NDArray[np.float64]:
        """Return, by address, the expiry risk that this node's evidence would remove."""
        frame_step = (now_us + self._clock.offset_us) // LIVENESS_STEP_US
        steps = self._compute_steps(now_us)
        if now_us > GONE_TIMEOUT_US:  # Until then, this node may just not have heard of them.
            self.risks.note_unheard_owners(np.flatnonzero(steps < 0))
        return self.risks.compute_gains(PARALLEL_PATHS, steps, frame_step)

    def _add_partial_set(
        self, body: FrameBody, steps: NDArray[np.int64], max_size_bits: int
    ) -> bool:
        """Add the set without ages that removes the most risk for each bit; return whether any."""
        frame_step = body.origin.time_us // LIVENESS_STEP_US
        audience, best_gain, max_gain, best_choice = SINGLE_PATH, MIN_GAIN_PER_BIT, np.inf, None
        if self.has_parallel_paths:  # A few owners at a high risk do not pay for a whole set.
            audience, best_gain, max_gain = PARALLEL_PATHS, PARALLEL_GAIN_PER_BIT, HEARTBEAT_GAIN
        for step in range(max(0, frame_step - MAX_AGE_STEPS + 1), frame_step):
            set_steps = np.where(steps < step, -1, step)
            gains = self.risks.compute_gains(audience, set_steps, frame_step).clip(max=max_gain)
            if gains.sum() <= best_gain * HEADER_SIZE_BITS:
                continue
            size_bits = _estimate_size_bits(set_steps, step)
            part_count = int(size_bits // (max_size_bits - HEADER_SIZE_BITS)) + 1
            for part in range(part_count):
                span = _get_span(len(steps), part, part_count)
                part_bits = size_bits / part_count + HEADER_SIZE_BITS
                if (gain := gains[span.start : span.stop].sum() / part_bits) > best_gain:
                    best_gain, best_choice = gain, (set_steps, step, span)
        if best_choice is None:
            return False
        set_steps, step, span = best_choice
        reserved_bits = max(0, body.free_bits - max_size_bits)
        while span and not self._add_to_turn(body, build_set(set_steps, step, span), reserved_bits):
            span = span[: len(span) * 7 // 8]  # The size was only an estimate.
        return bool(span)

    def _add_to_turn(self, body: FrameBody, item: LivenessSet, reserved_bits: int) -> bool:
        if is_added := body.add_item(item, None, reserved_bits):
            self.risks.note_sent_items([item], body.origin.time_us)
        return is_added

    def _compute_steps(self, now_us: int) -> NDArray[np.int64]:
        """Return the step of each owner's evidence, or -1, up to the last owner that has any."""
        heard_us = np.array(self._state.presence.heard_us)
        heard_us[self._context.address] = now_us
        is_live = heard_us > now_us - GONE_TIMEOUT_US
        end = int(np.flatnonzero(is_live)[-1]) + 1
        if self.has_many_repeaters:  # An unheard owner must see that it is omitted.
            end = max(end, self._grid.owner_count)
        return np.where(is_live, (heard_us + self._clock.offset_us) // LIVENESS_STEP_US, -1)[:end]
