"""This node's own ring: sending, acknowledgements and receipts."""

from collections import deque

import msgspec

from alternatives.sessions.context import NodeContext
from alternatives.sessions.entries import Link, Message, Session
from alternatives.sessions.mail.directory import Directory
from alternatives.sessions.mail.lineage import OwnLineage
from alternatives.sessions.mail.recipients import is_direct
from alternatives.sessions.store import EntryStore
from cellmesh.protocol.effects import MessageAcknowledged, MessageExpired, ReceiptReceived
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import RING_SIZE, MessageId, WriteRefusedError
from cellmesh.protocol.wire.crypto import encrypt_data

SENT_KEY_PREFIX = "outbox/"
RECOVERED_LINKS_KEY = "recovered-links"
MAX_SESSION_HEAD_COUNT = 3  # Each adds about 5 bytes to every message.


class SentMessage(msgspec.Struct, array_like=True):
    index: int  # Counts the messages sent from this disk.
    link: Link
    state: WriteState


def _covers_link(link: Link, other: Link, new: Link) -> bool:
    """Return whether a gap notice for `link` includes `other`, at every reader of `new`."""
    has_all_readers = is_direct(new.recipient) or link.recipient in (new.recipient, other.recipient)
    return has_all_readers and link.session_id == other.session_id and link.number >= other.number


class Outbox:
    def __init__(self, context: NodeContext, directory: Directory, store: EntryStore) -> None:
        self._context = context
        self._store = store
        self._directory = directory
        stored = sorted(
            (sent for _, sent in context.load_records(SENT_KEY_PREFIX, SentMessage)),
            key=lambda sent: sent.index,
        )
        # Both are in send order. A recipient's newest message stays on disk beyond the ring.
        self._ring: dict[MessageId, SentMessage] = {
            self._get_id(sent): sent for sent in stored[-RING_SIZE:]
        }
        self._newest_by_recipient: dict[int, SentMessage] = {}
        for sent in stored:
            self._set_newest(sent)
        self.expired_ids: deque[MessageId] = deque(maxlen=RING_SIZE)  # Since the boot; no receipt.
        # To this node's messages from a lost disk, each with the index of the first send after it.
        self._recovered_links: dict[Link, int] = dict(
            context.load_record(RECOVERED_LINKS_KEY, (), list[tuple[Link, int]])
        )

    def get_state(self, message_id: MessageId) -> WriteState | None:
        if (sent := self._ring.get(message_id)) is not None:
            return sent.state
        is_own = message_id.sender == self._context.address
        return WriteState.DELIVERED if is_own and self._store.get_receipt(message_id) else None

    def list_pending_ids(self) -> list[MessageId]:
        return [key for key, sent in self._ring.items() if sent.state is WriteState.PENDING]

    def create_message(
        self,
        session: Session,
        recipient_name: str,
        text: str,
        has_lost_disk: bool,
        lineage: OwnLineage,
        is_identity_pending: bool,
    ) -> Message:
        """Append to the ring. The caller stores the message in the same sync."""
        recipient = self._directory.resolve_recipient(recipient_name)
        key = self._get_key(recipient) if is_direct(recipient) else None
        newest = next(reversed(self._ring.values()), None)
        if len(self._ring) == RING_SIZE:
            self._evict_oldest()
        is_continued = newest is not None and newest.link.session_id == session.session_id
        number = newest.link.number + 1 if newest and is_continued else 1
        link = Link(recipient, session.session_id, number)
        sent = SentMessage(newest.index + 1 if newest else 0, link, WriteState.PENDING)
        body = compress_text(text)
        if key is not None:
            body = encrypt_data(key, *self._get_id(sent), body, b"")
        has_lost_disk |= any(each.recipient != session.owner for each in self._recovered_links)
        links = self._list_all_links(link)
        confirmed_links = tuple(filter(self._has_receipt, links))
        # Every reader gets an earlier message of these sessions first, which names their ancestors.
        linked_ids = {each.session_id for each in links if key or each.recipient == recipient}
        message = Message(
            session,
            number,
            recipient,
            links,
            body,
            has_lost_disk,
            confirmed_links,
            are_links_held=has_lost_disk and all(map(self._is_held, links)),
            are_links_complete=self._are_links_complete(link, links),
            ancestors=()
            if session.session_id in linked_ids
            else lineage.list_ancestors(linked_ids),
            public_key=self._context.member.public_key if key and is_identity_pending else b"",
            lost_numbers=self._list_lost_numbers(session, link),
        )
        self._ring[message.id] = sent
        self._delete_if_unused(self._set_newest(sent))
        self._set_state(sent, WriteState.PENDING)
        return message

    def note_recovered_message(self, message: Message) -> None:
        """Order further sends after an own message that this disk lacked, and those it names."""
        links, newest = self._recovered_links, next(reversed(self._ring.values()), None)
        omitted_recipients = (message.recipient, message.owner)
        other_links = (link for link in message.links if link.recipient not in omitted_recipients)
        for new in (*other_links, Link(message.recipient, *message.id[1:])):
            stream = (new.recipient, new.session_id)
            old = next((link for link in links if (link.recipient, link.session_id) == stream), new)
            if new not in links and old.number <= new.number:
                links.pop(old, None)
                links[new] = newest.index + 1 if newest else 0
        self._context.store_record(RECOVERED_LINKS_KEY, list(links.items()))

    def list_recovered_messages(self) -> list[Message]:
        """Return the newest held messages of this node's lost disks."""
        address = self._context.address
        links = (link for link in self._recovered_links if link.recipient != address)
        messages = (self._store.get_message(link.get_message_id(address)) for link in links)
        return list(filter(None, messages))

    def acknowledge_message(self, message_id: MessageId) -> None:
        if self.get_state(message_id) is WriteState.PENDING:
            self._set_state(self._ring[message_id], WriteState.ACKNOWLEDGED)
            self._context.emit_event(MessageAcknowledged(message_id))

    def confirm_delivery(self, message_id: MessageId) -> None:
        self.acknowledge_message(message_id)
        if self.get_state(message_id) is WriteState.ACKNOWLEDGED:
            self._set_state(self._ring[message_id], WriteState.DELIVERED)
            self._context.emit_event(ReceiptReceived(message_id))

    def report_late_receipt(self, message_id: MessageId) -> None:
        """Take a receipt that has just been stored. Its message may have expired."""
        if message_id in self.expired_ids:
            self.expired_ids.remove(message_id)
        if message_id not in self._ring:
            self._context.emit_event(ReceiptReceived(message_id))

    def _list_all_links(self, new: Link) -> tuple[Link, ...]:
        """Return the links of `new`, grouped by session, and newest first within each."""
        links, covered_index = self._list_links(new)
        links += self._list_session_heads(new, links)
        links += (
            link
            for link, index in reversed(self._recovered_links.items())
            if index > covered_index and self._may_share_reader(link.recipient, new.recipient)
        )
        session_ids = [link.session_id for link in links]
        links.sort(key=lambda link: (session_ids.index(link.session_id), -link.number))
        return tuple(dict.fromkeys(links))

    def _list_session_heads(self, new: Link, links: list[Link]) -> list[Link]:
        """Name the last sends of the newest earlier sessions to the readers of `new`.

        `links` lead to them too, but a reader that skips a gap does not get the links within it.
        """
        heads: list[Link] = []
        for sent in reversed(self._ring.values()):
            link = sent.link
            if len(heads) == MAX_SESSION_HEAD_COUNT:
                break
            if (
                link.session_id != new.session_id
                and sent.state is not WriteState.DELIVERED
                and self._may_share_reader(link.recipient, new.recipient)
                and not any(_covers_link(each, link, new) for each in (*links, *heads))
            ):
                heads.append(link)
        return heads

    def _list_lost_numbers(self, session: Session, new: Link) -> tuple[tuple[int, int], ...]:
        """Name the lost sessions whose newest recovered message omits some readers of `new`.

        Its links omit them too. A reader that had a reset notice in time needs none.
        """
        newest_links: dict[int, Link] = {}  # By session id.
        for link in sorted(self._recovered_links, key=lambda each: each.number):
            if link.recipient != session.owner:
                newest_links[link.session_id] = link
        if not (newest_links and self._has_unflagged_send(session, new)):
            return ()
        _, covered_index = self._list_links(new)
        return tuple(
            (link.session_id, number)
            for link in newest_links.values()
            if self._recovered_links[link] > covered_index
            and not self._has_all_readers(link.recipient, new.recipient)
            and (number := self._find_unknown_number(link))
        )[-MAX_SESSION_HEAD_COUNT:]

    def _has_all_readers(self, recipient: int, other: int) -> bool:
        return recipient == other or (is_direct(other) and self._may_share_reader(recipient, other))

    def _find_unknown_number(self, link: Link) -> int:
        """Return the last number before `link` whose message is not held, or 0 if there is none.

        The first number of a session also stands for the sessions before it.
        """
        for number in range(link.number - 1, 0, -1):
            if not self._is_held(msgspec.structs.replace(link, number=number)):
                return number
        first = self._store.get_message(MessageId(self._context.address, link.session_id, 1))
        return 0 if first is not None and first.session.epoch == 1 else 1

    def _has_unflagged_send(self, session: Session, new: Link) -> bool:
        """Return whether a message of this history told a reader of `new` of no lost disk."""
        return any(
            not message.has_lost_disk
            and message.session.history_id == session.history_id
            and self._may_share_reader(message.recipient, new.recipient)
            for message in filter(None, map(self._store.get_message, self._ring))
        )

    def _are_links_complete(self, new: Link, links: tuple[Link, ...]) -> bool:
        """Return whether `links` name an earlier session, and omit no send since the oldest."""
        remaining_links = {link for link in links if link.session_id != new.session_id}
        for sent in reversed(self._ring.values()) if remaining_links else ():
            link = sent.link
            if (
                link.session_id != new.session_id
                and self._may_share_reader(link.recipient, new.recipient)
                and not any(_covers_link(each, link, new) for each in links)
            ):
                return False
            remaining_links.discard(link)
            if not remaining_links:
                return all(index <= sent.index for index in self._recovered_links.values())
        return False

    def _is_held(self, link: Link) -> bool:
        message_id = MessageId(self._context.address, link.session_id, link.number)
        return self._store.get_message(message_id) is not None

    def _has_receipt(self, link: Link) -> bool:
        message_id = MessageId(self._context.address, link.session_id, link.number)
        return is_direct(link.recipient) and self.get_state(message_id) is WriteState.DELIVERED

    def _may_share_reader(self, *recipients: int) -> bool:
        if self._context.address in recipients:
            return True  # It stands for an unknown recipient; see `Link`.
        address = min(recipients)
        return not is_direct(address) or self._directory.is_addressed_to(max(recipients), address)

    def _list_links(self, new: Link) -> tuple[list[Link], int]:
        """Name, for every reader of `new`, the newest earlier send that is addressed to it.

        Also return the index of the send that all of them get, or -1.
        """
        is_addressed_to = self._directory.is_addressed_to
        links: list[Link] = []
        for recipient, sent in reversed(self._newest_by_recipient.items()):
            if recipient == new.recipient or (
                is_direct(new.recipient) and is_addressed_to(recipient, new.recipient)
            ):
                return [*links, sent.link], sent.index  # Its own links name the rest.
            if is_direct(new.recipient):
                continue
            # Any two channels may share a walk-in that this node has not heard of.
            if not is_direct(recipient) or (
                is_addressed_to(new.recipient, recipient) and not self._is_redundant(sent, new)
            ):
                links.append(sent.link)
        return links, -1

    def _is_redundant(self, sent: SentMessage, new: Link) -> bool:
        """Return whether a channel message needs no link to the direct message `sent`.

        A delivered message still connects its session to the earlier ones, for a reader that has
        lost its disk, until the session has a message to that channel. It also leads to any
        earlier direct message that lacks a receipt.
        """
        if sent.state is not WriteState.DELIVERED or sent.link.session_id != new.session_id:
            return False
        if self._store.has_undelivered_message(self._context.address, sent.link.recipient):
            return False
        previous = self._newest_by_recipient.get(new.recipient)
        is_first_session = sent.link.number == sent.index + 1
        return is_first_session or bool(previous and previous.link.session_id == new.session_id)

    def _evict_oldest(self) -> None:
        message_id, oldest = next(iter(self._ring.items()))
        if oldest.state is WriteState.PENDING:
            raise WriteRefusedError(
                f"the ring is full: the oldest of its {RING_SIZE} messages is unacknowledged"
            )
        if oldest.state is WriteState.ACKNOWLEDGED and is_direct(oldest.link.recipient):
            self._context.emit_event(MessageExpired(message_id))
            self.expired_ids.append(message_id)
        self._delete_if_unused(self._ring.pop(message_id))

    def _set_newest(self, sent: SentMessage) -> SentMessage | None:
        previous = self._newest_by_recipient.pop(sent.link.recipient, None)
        self._newest_by_recipient[sent.link.recipient] = sent
        return previous

    def _delete_if_unused(self, sent: SentMessage | None) -> None:
        if sent is None or self._get_id(sent) in self._ring:
            return
        if self._newest_by_recipient[sent.link.recipient] is not sent:
            self._context.store_record(f"{SENT_KEY_PREFIX}{sent.index}", None)

    def _get_id(self, sent: SentMessage) -> MessageId:
        return MessageId(self._context.address, sent.link.session_id, sent.link.number)

    def _get_key(self, address: int) -> bytes:
        try:
            return self._directory.get_pairwise_key(address)
        except ValueError as error:
            raise WriteRefusedError(f"cannot encrypt for address={address}: {error}") from error

    def _set_state(self, sent: SentMessage, state: WriteState) -> None:
        sent.state = state
        self._context.store_record(f"{SENT_KEY_PREFIX}{sent.index}", sent)
