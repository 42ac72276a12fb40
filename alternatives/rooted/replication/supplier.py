"""Under carrier sense, queues what a neighbour's open request shows that it lacks.

A relay answers its neighbours on the tree at once. Any other holder volunteers for a need that
persists, after a random delay, unless it hears another node do so. Repair therefore works on a
broken tree too, and from a leaf toward its parent.
"""

from dataclasses import dataclass, replace

from alternatives.rooted.cells.records import Form
from alternatives.rooted.cells.rows import Row
from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.backoff import draw_crowd_delay_us
from alternatives.rooted.replication.forms import has_text_since, is_session_provable
from alternatives.rooted.replication.inventory import Comparison, Difference, Inventory
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import (
    SESSION_TAG_BITS,
    Content,
    Entry,
    Item,
    MissingRange,
    Notice,
    NoticeKind,
    Topic,
)

NEED_MEMORY_S = 100
# A need is answered each time up to this count, and then less often: the answer may be useless.
PROMPT_ANSWER_COUNT = 5
LATE_ANSWER_INTERVAL = 3
# How often a need must show before a child, another good neighbour or a weak one volunteers.
CHILD_NEED_COUNT = 2
VOLUNTEER_NEED_COUNT = 3
WEAK_VOLUNTEER_NEED_COUNT = 5
DOUBTFUL_NEED_COUNT = 3  # Added if the ticks do not show which side is ahead.
VOLUNTEER_MARGIN_DB = 3
REPLY_S = 2  # Volunteers wait for the responsible node's reply.
VOLUNTEER_WINDOW_S = 3
VOLUNTEER_WINDOW_PER_NEIGHBOUR_S = 0.3
OWN_WINDOW_S = 1.5  # For a leaf's own data.
OWN_WINDOW_PER_NEIGHBOUR_S = 0.15
CHILD_WINDOW_S = 3  # The children of one relay are often hidden from each other.
MAX_RANGE_ENTRY_COUNT = 32
MAX_GUESS_COUNT = 2  # The newest entries are what is missing, unless the streams differ.
MAX_GUESSED_ENTRY_COUNT = 6  # For a neighbour that holds nothing of a sender.
MAX_QUEUED_COUNT = 160
MAX_BRIEF_ANSWER_COUNT = 5
MAX_ROW_AGE_US = 780 * SECOND_US  # A neighbour may already count an older row as not held.

Key = Item | int  # An item, or the address of a row.


@dataclass(slots=True)
class Offer:
    requesters: set[int]
    is_volunteered: bool
    subject: tuple[Topic, int] | None  # The symbol that showed the need; None for a range.


class Supplier:
    def __init__(self, state: NodeState, inventory: Inventory) -> None:
        self._state = state
        self._context = state.context
        self._inventory = inventory
        self._needs: dict[tuple[object, ...], tuple[int, int]] = {}  # (count, last time)
        self._offers: dict[Key, Offer] = {}
        self._requester: Neighbour
        self._is_responsible = False
        self._due_us = self._own_due_us = self._now_us = 0
        self.has_failed_uplink = False  # The last frame repeats a need that this node answered.
        self.repaired_us = DISTANT_PAST_US  # When a neighbour last needed a complete record.
        self.reply_us = NEVER_US  # When the last request is to be answered, ahead of the ration.

    @property
    def serves_parent(self) -> bool:
        """Whether this node must answer a need of its parent."""
        parent = self._state.router.parent
        return parent is not None and any(
            parent.address in offer.requesters and not offer.is_volunteered and self._get_task(key)
            for key, offer in self._offers.items()
        )

    def has_other_items(self, now_us: int) -> bool:
        """Return whether an item is due for a neighbour that would not grant a long frame."""
        parent = self._state.router.parent
        return any(
            not isinstance(key, int) and (parent is None or parent.address not in offer.requesters)
            for key, offer in self._offers.items()
            if (task := self._get_task(key)) and task.due_us <= now_us
        )

    def begin_answer(
        self, requester: Neighbour, is_responsible: bool, grantees: tuple[int, ...], now_us: int
    ) -> None:
        """The grantee answers first, then the requester's parent, its children and volunteers."""
        context, route = self._context, requester.route
        self._requester, self._now_us = requester, now_us
        self._is_responsible = is_responsible
        self.reply_us = NEVER_US
        if context.address in grantees:
            self._due_us = self._own_due_us = now_us
        elif is_responsible and grantees:  # The requester's next frame shows what is left.
            self._due_us = self._own_due_us = now_us + context.draw_delay_us(
                2 * REPLY_S, 3 * REPLY_S
            )
        elif is_responsible and route and route.parent == context.address:
            self._due_us = self._own_due_us = now_us + context.draw_delay_us(0.02, 0.1)
        elif is_responsible:
            self._due_us = self._own_due_us = now_us + context.draw_delay_us(0.3, CHILD_WINDOW_S)
        else:
            crowd_size = len(self._state.neighbours.table)
            window_s = OWN_WINDOW_S + OWN_WINDOW_PER_NEIGHBOUR_S * crowd_size
            self._own_due_us = now_us + context.draw_delay_us(0.3, window_s)
            self._due_us = self._draw_volunteer_due_us(now_us)

    def supply_range(self, missing: MissingRange) -> None:
        for stream in self._state.rings.list_streams(missing.sender):
            if stream.session_id % (1 << SESSION_TAG_BITS) == missing.session_tag:
                entries = stream.list_entries(missing.first_number, missing.entry_count)
                if entries and self._admit_need(*missing[:3], entries[0].id.number):
                    self._offer_items(entries[:MAX_RANGE_ENTRY_COUNT], missing.sender, None)

    def supply_differences(self, topic: Topic, comparison: Comparison) -> None:
        differences = {each.address: each for each in comparison.differences}
        for key, offer in list(self._offers.items()):
            if offer.subject is not None and offer.subject[0] is topic:
                address = offer.subject[1]
                if address in comparison.addresses and address not in differences:
                    self._withdraw_offer(key, self._requester.address)
        for difference in comparison.differences:
            if difference.own_counter is None:
                continue
            if topic is Topic.ROWS:
                self._supply_row(difference)
            else:
                self._supply_ring(difference, difference.own_counter)

    def supply_later_sessions(self, content: Content) -> None:
        """Ticks do not order two sessions, but a complete record shows its sender's epoch."""
        for record in content.records:
            row = self._inventory.get_row(record.address)
            if row and record.session and record.session[0] < row.epoch and self._is_responsible:
                self._offer_row(record.address, Form.COMPLETE)

    def note_content(self, content: Content, sender: int, now_us: int) -> None:
        """Withdraw the offers that another node, or the requester itself, has just sent."""
        self.has_failed_uplink = False
        rivals: set[int] = set()  # The requesters that another node is serving.
        for key in self._list_offered_keys(content):
            offer, task = self._offers[key], self._get_task(key)
            if task is None or sender in task.holders or not isinstance(key, int):
                if offer.is_volunteered:
                    rivals |= offer.requesters
                for requester in set(offer.requesters) if offer.is_volunteered else [sender]:
                    self._withdraw_offer(key, requester)
        if rivals:
            due_us = self._draw_volunteer_due_us(now_us)
            for key, offer in self._offers.items():
                task = self._get_task(key)
                if task is not None and offer.is_volunteered and offer.requesters <= rivals:
                    task.due_us = max(task.due_us, due_us)

    def note_sent(self, content: Content, now_us: int) -> None:
        keys = self._list_offered_keys(content)
        served = {each for key in keys for each in self._offers.pop(key).requesters}
        if content.request is not None and content.request.is_mutual:
            served = {each for offer in self._offers.values() for each in offer.requesters}
        for key, offer in list(self._offers.items()):
            if (requesters := offer.requesters & served) and not self._state.router.is_relay:
                # The rest waits for the next request, which shows whether this link works.
                for requester in requesters:
                    self._withdraw_offer(key, requester)

    def expire_history(self, now_us: int) -> None:
        since_us = now_us - self._get_memory_us()
        self._needs = {key: need for key, need in self._needs.items() if need[1] > since_us}
        self._offers = {key: offer for key, offer in self._offers.items() if self._get_task(key)}

    def _draw_volunteer_due_us(self, now_us: int) -> int:
        crowd_size = len(self._state.neighbours.table)
        window_s = VOLUNTEER_WINDOW_S + VOLUNTEER_WINDOW_PER_NEIGHBOUR_S * crowd_size
        delay_us = draw_crowd_delay_us(self._context, crowd_size, window_s)
        return now_us + self._context.scale_delay_us(REPLY_S) + delay_us

    def _get_memory_us(self) -> int:
        return self._context.scale_delay_us(NEED_MEMORY_S)

    def _get_task(self, key: Key) -> Task | None:
        backlog = self._state.backlog
        return backlog.rows.get(key) if isinstance(key, int) else backlog.items.get(key)

    def _list_offered_keys(self, content: Content) -> list[Key]:
        if not self._offers:
            return []
        records = filter(None, (content.own_record, *content.records))
        keys: list[Key] = [*content.items, *(each.address for each in records)]
        return [key for key in dict.fromkeys(keys) if key in self._offers]

    def _withdraw_offer(self, key: Key, requester: int) -> None:
        offer, task, backlog = self._offers[key], self._get_task(key), self._state.backlog
        offer.requesters.discard(requester)
        if not offer.requesters:
            del self._offers[key]
            if task is not None and task.priority is Priority.REPAIR:
                if isinstance(key, int):
                    del backlog.rows[key]
                else:
                    del backlog.items[key]

    def _admit_need(self, owner: int, *subject: object) -> int:
        """Return how often this node has answered the need, this time included; 0 for silence."""
        state, requester = self._state, self._requester
        key = (requester.address, owner, *subject)
        count, seen_us = self._needs.get(key, (0, DISTANT_PAST_US))
        count = count + 1 if self._now_us - seen_us < self._get_memory_us() else 1
        self._needs[key] = (count, self._now_us)
        count -= self._get_least_need_count(owner) - 1
        self.has_failed_uplink |= (
            count > 1 and self._is_responsible and requester is state.router.parent
        )
        if count > PROMPT_ANSWER_COUNT and count % LATE_ANSWER_INTERVAL:
            return 0
        return max(0, count)

    def _get_least_need_count(self, owner: int) -> int:
        """Return how often a need for data of `owner` must show before this node answers."""
        state, requester = self._state, self._requester
        if self._is_responsible:
            return 1
        if requester is state.router.parent:
            return 1 if owner == self._context.address else CHILD_NEED_COUNT
        margin_db = state.neighbours.estimate_link_margin_db(requester, self._now_us)
        return (
            VOLUNTEER_NEED_COUNT if margin_db >= VOLUNTEER_MARGIN_DB else WEAK_VOLUNTEER_NEED_COUNT
        )

    def _supply_row(self, difference: Difference) -> None:
        state, address, lead = self._state, difference.address, difference.lead
        row = self._inventory.get_row(address)
        age_us = self._inventory.get_row_age_us(address, self._now_us)
        if row is None or lead < 0 or age_us > MAX_ROW_AGE_US:
            return
        publisher = state.publisher
        if address == self._context.address and (publisher.attempt_count or publisher.is_unknown):
            if self._requester is state.router.parent:
                # Each failure suggests more hidden siblings, which the same summary has alerted.
                delay_us = (self._own_due_us - self._now_us) * max(1, publisher.attempt_count) ** 2
                publisher.hasten_retry(self._now_us + delay_us)
            return
        if difference.other_counter is None:
            self.repaired_us = self._now_us
        task = state.backlog.rows.get(address)
        form = Form.BRIEF if self._accepts_brief_record(row, difference, age_us) else Form.COMPLETE
        if task is not None and not task.send_count:
            if lead > 0:
                task.form = max(task.form, form)
            if address not in self._offers:
                return
        count = self._admit_need(address, difference.own_counter, difference.other_counter)
        if not lead and not difference.is_counter_equal:
            count -= 1 if self._is_responsible else DOUBTFUL_NEED_COUNT
        if count > 0:
            form = Form.COMPLETE if count > MAX_BRIEF_ANSWER_COUNT else form
            self._offer_row(address, form)

    @staticmethod
    def _accepts_brief_record(row: Row, difference: Difference, age_us: int) -> bool:
        """Return whether the neighbour's row, if it is of this session, has the texts and proof."""
        if difference.other_counter is None or difference.lead < 0:
            return False
        if not difference.lead and not difference.is_counter_equal:
            return False
        other_tick = row.tick - difference.lead
        return is_session_provable(other_tick, age_us) and not has_text_since(row, other_tick)

    def _supply_ring(self, difference: Difference, entry_count: int) -> None:
        """Send the newest entries. If that does not help, send the heads."""
        rings, sender, lead = self._state.rings, difference.address, difference.lead
        count = self._admit_need(sender, Topic.HEADS, entry_count, difference.other_counter)
        if difference.other_counter is None:
            lead = entry_count if entry_count <= MAX_GUESSED_ENTRY_COUNT else 0
        items: list[Item] = []
        if lead > 0 and 0 < count <= MAX_GUESS_COUNT:
            for stream in rings.list_streams(sender)[::-1]:
                if lead > 0:
                    items[:0] = stream.list_entries(max(1, stream.entry_count - lead + 1), 0)
                lead -= stream.entry_count
        if count > 1 + (difference.lead < 0) or (count and not items and difference.lead >= 0):
            for head in rings.list_heads(sender):
                stream = rings.streams[sender][head.session_id]
                # A preface decides which streams count as heads.
                items += (
                    stream.list_entries(1, 1) if stream.preface and count > MAX_GUESS_COUNT else ()
                )
                items.append(Notice(NoticeKind.HEAD, stream.get_id(head.entry_count)))
        self._offer_items(items, sender, (Topic.HEADS, sender))

    def _get_due_us(self, owner: int) -> int:
        return self._own_due_us if owner == self._context.address else self._due_us

    def _note_offer(self, key: Key, subject: tuple[Topic, int] | None) -> None:
        offer = self._offers.setdefault(key, Offer(set(), True, subject))
        offer.requesters.add(self._requester.address)
        offer.is_volunteered &= not self._is_responsible
        if self._is_responsible:
            self.reply_us = self._due_us

    def _offer_items(
        self, items: list[Item] | list[Entry], sender: int, subject: tuple[Topic, int] | None
    ) -> None:
        backlog, due_us = self._state.backlog, self._get_due_us(sender)
        for item in items[: max(0, MAX_QUEUED_COUNT - len(backlog.items))]:
            task = backlog.items.get(item)
            if task is None or item in self._offers:
                self._note_offer(item, subject)
                backfill = replace(item, is_backfill=True) if isinstance(item, Entry) else item
                backlog.add_item(backfill, Priority.REPAIR, due_us, self._now_us, 1)
            elif self._is_responsible and not task.awaits_acknowledgement:
                self.reply_us = due_us
                task.holders.discard(self._requester.address)
                task.due_us, task.send_count = min(task.due_us, due_us), 0

    def _offer_row(self, address: int, form: Form) -> None:
        backlog = self._state.backlog
        if address in self._offers or address not in backlog.rows or self._is_responsible:
            self._note_offer(address, (Topic.ROWS, address))
            due_us = self._get_due_us(address)
            backlog.add_row(address, form, Priority.REPAIR, due_us, self._now_us, 1)
