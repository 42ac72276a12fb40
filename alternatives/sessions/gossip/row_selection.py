"""Which rows a relay sends next.

For each owner and form, a relay estimates how far its readers' copies lag behind its own. A report
adds to the lag, and each exposure removes the share of readers that it reaches. The rows with the
most lag go first. So no owner starves under overload, and spare room repeats the whole table.
"""

import bisect
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from alternatives.sessions.access.slots import SlotGrid, SlotKind
from alternatives.sessions.cells.replica import GONE_TIMEOUT_US
from alternatives.sessions.cells.rows import SUBTICK_BITS, TICK_US, Cell, Form, Row
from alternatives.sessions.context import DISTANT_PAST_US, SECOND_US, NodeContext
from alternatives.sessions.gossip.reporter import MAX_FULL_ROW_CYCLE_COUNT
from alternatives.sessions.gossip.row_sketch import Cells
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import Rows
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

MIN_ROW_SIZE_BITS = 7  # Few frames average less; it bounds the rows that are considered.
MISS_SHARE = 0.2  # Of a relay's readers, in one of its turns.
# A new fix adds a lag of 1. journal/exposure.md has the measurements behind the other weights.
HEARTBEAT_WEIGHT = 0.35  # For each fifth of the timeout by which the evidence advances.
HEARTBEAT_DOUBLING_US = 135 * SECOND_US  # So unsent evidence outranks a fix after three cycles.
EXPIRY_RISK_WEIGHT = 2 * HEARTBEAT_WEIGHT  # So an owner is overdue from a risk of 1.
TELEMETRY_WEIGHT = 0.15  # For each cycle since the previous change, up to the longest interval.
UNCHANGED_WEIGHT = 0.03  # Of a full row that only lets restarted readers vouch for their copies.
STILL_WEIGHT = 0.15  # Added if the position is old, because they cannot show that from a fix.
NEIGHBOUR_GAIN = 2  # A row beside another costs half as much, so it may go along with that one.
AGEING_FACTOR = 0.5  # Applies over a cycle, by which time a row is about to be replaced.
PRIORITY_STEP = 0.8  # In natural logarithms: half an exposure. Ties go by address.
ECHO_LAG = 0.3  # Of a repeated report. One send takes it to about `DUE_LAG`.
DUE_LAG = 0.03  # A fix has less after two exposures, and is then a mere repeat.
MAX_OVERDUE_CYCLES = 4 * MAX_FULL_ROW_CYCLE_COUNT
REPORT_JITTER_CYCLES = 0.4  # The shift of a lane, and the rounding to ticks.
RETURN_TIMEOUT_US = GONE_TIMEOUT_US // 3  # A returning reader needs full rows for this long.
MIN_LAG = 1e-200
MAX_LAG = 1e6
# For a relay on a single path; journal/deep-meshes.md has the measurements.
PATH_HEARTBEAT_WEIGHT = 0.1  # A liveness set in every turn already crosses each hop.
PATH_UNCHANGED_WEIGHT = 0.01  # Below DUE_LAG, so that a quiet mesh has room for sketches.
PATH_TELEMETRY_WEIGHT = 0.2  # For each cycle: a change after five cycles counts as one fix.
PATH_STILL_LAG = 2 * DUE_LAG  # Replaces STILL_WEIGHT while no reader is known to need the row.
PATH_REPEAT_LAG = MISS_SHARE / 2  # The most that an own send leaves, so that unsent rows go first.
PATH_REFRESH_LAG = 0.002  # For each turn: every full row is due again after 30 turns.


class RowSelector:
    def __init__(self, context: NodeContext, grid: SlotGrid, state: ReplicatedState) -> None:
        self._address = context.address
        self._grid = grid
        self._state = state
        self._lags = [[DUE_LAG] * MAX_NODE_COUNT for _ in Form]
        self._min_heartbeat_lags = np.zeros(MAX_NODE_COUNT)
        # Evidence is needed a few times in the timeout, however short the cycle is.
        self._heartbeat_us = GONE_TIMEOUT_US // 5
        self.bound_share = 1.0  # Of the readers: those that hold all sessions of a frame's rows.
        self.unsent_count = 0
        self.is_single_path = False
        self._sent_rows: dict[int, tuple[Row, ...]] = {}  # By turn, for the last lap.
        self._ticks = [-1] * MAX_NODE_COUNT
        self._positions: list[Cell | None] = [None] * MAX_NODE_COUNT
        self._telemetry: list[Cell | None] = [None] * MAX_NODE_COUNT
        self._reported_us = [0] * MAX_NODE_COUNT
        self._returned_us = 0  # When an owner's evidence last advanced by a whole gone timeout.

    def note_rows(
        self, rows: Sequence[Row], new_rows: Sequence[Row], exposure: float, now_us: int
    ) -> None:
        heartbeat_lags, fix_lags, full_lags = self._lags
        heartbeat_weight, unchanged_weight = HEARTBEAT_WEIGHT, UNCHANGED_WEIGHT
        if self.is_single_path:
            heartbeat_weight, unchanged_weight = PATH_HEARTBEAT_WEIGHT, PATH_UNCHANGED_WEIGHT
            self._add_skipped_lags(new_rows)
        else:
            self._add_overdue_lags(new_rows, now_us)
        is_still_weighted = not self.is_single_path or self.has_returning_reader(now_us)
        for address, form, tick, position, telemetry, _ in new_rows:
            self._reported_us[address] = now_us
            if position != self._positions[address]:
                self._positions[address] = position
                fix_lags[address] += 1
            if form is Form.FULL:
                if position and position.sequence >> SUBTICK_BITS < tick - 2:
                    if is_still_weighted:  # An old fix alone would not be shown.
                        full_lags[address] += STILL_WEIGHT
                    else:
                        full_lags[address] = max(full_lags[address], PATH_STILL_LAG)
                previous, self._telemetry[address] = self._telemetry[address], telemetry
                cycle_count = 1 + self._count_skipped_cycles(previous, telemetry)
                weight = TELEMETRY_WEIGHT * min(cycle_count, MAX_FULL_ROW_CYCLE_COUNT)
                if self.is_single_path:  # No other relay forwards it, so it counts as a fix.
                    weight = 1
                full_lags[address] += weight if telemetry != previous else unchanged_weight
        factor = MISS_SHARE**exposure
        cell_factor = MISS_SHARE ** (exposure * max(self.bound_share, 0.1))
        for address, form, tick, _, _, _ in rows:
            if tick > self._ticks[address]:
                advance_us = (tick - self._ticks[address]) * TICK_US
                if advance_us >= GONE_TIMEOUT_US and self._ticks[address] >= 0:
                    self._returned_us = now_us
                advance_us = min(advance_us, self._heartbeat_us)
                lag = heartbeat_lags[address] * 2 ** (advance_us / HEARTBEAT_DOUBLING_US)
                lag += heartbeat_weight * advance_us / self._heartbeat_us
                heartbeat_lags[address] = min(lag, MAX_LAG)
                self._ticks[address], self._reported_us[address] = tick, now_us
            if not exposure:  # The owner's own report, which needs an echo even if it is not new.
                lags = self._lags[min(form, Form.FIX)]
                lags[address] = max(lags[address], ECHO_LAG)
                self._reported_us[address] = now_us
            heartbeat_lags[address] *= factor
            for lags in self._lags[1 : form + 1]:
                lags[address] *= cell_factor
        if self.is_single_path and exposure:
            self._note_outdated_rows(rows)

    def note_differences(self, sender_cells: dict[int, Cells], now_us: int) -> None:
        """Take the result of a sketch. Its sender, or this relay's readers, lack each row."""
        _, fix_lags, full_lags = self._lags
        for address, (position, telemetry) in sender_cells.items():
            row = self._state.get_row(address, Form.FULL, now_us)
            for cell, sender_cell, noted_cells, lags in (
                (row.position, position, self._positions, fix_lags),
                (row.telemetry, telemetry, self._telemetry, full_lags),
            ):
                if cell and not cell == sender_cell == noted_cells[address]:
                    noted_cells[address], self._reported_us[address] = cell, now_us
                    lags[address] = max(lags[address], 1)

    def has_returning_reader(self, now_us: int) -> bool:
        """After a boot or a gone timeout, a reader shows old cells only from a new full row."""
        since_us = now_us - RETURN_TIMEOUT_US
        records = filter(None, self._state.replica.records)
        return self._returned_us > since_us or any(each.learned_us > since_us for each in records)

    def list_unsent_rows(self, rows: list[Row]) -> list[Row]:
        return [
            row
            for row in rows
            if self._lags[row.form][row.address] > MISS_SHARE
            or (row.form is Form.HEARTBEAT and self._min_heartbeat_lags[row.address])
        ]

    def set_evidence_gains(self, gains: NDArray[np.float64]) -> None:
        """Prefer the few owners that are about to expire. Sets leave them out, or lack the room."""
        self._min_heartbeat_lags[:] = 0
        self._min_heartbeat_lags[: len(gains)] = EXPIRY_RISK_WEIGHT * gains * (gains > 1)

    def count_overdue_owners(self) -> int:
        """Return of how many owners two reports or more have not been passed on."""
        lags = np.maximum(self._lags[Form.HEARTBEAT], self._min_heartbeat_lags)
        return int((lags > 2 * HEARTBEAT_WEIGHT).sum())

    def list_rows(self, max_form: Form, max_count: int, now_us: int) -> tuple[list[Row], int]:
        """Return the rows by priority, and how many are due. An owner recurs in each form."""
        heard_us = np.array(self._state.replica.heard_us)
        heard_us[self._address] = now_us
        addresses = np.flatnonzero(heard_us > now_us - GONE_TIMEOUT_US)
        ages = (now_us - np.array(self._reported_us)) / self._grid.cycle_us
        lags = own_lags = np.array(self._lags[: max_form + 1]) * AGEING_FACTOR ** np.minimum(
            ages, 1
        )
        lags[Form.HEARTBEAT] = np.maximum(lags[Form.HEARTBEAT], self._min_heartbeat_lags)
        # A row beside another costs half as much, so it may go along with it.
        for shift in (1, -1, 2, -2, 1, -1):
            lags = np.clip(np.roll(lags, shift, 1), lags, NEIGHBOUR_GAIN * own_lags)
        lags = lags[:, addresses].T.ravel()
        order = np.argsort(np.round(np.log(lags + MIN_LAG) / -PRIORITY_STEP), kind="stable")[
            :max_count
        ]
        indexes, forms = np.divmod(order, max_form + 1)
        rows = [
            self._state.get_row(address, Form(form), now_us)
            for address, form in zip(addresses[indexes].tolist(), forms.tolist(), strict=True)
        ]
        self.unsent_count = int((lags[order] > MISS_SHARE).sum())
        return rows, int((lags[order] > DUE_LAG).sum())

    def add_rows(self, body: FrameBody, rows: list[Row], slot: int, now_us: int) -> None:
        """Add as many of the first `rows` as fit."""
        counts = range(1, len(rows) + 1)
        count = bisect.bisect(counts, body.free_bits, key=lambda n: count_row_bits(body, rows[:n]))
        if sent_rows := _merge_rows(rows[:count]):
            owners = [row.address for row in sent_rows if row.form]
            body.add_item(Rows(sent_rows, self._state.sessions.compute_check(slot, owners)))
            self.note_rows(sent_rows, (), 1, now_us)
        turn = self._grid.count_slots(SlotKind.TURN, slot)
        self._sent_rows = {
            key: each
            for key, each in self._sent_rows.items()
            if key > turn - self._grid.colour_count
        } | {turn: sent_rows}
        if self.is_single_path:
            self._min_heartbeat_lags[:] = 0  # Only a relay with parallel paths renews them.
            max_lag = PATH_REPEAT_LAG + 1 - self.bound_share
            for row in sent_rows:
                for lags in self._lags[1 : row.form + 1]:
                    lags[row.address] = min(lags[row.address], max_lag)
            for address, record in enumerate(self._state.replica.records):
                # The lag of a form that is not held would never fall.
                if record and record.ended_us is None and record.full_row_us > DISTANT_PAST_US:
                    self._lags[Form.FULL][address] += PATH_REFRESH_LAG

    def note_lost_turns(self, colour_mask: int) -> None:
        """Undo the exposure of this relay's last turns of those colours, which a peer missed."""
        colour_count = self._grid.colour_count
        for turn in [each for each in self._sent_rows if colour_mask >> each % colour_count & 1]:
            for row in self._sent_rows.pop(turn):
                for lags in self._lags[: row.form + 1]:
                    lags[row.address] /= MISS_SHARE

    def _add_skipped_lags(self, new_rows: Sequence[Row]) -> None:
        """Count the versions that earlier hops dropped, or each hop would drop the same share."""
        for address, _, _, position, telemetry, _ in new_rows:
            cycle_count = self._count_skipped_cycles(self._positions[address], position)
            self._lags[Form.FIX][address] += cycle_count
            cycle_count = self._count_skipped_cycles(self._telemetry[address], telemetry)
            self._lags[Form.FULL][address] += PATH_TELEMETRY_WEIGHT * cycle_count

    def _add_overdue_lags(self, new_rows: Sequence[Row], now_us: int) -> None:
        """Weigh a cell by the reports that did not get here, or distant owners would starve."""
        _, fix_lags, full_lags = self._lags
        for address, _, _, position, telemetry, _ in new_rows:
            if position and (previous := self._positions[address]):
                fix_lags[address] += self._count_overdue_cycles(
                    _get_interval_us(previous, position), 1
                )
            if telemetry:
                previous = self._telemetry[address]
                interval_us = _get_interval_us(previous, telemetry) if previous else now_us
                cycle_count = self._count_overdue_cycles(interval_us, MAX_FULL_ROW_CYCLE_COUNT)
                full_lags[address] += TELEMETRY_WEIGHT * cycle_count

    def _count_overdue_cycles(self, interval_us: int, usual_count: int) -> float:
        cycle_count = min(interval_us / self._grid.cycle_us, MAX_OVERDUE_CYCLES)
        return max(0, cycle_count - usual_count - REPORT_JITTER_CYCLES)

    def _note_outdated_rows(self, rows: Sequence[Row]) -> None:
        """A relay that sends an older cell than the held one has missed a report."""
        _, fix_lags, full_lags = self._lags
        for address, _, _, position, telemetry, _ in rows:
            if position and position < (self._positions[address] or position):
                fix_lags[address] = max(fix_lags[address], 1)
            if telemetry and telemetry < (self._telemetry[address] or telemetry):
                full_lags[address] = max(full_lags[address], 1)

    def _count_skipped_cycles(self, previous: Cell | None, cell: Cell | None) -> float:
        """Return by how many cycles, beyond one, `cell` is newer than `previous`."""
        if previous is None or cell is None:
            return (cell is not None) * GONE_TIMEOUT_US / self._grid.cycle_us
        interval_us = _get_interval_us(previous, cell)
        return max(0, min(interval_us, GONE_TIMEOUT_US) / self._grid.cycle_us - 1)


def _get_interval_us(previous: Cell, cell: Cell) -> int:
    return ((cell.sequence >> SUBTICK_BITS) - (previous.sequence >> SUBTICK_BITS)) * TICK_US


def _merge_rows(rows: list[Row]) -> tuple[Row, ...]:
    """Return the fullest row of each owner, in address order."""
    return tuple({row.address: row for row in sorted(rows)}.values())


def count_row_bits(body: FrameBody, rows: list[Row]) -> int:
    return body.count_bits(Rows(_merge_rows(rows))) if rows else 0
