"""The root's view of the owners: how much each one's report is needed, and where it would start."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from cellmesh.protocol.cells.replica import OwnerRecord
from cellmesh.protocol.cells.rows import POSITION, SUBTICK_BITS, TICK_US
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.tune import T

Point = tuple[float, float]  # Metres east and north of the reference point.

MIN_AGE_S = 10
MOVING_TICK_COUNT = 3  # An owner moves if its last row had a position of so recent a tick.
# From this age on, urgency rises faster, so that retries end well before the owner seems gone.
DEADLINE_US = int(T("dl", 360)) * SECOND_US
DEADLINE_GAIN = T("dg", 2)
MAX_URGENCY_US = 1500 * SECOND_US
RETRY_ROUNDS = (0, 0, 0, 1, 2, 4, 8, 12, 12, 12, 12, 24)  # By the number of failures.
SURE_FAILURE_COUNT = 3  # Each further failure halves the estimated chance of a report.
MAX_DRIFT_M = 3000
DRIFT_SHARE = T("dr", 0.8)
# The typical bytes that an owner takes in a poll.
EVIDENCE_SIZE_BYTES, FIX_SIZE_BYTES, BRIEF_SIZE_BYTES, COMPLETE_SIZE_BYTES = 1.6, 3.8, 6.3, 12.5


@dataclass(slots=True, eq=False)
class Reporter:
    address: int
    reported_us: int = DISTANT_PAST_US
    invited_us: int | None = None  # Set until its report arrives or the invitation has failed.
    retry_us: int = 0
    failure_count: int = 0
    source: int | None = None  # The repeater that delivered its last report.
    failed_source: int | None = None
    point: Point | None = None
    speed_m_per_us: float = 0
    size_bytes: float = COMPLETE_SIZE_BYTES  # Expected of its next report.

    @property
    def success_probability(self) -> float:
        return float(0.5 ** min(max(0, self.failure_count - SURE_FAILURE_COUNT), 2))


class Candidate(NamedTuple):
    reporter: Reporter
    age_us: int  # Of its last report.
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
        # A new root knows the reports that its predecessor broadcast or that it overheard.
        self._table = {
            address: Reporter(address, state.replica.heard_us[address])
            for address in sorted(state.context.network.roster)
        }

    def note_report(self, address: int, source: int, now_us: int) -> None:
        """Take a row or evidence that came from `source`, and that the replica has merged."""
        replica = self._state.replica
        if replica.records[address] is None:
            return
        reporter = self._table.setdefault(address, Reporter(address))
        reported_us = min(now_us, replica.heard_us[address] + TICK_US)
        if reporter.invited_us is not None:
            if reported_us < reporter.invited_us - TICK_US:
                return
            reported_us = reporter.invited_us
        elif reporter.source is not None and reported_us < reporter.reported_us + TICK_US:
            return
        point, interval_us = get_point(self._state, address), reported_us - reporter.reported_us
        if point and reporter.point:
            reporter.speed_m_per_us = math.dist(point, reporter.point) / max(interval_us, TICK_US)
        reporter.reported_us, reporter.point, reporter.source = reported_us, point, source
        reporter.invited_us = reporter.failed_source = None
        reporter.failure_count = reporter.retry_us = 0

    @staticmethod
    def note_failure(reporter: Reporter, source: int, period_us: int, now_us: int) -> None:
        reporter.invited_us, reporter.failed_source = None, source
        reporter.failure_count += 1
        round_count = RETRY_ROUNDS[min(reporter.failure_count, len(RETRY_ROUNDS) - 1)]
        reporter.retry_us = now_us + round_count * period_us

    def list_candidates(self, now_us: int) -> tuple[list[Candidate], list[Reporter]]:
        """Return the owners with a row that may be invited, and all the owners without one."""
        state, known, unknown = self._state, [], []
        for record in state.replica.known_records:
            if record.row.address not in self._table:
                self._table[record.row.address] = Reporter(record.row.address)
        min_age_us = self._context.scale_delay_us(MIN_AGE_S)
        for address, reporter in self._table.items():
            held = state.replica.records[address]
            if held is None:
                unknown += [reporter] * (address != self._context.address)
            elif reporter.invited_us is None and reporter.retry_us <= now_us:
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
        urgency_us = min(age_us + DEADLINE_GAIN * max(0, age_us - DEADLINE_US), MAX_URGENCY_US)
        if reporter.success_probability < 1:  # It is probably away.
            urgency_us = min(age_us, publisher.report_delay_us)
        drift_m = min(DRIFT_SHARE * reporter.speed_m_per_us * age_us, MAX_DRIFT_M)
        point = get_point(self._state, reporter.address)
        return Candidate(reporter, age_us, urgency_us, point, drift_m)
