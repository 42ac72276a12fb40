"""The parameter type of `--protocol`."""

from cellmesh.node.protocols import PROTOCOLS, get_node_factory

PROTOCOL_HELP = f"{', '.join(PROTOCOLS)}, or MODULE:FACTORY for your own"


def parse_protocol(name: str) -> str:
    """Import the protocol, so that an `InputError` precedes any work."""
    get_node_factory(name)
    return name
