"""Urgent messages carry their sender's position, and their rate is bounded."""

import math
from collections.abc import Iterator

import msgspec

from audit.checks import Finding
from audit.checks.cells import AGE_TOLERANCE_S, is_value_of
from audit.checks.index import RecordIndex
from audit.record import Send
from cellmesh.client.model import InboxMessage, Position

MAX_URGENT_BURST = 6
URGENT_INTERVAL_S = 60


def check_urgent_positions(index: RecordIndex) -> Iterator[Finding]:
    sends_by_text = {send.text: send for send in index.iterate_sends()}
    readers: dict[tuple[str, Position | None], str] = {
        (entry.item.text, entry.item.position): entry.node
        for entries in index.inboxes.values()
        for entry in entries
        if isinstance(entry.item, InboxMessage)
    }
    for (text, position), reader in readers.items():
        send = sends_by_text.get(text)
        if send and not _is_position_expected(index, send, position):
            yield Finding("urgent_position_wrong", send.start_s, reader, f"{text!r}: {position}")


def _is_position_expected(index: RecordIndex, send: Send, position: Position | None) -> bool:
    """An urgent message has the last fix of its sender's boot, and any other message has none."""
    if not send.urgent:
        return position is None
    boot_s = max(each.start_s for each in index.connects[send.node] if each.start_s <= send.start_s)
    for write in reversed(index.writes[send.node, "position"]):
        if boot_s <= write.start_s <= send.start_s:
            if position and is_value_of(write, msgspec.to_builtins(position)):
                return True
            if write.result:
                return False
    return position is None


def check_urgent_bound(index: RecordIndex) -> Iterator[Finding]:
    for send in index.iterate_sends():
        if send.urgent and send.result:
            earlier = [each for each in _list_earlier_urgent_sends(index, send) if each.result]
            allowed_s = _compute_allowed_time_s([each.start_s for each in earlier])
            if send.end_s + AGE_TOLERANCE_S < allowed_s:
                detail = f"{send.text!r} is allowed at {allowed_s:.0f} s"
                yield Finding("urgent_bound_exceeded", send.end_s, send.node, detail)


def is_urgent_bound_reached(index: RecordIndex, send: Send) -> bool:
    if not send.urgent:
        return False
    times_s = [each.end_s for each in _list_earlier_urgent_sends(index, send)]
    return send.start_s - AGE_TOLERANCE_S < _compute_allowed_time_s(times_s)


def _list_earlier_urgent_sends(index: RecordIndex, send: Send) -> list[Send]:
    """Return those that may be on the sender's disk."""
    return [
        each
        for each in index.sends[send.node]
        if each.urgent
        and each.outcome != "refused"
        and each.start_s < send.start_s
        and not index.has_lost_disk(send.node, each.start_s, send.start_s)
    ]


def _compute_allowed_time_s(send_times_s: list[float]) -> float:
    """Return when one more message keeps every interval within the burst and the rate."""
    return max(
        (
            time_s + (count + 1 - MAX_URGENT_BURST) * URGENT_INTERVAL_S
            for count, time_s in enumerate(reversed(send_times_s), 1)
        ),
        default=-math.inf,
    )
