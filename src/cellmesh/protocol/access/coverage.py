"""Where each repeater's turn is received, estimated from the repeaters' sites.

A zone is the area about one site. A turn is received in a zone that is in its sender's range, and
much nearer to that sender than to the others of its colour. See journal/zone-coverage.md.
On terrain the estimate comes from the measured links instead; see `link_model.py`.
"""

import statistics
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cellmesh.protocol.access.link_model import READER_SHARES
from cellmesh.protocol.access.links import LinkTable
from cellmesh.protocol.access.neighbours import (
    CAPTURE_DB,
    MAX_RECEPTION_SHARE,
    PATH_LOSS_DB_PER_DECADE,
    SHARE_DECIMALS,
    Neighbour,
)
from cellmesh.protocol.access.sites import assign_colours
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.grid import get_cell_size_m
from cellmesh.protocol.core.records import SITE, SITE_UNIT_M, Cell
from cellmesh.protocol.core.store import RecordStore

READER_LOSS_DB = 20  # A handheld's antenna is a tenth as high as a repeater's.
READER_SPREAD_DB = 5  # The logistic scale of the shadowing and fading of two links.
REPEATER_SPREAD_DB = 3  # Less, because a zone has readers at many distances but one repeater.
MAX_OWN_SHARE = 0.9  # Fading also loses the turns at the weak readers.
# Of the readers that are nearer to an author than the first relay heard with its row or record.
# The others got it from the turns that brought it to that relay.
UPSTREAM_MISS_SHARE = 0.4


def _square_lengths(vectors: NDArray[np.complex128]) -> NDArray[np.float64]:
    return vectors.real**2 + vectors.imag**2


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
        self.own_zone = 0
        self.is_measured = False  # The shares follow from published links.
        # By the sender's zone and the receiver's: the squared distance, and the reception shares.
        self.site_distances, self.shares, self.repeater_shares = np.zeros(
            (3, len(self.points), len(self.points))
        )
        self._own_shares = np.zeros(len(self.points))

    def update_shares(self, relays: dict[int, Neighbour], links: LinkTable | None = None) -> None:
        """Use the published `links` if there are any, and otherwise the distances."""
        cells, repeaters = self._store.cells[SITE], self._grid.repeaters
        zones = {key: zone for zone, key in enumerate(repeaters) if cells[key] is not None}
        self.zones = zones if self._address in zones and relays.keys() & zones else {}
        if not self.zones:
            return
        sites = tuple(filter(None, (cells[key] for key in zones)))
        self.own_zone, indexes = zones[self._address], list(zones.values())
        self.points[indexes] = [complex(*site.value) * self._site_unit_cells for site in sites]
        self.site_distances = self.compute_squared_distances(self.points)
        self.is_measured = links is not None and links.model is not None
        if links is None or links.model is None:
            self._predict_shares(relays, sites)
            self._own_shares = self.shares[self.own_zone]
            return
        shares = (
            links.plan.shares if links.plan else links.model.compute_shares(self._list_turns(sites))
        )
        self.shares[:], self.repeater_shares[:] = np.hsplit(shares, 2)
        in_range_shares = READER_SHARES[links.model.levels[self.own_zone]]
        self._own_shares = (self.shares[self.own_zone] / in_range_shares).clip(0, MAX_OWN_SHARE)

    def get_reader_shares(self, zone: int) -> NDArray[np.float64]:
        """Return, by zone, the share of this repeater's readers that a turn from `zone` reaches.

        On terrain, its own repeat would not reach the readers that its first send could not.
        """
        shares: NDArray[np.float64] = self.shares[zone]
        return self._own_shares if zone == self.own_zone else shares

    def _list_turns(self, sites: tuple[Cell, ...]) -> list[list[int]]:
        """Return, by colour, the zones whose repeaters have it by their `sites`."""
        turns: list[list[int]] = [[] for _ in range(self._grid.colour_count)]
        for address, colour in assign_colours(sites, len(turns)).items():
            turns[colour].append(self.zones[address])
        return turns

    def _predict_shares(self, relays: dict[int, Neighbour], sites: tuple[Cell, ...]) -> None:
        """The margins of `relays` give the range."""
        zones, indexes = self.zones, list(self.zones.values())
        gains, partner_gains = _compute_gains(sites, self._grid.colour_count)
        own_gains = dict(zip(zones, gains[list(zones).index(self._address)], strict=True))
        noise_gain = statistics.median(
            own_gains[key] / 10 ** (relays[key].margin_db / 10) for key in relays.keys() & zones
        )
        for shares, loss_db, spread_db in (
            (self.shares, READER_LOSS_DB, READER_SPREAD_DB),
            (self.repeater_shares, 0, REPEATER_SPREAD_DB),
        ):
            min_gains = 10 ** (loss_db / 10) * noise_gain + 10 ** (CAPTURE_DB / 10) * partner_gains
            odds = np.exp(10 * np.log10(min_gains / gains) / spread_db)
            shares[np.ix_(indexes, indexes)] = (MAX_RECEPTION_SHARE / (1 + odds)).round(
                SHARE_DECIMALS
            )

    def compute_squared_distances(self, points: ArrayLike) -> NDArray[np.float64]:
        """Return those of `points` from each site, which is the last axis."""
        return _square_lengths(np.asarray(points, complex)[..., None] - self.points)

    def count_points(self, points: list[complex]) -> NDArray[np.float64]:
        """Return how many of `points` each zone has."""
        zones = np.array(list(self.zones.values()))
        nearest = zones[self.compute_squared_distances(points)[:, zones].argmin(1)]
        return np.bincount(nearest, minlength=len(self.points)).astype(float)
