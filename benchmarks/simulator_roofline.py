"""Count the simulator's work per simulated second, and multiply it by measured unit costs.

Each unit cost is the least that Python needs for that step, whatever the protocol does.
"""

import argparse
import contextlib
import socket
import tempfile
import time
from collections.abc import Callable
from functools import partial
from itertools import starmap
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.parquet as pq
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from cellmesh.analysis.history.schema import (
    COPIES_DIRECTORY_NAME,
    COPY_STRUCT,
    HISTORY_DIRECTORY_NAME,
    EventType,
)
from cellmesh.analysis.history.tables import get_table_path
from cellmesh.cli.scenario_options import load_edited_scenario
from cellmesh.protocol.effects import StoreRecord
from cellmesh.protocol.values import CellCopy
from cellmesh.simulation.forking import fork_process, kill_processes
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.scheduler import Scheduler
from cellmesh.simulation.setup import RunSetup
from cellmesh.storage.sqlite import SqliteStore

ECHO_PROCESS_COUNT = 200
RECORDS_PER_BATCH = 50


def time_call_us(function: Callable[[], object], call_count: int) -> float:
    start_s = time.perf_counter()
    for _ in range(call_count):
        function()
    return (time.perf_counter() - start_s) / call_count * 1e6


def echo_messages(stream: socket.socket) -> None:
    while data := stream.recv(4096):
        stream.sendall(data)


def measure_socket_costs_us() -> tuple[float, float]:
    """Return the time of one of many concurrent round trips, and of a lone one."""
    streams, process_ids = [], []
    for _ in range(ECHO_PROCESS_COUNT):
        stream, child_stream = socket.socketpair()
        with child_stream:
            echo = partial(echo_messages, child_stream)
            process_ids.append(fork_process(echo, [child_stream.fileno()]))
        streams.append(stream)

    def exchange(batch: list[socket.socket]) -> None:
        for stream in batch:
            stream.sendall(bytes(300))
        for stream in batch:
            stream.recv(4096)

    concurrent_us = time_call_us(lambda: exchange(streams), 50) / len(streams)
    lone_us = time_call_us(lambda: [exchange([stream]) for stream in streams], 10) / len(streams)
    kill_processes(process_ids)
    return concurrent_us, lone_us


def measure_sync_us(directory: Path, use_fsync: bool) -> float:
    with contextlib.closing(SqliteStore(directory, use_fsync=use_fsync)) as store:
        store.open()

        def sync_record() -> None:
            store.write([StoreRecord("key", time.monotonic_ns().to_bytes(40))])
            store.sync()

        return time_call_us(sync_record, 500)


def measure_record_us() -> float:
    """Build a copy, store it and pack it for the history."""
    table = {}

    def merge_batch() -> None:
        copies = [CellCopy(owner, 1, 1, 1, 1, owner) for owner in range(RECORDS_PER_BATCH)]
        for copy in copies:
            table[copy.owner] = copy
        b"".join(starmap(COPY_STRUCT.pack, copies))

    return time_call_us(merge_batch, 2000) / RECORDS_PER_BATCH


def measure_decryption_us() -> float:
    cipher, nonce = AESCCM(bytes(32), 4), bytes(11)
    ciphertext = cipher.encrypt(nonce, bytes(100), None)
    return time_call_us(lambda: cipher.decrypt(nonce, ciphertext, None), 20_000)


def count_work(setup: RunSetup, output_directory: Path) -> dict[str, int]:
    counts = {}

    def read_counters(scheduler: Scheduler) -> None:
        counts.update(grants=scheduler.grant_count, windows=scheduler.window_count)

    run_scenario(setup, output_directory, report_progress=read_counters)
    for table in ("frames", "receptions"):
        counts[table] = pq.read_metadata(get_table_path(output_directory, table)).num_rows
    copies_directory = output_directory / HISTORY_DIRECTORY_NAME / COPIES_DIRECTORY_NAME
    counts["copies"] = sum(pq.read_metadata(path).num_rows for path in copies_directory.iterdir())
    events = pq.read_table(get_table_path(output_directory, "events"))
    synced_types = [EventType.CELL_SYNCED, EventType.MESSAGE_SYNCED, EventType.MESSAGE_DELIVERED]
    syncs = events.filter(pc.field("type").isin(synced_types))
    counts["syncs"] = syncs.group_by(["node", "time_us"]).aggregate([]).num_rows
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="millbrook")
    parser.add_argument("--duration", type=float)
    arguments = parser.parse_args()
    scenario = load_edited_scenario(arguments.scenario, None, (), arguments.duration)
    concurrent_us, lone_us = measure_socket_costs_us()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        rows = [
            ("receptions", "decryption", measure_decryption_us()),
            ("copies", "build, store and pack", measure_record_us()),
            ("syncs", "SQLite commit", measure_sync_us(directory / "plain", False)),
            ("syncs", "SQLite commit with fsync", measure_sync_us(directory / "synced", True)),
            ("grants", "concurrent round trip", concurrent_us),
            ("windows", "lone round trip", lone_us),
        ]
        counts = count_work(RunSetup(scenario), directory / "run")
    end_s = scenario.settings.end_s
    print(f"frames: {counts['frames'] / end_s:.1f} per simulated s")
    for work, unit, cost_us in rows:
        rate = counts[work] / end_s
        print(f"{work}: {rate:.1f}/s x {cost_us:.2f} us ({unit}) = {rate * cost_us / 1000:.2f} ms")


if __name__ == "__main__":
    main()
