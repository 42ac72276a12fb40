"""Node and channel names: their validation, and lookup that ignores letter case."""

import re
import unicodedata
from collections.abc import Sequence

from cellmesh.scenario.model import Node
from cellmesh.scenario.source import format_suggestion, quote_value
from cellmesh.scenario.table import Row

# Controls, surrogates, and the zero-width and bidirectional characters that disguise a name.
CONTROL_CHARACTER_PATTERN = re.compile(
    r"[\x00-\x1f\x7f-\x9f\u200b\u2028-\u202e\u2066-\u2069\ud800-\udfff\ufeff]"
)


def normalize_name(text: str) -> str:
    """Compose accents and reduce each run of whitespace to one space."""
    return " ".join(unicodedata.normalize("NFC", text).split())


def get_lookup_key(name: str) -> str:
    return normalize_name(name).casefold()


def truncate_name(name: str, max_size_bytes: int) -> str:
    return name.encode()[:max_size_bytes].decode(errors="ignore").rstrip()


def append_suffix(name: str, suffix: str, max_size_bytes: int) -> str:
    """Shorten `name` where that is needed to keep the result within `max_size_bytes`."""
    return truncate_name(name, max(0, max_size_bytes - len(suffix.encode()))) + suffix


def validate_name(row: Row, parameter: str, name: str, max_size_bytes: int) -> None:
    row.validate_size(parameter, name, max_size_bytes)
    if CONTROL_CHARACTER_PATTERN.search(name):
        raise row.create_error(f"{parameter}={quote_value(name)} contains a control character")


class NodeLookup:
    def __init__(self, nodes: Sequence[Node]) -> None:
        self.nodes = nodes
        self._index_by_key = {get_lookup_key(node.name): index for index, node in enumerate(nodes)}

    def find_index(self, name: str) -> int | None:
        return self._index_by_key.get(get_lookup_key(name))

    def describe_unknown_name(self, name: str) -> str:
        suggestion = format_suggestion(name, (node.name for node in self.nodes))
        return f"unknown node {quote_value(name)}{suggestion}"

    def resolve_column(self, row: Row, column: str) -> int:
        return self.resolve_name(row, row.get_required_text(column))

    def resolve_name(self, row: Row, name: str) -> int:
        index = self.find_index(name)
        if index is None:
            raise row.create_error(self.describe_unknown_name(name))
        return index
