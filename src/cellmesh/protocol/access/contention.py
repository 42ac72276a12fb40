"""The probability with which a node sends in the message window.

It halves for each failed attempt and doubles for each window that the node senses idle. From 3 to
20 contenders then send 1.3 to 2.4 frames in a window, where capture makes the throughput highest.
"""

from collections import deque

from cellmesh.protocol.access.slots import SlotGrid, SlotKind

BACKOFF_FACTOR = 0.5
ECHO_ROUNDS = 4  # Without a turn of the parent, an attempt counts as failed after this many.
MAX_WINDOW_LOAD = 2.5  # Frames for each lane, if all owners send with the lowest probability.
UNHEARD_PROBABILITY = 0.2  # A node that nobody answers spends 3% of its time on idle windows.
BUSY_ROUNDS = 10  # The frames heard in this many windows measure the load.
BUSY_WEIGHT = 0.1  # Three such frames halve a retry's probability.


class WindowBackoff:
    def __init__(self, grid: SlotGrid) -> None:
        self._grid = grid
        self._min_probability = min(0.5, MAX_WINDOW_LOAD * grid.lane_count / grid.owner_count)
        self._probability = 1.0
        self._attempt_count = 0  # Since the last success.
        self._is_outcome_unknown = False
        self._busy_rounds: deque[int] = deque(maxlen=BUSY_ROUNDS)

    def get_probability(self, slot: int) -> float:
        if not self._attempt_count:
            return 1.0
        probability = min(
            self._probability,
            # In a busy window, a retry mostly precedes a slow echo.
            1 / (1 + BUSY_WEIGHT * self.count_busy_windows(slot, BUSY_ROUNDS) ** 2),
            max(UNHEARD_PROBABILITY, ECHO_ROUNDS / self._attempt_count),
        )
        return max(probability, self._min_probability)

    def count_busy_windows(self, slot: int, round_count: int) -> int:
        """Return in how many of the `round_count` windows before `slot` a frame was heard."""
        first_round = self._grid.count_slots(SlotKind.WINDOW, slot) - round_count
        return sum(each >= first_round for each in self._busy_rounds)

    def note_busy_window(self, slot: int) -> None:
        self._busy_rounds.append(self._grid.count_slots(SlotKind.WINDOW, slot))

    def note_idle_window(self) -> None:
        self._probability = min(1.0, self._probability / BACKOFF_FACTOR)
        if CLEAR:
            self._busy_rounds.clear()

    def note_attempt(self) -> None:
        self._attempt_count += 1
        self._is_outcome_unknown = True
        if self._attempt_count >= ECHO_ROUNDS:
            self.note_failure()

    def note_failure(self) -> None:
        """Take evidence that the last attempt, if any, had no answer."""
        if self._is_outcome_unknown:
            self._is_outcome_unknown = False
            self._probability = max(self._min_probability, self._probability * BACKOFF_FACTOR)

    def reset_probability(self) -> None:
        self._probability, self._attempt_count, self._is_outcome_unknown = 1.0, 0, False
CLEAR = 1
