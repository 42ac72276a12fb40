"""Sliding-window parity over a log's blocks, in GF(256).

One parity frame repairs any one missing block of its window, so readers that miss different
blocks need neither requests nor separate replies. A block is coded as its length and its bytes.
"""

from collections.abc import Mapping
from dataclasses import dataclass

FIELD_POLYNOMIAL = 0x11D
FIELD_ORDER = 255
SYMBOL_SIZE_BYTES = 256
MAX_EQUATION_COUNT = 12


def _list_powers() -> list[int]:
    powers = [1]
    for _ in range(FIELD_ORDER - 1):
        doubled = powers[-1] << 1
        powers.append(doubled ^ FIELD_POLYNOMIAL if doubled > 0xFF else doubled)
    return powers


POWERS = _list_powers()
LOGARITHMS = {power: exponent for exponent, power in enumerate(POWERS)}
# By the logarithm of the factor: the product for each byte, as a table for `bytes.translate`.
PRODUCT_TABLES = [
    bytes([0, *(POWERS[(LOGARITHMS[byte] + exponent) % FIELD_ORDER] for byte in range(1, 256))])
    for exponent in range(FIELD_ORDER)
]


def _scale_vector(vector: int, factor: int) -> int:
    """A vector is a little-endian integer of bytes, so that addition is `^`."""
    data = vector.to_bytes(SYMBOL_SIZE_BYTES, "little")
    return int.from_bytes(data.translate(PRODUCT_TABLES[LOGARITHMS[factor]]), "little")


def _encode_symbol(block: bytes) -> int:
    return int.from_bytes(block, "little") << 8 | len(block)


def _get_coefficient(newest_number: int, number: int) -> int:
    """Return an element of a Vandermonde matrix, so that successive frames are independent."""
    return POWERS[newest_number * number % FIELD_ORDER]


def compute_parity(newest_number: int, blocks: Mapping[int, bytes]) -> bytes:
    vector = 0
    for number, block in blocks.items():
        vector ^= _scale_vector(_encode_symbol(block), _get_coefficient(newest_number, number))
    return vector.to_bytes(1 + max(map(len, blocks.values())), "little")


@dataclass(slots=True)
class Equation:
    coefficients: dict[int, int]  # By the number of a missing block; none is zero.
    vector: int

    def subtract_multiple(self, other: "Equation", factor: int) -> None:
        self.vector ^= _scale_vector(other.vector, factor)
        for number, coefficient in other.coefficients.items():
            value = self.coefficients.pop(number, 0) ^ _scale_vector(coefficient, factor)
            if value:
                self.coefficients[number] = value


class ParityDecoder:
    def __init__(self) -> None:
        self._equations: list[Equation] = []

    def add_parity(self, newest_number: int, numbers: tuple[int, ...], data: bytes) -> None:
        coefficients = {number: _get_coefficient(newest_number, number) for number in numbers}
        self._equations.append(Equation(coefficients, int.from_bytes(data, "little")))
        del self._equations[:-MAX_EQUATION_COUNT]

    def recover_blocks(self, blocks: Mapping[int, bytes]) -> dict[int, bytes]:
        """Return the missing blocks that follow from the equations and the held `blocks`."""
        for equation in self._equations:
            for number in [number for number in equation.coefficients if number in blocks]:
                coefficient = equation.coefficients.pop(number)
                equation.vector ^= _scale_vector(_encode_symbol(blocks[number]), coefficient)
        self._eliminate_unknowns()
        recovered = {}
        for equation in self._equations:
            if len(equation.coefficients) == 1:
                symbol = equation.vector.to_bytes(SYMBOL_SIZE_BYTES, "little")
                recovered[next(iter(equation.coefficients))] = symbol[1 : 1 + symbol[0]]
        self._equations = [each for each in self._equations if len(each.coefficients) > 1]
        return recovered

    def _eliminate_unknowns(self) -> None:
        """Reduce the equations by Gauss-Jordan elimination, oldest block first."""
        for pivot in self._equations:
            if not pivot.coefficients:
                continue
            number = min(pivot.coefficients)
            inverse = POWERS[-LOGARITHMS[pivot.coefficients[number]] % FIELD_ORDER]
            pivot.vector = _scale_vector(pivot.vector, inverse)
            pivot.coefficients = {
                key: _scale_vector(value, inverse) for key, value in pivot.coefficients.items()
            }
            for other in self._equations:
                if other is not pivot and number in other.coefficients:
                    other.subtract_multiple(pivot, other.coefficients[number])
