"""Loads a finalized history. The copies, by far the largest table, are read reader by reader."""

import hashlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from cellmesh.analysis.history.scenario_hashes import validate_scenario_files
from cellmesh.analysis.history.schema import (
    FORMAT_VERSION,
    HISTORY_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    SCENARIO_DIRECTORY_NAME,
    EventType,
)
from cellmesh.analysis.history.tables import (
    SCHEMAS_BY_FORMAT_VERSION,
    TABLE_SCHEMAS,
    Manifest,
    get_copy_table_name,
    get_table_path,
)
from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_written_scenario
from cellmesh.scenario.model import to_microseconds

Columns = dict[str, NDArray[Any]]

NULL = -1  # Stands for null in an integer column.
EVENT_TYPES = tuple(EventType)
EVENT_BATCH_ROW_COUNT = 16_384
_HASHED_TABLE_NAMES = ("versions", "events", "frames", "receptions", "frame_messages", "frame_rows")
_EVENT_TYPE_CODES = {event_type: code for code, event_type in enumerate(EVENT_TYPES)}


class Event(NamedTuple):
    """A row of events.parquet. Only the fields in `EVENT_COLUMNS[type]` have a meaning."""

    node: int
    time_us: int
    copy_row_count: int
    type: EventType
    version_id: int
    origin_version_id: int
    owner: int
    kind: int
    epoch: int
    session_id: int
    number: int
    last_number: int
    value: int
    text: str
    recipient: str
    key: str
    age_us: int
    is_late: bool
    is_restored: bool
    wall_clock_s: float
    is_urgent: bool
    needs_confirmation: bool


class Action(NamedTuple):
    time_us: int
    action: str
    nodes: list[int]
    value: str


def _convert_column(name: str, column: pa.ChunkedArray) -> NDArray[Any]:
    if name == "type":
        column = pc.index_in(column, pa.array(EVENT_TYPES, pa.string()))
    if column.null_count and pa.types.is_integer(column.type):
        column = column.fill_null(NULL)
    elif column.null_count and pa.types.is_boolean(column.type):
        column = column.fill_null(False)
    array: NDArray[Any] = column.to_numpy()
    return array


def _convert_table(table: pa.Table) -> Columns:
    return {name: _convert_column(name, table[name]) for name in table.column_names}


def hash_columns(columns: Columns) -> bytes:
    digest = hashlib.sha256()
    for column in columns.values():
        digest.update(len(column).to_bytes(8, "little"))
        is_numeric = column.dtype != object
        digest.update(column.data if is_numeric else msgspec.msgpack.encode(column.tolist()))
    return digest.digest()


def load_manifest(output_directory: Path) -> Manifest:
    path = output_directory / HISTORY_DIRECTORY_NAME / MANIFEST_FILE_NAME
    try:
        fields = msgspec.json.decode(path.read_bytes(), type=dict)
        if fields.get("format_version") not in tuple(SCHEMAS_BY_FORMAT_VERSION):
            raise InputError(
                f"{path}: format_version={fields.get('format_version')!r} is not supported; "
                f"this program reads versions 1 to {FORMAT_VERSION}"
            )
        return msgspec.convert(fields, Manifest)
    except OSError as error:
        raise InputError(
            f"{path}: {error.strerror}; expected the output directory of a finished run"
        ) from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error


class History:
    """Tables are NumPy columns. The `type` column of `events` indexes `EVENT_TYPES`.

    A table that the history's format lacks is empty, and such a column is null.
    """

    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        self.manifest = load_manifest(output_directory)
        if not self.manifest.is_complete:
            raise InputError(
                f"{output_directory}: the run was interrupted at "
                f"{self.manifest.end_us / 1e6:g} s, so its history has no valid metrics"
            )
        self._schemas = SCHEMAS_BY_FORMAT_VERSION[self.manifest.format_version]
        # Delivered flags, and what a client reads: at a boot, of a new walk-in, and in samples.
        self.has_client_reads = self.manifest.format_version >= 3
        self.scenario = load_written_scenario(output_directory / SCENARIO_DIRECTORY_NAME)
        self.node_count = len(self.scenario.nodes)
        self.end_us = self.manifest.end_us
        self.warmup_us = to_microseconds(self.scenario.settings.warmup_s)
        self.duration_us = to_microseconds(self.scenario.settings.duration_s)
        self.versions = _convert_table(self._read_table("versions"))
        self.events = _convert_table(self._read_table("events"))
        self.frames = _convert_table(self._read_table("frames"))
        self.receptions = _convert_table(self._read_table("receptions"))
        self.frame_messages = _convert_table(self._read_table("frame_messages"))
        self.frame_rows = _convert_table(self._read_table("frame_rows"))
        self.actions = [Action(**row) for row in self._read_table("actions").to_pylist()]
        self._validate_indexes()
        validate_scenario_files(output_directory, self.manifest, ["nodes.csv"])
        self._row_groups_by_reader: dict[int, tuple[str, int]] = {}
        for file_index in range(self.manifest.copy_file_count):
            self._index_row_groups(get_copy_table_name(file_index))

    def _index_row_groups(self, table_name: str) -> None:
        with self._open_table(table_name) as file:
            for index in range(file.num_row_groups):
                readers = file.metadata.row_group(index).column(0).statistics
                if (
                    readers is None
                    or not 0 <= readers.min == readers.max < self.node_count
                    or readers.min in self._row_groups_by_reader
                ):
                    cause = f"row group {index} is not the only one of one reader"
                    raise self._create_error(table_name, cause)
                self._row_groups_by_reader[readers.min] = (table_name, index)

    def _create_error(self, table_name: str, cause: object) -> InputError:
        return InputError(f"{get_table_path(self._output_directory, table_name)}: {cause}")

    @contextmanager
    def _open_table(self, table_name: str) -> Iterator[pq.ParquetFile]:
        path = get_table_path(self._output_directory, table_name)
        try:
            with pq.ParquetFile(path, page_checksum_verification=True, pre_buffer=False) as file:
                if not file.schema_arrow.equals(self._schemas[table_name.partition("/")[0]]):
                    version = self.manifest.format_version
                    raise self._create_error(
                        table_name, f"the columns are not those of format version {version}"
                    )
                yield file
        except (OSError, pa.ArrowException) as error:
            raise self._create_error(table_name, error) from error

    def _read_table(self, table_name: str) -> pa.Table:
        tables = [TABLE_SCHEMAS[table_name].empty_table()]
        if table_name in self._schemas:
            with self._open_table(table_name) as file:
                tables.append(file.read(use_threads=False))
        return pa.concat_tables(tables, promote_options="default")

    def _validate_indexes(self) -> None:
        for table_name, nodes in (
            ("events", self.events["node"]),
            ("frames", self.frames["sender"]),
            ("receptions", self.receptions["receiver"]),
        ):
            if nodes.max(initial=0) >= self.node_count:
                raise self._create_error(
                    table_name,
                    f"node index {nodes.max()} is not in the scenario, "
                    f"whose node_count={self.node_count}",
                )

    def read_copies(self, reader: int) -> Columns:
        if reader not in self._row_groups_by_reader:
            return _convert_table(TABLE_SCHEMAS["copies"].empty_table())
        table_name, index = self._row_groups_by_reader[reader]
        with self._open_table(table_name) as file:
            return _convert_table(file.read_row_group(index, use_threads=False))

    def find_events(self, *event_types: EventType) -> NDArray[np.intp]:
        """Return the rows of `events` with one of the types, by node and then in order."""
        is_selected = np.zeros(len(EVENT_TYPES), bool)
        is_selected[[_EVENT_TYPE_CODES[event_type] for event_type in event_types]] = True
        return np.flatnonzero(is_selected[self.events["type"]])

    def iterate_events(self, *event_types: EventType) -> Iterator[Event]:
        return self.read_events(self.find_events(*event_types))

    def read_events(self, selected_rows: NDArray[np.intp]) -> Iterator[Event]:
        for start in range(0, len(selected_rows), EVENT_BATCH_ROW_COUNT):
            rows = selected_rows[start : start + EVENT_BATCH_ROW_COUNT]
            columns = {name: column[rows].tolist() for name, column in self.events.items()}
            columns["type"] = map(EVENT_TYPES.__getitem__, columns["type"])
            yield from map(Event._make, zip(*columns.values(), strict=True))

    def compute_sha256(self, copy_digests: Iterable[bytes]) -> str:
        """`copy_digests` holds `hash_columns(read_copies(reader))` for each reader in order."""
        tables = [
            {column: getattr(self, name)[column] for column in self._schemas[name].names}
            for name in _HASHED_TABLE_NAMES
            if name in self._schemas
        ]
        parts = [*map(hash_columns, tables), *copy_digests, msgspec.msgpack.encode(self.actions)]
        return hashlib.sha256(b"".join(parts)).hexdigest()
