"""Turns the events of TAK users into requests to the node."""

import logging
import math
import re
import time
from collections.abc import Callable
from datetime import datetime

from lxml.etree import _Element as Element

from cellmesh.client.model import Position
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import Bridge, compute_identifier
from cellmesh.gateways.bridge.items import Message, Request
from cellmesh.gateways.presentation import format_position, truncate_text
from cellmesh.gateways.tak.events import (
    BROADCAST_ROOM,
    CANCEL_TYPE,
    CHAT_TYPE,
    UID_PREFIX,
    EventEncoder,
)

MAX_CALLSIGN_SIZE_BYTES = 40
MAX_UID_SIZE_BYTES = 256
ALERT_TYPE_PREFIX = "b-a-o-"
# A server may repeat an alert every few seconds. After this silence, it counts as a new one.
ALERT_REPEAT_TIMEOUT_S = 120
MAX_REPORT_AGE_S = 60  # A server sends its stored reports at each connection.
ADDRESSED_TEXT_PATTERN = re.compile(r"\s*(?:@|(?=#))([^:]+):(.*)", re.DOTALL)
DISMISSAL_PATTERN = re.compile(r"\s*dismiss\s+(.+)", re.IGNORECASE | re.DOTALL)
USAGE_TEXT = 'write "@RADIO: text", "#CHANNEL: text" or "dismiss RADIO"'

logger = logging.getLogger(__name__)


class EventReceiver:
    """It outlasts connections."""

    def __init__(
        self, bridge: Bridge, encoder: EventEncoder, channel: str, position_callsign: str | None
    ) -> None:
        self._bridge = bridge
        self._encoder = encoder
        self._channel = channel
        self._position_callsign = position_callsign
        self._alert_times_s: dict[tuple[str, str], float] = {}  # By UID and type.

    def handle_event(self, event: Element, send_reply: Callable[[bytes], None]) -> None:
        """Events from any cellmesh gateway are ignored, so that no message circles."""
        event_type = event.get("type", "")
        if event.get("uid", "").removeprefix("GeoChat.").startswith(UID_PREFIX):
            return
        if event_type == CHAT_TYPE:
            self._handle_chat(event, send_reply)
        elif event_type.startswith(ALERT_TYPE_PREFIX):
            self._handle_alert(event)
        elif is_user_report(event):
            self._handle_user_report(event)
        self._bridge.save_state()

    def _handle_chat(self, event: Element, send_reply: Callable[[bytes], None]) -> None:
        text = event.findtext("detail/remarks", "")
        user = _get_author(event, _get_detail(event, "__chat", "senderCallsign"))
        request_id = compute_identifier("tak", event.get("uid", ""), text)
        if _get_detail(event, "__chat", "chatroom") == BROADCAST_ROOM:
            recipient = self._channel
        elif _get_detail(event, "__chat", "id") != self._encoder.gateway_uid:
            return  # It is for a team or a group.
        elif match := ADDRESSED_TEXT_PATTERN.fullmatch(text):
            recipient, text = match[1].strip(), match[2]
        elif match := DISMISSAL_PATTERN.fullmatch(text):
            reply = self._dismiss_alert(match[1].strip())
            send_reply(self._encoder.encode_notice(request_id, reply, user))
            return
        else:
            self._bridge.writer.add_request(Request(request_id, user, None, error=USAGE_TEXT))
            return
        if text.strip():
            message = Message(recipient, f"{user[1]}: {text.strip()}")
            self._bridge.writer.add_request(Request(request_id, user, message))

    def _dismiss_alert(self, name: str) -> str:
        try:
            self._bridge.dismiss_alert(name)
        except InputError as error:
            return f"Not dismissed: {error}."
        return f"Dismissed the emergency of {name}."

    def _handle_alert(self, event: Element) -> None:
        uid, event_type, now_s = event.get("uid", ""), event.get("type", ""), time.monotonic()
        last_time_s = self._alert_times_s.get((uid, event_type), -math.inf)
        self._alert_times_s = {
            key: time_s
            for key, time_s in self._alert_times_s.items()
            if key[0] != uid and now_s - time_s < ALERT_REPEAT_TIMEOUT_S
        } | {(uid, event_type): now_s}
        if now_s - last_time_s < ALERT_REPEAT_TIMEOUT_S:
            return
        callsign = event.findtext("detail/emergency") or _get_detail(event, "contact", "callsign")
        user = _get_author(event, callsign)
        if event_type == CANCEL_TYPE:
            message = Message(self._channel, f"TAK user {user[1]} cancelled the emergency")
        else:
            position = _get_position(event)
            kind = truncate_text(_get_detail(event, "emergency", "type"), MAX_CALLSIGN_SIZE_BYTES)
            text = f"EMERGENCY of TAK user {user[1]} ({kind or 'alert'}) at "
            text += format_position(position) if position else "an unknown position"
            message = Message(self._channel, text, urgent=True)
        request_id = compute_identifier("tak", uid, event_type, event.get("time", ""))
        self._bridge.writer.add_request(Request(request_id, user, message))

    def _handle_user_report(self, event: Element) -> None:
        is_followed = _get_detail(event, "contact", "callsign") == self._position_callsign
        is_recent = time.time() - get_timestamp(event, "time") < MAX_REPORT_AGE_S
        if is_followed and is_recent and (position := _get_position(event)):
            self._bridge.writer.set_position(position)


def is_user_report(event: Element) -> bool:
    """A user's own position has the endpoint at which it takes chat. A marker has none."""
    has_endpoint = bool(_get_detail(event, "contact", "endpoint"))
    return has_endpoint and event.get("type", "").startswith("a-")


def get_timestamp(event: Element, attribute: str) -> float:
    """Return the Unix time, or 0 if it is invalid."""
    try:
        return datetime.fromisoformat(event.get(attribute, "")).timestamp()
    except (ValueError, OverflowError):
        return 0


def _get_detail(event: Element, tag: str, attribute: str) -> str:
    element = event.find(f"detail/{tag}")
    return "" if element is None else element.get(attribute, "")


def _get_author(event: Element, callsign: str) -> tuple[str, str]:
    uid = truncate_text(_get_detail(event, "link[@relation='p-p']", "uid"), MAX_UID_SIZE_BYTES)
    return uid, truncate_text(callsign.strip() or uid or "TAK", MAX_CALLSIGN_SIZE_BYTES)


def _get_position(event: Element) -> Position | None:
    point = event.find("point")
    return None if point is None else _parse_position(point.get("lat", ""), point.get("lon", ""))


def _parse_position(latitude_text: str, longitude_text: str) -> Position | None:
    """Return None for invalid coordinates, and for 0, 0, which means no fix."""
    try:
        latitude, longitude = float(latitude_text), float(longitude_text)
    except ValueError:
        return None
    is_valid = abs(latitude) <= 90 and abs(longitude) <= 180 and (latitude or longitude)
    return Position(latitude, longitude) if is_valid else None
