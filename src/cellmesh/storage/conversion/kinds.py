"""Format 7 has the emergency cell as kind 4, so each of the protocol's own kinds is one higher."""

from collections.abc import Mapping

import msgspec

from cellmesh.protocol.core.owner import OWN_KEY_PREFIX
from cellmesh.protocol.core.records import EMERGENCY
from cellmesh.protocol.core.store import CELL_KEY_PREFIX

LAST_FORMAT_WITHOUT_EMERGENCY = 6


def renumber_cell_kinds(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Raises ValueError for an invalid record."""
    return dict(_renumber_record(*item) for item in records.items())


def _renumber_record(key: str, data: bytes) -> tuple[str, bytes]:
    prefix, _, kind = key.rpartition("/")
    if not key.startswith((OWN_KEY_PREFIX, CELL_KEY_PREFIX)) or int(kind) < EMERGENCY:
        return key, data
    if key.startswith(CELL_KEY_PREFIX):
        owner, _, stamp, value = msgspec.msgpack.decode(data, type=list)
        data = msgspec.msgpack.encode((owner, int(kind) + 1, stamp, value))
    return f"{prefix}/{int(kind) + 1}", data
