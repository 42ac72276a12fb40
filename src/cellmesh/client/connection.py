"""One JSON-lines connection to a Unix socket."""

import math
import socket
import threading
import time
from pathlib import Path
from typing import Any

import msgspec

from cellmesh.client.directory import shorten_socket_path
from cellmesh.client.requests import MAX_REQUEST_SIZE_BYTES, Request, Response
from cellmesh.errors import InputError

_RECEIVE_SIZE_BYTES = 256 * 1024
# Python runs the handler of a signal that arrives just before a system call only after that call.
_MAX_RECEIVE_WAIT_S = 0.5


class ApiError(InputError):
    """The base of the client's errors."""


class RequestRefusedError(ApiError):
    """The request was invalid or refused, and changed nothing."""


class UnavailableError(ApiError):
    """The peer is not running, stopped, or timed out. A write in progress may have been stored."""


class Connection:
    def __init__(self, path: Path, peer_name: str, timeout_s: float) -> None:
        self._peer_name = peer_name
        self._timeout_s = timeout_s
        self._buffer = bytearray()
        self._lock = threading.Lock()
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout_s)
        try:
            with shorten_socket_path(path) as address:
                self.socket.connect(address)
        except OSError as error:
            self.socket.close()
            if isinstance(error, FileNotFoundError | ConnectionRefusedError):
                raise UnavailableError(f"{peer_name} is not running") from error
            raise UnavailableError(f"cannot connect to {peer_name}: {error}") from error

    def close(self) -> None:
        """Also ends a read that blocks in another thread."""
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass  # Closed already.
        finally:
            self.socket.close()

    def send_request(self, request: Request, result_type: Any) -> Any:
        line = _encode_request(request)
        response_line = None
        with self._lock:
            try:
                self.socket.settimeout(self._timeout_s)
                self.socket.sendall(line)
                response_line = self.read_line(self._timeout_s)
            except OSError as error:
                raise self._create_disconnection_error() from error
            finally:
                # After a timeout or an interruption, the response must not answer the next request.
                if response_line is None:
                    self.close()
            if response_line is None:
                raise UnavailableError(
                    f"{self._peer_name} did not respond within timeout_s={self._timeout_s:g}"
                )
        response = msgspec.json.decode(response_line, type=Response)
        if response.error is None:
            return msgspec.json.decode(response.result, type=result_type)
        if response.error.code == "unavailable":
            raise UnavailableError(response.error.message)
        raise RequestRefusedError(response.error.message)

    def read_line(self, timeout_s: float | None) -> bytearray | None:
        """Return None at the timeout."""
        deadline_s = math.inf if timeout_s is None else time.monotonic() + timeout_s
        searched_size_bytes = 0
        while (end_index := self._buffer.find(b"\n", searched_size_bytes)) < 0:
            searched_size_bytes = len(self._buffer)
            remaining_s = max(0, deadline_s - time.monotonic())
            try:
                self.socket.settimeout(min(remaining_s, _MAX_RECEIVE_WAIT_S))
                chunk = self.socket.recv(_RECEIVE_SIZE_BYTES)
            except (TimeoutError, BlockingIOError):
                if remaining_s > _MAX_RECEIVE_WAIT_S:
                    continue
                return None
            except OSError as error:
                raise self._create_disconnection_error() from error
            if not chunk:
                raise self._create_disconnection_error()
            self._buffer += chunk
        line = self._buffer[:end_index]
        del self._buffer[: end_index + 1]
        return line

    def _create_disconnection_error(self) -> UnavailableError:
        return UnavailableError(f"the connection to {self._peer_name} was closed")


def _encode_request(request: Request) -> bytes:
    try:
        line = msgspec.json.encode(request) + b"\n"
    except UnicodeEncodeError as error:
        raise RequestRefusedError(f"text is not valid Unicode: {error.reason}") from error
    if len(line) > MAX_REQUEST_SIZE_BYTES:
        raise RequestRefusedError(
            f"the request has {len(line)} bytes; the limit is {MAX_REQUEST_SIZE_BYTES}"
        )
    return line
