"""What a relay sends in its turn, which is gathering, distribution, acknowledgement and repair."""

from collections import deque

from alternatives.sessions.access.contention import WindowGrants
from alternatives.sessions.access.slots import SlotGrid, SlotKind
from alternatives.sessions.cells.replica import GONE_TIMEOUT_US
from alternatives.sessions.cells.rows import ROW_KINDS, Form
from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import DISTANT_PAST_US, NEVER_US, NodeContext
from alternatives.sessions.entries import (
    CellWrite,
    Entry,
    Key,
    Message,
    Receipt,
    Session,
    SessionEnd,
    Site,
    WalkIn,
)
from alternatives.sessions.gossip.acknowledgements import PendingAcknowledgements
from alternatives.sessions.gossip.fragments import Fragmenter
from alternatives.sessions.gossip.liveness import Liveness
from alternatives.sessions.gossip.notice_repeats import REPEAT_DEMAND, NoticeRepeats
from alternatives.sessions.gossip.parity_requests import ParityRequests
from alternatives.sessions.gossip.queue import (
    EXPOSURE_LIMITS,
    URGENT_ROUNDS,
    GossipQueue,
    QueuedItem,
)
from alternatives.sessions.gossip.redelivery import Redelivery
from alternatives.sessions.gossip.repair import Repair
from alternatives.sessions.gossip.row_selection import (
    MIN_ROW_SIZE_BITS,
    RowSelector,
    count_row_bits,
)
from alternatives.sessions.gossip.row_sketch import SketchResult, add_sketch
from alternatives.sessions.gossip.session_parity import SessionCoder
from alternatives.sessions.mail.recipients import list_recipients
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.store import HeldEntry
from alternatives.sessions.wire.envelope import Frame
from alternatives.sessions.wire.frame_codec import FrameBody, encode_entry
from alternatives.sessions.wire.frames import (
    Fragment,
    FrameOrigin,
    Reservation,
    Rows,
    SessionParity,
    Update,
)
from cellmesh.protocol.effects import Purpose

BEACON_SIZE_BYTES = 45  # The longest header, the tag, a route, the turn usage and a liveness set.
MIN_ENTRY_SIZE_BITS = 48  # A session id, an address and an age.
READER_TIMEOUT_CYCLES = 8  # A reader whose reports arrive half the time is then rarely forgotten.
REQUEST_SIZE_BITS = 60  # One digest with its scope.
TYPICAL_ROW_COUNT = 40  # In a turn of a large mesh.
# These are tuned, not derived: journal/exposure.md and journal/cold-start.md have the measurements.
TRANSIT_EXPOSURE_LIMIT = 2  # For a message of which this relay hears no recipient.
RESTART_EXPOSURE_LIMIT = 2.5  # For a session, where few others are missing.
REDELIVERY_RELAY_COUNT = 6  # Of the relays in range, so many take part in one attempt.
DIGEST_COUNT = 1  # In a frame that has no spare room.
SPARE_DIGEST_COUNT = 4
BACKLOG_FIRST_SHARE = 0.7  # Of the turns, those in which requested entries precede new requests.
LONG_BACKLOG_COUNT = 8  # Due messages. Beyond it, the share of the other turns falls in proportion.
SKETCH_SHARE = 0.7  # Of the idle turns. The others repeat rows.
ROW_SHARE_EXPONENT = 0.25  # Unsent rows reserve four fifths of the free bits on average.
PATH_ROW_SHARE = 2 / 3  # Of the free bits, between the message turns of a radio on a single path.
HEARTBEAT_SHARE = 0.04  # Of a turn that carries session parity.
OVERDUE_SHARE = 0.15  # Of any turn: the most that overdue evidence takes ahead of messages.
MAX_PARITY_SHARE = 0.95  # Of the turns.
PARITY_TURN_SHARE = 0.3  # Of those: the turns that leave the exposed entries to parallel relays.
# A density is the share of sessions, or of rows, in which other relays differ from this one.
CRITICAL_DENSITY = 1 / TYPICAL_ROW_COUNT  # Above it, the session check of most turns fails.
INITIAL_SESSION_DENSITY = 0.3  # Of a new relay that has heard only parity, as in a cold start.
INITIAL_ROW_DENSITY = 0.1
REQUEST_DENSITY = 0.002  # Added for a requested session: about one owner of a large mesh.
DENSITY_SAMPLE_COUNT = 200  # Records in an estimate: five differences at the critical density.
MAX_DENSITY_SMOOTHING = 0.2


def _is_requested_session(item: QueuedItem) -> bool:
    return item.demand > 0 and isinstance(item.content, Session)


def _is_due_message(item: QueuedItem) -> bool:
    """Return whether `item` is an unsent or requested message, or a write that may pass those."""
    # A walk-in's direct messages cannot be read without its identity.
    # Relays that lack a receipt keep spreading its message, which is several times as long.
    is_message = isinstance(item.content, Message | Fragment | WalkIn | Receipt)
    return item.is_promoted or (is_message and (item.demand > 0 or not item.is_sent))


class Relay:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        clock: MeshClock,
        state: ReplicatedState,
        repair: Repair,
        fragmenter: Fragmenter,
        session_coder: SessionCoder,
        parity_requests: ParityRequests,
        liveness: Liveness,
        now_us: int,
    ) -> None:
        self._start_us = now_us
        self._context = context
        self._grid = grid
        self._clock = clock
        self._state = state
        self._unmet_repeaters = set(grid.repeaters if context.is_repeater else ())
        self._repair = repair
        self._liveness = liveness
        self._readers_us: dict[int, int] = {}  # When this relay last heard each node directly.
        self._session_coder = session_coder
        self._parity_requests = parity_requests
        self._fragmenter = fragmenter
        self._max_entry_size_bytes = grid.sizes_bytes[SlotKind.TURN] - BEACON_SIZE_BYTES
        self.queue = GossipQueue(grid.round_us)
        self.acknowledgements = PendingAcknowledgements(state.store)
        self._sent_turns: deque[tuple[int, list[Key]]] = deque(maxlen=grid.colour_count)
        self._lost_keys: set[Key] = set()  # Of the items in the turns that a peer has just missed.
        self._lost_turn = -1  # Several usages report the same turn.
        # By item of this node's unacknowledged entries: when it was sent, or NEVER_US.
        self._pending_items_us: dict[Key, int] = {}
        self._redelivery = Redelivery(state.store, 2 * repair.settle_us)
        self._unsent_message_count = 0  # Of the messages and fragments that the last turn left.
        self.has_dependent_radio = False
        self._notice_repeats = NoticeRepeats(state.store)
        self.grants = WindowGrants(grid)
        self.rows = RowSelector(context, grid, state)
        self._session_density = INITIAL_SESSION_DENSITY * parity_requests.parity_share**2
        self._row_density = INITIAL_ROW_DENSITY
        repair.start_relaying()

    def are_sessions_missing(self) -> bool:
        return self._session_density > CRITICAL_DENSITY

    def has_backlog(self) -> bool:
        """A repeater's radios also wait for the messages that all its peers already hold."""
        return self.queue.has_backlog() or (
            self._context.is_repeater and self._unsent_message_count > 0
        )

    def set_peers(
        self, peers: set[int], relay_count: int, now_us: int, radio_count: int = 0
    ) -> None:
        """On a single path, a repeater that is a peer for the first time may lack every site."""
        self.queue.set_peers(peers, relay_count, radio_count)
        self._liveness.relay_count = relay_count
        self.rows.is_single_path = self._repair.is_single_path = not self.queue.has_parallel_paths()
        if self.rows.is_single_path and peers & self._unmet_repeaters:
            for address in self._grid.repeaters:
                if held := self._state.store.entries.get(("site", address)):
                    self.spread_entry(held, now_us)
        self._unmet_repeaters -= peers

    def note_sender(self, sender: int, demand: float, now_us: int) -> None:
        self._readers_us[sender] = now_us
        if (held := self._redelivery.choose_message(sender, now_us)) and (
            not self.queue.has_parallel_paths()
            or self._context.rng.random() * self._liveness.relay_count < REDELIVERY_RELAY_COUNT
        ):
            self.offer_entry(held, demand, now_us)

    def note_received_entry(
        self, entry: Entry, origin: FrameOrigin, demand: float, is_new: bool, now_us: int
    ) -> None:
        """Acknowledge `entry` if its sender repeats it until then."""
        is_awaited = origin.sender == entry.owner or not origin.is_turn
        if isinstance(entry, Session):  # A row acknowledges it, unless the owner sends none.
            is_awaited &= not is_new
            held = self._state.store.entries.get(entry.key)
            if held is not None and held.entry != entry:  # Its sender gains nothing from parity.
                self.queue.request_item(held.entry, held.created_us, demand, now_us)
        elif isinstance(entry, Receipt) and not is_new:  # Its author is the message's recipient.
            message = self._state.store.get_message(entry.id)
            is_awaited |= message is None or message.recipient == origin.sender
        if is_awaited:
            self.acknowledgements.demands[entry.key] = demand

    def note_heard_turn(self, frame: Frame, exposure: float) -> None:
        if self.queue.has_parallel_paths():
            self._liveness.risks.note_turn(frame.items, exposure, frame.origin.time_us)

    def note_sent_turn(self, body: FrameBody, slot: int, now_us: int) -> None:
        row_items = [item for item in body.items if isinstance(item, Rows)]
        self._liveness.risks.note_turn(row_items, 1, body.origin.time_us)
        keys = [item.content.key for item in body.items if isinstance(item, Update)]
        self._sent_turns.append((self._grid.count_slots(SlotKind.TURN, slot), keys))
        self._lost_keys.difference_update(keys)
        self._pending_items_us |= dict.fromkeys(self._pending_items_us.keys() & keys, now_us)

    def note_received_turns(self, colour_mask: int, sender: int, slot: int) -> None:
        """A peer that received a turn holds its items. This only ends retries: it is no proof."""
        colour_count = self._grid.colour_count
        first_turn = self._grid.count_slots(SlotKind.TURN, slot) - colour_count
        for turn, keys in self._sent_turns:
            if turn >= first_turn and colour_mask >> turn % colour_count & 1:
                for key in keys:
                    self.queue.add_exposure(key, 0, sender)
            elif turn >= first_turn and turn > self._lost_turn:
                self._lost_turn = turn
                self._lost_keys.update(keys)

    def note_holder(self, entry: Entry, holder: int) -> None:
        for content in self._split_entry(entry):
            self.queue.add_exposure(content.key, 0, holder)

    def cancel_demand(self, entry: Entry) -> None:
        for content in self._split_entry(entry):
            self.queue.cancel_demand(content.key)

    def spread_entry(self, held: HeldEntry, now_us: int) -> None:
        self._notice_repeats.note_entry(held)
        is_solved = isinstance(held.entry, Session) and held.created_us == DISTANT_PAST_US
        is_restart = self._is_restart(held.entry)
        if is_solved and self.queue.has_parallel_paths() and not is_restart:
            return  # It was solved for, and the readers that lack it can do the same.
        if isinstance(held.entry, Receipt) and (
            message := self._state.store.get_message(held.entry.id)
        ):
            for content in self._split_entry(message):
                self.queue.remove_item(content.key)
            if self.queue.has_parallel_paths():  # It must reach every relay that the message did.
                self.queue.add_item(held.entry, TRANSIT_EXPOSURE_LIMIT, held.created_us, now_us)
                self.queue.request_item(held.entry, held.created_us, TRANSIT_EXPOSURE_LIMIT, now_us)
                return
        limit = RESTART_EXPOSURE_LIMIT if is_restart else EXPOSURE_LIMITS[type(held.entry)]
        if (
            isinstance(held.entry, Message)
            and self.queue.has_parallel_paths()
            and not self._hears_recipient(held.entry.recipient, now_us)
        ):
            limit = TRANSIT_EXPOSURE_LIMIT
        # This relay was running when the message was sent, so its readers probably lack it too.
        is_delayed = (
            isinstance(held.entry, Message)
            and self.queue.has_parallel_paths()
            and self._start_us < held.created_us <= now_us - URGENT_ROUNDS * self._grid.round_us
        )
        # A row cell is an entry only on its way back to its owner. Having no age, it would
        # be sent once, and without a peer no retry would follow.
        is_returned = isinstance(held.entry, CellWrite) and held.entry.kind in ROW_KINDS
        for content in self._split_entry(held.entry):
            self.queue.add_item(content, limit, held.created_us, now_us)
            if is_delayed or (is_returned and not self.queue.peers):
                self.queue.request_item(content, held.created_us, TRANSIT_EXPOSURE_LIMIT, now_us)

    def offer_entry(self, held: HeldEntry, demand: float, now_us: int) -> None:
        # The other relays' turns lower the density again, and say nothing of a dependent radio.
        if isinstance(held.entry, Session) and not (
            self.has_dependent_radio or self._is_replacement(held.entry)
        ):
            self._session_density += REQUEST_DENSITY
            if self._state.is_session_fresh(held.entry.owner) and self.are_sessions_missing():
                return  # Parity serves all readers that lack sessions at once.
        for content in self._split_entry(held.entry):
            self.queue.request_item(content, held.created_us, demand, now_us)

    def repeat_entries(self, entries: list[HeldEntry], now_us: int) -> None:
        """Keep this node's unacknowledged `entries` queued. An attempt sends each part once."""
        sent_us, self._pending_items_us = self._pending_items_us, {}
        for held in entries:
            if isinstance(held.entry, Session):
                self.offer_entry(held, 1, now_us)
                continue
            contents = self._split_entry(held.entry)
            times_us = {each.key: sent_us.get(each.key, NEVER_US) for each in contents}
            if max(times_us.values()) < now_us - self._grid.turn_interval_us:
                times_us = dict.fromkeys(times_us, NEVER_US)
                self._lost_keys.update(times_us)
            self._pending_items_us |= times_us
            for content in contents:
                if times_us[content.key] == NEVER_US:
                    self.queue.request_item(content, held.created_us, 1, now_us)

    def repeat_site(self, now_us: int) -> bool:
        """Queue this repeater's site if it is unacknowledged; return whether it is."""
        key = ("site", self._context.address)
        is_pending = key in self._state.unacknowledged_entries
        if is_pending and self.queue.has_parallel_paths():
            self.offer_entry(self._state.store.entries[key], 1, now_us)
        return is_pending

    def fill_turn(self, body: FrameBody, slot: int, has_spare_airtime: bool, now_us: int) -> None:
        """Liveness and new entries go first. The backlog then leaves rows a sixth of the rest."""
        repair, rng = self._repair, self._context.rng
        if (address := self.grants.grant_window(slot, now_us)) is not None:
            body.add_item(Reservation(address))
        for held in self._notice_repeats.take_due_notices(now_us):
            self.offer_entry(held, REPEAT_DEMAND, now_us)
        recent_items: list[tuple[float, QueuedItem]] = []
        backlog: list[tuple[float, QueuedItem]] = []
        for deficit, item in self._list_due_items(now_us):
            key = item.content.key
            is_pending = type(self._state.unacknowledged_entries.get(key)) is Message or (
                isinstance(item.content, Fragment) and self._pending_items_us.get(key) == NEVER_US
            )
            is_pending |= deficit > 0 and self._is_restart(item.content)
            # Until this relay's session is acknowledged, each of its turns is a beacon.
            is_pending |= self._is_restart(item.content) and key == (
                "session",
                self._context.address,
            )
            # Repeaters that hold different sites derive different colours, so their turns collide.
            is_pending |= isinstance(item.content, Site) and (item.demand > 0 or not item.is_sent)
            (recent_items if item.is_urgent or is_pending else backlog).append((deficit, item))
        has_mail_replies = self.queue.has_parallel_paths() and repair.has_mail_replies()
        if has_mail_replies or any(
            item.demand > 0 and type(item.content) in (Message, Fragment) for _, item in backlog
        ):
            # A message that a reader is known to lack outranks the repeats of newer ones.
            backlog += [pair for pair in recent_items if self._is_redundant(*pair)]
            recent_items = [pair for pair in recent_items if not self._is_redundant(*pair)]
        backlog.sort(key=lambda pair: pair[1].get_backlog_rank())
        # Rows and digests are of no use to the readers whose sessions differ from this relay's.
        parity_share = min(MAX_PARITY_SHARE, (self._session_density / CRITICAL_DENSITY) ** 2)
        is_parity_turn = (
            self.queue.has_parallel_paths() and rng.random() < PARITY_TURN_SHARE * parity_share
        )
        self._parity_requests.add_request(body, 0, now_us)
        if is_parity_turn:
            recent_items = [pair for pair in recent_items if not pair[1].is_overheard]
            backlog = [pair for pair in backlog if not pair[1].is_overheard]
        else:
            sizes_bits = self._list_message_sizes(body, recent_items + backlog)
            longest_bits = max(sizes_bits, default=0) + REQUEST_SIZE_BITS
            self._liveness.add_set(body, now_us, sum(sizes_bits), longest_bits)
        if self.queue.has_parallel_paths():
            self.rows.set_evidence_gains(self._liveness.compute_gains(now_us))
        overdue_bits = min(
            self.rows.count_overdue_owners() * MIN_ROW_SIZE_BITS,
            int(body.free_bits * OVERDUE_SHARE),
        )
        acknowledgement_bits = self.acknowledgements.count_bits(body)
        self._add_updates(body, recent_items, overdue_bits + acknowledgement_bits)
        self.acknowledgements.flush_items(body)
        if self.has_dependent_radio:  # It can use no row before it has the sessions that it lacks.
            sessions = [pair for pair in backlog if _is_requested_session(pair[1])]
            backlog = [pair for pair in backlog if not _is_requested_session(pair[1])]
            self._add_updates(body, sessions, overdue_bits)
        message_count = sum(_is_due_message(item) for _, item in backlog)
        is_single_path_radio = not (self._context.is_repeater or self.queue.has_parallel_paths())
        if is_message_turn := not has_spare_airtime and rng.random() < BACKLOG_FIRST_SHARE:
            # Such a relay borrows few turns, so digests and rows would halve its rate of mail.
            messages = [pair for pair in backlog if _is_due_message(pair[1])]
            backlog = [pair for pair in backlog if not _is_due_message(pair[1])]
            self._sort_messages(messages)
            if is_single_path_radio and (write := self._find_due_write(backlog)):
                messages.insert(0, write)  # Or the cells would wait for the end of the backlog.
                backlog = [pair for pair in backlog if pair is not write]
            self._add_updates(body, messages, overdue_bits)
        if repair.has_message_requests():
            repair.add_requests(body, body.free_bits - REQUEST_SIZE_BITS)
        if self.queue.has_parallel_paths():
            # A reader that missed every send of the last message learns of it only from a digest.
            repair.add_digests(body, 1, now_us, lambda topic: self._hears_recipient(topic, now_us))
        self.rows.bound_share = (1 - min(1, self._session_density)) ** TYPICAL_ROW_COUNT
        if self._readers_us and (is_parity_turn or rng.random() < parity_share):
            self._add_updates(body, [pair for pair in backlog if pair[0]], 0)
            rows, due_count = self.rows.list_rows(
                Form.HEARTBEAT,
                max(int(body.free_bits * HEARTBEAT_SHARE), overdue_bits) // MIN_ROW_SIZE_BITS,
                now_us,
            )
            self.rows.add_rows(body, rows[:due_count], slot, now_us)
            self._add_parity(body)
            backlog = [pair for pair in backlog if not pair[0]]
        rows, due_count = self.rows.list_rows(
            Form.FULL, body.free_bits // MIN_ROW_SIZE_BITS, now_us
        )
        due_bits = count_row_bits(body, rows[:due_count])
        is_idle = 2 * due_bits < body.free_bits and not backlog
        has_sketch = is_idle and has_spare_airtime and rng.random() < SKETCH_SHARE
        if not (is_idle or backlog or self.rows.has_returning_reader(now_us)):
            # In the same airtime, a sketch repairs several times as many copies as repeats do.
            unsent_rows = self.rows.list_unsent_rows(rows)
            has_room = 2 * count_row_bits(body, unsent_rows) < body.free_bits
            if has_sketch := has_room and rng.random() < SKETCH_SHARE:
                rows, due_count = unsent_rows, len(unsent_rows)
        # Digests are short, and a relay that has spent its airtime is the likeliest to differ.
        has_digest_room = is_idle and not has_sketch and (has_spare_airtime or self.queue.peers)
        # The bits that the messages leave hold a row or a digest, but seldom both.
        are_rows_first = is_message_turn and is_single_path_radio and self.rows.unsent_count > 0
        are_rows_first &= body.free_bits < 2 * due_bits
        if not are_rows_first:
            digest_count = SPARE_DIGEST_COUNT if has_digest_room else DIGEST_COUNT
            repair.add_digests(body, digest_count, now_us)
        unsent_bits = 0  # On a single path, no other relay carries an entry that does not fit here.
        if self.queue.has_parallel_paths() and not self.has_dependent_radio:
            unsent_bits = count_row_bits(body, rows[: self.rows.unsent_count])
        # The share varies, so that the largest entries fit at times.
        message_reserve_bits = min(due_bits, rng.randint(0, body.free_bits // 3))
        if is_single_path_radio and not (has_spare_airtime or is_message_turn):
            # The message turns reserve few bits for rows, and each hop would add to their delay.
            message_reserve_bits = min(due_bits, int(body.free_bits * PATH_ROW_SHARE))
        elif are_rows_first:
            row_bits = count_row_bits(body, rows[: self.rows.unsent_count])
            message_reserve_bits = min(row_bits, body.free_bits)
        reserved_bits = max(
            message_reserve_bits,
            min(unsent_bits, round(body.free_bits * rng.random() ** ROW_SHARE_EXPONENT)),
        )
        # However old, a message goes before the unsent rows, of which a busy mesh has no end.
        messages = [pair for pair in backlog if _is_due_message(pair[1])]
        backlog = [pair for pair in backlog if not _is_due_message(pair[1])]
        if reserved_bits > message_reserve_bits:
            self._sort_messages(messages)
            self._add_updates(body, messages, message_reserve_bits)
            if has_mail_replies:
                repair.add_replies(body, message_reserve_bits)
        else:
            backlog = sorted(messages + backlog, key=lambda pair: pair[1].get_backlog_rank())
            self._sort_messages(backlog)
        self._parity_requests.add_answer(body, overdue_bits, now_us)
        # Known differences mostly go first: finding more of them does not shorten a backlog.
        request_share = (1 - BACKLOG_FIRST_SHARE) / max(1, message_count / LONG_BACKLOG_COUNT)
        if is_backlog_first := rng.random() < 1 - request_share:
            self._add_updates(body, backlog, reserved_bits)
        repair.add_requests(body, (body.free_bits + reserved_bits) // 2)
        repair.add_replies(body, reserved_bits)
        if not is_backlog_first:
            self._add_updates(body, backlog, reserved_bits)
        self._unsent_message_count = sum(
            not item.is_sent and type(item.content) in (Message, Fragment)
            for _, item in recent_items + messages
        )
        has_repeats = has_spare_airtime and not has_sketch
        self.rows.add_rows(body, rows if has_repeats else rows[:due_count], slot, now_us)
        if has_sketch:
            add_sketch(body, self._state, self._row_density, rng)
            repair.add_digests(body, SPARE_DIGEST_COUNT, now_us)

    def fill_window(self, body: FrameBody, now_us: int) -> bool:
        """Return whether to send `body`. A window is contended, so that counts as no exposure."""
        items = self.queue.list_window_items()
        for item in items:
            item.has_had_window = True
            body.add_item(self._create_update(item))
        # A frame would not shorten a backlog, and would keep this relay from receiving radios.
        return 0 < len(items) == len(body.items) and not self.grants.is_contended(now_us)

    def note_sketch(self, result: SketchResult, now_us: int) -> None:
        difference_count, row_count, recovered_cells = result
        self.rows.note_differences(recovered_cells, now_us)
        self._row_density = self._smooth_density(self._row_density, difference_count, row_count)

    def note_session_differences(self, difference_count: int, session_count: int) -> None:
        density = self._session_density
        self._session_density = self._smooth_density(density, difference_count, session_count)

    def _add_parity(self, body: FrameBody) -> None:
        """Sums that displace the rows lower the density: few other relays may be there to do so."""
        self._session_coder.add_parity(body, self._context.rng)
        for item in body.items:
            if isinstance(item, SessionParity):
                share = len(item.sums) / max(self._grid.owner_count, len(item.addresses))
                self._session_density *= 1 - min(share, MAX_DENSITY_SMOOTHING)

    def _list_due_items(self, now_us: int) -> list[tuple[float, QueuedItem]]:
        """What a peer has missed goes first, because it blocks the messages that follow it."""
        pairs = self.queue.list_due_items(now_us)
        self._lost_keys &= {
            item.content.key
            for _, item in pairs
            if item.demand > 0 or (item.retry_count > 0 and self.queue.peers - item.holders)
        }
        return sorted(
            pairs,
            key=lambda pair: (
                pair[1].content.key not in self._lost_keys,
                self._is_repeat(pair[1]),
                not self.queue.is_sole_copy(pair[1]),
                pair[1].is_awaiting_echo,
            ),
        )

    def _find_due_write(
        self, pairs: list[tuple[float, QueuedItem]]
    ) -> tuple[float, QueuedItem] | None:
        """Return the first cell write that is requested, or unsent although a peer may lack it."""
        for pair in pairs:
            item = pair[1]
            is_lacked = item.demand > 0 or (not item.is_sent and self.queue.peers - item.holders)
            if is_lacked and isinstance(item.content, CellWrite):
                return pair
        return None

    def _sort_messages(self, pairs: list[tuple[float, QueuedItem]]) -> None:
        """Put each session's due messages in order, since a reader waits for the lowest number.

        An unsent sole copy yields its index to no message that most readers have already.
        """
        streams: dict[Key, list[tuple[int, int]]] = {}  # (number, index in `pairs`)
        for index, (_, item) in enumerate(pairs):
            message_id = self._fragmenter.get_message_id(item.content)
            if message_id is not None and not (self._is_repeat(item) or item.is_awaiting_echo):
                stream_key = (*message_id[:2], self.queue.is_sole_copy(item))
                streams.setdefault(stream_key, []).append((message_id.number, index))
        for stream in streams.values():
            sorted_pairs = [pairs[index] for _, index in sorted(stream)]
            for (_, index), pair in zip(stream, sorted_pairs, strict=True):
                pairs[index] = pair

    def _is_restart(self, content: Entry | Fragment) -> bool:
        """A few missing sessions make most turns useless, and readers solve for only one.

        On a single path, every entry is repeated until the next relay has it anyway.
        """
        return (
            isinstance(content, Session)
            and self.queue.has_parallel_paths()
            and (self._is_replacement(content) or not self.are_sessions_missing())
        )

    def _is_replacement(self, session: Session) -> bool:
        """Return whether readers have confirmed an earlier session, which parity cannot replace.

        Soon after this relay's own boot, all nodes may have restarted.
        """
        held = self._state.store.entries[session.key]
        record = self._state.replica.records[session.owner]
        has_fresh_predecessor = record is not None and record.required_evidence_us > 0
        return session.epoch > 1 and (held.received_us > GONE_TIMEOUT_US or has_fresh_predecessor)

    def _is_repeat(self, item: QueuedItem) -> bool:
        """Return whether this relay has sent `item`, and no node is known to have missed it."""
        return item.is_sent and item.demand <= 0 and item.content.key not in self._lost_keys

    def _is_redundant(self, deficit: float, item: QueuedItem) -> bool:
        """Return whether `item` is a repeat, or other relays have given it most of its exposure."""
        if item.is_awaiting_echo and item.content.key not in self._lost_keys:
            return True
        is_spread = self.queue.has_parallel_paths() and item.is_overheard and deficit < 1
        return self._is_repeat(item) or (
            is_spread and item.demand <= 0 and isinstance(item.content, Message)
        )

    def _smooth_density(self, density: float, difference_count: int, record_count: int) -> float:
        sample_count = min(self._grid.owner_count, DENSITY_SAMPLE_COUNT)
        weight = min(record_count / sample_count, MAX_DENSITY_SMOOTHING)
        return density + weight * (min(difference_count / record_count, 1) - density)

    def _hears_recipient(self, recipient: int, now_us: int) -> bool:
        interval_us = self._grid.get_report_interval_us(self._state.directory.count_members())
        since_us = now_us - READER_TIMEOUT_CYCLES * interval_us
        recipients = list_recipients(self._context.network, recipient)
        return any(self._readers_us.get(address, 0) > since_us for address in recipients)

    def _list_message_sizes(
        self, body: FrameBody, items: list[tuple[float, QueuedItem]]
    ) -> list[int]:
        """Return the bits of each message among `items`, or of enough of them to fill `body`."""
        sizes_bits: list[int] = []
        for _, item in items:
            if isinstance(item.content, Message | Fragment) and sum(sizes_bits) < body.free_bits:
                update = Update(item.content, item.created_us + self._clock.offset_us)
                sizes_bits.append(body.count_bits(update))
        return sizes_bits

    def _add_updates(
        self, body: FrameBody, items: list[tuple[float, QueuedItem]], reserved_bits: int
    ) -> None:
        for deficit, item in items:
            if body.free_bits - reserved_bits < MIN_ENTRY_SIZE_BITS:
                break
            update = self._create_update(item)
            if isinstance(item.content, SessionEnd):
                self._add_last_writes(body, item.content, reserved_bits + body.count_bits(update))
            self._add_update(body, update, None if deficit else Purpose.REPAIR, reserved_bits)

    def _create_update(self, item: QueuedItem) -> Update:
        message_id = self._fragmenter.get_message_id(item.content)
        has_lost_disk = message_id is not None and self._state.needs_lost_disk_flag(message_id)
        return Update(item.content, item.created_us + self._clock.offset_us, has_lost_disk)

    def _add_last_writes(self, body: FrameBody, end: SessionEnd, reserved_bits: int) -> None:
        """A reader shows no write that arrives after its gone report, so these precede `end`."""
        for held in self._state.list_last_writes(end):
            update = Update(held.entry, held.created_us + self._clock.offset_us)
            self._add_update(body, update, None, reserved_bits)

    def _add_update(
        self, body: FrameBody, update: Update, purpose: Purpose | None, reserved_bits: int
    ) -> None:
        is_duplicate = isinstance(update.content, CellWrite) and update in body.items
        if not is_duplicate and body.add_item(update, purpose, reserved_bits):
            self.queue.add_exposure(update.content.key, 1, None)

    def _split_entry(self, entry: Entry) -> list[Entry] | list[Fragment]:
        if len(encode_entry(self._context.network, entry)) <= self._max_entry_size_bytes:
            return [entry]
        return self._fragmenter.split_entry(entry)
