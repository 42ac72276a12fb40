"""The launcher: it keeps the channel and the local agents running, and serves drills."""

import asyncio
import contextlib
import itertools
import logging
import math
import os
import secrets
import signal
import socket
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from cellmesh.channel.medium import Medium
from cellmesh.client.connection import UnavailableError
from cellmesh.client.directory import DataDirectory
from cellmesh.client.model import MeshStatus, NodeProcess
from cellmesh.client.requests import ControlRequest, ProvisionRadio, RadioIdentity, RunDrill
from cellmesh.errors import InputError
from cellmesh.live.added_radios import parse_added_radio
from cellmesh.live.agent import run_local_agent
from cellmesh.live.api_server import ApiServer
from cellmesh.live.channel_process import run_channel
from cellmesh.live.clock import MeshClock
from cellmesh.live.mesh_directory import (
    STALE_MANIFEST_MARKER_NAME,
    StoredMesh,
    TimeCheckpoint,
    store_added_radios,
)
from cellmesh.live.messages import Assignment, Dismiss, Message
from cellmesh.live.modem.emulator_agent import run_emulator_agent
from cellmesh.live.overload import OverloadMonitor
from cellmesh.live.player import ScenarioPlayer, log_action_errors
from cellmesh.live.processes import ChildProcess
from cellmesh.live.remote_listener import RemoteListener
from cellmesh.live.router import AgentSession, Router
from cellmesh.live.wall_clock import WallClock
from cellmesh.scenario.model import Action
from cellmesh.scenario.names import NodeLookup
from cellmesh.simulation.administrator import Administrator
from cellmesh.simulation.forking import describe_exit_status, fork_process

# Agents wake their receivers in parallel. See journal/live-timing.md.
MAX_NODE_COUNT_PER_AGENT = 128
RESTART_DELAY_S = 0.5
DISMISSAL_TIMEOUT_S = 5

_DRILL_ACTIONS = {
    "stop": Action.SHUTDOWN,
    "kill": Action.CRASH,
    "start": Action.START,
    "partition": Action.PARTITION,
    "heal": Action.HEAL,
}

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _FirstBoot:
    """The first boot of one agent's nodes. If the agent dies, its replacement completes it."""

    requested: asyncio.Event = field(default_factory=asyncio.Event)
    errors: asyncio.Future[list[str]] = field(default_factory=asyncio.Future)


class Launcher:
    def __init__(
        self,
        directory: DataDirectory,
        mesh: StoredMesh,
        speed: float,
        modem_nodes: Sequence[int] = (),
    ) -> None:
        """Each of `modem_nodes` gets a modem emulator instead of a node process."""
        self._modem_nodes = modem_nodes
        self._directory = directory
        self._mesh = mesh
        self._manifest = mesh.manifest
        self._launch_id = secrets.token_hex(8)
        self._medium = Medium(mesh.scenario)  # Each channel process forks an unused copy.
        if mesh.scenario.settings.terrain:  # Fill the compiler's disk cache before the clock runs.
            os.waitpid(fork_process(self._medium.propagation.load_terrain), 0)
        start_us = TimeCheckpoint(directory).read_time_us()
        self._clock = clock = MeshClock.start_at(start_us, speed)
        self._router = router = Router(
            len(mesh.scenario.nodes), mesh.scenario.settings.channel.loss_probability, clock
        )
        self._player = ScenarioPlayer(
            mesh.scenario,
            router,
            clock,
            directory,
            start_us,
            mesh.manifest.list_share_addresses(0),
            Administrator(
                mesh.administrator_key, [each.member for each in mesh.keys.nodes.values()]
            ),
        )
        self._wall_clock = WallClock(directory, clock)
        self._wall_clock.store_lead()
        self._listener = RemoteListener(self._manifest, router, clock, self._create_assignment)
        self._server = ApiServer(ControlRequest, self._handle_request)
        self._channel_pid: int | None = None
        self._overload_monitor = OverloadMonitor(router, speed)
        self._channel: ChildProcess | None = None
        self._is_channel_current = asyncio.Event()  # It runs, and has every node.
        self._provisioning_lock = asyncio.Lock()
        self._tasks = asyncio.TaskGroup()

    def request_stop(self) -> None:
        """Make the cancellation of `run` end the nodes of the other machines too."""
        self._listener.is_stop_requested = True

    async def run(
        self,
        remote_access: tuple[socket.socket, str] | None,
        report_ready: Callable[[MeshStatus], None],
    ) -> None:
        """Run until cancelled. `remote_access` is the listener for other machines and its token."""
        local_nodes = sorted(set(self._manifest.list_share_addresses(0)) - set(self._modem_nodes))
        agent_count = math.ceil(len(local_nodes) / MAX_NODE_COUNT_PER_AGENT)
        nodes_by_agent = [local_nodes[index::agent_count] for index in range(agent_count)]
        nodes_by_agent += [[node] for node in self._modem_nodes]
        first_boots = [_FirstBoot() for _ in nodes_by_agent]
        try:
            async with self._tasks as tasks:
                tasks.create_task(self._supervise_channel())
                for nodes, first_boot in zip(nodes_by_agent, first_boots, strict=True):
                    tasks.create_task(self._supervise_agent(nodes, first_boot))
                tasks.create_task(self._wall_clock.renew_lease())
                tasks.create_task(self._player.pending_items.store_removals())
                tasks.create_task(self._overload_monitor.review_windows())
                if remote_access:
                    tasks.create_task(self._listener.serve_agents(*remote_access))
                for first_boot in first_boots:
                    await first_boot.requested.wait()
                boot_results = [first_boot.errors for first_boot in first_boots]
                tasks.create_task(self._serve_drills(boot_results, report_ready))
                # Not a task of the group, so that a cancellation ends it before the agents.
                await self._player.play_scenario()
        finally:
            self._player.pending_items.store_items()
            with contextlib.suppress(OSError):  # The disk may have become read-only.
                self._directory.control_socket_path.unlink()

    async def _serve_drills(
        self,
        boot_results: list[asyncio.Future[list[str]]],
        report_ready: Callable[[MeshStatus], None],
    ) -> None:
        await asyncio.wait(boot_results)
        errors = [error for result in boot_results for error in result.result()]
        if errors and self._manifest.share_count == 1 and not any(self._router.pids):
            raise InputError(f"no node is running; {errors[0]}")
        await self._server.listen(self._directory.control_socket_path)
        report_ready(self._get_status())

    def _create_assignment(self, share: int, nodes: Sequence[int]) -> Assignment:
        return Assignment(
            self._launch_id,
            msgspec.structs.replace(self._manifest, share=share),
            self._mesh.scenario.settings.seed,
            self._clock.speed,
            self._mesh.keys.select_nodes(nodes, self._mesh.administrator_key),
            self._wall_clock.origin_s,
        )

    async def _supervise_channel(self) -> None:
        while True:
            medium = self._medium
            self._channel = process = ChildProcess(
                "the channel",
                partial(run_channel, medium, self._clock),
                self._router.handle_channel_message,
            )
            self._channel_pid = process.pid
            await process.open_link()
            if medium is self._medium:
                self._router.attach_channel(process.link)
                self._is_channel_current.set()
            exit_status = await process.wait_for_exit()
            self._channel_pid = None
            if medium is not self._medium:
                continue
            _logger.warning("the channel %s; restarting it", describe_exit_status(exit_status))
            await asyncio.sleep(RESTART_DELAY_S)

    async def _supervise_agent(self, nodes: Sequence[int], first_boot: _FirstBoot) -> None:
        while True:
            exit_status = await self._run_agent(nodes, first_boot)
            _logger.warning("an agent %s; restarting its nodes", describe_exit_status(exit_status))
            await asyncio.sleep(RESTART_DELAY_S)

    async def _run_agent(self, nodes: Sequence[int], first_boot: _FirstBoot) -> int:
        def handle_message(message: Message) -> None:
            self._router.handle_agent_message(session, message)

        def complete_first_boot(result: asyncio.Future[list[list[str]]]) -> None:
            is_agent_running = self._router.sessions[nodes[0]] is session
            if is_agent_running and not first_boot.errors.done():
                first_boot.errors.set_result(list(itertools.chain(*result.result())))

        assignment = self._create_assignment(0, nodes)
        run_emulator = partial(run_emulator_agent, self._mesh.scenario.settings.radio)
        run_agent = run_emulator if nodes[0] in self._modem_nodes else run_local_agent
        process = ChildProcess(
            "an agent",
            partial(run_agent, self._directory, assignment, self._clock),
            handle_message,
        )
        session = AgentSession(process.link, nodes)
        await process.open_link()
        result = self._router.attach_agent(session)
        result.add_done_callback(log_action_errors)
        result.add_done_callback(complete_first_boot)
        first_boot.requested.set()
        try:
            await process.link.closed.wait()
        finally:
            process.link.send_message(Dismiss(None))  # The agent reaps its nodes, then exits.
            exit_status = await process.wait_for_exit(DISMISSAL_TIMEOUT_S)
            self._router.detach_agent(session)
        return exit_status

    async def _handle_request(self, request: ControlRequest) -> MeshStatus | RadioIdentity:
        if isinstance(request, ProvisionRadio):
            async with self._provisioning_lock:
                return await self._provision_radio(request)
        if isinstance(request, RunDrill):
            await self._run_drill(request)
        return self._get_status()

    async def _provision_radio(self, request: ProvisionRadio) -> RadioIdentity:
        address = NodeLookup(self._mesh.scenario.nodes).find_index(request.name)
        if address is None:
            mesh = self._create_extended_mesh(request)
            address, medium = len(mesh.scenario.nodes) - 1, Medium(mesh.scenario)
            store_added_radios(self._directory, mesh.manifest)
            with contextlib.suppress(OSError):
                (self._directory.path / STALE_MANIFEST_MARKER_NAME).unlink()
            self._mesh, self._manifest, self._medium = mesh, mesh.manifest, medium
            self._listener.resend_assignments()
            while len(self._router.pids) <= address:
                self._router.add_node()
            self._player.add_nodes(mesh.scenario)
            self._is_channel_current.clear()
            if self._channel:
                self._channel.send_signal(signal.SIGKILL)
            await self._is_channel_current.wait()
            first_boot = _FirstBoot()
            self._tasks.create_task(self._supervise_agent([address], first_boot))
            if errors := await asyncio.shield(first_boot.errors):
                raise UnavailableError("; ".join(errors))
        member = self._mesh.keys.nodes[address].member
        return RadioIdentity(
            address, member.name, member.kind.value, member.channels, member.public_key
        )

    def _create_extended_mesh(self, request: ProvisionRadio) -> StoredMesh:
        """Return the mesh with the new radio, after each address that the roster shows as used."""
        mesh, radio = self._mesh, parse_added_radio(request, self._mesh.scenario)
        if request.is_catching_up and (self._directory.path / STALE_MANIFEST_MARKER_NAME).exists():
            raise InputError(
                "the mesh was restored, and the node may not have heard of the radios that were "
                "added after the backup; try again once it has caught up"
            )
        while len(mesh.scenario.nodes) < request.min_address:
            mesh = mesh.add_radio(msgspec.structs.replace(radio, is_retired=True))
        return mesh.add_radio(radio)

    async def _run_drill(self, drill: RunDrill) -> None:
        action = _DRILL_ACTIONS[drill.action]
        nodes = sorted(set(map(self._manifest.get_address, drill.nodes)))
        if not nodes and action is not Action.HEAL:
            raise InputError(f"{drill.action} needs at least one node")
        for node in nodes:
            if action not in (Action.PARTITION, Action.HEAL) and not self._router.sessions[node]:
                raise UnavailableError(
                    f"the machine of node {self._manifest.node_names[node]!r} is not connected"
                )
        if action is Action.START:
            self._player.record_drill_start(nodes)
        errors = list(itertools.chain(*await self._router.run_action(action, nodes)))
        if errors:
            raise UnavailableError("; ".join(errors))

    def _get_status(self) -> MeshStatus:
        router = self._router
        nodes = []
        for address, name in self._manifest.map_node_names().items():
            pid, session = router.pids[address], router.sessions[address]
            nodes.append(
                NodeProcess(
                    name,
                    "running" if pid else "stopped" if session else "unreachable",
                    pid,
                    session.host if session else None,
                    router.conditions.groups[address],
                )
            )
        return MeshStatus(
            self._manifest.scenario,
            self._manifest.protocol,
            self._clock.speed,
            self._clock.read_us() / 1e6,
            self._channel_pid,
            router.transmission_counts,
            nodes,
            self._overload_monitor.warning,
        )
