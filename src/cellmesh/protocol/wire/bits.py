"""Bit strings, most significant bit first, with Exp-Golomb and Rice codes."""

from collections.abc import Callable
from functools import lru_cache

from cellmesh.protocol.effects import Purpose

MAX_GOLOMB_PREFIX_BITS = 52  # For the stamp of a converted cell.
MAX_UNSIGNED = (1 << 31) - 1  # Of a field with no other limit.
CODE_CACHE_SIZE = 256

Code = tuple[int, int]  # The value and the width of a bit string.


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


def cache_codes(write_fields: Callable[..., None]) -> Callable[..., Code]:
    """Return a memoized function that gives the bits of `write_fields(writer, *fields)`."""

    @lru_cache(maxsize=CODE_CACHE_SIZE)
    def encode_fields(*fields: object) -> Code:
        write_fields(writer := BitWriter(), *fields)
        return writer.value, writer.size_bits

    return encode_fields


class BitReader:
    __slots__ = ("remaining_bits", "value")

    def __init__(self, data: bytes) -> None:
        self.value = int.from_bytes(data)
        self.remaining_bits = 8 * len(data)

    def read_bits(self, width: int) -> int:
        remaining_bits = self.remaining_bits - width
        if remaining_bits < 0:
            raise MalformedFrameError(f"width={width} exceeds remaining={self.remaining_bits}")
        self.remaining_bits = remaining_bits
        result = self.value >> remaining_bits
        self.value ^= result << remaining_bits
        return result

    def read_flag(self) -> bool:
        remaining_bits = self.remaining_bits - 1
        if self.value.bit_length() <= remaining_bits:
            self.remaining_bits = remaining_bits
            return False
        if remaining_bits < 0:
            raise MalformedFrameError("width=1 exceeds remaining=0")
        self.value ^= 1 << remaining_bits
        self.remaining_bits = remaining_bits
        return True

    def read_unsigned(self, order: int = 0, maximum: int = MAX_UNSIGNED) -> int:
        significant_bits = self.value.bit_length()
        zero_count = self.remaining_bits - significant_bits
        remaining_bits = significant_bits - zero_count - 1 - order
        if zero_count > MAX_GOLOMB_PREFIX_BITS or remaining_bits < 0:
            raise MalformedFrameError(f"Exp-Golomb code has {zero_count=} and {significant_bits=}")
        self.remaining_bits = remaining_bits
        code = self.value >> remaining_bits
        self.value ^= code << remaining_bits
        value = code - (1 << order)
        if value > maximum:
            raise MalformedFrameError(f"value={value} exceeds maximum={maximum}")
        return value

    def read_signed(self, order: int = 0, maximum: int = MAX_UNSIGNED) -> int:
        return unfold_signed(self.read_unsigned(order, maximum))

    def read_rice(self, order: int) -> int:
        significant_bits = self.value.bit_length()
        zero_count = self.remaining_bits - significant_bits
        remaining_bits = significant_bits - 1 - order
        if remaining_bits < 0:
            raise MalformedFrameError(f"Rice code has {zero_count=} and {significant_bits=}")
        self.remaining_bits = remaining_bits
        code = self.value >> remaining_bits
        self.value ^= code << remaining_bits
        return (zero_count - 1 << order) + code

    def read_bytes(self, size_bytes: int) -> bytes:
        return self.read_bits(8 * size_bytes).to_bytes(size_bytes)

    def read_sized_bytes(self) -> bytes:
        return self.read_bytes(self.read_unsigned(4, 255))

    def expect_end(self) -> None:
        if self.value or self.remaining_bits >= 8:
            raise MalformedFrameError(f"{self.remaining_bits} unexpected trailing bits")
