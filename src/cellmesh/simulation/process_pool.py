"""Nodes as processes on this machine, each with its own socket and SQLite database."""

import contextlib
import io
import os
import selectors
import signal
import socket
import struct
import time
import traceback
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

import msgspec

from cellmesh.analysis.history.recorder import ChunkSink, NodeRecorder, create_part_sink
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.protocol.sharing import clear_shared_results
from cellmesh.simulation.batched_store import BatchedStore
from cellmesh.simulation.core_assignment import CoreAssigner, is_assignment_useful
from cellmesh.simulation.forking import (
    count_usable_cores,
    describe_exit_status,
    disable_wakeup_preemption,
    fill_heap_gaps,
    fork_process,
    kill_processes,
    raise_open_file_limit,
)
from cellmesh.simulation.messages import Grant, Report
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.simulation.transport import RECEIVE_SIZE_BYTES, SIZE_STRUCT
from cellmesh.simulation.worker import NodeWorker, WorkerSettings

DATABASES_DIRECTORY_NAME = "nodes"
DEFAULT_NODE_TIMEOUT_S = 60.0
# With fewer, cores idle until the scheduler refills them, and then too many nodes are due at once.
GRANTS_PER_CORE = 1.25
GRANTS_PER_ASSIGNED_CORE = 1.45
# (node, wake_us, reaction_delay_us) of a report without radio requests, which nearly all are. The
# nodes write these to one pipe, atomically, so the scheduler reads many in one system call.
SHORT_REPORT_STRUCT = struct.Struct("=Hqq")

_encode = msgspec.msgpack.Encoder().encode
_decode_grant = msgspec.msgpack.Decoder(Grant).decode
_decode_reply = msgspec.msgpack.Decoder(Report | str).decode  # A string is a failure.


def _send_message(stream: socket.socket, message: object) -> None:
    body = _encode(message)
    stream.sendall(SIZE_STRUCT.pack(len(body)) + body)


def _receive_message(stream: socket.socket) -> bytes:
    """Requests and replies alternate, so the stream never holds part of a second message."""
    data = stream.recv(RECEIVE_SIZE_BYTES)
    while len(data) < 4 or len(data) - 4 < SIZE_STRUCT.unpack_from(data)[0]:
        more_data = stream.recv(RECEIVE_SIZE_BYTES)
        if not more_data:
            raise ConnectionResetError("the peer closed the socket")
        data += more_data
    return data[4:]


def _serve_grants(
    stream: socket.socket,
    report_descriptor: int,
    settings: WorkerSettings,
    provisioning: Provisioning,
    output_directory: Path,
    sink: ChunkSink,
) -> None:
    """The node process. It ends when the scheduler closes the socket."""
    disable_wakeup_preemption()
    node = provisioning.member.address
    store = BatchedStore(output_directory / DATABASES_DIRECTORY_NAME / str(node))
    recorder = NodeRecorder(sink)
    worker = NodeWorker(settings, provisioning, store, recorder)
    with contextlib.suppress(ConnectionError):
        while True:
            grant = _decode_grant(_receive_message(stream))
            try:
                report = worker.run(grant)
            except Exception:
                _send_message(stream, traceback.format_exc())
                break
            if worker.store_error is not None:
                _send_message(stream, f"its disk failed: {worker.store_error}")
                break
            if report.radio_requests:
                _send_message(stream, report)
            else:
                fields = (node, report.wake_us, report.reaction_delay_us)
                os.write(report_descriptor, SHORT_REPORT_STRUCT.pack(*fields))
            clear_shared_results()
    recorder.flush()
    store.close()


class ProcessPool:
    """The nodes append their history to the parts in `output_directory`. Call `close` last."""

    def __init__(
        self,
        settings: WorkerSettings,
        provisionings: Sequence[Provisioning],
        output_directory: Path,
        node_timeout_s: float = DEFAULT_NODE_TIMEOUT_S,
    ) -> None:
        raise_open_file_limit(len(provisionings))
        self._node_timeout_s = node_timeout_s
        self._names = {item.member.address: item.member.name for item in provisionings}
        self._streams: dict[int, socket.socket] = {}
        self._running_nodes: dict[int, None] = {}  # Oldest grant first.
        self.concurrency = int((count_usable_cores() - 1) * GRANTS_PER_CORE)
        self.process_ids: dict[int, int] = {}
        self._core_assigner: CoreAssigner | None = None
        self._heap_filler = fill_heap_gaps()
        self._selector = selectors.DefaultSelector()
        read_descriptor, write_descriptor = os.pipe()
        self._report_reader = io.FileIO(read_descriptor)
        self._report_writer = io.FileIO(write_descriptor, "w")
        try:
            for provisioning in provisionings:
                self._start_node(settings, provisioning, output_directory)
            self._selector.register(self._report_reader, selectors.EVENT_READ)
            for node, stream in self._streams.items():
                self._selector.register(stream, selectors.EVENT_READ, node)
        except BaseException:
            self._release_nodes()
            raise

    def enable_core_assignment(self) -> None:
        """For `run_nodes` only. In `run_round`, the core with the most work would delay all."""
        if is_assignment_useful(len(self.process_ids)):
            self.concurrency = int((count_usable_cores() - 1) * GRANTS_PER_ASSIGNED_CORE)
            self._core_assigner = CoreAssigner(self.process_ids)

    def run_nodes(self, nodes: list[int], grants: list[Grant]) -> Iterator[tuple[int, Report]]:
        self._send_grants(nodes, grants)
        return self._receive_reports()

    def run_round(self, nodes: list[int], grants: list[Grant]) -> Iterator[tuple[int, Report]]:
        """Like `run_nodes`, but return the reports of all nodes."""
        self._send_grants(nodes, grants)
        while self._running_nodes:
            yield from self._receive_reports()

    def close(self, timeout_s: float | None = None) -> None:
        """Let the nodes write the rest of their history. Raise if one of them does not."""
        try:
            self._report_reader.close()  # No node blocks on a report that is never read.
            for stream in self._streams.values():
                with contextlib.suppress(OSError):
                    stream.shutdown(socket.SHUT_WR)
            deadline_s = time.monotonic() + (timeout_s or self._node_timeout_s)
            errors = [self._wait_for_exit(node, deadline_s) for node in list(self.process_ids)]
        finally:
            self._release_nodes()
        for error in filter(None, errors):
            raise error

    def _start_node(
        self, settings: WorkerSettings, provisioning: Provisioning, output_directory: Path
    ) -> None:
        node = provisioning.member.address
        sink = create_part_sink(output_directory, node)
        self._streams[node], child_stream = socket.socketpair()
        # Kernel timeouts cost no system call for each message, unlike `socket.settimeout`.
        timeout = struct.pack("ll", *divmod(round(self._node_timeout_s * 1e6), 1_000_000))
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            self._streams[node].setsockopt(socket.SOL_SOCKET, option, timeout)
        with child_stream:
            descriptor = self._report_writer.fileno()
            arguments = (child_stream, descriptor, settings, provisioning, output_directory, sink)
            try:
                self.process_ids[node] = fork_process(
                    partial(_serve_grants, *arguments), [child_stream.fileno(), descriptor]
                )
            except OSError as error:
                raise SimulationError(
                    f"cannot start more than {len(self.process_ids)} node processes: "
                    f"{error.strerror}; raise `ulimit -u`, or use --in-process"
                ) from error

    def _send_grants(self, nodes: list[int], grants: list[Grant]) -> None:
        for node, grant in zip(nodes, grants, strict=True):
            if self._core_assigner:
                self._core_assigner.assign_core(node)
            try:
                _send_message(self._streams[node], grant)
            except OSError as error:
                raise self._drop_node(node, error) from error
            self._running_nodes[node] = None

    def _receive_reports(self) -> Iterator[tuple[int, Report]]:
        if not (events := self._selector.select(self._node_timeout_s)):
            raise self._drop_node(next(iter(self._running_nodes)), TimeoutError())
        for key, _ in events:
            if key.fileobj is not self._report_reader:
                yield key.data, self._receive_long_report(key.data)
                continue
            data = os.read(key.fd, SHORT_REPORT_STRUCT.size * len(self._running_nodes))
            for node, wake_us, reaction_delay_us in SHORT_REPORT_STRUCT.iter_unpack(data):
                self._end_grant(node)
                yield node, Report(wake_us, reaction_delay_us, [])

    def _receive_long_report(self, node: int) -> Report:
        """The socket of a node that has died is readable too, with or without a grant."""
        try:
            reply = _decode_reply(_receive_message(self._streams[node]))
        except OSError as error:
            raise self._drop_node(node, error) from error
        if isinstance(reply, str):
            raise SimulationError(f"node {self._names[node]!r} failed: {reply}")
        self._end_grant(node)
        return reply

    def _end_grant(self, node: int) -> None:
        del self._running_nodes[node]
        if self._core_assigner:
            self._core_assigner.release_core(node)

    def _wait_for_exit(self, node: int, deadline_s: float) -> SimulationError | None:
        stream = self._streams[node]
        try:
            stream.settimeout(max(deadline_s - time.monotonic(), 0.001))
            while stream.recv(RECEIVE_SIZE_BYTES):
                pass
        except OSError as error:
            return self._drop_node(node, error)
        exit_status = self._reap_node(node)
        if exit_status == 0:
            return None
        return SimulationError(f"node {self._names[node]!r} {describe_exit_status(exit_status)}")

    def _drop_node(self, node: int, error: OSError) -> SimulationError:
        process_id = self.process_ids[node]
        os.kill(process_id, signal.SIGKILL)
        cause = describe_exit_status(self._reap_node(node))
        if isinstance(error, BlockingIOError | TimeoutError):
            cause = f"did not answer within node_timeout_s={self._node_timeout_s:g}"
        return SimulationError(f"node {self._names[node]!r} (process {process_id}) {cause}")

    def _reap_node(self, node: int) -> int:
        return os.waitstatus_to_exitcode(os.waitpid(self.process_ids.pop(node), 0)[1])

    def _release_nodes(self) -> None:
        if self._core_assigner:
            self._core_assigner.close()
        kill_processes(self.process_ids.values())
        self.process_ids.clear()
        for file in (self._selector, self._report_reader, self._report_writer):
            file.close()
        for stream in self._streams.values():
            stream.close()
