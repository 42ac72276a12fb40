"""Under carrier sense, drops the queued transmissions that are no longer worth their airtime.

A relay repeats data until it has heard the adjacent relays of the tree send it. Leaves do not
answer, so they get a fixed number of copies. See journal/deep-meshes.md.
"""

from cellmesh.protocol.replication.backlog import Priority, Task
from cellmesh.protocol.replication.state import NodeState

# Copies for leaves, from a relay that has no other relay nearby. Each other holder replaces one.
LEAF_COPY_COUNT = 3
CROWDED_LEAF_COPY_COUNT = 2
CROWDED_REPORT_DELAY_S = 8
LEAF_ENTRY_COPY_COUNT = 3
LEAF_CONTROL_COPY_COUNT = 2
MAX_REPEATED_ITEM_COUNT = 8  # With more items queued, requests recover a missed one for less.
DENSE_NEIGHBOUR_COUNT = 12  # With more neighbours, one relay's repair serves those of another.
TASK_TIMEOUT_S = 60  # An unsent reply, a control item or a repeat this old is probably obsolete.


def drop_redundant_tasks(state: NodeState, now_us: int) -> None:
    backlog, router = state.backlog, state.router
    relays = router.list_adjacent_relays()
    has_leaves = not relays.issuperset(router.children)
    report_delay_us = state.publisher.report_delay_us
    expired_us = now_us - max(state.context.scale_delay_us(TASK_TIMEOUT_S), report_delay_us)
    is_crowded = report_delay_us > state.context.scale_delay_us(CROWDED_REPORT_DELAY_S)
    row_copy_count = CROWDED_LEAF_COPY_COUNT if is_crowded else LEAF_COPY_COUNT

    def is_delivered(task: Task, copy_count: int) -> bool:
        copy_count = (copy_count + 1 - max(1, len(task.holders))) * has_leaves
        return task.send_count >= max(1, copy_count) and relays <= task.holders

    for address, task in list(backlog.rows.items()):
        is_repeat = task.send_count and task.priority is not Priority.URGENT
        if is_repeat and (task.since_us < expired_us or is_delivered(task, row_copy_count)):
            del backlog.rows[address]

    tasks = {item: task for item, task in backlog.items.items() if not task.awaits_acknowledgement}
    urgent_count = sum(task.priority is Priority.URGENT for task in tasks.values())
    is_exhausted = not state.duty.has_reserve(now_us)
    is_dense = len(state.neighbours.table) > DENSE_NEIGHBOUR_COUNT
    for item, task in tasks.items():
        if task.priority is Priority.URGENT:
            is_loaded = (
                is_exhausted and task.send_count > 1
            ) or urgent_count > MAX_REPEATED_ITEM_COUNT
            is_redundant = is_delivered(task, LEAF_ENTRY_COPY_COUNT)
        else:
            is_loaded = is_exhausted or len(tasks) > MAX_REPEATED_ITEM_COUNT
            is_redundant = (
                task.since_us < expired_us
                or is_delivered(task, LEAF_CONTROL_COPY_COUNT)
                or (is_dense and task.priority is Priority.REPAIR and len(task.holders) > 1)
            )
        if is_redundant or (is_loaded and task.send_count):
            del backlog.items[item]
