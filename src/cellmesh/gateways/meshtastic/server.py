"""The TCP server. Each client has its own threads and node connections, so none stalls another."""

import io
import logging
import socketserver
import threading
from typing import Any

from google.protobuf.message import DecodeError

from cellmesh.errors import InputError
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.local_users import is_trusted_peer
from cellmesh.gateways.meshtastic.backlog import Backlog
from cellmesh.gateways.meshtastic.connection import ClientConnection
from cellmesh.gateways.meshtastic.framing import FramingError, read_payloads
from cellmesh.gateways.meshtastic.session import Session
from cellmesh.gateways.meshtastic.waiting_clients import WaitingClients
from cellmesh.gateways.place_log import PlaceLog

# The Meshtastic protocol cannot carry a token, so no other address or user is served.
LISTEN_ADDRESS = "127.0.0.1"
# Each client takes up to three of the node's 256 connections, which other programs need too.
MAX_CLIENT_COUNT = 32

logger = logging.getLogger(__name__)


class MeshtasticServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 64

    def __init__(self, locator: NodeLocator, port: int) -> None:
        self.locator = locator
        self.backlog = Backlog(locator)
        self.waiting_clients = WaitingClients(locator.get_state_path("meshtastic-waiting", "json"))
        place_path = locator.get_state_path("meshtastic-places", "json")
        self.place_log = PlaceLog(place_path, locator.is_mesh_present)
        self.client_semaphore = threading.Semaphore(MAX_CLIENT_COUNT)
        try:
            super().__init__((LISTEN_ADDRESS, port), ConnectionHandler)
        except OSError as error:
            raise InputError(f"cannot listen on port={port}: {error.strerror}") from error

    def verify_request(self, request: Any, client_address: Any) -> bool:
        try:
            if is_trusted_peer(self.locator.data_directory, request.getsockname(), client_address):
                return True
            reason = "it has ended, or is not from the data directory's owner"
        except OSError as error:
            reason = f"its user is unknown: {error}"
        logger.warning("Refused a connection: %s", reason)
        return False

    def service_actions(self) -> None:
        self.backlog.replace_missing_file()


class ConnectionHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True
    server: MeshtasticServer

    def handle(self) -> None:
        if not self.server.client_semaphore.acquire(blocking=False):
            logger.warning("Closed a connection: max_client_count=%d is reached", MAX_CLIENT_COUNT)
            return
        server, connection = self.server, ClientConnection(self.connection)
        try:
            session = Session(
                server.locator, server.backlog, server.waiting_clients, server.place_log, connection
            )
            self._run_session(session, io.BufferedReader(connection))
        except (InputError, FramingError) as error:
            logger.warning("Closed a connection: %s", error)
        except ConnectionError:
            pass  # The client closed its socket with unread data.
        finally:
            self.server.client_semaphore.release()

    def _run_session(self, session: Session, stream: io.BufferedIOBase) -> None:
        try:
            for payload in read_payloads(stream):
                try:
                    session.handle_payload(payload, stream.tell())
                except DecodeError as error:
                    logger.warning("Dropped a frame: %s", error)
        finally:
            session.close()
        session.advance_backlog()
