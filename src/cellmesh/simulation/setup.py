"""The description of a run, from which every machine derives the same nodes."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from cellmesh.node.protocols import (
    DEFAULT_PROTOCOL,
    get_node_factory,
    get_protocol_entry,
    run_trial_boot,
)
from cellmesh.protocol.interface import NodeFactory
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.scenario.model import Scenario
from cellmesh.simulation.provisioning import create_rng, provision_scenario
from cellmesh.simulation.worker import WorkerSettings


@dataclass(frozen=True, slots=True)
class RunSetup:
    scenario: Scenario
    protocol: str = DEFAULT_PROTOCOL
    options: Mapping[str, str] = field(default_factory=dict)


def label_setup(setup: RunSetup, node_factory: NodeFactory | None) -> RunSetup:
    """Name the run after a caller's own `node_factory`, unless that replaces a baseline's."""
    if node_factory is None or not get_protocol_entry(setup.protocol).makes_promises:
        return setup
    definition = node_factory if hasattr(node_factory, "__qualname__") else type(node_factory)
    return replace(setup, protocol=f"{definition.__module__}:{definition.__qualname__}")


def prepare_nodes(
    setup: RunSetup, node_factory: NodeFactory | None = None
) -> tuple[WorkerSettings, list[Provisioning]]:
    """Provision all nodes. `node_factory` replaces the factory of `setup.protocol`."""
    seed = setup.scenario.settings.seed
    settings = WorkerSettings(seed, node_factory or get_node_factory(setup.protocol), setup.options)
    provisionings = provision_scenario(setup.scenario, create_rng(seed, "keys"))
    run_trial_boot(setup.protocol, settings.node_factory, provisionings[0], setup.options)
    return settings, provisionings
