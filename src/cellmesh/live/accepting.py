"""Accepts connections one at a time, so that the caller can bound its open descriptors.

An asyncio server accepts its whole backlog at once, and reports a lack of descriptors to the loop's
exception handler, which ends a process of a live mesh.
"""

import asyncio
import logging
import socket
from typing import Any

ACCEPT_RETRY_DELAY_S = 1

_logger = logging.getLogger(__name__)


async def accept_stream(listener: socket.socket) -> tuple[socket.socket, Any]:
    """Return the next connection of a non-blocking `listener`, and the peer's address."""
    while True:
        await asyncio.sleep(0)  # `sock_accept` does not yield while the backlog has entries.
        try:
            return await asyncio.get_running_loop().sock_accept(listener)
        except OSError as error:
            _logger.warning("cannot accept a connection: %s", error)
            await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
