"""Bit coding of batches: the rows and items that blocks, offers and replies carry."""

from cellmesh.protocol.cells.rows import Row, RowDelta, compute_delta
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT, Network
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, AgedRow, Batch, Item
from cellmesh.protocol.wire.item_codec import (
    END_CODE,
    ROW_CODE,
    ImpliedStream,
    encode_item,
    get_next_implied_stream,
    read_item,
)
from cellmesh.protocol.wire.row_codec import (
    encode_delta,
    encode_row,
    read_age,
    read_delta,
    read_row,
    write_age,
)

RICE_ORDER_BITS = 3
RICE_ORDERS = range(1 << RICE_ORDER_BITS)
COUNT_ORDER = 2


def _get_gaps(addresses: list[int]) -> list[int]:
    previous_addresses = [-1, *addresses]
    return [
        address - previous - 1
        for previous, address in zip(previous_addresses, addresses, strict=False)
    ]


def _choose_rice_order(gaps: list[int]) -> int:
    """Return the order that suits geometrically distributed gaps of this mean."""
    return min(max(0, (2 * sum(gaps) // (3 * len(gaps))).bit_length() - 1), RICE_ORDERS[-1])


class BatchBuilder:
    """Fills a batch up to a size. Each `add` method returns whether its argument fitted.

    `base_size_bits` is charged once if the batch has deltas.
    """

    def __init__(
        self,
        network: Network,
        max_size_bits: int,
        implied: ImpliedStream = None,
        base_size_bits: int = 0,
    ) -> None:
        self._network = network
        self._max_size_bits = max_size_bits
        self._implied = implied
        self._base_size_bits = base_size_bits
        self._items = BitWriter()
        self._deltas: dict[int, BitWriter] = {}
        self._delta_age_us = 0
        self._delta_section_size_bits = COUNT_ORDER + 1
        self.record_count = 0
        self.refused_size_bits = 0
        self.oversized_bits = 0  # The largest refused record that takes over half of the batch.

    @property
    def size_bits(self) -> int:
        return self._delta_section_size_bits + self._items.size_bits + 1

    @property
    def free_size_bits(self) -> int:
        return self._max_size_bits - self.size_bits

    @property
    def has_deltas(self) -> bool:
        return bool(self._deltas)

    def add_item(self, item: Item) -> bool:
        if not self._add_encoded_item(encode_item(item, self._implied)):
            return False
        self._implied = get_next_implied_stream(item, self._implied)
        return True

    def add_row(self, aged_row: AgedRow, base: Row | None) -> bool:
        """Add the row as a delta if `base` is of its session and not later, otherwise whole."""
        row = aged_row.row
        if base is not None and base.session_id == row.session_id and base.order <= row.order:
            return self.add_delta(compute_delta(base, row), aged_row.age_us)
        writer = BitWriter()
        writer.write_rice(ROW_CODE, 0)
        writer.write_bits(row.address, ADDRESS_BITS)
        writer.append_writer(encode_row(self._network, aged_row))
        return self._add_encoded_item(writer)

    def encode(self) -> BitWriter:
        writer = self._encode_deltas(self._deltas, self._delta_age_us)
        writer.append_writer(self._items)
        writer.write_rice(END_CODE, 0)
        return writer

    def _add_encoded_item(self, writer: BitWriter) -> bool:
        if self.size_bits + writer.size_bits > self._max_size_bits:
            self.refused_size_bits += writer.size_bits
            if 2 * writer.size_bits > self._max_size_bits:
                self.oversized_bits = max(self.oversized_bits, writer.size_bits)
            return False
        self._items.append_writer(writer)
        self.record_count += 1
        return True

    def add_delta(self, delta: RowDelta, age_us: int) -> bool:
        encoded = encode_delta(delta)
        if self.size_bits + encoded.size_bits < self._max_size_bits:
            deltas = self._deltas | {delta.address: encoded}
            age_us = max(age_us, self._delta_age_us)
            size_bits = self._measure_deltas(deltas, age_us) + self._base_size_bits
            if size_bits + self._items.size_bits + 1 <= self._max_size_bits:
                self._deltas, self._delta_age_us = deltas, age_us
                self._delta_section_size_bits = size_bits
                self.record_count += 1
                return True
        self.refused_size_bits += encoded.size_bits + ADDRESS_BITS
        return False

    @staticmethod
    def _encode_delta_header(gaps: list[int], age_us: int) -> tuple[BitWriter, int]:
        writer = BitWriter()
        writer.write_unsigned(len(gaps), COUNT_ORDER)
        order = 0
        if gaps:
            order = _choose_rice_order(gaps)
            write_age(writer, age_us)
            writer.write_bits(order, RICE_ORDER_BITS)
        return writer, order

    def _measure_deltas(self, deltas: dict[int, BitWriter], age_us: int) -> int:
        gaps = _get_gaps(sorted(deltas))
        header, order = self._encode_delta_header(gaps, age_us)
        return (
            header.size_bits
            + sum((gap >> order) + 1 + order for gap in gaps)
            + sum(encoded.size_bits for encoded in deltas.values())
        )

    def _encode_deltas(self, deltas: dict[int, BitWriter], age_us: int) -> BitWriter:
        addresses = sorted(deltas)
        gaps = _get_gaps(addresses)
        writer, order = self._encode_delta_header(gaps, age_us)
        for address, gap in zip(addresses, gaps, strict=True):
            writer.write_rice(gap, order)
            encoded = deltas[address]
            purpose = next(iter(encoded.purpose_sizes_bits), Purpose.POSITIONS)
            writer.attribute_bits(purpose, (gap >> order) + 1 + order)
            writer.append_writer(encoded)
        return writer


def reencode_batch(network: Network, batch: Batch) -> BitWriter:
    builder = BatchBuilder(network, 8 * MAX_FRAME_SIZE_BYTES)
    for item in batch.items:
        builder.add_item(item)
    for aged_row in batch.rows:
        builder.add_row(aged_row, None)
    for delta in batch.deltas:
        builder.add_delta(delta, batch.delta_age_us)
    return builder.encode()


def read_next_address(reader: BitReader, previous: int, order: int) -> int:
    address = previous + 1 + reader.read_rice(order)
    if address >= MAX_NODE_COUNT:
        raise MalformedFrameError(f"address={address} is out of range")
    return address


def read_batch(reader: BitReader, network: Network, implied: ImpliedStream = None) -> Batch:
    deltas = []
    delta_age_us = 0
    if delta_count := reader.read_unsigned(COUNT_ORDER, MAX_NODE_COUNT):
        delta_age_us = read_age(reader)
        order = reader.read_bits(RICE_ORDER_BITS)
        address = -1
        for _ in range(delta_count):
            address = read_next_address(reader, address, order)
            deltas.append(read_delta(reader, address))
    rows = []
    items = []
    while (code := reader.read_rice(0)) != END_CODE:
        if code == ROW_CODE:
            rows.append(read_row(reader, network, reader.read_bits(ADDRESS_BITS)))
        else:
            items.append(read_item(reader, network, code, implied))
            implied = get_next_implied_stream(items[-1], implied)
    return Batch(tuple(deltas), delta_age_us, tuple(rows), tuple(items))
