"""The sweep: in each period, every relay sends one turn up the spanning tree and one down.

The leaves start. A relay follows its highest children up, the root reverses the sweep, and every
relay follows it down. So evidence and records cross the whole mesh in two turns of each relay.
The next relay's turn is the acknowledgement.
"""

import random
from typing import NamedTuple

from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.wire.frames import Phase

SWEEP_PERIOD_US = 270 * SECOND_US
GATHERING_US = 120 * SECOND_US  # Radios report in this time before a sweep, which dates them to it.
MAX_RETRY_COUNT = 2
RETRY_ROUNDS = (1.2, 2.2)  # Two relays whose turns have collided draw different times.
# A repeater has at least this height. It waits only so long for the radios that relay below it,
REPEATER_HEIGHT = 3
RADIO_WAIT_ROUNDS = 1.5  # because their weak links would delay most sweeps.
SIBLING_WAIT_ROUNDS = 2
MIN_TIMEOUT_ROUNDS = 4  # For a silent child.
HOP_TIMEOUT_ROUNDS = 0.9  # It grows with the height, so that the sweep resumes in order.
MAX_TIMEOUT_US = SWEEP_PERIOD_US * 4 // 5
CHILD_TIMEOUT_SWEEPS = 2
MAX_HEIGHT = 63  # Ends a count to infinity in a loop.


class Stage(NamedTuple):
    number: int  # Of the sweep.
    phase: Phase


class Sweep:
    def __init__(self, round_us: int, is_repeater: bool, rng: random.Random) -> None:
        self._rng = rng
        self._round_us = round_us
        self._min_height = REPEATER_HEIGHT * is_repeater
        self._heights: dict[int, int] = {}
        self._children: set[int] = set()
        self._stages: dict[int, tuple[Stage, int]] = {}  # By relay: its last, and when it came.
        self._down = self.sent = Stage(-1, Phase.NONE)
        self._retry_us, self._retry_count = NEVER_US, 0
        self.parent: int | None = None  # None at a root.
        self.has_siblings = False
        self.height = self._min_height

    @property
    def is_leaf(self) -> bool:
        return not self._children and self.parent is not None

    @property
    def has_retried(self) -> bool:
        return self._retry_count > 0

    @property
    def has_branches(self) -> bool:
        return len(self._children) > 1

    def note_turn(
        self, sender: int, stage: Stage, height: int, is_child: bool, now_us: int
    ) -> None:
        self._heights[sender] = height
        if stage.phase:
            self._stages[sender] = (stage, now_us)
        if is_child and height >= self._min_height and sender in self._stages:
            self._children.add(sender)
        else:
            self._children.discard(sender)
        if stage.phase is Phase.DOWN:
            self._down = max(self._down, stage)

    def find_due_stage(self, mesh_us: int, now_us: int) -> Stage | None:
        """Return the stage of the turn that is due, if any. That of a retry equals `sent`."""
        number, elapsed_us = divmod(mesh_us, SWEEP_PERIOD_US)
        self._update_height(number)
        if self._down > self.sent and self._down.number >= number - 1 and self.parent is not None:
            return self._down
        if self.sent.number < number and self._is_gathered(number, elapsed_us, now_us):
            return Stage(number, Phase.DOWN if self.parent is None else Phase.UP)
        is_current = self.sent.number >= number - (self.sent.phase is Phase.DOWN)
        return (
            self.sent
            if now_us >= self._retry_us and is_current and self.list_silent_relays()
            else None
        )

    def list_silent_relays(self) -> list[int]:
        """Return those that wait for this relay's last stage, and have not followed it."""
        stages, parent = self._stages, self.parent
        if self.sent.phase is Phase.DOWN:
            last = Stage(self.sent.number - 1, Phase.NONE)
            return [each for each in self._children if last < stages[each][0] < self.sent]
        if parent is None or self._heights.get(parent, MAX_HEIGHT) > self.height + 1:
            return []
        is_followed = any(
            stage >= self.sent and (key == parent or self._heights[key] > self.height)
            for key, (stage, _) in stages.items()
        )
        return [] if is_followed else [parent]

    def note_sent_turn(self, stage: Stage, now_us: int) -> None:
        self._retry_count = self._retry_count + 1 if stage == self.sent else 0
        is_branch = self.has_branches if stage.phase is Phase.DOWN else self.has_siblings
        has_retry = self._retry_count < MAX_RETRY_COUNT - is_branch  # Siblings repeat each other.
        round_count = self._rng.uniform(*RETRY_ROUNDS) + is_branch * 2 * SIBLING_WAIT_ROUNDS
        delay_us = round(round_count * self._round_us)
        self._retry_us = now_us + delay_us if has_retry else NEVER_US
        self.sent = stage

    def _update_height(self, number: int) -> None:
        self._children = {
            each
            for each in self._children - {self.parent}
            if self._stages[each][0].number >= number - CHILD_TIMEOUT_SWEEPS
        }
        heights = (self._heights[each] + 1 for each in self._children)
        self.height = min(max(heights, default=self._min_height), MAX_HEIGHT)

    def _is_gathered(self, number: int, elapsed_us: int, now_us: int) -> bool:
        if self._min_height and elapsed_us < RADIO_WAIT_ROUNDS * self._round_us:
            return False
        highest = [self._stages[x] for x in self._children if self._heights[x] >= self.height - 1]
        times_us = [time_us for stage, time_us in highest if stage.number == number]
        timeout_us = (MIN_TIMEOUT_ROUNDS + HOP_TIMEOUT_ROUNDS * self.height) * self._round_us
        return (
            len(times_us) == len(highest)
            or any(now_us > each + SIBLING_WAIT_ROUNDS * self._round_us for each in times_us)
            or elapsed_us > min(timeout_us, MAX_TIMEOUT_US)
        )
