"""When a reader stops waiting for a message that is still within its sender's ring.

No reader can prove that nobody holds a message. The timeout therefore runs only while no holder
is in prospect: the sender is out of contact or has lost its disk, no other node has returned, and
no old messages are on the air. A sender that provably holds the message is awaited for as long as
it is heard, however overloaded the channel is.
"""

from alternatives.sessions.access.slots import SlotGrid
from alternatives.sessions.cells.replica import GONE_TIMEOUT_US
from alternatives.sessions.cells.rows import TICK_US
from alternatives.sessions.entries import Link, Message
from alternatives.sessions.mail.recipients import is_direct
from alternatives.sessions.state import ReplicatedState
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import MessageId

GAP_TIMEOUT_LAPS = 4  # One for each step from a holder: audit, inventory, entry, and its relaying.
GAP_TIMEOUT_CYCLES = 4  # Added, so that a holder among the radios is heard despite lost reports.
CONTACT_TICKS = 2  # Evidence is rounded down by up to a tick, and renewed at most once in a tick.
# Relays round evidence down to a minute, and it waits behind the sender's backlog at each hop.
MAX_EVIDENCE_LAG_US = GONE_TIMEOUT_US // 3


class GapTimer:
    def __init__(self, grid: SlotGrid, state: ReplicatedState) -> None:
        self._state = state
        self._grid = grid
        self._contact_addresses: set[int] = set()
        self._returned_us: dict[int, int] = {}  # When each owner last came into contact.
        self._restarted_us = 0  # A restart may be too short to show as a loss of contact.
        self._repaired_us = 0  # When a frame last showed that a backlog is being repaired.
        self._differed_us = 0  # When a relay last showed mail that this reader lacks.
        self._updated_us = 0  # A running node updates the contacts at least once in a lap.
        self._resumed_us = 0  # When this node last woke from a pause.
        self._held_us: dict[MessageId, int] = {}  # When a holder last answered a request.

    @property
    def timeout_us(self) -> int:
        return GAP_TIMEOUT_LAPS * self._grid.lap_us + self._get_report_timeout_us()

    def note_message(self, created_us: int, now_us: int) -> None:
        if created_us < now_us - self.timeout_us:
            self._repaired_us = now_us

    def note_unknown_entries(self, now_us: int) -> None:
        """Take a sign that a relay holds mail which this reader lacks."""
        self._differed_us = now_us

    def note_held_messages(self, message_ids: list[MessageId], now_us: int) -> None:
        """Take a holder's answer. A weak radio needs minutes for the fragments of one message."""
        self._held_us |= dict.fromkeys(message_ids, now_us)

    def update_contacts(self, now_us: int) -> None:
        self._held_us = {
            message_id: held_us
            for message_id, held_us in self._held_us.items()
            if now_us < held_us + MAX_EVIDENCE_LAG_US + self.timeout_us
            and self._state.store.get_message(message_id) is None
        }
        since_us = now_us - CONTACT_TICKS * TICK_US - self._get_report_timeout_us()
        if self._updated_us < now_us - self.timeout_us:
            self._resumed_us = now_us
        self._updated_us = now_us
        heard_us = self._state.replica.heard_us if self._state.inbox.blocked_messages else []
        addresses = {address for address, time_us in enumerate(heard_us) if time_us > since_us}
        self._returned_us |= dict.fromkeys(addresses - self._contact_addresses, now_us)
        records = (self._state.replica.records[address] for address in addresses)
        self._restarted_us = max((record.learned_us for record in records if record), default=0)
        self._contact_addresses = addresses

    def is_isolated(self, now_us: int) -> bool:
        """Return whether this reader has heard no node for so long that all are gone."""
        return now_us > max(self._resumed_us, *self._state.replica.heard_us) + GONE_TIMEOUT_US

    def get_deadline_us(self, message: Message, since_us: int) -> int:
        """Return when to give up the predecessors of `message`, awaited since `since_us`."""
        repaired_us = self._repaired_us
        if self._state.inbox.may_be_overtaken(message):  # Then a holder must give a sign.
            repaired_us = min(repaired_us, since_us + self.timeout_us)
        prospect_us = max(repaired_us, self._differed_us, self._restarted_us, self._resumed_us)
        prospect_us = max([prospect_us, *self._returned_us.values()])
        for message_id, held_us in self._held_us.items():
            if message_id.sender == message.owner:
                prospect_us = max(prospect_us, held_us + MAX_EVIDENCE_LAG_US)
        heard_us = self._get_heard_us(message.owner) + MAX_EVIDENCE_LAG_US
        for link in self._state.inbox.list_missing_links(message):
            if self._may_sender_supply(message, link):
                since_us = max(since_us, self._returned_us.get(message.owner, 0))
                prospect_us = max(prospect_us, heard_us)
                if self._must_sender_supply(message, link):
                    since_us = max(since_us, heard_us)
        # A node can lose its disk without noticing, so a prospect without proof is bounded.
        return min(max(since_us, prospect_us), since_us + GONE_TIMEOUT_US) + self.timeout_us

    def get_key_deadline_us(self, sender: int, since_us: int) -> int:
        """Return until when `sender` may still supply its public key, awaited since `since_us`."""
        heard_us = self._state.replica.heard_us[sender]
        return max(since_us, heard_us, self._resumed_us) + GONE_TIMEOUT_US

    def _get_heard_us(self, sender: int) -> int:
        """Unless `sender` is gone, this reader may have heard it just before its own boot."""
        replica = self._state.replica
        is_gone = replica.get_state(sender) is OwnerState.GONE
        return replica.heard_us[sender] if is_gone else max(0, replica.heard_us[sender])

    def _get_report_timeout_us(self) -> int:
        member_count = self._state.directory.count_members()
        return GAP_TIMEOUT_CYCLES * self._grid.get_report_interval_us(member_count)

    def _get_latest_session_id(self, message: Message) -> int | None:
        """A wiped sender's session has the lower epoch until it hears of the held one."""
        state = self._state
        record, held = state.replica.records[message.owner], state.store.entries.get(message.key)
        if record and held and held.created_us >= record.learned_us:
            return message.session.session_id
        return state.sessions.get_session_id(message.owner)

    def _must_sender_supply(self, message: Message, link: Link) -> bool:
        """A session holds its own messages, and those of its history that it links to."""
        inbox, current_id = self._state.inbox, self._get_latest_session_id(message)
        if link.recipient == message.owner or self._may_have_confirmed(message.owner, link):
            return False
        return link.session_id == current_id or any(
            each.session.session_id == current_id
            and link in each.links
            and inbox.is_in_history(each, link)
            for each, _, _ in inbox.blocked_messages[message.owner]
        )

    def _may_have_confirmed(self, sender: int, link: Link) -> bool:
        """Return whether an earlier session of this node may have sent a receipt for `link`.

        Epoch 1 does not rule that out: a wiped node may never hear of its lost session.
        """
        return is_direct(link.recipient) and not self._state.inbox.is_sent_since_boot(sender, link)

    def _has_confirmed(self, sender: int, link: Link) -> bool:
        """Return whether a receipt exists for `link`, or for a later message to its recipient."""
        state = self._state
        receipt = state.store.get_receipt(link.get_message_id(sender))
        return receipt is not None or any(
            each.recipient == link.recipient and each in state.inbox.list_missing_links(message)
            for message, _, _ in state.inbox.blocked_messages[sender]
            for each in message.confirmed_links
        )

    def _may_sender_supply(self, message: Message, link: Link) -> bool:
        state = self._state
        # A sender that held a message of unknown recipient would have replaced that link.
        if link.recipient == message.owner or state.inbox.has_left_ring(message.owner, link):
            return False
        if self._has_confirmed(message.owner, link):
            return False  # Nobody spreads a message that this node's earlier disk has confirmed.
        is_current = link.session_id == self._get_latest_session_id(message)
        has_same_disk = is_current or not state.inbox.has_reset(message.owner)
        session = state.sessions.get_session(message.owner)
        if session is not None and session.history_id == message.session.history_id:
            has_same_disk |= state.inbox.is_in_history(message, link)  # The loss may be older.
        return has_same_disk or self._must_sender_supply(message, link)
