"""Encodes a node's views and inbox entries as `FromRadio` payloads."""

import random
import time
import zlib
from collections.abc import Sequence
from typing import Any

from cellmesh.client.model import (
    InboxGap,
    InboxItem,
    LateCells,
    NodeInfo,
    NodeView,
    SentMessage,
)
from cellmesh.gateways.meshtastic.calls import CallNotice
from cellmesh.gateways.meshtastic.schema import (
    ALERT_PRIORITY,
    BROADCAST_NODE_NUMBER,
    ONLY_NODES_CONFIG_ID,
    PRIVATE_HARDWARE_MODEL,
    US_REGION_CODE,
    WITHOUT_NODES_CONFIG_ID,
    ChannelRole,
    DeviceRole,
    PortNumber,
    RoutingError,
    encode_message,
)
from cellmesh.gateways.meshtastic.short_names import format_address
from cellmesh.gateways.presentation import (
    NOTICE_PREFIX,
    convert_age_to_timestamp,
    describe_delay,
    describe_gap,
    describe_unverified_values,
    format_position,
    get_inbox_key,
    replace_control_characters,
    shorten_text,
    truncate_text,
)
from cellmesh.protocol.values import UNITS_PER_DEGREE

FIRST_NODE_NUMBER = 0xCE110000  # Of address 0. Meshtastic reserves the lowest node numbers.
MAX_NOTIFICATION_SIZE_BYTES = 400
MAX_TEXT_SIZE_BYTES = 233
MAX_LONG_NAME_SIZE_BYTES = 39
REVOKED_PREFIX = "[revoked]"
EARLIER_PREFIX = "[earlier]"  # Of a text that a listener got, or that precedes the first gateway.
# Applied in order to a warning, until the text is within `MAX_TEXT_SIZE_BYTES`.
WARNING_ABBREVIATIONS = (
    ("send time unknown", "send time?"),
    ("order unknown", "order?"),
    (" h ", "h"),
    (" min", "min"),
    ("delayed ", "+"),
    ("urgent, ", "!"),
)
# The oldest firmware that answers heartbeats. The phone apps refuse any before 2.5.14, and read
# the last component as a build hash.
FIRMWARE_VERSION = "2.7.4.cellmesh"
# Placeholders: without a region, the phone apps ask the user to set up the radio.
LORA_CONFIG = {"use_preset": True, "region": US_REGION_CODE, "tx_enabled": True}
QUEUE_CAPACITY = 16  # The queue is always empty: each packet is executed before the next is read.


def get_node_number(address: int) -> int:
    return FIRST_NODE_NUMBER + address


def format_node_id(node_number: int) -> str:
    return f"!{node_number:08x}"


def encode_queue_status(packet_id: int | None = None) -> bytes:
    status = {"free": QUEUE_CAPACITY, "maxlen": QUEUE_CAPACITY, "mesh_packet_id": packet_id}
    return encode_message("FromRadio", queueStatus=status)


def encode_notification(packet_id: int, text: str) -> bytes:
    message = truncate_text(text, MAX_NOTIFICATION_SIZE_BYTES)
    return encode_message(
        "FromRadio", clientNotification={"reply_id": packet_id, "message": message}
    )


class Translator:
    """The device that stands for the node at `address`. Only replies may precede `set_info`."""

    _info: NodeInfo

    def __init__(self, address: int, short_names: Sequence[str]) -> None:
        self._short_names = short_names  # By address.
        # Of the last handshake. The client keeps their indexes when the roster changes them.
        self.channels: Sequence[str] | None = None
        self.node_number = get_node_number(address)
        self._request_time_s = time.monotonic()

    def set_info(self, info: NodeInfo) -> None:
        self._info = info

    def record_request(self) -> None:
        """Call before each read of views, whose ages count from then."""
        self._request_time_s = time.monotonic()

    def convert_age(self, age_s: float) -> float:
        return convert_age_to_timestamp(age_s, self._info.speed, self._request_time_s)

    def encode_handshake(self, config_id: int, views: list[NodeView]) -> list[bytes]:
        # Clients expect the local node first, and need a primary channel for direct messages too.
        views = sorted(views, key=lambda view: view.address != self._info.address)
        listed_views = views[:1] if config_id == WITHOUT_NODES_CONFIG_ID else views
        node_infos = list(map(self.encode_node_info, listed_views))
        completion = encode_message("FromRadio", config_complete_id=config_id)
        if config_id == ONLY_NODES_CONFIG_ID:
            return [*node_infos, completion]
        channels = [
            {
                "index": index,
                "settings": {"name": name.removeprefix("#")},
                "role": ChannelRole.SECONDARY if index else ChannelRole.PRIMARY,
            }
            for index, name in enumerate(self._info.channels or ("",))
        ]
        my_info = {"my_node_num": self.node_number, "nodedb_count": len(views)}
        metadata = {"firmware_version": FIRMWARE_VERSION, "hw_model": PRIVATE_HARDWARE_MODEL}
        return [
            encode_message("FromRadio", my_info=my_info),
            *node_infos,
            *(encode_message("FromRadio", channel=channel) for channel in channels),
            encode_message("FromRadio", metadata=metadata),
            encode_message("FromRadio", config={"lora": LORA_CONFIG}),
            completion,
        ]

    def encode_node_info(self, view: NodeView) -> bytes:
        """An unreadable cell is an empty message, which erases the client's earlier value."""
        return encode_message(
            "FromRadio",
            node_info={
                "num": get_node_number(view.address),
                "user": self.get_user_fields(view),
                "position": self._get_position_fields(view),
                "last_heard": self._get_timestamp(view.last_heard_s),
                "device_metrics": get_metrics_fields(view)["device_metrics"],
            },
        )

    def encode_last_heard(self, view: NodeView, sent_at: float | None) -> list[bytes]:
        """Return the payloads that set a client's `last_heard` to that of `view`, or `sent_at`."""
        payloads = [self.encode_node_info(view)]
        if view.last_heard_s is None:  # Only a packet, with an `rx_time` of 0, erases the value.
            user = encode_message("User", **self.get_user_fields(view))
            header = (get_node_number(view.address), BROADCAST_NODE_NUMBER, PortNumber.NODEINFO_APP)
            payloads.append(encode_packet(*header, user, timestamp=sent_at or 0))
        return payloads

    def encode_node_update(self, previous: NodeView | None, view: NodeView) -> list[bytes]:
        """Return a packet for each cell with a new version, then the node's list entry."""
        payloads = []
        if view.position and not (
            previous and previous.position and previous.position.version == view.position.version
        ):
            payloads.append(
                (
                    PortNumber.POSITION_APP,
                    encode_message("Position", **self._get_position_fields(view)),
                )
            )
        if view.telemetry and not (
            previous and previous.telemetry and previous.telemetry.version == view.telemetry.version
        ):
            timestamp = self._get_timestamp(view.telemetry.age_s)
            # The two kinds of metrics are alternatives of one `oneof`.
            for kind, fields in get_metrics_fields(view).items():
                payloads.append(
                    (
                        PortNumber.TELEMETRY_APP,
                        encode_message("Telemetry", time=timestamp, **{kind: fields}),
                    )
                )
        sender = get_node_number(view.address)
        return [
            *(encode_packet(sender, BROADCAST_NODE_NUMBER, *payload) for payload in payloads),
            self.encode_node_info(view),  # Position packets do not refresh `last_heard`.
        ]

    def encode_inbox_item(self, item: InboxItem, is_earlier: bool = False) -> list[bytes]:
        """A label or a position that does not fit beside the text is a notice before it."""
        recipient, channel_index, is_urgent, details = self.node_number, 0, False, []
        if isinstance(item, InboxGap):
            text = f"{NOTICE_PREFIX} {describe_gap(item)}"
        else:
            is_urgent = item.urgent
            channels = self._info.channels if self.channels is None else self.channels
            is_unlisted = item.recipient.startswith("#") and item.recipient not in channels
            warnings = ["urgent" * is_urgent, item.recipient * is_unlisted, describe_delay(item)]
            warning = ", ".join(filter(None, warnings))
            text = _prepend_warning(item.text, warning, is_earlier) if warning else item.text
            if not _is_within_limit(text, is_earlier):
                text, details = item.text, [warning]
            if item.position:
                origin = f"sent from {format_position(item.position)}"
                if _is_within_limit(f"{text} ({origin})", is_earlier):
                    text += f" ({origin})"
                else:
                    details.append(origin)
            if item.recipient in channels:
                recipient = BROADCAST_NODE_NUMBER
                channel_index = channels.index(item.recipient)
        numbers = (get_node_number(item.sender_address), recipient)
        packet_id = get_inbox_packet_id(self._info, item)
        packets = [(text, packet_id, is_urgent)]
        if details:
            notice = f"{NOTICE_PREFIX} Next text: {', '.join(details)}"
            packets.insert(0, (notice, zlib.crc32(b"details", packet_id), False))
        return [
            payload
            for each_text, each_id, is_alert in packets
            for payload in _encode_text_packets(
                numbers,
                _encode_text(each_text, is_earlier),
                each_id,
                is_alert,
                channel_index,
                item.received_at,
            )
        ]

    def encode_channel_notice(self, channels: Sequence[str]) -> list[bytes]:
        names = " ".join(channels) or "none"
        text = f"{NOTICE_PREFIX} Your channels have changed. Reconnect to use them: {names}"
        packet_id = zlib.crc32(f"{time.time()}/{text}".encode())
        numbers = (self.node_number, self.node_number)
        return _encode_text_packets(numbers, _encode_text(text, False), packet_id, False)

    def encode_call_notice(self, address: int, notice: CallNotice) -> list[bytes]:
        return _encode_text_packets(
            (get_node_number(address), self.node_number),
            _encode_text(notice.text, notice.is_earlier),
            zlib.crc32(notice.packet_key.encode()),
            notice.is_alert,
        )

    def encode_expiry_notice(
        self, message: SentMessage, recipient_address: int, is_earlier: bool = False
    ) -> bytes:
        """The notice comes from the recipient, so that apps show it in that conversation."""
        text = f"{NOTICE_PREFIX} No receipt, and your radio has stopped trying: {message.text}"
        if message.confirmation and message.recipient.startswith("#"):
            counts = (
                f"{message.confirmation.confirmed_count} of {message.confirmation.recipient_count}"
            )
            text = f"{NOTICE_PREFIX} Expired, confirmed by only {counts}: {message.text}"
        return encode_packet(
            get_node_number(recipient_address),
            self.node_number,
            PortNumber.TEXT_MESSAGE_APP,
            _encode_text(text, is_earlier),
            packet_id=zlib.crc32(f"expired/{message.message_id}".encode()),
            timestamp=message.sent_at if is_earlier else None,  # The node stores no expiry time.
        )

    def encode_unverified_notice(self, view: NodeView, key: str, is_earlier: bool) -> bytes:
        """A text, because clients would show a position packet as the owner's current position."""
        cells = view.unverified_cells or LateCells()
        description = describe_unverified_values(
            cells.status.value if cells.status else None,
            cells.position.value if cells.position else None,
        )
        text = f"{NOTICE_PREFIX} {view.name} is silent. Unverified, and possibly outdated: "
        return encode_packet(
            get_node_number(view.address),
            self.node_number,
            PortNumber.TEXT_MESSAGE_APP,
            _encode_text(text + description, is_earlier),
            packet_id=zlib.crc32(key.encode()),
        )

    def encode_answer(self, packet: Any, text: str) -> bytes:
        """Return a notice that apps show in the conversation of the client's `MeshPacket`."""
        payload = _encode_text(f"{NOTICE_PREFIX} {text}", False)
        header = (self.node_number, packet.to, PortNumber.TEXT_MESSAGE_APP)
        return encode_packet(*header, payload, channel_index=packet.channel)

    def encode_acknowledgement(self, packet_id: int, sender: int) -> bytes:
        """Clients report a delivery unless `sender` is the local node number."""
        return self._encode_routing(packet_id, sender, RoutingError.NONE)

    def encode_refusal(self, packet_id: int, error: RoutingError, reason: str) -> list[bytes]:
        routing = self._encode_routing(packet_id, self.node_number, error)
        return [encode_notification(packet_id, reason), routing]

    def encode_response(self, packet_id: int, port_number: PortNumber, payload: bytes) -> bytes:
        return encode_packet(
            self.node_number, self.node_number, port_number, payload, request_id=packet_id
        )

    def get_user_fields(self, view: NodeView) -> dict[str, object]:
        long_name = view.display_name.value if view.display_name else view.roster_name or view.name
        if view.is_revoked:
            long_name = truncate_text(f"{REVOKED_PREFIX} {long_name}", MAX_LONG_NAME_SIZE_BYTES)
        is_listed = view.address < len(self._short_names)  # Otherwise it was added since.
        return {
            "id": format_node_id(get_node_number(view.address)),
            # The official CLI prints names to the terminal without escaping.
            "long_name": replace_control_characters(long_name),
            "short_name": self._short_names[view.address]
            if is_listed
            else format_address(view.address),
            "hw_model": PRIVATE_HARDWARE_MODEL,
            "role": DeviceRole.ROUTER if view.kind == "repeater" else DeviceRole.CLIENT,
        }

    def _encode_routing(self, packet_id: int, sender: int, error: RoutingError) -> bytes:
        payload = encode_message("Routing", error_reason=error)
        return encode_packet(
            sender, self.node_number, PortNumber.ROUTING_APP, payload, request_id=packet_id
        )

    def _get_position_fields(self, view: NodeView) -> dict[str, int | None]:
        if view.position is None:
            return {}
        return {
            "latitude_i": round(view.position.value.latitude * UNITS_PER_DEGREE),
            "longitude_i": round(view.position.value.longitude * UNITS_PER_DEGREE),
            "time": self._get_timestamp(view.position.age_s),
        }

    def _get_timestamp(self, age_s: float | None) -> int | None:
        return None if age_s is None else int(self.convert_age(age_s))


def get_inbox_packet_id(info: NodeInfo, item: InboxItem) -> int:
    """Equal each time that the entry is forwarded, so a client can detect the repetition.

    An entry that dd29bf4 stored keeps the packet ID that its gateway gave it.
    """
    inbox_id, last_cursor = info.migrated_inbox or ("", 0)
    key = f"{inbox_id}/{item.cursor}" if item.cursor <= last_cursor else get_inbox_key(item)
    return zlib.crc32(key.encode())


def get_metrics_fields(view: NodeView) -> dict[str, dict[str, int]]:
    """Return the fields of each kind of metrics, by its name in `Telemetry`."""
    if view.telemetry is None:
        return {"device_metrics": {}, "environment_metrics": {}}
    return {
        # The official CLI prints a level of 0 as "Powered".
        "device_metrics": {"battery_level": max(1, view.telemetry.value.battery_percent)},
        "environment_metrics": {"temperature": view.telemetry.value.temperature_c},
    }


def _prepend_warning(text: str, warning: str, is_earlier: bool) -> str:
    for phrase, abbreviation in WARNING_ABBREVIATIONS:
        if not _is_within_limit(f"[{warning}] {text}", is_earlier):
            warning = warning.replace(phrase, abbreviation)
    return f"[{warning}] {text}"


def _is_within_limit(text: str, is_earlier: bool) -> bool:
    return len(_encode_text("", is_earlier)) + len(text.encode()) <= MAX_TEXT_SIZE_BYTES


def _encode_text(text: str, is_earlier: bool) -> bytes:
    """Only a notice can exceed the limit."""
    text = f"{EARLIER_PREFIX} {text}" if is_earlier else text
    return shorten_text(text, MAX_TEXT_SIZE_BYTES).encode()


def _encode_text_packets(
    node_numbers: tuple[int, int],
    payload: bytes,
    packet_id: int,
    is_urgent: bool,
    channel_index: int = 0,
    timestamp: float | None = None,
) -> list[bytes]:
    """An urgent text is repeated as an alert: not every client lists an alert among its texts."""
    packet_ids = {PortNumber.TEXT_MESSAGE_APP: packet_id}
    if is_urgent:
        packet_ids[PortNumber.ALERT_APP] = zlib.crc32(b"alert", packet_id)
    return [
        encode_packet(
            *node_numbers,
            port_number,
            payload,
            channel_index=channel_index,
            packet_id=each_id,
            timestamp=timestamp,
        )
        for port_number, each_id in packet_ids.items()
    ]


def encode_packet(
    sender: int,
    recipient: int,
    port_number: PortNumber,
    payload: bytes,
    *,
    channel_index: int = 0,
    packet_id: int | None = None,
    request_id: int | None = None,
    timestamp: float | None = None,
) -> bytes:
    return encode_message(
        "FromRadio",
        packet={
            "from": sender,
            "to": recipient,
            "channel": channel_index,
            "decoded": {"portnum": port_number, "payload": payload, "request_id": request_id},
            "id": packet_id or random.randrange(1, 1 << 32),
            "priority": ALERT_PRIORITY if port_number == PortNumber.ALERT_APP else None,
            "rx_time": int(time.time() if timestamp is None else timestamp),
        },
    )
