"""Messages between machines: TCP, authenticated and encrypted under a shared token.

Each side sends the magic bytes and a random salt. HKDF-SHA256 over the token and both salts gives
one ChaCha20-Poly1305 key for each direction. A record is a 4-byte size and a ciphertext whose
nonce is its index in the stream. The first record in each direction is empty and proves the token.
"""

import logging
import os
import socket
import struct
import time
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from cellmesh.errors import InputError

TOKEN_VARIABLE = "CELLMESH_TOKEN"
MIN_TOKEN_LENGTH = 16
MAGIC = b"cellmesh-link/1\n"
SALT_SIZE_BYTES = 32
KEY_SIZE_BYTES = 32
NONCE_SIZE_BYTES = 12
TAG_SIZE_BYTES = 16
MAX_RECORD_SIZE_BYTES = 1 << 28
HANDSHAKE_TIMEOUT_S = 5.0
RECEIVE_SIZE_BYTES = 1 << 16
# A machine that loses power is detected after about idle + count * interval = 30 s.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 10, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 4}
SIZE_STRUCT = struct.Struct("<I")

_logger = logging.getLogger(__name__)


class AuthenticationError(ConnectionError):
    """The peer has another token or is another program, or a record was altered."""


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


class PlainCodec:
    """Sans-I/O framing of a stream: a 4-byte size before each message. For a socket pair."""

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
        self._validate_size(size_bytes)
        end_index = SIZE_STRUCT.size + size_bytes
        if len(self._buffer) < end_index:
            return None
        message = bytes(self._buffer[SIZE_STRUCT.size : end_index])
        del self._buffer[:end_index]
        return message

    def _validate_size(self, size_bytes: int) -> None:
        """The peer of a socket pair is trusted."""


class RecordCodec(PlainCodec):
    """The encrypted record layer of one connection. A bad record raises `AuthenticationError`."""

    def __init__(self, send_key: bytes, receive_key: bytes) -> None:
        super().__init__()
        self._send_cipher = ChaCha20Poly1305(send_key)
        self._receive_cipher = ChaCha20Poly1305(receive_key)
        self._sent_count = 0
        self._received_count = 0

    def encode_message(self, message: bytes) -> bytes:
        nonce = self._sent_count.to_bytes(NONCE_SIZE_BYTES, "little")
        self._sent_count += 1
        return super().encode_message(self._send_cipher.encrypt(nonce, message, None))

    def pop_message(self) -> bytes | None:
        ciphertext = super().pop_message()
        if ciphertext is None:
            return None
        nonce = self._received_count.to_bytes(NONCE_SIZE_BYTES, "little")
        try:
            message = self._receive_cipher.decrypt(nonce, ciphertext, None)
        except InvalidTag:
            cause = "a record was altered" if self._received_count else "the tokens differ"
            raise AuthenticationError(cause) from None
        self._received_count += 1
        return message

    def _validate_size(self, size_bytes: int) -> None:
        if size_bytes > (MAX_RECORD_SIZE_BYTES if self._received_count else TAG_SIZE_BYTES):
            raise AuthenticationError(f"a record has size_bytes={size_bytes}, beyond the limit")


class Connection:
    """A blocking connection. An event loop may take over `socket` and `codec` instead."""

    def __init__(self, stream: socket.socket, token: str, is_server: bool) -> None:
        """Run the handshake. On failure, close `stream` and raise `OSError`."""
        self.socket = stream
        try:
            self.peer = Address(*stream.getpeername()[:2])
            _configure_socket(stream)
            self.codec = _exchange_salts(stream, token, is_server)
            self.send_message(b"")
            self.receive_message()
            stream.settimeout(None)
        except OSError:
            stream.close()
            raise

    def send_message(self, message: bytes) -> None:
        self.socket.sendall(self.codec.encode_message(message))

    def receive_message(self) -> bytes:
        while (message := self.codec.pop_message()) is None:
            self.codec.feed_bytes(_receive_bytes(self.socket, RECEIVE_SIZE_BYTES))
        return message

    def close(self) -> None:
        self.socket.close()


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


def _exchange_salts(stream: socket.socket, token: str, is_server: bool) -> RecordCodec:
    own_hello = MAGIC + os.urandom(SALT_SIZE_BYTES)
    stream.sendall(own_hello)
    peer_hello = b""
    while len(peer_hello) < len(own_hello):
        peer_hello += _receive_bytes(stream, len(own_hello) - len(peer_hello))
        if not MAGIC.startswith(peer_hello[: len(MAGIC)]):
            raise AuthenticationError(f"the peer does not speak {MAGIC.decode().strip()}")
    salt = own_hello + peer_hello if is_server else peer_hello + own_hello
    keys = HKDF(SHA256(), 2 * KEY_SIZE_BYTES, salt, MAGIC).derive(os.fsencode(token))
    server_key, client_key = keys[:KEY_SIZE_BYTES], keys[KEY_SIZE_BYTES:]
    return RecordCodec(server_key, client_key) if is_server else RecordCodec(client_key, server_key)


def _receive_bytes(stream: socket.socket, max_size_bytes: int) -> bytes:
    data = stream.recv(max_size_bytes)
    if not data:
        raise ConnectionResetError("the peer closed the connection")
    return data
