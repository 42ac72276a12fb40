"""The state of the recent writes of a node's own cells, across its restarts."""

import functools
from collections import defaultdict

import msgspec

from cellmesh.client.model import CellState, CellWrite, Version
from cellmesh.live.node_store import NodeStore
from cellmesh.live.views import CELL_NAMES, convert_cell_write, get_version
from cellmesh.protocol.effects import CellStored
from cellmesh.protocol.values import CellCopy

MAX_WRITE_COUNT = 256  # For each cell. The state of an earlier write is unknown.
MAX_VERSION_COUNT = 16  # For each write: its first version, and its latest ones.


class _Write(msgspec.Struct):
    """One value, and the versions as which the node has published it. A later stamp adds one."""

    value: int | str
    versions: list[Version]
    acknowledged_count: int = 0  # An acknowledgement covers the versions before it too.


class CellStates:
    """Each change joins the store's next sync, which is no later than the cell's next write."""

    def __init__(self, store: NodeStore) -> None:
        self._store = store

    @functools.cached_property
    def _writes(self) -> defaultdict[str, dict[int, _Write]]:
        """By cell and index, oldest first. The store opens after this object is created."""
        writes = defaultdict[str, dict[int, _Write]](dict)
        for key, record in self._store.cell_records.items():
            cell, index = key.split("/")
            writes[cell][int(index)] = msgspec.json.decode(record, type=_Write)
        return writes

    def record_boot(self, copy: CellCopy) -> None:
        """Take a stored cell. It has no record if a crash lost that, or if its version is new."""
        cell = CELL_NAMES[copy.kind]
        if not self.is_current(copy):
            self.record_store(CellStored(copy, copy), cell not in self._store.get_recovered_cells())
        if self._store.is_cell_acknowledged(copy.kind):
            self.record_acknowledgement(copy)

    def record_store(self, event: CellStored, is_of_this_disk: bool = False) -> None:
        cell, version = CELL_NAMES[event.copy.kind], get_version(event.copy)
        writes = self._writes[cell]
        index = next(reversed(writes), 0)
        current = writes.get(index)
        if event.origin and current and current.value == event.copy.value:
            self._add_version(current, version)
            self._set_write(cell, index, current)
            return
        if event.origin and current and not (current.acknowledged_count or is_of_this_disk):
            # The node has adopted a write from a lost disk, which alone knew the outcome.
            self._set_write(cell, index, None)
        origins = [get_version(event.origin)] if event.origin and event.origin != event.copy else []
        self._set_write(cell, index + 1, _Write(event.copy.value, [*origins, version]))
        if len(writes) > MAX_WRITE_COUNT:
            self._set_write(cell, next(iter(writes)), None)

    def record_acknowledgement(self, copy: CellCopy) -> Version | None:
        """Return the version that the write's request returned, if that was pending until now."""
        cell, version = CELL_NAMES[copy.kind], get_version(copy)
        if (index := self._find_index(cell, version)) is None:
            return None
        write = self._writes[cell][index]
        previous_count, count = write.acknowledged_count, write.versions.index(version) + 1
        if count > previous_count:
            write.acknowledged_count = count
            self._set_write(cell, index, write)
        return None if previous_count else write.versions[0]

    def is_current(self, copy: CellCopy) -> bool:
        current = next(reversed(self._writes[CELL_NAMES[copy.kind]].values()), None)
        return current is not None and current.versions[-1] == get_version(copy)

    def get_state(self, cell: str, version: Version) -> CellState:
        writes, index = self._writes[cell], self._find_index(cell, version)
        if index is None:
            return "unknown"
        if version in writes[index].versions[: writes[index].acknowledged_count]:
            return "acknowledged"
        return "pending" if index == next(reversed(writes)) else "superseded"

    def describe_write(self, copy: CellCopy) -> CellWrite:
        return convert_cell_write(copy, self.get_state(CELL_NAMES[copy.kind], get_version(copy)))

    def _find_index(self, cell: str, version: Version) -> int | None:
        items = reversed(self._writes[cell].items())
        return next((index for index, write in items if version in write.versions), None)

    @staticmethod
    def _add_version(write: _Write, version: Version) -> None:
        write.versions.append(version)
        if len(write.versions) > MAX_VERSION_COUNT:
            del write.versions[1]
            if write.acknowledged_count > 1:
                write.acknowledged_count -= 1

    def _set_write(self, cell: str, index: int, write: _Write | None) -> None:
        """None deletes the write."""
        if write is None:
            del self._writes[cell][index]
        else:
            self._writes[cell][index] = write
        record = None if write is None else msgspec.json.encode(write)
        self._store.write_cell_record(f"{cell}/{index:012}", record)
