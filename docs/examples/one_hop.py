"""An example protocol: each write is broadcast once, unencrypted, and nothing is repaired."""

from collections import deque

import msgspec

from cellmesh.protocol import values
from cellmesh.protocol.effects import (
    CellStored,
    Effects,
    MessageDelivered,
    Purpose,
    SessionStarted,
    ShutdownCompleted,
    StoreRecord,
    Transmission,
)
from cellmesh.protocol.interface import BootContext, CellView, OwnerState, OwnerView, WriteState
from cellmesh.protocol.values import CellCopy, CellKind, MessageId

NEVER_US = 1 << 62
MAX_BACKOFF_US = 3_000_000


class Frame(msgspec.Struct, array_like=True):
    copy: CellCopy | None = None
    message: tuple[MessageId, str, str, str] | None = None  # Id, sender, recipient and text.


class OneHopNode:
    reaction_delay_us = 60_000_000  # A received frame never causes a transmission.
    rejected_frame_count = 0

    def __init__(self, context: BootContext) -> None:
        if context.options:
            raise ValueError(f"unknown options {sorted(context.options)}")
        self.next_deadline_us = NEVER_US
        self._rng = context.rng
        self._provisioning = context.provisioning
        self._member = context.provisioning.member
        self._members = {**context.provisioning.network.roster, self._member.address: self._member}
        self._epoch = int(context.stored_records.get("epoch", b"0")) + 1
        self._session_id = context.rng.getrandbits(32)
        self._sequence = 0
        self._copies: dict[int, dict[int, CellCopy]] = {}  # By owner and kind.
        self._queue: deque[Transmission] = deque()
        self._effects = Effects(
            records=[StoreRecord("epoch", b"%d" % self._epoch)],
            events=[SessionStarted(self._epoch, self._session_id)],
        )

    def take_effects(self) -> Effects:
        effects, self._effects = self._effects, Effects()
        return effects

    def handle_timer(self, now_us: int) -> None:
        self.next_deadline_us = NEVER_US
        self._effects.sense_carrier = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        if not is_busy:
            self._effects.transmission = self._queue.popleft()
        if self._queue:
            self._schedule_attempt(now_us)

    def receive_frame(self, arrival_us: int, payload: bytes, rssi_dbm: int) -> bool:
        try:
            frame = msgspec.msgpack.decode(payload, type=Frame)
        except (msgspec.DecodeError, UnicodeDecodeError):
            self.rejected_frame_count += 1
            return False
        if copy := frame.copy:
            self._copies.setdefault(copy.owner, {})[copy.kind] = copy
            self._effects.shown_copies.append(copy)
        if frame.message and frame.message[2] in (self._member.name, *self._member.channels):
            self._effects.events.append(MessageDelivered(*frame.message))
        return True

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        values.validate_position(latitude, longitude)
        value = values.pack_position(latitude, longitude)
        return self._write_cell(now_us, CellKind.POSITION, value, Purpose.POSITIONS)

    def write_telemetry(self, now_us: int, battery_percent: int, temperature_c: int) -> CellCopy:
        values.validate_telemetry(battery_percent, temperature_c)
        value = values.pack_telemetry(battery_percent, temperature_c)
        return self._write_cell(now_us, CellKind.TELEMETRY, value, Purpose.TELEMETRY)

    def write_status(self, now_us: int, text: str) -> CellCopy:
        values.validate_text("status", text, values.MAX_STATUS_SIZE_BYTES)
        return self._write_cell(now_us, CellKind.STATUS, text, Purpose.TELEMETRY)

    def write_display_name(self, now_us: int, text: str) -> CellCopy:
        values.validate_text("display_name", text, values.MAX_DISPLAY_NAME_SIZE_BYTES)
        return self._write_cell(now_us, CellKind.IDENTITY, text, Purpose.LIVENESS)

    def send_message(self, now_us: int, recipient: str, text: str) -> MessageId:
        values.validate_text("text", text, values.MAX_MESSAGE_SIZE_BYTES)
        self._sequence += 1
        message_id = MessageId(self._member.address, self._session_id, self._sequence)
        frame = Frame(message=(message_id, self._member.name, recipient, text))
        self._enqueue_frame(now_us, frame, Purpose.MESSAGES)
        key = f"message/{self._epoch}/{self._sequence}"
        self._effects.records.append(StoreRecord(key, text.encode(), message_id))
        return message_id

    def begin_shutdown(self, now_us: int) -> None:
        self._effects.events.append(ShutdownCompleted())

    def list_owners(self, now_us: int) -> list[OwnerView]:
        return [self._create_view(address) for address in sorted(self._members)]

    def get_owner(self, now_us: int, address: int) -> OwnerView | None:
        return self._create_view(address) if address in self._members else None

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        return WriteState.PENDING  # This protocol has no acknowledgements.

    def _create_view(self, address: int) -> OwnerView:
        copies = self._copies.get(address, {})
        cells = {CellKind(kind): CellView(copy, None) for kind, copy in copies.items()}
        state = OwnerState.ALIVE if cells else OwnerState.CATCHING_UP
        return OwnerView(self._members[address], state, None, cells)

    def _write_cell(self, now_us: int, kind: int, value: int | str, purpose: Purpose) -> CellCopy:
        self._sequence += 1
        address = self._member.address
        copy = CellCopy(address, kind, self._epoch, self._session_id, self._sequence, value)
        self._enqueue_frame(now_us, Frame(copy), purpose)
        self._copies.setdefault(address, {})[kind] = copy
        self._effects.records.append(StoreRecord(f"cell/{kind}", str(value).encode(), copy))
        self._effects.events.append(CellStored(copy))
        return copy

    def _enqueue_frame(self, now_us: int, frame: Frame, purpose: Purpose) -> None:
        payload = msgspec.msgpack.encode(frame)
        if len(payload) >= len(self._provisioning.network.radio.airtime_us):
            raise values.WriteRefusedError(f"size_bytes={len(payload)} does not fit in a frame")
        if not self._queue:
            self._schedule_attempt(now_us)
        power_dbm = self._provisioning.max_tx_power_dbm
        self._queue.append(Transmission(payload, power_dbm, {purpose: len(payload)}))

    def _schedule_attempt(self, now_us: int) -> None:
        """Wait until any own frame has ended, and then for a random backoff."""
        radio = self._provisioning.network.radio
        idle_us = now_us + radio.airtime_us[-1] + 2 * radio.turnaround_us
        self.next_deadline_us = idle_us + self._rng.randrange(MAX_BACKOFF_US)
