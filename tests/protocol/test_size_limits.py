"""The largest row and the largest message arrive. Their texts do not compress."""

from dataclasses import replace

import pytest

from cellmesh.node.writes import DisplayNameWrite, StatusWrite
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    CellKind,
)
from cellmesh.scenario import limits
from tests.support.inbox import read_texts
from tests.support.raw_text import create_raw_text
from tests.support.valley import generate_valley, list_nodes, start_valley

NOMINAL_MODEM = (11, 250)
LARGEST_REPEATER_COUNT = 60  # Of the bundled scenarios.


def create_walk_in(node):
    channels = tuple(
        "#" + create_raw_text(limits.MAX_CHANNEL_NAME_SIZE_BYTES - 1, seed)
        for seed in range(limits.MAX_CHANNELS_PER_NODE - 1)
    )
    name = create_raw_text(limits.MAX_NAME_SIZE_BYTES)
    return replace(node, name=name, channels=("#all", *channels), on_roster=False)


@pytest.mark.parametrize(
    ("radio_count", "repeater_count"),
    [
        (10, 2),
        (42, 6),
        pytest.param(100, LARGEST_REPEATER_COUNT, marks=pytest.mark.slow),
    ],
)
@pytest.mark.parametrize(
    "modem",
    [
        NOMINAL_MODEM,
        *(pytest.param(each, marks=pytest.mark.slow) for each in [(7, 125), (12, 125)]),
    ],
    ids=str,
)
def test_largest_row_and_message_of_a_rebooted_walk_in_arrive(radio_count, repeater_count, modem):
    """The sensitivity is unchanged, so that only the timing differs."""
    time_scale = 4 if modem == (12, 125) else 1  # The ratio of the symbol times.
    timeout_s = 900 * time_scale
    scenario = generate_valley(
        radio_count,
        repeater_count,
        duration_s=4 * timeout_s,
        spreading_factor=modem[0],
        bandwidth_khz=modem[1],
    )
    *nodes, walk_in = scenario.nodes
    scenario = replace(scenario, nodes=(*nodes, create_walk_in(walk_in)), messages=())
    mesh = start_valley(scenario, settling_time_s=300 * time_scale)
    sender, reader = len(nodes), list_nodes(mesh, is_repeater=False)[0]
    name, status = map(create_raw_text, (MAX_DISPLAY_NAME_SIZE_BYTES, MAX_STATUS_SIZE_BYTES))
    text = create_raw_text(MAX_MESSAGE_SIZE_BYTES)
    mesh.send_message(sender, "#all", "before the reboot")
    mesh.write_cell(sender, DisplayNameWrite(name))
    mesh.write_cell(sender, StatusWrite(status))
    for action in ("crash", "start"):  # Every cell now carries the stamp of its original write.
        mesh.apply_action(action, [sender])
    message_id = mesh.send_message(sender, nodes[reader].name, text)
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, timeout_s)
    assert read_texts(mesh, reader) == ["before the reboot", text]
    mesh.wait_until(lambda: mesh.read_cell(reader, sender, CellKind.STATUS), timeout_s)
    view = mesh.get_owner(reader, sender)
    assert view.member == mesh.provisionings[sender].member
    assert view.cells[CellKind.IDENTITY].copy.value == name
    assert view.cells[CellKind.STATUS].copy.value == status

    mesh.apply_action("crash", [reader])  # A wiped reader needs both through repair.
    # A message that was delivered to the lost disk may be omitted, so this one is undelivered.
    mesh.send_message(sender, nodes[reader].name, text)
    mesh.advance(300 * time_scale)
    for action in ("wipe", "start"):
        mesh.apply_action(action, [reader])
    mesh.wait_until(lambda: mesh.read_cell(reader, sender, CellKind.STATUS), timeout_s)
    mesh.wait_until(lambda: text in read_texts(mesh, reader), timeout_s)


@pytest.mark.slow
def test_largest_messages_of_both_sides_of_a_partition_arrive_after_the_heal():
    scenario = generate_valley(80, 7, duration_s=2000)
    mesh = start_valley(scenario)
    radios = list_nodes(mesh, is_repeater=False)
    nodes = sorted(range(len(scenario.nodes)), key=lambda each: scenario.nodes[each].longitude)
    mesh.apply_action("partition", nodes[: len(nodes) // 2])
    mesh.advance(150)
    senders = [each for each in nodes if each in radios][::14]
    texts = {each: create_raw_text(MAX_MESSAGE_SIZE_BYTES - i) for i, each in enumerate(senders)}
    for sender, text in texts.items():
        mesh.send_message(sender, "#all", text)
        mesh.advance(10)
    mesh.advance(90)
    mesh.apply_action("heal")

    def has_texts(reader):
        return {*read_texts(mesh, reader), texts.get(reader)} >= set(texts.values())

    mesh.wait_until(lambda: all(map(has_texts, radios)), 450, step_s=10)
