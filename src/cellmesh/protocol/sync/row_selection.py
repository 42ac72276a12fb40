"""Which rows a relay sends next.

For each owner and form, a relay estimates how far its readers' copies lag behind its own. A report
adds to the lag, and each exposure removes the share of readers that it reaches. The rows with the
most lag go first. So no owner starves under overload, and spare room repeats the whole table.
"""

import bisect
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import PORTABLE_DECIMALS, SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import POSITION, Cell
from cellmesh.protocol.core.rows import FORMS, FULL_FORM, TICK_US, Form, Row
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.sync.expiry_risks import HEARTBEAT_GAIN
from cellmesh.protocol.sync.reporter import MAX_FULL_ROW_CYCLE_COUNT
from cellmesh.protocol.sync.row_spread import RowSpread
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Rows

MIN_ROW_SIZE_BITS = 6  # Few frames average less; it bounds the rows that are considered.
MISS_SHARE = 0.2  # Of a relay's readers, in one of its turns.
# A new fix adds a lag of 1. journal/exposure.md has the measurements behind the other weights.
OVERDUE_LAG = 0.7  # Of evidence that two reports have renewed, and no turn has passed on.
HEARTBEAT_WEIGHT = 0.35  # For each fifth of the timeout by which the evidence advances.
HEARTBEAT_DOUBLING_US = 135 * SECOND_US  # So unsent evidence outranks a fix after three cycles.
EXPIRY_RISK_WEIGHT = 12  # From a risk of 1, a heartbeat outranks the fixes of an overload.
TELEMETRY_WEIGHT = 0.1  # For each cycle since the previous change, up to the longest interval.
UNCHANGED_WEIGHT = 0.03  # Of a full row that only lets restarted readers vouch for their copies.
STILL_WEIGHT = 0.35  # The same for an unchanged position, while a reader has just returned.
# Of full rows while no cell is written, since no later one replaces them. Also of expiry risks.
QUIET_WEIGHT = 30
NEIGHBOUR_GAIN = 1.6  # A row beside another costs half as much, so it may go along with that one.
AGEING_FACTOR = 0.5  # Applies over a cycle, by which time a row is about to be replaced.
MAX_FIRST_LIFETIME = 2.0  # The most that the age of a position adds to its lag when it is new.
RETURNED_LAG = 5.0  # Of a heartbeat after a timeout. Readers have its owner as gone until then.
REQUESTED_LAG = 0.5
ECHO_LAG = 0.3  # Of a repeated report. One send takes it to about `DUE_LAG`.
ECHO_EXPOSURE = 0.3  # The owner has probably heard such a turn too.
DUE_LAG = 0.03  # A fix has less after two exposures, and is then a mere repeat.
MAX_OVERDUE_CYCLES = 4 * MAX_FULL_ROW_CYCLE_COUNT
REPORT_JITTER_CYCLES = 0.4  # The shift of a lane, and the rounding to ticks.
RETURN_TIMEOUT_US = GONE_TIMEOUT_US // 3  # A returning reader needs full rows for this long.
MAX_LAG = 1e6
# For a relay on a single path; journal/deep-meshes.md has the measurements.
PATH_HEARTBEAT_WEIGHT = 0.1  # A liveness set in every turn already crosses each hop.
PATH_UNCHANGED_WEIGHT = 0.01  # Below DUE_LAG, so that a quiet mesh has room for repair.
PATH_STILL_WEIGHT = 0.1
PATH_STILL_LAG = 2 * DUE_LAG  # Replaces that while no reader is known to need the row.
PATH_REPEAT_LAG = MISS_SHARE / 2  # The most that an own send leaves, so that unsent rows go first.
PATH_REFRESH_LAG = 0.002  # For each turn: every full row is due again after 30 turns.


class RowSelector:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, state: NodeState, coverage: Coverage
    ) -> None:
        self._address = context.address
        self._grid = grid
        self._state = state
        self._spread = RowSpread(coverage)
        self._lags = [[DUE_LAG] * MAX_NODE_COUNT for _ in Form]
        self._min_heartbeat_lags = np.zeros(MAX_NODE_COUNT)
        # Evidence is needed a few times in the timeout, however short the cycle is.
        self._heartbeat_us = GONE_TIMEOUT_US // 5
        self.changed_us = 0  # When a row last had a new cell.
        self.is_single_path = False
        self._sent_rows: dict[int, tuple[Row, ...]] = {}  # By turn, for the last lap.
        self._ticks = [-1] * MAX_NODE_COUNT
        self._positions: list[Cell | None] = [None] * MAX_NODE_COUNT
        self._telemetry: list[Cell | None] = [None] * MAX_NODE_COUNT
        self._lifetimes = [1.0] * MAX_NODE_COUNT
        self._reported_us = [0] * MAX_NODE_COUNT
        self.unechoed_addresses: set[int] = set()  # Each takes windows until it hears its row.
        self._returned_us = 0  # When a reader last booted, or returned from a long absence.

    def note_rows(
        self,
        rows: Sequence[Row],
        new_rows: Sequence[Row],
        exposure: float,
        now_us: int,
        sender: int = -1,
    ) -> None:
        heartbeat_lags, fix_lags, full_lags = self._lags
        heartbeat_weight, unchanged_weight = HEARTBEAT_WEIGHT, UNCHANGED_WEIGHT
        if self.is_single_path:
            heartbeat_weight, unchanged_weight = PATH_HEARTBEAT_WEIGHT, PATH_UNCHANGED_WEIGHT
        else:
            self._add_overdue_lags(new_rows, now_us)
        is_still_weighted = now_us < self._returned_us + RETURN_TIMEOUT_US
        for address, form, tick, position, telemetry, _, _ in new_rows:
            self._reported_us[address] = now_us
            lifetime = self._estimate_lifetime(position, tick)
            growth, self._lifetimes[address] = lifetime / self._lifetimes[address], lifetime
            if position != self._positions[address]:
                self._positions[address], self.changed_us = position, now_us
                fix_lags[address] += min(lifetime, MAX_FIRST_LIFETIME)
            elif not self.is_single_path:
                fix_lags[address] = fix_lags[address] * growth + STILL_WEIGHT * is_still_weighted
            elif is_still_weighted:
                fix_lags[address] += PATH_STILL_WEIGHT
            else:
                fix_lags[address] = max(fix_lags[address], PATH_STILL_LAG)
            if form is FULL_FORM:
                if telemetry != self._telemetry[address]:
                    self.changed_us = now_us
                elif is_still_weighted and self.is_single_path:
                    full_lags[address] += PATH_STILL_WEIGHT
                previous, self._telemetry[address] = self._telemetry[address], telemetry
                cycle_count = 1 + self._count_skipped_cycles(previous, telemetry)
                weight = TELEMETRY_WEIGHT * min(cycle_count, MAX_FULL_ROW_CYCLE_COUNT)
                if self.is_single_path:  # No other relay forwards it, so it counts as a fix.
                    weight = 1
                full_lags[address] += weight if telemetry != previous else unchanged_weight
        factor = MISS_SHARE**exposure
        factors = self._spread.note_rows(rows, new_rows, sender if exposure else -1)
        for index, (address, form, tick, position, _, _, _) in enumerate(rows):
            if tick > self._ticks[address]:
                advance_us = (tick - self._ticks[address]) * TICK_US
                if is_returned := advance_us >= GONE_TIMEOUT_US:
                    self._returned_us = now_us
                advance_us = min(advance_us, self._heartbeat_us)
                lag = heartbeat_lags[address] * 2 ** (advance_us / HEARTBEAT_DOUBLING_US)
                lag += heartbeat_weight * advance_us / self._heartbeat_us
                if is_returned and not (form or self.is_single_path) and now_us > GONE_TIMEOUT_US:
                    lag = max(lag, RETURNED_LAG)
                heartbeat_lags[address] = min(lag, MAX_LAG)
                self._ticks[address], self._reported_us[address] = tick, now_us
            if not exposure:  # The owner's own report, which needs an echo even if it is not new.
                age_us = tick * TICK_US - position.stamp * 1_000 if position else 0
                is_still = age_us > self._grid.cycle_us and not self.is_single_path
                lags = self._lags[Form.HEARTBEAT if is_still else min(form, Form.FIX)]
                lags[address] = max(lags[address], ECHO_LAG)
                self._reported_us[address] = now_us
            elif exposure >= ECHO_EXPOSURE and tick == self._ticks[address]:
                self.unechoed_addresses.discard(address)
            heartbeat_lags[address] *= factor
            if form:
                fix_lags[address] *= factors[1][index] if factors else factor
            if form is FULL_FORM:
                full_lags[address] *= factors[2][index] if factors else factor

    def note_returned_reader(self, now_us: int) -> None:
        """After a boot or a gone timeout, a reader shows old cells only from a new row."""
        self._returned_us = now_us

    def offer_cell(self, cell: Cell, now_us: int) -> bool:
        """Take a cell that a neighbour lacks; return whether a row can carry it."""
        form = Form.FIX if cell.kind == POSITION else Form.FULL
        row = self._state.get_row(cell.owner, form, now_us)
        if is_carried := row.form is form and self._state.is_live(cell.owner):
            self._lags[form][cell.owner] = max(self._lags[form][cell.owner], REQUESTED_LAG)
            self._reported_us[cell.owner] = now_us
        return is_carried

    def set_evidence_gains(self, gains: NDArray[np.float64]) -> None:
        """Prefer the few owners that are about to expire. Sets leave them out, or lack the room."""
        self._min_heartbeat_lags[:] = 0
        self._min_heartbeat_lags[: len(gains)] = (
            EXPIRY_RISK_WEIGHT * gains * (gains > HEARTBEAT_GAIN)
        )
        self._min_heartbeat_lags[list(self.unechoed_addresses)] = MAX_LAG

    def count_overdue_owners(self) -> int:
        """Return of how many owners two reports or more have not been passed on."""
        lags = np.maximum(self._lags[Form.HEARTBEAT], self._min_heartbeat_lags)
        return int((lags > OVERDUE_LAG).sum())

    def list_rows(self, max_count: int, now_us: int) -> tuple[list[Row], int]:
        """Return the rows by priority, and how many are due. An owner recurs in each form."""
        heard_us = np.array(self._state.presence.heard_us)
        heard_us[self._address] = now_us
        addresses = np.flatnonzero(heard_us > now_us - GONE_TIMEOUT_US)
        ages = (now_us - np.array(self._reported_us)) / self._grid.cycle_us
        factors = (AGEING_FACTOR ** np.minimum(ages, 1)).round(PORTABLE_DECIMALS)
        lags = own_lags = np.array(self._lags) * factors
        is_quiet = now_us > self._state.presence.row_written_us + self._grid.spread_us
        weight = QUIET_WEIGHT if is_quiet and not self.is_single_path else 1
        lags[Form.FULL] *= weight
        lags[Form.HEARTBEAT] = np.maximum(lags[Form.HEARTBEAT], weight * self._min_heartbeat_lags)
        # A row beside another costs half as much, so it may go along with it.
        for shift in (1, -1, 2, -2, 1, -1):
            lags = np.clip(np.roll(lags, shift, 1), lags, NEIGHBOUR_GAIN * own_lags)
        lags = lags[:, addresses].T.ravel()
        order = np.argsort(-lags, kind="stable")[:max_count]
        indexes, forms = np.divmod(order, len(Form))
        rows = [
            self._state.get_row(address, FORMS[form], now_us)
            for address, form in zip(addresses[indexes].tolist(), forms.tolist(), strict=True)
        ]
        return rows, int((lags[order] > DUE_LAG).sum())

    def add_rows(self, body: FrameBody, rows: list[Row], slot: int, now_us: int) -> None:
        """Add as many of the first `rows` as fit."""
        counts = range(1, len(rows) + 1)
        count = bisect.bisect(counts, body.free_bits, key=lambda n: count_row_bits(body, rows[:n]))
        if sent_rows := _merge_rows(rows[:count]):
            body.add_item(Rows(sent_rows))
            self.note_rows(sent_rows, (), 1, now_us, self._address)
        turn = self._grid.count_slots(SlotKind.TURN, slot)
        self._sent_rows = {
            key: each
            for key, each in self._sent_rows.items()
            if key > turn - self._grid.colour_count
        } | {turn: sent_rows}
        if self.is_single_path:
            self._min_heartbeat_lags[:] = 0  # Only a relay with parallel paths renews them.
            for row in sent_rows:
                for lags in self._lags[1 : row.form + 1]:
                    lags[row.address] = min(lags[row.address], PATH_REPEAT_LAG)
            for address, telemetry in enumerate(self._telemetry):
                # The lag of a form that is not held would never fall.
                if telemetry and self._state.get_row(address, Form.FULL, now_us).form is Form.FULL:
                    self._lags[Form.FULL][address] += PATH_REFRESH_LAG

    def note_lost_turns(self, colour_mask: int) -> None:
        """Undo the exposure of this relay's last turns of those colours, which a peer missed."""
        colour_count = self._grid.colour_count
        for turn in [each for each in self._sent_rows if colour_mask >> each % colour_count & 1]:
            for row in self._sent_rows.pop(turn):
                for lags in self._lags[: row.form + 1]:
                    lags[row.address] /= MISS_SHARE

    def _estimate_lifetime(self, position: Cell | None, tick: int) -> float:
        """Return for how many cycles a reader that lacks `position` will be stale.

        A position that has lasted for n cycles lasts for about n more, and no fix replaces it.
        """
        if position is None or self.is_single_path:
            return 1
        age_us = max(0, tick * TICK_US - position.stamp * 1_000)
        return 1 + min(age_us / self._grid.cycle_us, MAX_OVERDUE_CYCLES)

    def _add_overdue_lags(self, new_rows: Sequence[Row], now_us: int) -> None:
        """Weigh a cell by the reports that did not get here, or distant owners would starve."""
        _, fix_lags, full_lags = self._lags
        for address, _, _, position, telemetry, _, _ in new_rows:
            if position:
                previous = self._positions[address]
                interval_us = _get_interval_us(previous, position) if previous else now_us
                fix_lags[address] += self._count_overdue_cycles(interval_us, 1)
            if telemetry:
                previous = self._telemetry[address]
                interval_us = _get_interval_us(previous, telemetry) if previous else now_us
                cycle_count = self._count_overdue_cycles(interval_us, MAX_FULL_ROW_CYCLE_COUNT)
                full_lags[address] += TELEMETRY_WEIGHT * cycle_count

    def _count_overdue_cycles(self, interval_us: int, usual_count: int) -> float:
        cycle_count = min(interval_us / self._grid.cycle_us, MAX_OVERDUE_CYCLES)
        return max(0, cycle_count - usual_count - REPORT_JITTER_CYCLES)

    def _count_skipped_cycles(self, previous: Cell | None, cell: Cell | None) -> float:
        """Return by how many cycles, beyond one, `cell` is newer than `previous`."""
        if previous is None or cell is None:
            return (cell is not None) * GONE_TIMEOUT_US / self._grid.cycle_us
        interval_us = _get_interval_us(previous, cell)
        return max(0, min(interval_us, GONE_TIMEOUT_US) / self._grid.cycle_us - 1)


def _get_interval_us(previous: Cell, cell: Cell) -> int:
    return (cell.stamp - previous.stamp) * 1_000


def _merge_rows(rows: list[Row]) -> tuple[Row, ...]:
    """Return the fullest row of each owner, in address order."""
    return tuple({row.address: row for row in sorted(rows)}.values())


def count_row_bits(body: FrameBody, rows: list[Row]) -> int:
    """Return the size of `rows` if they fit into `body`, and otherwise any size that does not."""
    return body.count_bits(Rows(_merge_rows(rows)), body.free_bits) if rows else 0
