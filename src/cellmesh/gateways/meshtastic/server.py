"""The TCP server. Each client has its own threads and node connections, so none stalls another."""

import contextlib
import logging
import select
import socketserver

from google.protobuf.message import DecodeError

from cellmesh.client import UnavailableError
from cellmesh.errors import InputError
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.meshtastic.backlog import Backlog
from cellmesh.gateways.meshtastic.framing import FramingError, encode_frame, read_payloads
from cellmesh.gateways.meshtastic.session import Session

# The Meshtastic protocol cannot carry a token, so no other address is offered.
LISTEN_ADDRESS = "127.0.0.1"
# The official library closes its socket up to 0.25 s after it shuts down the sending side. This is
# below `FORWARDING_DELAY_S`, so the backlog advances before the next session reads it.
RESET_TIMEOUT_MS = 1000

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
    _has_send_failed = False

    def handle(self) -> None:
        # If the node is down during the handshake, closing makes the official client retry.
        try:
            self._run_session(
                Session(self.server.locator, self.server.backlog, self._send_payloads)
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
        if not self._wait_for_reset():
            session.advance_backlog()

    def _wait_for_reset(self) -> bool:
        """Return whether the peer closed with unread data, which TCP reports by a reset.

        See RFC 9293, section 3.6.1. Only one call sees the error, and it may have been a send.
        """
        poller = select.poll()
        poller.register(self.connection, select.POLLERR)
        return bool(poller.poll(RESET_TIMEOUT_MS)) or self._has_send_failed

    def _send_payloads(self, payloads: list[bytes]) -> None:
        try:
            self.connection.sendall(b"".join(map(encode_frame, payloads)))
        except OSError:
            # A client may disconnect right after its last packet, which must still be executed.
            self._has_send_failed = True
