"""When a relay under a duty cycle limit sends the exact age of every owner's evidence.

It does so once the evidence that it last sent of some owner is old, and it holds far newer. The
next relay then has the same gain, so a renewal crosses each hop as one frame. A lost frame would
end it there, so a peer's own set serves as its acknowledgement.

A weak link may lose all of those frames. So any node answers a set with stale evidence, and a radio
that misses the turns sends its own set as a request. See journal/limited-airtime.md.
"""

import random

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, FrameOrigin, LivenessSet

RENEWAL_AGE_STEPS = 6
RENEWAL_GAIN_STEPS = 4
MAX_RETRY_COUNT = 2
MAX_DELAY_LAPS = 2  # Of an answer, or of a retry after the lap in which a peer sends its set.
STALE_AGE_STEPS = 8  # A renewal and its retries are lost by then.

Steps = NDArray[np.int64]  # By owner: the step of its evidence, or -1.


def _list_steps(item: LivenessSet) -> Steps:
    steps = np.full(MAX_NODE_COUNT, -1)
    steps[item.span.start : item.span.stop] = item.step
    for address, lag in item.exceptions:
        steps[address] = item.step - lag if lag else -1
    return steps


def _has_gain(
    steps: Steps, known_steps: Steps, frame_step: int, age_steps: int = RENEWAL_AGE_STEPS
) -> bool:
    known_steps = known_steps[: len(steps)]
    has_gain = np.minimum(steps, frame_step - 1) >= known_steps + RENEWAL_GAIN_STEPS
    return bool((has_gain & (known_steps <= frame_step - age_steps)).any())


class Renewals:
    def __init__(self, lap_us: int, rng: random.Random) -> None:
        self._rng = rng
        self._lap_us = lap_us
        self._sent_steps: Steps | None = None
        self._heard_steps: dict[int, Steps] = {}  # By repeater: what its sets have had.
        self._retry_us = NEVER_US
        self._retry_count = 0
        self._answers_us: dict[int, int] = {}  # By sender of a stale set: when to answer it.
        self._request_us = STALE_AGE_STEPS * LIVENESS_STEP_US  # None is sent before this.
        self.peers: set[int] = set()

    def is_due(self, steps: Steps, frame_step: int, now_us: int) -> bool:
        if (
            self._is_answer_due(now_us)
            or self._sent_steps is None
            or _has_gain(steps, self._sent_steps, frame_step)
        ):
            return True
        return now_us >= self._retry_us and any(
            _has_gain(steps, self._heard_steps[peer], frame_step)
            for peer in self.peers & self._heard_steps.keys()
        )

    def is_window_due(self, heard_us: list[int], now_us: int) -> bool:
        """Return whether a radio that does not relay has an answer or a request to send."""
        if (is_answer_due := self._is_answer_due(now_us)) or now_us < self._request_us:
            return is_answer_due
        stale_us = now_us - STALE_AGE_STEPS * LIVENESS_STEP_US
        # The timeout of an owner without evidence starts at the boot.
        return now_us < GONE_TIMEOUT_US or any(
            now_us - GONE_TIMEOUT_US < each < stale_us for each in heard_us
        )

    def note_exact_set(
        self, origin: FrameOrigin, item: LivenessSet, steps: Steps, now_us: int
    ) -> None:
        """`steps` is this node's evidence."""
        # In a cold start, an answer for each new owner would take the first renewal's airtime.
        min_step = item.step - min(now_us, GONE_TIMEOUT_US) // LIVENESS_STEP_US + 1
        known_steps = _list_steps(item).clip(min=min_step)
        if _has_gain(steps, known_steps, item.step + 1, STALE_AGE_STEPS):
            self._answers_us.setdefault(origin.sender, now_us + self._draw_delay_us())
        else:
            self._answers_us.pop(origin.sender, None)
        if origin.is_turn:
            self._request_us = max(self._request_us, now_us + RENEWAL_GAIN_STEPS * LIVENESS_STEP_US)

    def note_sent_set(self, steps: Steps, frame_step: int, now_us: int) -> None:
        self._answers_us.clear()
        self._request_us = max(self._request_us, now_us + LIVENESS_STEP_US)
        if self._sent_steps is None:  # Readers count from their boot if they have no evidence.
            self._sent_steps = np.full(MAX_NODE_COUNT, frame_step - RENEWAL_AGE_STEPS)
        is_first = _has_gain(steps, self._sent_steps, frame_step)
        self._retry_count = 0 if is_first else self._retry_count + 1
        has_retry = self._retry_count < MAX_RETRY_COUNT
        interval_us = self._lap_us + self._draw_delay_us()
        self._retry_us = now_us + interval_us if has_retry else NEVER_US
        sent_steps = self._sent_steps[: len(steps)]
        sent_steps[:] = np.where(steps < 0, sent_steps, np.minimum(steps, frame_step - 1))

    def note_heard_set(self, sender: int, item: LivenessSet) -> None:
        """Take a repeater's set. A radio seldom has the airtime to acknowledge a renewal."""
        if sender not in self._heard_steps:  # It counts an omitted owner from about then.
            self._heard_steps[sender] = np.full(MAX_NODE_COUNT, item.step + 1 - RENEWAL_AGE_STEPS)
        steps = _list_steps(item)
        self._heard_steps[sender] = np.where(steps < 0, self._heard_steps[sender], steps)

    def _is_answer_due(self, now_us: int) -> bool:
        return any(each <= now_us for each in self._answers_us.values())

    def _draw_delay_us(self) -> int:
        """Nodes that react to one frame would otherwise collide in every attempt."""
        return self._rng.randrange(MAX_DELAY_LAPS * self._lap_us)
