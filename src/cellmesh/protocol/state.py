"""The replicated state of one node. Every safety rule is behind this interface.

It knows nothing of slots or relays. Whatever entries and rows it is given, in whatever order, its
clients get right answers, provided that each time it is given is a lower bound.
"""

import math
from collections.abc import Sequence

from cellmesh.protocol.cells.binding import SessionTable
from cellmesh.protocol.cells.grid import get_cell_size_m
from cellmesh.protocol.cells.owner import Owner
from cellmesh.protocol.cells.replica import MIN_CATCH_UP_US, Replica
from cellmesh.protocol.cells.rows import (
    IDENTITY,
    NO_CELLS,
    POSITION,
    STATUS,
    SUBTICK_BITS,
    TELEMETRY,
    TICK_US,
    Cell,
    Form,
    Row,
    build_row,
)
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.entries import (
    SITE_UNIT_M,
    CellWrite,
    Entry,
    Key,
    LostSession,
    Message,
    Receipt,
    Session,
    SessionEnd,
    SessionEntry,
    Site,
    WalkIn,
    create_copy,
)
from cellmesh.protocol.interface import CellView, OwnerState, OwnerView
from cellmesh.protocol.mail.directory import Directory
from cellmesh.protocol.mail.inbox import Inbox
from cellmesh.protocol.mail.lineage import Ancestor, HeardSessions, OwnLineage
from cellmesh.protocol.mail.outbox import Outbox
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.store import EntryStore, HeldEntry
from cellmesh.protocol.values import CellKind, MessageId
from cellmesh.protocol.wire.bits import MAX_UNSIGNED

PENDING_RECEIPT_KEY_PREFIX = "pending-receipts/"


def _get_pending_receipt_key(receipt: Receipt) -> str:
    return PENDING_RECEIPT_KEY_PREFIX + "/".join(map(str, receipt.id))


class ReplicatedState:
    def __init__(self, context: NodeContext, clock: MeshClock) -> None:
        self._context = context
        self._clock = clock
        self.directory = Directory(context)
        self.store = EntryStore(context)
        self.sessions = SessionTable()
        self.replica = Replica(context, clock)
        self.inbox = Inbox(context, self.directory)
        self.outbox = Outbox(context, self.directory, self.store)
        self.owner = Owner(context, clock, self._publish_entry)
        self._lineage = OwnLineage(context, self.owner.session)
        self._heard_sessions = HeardSessions(context)
        self.new_entries: list[Entry] = []  # Stored since the caller last emptied this list.
        self.unacknowledged_entries: dict[Key, Entry] = {}  # No other relay is known to hold them.
        self._copied_ids: list[MessageId] = []  # Another node holds them; not yet reported.
        self._fresh_addresses = {context.address}
        self._restore_entries()

    def send_message(self, now_us: int, recipient: str, text: str) -> MessageId:
        message = self.outbox.create_message(
            self.owner.session,
            recipient,
            text,
            self.owner.has_lost_disk,
            self._lineage,
            self._is_identity_pending(),
        )
        self._publish_entry(message, now_us)
        return message.id

    def skip_gap(self, sender: int, now_us: int) -> None:
        """Give up what the first blocked message of `sender` waits for."""
        self.inbox.skip_gap(sender, now_us)
        self._publish_receipts(now_us)

    def needs_lost_disk_flag(self, message_id: MessageId) -> bool:
        """Return whether a held message may follow a lost disk that it does not report itself."""
        is_own = message_id.sender == self._context.address
        if not (self.inbox.has_reset(message_id.sender) or (is_own and self.owner.has_lost_disk)):
            return False
        message = self.store.get_message(message_id)
        return message is not None and not (
            message.has_lost_disk or self.inbox.precedes_disk_loss(message.session)
        )

    def publish_site(self, now_us: int) -> None:
        """Publish this repeater's position as its site, unless the held site is near it."""
        address, position = self._context.address, self.owner.cells[POSITION]
        if position is None:
            return
        scale = get_cell_size_m(self._context.network) / SITE_UNIT_M
        point = (round(position.value[0] * scale), round(position.value[1] * scale))
        if not isinstance(site := self.store.get_entry(("site", address)), Site):
            self._publish_entry(Site(address, 0, point), now_us)
        elif math.dist(site.point, point) >= 2:  # Noise moves a rounded point by less.
            self._publish_entry(Site(address, min(site.revision + 1, MAX_UNSIGNED), point), now_us)

    def merge_entry(self, entry: Entry, created_us: int, now_us: int) -> bool:
        """Return whether `entry` is new. A message is synced before any later frame is sent."""
        own_ids = self._context.address, self.owner.session.session_id
        if isinstance(entry, Message) and entry.id[:2] == own_ids:
            return False  # Only `send_message` adds to the current session's ring.
        if isinstance(entry, LostSession):
            created_us = DISTANT_PAST_US  # A reader made it, so it is no evidence of its owner.
        if isinstance(entry, SessionEntry):
            self.merge_entry(entry.session, created_us, now_us)
        if isinstance(entry, Session):
            if not entry.epoch:
                return False  # It names the session of a migrated message, and no more.
            self._compare_sessions(entry, created_us, now_us)
        elif isinstance(entry, CellWrite) and entry.owner == self._context.address:
            self.owner.note_other_write(entry, now_us)
        is_replacement = entry.key in self.store.entries
        if is_new := self.store.is_new(entry):
            self._add_entry(entry, created_us, now_us)
            self._publish_receipts(now_us)
            if entry.owner == self._context.address:
                self._note_own_entry(entry, is_replacement, now_us)
        elif isinstance(entry, Message) and not is_replacement:
            # It is a ring behind. Its holder repeats it until the newest message evicts it there.
            self.new_entries.append(self.store.get_newest_message(entry))
        if isinstance(entry, Session):
            if is_new or created_us >= 0:  # Otherwise the sender may have it from its disk, too.
                self._note_fresh_session(entry)
            self.replica.note_session_evidence(entry, created_us, now_us)
        return is_new

    def merge_fresh_session(self, session: Session, now_us: int) -> None:
        """Take a session that another node has learned or confirmed since its own boot."""
        self.merge_entry(session, DISTANT_PAST_US, now_us)
        self._note_fresh_session(session)

    def take_custody(self, entry: Entry) -> None:
        """Treat a stored entry like an own one until another relay is heard with it."""
        if self.store.get_entry(entry.key) == entry:
            self.unacknowledged_entries[entry.key] = entry

    def acknowledge_entry(self, entry: Entry) -> None:
        """Take proof that another node has stored `entry`."""
        if isinstance(entry, SessionEntry):
            self._note_copy(entry.session)
        elif entry == self.owner.session:
            self.owner.confirm_session()
        self._note_copy(entry)

    def _note_copy(self, entry: Entry) -> None:
        own = self.unacknowledged_entries.get(entry.key)
        if own is None or own.order != entry.order:
            return
        self._release_entry(entry.key)
        if isinstance(entry, Message):
            self._copied_ids.append(entry.id)
        elif isinstance(entry, CellWrite) and entry.session == self.owner.session:
            self.owner.acknowledge_cell(entry.kind, Cell(entry.sequence, entry.value))
        elif entry == self.owner.session:
            self._lineage.acknowledge_session()
        # No reader can decrypt or attribute a walk-in's message without its identity.
        if not self._is_identity_pending():
            while self._copied_ids:
                self.outbox.acknowledge_message(self._copied_ids.pop(0))

    def merge_rows(self, rows: Sequence[Row], now_us: int) -> list[Row]:
        """Take rows whose cells are proven to be of the held sessions; return the new ones."""
        new_rows = self.replica.merge_rows(rows, now_us)
        self._fresh_addresses.update(row.address for row in new_rows)
        self._publish_row_writes(now_us)
        return new_rows

    def expire_owners(self, now_us: int) -> None:
        self.replica.expire_owners(now_us)
        self._publish_row_writes(now_us)

    def acknowledge_row(self, row: Row) -> None:
        """Take this node's own row, of the held session, from another node's frame."""
        if self.sessions.get_session(row.address) == self.owner.session:
            self.acknowledge_entry(self.owner.session)
            self.owner.acknowledge_cell(POSITION, row.position)
            self.owner.acknowledge_cell(TELEMETRY, row.telemetry)

    def is_session_fresh(self, address: int) -> bool:
        """Return whether the held session was learned or confirmed since the boot."""
        return address in self._fresh_addresses

    def get_cells(self, address: int) -> Sequence[Cell | None]:
        """Return the cells of the held session, by kind."""
        if (record := self.replica.records[address]) is not None:
            return record.cells
        return (
            self.owner.cells
            if self.sessions.get_session(address) is self.owner.session
            else NO_CELLS
        )

    def list_last_writes(self, end: SessionEnd) -> list[HeldEntry]:
        """Return the text cells that had less than `MIN_CATCH_UP_US` to spread before `end`."""
        entries = self.store.entries
        since_us = max(entries[end.key].created_us - MIN_CATCH_UP_US, DISTANT_PAST_US)
        writes = (entries.get(("cell", end.owner, kind)) for kind in (STATUS, IDENTITY))
        return [held for held in writes if held is not None and held.created_us > since_us]

    def get_row(self, address: int, form: Form, now_us: int) -> Row:
        """Return the held row in `form`, or in the fullest form that is held."""
        owner, offset_us = self.owner, self._clock.offset_us
        if address == self._context.address:
            tick = (now_us + offset_us) // TICK_US
            return build_row(address, form, tick, owner.cells, owner.text_sequences)
        record = self.replica.records[address]
        tick = max(0, (self.replica.heard_us[address] + offset_us) // TICK_US)
        if record is None or record.ended_us is not None:
            return Row(address, Form.HEARTBEAT, tick)
        if form is Form.FULL and record.full_row_us == DISTANT_PAST_US:
            form = Form.FIX
        elif form is Form.FULL:
            tick = (record.full_row_us + offset_us) // TICK_US
        position = record.cells[POSITION]
        if form is Form.FIX and position and position.sequence >> SUBTICK_BITS > tick:
            form = Form.HEARTBEAT  # A fix is evidence, but a tick from a disk omits any outage.
        return build_row(address, form, tick, record.cells, record.text_sequences)

    def view_owner(self, now_us: int, member: Member) -> OwnerView:
        owner, replica, address = self.owner, self.replica, member.address
        if address != self._context.address:
            heard_us = replica.heard_us[address]
            age_us = None if heard_us == DISTANT_PAST_US else now_us - heard_us
            return OwnerView(
                member,
                replica.get_state(address),
                age_us,
                cells := replica.get_cells(address, now_us),
                replica.get_last_known(address, cells, now_us),
                replica.has_shut_down(address),
                replica.is_last_write_missing(address),
                replica.is_isolated(now_us),
            )
        cells = {
            CellKind(kind): CellView(
                create_copy(self._context.network, owner.session, kind, cell),
                now_us - owner.written_us[kind] if kind in owner.written_us else None,
            )
            for kind, cell in enumerate(owner.cells)
            if cell is not None and not owner.has_conflict(kind)
        }
        return OwnerView(member, OwnerState.ALIVE, 0, cells)

    def _publish_row_writes(self, now_us: int) -> None:
        while self.replica.lost_writes:
            self.merge_entry(self.replica.lost_writes.pop(), DISTANT_PAST_US, now_us)

    def _note_fresh_session(self, session: Session) -> None:
        if self.sessions.get_session(session.owner) == session:
            self._fresh_addresses.add(session.owner)

    def _is_identity_pending(self) -> bool:
        return ("member", self._context.address) in self.unacknowledged_entries

    def _restore_entries(self) -> None:
        context, store = self._context, self.store
        entries = [held.entry for held in store.entries.values()]
        entries.sort(key=lambda entry: not isinstance(entry, Session | WalkIn))
        for entry in entries:
            if isinstance(entry, Message):
                self._heard_sessions.add_ancestors(entry)
                self.inbox.restore_message(entry)
            else:
                self._apply_entry(entry, DISTANT_PAST_US, 0)
        self.owner.start_session()
        for entry in entries:  # Those that arrived during the last shutdown may need an answer.
            if entry.owner == context.address:
                self.merge_entry(entry, DISTANT_PAST_US, 0)
        for message in self.outbox.list_recovered_messages():  # A shutdown starts no new history.
            if message.session.history_id == self.owner.session.history_id:
                self.owner.note_lost_message(message.session, 0)
        if context.address not in context.network.roster:
            self._publish_entry(walk_in := WalkIn(context.member), 0)
            self.unacknowledged_entries[walk_in.key] = walk_in
        for message in filter(None, map(store.get_message, self.outbox.list_pending_ids())):
            self.unacknowledged_entries[message.key] = message
        for _, receipt in context.load_records(PENDING_RECEIPT_KEY_PREFIX, Receipt):
            self.unacknowledged_entries[receipt.key] = receipt
            if receipt.key not in store.entries:
                self._release_entry(receipt.key)
        self._publish_receipts(0)

    def _note_own_entry(self, entry: Entry, is_replacement: bool, now_us: int) -> None:
        """Take a new entry that another node has sent, and whose owner is this node."""
        if isinstance(entry, Receipt):
            self.outbox.report_late_receipt(entry.id)
        elif isinstance(entry, LostSession) and entry.session == self.owner.session:
            self.owner.note_superseded_session(now_us)
        elif isinstance(entry, Message) and not (is_replacement or self.inbox.was_evicted(entry)):
            self.outbox.note_recovered_message(entry)
            self.owner.note_lost_message(entry.session, now_us)

    def _compare_sessions(self, session: Session, evidence_us: int, now_us: int) -> None:
        """Detect a lost disk: two sessions of one owner of which neither follows the other."""
        if session.owner == self._context.address:
            self.owner.note_other_session(session, now_us)
        elif (record := self.replica.records[session.owner]) and record.session != session:
            held = record.session
            is_later = evidence_us >= record.learned_us
            if (
                session.history_id != held.history_id
                or session.epoch == held.epoch
                or (is_later and session.epoch < held.epoch)
            ):
                self.inbox.note_session_start(held, record.learned_us)
                self.inbox.note_unordered_sessions(held, session, is_later, now_us)
            self._heard_sessions.add_session(held)
            self._heard_sessions.add_session(session)
            self._compare_lineage(session, (), now_us)
            if session.epoch == held.epoch:  # The stores drop one, so its owner may never hear it.
                lost = LostSession(min(held, session, key=lambda each: each.order))
                if self.store.is_new(lost):
                    self._add_entry(lost, DISTANT_PAST_US, now_us)

    def _compare_lineage(
        self, session: Session, ancestors: tuple[Ancestor, ...], now_us: int
    ) -> None:
        for other in self._heard_sessions.list_conflicts(session, ancestors):
            self.inbox.note_unordered_sessions(other, session, False, now_us)

    def _publish_entry(self, entry: Entry, now_us: int, created_us: int | None = None) -> None:
        if isinstance(entry, Session):
            self._lineage.start_session(entry)
        if self.store.is_new(entry):
            self._add_entry(entry, now_us if created_us is None else created_us, now_us)
            self.unacknowledged_entries[entry.key] = entry

    def _publish_receipts(self, now_us: int) -> None:
        while self.inbox.receipts:
            receipt = self.inbox.receipts.pop(0)
            self._publish_entry(receipt, now_us)
            if receipt.key in self.unacknowledged_entries:
                self._context.store_record(_get_pending_receipt_key(receipt), receipt)

    def _release_entry(self, key: Key) -> None:
        """Stop repeating an entry."""
        entry = self.unacknowledged_entries.pop(key, None)
        if isinstance(entry, Receipt):
            self._context.defer_record(_get_pending_receipt_key(entry), None)

    def _add_entry(self, entry: Entry, created_us: int, now_us: int) -> None:
        is_replacement = entry.key in self.store.entries
        for key in (entry.key, *self.store.add_entry(entry, created_us, now_us)):
            own = self.unacknowledged_entries.get(key)
            if isinstance(own, Message):  # A better copy, or a ring of successors, proves a holder.
                self.outbox.acknowledge_message(own.id)
            self._release_entry(key)
        self.new_entries.append(entry)
        if is_replacement and isinstance(entry, Message):
            self.inbox.replace_message(entry, now_us)
        else:
            self._apply_entry(entry, created_us, now_us)

    def _apply_entry(self, entry: Entry, created_us: int, now_us: int) -> None:
        is_own = entry.owner == self._context.address
        match entry:
            case Session():
                self.sessions.set_session(entry)
                if not is_own:
                    self.replica.set_session(entry, now_us)
            case CellWrite():
                self.replica.merge_write(entry, created_us, now_us)
            case SessionEnd():
                self.replica.merge_end(entry, created_us, now_us)
            case WalkIn():
                self.directory.add_member(entry.member)
                if not is_own:
                    self.replica.add_member(entry.owner, now_us)
                    self.inbox.deliver_messages(entry.owner, now_us)
            case Message():
                self._compare_lineage(entry.session, entry.ancestors, now_us)
                self._heard_sessions.add_ancestors(entry)
                self.inbox.add_message(entry, created_us, now_us)
            case Receipt():
                self.unacknowledged_entries.pop(("message", *entry.id), None)
                self.outbox.confirm_delivery(entry.id)
