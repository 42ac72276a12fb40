"""The own records that a node has sent in a window, and whose echo may still come.

Among few senders, many relays capture a frame, and one of the next turns has its echo. Among many,
only the nearest relay does, whose turn is up to a lap away. A repeat before then takes that relay's
next window from a sender that needs it. See journal/window-backlogs.md.
"""

from cellmesh.protocol.access.contention import ECHO_ROUNDS
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import Key, Message, Record

LOAD_ROUNDS = 8  # The senders whose new messages arrive in this many rounds measure the load.
# A retry's timeout grows from 0 to a lap over both of these ranges, and the shorter one applies.
SENDER_COUNT_RANGE = (7, 12)  # A usual minute has fewer, and there a quick repeat gets an echo.
MARGIN_RANGE_DB = (15, 40)  # A weak frame is more often lost, and its repeat drowns fewer others.
MIN_LOADED_ROUNDS = 1.5  # Under load, even the weakest sender skips a window.


def _compute_share(value: float, bounds: tuple[float, float]) -> float:
    return min(max((value - bounds[0]) / (bounds[1] - bounds[0]), 0), 1)


class InFlightRecords:
    def __init__(self, grid: SlotGrid, state: NodeState) -> None:
        self._grid = grid
        self._state = state
        self._sends: dict[Key, tuple[Record, int]] = {}  # With the time of the last.
        self._near_turn_us = DISTANT_PAST_US
        self._senders_us: dict[int, int] = {}  # When a new message of each last arrived.

    def note_new_record(self, record: Record, now_us: int) -> None:
        """Take a new record. An old one came by repair, and not in a recent window."""
        is_recent = self._state.store.get_created_us(record) > now_us - GONE_TIMEOUT_US
        if is_recent and isinstance(record, Message) and record.body is not None:
            self._senders_us[record.owner] = now_us

    def note_send(self, record: Record, now_us: int) -> None:
        """Take a frame with all of `record`, or with its last fragment."""
        pending = self._state.unacknowledged
        self._sends = {key: each for key, each in self._sends.items() if key in pending}
        self._sends[record.key] = (record, now_us)

    def note_near_turn(self, now_us: int) -> None:
        """Take a turn of a relay that is the likeliest to have captured this node's frames."""
        self._near_turn_us = now_us

    def note_echo(self, record: Record) -> bool:
        """Return whether `record` was sent in a window. Earlier windows then count as lost.

        Every reader of a channel requests a message that is missing before a later one.
        """
        if (send := self._sends.pop(record.key, None)) is None:
            return False
        for key, (each, sent_us) in self._sends.items():
            if sent_us < send[1]:
                self._sends[key] = (each, DISTANT_PAST_US)
        return True

    def is_loaded(self, now_us: int) -> bool:
        """In a shorter lap, the usual backoff allows for the echo, and admits fewer senders."""
        is_lap_long = self._grid.lap_us > ECHO_ROUNDS * self._grid.round_us
        return is_lap_long and self._compute_load_timeout_us(now_us) > self._grid.round_us

    def is_in_flight(self, record: Record, now_us: int) -> bool:
        """Return whether the other pending records go before a repeat of `record`."""
        timeout_us = max(ECHO_ROUNDS * self._grid.round_us, self._grid.lap_us)
        return self._is_sent_within(record, timeout_us, now_us)

    def is_retry_early(self, record: Record, margin_db: float, now_us: int) -> bool:
        """Return whether `record` waits even if no other does. `margin_db` is of the best link."""
        weak_timeout_us = max(
            MIN_LOADED_ROUNDS * self._grid.round_us,
            _compute_share(margin_db, MARGIN_RANGE_DB) * self._grid.lap_us,
        )
        timeout_us = min(self._compute_load_timeout_us(now_us), weak_timeout_us)
        return self._is_sent_within(record, timeout_us, now_us)

    def _is_sent_within(self, record: Record, duration_us: float, now_us: int) -> bool:
        """A near turn since then would have had the echo."""
        sent, sent_us = self._sends.get(record.key, (None, DISTANT_PAST_US))
        jitter_us = self._grid.round_us // 10  # Windows are not exactly whole rounds apart.
        return (
            sent == record and max(now_us + jitter_us - duration_us, self._near_turn_us) < sent_us
        )

    def _compute_load_timeout_us(self, now_us: int) -> float:
        since_us = now_us - LOAD_ROUNDS * self._grid.round_us
        self._senders_us = {key: x for key, x in self._senders_us.items() if x > since_us}
        return _compute_share(len(self._senders_us), SENDER_COUNT_RANGE) * self._grid.lap_us
