"""Promise 1: readers never go back. Versions rank by the times at which clients wrote them."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import Any, get_args

from audit.checks import Finding
from audit.checks.cells import is_value_of
from audit.checks.index import RecordIndex, convert_value, list_cells
from audit.record import Read, Source
from cellmesh.client.model import Cell, Version


class _WriteTimes:
    def __init__(self, index: RecordIndex) -> None:
        self._index = index
        self._list_times_s = cache(self._collect_times_s)

    def _collect_times_s(self, owner: str, name: str, value: Any) -> list[float]:
        json_value = convert_value(value)
        return [w.start_s for w in self._index.writes[owner, name] if is_value_of(w, json_value)]

    def list_times_s(self, owner: str, name: str, value: Any, end_s: float) -> list[float]:
        """Return the start of each write by `end_s` that may have stored `value`."""
        return [time_s for time_s in self._list_times_s(owner, name, value) if time_s <= end_s]


def check_version_order(index: RecordIndex) -> Iterator[Finding]:
    """A version does not follow one that its owner reported later.

    After a lost disk, the owner may store an earlier write again. The time of the write then
    decides, and two versions of one write have no order.
    """
    report_times_s, write_times = get_report_times_s(index), _WriteTimes(index)
    for read, owner, name, cell, _, previous in _iterate_transitions(index):
        time_s = report_times_s.get((owner, name, cell.version), math.inf)
        previous_s = report_times_s.get((owner, name, previous.version), -math.inf)
        if time_s >= previous_s:
            continue
        if index.has_lost_disk(owner, time_s, read.end_s):
            written_s, previous_written_s = (
                max(write_times.list_times_s(owner, name, value, end_s), default=-math.inf)
                for value, end_s in ((cell.value, time_s), (previous.value, previous_s))
            )
            is_written_again = any(
                write.result
                and write.result.version == cell.version
                and previous_s < write.start_s <= read.end_s
                for write in index.writes[owner, name]
            )
            if written_s >= previous_written_s or is_written_again:
                continue
        detail = f"{owner} {name}: {cell.version} after {previous.version}"
        yield Finding("older_version_shown", read.end_s, read.node, detail)


def check_version_numbers(index: RecordIndex) -> Iterator[Finding]:
    """The client API states that epochs and sequences increase. No version is ranked by them."""
    for read, owner, name, cell, previous_read, previous_cell in _iterate_transitions(index):
        version, previous = cell.version, previous_cell.version
        if version.session_id == previous.session_id:
            is_lower = (version.epoch, version.sequence) < (previous.epoch, previous.sequence)
        else:
            is_lower = version.epoch < previous.epoch and (
                previous_read.connection == read.connection
                or not index.has_lost_disk(owner, 0, read.end_s)
            )
        if is_lower:
            detail = f"{owner} {name}: {version} after {previous}"
            yield Finding("version_number_decreased", read.end_s, read.node, detail)


def check_write_order(index: RecordIndex) -> Iterator[Finding]:
    """A text does not displace one that was written after it, whatever their versions."""
    write_times_s = {
        (write.node, write.value): write.start_s
        for (_, name), writes in index.writes.items()
        if name in ("status", "display_name")
        for write in writes
    }
    for read, owner, name, cell, _, previous in _iterate_transitions(index):
        time_s = write_times_s.get((owner, cell.value), math.inf)
        if time_s < write_times_s.get((owner, previous.value), -math.inf):
            detail = f"{owner} {name}: {cell.value!r} after {previous.value!r}"
            yield _create_order_finding(read, owner, detail)


def check_row_order(index: RecordIndex) -> Iterator[Finding]:
    """The same for positions and telemetry, whose values repeat.

    A value is earlier if all its writes so far precede every write of the value that it replaces.
    """
    write_times = _WriteTimes(index)
    for read, owner, name, cell, _, previous in _iterate_transitions(index):
        if isinstance(cell.value, str) or cell.value == previous.value:
            continue
        times_s, previous_times_s = (
            write_times.list_times_s(owner, name, value, read.end_s)
            for value in (cell.value, previous.value)
        )
        if max(times_s, default=math.inf) < min(previous_times_s, default=-math.inf):
            detail = f"{owner} {name}: {cell.value} after {previous.value}"
            yield _create_order_finding(read, owner, detail)


def get_report_times_s(index: RecordIndex) -> dict[tuple[str, str, Version], float]:
    """Return when each owner first reported each of its versions."""
    reports: list[tuple[float, tuple[str, str, Version]]] = [
        (time_s, (node, write.cell, write.version)) for node, time_s, write in index.cell_updates
    ]
    for node, connects in index.connects.items():
        reports += [
            (connect.start_s, (node, name, cell.version))
            for connect in connects
            for name, cell in list_cells(connect.own_view)
        ]
        # A poll before the subscription can have a version that `own_view` has already replaced.
        starts_s = {each.connection: each.start_s for each in connects}
        subscribed_s = {
            each.connection: each.start_s for each in index.reads.get((node, "subscription"), ())
        }
        reports[:0] = [
            (starts_s[read.connection], (node, name, cell.version))
            for read in index.reads.get((node, "poll"), ())
            if read.end_s <= subscribed_s.get(read.connection, -math.inf)
            for view in read.views
            if view.name == node
            for name, cell in list_cells(view)
        ]
    times_s: dict[tuple[str, str, Version], float] = {}
    for time_s, key in sorted(reports, key=lambda report: report[0]):
        times_s.setdefault(key, time_s)
    # A response may overtake the subscription, so it dates only a version that the latter lacks.
    for (node, name), writes in index.writes.items():
        for write in writes:
            if write.result:
                times_s.setdefault((node, name, write.result.version), write.end_s)
    return times_s


def _create_order_finding(read: Read, owner: str, detail: str) -> Finding:
    kind = "own_earlier_write_shown" if read.node == owner else "earlier_write_shown"
    return Finding(kind, read.end_s, read.node, detail)


def _iterate_transitions(
    index: RecordIndex,
) -> Iterator[tuple[Read, str, str, Cell[Any], Read, Cell[Any]]]:
    """Yield each shown cell with each one that its reader showed just before it.

    Polls and subscriptions are separate connections. A restart orders one after the other, and a
    poll that ended before a subscription started precedes its events.
    """
    for reader in index.node_names:
        newest = defaultdict[tuple[str, str], dict[Source, tuple[Read, Cell[Any]]]](dict)
        first_polls: dict[tuple[int, str, str], tuple[Read, Cell[Any]]] = {}
        reads = [
            read for source in get_args(Source) for read in index.reads.get((reader, source), ())
        ]
        for read in sorted(reads, key=lambda read: read.connection):
            for view in read.views:
                for name, cell in list_cells(view):
                    key = read.connection, view.name, name
                    if read.source == "poll":
                        first_polls.setdefault(key, (read, cell))
                    elif (poll := first_polls.pop(key, None)) and poll[0].end_s <= read.start_s:
                        yield read, view.name, name, cell, *poll
                    by_source = newest[view.name, name]
                    own = by_source.get(read.source)
                    if own and own[0].connection == read.connection:
                        yield read, view.name, name, cell, *own
                    else:
                        for previous in by_source.values():
                            if previous[0].connection < read.connection:
                                yield read, view.name, name, cell, *previous
                    by_source[read.source] = read, cell
