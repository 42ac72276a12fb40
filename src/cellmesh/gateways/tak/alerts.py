"""Turns TAK users' alerts and cancellations, which a server may repeat, into messages."""

import time
from typing import NamedTuple

from lxml.etree import _Element as Element

from cellmesh.client.model import Position
from cellmesh.gateways.bridge.bridge import Bridge, compute_identifier
from cellmesh.gateways.bridge.items import Message, Request
from cellmesh.gateways.presentation import format_position, truncate_text
from cellmesh.gateways.tak.events import ALERT_TEXT_PREFIX, CANCEL_TYPE
from cellmesh.gateways.tak.parsing import (
    MAX_CALLSIGN_SIZE_BYTES,
    get_author,
    get_detail,
    get_position,
)
from cellmesh.scenario.geometry import compute_distance_m

# A server may repeat an alert every few seconds. After this silence, it counts as a new one.
ALERT_REPEAT_TIMEOUT_S = 120
# One this far from the position that the mesh has is an update. An update is not urgent, because
# the node's limit on urgent messages must remain for other users' alerts.
MIN_MOVED_DISTANCE_M = 100
MIN_UPDATE_INTERVAL_S = 60
FAILED_STATES = ("refused", "expired")


class _LastAlert(NamedTuple):
    event_type: str
    request: Request
    urgent_request_key: str  # Of the last one that was queued as urgent.
    position: Position | None
    sent_time_s: float
    seen_time_s: float


class AlertReceiver:
    """Serves one connection: a user may have cancelled an alert and raised another between two."""

    def __init__(self, bridge: Bridge, channel: str) -> None:
        self._bridge = bridge
        self._channel = channel
        self._last_alerts: dict[str, _LastAlert] = {}  # By the event's UID.

    def handle_alert(self, event: Element) -> None:
        uid, event_type, now_s = event.get("uid", ""), event.get("type", ""), time.monotonic()
        position = None if event_type == CANCEL_TYPE else get_position(event)
        request_id = compute_identifier("tak", uid, event_type, event.get("time", ""))
        last = self._last_alerts.get(uid)
        repeated = last if last and _is_repeat(last, event_type, position, now_s) else None
        if repeated and not _is_update_due(repeated, position, now_s):
            self._last_alerts[uid] = repeated._replace(seen_time_s=now_s)
            request = self._bridge.feed.get_item(Request, repeated.request.key)
            if request is None or request.state not in FAILED_STATES:
                return
            if request.state == "refused":  # The same ID gives the user one notice, not many.
                request_id = request.request_id
        callsign = event.findtext("detail/emergency") or get_detail(event, "contact", "callsign")
        user = get_author(event, callsign)
        if event_type == CANCEL_TYPE:  # It has no link to its author.
            user = (user[0] or (last.request.reply_to[0] if last else ""), user[1])
            message = Message(self._channel, f"TAK user {user[1]} cancelled the emergency")
        else:
            kind = truncate_text(get_detail(event, "emergency", "type"), MAX_CALLSIGN_SIZE_BYTES)
            text = f"{ALERT_TEXT_PREFIX}{user[1]} ({kind or 'alert'}) at "
            text += format_position(position) if position else "an unknown position"
            message = Message(
                self._channel, text, urgent=not (repeated and self._has_alarmed(repeated))
            )
        request = Request(request_id, user, message)
        self._bridge.writer.add_request(request)
        key = repeated.urgent_request_key if repeated and not message.urgent else request.key
        self._last_alerts[uid] = _LastAlert(event_type, request, key, position, now_s, now_s)

    def _has_alarmed(self, last: _LastAlert) -> bool:
        """Over its limit, the node has sent even the first message as an ordinary one."""
        request = self._bridge.feed.get_item(Request, last.urgent_request_key)
        return request is None or (request.is_urgent and request.state not in FAILED_STATES)


def _is_repeat(last: _LastAlert, event_type: str, position: Position | None, now_s: float) -> bool:
    has_first_position = position is not None and last.position is None
    has_timed_out = now_s - last.seen_time_s >= ALERT_REPEAT_TIMEOUT_S
    return last.event_type == event_type and not (has_first_position or has_timed_out)


def _is_update_due(last: _LastAlert, position: Position | None, now_s: float) -> bool:
    if position is None or last.position is None:
        return False
    points = [(each.latitude, each.longitude) for each in (position, last.position)]
    has_moved = compute_distance_m(*points) >= MIN_MOVED_DISTANCE_M
    return has_moved and now_s - last.sent_time_s >= MIN_UPDATE_INTERVAL_S
