"""Show where the wall time of a run on processes goes. Linux only.

It runs the scenario as `cellmesh run` does, with timestamps around each grant in the channel
process and in the node process, and around each worker of the history conversion and the checker.
"""

import argparse
import contextlib
import mmap
import resource
import struct
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from cellmesh.analysis import parallel
from cellmesh.analysis.history.recorder import NodeRecorder
from cellmesh.cli.scenario_options import load_edited_scenario
from cellmesh.simulation import runner
from cellmesh.simulation.forking import count_usable_cores
from cellmesh.simulation.messages import Grant, Report
from cellmesh.simulation.process_pool import ProcessPool
from cellmesh.simulation.scheduler import Scheduler
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.worker import NodeWorker
from cellmesh.storage.sqlite import SqliteStore

read_clock_s = time.perf_counter  # On Linux, all processes share its origin.
GRANT_FIELDS = ("start_s", "end_s", "cpu_s", "disk_s", "reception_count", "sent_size_bytes")
GRANT_STRUCT = struct.Struct(f"{len(GRANT_FIELDS)}d")
MIN_LONG_FRAME_SIZE_BYTES = 64
PERCENTILES = (50, 90, 100)


def create_shared_array(*shape: int) -> np.ndarray:
    return np.frombuffer(mmap.mmap(-1, 8 * int(np.prod(shape)))).reshape(shape)


def format_figures(values: Any, scale: float = 1, digit_count: int = 1) -> str:
    return " / ".join(f"{value * scale:.{digit_count}f}" for value in values)


class Probe:
    """Node processes and workers write into shared memory, which the channel process reads."""

    def __init__(self, node_count: int) -> None:
        self.start_s = read_clock_s()
        self.ready_s = create_shared_array(node_count)
        self.last_grants = create_shared_array(node_count, len(GRANT_FIELDS))
        self.item_ends_s: list[tuple[np.ndarray, int]] = []  # With the process count of each map.
        self.marks_s: dict[str, float] = {}
        self.grant_log = bytearray()
        self.windows: list[tuple[float, ...]] = []  # Start, end, and the earliest node's grant.
        self.send_s = 0.0
        self._grant_bytes = self.last_grants.data.cast("B")
        self.node_usage = np.zeros(3)  # Seconds in user mode, in the kernel, and in a run queue.
        self.channel_usage = resource.getrusage(resource.RUSAGE_SELF)
        self._disk_s = 0.0

    @contextlib.contextmanager
    def install(self) -> Iterator[None]:
        wrappers = (
            (NodeWorker, "__init__", self._time_start),
            (NodeWorker, "run", self._time_grant),
            (SqliteStore, "_commit", self._time_disk),
            (NodeRecorder, "flush", self._time_disk),
            (ProcessPool, "run_nodes", self._time_exchange),
            (Scheduler, "_run_window", self._time_window),
            (ProcessPool, "close", self._time_close),
            (runner, "write_history", self._time_history),
            (parallel, "_start_processes", self._time_map),
        )
        with contextlib.ExitStack() as stack:
            for owner, name, wrapper in wrappers:
                replacement = _wrap_function(getattr(owner, name), wrapper)
                stack.enter_context(patch.object(owner, name, replacement))
            yield

    def note_progress(self, scheduler: Scheduler) -> None:
        if "start" not in self.marks_s:
            self.marks_s["start"] = read_clock_s()
            self.channel_usage = resource.getrusage(resource.RUSAGE_SELF)

    def _time_start(self, initialize: Callable, worker: NodeWorker, *arguments: Any) -> None:
        initialize(worker, *arguments)
        self.ready_s[worker.host.provisioning.member.address] = read_clock_s()

    def _time_grant(self, run: Callable, worker: NodeWorker, grant: Grant) -> Report:
        self._disk_s, start_s, start_cpu_s = 0, read_clock_s(), time.thread_time()
        report = run(worker, grant)
        cpu_s = time.thread_time() - start_cpu_s
        sent_size_bytes = sum(len(each[2].payload) for each in report.radio_requests if each[2])
        GRANT_STRUCT.pack_into(
            self._grant_bytes,
            worker.host.provisioning.member.address * GRANT_STRUCT.size,
            *(start_s, read_clock_s(), cpu_s, self._disk_s, len(grant.receptions), sent_size_bytes),
        )
        return report

    def _time_disk(self, write: Callable, *arguments: Any) -> None:
        start_s = read_clock_s()
        write(*arguments)
        self._disk_s += read_clock_s() - start_s

    def _time_exchange(self, run_nodes: Callable, *arguments: Any) -> Iterator[tuple[int, Report]]:
        start_s, size = read_clock_s(), GRANT_STRUCT.size
        reports = run_nodes(*arguments)
        self.send_s += read_clock_s() - start_s
        for node, report in reports:
            self.grant_log += self._grant_bytes[node * size : (node + 1) * size]
            yield node, report

    def _time_window(self, run_window: Callable, scheduler: Scheduler, horizon_us: int) -> None:
        start_s, offset = read_clock_s(), int(scheduler._wake_us.argmin()) * GRANT_STRUCT.size
        run_window(scheduler, horizon_us)
        grant = GRANT_STRUCT.unpack_from(self._grant_bytes, offset)
        self.windows.append((start_s, read_clock_s(), *grant))

    def _time_close(self, close: Callable, pool: ProcessPool, *arguments: Any) -> None:
        self.marks_s["simulate"] = read_clock_s()
        usage = resource.getrusage(resource.RUSAGE_SELF)
        self.channel_cpu_s = [usage[index] - self.channel_usage[index] for index in (0, 1)]
        for process_id in pool.process_ids.values():
            schedule = Path(f"/proc/{process_id}/schedstat")
            self.node_usage[2] += int(schedule.read_text().split()[1]) / 1e9
        close(pool, *arguments)
        self.node_usage[:2] = resource.getrusage(resource.RUSAGE_CHILDREN)[:2]

    def _time_history(self, write_history: Callable, *arguments: Any) -> None:
        write_history(*arguments)
        self.marks_s["finalize"] = read_clock_s()

    def _time_map(self, start: Callable, function: Callable, items: Any, count: int) -> Any:
        ends_s = create_shared_array(len(items))
        self.item_ends_s.append((ends_s, count))

        def call_function(index: int) -> Any:
            result = function(items[index])
            ends_s[index] = read_clock_s()
            return result

        return start(call_function, range(len(items)), count)


def _wrap_function(function: Callable, wrapper: Callable) -> Callable:
    return lambda *arguments: wrapper(function, *arguments)


def print_phases(probe: Probe) -> None:
    print("Phase: begins, 50% / 90% / last process finished, ends (s)")
    last_grants_s = probe.last_grants[:, GRANT_FIELDS.index("end_s")]
    begin_s = probe.start_s
    for phase, end_s in probe.marks_s.items():
        groups = {"start": [probe.ready_s], "simulate": [last_grants_s]}.get(phase) or [
            ends_s[-process_count:]  # The last item of each process.
            for ends_s, process_count in probe.item_ends_s
            if begin_s <= ends_s[0] < end_s
        ]
        finishes = "; ".join(
            f"{len(times_s)}: {format_figures(np.percentile(times_s - probe.start_s, PERCENTILES))}"
            for times_s in groups
        )
        print(f" {phase}: {begin_s - probe.start_s:.1f}, {finishes}, {end_s - probe.start_s:.1f}")
        begin_s = end_s


def print_windows(probe: Probe) -> None:
    totals_s: Counter[str] = Counter()
    for start_s, end_s, node_start_s, node_end_s, *_, sent_size_bytes in probe.windows:
        node_start_s, node_end_s = max(start_s, node_start_s), max(start_s, node_end_s)
        work = "a long frame" if sent_size_bytes >= MIN_LONG_FRAME_SIZE_BYTES else "a short frame"
        totals_s["waits for its grant or a core"] += node_start_s - start_s
        totals_s[f"computes {work if sent_size_bytes else 'no frame'}"] += node_end_s - node_start_s
        totals_s["has an unread report"] += end_s - node_end_s
    figures = ", ".join(f"{name} {total_s:.1f}" for name, total_s in sorted(totals_s.items()))
    print(f"The earliest node of {len(probe.windows)} windows (s): {figures}")


def print_usage(probe: Probe, core_count: int) -> None:
    grants = np.frombuffer(probe.grant_log).reshape(-1, len(GRANT_FIELDS))
    durations_s = [end_s - start_s for start_s, end_s, *_ in probe.windows]
    for name, values_s in (("Window", durations_s), ("Grant", grants[:, 1] - grants[:, 0])):
        figures = format_figures(np.percentile(values_s, (50, 99, 100)), 1000, 2)
        print(f"{name} p50 / p99 / max: {figures} ms")
    _, _, cpu_s, disk_s, reception_count, _ = grants.sum(axis=0)
    simulate_s = probe.marks_s["simulate"] - probe.marks_s["start"]
    user_s, system_s, queued_s = probe.node_usage
    print(
        f"Nodes (core-s of {simulate_s * core_count:.0f}): computing {cpu_s - disk_s:.0f}, "
        f"disk {disk_s:.0f}, sockets and wake-ups {user_s + system_s - cpu_s:.0f}; "
        f"in the kernel {system_s:.0f}; runnable without a core {queued_s:.0f}; "
        f"{reception_count:.0f} receptions in {len(grants)} grants"
    )
    send_s = probe.send_s
    print(
        f"Channel (s of {simulate_s:.1f}): between windows {simulate_s - sum(durations_s):.1f}, "
        f"sending {send_s:.1f}, reading and waiting {sum(durations_s) - send_s:.1f}; "
        f"CPU user / kernel {format_figures(probe.channel_cpu_s)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="millbrook")
    parser.add_argument("--duration", type=float)
    arguments = parser.parse_args()
    start_s, core_count = read_clock_s(), count_usable_cores()
    scenario = load_edited_scenario(arguments.scenario, None, (), arguments.duration)
    probe = Probe(len(scenario.nodes))
    probe.start_s = start_s
    with tempfile.TemporaryDirectory() as directory, probe.install():
        result = runner.run_scenario(
            RunSetup(scenario),
            Path(directory),
            process_mode=runner.ProcessMode(),
            job_count=core_count,
            report_progress=probe.note_progress,
        )
        probe.marks_s["check"] = read_clock_s()
    print_phases(probe)
    print_windows(probe)
    print_usage(probe, core_count)
    wall_time_s = probe.marks_s["check"] - start_s
    print(
        f"{wall_time_s:.1f} s on {core_count} cores, history_sha256="
        f"{result.summary['history_sha256'][:12]}, "
        f"{scenario.settings.end_s / wall_time_s:.1f} times real time"
    )


if __name__ == "__main__":
    main()
