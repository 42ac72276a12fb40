"""A pytest fixture, and helpers, for in-process tests of the cells protocol."""

import pytest

from cellmesh.scenario.model import Action, Event, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

SETTLING_TIME_S = 300


@pytest.fixture
def start_mesh(tmp_path_factory):
    """Return a settled mesh of "ridge", a repeater, and radios within 1 km of each other.

    Periodic writes stop after two minutes. Walk-in radios are off until the test starts them.
    """

    def start(
        radio_names=("ana", "ben", "cho"), walk_in_names=(), duration_s=900, walk_in_channels=()
    ):
        nodes = [Node("ridge", NodeKind.REPEATER, 45.01, -120, 15, 27, ())]
        for index, name in enumerate((*radio_names, *walk_in_names)):
            latitude, longitude = 45 + index % 16 * 0.0004, -120 + index // 16 % 16 * 0.0005
            on_roster = index < len(radio_names)
            channels = ("#all",) if on_roster else ("#all", *walk_in_channels)
            nodes.append(
                Node(name, NodeKind.HANDHELD, latitude, longitude, 1.5, 22, channels, on_roster)
            )
        settings = Settings(warmup_s=SETTLING_TIME_S, duration_s=duration_s)
        events = [Event(120, Action.QUIET)]
        if walk_in_names:
            walk_ins = tuple(range(1 + len(radio_names), len(nodes)))
            events.append(Event(settings.end_s + 1, Action.START, walk_ins))
        scenario = Scenario("field", settings, tuple(nodes), events=tuple(events))
        mesh = Simulation(RunSetup(scenario), tmp_path_factory.mktemp("run"))
        mesh.advance(SETTLING_TIME_S)
        return mesh

    return start


def wait_for_non_relay(mesh, names):
    """Return the first of `names` that does not relay. A cold start leaves leases of 4 minutes."""

    def find_non_relay():
        return next((name for name in names if mesh.get_node(name)._gossip.relay is None), None)

    mesh.wait_until(find_non_relay, SETTLING_TIME_S)
    return find_non_relay()
