"""Recipient codes: an address, the index of a roster channel, or the hash of another channel."""

import zlib
from functools import lru_cache

from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Network

FIRST_CHANNEL_CODE = MAX_NODE_COUNT
FIRST_HASHED_CODE = 1 << 32


@lru_cache(maxsize=4)
def _group_roster_by_channel(network: Network) -> dict[str, list[int]]:
    addresses: dict[str, list[int]] = {}
    for member in network.roster.values():
        for channel in member.channels:
            addresses.setdefault(channel, []).append(member.address)
    return addresses


@lru_cache(maxsize=4)
def list_roster_channels(network: Network) -> tuple[str, ...]:
    """Return the channels, largest first, so that the busiest have the shortest codes."""
    addresses = _group_roster_by_channel(network)
    return tuple(sorted(addresses, key=lambda channel: (-len(addresses[channel]), channel)))


def get_channel_code(network: Network, channel: str) -> int:
    channels = list_roster_channels(network)
    if channel in channels:
        return FIRST_CHANNEL_CODE + channels.index(channel)
    return FIRST_HASHED_CODE + zlib.crc32(channel.encode())


def is_direct(recipient: int) -> bool:
    return 0 <= recipient < FIRST_CHANNEL_CODE


@lru_cache(maxsize=256)
def list_recipients(network: Network, recipient: int) -> tuple[int, ...]:
    """Return the address that `recipient` names, or the roster members of its channel."""
    if is_direct(recipient):
        return (recipient,)
    return tuple(
        address
        for address, member in network.roster.items()
        if any(get_channel_code(network, channel) == recipient for channel in member.channels)
    )
