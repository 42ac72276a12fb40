"""The replicated state of one node. Every safety rule is behind this interface.

It knows nothing of slots or relays. Whatever records and rows it is given, in whatever order, its
clients get right answers, provided that each time it is given is a lower bound.

The transport:
- passes on what it hears: `merge_record`, `merge_rows`, `note_alive`, `note_clock`, `note_contact`,
  `note_fragment`
- reports what others have: `note_held_elsewhere`, `note_lacked_elsewhere`
- asks what to send: `take_changes`, `unacknowledged`, `list_missing_messages`, `get_row`,
  `list_disowned_cells`, `list_attachments`

It reads `store`, `directory`, `presence` and `clock`, and changes none of them. It exchanges the
sets of `confirmed`.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any, cast

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, NodeContext
from cellmesh.protocol.core.attachments import list_message_attachments
from cellmesh.protocol.core.call_log import CallLogs
from cellmesh.protocol.core.clock import MAX_UNDATED_US, MILLISECOND_US, WALL_MARGIN_US, MeshClock
from cellmesh.protocol.core.columns import iterate_column
from cellmesh.protocol.core.confirmations import ConfirmedSets
from cellmesh.protocol.core.directory import BodyCodec, Directory
from cellmesh.protocol.core.displaced_places import DisplacedPlaces
from cellmesh.protocol.core.ends import find_last_end
from cellmesh.protocol.core.gaps import GapPolicy, MissingMessages
from cellmesh.protocol.core.grid import get_cell_size_m, is_within_tolerance, quantize_position
from cellmesh.protocol.core.identity_holders import Holder, IdentityHolders, needs_identity
from cellmesh.protocol.core.inbox import Inbox
from cellmesh.protocol.core.outbox import Outbox
from cellmesh.protocol.core.overwrites import list_cell_receipts
from cellmesh.protocol.core.owner import Owner
from cellmesh.protocol.core.presence import Presence, view_cell
from cellmesh.protocol.core.records import (
    CALL_LOG,
    CLIENT_KINDS,
    DISPLACED_KINDS,
    EMERGENCY,
    END,
    FORK,
    LINKS,
    LOSS,
    MEMBER,
    POSITION,
    SECOND_MS,
    SIGNED_KINDS,
    SITE,
    SITE_UNIT_M,
    Cell,
    Key,
    Message,
    Receipt,
    Record,
    create_copy,
    is_newer_cell,
    is_row_cell,
    is_urgent,
)
from cellmesh.protocol.core.roster import Roster
from cellmesh.protocol.core.rows import TICK_US, Form, Row
from cellmesh.protocol.core.shown_texts import find_covering_loss
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.core.urgency import UrgentLimit
from cellmesh.protocol.effects import SessionStarted
from cellmesh.protocol.interface import ConfirmationView, OwnerState, OwnerView, WriteState
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.roster_interface import RosterChange, RosterEntry
from cellmesh.protocol.values import PLACE_KINDS, CellCopy, MessageId

RECORD_FORMAT_KEY = "format"
RECORD_FORMAT_VERSION = 8
PENDING_RECEIPTS_KEY = "pending-receipts"
BOOT_COUNT_KEY = "boot-count"
MIN_SITE_MOVE = 2  # In units of a site. Noise moves a rounded point by less.


class NodeState:
    def __init__(
        self,
        context: NodeContext,
        codec: BodyCodec,
        catch_up_us: int,
        gap_timeout_us: int | None = None,
    ) -> None:
        self._context = context
        self._start_session()
        self.clock = clock = MeshClock(context)
        self.store = store = RecordStore(context)
        self.directory = directory = Directory(context)
        self._owner = Owner(context, clock, store, self._publish_record)
        self._calls = CallLogs(context, store)
        self._displaced_places = DisplacedPlaces(context, store)
        for cell in iterate_column(store.cells[MEMBER]):
            directory.add_member(cell)
        self.roster = Roster(context, clock, store, directory, catch_up_us)
        self.presence = Presence(context, clock, store, directory, catch_up_us)
        self._outbox = Outbox(context, clock, store, directory, codec)
        self.confirmed = ConfirmedSets(context, store, directory)
        self._inbox = Inbox(
            context, store, directory, codec, self._publish_record, self.confirmed.note_delivery
        )
        self._message_limit = UrgentLimit(context, clock, "urgent messages")
        self._emergency_limit = UrgentLimit(context, clock, "emergencies")
        self._gaps = GapPolicy(
            store, directory, self.presence, self._inbox, gap_timeout_us or catch_up_us
        )
        self._pending_receipts: dict[Key, Receipt] = {
            each.key: each for each in context.load_record(PENDING_RECEIPTS_KEY, (), list[Receipt])
        }
        self._copied_messages: dict[Key, Message] = {}  # Held elsewhere, and not yet reported so.
        self._identity_holders = IdentityHolders(catch_up_us)
        self._boot_ids: dict[int, int] = {}  # Of the neighbours.
        self._contact_us, self.first_contact_us = DISTANT_PAST_US, NEVER_US
        self.unacknowledged: dict[Key, Record] = {}  # Made here; no other holder is known.
        if context.address not in context.network.roster and not self._owner.get_cell(MEMBER):
            member = context.member
            identity = (member.name, member.kind.value, member.channels, member.public_key)
            self._owner.write_cell(MEMBER, identity, 0)
        for sender in list(store.rings.keys() - {context.address}):
            self._inbox.advance_cursor(sender, 0)
        store.changes[:] = [(None, record) for record in store.iterate_records()]
        self._update_unacknowledged()

    @property
    def is_ended(self) -> bool:
        return self._owner.is_ended

    @property
    def is_revoked(self) -> bool:
        return self._context.address in self.directory.revoked_addresses

    @property
    def has_lost_disk(self) -> bool:
        """Whether this boot has heard an own write that its disk lacked."""
        return self._owner.has_lost_disk

    @property
    def has_pending_call(self) -> bool:
        """Whether an own call for help is not acknowledged. A walk-in's waits for its identity."""
        records = (self.unacknowledged, self._copied_messages, self._owner.copied_cells)
        has_call = any(is_urgent(record) for each in records for record in each.values())
        return has_call or self._identity_holders.has_waiting_call()

    @property
    def next_review_us(self) -> int:
        return min(
            self.presence.next_review_us,
            self._gaps.next_review_us,
        )

    def is_live(self, address: int) -> bool:
        """Return whether the owner has recent evidence, and no end in force."""
        return address == self._context.address or self.presence.is_live(address)

    def write_position(self, latitude: float, longitude: float, now_us: int) -> CellCopy:
        network, held = self._context.network, self._owner.get_cell(POSITION)
        is_near = held is not None and is_within_tolerance(network, held.value, latitude, longitude)
        point = held.value if held and is_near else quantize_position(network, latitude, longitude)
        if self._context.is_repeater:
            self._write_site(point, now_us)
        return self.write_cell(POSITION, point, now_us)

    def write_cell(self, kind: int, value: Any, now_us: int) -> CellCopy:
        cell = self._owner.get_cell(kind)
        if cell is None or cell.value != value or not self._owner.can_keep_version(kind, now_us):
            cell = self._owner.write_cell(kind, value, now_us)
            self._update_unacknowledged()
        return create_copy(self._context.network, cell)

    def write_links(self, levels: bytes, now_us: int) -> None:
        """Equal `levels` get a new version too, whose stamp shows that this repeater runs."""
        self._owner.write_cell(LINKS, levels, now_us)
        self._update_unacknowledged()

    def write_emergency(
        self, text: str | None, now_us: int, call_id: str | None = None
    ) -> CellCopy:
        """Raise a new call. A `text` of None clears the call of `call_id`, or else every call."""
        if text is None:
            value = self._calls.create_clear_value(call_id)
        else:
            self._emergency_limit.validate_call((text,), now_us)
            self._emergency_limit.spend_token((text,), now_us)
            value = self._calls.create_call_value(text)
        old = self._owner.get_cell(EMERGENCY)
        copy = self.write_cell(EMERGENCY, value, now_us)
        for receipt in self._calls.note_own_write(old, call_id is None, now_us):
            self._publish_record(receipt)
        if text is None and call_id is None:
            self._calls.note_clear_of_all_calls(now_us)
        self._update_unacknowledged()
        return copy

    def send_message(
        self,
        recipient: str,
        text: str,
        now_us: int,
        is_urgent: bool = False,
        needs_confirmation: bool = False,
    ) -> MessageId:
        if is_urgent:
            self._message_limit.validate_call((recipient, text), now_us)
        fix = self._owner.get_cell(POSITION)
        # The radio may have moved since a fix of an earlier boot.
        point = fix.value if is_urgent and fix and self.store.get_created_us(fix) >= 0 else None
        may_be_unknown = self._may_lack_walk_in(now_us)
        message = self._outbox.send_message(
            recipient, text, may_be_unknown, now_us, is_urgent, needs_confirmation, point
        )
        if is_urgent:
            self._message_limit.spend_token((recipient, text), now_us)
        self.confirmed.note_message(message)
        # The message may be all that leaves this boot, and too early to prove the boot by its age.
        if now_us <= TICK_US and (end := self._owner.get_cell(END)) and end.value is not None:
            self._owner.write_cell(END, None, now_us)
        self._report_evictions(now_us)
        self._update_unacknowledged()
        return message.id

    def change_roster(self, change: RosterChange, now_us: int) -> RosterEntry:
        """Repair finds no record of the future, so a lagging clock takes `previous_stamp`.

        An undated one does not, because its later stamps would pass for old dates.
        """
        cell = self.roster.sign_change(change, now_us)
        previous_us = change.previous_stamp * MILLISECOND_US
        mesh_us = now_us + self.clock.offset_us
        if previous_us > mesh_us + WALL_MARGIN_US and not mesh_us < MAX_UNDATED_US <= previous_us:
            self.roster.validate_clock_jump(previous_us, now_us)
            self.note_clock(previous_us, now_us)
        self._merge_signed_cell(cell, now_us, now_us, True)
        return self.roster.view_entry(change.address)

    def end_session(self, now_us: int) -> None:
        self._owner.end_session(now_us)
        self._update_unacknowledged()

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        if message_id.sender != self._context.address:
            return None
        if self.confirmed.masks.get(message_id) and not self.confirmed.compute_missing_mask(
            message_id
        ):
            return WriteState.DELIVERED
        if state := self._outbox.get_state(message_id[1:]):
            return state
        recovered = self.store.get_record(message_id)  # It was sent from a lost disk.
        has_receipt = isinstance(recovered, Message) and self.store.has_receipt(recovered)
        return WriteState.DELIVERED if has_receipt else None

    def get_confirmation(self, message_id: MessageId) -> ConfirmationView | None:
        message = self.store.rings[self._context.address].get(message_id[1:])
        if message is None or message.id != message_id or not message.needs_confirmation:
            return None
        has_receipt = self.get_message_state(message_id) is WriteState.DELIVERED
        return self.confirmed.view_message(message, has_receipt)

    def view_owner(self, member: Member, now_us: int) -> OwnerView:
        return self._calls.add_calls(self._view_cells(member, now_us))

    def _view_cells(self, member: Member, now_us: int) -> OwnerView:
        context = self._context
        if member.address != context.address:
            is_isolated = now_us > max(0, self._contact_us) + self.presence.catch_up_us
            return self.presence.view_owner(member, is_isolated, now_us)
        views = {
            kind: view_cell(context, self.store, context.address, kind, now_us)
            for kind in self.store.list_client_kinds(context.address)
        }
        cells = {k: view for k, view in views.items() if view and self._owner.is_readable(k)}
        last_known = {kind: view for kind, view in views.items() if view and kind not in cells}
        name = self.directory.get_roster_name(context.address)
        return OwnerView(
            member,
            OwnerState.ALIVE,
            0,
            cells,
            last_known=last_known,
            roster_name=name,
            is_revoked=self.is_revoked,
        )

    def review_timeouts(self, now_us: int) -> None:
        """Call this at `next_review_us`."""
        self.presence.review_owners(now_us)
        # A radio's first fix, which is due within a tick, cancels the notice at no cost.
        if (
            now_us > TICK_US
            and not self.is_ended
            and find_last_end(self.store, self._context.address)
        ):
            self._owner.write_cell(END, None, now_us)
            self._update_unacknowledged()
        self._gaps.review_holes(self._contact_us, now_us)
        if (links := self._outbox.list_unreported_links()) and not self._may_lack_walk_in(now_us):
            self._outbox.report_unknown_recipients(links)

    def note_clock(self, mesh_us: int | None, now_us: int) -> int:
        """Take another node's clock, or None if none is heard; return the size of the jump."""
        clock, was_set = self.clock, self.clock.is_set
        jump_us = clock.advance_to(clock.choose_time(mesh_us, now_us), now_us)
        if not was_set and (mesh_us is not None or clock.boot_wall_us is not None):
            self.presence.note_downtime(jump_us)
        if not was_set or jump_us > WALL_MARGIN_US:
            self.presence.jumped_us = now_us if was_set else DISTANT_PAST_US
            self.presence.lagging_offset_us = clock.offset_us - jump_us
            self._owner.note_clock(was_set)
            self._outbox.note_clock(now_us)
            if (loss_stamp := self._outbox.take_restore_bound(now_us)) is not None:
                self._write_loss(loss_stamp, now_us)
            self._report_evictions(now_us)
            self._update_unacknowledged()
        return jump_us

    def note_contact(self, sender: int, boot_id: int, sent_us: int, now_us: int) -> None:
        """Take an accepted frame."""
        if self._contact_us == DISTANT_PAST_US:
            self.first_contact_us = now_us
            self._owner.note_contact()
            for receipt in list(self._pending_receipts.values()):
                if receipt.owner == self._context.address:  # Older ones would outrank a low stamp.
                    stamp = self.clock.compute_stamp(now_us, SECOND_MS)
                    self._publish_record(receipt._replace(stamp=stamp))
        self._gaps.note_contact(self._contact_us, now_us)
        self._contact_us = now_us
        self.presence.note_contact(now_us)
        if self._boot_ids.get(sender) != boot_id:
            self._boot_ids[sender], self.presence.returned_us[sender] = boot_id, now_us
            self._identity_holders.note_boot(sender, boot_id)
        self.presence.note_alive((sender,), sent_us, now_us)

    def note_alive(self, addresses: Iterable[int], time_us: int, now_us: int) -> None:
        self.presence.note_alive(addresses, time_us, now_us)

    def merge_rows(self, rows: Sequence[Row], now_us: int) -> list[Row]:
        """Return the rows of other owners that have a new cell, or a later proof of their cells."""
        own_address = self._context.address
        for row in rows:
            if row.address == own_address:
                for cell in filter(None, (row.position, row.telemetry)):
                    self._merge_own_cell(cell, now_us)
                if self.is_ended or self.has_lost_disk:
                    self._update_unacknowledged()
        return self.presence.merge_rows(rows, now_us)

    def merge_record(self, record: Record, created_us: int, now_us: int) -> bool:
        """Return whether `record` is new. A message is synced before any later frame is sent."""
        old = self.store.get_record(record.key)
        if isinstance(record, Cell):
            self._merge_cell(record, created_us, now_us)
            if record.kind == EMERGENCY:
                self._calls.note_versions(cast(Cell | None, old), record, now_us)
            if record.owner == self._context.address and record.kind in (EMERGENCY, CALL_LOG):
                for receipt in self._calls.end_recovered_calls(self.clock.offset_us, now_us):
                    self._publish_record(receipt)
        elif isinstance(record, Message):
            self._merge_message(record, created_us, now_us)
        else:
            if self.store.add_receipt(record) and record.recipient == record.owner:
                self._calls.apply_end_receipts(record.owner, now_us)
            if record.owner == self._context.address:
                self._outbox.confirm_deliveries(record)
        is_new = self.store.get_record(record.key) != old
        if record.owner == self._context.address and is_new and not isinstance(record, Receipt):
            self._lower_intact_stamp(now_us)
        if record.owner == self._context.address or (is_new and self._pending_receipts):
            self._update_unacknowledged()
        if isinstance(record, Message):
            self._gaps.note_heard_message(record, created_us, is_new, now_us)
            if is_new:
                self.confirmed.note_message(record)
        return is_new

    def note_fragment(self, created_us: int, now_us: int) -> None:
        """Take a part of a record that is still incomplete."""
        self._gaps.note_fragment(created_us, now_us)

    def note_held_elsewhere(self, record: Record, holder: Holder = None) -> None:
        """Take proof that the relay `holder` holds `record`. It has synced any but a receipt."""
        holders, records = self._identity_holders, [record]
        if record.owner == self._context.address and (identity := self._owner.get_cell(MEMBER)):
            if record == identity:
                records += holders.note_identity_holder(holder)
            elif needs_identity(record) and record in self._list_pending_records():
                is_shown = holders.note_record_holder(record, holder, self._contact_us)
                records = [record] if is_shown else []
            holders.note_echo(holder, self._contact_us)
            self._update_unacknowledged()
        for each in records:
            self._acknowledge_record(each)

    def _acknowledge_record(self, record: Record) -> None:
        if isinstance(record, Receipt):
            if self._pending_receipts.get(record.key) != record:
                return
            del self._pending_receipts[record.key]
            self._context.defer_record(PENDING_RECEIPTS_KEY, list(self._pending_receipts.values()))
        elif isinstance(record, Cell) and record.kind in SIGNED_KINDS:
            self.roster.acknowledge_cell(record)
        elif record.owner != self._context.address:
            return
        elif isinstance(record, Cell) and record.kind == CALL_LOG:
            self._calls.acknowledge_log(record)
        elif isinstance(record, Cell):
            self._owner.acknowledge_cell(record)
        elif record.body is not None and record == self.unacknowledged.get(record.key):
            self._copied_messages[record.key] = record
        # No reader can decrypt or attribute a walk-in's message without its identity.
        while self._copied_messages and not self._owner.is_pending(MEMBER):
            key = next(iter(self._copied_messages))
            self._outbox.acknowledge_message(self._copied_messages.pop(key).link)
        self._update_unacknowledged()

    def note_lacked_elsewhere(self, missing: MissingMessages, now_us: int) -> None:
        """Take a relay's request for those messages."""
        self._gaps.note_lacked_messages(missing)

    def take_changes(self) -> list[tuple[Record | None, Record | None]]:
        """Return (old, new) for each change of the store since the last call, except row cells."""
        changes, self.store.changes = self.store.changes, []
        return changes

    def list_disowned_cells(self) -> list[Cell]:
        """Return the held cells that, by the last merged rows, their owners have lost."""
        return self.presence.disowned_cells

    def list_attachments(self, record: Record) -> tuple[Record, ...]:
        """Return what a node must get together with `record`, and merge before it."""
        if isinstance(record, Cell) and record.kind in DISPLACED_KINDS:
            return ()
        if isinstance(record, Cell):
            loss = None if is_urgent(record) else find_covering_loss(self.store, record)
            return *filter(None, [loss]), *list_cell_receipts(self.store, record)
        return () if isinstance(record, Receipt) else list_message_attachments(self.store, record)

    def list_missing_messages(self, sender: int, needs_all: bool) -> list[MissingMessages]:
        """Return what the messages for this node wait for; with `needs_all`, any message."""
        return self._gaps.list_missing_messages(sender, needs_all)

    def has_blocked_call(self, sender: int) -> bool:
        """Return whether an urgent message for this node waits for earlier ones of `sender`."""
        return self._inbox.has_blocked_call(sender)

    def get_row(self, address: int, form: Form, now_us: int) -> Row:
        """Return the held row in `form`, or in the fullest form that is held."""
        if address == self._context.address:
            return self._owner.get_row(form, now_us)
        return self.presence.get_row(address, form)

    def _start_session(self) -> None:
        context = self._context
        is_empty = not context.load_records("")
        version = context.load_record(RECORD_FORMAT_KEY, RECORD_FORMAT_VERSION if is_empty else 1)
        if version != RECORD_FORMAT_VERSION:
            raise ValueError(
                f"the records have format version={version}, not {RECORD_FORMAT_VERSION}"
            )
        boot_count = context.load_record(BOOT_COUNT_KEY, 0) + 1
        context.store_record(RECORD_FORMAT_KEY, version)
        context.store_record(BOOT_COUNT_KEY, boot_count)
        context.emit_event(SessionStarted(boot_count, context.session_id))

    def _may_lack_walk_in(self, now_us: int) -> bool:
        """A walk-in has been heard, or has an address within the roster's and may soon be."""
        is_starting = now_us < self.presence.catch_up_us
        end = max(self._context.network.roster, default=0) * is_starting
        return any(
            (heard_us > DISTANT_PAST_US or address < end) and not self.directory.get_member(address)
            for address, heard_us in enumerate(self.presence.heard_us)
        )

    def _write_site(self, point: tuple[int, int], now_us: int) -> None:
        scale = get_cell_size_m(self._context.network) / SITE_UNIT_M
        site, held = (round(point[0] * scale), round(point[1] * scale)), self._owner.get_cell(SITE)
        if held is None or math.dist(held.value, site) >= MIN_SITE_MOVE:
            self._owner.write_cell(SITE, site, now_us)
            self._update_unacknowledged()

    def _merge_cell(self, cell: Cell, created_us: int, now_us: int) -> None:
        owner, kind = cell[:2]
        if kind in SIGNED_KINDS:
            self._merge_signed_cell(cell, created_us, now_us, False)
        elif kind == CALL_LOG:
            self._calls.merge_log(cell, created_us, now_us)
        elif owner == self._context.address and kind != FORK and kind not in DISPLACED_KINDS:
            self._merge_own_cell(cell, now_us)
        elif kind in CLIENT_KINDS or kind == END:
            old, written_us = self.store.cells[kind][owner], self.store.written_us[kind][owner]
            if self.presence.merge_cell(cell, created_us, now_us) and old and kind in PLACE_KINDS:
                has_rebooted = self.presence.returned_us.get(owner, 0) > written_us
                self._displaced_places.note_replacement(old, cell, has_rebooted)
        elif is_newer_cell(cell, self.store.cells[kind][owner]):
            self.store.set_cell(cell, created_us)
            self.store.store_cell(cell)
            if kind == FORK and owner != self._context.address:
                self._inbox.note_fork(cell)
            elif kind == LOSS:
                self.presence.note_loss(owner, now_us)
                self._apply_loss(owner, now_us)
                self._displaced_places.publish_cells(owner)
            elif kind in DISPLACED_KINDS and owner == self._context.address:
                self._owner.move_place(cell, now_us)
            elif kind in DISPLACED_KINDS:
                self._displaced_places.publish_cells(owner)
            elif kind == MEMBER and not self.directory.is_on_roster(owner):
                is_first = self.directory.get_member(owner) is None
                self.presence.note_alive((owner,), created_us, now_us)
                self.directory.add_member(cell)
                self.presence.note_member(owner, is_first, now_us)
                self._outbox.seal_waiting_messages()
                self._update_unacknowledged()
                self.confirmed.note_walk_in()
                self._inbox.advance_cursor(owner, now_us)

    def _merge_own_cell(self, cell: Cell, now_us: int) -> None:
        """A disk that lacks a cell may lack messages. Converted stamps differ between holders."""
        held, loss = self._owner.get_cell(cell.kind), self._owner.get_cell(LOSS)
        self._owner.merge_cell(cell, now_us)
        if cell.stamp < 0 or not is_newer_cell(cell, held):
            return
        if self._report_loss(loss, cell.stamp, now_us) and (
            sent := self._outbox.find_send_since(cell.stamp)
        ):
            self._publish_record(Cell(sent.owner, FORK, sent.stamp, sent.session_id))

    def _report_loss(self, loss: Cell | None, recovered_stamp: int, now_us: int) -> bool:
        """Write the loss cell and return True, unless the earlier `loss` covers that stamp."""
        if is_new := loss is None or loss.stamp < recovered_stamp:
            self._owner.has_lost_disk = True
            self._outbox.announce_loss()
            bound = self._outbox.compute_loss_bound(recovered_stamp, now_us)
            self._write_loss(bound, now_us)
        return is_new

    def _write_loss(self, stamp: int, now_us: int) -> None:
        self._owner.report_loss(stamp, self._outbox.find_intact_stamp(stamp), now_us)
        self._apply_loss(self._context.address, now_us)
        self._lower_intact_stamp(now_us)

    def _lower_intact_stamp(self, now_us: int) -> None:
        """Call this after an own message or loss cell is merged, which may disprove the value."""
        loss = self._owner.get_cell(LOSS)
        if (
            loss
            and loss.value
            and (stamp := self._outbox.find_intact_stamp(loss.value)) != loss.value
        ):
            self._owner.report_loss(loss.stamp, stamp, now_us)

    def _merge_signed_cell(
        self, cell: Cell, created_us: int, now_us: int, is_written_here: bool
    ) -> None:
        directory, own_address = self.directory, self._context.address
        known = set(directory.list_addresses()) - directory.revoked_addresses
        revoked = set(directory.revoked_addresses)
        if not self.roster.merge_cell(cell, created_us, is_written_here):
            return
        new_addresses = {cell.owner} - known | directory.revoked_addresses - revoked
        for address in sorted(new_addresses - {own_address}):
            self.presence.note_member(address, address not in known, now_us)
        self._context.effects.changed_owners.append(cell.owner)
        self._outbox.seal_waiting_messages()
        self._update_unacknowledged()
        senders = self.store.rings.keys() if cell.owner == own_address else new_addresses
        for sender in sorted(senders - {own_address}):
            self._inbox.advance_cursor(sender, now_us)
            self._gaps.skip_expired_holes(sender, now_us)
            # So that the transport requests what a newly addressed message waits for.
            for message in self._inbox.blocked_messages.get(sender, [])[-1:]:
                self.store.changes.append((message, message))

    def _merge_message(self, message: Message, sent_us: int, now_us: int) -> None:
        store, sender = self.store, message.owner
        if sender == self._context.address:
            loss = self._owner.get_cell(LOSS)
            is_lost = self._outbox.merge_message(message, now_us)
            if is_lost and (sent := self._outbox.find_unrelated_send(message)):
                self._publish_record(Cell(sender, FORK, sent.stamp, sent.session_id))
            if is_lost:
                self._report_loss(loss, message.stamp, now_us)
                self._report_evictions(now_us)
            return
        self.presence.note_alive((sender,), sent_us, now_us)
        is_below_ring = store.is_below_ring(message)
        if is_below_ring and not (store.may_retain(message) or self._inbox.can_deliver(message)):
            self._inbox.note_superseded_message(message)
            if not store.may_retain(message):  # It has revealed no fork.
                return
        merged = store.insert_message(message)
        store.note_created(message, sent_us)
        self.presence.note_message(sender, now_us)
        if merged is not None:
            self._inbox.advance_cursor(sender, now_us)
            store.release_superseded_messages(merged)
            excess = [merged] if is_below_ring else store.list_excess_messages(merged)
            self._evict_messages(sender, excess, now_us)

    def _evict_messages(self, sender: int, messages: list[Message], now_us: int) -> None:
        for oldest in messages:
            self._gaps.resolve_message(oldest, now_us)
            self.store.evict_message(oldest)
            self._inbox.advance_cursor(sender, now_us)
        self._gaps.skip_expired_holes(sender, now_us)

    def _apply_loss(self, sender: int, now_us: int) -> None:
        """A new loss cell changes which messages are provably a whole ring behind."""
        self.store.reinstate_messages(sender)
        if message := next(iter(self.store.rings.get(sender, {}).values()), None):
            if sender == self._context.address:
                self._outbox.trim_ring(message)
            else:
                self._inbox.advance_cursor(sender, now_us)
                self._evict_messages(sender, self.store.list_excess_messages(message), now_us)

    def _report_evictions(self, now_us: int) -> None:
        """Readers wait without a timeout for whatever a message above the loss cell links to."""
        if loss := self._owner.get_cell(LOSS):
            stamp = self._outbox.find_unproven_eviction()
            if stamp is not None and stamp > loss.stamp:
                self._write_loss(stamp, now_us)

    def _publish_record(self, record: Receipt | Cell) -> None:
        """A fork cell needs no acknowledgement: each node that holds both branches makes one."""
        if isinstance(record, Cell):
            if is_newer_cell(record, self.store.cells[FORK][record.owner]):
                self.store.set_cell(record, DISTANT_PAST_US)
                self.store.store_cell(record)
        elif self.store.add_receipt(record):
            self._pending_receipts[record.key] = self.unacknowledged[record.key] = record
            self._context.store_record(PENDING_RECEIPTS_KEY, list(self._pending_receipts.values()))

    def _update_unacknowledged(self) -> None:
        for key in list(self._pending_receipts):
            if self.store.get_record(key) != self._pending_receipts[key]:
                del self._pending_receipts[key]  # Another node has sent a later one.
        records = self._list_pending_records()
        if identity := self._owner.get_cell(MEMBER):
            records = self._identity_holders.filter_pending_records(records, identity)
        self.unacknowledged = {
            each.key: each
            for each in records
            if each.key not in self._copied_messages and not is_row_cell(each)
        }

    def _list_pending_records(self) -> list[Record]:
        return [
            *self._owner.list_pending_cells(),
            *self._calls.list_pending_cells(),
            *self.roster.list_pending_cells(),
            *self._outbox.list_pending_messages(),
            *self._pending_receipts.values(),
        ]
