"""The node API: the requests that one node process serves. See docs/client-api.md."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Iterator, Sequence
from typing import assert_never, get_args

from msgspec.structs import replace

from cellmesh.analysis.history.recorder import NodeRecorder
from cellmesh.analysis.history.schema import Copy, MessageKey
from cellmesh.client import requests
from cellmesh.client.connection import UnavailableError
from cellmesh.client.directory import DataDirectory, Manifest
from cellmesh.client.model import (
    API_VERSION,
    CellName,
    CellWrite,
    Change,
    Confirmation,
    InboxItem,
    MessageState,
    NodeInfo,
    NodeView,
    SentMessage,
)
from cellmesh.client.places import list_places
from cellmesh.errors import InputError
from cellmesh.live import views
from cellmesh.live.api_server import Stream
from cellmesh.live.cell_states import CellStates
from cellmesh.live.cursors import count_read_entries
from cellmesh.live.messages import WriteId
from cellmesh.live.node_driver import NodeDriver
from cellmesh.live.node_store import NodeStore
from cellmesh.live.places import PlaceEditor
from cellmesh.live.roster_api import RosterApi, list_numbers, resolve_numbered_name
from cellmesh.live.subscriptions import Subscriber
from cellmesh.node import writes
from cellmesh.node.host import NodeUnavailableError, WriteResult
from cellmesh.protocol import effects as events
from cellmesh.protocol.interface import AlertingNode, MeshNode, OwnerState, WriteState
from cellmesh.protocol.roster_interface import RosterEntry
from cellmesh.protocol.values import CellCopy, MessageId, WriteRefusedError

# The cells that the scenario writes periodically, unless a client has set them.
_PERIODIC_CELLS: dict[type, str] = {
    writes.PositionWrite: "position",
    writes.TelemetryWrite: "telemetry",
}

_logger = logging.getLogger(__name__)


class SentMessageRecorder(NodeRecorder):
    """Keeps no history. It adds each sent message to the transaction that stores its body."""

    def __init__(self, store: NodeStore) -> None:
        super().__init__(lambda chunk: None)
        self._store = store
        self._is_sent = False  # The last send was not refused.

    def record_send(self, time_us: int, message: MessageKey, recipient: str, text: str) -> None:
        self._is_sent = True
        self._store.add_sent_message(
            SentMessage(views.format_message_id(message), time.time(), recipient, text, "pending")
        )

    def record_refused_send(self, time_us: int, recipient: str, text: str) -> None:
        self._is_sent = False

    def record_flags(self, time_us: int, is_urgent: bool, needs_confirmation: bool) -> None:
        """`NodeApi` fills the confirmation in before any client sees it."""
        if self._is_sent and (is_urgent or needs_confirmation):
            confirmation = Confirmation(0, 0, ()) if needs_confirmation else None
            self._store.flag_last_message(is_urgent, confirmation)

    def _record_copies(self, time_us: int, copies: Sequence[Copy], is_shown: int) -> None:
        pass


class NodeApi:
    def __init__(
        self, driver: NodeDriver, store: NodeStore, directory: DataDirectory, manifest: Manifest
    ) -> None:
        self._driver = driver
        self._host = driver.host
        self._store = store
        self._manifest = manifest
        self._member = driver.host.provisioning.member
        self._cell_states = CellStates(store)
        self._roster = RosterApi(directory, manifest, self._get_node)
        self._subscribers: set[Subscriber] = set()
        self._shown_copies = defaultdict[int, dict[int, CellCopy]](dict)  # By owner and kind.
        self._own_copies: dict[int, CellCopy] = {}  # By kind.
        self._site_write: writes.Write | None = None  # A repeater's position in the scenario.
        # A provisioned radio gets a position only if it is a repeater or a base.
        self._is_stationary = self._member.kind == "repeater" or directory.radio_path.exists()
        self._host.effects_observer = self._observe_effects

    def reconcile_write_states(self) -> None:
        """Call after boot: the last boot may have ended between the node's sync and the API's."""
        node, now_us = self._get_node()
        own_view = node.get_owner(now_us, self._member.address)
        for cell in own_view.cells.values() if own_view else ():
            self._own_copies[cell.copy.kind] = cell.copy
            self._cell_states.record_boot(cell.copy)
        for message_id in self._store.sent_messages:
            self._update_confirmation(views.parse_message_id(message_id))
            state = node.get_message_state(views.parse_message_id(message_id))
            if state is None:
                self._store.expire_message(message_id)
            elif state in (WriteState.ACKNOWLEDGED, WriteState.DELIVERED):
                self._store.advance_message_state(
                    message_id, "delivered" if state is WriteState.DELIVERED else "acknowledged"
                )
        self._store.sync()

    def is_write_obsolete(self, write: writes.Write, write_id: WriteId, is_repeated: bool) -> bool:
        """Return whether `write` is stored, or is repeated after a client's later status.

        A mesh that is restored from a backup of a running one plays some stored writes again.
        """
        is_status = isinstance(write, writes.StatusWrite)
        is_replaced = is_repeated and is_status and write_id[0] < self._store.client_status_time_us
        return is_replaced or write_id <= self._store.last_write_id

    def submit_workload_write(self, write: writes.Write, write_id: WriteId | None = None) -> None:
        def log_refusal(result: WriteResult) -> None:
            if write_id and isinstance(result, Exception):
                _logger.warning(
                    "the scenario's write at time_s=%g is refused by node %r: %s",
                    *(write_id[0] / 1e6, self._member.name, result),
                )

        if isinstance(write, writes.PositionWrite) and self._is_stationary:
            self._site_write = write
        if _PERIODIC_CELLS.get(type(write)) not in self._store.settings.manual_cells:
            self._submit_write(write, log_refusal, write_id)

    async def handle_request(self, request: requests.NodeRequest) -> object:
        node, now_us = self._get_node()
        match request:
            case requests.GetInfo():
                return self._get_info(node, now_us)
            case requests.ListNodes():
                return [views.convert_owner(owner, now_us) for owner in node.list_owners(now_us)]
            case requests.GetNode(name):
                if owner := node.get_owner(now_us, self._roster.resolve_address(name)):
                    return views.convert_owner(owner, now_us)
                raise InputError(f"node {self._member.name!r} has not heard of {name!r}")
            case requests.SetPosition(latitude, longitude):
                return await self._write(writes.PositionWrite(latitude, longitude))
            case requests.SetTelemetry(battery_percent, temperature_c):
                return await self._write(writes.TelemetryWrite(battery_percent, temperature_c))
            case requests.SetStatus(text):
                return await self._write(writes.StatusWrite(text))
            case requests.SetDisplayName(text):
                return await self._write(writes.DisplayNameWrite(text))
            case requests.SetEmergency(text):
                return await self._write(writes.EmergencyWrite(text))
            case requests.ClearEmergency(call_id):
                return await self._write(writes.EmergencyWrite(None, call_id))
            case requests.SetPlace():
                editor = PlaceEditor(self._member.address, _list_place_views(node, now_us))
                return await self._write(editor.plan_change(request))
            case requests.DeletePlace():
                editor = PlaceEditor(self._member.address, _list_place_views(node, now_us))
                return [await self._write(each) for each in editor.plan_deletion(request)][-1]
            case requests.ListPlaces():
                return list_places(_list_place_views(node, now_us))
            case requests.SendMessage():
                return await self._send_message(request)
            case requests.ReleaseCell(cell):
                # A repeater gets its position from the scenario only once, after its boot.
                if cell == "position" and self._site_write:
                    await self._write(self._site_write)
                self._store.set_cell_manual(cell, False)
                self._store.sync()
                return None
            case requests.GetCellState(cell, version):
                self._store.sync()  # So that a crash cannot undo an acknowledgement once told.
                return self._cell_states.get_state(cell, version)
            case requests.GetSentMessage(message_id):
                if message_id not in self._store.sent_messages:
                    raise InputError(f"{message_id=} is not among this node's sent messages")
                return self._store.sent_messages[message_id]
            case requests.ListSentMessages():
                return list(self._store.sent_messages.values())
            case requests.ReadInbox(limit=limit):
                return self._read_inbox(self._count_read_entries(request), limit)
            case requests.Subscribe(topics):
                subscriber = Subscriber(topics, self._count_read_entries(request))
                return Stream(self._generate_changes(subscriber))
            case requests.ExportDatabase():
                return self._store.export_database()
            case requests.GetRoster():
                return self._roster.get_roster()
            case requests.ValidateAddition():
                return self._roster.validate_addition(request)
            case requests.AddRadio() | requests.SetRadio() | requests.RevokeRadio():
                write = writes.RosterWrite(self._roster.create_change(request))
                entry = await self._complete_write(write)
                assert isinstance(entry, RosterEntry)
                return self._roster.convert_entry(entry)
            case _:
                assert_never(request)

    def _get_node(self) -> tuple[MeshNode, int]:
        """Return the node and the reading of its monotonic clock."""
        time_us = self._driver.advance_to_now()
        assert self._host.node is not None  # The process exits when its node stops.
        return self._host.node, self._host.clock.to_monotonic_us(time_us)

    def _get_info(self, node: MeshNode, now_us: int) -> NodeInfo:
        self._store.write_checkpoint()
        own_view = node.get_owner(now_us, self._member.address)
        return NodeInfo(
            api_version=API_VERSION,
            address=self._member.address,
            name=self._member.name,
            kind=self._member.kind,
            channels=(own_view.member if own_view else self._member).channels,
            protocol=self._manifest.protocol,
            speed=self._driver.clock.speed,
            uptime_s=now_us / 1e6,
            inbox_id=self._store.settings.inbox_id,
            inbox_cursor=self._store.read_newest_cursor(),
            rejected_frame_count=node.rejected_frame_count,
            frame_lateness_counts=self._driver.frame_lateness_counts,
            inbox_size=self._store.get_inbox_size(),
            max_sequential_cursor=self._store.settings.max_sequential_cursor or 0,
            max_reused_cursor=self._store.settings.max_reused_cursor,
            restored_cursor=self._store.settings.restored_cursor,
            migrated_inbox=self._store.settings.migrated_inbox,
            boot_ids=self._store.settings.boot_ids,
            recovered_cells=tuple(
                each for each in get_args(CellName) if each in self._store.get_recovered_cells()
            ),
            received_airtime_s=self._driver.received_airtime_us / 1e6,
            transmitted_airtime_s=self._driver.transmitted_airtime_us / 1e6,
            has_call_ids=True,
        )

    def _resolve_recipient(self, recipient: str) -> str:
        """Return the provisioned spelling of a node's or a channel's name."""
        if not recipient.startswith("#"):
            try:
                return self._get_name(self._roster.resolve_address(recipient))
            except InputError:
                for channel in self._list_channels():
                    if _get_name_parts(channel) == _get_name_parts(recipient):
                        message = f"unknown node {recipient!r}; did you mean {channel!r}?"
                        raise InputError(message) from None
                raise
        if recipient in self._member.channels:
            return recipient
        return resolve_numbered_name("channel", recipient, self._list_channels())

    def _get_name(self, address: int) -> str:
        assert self._host.node is not None
        return self._roster.get_name(self._host.node, address)

    def _list_channels(self) -> list[str]:
        node, now_us = self._get_node()
        owners = node.list_owners(now_us)
        return sorted({name for owner in owners for name in owner.member.channels})

    def _count_read_entries(self, request: requests.ReadInbox | requests.Subscribe) -> int:
        if request.after_cursor is None and request.after_received_at is None:
            return self._store.get_inbox_size()
        return count_read_entries(self._store, request.after_cursor or 0, request.after_received_at)

    def _read_inbox(self, start_index: int, limit: int) -> list[InboxItem]:
        self._store.write_checkpoint()
        items = map(views.convert_inbox_entry, self._store.read_inbox(start_index, limit))
        # The protocol stores a placeholder for a walk-in whose name it has not heard yet.
        return [
            replace(item, sender=self._get_name(item.sender_address), ordinal=ordinal)
            for ordinal, item in enumerate(items, start_index + 1)
        ]

    async def _send_message(self, request: requests.SendMessage) -> CellWrite | SentMessage:
        text, idempotency_key = request.text, request.idempotency_key
        flags = (request.urgent, request.confirm)
        if any(flags) and not isinstance(self._host.node, AlertingNode):
            raise InputError(f"protocol {self._manifest.protocol!r} has neither urgent nor confirm")
        if not text.strip():
            raise InputError("text is empty")
        recipient = self._resolve_recipient(request.recipient)
        if idempotency_key and (message := self._store.find_sent_message(idempotency_key)):
            if (message.recipient, message.text) != (recipient, text):
                raise InputError(f"{idempotency_key=} was used with another recipient or text")
            if (message.urgent, message.confirmation is not None) != flags:
                raise InputError(f"{idempotency_key=} was used with another urgent or confirm")
            return message
        # A live host stores a write before `_write` first awaits, so no other send takes the key.
        self._store.next_idempotency_key = idempotency_key
        try:
            return await self._write(writes.MessageSend(recipient, text, *flags))
        finally:
            self._store.next_idempotency_key = None

    async def _complete_write(self, write: writes.Write) -> CellCopy | MessageId | RosterEntry:
        future: asyncio.Future[WriteResult] = asyncio.Future()
        self._submit_write(write, future.set_result)
        result = await future
        if isinstance(result, WriteRefusedError):
            raise InputError(str(result))
        if isinstance(result, NodeUnavailableError):
            raise UnavailableError(str(result))
        return result

    async def _write(self, write: writes.Write) -> CellWrite | SentMessage:
        result = await self._complete_write(write)
        assert not isinstance(result, RosterEntry)
        if isinstance(result, MessageId):
            return self._store.sent_messages[views.format_message_id(result)]
        if cell := _PERIODIC_CELLS.get(type(write)):
            self._store.set_cell_manual(cell, True)
        if isinstance(write, writes.StatusWrite):
            self._store.set_client_status_time(self._driver.clock.read_us())
        self._store.sync()  # Of the setting, and of the record in `_cell_states`.
        return self._cell_states.describe_write(result)

    def _submit_write(
        self,
        write: writes.Write,
        callback: Callable[[WriteResult], None],
        write_id: WriteId | None = None,
    ) -> None:
        def handle_result(result: WriteResult) -> None:
            if isinstance(result, MessageId):
                self._update_confirmation(result)
                self._notify_message(result)
            callback(result)

        time_us = self._driver.advance_to_now()  # First, since its timers may sync.
        if write_id:
            self._store.set_last_write_id(write_id)
        self._host.write(time_us, write, handle_result)
        self._driver.update_timer()

    async def _generate_changes(self, subscriber: Subscriber) -> AsyncGenerator[list[Change], None]:
        self._subscribers.add(subscriber)
        try:
            while True:
                # First, since it runs the due timers, and those may report a changed owner gone.
                node, now_us = self._get_node()
                addresses, changed_writes = subscriber.take_changes()
                if changed_writes:
                    self._store.sync()  # As for `GetCellState`.
                owners = (node.get_owner(now_us, address) for address in addresses)
                changed_views = [views.convert_owner(owner, now_us) for owner in owners if owner]
                items: list[InboxItem] = []
                if "inbox" in subscriber.topics:
                    items = self._read_inbox(subscriber.inbox_index, requests.MAX_INBOX_PAGE_SIZE)
                    subscriber.inbox_index += len(items)
                yield [*items, *changed_writes, *self._take_views(subscriber, changed_views)]
                if len(items) < requests.MAX_INBOX_PAGE_SIZE:
                    await subscriber.has_changes.wait()
        finally:
            self._subscribers.remove(subscriber)

    def _take_views(
        self, subscriber: Subscriber, changed_views: list[NodeView]
    ) -> Iterator[Change]:
        """Coalescing must not hide an owner's last writes behind its gone report."""
        for view in changed_views:
            copies = subscriber.final_copies.pop(view.address, None)
            if copies and view.state == OwnerState.GONE:
                yield views.create_final_view(view, copies)
            late_copies = subscriber.late_copies.pop(view.address, None)
            if late_copies and view.state == OwnerState.GONE:
                yield views.add_late_cells(view, late_copies.values())
            else:
                yield view

    def _observe_effects(self, time_us: int, effects: events.Effects) -> None:
        for copy in effects.shown_copies:
            self._shown_copies[copy.owner][copy.kind] = copy
        self._notify_owners([copy.owner for copy in effects.shown_copies] + effects.changed_owners)
        for subscriber in self._subscribers:
            subscriber.notify_late_copies(effects.held_copies)  # Only a gone view has them.
        has_roster_changed = False
        for event in effects.events:
            match event:
                case events.CellStored(copy):
                    self._cell_states.record_store(event, copy.kind not in self._own_copies)
                    if previous := self._own_copies.get(copy.kind):
                        write = self._cell_states.describe_write(previous)
                        if write.state == "superseded":
                            self._notify_replaced_write(write)
                    self._own_copies[copy.kind] = copy
                    self._notify_owners([copy.owner])
                    self._notify_write(self._cell_states.describe_write(copy))
                case events.CellAcknowledged(copy):
                    first_version = self._cell_states.record_acknowledgement(copy)
                    write = self._cell_states.describe_write(copy)
                    if first_version not in (None, write.version):
                        self._notify_replaced_write(replace(write, version=first_version))
                    if self._cell_states.is_current(copy):
                        self._notify_write(write)
                    else:
                        self._notify_replaced_write(write)
                case events.MessageAcknowledged(message_id):
                    self._advance_message(message_id, "acknowledged")
                case events.MessageConfirmed(message_id):
                    if self._update_confirmation(message_id):
                        self._notify_message(message_id)
                case events.RosterChanged():
                    has_roster_changed = True
                case events.ReceiptReceived(message_id):
                    self._advance_message(message_id, "delivered")
                case events.MessageExpired(message_id):
                    if self._store.expire_message(views.format_message_id(message_id)):
                        self._notify_message(message_id)
                case events.RecipientUnknown(message_id):
                    if self._store.flag_unknown_recipient(views.format_message_id(message_id)):
                        self._notify_message(message_id)
                case events.OwnerGone(owner):
                    final_copies = self._shown_copies.pop(owner, {}).values()
                    for subscriber in self._subscribers:
                        subscriber.notify_gone_owner(owner, final_copies)
                case events.MessageDelivered() | events.GapNoticed() | events.HistoryReset():
                    for subscriber in self._subscribers:
                        subscriber.notify_inbox()
        for key in list(self._store.sent_messages) if has_roster_changed else ():
            if self._update_confirmation(message_id := views.parse_message_id(key)):
                self._notify_message(message_id)

    def _notify_owners(self, addresses: list[int]) -> None:
        for subscriber in self._subscribers:
            subscriber.notify_owners(addresses)

    def _update_confirmation(self, message_id: MessageId) -> bool:
        """Return whether the stored message changed."""
        node, key = self._host.node, views.format_message_id(message_id)
        message = self._store.sent_messages.get(key)
        if not (message and message.confirmation and isinstance(node, AlertingNode)):
            return False
        if (view := node.get_confirmation(message_id)) is None:
            return False
        missing = tuple(map(self._get_name, view.missing))
        if not (any(view) or message.recipient.startswith("#")):
            missing = (message.recipient,)  # A walk-in that the node has not heard of.
        count = len(view.confirmed)
        return self._store.set_confirmation(key, Confirmation(count, count + len(missing), missing))

    def _advance_message(self, message_id: MessageId, state: MessageState) -> None:
        if self._store.advance_message_state(views.format_message_id(message_id), state):
            self._notify_message(message_id)

    def _notify_message(self, message_id: MessageId) -> None:
        self._store.sync()
        self._notify_write(self._store.sent_messages[views.format_message_id(message_id)])

    def _notify_replaced_write(self, write: CellWrite) -> None:
        for subscriber in self._subscribers:
            subscriber.notify_replaced_write(write)

    def _notify_write(self, write: CellWrite | SentMessage) -> None:
        for subscriber in self._subscribers:
            subscriber.notify_write(write)


def _list_place_views(node: MeshNode, now_us: int) -> list[NodeView]:
    owners = filter(views.has_places, node.list_owners(now_us))
    return [views.convert_owner(owner, now_us) for owner in owners]


def _get_name_parts(name: str) -> tuple[str, list[int]]:
    """Return the letters and the numbers, which "crew 1" shares with "#crew-01"."""
    return "".join(filter(str.isalpha, name.casefold())), list_numbers(name)
