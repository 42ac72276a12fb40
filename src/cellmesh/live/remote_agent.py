"""An agent on another machine. It reconnects by itself and tracks the launcher's clock."""

import asyncio
import logging
import socket
import time
from collections import deque
from collections.abc import Callable
from importlib.metadata import version

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.agent import Agent
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.messages import Assignment, Dismiss, Join, Message, Ping, Pong
from cellmesh.node.protocols import get_node_factory
from cellmesh.simulation.forking import raise_open_file_limit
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
        self._agent_id = f"{socket.gethostname()}:{directory.path}"
        self._agent: Agent | None = None
        self._assignment: Assignment | None = None  # Of the current connection.
        self._dismissal: Dismiss | None = None
        self._is_restart_needed = False
        self._clock_samples: deque[tuple[float, int]] = deque(maxlen=CLOCK_SAMPLE_COUNT)
        self._link = Link(self._handle_message)
        self._mesh_id = None
        if directory.manifest_path.exists():
            manifest = directory.read_manifest()
            self._mesh_id = manifest.mesh_id
            if manifest.share != share:
                raise InputError(f"{directory.path} holds share {manifest.share}, not {share}")

    async def run(self, address: Address, token: str) -> None:
        """Return when the launcher stops the mesh."""
        try:
            while self._dismissal is None:
                await self._serve_connection(address, token)
                if self._is_restart_needed:
                    await self._stop_nodes()
        finally:
            await self._stop_nodes()
        if self._dismissal.error:
            raise InputError(self._dismissal.error)

    async def _serve_connection(self, address: Address, token: str) -> None:
        self._assignment = None
        self._link = link = await _connect_with_retries(address, token, self._handle_message)
        link.send_message(Join(version("cellmesh"), self._share, self._agent_id, self._mesh_id))
        silence = asyncio.create_task(link.wait_for_silence())
        try:
            while not silence.done():
                await asyncio.wait([silence], timeout=PING_INTERVAL_S)
                self._send_ping()
        finally:
            silence.cancel()
            link.close()

    async def _stop_nodes(self) -> None:
        agent, self._agent = self._agent, None
        self._is_restart_needed = False
        self._clock_samples.clear()
        if agent:
            await agent.stop_nodes()

    def _send_ping(self) -> None:
        is_synchronized = self._agent is not None and self._agent.link is self._link
        self._link.send_message(Ping(time.monotonic(), is_synchronized))

    def _handle_message(self, message: Message) -> None:
        match message:
            case Assignment():
                self._assignment = message
                self._send_ping()
            case Pong() if self._assignment and not self._is_restart_needed:
                self._handle_pong(self._assignment, message)
            case Dismiss():
                self._dismissal = message
                self._link.close()
            case _ if self._agent:
                self._agent.handle_message(message)

    def _handle_pong(self, assignment: Assignment, pong: Pong) -> None:
        round_trip_s = time.monotonic() - pong.sent_at_s
        time_us = pong.time_us + round(round_trip_s / 2 * assignment.speed * 1e6)
        agent = self._agent = self._agent or self._create_agent(assignment, time_us)
        clock = agent.supervisor.clock
        offset_us = time_us - clock.read_us()
        error_bound_s = round_trip_s + min(self._clock_samples, default=(0, 0))[0]
        step_s = clock.to_real_duration_s(abs(offset_us - agent.offset_us)) - error_bound_s
        if agent.launch_id != assignment.launch_id or step_s > MAX_CLOCK_STEP_S:
            _logger.warning("the mesh clock has stepped; restarting the nodes")
            self._is_restart_needed = True
            self._link.close()
            return
        self._clock_samples.append((round_trip_s, offset_us))
        agent.offset_us = min(self._clock_samples)[1]
        if agent.link is not self._link:
            agent.link = self._link
            self._send_ping()
            agent.supervisor.report_states()
            _logger.info("connected; hosting %d nodes", len(assignment.keys.nodes))

    def _create_agent(self, assignment: Assignment, time_us: int) -> Agent:
        clock = MeshClock.start_at(time_us, assignment.speed)
        self._mesh_id = assignment.manifest.mesh_id
        write_private_file(self._directory.manifest_path, msgspec.json.encode(assignment.manifest))
        raise_open_file_limit(len(assignment.keys.nodes))
        get_node_factory(assignment.manifest.protocol)  # Imported once, before the forks.
        return Agent(self._directory, assignment, clock)


async def _connect_with_retries(
    address: Address, token: str, handle_message: Callable[[Message], None]
) -> Link:
    is_failure_logged = False
    while True:
        try:
            link = Link(handle_message)
            stream = await asyncio.to_thread(socket.create_connection, address, HANDSHAKE_TIMEOUT_S)
            await start_live_connection(link, stream, token, is_server=False)
            return link
        except AuthenticationError as error:
            raise InputError(f"cannot connect to {address}: {error}") from error
        except OSError as error:
            if not is_failure_logged:
                _logger.warning("cannot connect to %s: %r; retrying", address, error)
            is_failure_logged = True
            await asyncio.sleep(RECONNECT_DELAY_S)
