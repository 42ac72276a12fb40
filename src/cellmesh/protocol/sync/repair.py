"""Repair: how a node finds what it lacks, asks for it, and answers others.

1. A relay sends salted hashes of ranges of a topic (`summaries.py`).
2. A node that wants the topic, and differs in a range, sends a salted Bloom filter of its records
   there. If that does not fit, it asks for hashes of smaller ranges, or gets the relay's filter if
   that has too few records there. Among many relays a summary also has counts, and a node that
   holds more than its sender seldom sends a filter.
3. A holder offers each record that is not in a filter. A relay that cannot explain a filter's bits
   sends its own, so records also travel from radios to relays.
4. A reader that knows which messages it waits for requests them by number.

It cannot stall while each link delivers some frames. Records change only by exact data: nothing is
solved for. Every topic is summarized again and again, over all its keys. Each hash and filter has
a new salt, so no false match recurs. A range that is too large gets smaller at each step. A
difference is dropped unrequested only after its range has changed or matched, and a later summary
restores it. Answers wait in one FIFO queue, which has a share of the turns (`relay.py`). Only what
an urgent message waits for overtakes the others, and for a limited time (`queue.py`).
"""

from collections.abc import Callable
from functools import partial, reduce
from itertools import pairwise
from typing import NamedTuple

from cellmesh.protocol.access.slots import SPREAD_ROUNDS, SlotGrid
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, NodeContext
from cellmesh.protocol.core.gaps import IDENTITY_NUMBERS, MissingMessages
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.recipients import list_recipients, map_recipient_names
from cellmesh.protocol.core.records import FORK, LOSS, MEMBER, Key, Message, Record, is_ring_ahead
from cellmesh.protocol.core.rows import TICK_US
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.sync.absences import Absences
from cellmesh.protocol.sync.call_repeats import CallRepeats
from cellmesh.protocol.sync.custody import Custody
from cellmesh.protocol.sync.differences import (
    Difference,
    KeyRange,
    list_unresolved_differences,
    merge_differences,
    sort_differences,
)
from cellmesh.protocol.sync.handover import Handover
from cellmesh.protocol.sync.index import (
    IndexEntry,
    RecordIndex,
    compute_digest,
    compute_filter_bits,
    is_range_match,
    list_topics,
    omit_entries,
    split_range,
)
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.overheard import OverheardMessages
from cellmesh.protocol.sync.summaries import RANGE_SIZE, Summarizer, find_settled_bound
from cellmesh.protocol.sync.sweeps import SweepCursor
from cellmesh.protocol.sync.undelivered import UndeliveredMessages
from cellmesh.protocol.values import RING_SIZE
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import (
    ALL_TOPIC,
    CELLS_TOPIC,
    LAST_ROWS_TOPIC,
    ROW_TOPICS,
    ROWS_TOPIC,
    Filter,
    FrameOrigin,
    Summary,
    Update,
)
from cellmesh.protocol.wire.repair_codec import FILTER_SIZE_UNIT_BITS, MAX_FILTER_SIZE_BITS

MIN_FILTER_BITS_PER_RECORD = 4  # A filter then hides 15% of the missing records,
MAX_FILTER_BITS_PER_RECORD = 10  # and then 2%.
MIN_SPLIT_COUNT = 8  # A range with fewer records gets no smaller, and waits for more room.
SWEEP_RECORD_COUNT = 24  # In an unprompted filter.
SWEEP_SLACK_COUNT = 8  # Its upper bound is the shortest among a quarter of so many.
SWEEP_BITS_PER_RECORD = 6  # In a pass. A filter then hides 6% of the missing records.
FILTER_HEADER_BITS = 70  # With long bounds.
READERS_PER_ROUND = 100  # The readers of a topic spread their requests over time at this rate.
MAX_REQUEST_COUNT = 3  # For mail, by a radio, without a new summary.
MAX_COUNTED_REQUEST_COUNT = 8  # The same if a count shows the lack. The later ones are rarer.
MAX_DIFFERENCE_COUNT = 12  # For one topic. A node keeps the newest.
# Of the ranges in which a relay has fewer records. It may still have one that this node lacks.
SURPLUS_REQUEST_SHARE = 1 / 32
QUIET_TICK_COUNT = 3  # Longer than between two writes of telemetry.
FORWARDING_LAPS = 3  # A neighbour has repeated a request by then.
MAX_REQUEST_INTERVAL_LAPS = 64  # For a message that only delays messages for other nodes.


class Reception(NamedTuple):
    """What one received frame means to this node."""

    origin: FrameOrigin
    exposure: float  # The share of this node's readers that the frame is taken to have reached.
    demand: float  # The exposure that an answer needs, or 0 if this node should not answer.
    is_local: bool = False  # A radio's turn where repeaters are heard, which may have missed it.


class Repair:
    """`offer_record` gets each record, or header, that a neighbour lacks, and the demand."""

    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        state: NodeState,
        offers: Offers,
        offer_record: Callable[[Record, float, int], None],
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._offers = offers
        self._offer_record = offer_record
        self._own_topics = state.directory.own_recipients.keys()
        self.index = RecordIndex(state)
        self.summarizer = Summarizer(context, grid, self.index)
        self.cursor = SweepCursor(self.index)
        self.custody = Custody(context, state.store)
        self.call_repeats = CallRepeats(state.store, grid.catch_up_us)
        self.absences = Absences(grid, state.clock)
        self.overheard = OverheardMessages()
        self.handover = Handover(grid, state.store, self.overheard, offers)
        self._differences: dict[int, list[Difference]] = {}  # By topic, newest first.
        self._topics_due_us: dict[int, int] = {}
        self._requests_due_us: dict[int, tuple[int, int]] = {}  # By sender, with the interval.
        self._forwarded_requests: dict[int, MissingMessages] = {}  # Of radios, by sender.
        self._forwarding_due_us: dict[int, int] = {}  # By sender: of the next relay's request.
        self._proofs_due_us: dict[int, int] = {}  # By sender: the next offer of all its headers.
        self._ring_proofs: dict[int, Message] = {}  # By sender: a header for the next turn.
        self._undelivered = UndeliveredMessages(context, state)
        self._awaited_topics: set[int] = set()  # Those of this node's last requests.
        self.unprompted_records: list[Record] = []  # To be sent, although no filter lacks them.
        self.is_relay = False
        self.has_lossy_peer = False  # On a single path. An exchange then seldom gets through whole.
        self.is_answer_needed: Callable[[FrameOrigin, Record, int], bool] = lambda *_: True
        # It gets each record that is offered for a filter, and the filter's sender.
        self.note_requester: Callable[[Key, int], None] = lambda *_: None
        self.returned_us = 0  # When this node last heard a turn after a long time without one.
        self.need_count = 0  # It grows whenever this node learns of mail that it lacks.
        self.has_progress = False  # A request has had an answer.
        self.unanswered_count = 0
        self.held_until_us = 0  # Requests wait so long for the answers of peers.

    def note_change(self, old: Record | None, new: Record | None, now_us: int) -> None:
        self.index.note_change(old, new)
        if new is not None and not self._awaited_topics.isdisjoint(list_topics(new)):
            self._awaited_topics.clear()
            self.has_progress = True
        if new is not None and self._differences and self._is_dense_reader():
            for topic in sorted(self._differences.keys() & list_topics(new)):  # Or peers are asked.
                unresolved = self._list_unresolved_differences(topic)
                self._set_differences(topic, 0, NEVER_US, unresolved, now_us)
        if isinstance(new, Message) and new.owner != self._context.address:
            self._plan_request(new, now_us)

    def note_copy(self, record: Record, sender: int, is_new: bool, now_us: int) -> None:
        """Take a record of a full-power frame, or an own one that `sender` has acknowledged."""
        if sender in self._grid.initial_colours:
            self.overheard.remove_record(record)
        elif is_new and not self._context.is_repeater:
            self.overheard.add_record(record)
            if self.is_relay or record.owner == self._context.address:
                self.handover.add_message(record, now_us)

    def note_repeater_count(self, count: int, now_us: int) -> None:
        self.absences.note_repeater_count(count, now_us)
        self.summarizer.has_counts = self.absences.hears_dense_repeater

    def has_peer_requests(self) -> bool:
        return bool(self._requests_due_us or self._differences.keys() - {LAST_ROWS_TOPIC})

    def set_role(self, is_relay: bool, now_us: int) -> None:
        """A relay wants every message, because it passes them on."""
        is_new_relay, self.is_relay = is_relay and not self.is_relay, is_relay
        self.index.needs_proof = self.absences.is_dense and not is_relay
        for sender in self._state.store.rings if is_new_relay else ():
            if self._state.list_missing_messages(sender, True):
                self._requests_due_us.setdefault(sender, (now_us, self._grid.turn_interval_us))
        # Among more repeaters, one has kept them.
        if min(self._offers.relay_count, len(self._grid.repeaters)) < MAX_SPARSE_COUNT:
            self.unprompted_records += self._undelivered.take_due_messages(now_us)

    def get_due_us(self, is_mail_only: bool = False) -> int:
        """Return when the next request is due."""
        due_us = min(self._requests_due_us.values())[0] if self._requests_due_us else NEVER_US
        for topic, topic_us in self._topics_due_us.items():
            if topic_us < due_us and (self._is_mail(topic) or not is_mail_only):
                due_us = topic_us
        return due_us if due_us > self.held_until_us else self.held_until_us

    def receive_summary(self, item: Summary, reception: Reception, now_us: int) -> None:
        is_from_repeater = reception.origin.sender in self._grid.initial_colours
        if item.counts and not (self._context.is_repeater or self._grid.are_turns_limited):
            self.absences.note_dense_relay(is_from_repeater, now_us)
        if is_from_repeater:
            self.absences.note_summary(reception.origin.time_us, now_us)
            self._offer_own_messages(now_us)
            is_dense = self.absences.is_dense and not self._grid.are_turns_limited
            if is_dense or self.handover.are_turns_local:
                self.handover.offer_messages(now_us)
        if self.is_relay:
            self.summarizer.note_heard_summary(item, reception.exposure, now_us)
        else:
            self.unprompted_records += self.custody.take_messages(reception.origin.sender)
        range_count = len(item.bounds) - 1
        # A relay finds all its differences in the topic of all records.
        shared_topics = {ALL_TOPIC if self.is_relay else CELLS_TOPIC, *ROW_TOPICS}
        if self._grid.is_small:  # A backlog of messages would delay a cell.
            shared_topics.add(CELLS_TOPIC)
        for index, topic in enumerate(item.topics):
            if topic in shared_topics or topic in self._own_topics:
                part = slice(index, index + range_count)
                summary = Summary((topic,), item.bounds, item.hashes[part], item.counts[part])
                self._compare_hashes(summary, reception.origin, now_us)
        if self._is_dense_reader():  # A radio that was cut off may first relay for minutes.
            self._request_absence(now_us)

    def receive_filter(self, item: Filter, reception: Reception, now_us: int) -> None:
        topic, start, end, size_bits, bits = item
        origin, demand = reception.origin, reception.demand
        if not (self.is_relay or origin.is_turn) or self._is_premature(topic, now_us):
            return
        if not size_bits:
            share = 1 / max(1, self._offers.relay_count) if origin.is_turn else 2 * demand
            if self.is_relay and self._context.rng.random() < share:
                self._narrow_range(topic, start, end, now_us)
            return
        entries, own_bits = self.index.list_entries(topic, start, end), 0
        for entry in entries:
            own_bits |= (entry_bits := compute_filter_bits(entry, size_bits, origin.salt))
            for record in entry.records:
                if not entry_bits & ~bits:
                    self._offers.note_presence(record)
                elif not self.is_answer_needed(origin, record, now_us):
                    continue
                elif self.is_relay or topic != ROWS_TOPIC or self._is_silent(record.owner, now_us):
                    self._offer_record(record, demand, now_us)
                    self.note_requester(record.key, origin.sender)
                    if topic not in ROW_TOPICS:
                        self.handover.note_lack(record, origin.sender, now_us)
        if not self.is_relay:
            return
        are_cells_lacked = self._grid.is_small and topic == CELLS_TOPIC and own_bits != bits
        if not origin.is_turn or are_cells_lacked:  # The next summary reveals a lost answer.
            self.summarizer.note_need(topic, True, now_us)
        is_answered = self.has_lossy_peer and topic == ALL_TOPIC and not bits & ~own_bits
        if origin.is_turn and (own_bits == bits or is_answered):  # An own filter would get nothing.
            self._set_differences(topic, start, end, [], now_us)
        # Relays disagree on which owners are alive, so each would answer the last one's filter.
        elif bits & ~own_bits and not (topic == LAST_ROWS_TOPIC and origin.is_turn):
            difference = Difference(start, end, compute_digest(entries))
            self._set_differences(topic, start, end, [difference], now_us)

    def receive_request(self, item: MissingMessages, reception: Reception, now_us: int) -> None:
        state, origin, demand = self._state, reception.origin, reception.demand
        if origin.is_turn:
            state.note_lacked_elsewhere(item, now_us)
            if self._forwarded_requests.get(item.sender) == item:
                del self._forwarded_requests[item.sender]
        elif not self.is_relay:
            return
        if item.numbers == IDENTITY_NUMBERS and (cell := state.store.cells[MEMBER][item.sender]):
            self._offer_record(cell, demand, now_us)
            return
        # A repeater may ask in a window, and would pass on a header in place of the body.
        is_relay = origin.is_turn or origin.sender in self._grid.initial_colours
        member = None if is_relay else state.directory.get_member(origin.sender)
        ring = state.store.rings.get(item.sender, {})
        lacked_numbers = set(item.numbers)
        for message in (messages := item.select_messages(ring)):
            needs_body = self._needs_body(member, message)
            needs_body &= not origin.is_turn or self.is_answer_needed(origin, message, now_us)
            self._offer_record(
                message if needs_body else message._replace(body=None), demand, now_us
            )
            if message.body is not None:
                self.handover.note_lack(message, origin.sender, now_us)
            if message.body is not None or not needs_body:
                lacked_numbers.discard(message.number)
        if lowest := next((each for each in messages if each.body is not None), None):
            self._offers.prefer_record(lowest.key)
        if lacked_numbers and ring and (self.is_relay or item.sender == self._context.address):
            newest = max(ring.values(), key=lambda each: each.rank)
            missing = newest._replace(number=max(lacked_numbers), body=None)
            # A relay gets the whole ring. Its headers prove nothing above a held message.
            is_in_ring = any(x == item.session_id and n < item.numbers[0] for x, n in ring)
            if not (origin.is_turn or is_in_ring) or is_ring_ahead(newest, missing):
                self.offer_ring_proof(missing, demand, now_us)
        if origin.is_turn:
            is_forwarded = self._claim_forwarding(item, lacked_numbers, now_us)
        else:  # The same numbers may be on another branch, which a lost disk has made.
            is_forwarded = bool(lacked_numbers or state.list_missing_messages(item.sender, True))
        if is_forwarded:
            self._forwarded_requests[item.sender] = item

    def offer_ring_proof(self, message: Message, demand: float, now_us: int) -> None:
        """Offer the headers which show that `message` has left the ring, if it may have."""
        ring = sorted(self._state.store.rings[message.owner].values(), key=lambda each: each.rank)
        if is_ring_ahead(ring[-1], message):
            ring = ring[-1:]
            if self.is_relay:  # As an answer it goes last, and its readers can show none before it.
                self._ring_proofs[message.owner] = ring[0]._replace(body=None)
        elif ring[0].stamp < 0:
            return  # Relays keep requesting what converted links name; readers have a timeout.
        elif len(ring) < RING_SIZE or (
            message.rank > ring[0].rank  # Without a fork, its number would be a whole ring behind.
            and len({(each.chain_id, each.number) for each in ring})
            == ring[-1].number - ring[0].number + 1
            == len(ring)
        ):
            return
        elif now_us < self._proofs_due_us.get(message.owner, 0):
            return  # The lowest answers go first, so a repeat would starve all others of the ring.
        else:
            self._proofs_due_us[message.owner] = now_us + self._grid.catch_up_us
        for each in ring:
            self._offer_record(each._replace(body=None), demand, now_us)

    def add_requests(
        self, body: FrameBody, reserved_bits: int, now_us: int, is_mail_only: bool = False
    ) -> None:
        """Add the requests that are due and fit, those for mail first."""
        if now_us < self.held_until_us:
            return
        for sender, header in list(self._ring_proofs.items()) if body.origin.is_turn else ():
            if body.add_item(Update(header, DISTANT_PAST_US), Purpose.REPAIR, reserved_bits):
                del self._ring_proofs[sender]
        item_count = len(body.items)
        self.add_message_requests(body, reserved_bits, now_us)
        due_us = self._topics_due_us
        # A topic that has waited for a lap goes first, so that mail cannot starve it.
        for topic in sorted(due_us, key=lambda each: due_us[each] + (each < 0) * self._grid.lap_us):
            if due_us[topic] <= now_us and (self._is_mail(topic) or not is_mail_only):
                self._add_filters(body, topic, reserved_bits, now_us)
        self.unanswered_count += len(body.items) > item_count

    def add_message_requests(self, body: FrameBody, reserved_bits: int, now_us: int) -> None:
        """Add those that name numbers, without any filter."""
        for sender, item in list(self._forwarded_requests.items()):
            item = self._remove_held_numbers(item)
            if not (self.is_relay and item.numbers) or body.add_item(item, None, reserved_bits):
                del self._forwarded_requests[sender]
        senders = sorted(self._requests_due_us, key=self._requests_due_us.__getitem__)
        senders = [each for each in senders if self._requests_due_us[each][0] <= now_us]
        for sender in sorted(senders, key=self._state.has_blocked_call, reverse=True):
            self._add_message_request(body, sender, reserved_bits, now_us)

    def add_peer_requests(self, body: FrameBody) -> None:
        """Add the requests for all known differences in records, which stay due for the relays."""
        for sender in self._requests_due_us:
            requests = self._state.list_missing_messages(sender, False)
            for item in self._list_chain_requests(sender, requests):
                body.add_item(item)
        for topic in sorted(self._differences.keys() - {LAST_ROWS_TOPIC}, reverse=True):
            differences = self._list_unresolved_differences(topic)
            while differences:
                del differences[: self._add_joint_filter(body, topic, differences, 0, 0) or 1]

    def list_peer_answers(
        self, item: Filter | MissingMessages, origin: FrameOrigin
    ) -> list[Record]:
        if isinstance(item, Filter):
            return [
                record
                for entry in self.index.list_entries(item.topic, item.start, item.end)
                if item.size_bits
                and compute_filter_bits(entry, item.size_bits, origin.salt) & ~item.bits
                for record in entry.records
            ]
        member = self._state.directory.get_member(origin.sender)
        return [
            each if self._needs_body(member, each) else each._replace(body=None)
            for each in item.select_messages(self._state.store.rings.get(item.sender, {}))
        ]

    def add_sweep(
        self,
        body: FrameBody,
        reserved_bits: int,
        recent_count: int = 0,
        topic: int = ALL_TOPIC,
        is_ordered: bool = False,
    ) -> None:
        """Add a filter of some range of all records, for radios that hold what no relay does.

        With `recent_count`, the range has so many of the newest of `topic`. If `is_ordered`, it
        continues a pass.
        """
        if is_ordered:
            self._continue_pass(body, reserved_bits)
            return
        rng, end = self._context.rng, find_settled_bound(topic, body, self._grid)
        entries = self.index.list_entries(topic, 0, end)
        if not recent_count and len(entries) > SWEEP_RECORD_COUNT and rng.random() < 0.5:
            # The slack of one long range would round most draws to a few bounds.
            older = entries[: rng.randrange(1, len(entries)) + SWEEP_SLACK_COUNT]
            end = split_range(older, 0, end, [SWEEP_SLACK_COUNT])[-1] or end
            entries = self.index.list_entries(topic, 0, end)
        start = split_range(entries, 0, end, [recent_count or SWEEP_RECORD_COUNT])[-1]
        entries = [each for each in entries if each.key >= start]
        self._add_filter(body, Filter(topic, start, end, 0, 0), entries, reserved_bits)

    def _continue_pass(self, body: FrameBody, reserved_bits: int) -> None:
        limit = find_settled_bound(ALL_TOPIC, body, self._grid)
        size_bits = body.free_bits - reserved_bits - FILTER_HEADER_BITS
        max_count = SWEEP_RECORD_COUNT * (2 if self.cursor.due_pass_count else 1)
        record_count = min(
            max(SWEEP_RECORD_COUNT // 2, size_bits // SWEEP_BITS_PER_RECORD), max_count
        )
        start, end = self.cursor.choose_range(limit, record_count)
        entries = self.index.list_entries(ALL_TOPIC, start, end)
        if self._add_filter(body, Filter(ALL_TOPIC, start, end, 0, 0), entries, reserved_bits):
            self.cursor.note_sent_range(start, end, limit)

    def _narrow_range(self, topic: int, start: int, end: int, now_us: int) -> None:
        """Answer a split request. Few records give no smaller range, and the requester has more."""
        entries = self.index.list_entries(topic, start, end)
        if len(entries) > RANGE_SIZE or topic in ROW_TOPICS:
            self.summarizer.request_split(topic, start, end)
        else:
            difference = Difference(start, end, compute_digest(entries))
            self._set_differences(topic, start, end, [difference], now_us)

    def _remove_held_numbers(self, item: MissingMessages) -> MissingMessages:
        """Neighbours would answer for those too. After a lost disk, a number may be ambiguous."""
        store = self._state.store
        if store.cells[LOSS][item.sender] or store.cells[FORK][item.sender]:
            return item
        held = item.select_messages(store.rings.get(item.sender, {}))
        numbers = set(item.numbers) - {each.number for each in held if each.body is not None}
        return item._replace(numbers=tuple(sorted(numbers)))

    def _claim_forwarding(self, item: MissingMessages, numbers: set[int], now_us: int) -> bool:
        """Return whether to repeat a relay's request, of which this node lacks `numbers`.

        It requests the holes of its inbox anyway, but neither an own message nor a header is one.
        The interval keeps two such relays from prompting each other.
        """
        ring = self._state.store.rings.get(item.sender, {})
        is_no_hole = item.sender == self._context.address or any(
            each.number in numbers for each in item.select_messages(ring)
        )
        if not (numbers and is_no_hole) or now_us < self._forwarding_due_us.get(item.sender, 0):
            return False
        self._forwarding_due_us[item.sender] = (
            now_us + FORWARDING_LAPS * self._grid.turn_interval_us
        )
        return True

    def _compare_hashes(self, item: Summary, origin: FrameOrigin, now_us: int) -> None:
        if self._is_premature(topic := item.topics[0], now_us):
            return
        found, matches = [], []
        for index, (end, start) in enumerate(pairwise(item.bounds)):
            entries = self.index.list_entries(topic, start, end)
            count = item.counts[index] if item.counts else None
            is_match = partial(is_range_match, item.hashes[index], count, origin.salt)
            settled = omit_entries(entries, self._state.unacknowledged)  # The uplink sends those.
            shared = omit_entries(entries, self.overheard)
            if is_match(entries) or is_match(settled):
                matches.append((start, end))
                if origin.sender in self._grid.initial_colours:
                    self.overheard.note_match(entries)
            elif count == len(shared) and not self.is_relay and is_match(shared):
                for record in self.overheard.note_lack(entries):
                    self._offers.note_overheard_record(record, False, now_us)
            elif (
                count is None
                or count >= len(shared)
                or self._context.rng.random() < SURPLUS_REQUEST_SHARE
            ):
                expected_count = 0 if self.is_relay else count or 0
                found.append(Difference(start, end, compute_digest(entries), 0, expected_count))
            elif self.is_relay:  # The other relay then finds the part in which it lacks records.
                self.summarizer.request_split(topic, start, end)
        if topic >= 0:
            self.absences.note_differences(found)
        if topic not in ROW_TOPICS and self._is_dense_reader():
            self._merge_differences(topic, found, matches, now_us)
        elif found or not self.is_relay:  # A relay may still differ from a third one.
            self._set_differences(topic, item.bounds[-1], item.bounds[0], found, now_us)

    def _merge_differences(
        self, topic: int, found: list[Difference], matches: list[KeyRange], now_us: int
    ) -> None:
        known = self._differences.get(topic, [])
        self.need_count += topic >= 0 and bool(found) and not known
        merged = merge_differences(self.index, topic, known, found, matches)
        self._set_differences(topic, 0, NEVER_US, merged, now_us)

    def _request_absence(self, now_us: int) -> None:
        if (missed := self.absences.take_missed_range(now_us)) is None:
            return
        self.need_count += 1
        for each in (*self._own_topics, CELLS_TOPIC):
            digest = compute_digest(self.index.list_entries(each, *missed))
            # It may lack nothing there, so it ends sooner. No count resolves it.
            difference = Difference(
                *missed, digest, request_count=1, expected_count=NEVER_US, match_count=1
            )
            differences = [difference, *self._differences.get(each, [])]
            self._set_differences(each, 0, NEVER_US, differences, now_us)

    def _offer_own_messages(self, now_us: int) -> None:
        """After an absence, offer those that only the radios which were away too have stored."""
        if self._is_dense_reader() and now_us < self.absences.ended_us + GONE_TIMEOUT_US:
            for key in reversed(self.overheard.list_keys(self._context.address)):
                if record := self._state.store.get_record(key):
                    self._offers.add_record(record, now_us)

    def _is_dense_reader(self) -> bool:
        has_many_relays = self.absences.is_dense or self._offers.relay_count >= MAX_SPARSE_COUNT
        return has_many_relays and not self.is_relay

    def _list_unresolved_differences(self, topic: int) -> list[Difference]:
        return list_unresolved_differences(self.index, topic, self._differences[topic])

    def _is_mail(self, topic: int) -> bool:
        """Return whether a radio repeats its requests for `topic`, and may take a window."""
        if topic == ROWS_TOPIC:  # No later row replaces a lost one.
            return self.absences.is_dense
        is_sparse = not (self.is_relay or self._is_dense_reader() or self._grid.are_turns_limited)
        return topic >= 0 or (topic == CELLS_TOPIC and (self._grid.is_small or is_sparse))

    def _is_premature(self, topic: int, now_us: int) -> bool:
        """Return whether differences in `topic` would recur, or would only be apparent.

        Changing rows never match. Most owners seem silent to a node that has just returned.
        """
        if topic == ROWS_TOPIC:
            # Among many relays such a request displaces a report, so a mere pause is not enough.
            quiet_us = self._grid.spread_us + QUIET_TICK_COUNT * TICK_US * self._is_dense_reader()
            return now_us < self._state.presence.row_written_us + quiet_us
        return topic == LAST_ROWS_TOPIC and now_us < self.returned_us + self._grid.catch_up_us

    def _needs_body(self, requester: Member | None, message: Message) -> bool:
        network = self._context.network
        return requester is None or message.recipient in map_recipient_names(network, requester)

    def _is_silent(self, address: int, now_us: int) -> bool:
        """An owner that is heard supplies its own rows."""
        return self._state.presence.heard_us[address] < now_us - TICK_US - self._grid.cycle_us

    def _draw_delay_us(self, topic: int) -> int:
        """Return how long a radio leaves a request to the topic's other readers."""
        if self.is_relay:
            return 0
        network = self._context.network
        reader_count = len(network.roster if topic < 0 else list_recipients(network, topic))
        return round(
            self._context.rng.random() * reader_count / READERS_PER_ROUND * self._grid.round_us
        )

    def _plan_request(self, message: Message, now_us: int) -> None:
        """Each new message of a sender is progress, after which the others may be on their way."""
        sender, round_us = message.owner, self._grid.round_us
        if not self._state.list_missing_messages(sender, self.is_relay):
            if self._requests_due_us.pop(sender, None):
                self.has_progress = True
            return
        due_us = now_us + round_us + self._draw_delay_us(message.recipient) // SPREAD_ROUNDS
        self.need_count += sender not in self._requests_due_us
        if (planned := self._requests_due_us.get(sender)) is not None:
            due_us = (
                max(min(planned[0], due_us + round_us), now_us)
                if planned[0] > now_us
                else planned[0]
            )
        self._requests_due_us[sender] = (due_us, 2 * round_us)

    def _list_chain_requests(
        self, sender: int, requests: list[MissingMessages]
    ) -> list[MissingMessages]:
        """Add the lower holes to `requests`. Each answer would reveal only the next of them."""
        if len(requests) != 1 or requests[0].session_id is not None:
            return requests
        numbers, holes = set(requests[0].numbers), self._state.list_missing_messages(sender, True)
        if len(holes) != 1 or holes[0].session_id is not None:
            return requests
        numbers.update(each for each in holes[0].numbers if each < requests[0].numbers[-1])
        return [requests[0]._replace(numbers=tuple(sorted(numbers)[-RING_SIZE:]))]

    def _add_message_request(
        self, body: FrameBody, sender: int, reserved_bits: int, now_us: int
    ) -> None:
        state, grid = self._state, self._grid
        own_requests = state.list_missing_messages(sender, False)
        # For other readers, summaries find a dead sender's message if a holder returns.
        needs_all = self.is_relay and state.is_live(sender)
        if not (requests := own_requests or state.list_missing_messages(sender, needs_all)):
            del self._requests_due_us[sender]
            return
        if own_requests and (self._is_dense_reader() or grid.are_turns_limited):
            requests = self._list_chain_requests(sender, own_requests)
        self._context.rng.shuffle(requests)
        item_count = len(body.items)
        for item in requests:
            while item.numbers and not body.add_item(item, None, reserved_bits):
                item = item._replace(numbers=item.numbers[: len(item.numbers) // 2])
            if body.origin.is_turn:
                state.note_lacked_elsewhere(item, now_us)
        if len(body.items) == item_count:
            return
        self._awaited_topics.add(sender)
        max_interval_us = (
            # A gap notice needs a request after its timeout, and a request waits for a slot.
            max(grid.gap_timeout_us // 4 - grid.lap_us, grid.gap_timeout_us // 8)
            if own_requests
            else MAX_REQUEST_INTERVAL_LAPS * grid.turn_interval_us
        )
        interval_us = min(2 * self._requests_due_us[sender][1], max_interval_us)
        self._requests_due_us[sender] = (now_us + interval_us, interval_us)
        if not own_requests and interval_us == max_interval_us:
            del self._requests_due_us[sender]  # Summaries find it if a holder turns up.

    def _set_differences(
        self, topic: int, start: int, end: int, differences: list[Difference], now_us: int
    ) -> None:
        """Replace what is known of the keys from `start` to `end`."""
        others = self._differences.get(topic, [])
        others = [each for each in others if each.end <= start or each.start >= end]
        if differences := sort_differences(others + differences)[:MAX_DIFFERENCE_COUNT]:
            self._differences[topic] = differences
            if topic not in self._topics_due_us:
                self._topics_due_us[topic] = now_us + self._draw_delay_us(topic)
        elif self._differences.pop(topic, None) is not None:
            del self._topics_due_us[topic]

    def _add_filters(self, body: FrameBody, topic: int, reserved_bits: int, now_us: int) -> None:
        differences = self._differences[topic]
        is_premature = self._is_premature(topic, now_us)
        differences[:] = [] if is_premature else self._list_unresolved_differences(topic)
        repeats, needs_window, is_mail = [], False, self._is_mail(topic)
        is_lossy = self.has_lossy_peer and self.is_relay and topic == ALL_TOPIC
        is_repeated = is_lossy or (is_mail and (topic < 0 or not self.is_relay))
        while differences:
            count = self._add_joint_filter(body, topic, differences, reserved_bits, now_us)
            if not count:
                count, (start, end) = 1, differences[0][:2]
                item = Filter(topic, start, end, 0, 0)
                entries = self._list_filter_entries(topic, start, end, now_us)
                # A report may have more room when it is empty, which a leaf's turn never is.
                may_fit = bool(body.items) and not (self.is_relay or body.origin.is_turn)
                if len(entries) < MIN_SPLIT_COUNT or may_fit:
                    needs_window |= is_mail and not (body.items or self.is_relay)  # A long topic.
                    break
                if self.is_relay:
                    self.summarizer.request_split(topic, start, end)
                elif not body.add_item(item, None, reserved_bits):
                    break
                # Among few relays windows are mostly idle, and one holds a filter of 70 records.
                needs_window = is_mail and self._offers.relay_count < MAX_SPARSE_COUNT
            for each in differences[:count] if is_repeated else ():
                is_counted = 0 < each.expected_count < NEVER_US
                if each.request_count + 1 < (
                    MAX_COUNTED_REQUEST_COUNT if is_counted or is_lossy else MAX_REQUEST_COUNT
                ):
                    repeats.append(each._replace(request_count=each.request_count + 1))
            del differences[:count]
            self._awaited_topics.add(topic)
        if needs_window:
            self.unanswered_count += 1
        elif repeats and not differences:
            excess_count = min(each.request_count for each in repeats) - MAX_REQUEST_COUNT + 1
            interval_count = 1 if is_lossy else 1 + max(0, excess_count)
            self._topics_due_us[topic] = now_us + self._grid.spread_us * interval_count
        differences[:] = sort_differences(differences + repeats)
        if not differences:
            del self._differences[topic], self._topics_due_us[topic]
        elif topic in ROW_TOPICS and not self.is_relay:
            self._topics_due_us[topic] = now_us + self._draw_delay_us(topic)

    def _add_joint_filter(
        self,
        body: FrameBody,
        topic: int,
        differences: list[Difference],
        reserved_bits: int,
        now_us: int,
    ) -> int:
        """Add one filter of as many of the first `differences` as fit; return their number."""
        for count in range(len(differences), 0, -1):
            start, end = differences[count - 1].start, max(x.end for x in differences[:count])
            entries = self._list_filter_entries(topic, start, end, now_us)
            if self._add_filter(body, Filter(topic, start, end, 0, 0), entries, reserved_bits):
                return count
        return 0

    def _list_filter_entries(
        self, topic: int, start: int, end: int, now_us: int
    ) -> list[IndexEntry]:
        if topic == LAST_ROWS_TOPIC:  # The relay may have timed these owners out already.
            return self.index.list_silent_rows(start, end, now_us - GONE_TIMEOUT_US * 2 // 3)
        return self.index.list_entries(topic, start, end)

    def _add_filter(
        self, body: FrameBody, item: Filter, entries: list[IndexEntry], reserved_bits: int
    ) -> bool:
        """Add `item`, which is empty, with as many bits for `entries` as help and fit."""
        size_bits = min(MAX_FILTER_BITS_PER_RECORD * len(entries), MAX_FILTER_SIZE_BITS)
        size_bits = max(1, size_bits // FILTER_SIZE_UNIT_BITS) * FILTER_SIZE_UNIT_BITS
        excess_bits = (
            body.count_bits(item._replace(size_bits=size_bits)) + reserved_bits - body.free_bits
        )
        size_bits -= max(0, excess_bits) + -max(0, excess_bits) % FILTER_SIZE_UNIT_BITS
        if size_bits < max(1, MIN_FILTER_BITS_PER_RECORD * len(entries)):
            return False
        bits = (compute_filter_bits(each, size_bits, body.origin.salt) for each in entries)
        return body.add_item(item._replace(size_bits=size_bits, bits=reduce(int.__or__, bits, 0)))
