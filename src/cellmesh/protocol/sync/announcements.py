"""How a node that has missed a revocation gets the network key.

Its refused frames, or its request, prompt an announcement: the revocations in force, under a key
that every radio has. That gives its receiver no clock, evidence or other record. So the receiver
may be on another clock, on which each of this node's turns meets one of its own. Answers are
therefore also sent at the time of its windows. A revoked radio can prompt announcements at will,
and in any name, so their rate is bounded. See journal/key-announcements.md.
"""

import math
from dataclasses import dataclass

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SYNC_DURATION_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import REVOCATION, Cell
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.fragments import Fragmenter, get_short_fingerprint
from cellmesh.protocol.sync.frame_keys import open_with_keys
from cellmesh.protocol.sync.framing import PAST_SLOT_COUNT, Framer, OutgoingFrame
from cellmesh.protocol.sync.key_requests import KeyRequester
from cellmesh.protocol.sync.offers import DOUBLING_ROUNDS
from cellmesh.protocol.wire.envelope import (
    Header,
    count_overhead_bytes,
    has_clock_header,
    open_frame,
    read_clock_slot,
)
from cellmesh.protocol.wire.frame_codec import FrameBody, decode_items
from cellmesh.protocol.wire.frames import CallMarker, Fragment, Update

ANSWERING_RELAY_COUNT = 2  # About so many of the relays in range answer one refused frame.
LAPS_PER_TURN = 8  # Over time, announcements take the airtime of one turn in so many laps,
BURST_TURN_COUNT = 18  # after that of so many at once.
MEMBER_RATE_FACTOR = 4  # Of that rate, for a gone timeout after a member is heard with an old key.
ANSWER_RESERVE_TURNS = 6  # The announcements in turns leave so much of that to the answers.
REFUND_TURN_COUNT = 3  # For each node that joins the key, which no revoked radio can feign.
ANSWER_WAIT_LAPS = 2  # Before the first answer, since the relays' turns mostly suffice.
WINDOW_PROBABILITY = 0.7  # Two nodes that start together then hear each other, and one stops.
OWN_WINDOW_PROBABILITY = 1 / 3  # The frames around the receiver may be those of this clock.
RANK_HALVING_DB = 12  # A near node answers first, because its frames are captured.
PASSES_PER_SHORT_PASS = 5  # Short frames cost twice the airtime, and a lossy link must pass each.
MAX_ANSWER_TURNS = 1.5  # The airtime of a long frame, which the least budget holds.


@dataclass(slots=True)
class _Progress:
    """Of one pass through the revocations in force."""

    index: int = 0
    offset: int = 0
    sent_bytes: int = 0  # Of the revocation at `index`.

    @property
    def has_started(self) -> bool:
        return bool(self.index or self.sent_bytes)


class _Budget:
    """A token bucket of airtime."""

    def __init__(self, context: NodeContext, grid: SlotGrid) -> None:
        self._airtimes_us = context.radio.airtime_us
        self._turn_airtime_us = grid.airtimes_us[SlotKind.TURN]
        self._turn_cost_us = LAPS_PER_TURN * grid.turn_interval_us
        self._repaid_us = 0

    def get_available_us(self, reserve_turns: int = 0) -> int:
        """Return the time from which it has a frame beside that reserve."""
        return self._repaid_us - (BURST_TURN_COUNT - reserve_turns) * self._turn_cost_us

    def spend_airtime(self, size_bytes: int, now_us: int) -> None:
        """Heard frames leave no debt beyond the last one."""
        start_us = max(now_us, self._repaid_us - max(0, self.get_available_us() - now_us))
        share = self._airtimes_us[size_bytes] / self._turn_airtime_us
        self._repaid_us = start_us + round(share * self._turn_cost_us)

    def refund_turns(self, turn_count: float) -> None:
        self._repaid_us -= round(turn_count * self._turn_cost_us)


class KeyAnnouncer:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, state: NodeState, framer: Framer
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._framer = framer
        self._fragmenter = Fragmenter(context.network)  # Its fragments are not trusted.
        self._turn_progress, self._answer_progress = _Progress(), _Progress()
        self._is_turn_due = False
        self._own_budget = _Budget(context, grid)
        self._answer_budget = _Budget(context, grid)  # For the answers that it sends or hears.
        self._refused_us = self._wait_end_us = DISTANT_PAST_US
        self._other_offset_us = 0  # The last refused frame's clock minus the monotonic one.
        self._pass_count = 0  # Of the answers since the last pause in the refused frames.
        self._old_key_senders: dict[int, tuple[bytes, int]] = {}  # The own key, and since when.
        self._member_refund_us = DISTANT_PAST_US
        self._announced: dict[int, set[int]] = {}  # By sender: the fingerprints of its fragments.
        self.answer_us = NEVER_US  # The time of its next frame.
        self.relay_count = 0
        self.requester = KeyRequester(context, grid, framer.keys.announcement_key)

    @property
    def _is_answer_long(self) -> bool:
        return self._pass_count % PASSES_PER_SHORT_PASS != 1

    def receive_refused_frame(
        self, payload: bytes, margin_db: float, request_us: int, now_us: int
    ) -> None:
        """Take a frame that `Framer` has refused. Raises MalformedFrameError."""
        keys, mesh_us = self._framer.keys, request_us + self._state.clock.offset_us
        has_clock, (retired_keys, accepted_keys) = (
            has_clock_header(payload),
            keys.split_keys(mesh_us),
        )
        if has_clock and (opened := open_frame(keys.announcement_key, payload, 0)):
            if opened[1]:
                self._receive_announcement(*opened, now_us)
                return
            self.requester.note_request(now_us)
        elif has_clock and open_with_keys(accepted_keys, payload, 0):
            return
        elif not self._state.clock.is_set:
            self.requester.note_unopened_frame(payload, request_us, now_us)
        if not retired_keys:
            return
        # A short header also fails on another clock. With the clock, only the key can differ.
        min_slot = self._grid.find_next_slot(mesh_us) - PAST_SLOT_COUNT
        if opened := open_with_keys(retired_keys, payload, min_slot):
            self._note_old_key_sender(opened[0].sender, accepted_keys[0], now_us)
        if opened or has_clock:
            slot = opened[0].slot if opened else read_clock_slot(payload)
            self._note_other_key(slot, margin_db, request_us, now_us)

    def is_due_before(self, end_us: int, is_relay: bool) -> bool:
        """Return whether an announcement is likely to be sent before `end_us`."""
        is_turn_due = is_relay and (self._is_turn_due or self._turn_progress.has_started)
        turn_us = self._own_budget.get_available_us(ANSWER_RESERVE_TURNS)
        return self.answer_us < end_us or (is_turn_due and turn_us < end_us)

    def claim_turn(self, now_us: int) -> bool:
        """Return whether this relay's turn is an announcement."""
        if not (self._is_turn_due or self._turn_progress.has_started):
            return False
        self._is_turn_due = False
        is_drawn = self._context.rng.random() * (1 + self.relay_count) < ANSWERING_RELAY_COUNT
        has_budget = self._own_budget.get_available_us(ANSWER_RESERVE_TURNS) <= now_us
        return has_budget and (is_drawn or self._turn_progress.has_started)

    def build_turn(self, slot: int, now_us: int) -> OutgoingFrame | None:
        frame = self._framer.create_frame(slot, has_clock=True)
        return self._fill_frame(frame.body, self._turn_progress, now_us)

    def build_answer(self, slot: int, balance_us: float, now_us: int) -> OutgoingFrame | None:
        """Call this at `answer_us`, with an unused `slot` for the nonce.

        Long frames are mostly whole, but last into the other clock's first turn.
        """
        context, airtimes_us = self._context, self._grid.airtimes_us
        airtime_us = airtimes_us[SlotKind.WINDOW]
        if self._is_answer_long:
            airtime_us = round(MAX_ANSWER_TURNS * airtimes_us[SlotKind.TURN])
        if now_us > self.answer_us + SYNC_DURATION_US or balance_us < airtime_us:
            self._plan_answer(now_us + 1)
            return None
        size_bytes = context.radio.get_max_size_bytes(airtime_us) - count_overhead_bytes(True)
        origin = self._framer.create_origin(context.address, context.session_id, slot)
        body = FrameBody(context.network, origin, size_bytes)
        body.add_item(CallMarker())
        frame = self._fill_frame(body, self._answer_progress, now_us)
        if frame and self._answer_progress.has_started:
            self._plan_answer(now_us + airtime_us)
        else:
            was_long, self._pass_count = self._is_answer_long, self._pass_count + 1
            self._end_answer(now_us)
            if frame and was_long and self._is_answer_long:  # A lossy link also loses the prompts.
                self._plan_answer(now_us + airtime_us)
        return frame

    def _fill_frame(
        self, body: FrameBody, progress: _Progress, now_us: int
    ) -> OutgoingFrame | None:
        if not (versions := self._framer.keys.list_current_revocations(body.origin.time_us)):
            return None
        update = Update(versions[progress.index % len(versions)], DISTANT_PAST_US)
        fragment = self._add_fragment(body, update, progress)
        assert fragment is not None  # A window has room for the shortest fragment.
        if progress is self._turn_progress and fragment.offset and not progress.offset:
            # Successive turns then omit different bytes, and none is spent on a short remainder.
            self._add_fragment(body, update, progress)
        if progress.sent_bytes >= fragment.size_bytes:
            progress.index, progress.sent_bytes = (progress.index + 1) % len(versions), 0
        size_bytes = len(body.writer.to_bytes()) + count_overhead_bytes(True)
        if progress is self._turn_progress:
            size_bytes = self._grid.sizes_bytes[SlotKind.TURN]
        else:
            self._answer_budget.spend_airtime(size_bytes, now_us)
        self._own_budget.spend_airtime(size_bytes, now_us)
        return OutgoingFrame(True, body, is_announcement=True)

    def _add_fragment(
        self, body: FrameBody, update: Update, progress: _Progress
    ) -> Fragment | None:
        if fragment := self._fragmenter.add_fragment(body, update, progress.offset, Purpose.REPAIR):
            progress.offset = (fragment.offset + len(fragment.data)) % fragment.size_bytes
            progress.sent_bytes += len(fragment.data)
        return fragment

    def _receive_announcement(self, header: Header, body: bytes, now_us: int) -> None:
        origin = self._framer.create_origin(header.sender, header.session_id, header.slot)
        self.requester.postpone_request(now_us)
        own = self._framer.keys.list_current_revocations(now_us + self._state.clock.offset_us)
        items = decode_items(self._context.network, origin, body)
        for item in items:
            if isinstance(item, Update) and isinstance(item.content, Fragment):
                is_same = self._has_own_revocations(header.sender, item.content.fingerprint, own)
                if is_same and isinstance(items[0], CallMarker):
                    self._answer_budget.spend_airtime(
                        len(body) + count_overhead_bytes(True), now_us
                    )
                    self._end_answer(now_us)
                self._merge_fragment(item.content, now_us)

    def _has_own_revocations(self, sender: int, fingerprint: int, own: list[Cell]) -> bool:
        """Return whether `sender` has announced all of `own`. Otherwise it may lack one itself."""
        own_fingerprints = set(map(get_short_fingerprint, own))
        announced = (self._announced.get(sender, set()) | {fingerprint}) & own_fingerprints
        self._announced[sender] = announced
        return fingerprint in announced and announced == own_fingerprints

    def _note_old_key_sender(self, sender: int, key: bytes, now_us: int) -> None:
        """A weak link needs many announcements, but a member that never hears one gets few."""
        if self._state.directory.is_revoked(sender):
            return
        if self._old_key_senders.get(sender, (b"", 0))[0] != key:
            self._old_key_senders[sender] = (key, now_us)
        if now_us < self._old_key_senders[sender][1] + GONE_TIMEOUT_US:
            lap_count = (now_us - self._member_refund_us) / self._grid.turn_interval_us
            self._refund_turns((MEMBER_RATE_FACTOR - 1) * min(lap_count / LAPS_PER_TURN, 1))
            self._member_refund_us = now_us

    def _note_other_key(self, slot: int, margin_db: float, request_us: int, now_us: int) -> None:
        grid, self._is_turn_due = self._grid, True
        self._other_offset_us = grid.get_start_us(slot) - request_us
        self._refund_turns(REFUND_TURN_COUNT * self._framer.take_joined_count())
        if now_us > self._refused_us + grid.catch_up_us:
            self._wait_end_us = now_us + ANSWER_WAIT_LAPS * grid.lap_us
            self._pass_count = 0
        self._refused_us = now_us
        if now_us >= self._wait_end_us and self.answer_us == NEVER_US and self._state.clock.is_set:
            rank = self._context.rng.random() * self._framer.count_senders()  # As for an offer.
            rank /= 2 ** (margin_db // RANK_HALVING_DB)
            delay_rounds = 0.5 + DOUBLING_ROUNDS * math.log2(1 + rank)
            self._plan_answer(now_us + round(delay_rounds * grid.round_us))

    def _refund_turns(self, turn_count: float) -> None:
        self._own_budget.refund_turns(turn_count)
        self._answer_budget.refund_turns(turn_count)

    def _plan_answer(self, earliest_us: int) -> None:
        grid, rng, budgets = self._grid, self._context.rng, (self._own_budget, self._answer_budget)
        earliest_us = max(earliest_us, *(each.get_available_us() for each in budgets))
        is_own = rng.random() < OWN_WINDOW_PROBABILITY
        offset_us = self._state.clock.offset_us if is_own else self._other_offset_us
        first_slot = grid.find_next_slot(earliest_us + offset_us)
        window = grid.find_slot(SlotKind.WINDOW, first_slot, rng.random() > WINDOW_PROBABILITY)
        self.answer_us = grid.get_start_us(window) - offset_us
        if self._is_answer_long and rng.random() < 0.5:  # It then meets reports instead of a turn.
            airtimes_us = grid.airtimes_us
            lead_us = MAX_ANSWER_TURNS * airtimes_us[SlotKind.TURN] - airtimes_us[SlotKind.WINDOW]
            self.answer_us = max(earliest_us, self.answer_us - round(lead_us))

    def _end_answer(self, now_us: int) -> None:
        self._wait_end_us = now_us + self._grid.lap_us
        self.answer_us, self._answer_progress = NEVER_US, _Progress()

    def _merge_fragment(self, fragment: Fragment, now_us: int) -> None:
        if (record := self._fragmenter.merge_fragment(fragment)) is None:
            return
        is_revocation = isinstance(record, Cell) and record.kind == REVOCATION
        if is_revocation and self._state.merge_record(record, DISTANT_PAST_US, now_us):
            self._refund_turns(BURST_TURN_COUNT)  # Its neighbours lack the new key.
        if not (isinstance(record, Cell) and self._state.roster.has_revocation(record)):
            # A forged record with the same fingerprint would hide the authentic one.
            self._fragmenter = Fragmenter(self._context.network)
