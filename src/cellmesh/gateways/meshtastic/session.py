"""The state of one client connection."""

import logging
import math
import threading
import time
from dataclasses import dataclass
from typing import Any

import msgspec

from cellmesh.client import NodeClient, RequestRefusedError
from cellmesh.client.model import CellWrite, Change, NodeInfo, NodeView, SentMessage
from cellmesh.gateways.follower import InboxPosition, NodeFollower, NodeLocator
from cellmesh.gateways.meshtastic.backlog import Backlog, ReadState
from cellmesh.gateways.meshtastic.commands import (
    PacketRefusedError,
    Write,
    convert_errors_to_refusals,
    execute_packet,
)
from cellmesh.gateways.meshtastic.connection import ClientConnection
from cellmesh.gateways.meshtastic.queries import answer_query
from cellmesh.gateways.meshtastic.schema import (
    BROADCAST_NODE_NUMBER,
    ONLY_NODES_CONFIG_ID,
    RoutingError,
    decode_message,
)
from cellmesh.gateways.meshtastic.short_names import assign_short_names
from cellmesh.gateways.meshtastic.translation import Translator, encode_queue_status

# The backlog advances only for a client that stays this long after its handshake and its last
# acknowledgement, because `meshtastic --info` and `--sendtext --ack` print no received messages.
MIN_READER_DURATION_S = 5.0
# From the handshake to the first forwarded packet. `meshtastic --info` aborts if its receiving
# thread handles a text while it prints the node list.
FORWARDING_DELAY_S = 2.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class UnacknowledgedPacket:
    packet_id: int
    recipient: int  # A node number.
    write: Write


class Session(NodeFollower):
    """The server's thread calls `handle_payload`. The follower starts at the first handshake."""

    def __init__(
        self, locator: NodeLocator, backlog: Backlog, connection: ClientConnection
    ) -> None:
        super().__init__(locator, ("nodes", "inbox", "writes"), FORWARDING_DELAY_S)
        self._backlog = backlog
        self._reader_deadline_s = math.inf
        self._is_phone_app = False
        self._expired_message_ids: frozenset[str] = frozenset()  # Whose notices were handled.
        self._read_state: ReadState | None = None  # Valid unless the connection is reset.
        self._short_names = assign_short_names(locator.node_names)
        self._connection = connection
        self._lock = threading.Lock()  # Guards the attributes below and the order of the output.
        with locator.connect() as node:
            self._translator = Translator(node.get_info(), self._short_names)
        self._reported_views: dict[int, NodeView] = {}
        self._unacknowledged_packets: list[UnacknowledgedPacket] = []

    def handle_payload(self, payload: bytes) -> None:
        """Handle one `ToRadio` message. A disconnection notice needs no action."""
        message = decode_message("ToRadio", payload)
        with self._lock:
            self._update_read_state()
            if message.HasField("want_config_id"):
                self._send_handshake(message.want_config_id)
            elif message.HasField("packet"):
                # A client that has seen one queue status waits for one after each packet.
                self._connection.send_payloads([encode_queue_status(message.packet.id)])
                self._handle_packet(message.packet)
            elif message.HasField("heartbeat"):
                self._connection.send_payloads([encode_queue_status()])

    def get_start_position(self) -> InboxPosition:
        with self._backlog.closing_lock:
            return self._backlog.read_state.position

    def handle_connection(self, node: NodeClient, info: NodeInfo) -> None:
        with self._lock:
            self._translator = Translator(info, self._short_names)
            for view in node.list_nodes():
                self._report_view(view)
            self._send_acknowledgements(node)
            for message in node.list_sent_messages():
                self._report_expiry(message)

    def handle_change(self, node: NodeClient, change: Change) -> None:
        if self._connection.has_ended():  # A write would turn the orderly close into a reset.
            self.stop()
            return
        with self._lock:
            if isinstance(change, NodeView):
                # `change` can be older than the last handshake, and clients accept any position.
                self._report_view(node.get_node(change.name))
            elif isinstance(change, SentMessage | CellWrite):
                self._send_acknowledgements(node)
                if isinstance(change, SentMessage):
                    self._report_expiry(change)
            else:
                payloads = [self._translator.encode_inbox_item(change)]
                # Clients take a text's arrival as `last_heard`, although its sender may be gone.
                if sender_view := self._reported_views.get(change.sender_address):
                    sender_view = node.get_node(sender_view.name)
                    payloads.append(self._translator.encode_node_info(sender_view))
                self._connection.send_payloads(payloads)

    def stop(self) -> None:
        super().stop()
        # A phone is behind a port forwarder, which reads and closes in order even if the app hangs.
        if not self._is_phone_app:
            self._update_read_state()

    def advance_backlog(self) -> None:
        """Call after `stop`. A client that left any data unread consumes nothing."""
        if self._read_state is not None:
            with self._backlog.closing_lock:
                if not self._connection.wait_for_reset():
                    self._backlog.set_state(self._read_state)

    def _update_read_state(self) -> None:
        if time.monotonic() >= self._reader_deadline_s and not self._unacknowledged_packets:
            self._read_state = ReadState(self.inbox_position, self._expired_message_ids)

    def _send_handshake(self, config_id: int) -> None:
        with self.locator.connect() as node:
            info, views = node.get_info(), node.list_nodes()
        self._backlog.initialize_position(info)
        self._reported_views = {view.address: view for view in views}
        self._is_phone_app |= config_id == ONLY_NODES_CONFIG_ID
        self._connection.send_payloads(self._translator.encode_handshake(config_id, views))
        if not self.is_running():
            self._reader_deadline_s = time.monotonic() + MIN_READER_DURATION_S
            self.start()

    def _handle_packet(self, packet: Any) -> None:
        try:
            with convert_errors_to_refusals(), self.locator.connect() as node:
                responses = answer_query(node, self._translator, packet)
                write = execute_packet(node, packet) if responses is None else None
        except PacketRefusedError as error:
            logger.warning("Refused a packet: %s", error)
            self._connection.send_payloads(
                self._translator.encode_refusal(packet.id, error.routing_error, str(error))
            )
            return
        if responses:
            self._connection.send_payloads(responses)
        elif write is not None:
            self._acknowledge_or_retain(UnacknowledgedPacket(packet.id, packet.to, write), write)

    def _report_view(self, view: NodeView) -> None:
        previous = self._reported_views.get(view.address)
        if previous is None or _get_revision(previous) != _get_revision(view):
            self._connection.send_payloads(self._translator.encode_node_update(previous, view))
            self._reported_views[view.address] = view

    def _report_expiry(self, message: SentMessage) -> None:
        if not message.is_expired or message.message_id in self._expired_message_ids:
            return
        if message.message_id not in self._backlog.read_state.expired_message_ids:
            address = self.locator.node_names.index(message.recipient)
            self._connection.send_payloads(
                [self._translator.encode_expiry_notice(message, address)]
            )
        self._expired_message_ids |= {message.message_id}

    def _send_acknowledgements(self, node: NodeClient) -> None:
        # All reads come first, so that a disconnection leaves the list complete.
        updates = [(p, _refresh_write(node, p.write)) for p in self._unacknowledged_packets]
        self._unacknowledged_packets = []
        for packet, write in updates:
            if write is not None:
                self._acknowledge_or_retain(packet, write)

    def _acknowledge_or_retain(self, packet: UnacknowledgedPacket, write: Write) -> None:
        """Clients use only the first acknowledgement, so a direct message gets none until it is
        delivered. Any other write gets the local node's, which clients do not report as delivery.
        """
        is_direct = isinstance(write, SentMessage) and packet.recipient != BROADCAST_NODE_NUMBER
        if write.state == ("delivered" if is_direct else "acknowledged"):
            self._reader_deadline_s = time.monotonic() + MIN_READER_DURATION_S
            sender = packet.recipient if is_direct else self._translator.node_number
            self._connection.send_payloads(
                [self._translator.encode_acknowledgement(packet.packet_id, sender)]
            )
        elif isinstance(write, SentMessage) and write.is_expired:
            reason = f"the message to {write.recipient} expired without a receipt"
            error = RoutingError.MAX_RETRANSMIT
            self._connection.send_payloads(
                self._translator.encode_refusal(packet.packet_id, error, reason)
            )
        elif write.state != "superseded":
            self._unacknowledged_packets.append(packet)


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
    return (view.state, *(cell.version if cell else None for cell in cells))
