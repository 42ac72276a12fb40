"""The ranges of a relay's unprompted filters, which find the records that only radios hold.

On a single path no other relay serves those radios. So the filters pass through all keys, newest
first, and reach each record after a known number of them. A node that has booted or returned may
hold any record that this relay lacks, so several passes are then due.
"""

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.sync.index import RecordIndex, split_range
from cellmesh.protocol.wire.frames import ALL_TOPIC

DUE_PASS_COUNT = 3  # The first may be partial, and a radio misses some filters.
RECENT_PERIOD = 3  # One filter in so many is of the newest records, beside the pass.


class SweepCursor:
    def __init__(self, index: RecordIndex) -> None:
        self._index = index
        self._end = NEVER_US  # Of the next range of the pass.
        self._filter_count = 0
        self.due_pass_count = DUE_PASS_COUNT

    def note_return(self) -> None:
        self.due_pass_count = DUE_PASS_COUNT

    def choose_range(self, limit: int, record_count: int) -> tuple[int, int]:
        """Return the start and end of the next range, which has up to `record_count` records."""
        end = min(self._end, limit) if self._filter_count % RECENT_PERIOD else limit
        entries = self._index.list_entries(ALL_TOPIC, 0, end)
        return split_range(entries, 0, end, [record_count])[-1], end

    def note_sent_range(self, start: int, end: int, limit: int) -> None:
        self._filter_count += 1
        if start < min(self._end, limit) <= end:
            self._end = start or NEVER_US
            if not start:
                self.due_pass_count = max(0, self.due_pass_count - 1)
