"""In which zones the readers still lack each owner's newest row, as one repeater estimates it.

Turns from the west then leave a row's lag high at a repeater whose readers are in the east.
"""

from collections.abc import Sequence

import numpy as np

from cellmesh.protocol.access.coverage import UPSTREAM_MISS_SHARE, Coverage
from cellmesh.protocol.core.rows import Form, Row
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

# Each send raises the share of a zone that has no weight, and lowers those that it reaches.
MISS_SHARE_RANGE = (1e-9, 1e9)


class RowSpread:
    def __init__(self, coverage: Coverage) -> None:
        self._coverage = coverage
        # By form, owner and zone. Only their ratios matter, so each row has a weighted mean of 1.
        self._miss_shares = np.ones((len(Form), MAX_NODE_COUNT, len(coverage.points)), np.float32)

    def note_rows(
        self, rows: Sequence[Row], new_rows: Sequence[Row], sender: int
    ) -> list[list[float]] | None:
        """Return, by form and row, the factor of its lag. None means that there is no estimate."""
        coverage, zone = self._coverage, self._coverage.zones.get(sender)
        weights = coverage.shares[coverage.own_zone] if coverage.zones else None
        if weights is None or not (rows and weights.any()):
            return None
        if new_rows:
            self._reset_shares(new_rows, zone)
        if zone is None:
            return None
        addresses = [row.address for row in rows]
        if coverage.is_measured:  # Readers that a far repeater reaches mostly hear many others.
            weights = weights * weights
        old_shares = self._miss_shares[:, addresses]
        new_shares = old_shares * (1 - coverage.get_reader_shares(zone))
        factors = (new_shares * weights).sum(-1) / weights.sum()
        is_sent = np.arange(len(Form))[:, None] <= [row.form for row in rows]
        new_shares = (new_shares / factors[..., None]).clip(*MISS_SHARE_RANGE)
        self._miss_shares[:, addresses] = np.where(is_sent[..., None], new_shares, old_shares)
        result: list[list[float]] = np.minimum(factors, 1).tolist()
        return result

    def _reset_shares(self, new_rows: Sequence[Row], zone: int | None) -> None:
        """`zone` is that of the repeater that sent `new_rows`, if one did."""
        shares = np.ones((len(new_rows), len(self._coverage.points)), np.float32)
        if zone is not None:
            points = [complex(*row.position.value) if row.position else np.nan for row in new_rows]
            distances = self._coverage.compute_squared_distances(points)
            shares[distances < distances[:, zone, None]] = UPSTREAM_MISS_SHARE
        for row, row_shares in zip(new_rows, shares, strict=True):
            self._miss_shares[: row.form + 1, row.address] = row_shares
