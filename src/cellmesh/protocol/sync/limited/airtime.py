"""How many bits of a frame a limited node's balance pays for."""

from typing import NamedTuple

from cellmesh.protocol.access.duty import AirtimeBudget, Priority
from cellmesh.protocol.provisioning import RadioSettings
from cellmesh.protocol.sync.framing import OutgoingFrame
from cellmesh.protocol.wire.envelope import count_overhead_bytes


class FrameAllowance(NamedTuple):
    frame: OutgoingFrame
    budget: AirtimeBudget
    radio: RadioSettings
    now_us: int

    def can_afford(self, size_bits: int, priority: Priority) -> bool:
        """Return whether the balance pays for `size_bits` more, or else for the whole slot."""
        return self._count_bits(priority) >= min(size_bits, self.frame.body.free_bits)

    def limit_size(self, priority: Priority) -> None:
        """Shorten the frame, so that it leaves the reserve of `priority`."""
        body = self.frame.body
        body.free_bits = max(0, min(body.free_bits, self._count_bits(priority)))

    def _count_bits(self, priority: Priority) -> int:
        airtime_us = self.budget.get_available_us(priority, self.now_us)
        size_bytes = self.radio.get_max_size_bytes(airtime_us)
        size_bytes -= count_overhead_bytes(self.frame.has_clock)
        return 8 * size_bytes - self.frame.body.writer.size_bits
