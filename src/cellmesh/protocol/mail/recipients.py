"""Recipient codes: an address, the index of a roster channel, or the hash of another channel."""

import zlib
from functools import lru_cache

from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member, Network

FIRST_CHANNEL_CODE = MAX_NODE_COUNT
FIRST_HASHED_CODE = 1 << 32
MAX_TEAM_SIZE = 24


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


def list_team_mates(network: Network, member: Member) -> list[int]:
    """Return the other addresses on the member's smallest channel, if that is small."""
    addresses = _group_roster_by_channel(network)
    team = min((addresses.get(channel, []) for channel in member.channels), key=len, default=[])
    return [address for address in team if address != member.address and len(team) <= MAX_TEAM_SIZE]


def get_channel_code(network: Network, channel: str) -> int:
    channels = list_roster_channels(network)
    if channel in channels:
        return FIRST_CHANNEL_CODE + channels.index(channel)
    return FIRST_HASHED_CODE + zlib.crc32(channel.encode())


def is_direct(recipient: int) -> bool:
    return 0 <= recipient < FIRST_CHANNEL_CODE
