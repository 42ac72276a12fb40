"""The cells protocol behind the node interface."""

from dataclasses import replace

from alternatives.rooted.access.switch import Access
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.cells.replica import get_cell_views
from alternatives.rooted.cells.rows import IDENTITY, STATUS, TELEMETRY
from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US, NodeContext
from alternatives.rooted.mesh_size import is_small_mesh
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Role
from cellmesh.protocol.effects import Effects, ShutdownCompleted
from cellmesh.protocol.interface import BootContext, OwnerState, OwnerView, WriteState
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    CellCopy,
    MessageId,
    WriteRefusedError,
    pack_telemetry,
    validate_position,
    validate_telemetry,
    validate_text,
)
from cellmesh.protocol.wire.bits import MalformedFrameError

# An upper bound of the time from building a frame to its first symbol: syncs and turnaround.
SEND_LATENCY_US = 100_000
SHUTDOWN_TIMEOUT_US = 27 * SECOND_US
REVIEW_INTERVAL_S = 4
MEMBERS_PER_REVIEW_SECOND = 20  # Larger meshes review less often.
EXPIRY_INTERVAL_S = 60


class CellNode:
    def __init__(self, boot: BootContext) -> None:
        self._context = NodeContext(boot)
        self._state = NodeState(self._context)
        self._replicator = Replicator(self._state)
        self._transmitter = Transmitter(self._state)
        self._access = Access(self._replicator, self._transmitter)
        self._now_us = 0
        self._review_us = self._draw_review_delay_us()
        self._expiry_us = 0
        self._shutdown_deadline_us = NEVER_US
        self.rejected_frame_count = 0
        self.reaction_delay_us = self._access.reaction_delay_us
        self.next_deadline_us = 0
        self._update_deadline()

    def take_effects(self) -> Effects | None:
        return self._context.take_effects()

    def handle_timer(self, now_us: int) -> None:
        self._now_us = now_us
        state = self._state
        if now_us >= state.replica.next_expiry_us:
            state.replica.expire_owners(now_us)
        if now_us >= self._review_us:
            self._review_state(now_us)
        if not self._complete_shutdown(now_us):
            self._access.handle_timer(now_us)
        self.reaction_delay_us = self._access.reaction_delay_us
        self._update_deadline()

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self._now_us = now_us
        self._access.handle_carrier_sense(now_us, is_busy)
        self._update_deadline()

    def receive_frame(self, arrival_us: int, payload: bytes, rssi_dbm: int) -> bool:
        state, airtime_us = self._state, self._context.radio.airtime_us
        now_us = self._now_us = max(self._now_us, arrival_us)
        try:
            frame = state.envelope.open_frame(arrival_us, payload)
        except MalformedFrameError:
            frame = None
        if frame is None:
            self.rejected_frame_count += 1
            return False
        start_us = arrival_us - airtime_us[len(payload)]
        sent_us = built_us = start_us - SEND_LATENCY_US
        if frame.header.role is Role.PASS:
            built_us -= 2 * (airtime_us[-1] + SEND_LATENCY_US)
        sender = state.neighbours.note_frame(
            frame.sender, rssi_dbm + frame.header.power_reduction_db, now_us
        )
        self._access.note_frame(frame, sender, start_us, arrival_us)
        if not frame.is_on_time:
            frame = self._remove_evidence(frame)
        if frame.content.items:
            items = self._replicator.intake.order_items(frame, now_us)
            if items != frame.content.items:
                frame = frame._replace(content=replace(frame.content, items=items))
        self._replicator.receive_content(frame, sender, built_us, now_us)
        state.replica.note_evidence(frame.sender, sent_us, now_us)
        self._access.note_content(frame, sender, now_us)
        earliest_us = min(self.next_deadline_us, arrival_us + self.reaction_delay_us)
        self._update_deadline()
        self.next_deadline_us = max(self.next_deadline_us, earliest_us)
        return True

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        validate_position(latitude, longitude)
        self._begin_write(now_us)
        return self._finish_write(self._state.owner.write_position(now_us, latitude, longitude))

    def write_telemetry(self, now_us: int, battery_percent: int, temperature_c: int) -> CellCopy:
        validate_telemetry(battery_percent, temperature_c)
        return self._write_cell(now_us, TELEMETRY, pack_telemetry(battery_percent, temperature_c))

    def write_status(self, now_us: int, text: str) -> CellCopy:
        validate_text("status", text, MAX_STATUS_SIZE_BYTES)
        return self._write_cell(now_us, STATUS, text)

    def write_display_name(self, now_us: int, text: str) -> CellCopy:
        validate_text("display name", text, MAX_DISPLAY_NAME_SIZE_BYTES)
        return self._write_cell(now_us, IDENTITY, text)

    def send_message(self, now_us: int, recipient: str, text: str) -> MessageId:
        validate_text("text", text, MAX_MESSAGE_SIZE_BYTES)
        self._begin_write(now_us)
        entries = self._state.outbox.send_message(now_us, recipient, text)
        for entry in entries:
            self._replicator.relaying.add_own_entry(entry, now_us)
        self._replicator.intake.settle_ring(self._context.address, now_us)
        self._access.note_write(now_us)
        self._update_deadline()
        return entries[-1].id

    def begin_shutdown(self, now_us: int) -> None:
        self._now_us = now_us
        if not self._state.owner.row.is_ended:
            self._state.owner.end_session(now_us)
            self._state.publisher.hasten_retry(now_us)
            self._access.note_write(now_us)
            self._shutdown_deadline_us = now_us + SHUTDOWN_TIMEOUT_US
            self._update_deadline()

    def list_owners(self, now_us: int) -> list[OwnerView]:
        return [self._view_owner(now_us, member) for member in self._state.directory.list_members()]

    def get_owner(self, now_us: int, address: int) -> OwnerView | None:
        member = self._state.directory.get_member(address)
        return None if member is None else self._view_owner(now_us, member)

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        return self._state.outbox.states.get(message_id)

    def _remove_evidence(self, frame: Frame) -> Frame:
        """A frame that is not on time may be a replay, whose ages are false.

        Rounds keep what would cost a slot to send again.
        """
        if self._state.schedule is None:
            content = replace(frame.content, own_record=None, records=(), liveness=None)
        elif is_small_mesh(self._context.network):
            content = replace(frame.content, records=(), liveness=None)
        else:
            return frame
        return frame._replace(content=content)

    def _view_owner(self, now_us: int, member: Member) -> OwnerView:
        owner, replica, address = self._state.owner, self._state.replica, member.address
        if address == self._context.address:
            cells = get_cell_views(owner.row, owner.get_tick_age_us(now_us))
            return OwnerView(member, OwnerState.ALIVE, 0, cells)
        heard_us = replica.heard_us[address]
        return OwnerView(
            member,
            replica.get_state(address, now_us),
            None if heard_us == DISTANT_PAST_US else now_us - heard_us,
            replica.get_cells(address, now_us),
        )

    def _write_cell(self, now_us: int, kind: int, value: int | str) -> CellCopy:
        self._begin_write(now_us)
        return self._finish_write(self._state.owner.write_cell(now_us, kind, value))

    def _begin_write(self, now_us: int) -> None:
        if self._state.owner.row.is_ended:
            raise WriteRefusedError("the node is shutting down")
        self._now_us = now_us

    def _finish_write(self, copy: CellCopy) -> CellCopy:
        if self._context.effects.records:
            self._state.publisher.note_write(copy.kind, self._now_us)
            self._access.note_write(self._now_us)
            self._update_deadline()
        return copy

    def _review_state(self, now_us: int) -> None:
        state, replicator = self._state, self._replicator
        if now_us >= self._expiry_us:
            self._expiry_us = now_us + self._context.scale_delay_us(EXPIRY_INTERVAL_S)
            if state.envelope.is_session_exhausted(now_us):
                state.owner.renew_session(now_us, state.owner.row.epoch + 1)
            state.neighbours.expire_neighbours(now_us)
            replicator.relaying.expire_history(now_us)
        state.router.expire_children(now_us)
        replicator.control.review_state(now_us)
        replicator.control.send_replies(now_us)
        self._access.review_route(now_us)
        self._review_us = now_us + self._draw_review_delay_us()

    def _draw_review_delay_us(self) -> int:
        member_count = 0 if self._state.router.is_root else len(self._context.network.roster)
        interval_s = max(REVIEW_INTERVAL_S, member_count / MEMBERS_PER_REVIEW_SECOND)
        return self._context.draw_delay_us(0.75 * interval_s, 1.25 * interval_s)

    def _get_shutdown_us(self) -> int:
        """Stop as soon as a relay has the notice and all own messages are acknowledged."""
        state = self._state
        if self._shutdown_deadline_us == NEVER_US:
            return NEVER_US
        is_published = (
            state.publisher.is_settled
            and not state.router.is_relay
            and WriteState.PENDING not in state.outbox.states.values()
        )
        return max(self._transmitter.idle_us, 0 if is_published else self._shutdown_deadline_us)

    def _complete_shutdown(self, now_us: int) -> bool:
        if now_us < self._get_shutdown_us():
            return False
        self._shutdown_deadline_us = NEVER_US
        self._context.flush_deferred_records()
        self._context.emit_event(ShutdownCompleted())
        return True

    def _update_deadline(self) -> None:
        self.next_deadline_us = min(
            self._access.get_deadline_us(),
            self._state.replica.next_expiry_us,
            self._review_us,
            self._get_shutdown_us(),
        )
