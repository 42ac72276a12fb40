"""When a limited node sends its evidence outside the sweep, which a loss or a new tree may break.

A relay does so once the evidence that it last sent of some owner is old, and it holds far newer.
The next relay then has the same gain, so a renewal crosses each hop as one frame. A lost frame
would end it there, so a peer's own sets serve as its acknowledgement.

A weak link may lose all of those frames. So any node answers sets with stale evidence, and a radio
that misses the turns sends its own as a request. See journal/limited-airtime.md.

A repeater that the last sweep has missed is renewed at once, so that the next sweep may fail too.
In a deep mesh, a renewal takes minutes, and starts earlier.
"""

import random
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.sync.limited.cold_start import ColdStart
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, FrameOrigin, LivenessSet

SWEEP_HOP_COUNT = 16  # A sweep of so many hops replaces evidence before it has the next age.
TIMEOUT_STEPS = GONE_TIMEOUT_US // LIVENESS_STEP_US
RENEWAL_AGE_STEPS = 11
DEEP_RENEWAL_AGE_STEPS = 10
HOPS_PER_STEP = 3  # Of a renewal over weak links.
RENEWAL_GAIN_STEPS = 4
SWEEP_GAIN_STEPS = 3  # Less than a period.
SWEEP_RETRY_AGE_STEPS = 6  # Such evidence would call for a renewal before the next sweep.
MAX_RETRY_COUNT = 2  # Then about one in a step, until the peer's evidence has timed out.
EARLY_ANSWER_AGE_STEPS = 8
ANSWER_NODE_COUNT = 12  # With more nodes in range, the delay of an answer grows with their number.
ANY_SENDER = -1  # In place of the address of a sender of stale sets.
REQUEST_DELAY_US = 100 * SECOND_US  # After a repeater's sets, which had all that it holds.
MIN_REQUEST_DELAY_US = 20 * SECOND_US  # After any others. Both have a random delay too.
MAX_DELAY_LAPS = 2  # Of an answer, or of a retry after the lap in which a peer sends its sets.

Steps = NDArray[np.int64]  # By owner: the step of its evidence, or -1.


def list_steps(sets: list[LivenessSet]) -> Steps:
    all_steps = np.full((len(sets), MAX_NODE_COUNT), -1)
    for steps, item in zip(all_steps, sets, strict=True):
        steps[item.span.start : item.span.stop] = item.step
        for address, lag in item.exceptions:
            steps[address] = item.step - lag if lag else -1
    newest_steps: Steps = all_steps.max(axis=0)
    return newest_steps


def _has_gain(
    steps: Steps,
    known_steps: Steps,
    frame_step: int,
    age_steps: int,
    gain_steps: int = RENEWAL_GAIN_STEPS,
) -> bool:
    known_steps = known_steps[: len(steps)]
    has_gain = (steps >= known_steps + gain_steps) & (steps >= 0)
    return bool((has_gain & (known_steps <= frame_step - age_steps)).any())


class Renewals:
    def __init__(
        self,
        lap_us: int,
        rng: random.Random,
        repeaters: Sequence[int] = (),
        is_repeater: bool = False,
        address: int = 0,
    ) -> None:
        """The number of `repeaters` serves as an upper bound of the mesh's depth."""
        self.is_deep = len(repeaters) > SWEEP_HOP_COUNT
        self._age_steps = DEEP_RENEWAL_AGE_STEPS if self.is_deep else RENEWAL_AGE_STEPS
        self._is_tracked = np.isin(np.arange(MAX_NODE_COUNT), repeaters) & is_repeater
        self.swept_step = 0  # The gathering step of the last sweep that has passed this relay.
        # A shallow mesh leaves new owners to the first sweeps, and has airtime for an early call.
        spare_steps = max(0, SWEEP_HOP_COUNT - len(repeaters)) // HOPS_PER_STEP
        self._first_age_steps = self._age_steps - spare_steps
        self._address = address
        self._rng = rng
        self._lap_us = lap_us
        self._sent_steps: Steps | None = None
        self._heard_steps: dict[int, Steps] = {}  # By relay: what its sets have had.
        self._retry_us = NEVER_US
        self._retry_count = 0
        self._answers_us: dict[int, int] = {}  # By sender of stale sets: when to answer it.
        self._request_us = self._age_steps * LIVENESS_STEP_US  # None is sent before this.
        self._is_repeater = is_repeater
        self._repeaters = repeaters
        self.cold_start = ColdStart(repeaters)
        self._lacked_steps: Steps = np.full(MAX_NODE_COUNT, -1)  # For the early answer.
        self.senders: set[int] = set()  # Those that this node has heard.
        self.is_forwarding = True  # Otherwise other relays bring its readers their evidence.
        self.peers: set[int] = set()  # Repeaters. A radio seldom has the airtime to acknowledge.

    def is_due(self, steps: Steps, frame_step: int, now_us: int) -> bool:
        if (
            self._is_answer_due(now_us)
            or self._sent_steps is None
            or self._needs_renewal(steps, self._sent_steps, frame_step)
        ):
            return True
        if now_us < self._retry_us:
            return False
        peer_steps = (self._heard_steps[each] for each in self.peers & self._heard_steps.keys())
        if self._retry_count < MAX_RETRY_COUNT:
            return any(self._needs_renewal(steps, each, frame_step) for each in peer_steps)
        return any(self._is_expiring(steps, each, frame_step) for each in peer_steps)

    def has_news(self, steps: Steps, frame_step: int) -> bool:
        sent_steps = self._sent_steps
        return sent_steps is None or _has_gain(steps, sent_steps, frame_step, 0, SWEEP_GAIN_STEPS)

    def is_retry_needed(self, relay: int, steps: Steps, frame_step: int) -> bool:
        """Return whether `relay` cannot wait for the next sweep, by the sets that it has sent."""
        return (known_steps := self._heard_steps.get(relay)) is None or _has_gain(
            steps, known_steps, frame_step, SWEEP_RETRY_AGE_STEPS, SWEEP_GAIN_STEPS
        )

    def is_window_due(self, heard_us: Iterable[int], now_us: int) -> bool:
        """Return whether a radio has an answer or a request to send. `heard_us` is of members."""
        if (is_answer_due := self._is_answer_due(now_us)) or now_us < self._request_us:
            return is_answer_due
        stale_us = now_us - self._age_steps * LIVENESS_STEP_US
        # The timeout of an owner without evidence starts at the boot.
        return any(now_us - GONE_TIMEOUT_US < max(0, each) < stale_us for each in heard_us)

    def note_heard_steps(
        self, origin: FrameOrigin, known_steps: Steps, steps: Steps, now_us: int
    ) -> None:
        """`known_steps` is the sender's evidence, and `steps` this node's."""
        frame_step = origin.time_us // LIVENESS_STEP_US
        # In a cold start, an answer for each new owner would take the first renewal's airtime.
        min_step = frame_step - min(now_us, GONE_TIMEOUT_US) // LIVENESS_STEP_US
        if _has_gain(steps, known_steps.clip(min=min_step), frame_step, self._age_steps):
            self._answers_us.setdefault(origin.sender, now_us + self._draw_answer_delay_us())
        else:
            self._answers_us.pop(origin.sender, None)
        if not (self._is_repeater or self.is_deep):  # There, each small gain would start a wave.
            self._plan_early_answer(known_steps, steps, frame_step, now_us)
        is_complete = origin.is_turn and origin.sender in self._repeaters
        self._delay_request(REQUEST_DELAY_US if is_complete else MIN_REQUEST_DELAY_US, now_us)

    def note_sent_steps(self, steps: Steps, frame_step: int, now_us: int) -> None:
        self._answers_us.clear()
        self.cold_start.note_sent_steps(steps)
        self._delay_request(MIN_REQUEST_DELAY_US, now_us)
        if self._sent_steps is None:  # Readers count from their boot if they have no evidence.
            self._sent_steps = np.full(MAX_NODE_COUNT, frame_step - self._first_age_steps)
        is_first = self._needs_renewal(steps, self._sent_steps, frame_step)
        self._retry_count = 0 if is_first else self._retry_count + 1
        interval_us = self._lap_us if self._retry_count < MAX_RETRY_COUNT else LIVENESS_STEP_US
        # A wave of many hops loses several frames, and their retries add up.
        self._retry_us = now_us + (interval_us + self._draw_delay_us()) // (1 + self.is_deep)
        np.maximum(self._sent_steps, steps, out=self._sent_steps)

    def note_restart(self, origin: FrameOrigin) -> None:
        """Take a relay's first turn of a boot. Its readers' evidence may be about to expire."""
        step = origin.time_us // LIVENESS_STEP_US - self._age_steps
        self._heard_steps[origin.sender] = np.full(MAX_NODE_COUNT, step)
        self._retry_count = -1  # The next send is the answer.

    def note_relay_steps(self, origin: FrameOrigin, steps: Steps) -> None:
        # A relay counts an omitted owner from about its first sets.
        first_step = origin.time_us // LIVENESS_STEP_US - self._first_age_steps
        self.cold_start.note_relay_steps(origin.sender, steps)
        old_steps = self._heard_steps.get(origin.sender, first_step)
        self._heard_steps[origin.sender] = np.where(steps < 0, old_steps, steps)

    def _plan_early_answer(
        self, known_steps: Steps, steps: Steps, frame_step: int, now_us: int
    ) -> None:
        """One radio answers earlier than all do, because a weak link needs several attempts."""
        if _has_gain(steps, known_steps, frame_step, EARLY_ANSWER_AGE_STEPS):
            self._lacked_steps = known_steps
            self._answers_us.setdefault(ANY_SENDER, now_us + self._draw_answer_delay_us())
        elif ANY_SENDER in self._answers_us:  # These sets may be the answer.
            known_steps = np.maximum(self._lacked_steps, known_steps)
            if not _has_gain(steps, known_steps, frame_step, EARLY_ANSWER_AGE_STEPS):
                del self._answers_us[ANY_SENDER]

    def _needs_renewal(self, steps: Steps, known_steps: Steps, frame_step: int) -> bool:
        repeater_steps = np.where(self._is_tracked[: len(steps)], steps, -1)
        is_renewed = self.is_forwarding | (np.arange(len(steps)) == self._address)
        if not self.is_deep:  # The next sweep withdraws a gone report in time.
            is_renewed &= known_steps[: len(steps)] > frame_step - TIMEOUT_STEPS
        steps = np.where(is_renewed, steps, -1)
        return _has_gain(steps, known_steps, frame_step, self._age_steps) or _has_gain(
            repeater_steps, known_steps, self.swept_step, SWEEP_GAIN_STEPS, SWEEP_GAIN_STEPS
        )

    def _is_expiring(self, steps: Steps, known_steps: Steps, frame_step: int) -> bool:
        """Return whether `steps` renews evidence that is old, but has not timed out."""
        is_live = known_steps[: len(steps)] > frame_step - TIMEOUT_STEPS
        return _has_gain(np.where(is_live, steps, -1), known_steps, frame_step, self._age_steps)

    def _delay_request(self, delay_us: int, now_us: int) -> None:
        self._request_us = max(self._request_us, now_us + delay_us + self._draw_delay_us())

    def _is_answer_due(self, now_us: int) -> bool:
        return any(each <= now_us for each in self._answers_us.values())

    def _draw_answer_delay_us(self) -> int:
        """The more nodes are in range, the more of them answer."""
        node_count = len(self.senders)
        return self._draw_delay_us() * max(ANSWER_NODE_COUNT, node_count) // ANSWER_NODE_COUNT

    def _draw_delay_us(self) -> int:
        """Nodes that react to one frame would otherwise collide in every attempt."""
        return self._rng.randrange(MAX_DELAY_LAPS * self._lap_us)
