"""Repair in a round: requests in the first slot, and replies after the message slots.

In a repair round the replies have slots before the polls. In other rounds a radio may answer
during the polls, at a power that its near neighbour hears and the sequencer does not.
"""

from functools import partial

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.flooding import BlockFlooding
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import MESSAGE_SLOT_COUNT, Schedule

MAX_POWER_REDUCTION_DB = 40
MAX_PARITY_MISSING_COUNT = 3
STREAM_REQUEST_PROBABILITY = 0.15
CREW_REQUEST_PROBABILITY = 0.35
PARITY_WAIT_ROUNDS = 6
MIN_OVERLAP_DB = 25
RADIO_TARGET_DB = 42
HARMLESS_DB = -6


class RepairSlots:
    def __init__(
        self,
        replicator: Replicator,
        transmitter: Transmitter,
        flooding: BlockFlooding,
        agenda: Agenda,
    ) -> None:
        self._requester = replicator.requester
        self._server = replicator.server
        self._state = replicator.state
        self._context = replicator.state.context
        self._options = self._context.options
        self._pace = replicator.state.pace
        self._transmitter = transmitter
        self._flooding = flooding
        self._agenda = agenda
        self._window: tuple[int, int, bool] | None = None  # Start, end, and whether polls share it.

    def plan_round(self, schedule: Schedule, start_us: int) -> int:
        """Return the slot in which the polls start."""
        slot_us, first_slot = self._pace.slot_us, schedule.message_slot + MESSAGE_SLOT_COUNT
        is_repair_round = schedule.is_polled and self._pace.get_repair_countdown(start_us) == 0
        if not self._state.is_sequencer and (schedule.is_polled or not self._context.is_repeater):
            self._plan_request(start_us, is_repair_round or not schedule.is_polled)
        poll_slot = first_slot + is_repair_round * schedule.repair_slot_count
        self._window = None
        is_repair_round &= schedule.repair_slot_count > 0
        if is_repair_round or (schedule.is_polled and not self._context.is_repeater):
            end_slot = poll_slot if is_repair_round else schedule.gather_end_slot
            self._window = (
                start_us + first_slot * slot_us,
                start_us + end_slot * slot_us,
                not is_repair_round,
            )
            self.plan_reply(start_us)
        return poll_slot

    def plan_reply(self, now_us: int) -> None:
        if self._window is not None and self._server.jobs and now_us < self._window[0]:
            (start_us, end_us, is_overlapped), self._window = self._window, None
            self._agenda.add_action(start_us, partial(self._send_reply, end_us, is_overlapped))

    def _is_next_block_due(self, now_us: int) -> bool:
        log, interval_us = self._state.follower.log, self._pace.block_interval_us
        if self._pace.is_polled:
            interval_us = interval_us * (7 if self._flooding.is_dependent else 3) // 4
        return log is not None and now_us - log.newest_arrival_us > interval_us

    def _plan_request(self, start_us: int, is_repair_round: bool) -> None:
        requester = self._requester
        is_next_block_due = self._is_next_block_due(start_us)
        if (
            not is_next_block_due
            and min(requester.get_need_us(), self._flooding.renewal_us) > start_us
        ):
            return
        failure_count = requester.failure_count + requester.is_awaiting
        # Near neighbours often lack the same block; a repeater has it, but is heard widely.
        needs_repeater = is_repair_round and failure_count >= 2 and self._context.rng.random() < 0.5
        server = requester.choose_server(start_us, needs_repeater)
        if server is None or not (is_repair_round or self._can_overlap(server)):
            return
        if self._can_wait_for_parity(is_next_block_due, start_us) and (
            failure_count or not self._can_overlap(server)
        ):
            return
        probability = 1.0
        if start_us - requester.stream_us < self._pace.block_interval_us and not is_next_block_due:
            probability = STREAM_REQUEST_PROBABILITY
        elif failure_count:
            # Neighbours that fail together would keep colliding, so each then skips most rounds.
            rival_count = self._state.neighbours.count_needy_neighbours(start_us)
            probability = max(
                CREW_REQUEST_PROBABILITY / 2,
                min(
                    0.8,
                    CREW_REQUEST_PROBABILITY * 4 / (1 + rival_count + failure_count / 2),
                ),
            )
        if self._context.rng.random() < probability:
            self._agenda.add_action(start_us, partial(self._send_request, server))

    def _can_wait_for_parity(self, is_next_block_due: bool, now_us: int) -> bool:
        """Return whether the node lacks only a few recent blocks, which the next passes repair."""
        follower, log = self._state.follower, self._state.follower.log
        if (
            log is None
            or not self._pace.is_polled
            or self._options.second_pass in ("copy", "messages")
        ):
            return False
        if self._flooding.is_dependent:
            return False
        missing = follower.list_missing_blocks()
        if not missing:
            return (
                is_next_block_due
                and log.is_complete
                and self._requester.get_need_us() == NEVER_US
                and now_us - log.newest_arrival_us < 3 * self._pace.block_interval_us
            )
        return (
            len(missing) <= MAX_PARITY_MISSING_COUNT
            and missing[0].log_id == log.log_id
            and log.newest_number - missing[0].number < PARITY_WAIT_ROUNDS
            and not self._context.is_repeater
        )

    def _send_request(self, server: Neighbour, now_us: int) -> None:
        lessor = self._flooding.take_renewal()
        request = self._requester.build_request(
            now_us,
            is_next_block_due=self._is_next_block_due(now_us),
            requests_lease=self._flooding.is_dependent,
            server=lessor if lessor is not None and not self._requester.is_awaiting else server,
        )
        self._transmitter.transmit(request, now_us)

    def _send_reply(self, end_us: int, is_overlapped: bool, now_us: int) -> None:
        server = self._server
        server.drop_expired_jobs(now_us)
        jobs = [job for job in server.jobs if job.due_us <= now_us + 2 * self._pace.slot_us]
        if not jobs:
            return
        job = min(jobs, key=lambda job: (job.request.has_more, job.due_us))
        size_bytes = self._context.radio.get_max_size_bytes(end_us - now_us - GUARD_US)
        reduction_db = 0
        if is_overlapped:
            margin_db = min(
                each.margin_db for each in jobs if each.request.start == job.request.start
            )
            needed_db = self._get_needed_reduction_db()
            is_too_faint = needed_db > 0 and margin_db - needed_db < MIN_OVERLAP_DB
            if is_too_faint or size_bytes < server.measure_reply(job):
                return
            surplus_db = margin_db - RADIO_TARGET_DB
            reduction_db = int(min(max(surplus_db, needed_db), MAX_POWER_REDUCTION_DB))
        self._transmitter.transmit(
            server.build_reply(job, now_us, size_bytes, reduction_db), now_us
        )

    def _can_overlap(self, server: Neighbour) -> bool:
        """Predict whether `server` can answer during the polls; it hears much the same nodes."""
        return not (server.is_repeater or self._context.is_repeater) and (
            server.margin_db - self._get_needed_reduction_db() >= MIN_OVERLAP_DB
        )

    def _get_needed_reduction_db(self) -> float:
        """Return how far this node must lower its power to leave the polls undisturbed."""
        return max(0, self._state.get_sequencer_margin_db() - HARMLESS_DB)
