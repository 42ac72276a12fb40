"""A walk-in's message is of use to its readers only together with the walk-in's identity."""

from tests.support.inbox import read_texts


def test_message_to_a_channel_of_walk_ins_arrives_after_its_holders_restart(start_mesh):
    mesh = start_mesh(["ana"], ["dee", "eve", "fay"], 1800, walk_in_channels=["#aid"])
    mesh.apply_action("start", ["dee", "eve", "fay"])
    mesh.advance(120)
    holders = ["dee", "eve"]
    mesh.apply_action("partition", holders)
    mesh.send_message("dee", "#aid", "help")
    mesh.advance(180)
    assert read_texts(mesh, "eve") == ["help"]
    mesh.apply_action("crash", holders)
    mesh.apply_action("heal")
    mesh.apply_action("start", holders)
    mesh.wait_until(lambda: read_texts(mesh, "fay") == ["help"], 120)
