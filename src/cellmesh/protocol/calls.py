"""The value of an emergency cell: one call for help, active or cleared, or no call."""

import zlib
from typing import NamedTuple

NO_CALL = ""
ACTIVE_PREFIX, CLEARED_PREFIX = "+", "-"
UNNUMBERED_PREFIX = "!"  # Of an active call that record format 7 has stored. Its `number` is 0.


class CallValue(NamedTuple):
    session_id: int  # Of the boot that raised it.
    number: int  # Counts the calls of that boot from 1.
    text: str
    is_active: bool

    @property
    def call_id(self) -> str:
        return f"{self.session_id:08x}-{self.number}"


def pack_call(call: CallValue) -> str:
    if call.is_active and not call.number:
        return UNNUMBERED_PREFIX + call.text
    return f"{ACTIVE_PREFIX if call.is_active else CLEARED_PREFIX}{call.call_id} {call.text}"


def unpack_call(value: str) -> CallValue | None:
    if value == NO_CALL:
        return None
    prefix, fields = value[0], value[1:]
    if prefix == UNNUMBERED_PREFIX:
        return CallValue(zlib.crc32(fields.encode()), 0, fields, True)
    call_id, _, text = fields.partition(" ")
    session_id, number = call_id.split("-")
    return CallValue(int(session_id, 16), int(number), text, prefix == ACTIVE_PREFIX)


def pack_requested_call(stored_value: str, text: str | None) -> str:
    """Return the value of a write of `text`, with the id that the node gave `stored_value`."""
    if (call := unpack_call(stored_value)) is None:
        return NO_CALL if text is None else UNNUMBERED_PREFIX + text
    is_active = text is not None
    return pack_call(call._replace(text=call.text if text is None else text, is_active=is_active))


def is_active_call(value: str) -> bool:
    return value.startswith((ACTIVE_PREFIX, UNNUMBERED_PREFIX))
