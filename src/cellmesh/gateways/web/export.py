"""The last known positions and the places, as GeoJSON (RFC 7946) and GPX 1.1."""

from collections.abc import Mapping, Sequence
from xml.etree import ElementTree

import msgspec

from cellmesh.gateways.place_log import LoggedPlace
from cellmesh.gateways.presentation import (
    describe_unverified_values,
    format_timestamp,
    replace_control_characters,
)
from cellmesh.gateways.web.mirror import RadioSnapshot
from cellmesh.gateways.web.place_export import add_gpx_element, create_feature
from cellmesh.gateways.web.radio_record import Sighting

GPX_NAMESPACE = "http://www.topografix.com/GPX/1/1"
EXPORTED_STATES = ("alive", "overdue", "gone", "catching_up", "unknown")


def list_exported_sightings(
    snapshot: RadioSnapshot, overdue_threshold_s: float = 0
) -> list[Sighting]:
    """Give each radio the state that static/radios.js derives from the same snapshot.

    Without `overdue_threshold_s`, the thresholds follow the measured cycles.
    """

    def get_state(sighting: Sighting) -> str:
        age_s = sighting.compute_heard_age_s(snapshot.now, snapshot.speed)
        threshold_s = (
            overdue_threshold_s or snapshot.health.get_cadence(sighting).overdue_threshold_s
        )
        if sighting.state != "gone" and age_s > threshold_s:
            return "overdue"
        is_beyond_outage = snapshot.partial_outage and age_s > snapshot.partial_outage.max_silence_s
        if sighting.state == "alive" and (is_beyond_outage or not snapshot.is_live()):
            return "unknown"
        return sighting.state

    return [msgspec.structs.replace(each, state=get_state(each)) for each in snapshot.radios]


def encode_geojson(
    sightings: Sequence[Sighting],
    emergencies: Mapping[str, str],
    places: Sequence[LoggedPlace] = (),
) -> bytes:
    """A radio without a known position is a feature with a null geometry."""
    features = [
        {
            "type": "Feature",
            "id": sighting.address,
            "geometry": None
            if sighting.latitude is None
            else {"type": "Point", "coordinates": [sighting.longitude, sighting.latitude]},
            "properties": {
                "name": sighting.name,
                "display_name": sighting.display_name,
                "roster_name": sighting.roster_name,
                "is_revoked": sighting.is_revoked,
                "kind": sighting.kind,
                "channels": " ".join(sighting.channels),
                "state": sighting.state,
                "has_shut_down": sighting.has_shut_down,
                "is_last_write_missing": sighting.is_last_write_missing,
                "is_reader_isolated": sighting.is_reader_isolated,
                "fix_time": format_timestamp(sighting.fix_at),
                "last_heard_time": format_timestamp(sighting.heard_at),
                "is_fix_age_minimum": sighting.is_fix_age_minimum,
                "is_fix_age_maximum": sighting.is_fix_age_maximum,
                "is_heard_age_minimum": sighting.is_heard_age_minimum,
                "battery_percent": sighting.battery_percent,
                "temperature_c": sighting.temperature_c,
                "status": sighting.status,
                "emergency": emergencies.get(sighting.name),
                "unverified": _describe_conflict(sighting) or None,
            },
        }
        for sighting in sightings
    ]
    features += (
        create_feature(
            each.place,
            each.owner,
            written_time=format_timestamp(each.written_at),
            is_last_known=each.is_last_known,
        )
        for each in places
    )
    return msgspec.json.encode({"type": "FeatureCollection", "features": features})


def encode_gpx(
    sightings: Sequence[Sighting],
    emergencies: Mapping[str, str],
    places: Sequence[LoggedPlace] = (),
) -> bytes:
    """A waypoint needs a position, so the file's description lists the radios without one."""
    root = ElementTree.Element("gpx", xmlns=GPX_NAMESPACE, version="1.1", creator="cellmesh")
    if omitted := [
        _describe_omitted_radio(each, emergencies) for each in sightings if each.latitude is None
    ]:
        description = ElementTree.SubElement(ElementTree.SubElement(root, "metadata"), "desc")
        description.text = replace_control_characters(
            f"No known position, and so no waypoint: {', '.join(omitted)}"
        )
    for sighting in sightings:
        if sighting.latitude is None:
            continue
        waypoint = ElementTree.SubElement(
            root, "wpt", lat=f"{sighting.latitude:.7f}", lon=f"{sighting.longitude:.7f}"
        )
        display_name = sighting.display_name or sighting.roster_name or sighting.name
        heard_time = format_timestamp(sighting.heard_at) or "unknown"
        fix_time = format_timestamp(sighting.fix_at)
        summary = (
            f"{display_name}: {_describe_state(sighting, emergencies)}; last heard {heard_time}"
        )
        if sighting.heard_at and sighting.is_heard_age_minimum:
            summary += " or earlier"
        if fix_time and sighting.is_fix_age_maximum:
            summary += "; fix time unknown"
            summary += "" if sighting.is_fix_age_minimum else f", {fix_time} or later"
            fix_time = None
        elif fix_time and sighting.is_fix_age_minimum:
            summary += f"; fix {fix_time} or earlier"
        if conflict_text := _describe_conflict(sighting):
            summary += f"; conflicting, probably older: {conflict_text}"
        for tag, text in (  # In the order that the GPX schema requires.
            ("time", fix_time),
            ("name", sighting.name),
            ("cmt", sighting.status),
            ("desc", summary),
            ("type", sighting.kind),
        ):
            if text:
                ElementTree.SubElement(waypoint, tag).text = replace_control_characters(text)
    for entry in sorted(places, key=lambda each: len(each.place.points) > 1):
        add_gpx_element(root, entry)
    ElementTree.indent(root)
    document: bytes = ElementTree.tostring(root, encoding="utf-8", xml_declaration=True)
    return document


def _describe_state(sighting: Sighting, emergencies: Mapping[str, str]) -> str:
    texts = [sighting.state]
    if sighting.name in emergencies:
        texts.insert(0, f"EMERGENCY {emergencies[sighting.name]}".rstrip())
    if sighting.is_revoked:
        texts.append("revoked")
    elif sighting.state == "gone":
        texts.append("shut down" if sighting.has_shut_down else "fell silent")
    if sighting.is_last_write_missing:
        texts.append("its last status or position has not arrived")
    if sighting.is_reader_isolated:
        texts.append("the exporting radio hears no other")
    return "; ".join(texts)


def _describe_omitted_radio(sighting: Sighting, emergencies: Mapping[str, str]) -> str:
    texts = [_describe_state(sighting, emergencies)]
    if sighting.status:
        texts.append(f'status "{sighting.status}"')
    if conflict_text := _describe_conflict(sighting):
        texts.append(f"conflicting, probably older: {conflict_text}")
    return f"{sighting.name} ({'; '.join(texts)})"


def _describe_conflict(sighting: Sighting) -> str:
    return describe_unverified_values(sighting.conflicting_status, sighting.conflicting_position)
