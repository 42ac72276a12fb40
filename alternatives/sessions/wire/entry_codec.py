"""Bit coding of entries. An entry of the frame's own session omits its owner and session id."""

from functools import lru_cache

from alternatives.sessions.cells.rows import (
    POSITION,
    ROW_KINDS,
    TELEMETRY,
    TEXT_COUNTER_BITS,
    TEXT_KINDS,
)
from alternatives.sessions.clock import MIN_SET_WALL_CLOCK_S
from alternatives.sessions.entries import (
    SESSION_ID_BITS,
    SHORT_ID_BITS,
    CellWrite,
    Entry,
    Link,
    LostSession,
    Message,
    MessageRequest,
    Receipt,
    Session,
    SessionEnd,
    Site,
    WalkIn,
)
from alternatives.sessions.mail.recipients import FIRST_CHANNEL_CODE, FIRST_HASHED_CODE, is_direct
from alternatives.sessions.wire.frames import FrameOrigin
from alternatives.sessions.wire.value_codec import (
    read_member,
    read_row_sequence,
    read_value,
    write_member,
    write_row_sequence,
    write_value,
)
from cellmesh.protocol.provisioning import ADDRESS_BITS, KEY_SIZE_BYTES, MAX_NODE_COUNT, Network
from cellmesh.protocol.values import RING_SIZE, MessageId
from cellmesh.protocol.wire.bits import BitReader, BitWriter

STAMP_ORDER = 31  # Until 2038, a wall clock stamp takes 32 bits.
TICK_ORDER = 12  # In the first 34 hours of the mesh clock, a tick takes 13 bits.
MAX_STAMP = 1 << 61


def write_recipient(writer: BitWriter, recipient: int) -> None:
    if writer.write_flag(is_direct(recipient)):
        writer.write_bits(recipient, ADDRESS_BITS)
    elif writer.write_flag(recipient < FIRST_HASHED_CODE):
        writer.write_unsigned(recipient - FIRST_CHANNEL_CODE, 2)
    else:
        writer.write_bits(recipient - FIRST_HASHED_CODE, 32)


def read_recipient(reader: BitReader) -> int:
    if reader.read_flag():
        return reader.read_bits(ADDRESS_BITS)
    if reader.read_flag():
        return FIRST_CHANNEL_CODE + reader.read_unsigned(2)
    return FIRST_HASHED_CODE + reader.read_bits(32)


def _write_session(writer: BitWriter, session: Session, origin: FrameOrigin | None) -> None:
    if origin is None or not writer.write_flag(origin[:2] == (session.owner, session.session_id)):
        writer.write_bits(session.owner, ADDRESS_BITS)
        writer.write_bits(session.session_id, SESSION_ID_BITS)
    if not writer.write_flag((session.epoch, session.inherited_history_id) == (1, 0)):
        writer.write_unsigned(session.epoch, 2)
        writer.write_bits(session.inherited_history_id, SHORT_ID_BITS)


@lru_cache(maxsize=2 * MAX_NODE_COUNT)
def _intern_session(owner: int, epoch: int, session_id: int, history_id: int = 0) -> Session:
    """Return one object for equal sessions, which every stored message would otherwise repeat."""
    return Session(owner, epoch, session_id, history_id)


@lru_cache(maxsize=MAX_NODE_COUNT)
def _intern_public_key(public_key: bytes) -> bytes:
    return public_key


def _read_session(reader: BitReader, origin: FrameOrigin | None) -> Session:
    if origin is not None and reader.read_flag():
        owner, session_id = origin[:2]
    else:
        owner, session_id = reader.read_bits(ADDRESS_BITS), reader.read_bits(SESSION_ID_BITS)
    if reader.read_flag():
        return _intern_session(owner, 1, session_id)
    return _intern_session(
        owner, reader.read_unsigned(2), session_id, reader.read_bits(SHORT_ID_BITS)
    )


def _write_message(writer: BitWriter, message: Message) -> None:
    writer.write_unsigned(message.number - 1, 1)
    write_recipient(writer, message.recipient)
    writer.write_unsigned(len(message.links))
    session_id, number = message.id[1:]
    for link in message.links:  # Newest first.
        if not writer.write_flag(link.recipient == message.recipient):
            write_recipient(writer, link.recipient)
        if writer.write_flag(link.session_id == session_id and link.number < number):
            writer.write_unsigned(number - 1 - link.number)
        else:
            writer.write_bits(link.session_id, SESSION_ID_BITS)
            writer.write_unsigned(link.number - 1, 1)
        if is_direct(link.recipient):
            writer.write_flag(link in message.confirmed_links)
        session_id, number = link.session_id, link.number
    flags = (message.has_lost_disk, message.are_links_held, message.are_links_complete)
    if writer.write_flag(any((*flags, message.ancestors, message.public_key))):
        for flag in flags:
            writer.write_flag(flag)
        _write_ancestors(writer, message)
        if writer.write_flag(bool(message.public_key)):
            writer.write_bytes(message.public_key)
        if message.has_lost_disk:
            writer.write_unsigned(len(message.lost_numbers))
            for session_id, number in message.lost_numbers:
                writer.write_bits(session_id, SESSION_ID_BITS)
                writer.write_unsigned(number - 1, 1)
    writer.write_sized_bytes(message.body)


def _write_ancestors(writer: BitWriter, message: Message) -> None:
    writer.write_unsigned(len(message.ancestors))
    later_epoch = message.session.epoch
    for epoch, short_id in message.ancestors:
        writer.write_unsigned(later_epoch - 1 - epoch)
        writer.write_bits(short_id, SHORT_ID_BITS)
        later_epoch = epoch


def _read_ancestors(reader: BitReader, epoch: int) -> tuple[tuple[int, int], ...]:
    ancestors = []
    for _ in range(reader.read_unsigned()):
        epoch -= 1 + reader.read_unsigned(0, epoch - 2)
        ancestors.append((epoch, reader.read_bits(SHORT_ID_BITS)))
    return tuple(ancestors)


def _read_message(reader: BitReader, session: Session) -> Message:
    own_number, recipient = reader.read_unsigned(1) + 1, read_recipient(reader)
    session_id, number, links, confirmed_links = session.session_id, own_number, [], []
    for _ in range(reader.read_unsigned()):
        link_recipient = recipient if reader.read_flag() else read_recipient(reader)
        if reader.read_flag():
            number -= 1 + reader.read_unsigned(0, number - 2)
        else:
            session_id, number = reader.read_bits(SESSION_ID_BITS), reader.read_unsigned(1) + 1
        links.append(Link(link_recipient, session_id, number))
        if is_direct(link_recipient) and reader.read_flag():
            confirmed_links.append(links[-1])
    has_options = reader.read_flag()
    has_lost_disk = has_options and reader.read_flag()
    return Message(
        session,
        own_number,
        recipient,
        tuple(links),
        confirmed_links=tuple(confirmed_links),
        has_lost_disk=has_lost_disk,
        are_links_held=has_options and reader.read_flag(),
        are_links_complete=has_options and reader.read_flag(),
        ancestors=_read_ancestors(reader, session.epoch) if has_options else (),
        public_key=_intern_public_key(reader.read_bytes(KEY_SIZE_BYTES))
        if has_options and reader.read_flag()
        else b"",
        lost_numbers=tuple(
            (reader.read_bits(SESSION_ID_BITS), reader.read_unsigned(1) + 1)
            for _ in range(reader.read_unsigned() if has_lost_disk else 0)
        ),
        body=reader.read_sized_bytes(),
    )


def _write_request(writer: BitWriter, request: MessageRequest) -> None:
    first_number, last_number = request.numbers[0], request.numbers[-1]
    writer.write_bits(request.owner, ADDRESS_BITS)
    writer.write_bits(request.sender, ADDRESS_BITS)
    writer.write_bits(request.session_id, SESSION_ID_BITS)
    writer.write_unsigned(first_number - 1, 1)
    writer.write_unsigned(last_number - first_number)
    for number in range(first_number + 1, last_number):
        writer.write_flag(number in request.numbers)
    writer.write_unsigned(request.tick, TICK_ORDER)
    writer.write_flag(request.is_answer)


def _read_request(reader: BitReader) -> MessageRequest:
    owner, sender = reader.read_bits(ADDRESS_BITS), reader.read_bits(ADDRESS_BITS)
    session_id, first_number = reader.read_bits(SESSION_ID_BITS), reader.read_unsigned(1) + 1
    last_number = first_number + reader.read_unsigned(0, RING_SIZE - 1)
    numbers = tuple(
        number
        for number in range(first_number, last_number + 1)
        if number in (first_number, last_number) or reader.read_flag()
    )
    tick = reader.read_unsigned(TICK_ORDER)
    return MessageRequest(owner, sender, session_id, numbers, tick, reader.read_flag())


def _write_text_stamp(writer: BitWriter, stamp: int) -> None:
    """A stamp without a wall clock, or of record format 3 or earlier, has no counter."""
    if writer.write_flag(stamp >= MIN_SET_WALL_CLOCK_S << TEXT_COUNTER_BITS):
        stamp, counter = divmod(stamp, 1 << TEXT_COUNTER_BITS)
        writer.write_unsigned(counter)
    writer.write_unsigned(stamp, STAMP_ORDER)


def _read_text_stamp(reader: BitReader) -> int:
    counter_bits = TEXT_COUNTER_BITS * reader.read_flag()
    counter = reader.read_unsigned(0, (1 << counter_bits) - 1) if counter_bits else 0
    return reader.read_unsigned(STAMP_ORDER, MAX_STAMP >> counter_bits) << counter_bits | counter


def _write_cell_write(writer: BitWriter, write: CellWrite) -> None:
    writer.write_bits(write.kind, 2)
    if write.kind in TEXT_KINDS or writer.write_flag(write.value is not None):
        write_value(writer, write.kind, write.value)
    writer.write_unsigned(len(write.earlier_sessions))
    for epoch, short_id in write.earlier_sessions:
        writer.write_unsigned(epoch, 2)
        writer.write_bits(short_id, SHORT_ID_BITS)
    if write.kind in ROW_KINDS:
        write_row_sequence(writer, write.sequence)
        writer.write_unsigned(write.clock_pause_s)
        if writer.write_flag(write.shown_offset_s is not None):
            writer.write_unsigned(write.shown_offset_s or 0, STAMP_ORDER)
        return
    writer.write_unsigned(write.sequence - 1)
    _write_text_stamp(writer, write.stamp)
    writer.write_unsigned(len(write.clockless_ids))
    for short_id in write.clockless_ids:
        writer.write_bits(short_id, SHORT_ID_BITS)


def _read_cell_write(reader: BitReader, session: Session) -> CellWrite:
    kind = reader.read_bits(2)
    value = read_value(reader, kind) if kind in TEXT_KINDS or reader.read_flag() else None
    earlier_sessions = tuple(
        (reader.read_unsigned(2), reader.read_bits(SHORT_ID_BITS))
        for _ in range(reader.read_unsigned())
    )
    if kind in ROW_KINDS:
        sequence = read_row_sequence(reader)
        pause_s = reader.read_unsigned()
        offset_s = reader.read_unsigned(STAMP_ORDER, MAX_STAMP) if reader.read_flag() else None
        return CellWrite(
            session, kind, sequence, value, sequence, (), earlier_sessions, pause_s, offset_s
        )
    sequence, stamp = reader.read_unsigned() + 1, _read_text_stamp(reader)
    short_ids = tuple(reader.read_bits(SHORT_ID_BITS) for _ in range(reader.read_unsigned()))
    return CellWrite(session, kind, sequence, value, stamp, short_ids, earlier_sessions)


def _write_end(writer: BitWriter, end: SessionEnd) -> None:
    for kind, cell in (POSITION, end.position), (TELEMETRY, end.telemetry):
        if writer.write_flag(cell is not None) and cell:
            write_row_sequence(writer, cell[0])
            write_value(writer, kind, cell[1])
    for sequence in end.text_sequences:
        writer.write_unsigned(sequence)


def _read_end(reader: BitReader, session: Session) -> SessionEnd:
    position, telemetry = (
        (read_row_sequence(reader), read_value(reader, kind)) if reader.read_flag() else None
        for kind in ROW_KINDS
    )
    text_sequences = tuple(reader.read_unsigned() for _ in TEXT_KINDS)
    return SessionEnd(session, position, telemetry, text_sequences)


def write_entry(
    writer: BitWriter, network: Network, entry: Entry, origin: FrameOrigin | None
) -> None:
    match entry:
        case Session():
            _write_session(writer, entry, origin)
        case LostSession():
            _write_session(writer, entry.session, origin)
        case Receipt():
            writer.write_bits(entry.owner, ADDRESS_BITS)
            writer.write_bits(entry.id.session_id, SESSION_ID_BITS)
            writer.write_unsigned(entry.id.number - 1, 1)
        case MessageRequest():
            _write_request(writer, entry)
        case Site():
            writer.write_unsigned(entry.owner, 5)
            writer.write_unsigned(entry.revision)
            for coordinate in entry.point:
                writer.write_signed(coordinate, 5)
        case WalkIn():
            writer.write_bits(entry.owner, ADDRESS_BITS)
            write_member(writer, network, entry.member)
        case Message():
            _write_session(writer, entry.session, origin)
            _write_message(writer, entry)
        case CellWrite():
            _write_session(writer, entry.session, origin)
            _write_cell_write(writer, entry)
        case SessionEnd():
            _write_session(writer, entry.session, origin)
            _write_end(writer, entry)


def read_entry(
    reader: BitReader, network: Network, entry_type: type, origin: FrameOrigin | None
) -> Entry:
    if entry_type is Receipt:
        sender, session_id = reader.read_bits(ADDRESS_BITS), reader.read_bits(SESSION_ID_BITS)
        return Receipt(MessageId(sender, session_id, reader.read_unsigned(1) + 1))
    if entry_type is MessageRequest:
        return _read_request(reader)
    if entry_type is Site:
        owner, revision = reader.read_unsigned(5, MAX_NODE_COUNT - 1), reader.read_unsigned()
        return Site(owner, revision, (reader.read_signed(5), reader.read_signed(5)))
    if entry_type is WalkIn:
        return WalkIn(read_member(reader, network, reader.read_bits(ADDRESS_BITS)))
    session = _read_session(reader, origin)
    if entry_type is LostSession:
        return LostSession(session)
    if entry_type is Message:
        return _read_message(reader, session)
    if entry_type is CellWrite:
        return _read_cell_write(reader, session)
    return _read_end(reader, session) if entry_type is SessionEnd else session
