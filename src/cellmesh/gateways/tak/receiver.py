"""Turns the events of TAK users into requests to the node."""

import math
import re
import time
from collections.abc import Callable

from lxml.etree import _Element as Element

from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import Bridge, compute_identifier
from cellmesh.gateways.bridge.items import Message, PlaceDeletion, PlaceImport, PlaceWrite, Request
from cellmesh.gateways.presentation import format_position, truncate_text
from cellmesh.gateways.tak.events import (
    ALERT_TEXT_PREFIX,
    BROADCAST_ROOM,
    CANCEL_TYPE,
    CHAT_TYPE,
    DELETION_TYPE,
    UID_PREFIX,
    EventEncoder,
)
from cellmesh.gateways.tak.parsing import (
    MAX_CALLSIGN_SIZE_BYTES,
    get_author,
    get_detail,
    get_place_id,
    get_position,
    get_timestamp,
    is_map_item,
    is_user_report,
    parse_place,
)

ALERT_TYPE_PREFIX = "b-a-o-"
# A server may repeat an alert every few seconds. After this silence, it counts as a new one.
ALERT_REPEAT_TIMEOUT_S = 120
MAX_REPORT_AGE_S = 60  # A server sends its stored reports at each connection.
ADDRESSED_TEXT_PATTERN = re.compile(r"\s*(?:@|(?=#))([^:]+):(.*)", re.DOTALL)
COMMAND_PATTERN = re.compile(r"\s*(dismiss|delete)\s+(.+)", re.IGNORECASE | re.DOTALL)
USAGE_TEXT = 'write "@RADIO: text", "#CHANNEL: text", "delete PLACE" or "dismiss NAME"'
SHAPE_ERROR_TEXT = "a place must be a point or a closed polygon, with valid coordinates"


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
        elif is_map_item(event):
            self._handle_map_item(event)
        elif event_type == DELETION_TYPE:
            self._handle_deletion(event)
        self._bridge.save_state()

    def _handle_chat(self, event: Element, send_reply: Callable[[bytes], None]) -> None:
        text = event.findtext("detail/remarks", "")
        user = get_author(event, get_detail(event, "__chat", "senderCallsign"))
        request_id = compute_identifier("tak", event.get("uid", ""), text)
        if get_detail(event, "__chat", "chatroom") == BROADCAST_ROOM:
            recipient = self._channel
        elif get_detail(event, "__chat", "id") != self._encoder.gateway_uid:
            return  # It is for a team or a group.
        elif match := ADDRESSED_TEXT_PATTERN.fullmatch(text):
            recipient, text = match[1].strip(), match[2]
        elif match := COMMAND_PATTERN.fullmatch(text):
            name = match[2].strip()
            if match[1].lower() == "delete":
                self._bridge.writer.add_request(Request(request_id, user, PlaceDeletion(name)))
            else:
                send_reply(self._encoder.encode_notice(request_id, self._dismiss_name(name), user))
            return
        else:
            self._bridge.writer.add_request(Request(request_id, user, None, error=USAGE_TEXT))
            return
        if text.strip():
            message = Message(recipient, f"{user[1]}: {text.strip()}")
            self._bridge.writer.add_request(Request(request_id, user, message))

    def _dismiss_name(self, name: str) -> str:
        try:
            self._bridge.dismiss_last_known(name)
        except InputError as error:
            return f"Not dismissed: {error}."
        return f"Dismissed: {name}."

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
        callsign = event.findtext("detail/emergency") or get_detail(event, "contact", "callsign")
        user = get_author(event, callsign)
        if event_type == CANCEL_TYPE:
            message = Message(self._channel, f"TAK user {user[1]} cancelled the emergency")
        else:
            position = get_position(event)
            kind = truncate_text(get_detail(event, "emergency", "type"), MAX_CALLSIGN_SIZE_BYTES)
            text = f"{ALERT_TEXT_PREFIX}{user[1]} ({kind or 'alert'}) at "
            text += format_position(position) if position else "an unknown position"
            message = Message(self._channel, text, urgent=True)
        request_id = compute_identifier("tak", uid, event_type, event.get("time", ""))
        self._bridge.writer.add_request(Request(request_id, user, message))

    def _handle_map_item(self, event: Element) -> None:
        place = parse_place(event)
        error = None if place.points else SHAPE_ERROR_TEXT
        self._add_place_request(event, place.place_id, place, error)

    def _handle_deletion(self, event: Element) -> None:
        """Without `__forcedelete`, the event only says that a user has disconnected."""
        place_id = get_place_id(get_detail(event, "link", "uid"))
        is_imported = self._bridge.feed.get_item(PlaceImport, f"import/{place_id}") is not None
        if is_imported and event.find("detail/__forcedelete") is not None:
            self._add_place_request(event, place_id, PlaceDeletion(place_id=place_id))

    def _add_place_request(
        self,
        event: Element,
        place_id: int,
        action: PlaceWrite | PlaceDeletion,
        error: str | None = None,
    ) -> None:
        """A server sends its stored markers at each connection, even those deleted since."""
        record = PlaceImport(place_id, get_timestamp(event, "time"))
        earlier_record = self._bridge.feed.get_item(PlaceImport, record.key)
        if earlier_record and earlier_record.event_time >= record.event_time:
            return
        user = get_author(event, get_detail(event, "link[@relation='p-p']", "parent_callsign"))
        request_id = compute_identifier("tak", record.key, event.get("time", ""))
        with self._bridge.feed.lock:
            self._bridge.writer.add_request(Request(request_id, user, action, error=error))
            self._bridge.feed.set_item(record)

    def _handle_user_report(self, event: Element) -> None:
        is_followed = get_detail(event, "contact", "callsign") == self._position_callsign
        is_recent = time.time() - get_timestamp(event, "time") < MAX_REPORT_AGE_S
        if is_followed and is_recent and (position := get_position(event)):
            self._bridge.writer.set_position(position)
