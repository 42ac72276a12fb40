"""The network keys: the provisioned one, and one for each revocation."""

import hashlib
from functools import lru_cache

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.roster import Revocation, Roster
from cellmesh.protocol.wire.envelope import Header, open_frame


@lru_cache(maxsize=64)
def _derive_key(secret: bytes, purpose: bytes) -> bytes:
    return hashlib.blake2s(key=secret, person=purpose).digest()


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

    def find_current_revocation(self, mesh_us: int) -> Revocation | None:
        revocations = reversed(self._roster.revocations)
        return next((each for each in revocations if each.switch_us <= mesh_us), None)

    def split_keys(self, mesh_us: int) -> tuple[list[bytes], list[bytes]]:
        """Return the retired keys and the accepted ones. The first accepted one seals frames.

        A coming key is accepted, because the clock of a node that was off is behind.
        """
        if not (revocations := self._roster.revocations):
            return [], self._provisioned_keys
        current = self.find_current_revocation(mesh_us)
        keys = self._provisioned_keys + [
            _derive_key(each.secret or b"", b"network") for each in revocations
        ]
        index = revocations.index(current) + 1 if current else 0
        return keys[:index], keys[index:]
