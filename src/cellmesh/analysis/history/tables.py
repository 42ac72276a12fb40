"""The Arrow schemas of the history's Parquet files, and its manifest."""

from pathlib import Path

import msgspec
import pyarrow as pa

from cellmesh.analysis.history.schema import COPIES_DIRECTORY_NAME, HISTORY_DIRECTORY_NAME, PURPOSES


class Manifest(msgspec.Struct, frozen=True):
    format_version: int
    scenario_name: str
    protocol: str
    end_us: int
    node_process_count: int
    promises_enforced: bool  # False for a baseline, which makes no promise.
    is_complete: bool  # False if the run was interrupted.
    copy_file_count: int
    removed_nodes: tuple[str, ...] = ()
    removed_message_count: int = 0
    scenario_sha256_by_file: dict[str, str] = {}  # msgspec copies an empty default.


TABLE_SCHEMAS: dict[str, pa.Schema] = {
    "versions": pa.schema(
        {
            "version_id": pa.int32(),
            "owner": pa.int16(),
            "kind": pa.int8(),
            "epoch": pa.int64(),
            "session_id": pa.int64(),
            "sequence": pa.int64(),
            "value": pa.int64(),
            "text": pa.string(),
        }
    ),
    "events": pa.schema(
        {
            "node": pa.int16(),
            "time_us": pa.int64(),
            "copy_row_count": pa.int64(),
            "type": pa.string(),
            "version_id": pa.int32(),
            "origin_version_id": pa.int32(),
            "owner": pa.int16(),
            "kind": pa.int8(),
            "epoch": pa.int64(),
            "session_id": pa.int64(),
            "number": pa.int64(),
            "last_number": pa.int64(),
            "value": pa.int64(),
            "text": pa.string(),
            "recipient": pa.string(),
            "key": pa.string(),
            "age_us": pa.int64(),
            "is_late": pa.bool_(),
            "is_restored": pa.bool_(),
            "wall_clock_s": pa.float64(),
            "is_urgent": pa.bool_(),
            "needs_confirmation": pa.bool_(),
        }
    ),
    "copies": pa.schema(
        {
            "reader": pa.int16(),
            "time_us": pa.int64(),
            "version_id": pa.int32(),
            "is_shown": pa.bool_(),
        }
    ),
    "frames": pa.schema(
        {
            "frame_id": pa.int64(),
            "sender": pa.int16(),
            "start_us": pa.int64(),
            "end_us": pa.int64(),
            "tx_power_dbm": pa.float64(),
            "payload": pa.binary(),
            **{f"{purpose}_bytes": pa.int16() for purpose in PURPOSES},
        }
    ),
    "receptions": pa.schema(
        {
            "frame_id": pa.int64(),
            "receiver": pa.int16(),
            "rssi_dbm": pa.int16(),
            "is_accepted": pa.bool_(),
        }
    ),
    "actions": pa.schema(
        {
            "time_us": pa.int64(),
            "action": pa.string(),
            "nodes": pa.list_(pa.int16()),
            "value": pa.string(),
        }
    ),
    "frame_messages": pa.schema(
        {
            "frame_id": pa.int64(),
            "owner": pa.int16(),
            "session_id": pa.int64(),
            "number": pa.int64(),
        }
    ),
    "frame_rows": pa.schema({"frame_id": pa.int64(), "owner": pa.int16()}),
}


def _truncate_event_schema(first_omitted_column: str) -> pa.Schema:
    schema = TABLE_SCHEMAS["events"]
    return pa.schema(list(schema)[: schema.get_field_index(first_omitted_column)])


_FORMAT_1_SCHEMAS = {
    **{
        name: TABLE_SCHEMAS[name]
        for name in ("versions", "copies", "frames", "receptions", "actions")
    },
    "events": _truncate_event_schema("age_us"),
}
SCHEMAS_BY_FORMAT_VERSION = {
    1: _FORMAT_1_SCHEMAS,
    2: TABLE_SCHEMAS | {"events": _truncate_event_schema("is_urgent")},
    3: TABLE_SCHEMAS,
}


def get_copy_table_name(file_index: int) -> str:
    return f"{COPIES_DIRECTORY_NAME}/{file_index:02}"


def get_table_path(output_directory: Path, table_name: str) -> Path:
    return output_directory / HISTORY_DIRECTORY_NAME / f"{table_name}.parquet"
