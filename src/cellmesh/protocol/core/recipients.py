"""Recipient codes: an address, the index of a roster channel, or the hash of another name."""

import zlib
from functools import lru_cache

from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member, Network

FIRST_CHANNEL_CODE = MAX_NODE_COUNT
FIRST_HASHED_CODE = 1 << 32  # Of a channel that only walk-ins have.
FIRST_NAME_CODE = 2 << 32  # Of a walk-in whose address the sender did not know.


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


def get_name_code(name: str) -> int:
    return FIRST_NAME_CODE + zlib.crc32(name.encode())


def is_direct(recipient: int) -> bool:
    return 0 <= recipient < FIRST_CHANNEL_CODE or recipient >= FIRST_NAME_CODE


@lru_cache(maxsize=2 * MAX_NODE_COUNT)
def map_recipient_names(network: Network, member: Member) -> dict[int, str]:
    """Return the name of each recipient code that includes `member`."""
    names = {member.address: member.name}
    if member.address not in network.roster:
        names[get_name_code(member.name)] = member.name
    return names | {get_channel_code(network, channel): channel for channel in member.channels}


@lru_cache(maxsize=256)
def list_recipients(network: Network, recipient: int) -> tuple[int, ...]:
    """Return the address that `recipient` names, or the roster members of its channel."""
    if recipient < FIRST_CHANNEL_CODE:
        return (recipient,)
    channels, index = list_roster_channels(network), recipient - FIRST_CHANNEL_CODE
    if index >= len(channels):
        return ()
    return tuple(dict.fromkeys(_group_roster_by_channel(network)[channels[index]]))
