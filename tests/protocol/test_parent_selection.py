"""How a radio whose reports reach no relay finds a parent that receives them."""

import math
from itertools import combinations

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.context import SECOND_US
from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation


def start_linked_mesh(repeaters, radios, losses_db):
    """All links are strong, except those of the radio "remote", which are in `losses_db`."""
    names = [*repeaters, *radios, "remote"]
    nodes = tuple(
        Node(name, NodeKind.REPEATER, 45, -120 + index / 100, 5, 27, ())
        if name in repeaters
        else Node(name, NodeKind.HANDHELD, 45, -120 + index / 100, 1.5, 22, ("#all",))
        for index, name in enumerate(names)
    )
    links = tuple(
        Link(first, second, losses_db.get(names[first], math.inf) if name == "remote" else 110)
        for (first, _), (second, name) in combinations(enumerate(names), 2)
    )
    mesh = Simulation(RunSetup(Scenario("links", Settings(duration_s=2400), nodes, links=links)))
    mesh.advance(600)
    return mesh


def get_parent_name(mesh, name):
    route = mesh.get_node(name)._gossip._backbone.route
    has_parent = route is not None and route.parent is not None
    return mesh.provisionings[route.parent].member.name if has_parent else None


def block_links(mesh, senders, receivers, is_blocked=True):
    for sender in senders:
        for receiver in receivers:
            mesh.set_link_blocked(sender, receiver, is_blocked)


def test_unheard_radio_does_not_try_each_distant_repeater_in_turn():
    repeaters = [f"ridge-{index}" for index in range(6)]
    mesh = start_linked_mesh(repeaters, ["ben"], dict.fromkeys(repeaters, 146) | {"ben": 120})
    block_links(mesh, ["remote"], repeaters)
    mesh.wait_until(lambda: get_parent_name(mesh, "remote") == "ben", 300)


def test_radio_with_a_weak_parent_recruits_a_neighbour_whose_offers_are_lost(monkeypatch):
    mesh = start_linked_mesh(["west", "east"], ["ana", "ben"], {"ana": 148, "ben": 120})
    mesh.apply_action("crash", ["ben", "remote"])
    mesh.apply_action("start", ["remote"])
    mesh.wait_until(lambda: mesh.get_node("ana")._gossip.relay, 600)
    mesh.advance(60)
    monkeypatch.setattr(Backbone, "_can_improve_route", lambda *_: False)
    mesh.apply_action("start", ["ben"])
    block_links(mesh, ["remote"], ["ana"])
    monkeypatch.setattr(mesh.get_node("ana")._gossip._backbone, "_recruited_us", 2400 * SECOND_US)
    mesh.wait_until(lambda: get_parent_name(mesh, "remote") == "ben", 240)


def test_echo_of_a_radio_that_reaches_no_repeater_does_not_count_as_evidence(start_mesh):
    mesh = start_mesh(["ana", "ben"], duration_s=1500)
    block_links(mesh, ["ana", "ben"], ["ridge"])
    for _ in range(60):
        mesh.get_node("ben")._gossip._backbone.renew_lease(mesh.get_node("ben")._now_us)
        mesh.advance(10)
    ana = mesh.get_node("ana")
    assert ana._gossip.uplink.reporter.count_unheard_cycles(ana._now_us) < 3
    assert ana._gossip.uplink.reporter.is_expiring(ana._now_us)


def test_radio_leaves_a_silent_parent_for_a_relay_that_it_hears():
    mesh = start_linked_mesh(["west", "east"], [], {"west": 110, "east": 110})
    parent = get_parent_name(mesh, "remote")
    block_links(mesh, [parent], ["remote"])
    mesh.wait_until(lambda: get_parent_name(mesh, "remote") not in (parent, None), 70)
