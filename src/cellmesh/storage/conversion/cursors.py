"""A cursor of formats 6 and 7 lists its last 256 deliveries. Format 8 has the ids of all."""

from collections.abc import Mapping

import msgspec

from cellmesh.protocol.core.inbox import CURSOR_KEY_PREFIX
from cellmesh.storage.conversion.old_records import OldRecords

DELIVERED_LINKS_INDEX = 3


def remove_delivered_links(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Raises ValueError for an invalid record."""
    converted = dict(records)
    for sender, fields in OldRecords(records).map_values(CURSOR_KEY_PREFIX, list[object]).items():
        del fields[DELIVERED_LINKS_INDEX : DELIVERED_LINKS_INDEX + 1]
        converted[CURSOR_KEY_PREFIX + sender] = msgspec.msgpack.encode(fields)
    return converted
