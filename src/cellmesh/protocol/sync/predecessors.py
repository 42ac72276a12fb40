"""The rows that a report repeats for the preceding addresses, whose slots come just before.

A relay that lost such a report may capture the repeat. A crew member whose row is repeated twice
reports at low power, which leaves its slot to the other owners that share it.
See journal/crew-reports.md.
"""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.rows import TICK_MS, Form, Row

LOCAL_POWER_DBM = 6  # It reaches a few hundred metres between handhelds.
# Counted from a crew's end, each so many members send at full power, since a report has the room
# for about twice as many rows of that form.
CARRIER_STRIDES = {Form.HEARTBEAT: 5, Form.FIX: 5, Form.FULL: 2}
MIN_REPEAT_COUNTS = {Form.HEARTBEAT: 2, Form.FIX: 2, Form.FULL: 1}


class Predecessors:
    def __init__(self, context: NodeContext, grid: SlotGrid, state: NodeState) -> None:
        self._address = context.address
        self._grid = grid
        self._state = state
        self._timeout_us = (grid.predecessor_count // grid.report_count + 1) * grid.round_us
        self._timeout_us = max(self._timeout_us, 2 * grid.round_us)
        self._reports: dict[int, tuple[Row, int]] = {}  # By address, with the time of reception.
        self._missing_repeat_count = 1  # For this owner's last report.

    def note_report(self, rows: tuple[Row, ...], now_us: int) -> None:
        for row in rows:
            if 0 < self._address - row.address <= self._grid.predecessor_count:
                self._reports[row.address] = (row, now_us)
            self._missing_repeat_count -= row.address == self._address

    def claim_local_report(self, form: Form) -> bool:
        """Begin a report; return whether the crew can be expected to carry its row."""
        was_repeated = self._missing_repeat_count <= 0
        self._missing_repeat_count = MIN_REPEAT_COUNTS[form]
        crew = self._grid.crews.get(self._address)
        return bool(was_repeated and crew and (crew[-1] - self._address) % CARRIER_STRIDES[form])

    def list_rows(self, max_fix_tick_count: int, now_us: int) -> tuple[Row, ...]:
        """A short report has room for no telemetry, and only for the fixes that are new."""
        rows = [
            row
            for _, (row, heard_us) in sorted(self._reports.items())
            if now_us - heard_us < self._timeout_us
        ]
        if self._grid.crews:
            return tuple(rows)
        return tuple(self._shorten_row(row, max_fix_tick_count, now_us) for row in rows)

    def _shorten_row(self, row: Row, max_fix_tick_count: int, now_us: int) -> Row:
        fix = self._state.get_row(row.address, Form.FIX, now_us)
        if fix.position and row.tick - fix.position.stamp // TICK_MS <= max_fix_tick_count:
            return fix
        return Row(row.address, Form.HEARTBEAT, row.tick)
