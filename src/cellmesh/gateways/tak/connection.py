"""One stream of Cursor-on-Target events, opened by pytak. Every failure raises `OSError`."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable

import pytak
from lxml import etree
from yarl import URL

from cellmesh.gateways.bridge.bridge import MAX_STORED_EVENTS_DURATION_S, SERVER_TIMEOUT_S
from cellmesh.gateways.tak.events import PONG_TYPE

EVENT_END = b"</event>"
WINDOW_SIZE = 25  # Events between two pings: about 20 kB, which 6 kbit/s carry within the timeout.
PASSWORD_VARIABLES = ("PYTAK_TLS_CLIENT_PASSWORD", "PYTAK_TLS_CERT_ENROLLMENT_PASSPHRASE")

logger = logging.getLogger(__name__)


class TakConnection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self.first_event_time: float | None = None  # The Unix time of the server's first answer.
        self._progress_event = asyncio.Event()
        # Until then, or the first pong, any event restarts the timeout.
        self._stored_events_deadline_s = time.monotonic() + MAX_STORED_EVENTS_DURATION_S
        self._pong_handlers: deque[Callable[[], object]] = deque()  # One for each unanswered ping.

    def write_event(self, event: bytes) -> None:
        self._writer.write(event)

    def write_events(
        self, events: Iterable[bytes], ping: bytes, handle_pong: Callable[[], object] = lambda: None
    ) -> None:
        """Call `handle_pong` once the server has answered a ping that follows `events`.

        The protocol has no other acknowledgement. `receive_events` must be running, and calls
        `handle_pong` before it reads on. The pings between the events prove a slow link's progress.
        """
        pending_events = [event for event in events if event]
        for start_index in range(0, len(pending_events) or 1, WINDOW_SIZE):
            window = pending_events[start_index : start_index + WINDOW_SIZE]
            self._writer.write(b"".join([*window, ping]))
            self._pong_handlers.append(lambda: None)
        self._pong_handlers[-1] = handle_pong

    async def send_events(
        self, events: Iterable[bytes], ping: bytes, handle_pong: Callable[[], object]
    ) -> None:
        """Like `write_events`, but return once the server has answered every ping."""
        self.write_events(events, ping, handle_pong)
        await self.wait_for_pongs()

    async def wait_for_pongs(self, max_unanswered_count: int = 0) -> None:
        while len(self._pong_handlers) > max_unanswered_count:
            self._progress_event.clear()
            try:
                async with asyncio.timeout(SERVER_TIMEOUT_S):
                    await self._progress_event.wait()
            except TimeoutError:
                raise TimeoutError(f"no pong within timeout_s={SERVER_TIMEOUT_S:g}") from None

    async def receive_events(self, handle_event: Callable[[etree._Element], None]) -> None:
        """Skip an event that is malformed, or exceeds the stream's limit of 64 KiB."""
        parser = etree.XMLParser(resolve_entities=False)
        while True:
            try:
                data = await self._reader.readuntil(EVENT_END)
                event = etree.fromstring(data[data.find(b"<event") :], parser)
            except asyncio.IncompleteReadError:
                raise ConnectionError("the connection was closed") from None
            except asyncio.LimitOverrunError as error:
                await self._reader.readexactly(error.consumed)
            except etree.XMLSyntaxError as error:
                logger.warning("Skipped an event that is malformed or over 64 KiB: %r", error.msg)
            else:
                self.first_event_time = self.first_event_time or time.time()
                if event.get("type") != PONG_TYPE:
                    handle_event(event)
                    if time.monotonic() < self._stored_events_deadline_s:
                        self._progress_event.set()
                elif self._pong_handlers:
                    self._stored_events_deadline_s = -math.inf
                    self._pong_handlers.popleft()()
                    self._progress_event.set()


@contextlib.asynccontextmanager
async def open_connection(url: URL) -> AsyncIterator[TakConnection]:
    settings = _read_tls_settings() if url.scheme == "tls" else {}
    try:
        async with asyncio.timeout(SERVER_TIMEOUT_S):
            reader, writer = await pytak.protocol_factory(settings | {"COT_URL": str(url)})
    except (SyntaxError, ValueError) as error:  # pytak's errors for certificates.
        raise ConnectionError(f"{error} {error.__cause__ or ''}".strip()) from error
    try:
        yield TakConnection(reader, writer)
    finally:
        writer.transport.abort()


def _read_tls_settings() -> dict[str, str]:
    # pytak puts the values in a `ConfigParser`, which interpolates at "%".
    settings = {
        k: v.replace("%", "%%") for k, v in os.environ.items() if k.startswith("PYTAK_TLS_") and v
    }
    certificate_path = settings.get("PYTAK_TLS_CLIENT_CERT", "")
    if certificate_path.endswith(".p12"):
        if settings.keys().isdisjoint(PASSWORD_VARIABLES):
            raise ConnectionError(
                f"{certificate_path} needs its password in {PASSWORD_VARIABLES[0]}"
            )
    elif certificate_path:  # pytak fails without a key file, but one PEM file may hold both.
        settings.setdefault("PYTAK_TLS_CLIENT_KEY", certificate_path)
    return settings
