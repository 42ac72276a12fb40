"""Chooses the content of a frame under carrier sense, most urgent first."""

from functools import partial
from operator import is_

from alternatives.rooted.context import SECOND_US
from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.liveness import MAX_SPAN_COUNT
from alternatives.rooted.replication.packing import Packer, TaskFilter
from alternatives.rooted.replication.repeats import is_receipt
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    Content,
    EpochFloor,
    Header,
    Notice,
    NoticeKind,
    Request,
    Role,
)

FRAME_SIZE_BYTES = 190  # Without the request. Longer frames meet more hidden terminals.
MAX_DATA_SIZE_BYTES = 245  # With the request; the rest is for liveness.
BRIEF_FRAME_SIZE_BYTES = 49  # Of a leaf without a grant, under a congested parent.
BRIEF_RANGE_COUNT = 2
EARLY_SIZE_BYTES = 16  # For a leaf's offers of rows that are not yet due.
LOOKAHEAD_S = 1.5  # A relay's frame also takes what is due within this time.
RECEIPT_DELAY_S = 30
# After this many unacknowledged frames, a sender retries only its oldest entries.
PROBE_SEND_COUNT = 3
PROBE_ENTRY_COUNT = 2
# A range has the age of its oldest evidence, so the next relay passes it on under a higher limit.
LIVENESS_AGES_S = (250, 400, 550, 700, 800)
LIVENESS_INTERVAL_US = 10 * SECOND_US


def unblocks_neighbour(task: Task) -> bool:
    """Return whether a neighbour retries in vain, or times out, until it gets the task's item."""
    item = task.item
    return isinstance(item, EpochFloor) or (
        isinstance(item, Notice) and item.kind in (NoticeKind.HELD, NoticeKind.FOUND)
    )


class OfferBuilder:
    def __init__(self, replicator: Replicator) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._liveness_us = LIVENESS_AGES_S[0] * SECOND_US
        self._are_rows_starved = False  # Items filled the last frame, so rows go first in the next.

    def get_due_us(self, task: Task) -> int:
        """Receipts and their queries wait for a pause in the repair of messages."""
        if not is_receipt(task):
            return task.due_us
        delay_us = self._context.scale_delay_us(RECEIPT_DELAY_S)
        calm_us = self._replicator.intake.backfill_heard_us + delay_us // 3
        return max(task.due_us, min(calm_us, task.since_us + delay_us))

    def fill_bid(self, now_us: int) -> Packer:
        packer = self._create_packer(now_us)
        packer.add_fields(request=Request(self._context.address, is_mutual=True))
        return packer

    def fill_urgent(self, own_tasks: list[Task], has_own_row: bool, now_us: int) -> Packer:
        """Start a frame with what needs no ration. `own_tasks` are own unacknowledged entries."""
        packer, is_due = self._create_packer(now_us), self._create_due_filter(now_us)

        def is_urgent(task: Task) -> bool:
            return task.priority is Priority.URGENT and is_due(task)

        packer.add_items(lambda task: unblocks_neighbour(task) and is_due(task))
        self._add_own_entries(packer, own_tasks)
        packer.add_items(is_urgent)
        if has_own_row and packer.add_own_record():
            self._state.backlog.rows.pop(self._context.address, None)
        packer.add_rows(is_urgent)
        return packer

    def add_routine(
        self, packer: Packer, request: Request | None, is_brief: bool, now_us: int
    ) -> None:
        """`is_brief` limits a leaf to a short frame, which asks for a grant if more is due."""
        is_relay, is_due = self._state.router.is_relay, self._create_due_filter(now_us)
        if is_brief:
            has_more = not self._add_brief_data(packer, request, is_due)
        else:
            has_more = False
            self._add_full_data(packer, request, is_due)
        if not is_relay:
            packer.max_size_bytes = min(packer.max_size_bytes, packer.size_bytes + EARLY_SIZE_BYTES)
            packer.add_rows(lambda task: True)
        has_more |= any(
            is_due(task) and not (task.send_count or (is_relay and is_receipt(task)))
            for task in set(self._state.backlog.list_tasks()).difference(packer.tasks)
        )
        if has_more:
            request = packer.content.request or Request(self._context.address)
            self._set_request(packer, request._replace(is_mutual=True))

    @staticmethod
    def _add_brief_data(packer: Packer, request: Request | None, is_due: TaskFilter) -> bool:
        """Return whether the whole request fits."""
        packer.max_size_bytes, packer.can_overflow = BRIEF_FRAME_SIZE_BYTES, False
        is_whole = request is None or packer.add_fields(request=request)
        if request is not None and not is_whole:
            ranges = request.ranges[:BRIEF_RANGE_COUNT]
            packer.add_fields(request=request._replace(ranges=ranges, summaries=()))
        packer.add_items(is_due)
        packer.add_rows(is_due)
        return is_whole

    def _add_full_data(self, packer: Packer, request: Request | None, is_due: TaskFilter) -> None:
        """The request goes in last, because only a frame's first item may exceed its size."""
        if request is None:
            self._add_due_data(packer, is_due)
            return
        measure_content = packer.measure_content
        request_bytes = measure_content(Content(request=request)) - measure_content(Content())
        packer.max_size_bytes = min(packer.max_size_bytes, MAX_DATA_SIZE_BYTES - request_bytes)
        self._add_due_data(packer, is_due)
        self._set_request(packer, request)

    @staticmethod
    def _set_request(packer: Packer, request: Request) -> None:
        limit_bytes, packer.max_size_bytes = packer.max_size_bytes, MAX_FRAME_SIZE_BYTES
        packer.add_fields(request=request)
        packer.max_size_bytes = limit_bytes

    def _add_due_data(self, packer: Packer, is_due: TaskFilter) -> None:
        def is_unsent(task: Task) -> bool:
            return is_due(task) and not task.send_count

        if self._are_rows_starved:
            packer.add_rows(is_unsent)
        packer.add_items(
            lambda task: task.priority is Priority.NORMAL and is_due(task) and not is_receipt(task)
        )
        reserve_bytes = FRAME_SIZE_BYTES // 3 * bool(self._state.backlog.count_unsent_rows())
        packer.max_size_bytes -= reserve_bytes
        packer.add_items(lambda task: is_due(task) and not is_receipt(task))
        packer.add_items(is_due)
        packer.max_size_bytes += reserve_bytes
        packer.add_rows(is_unsent)
        self._are_rows_starved = bool(packer.content.items) and not (
            self._are_rows_starved or packer.content.records
        )
        packer.add_rows(is_due)

    def _create_packer(self, now_us: int) -> Packer:
        state = self._state
        header = Header(Role.OFFER, route=state.router.describe_route(now_us, is_score_steady=True))
        return Packer(state, state.backlog, header, FRAME_SIZE_BYTES, now_us)

    def _create_due_filter(self, now_us: int) -> TaskFilter:
        soon_us = now_us + self._context.scale_delay_us(LOOKAHEAD_S) * self._state.router.is_relay
        return lambda task: self.get_due_us(task) <= soon_us and not task.awaits_acknowledgement

    @staticmethod
    def _add_own_entries(packer: Packer, tasks: list[Task]) -> None:
        """Go-back-N: no neighbour gets an entry without the unacknowledged ones before it."""
        is_probing = bool(tasks) and tasks[0].send_count >= PROBE_SEND_COUNT
        for task in tasks[:PROBE_ENTRY_COUNT] if is_probing else tasks:
            item_count = len(packer.content.items)
            packer.add_items(partial(is_, task))
            if len(packer.content.items) == item_count:
                return

    def add_liveness(self, packer: Packer, now_us: int) -> None:
        """Where rows are slow, ranges of addresses keep their owners alive for a few bytes."""
        state, rng = self._state, self._context.rng
        if now_us < self._liveness_us or not state.publisher.report_delay_us:
            return
        since_us = now_us - rng.choice(LIVENESS_AGES_S) * SECOND_US
        addresses = [
            record.row.address
            for record in state.replica.known_records
            if state.replica.heard_us[record.row.address] > since_us
        ]
        if not addresses:
            return
        liveness = self._replicator.liveness.describe_evidence(addresses, now_us)
        first = rng.randint(0, max(0, len(liveness.spans) - MAX_SPAN_COUNT))
        limit_bytes, packer.max_size_bytes = packer.max_size_bytes, MAX_FRAME_SIZE_BYTES
        if packer.add_fields(
            liveness=liveness._replace(spans=liveness.spans[first : first + MAX_SPAN_COUNT])
        ):
            self._liveness_us = now_us + LIVENESS_INTERVAL_US
        packer.max_size_bytes = limit_bytes
