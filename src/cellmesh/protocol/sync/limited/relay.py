"""How a limited relay adds records, acknowledgements, repair and rows to a turn."""

from functools import cached_property
from itertools import takewhile

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.presence import SHUTDOWN_NOTICE_US
from cellmesh.protocol.core.recipients import is_direct
from cellmesh.protocol.core.records import Cell, Key, Message, Record, is_end
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.limited.queue import LimitedQueue
from cellmesh.protocol.sync.queue import QueuedItem
from cellmesh.protocol.sync.relay import CELL_EXPOSURE, Relay, create_update, list_linked_headers
from cellmesh.protocol.sync.row_selection import MIN_ROW_SIZE_BITS
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import ROW_TOPICS, Update

HEADROOM_BITS = 280  # For the envelope, and the items before a record. A longer one is fragmented.
SHARED_TOPIC_SHARE = 0.25  # Of the summaries without spare airtime. Those topics always differ.
SWEEP_FILTER_SHARE = 0.25  # Of the turns with repair, among the relays in range.


class LimitedRelay(Relay):
    queue_type = LimitedQueue
    queue: LimitedQueue
    own_retry_laps = 3
    last_positions = frozenset[Cell]()  # Those that it has queued since a neighbour last returned.

    @cached_property
    def _sent_keys(self) -> dict[int, set[Key]]:
        """By sender: the messages of its ring whose body this relay has sent."""
        return {}

    def push_record(self, record: Record, now_us: int) -> None:
        """Readers need a shutdown notice sooner than a sweep brings it, so it counts as a call."""
        super().push_record(record, now_us)
        created_us = self._state.store.get_created_us(record) if is_end(record) else DISTANT_PAST_US
        if now_us < created_us + SHUTDOWN_NOTICE_US:
            self.queue.mark_urgent(record.key)

    def push_last_positions(self, cells: list[Cell], now_us: int) -> None:
        for cell in cells:
            if cell not in self.last_positions:
                self.queue.push_record(cell, CELL_EXPOSURE, now_us, now_us)
        self.last_positions = frozenset(cells)

    def count_item_bits(self, body: FrameBody, item: QueuedItem) -> int:
        return body.count_bits(self._create_update(body, item.record))

    def add_records(
        self, body: FrameBody, items: list[QueuedItem], now_us: int, may_skip: bool = False
    ) -> list[Key]:
        """Return the keys of those that fit. Unless `may_skip`, the first has to fit."""
        keys: list[Key] = []
        blocked_owners = set()  # A later message would only make its readers request.
        for item in items:
            is_message = isinstance(item.record, Message)
            if item.record.key in keys or (is_message and item.record.owner in blocked_owners):
                continue
            if self._add_record(body, item):
                self.queue.note_sent_item(item, now_us)
                keys.append(item.record.key)
            elif not (
                keys or may_skip
            ):  # Shorter records would take the airtime for which it waits.
                break
            if is_message and (item.offset or item.record.key not in keys[-1:]):
                blocked_owners.add(item.record.owner)
        return keys

    def add_repair(self, body: FrameBody, has_spare_airtime: bool, now_us: int) -> None:
        repair, topics = self._repair, self._list_topics(now_us)
        repair.add_requests(body, 0, now_us)
        repair.summarizer.add_splits(body, body.free_bits // 2)
        if not has_spare_airtime:
            has_shared = self._context.rng.random() < SHARED_TOPIC_SHARE
            topics = [x for x in topics if x >= 0 or (has_shared and x not in ROW_TOPICS)]
        if self._context.rng.random() * (1 + self._relay_count) < SWEEP_FILTER_SHARE:
            repair.add_sweep(body, body.free_bits // 2)
        if not self.is_leaf:
            repair.summarizer.add_summaries(body, topics, 1 + has_spare_airtime, 1, now_us)

    def add_due_rows(self, body: FrameBody, slot: int, now_us: int) -> None:
        rows, due_count = self.rows.list_rows(body.free_bits // MIN_ROW_SIZE_BITS, now_us)
        self.rows.add_rows(body, rows[:due_count], slot, now_us)

    def _add_record(self, body: FrameBody, item: QueuedItem) -> bool:
        record, update = item.record, self._create_update(body, item.record)
        purpose = None if item.is_pushed else Purpose.REPAIR
        if any(body.add_item(x, purpose) for x in (*self._attach_identity(body, update), update)):
            item.offset, share = 0, 1.0
        elif (
            self._is_long(body, update)
            and body.free_bits > HEADROOM_BITS
            and (fragment := self._fragmenter.add_fragment(body, update, item.offset, purpose))
        ):
            item.offset = (fragment.offset + len(fragment.data)) % fragment.size_bytes
            share = len(fragment.data) / fragment.size_bytes
        else:
            return False
        self.queue.note_send(item, share)
        if isinstance(record, Message) and record.body is not None:
            ring = self._state.store.rings.get(record.owner, {})
            keys = {key for key in self._sent_keys.get(record.owner, ()) if key[1:] in ring}
            self._sent_keys[record.owner] = keys | {record.key}
        return True

    def _is_long(self, body: FrameBody, update: Update) -> bool:
        return body.count_bits(update) > self._turn_bits - HEADROOM_BITS

    def _create_update(self, body: FrameBody, record: Record) -> Update:
        update = create_update(self._state, record)
        if headers := self._list_headers(record):
            linked = update._replace(attachments=(*update.attachments, *headers))
            return update if self._is_long(body, linked) else linked
        return update

    def _list_headers(self, record: Record) -> list[Message]:
        """Return those of the messages for others that the readers of `record` wait for."""
        if not isinstance(record, Message):
            return []
        store, sent_keys = self._state.store, self._sent_keys.get(record.owner, ())

        def is_unsent(header: Message) -> bool:
            """A direct message is repeated only towards its recipient, so a peer may lack it."""
            held = store.rings[header.owner][header.link]
            is_sent = header.key in sent_keys and not is_direct(header.recipient)
            return held.body is None or not (is_sent or store.get_created_us(held) < self._start_us)

        return list(takewhile(is_unsent, list_linked_headers(store, record)))[::-1]
