"""Presents places to one client as Meshtastic waypoints."""

import math
import zlib

from cellmesh.client.model import Place, PlaceCategory
from cellmesh.gateways.meshtastic.schema import BROADCAST_NODE_NUMBER, PortNumber, encode_message
from cellmesh.gateways.meshtastic.translation import encode_packet, get_node_number
from cellmesh.gateways.place_log import LoggedPlace, PlaceLog
from cellmesh.gateways.presentation import compute_centre, replace_control_characters
from cellmesh.protocol.values import UNITS_PER_DEGREE
from cellmesh.scenario.geometry import compute_distance_m

ICONS: dict[PlaceCategory, int] = {
    "marker": ord("\N{ROUND PUSHPIN}"),
    "drop_point": ord("\N{PACKAGE}"),
    "hazard": ord("\N{WARNING SIGN}"),
    "perimeter": ord("\N{FIRE}"),
    "safety_zone": ord("\N{SHIELD}"),
}
DELETED_EXPIRY_TIME = 1  # The phone apps delete a waypoint by sending it with this `expire`.
NEVER_EXPIRY_TIME = 2**31 - 1  # Some versions of the apps hide a waypoint whose `expire` is 0.


class WaypointReporter:
    def __init__(self, place_log: PlaceLog) -> None:
        self._place_log = place_log
        self._revision = -1
        self._reported: dict[int, tuple[Place, bool]] = {}  # By id: the place, and its deletion.

    def encode_changes(self) -> list[bytes]:
        """Return a packet for each place and deletion that the client has not been sent."""
        log, payloads = self._place_log, []
        if (revision := log.revision) == self._revision:
            return []
        self._revision = revision
        entries = {
            each.place.place_id: each for each in (*log.list_deletions(), *log.list_places())
        }
        for place_id, entry in entries.items():
            if self._reported.get(place_id) != (entry.place, entry.is_deleted):
                self._reported[place_id] = (entry.place, entry.is_deleted)
                payloads.append(_encode_waypoint(entry))
        return payloads


def _encode_waypoint(entry: LoggedPlace) -> bytes:
    """The packet's ID is the same on each connection, so that an app can drop a repetition."""
    place, sender = entry.place, get_node_number(entry.owner_address)
    centre, description = compute_centre(place), place.note
    if len(place.points) > 1:
        origin = (centre.latitude, centre.longitude)
        radius_m = max(compute_distance_m(origin, (p.latitude, p.longitude)) for p in place.points)
        description = f"[area, within {math.ceil(radius_m)} m of here] {description}".rstrip()
    payload = encode_message(
        "Waypoint",
        id=place.place_id,
        latitude_i=round(centre.latitude * UNITS_PER_DEGREE),
        longitude_i=round(centre.longitude * UNITS_PER_DEGREE),
        expire=DELETED_EXPIRY_TIME if entry.is_deleted else NEVER_EXPIRY_TIME,
        locked_to=sender,
        name=replace_control_characters(place.name),
        description=description,
        icon=ICONS[place.category],
    )
    header = (sender, BROADCAST_NODE_NUMBER, PortNumber.WAYPOINT_APP)
    return encode_packet(*header, payload, packet_id=zlib.crc32(entry.change_key.encode()))
