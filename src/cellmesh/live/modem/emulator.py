"""An emulator of MeshCore's KISS modem, between a pseudo-terminal and the channel process.

It starts with the firmware's defaults, and is on the mesh's channel only while it has the mesh's
modem setting. It answers the radio's commands, and none of those for cryptography or sensors.
"""

import asyncio
import math
import os
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from cellmesh.channel.airtime import MAX_PAYLOAD_SIZE_BYTES, TURNAROUND_US, compute_airtime_us
from cellmesh.live.clock import MeshClock
from cellmesh.live.messages import Message, SenseCarrier, Transmit
from cellmesh.live.modem import kiss
from cellmesh.live.modem.kiss import Command, ErrorCode, Hardware, KissDecoder, KissFrame
from cellmesh.live.modem.pseudo_terminal import PseudoTerminal
from cellmesh.scenario.limits import MIN_TX_POWER_DBM
from cellmesh.scenario.model import RadioConfig

FIRMWARE_VERSION = 2
DEVICE_NAME = b"cellmesh emulator"
MAX_SNR_DB = 12  # A LoRa chip's estimate saturates near this.
MIN_NOISE_FLOOR_DBM = -120  # The firmware reports no lower one.
DELAY_UNIT_US = 10_000
CHANNEL_TIMEOUT_S = 1  # The channel process may be restarting.
# A real board's setting at power-on depends on its build.
POWER_ON_RADIO = RadioConfig(869.618, 8, 62.5, 5, 32)

_DATA_SIZES_BYTES: dict[int, int] = {
    Hardware.SET_RADIO: kiss.RADIO_FORMAT.size,
    Hardware.SET_TX_POWER: 1,
    Hardware.GET_AIRTIME: 1,
    Hardware.SET_SIGNAL_REPORT: 1,
}


@dataclass(slots=True)
class _Settings:
    """A reboot restores these defaults."""

    radio_data: bytes = bytes(kiss.RADIO_FORMAT.size)  # As last requested.
    chip_radio: RadioConfig = POWER_ON_RADIO
    tx_power_data: bytes | None = None
    tx_delay: int = 50  # In `DELAY_UNIT_US`.
    persistence: int = 63  # Of 255.
    slot_time: int = 10
    is_full_duplex: bool = False
    has_signal_reports: bool = True


class ModemEmulator:
    """One time powered on. `send_to_channel` gets the radio's requests."""

    def __init__(
        self,
        port_path: Path,
        node: int,
        radio: RadioConfig,
        max_tx_power_dbm: int,
        clock: MeshClock,
        send_to_channel: Callable[[Message], None],
    ) -> None:
        self._node = node
        self._radio = radio
        self._max_tx_power_dbm = max_tx_power_dbm
        self._clock = clock
        self._send_to_channel = send_to_channel
        self._identity = os.urandom(32)
        self._settings = _Settings()
        self._decoder = KissDecoder()
        self._tasks: set[asyncio.Task[None]] = set()
        self._has_pending_packet = False
        self._lock_results: list[asyncio.Future[bool]] = []
        self._terminal = PseudoTerminal(port_path, clock, self._handle_byte)

    def close(self) -> None:
        self._cancel_tasks()
        self._terminal.close()

    def receive_packet(self, time_us: int, payload: bytes, signal_dbm: int) -> None:
        if self._is_on_channel:
            self._terminal.send_bytes(time_us, kiss.encode_frame(Command.DATA, payload))
            if self._settings.has_signal_reports:
                report = encode_signal_report(self._radio, signal_dbm)
                self._send_response(time_us, Hardware.SIGNAL_REPORT, report)

    def complete_lock_query(self, is_locked: bool) -> None:
        for result in self._lock_results:
            if not result.done():
                result.set_result(is_locked)

    @property
    def _is_on_channel(self) -> bool:
        return self._settings.radio_data == kiss.encode_radio(self._radio)

    def _handle_byte(self, byte: int, time_us: int) -> None:
        if frame := self._decoder.feed_byte(byte, time_us):
            self._handle_frame(frame, time_us)

    def _handle_frame(self, frame: KissFrame, time_us: int) -> None:
        settings, data = self._settings, frame.data
        match frame.command:
            case Command.DATA if self._has_pending_packet:
                self._send_response(time_us, Hardware.ERROR, bytes([ErrorCode.TX_BUSY]))
            case Command.DATA if 0 < len(data) <= MAX_PAYLOAD_SIZE_BYTES:
                self._has_pending_packet = True
                self._track_task(asyncio.create_task(self._transmit(data, time_us)))
            case Command.TX_DELAY if data:
                settings.tx_delay = data[0]
            case Command.PERSISTENCE if data:
                settings.persistence = data[0]
            case Command.SLOT_TIME if data:
                settings.slot_time = data[0]
            case Command.FULL_DUPLEX if data:
                settings.is_full_duplex = bool(data[0])
            case Command.HARDWARE if data and data[0] == Hardware.IS_CHANNEL_BUSY:
                self._track_task(asyncio.create_task(self._answer_busy_query(time_us)))
            case Command.HARDWARE if data:
                self._send_response(time_us, *self._execute_command(data[0], data[1:]))

    def _execute_command(self, code: int, data: bytes) -> tuple[int, bytes]:
        """Return the response's code and data."""
        settings, response_code = self._settings, code | kiss.RESPONSE_FLAG
        if len(data) < _DATA_SIZES_BYTES.get(code, 0):
            return Hardware.ERROR, bytes([ErrorCode.INVALID_LENGTH])
        match code:
            case Hardware.SET_RADIO:
                settings.radio_data = data[: kiss.RADIO_FORMAT.size]
                settings.chip_radio = _decode_radio(settings.radio_data) or settings.chip_radio
                return Hardware.OK, b""
            case Hardware.SET_TX_POWER:
                settings.tx_power_data = data[:1]
                return Hardware.OK, b""
            case Hardware.REBOOT:
                self._cancel_tasks()
                self._settings, self._has_pending_packet = _Settings(), False
                return Hardware.OK, b""
            case Hardware.SET_SIGNAL_REPORT:
                settings.has_signal_reports = bool(data[0])
                return self._execute_command(Hardware.GET_SIGNAL_REPORT, b"")
            case Hardware.GET_SIGNAL_REPORT:
                return response_code, bytes([settings.has_signal_reports])
            case Hardware.GET_RADIO:
                return response_code, settings.radio_data
            case Hardware.GET_TX_POWER:
                return response_code, settings.tx_power_data or b"\x00"
            case Hardware.GET_AIRTIME:
                airtime_ms = compute_airtime_us(settings.chip_radio, data[0]) // 1000
                return response_code, airtime_ms.to_bytes(4, "little")
            case Hardware.GET_NOISE_FLOOR:
                noise_dbm = max(MIN_NOISE_FLOOR_DBM, round(self._radio.noise_floor_dbm))
                return response_code, noise_dbm.to_bytes(2, "little", signed=True)
            case Hardware.GET_IDENTITY:
                return response_code, self._identity
            case Hardware.GET_VERSION:
                return response_code, bytes([FIRMWARE_VERSION, 0])
            case Hardware.GET_DEVICE_NAME:
                return response_code, DEVICE_NAME
            case Hardware.PING:
                return response_code, b""
        return Hardware.ERROR, bytes([ErrorCode.UNKNOWN_COMMAND])

    async def _transmit(self, payload: bytes, time_us: int) -> None:
        settings = self._settings
        if not settings.is_full_duplex:
            time_us = await self._wait_for_clear_channel(time_us)
        time_us += settings.tx_delay * DELAY_UNIT_US
        if settings.tx_delay:  # Otherwise the timestamp places the frame, without a timer's error.
            await self._clock.sleep_until(time_us)
        if self._is_on_channel:
            self._send_to_channel(Transmit(self._node, time_us, payload, self._get_tx_power_dbm()))
        end_us = time_us + TURNAROUND_US + compute_airtime_us(settings.chip_radio, len(payload))
        await self._clock.sleep_until(end_us)
        self._has_pending_packet = False
        self._send_response(end_us, Hardware.TX_DONE, b"\x01")

    async def _wait_for_clear_channel(self, time_us: int) -> int:
        """Run p-persistent CSMA from `time_us`, and return when it ends."""
        while True:
            if await self._query_lock(time_us):
                time_us = self._clock.read_us() + DELAY_UNIT_US
            elif random.randrange(256) <= self._settings.persistence:
                return self._clock.read_us()
            else:
                time_us += self._settings.slot_time * DELAY_UNIT_US

    async def _answer_busy_query(self, time_us: int) -> None:
        code = Hardware.IS_CHANNEL_BUSY | kiss.RESPONSE_FLAG
        self._send_response(time_us, code, bytes([await self._query_lock(time_us)]))

    async def _query_lock(self, time_us: int) -> bool:
        """Without CAD, the modem misses a frame whose preamble it did not receive."""
        await self._clock.sleep_until(time_us)
        if not self._is_on_channel:
            return False
        result = asyncio.Future[bool]()
        self._lock_results.append(result)
        self._send_to_channel(SenseCarrier(self._node, time_us, uses_cad=False))
        await asyncio.wait([result], timeout=CHANNEL_TIMEOUT_S)
        self._lock_results.remove(result)
        return result.done() and result.result()

    def _get_tx_power_dbm(self) -> int:
        data = self._settings.tx_power_data
        power_dbm = int.from_bytes(data, signed=True) if data else self._max_tx_power_dbm
        return max(MIN_TX_POWER_DBM, min(power_dbm, self._max_tx_power_dbm))

    def _send_response(self, time_us: int, code: int, data: bytes) -> None:
        self._terminal.send_bytes(time_us, kiss.encode_hardware_frame(code, data))

    def _track_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()


def encode_signal_report(radio: RadioConfig, signal_dbm: float) -> bytes:
    """A packet's RSSI is the power of the signal and the noise together."""
    snr_db = signal_dbm - radio.noise_floor_dbm
    rssi_dbm = radio.noise_floor_dbm + 10 * math.log10(1 + 10 ** (snr_db / 10))
    values = (round(min(snr_db, MAX_SNR_DB) * kiss.SNR_STEPS_PER_DB), round(rssi_dbm))
    return kiss.SIGNAL_REPORT_FORMAT.pack(*(max(-128, min(value, 127)) for value in values))


def _decode_radio(data: bytes) -> RadioConfig | None:
    """Return None for values that the chip refuses. The firmware answers OK to those too."""
    frequency_hz, bandwidth_hz, spreading_factor, coding_rate = kiss.RADIO_FORMAT.unpack(data)
    if not (bandwidth_hz >= 7_800 and 5 <= spreading_factor <= 12 and 5 <= coding_rate <= 8):
        return None
    preamble_symbols = kiss.get_preamble_symbols(spreading_factor)
    return RadioConfig(
        frequency_hz / 1e6, spreading_factor, bandwidth_hz / 1e3, coding_rate, preamble_symbols
    )
