"""Validates a client's packet and performs it as a write on the node."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from google.protobuf.message import DecodeError

from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.model import CellWrite, SentMessage
from cellmesh.gateways.delay_label import add_delay_label
from cellmesh.gateways.meshtastic.replies import add_label, create_idempotency_key
from cellmesh.gateways.meshtastic.schema import (
    BROADCAST_NODE_NUMBER,
    TEXT_PORT_NUMBERS,
    PortNumber,
    RoutingError,
    decode_message,
)
from cellmesh.gateways.meshtastic.text_commands import TextCommand, parse_command
from cellmesh.gateways.meshtastic.translation import format_node_id, get_node_number
from cellmesh.gateways.meshtastic.waypoints import ICONS, NEVER_EXPIRY_TIME
from cellmesh.gateways.presentation import ELLIPSIS, get_emergency_cell, shorten_text
from cellmesh.protocol.values import (
    MAX_EMERGENCY_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    UNITS_PER_DEGREE,
)

# The official CLI sends `--setlat 38` as 38 units of 1e-7 degrees. This range is 2 m wide.
MAX_AMBIGUOUS_COORDINATE_UNITS = 180
ALERT_LIMIT_WARNING = "The node refused the alert as an urgent message; it was sent as a text"
EXPIRY_WARNING = "The waypoint will not expire; it stays on the mesh until you delete it"

Write = SentMessage | CellWrite


class PacketRefusedError(Exception):
    def __init__(self, routing_error: RoutingError, reason: str) -> None:
        super().__init__(reason)
        self.routing_error = routing_error


@contextlib.contextmanager
def convert_errors_to_refusals() -> Iterator[None]:
    try:
        yield
    except UnavailableError as error:
        raise PacketRefusedError(RoutingError.NO_INTERFACE, str(error)) from error
    except (RequestRefusedError, DecodeError, UnicodeDecodeError) as error:
        raise PacketRefusedError(RoutingError.BAD_REQUEST, str(error)) from error


class Outcome(NamedTuple):
    write: Write | None  # The one whose state answers the packet.
    warning: str | None = None  # Set if the node did less than the packet requested.


class PacketContext(NamedTuple):
    channels: Sequence[str] | None  # Of the handshake.
    max_delay_s: float  # Since the client sent the packet.
    was_call_known: Callable[[str], bool]  # Whether the client can have known a `call_id` then.


def execute_packet(node: NodeClient, packet: Any, context: PacketContext) -> Outcome:
    """An error means that the `MeshPacket` had no known effect."""
    port_number, command = packet.decoded.portnum, parse_command(packet)
    # A frozen node would execute a write on waking, as a fresh one. A call is better late than not.
    if port_number != PortNumber.ALERT_APP and not (command and command.name == "sos"):
        node.get_info()
    if command:
        if command.name == "clear":
            return Outcome(_clear_call(node, context.was_call_known))
        return _execute_command(node, packet, command, context)
    if port_number in TEXT_PORT_NUMBERS:
        message = _send_text(node, packet, context)
        is_limited = port_number == PortNumber.ALERT_APP and not message.urgent
        return Outcome(message, ALERT_LIMIT_WARNING if is_limited else None)
    if port_number == PortNumber.WAYPOINT_APP:
        write = _write_waypoint(node, packet)
        expiry_time = decode_message("Waypoint", packet.decoded.payload).expire
        has_expiry = write.value and 0 < expiry_time < NEVER_EXPIRY_TIME
        return Outcome(write, EXPIRY_WARNING if has_expiry else None)
    if port_number == PortNumber.ADMIN_APP:
        return Outcome(_execute_admin_message(node, packet))
    raise PacketRefusedError(RoutingError.BAD_REQUEST, f"portnum={port_number} is not supported")


def _clear_call(node: NodeClient, was_call_known: Callable[[str], bool]) -> CellWrite:
    """A node with an old or empty disk may lack a call that is active at other radios."""
    cell = get_emergency_cell(node.get_node(node.get_info().name))
    if cell is None or cell.value.call_id is None or not cell.value.active:
        raise PacketRefusedError(
            RoutingError.BAD_REQUEST,
            "the node knows of no active emergency; if it has lost its disk, repeat this clear "
            "once it has heard other radios",
        )
    if not was_call_known(cell.value.call_id):
        raise PacketRefusedError(
            RoutingError.BAD_REQUEST,
            f'the emergency "{cell.value.text}" is newer than this clear; repeat it to end that',
        )
    return node.clear_emergency(cell.value.call_id)


def _execute_command(
    node: NodeClient, packet: Any, command: TextCommand, context: PacketContext
) -> Outcome:
    if command.name == "order":
        recipient = _get_recipient(node, packet, context.channels)
        text = _report_delay(node, recipient, command.text, context.max_delay_s)
        key = create_idempotency_key(packet.id)
        return Outcome(node.send_message(recipient, text, key, confirm=True))
    text = shorten_text(command.text, MAX_EMERGENCY_SIZE_BYTES)
    write = node.set_emergency(text)
    if text == command.text:
        return Outcome(write)
    try:  # A call for help is not refused for its length.
        try:
            recipient = _get_recipient(node, packet, context.channels)
        except PacketRefusedError:  # Every radio sees the emergency anyway.
            recipient = _get_channel(node, 0, None)
        for part in _split_text(command.text):
            _send_alert(node, recipient, part, part, create_idempotency_key(packet.id))
    except (PacketRefusedError, RequestRefusedError, UnavailableError) as error:
        return Outcome(write, f'The emergency is raised, but only as "{text}": {error}')
    return Outcome(write)


def _split_text(text: str) -> Iterator[str]:
    """Yield parts that each fit a message. An ellipsis ends all but the last."""
    while (part := shorten_text(text, MAX_MESSAGE_SIZE_BYTES)) != text:
        yield part
        text = text[len(part) - len(ELLIPSIS) :].lstrip()
    yield text


def _send_alert(
    node: NodeClient, recipient: str, text: str, fallback_text: str, key: str
) -> SentMessage:
    """The official client awaits no answer to an alert, so one over the rate limit would be lost
    unnoticed. It goes as `fallback_text`, which repeats any other cause of a refusal.
    """
    try:
        return node.send_message(recipient, text, key, urgent=True)
    except RequestRefusedError:
        return node.send_message(recipient, fallback_text, key)


def _write_waypoint(node: NodeClient, packet: Any) -> CellWrite:
    """The library deletes a waypoint by omitting its position, and the apps by expiring it."""
    waypoint = decode_message("Waypoint", packet.decoded.payload)
    is_bare = not (waypoint.latitude_i or waypoint.longitude_i or waypoint.name)
    if is_bare or 0 < waypoint.expire <= time.time():
        return node.delete_place(place_id=waypoint.id)
    if packet.to != BROADCAST_NODE_NUMBER:
        raise PacketRefusedError(
            RoutingError.BAD_REQUEST, "every member sees a waypoint, so send it as a broadcast"
        )
    for each in node.list_places():
        if each.place.place_id == waypoint.id and len(each.place.points) > 1:
            raise PacketRefusedError(
                RoutingError.BAD_REQUEST,
                f"{each.place.name!r} is a polygon, which a waypoint can delete but not change",
            )
    position = (waypoint.latitude_i / UNITS_PER_DEGREE, waypoint.longitude_i / UNITS_PER_DEGREE)
    category = next((name for name, icon in ICONS.items() if icon == waypoint.icon), None)
    name = waypoint.name if waypoint.name.strip() else "Waypoint"
    return node.set_place(name, [position], category, waypoint.description, waypoint.id or None)


def _send_text(node: NodeClient, packet: Any, context: PacketContext) -> SentMessage:
    payload = packet.decoded.payload
    if len(payload) > MAX_MESSAGE_SIZE_BYTES:
        raise PacketRefusedError(
            RoutingError.TOO_LARGE,
            f"the text has {len(payload)} bytes; the limit is {MAX_MESSAGE_SIZE_BYTES}",
        )
    if (text := add_label(node, packet.decoded)) is None:
        raise PacketRefusedError(
            RoutingError.BAD_REQUEST,
            f"the reaction has reply_id={packet.decoded.reply_id}, which is no message that this "
            "node has; send the answer as a text",
        )
    recipient = _get_recipient(node, packet, context.channels)
    key = create_idempotency_key(packet.id)
    if packet.decoded.portnum == PortNumber.ALERT_APP:
        alert_text = _report_delay(node, recipient, payload.decode(), context.max_delay_s)
        fallback_text = add_delay_label(text, context.max_delay_s).text
        return _send_alert(node, recipient, alert_text, fallback_text, key)
    text = _report_delay(node, recipient, text, context.max_delay_s)
    return node.send_message(recipient, text, key)


def _report_delay(node: NodeClient, recipient: str, text: str, max_delay_s: float) -> str:
    """Return the text to send next."""
    text, notice = add_delay_label(text, max_delay_s)
    if notice:
        node.send_message(recipient, notice)
    return text


def _get_recipient(node: NodeClient, packet: Any, channels: Sequence[str] | None) -> str:
    if packet.to == BROADCAST_NODE_NUMBER:
        return _get_channel(node, packet.channel, channels)
    for view in node.list_nodes():
        if get_node_number(view.address) == packet.to:
            return view.name
    raise PacketRefusedError(
        RoutingError.NO_ROUTE, f"no known node has the ID {format_node_id(packet.to)}"
    )


def _get_channel(node: NodeClient, index: int, channels: Sequence[str] | None) -> str:
    channels = node.get_info().channels if channels is None else channels
    if index >= len(channels):
        raise PacketRefusedError(RoutingError.NO_CHANNEL, f"the node has no channel with {index=}")
    return channels[index]


def _execute_admin_message(node: NodeClient, packet: Any) -> CellWrite | None:
    if packet.to != get_node_number(node.get_info().address):
        raise PacketRefusedError(
            RoutingError.NOT_AUTHORIZED,
            f"only the node {format_node_id(packet.to)} itself can write its cells",
        )
    message = decode_message("AdminMessage", packet.decoded.payload)
    if message.HasField("set_fixed_position"):
        position = message.set_fixed_position
        return node.set_position(
            _get_degrees(position, "latitude_i"), _get_degrees(position, "longitude_i")
        )
    if message.set_owner.long_name:
        return node.set_display_name(message.set_owner.long_name)
    if message.remove_fixed_position:
        node.release_cell("position")
    else:
        raise PacketRefusedError(
            RoutingError.BAD_REQUEST,
            "the only supported settings are the fixed position and the owner's long name",
        )
    return None


def _get_degrees(position: Any, field_name: str) -> float:
    if not position.HasField(field_name):
        raise PacketRefusedError(
            RoutingError.BAD_REQUEST,
            f"the position has no {field_name}; pass both --setlat and --setlon, not equal to 0",
        )
    units: int = getattr(position, field_name)
    if 0 < abs(units) <= MAX_AMBIGUOUS_COORDINATE_UNITS:
        raise PacketRefusedError(
            RoutingError.BAD_REQUEST,
            f"{field_name}={units} is in units of 1e-7 degrees; for degrees, pass {units}.0",
        )
    return units / UNITS_PER_DEGREE
