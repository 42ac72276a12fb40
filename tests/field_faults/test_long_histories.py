"""What a sender has sent before delays neither its next message nor a returning reader."""

import contextlib

from cellmesh.protocol.effects import GapNoticed
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.values import RING_SIZE, WriteRefusedError
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts

MESSAGE_COUNT = 600


def start_scenario(directory, node_lines, event_lines):
    lines_by_name = {
        "nodes.csv": ["name,kind,latitude,longitude", *node_lines],
        "events.csv": ["time_s,action,nodes,value", *event_lines],
        "scenario.toml": ["seed = 2", "duration_s = 500000"],
    }
    for name, lines in lines_by_name.items():
        (directory / name).write_text("\n".join(lines) + "\n")
    return Simulation(RunSetup(load_scenario(directory)))


def wait_until_acknowledged(mesh, message_id, timeout_s, step_s):
    mesh.wait_until(
        lambda: mesh.get_message_state(message_id) is not WriteState.PENDING, timeout_s, step_s
    )


def test_ring_is_bounded_across_the_senders_restarts(tmp_path):
    node_lines = [
        "hill,repeater,39.37,-121.02",
        "sender,handheld,39.371,-121.02",
        "reader,handheld,39.372,-121.02",
    ]
    mesh = start_scenario(tmp_path, node_lines, ["0,quiet,,", "100,crash,reader,"])
    texts = [f"report {index} all clear" for index in range(MESSAGE_COUNT)]
    mesh.advance(120)
    for index, text in enumerate(texts):
        if index and index % 60 == 0:
            mesh.apply_action("crash", ["sender"])
            mesh.apply_action("start", ["sender"])
            mesh.advance(30)
        wait_until_acknowledged(mesh, mesh.send_message("sender", "#all", text), 600, 2)
    mesh.advance(300)
    mesh.apply_action("start", ["reader"])
    mesh.advance(30)
    mesh.send_message("sender", "#all", "Evacuate now")
    mesh.wait_until(lambda: "Evacuate now" in read_texts(mesh, "reader"), 14400, 10)
    assert isinstance(mesh.read_inbox("reader")[0].event, GapNoticed)
    old_texts = read_texts(mesh, "reader")[:-1]
    assert set(texts[1 - RING_SIZE :]) <= set(old_texts) <= set(texts[-RING_SIZE:])


def test_channel_message_after_direct_messages_to_600_radios_takes_a_minute(tmp_path):
    """Four of 640 radios run, beside two repeaters."""
    node_lines = ["r0,repeater,39.37,-121.02", "r1,repeater,39.37,-121.018"] + [
        f"n{index},handheld,{39.371 + index % 16 * 0.0004:.5f},{-121.02 + index // 16 * 0.0004:.5f}"
        for index in range(640)
    ]
    mesh = start_scenario(
        tmp_path, node_lines, [f"499000,start,n{index}," for index in range(4, 640)]
    )
    mesh.advance(400)
    mesh.send_message("n0", "#all", "roll call starts")
    message_ids = []
    while len(message_ids) < MESSAGE_COUNT:
        mesh.advance(12)
        with contextlib.suppress(WriteRefusedError):
            message_ids.append(mesh.send_message("n0", f"n{4 + len(message_ids)}", "check in"))
    wait_until_acknowledged(mesh, message_ids[-1], 3000, 1)
    mesh.advance(600)
    mesh.send_message("n0", "#all", "Evacuate now")
    mesh.wait_until(
        lambda: all("Evacuate now" in read_texts(mesh, f"n{index}") for index in (1, 2, 3)), 60
    )
