"""When a relay repeats a shutdown notice. Its first sends share a few seconds, and their losses."""

from alternatives.sessions.cells.replica import MIN_CATCH_UP_US
from alternatives.sessions.entries import Key, SessionEnd
from alternatives.sessions.store import EntryStore, HeldEntry

REPEAT_INTERVAL_US = MIN_CATCH_UP_US // 3  # Two repeats then precede the readers' deadline.
REPEAT_DEMAND = 2  # The exposure of each, so that one lost frame does not void it.


class NoticeRepeats:
    def __init__(self, store: EntryStore) -> None:
        self._store = store
        self._due_us: dict[Key, int] = {}

    def note_entry(self, held: HeldEntry) -> None:
        if isinstance(held.entry, SessionEnd):
            self._due_us[held.entry.key] = held.created_us + REPEAT_INTERVAL_US

    def take_due_notices(self, now_us: int) -> list[HeldEntry]:
        notices = []
        for key in [key for key, due_us in self._due_us.items() if due_us <= now_us]:
            held = self._store.entries.get(key)
            if held is None or now_us >= held.created_us + MIN_CATCH_UP_US:
                del self._due_us[key]
            else:
                self._due_us[key] += REPEAT_INTERVAL_US
                notices.append(held)
        return notices
