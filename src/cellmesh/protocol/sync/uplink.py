"""What a node sends outside turns: its reports, its own records and its requests.

Beside its report slot and its records, a radio sends only as many frames as it has tokens. It gets
one in each cycle and one for each answered request, so a failing channel carries no more traffic.
"""

from cellmesh.protocol.access.backbone import SILENT_PARENT_LAPS, Backbone
from cellmesh.protocol.access.congestion import RequestAdmission
from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import END, Receipt, Record, is_end
from cellmesh.protocol.core.rows import Form, Row
from cellmesh.protocol.sync.confirmations import ConfirmationExchange
from cellmesh.protocol.sync.framing import Framer, OutgoingFrame
from cellmesh.protocol.sync.relay import create_update
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.sync.reporter import Reporter
from cellmesh.protocol.sync.vouching import STALE_AGE_US, Voucher
from cellmesh.protocol.sync.window import Window
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import (
    LIVENESS_STEP_US,
    Reservation,
    Route,
    Rows,
    TurnUsage,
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
EVIDENCE_RETRY_US = LIVENESS_STEP_US
BUSY_EVIDENCE_RETRY_US = 3 * LIVENESS_STEP_US  # Other unheard radios may keep the windows busy.
SPREAD_ROUNDS = 2  # An extra frame uses a random report slot of this many rounds.
RETRY_LAPS = 1.2  # Every relay that captured a report has had its turn by then.
SILENCE_FAILURE_COUNT = 3  # Added for such a silence. The link then costs more than a radio's.


class Uplink:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        state: NodeState,
        framer: Framer,
        backbone: Backbone,
        repair: Repair,
        window: Window,
    ) -> None:
        self._context = context
        self._grid = grid
        self._clock = state.clock
        self._state = state
        self._framer = framer
        self._backbone = backbone
        self._repair = repair
        self.window = window
        self.reporter = Reporter(context, grid, state)
        self.confirmations = ConfirmationExchange(context, grid, state)
        self.voucher = Voucher(context, state.clock, state.presence)
        self.admission = RequestAdmission(context.rng)
        self._token_period_us = max(grid.cycle_us, grid.lap_us)
        self._mail_cost_us = max(grid.cycle_us // MAIL_REQUEST_COUNT, grid.lap_us)
        self._token_us = 0  # When the token bucket was empty.
        self._extra_share = 0.0  # Of the frames heard in report slots, those not in their own.
        self._usage: TurnUsage | None = None
        self._is_overloaded = False  # The windows were congested at this owner's last report slot.
        self._window_row_us = DISTANT_PAST_US  # When a neighbour last used a window for its row.
        self._retry_us = self._window_retry_us = NEVER_US
        self._evidence_window_us = 0  # When old evidence of this owner last called for a window.
        self._needs_window = False  # For a row or a route that does not fit into a report slot.
        self._needs_route = False  # In that window, so that a neighbour can offer a better one.

    def find_report_slot(self, first_slot: int) -> int:
        member_count = self._state.directory.count_members()
        return self._grid.find_report_slot(self._context.address, first_slot, member_count)

    def find_window(self, first_slot: int, now_us: int) -> int | None:
        if now_us >= self._window_retry_us and self.window.are_windows_idle(now_us):
            self._window_retry_us = NEVER_US
            if self.reporter.needs_window(now_us) and not self.window.backoff.is_congested(
                first_slot
            ):
                self._needs_window = True
                self.add_token()
        if (
            not self._backbone.is_relay
            and self._are_requests_stalled(now_us)
            and self.window.are_windows_idle(now_us)
        ):
            self._request_window(now_us)
        if self.window.has_due_records(self._backbone.is_relay, now_us) or (
            (self._needs_window or self._usage) and self._has_token(now_us)
        ):
            return self._grid.find_slot(SlotKind.WINDOW, first_slot)
        return None

    def draw_extra_slot(self, first_slot: int, now_us: int) -> int | None:
        if self._repair.has_progress:
            self._repair.has_progress, self._repair.unanswered_count = False, 0
            self.add_token()
        if self._get_pending_end() is not None:
            is_due = now_us >= self._retry_us
        else:
            is_due = (
                self._has_token(now_us, self._has_mail_requests(now_us))
                and self._has_room(now_us)
                and (
                    self._has_admitted_requests(now_us)
                    or self._framer.has_lagging_neighbour
                    or (now_us >= self._retry_us and self._is_unanswered(first_slot, now_us))
                    or self._backbone.needs_advertisement(now_us)
                )
            )
        if not is_due:
            return None
        skip_count = self._context.rng.randrange(SPREAD_ROUNDS * self._grid.report_count)
        return self._grid.find_slot(SlotKind.REPORT, first_slot, skip_count)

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
        """Give up a silent parent early if a record waits, or no turn came since `turn_us`."""
        parent = self._backbone.get_parent()
        since_us = now_us - SILENT_PARENT_LAPS * self._grid.turn_interval_us
        # All radios of a repeater would become roots at once, so they wait for its restart.
        is_cut_off = turn_us < since_us and self._backbone.has_radio_parent()
        is_cut_off &= not self._backbone.is_root  # Its partner only acknowledges its records.
        if not self._context.is_repeater:
            self._backbone.estimate_interference(self.reporter.count_unheard_cycles(now_us))
        if parent is None or not (is_cut_off or self.window.has_due_records(False, now_us)):
            return
        if 0 <= parent.turn_us < since_us:
            parent.failure_count += SILENCE_FAILURE_COUNT
            parent.turn_us = DISTANT_PAST_US  # It has to be recruited again, if it still runs.
            if parent.heard_us < since_us:
                parent.heard_us = DISTANT_PAST_US

    def review_evidence(self, now_us: int) -> None:
        """Use more idle windows than one in a long cycle, if this owner is about to expire."""
        slot = self._grid.find_next_slot(now_us + self._clock.offset_us)
        retry_us = (
            EVIDENCE_RETRY_US if self.window.are_windows_idle(now_us) else BUSY_EVIDENCE_RETRY_US
        )
        # A distant repeater captures about one window in five, so the last minutes need the most.
        remaining_share = 2 * (1 - self.reporter.get_unheard_us(now_us) / GONE_TIMEOUT_US)
        if (
            now_us > self._evidence_window_us + remaining_share * retry_us
            and (self._backbone.get_parent() is not None or not self._backbone.is_relay)
            and self.reporter.is_expiring(now_us)
            and not self.window.backoff.is_congested(slot)
        ):
            self._needs_window = self._needs_route = True
            self._evidence_window_us = now_us
            self.add_token()

    def note_rows(self, rows: tuple[Row, ...], slot: int, now_us: int) -> None:
        self.reporter.note_report(rows, now_us)
        self.note_request(slot, now_us)

    def note_request(self, slot: int, now_us: int) -> None:
        if self._grid.get_kind(slot) is SlotKind.WINDOW:
            self._window_row_us = now_us

    def add_token(self) -> None:
        self._token_us -= self._token_period_us

    def note_own_record(self, record: Record, now_us: int) -> None:
        """Send a receipt that this node has just made without waiting for its report slot."""
        if isinstance(record, Receipt):
            self.add_token()
            self._retry_us = now_us

    def note_echo(self, record: Record, now_us: int) -> None:
        if self.window.note_echo(record, now_us):
            self.add_token()

    def note_shutdown(self, deadline_us: int, now_us: int) -> None:
        """Use extra frames for the notice unless a retry can follow the own report slot."""
        grid, offset_us = self._grid, self._clock.offset_us
        slot = self.find_report_slot(grid.find_next_slot(now_us + offset_us))
        last_retry_us = grid.get_start_us(slot) - offset_us + 2 * SPREAD_ROUNDS * grid.round_us
        is_in_time = last_retry_us < deadline_us
        self._retry_us = NEVER_US if is_in_time else now_us

    def start_report(self, slot: int, now_us: int) -> Row | None:
        """Begin this owner's report slot; return the row that is due."""
        reporter, parent = self.reporter, self._backbone.get_parent()
        unheard_cycle_count = reporter.count_unheard_cycles(now_us)
        if parent is not None:
            is_failing = unheard_cycle_count > UNHEARD_CYCLES or parent.is_one_way()
            parent.failure_count = (
                parent.failure_count + 1 if is_failing else parent.failure_count / 2
            )
        self._extra_share *= 1 - EXTRA_SHARE_SMOOTHING
        is_overdue = unheard_cycle_count > OVERDUE_CYCLES or (
            self._repair.unanswered_count > MAX_UNANSWERED_COUNT
            and self._has_admitted_requests(now_us)
        )
        reporter.start_cycle(slot)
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
            now_us >= self._repair.get_due_us() or self._backbone.has_idle_parent(now_us)
        )
        if has_requests:
            self._request_window(now_us)
        elif (
            is_overdue
            and self._is_window_free(WINDOW_ROW_ROUNDS, now_us)
            and not self.window.backoff.is_congested(slot)
        ):
            self._needs_window, self._window_row_us = True, now_us
        return reporter.unechoed_row

    def build_report(self, slot: int, is_extra: bool, now_us: int) -> OutgoingFrame | None:
        state, reporter, backbone = self._state, self.reporter, self._backbone
        if (end := self._get_pending_end()) is not None:
            return self._build_notice(end, slot, now_us)
        if is_extra and not self._has_room(now_us):
            return None
        needs_route = backbone.needs_recruitment(now_us) or (
            is_extra and backbone.needs_advertisement(now_us)
        )
        # A root that has no neighbour may be on another clock, which only the long header shows.
        if needs_route and backbone.get_parent() is None and self._context.rng.random() < 0.5:
            backbone.note_advertisement(False, now_us)
            return self._framer.create_frame(slot, has_clock=True)
        frame = self._framer.create_frame(slot, is_extra and self._framer.has_lagging_neighbour)
        body = frame.body
        if self.window.has_due_records(backbone.is_relay, now_us):
            self.window.add_reservation(body, now_us)
        if needs_route:
            self._needs_window |= not self._add_route(body, now_us)
        if not is_extra:
            self.confirmations.fill_report(body, now_us)
        # A report has room for one item, so mail gets a token before the retry of a row does.
        receipts = [each for each in state.unacknowledged.values() if isinstance(each, Receipt)]
        has_mail_requests = self._has_mail_requests(now_us)
        has_mail = is_extra and (bool(receipts) or has_mail_requests)
        is_due = not is_extra or now_us >= self._retry_us
        if has_mail_requests and reporter.has_many_repeaters and not is_extra:
            self._repair.add_requests(body, 0, now_us, is_mail_only=True)  # No admission delays it.
        if is_due and not has_mail and (own_row := reporter.choose_row(now_us)) is not None:
            reporter.unechoed_row = own_row
            if not is_extra:
                self.voucher.add_sets(body, body.count_bits(Rows((own_row,))), now_us)
            rows = () if is_extra or has_mail_requests else reporter.list_predecessor_rows(now_us)
            counts = range(len(rows) + 1)
            if not any(body.add_item(Rows((*rows[index:], own_row))) for index in counts):
                self._needs_window |= not body.items
                body.add_item(Rows((state.get_row(own_row.address, Form.FIX, now_us),)))
        elif not is_extra:
            self.voucher.add_sets(body, 0, now_us)
        for receipt in receipts if is_due else ():
            body.add_item(create_update(state, receipt))
        # A window carries all requests, and no report destroys it.
        is_stalled = has_mail_requests and self._repair.unanswered_count > 0
        if is_extra:  # Its other reason, such as a lost row, may have lapsed since the draw.
            has_room = bool(body.items) or self._has_admitted_requests(now_us)
        else:
            has_room = not (is_stalled and self._request_window(now_us))
        if has_room:
            self._repair.add_requests(body, 0, now_us)
        if not (body.items or frame.has_clock):
            return None
        if is_extra:
            self.confirmations.fill_spare_room(body, now_us)
            self._spend_token(now_us, has_mail)
            if is_due:
                self._retry_us = (
                    now_us + SPREAD_ROUNDS * self._grid.round_us if receipts else NEVER_US
                )
        return frame

    def build_window(self, slot: int, now_us: int) -> OutgoingFrame | None:
        frame, backbone = self._framer.create_frame(slot), self._backbone
        body, has_due_records = frame.body, self.window.has_due_records(backbone.is_relay, now_us)
        usage = None
        if not (has_due_records and self.window.is_reserved_for_records(slot)):
            usage, self._usage = self._usage, None
            if usage is not None and body.add_item(usage):  # First, or a backlog leaves no room.
                self._add_route(body, now_us)
            elif self.window.backoff.attempt_count and backbone.needs_advertisement(now_us):
                self._add_route(body, now_us)  # Only the relay that it recruits can send an echo.
        if has_due_records or self._needs_window:
            self.window.add_records(body, now_us)
        if self._needs_window:
            self._needs_window = False
            if Route not in map(type, body.items) and (
                self._needs_route
                or backbone.has_radio_parent()
                or backbone.needs_advertisement(now_us)
            ):
                self._add_route(body, now_us)
            self._add_row(body, now_us)
            self.voucher.add_sets(body, 0, now_us)
            self._needs_route = False
            self._repair.add_requests(body, 0, now_us)
            self._repair.unanswered_count = 0
        if not body.items:
            return None
        # A neighbour that vouches for this radio hides the failure from `needs_advertisement`.
        is_failing = self.window.backoff.attempt_count and backbone.has_one_way_parent()
        if is_failing and Route not in map(type, body.items):
            self._add_route(body, now_us)
        # Of a group of unheard radios, whichever frame gets through has to renew them all.
        if self.reporter.get_unheard_us(now_us) > STALE_AGE_US or self.window.are_turns_lost:
            self.voucher.add_sets(body, 0, now_us, None)
        self.confirmations.fill_spare_room(body, now_us)
        if has_due_records:
            self.window.note_attempt(body, slot)
        if usage is not None or not has_due_records:
            self._spend_token(now_us)
        return frame

    def _has_mail_requests(self, now_us: int) -> bool:
        return now_us >= self._repair.get_due_us(is_mail_only=True)

    def _are_requests_stalled(self, now_us: int) -> bool:
        """Return whether extra frames have failed them, or have had no token or room for them."""
        repair = self._repair
        if self._needs_request_window() and self._has_mail_requests(now_us):
            return True
        # Under load hundreds of radios wait, and each hears few of the others' windows.
        return (
            repair.absences.is_dense
            and self._has_mail_requests(now_us - (SPREAD_ROUNDS + 1) * self._grid.round_us)
            and not (self._is_overloaded or self.reporter.are_turns_full())
        )

    def _needs_request_window(self) -> bool:
        """Return whether extra frames have failed, or would: a radio captures few among many."""
        repair, backbone = self._repair, self._backbone
        return not backbone.is_relay and (
            repair.unanswered_count >= MAX_UNANSWERED_COUNT
            or (repair.absences.is_dense and backbone.has_radio_parent())
        )

    def _has_admitted_requests(self, now_us: int) -> bool:
        """No request is answered before the parent relays, so its recruitment gets the tokens."""
        if now_us < self._repair.get_due_us() or self._backbone.has_idle_parent(now_us):
            return False
        is_mail = self._has_mail_requests(now_us)
        if is_mail and self._needs_request_window() and self.window.are_windows_idle(now_us):
            return False  # The request would no longer be due when the window is free.
        # A radio that hears only one congested relay would otherwise never request its mail.
        is_exempt = is_mail and not (self._is_overloaded or self.reporter.are_turns_full())
        return is_exempt or self.admission.is_admitted(is_mail)

    def _is_window_free(self, round_count: int, now_us: int) -> bool:
        return now_us > self._window_row_us + round_count * self._grid.round_us

    def _request_window(self, now_us: int) -> bool:
        """Take a window for requests, unless a neighbour has just had one; return whether."""
        if is_free := self._is_window_free(WINDOW_REQUEST_ROUNDS, now_us):
            self._needs_window, self._window_row_us = True, now_us
            self.add_token()
        return is_free

    def _get_pending_end(self) -> Record | None:
        end = self._state.unacknowledged.get((self._context.address, END))
        return end if end is not None and is_end(end) else None

    def _build_notice(self, end: Record, slot: int, now_us: int) -> OutgoingFrame | None:
        """Return a report with the session's end. Radios that stop together need many windows."""
        frame = self._framer.create_frame(slot)
        body, update = frame.body, create_update(self._state, end)
        has_room = body.count_bits(update) <= body.free_bits
        self._retry_us = now_us + SPREAD_ROUNDS * self._grid.round_us if has_room else NEVER_US
        body.add_item(update)
        if len(self._state.unacknowledged) > 1 or not has_room:  # Those need a window in time.
            body.add_item(Reservation(self._context.address))
        return frame

    def _is_unanswered(self, slot: int, now_us: int) -> bool:
        """While messages congest the mesh, turns have no room for the echo of most rows."""
        needs_retry = self.reporter.needs_retry() or self.reporter.lacks_proof(now_us)
        needs_retry &= not self.window.backoff.is_congested(slot)
        is_omitted = self.reporter.unechoed_row is not None and self.reporter.is_omitted(now_us)
        return needs_retry or is_omitted or self._has_receipts()

    def _has_receipts(self) -> bool:
        return Receipt in map(type, self._state.unacknowledged.values())

    def _has_room(self, now_us: int) -> bool:
        """Return whether the neighbours' extra frames leave room. Mail may take more of it."""
        return self._extra_share < MAX_EXTRA_SHARE or (
            self._extra_share < MAX_MAIL_SHARE
            and (
                self._has_receipts()
                or self._has_mail_requests(now_us)
                or self.reporter.is_omitted(now_us)
            )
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
