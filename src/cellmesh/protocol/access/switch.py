"""Chooses between rounds and carrier sense, from the schedule in the followed log's frames."""

from cellmesh.protocol.access.conductor import Conductor
from cellmesh.protocol.access.contention import ContentionAccess
from cellmesh.protocol.access.flooding import BlockFlooding
from cellmesh.protocol.access.phased import PhasedAccess
from cellmesh.protocol.access.rounds import PASS_ROLES, RoundAccess
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.access.tree import TreeRelay
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import BlockFrame, BlockRole, Offer, Request

SCHEDULE_TIMEOUT_US = 100 * SECOND_US
PROMPT_REACTION_US = 20_000
# A radio in polled rounds answers a request during the polls, after the report slots.
POLLED_RADIO_REACTION_US = 1_500_000


class Access:
    """Decides when the node transmits. It puts its requests into the node's effects."""

    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._state = replicator.state
        self._pace = replicator.state.pace
        self._flooding = BlockFlooding(replicator)
        self._conductor = Conductor(replicator)
        method = PhasedAccess if self._pace.is_phased else ContentionAccess
        self._contention = method(replicator, transmitter, self._flooding, self._conductor)
        self._rounds = RoundAccess(replicator, transmitter, self._flooding, self._conductor)
        self._schedule_heard_us = 0

    @property
    def reaction_delay_us(self) -> int:
        is_polled_radio = self._pace.is_polled and not self._state.context.is_repeater
        return POLLED_RADIO_REACTION_US if is_polled_radio else PROMPT_REACTION_US

    @property
    def is_deadline_fixed(self) -> bool:
        """Return whether only a block frame can change the deadline."""
        return self._pace.is_polled

    def get_deadline_us(self, now_us: int) -> int:
        if self._contention.is_sensing or self._rounds.is_sensing:
            return NEVER_US
        deadline_us = self._rounds.get_deadline_us(now_us)
        if self._pace.is_polled:
            return deadline_us
        return min(deadline_us, self._contention.get_deadline_us(now_us))

    def handle_timer(self, now_us: int) -> None:
        if self._contention.is_sensing or self._rounds.is_sensing:
            return
        if self._state.is_sequencer:
            self._schedule_heard_us = now_us
        elif now_us - self._schedule_heard_us > SCHEDULE_TIMEOUT_US:
            self._pace.set_schedule(None)
        self._rounds.handle_timer(now_us)
        effects = self._state.context.effects
        if not (self._pace.is_polled or effects.sense_carrier or effects.transmission):
            self._contention.handle_timer(now_us)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        method = self._rounds if self._rounds.is_sensing else self._contention
        method.handle_carrier_sense(now_us, is_busy)

    def _get_relay(self) -> TreeRelay | BlockFlooding:
        return self._contention.tree if self._pace.is_routed else self._flooding

    def note_message(self, now_us: int) -> None:
        self._rounds.slots.plan_messages(now_us)

    def note_request(self, request: Request, now_us: int) -> None:
        if request.requests_lease:
            self._contention.tree.note_lease_request(request.server, now_us)
        self._rounds.repair_slots.plan_reply(now_us)

    def note_offer(self, offer: Offer, sender: int, size_bytes: int, now_us: int) -> None:
        self._conductor.note_offer(offer, sender, size_bytes, now_us)

    def note_block_frame(
        self, frame: BlockFrame, sender: Neighbour, is_new: bool, size_bytes: int, arrival_us: int
    ) -> None:
        """Take a frame with a block of the followed log."""
        state, pace, log = self._state, self._pace, self._state.follower.log
        if log is None or state.is_sequencer:
            self._get_relay().note_block_frame(frame, sender, is_new, arrival_us)
            return
        is_newest = frame.block.header.id == log.newest_header.id
        has_lists = frame.role in PASS_ROLES
        is_overdue = arrival_us - self._schedule_heard_us > pace.block_interval_us // 2
        if is_newest and (is_new or (has_lists and is_overdue)):
            if frame.schedule is not None:
                radio = state.context.radio
                sent_us = arrival_us - radio.airtime_us[size_bytes] - radio.turnaround_us
                pace.set_schedule(frame.schedule, pace.get_anchor_us(frame.schedule, sent_us))
                self._schedule_heard_us = arrival_us
            elif frame.role is not BlockRole.REPLY:
                pace.set_schedule(None)
        self._get_relay().note_block_frame(frame, sender, is_new, arrival_us)
        self._contention.note_block_frame(frame, sender.address, is_new, arrival_us)
        self._rounds.note_block_frame(frame, sender, is_new, size_bytes, arrival_us)
