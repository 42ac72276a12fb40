"""When the broadcasts brought what no later one repeats, for the neighbours that missed them."""

from cellmesh.protocol.values import MessageId

MAX_ENTRY_COUNT = 200


class History:
    def __init__(self) -> None:
        self._entries_us: dict[MessageId, int] = {}  # In the order of arrival.
        self._rows_us: dict[int, int] = {}  # By address: the last change of a text, or shutdown.

    def note_entry(self, message_id: MessageId, now_us: int) -> None:
        if message_id not in self._entries_us:
            self._entries_us[message_id] = now_us
            if len(self._entries_us) > MAX_ENTRY_COUNT:
                del self._entries_us[next(iter(self._entries_us))]

    def note_row(self, address: int, now_us: int) -> None:
        self._rows_us[address] = now_us

    def list_entry_ids(self, since_us: int) -> list[MessageId]:
        return [key for key, time_us in self._entries_us.items() if time_us >= since_us]

    def list_addresses(self, since_us: int) -> list[int]:
        return [key for key, time_us in self._rows_us.items() if time_us >= since_us]
