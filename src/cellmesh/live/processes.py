"""Child processes that run an event loop and are linked to their parent by a socket pair."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

from cellmesh.live.link import Link
from cellmesh.live.messages import Message
from cellmesh.simulation.forking import fork_process
from cellmesh.storage.store import StoreError

ChildMain = Callable[[socket.socket], Coroutine[None, None, None]]

_logger = logging.getLogger(__name__)


class ChildProcess:
    def __init__(
        self, name: str, run_child: ChildMain, handle_message: Callable[[Message], None]
    ) -> None:
        """Fork. The caller then awaits `open_link`, and `wait_for_exit` once."""
        self.link = Link(handle_message)
        self.has_exited = False
        self._socket, child_socket = socket.socketpair()

        async def run_main() -> None:
            asyncio.get_running_loop().set_exception_handler(
                lambda _, context: abort_process(name, context.get("exception"), context["message"])
            )
            try:
                await run_child(child_socket)
            except Exception as error:
                abort_process(name, error)
            os._exit(0)

        with child_socket:
            self.pid = fork_process(lambda: asyncio.run(run_main()), [child_socket.fileno()])

    async def open_link(self) -> None:
        await self.link.open(self._socket)

    def send_signal(self, signal_number: int) -> None:
        if not self.has_exited:
            os.kill(self.pid, signal_number)

    async def wait_for_exit(self, timeout_s: float | None = None) -> int:
        """Return the exit status, or the negated signal number.

        The timeout and cancellation kill the child.
        """
        try:
            with contextlib.suppress(TimeoutError):
                # In Python 3.11, `wait_for` drops a cancellation that coincides with the result.
                async with asyncio.timeout(timeout_s):
                    await self.link.closed.wait()
        finally:
            self.send_signal(signal.SIGKILL)
            _, wait_status = os.waitpid(self.pid, 0)
            self.has_exited = True
            self.link.close()
        return os.waitstatus_to_exitcode(wait_status)


def abort_process(name: str, error: Any, message: str = "") -> NoReturn:
    """Exit at once, so that no client is answered from memory that the disk does not match."""
    if isinstance(error, StoreError):
        _logger.error("%s stopped: %s", name, error)
    else:
        _logger.error("%s failed. %s", name, message, exc_info=error)
    os._exit(1)
