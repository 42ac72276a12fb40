"""When this node heard no broadcast, until a neighbour has supplied the rows of that time."""

import math

from alternatives.rooted.wire.frames import Interval, Topic

MISSED_ROUNDS = 1.4  # A longer silence of the root probably hid one of its frames.
SLOTS_SHARE = 0.4  # Of a typical round, before its forwards.
MIN_ABSENCE_ROUNDS = 3.5  # A shorter one misses no status, because the root repeats these.
MAX_TAKEOVER_ROUNDS = 14  # A shorter silence that a new root ends was the same for all.
MAX_REQUEST_COUNT = 16


class Absence:
    def __init__(self) -> None:
        self.times_us = range(0)
        self._heard_us: int | None = None  # The last broadcast.
        self._root: int | None = None  # Its origin.
        self._missed_us = 0  # The end of the last silence.
        self._earlier_missed_us = 0  # Of the one before it, unless the last was long.
        self.root_changed_us = 0  # When another root last followed without a long silence.
        self._silence_start_us = 0
        self._request_count = 0
        self._server: int | None = None  # The neighbour that was last asked, by any near node.

    def note_round(self, forward_us: int, period_us: int) -> None:
        """A round may be far longer than the mean, so a silence counts from near its forwards."""
        self._silence_start_us = forward_us - int(SLOTS_SHARE * period_us)

    def note_broadcast(self, root: int | None, period_us: int, now_us: int) -> None:
        round_count = (
            math.inf if self._heard_us is None else self._measure_silence_us(now_us) / period_us
        )
        if root == self._root or round_count > MAX_TAKEOVER_ROUNDS:
            if round_count > MISSED_ROUNDS:
                self._earlier_missed_us = (
                    self._missed_us if round_count < 2 * MISSED_ROUNDS else now_us
                )
                self._missed_us = now_us
            if round_count > MIN_ABSENCE_ROUNDS and self._heard_us is not None:
                start_us = self.times_us.start if self.times_us else self._heard_us
                self.times_us, self._request_count, self._server = range(start_us, now_us), 0, None
        if self._root != root and round_count <= MAX_TAKEOVER_ROUNDS:
            self.root_changed_us = now_us
        self._heard_us, self._root = now_us, root

    def note_suspension(self, now_us: int) -> None:
        """Take a frame that the root sent under carrier sense, so it has broadcast nothing."""
        if self._heard_us is not None:
            self._heard_us, self.times_us = now_us, range(0)

    def has_missed_since(self, since_us: int, period_us: int, now_us: int) -> bool:
        """Return whether this node has probably missed a broadcast after `since_us`."""
        return (
            self._heard_us is None
            or self._measure_silence_us(now_us) > MISSED_ROUNDS * period_us
            or self._missed_us > since_us
        )

    def has_missed_twice_since(self, since_us: int) -> bool:
        return self._earlier_missed_us > since_us

    def overlaps(self, times_us: range) -> bool:
        own_us = self.times_us
        return max(own_us.start, times_us.start) < min(own_us.stop, times_us.stop)

    def describe_interval(self, now_us: int) -> Interval:
        return Interval(Topic.ROWS, now_us - self.times_us.start, now_us - self.times_us.stop)

    def note_request(self, server: int) -> None:
        """Take a request for the rows of the absence, from this node or a near one."""
        self._request_count += 1
        self._server = server
        if self._request_count > MAX_REQUEST_COUNT:
            self.times_us = range(0)

    def note_repeat(self, since_us: int) -> None:
        """Take a broadcast that has the changed texts since `since_us` again."""
        if since_us <= self.times_us.start:
            self.times_us = range(0)

    def note_reply(self, server: int) -> bool:
        """Return whether the reply has the rows of the absence."""
        is_awaited = bool(self.times_us) and server == self._server
        if is_awaited:
            self.times_us = range(0)
        return is_awaited

    def _measure_silence_us(self, now_us: int) -> int:
        return now_us - max(self._heard_us or 0, self._silence_start_us)
