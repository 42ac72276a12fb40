"""Bit coding of summaries, filters and message requests."""

from collections.abc import Sequence
from itertools import compress, pairwise, repeat

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.records import SESSION_ID_BITS
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT
from cellmesh.protocol.values import RING_SIZE
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frames import (
    ROW_TOPICS,
    ROWS_TOPIC,
    SUBSECOND_KEY_BITS,
    SUMMARY_HASH_BITS,
    Filter,
    FrameOrigin,
    Summary,
)
from cellmesh.protocol.wire.record_codec import NUMBER_ORDER, read_recipient, write_recipient

MAX_LEVEL = 48
MAX_FILTER_SIZE_BITS = 1024
MAX_RANGE_COUNT = 64
FILTER_SIZE_UNIT_BITS = 4
COUNT_ORDER = 1


def get_key_limit(topic: int, origin: FrameOrigin) -> int:
    """Return the highest bound that a frame can name."""
    if topic in ROW_TOPICS:
        return MAX_NODE_COUNT
    return origin.time_us // SECOND_US + 1 << SUBSECOND_KEY_BITS


def _get_typical_level(topic: int) -> int:
    return 3 if topic in ROW_TOPICS else SUBSECOND_KEY_BITS + 5


def _write_range(writer: BitWriter, topic: int, bounds: Sequence[int], origin: FrameOrigin) -> None:
    """Each bound is a number of trailing zeros, and a distance from the last one in that unit."""
    if writer.write_flag(topic < 0):
        writer.write_bits(~topic, 2)
    else:
        write_recipient(writer, topic)
    previous, previous_level = get_key_limit(topic, origin) + 1, _get_typical_level(topic)
    for bound in bounds:
        if writer.write_flag(bound == 0):
            continue
        level = (bound & -bound).bit_length() - 1
        writer.write_signed(level - previous_level, 2)
        # The bound is odd in its unit, so half of the distance is enough.
        writer.write_unsigned(((previous - 1 >> level) - (bound >> level)) // 2)
        previous, previous_level = bound, level


def _read_range(reader: BitReader, count: int, origin: FrameOrigin) -> tuple[int, tuple[int, ...]]:
    topic = (
        ~reader.read_bits((~ROWS_TOPIC).bit_length())
        if reader.read_flag()
        else read_recipient(reader)
    )
    bounds, level = [get_key_limit(topic, origin) + 1], _get_typical_level(topic)
    for _ in range(count):
        bound = 0
        if not reader.read_flag():
            if not 0 <= (level := level + reader.read_signed(2)) <= MAX_LEVEL:
                raise MalformedFrameError(f"{level=} is outside 0 to {MAX_LEVEL}")
            highest_odd = (bounds[-1] - 1 >> level) - 1 | 1
            bound = highest_odd - 2 * reader.read_unsigned(0, 1 << MAX_LEVEL) << level
        if not 0 <= bound < bounds[-1]:
            raise MalformedFrameError(f"{bound=} is outside 0 to {bounds[-1] - 1}")
        bounds.append(bound)
    return topic, tuple(bounds[1:])


def write_summary(writer: BitWriter, item: Summary, origin: FrameOrigin) -> None:
    writer.write_unsigned(len(item.bounds) - 2)
    if len(item.bounds) == 2:
        writer.write_unsigned(len(item.hashes) - 1)
    _write_range(writer, item.topics[0], item.bounds, origin)
    is_block = all(later == topic + 1 for topic, later in pairwise(item.topics))
    if len(item.topics) > 1 and not writer.write_flag(is_block):
        for topic in item.topics[1:]:
            write_recipient(writer, topic)
    for count in item.counts:
        if writer.write_flag(count > 0):
            writer.write_unsigned(count - 1, COUNT_ORDER)
    for value in compress(item.hashes, item.counts or repeat(1)):
        writer.write_bits(value, SUMMARY_HASH_BITS)


def read_summary(reader: BitReader, origin: FrameOrigin, has_counts: bool) -> Summary:
    count = reader.read_unsigned(0, MAX_RANGE_COUNT - 1) + 1
    hash_count = count if count > 1 else reader.read_unsigned(0, MAX_RANGE_COUNT - 1) + 1
    topic, bounds = _read_range(reader, count + 1, origin)
    if topic < 0 and hash_count > count:
        raise MalformedFrameError(f"{topic=} is followed by no other")
    topics = tuple(range(topic, topic + hash_count // count))
    if len(topics) > 1 and not reader.read_flag():
        topics = (topic, *(read_recipient(reader) for _ in topics[1:]))
    counts = tuple(
        reader.read_unsigned(COUNT_ORDER) + 1 if reader.read_flag() else 0
        for _ in range(hash_count if has_counts else 0)
    )
    hashes = (each and reader.read_bits(SUMMARY_HASH_BITS) for each in counts or [1] * hash_count)
    return Summary(topics, bounds, tuple(hashes), counts)


def write_filter(writer: BitWriter, item: Filter, origin: FrameOrigin) -> None:
    _write_range(writer, item.topic, (item.end, item.start), origin)
    writer.write_unsigned(item.size_bits // FILTER_SIZE_UNIT_BITS, 3)
    writer.write_bits(item.bits, item.size_bits)


def read_filter(reader: BitReader, origin: FrameOrigin) -> Filter:
    topic, (end, start) = _read_range(reader, 2, origin)
    unit_count = reader.read_unsigned(3, MAX_FILTER_SIZE_BITS // FILTER_SIZE_UNIT_BITS)
    size_bits = unit_count * FILTER_SIZE_UNIT_BITS
    return Filter(topic, start, end, size_bits, reader.read_bits(size_bits))


def write_request(writer: BitWriter, item: MissingMessages) -> None:
    """Write the runs of successive numbers."""
    runs: list[list[int]] = []
    for number in item.numbers:
        if runs and number == runs[-1][1]:
            runs[-1][1] += 1
        else:
            runs.append([number, number + 1])
    writer.write_bits(item.sender, ADDRESS_BITS)
    if writer.write_flag(item.session_id is not None):
        writer.write_bits(item.session_id or 0, SESSION_ID_BITS)
    writer.write_unsigned(len(runs) - 1)
    previous_end = -1
    for start, end in runs:
        writer.write_unsigned(start - previous_end - 1, NUMBER_ORDER)
        writer.write_unsigned(end - start - 1)
        previous_end = end


def read_request(reader: BitReader) -> MissingMessages:
    sender, end = reader.read_bits(ADDRESS_BITS), -1
    session_id = reader.read_bits(SESSION_ID_BITS) if reader.read_flag() else None
    numbers: list[int] = []
    for _ in range(reader.read_unsigned(0, RING_SIZE - 1) + 1):
        start = end + 1 + reader.read_unsigned(NUMBER_ORDER)
        end = start + 1 + reader.read_unsigned(0, RING_SIZE - len(numbers) - 1)
        numbers += range(start, end)
    return MissingMessages(sender, tuple(numbers), session_id)
