"""A Reed-Solomon code over GF(2^16), for the fragments of a long record.

The record's n symbols are the values of a polynomial at the points 0 to n - 1. Its values at any n
different points give it back, so no fragment has to be repeated in particular.
"""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

SYMBOL_SIZE_BYTES = 2
POINT_COUNT = 1 << 16
ORDER = POINT_COUNT - 1  # Of the multiplicative group.
PRIMITIVE_POLYNOMIAL = 0x1100B  # x^16 + x^12 + x^3 + x + 1


def _create_tables() -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the powers of x and their logarithms. That of 0 is 0, so it drops out of a product."""
    values = [1]
    for _ in range(ORDER - 1):
        values.append(values[-1] << 1 ^ PRIMITIVE_POLYNOMIAL * (values[-1] >> 15))
    powers, logarithms = np.array(values), np.zeros(POINT_COUNT, np.int64)
    logarithms[powers] = np.arange(ORDER)
    return powers, logarithms


POWERS, LOGARITHMS = _create_tables()  # It takes 17 ms, by which a frame would miss its slot.


@lru_cache(maxsize=16)  # Each fragment of a record needs the same.
def _sum_distances(points: range | tuple[int, ...]) -> NDArray[np.int64]:
    """Return the logarithm of the product of each point's differences from the others."""
    sources = np.array(points)
    return np.array([LOGARITHMS[sources ^ each].sum() for each in points])


def interpolate_symbols(
    points: range | tuple[int, ...], data: bytes, targets: Sequence[int]
) -> bytes:
    """Return the symbols at `targets`, from `data` at `points`. All those points must differ."""
    sources, values = np.array(points), np.frombuffer(data, ">u2")
    # The barycentric form of Lagrange's formula, in logarithms. Subtraction is XOR.
    weights = LOGARITHMS[values] - _sum_distances(points)
    distances = LOGARITHMS[np.array(targets)[:, None] ^ sources]
    terms = POWERS[(distances.sum(1, keepdims=True) - distances + weights) % ORDER]
    return bytes(np.bitwise_xor.reduce(terms * (values > 0), 1).astype(">u2").tobytes())
