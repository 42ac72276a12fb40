"""A chain of six radios without a repeater restarts with a backlog of messages."""

import itertools
import math

from cellmesh.node.writes import DisplayNameWrite, StatusWrite
from cellmesh.protocol.interface import OwnerState
from cellmesh.scenario.model import Action, Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

ADDRESSES = range(6)


def count_catching_up_views(seed):
    """Return how many views are `catching_up` eight minutes after the last restart."""
    nodes = tuple(
        Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index in ADDRESSES
    )
    links = tuple(
        Link(first, second, 125 if second == first + 1 else math.inf)
        for first, second in itertools.combinations(ADDRESSES, 2)
    )
    settings = Settings(seed=seed, duration_s=4000)
    mesh = Simulation(RunSetup(Scenario("radio-chain", settings, nodes, links=links)))
    mesh.advance(300)
    mesh.apply_action(Action.QUIET)
    for restart_number in range(4):
        for address in ADDRESSES:
            mesh.write_cell(address, StatusWrite(f"Sector {restart_number}"))
            mesh.write_cell(address, DisplayNameWrite(f"Engine {address}-{restart_number}"))
        for address, number in itertools.product(ADDRESSES, range(6)):
            mesh.send_message(address, "#all", f"Spot fire {number} km east of the ridge")
        mesh.advance(60)
        mesh.apply_action(Action.CRASH, ADDRESSES)
        mesh.apply_action(Action.START, ADDRESSES)
        mesh.advance(60)
    mesh.advance(420)
    views = [view for address in ADDRESSES for view in mesh.list_owners(address)]
    return sum(view.state is OwnerState.CATCHING_UP for view in views)


def test_catching_up_ends_in_eight_minutes_behind_a_backlog():
    assert [count_catching_up_views(seed) for seed in (1, 2, 3)] == [0, 0, 0]
