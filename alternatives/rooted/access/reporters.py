"""The root's view of the owners: how much each one's report is needed, and where it would start."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from alternatives.rooted.cells.replica import GONE_TIMEOUT_US, OwnerRecord
from alternatives.rooted.cells.rows import POSITION, SUBTICK_BITS, TICK_US
from alternatives.rooted.context import DISTANT_PAST_US, SECOND_US
from alternatives.rooted.replication.state import NodeState

Point = tuple[float, float]  # Metres east and north of the reference point.

MIN_AGE_S = 10
MOVING_TICK_COUNT = 3  # An owner moves if its last row had a position of so recent a tick.
# Urgency has a pole shortly before an owner seems gone, so that even a lone one earns a poll.
POLE_AGE_US = 740 * SECOND_US
MAX_RATED_AGE_US = POLE_AGE_US - 70 * SECOND_US
MAX_AGE_US = 1200 * SECOND_US
VISIT_FAILURE_COUNT = 3  # After this many failed visits, an owner is summoned instead.
SUMMONS_AGE_US = 670 * SECOND_US  # As is one of this age.
ABSENT_FAILURE_COUNT = 7  # After this many failures, an owner is probably away.
MIN_CUT_OFF_COUNT = 5
CUT_OFF_RATIO = 4
# The rounds from one summons to the next, by the number of failures.
SUMMONS_ROUNDS = (2, 2, 2, 2, 2, 2, 2, 4, 4, 8, 8, 8, 16)
RETURN_DISTANCE_M = 3000  # When an absent owner reports, those this near may have returned too.
MAX_DRIFT_M = 2000
DRIFT_SHARE = 0.8
# The typical bytes that an owner takes in a poll.
EVIDENCE_SIZE_BYTES, FIX_SIZE_BYTES, BRIEF_SIZE_BYTES, COMPLETE_SIZE_BYTES = 1.6, 3.8, 6.3, 12.5


@dataclass(slots=True, eq=False)
class Reporter:
    address: int
    reported_us: int = DISTANT_PAST_US
    invited_us: int | None = None  # Set until its report arrives or the invitation has failed.
    retry_us: int = 0
    may_have_returned: bool = False
    beat_us: int = DISTANT_PAST_US  # When it was last asked for a beat.
    failure_count: int = 0
    source: int | None = None  # The repeater that delivered its last report.
    failed_source: int | None = None
    point: Point | None = None
    speed_m_per_us: float = 0
    size_bytes: float = COMPLETE_SIZE_BYTES  # Expected of its next report.

    @property
    def is_absent(self) -> bool:
        return self.failure_count >= ABSENT_FAILURE_COUNT


class Candidate(NamedTuple):
    reporter: Reporter
    age_us: int  # Of its last report.
    evidence_age_us: int
    urgency_us: float
    point: Point | None
    drift_m: float  # How far from `point` it may be by now.

    @property
    def needs_summons(self) -> bool:
        return self.reporter.failure_count >= VISIT_FAILURE_COUNT

    @property
    def is_expiring(self) -> bool:
        return SUMMONS_AGE_US < self.evidence_age_us < GONE_TIMEOUT_US


def get_point(state: NodeState, address: int) -> Point | None:
    record = state.replica.records[address]
    row = state.owner.row if address == state.context.address else record and record.row
    cell = row.cells[POSITION] if row else None
    size_m = float(state.context.network.position_tolerance_m)
    return cell and (cell.value[0] * size_m, cell.value[1] * size_m)


class Reporters:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context

        self._table = {
            address: Reporter(address) for address in sorted(state.context.network.roster)
        }

    def note_report(self, address: int, source: int, has_row: bool, now_us: int) -> None:
        """Take a row or evidence that came from `source`, and that the replica has merged."""
        held = self._state.replica.records[address]
        if held is None:
            return
        reporter = self._table.setdefault(address, Reporter(address))
        reported_us = min(now_us, held.evidence_us + TICK_US)
        is_copy = reported_us < reporter.reported_us + TICK_US
        if reporter.invited_us is not None:
            if has_row and reported_us < reporter.invited_us - TICK_US:
                return
            reported_us = reporter.invited_us
        elif not has_row or (reporter.source is not None and is_copy):
            return  # A beat, or a second repeater's copy of the last row.
        point, interval_us = get_point(self._state, address), reported_us - reporter.reported_us
        if point and reporter.point:
            reporter.speed_m_per_us = math.dist(point, reporter.point) / max(interval_us, TICK_US)
        if reporter.is_absent and point:
            self._expect_returns(point)
        reporter.reported_us, reporter.point, reporter.source = reported_us, point, source
        reporter.invited_us = reporter.failed_source = None
        reporter.failure_count = reporter.retry_us = 0

    def _expect_returns(self, point: Point) -> None:
        for each in self._table.values():
            other = get_point(self._state, each.address) if each.is_absent else None
            if other and math.dist(other, point) < RETURN_DISTANCE_M:
                each.failure_count, each.retry_us, each.may_have_returned = 1, 0, True

    @staticmethod
    def note_failures(failed: list[Reporter], heard_count: int, source: int) -> None:
        """If few of a visit's owners are heard, their part of the mesh is probably cut off."""
        is_cut_off = len(failed) >= max(MIN_CUT_OFF_COUNT, CUT_OFF_RATIO * heard_count)
        for reporter in failed:
            reporter.invited_us, reporter.failed_source = None, source
            reporter.failure_count += ABSENT_FAILURE_COUNT if is_cut_off else 1

    def note_summons(self, reporter: Reporter, period_us: int, now_us: int) -> None:
        """The summons counts as a failure until the report arrives."""
        reporter.failure_count += 1
        # An owner that only seems absent has until its expiry to answer.
        is_alive = self._state.replica.is_alive(reporter.address)
        max_count = ABSENT_FAILURE_COUNT - 1 if is_alive else len(SUMMONS_ROUNDS) - 1
        round_count = SUMMONS_ROUNDS[min(reporter.failure_count, max_count)]
        reporter.retry_us = now_us + int((round_count - 0.5) * period_us)

    def list_candidates(self, now_us: int) -> tuple[list[Candidate], list[Reporter]]:
        """Return the owners with a row that may need a report, and all the owners without one."""
        state, known, unknown = self._state, [], []
        for record in state.replica.known_records:
            if record.row.address not in self._table:
                self._table[record.row.address] = Reporter(record.row.address)
        min_age_us = self._context.scale_delay_us(MIN_AGE_S)
        for address, reporter in self._table.items():
            held = state.replica.records[address]
            if held is None:
                unknown += [reporter] * (address != self._context.address)
            elif reporter.retry_us <= now_us:
                age_us = now_us - max(reporter.reported_us, held.evidence_us)
                if age_us >= min_age_us and not held.row.is_ended:
                    known.append(self._describe_candidate(reporter, held, age_us, now_us))
        return known, unknown

    def _describe_candidate(
        self, reporter: Reporter, held: OwnerRecord, age_us: int, now_us: int
    ) -> Candidate:
        cell, publisher = held.row.cells[POSITION], self._state.publisher
        is_moving = cell and held.row.tick - (cell.sequence >> SUBTICK_BITS) < MOVING_TICK_COUNT
        is_moving = is_moving and reporter.reported_us < held.evidence_us + 2 * TICK_US
        if not publisher.uses_fixes:
            reporter.size_bytes = BRIEF_SIZE_BYTES if is_moving else FIX_SIZE_BYTES
        elif now_us - held.whole_evidence_us > publisher.whole_interval_us:
            reporter.size_bytes = BRIEF_SIZE_BYTES
        else:
            reporter.size_bytes = FIX_SIZE_BYTES if is_moving else EVIDENCE_SIZE_BYTES
        evidence_age_us = now_us - self._state.replica.heard_us[reporter.address]
        rated_age_us = min(age_us, evidence_age_us, MAX_RATED_AGE_US)
        if evidence_age_us > GONE_TIMEOUT_US:  # It may have left under another root.
            if reporter.source is None and not reporter.may_have_returned:
                reporter.failure_count = max(reporter.failure_count, ABSENT_FAILURE_COUNT)
            rated_age_us = POLE_AGE_US // 2
        urgency_us = min(age_us, MAX_AGE_US) / (1 - rated_age_us / POLE_AGE_US)
        drift_m = min(DRIFT_SHARE * reporter.speed_m_per_us * age_us, MAX_DRIFT_M)
        point = get_point(self._state, reporter.address)
        return Candidate(reporter, age_us, evidence_age_us, urgency_us, point, drift_m)
