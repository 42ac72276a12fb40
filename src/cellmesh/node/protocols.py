"""The protocols that a host can run, by name. Each is imported when it is first requested.

A name is a key of `PROTOCOLS`, or MODULE:FACTORY for a user's own. See docs/own-protocol.md.
"""

import os
import pkgutil
import random
import sys
import traceback
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from cellmesh.errors import InputError
from cellmesh.protocol.interface import BootContext, MeshNode, NodeFactory
from cellmesh.protocol.provisioning import DutyCycleError, Provisioning

DEFAULT_PROTOCOL = "cells"

_MESH_NODE_MEMBERS = [
    name for name in (*MeshNode.__annotations__, *vars(MeshNode)) if not name.startswith("_")
]


@dataclass(frozen=True, slots=True)
class ProtocolEntry:
    factory_name: str  # "module:attribute"
    makes_promises: bool  # A baseline's violations are reported but do not fail a command.


PROTOCOLS = {
    "cells": ProtocolEntry("cellmesh.protocol.node:CellNode", True),
    "flood": ProtocolEntry("cellmesh.baselines.managed_flood:create_flood_node", False),
    "flood-repeaters": ProtocolEntry(
        "cellmesh.baselines.repeater_flood:create_repeater_flood_node", False
    ),
}


def get_protocol_entry(protocol: str) -> ProtocolEntry:
    if ":" in protocol:
        return ProtocolEntry(protocol, makes_promises=True)
    if protocol not in PROTOCOLS:
        raise InputError(
            f"protocol={protocol!r} is not one of {', '.join(PROTOCOLS)}, or MODULE:FACTORY"
        )
    return PROTOCOLS[protocol]


def get_node_factory(protocol: str) -> NodeFactory:
    entry = get_protocol_entry(protocol)
    if protocol not in PROTOCOLS:
        return _import_user_factory(protocol)
    factory: NodeFactory = pkgutil.resolve_name(entry.factory_name)
    return factory


def run_trial_boot(
    protocol: str, factory: NodeFactory, provisioning: Provisioning, options: Mapping[str, str]
) -> None:
    """Validate `factory` and `options`. This also fills the protocol's caches before any fork."""
    try:
        factory(BootContext(provisioning, {}, random.Random(0), 0, options))
    except InputError:
        raise
    except DutyCycleError as error:
        raise InputError(str(error)) from error
    except Exception as error:
        is_option_error = isinstance(error, ValueError) and options
        cause = f"--option: {error}" if is_option_error else _describe_exception(error)
        raise InputError(f"protocol {protocol}: {cause}") from error


def _import_user_factory(protocol: str) -> NodeFactory:
    if os.getcwd() not in sys.path:
        sys.path.append(os.getcwd())  # Last, so that no local file replaces an installed module.
    try:
        factory = pkgutil.resolve_name(protocol)
    except Exception as error:
        raise InputError(
            f"cannot import protocol={protocol!r} as MODULE:FACTORY from the installed packages "
            f"or {os.getcwd()}: {_describe_exception(error)}"
        ) from error
    if not callable(factory):
        raise InputError(f"protocol={protocol!r} is not a class or function, but {factory!r}")

    def create_node(context: BootContext) -> MeshNode:
        node: MeshNode = factory(context)
        if missing_names := [name for name in _MESH_NODE_MEMBERS if not hasattr(node, name)]:
            raise InputError(
                f"protocol={protocol!r} returned a {type(node).__name__} without these members "
                f"of MeshNode: {', '.join(missing_names)}"
            )
        return node

    return create_node


def _describe_exception(error: Exception) -> str:
    """Return the type, the message and the innermost source line outside the import machinery."""
    frames = [
        frame
        for frame in traceback.extract_tb(error.__traceback__)
        if frame.filename not in (__file__, pkgutil.__file__) and "importlib" not in frame.filename
    ]
    location = f" ({frames[-1].filename}, line {frames[-1].lineno})" if frames else ""
    return f"{type(error).__name__}: {error}{location}"


def parse_options(assignments: Iterable[str]) -> dict[str, str]:
    """Parse the values of `--option KEY=VALUE`."""
    options = {}
    for assignment in assignments:
        key, separator, value = assignment.partition("=")
        if not key or not separator:
            raise InputError(f"--option {assignment!r} does not have the form KEY=VALUE")
        options[key] = value
    return options
