"""An open serial port with a KISS modem on it."""

import asyncio
import contextlib
import os
from collections.abc import Callable

import serial

from cellmesh.channel.airtime import MAX_PAYLOAD_SIZE_BYTES, compute_airtime_us, compute_symbol_us
from cellmesh.live.clock import MeshClock
from cellmesh.live.modem import kiss
from cellmesh.live.modem.kiss import Command, Hardware, KissDecoder, KissFrame
from cellmesh.scenario.model import RadioConfig

RESPONSE_TIMEOUT_S = 0.5
MAX_ATTEMPT_COUNT = 12  # Opening the port resets some boards, which then boot for a few seconds.
AIRTIME_PROBE_SIZE_BYTES = 50
MAX_AIRTIME_ERROR_SYMBOLS = 2  # The modem also rounds down to a millisecond.

_READ_SIZE_BYTES = 4096


class ModemError(Exception):
    """The port cannot be used, or the device on it does not behave like the modem."""


class ModemConnection:
    """`handle_frame` gets the modem's frames once `configure_modem` has returned."""

    def __init__(
        self, port_path: str, clock: MeshClock, handle_frame: Callable[[KissFrame], None]
    ) -> None:
        self.idle_us = 0  # When a UART has sent all that was written.
        self._clock = clock
        self._handle_frame = handle_frame
        self._decoder = KissDecoder()
        self._responses: asyncio.Queue[bytes] | None = asyncio.Queue()
        self._failure: str | None = None
        try:
            self._port = serial.Serial(port_path, kiss.BAUD_RATE, timeout=0, exclusive=True)
        except OSError as error:
            is_locked = isinstance(error.__context__, BlockingIOError)
            cause = os.strerror(error.errno) if error.errno else "it is not a serial port"
            raise ModemError("another program uses it" if is_locked else cause) from error
        asyncio.get_running_loop().add_reader(self._port.fileno(), self._read_port)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._port.fileno())
        self._port.close()

    def write_bytes(self, data: bytes) -> None:
        if self._failure:
            raise ModemError(self._failure)
        try:
            size_bytes = os.write(self._port.fileno(), data)
        except OSError as error:
            raise ModemError(f"cannot write: {error.strerror}") from error
        if size_bytes < len(data):
            raise ModemError("it has stopped reading")
        start_us = max(self.idle_us, self._clock.read_us())
        self.idle_us = start_us + kiss.compute_serial_duration_us(size_bytes)

    def discard_packet(self, written_size_bytes: int = 0) -> None:
        """End an unfinished packet without sending it: the modem drops one that is too long."""
        padding = bytes([Command.RETURN]) * (MAX_PAYLOAD_SIZE_BYTES + 1 - written_size_bytes)
        self.write_bytes(padding + kiss.FRAME_END)

    async def configure_modem(self, radio: RadioConfig) -> None:
        """Set the radio, and turn the modem's own channel access off."""
        self.discard_packet()  # An earlier process may have ended before a packet's last byte.
        await self._query(Hardware.PING, b"", Hardware.PING | kiss.RESPONSE_FLAG)
        await self._query(Hardware.SET_RADIO, kiss.encode_radio(radio), Hardware.OK)
        self.write_bytes(kiss.encode_frame(Command.FULL_DUPLEX, b"\x01"))
        self.write_bytes(kiss.encode_frame(Command.TX_DELAY, b"\x00"))
        report_code = Hardware.GET_SIGNAL_REPORT | kiss.RESPONSE_FLAG
        await self._query(Hardware.SET_SIGNAL_REPORT, b"\x01", report_code)
        await self._verify_airtime(radio)
        self._responses = None

    async def _verify_airtime(self, radio: RadioConfig) -> None:
        """The modem accepts any setting. Its airtime shows the one that the chip has."""
        size_bytes, code = AIRTIME_PROBE_SIZE_BYTES, Hardware.GET_AIRTIME
        response = await self._query(code, bytes([size_bytes]), code | kiss.RESPONSE_FLAG)
        airtime_ms = int.from_bytes(response, "little")
        expected_ms = compute_airtime_us(radio, size_bytes) / 1000
        max_error_ms = 1 + MAX_AIRTIME_ERROR_SYMBOLS * compute_symbol_us(radio) / 1000
        if abs(airtime_ms - expected_ms) > max_error_ms:
            raise ModemError(
                f"it reports airtime_ms={airtime_ms} for {size_bytes} bytes, not "
                f"{expected_ms:.0f}, so its preamble or modem setting differs from the mesh's"
            )

    async def _query(self, code: Hardware, data: bytes, response_code: int) -> bytes:
        assert self._responses is not None
        for _ in range(MAX_ATTEMPT_COUNT):
            self.write_bytes(kiss.encode_hardware_frame(code, data))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RESPONSE_TIMEOUT_S):
                    while (response := await self._responses.get())[0] != response_code:
                        pass
                    return response[1:]
        raise ModemError(
            f"no answer to {code.name} in {MAX_ATTEMPT_COUNT * RESPONSE_TIMEOUT_S:g} s; "
            "the device must run MeshCore's KISS modem firmware"
        )

    def _read_port(self) -> None:
        try:
            data = self._port.read(_READ_SIZE_BYTES)
        except OSError:
            self._failure = "it is disconnected"
            asyncio.get_running_loop().remove_reader(self._port.fileno())
            return
        time_us = self._clock.read_us()  # After the read, so that it precedes no byte's arrival.
        for byte in data:
            if frame := self._decoder.feed_byte(byte, time_us):
                if self._responses is None:
                    self._handle_frame(frame)
                elif frame.command == Command.HARDWARE and frame.data:
                    self._responses.put_nowait(frame.data)
