"""Range coding on one large integer, so there is no renormalisation and no carry.

Library range coders emit whole 32-bit words, which would add 10% to a typical message.
"""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate

PRECISION_BYTES = 208  # The longest useful code, 200 bytes, and 8 bytes against rounding loss.


class RangeExhaustedError(ValueError):
    """The code needs more than `PRECISION_BYTES`."""


def _divide_width(width: int, total_weight: int) -> int:
    if width < total_weight:
        raise RangeExhaustedError(f"the code exceeds precision_bytes={PRECISION_BYTES}")
    return width // total_weight


class RangeEncoder:
    def __init__(self) -> None:
        self._low = 0
        self._width = 1 << 8 * PRECISION_BYTES

    def encode_index(self, weights: Sequence[int], index: int) -> None:
        unit = _divide_width(self._width, sum(weights))
        self._low += unit * sum(weights[:index])
        self._width = unit * weights[index]

    def build_code(self) -> bytes:
        """Return the shortest, then smallest, bytes whose zero-padded value is in the range."""
        highest = self._low + self._width - 1
        if self._low == 0:
            return b""
        # The leading bytes that low - 1 and highest share, and one more, always suffice.
        padding_bytes = (((self._low - 1) ^ highest).bit_length() - 1) // 8
        code = ((self._low - 1) >> 8 * padding_bytes) + 1
        return code.to_bytes(PRECISION_BYTES - padding_bytes)


class RangeDecoder:
    def __init__(self, code: bytes) -> None:
        self._offset = int.from_bytes(code.ljust(PRECISION_BYTES, b"\0"))
        self._width = 1 << 8 * PRECISION_BYTES

    def decode_index(self, weights: Sequence[int]) -> int:
        bounds = list(accumulate(weights, initial=0))
        unit = _divide_width(self._width, bounds[-1])
        index = bisect_right(bounds, self._offset // unit) - 1
        if index == len(weights):
            raise ValueError("the code lies outside the range of every symbol")
        self._offset -= unit * bounds[index]
        self._width = unit * weights[index]
        return index
