"""The messages that a radio has heard, or had acknowledged, only by other radios.

Among many relays, a radio offers none of them at once, because some relay has almost always
captured the frame too. If none has, the relays' hashes match this radio's only without the message.
"""

from cellmesh.protocol.core.records import Key, Message, Record
from cellmesh.protocol.sync.index import IndexEntry

MAX_MESSAGE_COUNT = 128
MIN_LACK_COUNT = 2  # Of summaries. One relay may lack a message that the others have.


class OverheardMessages:
    def __init__(self) -> None:
        self._lack_counts: dict[Key, int] = {}

    def __contains__(self, key: object) -> bool:
        return key in self._lack_counts

    def list_keys(self, sender: int) -> list[Key]:
        return [key for key in self._lack_counts if key[0] == sender]

    def add_record(self, record: Record) -> None:
        if isinstance(record, Message) and record.body is not None:
            self._lack_counts[record.key] = 0
            if len(self._lack_counts) > MAX_MESSAGE_COUNT:
                del self._lack_counts[next(iter(self._lack_counts))]

    def remove_record(self, record: Record) -> None:
        self._lack_counts.pop(record.key, None)

    def note_match(self, entries: list[IndexEntry]) -> None:
        for entry in entries if self._lack_counts else ():
            self.remove_record(entry.records[0])

    def note_lack(self, entries: list[IndexEntry]) -> list[Record]:
        """Take a hash that lacks the overheard ones of `entries`; return those to offer."""
        messages, counts = [], self._lack_counts
        for record in (each.records[0] for each in entries if each.records[0].key in counts):
            counts[record.key] = (counts[record.key] + 1) % MIN_LACK_COUNT
            if not counts[record.key]:
                messages.append(record)
        return messages
