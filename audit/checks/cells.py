"""Promise 1: readers show only written values, and keep showing them. Ages are upper bounds."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from audit.checks import Finding
from audit.checks.index import RecordIndex, convert_value, list_cells
from audit.record import Read, Write
from cellmesh.client.model import Cell, NodeView, Version
from cellmesh.scenario.geometry import METRES_PER_DEGREE

POSITION_TOLERANCE_M = 20
# The live channel may shift a frame by one airtime, and a node may read one up to 1 s late.
AGE_TOLERANCE_S = 2
MAX_STREAM_DELAY_S = 10  # A subscription may report a view after the response to a later write.


def is_value_of(write: Write, value: Any) -> bool:
    """Return whether `write` may have stored `value`, which is in its JSON form."""
    if write.result:
        return bool(write.result.value == value)
    return write.outcome == "unknown" and _is_stored_form(write, value)


def _is_stored_form(write: Write, value: Any) -> bool:
    if write.cell == "emergency":  # The node adds the id of the call.
        return all(value[field] == write.value[field] for field in ("active", "text"))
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
                write.result
                and not (
                    write.result.cell == write.cell and _is_stored_form(write, write.result.value)
                )
            ):
                yield Finding("write_not_stored", write.end_s, write.node, str(write))


def check_shown_values(index: RecordIndex) -> Iterator[Finding]:
    """Each version has one value, which a client had asked its owner to write."""
    values: dict[tuple[str, str, Version], Any] = {
        (node, write.cell, write.version): write.value for node, _, write in index.cell_updates
    }
    first_times_s: dict[tuple[str, str, Any], float] = {}
    for read, owner, name, cell in _iterate_shown_cells(index):
        key, value = (owner, name, cell.version), convert_value(cell.value)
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


def check_cell_continuity(index: RecordIndex) -> Iterator[Finding]:
    """Within one boot of a reader, a cell stays readable until its owner is gone."""
    gone_times_s = defaultdict[tuple[str, int, str], list[float]](list)
    for reader in index.node_names:
        for read in index.reads.get((reader, "subscription"), ()):
            for view in read.views:
                if view.state == "gone":
                    gone_times_s[reader, read.connection, view.name].append(read.end_s)
    for reads in index.reads.values():
        readable_names: dict[tuple[int, str], set[str]] = {}
        previous_poll_s = math.inf  # A gone report can be withdrawn before the next poll.
        for read in reads:
            for view in read.views:
                key, names = (read.connection, view.name), {name for name, _ in list_cells(view)}
                missing_names = readable_names.get(key, names) - names
                if missing_names:
                    missing_names -= _list_contested_names(index, read, view)
                times_s = gone_times_s[read.node, *key]
                was_gone = any(previous_poll_s <= each <= read.end_s for each in times_s)
                if missing_names and view.state != "gone" and not was_gone:
                    detail = f"{view.name} is {view.state} without {sorted(missing_names)}"
                    yield Finding("cell_disappeared", read.end_s, read.node, detail)
                readable_names[key] = names
            if read.source == "poll":
                previous_poll_s = read.start_s


def _list_contested_names(index: RecordIndex, read: Read, view: NodeView) -> set[str]:
    """Return what a write of a lost disk may move to `last_known`, at the owner or for a call."""
    names = {name for name, _ in list_cells(view.last_known)}
    start_s = read.start_s if read.source == "poll" else read.end_s - MAX_STREAM_DELAY_S
    return {
        name
        for name in names
        if (name == "emergency" and index.has_call_of_lost_disk(view, read.end_s))
        or (read.node == view.name and index.may_be_guess(view.name, name, start_s, read.end_s))
    }


def check_last_known(index: RecordIndex) -> Iterator[Finding]:
    """A cell that was readable is readable or in `last_known` while the reader keeps its disk."""
    for reader in index.node_names:
        shown_times_s = defaultdict[str, dict[str, float]](dict)  # By owner.
        for read in index.reads.get((reader, "poll"), ()):
            for view in read.views:
                times_s = shown_times_s[view.name]
                times_s.update((name, read.start_s) for name, _ in list_cells(view))
                listed_names = dict(list_cells(view) + list_cells(view.last_known))
                for name in sorted(times_s.keys() - listed_names):
                    if not index.has_lost_disk(reader, times_s.pop(name), read.end_s):
                        detail = f"{view.name} is {view.state} without {name}"
                        yield Finding("last_known_withheld", read.end_s, reader, detail)


def check_ages(index: RecordIndex) -> Iterator[Finding]:
    writes_by_version = defaultdict[tuple[str, str, Version], list[Write]](list)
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


def _iterate_shown_cells(index: RecordIndex) -> Iterator[tuple[Read, str, str, Cell[Any]]]:
    for reads in index.reads.values():
        for read in reads:
            for view in read.views:
                for name, cell in list_cells(view) + list_cells(view.last_known):
                    yield read, view.name, name, cell
