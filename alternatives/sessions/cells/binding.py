"""The session check, which binds the rows of a frame to their owners' sessions.

Rows name no session. Their frame has one linear combination of the sessions, modulo a prime, with
coefficients that differ for each frame. A reader uses the cells only if its own sessions give the
same value. If exactly one of its sessions is missing or outdated, it can also solve for that one.
"""

import hashlib
import struct
from collections.abc import Sequence
from functools import lru_cache
from operator import mul

from alternatives.sessions.entries import SESSION_ID_MODULUS, SHORT_ID_BITS, Session
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

# A reader hears an owner's row about three times in a cycle.
MAX_CANDIDATE_COUNT = 3


@lru_cache(maxsize=16)
def _get_coefficients(salt: int, count: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    data = hashlib.shake_128(salt.to_bytes(8)).digest(8 * count)
    values = struct.unpack(f">{2 * count}I", data)
    return tuple(value % (SESSION_ID_MODULUS - 1) + 1 for value in values[:count]), values[count:]


def _get_lineage(epoch: int, inherited_history_id: int) -> int:
    return epoch << SHORT_ID_BITS | inherited_history_id


class SessionTable:
    def __init__(self) -> None:
        self._sessions: dict[int, Session] = {}
        self._ids = [0] * MAX_NODE_COUNT
        self._lineages = [0] * MAX_NODE_COUNT
        self._candidate_ids: dict[int, list[tuple[int, int]]] = {}  # (session id, salt)

    def set_session(self, session: Session) -> None:
        self._sessions[session.owner] = session
        self._ids[session.owner] = session.session_id
        self._lineages[session.owner] = _get_lineage(session.epoch, session.inherited_history_id)
        self._candidate_ids.pop(session.owner, None)

    def get_session(self, owner: int) -> Session | None:
        return self._sessions.get(owner)

    def get_session_id(self, owner: int) -> int | None:
        return self._ids[owner] if owner in self._sessions else None

    def compute_check(self, salt: int, owners: Sequence[int]) -> int:
        id_coefficients, lineage_coefficients = _get_coefficients(salt, len(owners))
        total: int = sum(map(mul, id_coefficients, map(self._ids.__getitem__, owners)))
        total += sum(map(mul, lineage_coefficients, map(self._lineages.__getitem__, owners)))
        return total % SESSION_ID_MODULUS

    def list_unknown_owners(self, owners: Sequence[int]) -> list[int]:
        return [owner for owner in owners if owner not in self._sessions]

    def infer_session(self, salt: int, owners: Sequence[int], check: int) -> Session | None:
        """Return the session that explains a failed check, if it also explained an earlier one.

        Each owner is tried with the successor of its held session. A wrong guess yields a random
        id, which repeats with a probability of 2^-32.
        """
        unknown_owners = self.list_unknown_owners(owners)
        if len(unknown_owners) > 1:
            return None
        error = check - self.compute_check(salt, owners)
        coefficients = zip(owners, *_get_coefficients(salt, len(owners)), strict=True)
        for owner, id_coefficient, lineage_coefficient in coefficients:
            if unknown_owners and owner != unknown_owners[0]:
                continue
            held = self._sessions.get(owner)
            epoch, history_id = (1, 0) if held is None else (held.epoch + 1, held.history_id)
            lineage_error = _get_lineage(epoch, history_id) - self._lineages[owner]
            inverse = pow(id_coefficient, -1, SESSION_ID_MODULUS)
            id_error = (error - lineage_coefficient * lineage_error) * inverse
            session_id = (self._ids[owner] + id_error) % SESSION_ID_MODULUS
            candidate_ids = self._candidate_ids.setdefault(owner, [])
            if any(each == session_id and other != salt for each, other in candidate_ids):
                return Session(owner, epoch, session_id, history_id)
            candidate_ids.append((session_id, salt))
            del candidate_ids[:-MAX_CANDIDATE_COUNT]  # A deque would take 760 bytes for each owner.
        return None
