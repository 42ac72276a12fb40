"""Requests for session parity, by a node that lacks many sessions while the relays have them all.

A digest names 16 owners, and only its sender's relay answers it. Parity from any relay helps.
"""

import math

from alternatives.sessions.access.slots import SlotGrid
from alternatives.sessions.context import NEVER_US
from alternatives.sessions.gossip.session_parity import SessionCoder
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import ParityRequest, SessionParity

MIN_MISSING_COUNT = 3  # Of a block. Fewer sessions are shorter than the header of parity.
SPARE_SUM_COUNT = 3  # So many random equations beyond the unknowns determine them 9 times in 10.
ANSWER_LAPS = 2  # Each relay that received a request has had a turn by then.
MAX_PARITY_SHARE = 0.3  # Of the received turns. With more, as in a cold start, no node requests.
PARITY_SHARE_SMOOTHING = 0.05


class ParityRequests:
    def __init__(self, grid: SlotGrid, coder: SessionCoder) -> None:
        self._coder = coder
        self._lap_us = grid.turn_interval_us
        self._demands: dict[int, tuple[float, int]] = {}  # By block: (sum count, requested_us)
        self._requested_index: int | None = None  # Of this node's last request, until its answer.
        self._due_us = NEVER_US
        self._lost_us = NEVER_US  # When the last request counts as lost.
        self._is_retry = False
        self.parity_share = 1.0

    def is_request_due(self, now_us: int) -> bool:
        """An answered request earns the next one a frame of its own."""
        return now_us >= self._due_us

    def take_lost_request(self, now_us: int) -> bool:
        """Return whether to repeat a request in a window. A weak radio loses most report slots."""
        is_lost = self._requested_index is not None and now_us >= self._lost_us
        if is_lost:
            self._lost_us, self._is_retry = NEVER_US, True
        return is_lost

    def note_turn(self, parity: SessionParity | None, exposure: float, now_us: int) -> None:
        self.parity_share += PARITY_SHARE_SMOOTHING * ((parity is not None) - self.parity_share)
        if parity is None:
            return
        index = parity.addresses[0] % self._coder.block_count
        if demand := self._demands.get(index):
            self._demands[index] = (demand[0] - exposure * len(parity.sums), demand[1])
        if index == self._requested_index:
            self._requested_index, self._due_us = None, now_us + self._lap_us

    def note_request(self, request: ParityRequest, now_us: int) -> None:
        if request.block_index < self._coder.block_count:
            self._demands[request.block_index] = (request.sum_count + SPARE_SUM_COUNT, now_us)

    def add_request(self, body: FrameBody, reserved_bits: int, now_us: int) -> None:
        """Request the block that is nearest to its solution, since a restart would void it."""
        self._due_us = NEVER_US
        if self._coder.block_count == 1 or self.parity_share > MAX_PARITY_SHARE:
            return  # A few digests cover a single block.
        requests = self._coder.list_requests(MIN_MISSING_COUNT, now_us)
        request = min(requests, key=lambda each: each.sum_count, default=None)
        if request is not None and body.add_item(request, None, reserved_bits):
            self._requested_index = request.block_index
            needs_retry = not (self._is_retry or body.origin.is_turn)
            self._lost_us = now_us + ANSWER_LAPS * self._lap_us if needs_retry else NEVER_US
            self._is_retry = False

    def add_answer(self, body: FrameBody, reserved_bits: int, now_us: int) -> None:
        """Add sums of the block that has been requested for longest."""
        for index in list(self._demands):
            sum_count, requested_us = self._demands[index]
            if sum_count <= 0 or now_us >= requested_us + ANSWER_LAPS * self._lap_us:
                del self._demands[index]
            elif self._coder.add_sums(body, index, math.ceil(sum_count), reserved_bits):
                del self._demands[index]
                return
