"""Promise 1: readers never go back and show only written values. Ages are upper bounds."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, get_args

import msgspec

from audit.checks import Finding
from audit.checks.index import RecordIndex, list_cells
from audit.record import Read, Source, Write
from cellmesh.client.model import Cell, CellName, Version
from cellmesh.scenario.geometry import METRES_PER_DEGREE

POSITION_TOLERANCE_M = 20
# The live channel may shift a frame by one airtime, and a node may read one up to 1 s late.
AGE_TOLERANCE_S = 2


def is_value_of(write: Write, value: Any) -> bool:
    """Return whether `write` may have stored `value`, which is in its JSON form."""
    if write.result:
        return bool(write.result.value == value)
    return write.outcome == "unknown" and _is_stored_form(write, value)


def _is_stored_form(write: Write, value: Any) -> bool:
    if write.cell != "position":
        return bool(write.value == value)
    north_m = (value["latitude"] - write.value["latitude"]) * METRES_PER_DEGREE
    east_m = (value["longitude"] - write.value["longitude"]) * METRES_PER_DEGREE
    east_m *= math.cos(math.radians(value["latitude"]))
    return math.hypot(north_m, east_m) <= POSITION_TOLERANCE_M * 1.005  # Spherical earth.


def check_write_results(index: RecordIndex) -> Iterator[Finding]:
    for writes in index.writes.values():
        for write in writes:
            if write.outcome == "refused" or (
                write.result and not _is_stored_form(write, write.result.value)
            ):
                yield Finding("write_not_stored", write.end_s, write.node, str(write))


def check_shown_values(index: RecordIndex) -> Iterator[Finding]:
    """Each version has one value, which a client had asked its owner to write."""
    values: dict[tuple[str, CellName, Version], Any] = {
        (node, write.cell, write.version): write.value for node, _, write in index.cell_updates
    }
    first_times_s: dict[tuple[str, CellName, Any], float] = {}
    for read, owner, name, cell in _iterate_shown_cells(index):
        key, value = (owner, name, cell.version), msgspec.to_builtins(cell.value)
        if values.setdefault(key, value) != value:
            detail = f"{owner} {name} {cell.version} is both {values[key]} and {value}"
            yield Finding("version_with_two_values", read.end_s, read.node, detail)
        if index.header.is_attached and (name != "display_name" or value == owner):
            continue  # The scenario writes the other cells.
        value_key = owner, name, cell.value
        if value_key not in first_times_s:
            times_s = (w.start_s for w in index.writes[owner, name] if is_value_of(w, value))
            first_times_s[value_key] = next(times_s, math.inf)
        if first_times_s[value_key] > read.end_s:
            yield Finding("unwritten_value", read.end_s, read.node, f"{owner} {name} {cell}")


def check_version_order(index: RecordIndex) -> Iterator[Finding]:
    """Sessions are in the order in which their owner reported them, whatever their epochs."""
    session_times_s = get_session_times_s(index)
    for read, owner, name, cell, previous_read, previous_cell in _iterate_transitions(index):
        version, previous = cell.version, previous_cell.version
        if version.session_id == previous.session_id:
            is_older = (version.epoch, version.sequence) < (previous.epoch, previous.sequence)
        else:
            are_epochs_ordered = previous_read.connection == read.connection or (
                not index.has_lost_disk(owner, 0, read.end_s)
            )
            is_older = (are_epochs_ordered and version.epoch < previous.epoch) or (
                session_times_s.get((owner, version.session_id), math.inf)
                < session_times_s.get((owner, previous.session_id), -math.inf)
            )
        if is_older:
            detail = f"{owner} {name}: {version} after {previous}"
            yield Finding("older_version_shown", read.end_s, read.node, detail)


def check_write_order(index: RecordIndex) -> Iterator[Finding]:
    """A text that is republished in a new session does not displace one written after it."""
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
    for read, owner, name, cell, _, previous in _iterate_transitions(index):
        if isinstance(cell.value, str) or cell.version.session_id == previous.version.session_id:
            continue
        writes = [write for write in index.writes[owner, name] if write.start_s <= read.end_s]
        times_s, previous_times_s = (
            [write.start_s for write in writes if is_value_of(write, value)]
            for value in msgspec.to_builtins((cell.value, previous.value))
        )
        if max(times_s, default=math.inf) < min(previous_times_s, default=-math.inf):
            detail = f"{owner} {name}: {cell.value} after {previous.value}"
            yield _create_order_finding(read, owner, detail)


def check_cell_continuity(index: RecordIndex) -> Iterator[Finding]:
    """Within one boot of a reader, a cell stays readable until its owner is gone."""
    gone_times_s = defaultdict[tuple[str, int, str], list[float]](list)
    for reader in index.node_names:
        for read in index.reads.get((reader, "subscription"), ()):
            for view in read.views:
                if view.state == "gone":
                    gone_times_s[reader, read.connection, view.name].append(read.end_s)
    for reads in index.reads.values():
        readable_names: dict[tuple[int, str], set[CellName]] = {}
        previous_poll_s = math.inf  # A gone report can be withdrawn before the next poll.
        for read in reads:
            for view in read.views:
                key, names = (read.connection, view.name), {name for name, _ in list_cells(view)}
                missing_names = readable_names.get(key, names) - names
                times_s = gone_times_s[read.node, *key]
                was_gone = any(previous_poll_s <= each <= read.end_s for each in times_s)
                if missing_names and view.state != "gone" and not was_gone:
                    detail = f"{view.name} is {view.state} without {sorted(missing_names)}"
                    yield Finding("cell_disappeared", read.end_s, read.node, detail)
                readable_names[key] = names
            if read.source == "poll":
                previous_poll_s = read.start_s


def check_ages(index: RecordIndex) -> Iterator[Finding]:
    writes_by_version = defaultdict[tuple[str, CellName, Version], list[Write]](list)
    for (owner, name), writes in index.writes.items():
        for write in writes:
            if write.result:
                writes_by_version[owner, name, write.result.version].append(write)
    for read, owner, name, cell in _iterate_shown_cells(index):
        if read.source != "poll" or cell.age_s is None:
            continue
        writes = writes_by_version[owner, name, cell.version]
        written_s = max((w.end_s for w in writes if w.start_s < read.end_s), default=math.inf)
        if cell.age_s + AGE_TOLERANCE_S < read.start_s - written_s:
            detail = f"{owner} {name}: age_s={cell.age_s:.1f}, written at {written_s:.1f} s"
            yield Finding("age_understated", read.start_s, read.node, detail)


def get_session_times_s(index: RecordIndex) -> dict[tuple[str, int], float]:
    """Return when each owner first reported each of its sessions."""
    reports = [(time_s, node, write.version) for node, time_s, write in index.cell_updates]
    for node, connects in index.connects.items():
        reports += [
            (connect.start_s, node, cell.version)
            for connect in connects
            for _, cell in list_cells(connect.own_view)
        ]
    times_s: dict[tuple[str, int], float] = {}
    for time_s, node, version in sorted(reports, key=lambda report: report[0]):
        times_s.setdefault((node, version.session_id), time_s)
    return times_s


def _create_order_finding(read: Read, owner: str, detail: str) -> Finding:
    kind = "own_earlier_write_shown" if read.node == owner else "earlier_write_shown"
    return Finding(kind, read.end_s, read.node, detail)


def _iterate_shown_cells(index: RecordIndex) -> Iterator[tuple[Read, str, CellName, Cell[Any]]]:
    for reads in index.reads.values():
        for read in reads:
            for view in read.views:
                for name, cell in list_cells(view):
                    yield read, view.name, name, cell


def _iterate_transitions(
    index: RecordIndex,
) -> Iterator[tuple[Read, str, CellName, Cell[Any], Read, Cell[Any]]]:
    """Yield each shown cell with each one that its reader showed just before it.

    Polls and subscriptions are separate connections. A restart orders one after the other, and a
    poll that ended before a subscription started precedes its events.
    """
    for reader in index.node_names:
        newest = defaultdict[tuple[str, CellName], dict[Source, tuple[Read, Cell[Any]]]](dict)
        first_polls: dict[tuple[int, str, CellName], tuple[Read, Cell[Any]]] = {}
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
