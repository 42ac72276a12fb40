"""Decides which silent radios a client gets a notice of."""

import math
from collections.abc import Sequence

from cellmesh.client.model import LateCells, NodeView

# A node that is cut off has last known cells of the whole mesh, and a phone rings for each notice.
MAX_INITIAL_NOTICE_COUNT = 10


class NoticeFilter:
    """Serves one connection."""

    def __init__(self) -> None:
        self._omitted_keys: dict[int, str] = {}  # By address.

    def record_initial_views(self, views: Sequence[NodeView]) -> None:
        """Limit the notices to those with the newest cells, and those of unknown age."""
        ages_s = {view.address: _get_age_s(view) for view in views if self.get_key(view)}
        dated_views = [view for view in views if ages_s.get(view.address, math.inf) < math.inf]
        dated_views.sort(key=lambda view: (not _get_cells(view).status, ages_s[view.address]))
        for view in dated_views[MAX_INITIAL_NOTICE_COUNT:]:
            self._omitted_keys[view.address] = _format_key(view.address, _get_cells(view))

    def record_view(self, view: NodeView) -> None:
        """Cells that were readable during this connection need no notice."""
        if view.status or view.position:
            cells = LateCells(status=view.status, position=view.position)
            self._omitted_keys[view.address] = _format_key(view.address, cells)

    def get_key(self, view: NodeView) -> str | None:
        """Return an identifier of the unverified status and position, or None if no notice is due.

        A position alone needs a gone report by silence: running radios can be overdue.
        """
        cells, has_timed_out = _get_cells(view), view.state == "gone" and not view.has_shut_down
        if not (cells.status or (cells.position and has_timed_out)):
            return None
        key = _format_key(view.address, cells)
        return None if key == self._omitted_keys.get(view.address) else key


def _get_cells(view: NodeView) -> LateCells:
    return view.unverified_cells or LateCells()


def _get_age_s(view: NodeView) -> float:
    cell = view.last_known and (view.last_known.status or view.last_known.position)
    return cell.age_s if cell and cell.age_s is not None else math.inf


def _format_key(address: int, cells: LateCells) -> str:
    versions = [cell.version for cell in (cells.status, cells.position) if cell]
    parts = [f"{version.session_id}-{version.sequence}" for version in versions]
    return "/".join(["unverified", str(address), *parts])
