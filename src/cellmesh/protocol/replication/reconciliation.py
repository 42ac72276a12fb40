"""Under carrier sense, finds what this node lacks and says so in open requests.

An open request names its own sender as the server, so any neighbour may answer (`supplier.py`).
A relay's version vectors of rows speak for its leaves, which ask only for what they lack. Vectors
of rings follow a difference between digests. In an open request, `is_mutual` asks for the
complete records of its addresses. See journal/deep-meshes.md.
"""

from cellmesh.protocol.cells.records import Form
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US
from cellmesh.protocol.mail.missing import MissingEntry
from cellmesh.protocol.replication.backlog import Priority
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.inventory import (
    PAGE_SIZE,
    Difference,
    Inventory,
    get_page,
    get_sender_load,
)
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.replication.supplier import FRESH_EVIDENCE_US, Supplier
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import (
    SESSION_TAG_BITS,
    Content,
    Entry,
    MissingRange,
    Request,
    Topic,
)

MAX_ADDRESS_COUNT = 24
MAX_RANGE_COUNT = 10
MAX_SUMMARY_COUNT = 2
MIN_VECTOR_INTERVAL_S = 5
VECTOR_INTERVAL_PER_OWNER_S = 0.25
VECTOR_BATCH_COUNT = 1.2  # The least interval between two vectors, in batch intervals.
RELAY_GRACE_S = 1.5
LEAF_GRACE_S = 3
LEAF_GRACE_PER_NEIGHBOUR_S = 0.25
REQUEST_INTERVAL_S = 4
BACKOFF_FACTOR = 1.4
MAX_RELAY_INTERVAL_S = 12
MAX_LEAF_INTERVAL_S = 25
BACKFILL_PAUSE_S = 2.5  # More of a reply may follow within this time.
SOLICITATION_S = 15  # After its own vector, a leaf answers its parent's at once.
MAX_UNRESOLVED_REQUEST_COUNT = 3
PEER_MARGIN_DB = 5  # Relays with such a link compare digests even if the tree does not join them.

Page = tuple[Topic, int]


def describe_range(missing: MissingEntry) -> MissingRange:
    sender, session_id, number = missing.id
    return MissingRange(sender, session_id % (1 << SESSION_TAG_BITS), number, missing.entry_count)


class Reconciler:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self._inventory = Inventory(state)
        self.supplier = Supplier(state, self._inventory)
        self._lagging_rows: dict[int, tuple[int, int]] = {}  # By address: (held tick, due time).
        self._due_pages_us: dict[int, int] = {}  # Of heads.
        self._sent_pages_us: dict[Page, int] = {}
        self._differing_digests: dict[int, int | None] = {}  # By neighbour.
        self._unresolved_counts: dict[int, int] = {}
        self._attempt_count = 0  # Requests for rows and heads since the last progress.
        self._backoff_us = 0
        self._progress_us = DISTANT_PAST_US
        self._jitter = self._context.rng.random()

    @property
    def _is_summarizer(self) -> bool:
        """Whether this node sends periodic vectors, because no parent speaks for it."""
        router = self._state.router
        return router.is_relay or router.parent is None

    def note_frame(self, frame: Frame, sender: Neighbour, now_us: int) -> int:
        """Take a frame whose content has been merged; return when to reply to it."""
        state, content = self._state, frame.content
        self.supplier.note_content(content, frame.sender)
        is_adjacent = sender is state.router.parent or frame.sender in state.router.children
        self._note_progress(now_us)
        digest = content.digests[Topic.HEADS]
        if (
            digest is not None
            and state.backlog.items
            and digest == state.digests.compute_digest(Topic.HEADS)
        ):
            for item, task in state.backlog.items.items():  # The neighbour knows of all of them.
                if isinstance(item, Entry) and task.priority is Priority.URGENT:
                    task.holders.add(frame.sender)
        if digest is not None and (is_adjacent or self._is_peer(sender, now_us)):
            self._differing_digests[frame.sender] = digest
        reply_us = NEVER_US
        if content.request is not None and content.request.server == frame.sender:
            self._note_request(content.request, sender, is_adjacent, now_us)
            reply_us = self.supplier.reply_us
        self._review_digests(now_us)
        return reply_us

    def get_due_us(self) -> int:
        due_us = min((each[1] for each in self._lagging_rows.values()), default=NEVER_US)
        due_us = min(due_us, self._get_unresolved_due_us(), *self._due_pages_us.values())
        due_us = max(due_us, self._backoff_us)
        for missing in self._state.inbox.missing_entries.values():
            due_us = min(due_us, self._get_range_due_us(missing))
        return due_us

    def build_request(self, batch_interval_us: int, now_us: int) -> Request | None:
        """Return what is due, and a relay's periodic vector."""
        inventory, unresolved = self._inventory, set(self._intake.unresolved_us)
        pages: list[Page] = []
        addresses: list[int] = []
        is_complete = False
        if now_us >= self._backoff_us:
            pages += (
                (Topic.HEADS, page)
                for page, due_us in self._due_pages_us.items()
                if due_us <= now_us
            )
            is_complete = now_us >= self._get_unresolved_due_us()
            if is_complete:
                addresses = sorted(list(self._intake.unresolved_us)[:MAX_ADDRESS_COUNT])
            elif any(due_us <= now_us for _, due_us in self._lagging_rows.values()):
                addresses = sorted(list(self._lagging_rows)[:MAX_ADDRESS_COUNT])
        if (
            self._is_summarizer
            and (page := self._find_periodic_page(batch_interval_us, now_us)) is not None
        ):
            pages.append(page)
        summaries = tuple(
            inventory.describe_page(
                topic, page, unresolved if topic is Topic.ROWS else set(), now_us
            )
            for topic, page in pages[:MAX_SUMMARY_COUNT]
        )
        soon_us = now_us + self._context.scale_delay_us(REQUEST_INTERVAL_S / 3)
        due_entries = [
            each
            for each in self._state.inbox.missing_entries.values()
            if self._get_range_due_us(each) <= soon_us
        ]
        due_entries.sort(key=lambda each: (each.requested_us, not each.is_blocking))
        ranges = tuple(map(describe_range, due_entries[:MAX_RANGE_COUNT]))
        if not (addresses or ranges or summaries):
            return None
        return Request(self._context.address, tuple(addresses), ranges, summaries, is_complete)

    def note_sent(self, content: Content, now_us: int) -> None:
        self.supplier.note_sent(content, now_us)
        if (request := content.request) is None:
            return
        is_attempt = bool(request.addresses)
        for address in request.addresses:
            self._lagging_rows.pop(address, None)
        if request.is_mutual:
            self._note_unresolved_request(request.addresses, now_us)
        for summary in request.summaries:
            self._sent_pages_us[summary.topic, get_page(summary)] = now_us
            if summary.topic is Topic.HEADS:
                is_attempt = True
                del self._due_pages_us[get_page(summary)]
                if not self._due_pages_us:
                    self._differing_digests.clear()
        self._postpone_ranges(request.ranges, 0, now_us)
        self._jitter = self._context.rng.random()
        if is_attempt:
            self._backoff_us = now_us + self._get_interval_us(self._attempt_count)
            self._attempt_count += 1

    def _is_peer(self, sender: Neighbour, now_us: int) -> bool:
        margin_db = self._state.neighbours.estimate_link_margin_db(sender, now_us)
        return self._is_summarizer and margin_db >= PEER_MARGIN_DB

    def _get_grace_us(self) -> int:
        """Return how long a need waits for data that is on its way, or for another's request."""
        if self._is_summarizer:
            return self._context.scale_delay_us(RELAY_GRACE_S * (0.5 + self._jitter))
        crowd_s = LEAF_GRACE_PER_NEIGHBOUR_S * len(self._state.neighbours.table)
        return self._context.scale_delay_us(LEAF_GRACE_S + self._jitter * (2 + crowd_s))

    def _get_interval_us(self, attempt_count: int) -> int:
        limit_s = MAX_RELAY_INTERVAL_S if self._is_summarizer else MAX_LEAF_INTERVAL_S
        interval_s = min(REQUEST_INTERVAL_S * BACKOFF_FACTOR ** min(attempt_count, 10), limit_s)
        return self._context.scale_delay_us(interval_s * (0.75 + self._jitter / 2))

    def _get_range_due_us(self, missing: MissingEntry) -> int:
        grace_us = self._get_grace_us()
        backfilled_us = self._intake.backfilled_us.get(missing.id.sender, DISTANT_PAST_US)
        return max(
            missing.since_us + grace_us,
            backfilled_us + grace_us + self._context.scale_delay_us(BACKFILL_PAUSE_S),
            missing.requested_us + grace_us + self._get_interval_us(missing.request_count),
        )

    def _find_periodic_page(self, batch_interval_us: int, now_us: int) -> Page | None:
        pages = [(Topic.ROWS, page) for page in self._inventory.list_pages(Topic.ROWS)]
        times_us = [self._sent_pages_us.get(page, DISTANT_PAST_US) for page in pages]
        owner_count = min(len(self._state.replica.known_records), PAGE_SIZE)
        interval_s = max(MIN_VECTOR_INTERVAL_S, VECTOR_INTERVAL_PER_OWNER_S * owner_count)
        if now_us < max(times_us) + max(
            self._context.scale_delay_us(interval_s), int(VECTOR_BATCH_COUNT * batch_interval_us)
        ):
            return None
        return pages[times_us.index(min(times_us))]

    def _note_progress(self, now_us: int) -> None:
        records = self._state.replica.records
        repaired = [
            address
            for address, (tick, _) in self._lagging_rows.items()
            if (record := records[address]) is None or record.whole_row.tick != tick
        ]
        for address in repaired:
            del self._lagging_rows[address]
            self._attempt_count = 0
        if self._intake.repaired_us > self._progress_us:
            self._progress_us, self._attempt_count = self._intake.repaired_us, 0
            self._backoff_us = min(self._backoff_us, now_us + self._get_interval_us(0))

    def _review_digests(self, now_us: int) -> None:
        if not self._differing_digests:
            return
        digest = self._state.digests.compute_digest(Topic.HEADS)
        self._differing_digests = {
            address: other for address, other in self._differing_digests.items() if other != digest
        }
        if not self._differing_digests:
            self._attempt_count = min(self._attempt_count, 1)
            self._due_pages_us.clear()
        elif not self._due_pages_us:
            for page in self._inventory.list_pages(Topic.HEADS):
                self._due_pages_us[page] = now_us + self._get_grace_us()

    def _note_request(
        self, request: Request, sender: Neighbour, is_adjacent: bool, now_us: int
    ) -> None:
        state, supplier = self._state, self.supplier
        is_parent = sender is state.router.parent
        solicited_us = now_us - self._context.scale_delay_us(SOLICITATION_S)
        is_solicited = any(
            self._sent_pages_us.get((each.topic, get_page(each)), DISTANT_PAST_US) > solicited_us
            for each in request.summaries
            if each.topic is Topic.HEADS
        )
        is_responsible = is_adjacent and (self._is_summarizer or is_solicited)
        is_reference = is_parent or (self._is_summarizer and is_adjacent)
        supplier.begin_answer(sender, is_responsible, now_us)
        for address in request.addresses:
            supplier.supply_row(address, Form.COMPLETE if request.is_mutual else Form.BRIEF)
        for missing in request.ranges:
            supplier.supply_range(missing)
        for summary in request.summaries:
            if is_parent:
                state.load.note_parent_load(get_sender_load(summary), now_us)
            for difference in self._inventory.compare_page(summary, now_us):
                is_behind = difference.lead <= 0 and difference.other_counter is not None
                if summary.topic is Topic.ROWS:
                    supplier.supply_row_difference(difference)
                    if is_behind and is_reference:
                        self._note_lagging_row(difference, now_us)
                elif (supplier.supply_ring_difference(difference) or is_behind) and is_reference:
                    # Each side may be ahead in another stream.
                    self._differing_digests[sender.address] = None
                    self._due_pages_us.setdefault(get_page(summary), now_us + self._get_grace_us())
        route, parent = sender.route, state.router.parent
        is_sibling = route is not None and parent is not None and route.parent == parent.address
        if not self._is_summarizer and (is_parent or is_sibling):
            self._postpone_ranges(request.ranges, self._get_grace_us(), now_us)

    def _note_lagging_row(self, difference: Difference, now_us: int) -> None:
        state, address, lead = self._state, difference.address, difference.lead
        due_us = now_us + self._get_grace_us()
        record = state.replica.records[address]
        if address == self._context.address:
            return
        if record is None or not lead:
            self._intake.unresolved_us.setdefault(address, now_us)
        elif (
            not (difference.is_hash_equal and record.is_shown)
            or self._inventory.get_row_age_us(address, now_us) > FRESH_EVIDENCE_US
        ):
            self._lagging_rows.setdefault(address, (record.whole_row.tick, due_us))

    def _get_unresolved_due_us(self) -> int:
        return next(iter(self._intake.unresolved_us.values()), NEVER_US) + self._get_grace_us()

    def _note_unresolved_request(self, addresses: tuple[int, ...], now_us: int) -> None:
        """The owner's next record, or a neighbour's vector, renews a need that is dropped."""
        unresolved_us = self._intake.unresolved_us
        counts = {address: self._unresolved_counts.get(address, 0) for address in unresolved_us}
        for address in addresses:
            counts[address] += 1
            del unresolved_us[address]
            if counts[address] < MAX_UNRESOLVED_REQUEST_COUNT:
                unresolved_us[address] = now_us
        self._unresolved_counts = counts

    def _postpone_ranges(
        self, ranges: tuple[MissingRange, ...], delay_us: int, now_us: int
    ) -> None:
        if not ranges:
            return
        starts = {each[:3] for each in ranges}
        for missing in self._state.inbox.missing_entries.values():
            if describe_range(missing)[:3] in starts:
                missing.request_count += 1
                missing.requested_us = now_us + delay_us
