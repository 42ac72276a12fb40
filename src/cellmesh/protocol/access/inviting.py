"""The root's plan of a round's polls and report slots.

It invites only as many reports as its polls and broadcasts can carry, so no row waits in a queue.
"""

import math

from cellmesh.protocol.access.polling import MAX_ATTEMPT_COUNT, Polling
from cellmesh.protocol.access.reporters import (
    DEADLINE_US,
    Candidate,
    Reporter,
    Reporters,
    get_point,
)
from cellmesh.protocol.access.visits import (
    MIN_URGENCY_SHARE,
    Site,
    SlotPlan,
    Visit,
    compute_reference_urgency_us,
    propose_visits,
)
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.mesh_size import is_large_mesh, is_small_mesh
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.tune import T
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Invitation, Poll

ROOM_BYTES = T("room", 160)  # For the rows of one round.
SHORT_ROOM_BYTES = T("sroom", 90)
MAX_ROOM_BYTES = T("mroom", 520)
LATE_AGE_US = T("la", 480) * SECOND_US
MAX_LATE_COUNT = 60
MAX_SLOT_COUNT = int(T("ms", 14))
MIN_MERIT_SHARE = T("mm", 0.4)  # Of the best proposal's merit: a lesser visit does not start.
ROOT_DISTANCE_FACTOR = 0.6
SMALL_ROOT_DISTANCE_FACTOR = 0.1  # In a small mesh, a poll costs more than sharing slots gains.
INAUDIBLE_DISTANCE_FACTOR = 2
MIN_AUDIBLE_MARGIN_DB = 5
SILENCE_PENALTY_DB = 2.5  # A margin is learnt from the frames that arrive, which overstates it.
CYCLE_SMOOTHING = 0.1
# Owners without a row report several to a slot, to whichever repeaters hear them.
UNKNOWN_URGENCY_US = T("uu", 880) * SECOND_US
UNKNOWN_RETRY_ROUNDS_PER_REPEATER = 0.6
MAX_UNKNOWN_RETRY_US = 600 * SECOND_US


class Inviting:
    def __init__(self, state: NodeState, repeaters: list[int]) -> None:
        self._state = state
        self._context = state.context
        self._reporters = Reporters(state)
        self._polling = Polling(repeaters)
        self._visits: list[Visit] = []  # Those with owners that are still to be invited.
        self._own_visit: Visit | None = None  # The root's own, if its invitations are all sent.
        self._own_size_bytes = 0.0
        self._frames: list[tuple[Frame, int]] = []
        self.cycle_us = float(state.publisher.report_delay_us)

    @property
    def row_size_bytes(self) -> float:
        return self._polling.row_size_bytes

    def note_frame(self, frame: Frame, now_us: int) -> None:
        self._frames.append((frame, now_us))

    def _review_frames(self) -> None:
        """Take the last round's frames, now that the replica has merged their content."""
        for frame, arrival_us in self._frames:
            self._polling.note_frame(frame)
            for record in frame.content.records:
                self._reporters.note_row(record.address, frame.sender, arrival_us)
            if frame.content.own_record is not None:
                self._reporters.note_row(frame.sender, self._context.address, arrival_us)
        self._frames.clear()

    def plan_round(
        self, queued_bytes: float, period_us: int, now_us: int
    ) -> tuple[tuple[Poll, ...], tuple[Invitation, ...]]:
        """`queued_bytes` is the size of the rows that the root has not yet broadcast."""
        polling, reporters = self._polling, self._reporters
        self._review_frames()
        for address in polling.list_silent_addresses():
            if (neighbour := self._state.neighbours.table.get(address)) is not None:
                neighbour.margin_db -= SILENCE_PENALTY_DB
        for visit in filter(None, (*polling.close_polls(), self._own_visit)):
            for reporter in visit.list_pending_reporters():
                reporters.note_failure(reporter, visit.site.address, period_us, now_us)
        self._own_visit, self._own_size_bytes = None, 0
        known, unknown = reporters.list_candidates(now_us)
        room_bytes = self._choose_room_bytes(known, unknown)
        polls = polling.choose_polls(room_bytes - max(0, queued_bytes - 1.5 * room_bytes), now_us)
        reference_us = compute_reference_urgency_us(known)
        self.cycle_us += CYCLE_SMOOTHING * (min(reference_us, DEADLINE_US) - self.cycle_us)
        proposals = self._propose_visits(known, MIN_URGENCY_SHARE * reference_us)
        unknown = self._poll_unknown_repeaters(unknown, period_us, now_us)
        invitations: list[Invitation] = []
        slot = 0
        while slot < MAX_SLOT_COUNT and (
            polling.measure_backlog_bytes(now_us) + self._own_size_bytes < room_bytes
        ):
            is_overdue = any(
                each.urgency_us >= UNKNOWN_URGENCY_US and not each.reporter.failure_count
                for visit in (*self._visits, *proposals[:1])
                for each in visit.waiting
            )
            if (
                unknown
                and not (is_overdue and slot % 3)
                and (not unknown[0].failure_count or slot == 0)
            ):
                addresses = self._invite_unknown_owners(unknown, period_us, now_us)
            else:
                addresses = self._fill_slot(proposals, now_us)
            if not (addresses or proposals):
                break
            invitations += (Invitation(address, slot) for address in addresses)
            slot += bool(addresses)
        return polls, tuple(sorted(invitations))

    def _choose_room_bytes(self, known: list[Candidate], unknown: list[Reporter]) -> float:
        """Longer rounds carry more rows, but delay messages. They are for owners near expiry."""
        late_count = sum(not each.failure_count for each in unknown) + sum(
            each.age_us > LATE_AGE_US and not each.reporter.failure_count for each in known
        )
        room_bytes = ROOM_BYTES if is_large_mesh(self._context.network) else SHORT_ROOM_BYTES
        return room_bytes + (MAX_ROOM_BYTES - room_bytes) * min(1, late_count / MAX_LATE_COUNT)

    def _propose_visits(self, known: list[Candidate], least_us: float) -> list[Visit]:
        collectors, sites = self._polling.collectors, self._list_sites()
        taken = {each.reporter for visit in self._visits for each in visit.waiting}
        busy = {visit.site.address for visit in self._visits}
        busy.update(address for address, each in collectors.items() if each.visit)
        known = [each for each in known if each.reporter not in taken]
        visits = propose_visits(sites, known, least_us)
        visits = [visit for visit in visits if visit.site.address not in busy]
        return [visit for visit in visits if visit.merit >= MIN_MERIT_SHARE * visits[0].merit]

    def _list_sites(self) -> list[Site]:
        state, address = self._state, self._context.address
        is_small = is_small_mesh(self._context.network)
        own_point = get_point(state, address) or (0, 0)
        factor = SMALL_ROOT_DISTANCE_FACTOR if is_small else ROOT_DISTANCE_FACTOR
        sites = [Site(address, own_point, factor, True)]
        for address, collector in self._polling.collectors.items():
            neighbour = state.neighbours.table.get(address)
            is_audible = neighbour is not None and neighbour.margin_db >= MIN_AUDIBLE_MARGIN_DB
            if state.replica.is_alive(address) and collector.attempt_count < MAX_ATTEMPT_COUNT:
                factor = 1 if is_audible else INAUDIBLE_DISTANCE_FACTOR
                point = get_point(state, address) or own_point
                sites.append(Site(address, point, factor, False))

        return sites

    def _fill_slot(self, proposals: list[Visit], now_us: int) -> list[int]:
        """Serve the running visits, and start others where they fit."""
        plan, addresses = SlotPlan(), []
        is_blocked = False
        for visit in (*self._visits, *proposals):
            is_new = visit not in self._visits
            if is_new:
                taken = {each.reporter for other in self._visits for each in other.waiting}
                member_count = len(visit.waiting)
                visit.waiting = [
                    each
                    for each in visit.waiting
                    if each.reporter.invited_us is None and each.reporter not in taken
                ]
                if len(visit.waiting) < 0.7 * member_count:
                    proposals.remove(visit)
                    continue
            for index in range(len(visit.waiting) - 1, -1, -1):
                if plan.add_report(visit.waiting[index], visit.site):
                    reporter = visit.waiting.pop(index).reporter
                    reporter.invited_us = now_us
                    visit.invited.append(reporter)
                    addresses.append(reporter.address)
                    self._own_size_bytes += visit.site.is_root * self.row_size_bytes
                    break
            else:
                # One visit at a time may start without a slot, so that neighbours cannot starve it.
                if visit.waiting:
                    was_blocked, is_blocked = is_blocked, True
                    if is_new and was_blocked:
                        continue
            if is_new:
                proposals.remove(visit)
                self._visits.append(visit)
        for visit in [each for each in self._visits if not each.waiting]:
            self._visits.remove(visit)
            if visit.site.is_root:
                self._own_visit = visit
            else:
                collector = self._polling.collectors[visit.site.address]
                collector.visit, collector.due_us = visit, collector.due_us or now_us
        return addresses

    def _poll_unknown_repeaters(
        self, unknown: list[Reporter], period_us: int, now_us: int
    ) -> list[Reporter]:
        """Return the other unknown owners, those with the fewest failures first."""
        collectors = self._polling.collectors
        for reporter in unknown:
            for each in (
                collectors.values() if reporter.failure_count and len(collectors) < 6 else ()
            ):
                each.due_us = each.due_us or (now_us if reporter in each.unknown else None)
            if (collector := collectors.get(reporter.address)) is not None:
                collector.due_us = collector.due_us or now_us
                collector.stray_count = max(collector.stray_count, 0.5)
                self._postpone_retry(reporter, period_us, now_us)
        others = [each for each in unknown if each.address not in collectors]
        return sorted(others, key=lambda each: each.failure_count)

    def _invite_unknown_owners(
        self, unknown: list[Reporter], period_us: int, now_us: int
    ) -> list[int]:
        """Near addresses are often near in space too, so a slot takes distant ones."""
        collectors = [each for each in self._polling.collectors.values() if not each.attempt_count]
        lane_count = (
            1
            if is_small_mesh(self._context.network)
            else max(1, round(T("ul", 0.8) * math.sqrt(len(collectors) + 1)))
        )
        chosen = unknown[:: -(-len(unknown) // lane_count)]
        for reporter in chosen:
            unknown.remove(reporter)
            self._own_size_bytes += self.row_size_bytes / (len(collectors) + 1)
            for collector in collectors:
                collector.unknown.append(reporter)
            self._postpone_retry(reporter, period_us, now_us)
        return [reporter.address for reporter in chosen]

    def _postpone_retry(self, reporter: Reporter, period_us: int, now_us: int) -> None:
        round_count = 2 + UNKNOWN_RETRY_ROUNDS_PER_REPEATER * len(self._polling.collectors)
        reporter.failure_count += 1
        delay_us = int(round_count * period_us * reporter.failure_count)
        reporter.retry_us = now_us + min(delay_us, MAX_UNKNOWN_RETRY_US)
