"""Bit coding of confirmations: runs of addresses, or in a report, the sender's and a few."""

import re

from cellmesh.protocol.core.confirmations import create_mask, list_addresses
from cellmesh.protocol.core.records import SESSION_ID_BITS
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frames import (
    JOINT_DIGEST_BITS,
    Confirmations,
    FrameOrigin,
    JointConfirmations,
)
from cellmesh.protocol.wire.record_codec import NUMBER_ORDER, RecordContext, read_id, write_id

NEIGHBOUR_COUNT = 3  # A report has a bit for each of so many addresses before its sender's.
MAX_CARRIED_COUNT = 2  # And so many other addresses fit into it.
REQUEST_CODE = MAX_CARRIED_COUNT + 1  # In a report, instead of their count.
GAP_ORDER = 1
RUN_ORDER = 2


def get_neighbour_mask(sender: int) -> int:
    """Return the addresses that cost a report of `sender` nothing more."""
    return (2 << NEIGHBOUR_COUNT) - 1 << sender >> NEIGHBOUR_COUNT


def _create_context(origin: FrameOrigin) -> RecordContext:
    return RecordContext(origin.sender, origin.session_id, 0, None)


def _write_members(writer: BitWriter, mask: int, sender: int) -> None:
    others = list_addresses(mask & ~get_neighbour_mask(sender))
    assert mask >> sender & 1 and len(others) <= MAX_CARRIED_COUNT, f"{sender=} has {mask=}"
    writer.write_unsigned(len(others))
    for address in others:
        writer.write_bits(address, ADDRESS_BITS)
    bits = mask << NEIGHBOUR_COUNT >> sender
    writer.write_bits(bits % (1 << NEIGHBOUR_COUNT), NEIGHBOUR_COUNT)


def _read_members(reader: BitReader, other_count: int, sender: int) -> int:
    others = {reader.read_bits(ADDRESS_BITS) for _ in range(other_count)}
    bits = 1 << NEIGHBOUR_COUNT | reader.read_bits(NEIGHBOUR_COUNT)
    return bits << sender >> NEIGHBOUR_COUNT | create_mask(others)


def _write_report(writer: BitWriter, item: Confirmations, sender: int) -> None:
    """Most fixes fit beside this only since it has no flag for an implied field."""
    _write_members(writer, item.mask, sender)
    writer.write_bits(item.message_id.sender, ADDRESS_BITS)
    writer.write_bits(item.message_id.session_id, SESSION_ID_BITS)
    writer.write_unsigned(item.message_id.number - 1, NUMBER_ORDER)


def _read_report(reader: BitReader, other_count: int, sender: int) -> Confirmations:
    mask, owner = _read_members(reader, other_count, sender), reader.read_bits(ADDRESS_BITS)
    session_id, number = reader.read_bits(SESSION_ID_BITS), reader.read_unsigned(NUMBER_ORDER) + 1
    return Confirmations(MessageId(owner, session_id, number), mask)


def write_joint_confirmations(writer: BitWriter, item: JointConfirmations, sender: int) -> None:
    _write_members(writer, item.mask, sender)
    writer.write_bits(item.digest, JOINT_DIGEST_BITS)


def read_joint_confirmations(reader: BitReader, sender: int) -> JointConfirmations:
    mask = _read_members(reader, reader.read_unsigned(0, MAX_CARRIED_COUNT), sender)
    return JointConfirmations(reader.read_bits(JOINT_DIGEST_BITS), mask)


def write_confirmations(writer: BitWriter, item: Confirmations, origin: FrameOrigin) -> None:
    if origin.is_turn:
        writer.write_flag(item.is_request)
    elif item.is_request:
        writer.write_unsigned(REQUEST_CODE)
    else:
        _write_report(writer, item, origin.sender)
        return
    write_id(writer, item.message_id, _create_context(origin))
    runs, end = list(re.finditer("1+", f"{item.mask:b}"[::-1])), -1
    writer.write_unsigned(len(runs) - 1, RUN_ORDER)
    for run in runs:
        writer.write_unsigned(run.start() - end - 1, GAP_ORDER)
        writer.write_unsigned(len(run[0]) - 1, RUN_ORDER)
        end = run.end()


def read_confirmations(reader: BitReader, origin: FrameOrigin) -> Confirmations:
    if not origin.is_turn and (code := reader.read_unsigned(0, REQUEST_CODE)) != REQUEST_CODE:
        return _read_report(reader, code, origin.sender)
    is_request = not origin.is_turn or reader.read_flag()
    message_id = MessageId(*read_id(reader, _create_context(origin)))
    mask, end = 0, -1
    for _ in range(reader.read_unsigned(RUN_ORDER) + 1):
        start = end + 1 + reader.read_unsigned(GAP_ORDER)
        if (end := start + 1 + reader.read_unsigned(RUN_ORDER)) > MAX_NODE_COUNT:
            raise MalformedFrameError(f"a run of confirmations has {end=}")
        mask |= (1 << end) - (1 << start)
    return Confirmations(message_id, mask, is_request)
