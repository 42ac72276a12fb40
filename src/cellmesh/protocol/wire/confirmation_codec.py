"""Bit coding of confirmations: runs of addresses, or in a report, the sender's and a few."""

import re

from cellmesh.protocol.core.confirmations import create_mask, list_addresses
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frames import Confirmations, FrameOrigin
from cellmesh.protocol.wire.record_codec import RecordContext, read_id, write_id

NEIGHBOUR_COUNT = 4  # A report has a bit for each of so many addresses before its sender's.
GAP_ORDER = 1
RUN_ORDER = 2


def get_neighbour_mask(sender: int) -> int:
    """Return the addresses that cost a report of `sender` nothing more."""
    return (2 << NEIGHBOUR_COUNT) - 1 << sender >> NEIGHBOUR_COUNT


def _create_context(origin: FrameOrigin) -> RecordContext:
    return RecordContext(origin.sender, origin.session_id, 0, None)


def write_confirmations(writer: BitWriter, item: Confirmations, origin: FrameOrigin) -> None:
    """A report that is no request must have its sender's bit."""
    write_id(writer, item.message_id, _create_context(origin))
    if not writer.write_flag(item.is_request) and not origin.is_turn:
        bits = item.mask << NEIGHBOUR_COUNT >> origin.sender
        assert bits >> NEIGHBOUR_COUNT & 1, f"mask={item.mask} lacks sender={origin.sender}"
        writer.write_bits(bits % (1 << NEIGHBOUR_COUNT), NEIGHBOUR_COUNT)
        others = list_addresses(item.mask & ~get_neighbour_mask(origin.sender))
        writer.write_unsigned(len(others))
        for address in others:
            writer.write_bits(address, ADDRESS_BITS)
        return
    runs, end = list(re.finditer("1+", f"{item.mask:b}"[::-1])), -1
    writer.write_unsigned(len(runs) - 1, RUN_ORDER)
    for run in runs:
        writer.write_unsigned(run.start() - end - 1, GAP_ORDER)
        writer.write_unsigned(len(run[0]) - 1, RUN_ORDER)
        end = run.end()


def read_confirmations(reader: BitReader, origin: FrameOrigin) -> Confirmations:
    message_id = MessageId(*read_id(reader, _create_context(origin)))
    if not (is_request := reader.read_flag()) and not origin.is_turn:
        bits = 1 << NEIGHBOUR_COUNT | reader.read_bits(NEIGHBOUR_COUNT)
        others = {reader.read_bits(ADDRESS_BITS) for _ in range(reader.read_unsigned())}
        mask = bits << origin.sender >> NEIGHBOUR_COUNT | create_mask(others)
        return Confirmations(message_id, mask)
    mask, end = 0, -1
    for _ in range(reader.read_unsigned(RUN_ORDER) + 1):
        start = end + 1 + reader.read_unsigned(GAP_ORDER)
        if (end := start + 1 + reader.read_unsigned(RUN_ORDER)) > MAX_NODE_COUNT:
            raise MalformedFrameError(f"a run of confirmations has {end=}")
        mask |= (1 << end) - (1 << start)
    return Confirmations(message_id, mask, is_request)
