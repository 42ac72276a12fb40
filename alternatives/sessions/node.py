"""The cells protocol behind the node interface."""

from alternatives.sessions.cells.mirrored_records import recover_mirrored_cells
from alternatives.sessions.cells.rows import IDENTITY, STATUS, TELEMETRY
from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import NEVER_US, SECOND_US, NodeContext
from alternatives.sessions.gossip.engine import Gossip
from alternatives.sessions.migration import migrate_records
from alternatives.sessions.state import ReplicatedState
from cellmesh.protocol.effects import Effects, ShutdownCompleted
from cellmesh.protocol.interface import BootContext, OwnerView, WriteState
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

SHUTDOWN_TIMEOUT_US = 29 * SECOND_US  # The host stops the node after 30 s.


class CellNode:
    def __init__(self, boot: BootContext) -> None:
        self._context = NodeContext(boot)
        migrate_records(self._context)
        recover_mirrored_cells(self._context)
        self._clock = clock = MeshClock(self._context)
        self._state = ReplicatedState(self._context, clock)
        self._gossip = Gossip(self._context, clock, self._state)
        self._now_us = 0
        self._shutdown_deadline_us = NEVER_US
        self.rejected_frame_count = 0
        # Turns are planned a lap ahead and filled when they start, so this delays no relaying.
        self.reaction_delay_us = self._gossip.grid.round_us // 2
        self.next_deadline_us = self._plan_timer(0)

    def take_effects(self) -> Effects | None:
        return self._context.take_effects()

    def handle_timer(self, now_us: int) -> None:
        self._now_us = now_us
        if now_us >= self._get_shutdown_us():
            self._shutdown_deadline_us = NEVER_US
            self._context.flush_deferred_records()
            self._context.emit_event(ShutdownCompleted())
        else:
            self._gossip.handle_timer(now_us)
        replica = self._state.replica
        if now_us >= replica.next_expiry_us and self._context.effects.transmission is None:
            self._state.expire_owners(now_us)
        self.next_deadline_us = self._plan_timer(now_us + 1)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        if not is_busy:
            self._gossip.uplink.window.backoff.note_idle_window()

    def receive_frame(self, arrival_us: int, payload: bytes, rssi_dbm: int) -> bool:
        self._now_us = max(self._now_us, arrival_us)
        offset_us = self._clock.offset_us
        try:
            is_accepted = self._gossip.receive_frame(arrival_us, payload, rssi_dbm, self._now_us)
        except MalformedFrameError:
            is_accepted = False
        self.rejected_frame_count += not is_accepted
        if not is_accepted and self._clock.offset_us == offset_us:  # A new clock moves all slots.
            return False
        reaction_us = arrival_us + self.reaction_delay_us
        earliest_us = min(self.next_deadline_us, reaction_us)
        self.next_deadline_us = max(self._plan_timer(reaction_us), earliest_us)
        return is_accepted

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        validate_position(latitude, longitude)
        self._begin_write(now_us)
        self._gossip.uplink.reporter.fix_us = now_us
        return self._state.owner.write_position(now_us, latitude, longitude)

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
        message_id = self._state.send_message(now_us, recipient, text)
        self.next_deadline_us = self._plan_timer(now_us + 1)
        return message_id

    def begin_shutdown(self, now_us: int) -> None:
        self._now_us = now_us
        if not self._state.owner.is_ended:
            self._state.owner.end_session(now_us)
            self._shutdown_deadline_us = now_us + SHUTDOWN_TIMEOUT_US
            self._gossip.uplink.note_shutdown(self._shutdown_deadline_us, now_us)
            self.next_deadline_us = self._plan_timer(now_us + 1)

    def list_owners(self, now_us: int) -> list[OwnerView]:
        members = self._state.directory.list_members()
        return [self._state.view_owner(now_us, member) for member in members]

    def get_owner(self, now_us: int, address: int) -> OwnerView | None:
        member = self._state.directory.get_member(address)
        return None if member is None else self._state.view_owner(now_us, member)

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        return self._state.outbox.get_state(message_id)

    def _write_cell(self, now_us: int, kind: int, value: int | str) -> CellCopy:
        self._begin_write(now_us)
        copy = self._state.owner.write_cell(now_us, kind, value)
        self.next_deadline_us = self._plan_timer(now_us + 1)
        return copy

    def _begin_write(self, now_us: int) -> None:
        if self._state.owner.is_ended:
            raise WriteRefusedError("the node is shutting down")
        self._now_us = now_us

    def _get_shutdown_us(self) -> int:
        """Stop once a relay has the last writes and the notice, unless others need this one."""
        is_done = not self._state.unacknowledged_entries and self._gossip.relay is None
        return (
            0 if is_done and self._shutdown_deadline_us != NEVER_US else self._shutdown_deadline_us
        )

    def _plan_timer(self, earliest_slot_us: int) -> int:
        return min(
            self._gossip.plan_slots(earliest_slot_us, self._now_us),
            self._state.replica.next_expiry_us,
            self._get_shutdown_us(),
        )
