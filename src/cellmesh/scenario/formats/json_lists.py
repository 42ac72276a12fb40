"""Which kind of node list a JSON document is."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from cellmesh.errors import InputError
from cellmesh.scenario.formats import geojson, meshcore_exports, meshtastic_exports
from cellmesh.scenario.formats.records import Record, create_record
from cellmesh.scenario.source import Location


class JsonList(NamedTuple):
    records: Iterable[Record]
    is_export: bool


def parse_json_list(path: Path, text: str) -> JsonList:
    try:
        document = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid JSON: {error}") from error
    match document:
        case {"nodes": _}:
            return JsonList(meshtastic_exports.list_database_records(path, document), True)
        case {"contacts": _}:
            return JsonList(meshcore_exports.list_app_records(path, document), True)
        case {"type": _} | {"features": _}:
            return JsonList(geojson.iterate_point_records(path, document), False)
    items = list(document.values()) if isinstance(document, dict) else document
    if isinstance(items, list) and all(isinstance(item, dict) for item in items):
        if any("adv_name" in item for item in items):
            return JsonList(meshcore_exports.list_contact_records(path, items), True)
        if isinstance(document, list):
            records = (
                create_record(Location(path, number, "item"), item.items())
                for number, item in enumerate(items, 1)
            )
            return JsonList(records, False)
        if any("num" in item for item in items):
            return JsonList(meshtastic_exports.list_info_records(path, document), True)
    raise InputError(
        f"{path}: not a node list; the JSON that is read is GeoJSON, an array of objects with the "
        "columns of nodes.csv, Meshtastic's node database and MeshCore's contacts"
    )
