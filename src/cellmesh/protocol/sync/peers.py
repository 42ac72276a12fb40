"""Repair among radios that are a few hundred metres apart, at a power that disturbs no relay.

Among many relays, an answer in a turn displaces rows, and a weak reader misses it as it missed the
push. So a radio first asks its peers. A round has two peer slots: a long one, from its first report
slot to the end of its window, and the window alone.

Most peers hold what one lacks, and their answers would collide. So a request names one peer, which
answers in the next round. The others answer later, at random, and stop when they overhear it.
See journal/peer-repair.md and journal/repair-in-dense-meshes.md.
"""

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import Key, Message, Record
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.framing import Frame
from cellmesh.protocol.sync.peer_evidence import PeerEvidence
from cellmesh.protocol.sync.relay import create_update, list_linked_headers
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Filter, LivenessSet, PeerMarker, Update

PEER_POWER_DBM = 0
PEER_MARGIN_DB = 15  # Of a peer frame, which has to outweigh the reports of distant radios.
PEER_TIMEOUT_CYCLES = 2
RESPONDER_COUNT = 3  # Every other request names one of the strongest peers, in rotation.
REQUEST_SLOT_COUNT = 5  # A request takes one of so many peer slots, as several peers may have one.
NAMED_ANSWER_ROUNDS = 1.5  # The named peer has answered by then,
ANSWER_ROUNDS = 3.5  # and any other by then. A request to the relays waits so long.
MAX_ANSWER_PROBABILITY = 0.5  # In a slot, for a peer that is not named.
MAX_UNNAMED_RECORD_COUNT = 4  # A peer that missed the named one's frames would destroy later ones.
MAX_RETRY_CYCLES = 2  # The interval doubles from the second unanswered request, up to this.
MAX_DOUBLING_COUNT = 8
# A token bucket. Dozens of simultaneous peer frames add up to the power of a report.
FRAME_INTERVAL_CYCLES = 0.5
MAX_BURST_COUNT = 12


class PeerRepair:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        state: NodeState,
        repair: Repair,
        evidence: PeerEvidence,
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._repair = repair
        self.evidence = evidence
        self.is_enabled = False  # This node is a radio among many repeaters, and passes on no mail.
        self.backoff_db = max(0, context.provisioning.max_tx_power_dbm - PEER_POWER_DBM)
        self._timeout_us = round(ANSWER_ROUNDS * grid.round_us)
        self._peers: dict[int, tuple[float, int]] = {}  # A peer frame's margin, and when heard.
        self._answers: dict[Key, Record] = {}
        self._answer_slot = 0  # No answer is sent before this.
        self._answer_probability = 1.0  # Below 1 while this node is one of several that may answer.
        self._answer_deadline_us = 0  # For such a node.
        self._request_slot: int | None = None
        self._request_count = 0  # Since the last answer, or the last new need.
        self._need_count = 0  # That of `repair`, at the last request.
        self._responder: int | None = None  # The peer that has answered the last request.
        self._retry_us = 0
        self._frame_interval_us = round(FRAME_INTERVAL_CYCLES * grid.cycle_us)
        self._spent_us = DISTANT_PAST_US  # The bucket is empty until then.

    def note_sender(self, sender: int, margin_db: float, now_us: int) -> None:
        """Take a frame that was sent at full power."""
        self._note_peer(sender, margin_db - self.backoff_db, now_us)

    def receive_frame(self, frame: Frame, margin_db: float, now_us: int) -> None:
        marker, sender = frame.items[0], frame.origin.sender
        assert isinstance(marker, PeerMarker)
        self._note_peer(sender, margin_db, now_us)
        next_slot = self._find_peer_slot(frame.slot + 1, 1)  # This one, a round later.
        if self._request_slot == next_slot:  # An answer may take it.
            self._request_slot = self._find_peer_slot(next_slot + 1, self._context.rng.randrange(2))
        if self._request_count > 1 and not isinstance(frame.items[-1], Update):
            self._retry_us = max(self._retry_us, now_us + self._timeout_us)  # All may lack it.
        is_named = marker.responder == self._context.address
        may_answer = self.is_enabled and (is_named or margin_db >= PEER_MARGIN_DB)
        had_answers, answers = self._has_answers(), []
        for item in frame.items:
            if isinstance(item, Update) and isinstance(item.content, Record):
                self._receive_record(item.content, item.created_us, sender, now_us)
            elif isinstance(item, LivenessSet):
                self.evidence.receive_set(item, may_answer, now_us)
            elif isinstance(item, Filter | MissingMessages) and may_answer:
                answers += self._repair.list_peer_answers(item, frame.origin)
        if not (is_named or marker.responder is None):
            answers = answers if len(answers) <= MAX_UNNAMED_RECORD_COUNT else []
            next_slot = self._find_peer_slot(next_slot + 1)
        for message in [each for each in answers if isinstance(each, Message)]:
            answers += list_linked_headers(self._state.store, message)
        if (answers and is_named) or (not had_answers and (answers or self._has_answers())):
            self._queue_answers(answers, is_named, next_slot, now_us)

    def find_slot(self, first_slot: int, now_us: int) -> int | None:
        if now_us < self._spent_us:
            self._answers.clear()
        if self.is_enabled and now_us >= self._spent_us:
            self._plan_request(first_slot, now_us)
        else:
            self._request_slot = None
        needs_evidence = self.evidence.is_request_due(now_us)
        if self._request_slot is None and not (needs_evidence or self._has_answers()):
            return None
        return self._find_peer_slot(first_slot)

    def fill_frame(self, body: FrameBody, slot: int, now_us: int) -> bool:
        """Return whether to send `body`."""
        is_long = self._grid.get_kind(slot) is SlotKind.REPORT
        if self._draw_answer(slot, is_long, now_us):
            body.add_item(PeerMarker())
            self.evidence.add_answer(body, now_us)
            self._add_answers(body, is_long)
        elif self.evidence.is_request_due(now_us):
            body.add_item(PeerMarker())
            self.evidence.add_request(body, now_us)
        elif self._request_slot is not None and slot >= self._request_slot:
            self._add_requests(body, now_us)
        if is_sent := len(body.items) > 1:
            full_us = now_us - MAX_BURST_COUNT * self._frame_interval_us
            self._spent_us = max(self._spent_us, full_us) + self._frame_interval_us
        return is_sent

    def _note_peer(self, sender: int, margin_db: float, now_us: int) -> None:
        if margin_db >= PEER_MARGIN_DB and sender not in self._grid.initial_colours:
            self._peers[sender] = (margin_db, now_us)

    def _receive_record(self, record: Record, mesh_us: int, sender: int, now_us: int) -> None:
        created_us = DISTANT_PAST_US if mesh_us < 0 else mesh_us - self._state.clock.offset_us
        is_new = self._state.merge_record(record, created_us, now_us)
        is_continued = sender == self._responder and now_us < self._retry_us
        if (is_new and self._request_count) or is_continued:  # It may have more in the next round.
            self._responder, self._request_slot, self._request_count = sender, None, 0
            self._retry_us = now_us + round(NAMED_ANSWER_ROUNDS * self._grid.round_us)
            self._repair.held_until_us = now_us + self._timeout_us
        if record.key in self._answers and record.order >= self._answers[record.key].order:
            del self._answers[record.key]
            if self._answer_probability < 1:  # That peer sends the others too.
                self._answers.clear()

    def _plan_request(self, first_slot: int, now_us: int) -> None:
        repair, grid = self._repair, self._grid
        if not repair.has_peer_requests():
            self._request_slot, self._request_count = None, 0
            return
        if repair.need_count != self._need_count and self._request_count > 1:
            self._request_count = self._retry_us = 0
        if self._request_slot is None and now_us >= self._retry_us:
            # After a boot or an absence, it takes a cycle to hear the peers' reports.
            has_peers = bool(self._list_peers(now_us))
            if has_peers or now_us < repair.absences.ended_us + grid.cycle_us:
                self._request_slot = slot = self._draw_request_slot(first_slot)
                if has_peers and not self._request_count:
                    sent_us = grid.get_start_us(slot) - self._state.clock.offset_us
                    repair.held_until_us = sent_us + self._timeout_us

    def _add_requests(self, body: FrameBody, now_us: int) -> None:
        peers, responder = self._list_peers(now_us)[:RESPONDER_COUNT], self._responder
        if self._request_count % 2 or not peers:
            responder = None
        elif responder is None:
            responder = peers[self._request_count // 2 % len(peers)]
        body.add_item(PeerMarker(responder))
        self._repair.add_peer_requests(body)
        interval_us = self._timeout_us << min(max(0, self._request_count - 1), MAX_DOUBLING_COUNT)
        self._retry_us = now_us + min(interval_us, MAX_RETRY_CYCLES * self._grid.cycle_us)
        self._request_slot = self._responder = None
        # Also if none fits, or the relays' requests would be held again and again.
        self._request_count, self._need_count = self._request_count + 1, self._repair.need_count

    def _has_answers(self) -> bool:
        return bool(self._answers) or self.evidence.is_answer_due

    def _queue_answers(self, answers: list[Record], is_named: bool, slot: int, now_us: int) -> None:
        if self._answer_probability < 1:
            self._answers.clear()
        if not self._answers:
            self._answer_slot = slot
        self._answer_probability = 1 if is_named else 1 / max(2, len(self._list_peers(now_us)))
        self._answer_deadline_us = now_us + self._timeout_us + self._grid.round_us
        for answer in answers:
            held = self._answers.get(answer.key, answer)
            self._answers[answer.key] = max(held, answer, key=lambda each: each.order)

    def _draw_answer(self, slot: int, is_long: bool, now_us: int) -> bool:
        """Return whether to answer in `slot`. The remaining answers then take the long slots."""
        probability = self._answer_probability
        if probability < 1 and now_us > self._answer_deadline_us:
            self._answers.clear()
        is_too_short = self.evidence.is_answer_due and not is_long
        if not self._has_answers() or slot < self._answer_slot or is_too_short:
            return False
        if self._context.rng.random() >= probability:
            self._answer_probability = min(2 * probability, MAX_ANSWER_PROBABILITY)
            return False
        self._answer_probability, self._answer_slot = 1, self._find_long_slot(slot + 1)
        return True

    def _add_answers(self, body: FrameBody, is_long: bool) -> None:
        """A record that exceeds a long frame is left to the relays, which send fragments."""
        for key, record in list(self._answers.items()):
            update = create_update(self._state, record)
            if not body.add_item(update, Purpose.REPAIR) and (len(body.items) > 1 or not is_long):
                return
            del self._answers[key]

    def _list_peers(self, now_us: int) -> list[int]:
        """Return the peers, strongest first."""
        since_us, peers = now_us - PEER_TIMEOUT_CYCLES * self._grid.cycle_us, self._peers
        addresses = (each for each in peers if peers[each][1] > since_us)
        return sorted(addresses, key=peers.__getitem__, reverse=True)

    def _draw_request_slot(self, first_slot: int) -> int:
        return self._find_peer_slot(first_slot, self._context.rng.randrange(REQUEST_SLOT_COUNT))

    def _find_peer_slot(self, first_slot: int, skip_count: int = 0) -> int:
        window = self._grid.find_slot(SlotKind.WINDOW, first_slot)
        slot = min(window, self._find_long_slot(first_slot))
        return self._find_peer_slot(slot + 1, skip_count - 1) if skip_count else slot

    def _find_long_slot(self, first_slot: int) -> int:
        report_count = self._grid.report_count
        return self._grid.find_slot(SlotKind.WINDOW, first_slot + report_count) - report_count
