"""Nodes on other machines. One connection carries all grants and reports of a host's nodes."""

import contextlib
import shutil
import socket
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from cellmesh.analysis.history.recorder import create_part_sink
from cellmesh.analysis.history.schema import HISTORY_DIRECTORY_NAME, PARTS_DIRECTORY_NAME
from cellmesh.errors import InputError
from cellmesh.simulation.messages import Grant, Report
from cellmesh.simulation.process_pool import ProcessPool
from cellmesh.simulation.program_version import compute_protocol_digest, compute_source_digest
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.simulation.setup import RunSetup, prepare_nodes
from cellmesh.simulation.transport import Connection

# A host first waits for its own hung node, so that the error can name the node.
HOST_TIMEOUT_MARGIN_S = 10.0
HISTORY_TRANSFER_INTERVAL_US = 60_000_000
# TCP keepalive does not run while a reply is unacknowledged, and retransmission lasts 15 minutes.
UNACKNOWLEDGED_DATA_TIMEOUT_MS = 60_000


class _Assignment(msgspec.Struct):
    setup: RunSetup
    nodes: list[int]
    node_timeout_s: float
    protocol_digest: bytes


class _Round(msgspec.Struct, array_like=True):
    """A round without nodes ends the run."""

    nodes: list[int]
    grants: list[Grant]


class _Reply(msgspec.Struct, array_like=True):
    reports: list[tuple[int, Report]] = []
    history: dict[int, bytes] = {}  # What each node appended to its part since the last transfer.
    error: str | None = None


class RemoteHost:
    """The scheduler's end of the connection to one `cellmesh host`."""

    def __init__(
        self,
        connection: Connection,
        setup: RunSetup,
        nodes: list[int],
        output_directory: Path,
        node_timeout_s: float,
    ) -> None:
        self.nodes = nodes
        self._connection = connection
        self._sinks = {node: create_part_sink(output_directory, node) for node in nodes}
        self._timeout_s = node_timeout_s + HOST_TIMEOUT_MARGIN_S
        self._is_connected = True
        self._pending_reply_count = 1
        with self._translate_errors():
            connection.socket.settimeout(self._timeout_s)
            connection.send_message(compute_source_digest("cellmesh"))
            connection.send_message(
                msgspec.msgpack.encode(
                    _Assignment(
                        setup, nodes, node_timeout_s, compute_protocol_digest(setup.protocol)
                    )
                )
            )

    def send_grants(self, nodes: list[int], grants: list[Grant]) -> None:
        with self._translate_errors():
            self._connection.send_message(msgspec.msgpack.encode(_Round(nodes, grants)))
        self._pending_reply_count += 1

    def receive_reports(self) -> list[tuple[int, Report]]:
        """The first reply has no reports, and means that the host's nodes are ready."""
        with self._translate_errors():
            reply = msgspec.msgpack.decode(self._connection.receive_message(), type=_Reply)
        self._pending_reply_count -= 1
        for node, data in reply.history.items():
            self._sinks[node](data)
        if reply.error is not None:
            self._is_connected = False
            raise SimulationError(f"host {self._connection.peer}: {reply.error}")
        return reply.reports

    def close(self, timeout_s: float | None = None) -> None:
        """End the host's nodes, and store the rest of their history."""
        with contextlib.closing(self._connection):
            if self._is_connected:
                self._connection.socket.settimeout(timeout_s or self._timeout_s)
                self.send_grants([], [])
                while self._pending_reply_count:
                    self.receive_reports()

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        self._is_connected = False  # Also after Ctrl-C, which may cut a message short.
        try:
            yield
        except OSError as error:
            is_timeout = isinstance(error, TimeoutError)
            cause = f"no answer within {self._timeout_s:g} s" if is_timeout else error
            raise SimulationError(
                f"host {self._connection.peer} with {len(self.nodes)} nodes was lost: {cause}"
            ) from error
        self._is_connected = True


class DistributedPool:
    """This machine's nodes and those of `hosts`. The hosts work while this machine does."""

    concurrency = 0  # An early grant would cost a network round trip.

    def __init__(self, local_pool: ProcessPool, hosts: Sequence[RemoteHost]) -> None:
        self._local_pool = local_pool
        self._host_by_node = {node: host for host in hosts for node in host.nodes}

    def run_nodes(self, nodes: list[int], grants: list[Grant]) -> Iterator[tuple[int, Report]]:
        rounds: dict[RemoteHost | None, _Round] = defaultdict(lambda: _Round([], []))
        for node, grant in zip(nodes, grants, strict=True):
            host_round = rounds[self._host_by_node.get(node)]
            host_round.nodes.append(node)
            host_round.grants.append(grant)
        local_round = rounds.pop(None, _Round([], []))
        hosts = [host for host in rounds if host is not None]
        for host in hosts:
            host.send_grants(rounds[host].nodes, rounds[host].grants)
        yield from self._local_pool.run_round(local_round.nodes, local_round.grants)
        for host in hosts:
            yield from host.receive_reports()


def serve_virtual_time_run(connection: Connection) -> int:
    """Host the assigned nodes until the run ends, and return their number.

    Raise `OSError` if the connection is lost. Other errors are also sent to the scheduler.
    """
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        connection.socket.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS
        )
    directory = Path(tempfile.mkdtemp(prefix="cellmesh-host-"))
    try:
        return _serve_rounds(connection, directory)
    except (SimulationError, InputError) as error:
        _send_reply(connection, _Reply(history=_take_history(directory), error=str(error)))
        raise
    finally:
        shutil.rmtree(directory)


def _serve_rounds(connection: Connection, directory: Path) -> int:
    source_digest, assignment_message = connection.receive_message(), connection.receive_message()
    if source_digest != compute_source_digest("cellmesh"):
        raise InputError("the machines run different cellmesh code; install one version on all")
    assignment = msgspec.msgpack.decode(assignment_message, type=_Assignment)
    settings, provisionings = prepare_nodes(assignment.setup)
    protocol = assignment.setup.protocol
    if assignment.protocol_digest != compute_protocol_digest(protocol):
        raise InputError(f"the machines have different code for {protocol=}")
    hosted = [provisionings[node] for node in assignment.nodes]
    decoder = msgspec.msgpack.Decoder(_Round)
    transfer_us = HISTORY_TRANSFER_INTERVAL_US
    with contextlib.closing(
        ProcessPool(settings, hosted, directory, assignment.node_timeout_s)
    ) as pool:
        _send_reply(connection, _Reply())
        while (host_round := decoder.decode(connection.receive_message())).nodes:
            reply = _Reply(list(pool.run_round(host_round.nodes, host_round.grants)))
            if host_round.grants[0].horizon_us >= transfer_us:
                transfer_us = host_round.grants[0].horizon_us + HISTORY_TRANSFER_INTERVAL_US
                reply.history = _take_history(directory)
            _send_reply(connection, reply)
    _send_reply(connection, _Reply(history=_take_history(directory)))
    return len(hosted)


def _take_history(directory: Path) -> dict[int, bytes]:
    """Read and delete the parts. Nodes append to them only while they hold a grant or exit."""
    history = {}
    for path in (directory / HISTORY_DIRECTORY_NAME / PARTS_DIRECTORY_NAME).glob("*"):
        history[int(path.name)] = path.read_bytes()
        path.unlink()
    return history


def _send_reply(connection: Connection, reply: _Reply) -> None:
    connection.send_message(msgspec.msgpack.encode(reply))
