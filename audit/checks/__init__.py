"""Checks of a record. They use only what clients saw and the faults that the auditor applied."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Finding:
    kind: str
    time_s: float
    node: str
    detail: str

    def __str__(self) -> str:
        return f"{self.kind} at {self.node}, {self.time_s:.0f} s: {self.detail}"
