"""A client's socket, and what TCP reveals about the client's reads."""

import contextlib
import fcntl
import io
import math
import select
import socket
import sys
import termios
import threading
import time
from typing import Any

from cellmesh.gateways.meshtastic.framing import encode_frame

# The official library closes its socket up to 0.25 s after it shuts down the sending side.
RESET_TIMEOUT_MS = 1000
POLL_INTERVAL_MS = 200


class ClientConnection(io.RawIOBase):
    def __init__(self, client_socket: socket.socket) -> None:
        self._socket = client_socket
        self._read_size_bytes = 0
        self._read_lock = threading.Lock()
        # The latest `time.monotonic` at which the stream had not ended. The time at which its end
        # is read is only an upper bound, since this process may have been paused.
        self.last_open_time_s = -math.inf
        self._start_time_s = time.monotonic()

    @property
    def max_input_age_s(self) -> float:
        """An upper bound on the time for which the last input has waited on this connection."""
        return time.monotonic() - max(self._start_time_s, self.last_open_time_s)

    def readable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._read_size_bytes

    def count_input_bytes(self) -> int:
        """Return how many the client has sent, whether or not they have been read."""
        with self._read_lock:
            unread_size = bytes(4)
            with contextlib.suppress(OSError, ValueError):  # The socket is closed.
                unread_size = fcntl.ioctl(self._socket, termios.FIONREAD, unread_size)
            return self._read_size_bytes + int.from_bytes(unread_size, sys.byteorder)

    def readinto(self, buffer: Any) -> int:
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        while True:
            now_s = time.monotonic()
            if poller.poll(0):
                with self._read_lock:
                    size_bytes = self._socket.recv_into(buffer)
                    self._read_size_bytes += size_bytes
                return size_bytes
            self.last_open_time_s = now_s
            poller.poll(POLL_INTERVAL_MS)

    def send_payloads(self, payloads: list[bytes]) -> None:
        """Never raises: a client's last packet must be executed even if it has disconnected."""
        with contextlib.suppress(OSError):
            self._socket.sendall(b"".join(map(encode_frame, payloads)))

    def has_ended(self) -> bool:
        try:
            return not self._socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return False
        except OSError:
            return True

    def wait_for_reset(self) -> bool:
        """Return whether the client closed with unread data, which TCP reports by a reset."""
        poller = select.poll()
        poller.register(self._socket, select.POLLHUP)
        return bool(poller.poll(RESET_TIMEOUT_MS))
