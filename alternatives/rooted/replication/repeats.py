"""Under carrier sense, drops the queued transmissions that are no longer worth their airtime.

A relay repeats data until it has heard the adjacent relays of the tree send it. Leaves do not
answer, so they get a fixed number of copies. See journal/deep-meshes.md.
"""

from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.load import BUSY_LOAD
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import Notice, NoticeKind

# Copies for leaves, from a relay that has no other relay nearby. Each other holder replaces one.
LEAF_ROW_COPY_COUNT = 2
LEAF_URGENT_ROW_COPY_COUNT = 4
LEAF_ENTRY_COPY_COUNT = 3
LEAF_CONTROL_COPY_COUNT = 1
LEAF_RECEIPT_COPY_COUNT = 3
MAX_ROW_SEND_COUNT = 2  # The version vectors recover a row that both miss.
# Relays that are received this strongly reach about the same nodes as this one.
NEAR_MARGIN_DB = 15
NEAR_HOLDER_COUNT = 2
MAX_BACKBONE_SEND_COUNT = 2  # A message is repeated this often until the adjacent relays have it.
MAX_REPEATED_ITEM_COUNT = 8  # With more items queued, requests recover a missed one for less.
TASK_TIMEOUT_S = 60  # An unsent reply, a control item or a repeat this old is probably obsolete.


def is_receipt(task: Task) -> bool:
    item = task.item
    return isinstance(item, Notice) and item.kind in (NoticeKind.RECEIPT, NoticeKind.QUERY)


def drop_redundant_tasks(state: NodeState, now_us: int) -> None:
    backlog, router, table = state.backlog, state.router, state.neighbours.table
    relays = router.list_adjacent_relays()
    has_leaves = not relays.issuperset(router.children)
    report_delay_us = state.publisher.report_delay_us
    expired_us = now_us - max(state.context.scale_delay_us(TASK_TIMEOUT_S), report_delay_us)
    is_exhausted = not state.duty.has_reserve(now_us)
    is_busy = state.load.get_load(now_us) > BUSY_LOAD or is_exhausted

    def is_near(address: int) -> bool:
        return address in table and table[address].mean_margin_db >= NEAR_MARGIN_DB

    def is_covered(task: Task) -> bool:
        """Return whether near relays have served all that this one would."""
        if len(task.holders) < NEAR_HOLDER_COUNT or not all(map(is_near, relays - task.holders)):
            return False
        routes = (table[address].route for address in task.holders if is_near(address))
        return sum(route is not None and route.is_relay for route in routes) >= NEAR_HOLDER_COUNT

    def is_delivered(task: Task, copy_count: int) -> bool:
        copy_count = (copy_count + 1 - max(1, len(task.holders))) * has_leaves
        is_sketched = task.item is None and task.priority is not Priority.URGENT
        return task.send_count >= max(1, copy_count) and (is_sketched or relays <= task.holders)

    def is_routine_done(task: Task, copy_count: int) -> bool:
        if not task.send_count:
            return is_covered(task) and task.holders.isdisjoint(leaves)
        return (
            (is_busy and relays <= task.holders)
            or is_exhausted
            or (task.item is None and task.send_count >= MAX_ROW_SEND_COUNT)
            or task.since_us < expired_us
            or is_delivered(task, copy_count)
            or is_covered(task)
        )

    leaves = router.children.keys() - relays
    for address, task in list(backlog.rows.items()):
        if (
            is_delivered(task, LEAF_URGENT_ROW_COPY_COUNT)
            if task.priority is Priority.URGENT
            else is_routine_done(task, LEAF_ROW_COPY_COUNT)
        ):
            del backlog.rows[address]

    tasks = {item: task for item, task in backlog.items.items() if not task.awaits_acknowledgement}
    urgent_count = sum(task.priority is Priority.URGENT for task in tasks.values())
    for item, task in tasks.items():
        if task.priority is Priority.URGENT:
            if relays - task.holders and task.send_count < MAX_BACKBONE_SEND_COUNT:
                task.remaining_count = max(task.remaining_count, 2)
            is_loaded = (
                is_busy and task.send_count > 1 and relays <= task.holders
            ) or urgent_count > MAX_REPEATED_ITEM_COUNT * (not is_exhausted)
            is_redundant = is_delivered(task, LEAF_ENTRY_COPY_COUNT) or (
                task.send_count and is_covered(task)
            )
        else:
            is_loaded = len(tasks) > MAX_REPEATED_ITEM_COUNT
            # No summary shows a lost receipt, and a leaf does not answer one.
            is_for_leaf = (
                isinstance(item, Notice)
                and item.kind is NoticeKind.RECEIPT
                and item.id.sender in leaves
            )
            copy_count = LEAF_RECEIPT_COPY_COUNT if is_for_leaf else LEAF_CONTROL_COPY_COUNT
            is_redundant = task.since_us < expired_us or is_routine_done(task, copy_count)
        if is_redundant or (is_loaded and task.send_count):
            del backlog.items[item]
