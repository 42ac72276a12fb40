"""A frame's body: a sequence of items, each after its type code, and then zero bits."""

from collections import Counter
from functools import lru_cache
from itertools import accumulate, pairwise

from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.records import Cell, Message, Receipt, Record
from cellmesh.protocol.core.rows import TICK_US
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT, Network
from cellmesh.protocol.sharing import share_results
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.confirmation_codec import (
    read_confirmations,
    read_joint_confirmations,
    write_confirmations,
    write_joint_confirmations,
)
from cellmesh.protocol.wire.frames import (
    FINGERPRINT_BITS,
    SENDER_CHECK_BITS,
    SERIES_BITS,
    Acknowledgement,
    CallMarker,
    Claim,
    Confirmations,
    Congestion,
    CountedSummary,
    Filter,
    Fragment,
    FrameOrigin,
    Item,
    JointConfirmations,
    LinkChecks,
    LivenessSet,
    PeerMarker,
    Phase,
    Reservation,
    Route,
    Rows,
    Summary,
    TurnReport,
    TurnUsage,
    Update,
    WeakReaderMarker,
)
from cellmesh.protocol.wire.record_codec import RecordContext, read_record, write_record
from cellmesh.protocol.wire.repair_codec import (
    read_filter,
    read_request,
    read_summary,
    write_filter,
    write_request,
    write_summary,
)
from cellmesh.protocol.wire.row_codec import (
    read_liveness_set,
    read_rows,
    write_liveness_set,
    write_rows,
)

# In order of type code. The most frequent come first, because they get the shortest codes.
PURPOSES: dict[type, Purpose] = {
    Rows: Purpose.POSITIONS,
    Message: Purpose.MESSAGES,
    Summary: Purpose.SUMMARIES,
    Filter: Purpose.REPAIR,
    Cell: Purpose.TELEMETRY,
    Receipt: Purpose.MESSAGES,
    LivenessSet: Purpose.LIVENESS,
    Acknowledgement: Purpose.MESSAGES,
    Fragment: Purpose.MESSAGES,
    Route: Purpose.SCHEDULING,
    TurnUsage: Purpose.SCHEDULING,
    MissingMessages: Purpose.REPAIR,
    Reservation: Purpose.SCHEDULING,
    Confirmations: Purpose.MESSAGES,
    Congestion: Purpose.SCHEDULING,
    PeerMarker: Purpose.REPAIR,
    CallMarker: Purpose.MESSAGES,
    JointConfirmations: Purpose.MESSAGES,
    CountedSummary: Purpose.SUMMARIES,
    LinkChecks: Purpose.SCHEDULING,
    WeakReaderMarker: Purpose.SCHEDULING,
    TurnReport: Purpose.SCHEDULING,
}
ITEM_TYPES = tuple(PURPOSES)
AGE_UNIT_US = 4 * SECOND_US  # Times are rounded down to multiples, so hops add no further error.
TYPICAL_TX_POWER_DBM = 22
FRAGMENT_SIZE_ORDER = 6
TURN_AGE_ORDER = 5
PHASE_BITS = 2
MAX_RECORD_SIZE_BYTES = 8192  # The longest is a walk-in's identity with its channels.
NO_FRAME = RecordContext(sender=-1, session_id=-1, time_ms=0, previous=None)


def _write_type(writer: BitWriter, item_type: type) -> None:
    writer.write_unsigned(ITEM_TYPES.index(item_type), 1)


def _read_type(reader: BitReader) -> type:
    return ITEM_TYPES[reader.read_unsigned(1, len(ITEM_TYPES) - 1)]


@lru_cache(maxsize=256, typed=True)
def encode_record(network: Network, record: Record) -> bytes:
    """Return a code that depends on no frame, for fragmentation."""
    writer = BitWriter()
    _write_type(writer, type(record))
    write_record(writer, network, record, NO_FRAME)
    return writer.to_bytes()


@lru_cache(maxsize=16)
def decode_record(network: Network, data: bytes) -> Record:
    reader = BitReader(data)
    if not issubclass(record_type := _read_type(reader), Record):
        raise MalformedFrameError(f"{record_type.__name__} is not a record type")
    return read_record(reader, network, record_type, NO_FRAME)


def _create_context(origin: FrameOrigin, age_code: int, previous: Item | None) -> RecordContext:
    """A stamp is coded as a difference from the record's time, or else from the frame's."""
    time_us = (origin.time_us // AGE_UNIT_US - max(0, age_code - 1)) * AGE_UNIT_US
    content = previous.content if isinstance(previous, Update) else None
    message = content if isinstance(content, Message) else None
    return RecordContext(origin.sender, origin.session_id, time_us // 1000, message)


def _write_update(
    writer: BitWriter, network: Network, item: Update, origin: FrameOrigin, previous: Item | None
) -> None:
    content, created_us, _ = item
    age = max(0, origin.time_us // AGE_UNIT_US - created_us // AGE_UNIT_US)
    writer.write_unsigned(age_code := 0 if created_us < 0 else age + 1, 2)
    if isinstance(content, Fragment):
        writer.write_bits(content.fingerprint, FINGERPRINT_BITS)
        for number in (content.size_bytes, content.offset, len(content.data)):
            writer.write_unsigned(number, FRAGMENT_SIZE_ORDER)
        writer.write_bytes(content.data)
        writer.write_bits(content.series, SERIES_BITS)
    else:
        write_record(writer, network, content, _create_context(origin, age_code, previous))


def _read_update(
    reader: BitReader, network: Network, item_type: type, origin: FrameOrigin, previous: Item | None
) -> Update:
    frame_time = origin.time_us // AGE_UNIT_US
    age_code = reader.read_unsigned(2, frame_time + 1)
    created_us = (frame_time + 1 - age_code) * AGE_UNIT_US if age_code else DISTANT_PAST_US
    if item_type is not Fragment:
        context = _create_context(origin, age_code, previous)
        return Update(read_record(reader, network, item_type, context), created_us)
    fingerprint = reader.read_bits(FINGERPRINT_BITS)
    size_bytes = reader.read_unsigned(FRAGMENT_SIZE_ORDER, MAX_RECORD_SIZE_BYTES)
    offset = reader.read_unsigned(FRAGMENT_SIZE_ORDER, size_bytes - 1)
    data = reader.read_bytes(reader.read_unsigned(FRAGMENT_SIZE_ORDER, size_bytes - offset))
    series = reader.read_bits(SERIES_BITS)
    return Update(Fragment(fingerprint, size_bytes, offset, data, series), created_us)


def _write_route(writer: BitWriter, route: Route, origin: FrameOrigin) -> None:
    writer.write_bits(route.root_rank, ADDRESS_BITS + 1)
    writer.write_unsigned(origin.time_us // TICK_US - route.root_tick, 1)
    writer.write_unsigned(route.cost, 4)
    if writer.write_flag(route.parent is not None):
        writer.write_bits(route.parent or 0, ADDRESS_BITS)
    writer.write_signed(route.tx_power_dbm - TYPICAL_TX_POWER_DBM)


def _read_route(reader: BitReader, origin: FrameOrigin) -> Route:
    frame_tick = origin.time_us // TICK_US
    return Route(
        reader.read_bits(ADDRESS_BITS + 1),
        frame_tick - reader.read_unsigned(1, frame_tick),
        reader.read_unsigned(4),
        reader.read_bits(ADDRESS_BITS) if reader.read_flag() else None,
        TYPICAL_TX_POWER_DBM + reader.read_signed(),
    )


def _write_checks(writer: BitWriter, checks: tuple[int, ...]) -> None:
    writer.write_unsigned(len(checks), 3)
    for check in checks:
        writer.write_bits(check, SENDER_CHECK_BITS)


def _read_checks(reader: BitReader) -> tuple[int, ...]:
    return tuple(reader.read_bits(SENDER_CHECK_BITS) for _ in range(reader.read_unsigned(3)))


def _write_turn_usage(writer: BitWriter, usage: TurnUsage) -> None:
    writer.write_unsigned(len(usage.claims) - 1, 2)
    for index, (address, colour) in enumerate(usage.claims):
        if index:
            writer.write_unsigned(address, 5)
        writer.write_unsigned(colour, 3)
    _write_checks(writer, usage.sender_checks)
    writer.write_flag(usage.is_resigning)


def _read_turn_usage(reader: BitReader, origin: FrameOrigin) -> TurnUsage:
    claims = tuple(
        Claim(
            reader.read_unsigned(5, MAX_NODE_COUNT - 1) if index else origin.sender,
            reader.read_unsigned(3),
        )
        for index in range(reader.read_unsigned(2) + 1)
    )
    return TurnUsage(claims, _read_checks(reader), reader.read_flag())


def _write_turn_report(writer: BitWriter, report: TurnReport) -> None:
    writer.write_bits(report.phase + report.is_late, PHASE_BITS)
    writer.write_unsigned(report.height, 2)
    writer.write_flag(report.has_branches)
    writer.write_unsigned(report.previous_age, TURN_AGE_ORDER)
    writer.write_unsigned(len(report.heard_ages), 1)
    for newer_age, age in pairwise((0, *report.heard_ages)):
        writer.write_unsigned(age - newer_age - 1, TURN_AGE_ORDER)


def _read_turn_report(reader: BitReader) -> TurnReport:
    code, height = reader.read_bits(PHASE_BITS), reader.read_unsigned(2)
    has_branches = reader.read_flag()
    previous_age, count = reader.read_unsigned(TURN_AGE_ORDER), reader.read_unsigned(1)
    ages = tuple(accumulate(reader.read_unsigned(TURN_AGE_ORDER) + 1 for _ in range(count)))
    phase, is_late = Phase(min(code, Phase.DOWN)), code > Phase.DOWN
    return TurnReport(previous_age, ages, phase, is_late, height, has_branches)


@share_results(64)
def decode_items(network: Network, origin: FrameOrigin, body: bytes) -> tuple[Item, ...]:
    """Raises MalformedFrameError."""
    reader = BitReader(body)
    items: list[Item] = []
    while reader.value:
        item_type = _read_type(reader)
        if item_type is Rows:
            items.append(read_rows(reader, origin))
        elif item_type is Acknowledgement:
            items.append(
                Acknowledgement(reader.read_bits(FINGERPRINT_BITS), reader.read_unsigned())
            )
        elif item_type is Reservation:
            address = reader.read_bits(ADDRESS_BITS) if origin.is_turn else origin.sender
            items.append(Reservation(address))
        elif item_type is PeerMarker:
            items.append(PeerMarker(reader.read_bits(ADDRESS_BITS) if reader.read_flag() else None))
        elif item_type in (Congestion, CallMarker, WeakReaderMarker):
            items.append(item_type())
        elif item_type is Confirmations:
            items.append(read_confirmations(reader, origin))
        elif item_type is JointConfirmations:
            items.append(read_joint_confirmations(reader, origin.sender))
        elif item_type in (Summary, CountedSummary):
            items.append(read_summary(reader, origin, item_type is CountedSummary))
        elif item_type is Filter:
            items.append(read_filter(reader, origin))
        elif item_type is LinkChecks:
            items.append(LinkChecks(_read_checks(reader)))
        elif item_type is MissingMessages:
            items.append(read_request(reader))
        elif item_type is LivenessSet:
            items.append(read_liveness_set(reader, origin))
        elif item_type is Route:
            items.append(_read_route(reader, origin))
        elif item_type is TurnReport:
            items.append(_read_turn_report(reader))
        elif item_type is TurnUsage:
            items.append(_read_turn_usage(reader, origin))
        else:
            previous = items[-1] if items else None
            items.append(_read_update(reader, network, item_type, origin, previous))
    reader.expect_end()
    return tuple(items)


class FrameBody:
    """Collects the items of one frame while they fit."""

    def __init__(self, network: Network, origin: FrameOrigin, max_size_bytes: int) -> None:
        self._network = network
        self.origin = origin
        self.free_bits = 8 * max_size_bytes
        self.items: list[Item] = []
        self.purpose_sizes_bits: Counter[Purpose] = Counter()
        self.writer = BitWriter()

    def count_bits(self, item: Item, max_size_bits: int = MAX_UNSIGNED) -> int:
        """Return the least room that `add_item` needs, or any number above `max_size_bits`."""
        return self._encode_item(item, max_size_bits)[0].size_bits

    def add_item(self, item: Item, purpose: Purpose | None = None, reserved_bits: int = 0) -> bool:
        """Add `item` if `reserved_bits` remain free after it; return whether it was added."""
        writer, item_type, telemetry_bits = self._encode_item(item, self.free_bits)
        if writer.size_bits + max(0, reserved_bits) > self.free_bits:
            return False
        self.items.append(item)
        self.writer.write_bits(writer.value, writer.size_bits)
        self.free_bits -= writer.size_bits
        self.purpose_sizes_bits[purpose or PURPOSES[item_type]] += writer.size_bits - telemetry_bits
        self.purpose_sizes_bits[Purpose.TELEMETRY] += telemetry_bits
        return True

    def _encode_item(self, item: Item, max_size_bits: int) -> tuple[BitWriter, type, int]:
        writer, origin, telemetry_bits = BitWriter(), self.origin, 0
        item_type: type = type(item.content if isinstance(item, Update) else item)
        if isinstance(item, Summary) and item.counts:
            item_type = CountedSummary
        previous = self.items[-1] if self.items else None
        for record in item.attachments if isinstance(item, Update) else ():
            attachment = Update(record, DISTANT_PAST_US)
            _write_type(writer, type(record))
            _write_update(writer, self._network, attachment, origin, previous)
            previous = attachment
        _write_type(writer, item_type)
        match item:
            case Rows():
                telemetry_bits = write_rows(writer, item, origin, max_size_bits)
            case Update():
                _write_update(writer, self._network, item, origin, previous)
            case Acknowledgement():
                writer.write_bits(item.fingerprint, FINGERPRINT_BITS)
                writer.write_unsigned(item.predecessor_count)
            case Reservation() if origin.is_turn:
                writer.write_bits(item.address, ADDRESS_BITS)
            case PeerMarker():
                if writer.write_flag(item.responder is not None):
                    writer.write_bits(item.responder or 0, ADDRESS_BITS)
            case Confirmations():
                write_confirmations(writer, item, origin)
            case JointConfirmations():
                write_joint_confirmations(writer, item, origin.sender)
            case Summary():
                write_summary(writer, item, origin)
            case Filter():
                write_filter(writer, item, origin)
            case MissingMessages():
                write_request(writer, item)
            case LivenessSet():
                write_liveness_set(writer, item, origin)
            case Route():
                _write_route(writer, item, origin)
            case LinkChecks():
                _write_checks(writer, item.checks)
            case TurnReport():
                _write_turn_report(writer, item)
            case TurnUsage():
                _write_turn_usage(writer, item)
        return writer, item_type, telemetry_bits
