"""The launcher's end of the connections from agents on other machines."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Callable, Sequence
from typing import NamedTuple

from cellmesh.client.directory import Manifest
from cellmesh.live.accepting import accept_stream
from cellmesh.live.agent import STOP_TIMEOUT_S
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.messages import Assignment, Dismiss, Join, Message, Ping, Pong
from cellmesh.live.player import log_action_errors
from cellmesh.live.remote_agent import RECONNECT_DELAY_S
from cellmesh.live.router import AgentSession, Router
from cellmesh.simulation.program_version import compute_program_version
from cellmesh.simulation.transport import start_live_connection

MAX_HANDSHAKE_COUNT = 64  # A further connection ends the oldest handshake.
# An agent that is restarting its nodes, or is between two attempts, connects within this time.
CONFIRMATION_TIMEOUT_S = STOP_TIMEOUT_S + RECONNECT_DELAY_S

_logger = logging.getLogger(__name__)


class _Claim(NamedTuple):
    join: Join
    session: AgentSession
    number: int  # Counts the changes between runs of `cellmesh host` on the share.


class RemoteListener:
    def __init__(
        self,
        manifest: Manifest,
        router: Router,
        clock: MeshClock,
        create_assignment: Callable[[int, Sequence[int]], Assignment],
    ) -> None:
        # Unless this is set when the listener is cancelled, the agents keep their nodes running.
        self.is_stop_requested = False
        self._manifest = manifest
        self._router = router
        self._program_version = compute_program_version()
        self._clock = clock
        self._create_assignment = create_assignment
        self._claims: dict[int, _Claim] = {}  # By share.
        self._handshakes: dict[socket.socket, asyncio.Task[None]] = {}  # Oldest first.
        self._is_dismissing = False
        self._confirmations = {share: asyncio.Event() for share in range(1, manifest.share_count)}

    async def serve_agents(self, listener: socket.socket, token: str) -> None:
        """Run until cancelled."""
        task = asyncio.create_task(self._accept_agents(listener, token))
        try:
            await asyncio.shield(task)
        except asyncio.CancelledError:
            if self.is_stop_requested:
                await self._dismiss_agents()
            raise
        finally:
            task.cancel()
            await asyncio.wait([task])

    def resend_assignments(self) -> None:
        """Give the connected machines the present manifest, from which their nodes name radios."""
        for claim in self._claims.values():
            self._send_assignment(claim)

    async def _dismiss_agents(self) -> None:
        """Wait for each confirmation, because closing a connection can discard its last message."""
        self._is_dismissing = True
        for claim in self._claims.values():
            claim.session.link.send_message(Dismiss(None))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
                for confirmation in self._confirmations.values():
                    await confirmation.wait()
        for share, confirmation in self._confirmations.items():
            if not confirmation.is_set():
                _logger.warning(
                    "share %d did not confirm the stop; if its `cellmesh host` runs, stop it there",
                    share,
                )

    async def _accept_agents(self, listener: socket.socket, token: str) -> None:
        listener.setblocking(False)
        async with asyncio.TaskGroup() as tasks:
            while True:
                stream, peer = await accept_stream(listener)
                if len(self._handshakes) >= MAX_HANDSHAKE_COUNT:
                    oldest_task = next(iter(self._handshakes.values()))
                    oldest_task.cancel()
                    await asyncio.wait([oldest_task])
                task = tasks.create_task(self._serve_agent(stream, peer[0], token))
                self._handshakes[stream] = task

    async def _serve_agent(self, stream: socket.socket, host: str, token: str) -> None:
        is_attached = False
        share = 0

        def handle_message(message: Message) -> None:
            nonlocal is_attached, share
            if isinstance(message, Join):
                share = message.share
                self._admit_agent(session, message)
            elif isinstance(message, Dismiss) and message.error is None:
                self._confirmations[share].set()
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
        finally:
            del self._handshakes[stream]
        try:
            await session.link.wait_for_silence()
            if is_attached:
                _logger.warning("%s disconnected; its nodes are out of range", host)
        finally:
            session.link.close()
            self._router.detach_agent(session)

    def _admit_agent(self, session: AgentSession, join: Join) -> None:
        if (error := self._find_join_error(join)) or self._is_dismissing:
            session.link.send_message(Dismiss(error))
            return
        session.nodes = self._manifest.list_share_addresses(join.share)
        claim_number = 0
        if claim := self._claims.get(join.share):
            claim_number = claim.number
            if claim.join.run_id != join.run_id:
                claim_number += 1
                claim.session.link.send_message(
                    Dismiss(f"share {join.share} is now hosted by {session.host}")
                )
                # Like a resumed launcher, a new run boots every node.
                self._router.targets.failed_nodes.difference_update(session.nodes)
            claim.session.link.close()
        self._claims[join.share] = _Claim(join, session, claim_number)
        self._send_assignment(self._claims[join.share])

    def _send_assignment(self, claim: _Claim) -> None:
        assignment = self._create_assignment(claim.join.share, claim.session.nodes)
        # Nodes that ran through another claim restart, because their sessions are superseded.
        assignment.launch_id += f"/{claim.number}"
        claim.session.link.send_message(assignment)

    def _find_join_error(self, join: Join) -> str | None:
        if join.program_version != self._program_version:
            return f"the launcher runs cellmesh {self._program_version}, not {join.program_version}"
        if not 1 <= join.share < self._manifest.share_count:
            return f"--share {join.share} is outside 1 to {self._manifest.share_count - 1}"
        if join.mesh_id not in (None, self._manifest.mesh_id):
            return "the data directory belongs to another mesh"
        claim = self._claims.get(join.share)
        if (
            claim
            and claim.join.agent_id != join.agent_id
            and not claim.session.link.closed.is_set()
        ):
            return f"share {join.share} is hosted by {claim.session.host}"
        return None
