"""How two nodes with different revocations come to one network key.

A node announces each revocation in force that the sender of a refused frame is not known to hold,
until that sender is heard with it. Announcements are under a key that every radio has, and give
their receiver no clock, evidence or other record. A revoked radio can prompt them at will, and in
any name, so their rate is bounded. See journal/key-announcements.md.
"""

from dataclasses import dataclass, field

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SYNC_DURATION_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import REVOCATION, Cell
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.bulletins import list_offsets
from cellmesh.protocol.sync.fragments import Fragmenter, get_short_fingerprint
from cellmesh.protocol.sync.framing import Framer, OutgoingFrame
from cellmesh.protocol.sync.key_answers import (
    BURST_TURN_COUNT,
    LAPS_PER_TURN,
    AnnouncementBudget,
    draw_delay_us,
    draw_start_us,
    get_long_size_bytes,
)
from cellmesh.protocol.sync.key_holders import KeyHolders
from cellmesh.protocol.sync.key_queries import QUERY_FRAME_SIZE_BYTES, KeyQueries
from cellmesh.protocol.sync.key_requests import KeyRequester
from cellmesh.protocol.wire.envelope import (
    Header,
    count_overhead_bytes,
    has_clock_header,
    open_frame,
    read_sender,
)
from cellmesh.protocol.wire.frame_codec import FrameBody, decode_items
from cellmesh.protocol.wire.frames import Acknowledgement, CallMarker, Fragment, Update
from cellmesh.protocol.wire.key_query_codec import (
    QUERY_SIZE_BYTES,
    KeyQuery,
    compute_check,
    decode_query,
)

ANSWERING_RELAY_COUNT = 2  # About so many of the relays in range answer one refused frame.
MEMBER_RATE_FACTOR = 8  # Of the budgets' rate, for a gone timeout after a member is first refused.
ANSWER_RESERVE_TURNS = 6  # The announcements in turns leave so much of the budget to the answers.
REPLY_RESERVE_TURNS = 2  # The other answers leave so much to the replies to queries.
REFUND_TURN_COUNT = 3  # For each node that joins the key, which no revoked radio can feign.
MEMBER_PASS_COUNT = 4  # For one refused frame, because a lossy link also loses most of those.
ANSWERS_PER_ANNOUNCEMENT = 6  # The others are queries. On a lossy link, a handshake fails more.
LONG_TURN_PROBABILITY = 0.7  # Such a turn lasts into the next slot, which may always be in use.
REPEATER_CONTENDER_COUNT = 2  # Beside the relays. A repeater reaches most, so it answers first.
RANK_HALVING_DB = 12  # A node that is so much nearer to its receiver has half the contenders,
MAX_PEER_COUNT = 16  # down to about a crew.
MAX_INVENTORY_COUNT = 4  # Of the other revocations that an announcement names.


@dataclass(slots=True)
class _Announcement:
    """Of one revocation. A pass is a query, a frame with the record, or one for each fragment."""

    pass_count: int = 1  # Those that are left.
    refused_us: dict[int, int] = field(default_factory=dict)  # By node that may lack it.
    sent_offsets: set[int] = field(default_factory=set)  # Of the present pass.


class KeyAnnouncer:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, state: NodeState, framer: Framer
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._framer = framer
        self._is_dense = grid.lane_count >= 2
        self._holders = KeyHolders(grid, state.clock, framer)
        self._fragmenter = Fragmenter(context.network)  # Its fragments are not trusted.
        self._announcements: dict[Cell, _Announcement] = {}  # The next one is the first.
        self._reply: Cell | KeyQuery | None = None  # For the time that a query has reserved.
        self._margins_db: dict[int, float] = {}  # Of the last refused frame of each address.
        self._unknown_key_senders: set[int] = set()  # They may hold what this node lacks.
        self._is_turn_due = self._is_budget_awaited = self._is_boot_request_due = False
        self._own_budget = AnnouncementBudget(context, grid)
        self._answer_budget = AnnouncementBudget(context, grid)  # Of those sent or heard.
        self._refused_us = self._member_refund_us = DISTANT_PAST_US
        self._answer_count = 0  # Since the last new revocation, or pause in the refused frames.
        self._refused_members: dict[int, tuple[bytes, int]] = {}  # The own key, and since when.
        self.answer_us = NEVER_US  # The time of its next frame outside the own slots.
        self.relay_count = 0
        self.queries = KeyQueries(context, grid)
        self.requester = KeyRequester(context, grid, framer.keys.announcement_key)

    @property
    def _has_started_pass(self) -> bool:
        return any(each.sent_offsets for each in self._announcements.values())

    @property
    def _is_query_next(self) -> bool:
        """In a dense mesh, a query would silence few of the nodes that interfere.

        Under a duty cycle limit the channel is idle, so the first answer is an announcement.
        """
        if self._is_dense or self._has_started_pass or self._is_boot_request_due:
            return False
        count = self._answer_count + (not self._grid.are_turns_limited)
        return count % ANSWERS_PER_ANNOUNCEMENT != 0

    def receive_refused_frame(
        self, payload: bytes, margin_db: float, request_us: int, now_us: int
    ) -> None:
        """Take a frame that `Framer` has refused. Raises MalformedFrameError."""
        announcement_key = self._framer.keys.announcement_key
        opened = open_frame(announcement_key, payload, 0) if has_clock_header(payload) else None
        if opened or self._holders.list_revocations(now_us):  # Otherwise it prompts nothing.
            self._margins_db[read_sender(payload)] = margin_db
        if opened is None:
            self._receive_other_key(payload, request_us, now_us)
            return
        header, body = opened
        if not body:  # Its sender only listens, and repeats the request.
            self.requester.note_request(now_us)
            self._holders.note_clock(header.slot, request_us)
            self._queue_passes(header.sender, self._holders.list_revocations(now_us), 1, now_us)
            self._is_boot_request_due = bool(self._announcements)
        elif len(body) != QUERY_SIZE_BYTES:
            self._receive_announcement(header, body, request_us, now_us)
        elif self._state.clock.is_set:
            self._receive_query(header, decode_query(body), request_us, now_us)

    def is_due_before(self, end_us: int, is_relay: bool) -> bool:
        """Return whether an announcement is likely to be sent before `end_us`."""
        is_turn_due = is_relay and self._is_turn_due and bool(self._announcements)
        turn_us = self._own_budget.get_available_us(ANSWER_RESERVE_TURNS)
        return self.answer_us < end_us or (is_turn_due and turn_us < end_us)

    def compute_airtime_us(self) -> int:
        """Return that of the longest announcement which is due."""
        sizes_bytes = map(self._count_size_bytes, self._announcements)
        return self._context.radio.airtime_us[max(sizes_bytes, default=QUERY_FRAME_SIZE_BYTES)]

    def has_refused_member(self, since_us: int, until_us: int) -> bool:
        """Return whether one that still lacks a revocation was first refused in that time."""
        senders = {x for each in self._announcements.values() for x in each.refused_us}
        members = self._refused_members
        return any(since_us < members[each][1] < until_us for each in senders & members.keys())

    def claim_turn(self, now_us: int) -> bool:
        """Return whether this relay's turn is an announcement."""
        is_due, self._is_turn_due = self._is_turn_due, False
        if not (is_due and self._drop_needless_announcements(now_us)):
            return False
        is_drawn = self._context.rng.random() * (1 + self.relay_count) < ANSWERING_RELAY_COUNT
        is_drawn |= self._context.is_repeater and self._grid.is_small
        has_budget = self._own_budget.get_available_us(ANSWER_RESERVE_TURNS) <= now_us
        return has_budget and (is_drawn or self._has_started_pass)

    def build_turn(self, slot: int, balance_us: float, now_us: int) -> OutgoingFrame:
        """Call this if `claim_turn` has returned true. The frame may last into the next slot."""
        context, turn_size_bytes = self._context, self._grid.sizes_bytes[SlotKind.TURN]
        size_bytes = get_long_size_bytes(context, self._grid)
        is_long = not self._has_started_pass and context.rng.random() < LONG_TURN_PROBABILITY
        is_long &= not self._is_dense and balance_us >= context.radio.airtime_us[size_bytes]
        body = self._create_body(slot, size_bytes if is_long else turn_size_bytes)
        self._add_revocation(body, next(iter(self._announcements)), now_us)
        self._is_turn_due = self._has_started_pass
        self._own_budget.spend_airtime(max(_count_frame_bytes(body), turn_size_bytes), now_us)
        return OutgoingFrame(True, body, is_announcement=True)

    def build_answer(self, slot: int, balance_us: float, now_us: int) -> OutgoingFrame | None:
        """Call this at `answer_us`, with an unused `slot` for the nonce."""
        grid, is_late = self._grid, now_us > self.answer_us + SYNC_DURATION_US
        reply, self._reply, self.answer_us = self._reply, None, NEVER_US
        if (content := reply or self._choose_answer(now_us)) is None:
            return None
        size_bytes = get_long_size_bytes(self._context, grid)
        size_bytes = size_bytes if isinstance(content, Cell) else QUERY_FRAME_SIZE_BYTES
        if isinstance(content, Cell) and self._grid.are_turns_limited:
            size_bytes = self._count_size_bytes(content)
        airtime_us = self._context.radio.airtime_us[size_bytes]
        is_reserved = reply is None and self.queries.is_reserved(now_us, now_us + airtime_us)
        if is_late or is_reserved or balance_us < airtime_us:
            self._plan_answer(now_us + 1)
            return None
        body = self._create_body(slot, size_bytes)
        if isinstance(content, Cell):
            body.add_item(CallMarker())
            self._add_revocation(body, content, now_us)
            self._answer_budget.spend_airtime(_count_frame_bytes(body), now_us)
        else:
            if not (reply or self.queries.has_requests):
                self._count_pass(next(iter(self._announcements)))
            versions = self._holders.list_revocations(now_us)
            self.queries.fill_query(body, content, versions, slot, now_us)
        self._own_budget.spend_airtime(_count_frame_bytes(body), now_us)
        if self._has_started_pass:
            self._plan_answer(now_us + airtime_us)
        else:
            self._answer_count += 1
            self._restart_delay(now_us + grid.round_us * isinstance(content, KeyQuery))
        return OutgoingFrame(True, body, is_announcement=True)

    def _choose_answer(self, now_us: int) -> Cell | KeyQuery | None:
        if self._drop_needless_announcements(now_us) and not self._is_query_next:
            return next(iter(self._announcements))
        if self.queries.has_requests:
            return KeyQuery(self.queries.supplier, True)
        if (responder := self._choose_responder(now_us)) is None:
            return None
        return KeyQuery(responder, responder in self._unknown_key_senders)

    def _choose_responder(self, now_us: int) -> int | None:
        """Prefer a near one, whose frames are captured. The jitter passes over one-way links."""
        rng, announcement = self._context.rng, next(iter(self._announcements.values()), None)
        receivers = announcement.refused_us.items() if announcement else ()
        awaited = [each for each in receivers if self._holders.is_awaited(*each, now_us)]
        since_us = max((refused_us for _, refused_us in awaited), default=0) - self._grid.lap_us
        return max(
            (address for address, refused_us in awaited if refused_us >= since_us),
            key=lambda address: self._margins_db[address] + RANK_HALVING_DB * rng.random(),
            default=None,
        )

    def _drop_needless_announcements(self, now_us: int) -> bool:
        """Drop those whose receivers have all joined or fallen silent. Return whether any stay."""
        holders = self._holders
        self._announcements = {
            version: announcement
            for version, announcement in self._announcements.items()
            if version in holders.list_revocations(now_us)
            and any(holders.is_awaited(*each, now_us) for each in announcement.refused_us.items())
        }
        return bool(self._announcements)

    def _count_size_bytes(self, version: Cell) -> int:
        """Return an upper bound for an announcement of `version`."""
        body = self._create_body(0, max_bytes := get_long_size_bytes(self._context, self._grid))
        size_bits = body.count_bits(Update(version, DISTANT_PAST_US)) + body.count_bits(
            CallMarker()
        )
        size_bits += MAX_INVENTORY_COUNT * body.count_bits(Acknowledgement(0, 0))
        return min(size_bits // 8 + 2 + count_overhead_bytes(True), max_bytes)

    def _create_body(self, slot: int, size_bytes: int) -> FrameBody:
        context = self._context
        origin = self._framer.create_origin(context.address, context.session_id, slot)
        return FrameBody(context.network, origin, size_bytes - count_overhead_bytes(True))

    def _add_revocation(self, body: FrameBody, version: Cell, now_us: int) -> None:
        """Add it or a fragment of it, and name the others, so that their announcers stop."""
        rng, self._is_boot_request_due = self._context.rng, False
        announcement = self._announcements.setdefault(version, _Announcement())
        others = [each for each in self._holders.list_revocations(now_us) if each != version]
        for each in rng.sample(others, min(len(others), MAX_INVENTORY_COUNT)):
            body.add_item(Acknowledgement(get_short_fingerprint(each), 0), Purpose.REPAIR)
        update = Update(version, DISTANT_PAST_US)
        if not body.add_item(update, Purpose.REPAIR):
            offsets = set(list_offsets(self._context, version, body.free_bits))
            offset = rng.choice(sorted(offsets - announcement.sent_offsets or offsets))
            self._fragmenter.add_fragment(body, update, offset, Purpose.REPAIR)
            announcement.sent_offsets.add(offset)
            if len(announcement.sent_offsets) < len(offsets):
                self._announcements = {version: announcement} | self._announcements
                return
        self._count_pass(version)

    def _count_pass(self, version: Cell) -> None:
        announcement = self._announcements.pop(version)
        announcement.sent_offsets.clear()
        announcement.pass_count -= 1
        if announcement.pass_count:
            self._announcements[version] = announcement

    def _receive_other_key(self, payload: bytes, request_us: int, now_us: int) -> None:
        """The frame may also be corrupt, a replay, or of another clock."""
        holders, has_clock = self._holders, self._state.clock.is_set
        if has_clock and not holders.list_revocations(now_us):
            return
        key, slot = holders.identify_key(payload, request_us)
        if not has_clock:
            if key not in holders.list_accepted_keys(now_us):
                self.requester.note_unopened_frame(payload, request_us, now_us)
            return
        sender = read_sender(payload)
        if slot is not None:
            holders.note_clock(slot, request_us)
        if key is not None and slot is not None:
            self._note_lag(sender, slot, request_us)
        self._note_unknown_key(sender, key is None)
        pass_count = 1 if self._state.directory.is_revoked(sender) else MEMBER_PASS_COUNT
        lacking = holders.list_lacking_revocations(sender, key, now_us)
        self._queue_passes(sender, lacking, pass_count, now_us)

    def _receive_query(self, header: Header, query: KeyQuery, request_us: int, now_us: int) -> None:
        sender, versions = header.sender, self._holders.list_revocations(now_us)
        by_check = {compute_check(each, header.slot): each for each in versions}
        lacking = [each for check, each in by_check.items() if check not in query.checks]
        held = {get_short_fingerprint(each) for each in versions if each not in lacking}
        self._holders.note_fingerprints(sender, held, now_us)
        self._note_unknown_key(sender, is_supplier := not query.checks <= by_check.keys())
        if is_supplier:
            self.queries.start_requests(sender)
        elif not lacking:
            self._note_lag(sender, header.slot, request_us)
        self._queue_passes(sender, lacking, 1, now_us)
        self.queries.note_query(query, request_us, now_us)
        reply_us = self.queries.get_reply_us(request_us)
        may_reply = self._reply is None and self._own_budget.get_available_us() <= reply_us
        may_reply &= query.responder == self._context.address
        if may_reply and lacking and query.is_request:
            self._reply, self.answer_us = self._context.rng.choice(lacking), reply_us
        elif may_reply and is_supplier:
            self._reply, self.answer_us = KeyQuery(sender, True), reply_us
        else:
            self._restart_delay(now_us)

    def _receive_announcement(
        self, header: Header, body: bytes, request_us: int, now_us: int
    ) -> None:
        sender, holders = header.sender, self._holders
        origin = self._framer.create_origin(sender, header.session_id, header.slot)
        items = decode_items(self._context.network, origin, body)
        self.requester.postpone_request(now_us)
        self._framer.keys.map_known_keys()  # The neighbours keep the key that a merge replaces.
        contents = (item.content for item in items if isinstance(item, Update))
        sent = {self._merge_content(x, now_us) for x in contents if isinstance(x, Cell | Fragment)}
        named = {item.fingerprint for item in items if isinstance(item, Acknowledgement)}
        holders.note_fingerprints(sender, sent | named, now_us)
        lacking = holders.list_lacking_revocations(sender, None, now_us)
        if not lacking:
            self._note_lag(sender, header.slot, request_us)
        is_answer = CallMarker in map(type, items)
        for version in holders.list_revocations(now_us):
            is_sent = get_short_fingerprint(version) in sent
            if is_sent and is_answer:
                self._answer_budget.spend_airtime(len(body) + count_overhead_bytes(True), now_us)
            # In a dense mesh, some turn is always heard, and may never reach this node's receiver.
            may_serve = is_answer or not self._is_dense
            if is_sent and may_serve and version in self._announcements:
                self._restart_delay(now_us)
        self._queue_passes(sender, lacking, 1, now_us)

    def _merge_content(self, content: Cell | Fragment, now_us: int) -> int:
        """Return the fingerprint of its record."""
        is_whole = isinstance(content, Cell)
        record = content if isinstance(content, Cell) else self._fragmenter.merge_fragment(content)
        is_revocation = isinstance(record, Cell) and record.kind == REVOCATION
        if record and is_revocation and self._state.merge_record(record, DISTANT_PAST_US, now_us):
            self._refund_turns(BURST_TURN_COUNT)  # Its neighbours lack the new key.
            self._answer_count = 0
            self.queries.end_requests()
        is_held = isinstance(record, Cell) and self._state.roster.has_revocation(record)
        if not (is_whole or record is None or is_held):
            # A forged record with the same fingerprint would hide the authentic one.
            self._fragmenter = Fragmenter(self._context.network)
        return get_short_fingerprint(content) if isinstance(content, Cell) else content.fingerprint

    def _note_unknown_key(self, sender: int, is_unknown: bool) -> None:
        if is_unknown:
            self._unknown_key_senders.add(sender)
        else:
            self._unknown_key_senders.discard(sender)

    def _note_lag(self, sender: int, slot: int, request_us: int) -> None:
        """A member whose clock is behind may hold the key already, and lack only the time."""
        is_behind = slot + 2 < self._holders.find_slot(request_us)
        if is_behind and not self._state.directory.is_revoked(sender):
            self._framer.note_lagging_sender(sender)

    def _queue_passes(self, sender: int, lacking: list[Cell], pass_count: int, now_us: int) -> None:
        """Take a sign that `sender` has all revocations in force but `lacking`."""
        for version, announcement in self._announcements.items():
            if version not in lacking:
                announcement.refused_us.pop(sender, None)
        if not (lacking and self._state.clock.is_set):
            return
        for version in lacking:
            announcement = self._announcements.setdefault(version, _Announcement())
            announcement.pass_count = max(announcement.pass_count, pass_count)
            announcement.refused_us[sender] = now_us
        self._refund_turns(REFUND_TURN_COUNT * self._framer.take_joined_count())
        self._note_refused_member(sender, now_us)
        if now_us > self._refused_us + self._grid.catch_up_us:
            self._answer_count = 0
        self._refused_us, self._is_turn_due = now_us, True
        if self.answer_us == NEVER_US or self._is_budget_awaited:
            self._restart_delay(now_us)

    def _note_refused_member(self, sender: int, now_us: int) -> None:
        """A weak link needs many announcements, but a member that never hears one gets few."""
        if self._state.directory.is_revoked(sender):
            return
        key = self._holders.list_accepted_keys(now_us)[0]
        if self._refused_members.get(sender, (b"", 0))[0] != key:
            self._refused_members[sender] = (key, now_us)
        if now_us < self._refused_members[sender][1] + GONE_TIMEOUT_US:
            lap_count = (now_us - self._member_refund_us) / self._grid.turn_interval_us
            self._refund_turns((MEMBER_RATE_FACTOR - 1) * min(lap_count / LAPS_PER_TURN, 1))
            self._member_refund_us = now_us

    def _refund_turns(self, turn_count: float) -> None:
        for budget in (self._own_budget, self._answer_budget, self.queries.budget):
            budget.refund_turns(turn_count)

    def _restart_delay(self, now_us: int) -> None:
        if self._reply is not None or not (self._announcements or self.queries.has_requests):
            return
        contender_count = self._framer.count_senders()
        if (
            contender_count > MAX_PEER_COUNT
            and (responder := self._choose_responder(now_us)) is not None
        ):
            halving_count = max(0, int(self._margins_db[responder] // RANK_HALVING_DB))
            contender_count = max(MAX_PEER_COUNT, contender_count >> halving_count)
        if self._context.is_repeater:
            contender_count = min(contender_count, REPEATER_CONTENDER_COUNT + self.relay_count)
        delay_us = draw_delay_us(self._context, self._grid, contender_count, self._answer_count)
        self._plan_answer(now_us + delay_us)

    def _plan_answer(self, earliest_us: int) -> None:
        available_us = max(
            self._own_budget.get_available_us(REPLY_RESERVE_TURNS),
            self._answer_budget.get_available_us(),
        )
        self._is_budget_awaited = available_us > earliest_us  # A refund may end that wait.
        offsets_us = self._state.clock.offset_us, self._holders.other_offset_us
        earliest_us = max(earliest_us, available_us)
        self.answer_us = draw_start_us(self._context, self._grid, earliest_us, *offsets_us)


def _count_frame_bytes(body: FrameBody) -> int:
    return len(body.writer.to_bytes()) + count_overhead_bytes(True)
