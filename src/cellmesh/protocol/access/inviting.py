"""The root's plan of a round's polls and report slots.

It invites only as many reports as its polls and broadcasts can carry, so no row waits in a queue.
"""

from itertools import chain, zip_longest
from typing import NamedTuple

from cellmesh.protocol.access.beats import choose_beats
from cellmesh.protocol.access.census import Census
from cellmesh.protocol.access.polling import MAX_ATTEMPT_COUNT, Polling
from cellmesh.protocol.access.reporters import (
    BRIEF_SIZE_BYTES,
    Candidate,
    Reporter,
    Reporters,
    get_point,
)
from cellmesh.protocol.access.visits import Site, SlotPlan, Visit, propose_visits
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.mesh_size import is_large_mesh, is_small_mesh
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.tune import T
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import SUMMONS_SLOT, Invitation, Poll

# The bytes of reports in one round. More room carries more rows, but delays messages.
ROOM_BYTES = T("sroom", 90)
LARGE_ROOM_BYTES = T("room", 170)
CENSUS_ROOM_BYTES = T("mroom", 560)
PIPELINE_SHARE = T("ps", 0.85)
STARTING_SHARE = 0.08  # Of the roster.
FULL_CENSUS_COUNT = T("fc", 60)  # With so many unknown owners, a round has the room of a census.
SLOW_AGE_US = T("sla", 440) * SECOND_US
SLOW_ROOM_BYTES = T("slr", 340)
MAX_SLOW_COUNT = 100
MAX_QUEUED_BYTES = 260
MAX_SLOT_COUNT = 15
SHORT_SLOT_COUNT = T("ss", 7)
MAX_SUMMONS_COUNT = 4
MAX_VISIT_COUNT = 8
MAX_VISIT_ROUNDS = 4
SITE_TIMEOUT_US = 650 * SECOND_US
REFERENCE_QUANTILE = 0.85  # Of the ages of the reports.
MIN_URGENCY_SHARE = T("th", 0.6)  # Of the age at that quantile: a younger owner is not invited.
MIN_MERIT_SHARE = T("mm", 0.4)  # Of the best proposal's merit: a lesser visit does not start.
MIN_MEMBER_SHARE = 0.7  # A proposal is dropped if other visits take the rest of its members.
MAX_POLL_COST = T("pc", 6)
MEMBERS_PER_POLL_COST = 90  # A smaller mesh can better afford a poll for few reports.
POWER_RATIO = 10 ** (T("sir", 8) / 10)  # Of a report to the others of its slot.
SMALL_POWER_RATIO = 200
ROOT_DISTANCE_FACTOR = 0.6
SMALL_ROOT_DISTANCE_FACTOR = 0.1  # In a small mesh, a poll costs more than sharing slots gains.
INAUDIBLE_DISTANCE_FACTOR = 2
MIN_AUDIBLE_MARGIN_DB = 5
SILENCE_PENALTY_DB = 1.5  # A margin is learnt from the frames that arrive, which overstates it.
CYCLE_SMOOTHING = 0.1
MAX_CYCLE_US = 400 * SECOND_US


class UplinkPlan(NamedTuple):
    polls: tuple[Poll, ...]
    invitations: tuple[Invitation, ...]
    beat_slot_count: int


class Inviting:
    def __init__(self, state: NodeState, repeaters: list[int]) -> None:
        self._state = state
        self._context = state.context
        self._reporters = Reporters(state)
        self._polling = Polling(repeaters)
        self._visits: list[Visit] = []  # Those with owners that are still to be invited.
        self._own_visit: Visit | None = None  # The root's own, if its invitations are all sent.
        self._own_size_bytes = 0.0  # Of this round's reports to the root itself.
        self.is_starting = True  # Many owners are still unknown.
        self.is_strained = True  # Or many are late.
        self._frames: list[tuple[Frame, int]] = []

        self.cycle_us = float(state.publisher.report_delay_us)

    def note_frame(self, frame: Frame, now_us: int) -> None:
        self._frames.append((frame, now_us))

    def _review_round(self) -> None:
        """Take the last round's frames, now that the replica has merged their content."""
        polling, reporters = self._polling, self._reporters
        for frame, arrival_us in self._frames:
            content = frame.content
            spans = content.liveness.spans if content.liveness else ()
            for record in content.records:
                reporters.note_report(record.address, frame.sender, True, arrival_us)
            for address in chain(*spans):
                reporters.note_report(address, frame.sender, False, arrival_us)
            if content.own_record or content.is_empty or frame.header.backlog_count is not None:
                reporters.note_report(
                    frame.sender, self._context.address, bool(content.own_record), arrival_us
                )
            polling.note_frame(frame)
        self._frames.clear()
        for address in polling.list_silent_addresses():
            if (neighbour := self._state.neighbours.table.get(address)) is not None:
                neighbour.margin_db -= SILENCE_PENALTY_DB
        for visit in filter(None, (*polling.close_polls(), self._own_visit)):
            failed, collector = (
                visit.list_pending_reporters(),
                polling.collectors.get(visit.site.address),
            )
            is_silent = collector is not None and collector.attempt_count > 0  # It proves nothing.
            reporters.note_failures(
                failed, len(visit.invited) - len(failed) * (not is_silent), visit.site.address
            )
        self._own_visit, self._own_size_bytes = None, 0

    def plan_round(self, room_share: float, period_us: int, now_us: int) -> UplinkPlan:
        self._review_round()
        polling = self._polling
        known, unknown = self._reporters.list_candidates(now_us)
        census = Census(unknown, polling.collectors, period_us, now_us)
        self.is_starting = census.new_count > STARTING_SHARE * len(self._context.network.roster)
        age_us = self._review_ages(known)
        room_bytes = (1 if self.is_starting else room_share) * self._choose_room_bytes(
            known, census
        )
        queued_bytes = self._state.backlog.count_unsent_rows() * BRIEF_SIZE_BYTES
        excess_bytes = max(0, queued_bytes - min(room_bytes, MAX_QUEUED_BYTES) - ROOM_BYTES)
        polls = polling.choose_polls(room_bytes - excess_bytes, census.min_poll_bytes, now_us)

        taken = {each.reporter for visit in self._visits for each in visit.waiting}
        beats = choose_beats(
            [each for each in known if each.reporter not in taken],
            len(polling.collectors) + 1,
            now_us,
        )
        invitations = [
            Invitation(address, slot)
            for slot, addresses in enumerate(beats)
            for address in addresses
        ]
        polling.note_beats(len(invitations))
        self.is_strained = (
            self.is_starting
            or sum(each.is_expiring and not each.needs_summons for each in known) > 2
            or bool(beats)
        )
        slot = len(beats)
        known = [each for each in known if each.reporter.beat_us != now_us]
        proposals = self._propose_visits(known, MIN_URGENCY_SHARE * age_us, now_us)
        max_slot_count = float(MAX_SLOT_COUNT)
        if not is_large_mesh(self._context.network) and room_bytes <= ROOM_BYTES:
            max_slot_count = SHORT_SLOT_COUNT + slot
        while slot < max_slot_count:
            addresses = census.fill_slot()
            if not addresses:
                is_full = (
                    polling.measure_backlog_bytes() + self._own_size_bytes
                    >= PIPELINE_SHARE * room_bytes
                )
                if is_full or census.new_count > FULL_CENSUS_COUNT:
                    break
                addresses = self._fill_slot(proposals, now_us)
                if not (addresses or (proposals and len(self._visits) < MAX_VISIT_COUNT)):
                    break
            invitations += (Invitation(address, slot) for address in addresses)
            slot += bool(addresses)
        for visit in self._visits:
            visit.round_count += 1
            # The root's own visit needs no poll, so each round chooses its members afresh.
            if visit.round_count >= MAX_VISIT_ROUNDS or not visit.site.poll_cost:
                visit.waiting = []
        self._close_visits(now_us)
        for reporter in self._choose_summoned(
            known, census, {each.address for each in invitations}
        ):
            self._reporters.note_summons(reporter, period_us, now_us)
            invitations.append(Invitation(reporter.address, SUMMONS_SLOT))
        return UplinkPlan(polls, tuple(sorted(invitations)), len(beats))

    def _choose_room_bytes(self, known: list[Candidate], census: Census) -> float:
        """Rounds grow while the mesh starts, and while owners report too seldom."""
        slow_count = sum(each.age_us > SLOW_AGE_US and not each.needs_summons for each in known)
        room_bytes = LARGE_ROOM_BYTES if is_large_mesh(self._context.network) else ROOM_BYTES
        return room_bytes + max(
            (CENSUS_ROOM_BYTES - room_bytes) * min(1, census.new_count / FULL_CENSUS_COUNT),
            (SLOW_ROOM_BYTES - room_bytes) * min(1, slow_count / MAX_SLOW_COUNT),
        )

    def _choose_summoned(
        self, known: list[Candidate], census: Census, invited: set[int]
    ) -> list[Reporter]:
        """A summons needs no poll and wastes no slot, so it suits lone owners and absent ones."""
        late = [
            each
            for each in known
            if (each.is_expiring or (each.needs_summons and each.reporter.invited_us is None))
            and each.reporter.address not in invited
        ]
        late.sort(key=lambda each: (not each.is_expiring, -each.evidence_age_us))
        pairs = zip_longest((each.reporter for each in late), census.list_stragglers())
        reporters = list(filter(None, chain(*pairs)))
        max_count = 1 if is_small_mesh(self._context.network) else MAX_SUMMONS_COUNT
        absent = sorted(
            (each for each in reporters if each.is_absent), key=lambda each: each.retry_us
        )
        return [each for each in reporters if not each.is_absent][:max_count] + absent[
            : max_count - 1 or 1
        ]

    def _review_ages(self, known: list[Candidate]) -> int:
        """Return the reference age."""
        ages_us = sorted(each.age_us for each in known if not each.needs_summons)
        age_us = ages_us[int(REFERENCE_QUANTILE * len(ages_us))] if ages_us else 0
        cycle_us = min(age_us / REFERENCE_QUANTILE, MAX_CYCLE_US)
        self.cycle_us += CYCLE_SMOOTHING * (cycle_us - self.cycle_us)
        return age_us

    def _propose_visits(self, known: list[Candidate], least_us: float, now_us: int) -> list[Visit]:
        collectors, sites = self._polling.collectors, self._list_sites(now_us)
        taken = {each.reporter for visit in self._visits for each in visit.waiting}
        busy = {visit.site.address for visit in self._visits}
        busy.update(address for address, each in collectors.items() if each.visit)
        known = [
            each
            for each in known
            if not (each.needs_summons or each.reporter in taken)
            and each.reporter.invited_us is None
        ]
        visits = propose_visits(sites, known, least_us)
        visits = [visit for visit in visits if visit.site.address not in busy]
        return [visit for visit in visits if visit.merit >= MIN_MERIT_SHARE * visits[0].merit]

    def _list_sites(self, now_us: int) -> list[Site]:
        state, address = self._state, self._context.address
        is_small = is_small_mesh(self._context.network)
        own_point = get_point(state, address) or (0, 0)
        factor = SMALL_ROOT_DISTANCE_FACTOR if is_small else ROOT_DISTANCE_FACTOR
        poll_cost = min(MAX_POLL_COST, len(self._context.network.roster) / MEMBERS_PER_POLL_COST)
        sites = [Site(address, own_point, factor, 0)]
        for address, collector in self._polling.collectors.items():
            neighbour = state.neighbours.table.get(address)
            is_audible = neighbour is not None and neighbour.margin_db >= MIN_AUDIBLE_MARGIN_DB
            is_recent = state.replica.heard_us[address] > now_us - SITE_TIMEOUT_US
            if (
                is_recent
                and state.replica.is_alive(address)
                and collector.attempt_count < MAX_ATTEMPT_COUNT
            ):
                factor = 1 if is_audible else INAUDIBLE_DISTANCE_FACTOR
                point = get_point(state, address) or own_point
                sites.append(Site(address, point, factor, poll_cost))

        return sites

    def _fill_slot(self, proposals: list[Visit], now_us: int) -> list[int]:
        """Serve the running visits, and start others where they fit."""
        plan, addresses = (
            SlotPlan(SMALL_POWER_RATIO if is_small_mesh(self._context.network) else POWER_RATIO),
            [],
        )
        is_blocked = False
        for visit in (*self._visits, *proposals):
            is_new = visit not in self._visits
            if is_new and len(self._visits) >= MAX_VISIT_COUNT:
                break
            if is_new:
                taken = {each.reporter for other in self._visits for each in other.waiting}
                member_count = len(visit.waiting)
                visit.waiting = [
                    each
                    for each in visit.waiting
                    if each.reporter.invited_us is None and each.reporter not in taken
                ]
                if len(visit.waiting) < MIN_MEMBER_SHARE * member_count:
                    proposals.remove(visit)
                    continue
            for index in range(len(visit.waiting)):
                if plan.add_report(visit.waiting[index], visit.site):
                    reporter = visit.waiting.pop(index).reporter
                    reporter.invited_us = now_us
                    visit.invited.append(reporter)
                    addresses.append(reporter.address)
                    self._own_size_bytes += (not visit.site.poll_cost) * reporter.size_bytes
                    break
            else:
                # One visit at a time may start without a slot, so that neighbours cannot starve it.
                if visit.waiting:
                    was_blocked, is_blocked = is_blocked, True
                    if is_new and (was_blocked):
                        continue
            if is_new:
                proposals.remove(visit)
                self._visits.append(visit)
        self._close_visits(now_us)
        return addresses

    def _close_visits(self, now_us: int) -> None:
        for visit in [each for each in self._visits if not each.waiting]:
            self._visits.remove(visit)
            if not visit.site.poll_cost:
                self._own_visit = visit
            else:
                collector = self._polling.collectors[visit.site.address]
                collector.visit, collector.due_us = visit, collector.due_us or now_us
