"""Which readers and repeaters still lack a message or a receipt, as one repeater estimates it.

A send is worth the readers and the repeaters that it would be the first to reach. The records that
are worth most go first, and one that is worth less than 1 is dropped. See journal/overload.md.
"""

from collections.abc import Set

import numpy as np
from numpy.typing import NDArray

from cellmesh.protocol.access.coverage import UPSTREAM_MISS_SHARE, Coverage
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.recipients import is_direct, list_recipients
from cellmesh.protocol.core.records import POSITION, Message, Receipt
from cellmesh.protocol.core.store import RecordStore

UNIT_READER_SHARE = 0.03  # A send that is the first to reach this share of the readers is worth 1,
UNIT_REPEATER_COUNT = 1.5  # and so is one that is the first to reach so many repeaters.
READER_COUNT_EXPONENT = 0.2  # Each reader that misses a message sends a request.
PREFERRED_WEIGHT = 2
RECEIPT_WEIGHT = 0.3  # Of a receipt's reader, who already knows that a relay has the message.
AHEAD_SHARE = 0.2  # A zone to which no sender was as near counts so much, in range or not.
UPSTREAM_REPEATER_MISS_SHARE = 0.1
# On terrain, each overheard send leaves more value, and the weak readers have their own term.
MEASURED_REPEATER_WEIGHT = 0.4
MEASURED_DIRECT_WEIGHT = 3  # Its one reader may be behind a ridge, and a receipt ends the sends.
WEAK_SHARE_EXPONENT = 0.6  # So that one weak reader of a large channel is worth a send.
OWN_WEAK_SHARE = 0.85  # A weak reader receives this share of this repeater's turns,
OTHER_WEAK_SHARE = 0.1  # and this share of any other's.


class RecordSpread:
    def __init__(
        self,
        coverage: Coverage,
        reader_shares: NDArray[np.float64],
        origin: complex | None,
        repeater_weight: float = 1,
        weak_share: float = 0,
    ) -> None:
        """`reader_shares` is by zone, and `origin` is the position of the record's author."""
        self._coverage = coverage
        self._origin = origin  # None after the first frame.
        self._reader_misses = reader_shares
        self._repeater_misses = np.full(len(reader_shares), float(repeater_weight))
        self._weak_miss_share = weak_share
        self._repeater_misses[coverage.own_zone] = 0
        self._is_ahead = np.ones(len(reader_shares), bool)
        self.value = self._compute_value()

    def note_frame(self, sender: int, share: float) -> None:
        """Take a turn that had this `share` of the record's bytes, or a radio's frame."""
        coverage, origin, self._origin = self._coverage, self._origin, None
        if (zone := coverage.zones.get(sender)) is None:
            return
        if origin is not None:
            distances = coverage.compute_squared_distances(origin)
            is_upstream = distances < distances[zone]
            self._reader_misses[is_upstream] *= UPSTREAM_MISS_SHARE
            self._repeater_misses[is_upstream] *= UPSTREAM_REPEATER_MISS_SHARE
        self._reader_misses *= 1 - share * coverage.get_reader_shares(zone)
        self._repeater_misses *= 1 - share * coverage.repeater_shares[zone]
        self._repeater_misses[zone] = 0
        self._weak_miss_share *= 1 - share * (
            OWN_WEAK_SHARE if zone == coverage.own_zone else OTHER_WEAK_SHARE
        )
        self._is_ahead &= coverage.site_distances[coverage.own_zone] < coverage.site_distances[zone]
        self.value = self._compute_value()

    def note_delivery(self) -> None:
        self._reader_misses[:] = self._weak_miss_share = 0
        self.value = self._compute_value()

    def _compute_value(self) -> float:
        coverage, zone = self._coverage, self._coverage.own_zone
        shares = np.maximum(coverage.shares[zone], AHEAD_SHARE * self._is_ahead)
        reader_share = (self._reader_misses * shares).sum() + OWN_WEAK_SHARE * self._weak_miss_share
        repeater_count = (self._repeater_misses * coverage.repeater_shares[zone]).sum()
        return float(reader_share / UNIT_READER_SHARE + repeater_count / UNIT_REPEATER_COUNT)


def create_spread(
    context: NodeContext,
    store: RecordStore,
    coverage: Coverage,
    record: Message | Receipt,
    weak_readers: Set[int] = frozenset(),
) -> RecordSpread:
    """A reader without a known position is as likely to be in any zone."""
    positions = store.cells[POSITION]
    authors, readers = [record.owner], list(list_recipients(context.network, record.recipient))
    weight = max(1, len(readers)) ** READER_COUNT_EXPONENT
    if coverage.is_measured:
        weight = MEASURED_DIRECT_WEIGHT if is_direct(record.recipient) else 1
    weight *= PREFERRED_WEIGHT if context.prefers_messages else 1
    if isinstance(record, Receipt):
        authors, readers, weight = readers, authors, RECEIPT_WEIGHT
    points = [complex(*cell.value) for each in readers if (cell := positions[each]) is not None]
    counts = coverage.count_points(points)
    counts += max(len(readers) - len(points), not points) / len(counts)
    origin = next((complex(*cell.value) for each in authors if (cell := positions[each])), None)
    repeater_weight = MEASURED_REPEATER_WEIGHT if coverage.is_measured else 1
    weak_count = len(weak_readers & set(readers)) if isinstance(record, Message) else 0
    weak_share = weight * (weak_count / max(1, len(readers))) ** WEAK_SHARE_EXPONENT
    return RecordSpread(
        coverage, counts * weight / counts.sum(), origin, repeater_weight, weak_share
    )


def create_repeater_spread(coverage: Coverage) -> RecordSpread:
    """Return that of a record which every repeater needs, and no radio."""
    return RecordSpread(coverage, np.zeros(len(coverage.points)), None)
