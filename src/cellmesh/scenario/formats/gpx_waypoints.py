"""The waypoints of a GPX 1.0 or 1.1 file as nodes."""

import logging
from collections.abc import Iterator
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario.formats.records import Record, create_record
from cellmesh.scenario.formats.xml_document import locate_element, parse_xml
from cellmesh.scenario.header import normalize_keyword
from cellmesh.scenario.kinds import KINDS
from cellmesh.scenario.source import read_bytes, warn_of_skipped

logger = logging.getLogger(__name__)


def iterate_waypoint_records(path: Path) -> Iterator[Record]:
    root = parse_xml(path, read_bytes(path))
    waypoints = root.findall("{*}wpt")
    if not waypoints:
        raise InputError(
            f"{path}: the file has no waypoint (<wpt>), so it lists no nodes; "
            "a recorded track belongs in a scenario directory, as tracks/NODE NAME.gpx"
        )
    for waypoint in waypoints:
        kind = waypoint.findtext("{*}type", "")  # Other programs put their own words here.
        fields = {
            "name": waypoint.findtext("{*}name"),
            "kind": kind if normalize_keyword(kind) in KINDS else "",
            "latitude": waypoint.get("lat"),
            "longitude": waypoint.get("lon"),
        }
        yield create_record(locate_element(path, waypoint), fields.items())
    lines = (locate_element(path, line) for line in root.iterchildren("{*}trk", "{*}rte"))
    warn_of_skipped(lines, "line", "(<trk> or <rte>); only waypoints are nodes")
    # The coordinator's page lists here the radios for which it could write no waypoint.
    if root.get("creator") == "cellmesh" and (text := root.findtext("{*}metadata/{*}desc")):
        logger.warning("warning: %s: the file says %r", path, text)
