"""Converts the recorded parts to the canonically ordered Parquet files."""

import math
import shutil
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, compress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from cellmesh.analysis.history.recorder import get_part_path
from cellmesh.analysis.history.scenario_hashes import hash_scenario_files
from cellmesh.analysis.history.schema import (
    CHUNK_HEADER_STRUCT,
    COPIES_DIRECTORY_NAME,
    COPY_STRUCT,
    EVENT_COLUMNS,
    FORMAT_VERSION,
    HISTORY_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    PARTS_DIRECTORY_NAME,
    TEXT_MARKER,
    Copy,
)
from cellmesh.analysis.history.tables import (
    TABLE_SCHEMAS,
    Manifest,
    get_copy_table_name,
    get_table_path,
)
from cellmesh.analysis.parallel import map_in_processes, start_call

# The layout of `COPY_STRUCT`, as four overlapping 64-bit words that cover all its bytes.
COPY_WORDS_DTYPE = np.dtype(
    {
        "names": ["a", "b", "c", "d"],
        "formats": ["<u8"] * 4,
        "offsets": [0, 8, 16, COPY_STRUCT.size - 8],
        "itemsize": COPY_STRUCT.size,
    }
)
HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)  # 2^64 divided by the golden ratio.
HASH_SLOTS_PER_VERSION = 64  # Under 1% of the versions collide and take the dictionary path.
NODE_BITS = 16  # The size of the `receiver` column.
READERS_PER_FILE = 32
_VERSION_ID_COLUMNS = ("version_id", "origin_version_id")


class _NodeChunk(msgspec.Struct, array_like=True):
    events: msgspec.Raw
    batches: msgspec.Raw
    packed_copies: memoryview
    texts: msgspec.Raw
    accepted_frame_ids: msgspec.Raw


@dataclass(frozen=True, slots=True)
class _NodeEvents:
    table: pa.Table  # Its version ids index `versions`.
    versions: list[Copy]
    accepted_keys: NDArray[np.int64]  # frame_id << NODE_BITS | node


@dataclass(frozen=True, slots=True)
class _CopyRows:
    times_us: NDArray[np.int64]
    is_shown: NDArray[np.bool_]
    version_ids: NDArray[np.int32]
    unresolved_rows: NDArray[np.intp]
    unresolved_copies: list[Copy]


class _VersionIds(dict[Copy, int]):
    """Numbers the distinct copies in order of first appearance."""

    def __missing__(self, copy: Copy) -> int:
        self[copy] = len(self)
        return self[copy]


class _PackedCopyIndex:
    """A direct-mapped hash table from packed copies with integer values to version ids."""

    def __init__(self, version_ids: _VersionIds) -> None:
        # Empty slots point to the first entry.
        entries: list[tuple[Copy, int]] = [((0, 0, 0, 0, 0, TEXT_MARKER), -1)]
        entries += [(copy, i) for copy, i in version_ids.items() if isinstance(copy[5], int)]
        self._words = _split_words(b"".join(COPY_STRUCT.pack(*copy) for copy, _ in entries))
        self._version_ids = np.array([version_id for _, version_id in entries], np.int32)
        self._slot_bits = (len(entries) * HASH_SLOTS_PER_VERSION).bit_length()
        self._entry_by_slot = np.zeros(1 << self._slot_bits, np.int32)
        self._entry_by_slot[self._compute_slots(self._words)] = np.arange(len(entries))

    def _compute_slots(self, words: Sequence[NDArray[np.uint64]]) -> NDArray[np.int64]:
        digest = np.zeros(len(words[0]), np.uint64)
        for word in words:
            digest ^= word
            digest ^= digest >> np.uint64(32)
            digest *= HASH_MULTIPLIER
        return (digest >> np.uint64(64 - self._slot_bits)).view(np.int64)

    def find_version_ids(self, packed_copies: bytes) -> NDArray[np.int32]:
        """Return -1 for each copy that is not in the table."""
        words = _split_words(packed_copies)
        entries = self._entry_by_slot[self._compute_slots(words)].astype(np.intp)
        version_ids: NDArray[np.int32] = self._version_ids[entries]
        for word, table_word in zip(words, self._words, strict=True):
            version_ids[table_word[entries] != word] = -1
        return version_ids


def _split_words(packed_copies: bytes) -> list[NDArray[np.uint64]]:
    rows = np.frombuffer(packed_copies, COPY_WORDS_DTYPE)
    return [rows[name].copy() for name in "abcd"]


def _read_chunks(path: Path, chunk_type: Any) -> Iterator[Any]:
    """Yield a part's chunks. A killed process may leave a truncated one, which is dropped."""
    part = memoryview(path.read_bytes() if path.exists() else b"")
    offset = 0
    while offset + CHUNK_HEADER_STRUCT.size <= len(part):
        start = offset + CHUNK_HEADER_STRUCT.size
        offset = start + CHUNK_HEADER_STRUCT.unpack_from(part, offset)[0]
        if offset <= len(part):
            yield msgspec.msgpack.decode(part[start:offset], type=chunk_type)


def _convert_events(output_directory: Path, node: int) -> _NodeEvents:
    events = []
    accepted_frame_ids = []
    copy_row_count = 0
    for chunk in _read_chunks(get_part_path(output_directory, node), _NodeChunk):
        for event in msgspec.msgpack.decode(chunk.events):
            event[2] += copy_row_count
            events.append(event)
        copy_row_count += len(chunk.packed_copies) // COPY_STRUCT.size
        accepted_frame_ids += msgspec.msgpack.decode(chunk.accepted_frame_ids)
    schema = TABLE_SCHEMAS["events"]
    columns: dict[str, list[Any]] = {name: [None] * len(events) for name in schema.names}
    columns["node"] = [node] * len(events)
    columns_by_type = {
        event_type: [columns[name] for name in ("type", "time_us", "copy_row_count", *names)]
        for event_type, names in EVENT_COLUMNS.items()
    }
    for row, event in enumerate(events):
        for column, value in zip(columns_by_type[event[0]], event, strict=True):
            column[row] = value
    version_ids = _VersionIds()
    for name in _VERSION_ID_COLUMNS:
        columns[name] = [copy and version_ids[tuple(copy)] for copy in columns[name]]
    accepted_keys = np.array(accepted_frame_ids, np.int64) << NODE_BITS | node
    return _NodeEvents(pa.table(columns, schema), list(version_ids), accepted_keys)


def _write_events(
    output_directory: Path, nodes: Sequence[int], job_count: int
) -> tuple[_VersionIds, NDArray[np.int64]]:
    """Return the ids of the versions in events, and the sorted keys of all acceptances."""
    version_ids = _VersionIds()
    tables = [TABLE_SCHEMAS["events"].empty_table()]
    accepted_keys = [np.empty(0, np.int64)]
    for events in map_in_processes(partial(_convert_events, output_directory), nodes, job_count):
        table = events.table
        new_ids = pa.array([version_ids[copy] for copy in events.versions], pa.int32())
        for name in _VERSION_ID_COLUMNS:
            index = table.schema.get_field_index(name)
            table = table.set_column(index, name, new_ids.take(table[name]))
        tables.append(table)
        accepted_keys.append(events.accepted_keys)
    _write_table(output_directory, "events", pa.concat_tables(tables))
    return version_ids, np.sort(np.concatenate(accepted_keys))


def _convert_copies(path: Path, index: _PackedCopyIndex) -> _CopyRows:
    chunks = list(_read_chunks(path, _NodeChunk))
    packed_copies = b"".join(chunk.packed_copies for chunk in chunks)
    version_ids = index.find_version_ids(packed_copies)
    unresolved_rows = np.flatnonzero(version_ids < 0)
    packed_rows = np.frombuffer(packed_copies, f"V{COPY_STRUCT.size}")
    # Texts were recorded in row order, and every row with a text is unresolved.
    texts = chain.from_iterable(msgspec.msgpack.decode(chunk.texts) for chunk in chunks)
    unresolved_copies: list[Copy] = [
        (*copy[:5], next(texts)) if copy[5] == TEXT_MARKER else copy
        for copy in COPY_STRUCT.iter_unpack(packed_rows[unresolved_rows].tobytes())
    ]
    batches = chain.from_iterable(msgspec.msgpack.decode(chunk.batches) for chunk in chunks)
    times_us, counts, is_shown = np.fromiter(batches, np.int64).reshape(-1, 3).T
    return _CopyRows(
        times_us.repeat(counts),
        is_shown.astype(bool).repeat(counts),
        version_ids,
        unresolved_rows,
        unresolved_copies,
    )


class _CopyWriter:
    """Writes the copies of `READERS_PER_FILE` readers to each file, with a row group for each."""

    def __init__(self, output_directory: Path, node_count: int, version_ids: _VersionIds) -> None:
        self._output_directory = output_directory
        self._version_ids = version_ids
        self._index = _PackedCopyIndex(version_ids)
        self.file_count = math.ceil(node_count / READERS_PER_FILE)

    def write_files(self, job_count: int) -> None:
        """A copy that is in no event has no id yet. It gets one, and its file is written again."""
        (self._output_directory / HISTORY_DIRECTORY_NAME / COPIES_DIRECTORY_NAME).mkdir(
            exist_ok=True
        )
        file_indexes = list(range(self.file_count))
        while file_indexes:
            results = map_in_processes(self._write_file, file_indexes, job_count)
            for copy in chain.from_iterable(results):
                self._version_ids.setdefault(copy, len(self._version_ids))
            file_indexes = list(compress(file_indexes, results))

    def _write_file(self, file_index: int) -> list[Copy]:
        """Return the copies that have no id."""
        schema = TABLE_SCHEMAS["copies"]
        unknown_copies: dict[Copy, None] = {}
        with pq.ParquetWriter(
            get_table_path(self._output_directory, get_copy_table_name(file_index)),
            schema,
            compression="zstd",
            use_dictionary=False,
            write_statistics=["reader"],
            write_page_checksum=True,
            column_encoding=dict.fromkeys(schema.names[:3], "DELTA_BINARY_PACKED"),
        ) as writer:
            for node in range(file_index * READERS_PER_FILE, (file_index + 1) * READERS_PER_FILE):
                path = get_part_path(self._output_directory, node)
                if not path.exists():
                    continue
                rows = _convert_copies(path, self._index)
                version_ids = [self._version_ids.get(copy, -1) for copy in rows.unresolved_copies]
                rows.version_ids[rows.unresolved_rows] = version_ids
                for index in np.flatnonzero(np.array(version_ids) < 0):
                    unknown_copies[rows.unresolved_copies[index]] = None
                if row_count := len(rows.times_us):
                    readers = np.full(row_count, node, np.int16)
                    columns = [readers, rows.times_us, rows.version_ids, rows.is_shown]
                    writer.write_table(pa.table(columns, schema=schema), row_group_size=row_count)
        return list(unknown_copies)


def _build_table(table_name: str, rows: Sequence[Sequence[Any]]) -> pa.Table:
    schema = TABLE_SCHEMAS[table_name]
    return pa.table(list(zip(*rows, strict=True)), schema=schema) if rows else schema.empty_table()


def _write_table(output_directory: Path, table_name: str, table: pa.Table) -> None:
    path = get_table_path(output_directory, table_name)
    pq.write_table(table, path, compression="zstd", write_page_checksum=True)


def _flatten_nodes(
    frame_ids: Sequence[int], nodes_by_frame: Sequence[Sequence[int]]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the columns (frame_id, node)."""
    return (
        np.array(frame_ids, np.int64).repeat(list(map(len, nodes_by_frame))),
        np.fromiter(chain(*nodes_by_frame), np.int64),
    )


def _write_channel_tables(output_directory: Path, accepted_keys: NDArray[np.int64]) -> None:
    """`accepted_keys` is sorted."""
    actions = []
    frame_tables = [TABLE_SCHEMAS["frames"].empty_table()]
    message_rows = []
    row_tables = [TABLE_SCHEMAS["frame_rows"].empty_table()]
    key_chunks, rssi_chunks = [np.empty(0, np.int64)], [np.empty(0, np.int16)]
    for frames, chunk_actions in _read_chunks(get_part_path(output_directory, None), Any):
        actions += chunk_actions
        if frames:
            *headers, sizes_bytes, receivers, rssi_dbm, messages, owners = zip(*frames, strict=True)
            columns = [*headers, *zip(*sizes_bytes, strict=True)]
            frame_tables.append(pa.table(columns, schema=TABLE_SCHEMAS["frames"]))
            frame_ids, flat_receivers = _flatten_nodes(headers[0], receivers)
            key_chunks.append(frame_ids << NODE_BITS | flat_receivers)
            rssi_chunks.append(np.fromiter(chain(*rssi_dbm), np.int16))
            row_columns = list(_flatten_nodes(headers[0], owners))
            row_tables.append(pa.table(row_columns, schema=TABLE_SCHEMAS["frame_rows"]))
            message_rows += [
                (frame_id, *message)
                for frame_id, frame_messages in zip(headers[0], messages, strict=True)
                for message in frame_messages
            ]
    _write_table(output_directory, "actions", _build_table("actions", actions))
    for table_name, table in (
        ("frames", pa.concat_tables(frame_tables)),
        ("frame_messages", _build_table("frame_messages", message_rows)),
        ("frame_rows", pa.concat_tables(row_tables)),
    ):
        _write_table(output_directory, table_name, table.sort_by("frame_id"))
    keys = np.concatenate(key_chunks)
    order = keys.argsort(kind="stable")
    keys = keys[order]
    reception_columns = [
        keys >> NODE_BITS,
        keys.astype(np.int16),
        np.concatenate(rssi_chunks)[order],
        np.append(accepted_keys, -1)[accepted_keys.searchsorted(keys)] == keys,
    ]
    receptions = pa.table(reception_columns, schema=TABLE_SCHEMAS["receptions"])
    _write_table(output_directory, "receptions", receptions)


def finalize_history(
    output_directory: Path,
    *,
    protocol: str,
    end_us: int,
    node_process_count: int,
    promises_enforced: bool,
    scenario_name: str,
    is_complete: bool = True,
    job_count: int = 1,
    removed_nodes: tuple[str, ...] = (),
    removed_message_count: int = 0,
) -> None:
    """Replace the parts in `output_directory` with Parquet files. The manifest is written last."""
    history_directory = output_directory / HISTORY_DIRECTORY_NAME
    parts_directory = history_directory / PARTS_DIRECTORY_NAME
    parts_directory.mkdir(parents=True, exist_ok=True)
    nodes = sorted(int(path.name) for path in parts_directory.iterdir() if path.name.isdigit())
    version_ids, accepted_keys = _write_events(output_directory, nodes, job_count)
    write_channel_tables = partial(_write_channel_tables, output_directory, accepted_keys)
    with start_call(write_channel_tables, job_count) as finish_channel_tables:
        copy_writer = _CopyWriter(output_directory, max(nodes, default=-1) + 1, version_ids)
        copy_writer.write_files(job_count)
        finish_channel_tables()
    version_rows = [
        (version_id, *copy[:5], *((None, copy[5]) if isinstance(copy[5], str) else (copy[5], None)))
        for copy, version_id in version_ids.items()
    ]
    _write_table(output_directory, "versions", _build_table("versions", version_rows))
    manifest = Manifest(
        FORMAT_VERSION,
        scenario_name,
        protocol,
        end_us,
        node_process_count,
        promises_enforced,
        is_complete,
        copy_writer.file_count,
        removed_nodes,
        removed_message_count,
        hash_scenario_files(output_directory),
    )
    (history_directory / MANIFEST_FILE_NAME).write_bytes(
        msgspec.json.format(msgspec.json.encode(manifest))
    )
    shutil.rmtree(parts_directory)
