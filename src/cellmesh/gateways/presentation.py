"""Conversions that both gateways apply to what a node reports."""

import math
import re
import time
from collections.abc import Container, Iterable, Mapping
from itertools import takewhile
from statistics import fmean
from typing import Protocol, TypeVar

from cellmesh.client.model import (
    Call,
    Cell,
    Emergency,
    InboxGap,
    InboxItem,
    InboxMessage,
    NodeView,
    Place,
    Position,
)
from cellmesh.client.places import get_version_order

# C0 and C1 controls, and the two code points that XML 1.0 excludes.
CONTROL_CHARACTER_PATTERN = re.compile("[\x00-\x1f\x7f-\x9f\ufffe\uffff]")
MIN_REPORTED_DELAY_S = 60
NOTICE_PREFIX = "[cellmesh]"
ELLIPSIS = "\N{HORIZONTAL ELLIPSIS}"
LATE_CALL_TEXT = "It arrived late, after a later call of that radio."
LATER_CALL_TEXT = "That radio has made a later call."  # If a client may have had that one first.


class CallRecord(Protocol):
    @property
    def address(self) -> int | None: ...

    @property
    def call_id(self) -> str | None: ...

    @property
    def next_call_id(self) -> str | None: ...


CallRecordT = TypeVar("CallRecordT", bound=CallRecord)


def replace_control_characters(text: str) -> str:
    return CONTROL_CHARACTER_PATTERN.sub("\N{REPLACEMENT CHARACTER}", text)


def truncate_text(text: str, max_size_bytes: int) -> str:
    return text.encode()[:max_size_bytes].decode(errors="ignore")


def shorten_text(text: str, max_size_bytes: int) -> str:
    """Mark a cut, and make it between words if possible: part of a number is another number."""
    if len(text.encode()) <= max_size_bytes:
        return text
    start = truncate_text(text, max_size_bytes - len(ELLIPSIS.encode()))
    words = text[: len(start) + 1].rpartition(" ")[0].rstrip()
    return (words if len(words) >= len(start) // 2 else start) + ELLIPSIS


def format_removed_name(name: str, address: int) -> str:
    """Name a radio that a restore has removed, once another has been added under `name`."""
    return f"{name} (removed, address {address})"


def wrap_longitude(longitude: float) -> float:
    return math.remainder(longitude, 360)


def format_position(position: Position) -> str:
    return f"{position.latitude:.5f}, {position.longitude:.5f}"


def compute_centre(place: Place) -> Position:
    """Return the mean of its points, which may lie on both sides of longitude 180."""
    origin = place.points[0].longitude
    offset = fmean(wrap_longitude(each.longitude - origin) for each in place.points)
    return Position(fmean(each.latitude for each in place.points), wrap_longitude(origin + offset))


def describe_unverified_values(status: str | None, position: Position | None) -> str:
    texts = [] if status is None else [f'status "{status}"']
    if position is not None:
        texts.append(f"position {format_position(position)}")
    return ", ".join(texts)


def convert_age_to_timestamp(age_s: float, speed: float, request_time_s: float) -> float:
    """Return the earliest real Unix time of an event that was `age_s` mesh seconds old.

    `request_time_s` is from `time.monotonic`. This process may have been paused since.
    """
    return time.time() - (time.monotonic() - request_time_s) - age_s / speed


def get_inbox_key(item: InboxItem) -> str:
    """Return an identifier that, unlike the cursor, is the same on any disk of the reader."""
    if isinstance(item, InboxMessage):
        return item.message_id
    return f"gap/{item.sender_address}/{item.session_id}/{item.first_number}/{item.last_number}"


def get_emergency_cell(view: NodeView) -> Cell[Emergency] | None:
    """An emergency counts whether or not the node can vouch for it."""
    return (view.last_known and view.last_known.emergency) or view.emergency


def get_unnumbered_order(view: NodeView, call_id: str) -> tuple[int, int] | None:
    """Return the `get_version_order` of the emergency cell, if it has this call of 0.5.0.

    Such calls with one text share an ID with the number 0, so only that order tells them apart.
    """
    cell = get_emergency_cell(view)
    if cell and cell.value.call_id == call_id and call_id.endswith("-0"):
        return get_version_order(cell.version)
    return None


def get_known_call_cell(view: NodeView, call: Call) -> Cell[Emergency] | None:
    """Return the emergency cell, if no version of `call` up to the cell's can be a new call.

    That holds if the cell has the active call, or if a call of 0.5.0 has ended.
    """
    cell = get_emergency_cell(view)
    is_in_cell = cell and cell.value.active and cell.value.call_id == call.call_id
    return cell if is_in_cell or (call.call_id.endswith("-0") and not call.active) else None


def is_later_unnumbered_call(
    view: NodeView, call: Call, known_order: tuple[int, int] | None
) -> bool:
    """Return whether `call` is active, and only shares its ID with the call of `known_order`."""
    order = get_unnumbered_order(view, call.call_id)
    return call.active and order is not None and (known_order is None or order > known_order)


def list_omitted_call_ids(
    view: NodeView, known_orders: Mapping[str, tuple[int, int] | None]
) -> list[str]:
    """Return the known calls that have ended unlisted.

    `known_orders` is in the order of arrival. It has the `get_version_order` of the cell in which
    each call was seen, if any.

    A node omits only a radio's oldest calls, and only ended ones. It may have lost any other, and
    a restored one may lack all that followed its backup, so it must also hold a later write.
    """
    if not view.omitted_call_count:
        return []
    listed_ids, cell = {call.call_id for call in view.calls}, get_emergency_cell(view)
    return [
        call_id
        for call_id in takewhile(lambda each: each not in listed_ids, known_orders)
        if any(_is_later_in_boot(each, call_id) for each in listed_ids)
        or (cell and (order := known_orders[call_id]) and get_version_order(cell.version) > order)
    ]


def _is_later_in_boot(call_id: str, other_id: str) -> bool:
    """A call's ID is its owner's session and a number."""
    session, _, number = call_id.rpartition("-")
    other_session, _, other_number = other_id.rpartition("-")
    return session == other_session and int(number) > int(other_number)


def map_late_calls(view: NodeView, known_ids: Container[str]) -> dict[str, str]:
    """Return, for each new call that precedes one of `known_ids`, the first such ID.

    A radio's present call never waits for the log of its earlier ones, so it can overtake them.
    The last active call is never late: an earlier clear of a lost disk may follow it in the list.
    """
    present_call = next((call for call in reversed(view.calls) if call.active), None)
    next_ids, next_id = {}, None
    for call in reversed(view.calls):
        if call.call_id in known_ids:
            next_id = call.call_id
        elif next_id and call != present_call:
            next_ids[call.call_id] = next_id
    return next_ids


def sort_calls(records: Iterable[CallRecordT]) -> list[CallRecordT]:
    """Keep the order of `records`, but put each late call before the one that overtook it."""
    result: list[CallRecordT] = []
    for record in records:
        key = (record.address, record.next_call_id)
        candidates = enumerate(result if record.next_call_id else ())
        indexes = (index for index, each in candidates if (each.address, each.call_id) == key)
        result.insert(next(indexes, len(result)), record)
    return result


def describe_gap(gap: InboxGap) -> str:
    if gap.is_reset:
        return (
            f"The message history of {gap.sender} was reset. "
            "Its earlier messages may be missing or arrive out of order."
        )
    return (
        f"Missed messages from {gap.sender} (numbers {gap.describe_range()}). "
        "They may still arrive."
    )


def describe_delay(message: InboxMessage) -> str | None:
    """Return a warning, unless `message` is known to have arrived promptly and in order."""
    warnings = (
        ["order unknown"] if message.is_order_unknown else ["late"] if message.is_late else []
    )
    if message.delay_s is None:
        warnings.append("send time unknown")
    elif message.delay_s >= MIN_REPORTED_DELAY_S:
        warnings.append(f"delayed {format_duration(message.delay_s)}")
    return ", ".join(warnings) or None


def format_duration(duration_s: float) -> str:
    hours, minutes = divmod(math.ceil(duration_s / 60), 60)
    return f"{hours} h {minutes} min" if hours else f"{minutes} min"


def format_timestamp(timestamp: float | None) -> str | None:
    if timestamp is None:
        return None
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(timestamp))
