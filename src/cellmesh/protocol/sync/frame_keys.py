"""The network keys: the provisioned one, and one for each key period."""

import bisect
import hashlib
from functools import lru_cache

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.core.revocations import KeyPeriod
from cellmesh.protocol.core.roster import Roster
from cellmesh.protocol.wire.envelope import Header, open_frame


@lru_cache(maxsize=64)
def _derive_key(secret: bytes, purpose: bytes) -> bytes:
    return hashlib.blake2s(secret, person=purpose).digest()


def _derive_period_key(period: KeyPeriod) -> bytes:
    return _derive_key(period.secret, b"network")


def open_with_keys(keys: list[bytes], payload: bytes, min_slot: int) -> tuple[Header, bytes] | None:
    for key in keys:
        if opened := open_frame(key, payload, min_slot):
            return opened
    return None


class FrameKeys:
    def __init__(self, context: NodeContext, roster: Roster) -> None:
        self._roster = roster
        self._provisioned_keys = [context.network.key]
        # Every radio has it, a wiped or revoked one too, so only signed records travel under it.
        self.announcement_key = _derive_key(context.network.key, b"announce")
        self._revocations_by_key: dict[bytes, frozenset[Cell]] = {context.network.key: frozenset()}

    def list_current_revocations(self, mesh_us: int) -> list[Cell]:
        """Return the versions that a node needs for the key in force."""
        periods = self._roster.key_periods[: self._count_periods(mesh_us)]
        return [each.version for each in periods[-1].revocations] if periods else []

    def split_keys(self, mesh_us: int) -> tuple[list[bytes], list[bytes]]:
        """Return the retired keys and the accepted ones. The first accepted one seals frames.

        A coming key is accepted, because the clock of a node that was off is behind.
        """
        if not (periods := self._roster.key_periods):
            return [], self._provisioned_keys
        keys = self._provisioned_keys + list(map(_derive_period_key, periods))
        index = self._count_periods(mesh_us)
        return keys[:index], keys[index:]

    def map_known_keys(self) -> dict[bytes, frozenset[Cell]]:
        """Return the keys that a neighbour may still use, each with the revocations that make it.

        A late revocation rewrites the periods, so this has those of earlier calls too, and the key
        of each revocation alone. They only tell what a sender lacks: no frame is accepted by them.
        """
        for period in self._roster.key_periods:
            for revocations in (period.revocations, *zip(period.revocations)):
                key = _derive_period_key(period._replace(revocations=revocations))
                self._revocations_by_key[key] = frozenset(each.version for each in revocations)
        return self._revocations_by_key

    def _count_periods(self, mesh_us: int) -> int:
        return bisect.bisect_right(self._roster.key_periods, mesh_us, key=lambda x: x.start_us)
