"""The root's view of the owners: how much each one's report is needed, and where it would start."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US, OwnerRecord
from cellmesh.protocol.cells.rows import POSITION, SUBTICK_BITS, TICK_US
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.tune import T

Point = tuple[float, float]  # Metres east and north of the reference point.

MIN_AGE_S = 10
MOVING_TICK_COUNT = 3  # An owner moves if its last row had a position of so recent a tick.
STATIC_WEIGHT = T("sw", 0.45)  # Of the age of an owner that does not move, if fixes are in use.
# From this age on, urgency rises faster, so that retries end well before the owner seems gone.
DEADLINE_US = int(T("dl", 330)) * SECOND_US
DEADLINE_GAIN = T("dg", 3)
MAX_URGENCY_US = 900 * SECOND_US
RETRY_ROUNDS = (0, 0, 0, 2, 4, 8, 16)  # By the number of failures.
ABSENT_RETRY_ROUNDS = 48
SURE_FAILURE_COUNT = 2  # Each further failure halves the estimated chance of a report.
MAX_DRIFT_M = 3000
DRIFT_SHARE = T("dr", 0.8)


@dataclass(slots=True, eq=False)
class Reporter:
    address: int
    reported_us: int = DISTANT_PAST_US
    invited_us: int | None = None  # Set until its row arrives or the invitation has failed.
    retry_us: int = 0
    failure_count: int = 0
    source: int | None = None  # The repeater that delivered its last row.
    failed_source: int | None = None
    point: Point | None = None
    speed_m_per_us: float = 0

    @property
    def success_probability(self) -> float:
        return float(0.5 ** min(max(0, self.failure_count - SURE_FAILURE_COUNT), 4))


class Candidate(NamedTuple):
    reporter: Reporter
    age_us: int
    weighted_age_us: float
    urgency_us: float
    point: Point | None
    drift_m: float  # How far from `point` it may be by now.


def get_point(state: NodeState, address: int) -> Point | None:
    record = state.replica.records[address]
    row = state.owner.row if address == state.context.address else record and record.row
    cell = row.cells[POSITION] if row else None
    size_m = state.context.network.position_tolerance_m
    return cell and (cell.value[0] * size_m, cell.value[1] * size_m)


class Reporters:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self.table = {
            address: Reporter(address) for address in sorted(state.context.network.roster)
        }

    def note_row(self, address: int, source: int, now_us: int) -> None:
        """Take a row that has reached the root from `source`, and that the replica has merged."""
        record = self._state.replica.records[address]
        if record is None:
            return
        reporter = self.table.setdefault(address, Reporter(address))
        reported_us = min(now_us, record.evidence_us + TICK_US)
        if reporter.invited_us is not None:
            if reported_us < reporter.invited_us - TICK_US:
                return
            reported_us = reporter.invited_us
        elif reported_us < reporter.reported_us + TICK_US:
            return
        point, interval_us = get_point(self._state, address), reported_us - reporter.reported_us
        if point and reporter.point:
            reporter.speed_m_per_us = math.dist(point, reporter.point) / max(interval_us, TICK_US)
        reporter.reported_us, reporter.point, reporter.source = reported_us, point, source
        reporter.invited_us = reporter.failed_source = None
        reporter.failure_count = reporter.retry_us = 0

    def note_failure(self, reporter: Reporter, source: int, period_us: int, now_us: int) -> None:
        reporter.invited_us, reporter.failed_source = None, source
        reporter.failure_count += 1
        round_count = RETRY_ROUNDS[min(reporter.failure_count, len(RETRY_ROUNDS) - 1)]
        if reporter.failure_count * round_count * period_us > 4 * GONE_TIMEOUT_US:
            round_count = ABSENT_RETRY_ROUNDS
        reporter.retry_us = now_us + round_count * period_us

    def list_candidates(self, now_us: int) -> tuple[list[Candidate], list[Reporter]]:
        """Return the owners that may be invited: those with a row, and the unknown ones."""
        state, known, unknown = self._state, [], []
        for record in state.replica.known_records:
            if record.row.address not in self.table:
                self.table[record.row.address] = Reporter(record.row.address)
        min_age_us = self._context.scale_delay_us(MIN_AGE_S)
        for address, reporter in self.table.items():
            held = state.replica.records[address]
            if reporter.retry_us > now_us or address == self._context.address:
                continue
            if held is None:
                unknown.append(reporter)
            elif reporter.invited_us is None and not held.row.is_ended:
                age_us = now_us - max(reporter.reported_us, held.evidence_us)
                if age_us >= min_age_us:
                    known.append(self._describe_candidate(reporter, held, age_us))
        return known, unknown

    def _describe_candidate(self, reporter: Reporter, held: OwnerRecord, age_us: int) -> Candidate:
        cell, urgency_us = held.row.cells[POSITION], float(age_us)
        is_moving = cell and held.row.tick - (cell.sequence >> SUBTICK_BITS) < MOVING_TICK_COUNT
        if not is_moving and self._state.publisher.uses_fixes:
            urgency_us *= STATIC_WEIGHT
        age_weight_us, urgency_us = (
            urgency_us,
            min(urgency_us + DEADLINE_GAIN * max(0, age_us - DEADLINE_US), MAX_URGENCY_US),
        )
        drift_m = min(DRIFT_SHARE * reporter.speed_m_per_us * age_us, MAX_DRIFT_M)
        point = get_point(self._state, reporter.address)
        return Candidate(
            reporter,
            age_us,
            age_weight_us * reporter.success_probability,
            urgency_us * reporter.success_probability,
            point,
            drift_m,
        )
