"""The ids of all messages in this disk's inbox. See journal/inbox-by-message-id.md.

No id is ever forgotten, since no inbox entry is. One record has a bit for each of 64 numbers.
"""

from collections import defaultdict
from collections.abc import Iterable

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.records import Key

DELIVERED_KEY_PREFIX = "delivered/"
BLOCK_SIZE = 64  # The bits of msgpack's largest integer.


def _locate_bit(message_id: Key) -> tuple[Key, int]:
    """Return the key of the block, and the message's bit in its mask."""
    sender, session_id, number = message_id
    return (sender, session_id, number // BLOCK_SIZE), 1 << number % BLOCK_SIZE


def _get_store_key(block: Key) -> str:
    return DELIVERED_KEY_PREFIX + "/".join(map(str, block))


def build_delivered_records(message_ids: Iterable[Key]) -> dict[str, int]:
    """Return the values that `DeliveredIds` stores for `message_ids`, by key."""
    masks = defaultdict[str, int](int)
    for block, bit in map(_locate_bit, message_ids):
        masks[_get_store_key(block)] |= bit
    return masks


class DeliveredIds:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._masks: dict[Key, int] = {
            tuple(map(int, key.split("/"))): mask
            for key, mask in context.load_records(DELIVERED_KEY_PREFIX, int)
        }
        self.senders = {block[0] for block in self._masks}

    def __contains__(self, message_id: Key) -> bool:
        block, bit = _locate_bit(message_id)
        return bool(self._masks.get(block, 0) & bit)

    def find_previous_number(self, message_id: Key) -> int:
        """Return the highest delivered number of the session below that of `message_id`, or 0."""
        (sender, session_id, last_index), bit = _locate_bit(message_id)
        for index in range(last_index, -1, -1):
            mask = self._masks.get((sender, session_id, index), 0)
            if mask := mask & bit - 1 if index == last_index else mask:
                return index * BLOCK_SIZE + mask.bit_length() - 1
        return 0

    def add_id(self, message_id: Key) -> None:
        """The record joins the sync of the inbox entry."""
        assert message_id not in self, f"{message_id=} is already in the inbox"
        block, bit = _locate_bit(message_id)
        self._masks[block] = self._masks.get(block, 0) | bit
        self.senders.add(block[0])
        self._context.require_record(_get_store_key(block), self._masks[block])
