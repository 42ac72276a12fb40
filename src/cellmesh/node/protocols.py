"""The protocols that a host can run, by name. Each is imported when it is first requested."""

import pkgutil
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace

from cellmesh.errors import InputError
from cellmesh.protocol.interface import BootContext, MeshNode, NodeFactory

DEFAULT_PROTOCOL = "cells"


@dataclass(frozen=True, slots=True)
class ProtocolEntry:
    factory_name: str  # "module:attribute"
    makes_promises: bool  # A baseline's violations are reported but do not fail a command.
    default_options: Mapping[str, str] = field(default_factory=dict)


PROTOCOLS = {
    "cells": ProtocolEntry("cellmesh.protocol.node:CellNode", True),
    "cells-contention": ProtocolEntry(
        "cellmesh.protocol.node:CellNode", True, {"access": "contention"}
    ),
    "flood": ProtocolEntry("cellmesh.baselines.managed_flood:create_flood_node", False),
    "flood-repeaters": ProtocolEntry(
        "cellmesh.baselines.repeater_flood:create_repeater_flood_node", False
    ),
}


def get_protocol_entry(protocol: str) -> ProtocolEntry:
    if protocol not in PROTOCOLS:
        raise InputError(f"protocol={protocol!r} is not one of {', '.join(PROTOCOLS)}")
    return PROTOCOLS[protocol]


def get_node_factory(protocol: str) -> NodeFactory:
    """Return a factory that adds the protocol's default options to those of the boot context."""
    entry = get_protocol_entry(protocol)
    factory: NodeFactory = pkgutil.resolve_name(entry.factory_name)

    def create_node(context: BootContext) -> MeshNode:
        return factory(replace(context, options={**entry.default_options, **context.options}))

    return create_node


def parse_options(assignments: Iterable[str]) -> dict[str, str]:
    """Parse the values of `--option KEY=VALUE`."""
    options = {}
    for assignment in assignments:
        key, separator, value = assignment.partition("=")
        if not key or not separator:
            raise InputError(f"--option {assignment!r} does not have the form KEY=VALUE")
        options[key] = value
    return options
