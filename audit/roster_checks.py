"""Judges what the clients of a roster audit sent and saw."""

from collections import Counter
from collections.abc import Iterator

from msgspec import Struct

from cellmesh.client.model import InboxMessage

Entry = tuple[str | None, tuple[str, ...], str]  # The roster name, the channels and the state.


class Reading(Struct):
    node: str
    disk_number: int  # Counts the node's wipes.
    entries: dict[str, Entry]
    inbox: list[InboxMessage]


class Send(Struct):
    sender: str
    recipient: str
    text: str  # Unique.
    readers: list[str]  # Those that must have it at the end.
    is_forbidden: bool = False  # Its sender was revoked, and cut off until the key had changed.


class RosterRecord(Struct):
    versions: dict[str, list[Entry]]  # By radio: as provisioned, then after each confirmed change.
    sends: list[Send] = []
    readings: list[Reading] = []  # In time order.
    final_readings: list[Reading] = []  # Of every node that is not revoked.


def find_wrong_answers(record: RosterRecord) -> Iterator[str]:
    previous: dict[tuple[str, int], Reading] = {}
    orders = {send.text: index for index, send in enumerate(record.sends)}
    for reading in (*record.readings, *record.final_readings):
        earlier = previous.get((reading.node, reading.disk_number))
        previous[reading.node, reading.disk_number] = reading
        for name, entry in reading.entries.items():
            if (index := _find_version(record.versions[name], entry)) is None:
                yield f"{reading.node} shows {name} as {entry}, which the administrator never set"
            elif earlier and name in earlier.entries:
                earlier_index = _find_version(record.versions[name], earlier.entries[name])
                if index < (earlier_index or 0):
                    yield f"{reading.node} goes back to {entry} for {name}"
        texts = [item.text for item in reading.inbox]
        if earlier and texts[: len(earlier.inbox)] != [item.text for item in earlier.inbox]:
            yield f"{reading.node} has lost inbox entries"
    for reading in previous.values():
        yield from _check_inbox(record, reading, orders)


def find_missing_results(record: RosterRecord) -> Iterator[str]:
    changed = {name: each[-1] for name, each in record.versions.items() if len(each) > 1}
    for reading in record.final_readings:
        for name, expected in changed.items():
            if reading.entries.get(name) != expected:
                yield f"{reading.node} shows {name} as {reading.entries.get(name)}, not {expected}"
        texts = {item.text for item in reading.inbox}
        for send in record.sends:
            if reading.node in send.readers and send.text not in texts:
                yield f"{reading.node} lacks {send.text!r} of {send.sender} to {send.recipient}"


def _find_version(versions: list[Entry], entry: Entry) -> int | None:
    """A revocation is a record of its own, and may overtake the radio's entries."""
    if entry[2] == "revoked":
        return len(versions) if versions[-1][2] == "revoked" else None
    return versions.index(entry) if entry in versions else None


def _check_inbox(record: RosterRecord, reading: Reading, orders: dict[str, int]) -> Iterator[str]:
    node, newest_orders = reading.node, Counter[str]()
    recipients = {node, *(channel for entry in record.versions[node] for channel in entry[1])}
    for text, count in Counter(item.text for item in reading.inbox).items():
        if count > 1:
            yield f"{node} has {text!r} {count} times"
    for item in reading.inbox:
        send = record.sends[orders[item.text]] if item.text in orders else None
        if send is None or send.recipient != item.recipient or send.recipient not in recipients:
            yield f"{node} has {item.text!r}, which was not sent to it"
        elif send.is_forbidden:
            yield f"{node} has {item.text!r} of the revoked {send.sender}"
        elif orders[item.text] < newest_orders[send.sender] and not item.is_late:
            yield f"{node} has {item.text!r} after a later message of {send.sender}"
        else:
            newest_orders[send.sender] = max(newest_orders[send.sender], orders[item.text])
