"""Turns the events of TAK users into requests to the node."""

import re
import time
from collections.abc import Callable

from lxml.etree import _Element as Element
from msgspec.structs import replace

from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import Bridge, compute_identifier
from cellmesh.gateways.bridge.items import (
    Marker,
    Message,
    PlaceDeletion,
    PlaceImport,
    PlaceWrite,
    Request,
)
from cellmesh.gateways.tak.alerts import AlertReceiver
from cellmesh.gateways.tak.events import (
    BROADCAST_ROOM,
    CHAT_TYPE,
    DELETION_TYPE,
    UID_PREFIX,
    EventEncoder,
)
from cellmesh.gateways.tak.parsing import (
    get_author,
    get_detail,
    get_place_id,
    get_position,
    get_timestamp,
    is_echo,
    is_map_item,
    is_user_report,
    parse_place,
)

ALERT_TYPE_PREFIX = "b-a-o-"
# ATAK translates the room's name, but not its ID. Its early versions used the second.
BROADCAST_ROOMS = frozenset({BROADCAST_ROOM, "All Streaming"})
MAX_REPORT_AGE_S = 60
MAX_EVENT_ID_COUNT = 32  # For each imported place.
ADDRESSED_TEXT_PATTERN = re.compile(r"\s*(?:@|(?=#))([^:]+):(.*)", re.DOTALL)
COMMAND_PATTERN = re.compile(r"\s*(dismiss|delete)\s+(.+)", re.IGNORECASE | re.DOTALL)
USAGE_TEXT = 'write "@RADIO: text", "#CHANNEL: text", "delete PLACE" or "dismiss NAME"'
SHAPE_ERROR_TEXT = "a place must be a point or a closed shape, with valid coordinates"


class EventReceiver:
    """Serves one connection."""

    def __init__(
        self, bridge: Bridge, encoder: EventEncoder, channel: str, position_callsign: str | None
    ) -> None:
        self._bridge = bridge
        self._encoder = encoder
        self._channel = channel
        self._position_callsign = position_callsign
        self._alert_receiver = AlertReceiver(bridge, channel)
        self._report_time: str | None = None  # Of the followed user's last report, by its clock.
        self.is_live = False  # The server has sent the events that it had stored.

    def handle_event(self, event: Element, send_reply: Callable[[bytes], None]) -> None:
        """Events from any cellmesh gateway are ignored, so that no message circles."""
        if event.get("uid", "").removeprefix("GeoChat.").startswith(UID_PREFIX) or is_echo(event):
            return
        with self._bridge.feed.lock:  # The writer sees a request only once it is stored.
            self._dispatch_event(event, send_reply)
            self._bridge.save_state()

    def _dispatch_event(self, event: Element, send_reply: Callable[[bytes], None]) -> None:
        event_type = event.get("type", "")
        if event_type == CHAT_TYPE:
            self._handle_chat(event, send_reply)
        elif event_type.startswith(ALERT_TYPE_PREFIX):
            self._alert_receiver.handle_alert(event)
        elif is_user_report(event):
            self._handle_user_report(event)
        elif is_map_item(event):
            self._handle_map_item(event)
        elif event_type == DELETION_TYPE:
            self._handle_deletion(event)

    def _handle_chat(self, event: Element, send_reply: Callable[[bytes], None]) -> None:
        text = event.findtext("detail/remarks", "")
        user = get_author(event, get_detail(event, "__chat", "senderCallsign"))
        request_id = compute_identifier("tak", event.get("uid", ""), text)
        room_id = get_detail(event, "__chat", "id") or get_detail(event, "__chat", "chatroom")
        if room_id in BROADCAST_ROOMS or get_detail(event, "__chat", "chatroom") == BROADCAST_ROOM:
            recipient = self._channel
        elif room_id != self._encoder.gateway_uid:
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
        """A server sends its stored markers at each connection, even those deleted since.

        Users' clocks differ, so an event's time identifies it, but does not order it.
        """
        feed, event_time = self._bridge.feed, get_timestamp(event, "time")
        record = feed.get_item(PlaceImport, f"import/{place_id}") or PlaceImport(place_id, -1)
        event_id = compute_identifier("tak", str(event_time), repr(action))
        if event_id in record.event_ids:
            return
        if isinstance(action, PlaceWrite):
            record = replace(record, uid=event.get("uid", ""), event_type=event.get("type", ""))
        if self.is_live or event_time > record.event_time:
            marker = feed.get_item(Marker, f"place/{self._bridge.locator.address}/{place_id}")
            record = replace(record, base_key=marker.logged.change_key if marker else None)
            user = get_author(event, get_detail(event, "link[@relation='p-p']", "parent_callsign"))
            self._bridge.writer.add_request(Request(event_id, user, action, error=error))
        event_ids = (*record.event_ids, event_id)[-MAX_EVENT_ID_COUNT:]
        feed.set_record(replace(record, event_ids=event_ids))

    def _handle_user_report(self, event: Element) -> None:
        """A server stores one report of each user, so a second one is live, whatever its time."""
        if get_detail(event, "contact", "callsign") != self._position_callsign:
            return
        last_time, self._report_time = self._report_time, event.get("time", "")
        if last_time is None:
            is_live = abs(time.time() - get_timestamp(event, "time")) < MAX_REPORT_AGE_S
        else:
            is_live = last_time != self._report_time
        contact_time = self._bridge.feed.contact_time  # It is old after a pause of this process.
        is_recent = not self.is_live or time.time() - (contact_time or 0) < MAX_REPORT_AGE_S
        if is_live and is_recent and (position := get_position(event)):
            self._bridge.writer.set_position(position)
