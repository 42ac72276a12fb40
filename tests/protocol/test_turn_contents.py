"""What a relay puts into its turns, and what a reader takes from them."""

from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation


def test_recruited_radio_forwards_what_it_overhears_from_repeaters():
    """Its child hears no repeater."""
    nodes = [
        Node(f"repeater-{index}", NodeKind.REPEATER, 45.01, -120 + index * 1e-3, 15, 27, ())
        for index in range(7)
    ] + [
        Node(name, NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index, name in enumerate(("sender", "parent", "child"))
    ]
    mesh = Simulation(RunSetup(Scenario("ridge", Settings(duration_s=900), tuple(nodes))))
    for other in range(8):
        mesh.set_link_blocked("child", other, True)
        mesh.set_link_blocked(other, "child", True)
    mesh.advance(400)
    sent_ids = []
    mesh.get_host("parent").effects_observer = lambda _, effects: sent_ids.extend(
        effects.transmission.message_ids if effects.transmission else ()
    )
    for link in (("sender", "parent"), ("parent", "sender")):
        mesh.set_link_blocked(*link, True)
    for index in range(8):
        mesh.send_message("sender", "#all", f"order {index}")
        mesh.advance(40)
    assert len(set(sent_ids)) == 8
    assert len(sent_ids) >= 12  # Most are repeated, as at any relay that is alone.
