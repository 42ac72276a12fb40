"""What a node does with the records and acknowledgements that it receives."""

from itertools import chain

from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import SHUTDOWN_NOTICE_US
from cellmesh.protocol.core.recipients import get_name_code
from cellmesh.protocol.core.records import (
    SIGNED_KINDS,
    Cell,
    Message,
    Receipt,
    Record,
    is_end,
)
from cellmesh.protocol.sync.acknowledgements import list_acknowledged_records
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.relay import MESSAGE_EXPOSURE, Relay
from cellmesh.protocol.sync.repair import Reception, Repair
from cellmesh.protocol.sync.shutdown_notices import ShutdownNotices
from cellmesh.protocol.sync.uplink import Uplink
from cellmesh.protocol.wire.frames import Acknowledgement, Fragment, Update


class RecordReceiver:
    def __init__(
        self,
        context: NodeContext,
        state: NodeState,
        repair: Repair,
        fragmenter: Fragmenter,
        offers: Offers,
        uplink: Uplink,
        notices: ShutdownNotices,
    ) -> None:
        self._context = context
        self._state = state
        self._repair = repair
        self._fragmenter = fragmenter
        self._offers = offers
        self._uplink = uplink
        self._notices = notices
        self.relay: Relay | None = None

    def receive_update(self, update: Update, reception: Reception, now_us: int) -> None:
        state, relay, (origin, exposure, demand, _) = self._state, self.relay, reception
        content, mesh_us, _ = update
        record, is_whole = content, not isinstance(content, Fragment)
        created_us = DISTANT_PAST_US if mesh_us < 0 else mesh_us - state.clock.offset_us
        if isinstance(record, Fragment):
            exposure *= len(record.data) / record.size_bytes
            if (whole := self._fragmenter.merge_fragment(record)) is None:
                state.note_fragment(created_us, now_us)
                if relay is not None and not origin.is_turn:
                    # By contention, each relay would capture other parts, and none would get all.
                    relay.grants.note_request(origin.sender, now_us)
                return
            for attachment in self._fragmenter.list_attachments(record):
                state.merge_record(attachment, DISTANT_PAST_US, now_us)
            record = whole
        held = state.store.get_record(record.key)
        if is_echo := origin.is_turn and (held is None or held.order <= record.order):
            self._note_echo(record, reception, now_us)
        is_new = state.merge_record(record, created_us, now_us)
        self.spread_changes(now_us)
        self._uplink.window.calls.note_copy(record, reception)
        self._notices.note_copy(record, now_us)
        if is_echo and not self._needs_other_relay(record, reception, now_us):
            self._notices.note_echo(record)
        self._repair.note_copy(record, origin.sender, is_new, now_us)
        if relay is not None:
            relay.queue.note_heard_record(record, exposure, origin.sender)
            if relay.is_leaf and is_echo and not reception.is_local:
                relay.queue.remove_item(record.key)
            relay.acknowledgements.add_exposure(record, exposure * is_whole)
            # A relay repeats only its own records until they are acknowledged.
            is_awaited = not origin.is_turn or self.is_author(origin.sender, record)
            if is_awaited and not relay.is_busy and self._is_covered(record, origin.sender):
                relay.acknowledgements.add_record(record, demand)
                if is_new or origin.sender == record.owner:
                    self._repair.custody.add_record(record)
        if not (is_new or origin.is_turn):
            self._offers.note_repeated_record(record, now_us)
        if demand and not is_new:
            self._correct_sender(record, demand, now_us)
        if is_new and not origin.is_turn and not self._context.is_repeater:
            # A radio's turn is weak, and few relays may all have missed the frame.
            is_sparse = self._offers.relay_count < MAX_SPARSE_COUNT
            if relay is not None or is_sparse or is_end(record):
                self._offers.note_overheard_record(record, relay is not None, now_us)
        elif is_new and relay is None and self._needs_other_relay(record, reception, now_us):
            self._offers.note_overheard_record(record, False, now_us)

    def receive_acknowledgement(
        self, item: Acknowledgement, reception: Reception, now_us: int
    ) -> None:
        relay = self.relay
        awaited = chain(
            self._state.unacknowledged.values(),
            self._offers.list_records(),
            relay.queue.list_records() + relay.acknowledgements.list_records() if relay else (),
        )
        for record in list_acknowledged_records(self._state.store, item, awaited):
            self._note_echo(record, reception, now_us)
            if relay is not None:
                relay.queue.note_holder(record.key, reception.origin.sender)
                relay.acknowledgements.add_exposure(record, reception.exposure)

    def spread_changes(self, now_us: int) -> None:
        if self._repair.unprompted_records:
            self._send_unprompted_records(now_us)
        for old, new in self._state.take_changes():
            self._repair.note_change(old, new, now_us)
            if old is not None:
                self._offers.remove_record(old.key)
            if new is not None:
                self._uplink.window.note_record(new, now_us)
                self._notices.note_record(new, now_us)
            if self.relay is None:
                if new is not None and new.key in self._state.unacknowledged:
                    self._uplink.note_own_record(new, now_us)
            elif new is not None:
                self.relay.push_record(new, now_us)
            elif old is not None:
                self.relay.queue.remove_item(old.key)

    def offer_record(self, record: Record, demand: float, now_us: int) -> None:
        """Send a record that a neighbour is shown to lack."""
        if self.relay is not None:
            self.relay.offer_record(record, demand, now_us)
        else:
            self._offers.note_lack(record, now_us)

    def _send_unprompted_records(self, now_us: int) -> None:
        records, self._repair.unprompted_records = self._repair.unprompted_records, []
        for record in records:
            if self.relay is None:
                self._offers.add_record(record, now_us)
            else:
                self.relay.queue.push_record(record, MESSAGE_EXPOSURE, now_us, now_us)

    def is_author(self, address: int, record: Record) -> bool:
        """The owner of a receipt is the message's sender, but its author is the recipient."""
        if isinstance(record, Cell) and record.kind in SIGNED_KINDS:
            return True  # Any node may have taken it from the administrator.
        if not isinstance(record, Receipt):
            return address == record.owner
        return record.recipient in (address, get_name_code(self._state.directory.get_name(address)))

    def _is_covered(self, record: Record, sender: int) -> bool:
        """An owner must learn that its record is outranked. A carrier only has to stop."""
        held = self._state.store.get_record(record.key)
        if isinstance(record, Message):
            return isinstance(held, Message) and (held.body is not None or record.body is None)
        return held == record or not (isinstance(record, Cell) and sender == record.owner)

    def _correct_sender(self, record: Record, demand: float, now_us: int) -> None:
        """Offer what supersedes a record that a neighbour still sends."""
        store = self._state.store
        held = store.get_record(record.key)
        is_header = isinstance(record, Message) and record.body is None
        if held is not None and (
            held.stamp > record.stamp if is_header else held.order > record.order
        ):
            self.offer_record(held, demand, now_us)
        elif isinstance(record, Message) and held is None and store.is_below_ring(record):
            self._repair.offer_ring_proof(record, demand, now_us)
            if not is_header and (successor := store.find_successor(record)):
                self.offer_record(successor, demand, now_us)  # The neighbour may retain `record`.

    def _needs_other_relay(self, record: Record, reception: Reception, now_us: int) -> bool:
        """A radio that relays may stop before a repeater has a shutdown notice, which is urgent."""
        return self._notices.is_echo_void(record, reception, now_us) or (
            reception.is_local
            and is_end(record)
            and record.owner != self._context.address
            and now_us < self._state.store.get_created_us(record) + SHUTDOWN_NOTICE_US
        )

    def _note_echo(self, record: Record, reception: Reception, now_us: int) -> None:
        origin = reception.origin
        if self._notices.is_echo_void(record, reception, now_us):
            return
        is_pending = record.key in self._state.unacknowledged
        # A radio that relays its own record may reach no other relay, and any no repeater.
        is_local = reception.is_local and (
            record.owner == origin.sender
            or (self._repair.handover.are_turns_local and not is_pending)
        )
        if not (is_local or self._needs_other_relay(record, reception, now_us)):
            self._uplink.note_echo(record, now_us)
            self._notices.note_echo(record)
        self._repair.custody.note_echo(record, origin.sender)
        self._repair.note_copy(record, origin.sender, is_pending, now_us)
        self._state.note_held_elsewhere(record, (origin.sender, origin.session_id))
