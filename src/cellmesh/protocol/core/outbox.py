"""This node's own ring: sends, acknowledgements, receipts, and the messages of its lost disks."""

from collections.abc import Iterator

import msgspec

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.clock import MeshClock
from cellmesh.protocol.core.directory import BodyCodec, Directory
from cellmesh.protocol.core.last_messages import list_last_messages
from cellmesh.protocol.core.recipients import FIRST_NAME_CODE, get_name_code, is_direct
from cellmesh.protocol.core.records import (
    LOSS,
    MAX_LINK_COUNT,
    SECOND_MS,
    LastMessages,
    Link,
    Message,
    Receipt,
    get_chain_id,
    is_ring_ahead,
)
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.effects import (
    MessageAcknowledged,
    MessageExpired,
    ReceiptReceived,
    RecipientUnknown,
)
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.values import RING_SIZE, MessageId, WriteRefusedError

SENT_KEY_PREFIX = "sent/"
EXPIRED_KEY_PREFIX = "expired/"
CHAIN_KEY = "chain"
RESTORED_KEY = "restored"  # The host stores it if it knows that this disk is an old copy.


class SentMessage(msgspec.Struct, array_like=True):
    """A message of the ring that was sent from this disk."""

    link: Link
    state: WriteState
    is_provisional: bool = False  # It was stamped before the clock was set, and has not left.
    unsealed: tuple[str, str] | None = None  # The recipient's name and the text, for lack of a key.


class Chain(msgspec.Struct, array_like=True):
    """What the next message follows."""

    chain_id: int
    last_sent: Link | None = None
    last_recovered: Link | None = None  # The highest message of a lost disk, heard since then.
    number: int = 0  # Of the last message of the chain.


class Outbox:
    def __init__(
        self,
        context: NodeContext,
        clock: MeshClock,
        store: RecordStore,
        directory: Directory,
        codec: BodyCodec,
    ) -> None:
        self._context = context
        self._clock = clock
        self._store = store
        self._directory = directory
        self._codec = codec
        self._ring = store.rings.setdefault(context.address, {})
        self._sent: dict[Link, SentMessage] = {
            sent.link: sent for _, sent in context.load_records(SENT_KEY_PREFIX, SentMessage)
        }
        new_chain = Chain(get_chain_id(context.session_id))
        self._chain: Chain = context.load_record(CHAIN_KEY, new_chain, Chain)
        self._is_restored: bool = context.load_record(RESTORED_KEY, False)
        if self._is_restored:  # The lost disk has used the same numbers for other messages.
            self._chain.chain_id = new_chain.chain_id
            if self._chain.last_sent:
                context.store_record(CHAIN_KEY, self._chain)
        # By recipient: the number of this boot's last message to it, since the last other link.
        self._last_numbers: dict[int, int] = {}
        self._run_start: tuple[int, tuple[Link, ...]] | None = None  # Its number and its links.
        # The headers of the last evicted direct messages without a receipt, oldest first.
        expired = (header for _, header in context.load_records(EXPIRED_KEY_PREFIX, Message))
        self._expired_messages: list[Message] = sorted(expired, key=lambda each: each.rank)
        self._reported_links: set[Link] = set()

    def get_state(self, link: Link) -> WriteState | None:
        sent = self._sent.get(link)
        return None if sent is None else sent.state

    def list_pending_messages(self) -> list[Message]:
        """Return the messages that no other node is known to hold, oldest first."""
        return [each for each in self._iterate_sent(WriteState.PENDING) if each.body is not None]

    def send_message(
        self,
        name: str,
        text: str,
        may_be_unknown: bool,
        now_us: int,
        is_urgent: bool,
        needs_confirmation: bool,
        position: tuple[int, int] | None,
    ) -> Message:
        """If `may_be_unknown`, a message to an unknown name waits for that walk-in's key."""
        context, chain = self._context, self._chain
        recipient, public_key = self._resolve_recipient(name, may_be_unknown)
        link = (context.session_id, chain.number + 1)
        is_sealed = public_key is not None or not is_direct(recipient)
        body = self._seal_text(link, name, text, public_key) if is_sealed else None
        message = Message(
            context.address,
            *link,
            self._compute_next_stamp(now_us),
            chain.chain_id,
            recipient,
            0,
            (),
            body,
            is_urgent,
            needs_confirmation,
            position,
        )
        if self._may_evict_pending_message(message):
            raise WriteRefusedError(
                f"the ring is full: the oldest of its {RING_SIZE} messages is unacknowledged"
            )
        skip_count, links = self._link_message(recipient, message.number)
        message = message._replace(skip_count=skip_count, links=links)
        message = message._replace(last_messages=self._list_last_messages(message))
        chain.last_sent, chain.last_recovered, chain.number = link, None, link[1]
        context.store_record(CHAIN_KEY, chain)
        unsealed = None if is_sealed else (name, text)
        self._store_sent(SentMessage(link, WriteState.PENDING, not self._clock.is_set, unsealed))
        self._store.add_message(message)
        self._store.note_created(message, now_us)
        self.trim_ring(message)
        return message

    def seal_waiting_messages(self) -> None:
        """Complete the messages whose recipient has become known."""
        for message in list(self._iterate_sent(WriteState.PENDING)):
            sent = self._sent[message.link]
            if sent.unsealed and (member := self._directory.find_member(sent.unsealed[0])):
                try:
                    body = self._seal_text(message.link, *sent.unsealed, member.public_key)
                except WriteRefusedError:
                    continue
                self._store_sent(msgspec.structs.replace(sent, unsealed=None))
                self._store.add_message(message._replace(body=body))

    def list_unreported_links(self) -> list[Link]:
        """Return the messages that wait for an unknown name, unless this boot has reported that."""
        return [
            link
            for link, sent in self._sent.items()
            if sent.unsealed and link not in self._reported_links
        ]

    def report_unknown_recipients(self, links: list[Link]) -> None:
        self._reported_links = {*links, *(self._reported_links & self._sent.keys())}
        for link in links:
            self._context.emit_event(RecipientUnknown(self._get_id(link)))

    def merge_message(self, message: Message, now_us: int) -> bool:
        """Take an own message from another node; return whether it is from a lost disk."""
        if message.session_id == self._context.session_id:
            return False
        is_known = message.link in self._ring
        if not is_known and self._store.is_below_ring(message):
            if self._store.may_retain(message):
                self._store.add_message(message)
                self._store.evict_message(message)
            return False
        if not is_known:
            self._outrank_message(message, now_us)
            self._follow_message(message)
        self._clock.note_stamp(message.stamp)
        if (merged := self._store.add_message(message)) is not None:
            self.trim_ring(merged)
        return not is_known

    def find_unrelated_send(self, recovered: Message) -> Message | None:
        """Return this disk's last message, if it was sent without knowledge of `recovered`."""
        chain = self._chain
        sent = self._ring.get(chain.last_sent) if chain.last_sent else None
        if sent is None or chain.last_recovered != recovered.link:
            return None
        is_later = (
            sent.session_id == self._context.session_id or sent.chain_id != recovered.chain_id
        )
        return sent if is_later else None

    def find_send_since(self, recovered_stamp: int) -> Message | None:
        """Return this disk's last message, if it was sent after a lost disk wrote that stamp."""
        sent = self._ring.get(self._chain.last_sent) if self._chain.last_sent else None
        if sent is None:
            return None
        is_later = sent.session_id == self._context.session_id or sent.stamp > recovered_stamp
        return sent if is_later else None

    def announce_loss(self) -> None:
        """Give the next message for each reader two equal links, which are a notice of a loss.

        The loss cell travels only with a message that has no link within its session.
        """
        if self._run_start is not None and (link := self._chain.last_sent):
            self._run_start, self._last_numbers = (self._chain.number + 1, (link, link)), {}

    def compute_loss_bound(self, recovered_stamp: int, now_us: int) -> int:
        """Return a stamp from `recovered_stamp` to below this disk's own later messages."""
        stamps = (self._ring[link].stamp - 1 for link in self._sent)
        bound = max(recovered_stamp, self._clock.compute_stamp(now_us, SECOND_MS))
        return min((each for each in stamps if each >= recovered_stamp), default=bound)

    def take_restore_bound(self, now_us: int) -> int | None:
        """Return, once after a known restore, a stamp just below the messages of this boot."""
        if not self._is_restored:
            return None
        self._is_restored = False
        self._context.store_record(RESTORED_KEY, None)
        session_id = self._context.session_id
        stamps = (each.stamp - 1 for each in self._ring.values() if each.session_id == session_id)
        return min(stamps, default=self._compute_next_stamp(now_us))

    def find_unproven_eviction(self) -> int | None:
        """Return the last stamp of a message whose predecessor is absent without proof.

        A lost disk's messages can rank between the two, so that readers see no full ring above it.
        Readers have a timeout for a further link, which is to a recovered message.
        """
        messages = (each._replace(links=each.links[:1]) for each in self._ring.values())
        return max((each.stamp for each in filter(self._lacks_predecessor, messages)), default=None)

    def find_intact_stamp(self, max_stamp: int) -> int | None:
        """Return the highest stamp, up to `max_stamp`, up to which the ring is known to be whole.

        Readers wait without a timeout for whatever a message up to that stamp links to.
        """
        for message in self._ring.values():
            is_header = message.body is None and message.link not in self._sent
            if is_header or self._lacks_predecessor(message):
                max_stamp = min(max_stamp, message.stamp - 1)
        stamps = (each.stamp for each in self._ring.values() if 0 < each.stamp <= max_stamp)
        return max(stamps, default=None)

    def note_clock(self, now_us: int) -> None:
        """Stamp the messages that were sent before the clock was set."""
        for message in list(self._iterate_sent(WriteState.PENDING)):
            if (sent := self._sent[message.link]).is_provisional:
                self._store_sent(msgspec.structs.replace(sent, is_provisional=False))
                self._restamp_message(message, now_us)

    def acknowledge_message(self, link: Link) -> None:
        if self.get_state(link) is WriteState.PENDING:
            self._store_sent(SentMessage(link, WriteState.ACKNOWLEDGED))
            self._context.emit_event(MessageAcknowledged(self._get_id(link)))

    def confirm_deliveries(self, receipt: Receipt) -> None:
        for message in filter(receipt.covers_message, list(self._expired_messages)):
            self._forget_expired_message(message)
            self._context.emit_event(ReceiptReceived(message.id))
        for message in sorted(filter(receipt.covers_message, self._ring.values())):
            self.acknowledge_message(message.link)
            if self.get_state(message.link) is WriteState.ACKNOWLEDGED:
                self._store_sent(SentMessage(message.link, WriteState.DELIVERED))
                self._context.emit_event(ReceiptReceived(message.id))

    def _get_id(self, link: Link) -> MessageId:
        return MessageId(self._context.address, *link)

    def _may_evict_pending_message(self, added: Message) -> bool:
        """One of another chain leaves the ring only once the loss cell is written."""
        if not (pending := self.list_pending_messages()):
            return False
        ranks = (each.rank for each in self._ring.values() if each.chain_id == added.chain_id)
        return sum(rank > pending[0].rank for rank in ranks) >= RING_SIZE - 1 or any(
            is_ring_ahead(added, each) for each in pending
        )

    def _lacks_predecessor(self, message: Message) -> bool:
        skipped = [(message.session_id, message.number - 1)][: message.skip_count]
        return any(
            link not in self._ring
            and not self._store.is_below_ring(message._replace(session_id=link[0], number=link[1]))
            for link in (*message.links, *skipped)
        )

    def _iterate_sent(self, state: WriteState) -> Iterator[Message]:
        messages = (self._ring[link] for link, sent in self._sent.items() if sent.state is state)
        return iter(sorted(messages, key=lambda each: each.rank))

    def _resolve_recipient(self, name: str, may_be_unknown: bool) -> tuple[int, bytes | None]:
        if name.startswith("#"):
            return self._directory.resolve_channel(name), None
        if name == self._context.member.name:
            raise WriteRefusedError(f"recipient {name!r} is the sender")
        if (member := self._directory.find_member(name)) is not None:
            if self._directory.is_revoked(member.address):
                raise WriteRefusedError(f"recipient {name!r} is revoked")
            return member.address, member.public_key
        if not may_be_unknown:
            raise WriteRefusedError(f"unknown recipient: no node is named {name!r}")
        return get_name_code(name), None

    def _seal_text(self, link: Link, name: str, text: str, public_key: bytes | None) -> bytes:
        try:
            return self._codec.seal_text(self._get_id(link), text, public_key)
        except ValueError as error:
            raise WriteRefusedError(f"recipient {name!r} has an invalid public key") from error

    def _link_message(self, recipient: int, number: int) -> tuple[int, tuple[Link, ...]]:
        """Return the skip count and the links. Only this boot's messages are skipped."""
        chain = self._chain
        if self._run_start is None or chain.last_recovered is not None:
            # A second link tells readers of the lost disk, so it may repeat the first.
            first = chain.last_sent or chain.last_recovered
            links = tuple(filter(None, (first, chain.last_recovered)))
            links += self._list_other_recovered_links()[: MAX_LINK_COUNT - len(links)]
            assert len(links) <= MAX_LINK_COUNT
            self._run_start, self._last_numbers = (number, links), {}
        first_number, links = self._run_start
        may_share_reader = self._directory.may_share_reader
        shared_numbers = (
            each for other, each in self._last_numbers.items() if may_share_reader(other, recipient)
        )
        if (previous := max(shared_numbers, default=None)) is not None:
            first_number, links = previous + 1, ((self._context.session_id, previous),)
        self._last_numbers[recipient] = number
        return number - first_number, links

    def _list_last_messages(self, message: Message) -> LastMessages | None:
        """One that has expired without its recipient's key is not retained."""
        expired, loss = self._expired_messages, self._store.cells[LOSS][message.owner]
        stamps = [0, loss.stamp + 1 if loss else 0]
        stamps += [expired[0].stamp + 1] if len(expired) == RING_SIZE else []
        earlier = (*self._store.list_messages(message.owner), *expired)
        return list_last_messages(message, earlier, max(stamps), self._directory.may_share_reader)

    def _compute_next_stamp(self, now_us: int) -> int:
        """Return a stamp that ranks a message of this boot above the ring and the loss cell."""
        session_id = self._context.session_id
        stamps = [each.stamp + (each.session_id != session_id) for each in self._ring.values()]
        if loss := self._store.cells[LOSS][self._context.address]:
            stamps.append(loss.stamp + 1)
        stamp = max(self._clock.compute_stamp(now_us, SECOND_MS), max(stamps, default=0))
        return self._clock.note_stamp(stamp)

    def _restamp_message(self, message: Message, now_us: int) -> None:
        self._store.add_message(message._replace(stamp=self._compute_next_stamp(now_us)))

    def _outrank_message(self, recovered: Message, now_us: int) -> None:
        """Raise the messages that are later than `recovered`, or pending, so none is evicted.

        A lower number of its chain is pending only in the backup, unless the lost disk had no key
        to seal it with.
        """
        raised = [
            each
            for each in sorted(self._ring.values(), key=lambda each: each.rank)
            if each.session_id == self._context.session_id
            or (
                self.get_state(each.link) is WriteState.PENDING
                and each.session_id != recovered.session_id
                and (
                    each.chain_id != recovered.chain_id
                    or each.number >= recovered.number
                    or (each.recipient >= FIRST_NAME_CODE and each.body is not None)
                )
            )
        ]
        if raised and raised[0].stamp <= recovered.stamp:
            stamp = max(self._compute_next_stamp(now_us), recovered.stamp + 1)
            for message in raised:
                self._store.add_message(message._replace(stamp=self._clock.note_stamp(stamp)))

    def _follow_message(self, recovered: Message) -> None:
        """Let the next send follow `recovered`, unless it is known to follow a later one."""
        chain = self._chain
        last = self._ring.get(chain.last_recovered) if chain.last_recovered else None
        if not self._is_followed(recovered) and (last is None or recovered.rank > last.rank):
            chain.last_recovered = recovered.link
            if chain.last_sent is None:
                chain.chain_id, chain.number = recovered.chain_id, recovered.number
        self._context.store_record(CHAIN_KEY, chain)

    def _is_followed(self, message: Message) -> bool:
        return any(
            (each.session_id == message.session_id and each.number > message.number)
            or message.link in each.links
            for each in self._ring.values()
        )

    def _list_other_recovered_links(self) -> tuple[Link, ...]:
        """Return the last messages of the lost disks below `last_recovered`, highest first."""
        if self._chain.last_recovered is None:
            return ()
        known_links = {*self._sent, self._chain.last_recovered}
        recovered = (x for x in self._ring.values() if x.link not in known_links and x.stamp >= 0)
        messages = sorted(recovered, key=lambda each: each.rank, reverse=True)
        return tuple(each.link for each in messages if not self._is_followed(each))

    def trim_ring(self, added: Message) -> None:
        for oldest in self._store.list_excess_messages(added):
            # A lost disk has sent `added`, which it would have refused while `oldest` was pending.
            is_same_boot = added.session_id == oldest.session_id
            if is_same_boot and is_ring_ahead(added, oldest) and oldest.body is not None:
                self.acknowledge_message(oldest.link)
            self._store.evict_message(oldest)
            if (sent := self._sent.pop(oldest.link, None)) is None:
                continue
            self._context.store_record(_get_store_key(SENT_KEY_PREFIX, sent.link), None)
            awaits_receipt = is_direct(oldest.recipient) and sent.state is not WriteState.DELIVERED
            if awaits_receipt or sent.state is WriteState.PENDING:
                self._context.emit_event(MessageExpired(oldest.id))
            if awaits_receipt:
                self._add_expired_message(oldest._replace(body=None))

    def _add_expired_message(self, header: Message) -> None:
        self._expired_messages.append(header)
        self._context.store_record(_get_store_key(EXPIRED_KEY_PREFIX, header.link), header)
        if len(self._expired_messages) > RING_SIZE:
            self._forget_expired_message(self._expired_messages[0])

    def _forget_expired_message(self, header: Message) -> None:
        self._expired_messages.remove(header)
        self._context.store_record(_get_store_key(EXPIRED_KEY_PREFIX, header.link), None)

    def _store_sent(self, sent: SentMessage) -> None:
        self._sent[sent.link] = sent
        self._context.store_record(_get_store_key(SENT_KEY_PREFIX, sent.link), sent)


def _get_store_key(prefix: str, link: Link) -> str:
    return f"{prefix}{link[0]}/{link[1]}"
