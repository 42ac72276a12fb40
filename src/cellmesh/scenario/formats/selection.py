"""Which reader a file gets: by its suffix, and for the exports of mesh apps by their content."""

import itertools
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from cellmesh.errors import InputError
from cellmesh.scenario.formats import kml, meshtastic_exports
from cellmesh.scenario.formats.csv_table import parse_csv_table
from cellmesh.scenario.formats.gpx_waypoints import iterate_waypoint_records
from cellmesh.scenario.formats.json_lists import parse_json_list
from cellmesh.scenario.formats.records import Record, create_grid
from cellmesh.scenario.header import Schema
from cellmesh.scenario.source import read_text
from cellmesh.scenario.table import Table

TABLE_SUFFIXES = (".csv", ".xlsx")
JSON_SUFFIXES = (".geojson", ".json")
KML_SUFFIXES = (".kml", ".kmz")
GPX_SUFFIX = ".gpx"
NODE_LIST_SUFFIXES = (*TABLE_SUFFIXES, *JSON_SUFFIXES, *KML_SUFFIXES, GPX_SUFFIX, ".txt")
UNSUPPORTED_SHEET_SUFFIXES = (".xls", ".ods", ".numbers")


class NodeTable(NamedTuple):
    table: Table
    is_spreadsheet: bool


def read_table(path: Path, *schemas: Schema) -> Table:
    """Read a spreadsheet with the one of `schemas` that its header matches best."""
    if path.suffix.lower() == ".xlsx":
        from cellmesh.scenario.formats.xlsx_table import read_xlsx_table  # openpyxl loads slowly.

        return read_xlsx_table(path, *schemas)
    return parse_csv_table(path, read_text(path, schemas[0].max_size_bytes), *schemas)


def read_node_table(path: Path, schema: Schema) -> NodeTable:
    """Read a node list of any format. That of a mesh app gets `schema.is_export`."""
    suffix = path.suffix.lower()
    export_schema = replace(schema, is_export=True)
    if suffix in UNSUPPORTED_SHEET_SUFFIXES:
        raise InputError(f'{path}: {suffix} is not read; save the sheet as .xlsx or "CSV UTF-8"')
    if suffix in KML_SUFFIXES:
        return convert_records(path, kml.iterate_placemark_records(path), schema)
    if suffix == GPX_SUFFIX:
        return convert_records(path, iterate_waypoint_records(path), schema)
    if suffix != ".xlsx":
        text = read_text(path)
        if match := meshtastic_exports.INFO_PATTERN.search(text):
            records = meshtastic_exports.parse_info(path, text, match.end())
            return convert_records(path, records, export_schema)
        if meshtastic_exports.NODE_TABLE_PATTERN.search(text):
            records = meshtastic_exports.parse_node_table(path, text)
            return convert_records(path, records, export_schema)
        if suffix in JSON_SUFFIXES:
            json_list = parse_json_list(path, text)
            json_schema = export_schema if json_list.is_export else schema
            return convert_records(path, json_list.records, json_schema)
    table = read_table(path, schema, meshtastic_exports.PACKET_LOG_SCHEMA)
    if table.schema is schema:
        return NodeTable(table, is_spreadsheet=True)
    return convert_records(path, meshtastic_exports.list_packet_log_records(table), export_schema)


def convert_records(path: Path, records: Iterable[Record], schema: Schema) -> NodeTable:
    # One record past the limit is enough for `Table` to refuse the file.
    records = list(itertools.islice(records, schema.max_row_count + 1))
    if not records:
        raise InputError(f"{path}: the file lists no nodes with a position")
    return NodeTable(Table(create_grid(records), schema), is_spreadsheet=False)
