"""The time in which this node heard no broadcast, until a neighbour has supplied its rows.

One missed frame is no gap: its statuses are repeated, and its other rows are soon replaced.
"""

from cellmesh.protocol.wire.frames import Interval, Topic

MIN_GAP_ROUNDS = 3.5
MAX_REQUEST_COUNT = 6


class Gap:
    def __init__(self) -> None:
        self._heard_us: int | None = None  # The last broadcast.
        self.times_us = range(0)
        self._request_count = 0
        self._server: int | None = None  # The neighbour that was last asked for it, by any node.

    def note_broadcast(self, period_us: int, now_us: int) -> None:
        if self._heard_us is not None and now_us - self._heard_us > MIN_GAP_ROUNDS * period_us:
            self.times_us = range(self.times_us.start if self.times_us else self._heard_us, now_us)
            self._request_count, self._server = 0, None
        self._heard_us = now_us

    def describe_interval(self, now_us: int) -> Interval:
        return Interval(Topic.ROWS, now_us - self.times_us.start, now_us - self.times_us.stop)

    def note_request(self, server: int) -> None:
        """Take a request for the gap, of this node or a near one."""
        self._request_count += 1
        self._server = server
        if self._request_count > MAX_REQUEST_COUNT:
            self.times_us = range(0)

    def note_reply(self, server: int) -> bool:
        """Return whether the reply closes the gap."""
        is_closed = bool(self.times_us) and server == self._server
        if is_closed:
            self.times_us = range(0)
        return is_closed
