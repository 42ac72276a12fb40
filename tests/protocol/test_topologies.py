"""Chains of repeaters or radios, two nodes, and meshes without repeaters."""

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.values import CellKind
from cellmesh.scenario.model import ChannelConfig, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts

METRES_PER_DEGREE = 111_195
# At these distances a node reaches its neighbours with about 10 dB to spare, and hears few others.
REPEATER_SPACING_M = 5500
RADIO_SPACING_M = 1350


def create_radio(name, north_m):
    return Node(name, NodeKind.HANDHELD, 45 + north_m / METRES_PER_DEGREE, -120, 1.5, 22, ("#all",))


def create_repeater_chain(hop_count):
    latitudes = [45 + hop * REPEATER_SPACING_M / METRES_PER_DEGREE for hop in range(hop_count + 1)]
    return [
        create_radio("south", -300),
        create_radio("north", hop_count * REPEATER_SPACING_M + 300),
        *(
            Node(f"repeater-{hop}", NodeKind.REPEATER, latitude, -120, 5, 27, ())
            for hop, latitude in enumerate(latitudes)
        ),
    ]


def create_radio_chain(hop_count):
    names = ["south", *(f"radio-{hop}" for hop in range(1, hop_count)), "north"]
    return [create_radio(name, hop * RADIO_SPACING_M) for hop, name in enumerate(names)]


def start_mesh(nodes, output_directory):
    settings = Settings(warmup_s=300, duration_s=900, channel=ChannelConfig(shadowing_db=0))
    mesh = Simulation(
        RunSetup(Scenario("chain", settings, tuple(nodes)), "cells"), output_directory
    )
    mesh.advance(300)
    return mesh


@pytest.mark.parametrize(
    "nodes", [create_repeater_chain(6), create_radio_chain(4)], ids=["repeaters", "radios"]
)
def test_messages_receipts_and_positions_cross_a_chain(nodes, tmp_path):
    mesh = start_mesh(nodes, tmp_path)
    message_id = mesh.send_message("south", "north", "wind shift")
    mesh.send_message("north", "#all", "copy")
    mesh.wait_until(lambda: read_texts(mesh, "north") == ["wind shift"], 60)
    mesh.wait_until(lambda: read_texts(mesh, "south") == ["copy"], 60)
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 120)
    assert mesh.read_cell("south", "north", CellKind.POSITION) is not None
    assert mesh.read_cell("north", "south", CellKind.POSITION) is not None


def test_a_chain_catches_up_after_its_middle_repeaters_return(tmp_path):
    mesh = start_mesh(create_repeater_chain(5), tmp_path)
    mesh.apply_action("crash", ["repeater-2", "repeater-3"])
    mesh.send_message("south", "north", "sent across the gap")
    mesh.advance(150)
    assert read_texts(mesh, "north") == []
    mesh.apply_action("start", ["repeater-2", "repeater-3"])
    mesh.wait_until(lambda: read_texts(mesh, "north") == ["sent across the gap"], 180)


@pytest.mark.parametrize(
    "others",
    [
        [create_radio("north", 300)],
        [Node("north", NodeKind.REPEATER, 45.01, -120, 15, 27, ("#all",))],
        [create_radio("north", 600), *(create_radio(f"radio-{n}", 30 * n) for n in range(1, 19))],
    ],
    ids=["two radios", "radio and repeater", "twenty radios"],
)
def test_small_mesh_acknowledges_delivers_and_converges(others, tmp_path):
    mesh = start_mesh([create_radio("south", 0), *others], tmp_path)
    for sender, reader in (("south", "north"), ("north", "south")):
        message_ids = [mesh.send_message(sender, each, each) for each in (reader, "#all")]
        copy = mesh.write_cell(sender, StatusWrite("on scene"))
        mesh.advance(60)
        assert read_texts(mesh, reader) == [reader, "#all"]
        assert mesh.read_cell(reader, sender, CellKind.STATUS) == copy
        states = list(map(mesh.get_message_state, message_ids))
        assert states == [WriteState.DELIVERED, WriteState.ACKNOWLEDGED]
    result = mesh.finish()
    assert (result.violations, result.summary["intended_delivery_ratio"]) == ([], 1)
    assert result.summary["convergence_s"] <= 120


def test_lone_radio_keeps_a_message_pending_until_a_second_one_starts(tmp_path):
    mesh = start_mesh([create_radio("south", 0), create_radio("north", 300)], tmp_path)
    mesh.apply_action("crash", ["north"])
    message_id = mesh.send_message("south", "north", "call in")
    mesh.advance(300)
    assert mesh.get_message_state(message_id) is WriteState.PENDING
    mesh.apply_action("start", ["north"])
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 120)
    assert mesh.finish().violations == []
