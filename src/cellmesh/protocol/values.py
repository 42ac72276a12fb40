"""Cell values, versions and message identifiers, with the validation of client writes."""

from enum import IntEnum
from typing import NamedTuple

MAX_MESSAGE_SIZE_BYTES = 200
MAX_STATUS_SIZE_BYTES = 32
MAX_DISPLAY_NAME_SIZE_BYTES = 40
MAX_EMERGENCY_SIZE_BYTES = 40
RING_SIZE = 128
MIN_TEMPERATURE_C = -64
MAX_TEMPERATURE_C = 127
UNITS_PER_DEGREE = 10_000_000
PLACE_KINDS = range(16, 32)  # The kinds of an owner's place cells. See `places.py`.


class WriteRefusedError(ValueError):
    """A client write was refused and changed nothing. The message names the cause."""


class CellKind(IntEnum):
    IDENTITY = 0  # Value: the display name. Until it is written, the provisioned name applies.
    POSITION = 1  # Value: see `pack_position`.
    TELEMETRY = 2  # Value: see `pack_telemetry`.
    STATUS = 3  # Value: text. A cell that was never written reads as absent.
    EMERGENCY = 4  # Value: see `calls.py`.


class CellCopy(NamedTuple):
    """One version of a latest-value cell.

    (`owner`, `kind`, `session_id`, `sequence`) names exactly one value. Versions order by
    `epoch`, then `sequence`. All three come from the write's stamp, and name no boot.
    """

    owner: int
    kind: int  # A `CellKind`, or one of `PLACE_KINDS`.
    epoch: int
    session_id: int  # 32 bits.
    sequence: int
    value: int | str


class MessageId(NamedTuple):
    """`session_id` names a boot of the sender. `number` counts the messages of its disk."""

    sender: int
    session_id: int
    number: int


def pack_position(latitude: float, longitude: float) -> int:
    """Pack (latitude + 90) into the high and (longitude + 180) into the low 32 bits, in 1e-7°."""
    return round((latitude + 90) * UNITS_PER_DEGREE) << 32 | round(
        (longitude + 180) * UNITS_PER_DEGREE
    )


def unpack_position(value: int) -> tuple[float, float]:
    return (
        ((value >> 32) - 90 * UNITS_PER_DEGREE) / UNITS_PER_DEGREE,
        ((value & 0xFFFFFFFF) - 180 * UNITS_PER_DEGREE) / UNITS_PER_DEGREE,
    )


def pack_telemetry(battery_percent: int, temperature_c: int) -> int:
    return battery_percent << 8 | (temperature_c - MIN_TEMPERATURE_C)


def unpack_telemetry(value: int) -> tuple[int, int]:
    return value >> 8, (value & 0xFF) + MIN_TEMPERATURE_C


def validate_range(parameter: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise WriteRefusedError(f"{parameter}={value} is outside {minimum} to {maximum}")


def validate_position(latitude: float, longitude: float) -> None:
    validate_range("latitude", latitude, -90, 90)
    validate_range("longitude", longitude, -180, 180)
    if latitude == longitude == 0:
        raise WriteRefusedError("latitude=0 and longitude=0 is what a receiver without a fix gives")


def validate_telemetry(battery_percent: int, temperature_c: int) -> None:
    validate_range("battery_percent", battery_percent, 0, 100)
    validate_range("temperature_c", temperature_c, MIN_TEMPERATURE_C, MAX_TEMPERATURE_C)


def validate_text(parameter: str, text: str, max_size_bytes: int) -> None:
    try:
        size_bytes = len(text.encode())
    except UnicodeEncodeError as error:
        raise WriteRefusedError(f"{parameter} is not valid Unicode: {error.reason}") from error
    if size_bytes > max_size_bytes:
        raise WriteRefusedError(
            f"{parameter} has {size_bytes} bytes of UTF-8; the limit is {max_size_bytes}"
        )
