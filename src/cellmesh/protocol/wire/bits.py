"""Bit strings, most significant bit first, with Exp-Golomb and Rice codes."""

from cellmesh.protocol.effects import Purpose

MAX_GOLOMB_PREFIX_BITS = 52  # For the stamp of a converted cell.
MAX_UNSIGNED = (1 << 31) - 1  # Of a field with no other limit.


class MalformedFrameError(ValueError):
    """An authenticated frame does not follow the wire format."""


def count_bytes(size_bits: int) -> int:
    return (size_bits + 7) // 8


def fold_signed(value: int) -> int:
    """Map 0, -1, 1, -2, ... to 0, 1, 2, 3, ..."""
    return 2 * value if value >= 0 else -2 * value - 1


def unfold_signed(folded: int) -> int:
    return -(folded + 1 >> 1) if folded & 1 else folded >> 1


class BitWriter:
    __slots__ = ("purpose_sizes_bits", "size_bits", "value")

    def __init__(self) -> None:
        self.value = 0
        self.size_bits = 0
        self.purpose_sizes_bits: dict[Purpose, int] = {}

    def write_bits(self, value: int, width: int) -> None:
        assert 0 <= value < 1 << width, f"value={value} exceeds width={width}"
        self.value = self.value << width | value
        self.size_bits += width

    def write_flag(self, flag: bool) -> bool:
        self.value = self.value << 1 | flag
        self.size_bits += 1
        return flag

    def write_unsigned(self, value: int, order: int = 0) -> None:
        """Write the Exp-Golomb code of the given order."""
        shifted = value + (1 << order)
        self.write_bits(shifted, 2 * shifted.bit_length() - 1 - order)

    def write_signed(self, value: int, order: int = 0) -> None:
        self.write_unsigned(fold_signed(value), order)

    def write_rice(self, value: int, order: int) -> None:
        self.write_bits(1 << order | value & (1 << order) - 1, (value >> order) + 1 + order)

    def write_bytes(self, data: bytes) -> None:
        self.write_bits(int.from_bytes(data), 8 * len(data))

    def write_sized_bytes(self, data: bytes) -> None:
        self.write_unsigned(len(data), 4)
        self.write_bytes(data)

    def append_writer(self, other: "BitWriter") -> None:
        self.write_bits(other.value, other.size_bits)
        for purpose, size_bits in other.purpose_sizes_bits.items():
            self.attribute_bits(purpose, size_bits)

    def attribute_bits(self, purpose: Purpose, size_bits: int) -> None:
        self.purpose_sizes_bits[purpose] = self.purpose_sizes_bits.get(purpose, 0) + size_bits

    def to_bytes(self) -> bytes:
        return (self.value << -self.size_bits % 8).to_bytes(count_bytes(self.size_bits))


class BitReader:
    """It reads from a string of binary digits, which is faster than shifting a long integer."""

    __slots__ = ("_digits", "_index", "_size_bits")

    def __init__(self, data: bytes) -> None:
        self._digits = bin(int.from_bytes(b"\1" + data))[3:]
        self._size_bits = len(self._digits)
        self._index = 0

    def has_set_bits(self) -> bool:
        return self._digits.find("1", self._index) >= 0

    def read_bits(self, width: int) -> int:
        index = self._index
        if (end := index + width) > self._size_bits:
            raise MalformedFrameError(f"width={width} exceeds remaining={self._size_bits - index}")
        self._index = end
        return int(self._digits[index:end], 2) if width else 0

    def read_flag(self) -> bool:
        if (index := self._index) == self._size_bits:
            raise MalformedFrameError("width=1 exceeds remaining=0")
        self._index = index + 1
        return self._digits[index] == "1"

    def read_unsigned(self, order: int = 0, maximum: int = MAX_UNSIGNED) -> int:
        start = self._digits.find("1", self._index)
        zero_count = start - self._index
        end = start + zero_count + 1 + order
        if start < 0 or zero_count > MAX_GOLOMB_PREFIX_BITS or end > self._size_bits:
            raise MalformedFrameError(f"no whole Exp-Golomb code is at index={self._index}")
        self._index = end
        value = int(self._digits[start:end], 2) - (1 << order)
        if value > maximum:
            raise MalformedFrameError(f"value={value} exceeds maximum={maximum}")
        return value

    def read_signed(self, order: int = 0, maximum: int = MAX_UNSIGNED) -> int:
        return unfold_signed(self.read_unsigned(order, maximum))

    def read_rice(self, order: int) -> int:
        index = self._index
        start = self._digits.find("1", index)
        if start < 0 or (end := start + 1 + order) > self._size_bits:
            raise MalformedFrameError(f"no whole Rice code is at {index=}")
        self._index = end
        return (start - index - 1 << order) + int(self._digits[start:end], 2)

    def read_bytes(self, size_bytes: int) -> bytes:
        return self.read_bits(8 * size_bytes).to_bytes(size_bytes)

    def read_sized_bytes(self) -> bytes:
        return self.read_bytes(self.read_unsigned(4, 255))

    def expect_end(self) -> None:
        remaining_bits = self._size_bits - self._index
        if self.has_set_bits() or remaining_bits >= 8:
            raise MalformedFrameError(f"{remaining_bits} unexpected trailing bits")
