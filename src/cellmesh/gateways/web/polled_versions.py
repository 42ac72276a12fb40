"""Relates the `nodes` stream to one connection's polls. A streamed view may precede a poll."""

from typing import Any, get_args

from msgspec.structs import replace

from cellmesh.client.model import Cell, CellName, NodeView, Version


class PolledVersions:
    """Times are from `time.monotonic`. `start_time_s` precedes the subscription."""

    def __init__(self, start_time_s: float) -> None:
        self._states: dict[int, str] = {}  # By address.
        # By address and cell: the version, and the last request that returned it.
        self._versions: dict[tuple[int, str], tuple[Version, float]] = {}
        self._poll_time_s = self._drained_poll_time_s = start_time_s
        self._min_view_time_s = start_time_s  # The node created each unread view after this.

    def record_idle_stream(self) -> None:
        """Stay one poll behind, because the node may have buffered a view until the newest one."""
        if self._drained_poll_time_s != self._poll_time_s:
            self._min_view_time_s = self._drained_poll_time_s
            self._drained_poll_time_s = self._poll_time_s

    def record_poll(self, views: list[NodeView], request_time_s: float) -> None:
        self._poll_time_s = request_time_s
        for view in views:
            self._states[view.address] = view.state
            for name in get_args(CellName):
                if cell := getattr(view, name):
                    self._versions[view.address, name] = cell.version, request_time_s

    def select_newer_cells(self, view: NodeView, speed: float, now_s: float) -> NodeView | None:
        """Return `view` in its polled state, with only the cells that are newer than any poll.

        Their ages are upper bounds at `now_s`. Return None if there is no such cell.
        """

        def select_cell(name: str) -> Cell[Any] | None:
            cell: Cell[Any] | None = getattr(view, name)
            version, request_time_s = self._versions.get((view.address, name), (None, 0.0))
            if cell is None or (version and not _is_newer(cell.version, version)):
                return None
            if cell.age_s is None:
                return cell
            elapsed_s = now_s - max(request_time_s, self._min_view_time_s)
            return replace(cell, age_s=cell.age_s + elapsed_s * speed)

        cells = {name: select_cell(name) for name in get_args(CellName)}
        if not any(cells.values()):
            return None
        state = self._states.get(view.address, "catching_up")
        return replace(view, state=state, last_heard_s=None, **cells)


def _is_newer(version: Version, other: Version) -> bool:
    """Two sessions of one epoch have no known order."""
    if version.epoch != other.epoch:
        return version.epoch > other.epoch
    return version.session_id == other.session_id and version.sequence > other.sequence
