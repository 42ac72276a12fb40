"""The state of one client connection."""

import contextlib
import functools
import logging
import threading
from typing import Any

import msgspec

from cellmesh.client import NodeClient, RequestRefusedError
from cellmesh.client.model import (
    CellWrite,
    Change,
    InboxItem,
    InboxMessage,
    NodeInfo,
    NodeView,
    SentMessage,
)
from cellmesh.errors import InputError
from cellmesh.gateways.follower import (
    RECONNECT_INTERVAL_S,
    NodeFollower,
    NodeLocator,
)
from cellmesh.gateways.meshtastic.backlog import Backlog, EntryId, ReadState
from cellmesh.gateways.meshtastic.calls import CallReporter, list_version_keys
from cellmesh.gateways.meshtastic.commands import (
    PacketContext,
    PacketRefusedError,
    Write,
    convert_errors_to_refusals,
    execute_packet,
)
from cellmesh.gateways.meshtastic.connection import ClientConnection
from cellmesh.gateways.meshtastic.notices import NoticeFilter
from cellmesh.gateways.meshtastic.queries import answer_query
from cellmesh.gateways.meshtastic.read_tracker import ReadTracker
from cellmesh.gateways.meshtastic.schema import (
    BROADCAST_NODE_NUMBER,
    TEXT_PORT_NUMBERS,
    RoutingError,
    decode_message,
)
from cellmesh.gateways.meshtastic.short_names import assign_short_names
from cellmesh.gateways.meshtastic.translation import (
    Translator,
    encode_notification,
    encode_queue_status,
)
from cellmesh.gateways.meshtastic.waiting_clients import (
    UnacknowledgedPacket,
    WaitingClients,
    WaitState,
)
from cellmesh.gateways.meshtastic.waypoints import WaypointReporter
from cellmesh.gateways.place_log import PlaceLog

# From the handshake to the first forwarded packet. `meshtastic --info` aborts if its receiving
# thread handles a text while it prints the node list.
FORWARDING_DELAY_S = 2.0

logger = logging.getLogger(__name__)


class Session(NodeFollower):
    """The server's thread calls `handle_payload`. The follower starts at the first handshake."""

    def __init__(
        self,
        locator: NodeLocator,
        backlog: Backlog,
        waiting_clients: WaitingClients,
        place_log: PlaceLog,
        connection: ClientConnection,
    ) -> None:
        super().__init__(locator, ("nodes", "inbox", "writes", "place_writes"), FORWARDING_DELAY_S)
        self._backlog = backlog
        self._initial_read_state = ReadState()
        self._max_earlier_cursor = 0
        self._forwarded_entry_ids: list[EntryId] = []  # In the order of their forwarding.
        self._waiting_clients = waiting_clients
        self._expired_message_ids: frozenset[str] = frozenset()  # As in `ReadState`.
        self._connection = connection
        self._is_closed = False
        self._wait_state_lock = threading.Lock()  # `_lock` may be held during a blocked send.
        self._lock = threading.Lock()  # Guards the attributes below and the order of the output.
        self._translator = Translator(
            locator.address, assign_short_names(locator.read_node_names())
        )
        self._read_tracker = ReadTracker(connection)
        self._pending_config_id: int | None = None  # Of a handshake that waits for the node.
        self._reported_views: dict[int, NodeView] = {}
        self._notice_filter = NoticeFilter()
        self._place_log = place_log
        self._waypoint_reporter = WaypointReporter(place_log)
        self._call_reporter = CallReporter()
        inherited_state = waiting_clients.get_inherited_state()
        # Mostly those of commands that have exited. They keep their first deadline.
        self._retained_packets = [
            each
            for each in waiting_clients.list_retained_packets()
            if each not in inherited_state.packets
        ]
        self._unacknowledged_packets = [*inherited_state.packets, *self._retained_packets]
        self._read_tracker.has_sent_command = inherited_state.has_sent_command

    def handle_payload(self, payload: bytes, end_offset: int) -> None:
        """Handle the `ToRadio` message that ends at `end_offset` of the client's stream.

        A disconnection notice needs no action.
        """
        message = decode_message("ToRadio", payload)
        with self._lock:
            if not self._list_own_packets():
                self._read_tracker.record_frame(self._get_forwarded_state())
            if message.HasField("want_config_id"):
                self._handle_config_request(message.want_config_id)
            elif message.HasField("packet"):
                # A client that has seen one queue status waits for one after each packet.
                self._connection.send_payloads([encode_queue_status(message.packet.id)])
                self._handle_packet(message.packet, end_offset)
                self._read_tracker.renew_deadline()
            elif message.HasField("heartbeat"):
                self._connection.send_payloads([encode_queue_status()])
            self._store_wait_state()

    def handle_start(self) -> None:
        with self._backlog.closing_lock:
            self._initial_read_state = self._backlog.read_state

    def handle_connection(self, node: NodeClient, info: NodeInfo) -> None:
        self._max_earlier_cursor = self._initial_read_state.verify_cursor(node)
        with self._lock:
            self._translator.set_info(info)
            self._translator.record_request()
            with self._place_log.view_lock:
                views = node.list_nodes()
                self._record_places(views)
            for view in views:
                self._report_view(view)
            self._notice_filter.record_initial_views(views)
            for view in views:
                self._report_calls(node, view)
                self._report_unverified_cells(node, view)
            self._report_places()
            self._send_acknowledgements(node)
            for message in node.list_sent_messages():
                self._report_expiry(node, message)

    def handle_final_view(self, view: NodeView) -> None:
        if not self._connection.has_ended():
            with self._lock:
                self._report_view(view)

    def handle_change(self, node: NodeClient, change: Change) -> None:
        if self._connection.has_ended():  # A write would turn the orderly close into a reset.
            self.stop()
            return
        with self._lock:
            if isinstance(change, NodeView):
                self._place_log.record_view(change)
                # `change` can be older than the last handshake, and clients accept any position.
                with self._place_log.view_lock:
                    view = self._read_view(node, change.name)
                    self._record_places([view])
                self._report_calls(node, view)
                self._report_places()
                if view.state != "gone" or change.state == "gone":  # After the final view.
                    self._report_view(view)
                    self._report_unverified_cells(node, view)
            elif isinstance(change, SentMessage | CellWrite):
                self._send_acknowledgements(node)
                if isinstance(change, SentMessage):
                    self._report_expiry(node, change)
            elif isinstance(change, InboxItem):
                entry_id = (change.cursor, change.received_at)
                is_earlier = (
                    change.cursor <= self._max_earlier_cursor
                    or entry_id in self._initial_read_state.entry_ids
                )
                payloads = self._translator.encode_inbox_item(change, is_earlier)
                sent_at = change.sent_at if isinstance(change, InboxMessage) else None
                self._forward_text(node, payloads, change.sender_address, sent_at)
                self._forwarded_entry_ids.append(entry_id)

    def close(self) -> None:
        """Call when the client's stream has ended."""
        self.stop()
        if not self._list_own_packets():
            self._read_tracker.record_close(self._get_forwarded_state())
        self._waiting_clients.retain_packets(self._list_own_packets())
        self._is_closed = True
        self._store_wait_state()

    def advance_backlog(self) -> None:
        """Call after `close`. A client that left any data unread consumes nothing."""
        if (read_state := self._read_tracker.read_state) is not None:
            with self._backlog.closing_lock:
                if not self._connection.wait_for_reset():
                    self._backlog.merge_state(self._add_entry_ids(read_state))

    def _add_entry_ids(self, state: ReadState) -> ReadState:
        """Return `state` with the entries that were forwarded up to its position."""
        for count, entry_id in enumerate(self._forwarded_entry_ids, 1):
            if entry_id == state.position[1:]:
                entry_ids = frozenset(self._forwarded_entry_ids[:count])
                return msgspec.structs.replace(state, entry_ids=entry_ids)
        return state

    def _list_own_packets(self) -> list[UnacknowledgedPacket]:
        return [each for each in self._unacknowledged_packets if each not in self._retained_packets]

    def _store_wait_state(self) -> None:
        packets = tuple(self._list_own_packets())
        state = WaitState(packets, self._read_tracker.may_wait_for_command)
        with self._wait_state_lock:
            self._waiting_clients.set_state(self, WaitState() if self._is_closed else state)

    def _get_forwarded_state(self) -> ReadState:
        return ReadState(self.inbox_position, self._expired_message_ids)

    def _read_view(self, node: NodeClient, name: str) -> NodeView:
        self._translator.record_request()
        return node.get_node(name)

    def _forward_text(
        self,
        node: NodeClient,
        payloads: list[bytes],
        sender_address: int,
        sent_at: float | None = None,
    ) -> None:
        # Clients take a text's arrival as `last_heard`, although its sender may be gone.
        if sender_view := self._reported_views.get(sender_address):
            try:
                sender_view = self._read_view(node, sender_view.name)
            except RequestRefusedError:  # The node has forgotten this walk-in.
                sender_view = msgspec.structs.replace(
                    sender_view, last_heard_s=None, position=None, telemetry=None
                )
            payloads += self._translator.encode_last_heard(sender_view, sent_at)
        self._read_tracker.record_text(self._get_forwarded_state())
        self._connection.send_payloads(payloads)

    def _handle_config_request(self, config_id: int) -> None:
        self._read_tracker.record_config_request(config_id)
        if self._pending_config_id is not None:
            self._pending_config_id = config_id
            return
        try:
            self._send_handshake(config_id)
        except InputError as error:
            # The official client often fails if its connection is closed during the handshake.
            logger.warning("A handshake waits for the node: %s", error)
            self._pending_config_id = config_id
            threading.Thread(target=self._retry_handshake, daemon=True).start()

    def _retry_handshake(self) -> None:
        while not self._stop_event.wait(RECONNECT_INTERVAL_S):
            with self._lock, contextlib.suppress(InputError):
                assert self._pending_config_id is not None
                self._send_handshake(self._pending_config_id)
                self._pending_config_id = None
                return

    def _send_handshake(self, config_id: int) -> None:
        self._translator.record_request()
        with self.locator.connect() as node:
            info, views = node.get_info(), node.list_nodes()
        self._translator.set_info(info)
        self._translator.channels = info.channels
        self._reported_views = {view.address: view for view in views}
        for view in views:
            self._record_own_calls(view)
        self._connection.send_payloads(self._translator.encode_handshake(config_id, views))
        if not self.is_started():
            self._read_tracker.renew_deadline()
            self.start()

    def _handle_packet(self, packet: Any, end_offset: int) -> None:
        if packet.decoded.portnum not in TEXT_PORT_NUMBERS:
            self._read_tracker.has_sent_command = True
        context = PacketContext(
            self._translator.channels,
            self._connection.max_input_age_s,
            functools.partial(self._was_call_known, end_offset),
        )
        try:
            with convert_errors_to_refusals(), self.locator.connect() as node:
                responses = answer_query(node, self._translator, packet)
                write, warning = (
                    execute_packet(node, packet, context) if responses is None else (None, None)
                )
        except PacketRefusedError as error:
            logger.warning("Refused a packet: %s", error)
            self._connection.send_payloads(
                self._translator.encode_refusal(packet.id, error.routing_error, str(error))
            )
            return
        if isinstance(write, CellWrite) and isinstance(write.value, dict):
            self._call_reporter.record_own_calls(filter(None, [write.value.get("call_id")]), 0)
        if warning:
            logger.warning(warning)
            self._connection.send_payloads([encode_notification(packet.id, warning)])
        if responses is not None:
            self._connection.send_payloads(responses)
        elif write is None:  # It took effect without a write that another node must hold.
            sender = self._translator.node_number
            payload = self._translator.encode_acknowledgement(packet.id, sender)
            self._connection.send_payloads([payload])
        else:
            unacknowledged_packet = UnacknowledgedPacket(packet.id, packet.to, write)
            if payloads := self._encode_reply(unacknowledged_packet, write):
                self._connection.send_payloads(payloads)
            else:
                self._unacknowledged_packets.append(unacknowledged_packet)

    def _report_view(self, view: NodeView) -> None:
        if view.state == "alive":
            self._notice_filter.record_view(view)
        previous = self._reported_views.get(view.address)
        if previous is None or _get_revision(previous) != _get_revision(view):
            self._connection.send_payloads(self._translator.encode_node_update(previous, view))
            self._reported_views[view.address] = view
        if previous and previous.channels != view.channels and view.name == self.locator.node_name:
            self._connection.send_payloads(self._translator.encode_channel_notice(view.channels))

    def _record_places(self, views: list[NodeView]) -> None:
        """`views` are current, so they count even with lower versions, as after a restore."""
        for view in views:
            self._place_log.record_view(view, self._translator.convert_age)

    def _report_places(self) -> None:
        if payloads := self._waypoint_reporter.encode_changes():
            self._place_log.flush()  # First, or a restart could miss the deletion of a sent one.
            self._connection.send_payloads(payloads)

    def _report_expiry(self, node: NodeClient, message: SentMessage) -> None:
        if not message.is_expired or message.message_id in self._expired_message_ids:
            return
        is_earlier = message.message_id in self._initial_read_state.expired_message_ids
        addresses = {view.name: view.address for view in self._reported_views.values()}
        addresses.update((name, each) for each, name in enumerate(self.locator.node_names))
        address = addresses.get(message.recipient, self.locator.address)  # Or it is a channel.
        payload = self._translator.encode_expiry_notice(message, address, is_earlier)
        self._forward_text(node, [payload], address)
        self._expired_message_ids |= {message.message_id}

    def _report_calls(self, node: NodeClient, view: NodeView) -> None:
        """`view` must be current: an older one would end a call that is active."""
        read_keys = self._initial_read_state.expired_message_ids
        self._record_own_calls(view)
        for notice in self._call_reporter.generate_notices(view, read_keys):
            payloads = self._translator.encode_call_notice(view.address, notice)
            self._forward_text(node, payloads, view.address)
            self._expired_message_ids |= {notice.key}
        if version_keys := list_version_keys(view):
            self._expired_message_ids |= set(version_keys)

    def _was_call_known(self, packet_end_offset: int, call_id: str) -> bool:
        """If not, the packet's refusal tells the client of the call."""
        self._call_reporter.record_own_calls([call_id], self._connection.count_input_bytes())
        return self._call_reporter.was_known(call_id, packet_end_offset)

    def _record_own_calls(self, view: NodeView) -> None:
        if view.address == self.locator.address:
            call_ids = (call.call_id for call in view.calls)
            self._call_reporter.record_own_calls(call_ids, self._connection.count_input_bytes())

    def _report_unverified_cells(self, node: NodeClient, view: NodeView) -> None:
        key = self._notice_filter.get_key(view)
        if key is None or key in self._expired_message_ids:
            return
        is_earlier = key in self._initial_read_state.expired_message_ids
        payload = self._translator.encode_unverified_notice(view, key, is_earlier)
        self._forward_text(node, [payload], view.address)
        self._expired_message_ids |= {key}

    def _send_acknowledgements(self, node: NodeClient) -> None:
        for packet in list(self._unacknowledged_packets):
            if payloads := self._encode_reply(packet, _refresh_write(node, packet.write)):
                self._read_tracker.renew_deadline()
                self._unacknowledged_packets.remove(packet)
                self._connection.send_payloads(payloads)
        self._store_wait_state()

    def _encode_reply(self, packet: UnacknowledgedPacket, write: Write | None) -> list[bytes]:
        """Clients use only the first acknowledgement, so a direct message gets none until it is
        delivered. Any other write gets the local node's, which clients do not report as delivery.
        """
        is_direct = isinstance(write, SentMessage) and packet.recipient != BROADCAST_NODE_NUMBER
        if write is None or write.state == "unknown":
            reason = "the node has lost its record of this write, which may not arrive"
        elif write.state == "delivered" or (write.state == "acknowledged" and not is_direct):
            sender = packet.recipient if is_direct else self._translator.node_number
            return [self._translator.encode_acknowledgement(packet.packet_id, sender)]
        elif isinstance(write, SentMessage) and write.is_expired:
            reason = f"the message to {write.recipient} expired without a receipt"
        elif write.state == "superseded":
            reason = "a newer value replaced this one before another node held it"
        else:
            return []
        return self._translator.encode_refusal(
            packet.packet_id, RoutingError.MAX_RETRANSMIT, reason
        )


def _refresh_write(node: NodeClient, write: Write) -> Write | None:
    """Return `write` in its current state, or None if the node no longer has a record of it."""
    try:
        if isinstance(write, SentMessage):
            return node.get_sent_message(write.message_id)
        return msgspec.structs.replace(write, state=node.get_cell_state(write))
    except RequestRefusedError:
        return None


def _get_revision(view: NodeView) -> tuple[object, ...]:
    cells = (view.display_name, view.position, view.telemetry)
    return (
        view.state,
        view.roster_name,
        view.is_revoked,
        view.channels,
        *(cell.version if cell else None for cell in cells),
    )
