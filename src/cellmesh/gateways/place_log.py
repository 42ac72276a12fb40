"""The places that a gateway has seen. They outlast its restarts and the loss of its node's disk."""

import threading
from collections.abc import Callable
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from cellmesh.client.model import Cell, NodeView, Place, PlaceCellName, Version
from cellmesh.client.places import get_place_cells, get_version_order
from cellmesh.gateways.meshtastic.state_file import read_state_file, write_state_file

MAX_DELETION_COUNT = 256


class LoggedPlace(Struct, frozen=True):
    owner: str
    owner_address: int
    place: Place
    version: Version
    written_at: float | None  # The earliest real Unix time of the write, if it is known.
    is_last_known: bool = True  # The node does not vouch for it at present.
    is_dismissed: bool = False
    is_deleted: bool = False

    @property
    def key(self) -> tuple[int, int]:
        return self.owner_address, self.place.place_id

    @property
    def change_key(self) -> str:
        """It differs for each change and deletion of each place."""
        fields = (*self.key, *get_version_order(self.version), int(self.is_deleted))
        return "/".join(map(str, ("place", *fields)))


class _LoggedCell(Struct, frozen=True):
    version: Version
    entry: LoggedPlace | None


_Cells = dict[PlaceCellName, _LoggedCell]


class _StoredLog(Struct):
    cells: dict[int, _Cells] = {}  # By owner's address.
    deletions: list[LoggedPlace] = []  # Oldest first.
    format_version: Literal[1] = 1


class PlaceLog:
    """Any thread may call it. Only a later write of its owner deletes a place."""

    def __init__(self, path: Path, is_mesh_present: Callable[[], bool] = lambda: True) -> None:
        """Nothing is written unless `is_mesh_present`: another mesh may have the directory now."""
        self._path = path
        self._is_mesh_present = is_mesh_present
        self._has_write_failed = False
        self._lock = threading.Lock()
        stored = read_state_file(path, _StoredLog, "deleted places may still be shown")
        self._stored = stored or _StoredLog()
        self._is_modified = False
        # Held from the read of a view to its `record_view`, if several threads vouch for views.
        self.view_lock = threading.Lock()
        self.revision = 0  # It rises with each change.

    def list_places(self, include_dismissed: bool = False) -> list[LoggedPlace]:
        """Return those that are not deleted."""
        with self._lock:
            return [
                each
                for cells in self._stored.cells.values()
                for each in _index_entries(cells).values()
                if include_dismissed or not each.is_dismissed
            ]

    def list_deletions(self) -> list[LoggedPlace]:
        with self._lock:
            return list(self._stored.deletions)

    def record_view(
        self, view: NodeView, convert_age: Callable[[float], float] | None = None
    ) -> list[LoggedPlace]:
        """Return the places that `view` publishes, changes or deletes. Call `flush` afterwards.

        `convert_age` returns the timestamp of an age. It is None if `view` may be out of date, and
        then only its higher versions count.
        """
        cells = get_place_cells(view)
        if not cells and view.address not in self._stored.cells:
            return []
        with self._lock:
            old_cells = self._stored.cells.get(view.address, {})
            new_cells = old_cells | {
                name: _merge_cell(view, name, cell, old_cells.get(name), convert_age)
                for name, cell in cells.items()
            }
            if convert_age:
                new_cells = {name: _mark_cell(view, name, each) for name, each in new_cells.items()}
            if new_cells == old_cells:
                return []
            self._set_cells(view.address, new_cells)
            changes = _list_changes(old_cells, new_cells)
            keys = {each.key for each in changes}
            deletions = [each for each in self._stored.deletions if each.key not in keys]
            deletions += [each for each in changes if each.is_deleted]
            self._stored.deletions = deletions[-MAX_DELETION_COUNT:]
            return changes

    def dismiss_place(
        self, owner_address: int, place_id: int, version: Version | None = None
    ) -> None:
        """Hide a last known place, until it changes or the node vouches for it again.

        With `version`, a place that has changed since stays.
        """
        with self._lock:
            for name, cell in self._stored.cells.get(owner_address, {}).items():
                if (
                    (entry := cell.entry)
                    and entry.place.place_id == place_id
                    and entry.is_last_known
                    and version in (None, entry.version)
                ):
                    dismissed = {name: replace(cell, entry=replace(entry, is_dismissed=True))}
                    self._set_cells(owner_address, self._stored.cells[owner_address] | dismissed)
        self.flush()

    def flush(self) -> None:
        with self._lock:
            is_due = self._is_modified or (self._stored.cells and not self._path.exists())
            if is_due and self._is_mesh_present():
                is_written = write_state_file(self._path, self._stored, self._has_write_failed)
                self._is_modified = self._has_write_failed = not is_written

    def _set_cells(self, address: int, cells: _Cells) -> None:
        self._stored.cells[address] = cells
        self._is_modified = True
        self.revision += 1


def _merge_cell(
    view: NodeView,
    name: PlaceCellName,
    cell: Cell[Place | None],
    logged: _LoggedCell | None,
    convert_age: Callable[[float], float] | None,
) -> _LoggedCell:
    """A lower version counts only if the node vouches for it, as after a restore of all nodes."""
    written_at = convert_age(cell.age_s) if convert_age and cell.age_s is not None else None
    if logged and logged.version == cell.version:
        if logged.entry and logged.entry.written_at is None:
            return replace(logged, entry=replace(logged.entry, written_at=written_at))
        return logged
    is_readable = name in view.places
    is_lower = logged and get_version_order(cell.version) < get_version_order(logged.version)
    if logged and is_lower and not (convert_age and is_readable):
        return logged
    if cell.value is None:
        return _LoggedCell(cell.version, None)
    entry = LoggedPlace(
        view.name, view.address, cell.value, cell.version, written_at, not is_readable
    )
    return _LoggedCell(cell.version, entry)


def _mark_cell(view: NodeView, name: PlaceCellName, logged: _LoggedCell) -> _LoggedCell:
    if (entry := logged.entry) is None:
        return logged
    is_last_known = name not in view.places or view.places[name].version != logged.version
    is_dismissed = entry.is_dismissed and is_last_known
    return replace(
        logged, entry=replace(entry, is_last_known=is_last_known, is_dismissed=is_dismissed)
    )


def _index_entries(cells: _Cells) -> dict[int, LoggedPlace]:
    """Return one owner's places by `place_id`. Of two cells with one id, the later counts."""
    ordered = sorted(cells.values(), key=lambda cell: get_version_order(cell.version))
    return {cell.entry.place.place_id: cell.entry for cell in ordered if cell.entry}


def _list_changes(old_cells: _Cells, new_cells: _Cells) -> list[LoggedPlace]:
    old, new = _index_entries(old_cells), _index_entries(new_cells)
    deleted = [
        replace(each, written_at=None, is_deleted=True)
        for key, each in old.items()
        if key not in new
    ]
    return deleted + [
        each for key, each in new.items() if key not in old or old[key].place != each.place
    ]
