"""The state of the recent versions of a node's own cells."""

from collections import defaultdict, deque

from cellmesh.client.model import CellName, CellState, CellWrite, Version
from cellmesh.live.views import CELL_NAMES, convert_cell_write, get_version
from cellmesh.protocol.effects import CellStored
from cellmesh.protocol.values import CellCopy

MAX_ACKNOWLEDGED_VERSION_COUNT = 256  # For each cell. An earlier version reads as superseded.


class CellStates:
    def __init__(self) -> None:
        self._current: dict[CellName, CellStored] = {}
        self._acknowledged: defaultdict[CellName, deque[Version]] = defaultdict(
            lambda: deque(maxlen=MAX_ACKNOWLEDGED_VERSION_COUNT)
        )

    def record_store(self, event: CellStored) -> None:
        self._current[CELL_NAMES[event.copy.kind]] = event

    def record_acknowledgement(self, copy: CellCopy) -> None:
        self._acknowledged[CELL_NAMES[copy.kind]].append(get_version(copy))

    def is_current(self, copy: CellCopy) -> bool:
        current = self._current.get(CELL_NAMES[copy.kind])
        return current is not None and get_version(current.copy) == get_version(copy)

    def get_state(self, cell: CellName, version: Version) -> CellState:
        """A version from before a restart has the state of its republished value."""
        current = self._current.get(cell)
        if current and current.origin and version == get_version(current.origin):
            version = get_version(current.copy)
        if version in self._acknowledged[cell]:
            return "acknowledged"
        return "pending" if current and version == get_version(current.copy) else "superseded"

    def describe_write(self, copy: CellCopy) -> CellWrite:
        return convert_cell_write(copy, self.get_state(CELL_NAMES[copy.kind], get_version(copy)))
