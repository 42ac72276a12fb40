"""A radio that returns from an absence gets the evidence of all owners from a peer.

The relays' sets omit the owners whose reports were lost, and those expire first at such a radio.
In a peer frame, a set of only its sender is a request.
See journal/bug-returned-reader-reports-gone.md.
"""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.presence import Presence
from cellmesh.protocol.sync.liveness import Liveness, build_own_set
from cellmesh.protocol.sync.vouching import STALE_AGE_US
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LivenessSet

MAX_REQUEST_COUNT = 10  # For each return. A report of any near radio destroys one.
RETRY_ROUNDS = 3  # The least, and the most that a random delay adds.


class PeerEvidence:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, presence: Presence, liveness: Liveness
    ) -> None:
        self._context = context
        self._presence = presence
        self._liveness = liveness
        self._retry_interval_us = RETRY_ROUNDS * grid.round_us
        self._request_count = 0  # Those that remain.
        self._request_us = 0
        self.is_answer_due = False

    def note_return(self, now_us: int) -> None:
        """Take the first turn after an absence."""
        if any(0 < each < now_us - STALE_AGE_US for each in self._presence.heard_us):
            self._request_count = MAX_REQUEST_COUNT
            self._request_us = now_us + self._draw_delay_us()

    def is_request_due(self, now_us: int) -> bool:
        return (
            self._request_count > 0
            and now_us >= self._request_us
            and self._liveness.has_many_repeaters
        )

    def receive_set(self, item: LivenessSet, may_answer: bool, now_us: int) -> None:
        self._liveness.merge_set(item, now_us)
        if len(item.span) > 1:
            self._request_count, self.is_answer_due = 0, False
        elif self._request_count:  # This radio has been away too, and overhears the answer.
            self._note_request(now_us)
        else:
            self.is_answer_due |= may_answer

    def add_request(self, body: FrameBody, now_us: int) -> None:
        if self.is_request_due(now_us):
            body.add_item(build_own_set(body))
            self._note_request(now_us)

    def add_answer(self, body: FrameBody, now_us: int) -> None:
        if self.is_answer_due:
            self.is_answer_due = False
            self._liveness.add_window_set(body, now_us)

    def _note_request(self, now_us: int) -> None:
        self._request_count -= 1
        self._request_us = now_us + self._retry_interval_us + self._draw_delay_us()

    def _draw_delay_us(self) -> int:
        """Otherwise a request would meet a crew mate's, or the same report in each cycle."""
        return self._context.rng.randrange(self._retry_interval_us)
