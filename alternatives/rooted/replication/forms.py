"""Under carrier sense, the shortest record that the neighbours can resolve."""

from dataclasses import replace

from alternatives.rooted.cells.records import TEXT_KINDS, Form, Record, describe_row
from alternatives.rooted.cells.rows import SUBTICK_BITS, TICK_US, Cell, Row
from alternatives.rooted.replication.announcements import MAX_SHORT_AGE_US, PROOF_MARGIN_US
from alternatives.rooted.replication.backlog import Priority
from alternatives.rooted.replication.state import NodeState


def is_session_provable(base_tick: int, age_us: int) -> bool:
    """Return whether a reader with `base_tick` can prove the session of a short record."""
    return age_us <= min(MAX_SHORT_AGE_US, base_tick * TICK_US - PROOF_MARGIN_US)


def has_text_since(row: Row, tick: int) -> bool:
    cells = (row.cells[kind] for kind in TEXT_KINDS)
    return any(cell and cell.sequence >> SUBTICK_BITS >= tick for cell in cells)


def describe_queued_rows(state: NodeState, addresses: list[int], now_us: int) -> list[list[Record]]:
    """Return a list of records for each address. All short records of a frame share one age."""
    records = [_describe_queued_row(state, address, now_us) for address in addresses]
    age_us = max((each.age_us for _, each in records if each.session is None), default=0)
    return [
        [record]
        if record.session or is_session_provable(record.tick - 1, age_us - record.age_us)
        else [describe_row(row, Form.COMPLETE, record.age_us)]
        for row, record in records
    ]


def _describe_queued_row(state: NodeState, address: int, now_us: int) -> tuple[Row, Record]:
    task, held = state.backlog.rows[address], state.replica.records[address]
    if held is None:
        row, age_us = state.owner.row, state.owner.get_tick_age_us(now_us)
    else:
        row, age_us = held.whole_row, now_us - held.whole_evidence_us
    form, has_texts = max(task.form, Form.BRIEF), task.priority is Priority.URGENT
    if task.priority is not Priority.REPAIR:  # The form of a repair suits its requester.
        announcement = state.announcements.table.get(address)
        base = announcement and announcement.whole_row
        if base and base.session_id == row.session_id and is_session_provable(base.tick, age_us):
            has_texts |= row.has_urgent_change(base)
            if describe_row(row, Form.BRIEF).base_tick > base.tick:
                form = Form.COMPLETE
        else:
            form = Form.COMPLETE
    record = describe_row(row, Form.COMPLETE if row.is_ended else form, age_us, has_texts)
    if record.form is Form.BRIEF:
        record = replace(record, cells=tuple(map(_refer_to_boot_cell, record.cells)))
    return row, record


def _refer_to_boot_cell(cell: Cell | None) -> Cell | None:
    """A value that was republished at the boot is in every row of its session."""
    return Cell(0, None) if cell and cell.origin and not cell.sequence else cell
