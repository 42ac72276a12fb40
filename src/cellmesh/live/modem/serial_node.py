"""`cellmesh node`: this process drives the modem, and its child is an ordinary node process.

The node's syncs and its clients therefore delay neither a transmission nor a timestamp.
"""

import asyncio
import logging
import time
from collections.abc import Callable

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.api_server import MAX_CONNECTION_COUNT
from cellmesh.live.clock import MeshClock
from cellmesh.live.entry_points import configure_process, run_until_signal
from cellmesh.live.mesh_directory import lock_directory, verify_restore_complete
from cellmesh.live.messages import (
    Assignment,
    Message,
    NodeFailed,
    NodeStalled,
    ScriptedWrite,
    SenseCarrier,
    Transmit,
)
from cellmesh.live.modem.connection import ModemError
from cellmesh.live.modem.driver import REQUEST_LEAD_US, ModemDriver
from cellmesh.live.modem.radio_directory import ProvisionedRadio, read_radio
from cellmesh.live.remote_agent import MAX_CLOCK_STEP_S
from cellmesh.live.supervisor import NodeSupervisor
from cellmesh.node.clock import NodeClock
from cellmesh.scenario.model import Action
from cellmesh.simulation.forking import raise_open_file_limit

REVIEW_INTERVAL_S = 0.2

_logger = logging.getLogger(__name__)


class SerialNode:
    def __init__(self, directory: DataDirectory, radio: ProvisionedRadio, port_path: str) -> None:
        self._radio = radio
        self._port_path = port_path
        self._name = radio.keys.nodes[radio.address].member.name
        clock = MeshClock.start_at(0, 1)
        self.driver = ModemDriver(port_path, radio.radio, clock, self._send_to_node)
        self._supervisor = NodeSupervisor(
            directory,
            Assignment("", directory.read_manifest(), 0, 1, radio.keys),
            MeshClock(clock.origin_s - REQUEST_LEAD_US / 1e6, 1),
            self._handle_node_message,
            create_clock=lambda seed, name: NodeClock(),  # The machine's own drift is real.
            ignores_sigterm=True,
        )
        self._boot_origin_s = _read_monotonic_origin_s()
        self._has_failed = False
        self._stop_request_count = 0
        self._is_kill_requested = asyncio.Event()

    def request_stop(self) -> None:
        """The second request ends the shutdown that the cancellation of `run` has begun."""
        self._stop_request_count += 1
        if self._stop_request_count > 1:
            self._is_kill_requested.set()

    async def run(self, report_ready: Callable[[str], None]) -> None:
        """Run until cancelled. `report_ready` gets the node's name."""
        try:
            await self.driver.connect()
        except ModemError as error:
            raise InputError(f"cannot use --serial {self._port_path}: {error}") from error
        driver_task = asyncio.create_task(self.driver.run())
        try:
            await self._start_node()
            report_ready(self._name)
            await self._supervise_node(driver_task)
        finally:
            if self._stop_request_count:
                await self._shut_down_node()
            driver_task.cancel()
            await self._supervisor.kill_nodes()

    async def _start_node(self) -> None:
        address = self._radio.address
        self._boot_origin_s = _read_monotonic_origin_s()
        if error := await self._supervisor.run_action(address, Action.START, None):
            raise InputError(error)
        if write := self._radio.get_site_write():
            await self._supervisor.submit_write(ScriptedWrite(address, write, is_of_boot=True))

    async def _supervise_node(self, driver_task: asyncio.Task[None]) -> None:
        while not self._has_failed:
            await asyncio.wait([driver_task], timeout=REVIEW_INTERVAL_S)
            if driver_task.done():
                driver_task.result()
            if self._has_clock_stepped():
                _logger.warning("the clock has stepped, as after a suspend; restarting the node")
                await self._supervisor.run_action(self._radio.address, Action.CRASH, None)
                await self._start_node()
        raise InputError(f"node {self._name!r} has stopped")

    async def _shut_down_node(self) -> None:
        _logger.info("shutting down, for up to 30 s; press Ctrl-C again to stop at once")
        shutdown = self._supervisor.run_action(self._radio.address, Action.SHUTDOWN, None)
        tasks = [asyncio.create_task(shutdown), asyncio.create_task(self._is_kill_requested.wait())]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()

    def _has_clock_stepped(self) -> bool:
        """The monotonic clock stops in a suspend, after which the node understates every age."""
        return _read_monotonic_origin_s() - self._boot_origin_s > MAX_CLOCK_STEP_S

    def _send_to_node(self, message: Message) -> None:
        self._supervisor.send_to_node(self._radio.address, message)

    def _handle_node_message(self, message: Message) -> None:
        match message:
            case Transmit() | SenseCarrier() if not self._has_clock_stepped():
                self.driver.submit_request(message)
            case NodeStalled():
                _logger.warning("the host is too slow: node %r ran over 1 s late", self._name)
            case NodeFailed():
                self._has_failed = True


def run_serial_node(
    directory: DataDirectory, port_path: str, report_ready: Callable[[str], None]
) -> ModemDriver:
    """Run until SIGINT, SIGTERM or SIGHUP, and return the driver for its counts."""
    configure_process()
    radio = read_radio(directory)
    raise_open_file_limit(MAX_CONNECTION_COUNT)
    with lock_directory(directory):
        verify_restore_complete(directory)
        node = SerialNode(directory, radio, port_path)
        run_until_signal(node.run(report_ready), node.request_stop)
    return node.driver


def _read_monotonic_origin_s() -> float:
    """Return the wall clock at which the monotonic clock read 0. A delay here only lowers it."""
    return time.time() - time.monotonic()
