"""The TCP server. Each client has its own threads and node connections, so none stalls another."""

import contextlib
import logging
import socketserver

from google.protobuf.message import DecodeError

from cellmesh.client import UnavailableError
from cellmesh.errors import InputError
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.meshtastic.backlog import Backlog
from cellmesh.gateways.meshtastic.connection import ClientConnection
from cellmesh.gateways.meshtastic.framing import FramingError, read_payloads
from cellmesh.gateways.meshtastic.session import Session

# The Meshtastic protocol cannot carry a token, so no other address is offered.
LISTEN_ADDRESS = "127.0.0.1"

logger = logging.getLogger(__name__)


class MeshtasticServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 64

    def __init__(self, locator: NodeLocator, port: int) -> None:
        self.locator = locator
        self.backlog = Backlog(locator.get_state_path("meshtastic", "json"))
        with contextlib.suppress(UnavailableError), locator.connect() as node:
            self.backlog.initialize_position(node.get_info())
        try:
            super().__init__((LISTEN_ADDRESS, port), ConnectionHandler)
        except OSError as error:
            raise InputError(f"cannot listen on port={port}: {error.strerror}") from error


class ConnectionHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True
    server: MeshtasticServer

    def handle(self) -> None:
        # If the node is down during the handshake, closing makes the official client retry.
        try:
            self._run_session(
                Session(self.server.locator, self.server.backlog, ClientConnection(self.connection))
            )
        except (InputError, FramingError) as error:
            logger.warning("Closed a connection: %s", error)
        except ConnectionError:
            pass  # The client closed its socket with unread data.

    def _run_session(self, session: Session) -> None:
        try:
            for payload in read_payloads(self.rfile):
                try:
                    session.handle_payload(payload)
                except DecodeError as error:
                    logger.warning("Dropped a frame: %s", error)
        finally:
            session.stop()
        session.advance_backlog()
