"""Repair among radios that are a few hundred metres apart, at a power that disturbs no relay.

Among many relays, an answer in a turn displaces rows, and a weak reader misses it as it missed the
push. So a radio first asks its peers. A peer frame takes a round's report slots and its window.
See journal/peer-repair.md.
"""

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import Key, Record
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.framing import Frame
from cellmesh.protocol.sync.peer_evidence import PeerEvidence
from cellmesh.protocol.sync.relay import create_update
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Filter, LivenessSet, PeerMarker, Update

PEER_POWER_DBM = 0
PEER_MARGIN_DB = 15  # Of a peer frame, which has to outweigh the reports of distant radios.
PEER_TIMEOUT_CYCLES = 2
ANSWER_COUNT = 1.5  # The expected number of peers that answer in the first round.
HOLD_ROUNDS = 3.5  # A request to the relays waits so long for the peers' next answer.
RETRY_ROUNDS = 8  # It doubles for each request without an answer,
MAX_RETRY_CYCLES = 2  # up to this.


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
        self.is_enabled = False  # This node is a radio among many repeaters, and does not relay.
        self.backoff_db = max(0, context.provisioning.max_tx_power_dbm - PEER_POWER_DBM)
        self._heard_us: dict[int, int] = {}  # By peer.
        self._answers: dict[Key, Record] = {}
        self._answer_us = 0  # No answer is sent before this.
        self._answer_probability = 1.0
        self._is_request_due = False
        self._retry_us = 0
        self._retry_interval_us = RETRY_ROUNDS * grid.round_us

    def note_sender(self, sender: int, margin_db: float, now_us: int) -> None:
        """Take a frame that was sent at full power."""
        is_near = margin_db >= PEER_MARGIN_DB + self.backoff_db
        if is_near and sender not in self._grid.initial_colours:
            self._heard_us[sender] = now_us

    def receive_frame(self, frame: Frame, margin_db: float, now_us: int) -> None:
        state, repair, round_us = self._state, self._repair, self._grid.round_us
        may_answer = self.is_enabled and margin_db >= PEER_MARGIN_DB
        if not self._has_answers():
            self._answer_probability = self._compute_probability(now_us)
        for item in frame.items:
            if isinstance(item, Update) and isinstance(record := item.content, Record):
                created_us = item.created_us - state.clock.offset_us
                created_us = DISTANT_PAST_US if item.created_us < 0 else created_us
                if state.merge_record(record, created_us, now_us):
                    self._retry_interval_us = RETRY_ROUNDS * round_us
                    if now_us < repair.held_until_us:
                        self._hold_requests(now_us)
                if record.order >= self._answers.get(record.key, record).order:
                    self._answers.pop(record.key, None)
                self._answer_us = now_us + 2 * round_us  # That peer may have more.
                self._answer_probability = self._compute_probability(now_us)
            elif isinstance(item, LivenessSet):
                self.evidence.receive_set(item, may_answer, now_us)
            elif isinstance(item, Filter | MissingMessages) and may_answer:
                for answer in repair.list_peer_answers(item, frame.origin):
                    held = self._answers.get(answer.key, answer)
                    self._answers[answer.key] = max(held, answer, key=lambda each: each.order)

    def find_slot(self, first_slot: int, now_us: int) -> int | None:
        needs_evidence = self.evidence.is_request_due(now_us)  # It still relays after an absence.
        if not (self.is_enabled or needs_evidence):
            return None
        due_us = max(self._retry_us, self._repair.get_due_us())
        if self.is_enabled and now_us >= due_us and self._count_peers(now_us):
            self._is_request_due, self._retry_us = True, now_us + self._retry_interval_us
            max_interval_us = MAX_RETRY_CYCLES * self._grid.cycle_us
            self._retry_interval_us = min(2 * self._retry_interval_us, max_interval_us)
            self._hold_requests(now_us)
        if not (self._is_request_due or needs_evidence or self._has_answers()):
            return None
        report_count = self._grid.report_count
        return self._grid.find_slot(SlotKind.WINDOW, first_slot + report_count) - report_count

    def fill_frame(self, body: FrameBody, now_us: int) -> bool:
        """Return whether to send `body`."""
        body.add_item(PeerMarker())
        self.evidence.add_request(body, now_us)
        if self._is_request_due:
            self._is_request_due = False
            self._repair.add_peer_requests(body)
        if self._has_answers() and now_us >= self._answer_us:
            is_sender = self._context.rng.random() < self._answer_probability
            self._answer_probability = 1 if is_sender else 2 * self._answer_probability
            if is_sender:
                self.evidence.add_answer(body, now_us)
                self._add_answers(body)
        return len(body.items) > 1

    def _has_answers(self) -> bool:
        return bool(self._answers) or self.evidence.is_answer_due

    def _add_answers(self, body: FrameBody) -> None:
        """A record that exceeds a whole frame is left to the relays, which send fragments."""
        for key, record in list(self._answers.items()):
            update = create_update(self._state, record)
            if not body.add_item(update, Purpose.REPAIR) and len(body.items) > 1:
                return
            del self._answers[key]

    def _hold_requests(self, now_us: int) -> None:
        self._repair.held_until_us = now_us + round(HOLD_ROUNDS * self._grid.round_us)

    def _count_peers(self, now_us: int) -> int:
        since_us = now_us - PEER_TIMEOUT_CYCLES * self._grid.cycle_us
        return sum(each > since_us for each in self._heard_us.values())

    def _compute_probability(self, now_us: int) -> float:
        return ANSWER_COUNT / max(1, self._count_peers(now_us))
