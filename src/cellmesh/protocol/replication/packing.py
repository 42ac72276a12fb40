"""Fills a batch from custody: messages first, in fair shares, then rows by urgency."""

from dataclasses import dataclass, field, replace

from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.cells.rows import POSITION, TICK_US
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.custody import Task, is_urgent
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.batch_codec import BatchBuilder
from cellmesh.protocol.wire.frames import AgedRow, Correction, Entry, Item, Notice, NoticeKind

TASK_TIMEOUT_US = 180 * SECOND_US
MAX_ATTEMPT_COUNT = 4
MAX_NAMED_ATTEMPT_COUNT = 8  # Without rounds, for a record that no other node backs up.
# A row goes this much later than its arrival suggests if its position has not changed.
STATIONARY_HANDICAP_US = 15 * SECOND_US
EXPIRING_AGE_US = 420 * SECOND_US  # A row this far ahead of the log keeps its owner from expiring.
URGENT_HEAD_START_US = 30 * SECOND_US


@dataclass(slots=True)
class Packing:
    """What went into a batch."""

    item_tasks: list[tuple[Item, Task]] = field(default_factory=list)
    row_tasks: list[tuple[int, Task]] = field(default_factory=list)
    has_own_row: bool = False


def drop_finished_tasks(state: NodeState, now_us: int) -> None:
    custody = state.custody
    if custody.rows:
        custody.rows = {
            address: task
            for address, task in custody.rows.items()
            if _is_row_needed(state, address, task, now_us)
        }
    if custody.items:
        custody.items = {
            item: task
            for item, task in custody.items.items()
            if _is_item_needed(state, item, task, now_us)
        }


def _is_exhausted(state: NodeState, task: Task, now_us: int) -> bool:
    if state.is_sequencer:
        return False
    is_expired = now_us - max(task.since_us, task.due_us) > TASK_TIMEOUT_US
    is_sole_holder = task.is_named and state.pace.is_routed
    max_count = MAX_NAMED_ATTEMPT_COUNT if is_sole_holder else MAX_ATTEMPT_COUNT
    return is_expired or task.attempt_count >= max_count


def _is_row_needed(state: NodeState, address: int, task: Task, now_us: int) -> bool:
    record = state.replica.records[address]
    if record is None or now_us - record.evidence_us > GONE_TIMEOUT_US:
        return False
    if _is_exhausted(state, task, now_us):
        return False
    if task.is_forced and not state.is_sequencer:
        return not (task.attempt_count or task.overheard_count)
    return state.is_row_unlogged(record.row)


def _is_item_needed(state: NodeState, item: Item, task: Task, now_us: int) -> bool:
    if isinstance(item, Entry):
        if task.is_own:
            return state.outbox.is_pending(item.id)
        if not task.is_forced and state.is_entry_logged(item.id):
            return False
    elif isinstance(item, Correction):
        record = state.replica.records[item.address]
        cell = None if record is None else record.row.cells[item.kind]
        if cell is not None and not cell.yields_to(item.stamp):
            return False
    elif (
        isinstance(item, Notice)
        and item.kind is NoticeKind.LOST
        and state.rings.get_whole_entry(item.id) is not None
    ):
        return False
    return not _is_exhausted(state, task, now_us)


def pack_entries(
    state: NodeState, builder: BatchBuilder, packing: Packing, tasks: list[tuple[Item, Task]]
) -> None:
    """Add entries in each sender's order, taking turns among the senders."""
    turn_counts: dict[int, int] = {}
    queue = []
    for item, task in tasks:
        if isinstance(item, Entry):
            turn = turn_counts[item.id.sender] = turn_counts.get(item.id.sender, 0) + 1
            queue.append((turn, item, task))
    blocked_senders = set()
    for _, entry, task in sorted(queue, key=lambda queued: queued[0]):
        if entry.id.sender in blocked_senders:
            continue
        is_backfill = bool(state.is_entry_logged(entry.id)) or (
            task.is_forced and not state.is_sequencer
        )
        if builder.add_item(replace(entry, is_backfill=is_backfill)):
            packing.item_tasks.append((entry, task))
            if state.is_sequencer:
                state.rings.add_entry(entry)
                state.rings.sync_entry(entry.id)
        else:
            blocked_senders.add(entry.id.sender)


def list_due_items(
    state: NodeState, due_by_us: int, is_urgent_kind: bool
) -> list[tuple[Item, Task]]:
    return [
        (item, task)
        for item, task in state.custody.items.items()
        if task.due_us <= due_by_us and is_urgent(item, task) == is_urgent_kind
    ]


def pack_own_row(state: NodeState, builder: BatchBuilder, packing: Packing, now_us: int) -> None:
    """After two failures the row goes whole, in case this node's log table is of another fork."""
    row = state.publisher.refresh_row(now_us)
    is_suspect = state.publisher.attempt_count >= 3 and state.publisher.attempt_count % 2 == 1
    is_suspect |= state.pace.is_polled and (
        state.publisher.attempt_count >= 3 or not state.is_current
    )
    base = None if is_suspect else state.follower.get_logged_row(row.address)
    packing.has_own_row = builder.add_row(AgedRow(row, state.owner.get_tick_age_us(now_us)), base)


def pack_background(
    state: NodeState, builder: BatchBuilder, packing: Packing, due_by_us: int, now_us: int
) -> None:
    """Add control items, then entries that some reader lacks and rows, with equal shares."""
    tasks = list_due_items(state, due_by_us, is_urgent_kind=False)
    for item, task in tasks:
        if not isinstance(item, Entry) and builder.add_item(item):
            packing.item_tasks.append((item, task))
    backfills: list[tuple[Item, Task]] = [
        (item, task) for item, task in tasks if isinstance(item, Entry)
    ]
    first_count = max(1, builder.free_size_bits // (2 * 8 * 24))
    pack_entries(state, builder, packing, backfills[:first_count])
    _pack_rows(state, builder, packing, due_by_us, now_us)
    pack_entries(state, builder, packing, backfills[first_count:])


def _pack_rows(
    state: NodeState, builder: BatchBuilder, packing: Packing, due_by_us: int, now_us: int
) -> None:
    queue = []
    for address, task in state.custody.rows.items():
        aged_row = state.get_aged_row(address, now_us)
        if aged_row is not None and task.due_us <= due_by_us:
            row, base = aged_row.row, state.follower.get_logged_row(address)
            order_us = task.since_us
            is_known = base is not None and base.session_id == row.session_id
            if base is not None and is_known and (row.tick - base.tick) * TICK_US > EXPIRING_AGE_US:
                order_us -= GONE_TIMEOUT_US
            elif base is None or row.has_urgent_change(base):
                order_us -= URGENT_HEAD_START_US
            elif row.cells[POSITION] == base.cells[POSITION]:
                order_us += STATIONARY_HANDICAP_US
            if state.pace.is_large_tree:
                # Each hop loses rows, so without this the far owners would be reported gone.
                is_same_session = base is not None and base.session_id == row.session_id
                order_us -= (row.tick - (base.tick if base and is_same_session else 0)) * TICK_US
            queue.append((order_us, address, aged_row, base, task))
    for _, address, aged_row, base, task in sorted(queue, key=lambda queued: queued[:2]):
        # A reader that cannot follow the deltas must still learn of a shutdown.
        if builder.add_row(
            aged_row, None if aged_row.row.is_ended and state.is_sequencer else base
        ):
            packing.row_tasks.append((address, task))
