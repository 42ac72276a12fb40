"""What a node does with the entries and acknowledgements that it receives."""

from itertools import chain
from typing import NamedTuple

from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import DISTANT_PAST_US, NodeContext
from alternatives.sessions.entries import (
    Entry,
    Key,
    Message,
    MessageRequest,
    Receipt,
    Session,
    SessionEnd,
    Site,
)
from alternatives.sessions.gossip.acknowledgements import list_acknowledged_entries
from alternatives.sessions.gossip.differences import MAX_PART_ENTRY_COUNT, compute_salted_digest
from alternatives.sessions.gossip.fragments import Fragmenter
from alternatives.sessions.gossip.message_requests import MessageRequester
from alternatives.sessions.gossip.relay import Relay
from alternatives.sessions.gossip.repair import Repair
from alternatives.sessions.gossip.uplink import Uplink
from alternatives.sessions.mail.recipients import is_direct
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.store import INDEX_BITS, NUMBER_BITS, UNDELIVERED_TOPIC, HeldEntry, Scope
from alternatives.sessions.wire.frames import (
    Acknowledgement,
    Digest,
    Fragment,
    FrameOrigin,
    Item,
    Update,
)
from cellmesh.protocol.provisioning import ADDRESS_BITS

PART_BITS = (MAX_PART_ENTRY_COUNT - 1).bit_length()


class Reception(NamedTuple):
    """What one received frame means to this node."""

    origin: FrameOrigin
    exposure: float  # The share of this node's readers that the frame is taken to have reached.
    demand: float  # The exposure that an answer needs, or 0 if this node should not answer.


class EntryReceiver:
    def __init__(
        self,
        context: NodeContext,
        clock: MeshClock,
        state: ReplicatedState,
        repair: Repair,
        fragmenter: Fragmenter,
        uplink: Uplink,
    ) -> None:
        self._context = context
        self._clock = clock
        self._state = state
        self._repair = repair
        self._fragmenter = fragmenter
        self._uplink = uplink
        self._overheard_messages: dict[Key, tuple[Message, int]] = {}  # Not yet heard in a turn.
        self._overheard_ends: dict[Key, tuple[SessionEnd, int]] = {}  # The same.
        self._compared_us: dict[
            int, int
        ] = {}  # By recipient. Each comparison doubles the interval.
        self._requester = MessageRequester(context, clock, state, repair, self.offer_entry)
        self.relay: Relay | None = None

    def receive_update(self, update: Update, reception: Reception, now_us: int) -> None:
        content, mesh_us, has_lost_disk = update
        created_us = DISTANT_PAST_US if mesh_us < 0 else mesh_us - self._clock.offset_us
        entry = self._fragmenter.add_fragment(content) if isinstance(content, Fragment) else content
        is_held = entry is not None and entry.key in self._state.store.entries
        if isinstance(content, Message | Fragment) and not is_held:  # A repeat promises no others.
            self._repair.gap_timer.note_message(created_us, now_us)
            if isinstance(entry, Message):
                self._state.inbox.note_overheard_message(entry.id, created_us, now_us)
        if has_lost_disk and isinstance(entry, Message):
            self._state.inbox.note_lost_disk(entry.owner)
        if entry is not None and self._is_relevant(entry):
            self._receive_entry(entry, created_us, reception, now_us)
            held = self._state.store.entries.get(entry.key)
            if held is not None and held.entry.order != entry.order:
                if reception.demand:  # The sender lacks the entry that supersedes its own.
                    self.offer_entry(held, reception.demand, now_us)
                if self.relay is not None and reception.origin.sender == entry.owner:
                    self.relay.queue.promote_item(entry.key)  # The owner shows an old value.
                return
        if self.relay is not None:
            self.spread_new_entries(now_us)
            self.relay.queue.add_exposure(content.key, reception.exposure, reception.origin.sender)
            if entry is None and not reception.origin.is_turn:
                # By contention, each relay would capture other parts, and none would get all.
                self.relay.grants.note_request(reception.origin.sender, now_us)
            elif entry is not None and entry is not content:  # A fragment's sender has the whole.
                self.relay.note_holder(entry, reception.origin.sender)

    def receive_acknowledgement(
        self, item: Acknowledgement, reception: Reception, now_us: int
    ) -> None:
        awaited_keys = chain(
            self._state.unacknowledged_entries,
            self._uplink.window.offered_entries,
            self._overheard_messages,
            self._overheard_ends,
            [*self.relay.queue.list_keys(), *self.relay.acknowledgements.demands]
            if self.relay
            else (),
        )
        for entry in list_acknowledged_entries(self._state.store, item, awaited_keys):
            self._note_echo(entry, now_us)
            if self.relay is not None:
                self.relay.note_holder(entry, reception.origin.sender)
                self.relay.acknowledgements.add_exposure(entry.key, reception.exposure)

    def spread_new_entries(self, now_us: int) -> None:
        state = self._state
        for entry in state.new_entries:
            held = state.store.entries.get(entry.key)
            if self.relay is not None and held is not None:
                self.relay.spread_entry(held, now_us)
            elif isinstance(entry, Receipt) and entry.key in state.unacknowledged_entries:
                self._uplink.note_receipt(now_us)
        state.new_entries.clear()

    def offer_entry(self, held: HeldEntry, demand: float, now_us: int) -> None:
        """Send an entry that a neighbour is shown to lack."""
        entry = held.entry
        if self.relay is not None:
            self.relay.offer_entry(held, demand, now_us)
        elif isinstance(entry, Message) and self._has_few_holders(entry):
            self._state.take_custody(entry)
        else:
            self._uplink.window.offer_entry(entry, now_us)

    def compare_confirmed_messages(self, digest: Digest, now_us: int) -> None:
        """Take a relay's digest. Its reader may wait for own messages that a lost disk confirmed.

        No audit covers a message with a receipt, so a relay that has lost it too never gets it.
        """
        store, topic = self._state.store, digest.scope.topic
        if not (is_direct(topic) and store.has_undelivered_message(self._context.address, topic)):
            return
        scope = Scope(topic, ADDRESS_BITS, self._context.address)
        for entry, _, received_us, _ in store.list_entries(scope):
            if isinstance(entry, Message) and entry.confirmed_links:
                since_us = max(received_us, self._compared_us.get(topic, 0))
                interval_us = max(self._repair.settle_us, since_us - received_us)
                if store.get_receipt(entry.id) is None and now_us > since_us + interval_us:
                    self._compared_us[topic] = now_us
                    self._repair.request_scope(scope)

    def review_overheard_messages(self, now_us: int) -> None:
        """Ask whether the relays have the messages that they have not echoed."""
        for key, (message, heard_us) in list(self._overheard_messages.items()):
            if now_us > heard_us + self._repair.settle_us:
                del self._overheard_messages[key]
                self._repair.request_scope(Scope(message.recipient))

    def review_overheard_ends(self, now_us: int) -> None:
        """Take custody of the shutdown notices that no relay has echoed: their owners stop."""
        for key, (end, heard_us) in list(self._overheard_ends.items()):
            if now_us > heard_us + self._repair.settle_us:
                del self._overheard_ends[key]
                self._state.take_custody(end)

    def review_gaps(self, items: tuple[Item, ...], salt: int, now_us: int) -> None:
        """A gap notice that only waited for a relay's matching digest need not wait for a lap."""
        state = self._state
        if any(
            isinstance(item, Digest)
            and item.scope.topic in state.inbox.recipient_names
            and not (item.scope.depth or item.is_request)
            and item.value == compute_salted_digest(state.store, item.scope, salt)
            for item in items
        ) and any(
            now_us >= self._repair.gap_timer.get_deadline_us(message, since_us)
            for (message, _, since_us), *_ in state.inbox.blocked_messages.values()
        ):
            self._repair.review_blocked_messages(now_us)

    def request_missing_messages(self, now_us: int, has_spare_airtime: bool) -> None:
        """Request the part of a large topic in which a blocked message's predecessor lies.

        The whole topic's digest takes several round trips to narrow, while the ring moves on.
        """
        self._requester.request_messages(now_us, self.relay is not None and not has_spare_airtime)
        inbox, store = self._state.inbox, self._state.store
        for sender, ((message, _, since_us), *_) in inbox.blocked_messages.items():
            if now_us > since_us + self._repair.gap_timer.timeout_us:
                continue  # A gap notice needs the requests for the whole topic.
            for link in inbox.list_missing_links(message):
                if len(store.list_entries(Scope(link.recipient))) >= MAX_PART_ENTRY_COUNT:
                    number = (sender + link.session_id + link.number) % (1 << NUMBER_BITS)
                    prefix = (sender << NUMBER_BITS | number) >> PART_BITS
                    self._repair.request_scope(
                        Scope(link.recipient, INDEX_BITS - PART_BITS, prefix)
                    )

    def _receive_entry(
        self, entry: Entry, created_us: int, reception: Reception, now_us: int
    ) -> None:
        state, relay, uplink = self._state, self.relay, self._uplink
        origin, _, demand = reception
        if origin.is_turn:
            self._note_echo(entry, now_us)
        is_new = state.merge_entry(entry, created_us, now_us)
        if relay is not None:
            relay.acknowledgements.add_exposure(entry.key, reception.exposure)
            relay.note_received_entry(entry, origin, demand, is_new, now_us)
        if is_new and isinstance(entry, MessageRequest):
            self._requester.receive_request(entry, origin.is_turn, now_us)
        receipt = state.store.get_receipt(entry.id) if isinstance(entry, Message) else None
        if demand and receipt is not None and not is_new:
            self.offer_entry(state.store.entries[receipt.key], demand, now_us)
        if origin.is_turn:
            return
        if isinstance(entry, Session):
            uplink.reporter.note_announcement(entry.owner, now_us)
        if relay is not None:
            if is_new and not self._context.is_repeater:
                state.take_custody(entry)  # A radio's turn is weak, so it also uses the windows.
        elif is_new:
            if isinstance(entry, Message):
                self._overheard_messages[entry.key] = (entry, now_us)
            elif isinstance(entry, SessionEnd):
                self._overheard_ends[entry.key] = (entry, now_us)
        elif isinstance(entry, SessionEnd):
            uplink.window.offer_entry(entry, now_us)  # Its owner has no echo, and soon stops.
        elif isinstance(entry, Session):
            uplink.note_repeated_session(entry)

    def _note_echo(self, entry: Entry, now_us: int) -> None:
        self._overheard_messages.pop(entry.key, None)
        self._overheard_ends.pop(entry.key, None)
        if self._uplink.window.note_echo(entry, now_us):
            self._uplink.add_token()
            if self.relay is not None:
                self.relay.cancel_demand(entry)
        self._state.acknowledge_entry(entry)

    def _has_few_holders(self, message: Message) -> bool:
        """Return whether so few radios can take custody of `message` that they cannot implode."""
        is_delivered = self._state.store.get_receipt(message.id) is not None
        is_own = message.owner == self._context.address
        if is_own and self._state.store.has_undelivered_message(message.owner, message.recipient):
            return True  # A reader that has lost its disk needs the delivered ones first.
        return not is_delivered and (is_own or is_direct(message.recipient))

    def _is_relevant(self, entry: Entry) -> bool:
        """A radio that does not relay holds the mail of the scopes that it compares."""
        store = self._state.store
        if self.relay is not None or entry.owner == self._context.address:
            return True
        if entry.key in store.entries:
            return True  # It may be the echo of an offer.
        if isinstance(entry, Message):
            return self._repair.is_subscribed(Scope(entry.recipient)) or (
                is_direct(entry.recipient)
                and bool(store.list_entries(Scope(UNDELIVERED_TOPIC, ADDRESS_BITS, entry.owner)))
            )
        if isinstance(entry, Receipt):
            return store.get_message(entry.id) is not None
        return not isinstance(entry, Site)
