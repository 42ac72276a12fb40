"""The four-byte names that the phone apps draw on avatars and map markers."""

import re
from collections.abc import Sequence

from cellmesh.gateways.presentation import truncate_text

SHORT_NAME_SIZE_BYTES = 4


def assign_short_names(node_names: Sequence[str]) -> list[str]:
    """Return a visible short name for each address. No two are equal in any letter case."""
    short_names: dict[str, str] = {}  # By their case-folded form.
    for address, name in enumerate(node_names):
        candidates = (*_list_abbreviations(name), format_address(address))
        short_name = next(text for text in candidates if text.casefold() not in short_names)
        short_names[short_name.casefold()] = short_name
    return list(short_names.values())


def format_address(address: int) -> str:
    """No abbreviation contains "#", and three hex digits hold any address."""
    return f"#{address:03x}"


def _list_abbreviations(name: str) -> list[str]:
    """In order of preference: "c073" for "crew07-3"; "AnNu", then "AnaN" for "Ana Nunez"."""
    words: list[str] = re.findall(r"[^\W_]+", name)
    text = "".join(words)
    if len(text.encode()) <= SHORT_NAME_SIZE_BYTES:
        return [text] if text else []
    if digits := re.sub("[^0-9]", "", text[1:]):
        digit_count = SHORT_NAME_SIZE_BYTES - len(text[0].encode())
        abbreviations = [text[0] + digits[-digit_count:]]
    else:
        abbreviations = [words[0][:2] + words[-1], text] if len(words) > 1 else [text]
    return [truncate_text(abbreviation, SHORT_NAME_SIZE_BYTES) for abbreviation in abbreviations]
