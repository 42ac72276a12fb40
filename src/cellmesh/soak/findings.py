"""What a failed seed reports."""

from typing import NamedTuple


class Finding(NamedTuple):
    kind: str  # Equal for failures of the same check.
    description: str
