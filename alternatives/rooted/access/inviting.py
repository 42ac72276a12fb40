"""The root's plan of a round's polls and report slots.

It invites only as many reports as its polls and broadcasts can carry, so no row waits for long.
"""

from itertools import chain
from typing import NamedTuple

from alternatives.rooted.access.beats import choose_beats
from alternatives.rooted.access.census import Census
from alternatives.rooted.access.polling import Polling
from alternatives.rooted.access.reporters import BRIEF_SIZE_BYTES, Candidate, Reporters
from alternatives.rooted.access.summons import choose_summoned
from alternatives.rooted.access.visiting import Visiting
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.mesh_size import is_large_mesh, is_small_mesh
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import SUMMONS_SLOT, Invitation, Poll

# The bytes of reports in one round. More room carries more rows, but delays messages.
ROOM_BYTES = 130
LARGE_ROOM_BYTES = 170
CENSUS_ROOM_BYTES = 560  # From `FULL_CENSUS_COUNT` unknown owners on.
FULL_CENSUS_COUNT = 60
SLOW_ROOM_BYTES = 340  # From `MAX_SLOW_COUNT` owners of `SLOW_AGE_US` on.
SLOW_AGE_US = 440 * SECOND_US
MAX_SLOW_COUNT = 100
MAX_QUEUED_BYTES = 260  # Rows at the root beyond these, or beyond the room, shorten the polls.
PIPELINE_SHARE = 0.85  # Of the room: the reports that are ready for the next round's polls.
SMALL_SLOT_COUNT, MEDIUM_SLOT_COUNT = 6, 9  # At most, in a round with the least room.
STARTING_SHARE = 0.08  # Of the roster: the unknown owners of a mesh that is starting.
MAX_EXPIRING_COUNT = 2
REFERENCE_QUANTILE = 0.85  # Of the ages of the reports.
MIN_AGE_SHARE = 0.5  # Of the age at that quantile: a younger owner is not invited.
SILENCE_PENALTY_DB = 1.5  # A margin is learnt from the frames that arrive, which overstates it.
CYCLE_SMOOTHING = 0.1
MAX_CYCLE_US = 400 * SECOND_US

Slots = list[list[int]]  # The addresses in each.


class UplinkPlan(NamedTuple):
    polls: tuple[Poll, ...]
    invitations: tuple[Invitation, ...]
    beat_slot_count: int


class Inviting:
    def __init__(self, state: NodeState, repeaters: list[int]) -> None:
        self._state = state
        self._network = state.context.network
        self._reporters = Reporters(state)
        self._polling = Polling(repeaters)
        self._visiting = Visiting(state, self._polling)
        self._frames: list[tuple[Frame, int]] = []
        self.is_starting = True  # Many owners are still unknown.
        self.is_strained = True  # Or many are late.
        self.cycle_us = float(state.publisher.report_delay_us)

    def note_frame(self, frame: Frame, now_us: int) -> None:
        self._frames.append((frame, now_us))

    def plan_round(self, room_share: float, period_us: int, now_us: int) -> UplinkPlan:
        self._review_frames()
        self._review_visits()
        known, unknown = self._reporters.list_candidates(now_us)
        census = Census(unknown, self._polling.collectors, period_us, now_us)
        self.is_starting = census.new_count > STARTING_SHARE * len(self._network.roster)
        room_bytes = self._choose_room_bytes(known, census)
        room_bytes *= 1 if self.is_starting else room_share
        queued_bytes = self._state.backlog.count_unsent_rows() * BRIEF_SIZE_BYTES
        excess_bytes = max(0, queued_bytes - min(room_bytes, MAX_QUEUED_BYTES) - ROOM_BYTES)
        polls = self._polling.choose_polls(room_bytes - excess_bytes, census.min_poll_bytes, now_us)

        beats = self._plan_beats(known, now_us)
        min_age_us = MIN_AGE_SHARE * self._review_ages(known)
        known = [each for each in known if each.reporter.beat_us != now_us]
        self._visiting.begin_round(known, min_age_us, now_us)
        slots = beats + self._plan_reports(census, room_bytes, SUMMONS_SLOT - len(beats), now_us)
        self._visiting.end_round(now_us)

        invited = {address: slot for slot, addresses in enumerate(slots) for address in addresses}
        known = [each for each in known if each.reporter.address not in invited]
        for each in choose_summoned(known, census.list_stragglers(), is_small_mesh(self._network)):
            self._reporters.note_summons(each, period_us, now_us)
            invited[each.address] = SUMMONS_SLOT
        invitations = tuple(Invitation(*each) for each in sorted(invited.items()))
        return UplinkPlan(polls, invitations, len(beats))

    def _review_frames(self) -> None:
        """Take the last round's frames, now that the replica has merged their content."""
        note_report, address = self._reporters.note_report, self._state.context.address
        for frame, arrival_us in self._frames:
            content = frame.content
            for record in content.records:
                note_report(record.address, frame.sender, True, arrival_us)
            for owner in chain(*(content.liveness.spans if content.liveness else ())):
                note_report(owner, frame.sender, False, arrival_us)
            if content.own_record or content.is_empty or frame.header.backlog_count is not None:
                note_report(frame.sender, address, bool(content.own_record), arrival_us)
            self._polling.note_frame(frame)
        self._frames.clear()

    def _review_visits(self) -> None:
        silent = self._polling.list_silent_addresses()
        for neighbour in filter(None, map(self._state.neighbours.table.get, silent)):
            neighbour.margin_db -= SILENCE_PENALTY_DB
        for visit in self._visiting.take_ended_visits():
            failed, source = visit.list_pending_reporters(), visit.site.address
            # A repeater that does not answer may have heard all of them.
            heard_count = len(visit.invited) - (0 if source in silent else len(failed))
            self._reporters.note_failures(failed, heard_count, source)

    def _review_ages(self, known: list[Candidate]) -> int:
        """Return the age at the reference quantile."""
        ages_us = sorted(each.age_us for each in known if not each.needs_summons)
        age_us = ages_us[int(REFERENCE_QUANTILE * len(ages_us))] if ages_us else 0
        cycle_us = min(age_us / REFERENCE_QUANTILE, MAX_CYCLE_US)
        self.cycle_us += CYCLE_SMOOTHING * (cycle_us - self.cycle_us)
        return age_us

    def _choose_room_bytes(self, known: list[Candidate], census: Census) -> float:
        """Rounds grow while the mesh starts, and while owners report too seldom."""
        slow_count = sum(each.age_us > SLOW_AGE_US and not each.needs_summons for each in known)
        room_bytes = LARGE_ROOM_BYTES if is_large_mesh(self._network) else ROOM_BYTES
        return room_bytes + max(
            (CENSUS_ROOM_BYTES - room_bytes) * min(1, census.new_count / FULL_CENSUS_COUNT),
            (SLOW_ROOM_BYTES - room_bytes) * min(1, slow_count / MAX_SLOW_COUNT),
        )

    def _plan_beats(self, known: list[Candidate], now_us: int) -> Slots:
        waiting = self._visiting.list_waiting_reporters()
        free = [each for each in known if each.reporter not in waiting]
        beats = choose_beats(free, len(self._polling.collectors) + 1, now_us)
        self._polling.note_beats(sum(map(len, beats)))
        expiring_count = sum(each.is_expiring and not each.needs_summons for each in known)
        self.is_strained = self.is_starting or bool(beats) or expiring_count > MAX_EXPIRING_COUNT
        return beats

    def _plan_reports(
        self, census: Census, room_bytes: float, max_count: int, now_us: int
    ) -> Slots:
        """Add slots until the next round's polls have enough to carry."""
        visiting = self._visiting
        if room_bytes <= ROOM_BYTES and not is_large_mesh(self._network):
            is_small = is_small_mesh(self._network)
            max_count = min(max_count, SMALL_SLOT_COUNT if is_small else MEDIUM_SLOT_COUNT)
        slots: Slots = []
        while len(slots) < max_count:
            addresses = census.fill_slot()
            if not addresses:
                ready_bytes = self._polling.measure_backlog_bytes() + visiting.own_size_bytes
                if (
                    ready_bytes >= PIPELINE_SHARE * room_bytes
                    or census.new_count > FULL_CENSUS_COUNT
                ):
                    break
                addresses = visiting.fill_slot(now_us)
            if addresses:
                slots.append(addresses)
            elif not visiting.can_start_visit:
                break
        return slots
