"""The launcher's end of the connections from agents on other machines."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Callable, Sequence
from importlib.metadata import version

from cellmesh.client.directory import Manifest
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.messages import Assignment, Dismiss, Join, Message, Ping, Pong
from cellmesh.live.player import log_action_errors
from cellmesh.live.router import AgentSession, Router
from cellmesh.simulation.transport import start_live_connection

ACCEPT_RETRY_DELAY_S = 1

_logger = logging.getLogger(__name__)


class RemoteListener:
    def __init__(
        self,
        manifest: Manifest,
        router: Router,
        clock: MeshClock,
        create_assignment: Callable[[int, Sequence[int]], Assignment],
    ) -> None:
        self._manifest = manifest
        self._router = router
        self._clock = clock
        self._create_assignment = create_assignment
        self._claims: dict[int, tuple[str, AgentSession]] = {}  # Share -> agent id and session.

    async def serve_agents(self, listener: socket.socket, token: str) -> None:
        listener.setblocking(False)
        async with asyncio.TaskGroup() as tasks:
            while True:
                try:
                    stream, peer = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    _logger.warning("cannot accept a connection: %s", error)
                    await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
                else:
                    tasks.create_task(self._serve_agent(stream, peer[0], token))

    async def _serve_agent(self, stream: socket.socket, host: str, token: str) -> None:
        is_attached = False

        def handle_message(message: Message) -> None:
            nonlocal is_attached
            if isinstance(message, Join):
                self._admit_agent(session, message)
            elif isinstance(message, Ping):
                session.link.send_message(Pong(message.sent_at_s, self._clock.read_us()))
                if message.is_synchronized and session.nodes and not is_attached:
                    is_attached = True
                    self._router.attach_agent(session).add_done_callback(log_action_errors)
                    _logger.info("%s hosts %d nodes", host, len(session.nodes))
            else:
                self._router.handle_agent_message(session, message)

        session = AgentSession(Link(handle_message), (), host)
        try:
            await start_live_connection(session.link, stream, token, is_server=True)
        except OSError as error:
            _logger.warning("refused a connection from %s: %r", host, error)
            return
        try:
            await session.link.wait_for_silence()
            if is_attached:
                _logger.warning("%s disconnected; its nodes are out of range", host)
        finally:
            session.link.send_message(Dismiss(None))
            session.link.close()
            self._router.detach_agent(session)

    def _admit_agent(self, session: AgentSession, join: Join) -> None:
        if error := self._find_join_error(join):
            session.link.send_message(Dismiss(error))
            return
        with contextlib.suppress(KeyError):
            self._claims[join.share][1].link.close()
        self._claims[join.share] = join.agent_id, session
        session.nodes = self._manifest.list_share_addresses(join.share)
        session.link.send_message(self._create_assignment(join.share, session.nodes))

    def _find_join_error(self, join: Join) -> str | None:
        if join.program_version != version("cellmesh"):
            return f"the launcher runs cellmesh {version('cellmesh')}, not {join.program_version}"
        if not 1 <= join.share < self._manifest.share_count:
            return f"--share {join.share} is outside 1 to {self._manifest.share_count - 1}"
        if join.mesh_id not in (None, self._manifest.mesh_id):
            return "the data directory belongs to another mesh"
        if join.share in self._claims:
            agent_id, session = self._claims[join.share]
            if agent_id != join.agent_id and not session.link.closed.is_set():
                return f"share {join.share} is hosted by {session.host}"
        return None
