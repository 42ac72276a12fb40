"""A JSON-lines server on a Unix socket. A client that does not read delays only itself."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncGenerator, Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec

from cellmesh.client.connection import UnavailableError
from cellmesh.client.directory import shorten_socket_path
from cellmesh.client.requests import MAX_REQUEST_SIZE_BYTES, Error, Response
from cellmesh.errors import InputError
from cellmesh.live.accepting import accept_stream
from cellmesh.storage.files import PRIVATE_FILE_MODE

MAX_CONNECTION_COUNT = 256

_encoder = msgspec.json.Encoder()


class Stream:
    """A result that turns its connection into a stream of the batches that `batches` yields.

    The generator is started before the response is sent; its first batch follows the response.
    """

    def __init__(self, batches: AsyncGenerator[list[Any], None]) -> None:
        self.batches = batches


class ApiServer:
    """`handle_request` returns the result, or raises `InputError` to refuse the request."""

    def __init__(self, request_type: Any, handle_request: Callable[[Any], Awaitable[Any]]) -> None:
        self._decoder = msgspec.json.Decoder(request_type)
        self._handle_request = handle_request
        self._accept_task: asyncio.Task[None] | None = None
        self._client_tasks: set[asyncio.Task[None]] = set()

    async def listen(self, path: Path) -> None:
        """Serve until the loop ends. The caller keeps a reference to this server."""
        path.unlink(missing_ok=True)
        listener = socket.socket(socket.AF_UNIX)
        with shorten_socket_path(path) as address:
            listener.bind(address)
        path.chmod(PRIVATE_FILE_MODE)
        listener.listen(MAX_CONNECTION_COUNT)
        listener.setblocking(False)
        self._accept_task = asyncio.create_task(self._accept_clients(listener))

    async def _accept_clients(self, listener: socket.socket) -> None:
        refusal = Error("unavailable", f"max_connection_count={MAX_CONNECTION_COUNT} is reached")
        with listener:
            while True:
                stream, _ = await accept_stream(listener)
                if len(self._client_tasks) < MAX_CONNECTION_COUNT:
                    task = asyncio.create_task(self._serve_client(stream))
                    self._client_tasks.add(task)
                    task.add_done_callback(self._client_tasks.discard)
                else:
                    with stream, contextlib.suppress(OSError):
                        stream.send(_encode_response(refusal))

    async def _serve_client(self, stream: socket.socket) -> None:
        reader, writer = await asyncio.open_unix_connection(
            sock=stream, limit=MAX_REQUEST_SIZE_BYTES
        )
        try:
            with contextlib.closing(writer):
                await self._serve_requests(reader, writer)
            await writer.wait_closed()  # An unread response keeps the descriptor open.
        except ConnectionError:
            pass
        except Exception as error:
            context = {"message": "a request handler failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)

    async def _serve_requests(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        while True:
            try:
                line = await reader.readline()
            except ValueError:
                message = f"the request exceeds the limit of {MAX_REQUEST_SIZE_BYTES} bytes"
                writer.write(_encode_response(Error("invalid_request", message)))
                return
            if not line:
                return
            result = await self._compute_result(line)
            if isinstance(result, Stream):
                await _serve_stream(result, reader, writer)
                return
            writer.write(_encode_response(result))
            await writer.drain()
            await asyncio.sleep(0)  # Pipelined requests must not starve timers.

    async def _compute_result(self, line: bytes) -> Any:
        try:
            request = self._decoder.decode(line)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            return Error("invalid_request", f"invalid request: {error}")
        try:
            return await self._handle_request(request)
        except UnavailableError as error:
            return Error("unavailable", str(error))
        except InputError as error:
            return Error("refused", str(error))


async def _serve_stream(
    stream: Stream, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    async def write_batches() -> None:
        async with contextlib.aclosing(stream.batches) as batches:
            prefix = _encode_response(None)
            async for batch in batches:
                writer.write(prefix + _encoder.encode_lines(batch))
                prefix = b""
                await writer.drain()
                await asyncio.sleep(0)

    # Any further input, or its end, ends the stream.
    tasks = [asyncio.create_task(write_batches()), asyncio.create_task(reader.read(1))]
    try:
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished_tasks:
            task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def _encode_response(result: object) -> bytes:
    response = (
        Response(error=result)
        if isinstance(result, Error)
        else Response(msgspec.Raw(_encoder.encode(result)))
    )
    return _encoder.encode(response) + b"\n"
