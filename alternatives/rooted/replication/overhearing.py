"""Drops or postpones the queued transmissions that a node overhears from another."""

from alternatives.rooted.cells.records import Form
from alternatives.rooted.replication.backlog import Priority
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Entry, Item, Notice, NoticeKind, Role

# A notice of the first kind makes a queued one of the second kind obsolete.
ANSWERED_NOTICE_KINDS = {NoticeKind.RECEIPT: NoticeKind.QUERY, NoticeKind.LOST: NoticeKind.MISSING}


def drop_overheard_rows(state: NodeState, frame: Frame, now_us: int) -> None:
    role = frame.header.role
    is_taken = (
        state.schedule is not None
        and not state.router.is_root
        and (role.is_downlink or role is Role.GATHER)
    )
    for record in frame.content.records:
        held = state.replica.records[record.address]
        for backlog in (state.backlog, state.replies):
            task = backlog.rows.get(record.address)
            if task is None or held is None or record.form < task.form:
                continue
            row = held.row if task.form is Form.FIX else held.whole_row
            if record.tick < row.tick or record.is_ended != row.is_ended:
                continue
            if (
                task.priority is Priority.URGENT
                and role is Role.GATHER
                and state.schedule
                and is_taken
            ):
                task.due_us = max(task.due_us, now_us + state.schedule.period_us // 2)
            elif task.priority is Priority.REPAIR:
                if record.session == (row.epoch, row.session_id) and state.schedule is not None:
                    del backlog.rows[record.address]
            elif is_taken and backlog is state.backlog:
                del backlog.rows[record.address]


def drop_overheard_item(state: NodeState, frame: Frame, item: Item, now_us: int) -> None:
    role = frame.header.role
    if state.schedule is None and isinstance(item, Entry) and item.body is not None:
        for kind in (NoticeKind.MISSING, NoticeKind.LOST):
            state.backlog.items.pop(Notice(kind, item.id), None)
    if isinstance(item, Notice) and item.kind in ANSWERED_NOTICE_KINDS:
        state.backlog.items.pop(Notice(ANSWERED_NOTICE_KINDS[item.kind], item.id), None)
    if state.schedule is None or state.router.is_root:
        task = state.backlog.items.get(item)
        is_needed = state.router.is_relay or (
            isinstance(item, Notice) and item.kind is NoticeKind.HELD
        )
        if task is not None and not (is_needed or task.awaits_acknowledgement):
            del state.backlog.items[item]
        return
    if isinstance(item, Notice) and item.kind is NoticeKind.HELD and role.is_downlink:
        item = state.rings.get_whole_entry(item.id) or item
    task = state.replies.items.get(item)
    if task is not None and task.priority is Priority.REPAIR:
        del state.replies.items[item]
    task = state.backlog.items.get(item)
    if task is None or task.awaits_acknowledgement:
        return
    is_held_notice = isinstance(item, Notice) and item.kind is NoticeKind.HELD
    if role.is_downlink or (
        role is Role.GATHER and (is_held_notice or task.priority is not Priority.URGENT)
    ):
        del state.backlog.items[item]
    elif role is Role.GATHER:  # It is forwarded again in the next round if the root missed it.
        task.due_us = max(task.due_us, now_us + state.schedule.period_us // 2)
