"""The interface of an access method."""

from typing import Protocol

from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.wire.frames import BlockFrame


class AccessMethod(Protocol):
    """Decides when the node transmits. It puts its requests into the node's effects."""

    reaction_delay_us: int

    def get_deadline_us(self, now_us: int) -> int: ...

    def handle_timer(self, now_us: int) -> None: ...

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None: ...

    def note_block_frame(
        self, frame: BlockFrame, sender: Neighbour, is_new: bool, now_us: int
    ) -> None:
        """Take a frame with a block of the followed log."""
