"""The liveness sets of a limited node, which hold all its evidence.

Exact ages take 4 bits for each owner. So evidence is rounded down to the gathering time of this
sweep or of the last, which all nodes round alike. Only an owner that missed those keeps its age.
"""

from collections.abc import Iterator
from functools import cached_property

import numpy as np

from cellmesh.protocol.sync.limited.renewals import Renewals, Steps, list_steps
from cellmesh.protocol.sync.limited.sweep import GATHERING_US, SWEEP_PERIOD_US, Stage
from cellmesh.protocol.sync.liveness import Liveness, build_set
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, FrameOrigin, LivenessSet, Phase

MAX_LOSS_STEPS = 1  # Of an owner that missed this sweep's gathering.
EXACT_ALLOWANCE_BITS = 48  # Small meshes keep the exact ages.
MAX_EXACT_ALLOWANCE_BITS = 400  # Rounding takes up to 3 minutes of the margin to the timeout.


def choose_sets(
    body: FrameBody, steps: Steps, allowance_bits: int = EXACT_ALLOWANCE_BITS
) -> list[LivenessSet]:
    def count_bits(sets: list[LivenessSet]) -> int:
        return sum(map(body.count_bits, sets))

    mesh_us, span = body.origin.time_us, range(len(steps))
    start_us = mesh_us - mesh_us % SWEEP_PERIOD_US - GATHERING_US
    step, old_step = (max(0, x // LIVENESS_STEP_US) for x in (start_us, start_us - SWEEP_PERIOD_US))
    sets = [
        build_set(np.where(steps < step, -1, step), step, span),
        build_set(steps, old_step, span),
    ]
    late_steps = np.where((steps > old_step + MAX_LOSS_STEPS) & (steps < step), steps, -1)
    if (late_step := int(late_steps.max())) >= 0:
        sets.append(build_set(late_steps, late_step, span))
    sets = min(sets, [build_set(steps, step, span)], key=count_bits)
    exact = [build_set(steps, mesh_us // LIVENESS_STEP_US, span)]
    return exact if count_bits(exact) <= count_bits(sets) + allowance_bits else sets


class LimitedLiveness(Liveness):
    @cached_property
    def renewals(self) -> Renewals:
        grid, context = self._grid, self._context
        return Renewals(
            grid.lap_us, context.rng, grid.repeaters, context.is_repeater, context.address
        )

    def note_sent_stage(self, stage: Stage) -> None:
        start_us = (stage.number - (stage.phase is Phase.UP)) * SWEEP_PERIOD_US
        start_us -= GATHERING_US
        if self.renewals.is_deep:  # Its ages are exact, and a late child cannot wait for the root.
            start_us = stage.number * SWEEP_PERIOD_US
        self.renewals.swept_step = start_us // LIVENESS_STEP_US

    def build_sets(self, body: FrameBody, has_airtime: bool, now_us: int) -> list[LivenessSet]:
        is_exact = has_airtime or self.renewals.is_deep
        size_bits = MAX_EXACT_ALLOWANCE_BITS if is_exact else EXACT_ALLOWANCE_BITS
        return choose_sets(body, self._compute_steps(now_us), size_bits)

    def add_sets(self, body: FrameBody, sets: list[LivenessSet], now_us: int) -> None:
        if added := [each for each in sets if body.add_item(each)]:
            self.renewals.note_sent_steps(list_steps(added), self._get_step(now_us), now_us)

    def is_renewal_due(self, now_us: int) -> bool:
        return self.renewals.is_due(self._compute_steps(now_us), self._get_step(now_us), now_us)

    def is_renewal_minor(self, now_us: int) -> bool:
        renewals = self.renewals
        return (
            renewals.is_deep
            and self._context.is_repeater
            and renewals.cold_start.is_minor(self._compute_steps(now_us), renewals.peers, now_us)
        )

    def has_news(self, now_us: int) -> bool:
        return self.renewals.has_news(self._compute_steps(now_us), self._get_step(now_us))

    def is_retry_needed(self, relays: list[int], now_us: int) -> bool:
        steps, step = self._compute_steps(now_us), self._get_step(now_us)
        return any(self.renewals.is_retry_needed(each, steps, step) for each in relays)

    def is_window_due(self, now_us: int) -> bool:
        return self.renewals.is_window_due(self._iterate_heard_us(), now_us)

    def note_sets(self, origin: FrameOrigin, sets: list[LivenessSet], now_us: int) -> None:
        """Take the merged sets of a frame. A radio vouches with those of one other owner."""
        self.renewals.senders.add(origin.sender)
        if any(not each.span.start and origin.sender in each.span for each in sets):
            known_steps = list_steps(sets)
            if origin.is_turn:
                self.renewals.note_relay_steps(origin, known_steps)
            self.renewals.note_heard_steps(origin, known_steps, self._compute_steps(now_us), now_us)

    def _iterate_heard_us(self) -> Iterator[int]:
        for member in self._state.directory.list_members():
            if member.address != self._context.address:
                yield self._state.presence.heard_us[member.address]

    def _get_step(self, now_us: int) -> int:
        return (now_us + self._clock.offset_us) // LIVENESS_STEP_US
