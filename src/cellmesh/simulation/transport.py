"""Connections between machines: TLS under a shared token, for blocking code and for asyncio.

The handshake also settles, through ALPN, that both sides run in the same `Mode`.
"""

import asyncio
import contextlib
import logging
import os
import socket
import ssl
import struct
import time
from collections.abc import Iterator
from enum import StrEnum
from typing import NamedTuple

from cellmesh.errors import InputError
from cellmesh.simulation.tls import create_context

TOKEN_VARIABLE = "CELLMESH_TOKEN"
MIN_TOKEN_LENGTH = 16
HANDSHAKE_TIMEOUT_S = 5.0
RECEIVE_SIZE_BYTES = 1 << 16
# A machine that loses power is detected after about idle + count * interval = 30 s.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 10, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 4}
SIZE_STRUCT = struct.Struct("<I")

_logger = logging.getLogger(__name__)


class AuthenticationError(ConnectionError):
    """The peer has another token or mode, or is another program."""


class Mode(StrEnum):
    VIRTUAL_TIME = "cellmesh-run/2"
    LIVE = "cellmesh-live/3"


_MODE_MISMATCH_CAUSES = {
    Mode.VIRTUAL_TIME: "the peer is in a live mesh, whose hosts need --data-directory and --share",
    Mode.LIVE: (
        "the peer is in a `cellmesh run`, whose hosts omit --data-directory and --share, "
        "or it is another version of cellmesh"
    ),
}


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


def parse_address(text: str) -> Address:
    """Parse HOST:PORT. Without a host, the address is on loopback."""
    host, _, port = text.rpartition(":")
    if not (port.isascii() and port.isdigit() and len(port) <= 5 and int(port) <= 0xFFFF):
        raise InputError(f"address={text!r} is not HOST:PORT with a port from 0 to 65535")
    return Address(host.strip("[]") or "127.0.0.1", int(port))


def read_token() -> str:
    """The token comes from the environment, because other users can read a command line."""
    token = os.environ.get(TOKEN_VARIABLE, "").strip()
    if len(token) < MIN_TOKEN_LENGTH:
        raise InputError(
            f"set {TOKEN_VARIABLE} to the same random text of at least {MIN_TOKEN_LENGTH} "
            "characters on every machine, such as the output of `openssl rand -hex 16`"
        )
    return token


class FramingCodec:
    """Sans-I/O framing of a stream: a 4-byte size before each message."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def encode_message(self, message: bytes) -> bytes:
        return SIZE_STRUCT.pack(len(message)) + message

    def feed_bytes(self, data: bytes) -> None:
        self._buffer += data

    def pop_message(self) -> bytes | None:
        """Return the next complete message, or None."""
        if len(self._buffer) < SIZE_STRUCT.size:
            return None
        (size_bytes,) = SIZE_STRUCT.unpack_from(self._buffer)
        end_index = SIZE_STRUCT.size + size_bytes
        if len(self._buffer) < end_index:
            return None
        message = bytes(self._buffer[SIZE_STRUCT.size : end_index])
        del self._buffer[:end_index]
        return message


class Connection:
    """A blocking connection of a run in virtual time."""

    def __init__(self, stream: socket.socket, token: str, is_server: bool) -> None:
        """Run the handshake. On failure, close `stream` and raise `OSError`."""
        self._codec = FramingCodec()
        with _prepare_handshake(stream, token, Mode.VIRTUAL_TIME, is_server) as context:
            self.peer = Address(*stream.getpeername()[:2])
            self.socket = context.wrap_socket(stream, server_side=is_server)
        if self.socket.selected_alpn_protocol() is None:
            self.close()
            raise AuthenticationError(_MODE_MISMATCH_CAUSES[Mode.VIRTUAL_TIME])

    def send_message(self, message: bytes) -> None:
        self.socket.sendall(self._codec.encode_message(message))

    def receive_message(self) -> bytes:
        while (message := self._codec.pop_message()) is None:
            if not (data := self.socket.recv(RECEIVE_SIZE_BYTES)):
                raise ConnectionResetError("the peer closed the connection")
            self._codec.feed_bytes(data)
        return message

    def close(self) -> None:
        self.socket.close()


async def start_live_connection(
    protocol: asyncio.Protocol, stream: socket.socket, token: str, is_server: bool
) -> None:
    """Run the handshake and attach `protocol`. On failure, close `stream` and raise `OSError`."""
    loop = asyncio.get_running_loop()
    with _prepare_handshake(stream, token, Mode.LIVE, is_server) as context:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            transport, _ = await (
                loop.connect_accepted_socket(lambda: protocol, stream, ssl=context)
                if is_server
                else loop.create_connection(
                    lambda: protocol, sock=stream, ssl=context, server_hostname=""
                )
            )
    if transport.get_extra_info("ssl_object").selected_alpn_protocol() is None:
        transport.abort()
        raise AuthenticationError(_MODE_MISMATCH_CAUSES[Mode.LIVE])


def open_listener(address: Address) -> socket.socket:
    family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
    try:
        return socket.create_server(address, family=family)
    except OSError as error:
        raise InputError(f"cannot listen on {address}: {error.strerror}") from error


def accept_connection(listener: socket.socket, token: str) -> Connection:
    """Return the next connection that proves the token. Others are logged and closed."""
    while True:
        stream, peer = listener.accept()
        try:
            return Connection(stream, token, is_server=True)
        except OSError as error:
            _logger.warning("refused a connection from %s: %s", peer[0], error)


def connect(address: Address, token: str, timeout_s: float = 0) -> Connection:
    """Retry for `timeout_s` while nothing listens at `address`. Raise `OSError` on failure."""
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            stream = socket.create_connection(address, HANDSHAKE_TIMEOUT_S)
        except (ConnectionRefusedError, TimeoutError):
            if time.monotonic() >= deadline_s:
                raise
            time.sleep(0.2)
        else:
            return Connection(stream, token, is_server=False)


def _configure_socket(stream: socket.socket) -> None:
    stream.settimeout(HANDSHAKE_TIMEOUT_S)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _KEEPALIVE_OPTIONS.items():
        if hasattr(socket, name):
            stream.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


@contextlib.contextmanager
def _prepare_handshake(
    stream: socket.socket, token: str, mode: Mode, is_server: bool
) -> Iterator[ssl.SSLContext]:
    """Translate a refusal, but not a lost connection, into `AuthenticationError`."""
    try:
        _configure_socket(stream)
        yield create_context(token, mode, is_server)
    except OSError as error:
        stream.close()
        reason = getattr(error, "reason", None)
        if reason in ("CERTIFICATE_VERIFY_FAILED", "TLSV1_ALERT_UNKNOWN_CA"):
            raise AuthenticationError("the tokens differ") from error
        if type(error) is ssl.SSLError:
            raise AuthenticationError(
                f"the peer is not this version of cellmesh: TLS failed with {reason}"
            ) from error
        raise
