"""The parent of a set of node processes: it starts, signals and reaps them."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from cellmesh.client.directory import DataDirectory
from cellmesh.live.cell_mirror import remove_cell_mirror
from cellmesh.live.clock import MeshClock
from cellmesh.live.messages import (
    Assignment,
    BeginShutdown,
    BootFailed,
    Message,
    NodeFailed,
    NodeStateChanged,
    ScriptedWrite,
    ScriptedWriteHandled,
    WriteId,
)
from cellmesh.live.node_process import run_node
from cellmesh.live.node_store import mark_restored
from cellmesh.live.processes import ChildProcess
from cellmesh.node.clock import NodeClock
from cellmesh.node.host import SHUTDOWN_TIMEOUT_US
from cellmesh.scenario.model import Action
from cellmesh.simulation.forking import describe_exit_status
from cellmesh.simulation.provisioning import create_node_clock
from cellmesh.storage.sqlite import SqliteStore
from cellmesh.storage.store import StoreError

MAX_CONCURRENT_BOOT_COUNT = 4  # Each fork delays the frames of the running nodes.
BOOT_TIMEOUT_S = 60
WRITE_TIMEOUT_S = 2  # For which a scripted write delays the later actions on a frozen node.
SHUTDOWN_GRACE_S = 2  # Real time beyond the protocol's limit, after which the process is killed.

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Boot:
    process: ChildProcess
    task: "asyncio.Task[None]" = field(init=False)  # Ends once the process is reaped.
    settled: asyncio.Event = field(default_factory=asyncio.Event)  # Ready, or exited.
    is_ready: bool = False
    failure_cause: str = "see the mesh's log"
    is_paused: bool = False
    is_exit_expected: bool = False
    write_handled: asyncio.Event | None = None  # Of the latest scripted write.
    unhandled_write_ids: set[WriteId] = field(default_factory=set)


@dataclass(slots=True)
class _Node:
    name: str
    clock: NodeClock
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)  # Keeps its actions in order.
    boot: _Boot | None = None
    has_failed: bool = False  # Its latest boot failed or died.


class NodeSupervisor:
    """`forward_message` gets the nodes' radio requests and each change of a node's state."""

    def __init__(
        self,
        directory: DataDirectory,
        assignment: Assignment,
        clock: MeshClock,
        forward_message: Callable[[Message], None],
        create_clock: Callable[[int, str], NodeClock] = create_node_clock,
        ignores_sigterm: bool = False,
    ) -> None:
        """With `ignores_sigterm`, the nodes outlive a signal to the group, for their shutdown."""
        self._ignores_sigterm = ignores_sigterm
        self.clock = clock
        self._directory = directory
        self._assignment = assignment
        self._forward_message = forward_message
        self._is_stopping = False
        self._boot_semaphore = asyncio.Semaphore(MAX_CONCURRENT_BOOT_COUNT)
        self._nodes = {
            address: _Node(keys.member.name, create_clock(assignment.seed, keys.member.name))
            for address, keys in assignment.keys.nodes.items()
        }

    def report_states(self) -> None:
        for address, node in self._nodes.items():
            if node.boot and node.boot.is_ready:
                self._forward_message(NodeStateChanged(address, node.boot.process.pid))

    def report_failures(self) -> None:
        for address, node in self._nodes.items():
            if node.has_failed:
                self._forward_message(NodeFailed(address))

    def send_to_node(self, address: int, message: Message) -> None:
        boot = self._nodes[address].boot
        if boot and boot.is_ready and not boot.is_paused:
            boot.process.link.send_droppable_message(message)

    async def kill_nodes(self) -> None:
        boots = [node.boot for node in self._nodes.values() if node.boot]
        self._is_stopping = True  # The next agent gets the writes that these boots leave unhandled.
        await asyncio.gather(*map(_kill_process, boots))

    async def submit_write(self, message: ScriptedWrite) -> None:
        """Wait for earlier actions, such as a boot. A stopped or paused node skips the write."""
        node = self._nodes[message.node]
        async with node.lock:
            boot = node.boot
            if boot is None or (boot.is_paused and not message.is_of_boot):
                if message.write_id and message.is_repeated:
                    self._skip_write(node, message.write_id)
                else:
                    self._forward_message(ScriptedWriteHandled(message.write_id))
                return
            if message.write_id:
                boot.unhandled_write_ids.add(message.write_id)
            boot.process.link.send_message(message)
            if boot.write_handled is None or boot.write_handled.is_set():
                boot.write_handled = asyncio.Event()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(WRITE_TIMEOUT_S):
                        await boot.write_handled.wait()

    async def run_action(self, address: int, action: Action, value: float | None) -> str | None:
        """Return an error message on failure. An action that would change nothing is ignored."""
        node = self._nodes[address]
        if action is Action.CRASH and node.boot and node.boot.is_exit_expected:
            node.boot.process.send_signal(signal.SIGKILL)  # Its shutdown holds the lock.
        async with node.lock:
            try:
                if action is Action.START and node.boot is None:
                    return await self._start_node(address)
                if action in (Action.WIPE, Action.RESTORE) and node.boot:
                    return f"{action} of node {node.name!r} is skipped: the node is running"
                await self._apply_action(address, action, value)
            except (StoreError, OSError) as error:
                return f"{action} of node {node.name!r} failed: {error}"
        return None

    async def _apply_action(self, address: int, action: Action, value: float | None) -> None:
        node = self._nodes[address]
        boot = node.boot
        store_directory = self._directory.get_store_directory(address)
        store = SqliteStore(store_directory)
        match action:
            case Action.CRASH if boot:
                await _kill_process(boot)
            case Action.SHUTDOWN if boot:
                boot.is_exit_expected = True
                boot.process.link.send_message(BeginShutdown())
                timeout_s = self.clock.to_real_duration_s(SHUTDOWN_TIMEOUT_US) + SHUTDOWN_GRACE_S
                await asyncio.wait([boot.task], timeout=timeout_s)
                await _kill_process(boot)
            case Action.PAUSE | Action.RESUME if boot and boot.is_paused != (
                action is Action.PAUSE
            ):
                boot.is_paused = action is Action.PAUSE
                boot.process.send_signal(signal.SIGSTOP if boot.is_paused else signal.SIGCONT)
            case Action.SNAPSHOT if boot and not boot.is_paused:
                boot.process.send_signal(signal.SIGSTOP)
                try:
                    os.waitid(os.P_PID, boot.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                    store.snapshot()
                finally:
                    boot.process.send_signal(signal.SIGCONT)
            case Action.SNAPSHOT:
                store.snapshot()
            case Action.WIPE:
                store.wipe()
            case Action.RESTORE:  # The event replaces the whole disk, not only the database.
                remove_cell_mirror(store_directory)
                store.restore()
                mark_restored(store_directory)
            case Action.CLOCK_STEP:
                node.clock.wall_clock_step_s = value or 0
            case Action.CLOCK_UNSET:
                node.clock.is_unset_at_boot = True

    async def _start_node(self, address: int) -> str | None:
        node = self._nodes[address]
        node.has_failed = False
        async with self._boot_semaphore:
            node.clock.wall_clock_origin_s = max(
                time.time() - self.clock.read_us() / 1e6, self._assignment.min_wall_clock_origin_s
            )
            process = ChildProcess(
                f"node {node.name!r}",
                partial(self._run_node, address),
                partial(self._handle_message, node),
            )
            node.boot = boot = _Boot(process)
            boot.task = asyncio.create_task(self._watch_process(address, boot))
            try:
                async with asyncio.timeout(BOOT_TIMEOUT_S):
                    await boot.settled.wait()
            except TimeoutError:
                await _kill_process(boot)
        return None if boot.is_ready else f"node {node.name!r} failed to boot: {boot.failure_cause}"

    async def _run_node(self, address: int, agent_socket: socket.socket) -> None:
        """Runs in the child process."""
        if self._ignores_sigterm:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
        node_clock = self._nodes[address].clock
        await run_node(
            self._directory, self._assignment, address, self.clock, node_clock, agent_socket
        )

    def _handle_message(self, node: _Node, message: Message) -> None:
        if isinstance(message, BootFailed) and node.boot:
            node.boot.failure_cause = message.error
            return
        if isinstance(message, ScriptedWriteHandled) and node.boot:
            if message.write_id:
                node.boot.unhandled_write_ids.discard(message.write_id)
            if node.boot.write_handled:
                node.boot.write_handled.set()
        if isinstance(message, NodeStateChanged) and node.boot:
            node.boot.is_ready = True
            node.boot.settled.set()
        self._forward_message(message)

    def _skip_write(self, node: _Node, write_id: WriteId) -> None:
        _logger.warning(
            "the scenario's write at time_s=%g may be skipped: node %r is stopped or paused, and "
            "has not confirmed it",
            *(write_id[0] / 1e6, node.name),
        )
        self._forward_message(ScriptedWriteHandled(write_id))

    async def _watch_process(self, address: int, boot: _Boot) -> None:
        node = self._nodes[address]
        await boot.process.open_link()
        exit_status = await boot.process.wait_for_exit()
        if not boot.is_exit_expected:
            _logger.warning("node %r %s", node.name, describe_exit_status(exit_status))
            node.has_failed = True
            self._forward_message(NodeFailed(address))
        if not self._is_stopping:
            for write_id in sorted(boot.unhandled_write_ids):
                self._skip_write(node, write_id)
        with contextlib.suppress(OSError):  # The disk may have become read-only.
            self._directory.get_node_socket_path(address).unlink()
        node.boot = None
        boot.settled.set()
        self._forward_message(NodeStateChanged(address, None))


async def _kill_process(boot: _Boot) -> None:
    boot.is_exit_expected = True
    boot.process.send_signal(signal.SIGKILL)
    await asyncio.wait([boot.task])
