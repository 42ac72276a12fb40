"""What a node sends outside turns: its reports, its own entries and its requests.

Beside its report slot and its entries, a radio sends only as many frames as it has tokens. It gets
one in each cycle and one for each answered request, so a failing channel carries no more traffic.
"""

from alternatives.sessions.access.backbone import SILENT_PARENT_LAPS, Backbone
from alternatives.sessions.access.congestion import RequestAdmission
from alternatives.sessions.access.contention import BUSY_ROUNDS
from alternatives.sessions.access.slots import REPORT_COUNT, SlotGrid, SlotKind
from alternatives.sessions.cells.replica import GONE_TIMEOUT_US
from alternatives.sessions.cells.rows import Form, Row
from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import DISTANT_PAST_US, NEVER_US, NodeContext
from alternatives.sessions.entries import CellWrite, Receipt, Session, SessionEnd
from alternatives.sessions.gossip.parity_requests import ParityRequests
from alternatives.sessions.gossip.repair import Repair
from alternatives.sessions.gossip.reporter import Reporter
from alternatives.sessions.gossip.vouching import STALE_AGE_US, Voucher
from alternatives.sessions.gossip.window import Window
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.wire.envelope import Envelope, HeaderForm
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import (
    LIVENESS_STEP_US,
    FrameOrigin,
    LivenessSet,
    Reservation,
    Route,
    Rows,
    Shutdown,
    TurnUsage,
    Update,
)

MAX_TOKEN_COUNT = 3  # One request for each of a radio's usual topics: its own, a crew's and #all.
MAIL_REQUEST_COUNT = 3  # For one token: one for each topic in a cycle. MAX_MAIL_SHARE bounds them.
MAX_EXTRA_SHARE = 0.12  # Of the frames in report slots. Each extra frame may destroy a report.
MAX_MAIL_SHARE = 0.3  # The same for receipts and requests for messages, which outrank rows.
EXTRA_SHARE_SMOOTHING = 0.08  # One extra frame stays below MAX_EXTRA_SHARE, and two exceed it.
OVERDUE_CYCLES = 1.4  # A report and its retry are lost by then.
UNHEARD_CYCLES = 3  # At a capture rate of 80%, under 1% of the owners lose so many by chance.
MAX_UNANSWERED_COUNT = 2  # The same for requests, which are then sent in a window.
WINDOW_ROW_ROUNDS = 40  # The rows of one neighbourhood take at most 2.5% of the windows.
WINDOW_REQUEST_ROUNDS = 6  # Its requests, if extra frames fail them, take at most a sixth.
STALE_STEPS = 8  # Evidence of this age has used up over half of the gone timeout.
MAX_UNHEARD_US = 7 * LIVENESS_STEP_US  # A liveness set has shown newer evidence by then.
EVIDENCE_RETRY_US = LIVENESS_STEP_US
BUSY_EVIDENCE_RETRY_US = 3 * LIVENESS_STEP_US  # Other unheard radios may keep the windows busy.
MAX_BUSY_COUNT = 2  # Of the last ten windows. With more, messages are waiting for them.
SPREAD_ROUNDS = 2  # An extra frame uses a random report slot of this many rounds.
RETRY_LAPS = 1.2  # Every relay that captured a report has had its turn by then.
SILENCE_FAILURE_COUNT = 3  # Added for such a silence. The link then costs more than a radio's.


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
        window: Window,
        parity_requests: ParityRequests,
    ) -> None:
        self._context = context
        self._grid = grid
        self._clock = clock
        self._state = state
        self._envelope = envelope
        self._backbone = backbone
        self._repair = repair
        self.window = window
        self.reporter = Reporter(context, grid, state)
        self._parity_requests = parity_requests
        self.voucher = Voucher(context, clock, state.replica)
        self.admission = RequestAdmission(context.rng)
        self._token_period_us = max(grid.cycle_us, grid.lap_us)
        self._mail_cost_us = max(grid.cycle_us // MAIL_REQUEST_COUNT, grid.lap_us)
        self._token_us = 0  # When the token bucket was empty.
        self._extra_share = 0.0  # Of the frames heard in report slots, those not in their own.
        self._report_count = 0
        self._announced_session: Session | None = None  # It stays while it is announced again.
        self._usage: TurnUsage | None = None
        self._is_unheard = False
        self._is_overloaded = False  # The windows were congested at this owner's last report slot.
        self._window_row_us = DISTANT_PAST_US  # When a neighbour last used a window for its row.
        self._retry_us = self._window_retry_us = NEVER_US
        self._evidence_window_us = 0  # When old evidence of this owner last called for a window.
        self._needs_window = False  # For a row or a route that does not fit into a report slot.
        self._needs_route = False  # In that window, so that a neighbour can offer a better one.
        self._has_boot_token = True
        self._has_announcement_debt = False  # Tokens were spent on a restart that has no answer.
        self._parent_parity_us = 0  # When the parent last sent session parity.

    def note_turn(self, origin: FrameOrigin, has_parity: bool, now_us: int) -> None:
        """Announce a restart at once, since the first report slot may be minutes away.

        That needs a relay whose session is on this node's disk. Otherwise all owners may have
        restarted, and their extra frames would destroy the reports.
        """
        if has_parity and (route := self._backbone.route) and route.parent == origin.sender:
            self._parent_parity_us = now_us
        record = self._state.replica.records[origin.sender] if self._has_boot_token else None
        if record and not record.learned_us and record.session.session_id == origin.session_id:
            self._has_boot_token = False
            if self._is_restart_unannounced():
                self.add_token()
                self._retry_us = 0

    def find_report_slot(self, first_slot: int) -> int:
        member_count = self._state.directory.count_members()
        return self._grid.find_report_slot(self._context.address, first_slot, member_count)

    def find_window(self, first_slot: int, now_us: int) -> int | None:
        if (
            self._parity_requests.take_lost_request(now_us)
            and self._are_windows_idle(first_slot)
            and not self.window.backoff.is_congested(first_slot)
        ):
            self._needs_window = True
            self.add_token()
        if now_us >= self._window_retry_us and self._are_windows_idle(first_slot):
            self._window_retry_us = NEVER_US
            is_due = self.reporter.needs_window(now_us) or self._is_first_position_lost(now_us)
            if is_due and not self.window.backoff.is_congested(first_slot):
                self._needs_window = True
                self.add_token()
        if self.window.has_due_entries(self._backbone.is_relay, now_us) or (
            (self.window.offered_entries or self._needs_window or self._usage)
            and self._has_token(now_us)
        ):
            return self._grid.find_slot(SlotKind.WINDOW, first_slot)
        return None

    def draw_extra_slot(self, first_slot: int, now_us: int) -> int | None:
        # No request gets an answer before the parent relays, so its recruitment gets the tokens.
        has_requests = self._repair.has_requests() and not self._backbone.has_idle_parent(now_us)
        has_requests = has_requests and self._is_admitted()
        if self._repair.has_progress:
            self._repair.has_progress, self._repair.unanswered_count = False, 0
            self.add_token()
        if self._has_announcement_debt and not self._is_restart_unannounced():
            # A row or a digest that acknowledges the session is an answer too, like an echo.
            self._has_announcement_debt = False
            self._token_us = min(self._token_us, now_us - self._mail_cost_us)
        if (
            self._is_parity_request_due(now_us)
            or (
                self._has_token(now_us, self._repair.has_message_requests())
                and self._has_room()
                and (
                    has_requests
                    or self._envelope.has_lagging_neighbour
                    or (now_us >= self._retry_us and self._is_unanswered(first_slot))
                    or self._backbone.needs_advertisement(now_us)
                )
                and not self._is_end_pending()
            )
            or (now_us >= self._retry_us and self._is_end_pending())
        ):
            skip_count = self._context.rng.randrange(SPREAD_ROUNDS * REPORT_COUNT)
            return self._grid.find_slot(SlotKind.REPORT, first_slot, skip_count)
        return None

    def note_report(self, sender: int, slot: int, has_request: bool) -> None:
        if self._grid.get_kind(slot) is SlotKind.REPORT:
            is_extra = self._grid.find_report_slot(sender, slot) != slot
            self._extra_share += EXTRA_SHARE_SMOOTHING * (is_extra - self._extra_share)
            self.admission.note_report(is_extra and has_request)
        else:
            self.window.backoff.note_busy_window(slot)

    def announce_usage(self, usage: TurnUsage | None, now_us: int) -> None:
        """Send a claim in a window, so that a relay which reuses the colour gives it up."""
        self._usage = usage if self._has_token(now_us) else None

    def review_parent(self, turn_us: int, now_us: int) -> None:
        """Give up a silent parent early if an entry waits, or no turn came since `turn_us`."""
        parent = self._backbone.get_parent()
        since_us = now_us - SILENT_PARENT_LAPS * self._grid.turn_interval_us
        # All radios of a repeater would become roots at once, so they wait for its restart.
        is_cut_off = turn_us < since_us and self._backbone.has_radio_parent()
        if not self._context.is_repeater:
            self._backbone.estimate_interference(self.reporter.count_unheard_cycles(now_us))
        self._backbone.review_recruitment(is_cut_off, now_us)
        if parent is None or not (is_cut_off or self.window.has_due_entries(False, now_us)):
            return
        if 0 <= parent.turn_us < since_us:
            parent.failure_count += SILENCE_FAILURE_COUNT
            parent.turn_us = DISTANT_PAST_US  # It has to be recruited again, if it still runs.
            if parent.heard_us < since_us:
                parent.heard_us = DISTANT_PAST_US

    def review_evidence(self, now_us: int) -> None:
        """Use more idle windows than one in a long cycle, if this owner is about to expire."""
        slot = self._grid.find_next_slot(now_us + self._clock.offset_us)
        retry_us = EVIDENCE_RETRY_US if self._are_windows_idle(slot) else BUSY_EVIDENCE_RETRY_US
        # A distant repeater captures about one window in five, so the last minutes need the most.
        remaining_share = 2 * (1 - self.reporter.get_unheard_us(now_us) / GONE_TIMEOUT_US)
        if (
            now_us > self._evidence_window_us + remaining_share * retry_us
            and (self._backbone.get_parent() is not None or not self._backbone.is_relay)
            and self.reporter.is_expiring(now_us)
            and not self.window.backoff.is_congested(slot)
        ):
            self._request_evidence_window(now_us)

    def note_rows(self, rows: tuple[Row, ...], slot: int, now_us: int) -> None:
        self.reporter.note_report(rows, now_us)
        self.note_request(slot, now_us)

    def note_request(self, slot: int, now_us: int) -> None:
        if self._grid.get_kind(slot) is SlotKind.WINDOW:
            self._window_row_us = now_us

    def note_exceptions(self, item: LivenessSet, mesh_us: int) -> None:
        """Of the owners whose evidence a whole set shows as stale, about one uses a window."""
        lags = dict(item.exceptions)
        min_lag = max(1, STALE_STEPS - mesh_us // LIVENESS_STEP_US + item.step)
        own_lag = lags.get(self._context.address)
        if own_lag is None or 0 < own_lag < min_lag or self._needs_window:
            return
        # Most owners without any evidence, whose lag is 0, are not running.
        stale_count = sum(lag >= min_lag or lag == own_lag for lag in lags.values())
        span_share = min(1, len(item.span) / self._grid.owner_count)
        if self._context.rng.random() * stale_count < span_share:
            self._needs_window = True
            self.add_token()

    def add_token(self) -> None:
        self._token_us -= self._token_period_us

    def note_repeated_session(self, session: Session) -> None:
        """Announce once for the preceding owner, whose own announcements reach no relay."""
        if session.owner + 1 == self._context.address and not self._state.unacknowledged_entries:
            self._state.take_custody(session)

    def note_receipt(self, now_us: int) -> None:
        """Send a receipt that this node has just made without waiting for its report slot."""
        self.add_token()
        self._retry_us = now_us

    def note_shutdown(self, deadline_us: int, now_us: int) -> None:
        """Use extra frames for the notice unless the own report slot precedes `deadline_us`."""
        grid, offset_us = self._grid, self._clock.offset_us
        slot = self.find_report_slot(grid.find_next_slot(now_us + offset_us))
        is_in_time = grid.get_start_us(slot) - offset_us < deadline_us
        self._retry_us = NEVER_US if is_in_time else now_us

    def start_report(self, slot: int, now_us: int) -> Row | None:
        """Begin this owner's report slot; return the row that is due."""
        reporter, parent = self.reporter, self._backbone.get_parent()
        unheard_cycle_count = reporter.count_unheard_cycles(now_us)
        # Where a cycle takes minutes, a count of cycles would use up the gone timeout.
        is_stale = parent is not None and reporter.get_unheard_us(now_us) > MAX_UNHEARD_US
        self._is_unheard = unheard_cycle_count > UNHEARD_CYCLES
        if parent is not None:
            is_failing = self._is_unheard or parent.is_one_way()
            parent.failure_count = (
                parent.failure_count + 1 if is_failing else parent.failure_count / 2
            )
        self._extra_share *= 1 - EXTRA_SHARE_SMOOTHING
        is_overdue = unheard_cycle_count > OVERDUE_CYCLES or (
            self._repair.unanswered_count > MAX_UNANSWERED_COUNT and self._is_admitted()
        )
        self._report_count += 1
        self._update_announced_session()
        reporter.start_cycle(slot, now_us)
        self.admission.start_cycle()
        self._is_overloaded = self.window.backoff.is_congested(slot)
        reporter.unechoed_row = reporter.choose_row(now_us)
        retry_us = now_us + round(RETRY_LAPS * self._grid.turn_interval_us)
        # The row leaves no room for a receipt, so the report must not postpone that one's frame.
        self._retry_us = min(self._retry_us, retry_us) if self._has_receipts() else retry_us
        # A weak radio loses every slot that it shares, and a successor repeats only its fix.
        is_full = reporter.unechoed_row is not None and reporter.unechoed_row.form is Form.FULL
        is_shared = self._grid.lane_count > 1 and not self._backbone.is_relay
        window_retry_us = min(self._window_retry_us, retry_us + self._grid.lap_us)
        self._window_retry_us = window_retry_us if is_full and is_shared else NEVER_US
        # A parent that is a radio captures few extra frames, since each shares a report's slot.
        has_requests = self._backbone.has_radio_parent() and (
            self._repair.has_requests() or self._backbone.has_idle_parent(now_us)
        )
        if has_requests or self._is_restart_unannounced():
            self._request_window(now_us)
        elif (
            is_overdue
            and self._is_window_free(WINDOW_ROW_ROUNDS, now_us)
            and not self.window.backoff.is_congested(slot)
        ):
            self._needs_window, self._window_row_us = True, now_us
        if is_stale and self._are_windows_idle(slot):
            self._request_evidence_window(now_us)
        self.window.expire_offers(now_us)
        return reporter.unechoed_row

    def build_report(
        self, slot: int, is_extra: bool, now_us: int
    ) -> tuple[HeaderForm, FrameBody] | None:
        state, reporter, session = self._state, self.reporter, self._state.owner.session
        if self._is_end_pending():
            notice = self._build_notice(slot, now_us)
            self._retry_us = now_us + SPREAD_ROUNDS * self._grid.round_us if notice else NEVER_US
            if notice:
                return notice
        if is_extra and self._is_parity_request_due(now_us):
            body = self._envelope.create_body(HeaderForm.WITH_SESSION, slot)
            self._parity_requests.add_request(body, 0, now_us)
            return (HeaderForm.WITH_SESSION, body) if body.items else None
        if is_extra and (self._is_end_pending() or not self._has_room()):
            return None
        # A report has room for one item, so mail gets a token before the retry of a row does.
        receipts = [
            each
            for each in state.unacknowledged_entries.values()
            if isinstance(each, Receipt | Session) and each is not session
        ]
        # No relay can open mail with a short header before it has this node's session.
        is_announced = session.key not in state.unacknowledged_entries
        has_mail = is_extra and is_announced
        has_mail &= bool(receipts) or self._repair.has_message_requests()
        is_due = not is_extra or not is_announced or now_us >= self._retry_us
        announcement = Update(session, now_us + self._clock.offset_us)
        # A relay that has lost its disk cannot open a short header.
        needs_session = (
            is_due
            and not has_mail
            and (not is_announced or self._is_unheard)
            and (
                is_extra
                or self._report_count % 2
                or not self._displaces_full_row(announcement, slot)
            )
        )
        needs_route = self._backbone.needs_recruitment(now_us) or (
            is_extra and self._backbone.needs_advertisement(now_us)
        )
        form = HeaderForm.WITH_SESSION if needs_session or needs_route else HeaderForm.SHORT
        # A root that has no neighbour may be on another clock, which only the longest header shows.
        is_probe = (
            needs_route and self._backbone.get_parent() is None and self._context.rng.random() < 0.5
        )
        if is_probe:
            self._backbone.note_advertisement(False, now_us)
            return HeaderForm.WITH_CLOCK, self._envelope.create_body(HeaderForm.WITH_CLOCK, slot)
        if is_extra and self._envelope.has_lagging_neighbour:
            form = HeaderForm.WITH_CLOCK
        has_spare_room = not (is_extra or form or self._repair.has_message_requests())
        rows = reporter.list_predecessor_rows(now_us) if has_spare_room else ()
        body = self._envelope.create_body(form, slot)
        if form is HeaderForm.SHORT and self.window.has_due_entries(
            self._backbone.is_relay, now_us
        ):
            self.window.add_reservation(body, now_us)
        if needs_route:
            self._needs_window |= not self._add_route(body, now_us)
        if needs_session:
            body.add_item(announcement)
        needs_row = is_due and not has_mail and reporter.unechoed_row is not None
        own_row = reporter.unechoed_row
        row_bits = body.count_bits(Rows((own_row,))) if own_row and needs_row else 0
        if not is_extra:
            self.voucher.add_sets(body, row_bits, now_us)
        if not has_mail:
            self._parity_requests.add_request(body, row_bits, now_us)
        if own_row and any(
            body.add_item(Rows((*rows[index:], own_row))) for index in range(len(rows))
        ):
            form = HeaderForm.WITH_PREDECESSORS if any(row.form for row in rows) else form
        elif needs_row and not self._add_row(body, now_us):
            self._needs_window |= form is HeaderForm.SHORT
            body.add_item(Rows((state.get_row(session.owner, Form.FIX, now_us),)))
        for receipt in receipts if is_due else ():
            update = self.window.create_update(receipt)
            # The age of an old receipt is too long for a report, and no reader needs it.
            is_added = body.add_item(update) or (
                not body.items and body.add_item(Update(receipt, DISTANT_PAST_US))
            )
            if is_added and isinstance(receipt, Session):
                state.acknowledge_entry(receipt)  # A relay that has it already sends no echo.
        if not is_extra:
            self._repair.request_audit(now_us)
            self._repair.request_unconfirmed_channels()
        # A window carries all requests and the session, which a restarted radio's relays may lack.
        is_stalled = self._are_mail_requests_stalled() and self._is_admitted()
        if is_extra:  # Its other reason, such as a lost row, may have lapsed since the draw.
            has_room = bool(body.items) or self._is_admitted()
        else:
            has_room = not (is_stalled and self._request_window(now_us))
        if has_room:
            self._repair.add_requests(body)
        self._needs_window |= self._repair.has_oversized_request and form is HeaderForm.SHORT
        if not body.items and form is not HeaderForm.WITH_CLOCK:
            return None
        if is_extra:
            self._spend_token(now_us, has_mail)
            self._has_announcement_debt |= self._is_restart_unannounced()
            if is_due:
                self._retry_us = (
                    now_us + SPREAD_ROUNDS * self._grid.round_us if receipts else NEVER_US
                )
        return form, body

    def build_window(self, slot: int, now_us: int) -> tuple[HeaderForm, FrameBody] | None:
        body = self._envelope.create_body(HeaderForm.WITH_SESSION, slot)
        has_due_entries = self.window.has_due_entries(self._backbone.is_relay, now_us)
        usage = None
        if not (has_due_entries and self.window.is_reserved_for_entries(slot)):
            usage, self._usage = self._usage, None
            if usage is not None and body.add_item(usage):  # First, or a backlog leaves no room.
                self._add_route(body, now_us)
            elif self.window.backoff.attempt_count and self._backbone.needs_advertisement(now_us):
                self._add_route(body, now_us)  # Only the relay that it recruits can send an echo.
        if has_due_entries or self._needs_window:
            report_slot = self._grid.find_slot(SlotKind.REPORT, slot)
            needs_notice = self._is_end_pending() and not self._build_notice(report_slot, now_us)
            self.window.add_unacknowledged_entries(body, needs_notice)
        if self._needs_window:
            self._needs_window = False
            backbone = self._backbone
            if Route not in map(type, body.items) and (
                self._needs_route
                or backbone.has_radio_parent()
                or backbone.needs_advertisement(now_us)
            ):
                self._add_route(body, now_us)
            self._add_row(body, now_us)
            self.voucher.add_sets(body, 0, now_us)
            self._needs_route = False
            self._parity_requests.add_request(body, 0, now_us)
            self._repair.add_requests(body)
            self._repair.unanswered_count = 0
        self.window.add_offers(body, slot, now_us)
        if not body.items:
            return None
        # A neighbour that vouches for this radio hides the failure from `needs_advertisement`.
        is_failing = self.window.backoff.attempt_count and self._backbone.has_one_way_parent()
        if is_failing and Route not in map(type, body.items):
            self._add_route(body, now_us)
        # Of a group of unheard radios, whichever frame gets through has to renew them all.
        if self.reporter.get_unheard_us(now_us) > STALE_AGE_US or self.window.are_turns_lost:
            self.voucher.add_sets(body, 0, now_us, None)
        if has_due_entries:
            self.window.note_attempt(body, slot)
        if usage is not None or not has_due_entries:
            self._spend_token(now_us)
        return HeaderForm.WITH_SESSION, body

    def _are_mail_requests_stalled(self) -> bool:
        """Return whether extra frames get no answer, or cannot carry the requests at all."""
        repair, state = self._repair, self._state
        if repair.unanswered_count > 0:
            return repair.has_message_requests()
        is_announced = state.owner.session.key not in state.unacknowledged_entries
        return repair.has_inbox_requests() and not (is_announced and self._has_room())

    def _is_parity_request_due(self, now_us: int) -> bool:
        return self._parity_requests.is_request_due(now_us) and self.admission.is_admitted(True)

    def _update_announced_session(self) -> None:
        if (session := self._state.owner.session).key not in self._state.unacknowledged_entries:
            self._announced_session = session

    def _is_restart_unannounced(self) -> bool:
        """A first session takes no window: in a cold start, all owners would need one."""
        session = self._state.owner.session
        return session.epoch > 1 and session.key in self._state.unacknowledged_entries

    def _is_first_position_lost(self, now_us: int) -> bool:
        """Restarted readers show none before it. A parent that sends parity echoes no rows."""
        return (
            self._state.owner.session.epoch > 1
            and self._state.owner.is_first_position_pending()
            and now_us > self._parent_parity_us + self._grid.lap_us
        )

    def _is_admitted(self) -> bool:
        """A radio that hears only one congested relay would otherwise never request its mail."""
        is_mail = self._repair.has_inbox_requests()
        return (is_mail and not self._is_overloaded) or self.admission.is_admitted(is_mail)

    def _are_windows_idle(self, slot: int) -> bool:
        return self.window.backoff.count_busy_windows(slot, BUSY_ROUNDS) <= MAX_BUSY_COUNT

    def _is_window_free(self, round_count: int, now_us: int) -> bool:
        return now_us > self._window_row_us + round_count * self._grid.round_us

    def _request_window(self, now_us: int) -> bool:
        """Take a window for requests, unless a neighbour has just had one; return whether."""
        if is_free := self._is_window_free(WINDOW_REQUEST_ROUNDS, now_us):
            self._needs_window, self._window_row_us = True, now_us
            self.add_token()
        return is_free

    def _request_evidence_window(self, now_us: int) -> None:
        self._needs_window = self._needs_route = True
        self._evidence_window_us = now_us
        self.add_token()

    def _is_end_pending(self) -> bool:
        state = self._state
        return state.owner.is_ended and any(
            isinstance(entry, SessionEnd) and entry.session == state.owner.session
            for entry in state.unacknowledged_entries.values()
        )

    def _build_notice(self, slot: int, now_us: int) -> tuple[HeaderForm, FrameBody] | None:
        """Return a report with the session's end. Radios that stop together need many windows."""
        row = self._state.get_row(self._context.address, Form.FULL, now_us)
        body = self._envelope.create_body(HeaderForm.SHORT, slot)
        # No node can open a short header before it has the session.
        self._update_announced_session()
        is_announced = self._state.owner.session is self._announced_session
        if (
            is_announced
            and row.form is Form.FULL
            and body.add_item(Rows((row,)))
            and body.add_item(Shutdown())
        ):
            # The notice takes every report, and a last status needs a window before the stop.
            if CellWrite in map(type, self._state.unacknowledged_entries.values()):
                body.add_item(Reservation(self._context.address))
            return HeaderForm.SHORT, body
        return None

    def _displaces_full_row(self, announcement: Update, slot: int) -> bool:
        row = self.reporter.unechoed_row
        if row is None or row.form is not Form.FULL:
            return False
        body = self._envelope.create_body(HeaderForm.WITH_SESSION, slot)
        return not (body.add_item(announcement) and body.add_item(Rows((row,))))

    def _is_unanswered(self, slot: int) -> bool:
        """While messages congest the mesh, turns have no room for the echo of most rows."""
        entries = self._state.unacknowledged_entries.values()
        return (self.reporter.needs_retry() and not self.window.backoff.is_congested(slot)) or any(
            isinstance(entry, Session | Receipt) for entry in entries
        )

    def _has_receipts(self) -> bool:
        return Receipt in map(type, self._state.unacknowledged_entries.values())

    def _has_room(self) -> bool:
        """Return whether the neighbours' extra frames leave room. Mail may take more of it."""
        return self._extra_share < MAX_EXTRA_SHARE or (
            self._extra_share < MAX_MAIL_SHARE
            and (self._has_receipts() or self._repair.has_message_requests())
        )

    def _has_token(self, now_us: int, is_mail: bool = False) -> bool:
        return now_us - self._token_us >= (self._mail_cost_us if is_mail else self._token_period_us)

    def _spend_token(self, now_us: int, is_mail: bool = False) -> None:
        self._token_us = max(self._token_us, now_us - MAX_TOKEN_COUNT * self._token_period_us)
        self._token_us += self._mail_cost_us if is_mail else self._token_period_us

    def _add_route(self, body: FrameBody, now_us: int) -> bool:
        route = self._backbone.get_advertisement(now_us)
        if is_added := route is not None and body.add_item(route):
            self._backbone.note_advertisement(False, now_us)
        return is_added

    def _add_row(self, body: FrameBody, now_us: int) -> bool:
        row = self.reporter.unechoed_row = self.reporter.choose_row(now_us)
        return row is None or body.add_item(Rows((row,)))
