"""Text for a terminal: tables, and users' text that cannot control it."""

import unicodedata
from collections.abc import Sequence

_JOINERS = "\u200c\u200d"  # Part of the spelling of several scripts, and of emoji.


def escape_text(text: str) -> str:
    """Replace control and format characters with their backslash escapes."""
    if text.isprintable():
        return text
    return "".join(
        ascii(character)[1:-1]
        if unicodedata.category(character) in ("Cc", "Cf", "Zl", "Zp") and character not in _JOINERS
        else character
        for character in text
    )


def format_table(rows: Sequence[Sequence[str]]) -> str:
    columns = [_pad_column(column) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(row).rstrip() for row in zip(*columns, strict=True))


def _pad_column(fields: Sequence[str]) -> list[str]:
    """Pad by terminal cells, of which a Chinese character or an emoji takes two."""
    from rich.cells import cell_len  # Here, so that commands without a table start faster.

    width = max(map(cell_len, fields))
    return [field + " " * (width - cell_len(field)) for field in fields]
