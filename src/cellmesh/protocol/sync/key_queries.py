"""The handshake that gets a long announcement through a busy channel.

Groups with different keys cannot read each other's claims, so a long frame mostly collides, and a
short one mostly does not. A query is short. It names a responder and its sender's revocations, and
all nodes that hear it leave the time of the reply free. See journal/key-announcements.md.
"""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import SYNC_DURATION_US, NodeContext
from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.sync.key_answers import AnnouncementBudget, get_long_size_bytes
from cellmesh.protocol.wire.envelope import count_overhead_bytes
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.key_query_codec import (
    CHECK_COUNT,
    QUERY_SIZE_BYTES,
    KeyQuery,
    compute_check,
    encode_query,
)

QUERY_FRAME_SIZE_BYTES = QUERY_SIZE_BYTES + count_overhead_bytes(True)
REQUEST_COUNT = 4  # For one query that names a revocation which this node lacks.


class KeyQueries:
    def __init__(self, context: NodeContext, grid: SlotGrid) -> None:
        self._context = context
        self._grid = grid
        self._long_size_bytes = get_long_size_bytes(context, grid)
        self._reserved_us = range(0)
        self._request_count = 0
        self.supplier = 0  # It has a revocation that this node lacks, while `has_requests`.
        self.budget = AnnouncementBudget(context, grid)  # Of the time that others reserve.

    @property
    def has_requests(self) -> bool:
        return self._request_count > 0

    def start_requests(self, supplier: int) -> None:
        self.supplier, self._request_count = supplier, REQUEST_COUNT

    def end_requests(self) -> None:
        self._request_count = 0

    def is_reserved(self, start_us: int, end_us: int) -> bool:
        return start_us < self._reserved_us.stop and self._reserved_us.start < end_us

    def get_reply_us(self, query_us: int) -> int:
        """Return the time of the reply to a query sent at `query_us`: a reaction delay after it."""
        radio = self._context.radio
        guard_us = 2 * (radio.turnaround_us + SYNC_DURATION_US) + self._grid.round_us // 2
        return query_us + radio.airtime_us[QUERY_FRAME_SIZE_BYTES] + guard_us

    def note_query(self, query: KeyQuery, query_us: int, now_us: int) -> None:
        """Leave the time of its reply free, unless an earlier one is still awaited."""
        if self._reserved_us.stop <= now_us and self.budget.get_available_us() <= now_us:
            self.budget.spend_airtime(self._reserve_reply(query, query_us), now_us)

    def fill_query(
        self, body: FrameBody, query: KeyQuery, versions: list[Cell], slot: int, now_us: int
    ) -> None:
        """`versions` are the own revocations in force. They become the checks of `query`."""
        versions = self._context.rng.sample(versions, min(len(versions), CHECK_COUNT))
        checks = frozenset(compute_check(each, slot) for each in versions)
        body.writer.write_bytes(encode_query(query._replace(checks=checks)))
        self._request_count -= self.has_requests and query.responder == self.supplier
        self._reserve_reply(query, now_us)

    def _reserve_reply(self, query: KeyQuery, query_us: int) -> int:
        """Return the size of the reply: an announcement for a request, and else a request."""
        radio, start_us = self._context.radio, self.get_reply_us(query_us)
        size_bytes = self._long_size_bytes if query.is_request else QUERY_FRAME_SIZE_BYTES
        end_us = start_us + radio.airtime_us[size_bytes] + 2 * radio.turnaround_us
        self._reserved_us = range(start_us, end_us)
        return size_bytes
