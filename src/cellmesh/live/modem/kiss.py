"""The serial protocol of MeshCore's KISS modem, version 2. Numbers are little-endian.

The reference is MeshCore's docs/kiss_modem_protocol.md and examples/kiss_modem.
"""

import math
import struct
from enum import IntEnum
from typing import NamedTuple

from cellmesh.errors import InputError
from cellmesh.scenario.model import RadioConfig

BAUD_RATE = 115_200
BYTE_DURATION_US = 10 * 1e6 / BAUD_RATE  # A start bit, 8 data bits and a stop bit.
FRAME_END = b"\xc0"
MAX_FRAME_SIZE_BYTES = 512  # Unescaped, with the command byte. The parser discards a longer one.
RESPONSE_FLAG = 0x80  # The response to a query has the query's code with this bit.
RADIO_FORMAT = struct.Struct("<IIBB")  # Frequency and bandwidth in Hz, spreading factor, rate.
SIGNAL_REPORT_FORMAT = struct.Struct("<bb")  # SNR in steps, RSSI in dBm.
SNR_STEPS_PER_DB = 4

_ESCAPE = b"\xdb"
_UNESCAPED_BYTES = {0xDC: FRAME_END, 0xDD: _ESCAPE}


class Command(IntEnum):
    DATA = 0x00
    TX_DELAY = 0x01
    PERSISTENCE = 0x02
    SLOT_TIME = 0x03
    FULL_DUPLEX = 0x05
    HARDWARE = 0x06
    RETURN = 0xFF  # The modem ignores it.


class Hardware(IntEnum):
    """The first data byte of `Command.HARDWARE`."""

    GET_IDENTITY = 0x01
    SET_RADIO = 0x09
    SET_TX_POWER = 0x0A
    GET_RADIO = 0x0B
    GET_TX_POWER = 0x0C
    IS_CHANNEL_BUSY = 0x0E
    GET_AIRTIME = 0x0F
    GET_NOISE_FLOOR = 0x10
    GET_VERSION = 0x11
    GET_DEVICE_NAME = 0x16
    PING = 0x17
    REBOOT = 0x18
    SET_SIGNAL_REPORT = 0x19
    GET_SIGNAL_REPORT = 0x1A
    OK = 0xF0
    ERROR = 0xF1
    TX_DONE = 0xF8
    SIGNAL_REPORT = 0xF9


class ErrorCode(IntEnum):
    INVALID_LENGTH = 0x01
    UNKNOWN_COMMAND = 0x05
    TX_BUSY = 0x07


class KissFrame(NamedTuple):
    command: int
    data: bytes
    start_us: int  # When the command byte arrived.


class KissDecoder:
    def __init__(self) -> None:
        self._buffer: bytearray | None = None  # None until the next `FRAME_END`.
        self._is_escaped = False
        self._start_us = 0

    def feed_byte(self, byte: int, time_us: int) -> KissFrame | None:
        """Return the frame that `byte` completes, if any."""
        buffer, is_escaped = self._buffer, self._is_escaped
        self._is_escaped = byte == _ESCAPE[0]
        if byte == FRAME_END[0]:
            self._buffer = bytearray()
            return KissFrame(buffer[0], bytes(buffer[1:]), self._start_us) if buffer else None
        if buffer is not None and not self._is_escaped:
            if not buffer:
                self._start_us = time_us
            buffer.extend(_UNESCAPED_BYTES.get(byte, b"") if is_escaped else (byte,))
            if len(buffer) > MAX_FRAME_SIZE_BYTES:
                self._buffer = None
        return None


def encode_frame(command: int, data: bytes) -> bytes:
    body = (bytes([command]) + data).replace(_ESCAPE, b"\xdb\xdd").replace(FRAME_END, b"\xdb\xdc")
    return FRAME_END + body + FRAME_END


def encode_hardware_frame(code: int, data: bytes = b"") -> bytes:
    return encode_frame(Command.HARDWARE, bytes([code]) + data)


def encode_radio(radio: RadioConfig) -> bytes:
    """Return the data of `Hardware.SET_RADIO`."""
    return RADIO_FORMAT.pack(
        round(radio.frequency_mhz * 1e6),
        round(radio.bandwidth_khz * 1e3),
        radio.spreading_factor,
        radio.coding_rate,
    )


def compute_serial_duration_us(size_bytes: int) -> int:
    return math.ceil(size_bytes * BYTE_DURATION_US)


def get_preamble_symbols(spreading_factor: int) -> int:
    """The firmware has no command that changes the preamble."""
    return 32 if spreading_factor <= 8 else 16


def verify_preamble(radio: RadioConfig, location: object) -> None:
    """All nodes derive their slots from the airtime, so all need the modem's preamble."""
    expected_symbols = get_preamble_symbols(radio.spreading_factor)
    if radio.preamble_symbols != expected_symbols:
        raise InputError(
            f"{location} has preamble_symbols={radio.preamble_symbols}, but the modem sends "
            f"{expected_symbols} at spreading_factor={radio.spreading_factor}; write "
            f"`preamble_symbols = {expected_symbols}` under [radio] in scenario.toml"
        )
