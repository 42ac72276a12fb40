"""The records for which a neighbour's inbox waits. Each holder sends those before other mail."""

from cellmesh.protocol.core.gaps import IDENTITY_NUMBERS, MissingMessages
from cellmesh.protocol.core.records import MEMBER, Key
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.values import RING_SIZE

MAX_MESSAGE_COUNT = 4  # Of one request: the lowest, so that a backlog delays no other sender.
MAX_KEY_COUNT = 256


class AwaitedRecords:
    def __init__(self, store: RecordStore) -> None:
        self._store = store
        self._keys: dict[Key, None] = {}

    def __contains__(self, key: Key) -> bool:
        return key in self._keys

    def note_request(self, request: MissingMessages) -> list[Key]:
        """Return the keys of the messages that an earlier request has named too."""
        messages = request.select_messages(ring := self._store.rings.get(request.sender, {}))
        repeated_keys = [each.key for each in messages if each.key in self._keys]
        self._keys.update(dict.fromkeys(each.key for each in messages[:MAX_MESSAGE_COUNT]))
        if request.numbers == IDENTITY_NUMBERS:
            self._keys[request.sender, MEMBER] = None
        elif len(messages) < len(request.numbers) and len(ring) >= RING_SIZE:
            # The newest message proves that the others have left the ring.
            self._keys[max(ring.values(), key=lambda each: each.rank).key] = None
        while len(self._keys) > MAX_KEY_COUNT:
            del self._keys[next(iter(self._keys))]
        return repeated_keys
