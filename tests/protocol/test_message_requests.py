"""A blocked reader asks every holder for the missing messages before it reports a gap."""

from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox_events import describe_events


def test_wiped_reader_gets_a_confirmed_message_that_its_relay_never_held():
    nodes = [Node(name, NodeKind.REPEATER, 45.01, -120, 15, 27, ()) for name in ("hall", "ridge")]
    nodes += [
        Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)) for name in ("ana", "ben")
    ]
    mesh = Simulation(RunSetup(Scenario("square", Settings(duration_s=2400), tuple(nodes))))
    for link in (("hall", "ben"), ("ben", "hall"), ("ridge", "ana"), ("ana", "ridge")):
        mesh.set_link_blocked(*link, True)
    mesh.advance(300)
    mesh.apply_action("crash", ["ridge"])
    mesh.advance(150)
    mesh.send_message("ana", "ben", "direct")
    mesh.send_message("ana", "#all", "old")
    mesh.advance(200)
    mesh.apply_action("crash", ["ben"])
    mesh.apply_action("wipe", ["ben"])
    for name in ("ridge", "ben"):
        mesh.apply_action("start", [name])
        mesh.advance(300)
    mesh.send_message("ana", "#all", "new")
    mesh.advance(120)
    assert describe_events(each.event for each in mesh.read_inbox("ben")) == [
        "direct",
        "old",
        "new",
    ]
