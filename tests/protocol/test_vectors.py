"""Fixed bytes of wire version 1. docs/wire-format.md takes these examples apart."""

from cellmesh.protocol.wire.batch_codec import reencode_batch
from cellmesh.protocol.wire.row_codec import encode_delta
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from cellmesh.protocol.cells.rows import POSITION, CellChange, RowDelta
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.mail.recipients import FIRST_CHANNEL_CODE
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.frame_codec import (
    decode_block,
    decode_body,
    encode_block_header,
    encode_request,
)
from cellmesh.protocol.wire.frames import (
    Batch,
    BlockHeader,
    BlockId,
    Entry,
    FrameType,
    Request,
    RequestKind,
)
from tests.support.valley import Sender

STEP = RowDelta(5, 1, (CellChange(POSITION, 0, 0, (2, -1)),), is_compact=True)
REQUEST_BITS = "0000000011 00 010110 0000101001 0 0 0"


def pack_bits(text):
    bits = text.replace(" ", "")
    return int(bits + "0" * (-len(bits) % 8), 2).to_bytes((len(bits) + 7) // 8)


def test_report_body(network):
    data = pack_bits("1 101 1 01 110 011")
    assert encode_delta(STEP).to_bytes() == data == bytes.fromhex("db98")
    assert repr(decode_body(network, FrameType.REPORT, 5, 0, data)) == repr(STEP)


def test_request_body(network):
    request = Request(server=3, kind=RequestKind.BLOCKS, log_tag=0x16, start=41)
    assert (
        encode_request(request).to_bytes() == pack_bits(REQUEST_BITS) == bytes.fromhex("00c58290")
    )
    assert decode_body(network, FrameType.REQUEST, 5, 0, pack_bits(REQUEST_BITS)) == request


def test_block(network):
    header = BlockHeader(BlockId(0x123456, 41), None, 3, 6, 4, False, False, False, 10 * SECOND_US)
    entry = Entry(
        MessageId(5, 0xDEADBEEF, 2), FIRST_CHANNEL_CODE, compress_text("Copy, on our way.")
    )
    batch = Batch((STEP,), 8 * SECOND_US, items=(entry,))
    data = pack_bits(
        f"{0x123456:024b} 0000101001 0000000011 0110 1 0000000100 0 0 0 1101"
        "101 1010 001 0011 1 101 1 01 110 011"
        f"001 0 0000000101 {0xDEADBEEF:032b} 11 0 1 100 1 10100 {0x2C6FB939:032b} 1"
    )
    writer = encode_block_header(header)
    writer.append_writer(reencode_batch(network, batch))
    assert writer.to_bytes() == data
    assert data.hex() == "1234560a403680836d13db9900bbd5b7ddfb342c6fb93980"
    block = decode_block(network, data)
    assert repr((block.header, block.batch)) == repr((header, batch))


def test_frame_with_a_long_header():
    """test_envelope.py shows that a node accepts the frames of `Sender`."""
    key = bytes(range(32))
    header = pack_bits(f"1 011 0000000101 {1000:026b} {0xDEADBEEF:032b}")
    nonce = bytes.fromhex("01 0005 deadbeef 000003e8")
    expected = header + AESCCM(key, 4).encrypt(nonce, b"\x82" + pack_bits(REQUEST_BITS), header)
    sender = Sender(key, address=5, session_id=0xDEADBEEF, epoch=2)
    assert sender.seal_frame(FrameType.REQUEST, 1000, pack_bits(REQUEST_BITS)) == expected
    assert expected.hex() == "b0140003e8deadbeefff7bd64a279f4dd70a"
