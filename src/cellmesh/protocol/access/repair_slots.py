"""Repair in a round: requests in the first slot, and replies at one of two times.

In a repair round the replies replace the reports. In every polled round a radio may also answer
during the polls, at a power that its near neighbour hears and the sequencer does not.
"""

import bisect
from functools import partial

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.flooding import BlockFlooding
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import MESSAGE_SLOT_COUNT, Schedule

MAX_POWER_REDUCTION_DB = 40
MIN_REQUEST_PROBABILITY = 0.3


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
        self._overlap_us = (0, 0)  # The start and end of this round's polls.

    def plan_round(self, schedule: Schedule, start_us: int) -> int:
        """Return the first slot that repair leaves free."""
        slot_us = self._pace.slot_us
        is_repair_round = schedule.is_polled and self._pace.get_repair_countdown(start_us) == 0
        if not self._state.is_sequencer and (schedule.is_polled or not self._context.is_repeater):
            self._plan_request(start_us, is_repair_round or not schedule.is_polled)
        if schedule.is_polled and not self._context.is_repeater:
            gather_us = start_us + (schedule.message_slot + MESSAGE_SLOT_COUNT) * slot_us
            self._overlap_us = (gather_us, start_us + schedule.gather_end_slot * slot_us)
            self.plan_overlapped_reply(start_us)
        if not is_repair_round:
            return 1
        end_us = start_us + (1 + schedule.repair_slot_count) * slot_us
        self._agenda.add_action(start_us + slot_us, partial(self._send_reply, end_us, False))
        return 1 + schedule.repair_slot_count

    def plan_overlapped_reply(self, now_us: int) -> None:
        start_us, end_us = self._overlap_us
        if self._server.jobs and now_us < start_us:
            self._overlap_us = (0, 0)
            self._agenda.add_action(start_us, partial(self._send_reply, end_us, True))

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
        server = requester.choose_server(start_us)
        if server is None or not (is_repair_round or self._can_overlap(server)):
            return
        # Neighbours that fail together would keep colliding, so each skips more and more rounds.
        failure_count = requester.failure_count + requester.is_awaiting
        probability = max(MIN_REQUEST_PROBABILITY, self._options.request_backoff**failure_count)
        if start_us - requester.stream_us < self._pace.block_interval_us and not is_next_block_due:
            probability = self._options.stream_request_probability
        if self._context.rng.random() < probability:
            self._agenda.add_action(start_us, self._send_request)

    def _send_request(self, now_us: int) -> None:
        lessor = self._flooding.take_renewal()
        request = self._requester.build_request(
            now_us,
            is_next_block_due=self._is_next_block_due(now_us),
            requests_lease=self._flooding.is_dependent,
            server=None if self._requester.is_awaiting else lessor,
        )
        self._transmitter.transmit(request, now_us)

    def _send_reply(self, end_us: int, is_overlapped: bool, now_us: int) -> None:
        server, airtime_us = self._server, self._context.radio.airtime_us
        server.drop_expired_jobs(now_us)
        jobs = [job for job in server.jobs if job.due_us <= now_us + 2 * self._pace.slot_us]
        if not jobs:
            return
        job = min(jobs, key=lambda job: (job.request.has_more, job.due_us))
        size_bytes = bisect.bisect_right(airtime_us, end_us - now_us - GUARD_US) - 1
        reduction_db = 0
        if is_overlapped:
            margin_db = min(
                each.margin_db for each in jobs if each.request.start == job.request.start
            )
            needed_db = self._get_needed_reduction_db()
            is_too_faint = needed_db > 0 and margin_db - needed_db < self._options.min_overlap_db
            if is_too_faint or size_bytes < server.measure_reply(job):
                return
            surplus_db = margin_db - self._options.radio_target_db
            reduction_db = int(min(max(surplus_db, needed_db), MAX_POWER_REDUCTION_DB))
        self._transmitter.transmit(
            server.build_reply(job, now_us, size_bytes, reduction_db), now_us
        )

    def _can_overlap(self, server: Neighbour) -> bool:
        """Predict whether `server` can answer during the polls; it hears much the same nodes."""
        return not (server.is_repeater or self._context.is_repeater) and (
            server.margin_db - self._get_needed_reduction_db() >= self._options.min_overlap_db
        )

    def _get_needed_reduction_db(self) -> float:
        """Return how far this node must lower its power to leave the polls undisturbed."""
        return max(0, self._state.get_sequencer_margin_db() - self._options.harmless_db)
