"""Mean link power: path loss and shadowing, as a pure function of seed, scenario and time."""

import math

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
from cellmesh.scenario.model import Scenario

SPEED_OF_LIGHT_M_PER_US = 299.792458
SHADOWING_SQUARE_M = 250
MIN_DISTANCE_M = 1  # Both path loss formulas diverge at zero distance.
CONNECTED_MARGIN_DB = 3
_MATRIX_BLOCK_ROW_COUNT = 16  # Keeps the temporaries of a full matrix in the CPU cache.


def convert_from_db(value_db: float) -> float:
    return math.pow(10, value_db / 10)


class Propagation:
    """Gains are linear, so that only exactly rounded arithmetic decides a reception.

    Draws are keyed by node name, so a link does not change when another node is removed.
    """

    def __init__(self, scenario: Scenario) -> None:
        nodes, settings = scenario.nodes, scenario.settings
        self.mobility = Mobility(
            [node.track or [(0, node.latitude, node.longitude)] for node in nodes]
        )
        self.node_keys: Keys = np.array(
            [derive_key(settings.seed, "node", node.name) for node in nodes], np.uint64
        )
        self._tx_power_mw = np.array([convert_from_db(node.tx_power_dbm) for node in nodes])
        self._connected_power_mw = convert_from_db(
            settings.radio.sensitivity_dbm + CONNECTED_MARGIN_DB
        )
        frequency_mhz = settings.radio.frequency_mhz
        # Friis: gain = (wavelength / (4 pi d))^2. Egli: gain = (h1 h2)^2 (40 / f)^2 / d^4.
        self._free_space_factor = (SPEED_OF_LIGHT_M_PER_US / frequency_mhz / (4 * math.pi)) ** 2
        self._egli_factors = np.array(
            [node.antenna_height_m**2 * 40 / frequency_mhz for node in nodes]
        )
        self._shadowing_table = build_lognormal_table(settings.channel.shadowing_db)

    def compute_gains(self, sender: int, time_us: int) -> Floats:
        """Return the linear mean gain from `sender` to each node; 0 to itself."""
        positions_m = self.mobility.compute_positions_m(time_us)
        square_keys = self._hash_squares(positions_m)
        gains: Floats = self._compute_block(positions_m, square_keys, sender, 1)[0]
        gains[sender] = 0
        return gains

    def compute_mean_power_mw(self, time_us: int) -> Floats:
        """Return the mean power at full transmit power, indexed [sender, receiver]."""
        positions_m = self.mobility.compute_positions_m(time_us)
        square_keys = self._hash_squares(positions_m)
        power_mw = np.concatenate(
            [
                self._compute_block(positions_m, square_keys, first, _MATRIX_BLOCK_ROW_COUNT)
                for first in range(0, len(square_keys), _MATRIX_BLOCK_ROW_COUNT)
            ]
        )
        power_mw *= self._tx_power_mw[:, None]
        np.fill_diagonal(power_mw, 0)
        return power_mw

    def compute_links(self, time_us: int) -> NDArray[np.bool_]:
        """Return which pairs have mean power 3 dB above sensitivity in both directions."""
        is_usable = self.compute_mean_power_mw(time_us) >= self._connected_power_mw
        return is_usable & is_usable.T

    def _hash_squares(self, positions_m: Floats) -> Keys:
        squares = np.floor(positions_m / SHADOWING_SQUARE_M).astype(np.int64)
        return mix_keys(self.node_keys + ((squares[0] << 32) + squares[1]).view(np.uint64))

    def _compute_block(
        self, positions_m: Floats, square_keys: Keys, first_sender: int, sender_count: int
    ) -> Floats:
        senders = slice(first_sender, first_sender + sender_count)
        offsets_m = positions_m[:, senders, None] - positions_m[:, None, :]
        offsets_m *= offsets_m
        squared_distance = offsets_m[0] + offsets_m[1]
        np.maximum(squared_distance, MIN_DISTANCE_M**2, out=squared_distance)
        gains: Floats = self._egli_factors[senders, None] * self._egli_factors
        gains /= squared_distance
        np.minimum(gains, self._free_space_factor, out=gains)
        gains /= squared_distance
        # The sum of two keys is symmetric, so both directions draw the same shadowing.
        pair_hashes = mix_keys(square_keys[senders, None] + square_keys)
        gains *= select_quantiles(self._shadowing_table, pair_hashes)
        return gains
