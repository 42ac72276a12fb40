"""The cells protocol behind the node interface."""

from cellmesh.protocol.access.slots import get_slot_grid
from cellmesh.protocol.context import NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import IDENTITY, STATUS, TELEMETRY
from cellmesh.protocol.effects import Effects, ShutdownCompleted
from cellmesh.protocol.interface import BootContext, ConfirmationView, OwnerView, WriteState
from cellmesh.protocol.places import PlaceValue, pack_place
from cellmesh.protocol.roster_interface import RosterChange, RosterEntry, RosterView
from cellmesh.protocol.sync.engine import Gossip
from cellmesh.protocol.sync.limited.engine import LimitedGossip
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_EMERGENCY_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    PLACE_KINDS,
    CellCopy,
    MessageId,
    WriteRefusedError,
    pack_telemetry,
    validate_position,
    validate_telemetry,
    validate_text,
)
from cellmesh.protocol.wire.bits import MalformedFrameError
from cellmesh.protocol.wire.bodies import MessageBodies

SHUTDOWN_TIMEOUT_US = 29 * SECOND_US  # The host stops the node after 30 s.


class CellNode:
    def __init__(self, boot: BootContext) -> None:
        self._context = NodeContext(boot)
        bodies = MessageBodies(boot.provisioning.private_key)
        grid = get_slot_grid(self._context.network)
        self._state = NodeState(self._context, bodies, grid.catch_up_us, grid.gap_timeout_us)
        self._clock = self._state.clock
        is_limited = get_slot_grid(self._context.network).are_turns_limited
        self._gossip = (LimitedGossip if is_limited else Gossip)(self._context, self._state)
        self._now_us = 0
        self._shutdown_deadline_us = NEVER_US
        self.rejected_frame_count = 0
        self.reaction_delay_us = self._gossip.reaction_delay_us
        self.next_deadline_us = self._plan_timer(0)

    def take_effects(self) -> Effects | None:
        if self._context.needs_sync():  # So the next boot's stamps are above all that it stores.
            self._clock.store_time(self._now_us)
        return self._context.take_effects()

    def handle_timer(self, now_us: int) -> None:
        self._now_us = now_us
        if now_us >= self._get_shutdown_us():
            self._shutdown_deadline_us = NEVER_US
            self._context.flush_deferred_records()
            self._context.emit_event(ShutdownCompleted())
        else:
            self._gossip.handle_timer(now_us)
        if now_us >= self._state.next_review_us and self._context.effects.transmission is None:
            self._state.review_timeouts(now_us)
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
        # A new clock moves all slots. A refused frame can bring a network key, or call for one.
        has_key_change = (
            self._context.needs_sync() or self._gossip.key_frame_us < self.next_deadline_us
        )
        if not (is_accepted or self._clock.offset_us != offset_us or has_key_change):
            return False
        reaction_us = arrival_us + self.reaction_delay_us
        earliest_us = min(self.next_deadline_us, reaction_us)
        self.next_deadline_us = max(self._plan_timer(reaction_us), earliest_us)
        return is_accepted

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        validate_position(latitude, longitude)
        self._begin_write(now_us)
        self._gossip.uplink.reporter.fix_us = now_us
        return self._state.write_position(latitude, longitude, now_us)

    def write_telemetry(self, now_us: int, battery_percent: int, temperature_c: int) -> CellCopy:
        validate_telemetry(battery_percent, temperature_c)
        return self._write_cell(now_us, TELEMETRY, pack_telemetry(battery_percent, temperature_c))

    def write_status(self, now_us: int, text: str) -> CellCopy:
        validate_text("status", text, MAX_STATUS_SIZE_BYTES)
        return self._write_cell(now_us, STATUS, text)

    def write_display_name(self, now_us: int, text: str) -> CellCopy:
        validate_text("display name", text, MAX_DISPLAY_NAME_SIZE_BYTES)
        return self._write_cell(now_us, IDENTITY, text)

    def write_emergency(
        self, now_us: int, text: str | None, call_id: str | None = None
    ) -> CellCopy:
        validate_text("emergency text", text or "", MAX_EMERGENCY_SIZE_BYTES)
        self._begin_write(now_us)
        copy = self._state.write_emergency(text, now_us, call_id)
        self.next_deadline_us = self._plan_timer(now_us + 1)
        return copy

    def write_place(self, now_us: int, index: int, place: PlaceValue | None) -> CellCopy:
        return self._write_cell(now_us, PLACE_KINDS[index], pack_place(place))

    def send_message(self, now_us: int, recipient: str, text: str) -> MessageId:
        return self.send_flagged_message(now_us, recipient, text, False, False)

    def send_flagged_message(
        self, now_us: int, recipient: str, text: str, is_urgent: bool, needs_confirmation: bool
    ) -> MessageId:
        validate_text("text", text, MAX_MESSAGE_SIZE_BYTES)
        self._begin_write(now_us)
        message_id = self._state.send_message(
            recipient, text, now_us, is_urgent, needs_confirmation
        )
        self.next_deadline_us = self._plan_timer(now_us + 1)
        return message_id

    def change_roster(self, now_us: int, change: RosterChange) -> RosterEntry:
        self._begin_write(now_us)
        entry = self._state.change_roster(change, now_us)
        self.next_deadline_us = self._plan_timer(now_us + 1)
        return entry

    def validate_signer(self, now_us: int, administrator_key: bytes) -> None:
        self._begin_write(now_us)
        self._state.roster.validate_signer(administrator_key)

    def view_roster(self, now_us: int) -> RosterView:
        return self._state.roster.view_entries(self._state.first_contact_us, now_us)

    def begin_shutdown(self, now_us: int) -> None:
        self._now_us = now_us
        if not self._state.is_ended:
            self._state.end_session(now_us)
            self._shutdown_deadline_us = now_us + SHUTDOWN_TIMEOUT_US
            self._gossip.uplink.note_shutdown(self._shutdown_deadline_us, now_us)
            self.next_deadline_us = self._plan_timer(now_us + 1)

    def list_owners(self, now_us: int) -> list[OwnerView]:
        members = self._state.directory.list_members()
        return [self._state.view_owner(member, now_us) for member in members]

    def get_owner(self, now_us: int, address: int) -> OwnerView | None:
        member = self._state.directory.get_member(address)
        return None if member is None else self._state.view_owner(member, now_us)

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        return self._state.get_message_state(message_id)

    def get_confirmation(self, message_id: MessageId) -> ConfirmationView | None:
        return self._state.get_confirmation(message_id)

    def _write_cell(self, now_us: int, kind: int, value: int | str) -> CellCopy:
        self._begin_write(now_us)
        copy = self._state.write_cell(kind, value, now_us)
        self.next_deadline_us = self._plan_timer(now_us + 1)
        return copy

    def _begin_write(self, now_us: int) -> None:
        if self._state.is_ended:
            raise WriteRefusedError("the node is shutting down")
        if self._state.is_revoked:
            raise WriteRefusedError("this radio is revoked")
        self._now_us = now_us

    def _get_shutdown_us(self) -> int:
        """Stop once a relay has the last writes and the notice, unless others need this one."""
        is_done = (
            self._shutdown_deadline_us != NEVER_US
            and not self._state.unacknowledged
            and self._gossip.relay is None
            and not self._gossip.notices.has_unrelayed_notices(self._now_us)
        )
        return 0 if is_done else self._shutdown_deadline_us

    def _plan_timer(self, earliest_slot_us: int) -> int:
        return min(
            self._gossip.plan_slots(earliest_slot_us, self._now_us),
            self._state.next_review_us,
            self._get_shutdown_us(),
        )
