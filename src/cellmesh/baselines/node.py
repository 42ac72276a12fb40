"""The application layer of a flooding node: own cells, messages and reads."""

import json
from dataclasses import dataclass

from cellmesh.baselines.node_table import NodeTable
from cellmesh.baselines.options import FloodingOptions
from cellmesh.baselines.packet import (
    ATTEMPT_MODULUS,
    EPOCH_MODULUS,
    PORT_PURPOSES,
    Packet,
    Port,
    hash_channel,
)
from cellmesh.baselines.reports import ReportSchedule, measure_distance_m
from cellmesh.baselines.router import History, Router
from cellmesh.baselines.transmitter import SECOND_US
from cellmesh.protocol import effects, values
from cellmesh.protocol.effects import Effects, Purpose, StoreRecord, Transmission
from cellmesh.protocol.interface import BootContext, CellView, OwnerState, OwnerView, WriteState
from cellmesh.protocol.values import CellCopy, CellKind, MessageId, WriteRefusedError

PROCESSING_DELAY_US = 7_000
GATE_RECHECK_INTERVAL_US = 5 * SECOND_US
MAINTENANCE_INTERVAL_US = 30 * SECOND_US
REPORTED_KINDS = (CellKind.POSITION, CellKind.TELEMETRY, CellKind.IDENTITY)
# Margin for the difference between `measure_distance_m` and the true distance.
POSITION_TOLERANCE_SHARE = 0.99
EPOCH_KEY = "flooding/epoch"


def get_cell_key(kind: CellKind) -> str:
    return f"flooding/cell/{kind.name.lower()}"


@dataclass(slots=True)
class DirectResend:
    packet: Packet
    deadline_us: int


class FloodingNode:
    """A `MeshNode` that floods each write once. It repairs nothing and gives no gap notices.

    A write counts as acknowledged when a relay of it is heard: the originals' implicit ACK.
    """

    reaction_delay_us = PROCESSING_DELAY_US

    def __init__(self, context: BootContext, options: FloodingOptions, router: Router) -> None:
        self.next_deadline_us = 0
        self.rejected_frame_count = 0
        self._provisioning = context.provisioning
        self._member = context.provisioning.member
        self._options = options
        self._router = router
        self._effects: Effects | None = None
        self._table = NodeTable(context.provisioning.network, options.node_table_size)
        self._schedule = ReportSchedule(context, options)
        self._channels = {hash_channel(channel): channel for channel in self._member.channels}
        self._session_id = context.rng.getrandbits(32)
        self._epoch = (int(context.stored_records.get(EPOCH_KEY, b"0")) + 1) % EPOCH_MODULUS
        self._own_cells: dict[CellKind, tuple[CellCopy, int | None]] = {}  # With the write time.
        self._cell_packets: dict[int, Packet] = {}  # The last broadcast of each cell.
        self._acknowledged_sequences: dict[int, int] = {}
        self._message_count = 0
        self._message_states: dict[int, WriteState] = {}
        self._resends: dict[int, DirectResend] = {}
        self._delivered_ids: History[MessageId, None] = History()
        self._maintenance_us = 0
        self._start_session(context)

    def take_effects(self) -> Effects | None:
        taken, self._effects = self._effects, None
        return taken

    def handle_timer(self, now_us: int) -> None:
        if now_us >= self._maintenance_us:
            self._evict_owners(now_us)
            self._send_due_reports(now_us)
        self._resend_direct_messages(now_us)
        self._router.send_due_retries(now_us)
        if now_us >= self._router.transmitter.deadline_us:
            self._router.transmitter.begin_carrier_sense()
            self._get_effects().sense_carrier = True
        self._update_deadline()

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        if frame := self._router.transmitter.handle_carrier_sense(now_us, is_busy):
            size_bytes = len(frame.payload)
            content_size_bytes = frame.packet.get_content_size_bytes()
            self._get_effects().transmission = Transmission(
                frame.payload,
                self._provisioning.max_tx_power_dbm,
                {
                    PORT_PURPOSES[frame.packet.port]: content_size_bytes,
                    Purpose.OVERHEAD: size_bytes - content_size_bytes,
                },
                frame.packet.list_message_ids(),
                frame.packet.list_row_owners(),
            )
        elif self._router.transmitter.is_sensing():
            self._get_effects().sense_carrier = True
        self._update_deadline()

    def receive_frame(self, arrival_us: int, payload: bytes, rssi_dbm: int) -> bool:
        self._router.record_airtime(arrival_us, len(payload))
        packet, must_process = self._router.route_frame(arrival_us, payload, rssi_dbm)
        if packet is None:
            self.rejected_frame_count += 1
        elif packet.source == self._member.address:
            self._handle_own_packet(packet)
        elif must_process:
            self._process_packet(arrival_us, packet)
        earliest_us = min(self.next_deadline_us, arrival_us + PROCESSING_DELAY_US)
        self._update_deadline()
        self.next_deadline_us = max(self.next_deadline_us, earliest_us)
        return packet is not None

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        values.validate_position(latitude, longitude)
        value = values.pack_position(latitude, longitude)
        if CellKind.POSITION in self._own_cells:
            stored_value = int(self._own_cells[CellKind.POSITION][0].value)
            tolerance_m = self._provisioning.network.position_tolerance_m
            if measure_distance_m(value, stored_value) <= tolerance_m * POSITION_TOLERANCE_SHARE:
                value = stored_value
        return self._write_reported_cell(now_us, CellKind.POSITION, value)

    def write_telemetry(self, now_us: int, battery_percent: int, temperature_c: int) -> CellCopy:
        values.validate_telemetry(battery_percent, temperature_c)
        value = values.pack_telemetry(battery_percent, temperature_c)
        return self._write_reported_cell(now_us, CellKind.TELEMETRY, value)

    def write_status(self, now_us: int, text: str) -> CellCopy:
        values.validate_text("status", text, values.MAX_STATUS_SIZE_BYTES)
        return self._write_text_cell(now_us, CellKind.STATUS, text)

    def write_display_name(self, now_us: int, text: str) -> CellCopy:
        values.validate_text("display_name", text, values.MAX_DISPLAY_NAME_SIZE_BYTES)
        return self._write_text_cell(now_us, CellKind.IDENTITY, text)

    def send_message(self, now_us: int, recipient: str, text: str) -> MessageId:
        values.validate_text("text", text, values.MAX_MESSAGE_SIZE_BYTES)
        number = self._message_count
        message_id = MessageId(self._member.address, self._session_id, number)
        packet = Packet(Port.CHANNEL_TEXT, *message_id, attempt=0, value=text)
        if recipient.startswith("#"):
            packet = packet._replace(channel_hash=hash_channel(recipient))
        else:
            destination = self._table.find_address(recipient)
            if destination is None or destination == self._member.address:
                raise WriteRefusedError(f"recipient={recipient!r} is not another known node")
            packet = packet._replace(port=Port.DIRECT_TEXT, destination=destination)
        self._message_count += 1
        self._message_states[number] = WriteState.PENDING
        self._message_states.pop(number - values.RING_SIZE, None)
        self._send_message_packet(now_us, packet)
        self._update_deadline()
        return message_id

    def begin_shutdown(self, now_us: int) -> None:
        self._get_effects().events.append(effects.ShutdownCompleted())

    def list_owners(self, now_us: int) -> list[OwnerView]:
        addresses = sorted(self._table.list_addresses() | {self._member.address})
        return [owner for address in addresses if (owner := self.get_owner(now_us, address))]

    def get_owner(self, now_us: int, address: int) -> OwnerView | None:
        if address != self._member.address:
            return self._table.get_owner(now_us, address)
        cells: dict[int, CellView] = {
            kind: CellView(copy, None if written_us is None else now_us - written_us)
            for kind, (copy, written_us) in self._own_cells.items()
        }
        return OwnerView(self._member, OwnerState.ALIVE, 0, cells)

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        if message_id[:2] != (self._member.address, self._session_id):
            return None
        return self._message_states.get(message_id.number)

    def _get_effects(self) -> Effects:
        if self._effects is None:
            self._effects = Effects()
        return self._effects

    def _update_deadline(self) -> None:
        deadline_us = min(self._maintenance_us, self._router.get_deadline_us())
        for resend in self._resends.values():
            deadline_us = min(deadline_us, resend.deadline_us)
        self.next_deadline_us = deadline_us

    def _start_session(self, context: BootContext) -> None:
        self._get_effects().records.append(StoreRecord(EPOCH_KEY, b"%d" % self._epoch))
        self._get_effects().events.append(effects.SessionStarted(self._epoch, self._session_id))
        for kind in CellKind:
            if record := context.stored_records.get(get_cell_key(kind)):
                origin = CellCopy(*json.loads(record))
                self._store_cell(None, kind, origin.value, origin)
        if CellKind.IDENTITY not in self._own_cells:
            self._store_cell(0, CellKind.IDENTITY, self._member.name)

    def _store_cell(
        self, now_us: int | None, kind: CellKind, value: int | str, origin: CellCopy | None = None
    ) -> CellCopy:
        sequence = 0
        if kind in self._own_cells:
            previous = self._own_cells[kind][0]
            if previous.value == value:
                return previous
            sequence = previous.sequence + 1
        address = self._member.address
        copy = CellCopy(address, int(kind), self._epoch, self._session_id, sequence, value)
        self._own_cells[kind] = copy, now_us
        record = StoreRecord(get_cell_key(kind), json.dumps(origin or copy).encode(), copy)
        self._get_effects().records.append(record)
        self._get_effects().events.append(effects.CellStored(copy, origin))
        return copy

    def _write_reported_cell(self, now_us: int, kind: CellKind, value: int) -> CellCopy:
        copy = self._store_cell(now_us, kind, value)
        self._send_due_reports(now_us)
        self._update_deadline()
        return copy

    def _write_text_cell(self, now_us: int, kind: CellKind, text: str) -> CellCopy:
        copy = self._store_cell(now_us, kind, text)
        self._broadcast_cell(now_us, copy)
        self._update_deadline()
        return copy

    def _send_due_reports(self, now_us: int) -> None:
        self._maintenance_us = now_us + MAINTENANCE_INTERVAL_US
        for kind in REPORTED_KINDS:
            if kind not in self._own_cells:
                continue
            copy = self._own_cells[kind][0]
            if not self._schedule.is_due(now_us, copy, self._table.get_online_count()):
                continue
            utilization_percent = self._router.transmitter.utilization.get_percent(now_us)
            if utilization_percent >= self._options.utilization_gate_percent:
                self._maintenance_us = now_us + GATE_RECHECK_INTERVAL_US
                return
            self._broadcast_cell(now_us, copy)

    def _broadcast_cell(self, now_us: int, copy: CellCopy) -> None:
        attempt = 0
        if previous := self._cell_packets.get(copy.kind):
            self._router.cancel_packet(previous)
            attempt = (previous.attempt + 1) % ATTEMPT_MODULUS
        member = self._member if copy.kind == CellKind.IDENTITY else None
        packet = self._cell_packets[copy.kind] = Packet.from_cell_copy(copy, attempt, member)
        self._schedule.record_report(now_us, copy)
        self._router.send_packet(now_us, packet)

    def _send_message_packet(self, now_us: int, packet: Packet) -> None:
        if packet.port is Port.DIRECT_TEXT:
            if packet.attempt + 1 < self._options.direct_attempts:
                deadline_us = now_us + round(self._options.direct_timeout_s * SECOND_US)
                self._resends[packet.number] = DirectResend(packet, deadline_us)
            elif packet.attempt > 0:
                self._router.forget_route(packet.destination)
        self._router.send_packet(now_us, packet)

    def _resend_direct_messages(self, now_us: int) -> None:
        for resend in [each for each in self._resends.values() if each.deadline_us <= now_us]:
            packet = self._resends.pop(resend.packet.number).packet
            self._router.cancel_packet(packet)
            self._send_message_packet(now_us, packet._replace(attempt=packet.attempt + 1))

    def _evict_owners(self, now_us: int) -> None:
        for address in self._table.evict_owners(now_us):
            self._get_effects().events.append(effects.OwnerGone(address))

    def _handle_own_packet(self, packet: Packet) -> None:
        if packet.session_id != self._session_id or packet.port is Port.RECEIPT:
            return
        if packet.port > Port.STATUS:
            self._acknowledge_message(packet.number)
        elif packet.number > self._acknowledged_sequences.get(packet.port, -1):
            self._acknowledged_sequences[packet.port] = packet.number
            self._get_effects().events.append(effects.CellAcknowledged(packet.get_cell_copy()))

    def _acknowledge_message(self, number: int) -> None:
        if self._message_states.get(number) is WriteState.PENDING:
            self._message_states[number] = WriteState.ACKNOWLEDGED
            message_id = MessageId(self._member.address, self._session_id, number)
            self._get_effects().events.append(effects.MessageAcknowledged(message_id))

    def _process_packet(self, now_us: int, packet: Packet) -> None:
        if copy := self._table.record_packet(now_us, packet):
            self._get_effects().shown_copies.append(copy)
        if self._options.node_table_size:
            self._evict_owners(now_us)
        if packet.port is Port.CHANNEL_TEXT:
            if channel := self._channels.get(packet.channel_hash):
                self._deliver_message(packet, channel)
        elif packet.destination != self._member.address:
            return
        elif packet.port is Port.DIRECT_TEXT:
            self._deliver_message(packet, self._member.name)
            receipt = packet._replace(
                port=Port.RECEIPT, source=packet.destination, destination=packet.source, value=0
            )
            self._router.send_packet(now_us, receipt)
        elif packet.session_id == self._session_id:
            self._handle_receipt(packet.number)

    def _deliver_message(self, packet: Packet, recipient: str) -> None:
        message_id = MessageId(packet.source, packet.session_id, packet.number)
        if message_id not in self._delivered_ids:
            self._delivered_ids.add_entry(message_id, None)
            sender_name = self._table.get_member(packet.source).name
            self._get_effects().events.append(
                effects.MessageDelivered(message_id, sender_name, recipient, str(packet.value))
            )

    def _handle_receipt(self, number: int) -> None:
        self._resends.pop(number, None)
        self._acknowledge_message(number)
        if self._message_states.get(number) is WriteState.ACKNOWLEDGED:
            self._message_states[number] = WriteState.DELIVERED
            message_id = MessageId(self._member.address, self._session_id, number)
            self._get_effects().events.append(effects.ReceiptReceived(message_id))
