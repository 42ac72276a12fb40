"""Queues the reply to a request in rounds. Replies are broadcast, so others gain from them."""

from collections.abc import Iterable
from dataclasses import replace

from alternatives.rooted.cells.records import Form
from alternatives.rooted.cells.replica import GONE_TIMEOUT_US
from alternatives.rooted.context import DISTANT_PAST_US, SECOND_US
from alternatives.rooted.mail.rings import Stream
from alternatives.rooted.replication.absence import Absence
from alternatives.rooted.replication.backlog import Backlog, Priority
from alternatives.rooted.replication.head_vectors import HeadVectors
from alternatives.rooted.replication.history import History
from alternatives.rooted.replication.intake import Intake
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import (
    SESSION_TAG_BITS,
    Entry,
    HeadVector,
    Item,
    MissingRange,
    Notice,
    NoticeKind,
    Request,
    Role,
    Summary,
    Topic,
)

MAX_RANGE_ENTRY_COUNT = 32
MAX_REPEATED_COUNT = 24  # The texts of a shorter reply are sent twice, which saves a round.
RESUPPLY_US = 240 * SECOND_US
MAX_QUEUED_COUNT = 240
INTERVAL_MARGIN_US = 2 * SECOND_US  # For the rounding of an age, and the request's airtime.
MIN_NAMED_COUNT = 4
MAX_LOCAL_ROW_COUNT = 64  # In one reply; about what the polls of two rounds leave room for.


class Server:
    def __init__(
        self, state: NodeState, intake: Intake, history: History, absence: Absence
    ) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self._history = history
        self._absence = absence
        self._vectors = HeadVectors(state)
        self._supplied_us: dict[Item, int] = {}

    def answer_request(self, request: Request, requester: int, role: Role, now_us: int) -> None:
        state = self._state
        is_local = not (state.router.is_root or role.is_downlink)
        backlog = state.replies if is_local else state.backlog
        addresses = self._select_held_owners(request.addresses)
        items: list[Item] = []
        for missing in request.ranges:
            items += self._list_range(missing, requester)
        for interval in request.intervals:
            since_us = now_us - interval.start_age_us - INTERVAL_MARGIN_US
            if interval.topic is Topic.HEADS:
                items += self._list_recent_entries(since_us, requester)
            elif state.router.is_root or not self._absence.overlaps(
                range(since_us, now_us - interval.end_age_us)
            ):
                self._queue_changed_texts(backlog, since_us, now_us)
        for summary in request.summaries:
            # The rows of whole buckets would crowd the named ones out of a short reply.
            if summary.topic is Topic.ROWS and not (is_local and len(addresses) >= MIN_NAMED_COUNT):
                addresses += self._select_held_owners(self._list_differing_owners(summary, now_us))
        if request.heads is not None:
            items += self._list_lacking_items(request.heads, requester, now_us)
        if is_local:  # A requester that needs a body must ask another node.
            items = [each for each in items if not self._is_useless_stub(each, request, requester)]
        for item in items[: max(0, MAX_QUEUED_COUNT - len(backlog.items))]:
            is_text = isinstance(item, Entry) and item.body is not None
            is_short = is_local and is_text and len(items) <= MAX_REPEATED_COUNT
            count = 2 if is_short or role.is_downlink else 1  # A broadcast cancels the second.
            backlog.add_item(item, Priority.REPAIR, now_us, now_us, count)
        if role.is_downlink and items and (task := backlog.items.get(items[0])):
            task.forward_us = now_us  # A forward tells the root that a poll is worthwhile.
        for address in addresses[: MAX_LOCAL_ROW_COUNT if is_local else None]:
            backlog.add_row(address, Form.COMPLETE, Priority.REPAIR, now_us, now_us, 1)

    def _select_held_owners(self, addresses: Iterable[int]) -> list[int]:
        records, address = self._state.replica.records, self._context.address
        return [each for each in addresses if records[each] is not None or each == address]

    def _is_useless_stub(self, item: Item, request: Request, requester: int) -> bool:
        return (
            isinstance(item, Entry)
            and item.body is None
            and bool(request.ranges)
            and self._state.directory.is_addressed_to(item.recipient, requester)
        )

    def _prepare_entry(self, entry: Entry, requester: int) -> Entry:
        """A radio gets only a stub of a message that is addressed to others."""
        state = self._state
        needs_body = (
            entry.recipient < 0
            or state.directory.is_repeater(requester)
            or state.directory.is_addressed_to(entry.recipient, requester)
        )
        return replace(entry, body=entry.body if needs_body else None, is_backfill=True)

    def _list_range(self, missing: MissingRange, requester: int) -> list[Entry]:
        entries = []
        for stream in self._state.rings.list_streams(missing.sender):
            if stream.session_id % (1 << SESSION_TAG_BITS) == missing.session_tag:
                end = missing.first_number + (missing.entry_count or stream.entry_count)
                entries += self._list_held_entries(stream, missing.first_number, end)
        return [self._prepare_entry(each, requester) for each in entries[:MAX_RANGE_ENTRY_COUNT]]

    @staticmethod
    def _list_held_entries(stream: Stream, first_number: int, end_number: int) -> list[Entry]:
        numbers = sorted(n for n in {1, *stream.entries} if first_number <= n < end_number)
        return [
            entry
            for entry in filter(None, map(stream.get_entry_or_stub, numbers))
            if entry.recipient >= 0 or entry.body or stream.last_evictable_number >= 1
        ]

    def _queue_changed_texts(self, backlog: Backlog, since_us: int, now_us: int) -> None:
        """This node's own row goes last, and tells the requester that the reply is complete."""
        for address in self._history.list_addresses(since_us)[:MAX_LOCAL_ROW_COUNT]:
            backlog.add_row(address, Form.COMPLETE, Priority.URGENT, now_us, now_us, 1)
        backlog.add_row(self._context.address, Form.COMPLETE, Priority.NORMAL, now_us, now_us, 1)

    def _list_recent_entries(self, since_us: int, requester: int) -> list[Entry]:
        entries = []
        for message_id in self._history.list_entry_ids(since_us):
            stream = self._state.rings.get_stream(message_id)
            if stream is not None and (entry := stream.get_entry(message_id.number)) is not None:
                entries.append(self._prepare_entry(entry, requester))
        return entries

    def _list_differing_owners(self, summary: Summary, now_us: int) -> list[int]:
        state = self._state
        buckets, heard_us = state.digests.find_differing_buckets(summary), state.replica.heard_us
        addresses = [
            record.row.address
            for record in state.replica.known_records
            if now_us - heard_us[record.row.address] < GONE_TIMEOUT_US
        ]
        addresses.append(self._context.address)
        return [address for address in addresses if address % len(summary.hashes) in buckets]

    def _list_lacking_items(
        self, vector: HeadVector, requester: int, now_us: int
    ) -> list[Entry | Notice]:
        """Return the most recent rings first."""
        state, changed_us = self._state, self._intake.ring_changed_us
        leads = self._vectors.find_leads(vector)
        senders = sorted(leads, key=lambda each: -changed_us.get(each, DISTANT_PAST_US))
        if requester == state.router.root:  # Several repeaters answer, and may not hear each other.
            self._context.rng.shuffle(senders)
        items: list[Entry | Notice] = []
        for sender in senders:
            items += self._describe_ring(sender, leads[sender], requester)
        if not state.router.is_root:
            return items
        # Many repeaters ask the root for the same, and each reply reaches them all.
        self._supplied_us = {
            key: us for key, us in self._supplied_us.items() if us > now_us - RESUPPLY_US
        }
        items = [each for each in items if each not in self._supplied_us][:MAX_QUEUED_COUNT]
        self._supplied_us |= dict.fromkeys(items, now_us)
        return items

    def _describe_ring(self, sender: int, lead: int, requester: int) -> list[Entry | Notice]:
        """Return the last `lead` entries, and the heads that these do not show."""
        rings = self._state.rings
        entries = [
            entry
            for stream in rings.list_streams(sender)
            for entry in self._list_held_entries(stream, 1, stream.entry_count + 1)
        ]
        entries = entries[max(0, len(entries) - lead) :][:MAX_RANGE_ENTRY_COUNT]
        items: list[Entry | Notice] = [self._prepare_entry(each, requester) for each in entries]
        for head in rings.list_heads(sender):
            stream = rings.streams[sender][head.session_id]
            if all(each.id != stream.get_id(head.entry_count) for each in entries):
                # A preface goes with its head, because it decides which streams count as heads.
                if stream.preface and (preface := stream.get_entry(1)):
                    items.append(self._prepare_entry(preface, requester))
                items.append(Notice(NoticeKind.HEAD, stream.get_id(head.entry_count)))
        return items
