"""What the relay passes of a block carry, and how long they take."""

from enum import Enum

from cellmesh.protocol.options import Options
from cellmesh.protocol.replication.server import MAX_PARITY_BLOCK_SIZE_BYTES, has_short_header
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES

PASS_GAP_US = 30_000  # A relay syncs the block's messages and turns its radio around.
SCHEDULE_SIZE_BYTES = 9  # With the rest of the block frame's prefix.
LIST_SIZE_BYTES = 11  # Relays and polls of typical number. The second pass omits them.
PARITY_OVERHEAD_BYTES = 7
PARITY_PERIOD = 2


class SecondPass(Enum):
    COPY = "copy"
    PARITY = "parity"
    MESSAGES = "messages"


def choose_second_pass(block_number: int, options: Options) -> SecondPass:
    """Rows can wait a round for parity; messages get a third chance at once."""
    if options.second_pass == "alternate":
        return SecondPass.MESSAGES if block_number % PARITY_PERIOD else SecondPass.PARITY
    return SecondPass(options.second_pass)


class PassTiming:
    """Predicts the passes of the block that the sequencer writes next."""

    def __init__(self, state: NodeState, message_size_bytes: int) -> None:
        log = state.follower.log if state.is_sequencer else None
        number = 0 if log is None else log.newest_number + 1
        is_short = has_short_header(number) and state.publisher.base_row is not None
        self._airtime_us = state.context.radio.airtime_us
        self._header_bytes = state.envelope.get_overhead_bytes(is_short)
        self._second_pass = choose_second_pass(number, state.context.options)
        self._parity_bytes = 0 if log is None else log.get_parity_size_bytes(number)
        self._message_size_bytes = message_size_bytes
        self.max_pass_count = (
            1 if self._second_pass is SecondPass.MESSAGES and not message_size_bytes else 2
        )
        self.max_block_size_bytes = min(
            MAX_PARITY_BLOCK_SIZE_BYTES,
            MAX_FRAME_SIZE_BYTES - self._header_bytes - SCHEDULE_SIZE_BYTES - LIST_SIZE_BYTES,
        )

    def measure_passes(self, pass_count: int, block_size_bytes: int) -> int:
        """Return the time from the start of the sequencer's frame to the end of the last pass."""
        second_bytes = SCHEDULE_SIZE_BYTES + block_size_bytes
        if self._second_pass is SecondPass.PARITY:
            second_bytes += max(0, self._parity_bytes - block_size_bytes) + PARITY_OVERHEAD_BYTES
        elif self._second_pass is SecondPass.MESSAGES:
            second_bytes = min(self._message_size_bytes, block_size_bytes)
        first_bytes = SCHEDULE_SIZE_BYTES + LIST_SIZE_BYTES + block_size_bytes
        return sum(
            self._airtime_us[min(self._header_bytes + size_bytes, MAX_FRAME_SIZE_BYTES)]
            + PASS_GAP_US
            for size_bytes in (first_bytes, first_bytes, second_bytes)[: 1 + pass_count]
        )
