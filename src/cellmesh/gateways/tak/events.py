"""The Cursor-on-Target events of each item.

No UID has a dot: ATAK splits a chat's UID at dots, and takes the last part as the message's ID.
"""

import time
from datetime import UTC, datetime
from xml.etree.ElementTree import Element

import pytak

from cellmesh.client.model import InboxGap, Position
from cellmesh.gateways.bridge.bridge import compute_identifier
from cellmesh.gateways.bridge.items import (
    Alert,
    DatedCell,
    Entry,
    Marker,
    Message,
    Outage,
    PlaceDeletion,
    PlaceImport,
    PlaceWrite,
    Radio,
    Request,
)
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.presentation import (
    LATE_CALL_TEXT,
    LATER_CALL_TEXT,
    compute_centre,
    describe_delay,
    describe_gap,
    format_position,
    format_timestamp,
    replace_control_characters,
    shorten_text,
)

UID_PREFIX = "cellmesh-"
BROADCAST_ROOM = "All Chat Rooms"
UNIT_TYPE = "a-f-G-U-C"
TYPES_BY_KIND = {"vehicle": "a-f-G-E-V-C", "repeater": "a-f-G-I"}
CHAT_TYPE = "b-t-f"
DELIVERY_RECEIPT_TYPE = "b-t-f-d"  # Its UID is the ID of a direct chat.
ALERT_TYPE = "b-a-o-tbl"
CANCEL_TYPE = "b-a-o-can"
POINT_TYPE = "b-m-p-s-m"
POINT_TYPE_PREFIXES = ("a-", "b-m-p-")
POLYGON_TYPE = "u-d-f"
DELETION_TYPE = "t-x-d-d"
PING_TYPE = "t-x-c-t"
PONG_TYPE = "t-x-c-t-r"
ECHO_TAG = "__cellmesh"
ALERT_TEXT_PREFIX = "EMERGENCY of TAK user "
REFRESH_INTERVAL_S = 60
STALE_INTERVAL_S = 150  # It outlasts one missed refresh.
LONG_STALE_INTERVAL_S = 7 * 86_400  # Of chat and places, which outlast the gateway.
TOMBSTONE_STALE_INTERVAL_S = 3  # taky ignores one that is stale by its own clock.
COLORS_BY_CATEGORY = {
    "drop_point": 0x0080FF,
    "hazard": 0xFF8000,
    "perimeter": 0xFF0000,
    "safety_zone": 0x00C000,
}
DEFAULT_COLOR = 0xFFFFFF
COORDINATE_DIGIT_COUNT = 7


class EventEncoder:
    def __init__(self, locator: NodeLocator, channel: str) -> None:
        self._locator = locator
        self._channel = channel
        self._mesh_prefix = UID_PREFIX + compute_identifier(locator.mesh_id)[:8]
        self.gateway_uid = self._get_radio_uid(locator.address)

    def encode_contact(self, radio: Radio | None, is_connected: bool) -> bytes:
        """Only this event has `takv` and an endpoint: they name the user of the connection."""
        fix = radio.get_newest_cell("position") if radio else None
        remarks = f"Gateway to the mesh. Chat in {BROADCAST_ROOM} goes to {self._channel}."
        return _encode_event(
            self.gateway_uid,
            UNIT_TYPE,
            fix.value if fix else None,
            _create_element("contact", callsign=self._locator.node_name, endpoint="*:-1:stcp"),
            _create_element("__group", name="Cyan", role="RTO"),
            _create_element("takv", platform="cellmesh", device="gateway", os="", version=""),
            _create_element("remarks", remarks + ("" if is_connected else " Its node is down.")),
        )

    def encode_radio(self, radio: Radio, is_connected: bool) -> bytes:
        """A last known position is stale from the start. Without any, the result is empty."""
        if (fix := radio.get_newest_cell("position")) is None:
            return b""
        is_current = is_connected and "position" in radio.cells
        callsign = radio.name
        if (display_name := radio.get_newest_cell("display_name")) and (
            display_name.value != radio.name
        ):
            callsign += f" ({display_name.value})"
        remarks = [] if is_current else ["Last known, and possibly outdated."]
        remarks.append(f"Fix: {_describe_write_time(fix)}.")
        if status := radio.get_newest_cell("status"):
            remarks.append(f"Status: {status.value}")
        details = [
            _create_element("contact", callsign=callsign),
            _create_element("remarks", " ".join(remarks)),
        ]
        if telemetry := radio.cells.get("telemetry"):
            details.append(_create_element("status", battery=str(telemetry.value.battery_percent)))
        return _encode_event(
            self._get_radio_uid(radio.address),
            TYPES_BY_KIND.get(radio.kind, UNIT_TYPE),
            fix.value,
            *details,
            start_time=fix.written_at,
            stale_interval_s=STALE_INTERVAL_S if is_current else 0,
        )

    def encode_alert(self, alert: Alert, is_new: bool) -> bytes:
        """A new call is raised even if it has ended. A chat keeps the text of an ended one."""
        uid = self._get_alert_uid(alert)
        if alert.is_active:
            return self._encode_call(alert, uid)
        events = [
            self._encode_call(alert, uid) if is_new and not alert.is_converted else b"",
            _encode_cancellation(alert, uid),
        ]
        if alert.ended_at:
            quote = f' "{alert.text}"' if alert.text else ""
            text = f"The EMERGENCY call{quote} of {alert.name} has ended"
            text += ", and it has made another." if alert.is_replaced else "."
            text += f" {LATE_CALL_TEXT}" if alert.next_call_id else ""
            events.append(self._encode_chat(f"{uid}/end", text, sent_at=alert.ended_at))
        return b"".join(events)

    def encode_missed_alert(self, alert: Alert, callsign: str, has_later_call: bool) -> bytes:
        """Only the user with `callsign` gets it, so that an ended call alarms no other again."""
        uid, routing = self._get_alert_uid(alert), _create_routing(callsign)
        cancellation = b"" if alert.is_active else _encode_cancellation(alert, uid, routing)
        return self._encode_call(alert, uid, routing, has_later_call=has_later_call) + cancellation

    def encode_active_alert(self, uid: str, alerts: list[Alert]) -> bytes:
        """The result is empty unless one of `alerts` has `uid` and is active."""
        matches = (each for each in alerts if each.is_active and self._get_alert_uid(each) == uid)
        return b"".join(self._encode_call(each, uid) for each in matches)

    def encode_call_chat(self, key: str, alert: Alert, user: tuple[str, str]) -> bytes:
        text = f"EMERGENCY of {alert.name}" + (f': "{alert.text}"' if alert.text else "")
        text += f", at {format_position(alert.position)}." if alert.position else "."
        text += "" if alert.is_set else " It has ended."
        text += f" {LATE_CALL_TEXT}" if alert.next_call_id else ""
        return self.encode_notice(key, text, user)

    def compute_message_id(self, key: str) -> str:
        return compute_identifier(self._locator.mesh_id, key)

    def _get_alert_uid(self, alert: Alert) -> str:
        suffix = "" if alert.is_converted else f"-{alert.call_id}"
        return f"{self._get_radio_uid(alert.address)}-9-1-1{suffix}"

    def _encode_call(
        self, alert: Alert, uid: str, *details: Element, has_later_call: bool = False
    ) -> bytes:
        radio_uid = self._get_radio_uid(alert.address)
        remarks = f"Raised: {_describe_write_time(alert)}."
        remarks += (
            " The radio is not in contact." if alert.is_set and not alert.is_in_contact else ""
        )
        remarks += "" if alert.is_set else " It has ended."
        if alert.next_call_id:
            remarks += f" {LATE_CALL_TEXT}"
        elif has_later_call and not alert.is_set:
            remarks += f" {LATER_CALL_TEXT}"
        remarks += "" if alert.position else " Its position is unknown."
        return _encode_event(
            uid,
            ALERT_TYPE,
            alert.position,
            _create_element("link", uid=radio_uid, type=UNIT_TYPE, relation="p-p"),
            _create_element("contact", callsign=f"{alert.name}-Alert"),
            _create_element("emergency", alert.name, type="911 Alert"),
            _create_element("remarks", f"{alert.text} {remarks}".lstrip()),
            *details,
        )

    def get_marker_uid(self, marker: Marker) -> str:
        address, place_id = marker.logged.key
        return f"{self._get_radio_uid(address)}-place-{place_id}"

    def encode_deletion(self, marker: Marker, uid: str) -> bytes:
        event_type = POINT_TYPE if len(marker.logged.place.points) == 1 else POLYGON_TYPE
        link = _create_element("link", uid=uid, type=event_type, relation="none")
        own_uid = f"{self.get_marker_uid(marker)}-end"
        return _encode_event(own_uid, DELETION_TYPE, None, link, Element("__forcedelete"))

    def encode_tombstone(self, marker: Marker, uid: str) -> bytes:
        """taky ignores a deletion. This replaces its stored marker with one that soon expires."""
        contact = _create_element("contact", callsign="Deleted")
        position = compute_centre(marker.logged.place)
        return _encode_map_item(uid, POINT_TYPE, position, [contact], TOMBSTONE_STALE_INTERVAL_S)

    def encode_marker(self, marker: Marker, uid: str, record: PlaceImport | None) -> bytes:
        """A place from TAK keeps its symbol, and its remarks, which an edit would import again."""
        logged, place = marker.logged, marker.logged.place
        is_point = len(place.points) == 1
        event_type = POINT_TYPE if is_point else POLYGON_TYPE
        remarks = f"{place.note} [{place.category.replace('_', ' ')}, from {logged.owner}"
        remarks += ", last known]" if logged.is_last_known else "]"
        if record and record.uid:
            remarks = place.note
            if is_point and record.event_type.startswith(POINT_TYPE_PREFIXES):
                event_type = record.event_type
        details = [
            _create_element("contact", callsign=place.name),
            _create_element("remarks", remarks.lstrip()),
        ]
        color = COLORS_BY_CATEGORY.get(place.category, DEFAULT_COLOR)
        opaque_color = str(color - 2**24)  # ARGB, as a signed 32-bit integer.
        if is_point:
            details.append(_create_element("color", argb=opaque_color))
        else:
            details += [
                *(  # A repeat of the first vertex closes the ring.
                    _create_element("link", point=f"{each.latitude:.5f},{each.longitude:.5f}")
                    for each in (*place.points, place.points[0])
                ),
                _create_element("strokeColor", value=opaque_color),
                _create_element("strokeWeight", value="3.0"),
                _create_element("fillColor", value=str(0x40 << 24 | color)),
            ]
        centre = compute_centre(place)
        return _encode_map_item(uid, event_type, centre, details, LONG_STALE_INTERVAL_S)

    def encode_outage(self, outage: Outage) -> bytes:
        start, end = map(format_timestamp, (outage.start_time, outage.end_time))
        text = (
            f"The gateway was disconnected between {start} and {end}. If you sent chat or an "
            "alert in that time, the radios may not have it: send it again."
        )
        return self._encode_chat(outage.key, text, sent_at=outage.end_time)

    def encode_entry(self, entry: Entry) -> bytes:
        item = entry.inbox_item
        if isinstance(item, InboxGap):
            return self._encode_chat(entry.key, describe_gap(item), sent_at=item.received_at)
        labels = [
            "URGENT" if item.urgent else None,
            None if item.recipient == self._channel else f"to {item.recipient}",
            describe_delay(item),
        ]
        text = "".join(f"[{label}] " for label in labels if label) + item.text
        if item.position:
            text += f" (sent from {format_position(item.position)})"
        sender = (self._get_radio_uid(item.sender_address), item.sender)
        sent_at = item.sent_at or item.received_at
        return self._encode_chat(entry.key, text, sender, sent_at=sent_at, position=item.position)

    def encode_outcome(self, request: Request) -> bytes:
        """Tell the request's author of a failure, a delivery, or an emergency's acknowledgement.

        It has the request's time and names it, so that a repeat cannot answer a later request.
        """
        subject, acknowledgement = "your request", None
        if isinstance(request.action, Message):
            subject = (
                f'"{shorten_text(request.action.text, 60)}" to {request.action.recipient[:60]}'
            )
            if request.action.text.startswith(ALERT_TEXT_PREFIX):
                sent_time = format_timestamp(request.received_at) or "an earlier time"
                position = request.action.text.rpartition(" at ")[2]
                acknowledgement = (
                    f"Another radio holds your emergency of {sent_time} at {position}."
                )
                if not request.action.urgent:
                    acknowledgement += " It went as an ordinary message, which raises no new alarm."
        elif isinstance(request.action, PlaceDeletion) and request.action.name:
            subject = f'the deletion of "{request.action.name[:60]}"'
            acknowledgement = f"Deleted: {request.action.name[:60]}."
        elif isinstance(request.action, PlaceWrite):
            subject = f'the place "{request.action.name[:60]}"'
        text = {
            "refused": f"Not sent: {subject}. Reason: {request.error}",
            "expired": f"Expired without a receipt: {subject}. Send it again if it still matters.",
            "acknowledged": acknowledgement,
            "delivered": f"Delivered: {subject}.",
        }.get(request.state)
        if text is None:
            return b""
        uid, callsign = request.reply_to
        key = f"{request.key}/{request.state}"
        return self.encode_notice(key, text, (uid, callsign), request.received_at)

    def encode_notice(
        self, key: str, text: str, user: tuple[str, str], sent_at: float | None = None
    ) -> bytes:
        """`user` is a UID and a callsign. A drawing may name no author: then all users get it."""
        recipient = user if user[0] else (BROADCAST_ROOM, BROADCAST_ROOM)
        return self._encode_chat(key, text, recipient=recipient, sent_at=sent_at)

    def encode_ping(self) -> bytes:
        return _encode_event(f"{self.gateway_uid}-ping", PING_TYPE, None)

    def _encode_chat(
        self,
        key: str,
        text: str,
        sender: tuple[str, str] | None = None,
        recipient: tuple[str, str] = (BROADCAST_ROOM, BROADCAST_ROOM),
        sent_at: float | None = None,
        position: Position | None = None,
    ) -> bytes:
        sender_uid, sender_callsign = sender or (self.gateway_uid, self._locator.node_name)
        room_id, room_name = recipient
        message_id = self.compute_message_id(key)
        chat = _create_element(
            "__chat",
            parent="RootContactGroup",
            groupOwner="false",
            messageId=message_id,
            chatroom=room_name,
            id=room_id,
            senderCallsign=sender_callsign,
        )
        chat.append(_create_element("chatgrp", uid0=sender_uid, uid1=room_id, id=room_id))
        remarks = _create_element(
            "remarks",
            text,
            source=f"BAO.F.ATAK.{sender_uid}",
            to=room_id,
            time=_format_time(sent_at or time.time()),
        )
        details = [chat, _create_element("link", uid=sender_uid, type=UNIT_TYPE, relation="p-p")]
        if room_id != BROADCAST_ROOM:
            details.append(_create_routing(room_name))
        return _encode_event(
            f"GeoChat.{sender_uid}.{room_id}.{message_id}",
            CHAT_TYPE,
            position,
            *details,
            remarks,
            how="h-g-i-g-o",
            event_time=sent_at,
            stale_interval_s=LONG_STALE_INTERVAL_S,
        )

    def _get_radio_uid(self, address: int) -> str:
        return f"{self._mesh_prefix}-{address}"


def _encode_cancellation(alert: Alert, uid: str, *details: Element) -> bytes:
    cancellation = _create_element("emergency", alert.name, cancel="true")
    return _encode_event(uid, CANCEL_TYPE, alert.position, cancellation, *details)


def _create_routing(callsign: str) -> Element:
    routing = Element("marti")
    routing.append(_create_element("dest", callsign=callsign))
    return routing


def _encode_map_item(
    uid: str, event_type: str, position: Position, details: list[Element], stale_interval_s: float
) -> bytes:
    now = time.time()
    return _encode_event(
        uid,
        event_type,
        position,
        *details,
        _create_element(ECHO_TAG, time=_format_time(now)),
        how="h-e",
        event_time=now,
        stale_interval_s=stale_interval_s,
    )


def _encode_event(
    uid: str,
    event_type: str,
    position: Position | None,
    *details: Element,
    how: str = "m-g",
    event_time: float | None = None,
    start_time: float | None = None,
    stale_interval_s: float = STALE_INTERVAL_S,
) -> bytes:
    """Both times default to now. By convention, a `position` of None is sent as 0, 0."""
    now = time.time()
    event_time = event_time or now
    # pytak truncates a coordinate, so round it first.
    coordinates = (position.latitude, position.longitude) if position else (0, 0)
    latitude, longitude = (round(each, COORDINATE_DIGIT_COUNT) for each in coordinates)
    event = pytak.cot_event(
        uid=uid,
        cot_type=event_type,
        how=how,
        point=pytak.cot_point(latitude, longitude, precision=COORDINATE_DIGIT_COUNT),
        detail=pytak.cot_detail(*details, flow_tag=False),
        extra_attrs={
            "time": _format_time(event_time),
            "start": _format_time(min(start_time or event_time, now)),
            "stale": _format_time(now + stale_interval_s),
        },
    )
    return bytes(pytak.serialize_cot(event))


def _create_element(tag: str, text: str | None = None, /, **attributes: str) -> Element:
    """XML 1.0 cannot hold most control characters, and a server disconnects at the first."""
    element = Element(tag, {k: replace_control_characters(v) for k, v in attributes.items()})
    if text:
        element.text = "\n".join(map(replace_control_characters, text.split("\n")))
    return element


def _format_time(timestamp: float) -> str:
    return datetime.fromtimestamp(timestamp, UTC).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def _describe_write_time(cell: DatedCell | Alert) -> str:
    return format_timestamp(cell.written_at) or "time unknown"
