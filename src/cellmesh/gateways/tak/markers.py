"""Keeps the markers that the server stores, and gives to each client, equal to the places."""

import time
from typing import NamedTuple

from lxml.etree import _Element as Element

from cellmesh.gateways.bridge.bridge import Bridge
from cellmesh.gateways.bridge.items import Marker, PlaceImport, PlaceWrite
from cellmesh.gateways.tak.events import (
    DELETION_TYPE,
    LONG_STALE_INTERVAL_S,
    REFRESH_INTERVAL_S,
    UID_PREFIX,
    EventEncoder,
)
from cellmesh.gateways.tak.parsing import (
    get_detail,
    get_timestamp,
    is_echo,
    is_map_item,
    parse_place,
)
from cellmesh.protocol.places import quantize_points


class _StoredMarker(NamedTuple):
    place: PlaceWrite
    stale_time: float


class ServerMarkers:
    """Serves one connection, at whose start the server sends the markers that it has."""

    def __init__(self, bridge: Bridge, encoder: EventEncoder) -> None:
        self._bridge = bridge
        self._encoder = encoder
        self._stored_markers: dict[str, _StoredMarker] = {}  # By UID.

    def record_event(self, event: Element) -> None:
        marker = _StoredMarker(parse_place(event), get_timestamp(event, "stale"))
        self._stored_markers[event.get("uid", "")] = marker

    def get_import(self, marker: Marker) -> PlaceImport | None:
        address, place_id = marker.logged.key
        if address != self._bridge.locator.address:
            return None
        return self._bridge.feed.get_item(PlaceImport, f"import/{place_id}")

    def encode_marker(self, marker: Marker) -> bytes:
        """A place from TAK keeps its UID, and is sent only if the server lacks its present form."""
        record, place = self.get_import(marker), marker.logged.place
        uid = (record and record.uid) or self._encoder.get_marker_uid(marker)
        stored = self._stored_markers.get(uid)
        current = PlaceWrite(place.place_id, place.name, place.note, place.points)
        if record and stored and stored.stale_time > time.time() + REFRESH_INTERVAL_S:
            has_newer_event = record.base_key == marker.logged.change_key
            if has_newer_event or (marker.is_active and _is_same_place(stored.place, current)):
                return b""
        if marker.is_active:
            self._stored_markers[uid] = _StoredMarker(current, time.time() + LONG_STALE_INTERVAL_S)
            return self._encoder.encode_marker(marker, uid, record)
        self._stored_markers.pop(uid, None)
        tombstone = self._encoder.encode_tombstone(marker, uid) if stored else b""
        return tombstone + self._encoder.encode_deletion(marker, uid)

    def encode_correction(self, event: Element) -> bytes:
        """If a user has changed or deleted a place of the mesh, undo that, and say why."""
        uid = event.get("uid", "")
        if event.get("type") == DELETION_TYPE and not uid.startswith(UID_PREFIX):
            is_change = event.find("detail/__forcedelete") is not None
            uid = get_detail(event, "link", "uid")
        else:
            is_change = is_map_item(event) and not is_echo(event)
        if not (is_change and uid.startswith(UID_PREFIX)):
            return b""
        for marker in self._bridge.feed.list_items(Marker):
            if self._encoder.get_marker_uid(marker) == uid:
                name, owner = marker.logged.place.name, marker.logged.owner
                text = f'Not sent: a change of the place "{name}", which only {owner} can change.'
                # The event names the marker's creator, not its editor, so all users are told.
                notice = self._encoder.encode_notice(f"{uid}/{event.get('time')}", text, ("", ""))
                return self.encode_marker(marker) + notice
        return b""


def _is_same_place(first: PlaceWrite, second: PlaceWrite) -> bool:
    """The node rounds the points."""
    rings = [
        quantize_points((each.latitude, each.longitude) for each in place.points)
        for place in (first, second)
    ]
    return (first.name, first.note, rings[0]) == (second.name, second.note, rings[1])
