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
# So does one this far from the position that the mesh has, at the rate of the urgent limit.
MIN_MOVED_DISTANCE_M = 100
MIN_UPDATE_INTERVAL_S = 60


class _LastAlert(NamedTuple):
    event_type: str
    request: Request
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
        if last and last.event_type == event_type and not _is_outdated(last, position, now_s):
            self._last_alerts[uid] = last._replace(seen_time_s=now_s)
            request = self._bridge.feed.get_item(Request, last.request.key)
            if request is None or request.state not in ("refused", "expired"):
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
            message = Message(self._channel, text, urgent=True)
        request = Request(request_id, user, message)
        self._bridge.writer.add_request(request)
        self._last_alerts[uid] = _LastAlert(event_type, request, position, now_s, now_s)


def _is_outdated(last: _LastAlert, position: Position | None, now_s: float) -> bool:
    if now_s - last.seen_time_s >= ALERT_REPEAT_TIMEOUT_S:
        return True
    if position is None or last.position is None:
        return position is not None
    points = [(each.latitude, each.longitude) for each in (position, last.position)]
    has_moved = compute_distance_m(*points) >= MIN_MOVED_DISTANCE_M
    return has_moved and now_s - last.sent_time_s >= MIN_UPDATE_INTERVAL_S
