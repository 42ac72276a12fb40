"""Fixed bits of wire version 3, written out from docs/wire-format.md."""

import struct
import zlib
from dataclasses import replace
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from cellmesh.channel.airtime import compute_radio_timing
from cellmesh.protocol.access.layout import compute_layout
from cellmesh.protocol.cells.records import Form, Record
from cellmesh.protocol.cells.rows import SUBTICK_BITS, Cell, Stamp
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.mail.recipients import FIRST_CHANNEL_CODE
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.replication.inventory import Inventory
from cellmesh.protocol.replication.sketch import compute_sketch
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import MessageId, pack_telemetry
from cellmesh.protocol.wire import frames
from cellmesh.protocol.wire.frame_codec import Body, decode_body
from cellmesh.protocol.wire.frames import Content, Header, Notice, NoticeKind, Role, Topic
from cellmesh.scenario.model import RadioConfig
from tests.support.valley import Sender, get_author, get_node_state

ADDRESS, SESSION_ID, EPOCH, COUNTER = 5, 0xDEADBEEF, 2, 1000
SESSION_BITS = f"{SESSION_ID:032b}"
TEXT = "Copy, on our way."
TEXT_BITS = f"{0x2C6FB939:032b}"
HALF_SYMBOL_US = 4096


def create_cell(tick, value, subtick=0, origin=None):
    return Cell(tick << SUBTICK_BITS | subtick, value, origin)


def create_fix(address, tick, point, age_us=0):
    return Record(address, Form.FIX, tick, (None, create_cell(tick, point), None, None), age_us)


REPORT = (
    Header(Role.OFFER),
    Content(own_record=create_fix(ADDRESS, 33, (2, -1))),
    "0100 1 0 0 0  1 01 1 1 1000000100 1000000001  0 0 1",
)
BROADCAST = (
    Header(
        Role.BROADCAST,
        route=frames.Route(4, 130, 0, 0, None, True),
        schedule=frames.Schedule(
            start_offset_us=700 * HALF_SYMBOL_US,
            period_us=26 * 96 * HALF_SYMBOL_US,
            cycle_round_count=13,
            repair_level=1,
            window_count=2,
            beat_slot_count=3,
            polls=(frames.Poll(3, 12, is_repeat=True, margin_level=2),),
            invitations=tuple(
                frames.Invitation(*each) for each in ((0, 0), (1, 1), (8, 0), (16, 15))
            ),
            tiers=((4,), (), (), (), (), (), (2,)),
        ),
        passes=((2, 3),),
    ),
    Content(
        records=(
            create_fix(0, 40, (2, -1), 32 * SECOND_US),
            Record(
                1,
                Form.BRIEF,
                41,
                (
                    None,
                    create_cell(40, (5, -2)),
                    create_cell(39, pack_telemetry(80, 21)),
                    create_cell(41, None),
                ),
                32 * SECOND_US,
            ),
        ),
        items=(frames.Entry(MessageId(6, SESSION_ID, 2), FIRST_CHANNEL_CODE, compress_text(TEXT)),),
        digests=(0xABCD, None),
        liveness=frames.Liveness(450 * SECOND_US, (range(0, 2), range(3, 40))),
    ),
    "0100 011 0  1 0000000100 10000010 1000 100 0 1"  # Epoch, role, power, route.
    f"1 {700:014b} 011010 001101 001 010 00100  101 01 00010 1 10"  # The schedule, with one poll.
    "1100  1 1 1  1 1 1  1 00111 0 0000  0 100111 1111"  # Its invitations.
    "1 111 000 001  010 11 00 01 |"  # Its tiers, and the passes.
    "1 101 1101000 0000 1010"  # Two records near tick 40, at most 32 s old.
    "0 1 10  01 1  1 1000000100 1000000001"  # The fix.
    "1  0000 1 0 0111 1 0  011"  # The brief record.
    "010 1 1110 1001  110 1010000 10001  1000 0 1"  # Its cells.
    f"1 1 {0xABCD:016b} 0  1 010111 011 0 1 10001 010 0110100  0 1"  # Digest, liveness.
    f"01 0 0000000110 {SESSION_BITS} 11 0 1 100 1 10100 {TEXT_BITS}  1",  # The entry.
)
REPLY = (
    Header(Role.REPLY, power_reduction_db=8),
    Content(
        records=(
            Record(
                9,
                Form.COMPLETE,
                3,
                (
                    None,
                    None,
                    None,
                    create_cell(0, TEXT, 1, Stamp(1, SESSION_ID, 7 << SUBTICK_BITS)),
                ),
                8 * SECOND_US,
                (2, 1),
                is_ended=True,
                member=Member(9, TEXT, NodeKind.VEHICLE, ("#crew",), bytes(32)),
            ),
        ),
        request=frames.Request(
            3,
            (1, 4),
            (frames.MissingRange(6, 0xEF, 2, 3),),
            (frames.Summary(Topic.ROWS, 9, (0x12, 0x34)),),
            is_mutual=True,
            intervals=(frames.Interval(Topic.HEADS, 20 * SECOND_US, 4 * SECOND_US),),
            heads=frames.HeadVector(1000, 30, 5, ((0, 3), (3, 12))),
        ),
        ended_sessions=(frames.EndedSession(6, SESSION_ID),),
    ),
    "0100 00101 1 0010 0 0  0"  # Epoch, role, power, no route, schedule or own record.
    f"1 100 1000011 0000 1000  0 0 01101  0000 1 1 0001 0 1  1 0100 {1:032b} 1010"  # One record.
    f"1011 010 1 010 {SESSION_BITS} 10111 1 1100 {TEXT_BITS}"  # Its status.
    f"1 1100 {TEXT_BITS} 01 {0:0256b} 10 101 0"  # Its member.
    "1 0 0 0 1 0000000011  011 010 00100  010 0000000110 11101111 010 00100"  # The request.
    "010 1 1001 1001 00010010 00110100 1  010 0 010010 1010"
    "1 1111101000 0000011101 0101 10010  10 00011  0100 01100"  # Its vector of the heads.
    f"01 0000000110 {SESSION_BITS}  1",  # The ended session.
)
GATHER = (
    Header(Role.GATHER, backlog_count=9, score=140),
    Content(
        items=(
            Notice(NoticeKind.HELD, MessageId(ADDRESS, SESSION_ID, 1)),
            Notice(NoticeKind.RECEIPT, MessageId(ADDRESS, SESSION_ID, 3), serial=5),
            frames.EpochFloor(6, 2, SESSION_ID, 6, (frames.StreamHead(SESSION_ID, 2),)),
            frames.Correction(6, 2, Stamp(1, SESSION_ID, 1), pack_telemetry(80, 21), serial=7),
        )
    ),
    "0100 010 0 0 1 01001 10001100  0 0 0"
    "001 001 1 10"
    "001 01 1 0100 000101"
    f"0001 0000000110 011 {SESSION_BITS} 000110  11 {SESSION_BITS} 11"
    f"00001 0000000110 10 010 {SESSION_BITS} 10000 010 1010000 10001 000111  1",
)
POSITION_CELL, TELEMETRY_CELL = create_cell(0, (2, -1)), create_cell(0, pack_telemetry(80, 21))
TELEMETRY_BITS = "100 1010000 10001"
SHAPES = (
    Header(Role.GATHER, region=2),
    Content(
        records=(
            Record(1, Form.BRIEF, 0, (None, POSITION_CELL, TELEMETRY_CELL, None)),
            Record(2, Form.COMPLETE, 0, (None, POSITION_CELL, TELEMETRY_CELL, None), 0, (2, 1)),
            Record(7, Form.BRIEF, 0, (None, None, TELEMETRY_CELL, None)),
            Record(13, Form.FIX, 0, (None, create_cell(0, (2, -1), subtick=1), None, None)),
        )
    ),
    "0100 010 0 0 0 10  0  1 111 1000000 0000 1000"
    f"1  1 1  1 1000000100 1000000001 {TELEMETRY_BITS} 1"
    f"1  001 1 0100 {1:032b} 1000  1 1 1000 1000 {TELEMETRY_BITS} 0"
    f"0 1 0111  0001 1  {TELEMETRY_BITS} 1"
    "0 0 001000  0000 0 1  1 010 0 1 1000 1000  0 1",
)
VECTORS = {
    "report": REPORT,
    "broadcast": BROADCAST,
    "reply": REPLY,
    "gather": GATHER,
    "shapes": SHAPES,
}


def pack_bits(text):
    """A bar stands for padding."""
    parts = [bits + "0" * (-len(bits) % 8) for bits in text.replace(" ", "").split("|")]
    return b"".join(int(bits, 2).to_bytes(len(bits) // 8) for bits in parts)


@pytest.mark.parametrize("name", VECTORS)
def test_body(network, name):
    header, content, bits = VECTORS[name]
    data = Sender(network, ADDRESS, SESSION_ID, EPOCH).encode_body(COUNTER, header, content)
    assert data.hex() == pack_bits(bits).hex()
    decoded = decode_body(network, get_author(ADDRESS, SESSION_ID, COUNTER), data)
    assert repr(decoded) == repr(Body(EPOCH, header, content))


def test_frame(network):
    """test_envelope.py shows that a node accepts the frames of `Sender`."""
    key, (header, content, bits) = bytes(range(32)), REPORT
    nonce = bytes.fromhex("01 0005 deadbeef 000003e8")
    expected = pack_bits(f"{ADDRESS:010b} {COUNTER:022b} {SESSION_BITS}")
    expected += AESCCM(key, 4).encrypt(nonce, pack_bits(bits), b"\3")
    sender = Sender(replace(network, key=key), ADDRESS, SESSION_ID, EPOCH)
    assert sender.seal_frame(COUNTER, header, content) == expected
    assert expected.hex() == "014003e8deadbeef35c71ac82717213c9d"


def test_digests(start_mesh):
    mesh = start_mesh()
    message_id = mesh.send_message("ana", "#all", TEXT)
    state = get_node_state(mesh.get_node("ana"))
    total = zlib.crc32(struct.pack(">HII", *message_id))
    assert state.digests.compute_digest(Topic.HEADS) == total * 0x9E3779B1 % 2**32 >> 16
    totals = [0, 0]
    for view in mesh.list_owners("ana"):
        copies = {kind: cell.copy for kind, cell in view.cells.items()}
        sequences = [copies[kind].sequence if kind in copies else -1 for kind in range(4)]
        address, session_id = view.member.address, next(iter(copies.values())).session_id
        totals[address % 2] += zlib.crc32(struct.pack(">HI4q", address, session_id, *sequences))
    expected = tuple(total * 0x9E3779B1**4 % 2**32 >> 24 for total in totals)
    assert state.digests.summarize(Topic.ROWS, salt=3, bucket_count=2).hashes == expected


def test_version_vector(start_mesh):
    mesh = start_mesh()
    address, session_id, _ = mesh.send_message("ana", "#all", TEXT)
    inventory = Inventory(get_node_state(mesh.get_node("ana")))
    _, salt, hashes = inventory.describe_page(Topic.HEADS, 0, 2, (), mesh.now_us)
    checksum = zlib.crc32(struct.pack(">HII", address, session_id, 1))
    rotated = f"{checksum:032b}"[32 - 2 * salt :] + f"{checksum:032b}"[: 32 - 2 * salt]
    assert hashes == (0, *[0] * address, int("00010" + rotated[-3:], 2))


def test_sketch():
    assert compute_sketch([7, 0, 200], 4) == [207, 607 % 251, 1807 % 251, 5407 % 251]


@pytest.mark.parametrize(("summons_count", "message_slot"), [(3, 3), (4, 4)])
def test_round_layout(network, summons_count, message_slot):
    summons = (frames.Invitation(20 + index, 15) for index in range(summons_count))
    schedule = BROADCAST[0].schedule._replace(invitations=(frames.Invitation(1, 1), *summons))
    context = SimpleNamespace(radio=compute_radio_timing(RadioConfig()), network=network)
    layout = compute_layout(context, schedule, 0)
    starts_us = [12 * 40_960 + index * 349_824 for index in range(message_slot + 5)]
    starts_us[message_slot:] = [each + 81_920 for each in starts_us[message_slot:]]
    assert [layout.get_slot_start_us(index) for index in range(len(starts_us))] == starts_us
    assert layout.forward_us == starts_us[-1]
