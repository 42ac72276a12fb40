"""The request that a server owes in return, so that the requester sends what the server lacks."""

from alternatives.rooted.replication.head_vectors import HeadVectors
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import SALT_BITS, Request
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

MAX_BUCKET_COUNT = 48
OVERHEAD_BYTES = 10  # Of a request, beside the codes of its vector.
MIN_MERGE_LAG_COUNT = 3


class MutualRequests:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._vectors = HeadVectors(state)
        self.owed: Request | None = None  # It still has the requester's hashes and codes.

    def note_request(self, request: Request, requester: int) -> None:
        """A root that lags in several rings of one page sends a vector of all the senders."""
        heads = request.heads
        if heads and self._state.router.is_root:
            if self.owed and self.owed.heads:
                return
            if self._vectors.count_lags(heads) >= MIN_MERGE_LAG_COUNT:
                heads = heads._replace(address_count=MAX_NODE_COUNT)
        self.owed = request._replace(server=requester, heads=heads)

    def build_request(self, size_bytes: int) -> Request | None:
        """The root also names the outage that it answers, which ends the readers' absences."""
        state, owed = self._state, self.owed
        if owed is None:
            return None
        request = Request(owed.server, intervals=owed.intervals if state.router.is_root else ())
        if owed.summaries:
            summary = state.digests.summarize_rows(
                state.context.rng.getrandbits(SALT_BITS), MAX_BUCKET_COUNT
            )
            request = request._replace(summaries=(summary,))
        if owed.heads:
            heads = self._vectors.describe_page(size_bytes - OVERHEAD_BYTES, owed.heads)
            request = request._replace(heads=heads)
        return request

    def note_request_sent(self, sent: Request) -> None:
        """The addresses that the vector of `sent` left out are still owed."""
        owed, self.owed = self.owed, None
        if (
            owed
            and owed.heads
            and sent.heads
            and sent.heads.address_count < owed.heads.address_count
        ):
            count = sent.heads.address_count
            heads = owed.heads._replace(
                first_address=(owed.heads.first_address + count) % MAX_NODE_COUNT,
                address_count=owed.heads.address_count - count,
            )
            self.owed = Request(owed.server, heads=heads)
