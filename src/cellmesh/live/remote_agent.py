"""An agent on another machine. It reconnects by itself and tracks the launcher's clock."""

import asyncio
import logging
import secrets
import socket
import time
from collections import deque

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.agent import Agent
from cellmesh.live.api_server import MAX_CONNECTION_COUNT
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.messages import Assignment, Dismiss, Join, Message, Ping, Pong
from cellmesh.live.wall_clock import RENEWAL_INTERVAL_S, WallClock
from cellmesh.node.protocols import get_node_factory
from cellmesh.simulation.forking import raise_open_file_limit
from cellmesh.simulation.program_version import compute_program_version
from cellmesh.simulation.transport import (
    HANDSHAKE_TIMEOUT_S,
    Address,
    AuthenticationError,
    start_live_connection,
)
from cellmesh.storage.files import write_private_file

PING_INTERVAL_S = 0.5
RECONNECT_DELAY_S = 1
CLOCK_SAMPLE_COUNT = 16  # The offset comes from the sample with the shortest round trip.
# After a larger step, such as a suspend, the nodes would understate every age. They restart.
MAX_CLOCK_STEP_S = 0.5

_logger = logging.getLogger(__name__)


class RemoteAgent:
    def __init__(self, directory: DataDirectory, share: int) -> None:
        self._directory = directory
        self._share = share
        self._program_version = compute_program_version()  # Before an upgrade changes the files.
        self._agent_id = f"{socket.gethostname()}:{directory.path}"
        self._run_id = secrets.token_hex(8)
        self._agent: Agent | None = None
        self._wall_clock: WallClock | None = None  # Of `_agent`.
        self._assignment: Assignment | None = None  # Of the current connection.
        self._dismissal: Dismiss | None = None
        self._has_joined = False
        self._is_restart_needed = False
        self._clock_samples: deque[tuple[float, int]] = deque(maxlen=CLOCK_SAMPLE_COUNT)
        self._link = Link(self._handle_message)
        self._manifest = directory.read_manifest() if directory.manifest_path.exists() else None
        if self._manifest and self._manifest.share != share:
            raise InputError(f"{directory.path} holds share {self._manifest.share}, not {share}")

    async def run(self, address: Address, token: str) -> None:
        """Return when the launcher stops the mesh."""
        renewal = asyncio.create_task(self._renew_lease())
        try:
            while self._dismissal is None:
                await self._serve_connection(address, token)
                if self._is_restart_needed:
                    await self._stop_nodes()
                elif self._dismissal is None:
                    await asyncio.sleep(RECONNECT_DELAY_S)
        finally:
            renewal.cancel()
            await self._stop_nodes()
        if self._dismissal.error:
            raise InputError(self._dismissal.error)

    async def _renew_lease(self) -> None:
        """The launcher's lease covers these nodes only for as long as the launcher runs."""
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            if self._wall_clock and not self._is_synchronized:
                try:
                    await asyncio.to_thread(self._wall_clock.store_lead)
                except InputError as error:
                    _logger.warning("%s", error)

    @property
    def _is_synchronized(self) -> bool:
        link = self._link
        return self._agent is not None and self._agent.link is link and not link.closed.is_set()

    async def _serve_connection(self, address: Address, token: str) -> None:
        self._assignment = None
        self._link = link = await self._connect_with_retries(address, token)
        mesh_id = self._manifest.mesh_id if self._manifest else None
        link.send_message(
            Join(self._program_version, self._share, self._agent_id, self._run_id, mesh_id)
        )
        silence = asyncio.create_task(link.wait_for_silence())
        try:
            while not silence.done():
                await asyncio.wait([silence], timeout=PING_INTERVAL_S)
                self._send_ping()
        finally:
            silence.cancel()
            link.close()

    async def _connect_with_retries(self, address: Address, token: str) -> Link:
        """After a join, a refusal is retried too: any program can answer at `address`."""
        logged_error_type = None
        while True:
            try:
                link = Link(self._handle_message)
                stream = await asyncio.to_thread(
                    socket.create_connection, address, HANDSHAKE_TIMEOUT_S
                )
                await start_live_connection(link, stream, token, is_server=False)
                return link
            except OSError as error:
                if isinstance(error, AuthenticationError) and not self._has_joined:
                    raise InputError(f"cannot connect to {address}: {error}") from error
                if type(error) is not logged_error_type:
                    _logger.warning("cannot connect to %s: %r; retrying", address, error)
                logged_error_type = type(error)
                await asyncio.sleep(RECONNECT_DELAY_S)

    async def _stop_nodes(self) -> None:
        agent, self._agent = self._agent, None
        self._wall_clock = None
        self._is_restart_needed = False
        self._clock_samples.clear()
        if agent:
            await agent.stop_nodes()

    def _send_ping(self) -> None:
        self._link.send_message(Ping(time.monotonic(), self._is_synchronized))

    def _handle_message(self, message: Message) -> None:
        match message:
            case Assignment():
                self._prepare_share(message)
                self._assignment = message
                self._has_joined = True
                self._send_ping()
            case Pong() if self._assignment and not self._is_restart_needed:
                self._handle_pong(self._assignment, message)
            case Dismiss():
                self._dismissal = message
                self._link.send_message(message)
                self._link.close()
            case _ if self._agent:
                self._agent.handle_message(message)

    def _handle_pong(self, assignment: Assignment, pong: Pong) -> None:
        now_s = time.monotonic()  # Read once, so that a delay below is not taken for a step.
        round_trip_s = now_s - pong.sent_at_s
        time_us = pong.time_us + round(round_trip_s / 2 * assignment.speed * 1e6)
        agent = self._agent = self._agent or self._create_agent(assignment, time_us, now_s)
        clock = agent.supervisor.clock
        offset_us = time_us - clock.to_mesh_duration_us(now_s - clock.origin_s)
        error_bound_s = round_trip_s + min(self._clock_samples, default=(0, 0))[0]
        step_s = clock.to_real_duration_s(abs(offset_us - agent.offset_us)) - error_bound_s
        if agent.launch_id != assignment.launch_id or step_s > MAX_CLOCK_STEP_S:
            _logger.warning(
                "the mesh clock has stepped; restarting the nodes"
                if agent.launch_id == assignment.launch_id
                else "the launcher restarted, or another host had the share; restarting the nodes"
            )
            self._is_restart_needed = True
            self._link.close()
            return
        self._clock_samples.append((round_trip_s, offset_us))
        agent.offset_us = min(self._clock_samples)[1]
        if agent.link is not self._link:
            agent.link = self._link
            agent.supervisor.report_failures()  # The ping makes the launcher start the others.
            self._send_ping()
            agent.supervisor.report_states()
            _logger.info("connected; hosting %d nodes", len(assignment.keys.nodes))

    def _prepare_share(self, assignment: Assignment) -> None:
        """Do the slow work before the first clock sample."""
        path = self._directory.manifest_path
        try:
            if assignment.manifest != self._manifest:
                write_private_file(path, msgspec.json.encode(assignment.manifest))
        except OSError as error:  # The transport would take it for a lost connection.
            raise InputError(f"cannot write {path}: {error.strerror}") from error
        self._manifest = assignment.manifest
        raise_open_file_limit(max(len(assignment.keys.nodes), MAX_CONNECTION_COUNT))
        get_node_factory(assignment.manifest.protocol)  # Imported once, before the forks.

    def _create_agent(self, assignment: Assignment, time_us: int, now_s: float) -> Agent:
        """The mesh time is `time_us` when the monotonic clock reads `now_s`."""
        clock = MeshClock(now_s - time_us / 1e6 / assignment.speed, assignment.speed)
        self._wall_clock = WallClock(self._directory, clock, assignment.min_wall_clock_origin_s)
        assignment.min_wall_clock_origin_s = self._wall_clock.origin_s
        return Agent(self._directory, assignment, clock)
