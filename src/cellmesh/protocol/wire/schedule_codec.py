"""Bit coding of the round schedule."""

from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frames import MESSAGE_SLOT_COUNT, POLL_SIZES_BYTES, Poll, Schedule

SLOT_INDEX_BITS = 6
PHASE_BITS = 13
POLL_SIZE_BITS = 5
MAX_LIST_LENGTH = 16


def write_schedule(writer: BitWriter, schedule: Schedule) -> None:
    writer.write_bits(schedule.slot_count, SLOT_INDEX_BITS)
    writer.write_bits(schedule.phase, PHASE_BITS)
    writer.write_bits(schedule.message_slot, SLOT_INDEX_BITS)
    writer.write_unsigned(schedule.wide_slot_count)
    if not writer.write_flag(schedule.is_polled):
        return
    writer.write_bits(schedule.gather_end_slot, SLOT_INDEX_BITS)
    writer.write_bits(schedule.repair_slot_count, 3)
    writer.write_bits(schedule.repair_period - 1, 2)
    writer.write_bits(schedule.repair_countdown, 2)
    writer.write_bits(schedule.retry_round_count - 1, 3)
    addresses = [
        *(address for relays in schedule.relays for address in relays),
        *(poll.address for poll in schedule.polls),
    ]
    if not writer.write_flag(bool(addresses)):
        return
    address_width = max(addresses).bit_length()
    writer.write_bits(address_width, 4)
    writer.write_unsigned(len(schedule.relays), 1)
    for relays in schedule.relays:
        writer.write_unsigned(len(relays), 2)
        for address in relays:
            writer.write_bits(address, address_width)
    writer.write_unsigned(len(schedule.polls), 2)
    for poll in schedule.polls:
        writer.write_bits(poll.address, address_width)
        writer.write_bits(POLL_SIZES_BYTES.index(poll.size_bytes), POLL_SIZE_BITS)


def read_schedule(reader: BitReader) -> Schedule:
    slot_count, phase = reader.read_bits(SLOT_INDEX_BITS), reader.read_bits(PHASE_BITS)
    message_slot = reader.read_bits(SLOT_INDEX_BITS)
    if not 2 <= message_slot < slot_count - MESSAGE_SLOT_COUNT - 4:
        raise MalformedFrameError(f"message_slot={message_slot}, slot_count={slot_count}")
    wide_slot_count = reader.read_unsigned(0, (message_slot - 2) // 2)
    if not reader.read_flag():
        return Schedule(slot_count, message_slot, wide_slot_count, phase=phase)
    gather_end_slot = reader.read_bits(SLOT_INDEX_BITS)
    repair_slot_count = reader.read_bits(3)
    repair_period, repair_countdown = reader.read_bits(2) + 1, reader.read_bits(2)
    if repair_slot_count > message_slot - 2:
        raise MalformedFrameError(f"repair_slot_count={repair_slot_count}")
    retry_round_count = reader.read_bits(3) + 1
    if not message_slot + MESSAGE_SLOT_COUNT <= gather_end_slot < slot_count:
        raise MalformedFrameError(f"gather_end_slot={gather_end_slot}, slot_count={slot_count}")
    relays: tuple[tuple[int, ...], ...] = ()
    polls: tuple[Poll, ...] = ()
    if reader.read_flag():
        width = reader.read_bits(4)
        relays = tuple(
            tuple(reader.read_bits(width) for _ in range(reader.read_unsigned(2, MAX_LIST_LENGTH)))
            for _ in range(reader.read_unsigned(1, 3))
        )
        polls = tuple(
            Poll(reader.read_bits(width), POLL_SIZES_BYTES[reader.read_bits(POLL_SIZE_BITS)])
            for _ in range(reader.read_unsigned(2, MAX_LIST_LENGTH))
        )
    return Schedule(
        slot_count,
        message_slot,
        wide_slot_count,
        True,
        gather_end_slot,
        repair_slot_count,
        repair_period,
        repair_countdown,
        retry_round_count,
        relays,
        polls,
        phase,
    )
