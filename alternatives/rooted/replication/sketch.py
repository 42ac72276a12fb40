"""Reed-Solomon syndromes of a vector, from which a holder of a similar vector recovers it.

A sketch of 2 t + 1 bytes corrects t differing symbols, whatever the length of the vector. Byte j is
the sum of `symbol[i] * (i + 1) ** j` in the prime field GF(251). See J. L. Massey, "Shift-register
synthesis and BCH decoding", IEEE Transactions on Information Theory 15(1), 1969.
"""

from collections.abc import Sequence

import numpy as np

MODULUS = 251  # Every symbol is below it.
MAX_SYMBOL_COUNT = 127
POWERS = np.array(
    [
        [pow(index + 1, exponent, MODULUS) for index in range(MAX_SYMBOL_COUNT)]
        for exponent in range(MAX_SYMBOL_COUNT)
    ]
)


def get_sketch_size_bytes(difference_count: int) -> int:
    """Return the size that corrects `difference_count` symbols. Its last byte detects more."""
    return 2 * difference_count + 1


def compute_sketch(symbols: Sequence[int], size_bytes: int) -> list[int]:
    sketch: list[int] = (POWERS[:size_bytes, : len(symbols)] @ symbols % MODULUS).tolist()
    return sketch


def recover_symbols(own_symbols: Sequence[int], sketch: Sequence[int]) -> list[int] | None:
    """Return the vector that has `sketch`, or None if it differs from `own_symbols` too much."""
    own_sketch = compute_sketch(own_symbols, len(sketch))
    syndromes = [(other - own) % MODULUS for other, own in zip(sketch, own_sketch, strict=True)]
    symbols = list(own_symbols)
    if not any(syndromes):
        return symbols
    locator = _find_locator(syndromes)
    difference_count = len(locator) - 1
    if get_sketch_size_bytes(difference_count) > len(sketch):
        return None
    values = np.array(locator[::-1]) @ POWERS[: len(locator), : len(symbols)] % MODULUS
    indexes = np.flatnonzero(values == 0).tolist()
    if len(indexes) != difference_count:
        return None
    for index in indexes:
        symbols[index] = (symbols[index] + _find_error(locator, syndromes, index + 1)) % MODULUS
    return symbols


def _find_locator(syndromes: list[int]) -> list[int]:
    """Berlekamp-Massey: return the polynomial with the differing positions as its roots.

    The coefficient of the highest power comes first.
    """
    locator, previous, previous_discrepancy, shift = [1], [1], 1, 1
    for step in range(len(syndromes)):
        discrepancy = sum(map(int.__mul__, locator, syndromes[step::-1])) % MODULUS
        if discrepancy:
            factor = discrepancy * pow(previous_discrepancy, -1, MODULUS)
            updated = locator + [0] * (len(previous) + shift - len(locator))
            for index, coefficient in enumerate(previous, shift):
                updated[index] = (updated[index] - factor * coefficient) % MODULUS
            if len(updated) > len(locator):
                previous, previous_discrepancy, shift = locator, discrepancy, 0
            locator = updated
        shift += 1
    return locator


def _find_error(locator: list[int], syndromes: list[int], position: int) -> int:
    """The locator divided by `x - position` vanishes at all other differing positions."""
    coefficient = weighted_sum = quotient_value = 0
    for index, term in enumerate(locator[:-1]):
        coefficient = (coefficient * position + term) % MODULUS
        weighted_sum += coefficient * syndromes[len(locator) - 2 - index]
        quotient_value = (quotient_value * position + coefficient) % MODULUS
    return weighted_sum * pow(quotient_value, -1, MODULUS)
