"""The description of a run, from which every machine derives the same nodes."""

import random
from collections.abc import Mapping
from dataclasses import dataclass, field

from cellmesh.errors import InputError
from cellmesh.node.protocols import DEFAULT_PROTOCOL, get_node_factory
from cellmesh.protocol.interface import BootContext, NodeFactory
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.scenario.model import Scenario
from cellmesh.simulation.provisioning import create_rng, provision_scenario
from cellmesh.simulation.worker import WorkerSettings


@dataclass(frozen=True, slots=True)
class RunSetup:
    scenario: Scenario
    protocol: str = DEFAULT_PROTOCOL
    options: Mapping[str, str] = field(default_factory=dict)


def prepare_nodes(
    setup: RunSetup, node_factory: NodeFactory | None = None
) -> tuple[WorkerSettings, list[Provisioning]]:
    """Provision all nodes. `node_factory` replaces the factory of `setup.protocol`.

    One trial boot validates the options and fills the protocol's caches before any fork.
    """
    seed = setup.scenario.settings.seed
    settings = WorkerSettings(seed, node_factory or get_node_factory(setup.protocol), setup.options)
    provisionings = provision_scenario(setup.scenario, create_rng(seed, "keys"))
    try:
        settings.node_factory(BootContext(provisionings[0], {}, random.Random(0), 0, setup.options))
    except ValueError as error:
        raise InputError(f"protocol {setup.protocol}: {error}") from error
    return settings, provisionings
