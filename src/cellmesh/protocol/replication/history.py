"""What the root has broadcast lately, kept for the neighbours that missed it."""

from cellmesh.protocol.values import MessageId

MAX_ENTRY_COUNT = 200


class History:
    def __init__(self) -> None:
        self._entries_us: dict[MessageId, int] = {}  # When each first arrived, in that order.

    def note_entry(self, message_id: MessageId, now_us: int) -> None:
        if message_id not in self._entries_us:
            self._entries_us[message_id] = now_us
            if len(self._entries_us) > MAX_ENTRY_COUNT:
                del self._entries_us[next(iter(self._entries_us))]

    def list_entry_ids(self, start_us: int, end_us: int) -> list[MessageId]:
        return [key for key, time_us in self._entries_us.items() if start_us <= time_us <= end_us]
