"""Records what a client reads from a node, where the node's effects do not state it."""

from cellmesh.analysis.history.recorder import NodeRecorder
from cellmesh.protocol.effects import Effects
from cellmesh.protocol.interface import MeshNode
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.protocol.values import CellKind

SAMPLE_INTERVAL_US = 180_000_000


class ReadRecorder:
    """Belongs to one boot. `time_us` is the true time, and `now_us` the node's monotonic time."""

    def __init__(self, recorder: NodeRecorder, provisioning: Provisioning, node: MeshNode) -> None:
        self._recorder = recorder
        self._node = node
        self._address = provisioning.member.address
        self._roster = provisioning.network.roster
        self._walk_ins: list[int] = []
        self._sample_count = 0
        self._next_sample_us = SAMPLE_INTERVAL_US

    def record_loaded_copies(self, time_us: int) -> None:
        """Record what the node lists of other owners at its boot, before any input."""
        copies = []
        for view in self._node.list_owners(0):
            if (address := view.member.address) != self._address:
                self._record_identity(time_us, 0, address)
                cells = {**view.cells, **view.last_known}
                if view.withheld_clear:
                    cells[CellKind.EMERGENCY] = view.withheld_clear
                copies += [each.copy for each in cells.values()]
        if copies:
            self._recorder.record_held_copies(time_us, copies)

    def record_reads(self, time_us: int, now_us: int, effects: Effects) -> None:
        """Record new walk-ins and, once in `SAMPLE_INTERVAL_US`, the own and one other view."""
        for address in effects.changed_owners:
            self._record_identity(time_us, now_us, address)
        if now_us >= self._next_sample_us:
            self._next_sample_us = now_us + SAMPLE_INTERVAL_US
            self._sample_count += 1
            addresses = [*self._roster, *self._walk_ins] or [self._address]
            other = addresses[(self._address + self._sample_count) % len(addresses)]
            for address in sorted({self._address, other}):
                self._record_view(time_us, now_us, address)

    def _record_identity(self, time_us: int, now_us: int, address: int) -> None:
        is_known = address in self._roster or address in self._walk_ins or address == self._address
        if not is_known and self._node.get_owner(now_us, address) is not None:
            self._walk_ins.append(address)
            self._recorder.record_identity(time_us, address)

    def _record_view(self, time_us: int, now_us: int, address: int) -> None:
        if (view := self._node.get_owner(now_us, address)) is not None:
            for is_last_known, cells in ((False, view.cells), (True, view.last_known)):
                for cell in cells.values():
                    self._recorder.record_cell_read(
                        time_us, cell.copy, cell.value_age_us, is_last_known
                    )
