"""The largest row and the largest message arrive. Their texts do not compress."""

import random
from dataclasses import replace

import pytest

from cellmesh.node.writes import DisplayNameWrite, StatusWrite
from cellmesh.protocol.access.relay_planning import MAX_RELAY_COUNT
from cellmesh.protocol.cells.records import Form, describe_row
from cellmesh.protocol.cells.rows import SUBTICK_BITS, TICK_US, Cell, Stamp, create_row
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    CellKind,
    MessageId,
    pack_telemetry,
)
from cellmesh.protocol.wire import frames
from cellmesh.protocol.wire.frames import Content, Entry, Header, Role
from cellmesh.protocol.wire.item_codec import MAX_BODY_SIZE_BYTES, encode_preface
from cellmesh.scenario import limits
from tests.support.inbox import read_texts
from tests.support.valley import (
    Sender,
    generate_valley,
    get_scheduled_share,
    list_nodes,
    start_valley,
)

NOMINAL_MODEM = (11, 250)
LARGEST_REPEATER_COUNT = 60  # Of the bundled scenarios.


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
    [
        (10, 2, "contention"),
        (42, 6, "rounds"),
        pytest.param(100, LARGEST_REPEATER_COUNT, "rounds", marks=pytest.mark.slow),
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
def test_largest_row_and_message_of_a_rebooted_walk_in_arrive(
    radio_count, repeater_count, access, modem
):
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
    mesh = start_valley(scenario, settling_time_s=300 * time_scale, access=access)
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
    assert (get_scheduled_share(mesh) > 0.9) == (access == "rounds")

    mesh.apply_action("crash", [reader])  # A wiped reader needs both through repair.
    for action in ("wipe", "start"):
        mesh.apply_action(action, [reader])
    mesh.wait_until(lambda: mesh.read_cell(reader, sender, CellKind.STATUS), timeout_s)
    mesh.wait_until(lambda: text in read_texts(mesh, reader), timeout_s)


def create_largest_row(network):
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
    return create_row(network, 999, 101, 2, tick, cells, member=member)


def create_largest_contents(network):
    row = create_largest_row(network)
    links = (frames.StreamHead(1, 100_000),) * frames.MAX_HEAD_COUNT
    preface = encode_preface(network, frames.Preface(links, row.member))
    message = Entry(MessageId(999, 2, 100_000), 1, bytes(MAX_BODY_SIZE_BYTES - 1))
    return {
        "row": Content(records=(describe_row(row, Form.COMPLETE, 900 * SECOND_US),)),
        "message": Content(items=(message,)),
        "preface": Content(items=(Entry(MessageId(999, 2, 1), frames.PREFACE_RECIPIENT, preface),)),
    }


@pytest.mark.parametrize("name", ["row", "message", "preface"])
@pytest.mark.parametrize("role", Role, ids=lambda role: role.name)
def test_largest_content_of_the_longest_scenario_fits_a_frame(network, role, name):
    """What does not fit beside a schedule is sent in a frame without one."""
    addresses = tuple(range(10, 10 + LARGEST_REPEATER_COUNT))
    repeaters = {each: Member(each, str(each), NodeKind.REPEATER, (), b"") for each in addresses}
    network = replace(network, roster={0: network.roster[0], **repeaters})
    passes = (addresses[:MAX_RELAY_COUNT],) * 2 if role is Role.BROADCAST else ()
    header = Header(
        role,
        frames.POWER_STEP_DB * (not role.is_downlink),
        frames.Route(10, 200, 10 * SECOND_US, 2, None if role.is_downlink else 11, True),
        None,
        passes,
        backlog_count=9,
        score=200,
    )
    payload = Sender(network, 10, 1, 100).seal_frame(
        0, header, create_largest_contents(network)[name]
    )
    assert len(payload) <= frames.MAX_FRAME_SIZE_BYTES


@pytest.mark.slow
def test_largest_messages_of_both_sides_of_a_partition_arrive_after_the_heal():
    """They fit neither a poll nor a broadcast beside a schedule and rows."""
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
