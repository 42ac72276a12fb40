"""Where each repeater's turn is received, estimated from the repeaters' sites.

A zone is the area about one site. A turn is received in a zone that is in its sender's range, and
much nearer to that sender than to the others of its colour. See journal/zone-coverage.md.
"""

import statistics
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.access.neighbours import PATH_LOSS_DB_PER_DECADE, Neighbour
from cellmesh.protocol.access.sites import assign_colours
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.grid import get_cell_size_m
from cellmesh.protocol.core.records import SITE, SITE_UNIT_M, Cell
from cellmesh.protocol.core.store import RecordStore

CAPTURE_DB = 6
READER_LOSS_DB = 20  # A handheld's antenna is a tenth as high as a repeater's.
SPREAD_DB = 5  # The logistic scale of the shadowing and fading of two links.
MAX_RECEPTION_SHARE = 0.95


@lru_cache(maxsize=16)
def _compute_gains(
    sites: tuple[Cell, ...], colour_count: int
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return, by sender and zone, the path gain and the sum of those of the sender's partners."""
    points = np.array([complex(*site.value) for site in sites])
    distances = abs(points[:, None] - points)
    radius = max(1, np.median(np.sort(distances)[:, 1]) / 2)  # Of a zone.
    gains = np.hypot(distances, radius) ** (-PATH_LOSS_DB_PER_DECADE / 10)
    colours = np.array([assign_colours(sites, colour_count)[site.owner] for site in sites])
    is_partner = (colours[:, None] == colours) & ~np.eye(len(sites), dtype=bool)
    return gains, is_partner @ gains


class Coverage:
    """Zones are in the order of the roster's repeaters. One with an unknown site has no reader."""

    def __init__(self, context: NodeContext, grid: SlotGrid, store: RecordStore) -> None:
        self._address = context.address
        self._site_unit_cells = SITE_UNIT_M / get_cell_size_m(context.network)
        self._grid = grid
        self._store = store
        self.points = np.zeros(len(grid.repeaters), complex)  # By zone, on the position grid.
        self.zones: dict[int, int] = {}  # By repeater. Empty while there is no estimate.
        self.shares = np.zeros((len(self.points),) * 2)  # By the sender's zone and the reader's.

    def update_shares(self, relays: dict[int, Neighbour]) -> None:
        """The margins of `relays` give the range."""
        cells, repeaters = self._store.cells[SITE], self._grid.repeaters
        zones = {key: zone for zone, key in enumerate(repeaters) if cells[key] is not None}
        self.zones = zones if self._address in zones and relays.keys() & zones else {}
        if not self.zones:
            return
        sites = tuple(filter(None, (cells[key] for key in zones)))
        gains, partner_gains = _compute_gains(sites, self._grid.colour_count)
        own_gains = dict(zip(zones, gains[list(zones).index(self._address)], strict=True))
        noise_gain = 10 ** (READER_LOSS_DB / 10) * statistics.median(
            own_gains[key] / 10 ** (relays[key].margin_db / 10) for key in relays.keys() & zones
        )
        margins_db = 10 * np.log10(gains / (noise_gain + 10 ** (CAPTURE_DB / 10) * partner_gains))
        indexes = list(zones.values())
        self.points[indexes] = [complex(*site.value) * self._site_unit_cells for site in sites]
        shares = MAX_RECEPTION_SHARE / (1 + np.exp(-margins_db / SPREAD_DB))
        self.shares[np.ix_(indexes, indexes)] = shares
