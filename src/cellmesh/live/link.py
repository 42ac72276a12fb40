"""A stream of MessagePack messages whose sender never blocks."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from typing import cast

import msgspec

from cellmesh.live.messages import Message
from cellmesh.simulation.transport import FramingCodec

MAX_BACKLOG_SIZE_BYTES = 256 * 1024
SILENCE_TIMEOUT_S = 5

_encode_message = msgspec.msgpack.Encoder().encode
_decode_message: Callable[[bytes], Message] = msgspec.msgpack.Decoder(Message).decode


class Link(asyncio.Protocol):
    """Messages sent before the connection is made, or after the link has closed, are dropped."""

    def __init__(self, handle_message: Callable[[Message], None]) -> None:
        self.closed = asyncio.Event()
        self._has_new_input = False
        self._handle_message = handle_message
        self._codec = FramingCodec()
        self._transport: asyncio.Transport | None = None

    async def open(self, stream: socket.socket) -> None:
        await asyncio.get_running_loop().create_connection(lambda: self, sock=stream)

    def close(self) -> None:
        if self._transport is not None:
            self._transport.abort()

    async def wait_for_silence(self) -> None:
        """Close the link once a whole `SILENCE_TIMEOUT_S` passes without input."""
        while self._has_new_input and not self.closed.is_set():
            self._has_new_input = False
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SILENCE_TIMEOUT_S):
                    await self.closed.wait()
        self.close()

    def send_message(self, message: Message) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(self._codec.encode_message(_encode_message(message)))

    def send_droppable_message(self, message: Message) -> None:
        """Drop `message` if the peer has stopped reading, which bounds the backlog."""
        if self._transport and self._transport.get_write_buffer_size() < MAX_BACKLOG_SIZE_BYTES:
            self.send_message(message)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._has_new_input = True

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()

    def data_received(self, data: bytes) -> None:
        self._has_new_input = True
        self._codec.feed_bytes(data)
        while (message := self._pop_message()) is not None:
            self._handle_message(message)

    def _pop_message(self) -> Message | None:
        try:
            body = self._codec.pop_message()
            return None if body is None else _decode_message(body)
        except msgspec.DecodeError:
            self.close()
            return None
