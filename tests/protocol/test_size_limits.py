"""The largest row and the largest message arrive. Their texts do not compress."""

import random
from dataclasses import replace

import pytest

from cellmesh.node.writes import DisplayNameWrite, StatusWrite
from cellmesh.protocol.cells.rows import SUBTICK_BITS, TICK_US, Cell, Stamp, create_row
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    CellKind,
    pack_telemetry,
)
from cellmesh.protocol.wire.batch_codec import BatchBuilder
from cellmesh.protocol.wire.frame_codec import encode_block_header
from cellmesh.protocol.wire.frames import AgedRow, BlockHeader, BlockId
from cellmesh.scenario import limits
from tests.support.inbox import read_texts
from tests.support.valley import generate_valley, get_node_state, list_nodes, start_valley


def create_raw_text(size_bytes):
    rng = random.Random(size_bytes)
    while True:
        text = "".join(rng.choices("~^|`{}\\[]", k=size_bytes))
        if len(compress_text(text)) == size_bytes + 1:
            return text


def create_walk_in(node):
    """The walk-in radio spells out as many bytes of channel names as a row holds."""
    channels = ("#all", "#" + create_raw_text(13))
    name = create_raw_text(limits.MAX_NAME_SIZE_BYTES)
    return replace(node, name=name, channels=channels, on_roster=False)


@pytest.mark.parametrize(
    ("radio_count", "repeater_count", "access"),
    [(10, 2, "contention"), (42, 6, "rounds")],
)
def test_largest_row_and_message_of_a_rebooted_walk_in_arrive(radio_count, repeater_count, access):
    scenario = generate_valley(radio_count, repeater_count, duration_s=3000)
    *nodes, walk_in = scenario.nodes
    scenario = replace(scenario, nodes=(*nodes, create_walk_in(walk_in)), messages=())
    mesh = start_valley(scenario, settling_time_s=300, access=access)
    sender, reader = len(nodes), list_nodes(mesh, is_repeater=False)[0]
    name, status = map(create_raw_text, (MAX_DISPLAY_NAME_SIZE_BYTES, MAX_STATUS_SIZE_BYTES))
    text = create_raw_text(MAX_MESSAGE_SIZE_BYTES)
    mesh.send_message(sender, "#all", "before the reboot")
    mesh.write_cell(sender, DisplayNameWrite(name))
    mesh.write_cell(sender, StatusWrite(status))
    for action in ("crash", "start"):  # Every cell now carries the stamp of its original write.
        mesh.apply_action(action, [sender])
    message_id = mesh.send_message(sender, nodes[reader].name, text)
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 900)
    assert read_texts(mesh, reader) == ["before the reboot", text]
    mesh.wait_until(lambda: mesh.read_cell(reader, sender, CellKind.STATUS), 900)
    view = mesh.get_owner(reader, sender)
    assert view.member == mesh.provisionings[sender].member
    assert view.cells[CellKind.IDENTITY].copy.value == name
    assert view.cells[CellKind.STATUS].copy.value == status
    assert get_node_state(mesh.get_node(reader)).pace.is_polled == (access == "rounds")

    mesh.apply_action("crash", [reader])  # A wiped reader needs both through repair.
    for action in ("wipe", "start"):
        mesh.apply_action(action, [reader])
    mesh.wait_until(lambda: mesh.read_cell(reader, sender, CellKind.STATUS), 900)
    mesh.wait_until(lambda: text in read_texts(mesh, reader), 900)


def test_largest_row_of_the_longest_scenario_fits_a_block(network):
    """The owner has rewritten position and telemetry since its boot, but not its texts."""
    tick = limits.MAX_DURATION_S * SECOND_US // TICK_US
    sequence = tick << SUBTICK_BITS
    origin = Stamp(100, 1, sequence | 600)
    cells = (
        Cell(0, create_raw_text(MAX_DISPLAY_NAME_SIZE_BYTES), origin),
        Cell(0, (limits.MAX_DISTANCE_FROM_CENTRE_M,) * 2),
        Cell(sequence, pack_telemetry(100, 127)),
        Cell(0, create_raw_text(MAX_STATUS_SIZE_BYTES), origin),
    )
    channels = ("#" + create_raw_text(13), *["#crew"] * (limits.MAX_CHANNELS_PER_NODE - 1))
    name = create_raw_text(limits.MAX_NAME_SIZE_BYTES)
    member = Member(9, name, NodeKind.HANDHELD, channels, bytes(32))
    row = create_row(network, 9, 101, 2, tick, cells, member=member)
    header = BlockHeader(BlockId(1, 1), None, 0, 9, 1, False, False, False, 1500 * SECOND_US)
    size_bits = 8 * MAX_BLOCK_SIZE_BYTES - encode_block_header(header).size_bits
    assert BatchBuilder(network, size_bits).add_row(AgedRow(row, 900 * SECOND_US), None)
