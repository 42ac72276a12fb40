"""Recipient codes: an address, the index of a roster channel, or the hash of another channel."""

import zlib
from functools import lru_cache

from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Network

FIRST_CHANNEL_CODE = MAX_NODE_COUNT
FIRST_HASHED_CODE = 1 << 32


@lru_cache(maxsize=4)
def list_roster_channels(network: Network) -> tuple[str, ...]:
    """Return the channels, largest first, so that the busiest have the shortest codes."""
    member_counts: dict[str, int] = {}
    for member in network.roster.values():
        for channel in member.channels:
            member_counts[channel] = member_counts.get(channel, 0) + 1
    return tuple(sorted(member_counts, key=lambda channel: (-member_counts[channel], channel)))


def get_channel_code(network: Network, channel: str) -> int:
    channels = list_roster_channels(network)
    if channel in channels:
        return FIRST_CHANNEL_CODE + channels.index(channel)
    return FIRST_HASHED_CODE + zlib.crc32(channel.encode())


def is_direct(recipient: int) -> bool:
    return 0 <= recipient < FIRST_CHANNEL_CODE
