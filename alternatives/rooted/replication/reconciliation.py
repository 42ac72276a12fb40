"""Under carrier sense, finds what this node lacks and says so in open requests.

An open request names its own sender as the server, so any neighbour may answer (`supplier.py`).
A relay's frames carry sketches of its version vectors, which show each neighbour on the tree what
either side lacks. A leaf speaks only if it differs from its parent. In an open request, `is_mutual`
says that the sender has more data queued, and `addresses` names the node to which it grants the
next frame (`access/reservations.py`). See journal/deep-meshes.md.
"""

from dataclasses import dataclass, field

from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from alternatives.rooted.mail.missing import MissingEntry
from alternatives.rooted.replication.intake import Intake
from alternatives.rooted.replication.inventory import (
    Coding,
    Comparison,
    Difference,
    Inventory,
    get_coding,
    get_page,
)
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.replication.supplier import Supplier
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import (
    SESSION_TAG_BITS,
    Content,
    Entry,
    MissingRange,
    Request,
    Summary,
    Topic,
)

MAX_RANGE_COUNT = 10
# What a relay's sketch corrects, by topic, unless it knows of more differences.
BASE_DIFFERENCE_COUNTS = (2, 5)
SPARE_DIFFERENCE_COUNT = 3
SKETCH_GROWTH_FACTOR = 3  # After a sketch that was too small.
MIN_SUMMARY_INTERVAL_S = 3
RELAY_GRACE_S = 1
LEAF_GRACE_S = 2
LEAF_WINDOW_S = 2
LEAF_WINDOW_PER_NEIGHBOUR_S = 0.2
REQUEST_INTERVAL_S = 4
BACKOFF_FACTOR = 1.4
MAX_GRANT_ATTEMPT_COUNT = 5  # Without progress, further requests for a lag wait for the backoff.
MAX_RELAY_INTERVAL_S = 15
MAX_LEAF_INTERVAL_S = 25
BACKFILL_PAUSE_S = 2.5  # More of a reply may follow within this time.
PEER_MARGIN_DB = 5  # Relays with such a link compare sketches even if the tree does not join them.
FRESH_EVIDENCE_US = 400 * SECOND_US  # Younger evidence needs no request if the cells are equal.


@dataclass(slots=True)
class Lag:
    """What the summaries of one topic and page have shown this node to lack."""

    due_us: int
    versions: dict[int, object] = field(default_factory=dict)  # What is held, by address.
    unknown_count: int = 0  # If a sketch was too small: the differences to allow for.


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
        self._lags: dict[Page, Lag] = {}
        self._difference_counts: dict[Page, int] = {}  # The most since this node's last summary.
        self._sent_pages_us: dict[Page, int] = {}
        self._summarized_us = DISTANT_PAST_US
        self._bids_us: dict[int, int] = {}  # Since when each neighbour has had data for this node.
        self._attempt_count = 0  # Requests for rows and heads since the last progress.
        self._backoff_us = 0
        self._progress_us = DISTANT_PAST_US
        self._jitter = self._context.rng.random()
        self._range_grace_us = self._draw_grace_us()
        self._range_backoff_us = 0
        self._has_granted = False
        self.has_new_bid = False  # The last frame was a child's bid.

    @property
    def has_bids(self) -> bool:
        return bool(self._bids_us)

    @property
    def _is_summarizer(self) -> bool:
        """Whether this node sends periodic summaries, because no parent speaks for it."""
        router = self._state.router
        return router.is_relay or router.parent is None

    def start_access(self) -> None:
        """Forget what was known before any rounds, which have sent the own row since."""
        self._inventory.note_own_row_sent()
        self._lags.clear()
        self._bids_us.clear()

    def note_frame(self, frame: Frame, sender: Neighbour, now_us: int) -> int:
        """Take a frame whose content has been merged; return when to reply to it."""
        content, self.has_new_bid = frame.content, False
        self.supplier.note_content(content, frame.sender, now_us)
        if content.records or content.items or content.own_record:
            self._note_progress(now_us)
        if content.request is None or content.request.server != frame.sender:
            return NEVER_US
        self._note_request(content.request, sender, now_us)
        self.supplier.supply_later_sessions(content)
        return self.supplier.reply_us

    def get_repair_us(self) -> int:
        return max(self._intake.repaired_us, self.supplier.repaired_us)

    def get_due_us(self) -> int:
        due_us = min((lag.due_us for lag in self._lags.values()), default=NEVER_US)
        due_us = max(due_us, self._backoff_us)
        for address, bid_us in self._bids_us.items():
            if address in self._state.router.children:
                due_us = min(due_us, bid_us)
        for missing in self._state.inbox.missing_entries.values():
            due_us = min(due_us, max(self._get_range_due_us(missing), self._range_backoff_us))
        return due_us

    def build_request(self, has_own_row: bool, is_granted: bool, now_us: int) -> Request | None:
        """Return what this node lacks, a relay's summaries, and its grant to one neighbour."""
        if has_own_row:
            self._inventory.note_own_row_sent()
        if is_granted:
            self._backoff_us = now_us
            for lag in self._lags.values():
                lag.due_us = min(lag.due_us, now_us)
        if is_granted or self._bids_us:
            self._summarized_us = DISTANT_PAST_US
        summaries = tuple(filter(None, (self._build_summary(topic, now_us) for topic in Topic)))
        is_asked = self._bids_us or (is_granted and not self._is_summarizer)
        soon_us = NEVER_US if is_asked else now_us
        ranges = tuple(map(describe_range, self._list_due_entries(soon_us)[:MAX_RANGE_COUNT]))
        if not (ranges or summaries):
            return None
        # A frame with a grant has no window, so the two take turns.
        is_grant_due = not (self._has_granted and self._state.load.congestion.slot_count)
        parent = self._state.router.parent
        grantees = sorted(
            self._bids_us,
            key=lambda each: (parent is not None and each == parent.address, self._bids_us[each]),
        )[:is_grant_due]
        return Request(self._context.address, tuple(grantees), ranges, summaries)

    def note_sent(self, content: Content, now_us: int) -> None:
        self.supplier.note_sent(content, now_us)
        address = self._context.address
        if content.own_record or any(each.address == address for each in content.records):
            self._inventory.note_own_row_sent()
        if (request := content.request) is None:
            return
        self._has_granted = bool(request.addresses)
        for address in request.addresses:
            self._bids_us.pop(address, None)
        is_attempt = False
        for summary in request.summaries:
            page = summary.topic, get_page(summary)
            self._sent_pages_us[page] = self._summarized_us = now_us
            self._difference_counts.pop(page, None)
            is_attempt |= self._lags.pop(page, None) is not None
        if request.ranges:
            self._range_backoff_us = now_us + self._get_interval_us(0)
        if request.is_mutual and not self._is_summarizer:  # It asks for a grant.
            is_attempt = True
            self._postpone_ranges(
                tuple(map(describe_range, self._list_due_entries(now_us))), 0, now_us
            )
        else:
            self._postpone_ranges(request.ranges, 0, now_us)
        self._jitter, self._range_grace_us = self._context.rng.random(), self._draw_grace_us()
        if is_attempt:
            self._backoff_us = now_us + self._get_interval_us(self._attempt_count)
            self._attempt_count += 1

    def _list_due_entries(self, now_us: int) -> list[MissingEntry]:
        soon_us = now_us + self._context.scale_delay_us(REQUEST_INTERVAL_S / 3)
        entries = self._state.inbox.missing_entries.values()
        return sorted(
            (each for each in entries if self._get_range_due_us(each) <= soon_us),
            key=lambda each: (each.requested_us, not each.is_blocking),
        )

    def _build_summary(self, topic: Topic, now_us: int) -> Summary | None:
        inventory = self._inventory
        omitted = self._intake.unresolved_us if topic is Topic.ROWS else {}
        lags = {key: lag for key, lag in self._lags.items() if key[0] is topic}
        if lags:
            page = min(lags, key=lambda key: lags[key].due_us)
            lag = lags[page]
            if not self._is_summarizer:
                if not lag.unknown_count:
                    return inventory.describe_addresses(topic, list(lag.versions), omitted, now_us)
                if now_us < max(lag.due_us, self._backoff_us):
                    return None
        elif self._is_summarizer:
            pages = [(topic, index) for index in inventory.list_pages(topic)]
            page = min(pages, key=lambda key: self._sent_pages_us.get(key, DISTANT_PAST_US))
            interval_us = self._context.scale_delay_us(MIN_SUMMARY_INTERVAL_S)
            if now_us < self._summarized_us + interval_us:
                return None
        else:
            return None
        count = max(
            BASE_DIFFERENCE_COUNTS[topic] + len(omitted),
            self._difference_counts.get(page, 0),
            lags[page].unknown_count if lags else 0,
        )
        return inventory.describe_page(topic, page[1], count, omitted, now_us)

    def _draw_grace_us(self) -> int:
        """Return how long a need waits for data that is on its way, or for another's request."""
        if self._is_summarizer:
            return self._context.draw_delay_us(RELAY_GRACE_S / 2, 3 * RELAY_GRACE_S / 2)
        crowd_size = len(self._state.neighbours.table)
        window_s = LEAF_WINDOW_S + LEAF_WINDOW_PER_NEIGHBOUR_S * crowd_size
        return self._context.draw_delay_us(LEAF_GRACE_S, LEAF_GRACE_S + window_s)

    def _get_interval_us(self, attempt_count: int) -> int:
        limit_s = MAX_RELAY_INTERVAL_S if self._is_summarizer else MAX_LEAF_INTERVAL_S
        interval_s = min(REQUEST_INTERVAL_S * BACKOFF_FACTOR ** min(attempt_count, 10), limit_s)
        return self._context.scale_delay_us(interval_s * (0.75 + self._jitter / 2))

    def _get_range_due_us(self, missing: MissingEntry) -> int:
        backfilled_us = self._intake.backfilled_us.get(missing.id.sender, DISTANT_PAST_US)
        return self._range_grace_us + max(
            missing.since_us,
            backfilled_us + self._context.scale_delay_us(BACKFILL_PAUSE_S),
            missing.requested_us + self._get_interval_us(missing.request_count),
        )

    def _get_version(self, topic: Topic, address: int) -> object:
        if topic is Topic.ROWS:
            return self._inventory.get_row(address)
        return self._state.digests.list_hashes(topic).get(address)

    def _note_progress(self, now_us: int) -> None:
        has_progress = self._intake.repaired_us > self._progress_us
        self._progress_us = self._intake.repaired_us
        for page, lag in list(self._lags.items()):
            for address, version in list(lag.versions.items()):
                if self._get_version(page[0], address) != version:
                    del lag.versions[address]
                    has_progress = True
            if not (lag.versions or lag.unknown_count):
                del self._lags[page]
        if has_progress:
            self._reset_backoff(now_us)

    def _reset_backoff(self, now_us: int) -> None:
        self._attempt_count = 0
        self._backoff_us = min(self._backoff_us, now_us + self._get_interval_us(0))

    def _note_request(self, request: Request, sender: Neighbour, now_us: int) -> None:
        state, supplier, route = self._state, self.supplier, sender.route
        is_parent, is_child = sender is state.router.parent, sender.address in state.router.children
        is_reference = is_parent or is_child or self._is_peer(sender, now_us)
        is_responsible = (is_parent or is_child) and self._is_summarizer
        is_granted = self._context.address in request.addresses
        is_reference |= is_granted
        supplier.begin_answer(sender, is_responsible or is_granted, request.addresses, now_us)
        has_data = request.is_mutual and (is_parent or is_child)
        for missing in request.ranges:
            supplier.supply_range(missing)
        for summary in request.summaries:
            if not is_reference and route is not None and route.is_relay:
                continue
            comparison = self._inventory.compare_summary(summary, now_us)
            if comparison is not None:
                self._note_holder(summary.topic, comparison, sender.address)
                supplier.supply_differences(summary.topic, comparison)
            if is_reference:
                is_behind = self._note_comparison(summary, comparison, is_parent, now_us)
                has_data |= is_behind and self._attempt_count < MAX_GRANT_ATTEMPT_COUNT
        self.has_new_bid = has_data and is_child and not request.summaries and not request.ranges
        if has_data and self._is_summarizer:
            self._bids_us.setdefault(sender.address, now_us + self._draw_grace_us())
        elif request.summaries:
            self._bids_us.pop(sender.address, None)
        parent = state.router.parent
        is_sibling = route is not None and parent is not None and route.parent == parent.address
        if not self._is_summarizer and (is_parent or is_sibling):
            # The parent passes on what it gets.
            delay_us = self._context.scale_delay_us(MAX_RELAY_INTERVAL_S * is_parent)
            self._postpone_ranges(request.ranges, delay_us + self._range_grace_us, now_us)

    def _is_peer(self, sender: Neighbour, now_us: int) -> bool:
        return (
            self._is_summarizer
            and sender.route is not None
            and sender.route.is_relay
            and self._state.neighbours.estimate_link_margin_db(sender, now_us) >= PEER_MARGIN_DB
        )

    def _note_holder(self, topic: Topic, comparison: Comparison, neighbour: int) -> None:
        """A summary acknowledges the queued data that it includes."""
        backlog = self._state.backlog
        lacking = {each.address for each in comparison.differences if each.lead >= 0}
        tasks = (
            list(backlog.rows.items())
            if topic is Topic.ROWS
            else [
                (item.id.sender, task)
                for item, task in backlog.items.items()
                if isinstance(item, Entry) and not item.is_backfill
            ]
        )
        for address, task in tasks:
            if address in comparison.addresses and address not in lacking:
                task.holders.add(neighbour)

    def _note_comparison(
        self,
        summary: Summary,
        comparison: Comparison | None,
        is_parent: bool,
        now_us: int,
    ) -> bool:
        """Return whether the summary's sender may have something that this node lacks."""
        topic, page = summary.topic, (summary.topic, get_page(summary))
        lag = self._lags.pop(page, None) or Lag(now_us + self._draw_grace_us())
        is_sole_reference, is_behind = not self._is_summarizer, comparison is None
        if comparison is None:
            count = SKETCH_GROWTH_FACTOR * (len(summary.hashes) // 2)
            lag.unknown_count = max(lag.unknown_count, count)
        else:
            count = len(comparison.differences) + SPARE_DIFFERENCE_COUNT
            if get_coding(summary) != Coding.EXCERPT:
                self._difference_counts[page] = max(self._difference_counts.get(page, 0), count)
            if is_sole_reference:
                lag.versions, lag.unknown_count = {}, 0
            for difference in comparison.differences:
                if self._is_lagging(topic, difference, now_us):
                    lag.versions[difference.address] = self._get_version(topic, difference.address)
                    is_behind = True
            if topic is Topic.ROWS:
                self._review_unresolved_rows(comparison)
        if not (lag.versions or lag.unknown_count):
            if is_parent:
                self._reset_backoff(now_us)
            return False
        self._lags[page] = lag
        return is_behind

    def _is_lagging(self, topic: Topic, difference: Difference, now_us: int) -> bool:
        address = difference.address
        if difference.lead > 0 or difference.other_counter is None:
            return False
        if topic is Topic.HEADS:
            return True
        if address == self._context.address:
            return False
        return not (
            difference.is_hash_equal
            and self._state.replica.is_alive(address)
            and self._inventory.get_row_age_us(address, now_us) < FRESH_EVIDENCE_US
        )

    def _review_unresolved_rows(self, comparison: Comparison) -> None:
        """A complete record from a neighbour that is not ahead would not resolve anything."""
        ahead = {each.address for each in comparison.differences if each.lead <= 0}
        unresolved_us = self._intake.unresolved_us
        for address in [each for each in unresolved_us if each in comparison.addresses]:
            if address not in ahead:
                del unresolved_us[address]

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
