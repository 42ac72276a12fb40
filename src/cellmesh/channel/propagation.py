"""Mean link power: path loss and shadowing, as a pure function of seed, scenario and time."""

import math
from collections.abc import Sequence
from functools import cached_property
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.draws import (
    Floats,
    Keys,
    build_lognormal_table,
    derive_key,
    mix_keys,
    select_quantiles,
)
from cellmesh.channel.mobility import Mobility
from cellmesh.scenario.model import Node, Scenario

if TYPE_CHECKING:
    from cellmesh.channel.terrain_loss import TerrainLoss

SPEED_OF_LIGHT_M_PER_US = 299.792458
SHADOWING_SQUARE_M = 250
MIN_DISTANCE_M = 1  # Both path loss formulas diverge at zero distance.
CONNECTED_MARGIN_DB = 3
_MATRIX_BLOCK_ROW_COUNT = 16  # Keeps the temporaries of a full matrix in the CPU cache.


def convert_from_db(value_db: float) -> float:
    return math.pow(10, value_db / 10)


def _build_known_gains(scenario: Scenario) -> Floats:
    """Return the gains of the scenario's links as a symmetric matrix, with NaN for other pairs."""
    gains = np.full((len(scenario.nodes),) * 2, np.nan)
    for first, second, path_loss_db in scenario.links:
        gains[first, second] = gains[second, first] = convert_from_db(-path_loss_db)
    return gains


class _Antennas(NamedTuple):
    """What a link's gain depends on at each of its ends. The last axis is the node."""

    east_m: Floats
    north_m: Floats
    square_keys: Keys  # A hash of the node and its shadowing square.
    anchors: Floats  # See `TerrainLoss`. Unused on flat ground.
    egli_factors: Floats
    node_indexes: NDArray[np.int64]

    def select_nodes(self, nodes: int | slice | NDArray[np.integer]) -> "_Antennas":
        return _Antennas._make(values[..., nodes] for values in self)


class Propagation:
    """Gains are linear, so that only exactly rounded arithmetic decides a reception.

    Draws are keyed by node name and by the square from `Scenario.grid_origin`, so a link does not
    change when `Scenario.replace_nodes` adds or removes another node.
    """

    def __init__(self, scenario: Scenario, terrain_source: "Propagation | None" = None) -> None:
        """`terrain_source` lends its cache. Its scenario may differ in seed and `[channel]`."""
        nodes, settings = scenario.nodes, scenario.settings
        self._scenario, self._terrain_source = scenario, terrain_source
        self.mobility = Mobility.from_nodes(nodes, scenario.grid_origin)
        self.node_keys: Keys = np.array(
            [derive_key(settings.seed, "node", node.name) for node in nodes], np.uint64
        )
        self._tx_power_mw = np.array([convert_from_db(node.tx_power_dbm) for node in nodes])
        self._connected_power_mw = convert_from_db(
            settings.radio.sensitivity_dbm + CONNECTED_MARGIN_DB
        )
        self._frequency_mhz = frequency_mhz = settings.radio.frequency_mhz
        # Friis: gain = (wavelength / (4 pi d))^2. Egli: gain = (h1 h2)^2 (40 / f)^2 / d^4.
        self._free_space_factor = (SPEED_OF_LIGHT_M_PER_US / frequency_mhz / (4 * math.pi)) ** 2
        self._egli_factors = np.array(
            [
                self._compute_egli_factor(node.antenna_height_m + node.site_height_m)
                for node in nodes
            ]
        )
        self._node_indexes = np.arange(len(nodes))
        self._known_gains = _build_known_gains(scenario) if scenario.links else None
        self._shadowing_table = build_lognormal_table(settings.channel.shadowing_db)
        self._antenna_gains = np.array([convert_from_db(node.antenna_gain_dbi) for node in nodes])
        self._has_antenna_gains = any(node.antenna_gain_dbi for node in nodes)

    @cached_property
    def terrain_loss(self) -> "TerrainLoss | None":
        """None on flat ground. The first use loads Numba, which node processes must not inherit."""
        settings, projection = self._scenario.settings, self.mobility.projection
        if not settings.terrain:
            return None
        if self._terrain_source:
            return self._terrain_source.terrain_loss
        from cellmesh.channel.terrain_loss import TerrainLoss, TerrainModel

        model = TerrainModel(settings.terrain, settings.radio.frequency_mhz, projection)
        return TerrainLoss(model, self._scenario.nodes, projection)

    def load_terrain(self) -> None:
        """Compile or load the terrain model now, which would otherwise delay the first frame."""
        if self.terrain_loss:
            self.compute_gains([0], [0])

    def locate_nodes(self, times_us: Sequence[int]) -> Floats:
        """Return `Mobility.compute_paths_m`, on terrain with the anchors as a third axis."""
        positions_m = self.mobility.compute_paths_m(times_us)
        if not self.terrain_loss:
            return positions_m
        return np.concatenate([positions_m, self.terrain_loss.find_anchors(times_us)[None]])

    def compute_gains(self, senders: Sequence[int], times_us: Sequence[int]) -> Floats:
        """Return the linear mean gain, indexed [frame, receiver]; 0 to a frame's own sender."""
        antennas = self._locate_antennas(self.locate_nodes(times_us))
        indexes = np.array(senders)[:, None]
        flat_indexes = indexes + np.arange(len(senders))[:, None] * self.mobility.node_count
        *by_time, egli_factors, _ = antennas
        own_antennas = _Antennas._make(
            [*(values.take(flat_indexes) for values in by_time), egli_factors[indexes], indexes]
        )
        gains = self._compute_pair_gains(own_antennas, antennas)
        gains.put(flat_indexes, 0)
        return gains

    def compute_mean_power_mw(self, time_us: int) -> Floats:
        """Return the mean power at full transmit power, indexed [sender, receiver]."""
        antennas = self._locate_antennas(self.locate_nodes([time_us])[:, 0])
        node_count = self.mobility.node_count
        if self.terrain_loss:  # Fill the cache in one batch, which threads can share.
            indexes, anchors = antennas.node_indexes, antennas.anchors
            self.terrain_loss.compute_factors(indexes[:, None], anchors[:, None], indexes, anchors)
        power_mw = np.empty((node_count, node_count))
        for first in range(0, node_count, _MATRIX_BLOCK_ROW_COUNT):
            rows = slice(first, first + _MATRIX_BLOCK_ROW_COUNT)
            senders = antennas.select_nodes(np.arange(node_count)[rows, None])
            gains = self._compute_pair_gains(senders, antennas.select_nodes(slice(first, None)))
            power_mw[rows, first:] = gains
            power_mw[first:, rows] = gains.T
        power_mw *= self._tx_power_mw[:, None]
        np.fill_diagonal(power_mw, 0)
        return power_mw

    def compute_links(self, time_us: int) -> NDArray[np.bool_]:
        """Return which pairs have mean power 3 dB above sensitivity in both directions."""
        is_usable = self.compute_mean_power_mw(time_us) >= self._connected_power_mw
        return is_usable & is_usable.T

    def compute_pair_links(
        self, positions_m: Floats, firsts: NDArray[np.integer], seconds: NDArray[np.integer]
    ) -> NDArray[np.bool_]:
        """Return `compute_links(t)[firsts, seconds]` for several times t, indexed [time, pair].

        `positions_m` is the result of `locate_nodes`.
        """
        antennas = self._locate_antennas(positions_m)
        power_mw = self._compute_pair_gains(
            antennas.select_nodes(firsts), antennas.select_nodes(seconds)
        )
        power_mw *= np.minimum(self._tx_power_mw[firsts], self._tx_power_mw[seconds])
        is_linked: NDArray[np.bool_] = (power_mw >= self._connected_power_mw) & (firsts != seconds)
        return is_linked

    def compute_probe_margins_db(self, node: int, probe: Node, positions_m: Floats) -> Floats:
        """Return the unshadowed margin at time 0 between `node` and `probe` at each position.

        `positions_m` has the rows (east_m, north_m). Where elevations are missing, it is NaN.
        """
        own_position_m = self.mobility.compute_positions_m(0)[:, node, None]
        squared_distance = np.square(positions_m - own_position_m).sum(axis=0)
        np.maximum(squared_distance, MIN_DISTANCE_M**2, out=squared_distance)
        if loss := self.terrain_loss:
            probes = loss.model.locate_antennas(positions_m, probe.antenna_height_m)
            own = np.broadcast_to(
                loss.locate_anchors(loss.find_anchors([0])[0, node]), probes.shape
            )
            gains = self._free_space_factor * loss.model.compute_factors(np.stack([own, probes], 1))
            gains[~loss.model.grid.contains_positions(probes.T[:2])] = np.nan
        else:
            factor = self._egli_factors[node] * self._compute_egli_factor(probe.antenna_height_m)
            gains = np.minimum(factor / squared_distance, self._free_space_factor)
        own_node, radio = self._scenario.nodes[node], self._scenario.settings.radio
        budget_db = min(own_node.tx_power_dbm, probe.tx_power_dbm) - radio.sensitivity_dbm
        budget_db += own_node.antenna_gain_dbi + probe.antenna_gain_dbi
        margins_db: Floats = budget_db + 10 * np.log10(gains / squared_distance)
        return margins_db

    def _compute_egli_factor(self, height_m: float) -> float:
        return height_m**2 * 40 / self._frequency_mhz

    def _locate_antennas(self, positions_m: Floats) -> _Antennas:
        squares = np.floor(positions_m[:2] * (1 / SHADOWING_SQUARE_M)).astype(np.int64)
        square_numbers = (squares[0] << 32) + squares[1]
        square_keys = mix_keys(self.node_keys + square_numbers.view(np.uint64))
        east_m, north_m, anchors = positions_m[0], positions_m[1], positions_m[-1]
        return _Antennas(
            east_m, north_m, square_keys, anchors, self._egli_factors, self._node_indexes
        )

    def _compute_pair_gains(self, first: _Antennas, second: _Antennas) -> Floats:
        squared_distance = np.square(first.east_m - second.east_m)
        squared_distance += np.square(first.north_m - second.north_m)
        np.maximum(squared_distance, MIN_DISTANCE_M**2, out=squared_distance)
        if self.terrain_loss:
            gains = self.terrain_loss.compute_factors(
                first.node_indexes, first.anchors, second.node_indexes, second.anchors
            )
            gains *= self._free_space_factor
        else:
            gains = first.egli_factors * second.egli_factors / squared_distance
            np.minimum(gains, self._free_space_factor, out=gains)
        gains /= squared_distance
        # The sum of two keys is symmetric, so both directions draw the same shadowing.
        pair_hashes = mix_keys(first.square_keys + second.square_keys)
        gains *= select_quantiles(self._shadowing_table, pair_hashes)
        if self._known_gains is not None:
            known_gains = self._known_gains[first.node_indexes, second.node_indexes]
            np.copyto(gains, known_gains, where=~np.isnan(known_gains))
        if self._has_antenna_gains:
            antenna_gains = self._antenna_gains
            gains *= antenna_gains[first.node_indexes] * antenna_gains[second.node_indexes]
        return gains
