"""The messages of which a radio may hold the only copy besides their sender's.

A radio that relays acknowledges messages. Afterwards it compares only its own topics, and a relay
finds its other records by a random sweep. So it offers, once, the last message of each session that
no third node was heard with. Relays and readers then request the earlier ones.
"""

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.records import Key, Message, Record
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.values import MessageId

CUSTODY_KEY = "custody"
MAX_SESSION_COUNT = 32  # A handover then takes about two minutes of windows at most.


class Custody:
    def __init__(self, context: NodeContext, store: RecordStore) -> None:
        self._context = context
        self._store = store
        stored_ids = context.load_record(CUSTODY_KEY, (), list[MessageId])
        self._ids: dict[Key, Key] = {each[:2]: each for each in stored_ids}  # By session.

    def add_record(self, record: Record) -> None:
        """Take what this node is about to acknowledge or echo. A repeater compares all records."""
        if self._context.is_repeater or not isinstance(record, Message) or record.body is None:
            return
        session = record.key[:2]
        previous_key = self._ids.pop(session, None)
        self._ids[session] = max(record.key, previous_key or record.key)
        if len(self._ids) > MAX_SESSION_COUNT:
            del self._ids[next(iter(self._ids))]
        if self._ids[session] != previous_key:  # Synced before the frame that acknowledges it.
            self._context.require_record(CUSTODY_KEY, list(self._ids.values()))

    def note_echo(self, record: Record, relay: int) -> None:
        if relay != record.owner and self._ids.get(record.key[:2]) == record.key:
            del self._ids[record.key[:2]]
            self._store_ids()

    def take_messages(self, relay: int) -> list[Record]:
        """Return what to offer to `relay`, which has all its own messages."""
        keys = [self._ids.pop(each) for each in list(self._ids) if each[0] != relay]
        if keys:
            self._store_ids()
        return list(filter(None, map(self._store.get_record, keys)))

    def _store_ids(self) -> None:
        self._context.defer_record(CUSTODY_KEY, list(self._ids.values()))
