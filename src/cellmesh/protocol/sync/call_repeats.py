"""The active calls for help that a relay on a single path has yet to send itself.

Repair finds cells by their stamps, so a call waits behind every other cell that its reader lacks.
A relay therefore sends each active call, whatever it has overheard, and again for a neighbour
that has booted or returned since, at most once in `interval_us`.
"""

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.columns import iterate_column
from cellmesh.protocol.core.records import EMERGENCY, Cell, Record, is_urgent
from cellmesh.protocol.core.store import RecordStore


class CallRepeats:
    def __init__(self, store: RecordStore, interval_us: int) -> None:
        self._store = store
        self._interval_us = interval_us
        self._sends: dict[int, tuple[Cell, int]] = {}  # By owner: the call, and its last send.
        self._returned_us = DISTANT_PAST_US

    def note_return(self, returned_us: int) -> None:
        """Take the time at which a neighbour last booted, or ended a silence."""
        self._returned_us = max(self._returned_us, returned_us)

    def note_send(self, record: Record, now_us: int) -> None:
        if isinstance(record, Cell) and is_urgent(record):
            self._sends[record.owner] = record, now_us

    def list_due_calls(self, now_us: int) -> list[Cell]:
        calls = filter(is_urgent, iterate_column(self._store.cells[EMERGENCY]))
        return [each for each in calls if self._is_due(each, now_us)]

    def _is_due(self, call: Cell, now_us: int) -> bool:
        sent_call, sent_us = self._sends.get(call.owner, (None, 0))
        return sent_call != call or sent_us < min(self._returned_us, now_us - self._interval_us)
