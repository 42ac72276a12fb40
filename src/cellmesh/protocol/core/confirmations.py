"""Which recipients have each channel message that needs confirmation: a grow-only set.

Only a delivery adds an address, in the transaction of its inbox entry. All else is a union of sets
that name their message by its whole id, which no lost disk repeats. So no member is ever false,
whatever is lost, repeated or reordered. A direct message is confirmed by its receipt.
"""

from collections.abc import Iterable

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.directory import Directory
from cellmesh.protocol.core.recipients import is_direct, map_recipient_names
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.effects import MessageConfirmed, MessageExpired
from cellmesh.protocol.interface import ConfirmationView
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.values import MessageId

CONFIRMED_KEY_PREFIX = "confirmed/"


def create_mask(addresses: Iterable[int]) -> int:
    return sum(1 << address for address in addresses)


def list_addresses(mask: int) -> tuple[int, ...]:
    return tuple(address for address in range(mask.bit_length()) if mask >> address & 1)


class ConfirmedSets:
    def __init__(self, context: NodeContext, store: RecordStore, directory: Directory) -> None:
        self._context = context
        self._store = store
        self._directory = directory
        self._recipients: dict[MessageId, int] = {}  # The channels' codes.
        self.masks: dict[MessageId, int] = {}  # A bit for each address. Its message is in a ring.
        stored = context.load_records(CONFIRMED_KEY_PREFIX, tuple[MessageId, int, bytes])
        for _, (message_id, recipient, data) in stored:
            self._recipients[message_id], self.masks[message_id] = recipient, int.from_bytes(data)

    def note_message(self, message: Message) -> None:
        """Take a message that has changed its sender's ring."""
        self._add_message(message)
        ring = self._store.rings.get(message.owner, {})
        for each in [key for key in self.masks if key[0] == message.owner and key[1:] not in ring]:
            if each.sender == self._context.address and self.compute_missing_mask(each):
                self._context.emit_event(MessageExpired(each))
            del self.masks[each], self._recipients[each]
            self._context.defer_record(_get_store_key(each), None)

    def note_delivery(self, message: Message) -> None:
        self._add_message(message)
        self.merge_mask(message.id, 1 << self._context.address)

    def note_walk_in(self) -> None:
        """Take a new identity, which may add a recipient to each own message."""
        for message_id in self.masks:
            if message_id.sender == self._context.address:
                self._context.emit_event(MessageConfirmed(message_id, ()))

    def merge_mask(self, message_id: MessageId, mask: int) -> int:
        """Return the new members."""
        if new_mask := mask & ~self.masks.get(message_id, mask):
            self.masks[message_id] |= mask
            self._store_set(message_id)
            if message_id.sender == self._context.address:
                self._context.emit_event(MessageConfirmed(message_id, list_addresses(new_mask)))
        return new_mask

    def compute_missing_mask(self, message_id: MessageId) -> int:
        members = self._list_recipients(message_id.sender, self._recipients[message_id])
        return create_mask(members) & ~self.masks[message_id]

    def list_newest_ids(self, reader: int, count: int) -> list[MessageId]:
        """Return the `count` newest of the messages that `reader` has to confirm."""
        member = self._directory.get_member(reader)
        codes = map_recipient_names(self._context.network, member) if member else {}
        keys = (key for key, code in self._recipients.items() if code in codes)
        messages = filter(None, map(self._store.get_record, keys))
        return [MessageId(*each[:3]) for each in sorted(messages, key=lambda x: x.stamp)[-count:]]

    def view_message(self, message: Message, has_receipt: bool) -> ConfirmationView:
        if is_direct(message.recipient):
            members = self._list_recipients(message.owner, message.recipient)
            return ConfirmationView(members, ()) if has_receipt else ConfirmationView((), members)
        missing_mask = self.compute_missing_mask(message.id)
        return ConfirmationView(*map(list_addresses, (self.masks[message.id], missing_mask)))

    def _list_recipients(self, sender: int, recipient: int) -> tuple[int, ...]:
        return tuple(
            member.address
            for member in self._directory.list_members()
            if member.address != sender
            and (is_direct(recipient) or not self._directory.is_revoked(member.address))
            and recipient in map_recipient_names(self._context.network, member)
        )

    def _add_message(self, message: Message) -> None:
        is_new = message.needs_confirmation and message.id not in self.masks
        if is_new and not is_direct(message.recipient):
            self._recipients[message.id], self.masks[message.id] = message.recipient, 0
            self._store_set(message.id)

    def _store_set(self, message_id: MessageId) -> None:
        """Only the sender tells a client, so any other node can wait for its next sync."""
        context, data = self._context, self.masks[message_id].to_bytes(MAX_NODE_COUNT // 8)
        is_own = message_id.sender == context.address
        store_record = context.require_record if is_own else context.defer_record
        store_record(_get_store_key(message_id), (message_id, self._recipients[message_id], data))


def _get_store_key(message_id: MessageId) -> str:
    return CONFIRMED_KEY_PREFIX + "/".join(map(str, message_id))
