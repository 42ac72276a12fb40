"""Gives a node timed transmission and timestamped reception on a modem that has neither.

A node adopts any later mesh clock, so a frame that seems early would speed that clock up at each
hop. Every estimate here therefore errs on the late side. See journal/serial-modem.md.
"""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from cellmesh.channel.airtime import MAX_PAYLOAD_SIZE_BYTES, compute_radio_timing
from cellmesh.live.clock import MeshClock
from cellmesh.live.messages import CarrierSensed, FrameReceived, Message, SenseCarrier, Transmit
from cellmesh.live.modem import kiss
from cellmesh.live.modem.connection import ModemConnection, ModemError
from cellmesh.live.modem.kiss import Command, Hardware, KissFrame
from cellmesh.protocol.access.slots import CLOCK_ERROR_US
from cellmesh.protocol.context import SYNC_DURATION_US
from cellmesh.scenario.link_snrs import estimate_signal_dbm
from cellmesh.scenario.model import RadioConfig

# The node's clock runs this far ahead, so that it builds a frame and the UART carries it (22 ms for
# 255 bytes) before its slot starts.
REQUEST_LEAD_US = 50_000
MAX_LATENESS_US = SYNC_DURATION_US + CLOCK_ERROR_US  # A later frame would overlap the next slot.
LATENCY_SAMPLE_COUNT = 16
CHECK_INTERVAL_US = 2_000_000
MAX_UNANSWERED_CHECK_COUNT = 3  # The modem drops a response while its output queue is full.
RECONNECT_DELAY_S = 1
WARNING_INTERVAL_US = 60_000_000

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class FrameCounts:
    sent: int = 0  # Confirmed by the modem.
    late: int = 0  # Not sent, because they would have missed their slot.
    received: int = 0


class ModemDriver:
    """`send_to_node` gets the received frames and the results of carrier sense."""

    _connection: ModemConnection

    def __init__(
        self,
        port_path: str,
        radio: RadioConfig,
        clock: MeshClock,
        send_to_node: Callable[[Message], None],
    ) -> None:
        self.counts = FrameCounts()
        self._port_path = port_path
        self._radio = radio
        self._timing = compute_radio_timing(radio)
        self._clock = clock
        self._send_to_node = send_to_node
        self._requests: asyncio.Queue[Transmit | SenseCarrier] | None = None  # While connected.
        self._tx_power_dbm: int | None = None
        self._transmission_end_us = 0  # Of the latest frame, on a modem without any latency.
        self._latencies_us: deque[int] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._sense_result: CarrierSensed | None = None  # It waits for the modem's answer.
        self._packet: KissFrame | None = None  # It waits for its signal report.
        self._unanswered_check_count = 0
        self._has_lost_settings = False
        self._next_warning_us = 0

    @property
    def latency_us(self) -> int | None:
        """The least recent time from a frame's release to the modem's TX done, less the airtime."""
        return min(self._latencies_us, default=None)

    def submit_request(self, request: Transmit | SenseCarrier) -> None:
        """Without a connection, `request` is dropped."""
        if self._requests is not None:
            self._requests.put_nowait(request)

    async def connect(self) -> None:
        """Raise `ModemError` on failure."""
        with contextlib.ExitStack() as stack:
            self._connection = ModemConnection(self._port_path, self._clock, self._handle_frame)
            stack.callback(self._connection.close)
            await self._connection.configure_modem(self._radio)
            stack.pop_all()
        self._requests = asyncio.Queue()
        self._tx_power_dbm = self._sense_result = self._packet = None
        self._unanswered_check_count, self._has_lost_settings = 0, False
        self._latencies_us.clear()

    async def run(self) -> None:
        """Call after `connect`. Run until cancelled, and reconnect after each failure."""
        while True:
            try:
                await self._serve_requests()
            except ModemError as error:
                _logger.warning("the modem on %s failed: %s; reconnecting", self._port_path, error)
            finally:
                self._requests = None
                self._connection.close()
            await self._reconnect()

    async def _reconnect(self) -> None:
        logged_cause = None
        while self._requests is None:
            await asyncio.sleep(RECONNECT_DELAY_S)
            try:
                await self.connect()
            except ModemError as error:
                if str(error) != logged_cause:
                    _logger.warning("cannot use %s: %s; retrying", self._port_path, error)
                logged_cause = str(error)
        _logger.info("the modem on %s is connected again", self._port_path)

    async def _serve_requests(self) -> None:
        """One at a time, because any other command would release a packet that is waiting."""
        assert self._requests is not None
        check_us = 0
        while True:
            if self._clock.read_us() >= check_us:
                self._check_modem()
                check_us = self._clock.read_us() + CHECK_INTERVAL_US
            try:
                async with asyncio.timeout(self._clock.compute_delay_s(check_us)):
                    request = await self._requests.get()
            except TimeoutError:
                continue
            if isinstance(request, Transmit):
                await self._transmit(request)
            else:
                await self._sense_carrier(request)

    def _check_modem(self) -> None:
        if self._has_lost_settings:
            raise ModemError("it has lost its settings, as at a reboot")
        if self._unanswered_check_count >= MAX_UNANSWERED_CHECK_COUNT:
            raise ModemError("it has stopped answering")
        self._unanswered_check_count += 1
        self._connection.write_bytes(kiss.encode_hardware_frame(Hardware.GET_RADIO))

    async def _transmit(self, request: Transmit) -> None:
        """Write the packet early, and its last byte on time: the parser has no timeout."""
        connection, clock, payload = self._connection, self._clock, request.payload
        turnaround_us = self._timing.turnaround_us
        release_us = request.time_us + turnaround_us - min(self.latency_us or 0, turnaround_us)
        deadline_us = release_us + MAX_LATENESS_US
        if request.tx_power_dbm != self._tx_power_dbm:
            await clock.sleep_until(self._transmission_end_us + turnaround_us)
            power = request.tx_power_dbm.to_bytes(1, signed=True)
            connection.write_bytes(kiss.encode_hardware_frame(Hardware.SET_TX_POWER, power))
            self._tx_power_dbm = request.tx_power_dbm
        frame = kiss.encode_frame(Command.DATA, payload)
        start_us = max(clock.read_us(), connection.idle_us)
        if start_us + kiss.compute_serial_duration_us(len(frame)) > deadline_us:
            self._count_late_frame()
            return
        connection.write_bytes(frame.removesuffix(kiss.FRAME_END))
        await clock.sleep_until(release_us)
        if (now_us := clock.read_us()) > deadline_us:
            connection.discard_packet(len(payload))
            self._count_late_frame()
        else:
            connection.write_bytes(kiss.FRAME_END)
            self._transmission_end_us = now_us + self._timing.airtime_us[len(payload)]

    async def _sense_carrier(self, request: SenseCarrier) -> None:
        """The firmware has no CAD. It tells whether the receiver has detected a preamble."""
        end_us = request.time_us + self._timing.carrier_sense_us
        await self._clock.sleep_until(end_us)
        self._sense_result = CarrierSensed(request.node, end_us, True)
        self._connection.write_bytes(kiss.encode_hardware_frame(Hardware.IS_CHANNEL_BUSY))

    def _count_late_frame(self) -> None:
        self.counts.late += 1
        if self.counts.late > 1 and (now_us := self._clock.read_us()) >= self._next_warning_us:
            self._next_warning_us = now_us + WARNING_INTERVAL_US
            _logger.warning(
                "the host is too slow for the modem: %d of %d frames have missed their slot and "
                "were not sent",
                *(self.counts.late, self.counts.late + self.counts.sent),
            )

    def _handle_frame(self, frame: KissFrame) -> None:
        is_hardware = frame.command == Command.HARDWARE and frame.data
        code, data = (frame.data[0], frame.data[1:]) if is_hardware else (None, b"")
        if self._packet:
            self._deliver_packet(self._packet, data if code == Hardware.SIGNAL_REPORT else b"")
            self._packet = None
        if frame.command == Command.DATA and 0 < len(frame.data) <= MAX_PAYLOAD_SIZE_BYTES:
            self._packet = frame
        elif code == Hardware.TX_DONE and data == b"\x01":
            self.counts.sent += 1
            self._latencies_us.append(max(0, frame.start_us - self._transmission_end_us))
        elif code == Hardware.TX_DONE:
            _logger.warning("the modem on %s reports a failed transmission", self._port_path)
        elif code == Hardware.GET_RADIO | kiss.RESPONSE_FLAG:
            self._unanswered_check_count = 0
            self._has_lost_settings = data != kiss.encode_radio(self._radio)
        elif code == Hardware.IS_CHANNEL_BUSY | kiss.RESPONSE_FLAG and self._sense_result:
            self._sense_result.is_busy = data != b"\x00"
            self._send_to_node(self._sense_result)
            self._sense_result = None

    def _deliver_packet(self, packet: KissFrame, report: bytes) -> None:
        """Its first byte is never earlier than its last symbol, with a UART or with native USB."""
        self.counts.received += 1
        signal_dbm = decode_signal_dbm(self._radio, report)
        self._send_to_node(FrameReceived(packet.start_us, packet.data, signal_dbm))


def decode_signal_dbm(radio: RadioConfig, report: bytes) -> int:
    """A packet whose signal report was lost counts as barely received."""
    if len(report) != kiss.SIGNAL_REPORT_FORMAT.size:
        return round(radio.sensitivity_dbm)
    snr_steps, rssi_dbm = kiss.SIGNAL_REPORT_FORMAT.unpack(report)
    return round(estimate_signal_dbm(radio, rssi_dbm, snr_steps / kiss.SNR_STEPS_PER_DB))
