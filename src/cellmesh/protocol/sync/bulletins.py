"""Places and roster changes in a large mesh: long records that every member needs.

As fragments beside other items they need many turns under a load. So they travel whole, within
budgets. See journal/places.md.
"""

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import SIGNED_KINDS, Cell, Record
from cellmesh.protocol.sync.fragments import MIN_FRAGMENT_SIZE_BYTES
from cellmesh.protocol.values import PLACE_KINDS
from cellmesh.protocol.wire.frame_codec import encode_record

BULLETIN_KINDS = frozenset((*PLACE_KINDS, *SIGNED_KINDS))
# A relay puts bulletins first in this share of its turns' bits, with a burst of so many turns.
TURN_RATE_SHARE = 0.3
TURN_CAPACITY_COUNT = 1.5
# A radio sends about five frames in the first minute, and then one in this time.
FRAME_INTERVAL_US = 60 * SECOND_US
FRAME_WEIGHT = 5
FRAGMENT_HEADER_SIZE_BYTES = 13  # At most, with its age and an incomplete symbol.


def is_bulletin(record: Record) -> bool:
    return isinstance(record, Cell) and record.kind in BULLETIN_KINDS


def is_signed(record: Record) -> bool:
    return isinstance(record, Cell) and record.kind in SIGNED_KINDS


def list_offsets(context: NodeContext, record: Record, free_bits: int) -> list[int]:
    """Return the offsets of the fewest overlapping fragments that cover `record`."""
    size_bytes = len(encode_record(context.network, record))
    part_size_bytes = max(MIN_FRAGMENT_SIZE_BYTES, free_bits // 8 - FRAGMENT_HEADER_SIZE_BYTES)
    last_offset = max(0, size_bytes - part_size_bytes)
    return [*range(0, last_offset, part_size_bytes), last_offset]


class BulletinUplink:
    """A radio also sends its pending bulletins in turn slots, which hold most of them whole.

    A turn drowns them at most repeaters, so they take a round's report slots if those are as long.
    """

    def __init__(self, context: NodeContext, grid: SlotGrid, state: NodeState) -> None:
        self._context = context
        self._state = state
        self._is_enabled = grid.lane_count >= 2 and not context.is_repeater
        size_bytes = grid.get_size_bytes(grid.get_slot(SlotKind.REPORT, 0), grid.report_count)
        is_long = size_bytes >= grid.sizes_bytes[SlotKind.TURN]
        self._slot_kind = SlotKind.REPORT if is_long else SlotKind.TURN
        self._repaid_us = 0  # Each frame adds an interval.
        self._fragment_count = 0

    def has_records(self) -> bool:
        return self._is_enabled and any(map(is_bulletin, self._state.unacknowledged.values()))

    def draw_records(self, kind: SlotKind, now_us: int) -> list[Record]:
        """Return the records of a call frame in a slot of `kind`, if any."""
        if kind is not self._slot_kind or not self.has_records():
            return []
        rng, debt_us = self._context.rng, max(0, self._repaid_us - now_us)
        if rng.random() >= FRAME_WEIGHT / (1 + debt_us / FRAME_INTERVAL_US) ** 2.5:
            return []
        self._repaid_us = now_us + debt_us + FRAME_INTERVAL_US
        records = list(filter(is_bulletin, self._state.unacknowledged.values()))
        return rng.sample(records, len(records))

    def choose_offset(self, record: Record, free_bits: int) -> int:
        """Take a drawn record that exceeds its frame. Its fragments rotate.

        One relay has to capture them all, so a rotation counts as a fraction of one frame.
        """
        offsets = list_offsets(self._context, record, free_bits)
        self._repaid_us -= FRAME_INTERVAL_US - FRAME_INTERVAL_US // len(offsets) ** 2
        self._fragment_count += 1
        return offsets[self._fragment_count % len(offsets)]


class BulletinBudget:
    """The bits with which a relay may put bulletins before messages."""

    def __init__(self, turn_bits: int) -> None:
        self._turn_bits = turn_bits
        self.balance_bits = TURN_CAPACITY_COUNT * turn_bits

    def start_turn(self) -> None:
        balance_bits = self.balance_bits + TURN_RATE_SHARE * self._turn_bits
        self.balance_bits = min(balance_bits, TURN_CAPACITY_COUNT * self._turn_bits)
