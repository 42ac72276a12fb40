"""The cells protocol behind the node interface."""

from collections.abc import Sequence

from cellmesh.protocol.access.switch import Access
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.cells.replica import get_cell_views
from cellmesh.protocol.cells.rows import IDENTITY, STATUS, TELEMETRY, RowDelta
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.effects import Effects, ShutdownCompleted
from cellmesh.protocol.interface import BootContext, OwnerState, OwnerView, WriteState
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.replication.packing import drop_finished_tasks
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.replication.state import NodeState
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
from cellmesh.protocol.wire.frame_codec import FrameBody, decode_body
from cellmesh.protocol.wire.frames import BlockFrame, BlockRole, Offer, ParityFrame, Request

# An upper bound of the time from building a frame to its first symbol: syncs and turnaround.
SEND_LATENCY_US = 100_000
SHUTDOWN_TIMEOUT_US = 27 * SECOND_US
SEQUENCER_AUDIT_INTERVAL_S = 10
SMALL_MESH_AUDIT_INTERVAL_S = 20
OWNERS_PER_AUDIT_SECOND = 12  # Larger meshes audit less often.


class CellNode:
    def __init__(self, boot: BootContext) -> None:
        self._context = NodeContext(boot)
        self._state = NodeState(self._context)
        self._replicator = Replicator(self._state)
        self._transmitter = Transmitter(self._state)
        self._access = Access(self._replicator, self._transmitter)
        self._now_us = 0
        self._audit_us = self._draw_audit_delay_us()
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
        if now_us >= self._audit_us:
            self._run_audit(now_us)
        if not self._complete_shutdown(now_us):
            self._access.handle_timer(now_us)
        self.reaction_delay_us = self._access.reaction_delay_us
        self._update_deadline()

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self._now_us = now_us
        self._access.handle_carrier_sense(now_us, is_busy)
        self._update_deadline()

    def receive_frame(self, arrival_us: int, payload: bytes, rssi_dbm: int) -> bool:
        state, network = self._state, self._context.network
        now_us = self._now_us = max(self._now_us, arrival_us)
        try:
            frame = state.envelope.open_frame(arrival_us, payload)
            if frame is not None:
                body = decode_body(
                    network, frame.frame_type, frame.sender, frame.session_id, frame.body
                )
        except MalformedFrameError:
            frame = None
        if frame is None:
            self.rejected_frame_count += 1
            return False
        state.envelope.accept_frame(frame, arrival_us)
        sent_us = arrival_us - network.radio.airtime_us[len(payload)] - SEND_LATENCY_US
        is_full_power = isinstance(body, RowDelta | Offer | Request | ParityFrame) or (
            isinstance(body, BlockFrame) and body.role is not BlockRole.REPLY
        )
        sender = state.neighbours.note_frame(frame.sender, rssi_dbm, now_us, is_full_power)
        bodies: Sequence[FrameBody] = (body,)
        if isinstance(body, ParityFrame):
            bodies = self._replicator.recover_block_frames(body, sent_us)
        for body in bodies:
            is_new_block = self._replicator.receive_body(frame, body, sender, sent_us, now_us)
            log = state.follower.log
            if isinstance(body, BlockFrame) and log and body.block.header.id.log_id == log.log_id:
                self._access.note_block_frame(body, sender, is_new_block, len(payload), arrival_us)
            elif isinstance(body, Offer):
                self._access.note_offer(body, frame.sender, len(payload), now_us)
            elif isinstance(body, Request):
                self._access.note_request(body, now_us)
        state.replica.note_evidence(frame.sender, sent_us, now_us)
        if self._access.is_deadline_fixed and isinstance(body, RowDelta | ParityFrame):
            return True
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
            self._state.custody.add_own_entry(entry, now_us)
        self._state.unaudited_senders.add(self._context.address)
        self._access.note_message(now_us)
        self._update_deadline()
        return entries[-1].id

    def begin_shutdown(self, now_us: int) -> None:
        self._now_us = now_us
        if not self._state.owner.row.is_ended:
            self._state.owner.end_session(now_us)
            self._state.publisher.clear_retry()
            self._access.note_message(now_us)
            self._shutdown_deadline_us = now_us + SHUTDOWN_TIMEOUT_US
            self._update_deadline()

    def list_owners(self, now_us: int) -> list[OwnerView]:
        return [self._view_owner(now_us, member) for member in self._state.directory.list_members()]

    def get_owner(self, now_us: int, address: int) -> OwnerView | None:
        member = self._state.directory.get_member(address)
        return None if member is None else self._view_owner(now_us, member)

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        return self._state.outbox.states.get(message_id)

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
            self._state.publisher.note_write(copy.kind, copy.sequence, self._now_us)
            self._update_deadline()
        return copy

    def _run_audit(self, now_us: int) -> None:
        state = self._state
        if state.envelope.is_session_exhausted(now_us):
            state.owner.renew_session(now_us, state.owner.row.epoch + 1)
        state.neighbours.expire_neighbours(now_us)
        state.custody.expire_history(now_us)
        self._replicator.audit.audit_log(now_us)
        self._replicator.intake.send_replies(now_us)
        drop_finished_tasks(state, now_us)
        self._audit_us = now_us + self._draw_audit_delay_us()

    def _draw_audit_delay_us(self) -> int:
        interval_s = float(SEQUENCER_AUDIT_INTERVAL_S)
        if not self._state.is_sequencer:
            owner_count = len(self._context.network.roster)
            interval_s = max(SMALL_MESH_AUDIT_INTERVAL_S, owner_count / OWNERS_PER_AUDIT_SECOND)
        return self._context.draw_delay_us(0.75 * interval_s, 1.25 * interval_s)

    def _get_shutdown_us(self) -> int:
        """Stop as soon as the log has the notice and all own messages are acknowledged."""
        state = self._state
        if self._shutdown_deadline_us == NEVER_US:
            return NEVER_US
        is_published = (
            not state.is_row_unlogged(state.owner.row)
            and not state.is_sequencer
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
            self._access.get_deadline_us(self._now_us),
            self._state.replica.next_expiry_us,
            self._audit_us,
            self._get_shutdown_us(),
        )
