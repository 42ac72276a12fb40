"""Carrier sense within phases, with a fixed ration of frames for each node: for large meshes."""

from cellmesh.protocol.access.conductor import Conductor
from cellmesh.protocol.access.contention import Activity, ContentionAccess
from cellmesh.protocol.access.flooding import BlockFlooding, estimate_airtime_us
from cellmesh.protocol.access.phases import Phases, Traffic
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockFrame, BlockRole

OFFER_GAP_PER_OWNER_US = 450_000  # All radios together send about 2 background frames a second.
REQUEST_SPREAD_PER_OWNER_S = 0.06
# Offers are this large, apart from their messages, unless a single record is larger.
RADIO_OFFER_SIZE_BYTES = 64
REPEATER_OFFER_SIZE_BYTES = 110
REPEATER_OFFERS_PER_CYCLE = 6
REPLY_MARGIN_DB = 20  # A radio lowers its power until its reply has this margin.
BACKLOG_GAIN = 0.1


class PhasedAccess(ContentionAccess):
    def __init__(
        self,
        replicator: Replicator,
        transmitter: Transmitter,
        flooding: BlockFlooding,
        conductor: Conductor,
    ) -> None:
        super().__init__(replicator, transmitter, flooding, conductor)
        lengths = self._state.pace.phase_lengths
        assert lengths is not None
        self._lengths = lengths
        self._phases = Phases(self._context, lengths)
        self._owner_count = len(self._context.network.roster)
        self._has_need = False
        self._server_address: int | None = None  # Of the last request.

    def get_deadline_us(self, now_us: int) -> int:
        if self.is_sensing:
            return NEVER_US
        due_us = min(each.due_us for each in self._list_activities(now_us))
        due_us = min(max(due_us, self._backoff_end_us), self._get_slot_us())
        return max(due_us, self._transmitter.idle_us)

    def handle_timer(self, now_us: int) -> None:
        """Blocks and their relays go out on time, without carrier sense."""
        if self.get_deadline_us(now_us) > now_us:
            return
        if self._get_slot_us() > now_us:
            self._start_contention(now_us)
        elif self._replicator.sequencer.is_active or self._get_succession_us() <= now_us:
            self._transmitter.transmit(self._build_block(now_us), now_us)
        else:
            self._flooding.slot_us = NEVER_US
            if (log := self._state.follower.log) is not None:
                server = self._replicator.server
                relay = server.build_block_frame(log, log.newest_number, BlockRole.FLOOD, now_us)
                self._transmitter.transmit(relay, now_us)

    def note_block_frame(self, frame: BlockFrame, sender: int, is_new: bool, now_us: int) -> None:
        log = self._state.follower.log
        if not is_new or log is None:
            return
        if frame.block.header.id == log.newest_header.id:
            self._replicator.server.drop_expired_jobs(now_us)
            airtime_us = estimate_airtime_us(self._context.radio, frame)
            self._phases.note_block_frame(frame, airtime_us, now_us)
            self._probe_spread_us = self._draw_request_spread_us(4)
        had_need, self._has_need = self._has_need, not log.is_current
        if self._has_need and not had_need:
            self._request_hold_us = now_us + self._draw_request_spread_us(1)
        elif frame.role is BlockRole.REPLY and sender == self._server_address:
            self._request_hold_us = now_us + self._context.draw_delay_us(0.3, 2)

    def _get_slot_us(self) -> int:
        if self._replicator.sequencer.is_active:
            return self._get_block_due_us()
        return min(self._flooding.slot_us, self._get_succession_us())

    def _get_succession_us(self) -> int:
        """The deputy starts its log in place of a block, when all other nodes are silent."""
        log = self._state.follower.log
        if log is None or log.newest_header.deputy != self._context.address:
            return NEVER_US
        return self._phases.get_next_cycle_us(self._replicator.sequencer.get_takeover_us())

    def _get_block_due_us(self) -> int:
        return self._replicator.sequencer.last_block_us + self._lengths.cycle_us

    def _list_activities(self, now_us: int) -> list[Activity]:
        state, replicator = self._state, self._replicator
        defer = self._phases.defer_to_phase
        reply_us = min((job.due_us for job in replicator.server.jobs), default=NEVER_US)
        reply = Activity(defer(reply_us, Traffic.REPLY, now_us), 0.5, self._build_reply)
        if replicator.sequencer.is_active:
            return [reply]
        takeover_us = replicator.sequencer.get_takeover_us()
        if self._get_succession_us() < NEVER_US:
            takeover_us = NEVER_US
        takeover = Activity(takeover_us, 0.5, self._build_block)
        if state.follower.log is None:
            return [takeover]
        offer_us = min(state.custody.get_due_us(), state.publisher.get_due_us())
        if not state.owner.row.is_ended:
            offer_us = max(offer_us, self._background_hold_us)
        entry_us, request_us = state.custody.get_entry_due_us(), self._get_request_due_us(now_us)
        return [
            Activity(defer(entry_us, Traffic.MESSAGE, now_us), 0.4, self._build_offer),
            reply,
            takeover,
            Activity(defer(request_us, Traffic.BACKGROUND, now_us), 0.5, self._build_request),
            Activity(defer(offer_us, Traffic.BACKGROUND, now_us), 0.5, self._build_offer),
        ]

    def _build_block(self, now_us: int) -> Transmission | None:
        transmission = super()._build_block(now_us)
        self._flooding.slot_us = NEVER_US
        self._replicator.server.drop_expired_jobs(now_us)
        self._phases.start_cycle(now_us, self._last_block_airtime_us)
        return transmission

    def _adapt_report_delay(self, interval_us: int) -> None:
        """The rations bound the uplink, so only the log's backlog is left to control."""
        sequencer = self._replicator.sequencer
        backlog_count = sequencer.unsent_size_bits / (8 * MAX_FRAME_SIZE_BYTES)
        error = min(backlog_count, 1.0) - 0.5
        scale_us = max(sequencer.report_delay_us, 60 * SECOND_US)
        sequencer.change_report_delay(int(scale_us * error * BACKLOG_GAIN))

    def _build_reply(self, now_us: int) -> Transmission | None:
        server = self._replicator.server
        job = min(server.jobs, key=lambda job: job.due_us)
        reduction_db = 0 if self._context.is_repeater else int(job.margin_db) - REPLY_MARGIN_DB
        return server.build_reply(job, now_us, MAX_FRAME_SIZE_BYTES, min(max(reduction_db, 0), 30))

    def _build_offer(self, now_us: int) -> Transmission | None:
        state, uplink = self._state, self._replicator.uplink
        has_own_row = state.publisher.get_due_us() <= now_us
        if self._context.is_repeater:
            size_bytes = REPEATER_OFFER_SIZE_BYTES
            cycle_count = max(1, state.neighbours.repeater_count / REPEATER_OFFERS_PER_CYCLE)
            gap_us = int(cycle_count * self._lengths.cycle_us)
        else:
            size_bytes = RADIO_OFFER_SIZE_BYTES
            gap_us = OFFER_GAP_PER_OWNER_US * self._owner_count
            gap_us = max(gap_us, state.publisher.report_delay_us // 3)
        self._background_hold_us = now_us + int(gap_us * self._context.rng.uniform(0.7, 1.1))
        if (
            has_own_row
            and state.custody.get_due_us() > now_us
            and state.publisher.attempt_count < 2
            and not self._context.is_repeater
            and state.neighbours.repeater_count
            and (report := uplink.build_report(now_us))
        ):
            return report
        return self._build_sized_offer(size_bytes, has_own_row, now_us)

    def _get_probe_us(self, now_us: int) -> int:
        log = self._state.follower.log
        if log is None:
            return NEVER_US
        return log.newest_arrival_us + 2 * self._lengths.cycle_us + self._probe_spread_us

    def _get_request_due_us(self, now_us: int) -> int:
        need_us = self._replicator.requester.get_need_us()
        due_us = min(need_us, self._get_probe_us(now_us), self._flooding.renewal_us)
        return max(due_us, self._request_hold_us)

    def _build_request(self, now_us: int) -> Transmission | None:
        requester, lessor = self._replicator.requester, self._flooding.take_renewal()
        transmission = requester.build_request(
            now_us,
            is_next_block_due=self._get_probe_us(now_us) <= now_us,
            requests_lease=self._flooding.is_dependent,
            server=None if requester.failure_count else lessor,
        )
        self._server_address = requester.awaited_server
        factor = 1.5 ** min(requester.failure_count, 4)
        self._request_hold_us = now_us + 4 * SECOND_US + self._draw_request_spread_us(factor)
        return transmission

    def _draw_request_spread_us(self, factor: float) -> int:
        spread_s = factor * REQUEST_SPREAD_PER_OWNER_S * self._owner_count
        return self._context.draw_delay_us(0, spread_s)
