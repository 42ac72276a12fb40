"""Generated valleys under the cells protocol."""

from dataclasses import replace

from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.model import NodeKind
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

SETTLING_TIME_S = 480


def generate_valley(radio_count=80, repeater_count=7, duration_s=900, **radio_settings):
    """Return a valley without faults, in which every node is on the roster."""
    scenario = generate_scenario(
        GeneratorSettings(
            radio_count,
            repeater_count=repeater_count,
            messages_per_hour=120,
            warmup_s=SETTLING_TIME_S,
            duration_s=duration_s,
        )
    )
    radio = replace(scenario.settings.radio, **radio_settings)
    return replace(
        scenario,
        settings=replace(scenario.settings, radio=radio),
        nodes=tuple(replace(node, on_roster=True) for node in scenario.nodes),
        events=(),
    )


def start_valley(scenario, output_directory=None, settling_time_s=SETTLING_TIME_S):
    mesh = Simulation(RunSetup(scenario), output_directory)
    mesh.advance(settling_time_s)
    return mesh


def list_nodes(mesh, is_repeater):
    nodes = mesh.setup.scenario.nodes
    return [i for i, node in enumerate(nodes) if (node.kind is NodeKind.REPEATER) == is_repeater]


def record_message_ids(mesh, senders):
    """Return a set that collects the messages which `senders` transmit from now on."""
    message_ids = set()

    def record_effects(_, effects):
        if effects.transmission is not None:
            message_ids.update(effects.transmission.message_ids)

    for sender in senders:
        mesh.get_host(sender).effects_observer = record_effects
    return message_ids
