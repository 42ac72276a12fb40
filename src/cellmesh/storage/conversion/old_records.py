"""The fields of record formats 1 to 5 that the conversion reads. Formats 3 to 5 only add fields."""

from collections.abc import Mapping
from typing import Any, NamedTuple, TypeVar

import msgspec

SESSION_KEY = "session"
FORMAT_1_HISTORY_ID = 1  # Format 1 has no histories, so all its sessions count as one.

_Value = TypeVar("_Value")


class OldRecords:
    def __init__(self, records: Mapping[str, bytes]) -> None:
        self._records = records

    def get_value(self, key: str, value_type: type[_Value], default: _Value) -> _Value:
        return self._decode_record(key, value_type) if key in self._records else default

    def map_values(self, prefix: str, value_type: type[_Value]) -> dict[str, _Value]:
        """Return the values by their keys without `prefix`."""
        return {
            key.removeprefix(prefix): self._decode_record(key, value_type)
            for key in self._records
            if key.startswith(prefix)
        }

    def list_values(self, prefix: str, value_type: type[_Value]) -> list[_Value]:
        return list(self.map_values(prefix, value_type).values())

    def _decode_record(self, key: str, value_type: type[_Value]) -> _Value:
        try:
            return msgspec.msgpack.decode(self._records[key], type=value_type)
        except msgspec.DecodeError as error:
            raise ValueError(f"the record with {key=} is invalid: {error}") from error


class Session(msgspec.Struct, array_like=True, frozen=True, order=True, tag=0):
    """One boot. A history is a series of sessions, each on the disk of the previous one."""

    owner: int
    epoch: int  # 0 in a message that format 1 stored.
    session_id: int
    inherited_history_id: int = 0

    @property
    def history_id(self) -> int:
        return self.inherited_history_id or self.session_id % 0xFFFF + 1


class CellWrite(msgspec.Struct, array_like=True, tag=1):
    session: Session
    kind: int
    sequence: int
    value: Any  # None in a request for a row cell.
    stamp: int


class SessionEnd(msgspec.Struct, array_like=True, tag=2):
    session: Session
    position: tuple[int, Any] | None  # The stamp and the value.
    telemetry: tuple[int, Any] | None


class RecipientLink(NamedTuple):
    recipient: int
    session_id: int
    number: int


class Message(msgspec.Struct, array_like=True, tag=3):
    session: Session
    number: int  # Counts from 1 in each session.
    recipient: int
    links: tuple[RecipientLink, ...]  # Newest first.
    body: bytes
    has_lost_disk: bool = False
    confirmed_links: Any = ()
    are_links_held: bool = False
    are_links_complete: bool = False
    ancestors: Any = ()
    public_key: bytes = b""  # Of a walk-in sender whose identity was not yet acknowledged.


class Site(msgspec.Struct, array_like=True, tag=6):
    owner: int
    revision: int
    point: tuple[int, int]


class ShownCell(msgspec.Struct, array_like=True):
    session: Session
    cell: tuple[int, Any]  # The stamp and the value.


class SenderState(msgspec.Struct, array_like=True):
    cursors: dict[int, int] = {}  # By session id: the last number delivered or gap-noticed.
    last_gap_numbers: dict[int, int] = {}
    last_session: Session | None = None  # Of the last delivery in order.
    unordered_ids: list[int] = []  # Sessions that are known to be separated by a lost disk.
    is_reset_due: bool = False
    has_reset: bool = False


class Stream(NamedTuple):
    """One session's entries in format 1."""

    session_id: int
    entry_count: int
    cursor: int
    last_gap_number: int
    header: bytes | None  # Entry 1, if it names the earlier streams instead of being a message.
