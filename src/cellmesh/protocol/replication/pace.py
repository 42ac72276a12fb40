"""The timescales of the access method in use, which replication derives its timeouts from."""

from dataclasses import dataclass

from cellmesh.protocol.context import SECOND_US

CONTENTION_BLOCK_INTERVAL_US = 12 * SECOND_US


@dataclass(slots=True)
class Pace:
    round_us: int | None = None  # Set while the node follows rounds.
    gather_delay_us: int = 0  # In rounds: how long a report may take to reach the log.

    @property
    def block_interval_us(self) -> int:
        """The longest time between two blocks of a running sequencer."""
        return self.round_us or CONTENTION_BLOCK_INTERVAL_US
