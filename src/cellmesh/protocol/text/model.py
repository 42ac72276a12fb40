"""The static text model: a suffix trie of byte contexts, stored in flat byte strings.

It holds no Python object per context, so forked processes share its pages.
"""

from array import array
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate

import msgspec

BOUNDARY_SYMBOL = 0xFF  # Precedes and ends each text. It never occurs in UTF-8.
DIGIT_SYMBOL = ord("0")
CASE_CONTEXT_COUNT = 128

# Maps a byte to its symbol: ASCII letters lose their case and all digits are one symbol.
FOLDING_TABLE = bytes(range(256)).lower().replace(b"0123456789", b"0" * 10)

# Maps a weight code, a float with 4 exponent and 4 mantissa bits, to its integer weight.
WEIGHTS = (0, *((16 + (code & 15)) << (code >> 4) for code in range(1, 256)))


class ModelTables(msgspec.Struct, frozen=True):
    """The model file, in MessagePack. Trie nodes are in breadth-first order; the root is first."""

    version: int
    edge_symbols: bytes  # By node: the earlier symbol that extends its parent's context.
    child_counts: bytes  # By node.
    entry_counts: bytes  # By node.
    escape_codes: bytes  # By node.
    entry_symbols: bytes  # By entry, grouped by node.
    entry_codes: bytes  # By entry.
    case_codes: bytes  # By case context: the codes of lower and upper case.


class TextModel:
    def __init__(self, tables: ModelTables) -> None:
        self._tables = tables
        self._first_children = array("I", accumulate(tables.child_counts, initial=1))
        self._first_entries = array("I", accumulate(tables.entry_counts, initial=0))

    def iterate_distributions(self, history: bytearray) -> Iterator[tuple[bytes, list[int]]]:
        """Yield (symbols, weights) from the longest context of `history` to the empty one.

        The last weight is the escape's. Symbols of earlier distributions are excluded.
        """
        tables, first_children = self._tables, self._first_children
        node = 0
        path = [node]
        for symbol in reversed(history):
            node = tables.edge_symbols.find(symbol, first_children[node], first_children[node + 1])
            if node < 0:
                break
            path.append(node)
        excluded = b""
        for node in reversed(path):
            entries = slice(self._first_entries[node], self._first_entries[node + 1])
            symbols, codes = tables.entry_symbols[entries], tables.entry_codes[entries]
            for symbol in excluded:
                if (index := symbols.find(symbol)) >= 0:
                    symbols = symbols[:index] + symbols[index + 1 :]
                    codes = codes[:index] + codes[index + 1 :]
            if symbols:
                weights = [WEIGHTS[code] for code in codes]
                weights.append(WEIGHTS[tables.escape_codes[node]])
                yield symbols, weights
                excluded += symbols

    def get_case_weights(self, case_context: int) -> tuple[int, int]:
        codes = self._tables.case_codes
        return WEIGHTS[codes[2 * case_context]], WEIGHTS[codes[2 * case_context + 1]]


@dataclass(slots=True)
class CaseHistory:
    """The case of the ASCII letters so far."""

    recent_upper_bits: int = 0  # Bit 0: the last letter; bit 1: the one before it.
    has_letter: bool = False
    has_upper: bool = False

    def compute_context(self, history: bytearray, symbol: int) -> int:
        """Return the case context of the letter `symbol`, which follows `history`."""
        return (
            self.recent_upper_bits
            | self.has_letter << 2
            | self.has_upper << 3
            | is_letter(history[-1]) << 4
            | history.endswith((b". ", b"! ", b"? ")) << 5
            | (symbol == ord("i")) << 6
        )

    def append_case(self, is_upper: bool) -> None:
        self.recent_upper_bits = (self.recent_upper_bits << 1 | is_upper) & 3
        self.has_letter = True
        self.has_upper |= is_upper


def is_letter(symbol: int) -> bool:
    return 0x61 <= symbol <= 0x7A
