"""Who receives a turn on terrain, estimated from the levels of the links between the repeaters.

There a path is in line of sight or blocked, so a reader has a repeater in range with a probability,
not by a margin. Arrays by receiver have the readers of each zone, and then each zone's repeater.
journal/measured-links.md has the measurements behind the constants.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.access.neighbours import CAPTURE_DB, MAX_RECEPTION_SHARE, SHARE_DECIMALS
from cellmesh.protocol.core.records import LOST_LEVEL

LEVEL_STEP_DB = 12  # Level 0 is no link, and level 1 starts at the sensitivity.
MAX_LEVEL = LOST_LEVEL - 1
OWN_LEVEL = MAX_LEVEL + 1  # In a matrix of levels, that of a repeater in its own zone.
# By the level of the link to a zone's repeater: the share of the zone's readers that are in range,
READER_SHARES = np.array([0.04, 0.27, 0.36, 0.46, 0.56, 0.65, 0.75, 0.9])
READER_MARGINS_DB = np.array([4, 5, 13, 21, 30, 38, 45, 50])  # and their median margin.
REPEATER_SHARES = np.array([0, 0.85, 1, 1, 1, 1, 1, 1])
REPEATER_MARGINS_DB = np.array([0, 6, 18, 30, 42, 54, 64, 200])
# The logistic scales of the difference between two senders' margins.
READER_SPREAD_DB = 8
REPEATER_SPREAD_DB = 3


def _tabulate_survivals(
    shares: NDArray[np.float64], margins_db: NDArray[np.int64], spread_db: float
) -> NDArray[np.float64]:
    """Return, by an interferer's level and a sender's, the share of the receptions that remain."""
    odds = np.exp((margins_db - margins_db[:, None] - CAPTURE_DB) / spread_db)
    survivals: NDArray[np.float64] = 1 - shares[:, None] / (1 + odds)
    return survivals.round(SHARE_DECIMALS)


_READER_SURVIVALS = _tabulate_survivals(READER_SHARES, READER_MARGINS_DB, READER_SPREAD_DB)
_REPEATER_SURVIVALS = _tabulate_survivals(REPEATER_SHARES, REPEATER_MARGINS_DB, REPEATER_SPREAD_DB)


class LinkModel:
    """It is immutable."""

    def __init__(self, levels: NDArray[np.uint8], is_lost: NDArray[np.bool_]) -> None:
        """`levels` is symmetric. A repeater that `is_lost` relays nothing, but has readers."""
        self._key = levels.tobytes(), is_lost.tobytes()
        self.levels = levels
        self.is_lost = is_lost
        self.is_sender = ~is_lost & ((levels > 0).sum(1) > 1)
        repeater_shares = REPEATER_SHARES[levels] * ~is_lost * ~np.eye(len(levels), dtype=bool)
        # By sender and receiver, in a turn that no other repeater shares.
        self.sole_shares = MAX_RECEPTION_SHARE * np.hstack([READER_SHARES[levels], repeater_shares])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, LinkModel) and self._key == other._key

    def __hash__(self) -> int:
        return hash(self._key)

    def compute_survivals(self, sender: int, interferers: Sequence[int]) -> NDArray[np.float64]:
        """Return, by interferer and receiver, the share of `sender`'s receptions that remain."""
        indexes = self.levels[list(interferers)], self.levels[sender]
        return np.hstack([_READER_SURVIVALS[indexes], _REPEATER_SURVIVALS[indexes]])

    def compute_shares(self, turns: Iterable[Sequence[int]]) -> NDArray[np.float64]:
        """Return, by sender and receiver, the mean share of the sender's `turns` that arrive."""
        totals, counts = np.zeros_like(self.sole_shares), np.zeros((len(self.levels), 1))
        for senders in turns:
            for sender in senders:
                interferers = [each for each in senders if each != sender]
                totals[sender] += self.compute_survivals(sender, interferers).prod(0)
                counts[sender] += 1
        survivals = np.where(counts, totals / np.maximum(counts, 1), 1)
        shares: NDArray[np.float64] = self.sole_shares * survivals
        return shares.round(SHARE_DECIMALS)
