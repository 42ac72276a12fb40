"""The roster sizes at which rounds spend their airtime differently."""

from cellmesh.protocol.provisioning import Network

MAX_SMALL_MEMBER_COUNT = 64
MAX_MEDIUM_MEMBER_COUNT = 250


def is_small_mesh(network: Network) -> bool:
    """Return whether each owner can have a slot of its own, and retry at once."""
    return len(network.roster) <= MAX_SMALL_MEMBER_COUNT


def is_large_mesh(network: Network) -> bool:
    """Return whether rounds have no room to send a message three times, or to hurry statuses."""
    return len(network.roster) > MAX_MEDIUM_MEMBER_COUNT
