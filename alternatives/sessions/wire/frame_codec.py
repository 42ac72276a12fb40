"""A frame's body: a sequence of items, each after its type code, and then zero bits."""

from collections import Counter
from functools import lru_cache

from alternatives.sessions.cells.rows import TICK_US
from alternatives.sessions.context import DISTANT_PAST_US, SECOND_US
from alternatives.sessions.entries import (
    FINGERPRINT_BITS,
    SESSION_ID_BITS,
    CellWrite,
    Entry,
    LostSession,
    Message,
    MessageRequest,
    Receipt,
    Session,
    SessionEnd,
    Site,
    WalkIn,
)
from alternatives.sessions.store import (
    INDEX_BITS,
    SITES_TOPIC,
    Scope,
    get_bucket_depth,
)
from alternatives.sessions.wire.entry_codec import (
    read_entry,
    read_recipient,
    write_entry,
    write_recipient,
)
from alternatives.sessions.wire.frames import (
    CHECK_BITS,
    INVENTORY_HASH_BITS,
    SENDER_CHECK_BITS,
    SKETCH_FIELD_COUNT,
    Acknowledgement,
    Claim,
    Congestion,
    Digest,
    Fragment,
    FrameOrigin,
    Inventory,
    Item,
    LivenessSet,
    ParityRequest,
    Reservation,
    Route,
    Rows,
    SessionParity,
    Shutdown,
    Sketch,
    TurnUsage,
    Update,
)
from alternatives.sessions.wire.reed_solomon import LOCATOR_MODULUS, get_value_modulus
from alternatives.sessions.wire.row_codec import (
    read_address_set,
    read_liveness_set,
    read_rows,
    write_address_set,
    write_liveness_set,
    write_rows,
)
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT, Network
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError

# In order of type code. The most frequent come first, because they get the shortest codes.
PURPOSES: dict[type, Purpose] = {
    Rows: Purpose.POSITIONS,
    Session: Purpose.LIVENESS,
    Digest: Purpose.SUMMARIES,
    Message: Purpose.MESSAGES,
    LivenessSet: Purpose.LIVENESS,
    Receipt: Purpose.MESSAGES,
    CellWrite: Purpose.TELEMETRY,
    Fragment: Purpose.MESSAGES,
    Route: Purpose.SCHEDULING,
    TurnUsage: Purpose.SCHEDULING,
    SessionEnd: Purpose.LIVENESS,
    Acknowledgement: Purpose.MESSAGES,
    Sketch: Purpose.REPAIR,
    SessionParity: Purpose.REPAIR,
    Inventory: Purpose.REPAIR,
    Site: Purpose.SCHEDULING,
    WalkIn: Purpose.LIVENESS,
    LostSession: Purpose.LIVENESS,
    Reservation: Purpose.SCHEDULING,
    Shutdown: Purpose.LIVENESS,
    Congestion: Purpose.SCHEDULING,
    ParityRequest: Purpose.REPAIR,
    MessageRequest: Purpose.REPAIR,
}
ITEM_TYPES = (*PURPOSES, Update)  # The last precedes the type code of one with `has_lost_disk`.
AGE_UNIT_US = 4 * SECOND_US  # Times are rounded down to multiples, so hops add no further error.
TYPICAL_TX_POWER_DBM = 22
MAX_FIELD_BITS = 32
ENTRY_HASH_BITS = 20  # A wrong reassembly needs two collisions of this many bits.


def _write_type(writer: BitWriter, item_type: type) -> None:
    writer.write_unsigned(ITEM_TYPES.index(item_type), 1)


def _read_type(reader: BitReader) -> type:
    return ITEM_TYPES[reader.read_unsigned(1, len(ITEM_TYPES) - 1)]


@lru_cache(maxsize=256)
def encode_entry(network: Network, entry: Entry) -> bytes:
    """Return a code that depends on no frame, for fragmentation."""
    writer = BitWriter()
    _write_type(writer, type(entry))
    write_entry(writer, network, entry, None)
    return writer.to_bytes()


@lru_cache(maxsize=16)
def decode_entry(network: Network, data: bytes) -> Entry:
    reader = BitReader(data)
    if not issubclass(entry_type := _read_type(reader), Entry):
        raise MalformedFrameError(f"{entry_type.__name__} is not an entry type")
    return read_entry(reader, network, entry_type, None)


def _write_update(writer: BitWriter, network: Network, item: Update, origin: FrameOrigin) -> None:
    content, created_us, _ = item
    age = max(0, origin.time_us // AGE_UNIT_US - created_us // AGE_UNIT_US)
    writer.write_unsigned(0 if created_us < 0 else age + 1, 2)
    if isinstance(content, Fragment):
        writer.write_bits(content.entry_hash, ENTRY_HASH_BITS)
        writer.write_unsigned(content.part_count - 1, 1)
        writer.write_unsigned(content.part_index, 1)
        writer.write_sized_bytes(content.data)
    else:
        write_entry(writer, network, content, origin)


def _read_update(
    reader: BitReader, network: Network, item_type: type, origin: FrameOrigin
) -> Update:
    frame_time = origin.time_us // AGE_UNIT_US
    code = reader.read_unsigned(2, frame_time + 1)
    created_us = (frame_time + 1 - code) * AGE_UNIT_US if code else DISTANT_PAST_US
    if item_type is not Fragment:
        return Update(read_entry(reader, network, item_type, origin), created_us)
    entry_hash, count = reader.read_bits(ENTRY_HASH_BITS), reader.read_unsigned(1) + 1
    index, data = reader.read_unsigned(1, count - 1), reader.read_sized_bytes()
    return Update(Fragment(entry_hash, index, count, data), created_us)


def _write_scope(writer: BitWriter, scope: Scope) -> None:
    topic, depth, prefix = scope
    if writer.write_flag(topic < 0):
        writer.write_unsigned(~topic)
    else:
        write_recipient(writer, topic)
    writer.write_unsigned(depth - get_bucket_depth(topic))
    writer.write_bits(prefix, depth)


def _write_digest(writer: BitWriter, digest: Digest) -> None:
    _write_scope(writer, digest.scope)
    writer.write_bits(digest.value, FINGERPRINT_BITS)
    writer.write_flag(digest.is_request)


def _read_scope(reader: BitReader) -> Scope:
    topic = ~reader.read_unsigned(0, ~SITES_TOPIC) if reader.read_flag() else read_recipient(reader)
    depth = get_bucket_depth(topic)
    depth += reader.read_unsigned(0, INDEX_BITS - depth)
    return Scope(topic, depth, reader.read_bits(depth))


def _read_digest(reader: BitReader) -> Digest:
    return Digest(_read_scope(reader), reader.read_bits(FINGERPRINT_BITS), reader.read_flag())


def _write_inventory(writer: BitWriter, inventory: Inventory) -> None:
    _write_scope(writer, inventory.scope)
    writer.write_unsigned(len(inventory.hashes), 3)
    for value in inventory.hashes:
        writer.write_bits(value, INVENTORY_HASH_BITS)


def _read_inventory(reader: BitReader) -> Inventory:
    scope, count = _read_scope(reader), reader.read_unsigned(3)
    return Inventory(scope, tuple(reader.read_bits(INVENTORY_HASH_BITS) for _ in range(count)))


def _write_residues(writer: BitWriter, residues: tuple[int, ...], modulus: int) -> None:
    number = sum(residue * modulus**index for index, residue in enumerate(residues))
    writer.write_bits(number, (modulus ** len(residues)).bit_length())


def _read_residues(reader: BitReader, count: int, modulus: int) -> tuple[int, ...]:
    number = reader.read_bits((modulus**count).bit_length())
    return tuple(number // modulus**index % modulus for index in range(count))


def _write_sketch(writer: BitWriter, sketch: Sketch) -> None:
    for number in (sketch.stride - 1, sketch.first_address, len(sketch.values) - 1, *sketch.widths):
        writer.write_unsigned(number, 2)
    _write_residues(writer, sketch.locators, LOCATOR_MODULUS)
    _write_residues(writer, sketch.values, get_value_modulus(sum(sketch.widths)))
    writer.write_bits(sketch.check, CHECK_BITS)


def _read_sketch(reader: BitReader) -> Sketch:
    stride, first_address = reader.read_unsigned(2) + 1, reader.read_unsigned(2)
    capacity = reader.read_unsigned(2, MAX_NODE_COUNT) + 1
    widths = tuple(reader.read_unsigned(2, MAX_FIELD_BITS) for _ in range(SKETCH_FIELD_COUNT))
    locators = _read_residues(reader, 2 * capacity, LOCATOR_MODULUS)
    values = _read_residues(reader, capacity, get_value_modulus(sum(widths)))
    return Sketch(stride, first_address, widths, locators, values, reader.read_bits(CHECK_BITS))


def _write_session_parity(writer: BitWriter, item: SessionParity) -> None:
    addresses, extra_bits = item.addresses, max(0, max(item.sums).bit_length() - SESSION_ID_BITS)
    for number in (item.stride - 1, addresses[0], len(item.sums) - 1, extra_bits):
        writer.write_unsigned(number, 2)
    write_address_set(writer, range(addresses[0], addresses[-1] + 1, item.stride), addresses)
    for value in item.sums:
        writer.write_bits(value, SESSION_ID_BITS + extra_bits)
    writer.write_bits(item.check, CHECK_BITS)


def _read_session_parity(reader: BitReader) -> SessionParity:
    stride, first_address = reader.read_unsigned(2) + 1, reader.read_unsigned(2)
    sum_count, sum_bits = reader.read_unsigned(2) + 1, reader.read_unsigned(2) + SESSION_ID_BITS
    _, addresses = read_address_set(reader, range(first_address, MAX_NODE_COUNT, stride))
    if not addresses:
        raise MalformedFrameError("a session parity has no addresses")
    sums = tuple(reader.read_bits(sum_bits) for _ in range(sum_count))
    return SessionParity(stride, addresses, sums, reader.read_bits(CHECK_BITS))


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


def _write_turn_usage(writer: BitWriter, usage: TurnUsage) -> None:
    writer.write_unsigned(len(usage.claims) - 1, 2)
    for index, (address, colour) in enumerate(usage.claims):
        if index:
            writer.write_unsigned(address, 5)
        writer.write_unsigned(colour, 3)
    writer.write_unsigned(len(usage.sender_checks), 3)
    for check in usage.sender_checks:
        writer.write_bits(check, SENDER_CHECK_BITS)
    writer.write_flag(usage.is_resigning)


def _read_turn_usage(reader: BitReader, origin: FrameOrigin) -> TurnUsage:
    claims = tuple(
        Claim(
            reader.read_unsigned(5, MAX_NODE_COUNT - 1) if index else origin.sender,
            reader.read_unsigned(3),
        )
        for index in range(reader.read_unsigned(2) + 1)
    )
    checks = tuple(reader.read_bits(SENDER_CHECK_BITS) for _ in range(reader.read_unsigned(3)))
    return TurnUsage(claims, checks, reader.read_flag())


@lru_cache(maxsize=64)  # Nodes that share an interpreter receive the same frames.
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
        elif item_type in (Shutdown, Congestion):
            items.append(item_type())
        elif item_type is ParityRequest:
            items.append(ParityRequest(reader.read_unsigned(2), reader.read_unsigned(4)))
        elif item_type is Digest:
            items.append(_read_digest(reader))
        elif item_type is Inventory:
            items.append(_read_inventory(reader))
        elif item_type is LivenessSet:
            items.append(read_liveness_set(reader, origin))
        elif item_type is Sketch:
            items.append(_read_sketch(reader))
        elif item_type is SessionParity:
            items.append(_read_session_parity(reader))
        elif item_type is Route:
            items.append(_read_route(reader, origin))
        elif item_type is TurnUsage:
            items.append(_read_turn_usage(reader, origin))
        elif item_type is Update:
            if (item_type := _read_type(reader)) not in (Message, Fragment):
                raise MalformedFrameError(f"has_lost_disk is set for a {item_type.__name__}")
            update = _read_update(reader, network, item_type, origin)
            items.append(update._replace(has_lost_disk=True))
        else:
            items.append(_read_update(reader, network, item_type, origin))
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

    def count_bits(self, item: Item) -> int:
        """Return the least room that `add_item` needs."""
        if isinstance(item, Update) and item.has_lost_disk:
            item = item._replace(has_lost_disk=False)
        return self._encode_item(item)[0].size_bits

    def add_item(self, item: Item, purpose: Purpose | None = None, reserved_bits: int = 0) -> bool:
        """Add `item` if `reserved_bits` remain free after it; return whether it was added."""
        writer, item_type, telemetry_bits = self._encode_item(item)
        if writer.size_bits + max(0, reserved_bits) > self.free_bits:
            if isinstance(item, Update) and item.has_lost_disk:  # A fragment may fill a window.
                return self.add_item(item._replace(has_lost_disk=False), purpose, reserved_bits)
            return False
        self.items.append(item)
        self.writer.write_bits(writer.value, writer.size_bits)
        self.free_bits -= writer.size_bits
        self.purpose_sizes_bits[purpose or PURPOSES[item_type]] += writer.size_bits - telemetry_bits
        self.purpose_sizes_bits[Purpose.TELEMETRY] += telemetry_bits
        return True

    def _encode_item(self, item: Item) -> tuple[BitWriter, type, int]:
        writer, origin, telemetry_bits = BitWriter(), self.origin, 0
        item_type = type(item.content if isinstance(item, Update) else item)
        if isinstance(item, Update) and item.has_lost_disk:
            _write_type(writer, Update)
        _write_type(writer, item_type)
        match item:
            case Rows():
                telemetry_bits = write_rows(writer, item, origin)
            case Update():
                _write_update(writer, self._network, item, origin)
            case Acknowledgement():
                writer.write_bits(item.fingerprint, FINGERPRINT_BITS)
                writer.write_unsigned(item.predecessor_count)
            case Reservation() if origin.is_turn:
                writer.write_bits(item.address, ADDRESS_BITS)
            case ParityRequest():
                writer.write_unsigned(item.block_index, 2)
                writer.write_unsigned(item.sum_count, 4)
            case Digest():
                _write_digest(writer, item)
            case Inventory():
                _write_inventory(writer, item)
            case LivenessSet():
                write_liveness_set(writer, item, origin)
            case Sketch():
                _write_sketch(writer, item)
            case SessionParity():
                _write_session_parity(writer, item)
            case Route():
                _write_route(writer, item, origin)
            case TurnUsage():
                _write_turn_usage(writer, item)
        return writer, item_type, telemetry_bits
