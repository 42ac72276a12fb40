"""Access to the message window: by contention, and by reservation once that fails.

A node's probability halves for each failed attempt and doubles for each window that it senses idle.
From 3 to 20 contenders then send about two frames in a window, of which capture often saves one.
A node whose attempt has failed also reserves a window in its report slot, and a relay grants it.
"""

from collections import deque

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US

BACKOFF_FACTOR = 0.5
ECHO_ROUNDS = 4  # Some relay that heard an attempt has had its turn by then.
MAX_WINDOW_LOAD = 2.5  # Frames for each lane, if all owners send with the lowest probability.
UNHEARD_PROBABILITY = 0.15  # A node that nobody answers spends 2% of its time on idle windows.
BUSY_ROUNDS = 10  # The frames heard in this many windows measure the load.
BUSY_WEIGHT = 0.1  # Three such frames halve a retry's probability.
BACKLOG_ROUNDS = 20  # The grants of this many rounds measure how many senders wait.
CONGESTED_SHARE = 0.15  # Of those rounds.
MAX_PERSISTENCE = 0.5
CONTENDED_LOAD = 1.5  # Frames in a window, of all nodes that have reserved one.
CONGESTED_PROBABILITY = 0.12
GRANT_ROUNDS = 2  # A node defers for this long after a grant, in case it misses the next one.


class WindowGrants:
    """The reservations that a relay has heard. Each gets one grant, from any one relay."""

    def __init__(self, grid: SlotGrid) -> None:
        self._grid = grid
        self._requests_us: dict[int, int] = {}  # By address, in order of first request.
        self._granted_round = -1
        self._requested_us = DISTANT_PAST_US

    def is_contended(self, now_us: int) -> bool:
        return now_us < self._requested_us + self._grid.cycle_us + self._grid.round_us

    def note_request(self, address: int, now_us: int) -> None:
        self._requests_us[address] = self._requested_us = now_us

    def cancel_request(self, address: int) -> None:
        self._requests_us.pop(address, None)

    def note_grant(self, address: int, slot: int) -> None:
        self.cancel_request(address)
        self._granted_round = self._grid.count_slots(SlotKind.WINDOW, slot)

    def grant_window(self, slot: int, now_us: int) -> int | None:
        """Return who gets the window after `slot`. A node that still waits renews each cycle."""
        if self._granted_round == self._grid.count_slots(SlotKind.WINDOW, slot):
            return None
        since_us = now_us - self._grid.cycle_us - self._grid.round_us
        address = next((key for key, each in self._requests_us.items() if each > since_us), None)
        if address is not None:
            self.note_grant(address, slot)
        return address


class WindowBackoff:
    def __init__(self, grid: SlotGrid) -> None:
        self._grid = grid
        self._min_probability = min(0.5, MAX_WINDOW_LOAD * grid.lane_count / grid.owner_count)
        self._probability = 1.0
        self.attempt_count = 0  # Since the last success.
        self._repeat_count = 0.0  # The same, where all fragments of an entry count as one.
        self._own_round = self._granted_round = -GRANT_ROUNDS
        self._busy_rounds: deque[int] = deque(maxlen=BUSY_ROUNDS)
        self._granted_rounds: deque[int] = deque(maxlen=BACKLOG_ROUNDS)
        self._attempt_round = 0
        self._contender_rounds: dict[int, int] = {}  # By address: of its last reservation.

    def get_probability(self, slot: int, is_fresh: bool, is_spaced: bool = False) -> float:
        """A first attempt after a pause is `is_fresh`, and defers to no grant.

        With `is_spaced`, the frame repeats nothing whose echo is due.
        """
        round_number = self._grid.count_slots(SlotKind.WINDOW, slot)
        if is_fresh or self.has_grant(slot):
            return 1.0
        is_reserved = round_number < self._granted_round + GRANT_ROUNDS
        probability = self._compute_retry_probability(slot)
        if is_spaced:
            probability = self._probability
        elif self.attempt_count and self.is_congested(slot):
            is_echo_due = round_number > self._attempt_round + ECHO_ROUNDS - self.attempt_count
            persistence = MAX_PERSISTENCE * (1 - self._get_granted_share(slot)) ** 2
            persistence *= self._repeat_count > 2 * ECHO_ROUNDS  # Only a weak sender needs it.
            if self._repeat_count > 1:  # The turns are the bottleneck, and cannot echo more.
                probability = min(probability, CONGESTED_PROBABILITY)
            probability = max(probability, persistence) * (is_echo_due or self._repeat_count < 1)
        first_round = round_number - self._grid.cycle_us / self._grid.round_us - 1
        contender_count = sum(each > first_round for each in self._contender_rounds.values())
        probability = min(probability, CONTENDED_LOAD / (1 + contender_count))
        return probability * (1 - is_reserved / self._grid.lane_count)

    def is_congested(self, slot: int) -> bool:
        """Return whether many senders wait, in a mesh where a radio hears few of them."""
        return self._grid.lane_count >= 2 and self._get_granted_share(slot) >= CONGESTED_SHARE

    def has_grant(self, slot: int) -> bool:
        return self._grid.count_slots(SlotKind.WINDOW, slot) == self._own_round

    def note_grant(self, slot: int, is_own: bool) -> None:
        self._granted_round = self._grid.count_slots(SlotKind.WINDOW, slot)
        if self._granted_round not in self._granted_rounds:
            self._granted_rounds.append(self._granted_round)
        if is_own:
            self._own_round = self._granted_round

    def note_contender(self, address: int, slot: int) -> None:
        """Take another node's reservation. In a small mesh, a radio hears most that contend."""
        if self._grid.is_small:
            self._contender_rounds[address] = self._grid.count_slots(SlotKind.WINDOW, slot)

    def count_busy_windows(self, slot: int, round_count: int) -> int:
        """Return in how many of the `round_count` windows before `slot` a frame was heard."""
        first_round = self._grid.count_slots(SlotKind.WINDOW, slot) - round_count
        return sum(each >= first_round for each in self._busy_rounds)

    def note_busy_window(self, slot: int) -> None:
        self._busy_rounds.append(self._grid.count_slots(SlotKind.WINDOW, slot))

    def note_idle_window(self) -> None:
        self._probability = min(1.0, self._probability / BACKOFF_FACTOR)
        self._busy_rounds.clear()

    def note_attempt(self, part_count: int, slot: int) -> None:
        """No relay answers before it has all of an entry's `part_count` fragments."""
        self.attempt_count += 1
        self._attempt_round = self._grid.count_slots(SlotKind.WINDOW, slot)
        self._repeat_count += 1 / part_count
        if self.attempt_count >= ECHO_ROUNDS:
            self._probability = max(self._min_probability, self._probability * BACKOFF_FACTOR)

    def reset_probability(self) -> None:
        self._probability, self.attempt_count, self._repeat_count = 1.0, 0, 0

    def _get_granted_share(self, slot: int) -> float:
        first_round = self._grid.count_slots(SlotKind.WINDOW, slot) - BACKLOG_ROUNDS
        return sum(each > first_round for each in self._granted_rounds) / BACKLOG_ROUNDS

    def _compute_retry_probability(self, slot: int) -> float:
        if not self.attempt_count:
            return 1.0
        probability = min(
            self._probability,
            # In a busy window, a retry mostly precedes a slow echo.
            1 / (1 + BUSY_WEIGHT * self.count_busy_windows(slot, BUSY_ROUNDS) ** 2),
            max(UNHEARD_PROBABILITY, (ECHO_ROUNDS / self._repeat_count) ** 2),
        )
        return max(probability, self._min_probability)
