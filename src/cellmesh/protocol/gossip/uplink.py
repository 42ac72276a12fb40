"""What a node sends outside turns: its reports, its own entries and its requests.

Beside its report slot and its entries, a radio sends only as many frames as it has tokens. It gets
one in each cycle and one for each answered request, so a failing channel carries no more traffic.
"""

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.slots import REPORT_COUNT, SlotGrid, SlotKind
from cellmesh.protocol.cells.rows import Form, Row
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, NodeContext
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.entries import Entry, Key, Message, Receipt, Session, Site
from cellmesh.protocol.gossip.fragments import Fragmenter
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.gossip.reporter import Reporter
from cellmesh.protocol.state import ReplicatedState
from cellmesh.protocol.store import Scope
from cellmesh.protocol.wire.envelope import Envelope, HeaderForm
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Fragment, Rows, TurnUsage, Update

MAX_TOKEN_COUNT = 3
MAX_EXTRA_SHARE = 0.15
MAX_MAIL_SHARE = 0.35
EXTRA_SHARE_SMOOTHING = 0.08
OVERDUE_CYCLES = 0.8
UNHEARD_CYCLES = 3
WINDOW_ROW_ROUNDS = 40
OFFER_WINDOW_LOAD = 8
BACKLOG_ENTRY_COUNT = 8  # Four windows, which is as long as it takes to get a turn.
SPREAD_ROUNDS = 2  # An extra frame uses a random report slot of this many rounds.
RETRY_LAPS = 1.2  # Every relay that captured a report has had its turn by then.
PERSISTENT_ATTEMPT_COUNT = 4  # Windows without an echo before the sender backs off,
IDLE_WINDOW_CREDIT = 0.5
WINDOW_BACKOFF = 0.7  # by this factor of its probability for each further one,
MAX_WINDOW_LOAD = 3  # until all owners together would send this many frames for each lane.


class Uplink:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        clock: MeshClock,
        state: ReplicatedState,
        envelope: Envelope,
        backbone: Backbone,
        repair: Repair,
        fragmenter: Fragmenter,
    ) -> None:
        self._context = context
        self._grid = grid
        self._clock = clock
        self._state = state
        self._envelope = envelope
        self._backbone = backbone
        self._repair = repair
        self._fragmenter = fragmenter
        self.reporter = Reporter(context, grid, state)
        self.offered_entries: dict[Key, Entry] = {}  # Held here, and missing at the parent.
        self._next_fragments: dict[Entry, int] = {}  # A long entry's parts are sent in rotation.
        self._offered_us = 0  # When an offer was last made or echoed.
        self._token_us = 0  # When the token bucket was empty.
        self._extra_share = 0.0  # Of the frames heard in report slots, those not in their own.
        self._window_attempt_count = 0.0
        self.is_deferring = False  # It skipped a window, and the caller has yet to sense it.
        self._overheard_messages: dict[Key, tuple[Message, int]] = {}  # Not yet heard in a turn.
        self._report_count = 0
        self._echoed_us = DISTANT_PAST_US
        self._usage: TurnUsage | None = None
        self._is_unheard = self._is_overdue = False
        self._window_row_us = DISTANT_PAST_US  # When a neighbour last used a window for its row.
        self._contended_slot = -1  # The window after the last one in which a frame was heard.
        self._retry_us = NEVER_US
        self._needs_window = False  # For a row or a route that does not fit into a report slot.

    def find_window(self, first_slot: int, now_us: int) -> int | None:
        if self._has_own_entries(now_us) or (
            (self.offered_entries or self._needs_window) and self._has_token(now_us)
        ):
            return self._grid.find_slot(SlotKind.WINDOW, first_slot)
        return None

    def draw_extra_slot(self, first_slot: int, now_us: int) -> int | None:
        has_requests = self._repair.has_requests()
        if self._repair.has_progress:
            self._repair.has_progress = False
            self.add_token()
        if (
            self._has_token(now_us)
            and self._has_room()
            and (
                has_requests
                or self._envelope.has_lagging_neighbour
                or (now_us >= self._retry_us and self._is_unanswered())
                or self._backbone.needs_advertisement(now_us)
            )
        ):
            skip_count = self._context.rng.randrange(SPREAD_ROUNDS * REPORT_COUNT)
            return self._grid.find_slot(SlotKind.REPORT, first_slot, skip_count)
        return None

    def note_report(self, sender: int, slot: int) -> None:
        if self._grid.get_kind(slot) is SlotKind.REPORT:
            is_extra = self._grid.find_report_slot(sender, slot) != slot
            self._extra_share += EXTRA_SHARE_SMOOTHING * (is_extra - self._extra_share)
        else:
            self._contended_slot = self._grid.find_slot(SlotKind.WINDOW, slot + 1)

    def announce_usage(self, usage: TurnUsage) -> None:
        """Send a claim in a window, so that a relay which reuses the colour gives it up."""
        self._usage, self._needs_window = usage, True

    def has_backlog(self, now_us: int) -> bool:
        """Return whether many entries wait although a relay hears this radio."""
        entry_count = len(self._state.unacknowledged_entries) + len(self.offered_entries)
        return (
            entry_count >= BACKLOG_ENTRY_COUNT and now_us < self._echoed_us + self._repair.settle_us
        )

    def offer_entry(self, entry: Entry, now_us: int) -> None:
        self.offered_entries[entry.key], self._offered_us = entry, now_us

    def note_rows(self, rows: tuple[Row, ...], slot: int, now_us: int) -> None:
        self.reporter.note_report(rows, now_us)
        if self._grid.get_kind(slot) is SlotKind.WINDOW:
            self._window_row_us = now_us

    def add_token(self) -> None:
        self._token_us -= self._grid.cycle_us

    def note_idle_window(self) -> None:
        self._window_attempt_count = max(0, self._window_attempt_count - IDLE_WINDOW_CREDIT)

    def note_overheard_message(self, message: Message, now_us: int) -> None:
        self._overheard_messages[message.key] = (message, now_us)

    def note_receipt(self, now_us: int) -> None:
        """Send a receipt that this node has just made without waiting for its report slot."""
        self.add_token()
        self._retry_us = now_us

    def note_echo(self, content: Entry, now_us: int) -> None:
        """Take an entry from a relay's turn."""
        self._next_fragments.pop(content, None)
        self._overheard_messages.pop(content.key, None)
        is_offered = self.offered_entries.pop(content.key, None) is not None
        if is_offered or self._state.unacknowledged_entries.get(content.key) == content:
            self._note_success(now_us)

    def start_report(self, slot: int, now_us: int) -> Row | None:
        """Begin this owner's report slot; return the row that is due."""
        reporter, parent = self.reporter, self._backbone.get_parent()
        unheard_cycle_count = reporter.count_unheard_cycles(now_us)
        self._is_unheard = unheard_cycle_count > UNHEARD_CYCLES
        if parent is not None:
            parent.failure_count = (
                parent.failure_count + 1 if self._is_unheard else parent.failure_count / 2
            )
        self._extra_share *= 1 - EXTRA_SHARE_SMOOTHING
        self._is_overdue = unheard_cycle_count > OVERDUE_CYCLES and not self._backbone.is_relay
        self._report_count += 1
        reporter.start_cycle(slot)
        reporter.unechoed_row = reporter.choose_row(now_us)
        self._retry_us = now_us + round(RETRY_LAPS * self._grid.lap_us)
        is_window_free = now_us > self._window_row_us + WINDOW_ROW_ROUNDS * self._grid.round_us
        self._needs_window |= self._is_overdue and is_window_free
        if now_us > self._offered_us + self._repair.settle_us:
            self.offered_entries.clear()  # The parent's next digest renews those that it lacks.
        for key, (message, heard_us) in list(self._overheard_messages.items()):
            if now_us > heard_us + self._repair.settle_us:
                del self._overheard_messages[key]
                self._repair.request_scope(Scope(message.recipient))
        return reporter.unechoed_row

    def build_report(
        self, slot: int, is_extra: bool, now_us: int
    ) -> tuple[HeaderForm, FrameBody] | None:
        state, reporter, session = self._state, self.reporter, self._state.owner.session
        if is_extra and not self._has_room():
            return None
        # A report has room for one item, so mail gets a token before the retry of a row does.
        receipts = [each for each in state.unacknowledged_entries.values() if type(each) is Receipt]
        has_mail = is_extra and (bool(receipts) or self._repair.has_message_requests())
        is_due = not is_extra or now_us >= self._retry_us
        # A relay that has lost its disk cannot open a short header.
        needs_session = (
            is_due
            and not has_mail
            # A full row does not fit beside the session.
            and (
                self._report_count % 2
                or not reporter.unechoed_row
                or reporter.unechoed_row.form < Form.FULL
            )
            and (session.key in state.unacknowledged_entries or self._is_unheard)
        )
        needs_route = is_extra and self._backbone.needs_advertisement(now_us)
        form = HeaderForm.WITH_SESSION if needs_session or needs_route else HeaderForm.SHORT
        if is_extra and self._envelope.has_lagging_neighbour:
            form = HeaderForm.WITH_CLOCK
        rows = () if is_extra or form else reporter.list_predecessor_rows(now_us)
        body = self._envelope.create_body(form, slot)
        if needs_route:
            self._needs_window |= not self._add_route(body, now_us)
        if needs_session:
            body.add_item(Update(session, now_us + self._clock.offset_us))
        needs_row = is_due and not has_mail and reporter.unechoed_row is not None
        own_row = reporter.unechoed_row
        if own_row and any(
            body.add_item(Rows((*rows[index:], own_row))) for index in range(len(rows))
        ):
            form = HeaderForm.WITH_PREDECESSORS
        elif needs_row and not self._add_row(body, now_us):
            self._needs_window |= form is HeaderForm.SHORT
            body.add_item(Rows((state.get_row(session.owner, Form.FIX, now_us),)))
        for receipt in receipts if is_due else ():
            body.add_item(self._create_update(receipt, receipt))
        if not is_extra:
            self._repair.request_audit(now_us)
        self._repair.add_requests(body)
        if not body.items and form is not HeaderForm.WITH_CLOCK:
            return None
        if is_extra:
            self._spend_token(now_us)
            self._retry_us = NEVER_US if is_due else self._retry_us
        return form, body

    def build_window(self, slot: int, now_us: int) -> tuple[HeaderForm, FrameBody] | None:
        grid, state = self._grid, self._state
        probability = WINDOW_BACKOFF ** (self._window_attempt_count + 1 - PERSISTENT_ATTEMPT_COUNT)
        min_probability = min(0.5, MAX_WINDOW_LOAD * grid.lane_count / grid.owner_count)
        if self._context.rng.random() > max(probability, min_probability):
            self.is_deferring = True
            return None
        entries = state.unacknowledged_entries.values()
        has_own_entries = self._has_own_entries(now_us)
        offer_load = grid.lane_count if slot == self._contended_slot else OFFER_WINDOW_LOAD
        may_offer = self._context.rng.random() * grid.owner_count < offer_load
        if not (has_own_entries or self._needs_window or (may_offer and self.offered_entries)):
            return None
        body = self._envelope.create_body(HeaderForm.WITH_SESSION, slot)
        capacity_bits = body.free_bits
        for entry in sorted(entries, key=lambda each: isinstance(each, Session | Receipt)):
            self._add_entry(body, entry, capacity_bits, None)
        if self._needs_window:
            self._needs_window = False
            if self._usage is not None and body.add_item(self._usage):
                self._usage = None
                self._add_route(body, now_us)
            elif self._backbone.needs_advertisement(now_us):
                self._add_route(body, now_us)
            self._add_row(body, now_us)
        for entry in list(self.offered_entries.values()) if may_offer else ():
            if state.store.get_entry(entry.key) == entry:
                self._add_entry(body, entry, capacity_bits, Purpose.REPAIR)
            else:
                del self.offered_entries[entry.key]
        if not body.items:
            return None
        if not has_own_entries:
            self._spend_token(now_us)
        self._window_attempt_count += has_own_entries
        return HeaderForm.WITH_SESSION, body

    def _has_own_entries(self, now_us: int) -> bool:
        """Return whether an entry needs a window. A relay's does only until its turn."""
        since_us = now_us - self._grid.lap_us if self._backbone.is_relay else 0
        return any(
            not isinstance(entry, Session | Receipt | Site)
            and self._state.store.entries[key].received_us >= since_us
            for key, entry in self._state.unacknowledged_entries.items()
        )

    def _note_success(self, now_us: int) -> None:
        self._offered_us = self._echoed_us = now_us
        self.add_token()
        self._window_attempt_count = 0

    def _is_unanswered(self) -> bool:
        entries = self._state.unacknowledged_entries.values()
        return self.reporter.needs_retry() or any(
            isinstance(entry, Session | Receipt) for entry in entries
        )

    def _has_room(self) -> bool:
        """Return whether the neighbours' extra frames leave room. Mail may take more of it."""
        entries = self._state.unacknowledged_entries.values()
        return self._extra_share < MAX_EXTRA_SHARE or (
            self._extra_share < MAX_MAIL_SHARE
            and (Receipt in map(type, entries) or self._repair.has_message_requests())
        )

    def _has_token(self, now_us: int) -> bool:
        return now_us - self._token_us >= self._grid.cycle_us

    def _spend_token(self, now_us: int) -> None:
        cycle_us = self._grid.cycle_us
        self._token_us = max(self._token_us, now_us - MAX_TOKEN_COUNT * cycle_us) + cycle_us

    def _add_route(self, body: FrameBody, now_us: int) -> bool:
        route = self._backbone.get_advertisement(now_us)
        if is_added := route is not None and body.add_item(route):
            self._backbone.note_advertisement(now_us)
        return is_added

    def _add_row(self, body: FrameBody, now_us: int) -> bool:
        row = self.reporter.unechoed_row = self.reporter.choose_row(now_us)
        return row is None or body.add_item(Rows((row,)))

    def _create_update(self, entry: Entry, content: Entry | Fragment) -> Update:
        created_us = self._state.store.entries[entry.key].created_us
        return Update(content, created_us + self._clock.offset_us)

    def _add_entry(
        self, body: FrameBody, entry: Entry, capacity_bits: int, purpose: Purpose | None
    ) -> None:
        """Add `entry` if it fits, or its next fragment if it would not fit into any window."""
        update = self._create_update(entry, entry)
        if body.count_bits(update) <= capacity_bits:
            body.add_item(update, purpose)
            return
        fragments, index = self._fragmenter.split_entry(entry), self._next_fragments.get(entry, 0)
        if body.add_item(self._create_update(entry, fragments[index]), purpose):
            self._next_fragments[entry] = (index + 1) % len(fragments)
