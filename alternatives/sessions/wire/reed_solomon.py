"""Reed-Solomon syndromes of a sparse table, from which a node recovers where and how it differs.

Address `a` has the evaluation point `a + 1`. Twice as many syndromes as differences locate them
(Berlekamp-Massey), and as many syndromes as differences give their values (Lagrange).
"""

import math
from collections.abc import Mapping, Sequence
from functools import lru_cache
from itertools import count
from operator import mul

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.provisioning import MAX_NODE_COUNT

LOCATOR_MODULUS = 1031  # The smallest prime above the largest evaluation point.


@lru_cache(maxsize=64)
def get_value_modulus(value_bits: int) -> int:
    """Return the smallest modulus for such values under which all points' differences invert."""
    product = math.factorial(MAX_NODE_COUNT)
    return next(each for each in count(1 << value_bits) if math.gcd(each, product) == 1)


@lru_cache(maxsize=64)
def _get_powers(power_count: int) -> NDArray[np.int64]:
    """Return the powers of all evaluation points, by [exponent, address]."""
    powers = np.ones((power_count, MAX_NODE_COUNT), np.int64)
    for exponent in range(1, power_count):
        powers[exponent] = powers[exponent - 1] * np.arange(1, MAX_NODE_COUNT + 1) % LOCATOR_MODULUS
    return powers


def compute_locators(table: Mapping[int, int], syndrome_count: int) -> list[int]:
    """Return the syndromes modulo `LOCATOR_MODULUS` of values below 2^40."""
    powers = _get_powers(1 << syndrome_count.bit_length())[:syndrome_count, list(table)]
    syndromes: list[int] = (
        powers @ np.fromiter(table.values(), np.int64) % LOCATOR_MODULUS
    ).tolist()
    return syndromes


def compute_syndromes(table: Mapping[int, int], syndrome_count: int, modulus: int) -> list[int]:
    terms, points, syndromes = list(table.values()), [address + 1 for address in table], []
    for _ in range(syndrome_count):
        syndromes.append(sum(terms) % modulus)
        terms = list(map(mul, terms, points))
    return syndromes


def locate_errors(syndromes: Sequence[int]) -> list[int] | None:
    """Return the addresses with errors, or None if they are evidently too many."""
    modulus, size = LOCATOR_MODULUS, len(syndromes) + 1
    polynomial = previous = [1] + [0] * (size - 1)
    error_count, shift, previous_discrepancy = 0, 1, 1
    for index in range(len(syndromes)):
        if discrepancy := sum(map(mul, polynomial, syndromes[index::-1])) % modulus:
            factor = discrepancy * pow(previous_discrepancy, -1, modulus)
            terms = zip(polynomial, [0] * shift + previous, strict=False)
            polynomial, last = (
                [(own - factor * other) % modulus for own, other in terms],
                polynomial,
            )
            if 2 * error_count <= index:
                error_count, shift = index + 1 - error_count, 0
                previous, previous_discrepancy = last, discrepancy
        shift += 1
    if 2 * error_count > len(syndromes):
        return None
    powers = _get_powers(1 << error_count.bit_length())[: error_count + 1]
    addresses: list[int] = np.flatnonzero(
        polynomial[error_count::-1] @ powers % modulus == 0
    ).tolist()
    return addresses if len(addresses) == error_count else None


def solve_errors(addresses: Sequence[int], syndromes: Sequence[int], modulus: int) -> list[int]:
    """Return the error at each of `addresses`."""
    errors = []
    for address in addresses:
        coefficients, divisor = [1], 1  # Of the polynomial whose roots are the other points.
        for other in addresses:
            if other != address:
                terms = zip([0, *coefficients], [*coefficients, 0], strict=True)
                coefficients = [lower - (other + 1) * own for lower, own in terms]
                divisor *= address - other
        errors.append(sum(map(mul, coefficients, syndromes)) * pow(divisor, -1, modulus) % modulus)
    return errors
