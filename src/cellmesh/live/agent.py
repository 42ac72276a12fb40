"""An agent: it connects the node processes of a `NodeSupervisor` to the launcher."""

import asyncio
import socket
from collections.abc import Coroutine
from typing import Any

from cellmesh.client.directory import DataDirectory
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.messages import (
    ActionCompleted,
    Assignment,
    CarrierSensed,
    Dismiss,
    FrameEnded,
    FrameReceived,
    Message,
    RunAction,
    ScriptedWrite,
    SenseCarrier,
    Transmit,
    WorkloadWrite,
)
from cellmesh.live.supervisor import NodeSupervisor

STOP_TIMEOUT_S = 2  # For the actions and writes in progress, which are not played again.


class Agent:
    """`link` may be replaced. The nodes keep running while it is closed, and hear nothing."""

    def __init__(self, directory: DataDirectory, assignment: Assignment, clock: MeshClock) -> None:
        self.launch_id = assignment.launch_id
        self.link = Link(self.handle_message)
        self.offset_us = 0  # The launcher's mesh time minus this machine's.
        self.supervisor = NodeSupervisor(directory, assignment, clock, self._forward_message)
        self._action_tasks: set[asyncio.Future[Any]] = set()

    async def stop_nodes(self) -> None:
        if self._action_tasks:
            await asyncio.wait(self._action_tasks, timeout=STOP_TIMEOUT_S)
        for task in self._action_tasks:
            task.cancel()
        await self.supervisor.kill_nodes()

    def handle_message(self, message: Message) -> None:
        match message:
            case FrameEnded(time_us, payload, rssi_dbm_by_receiver):
                time_us -= self.offset_us
                for receiver, rssi_dbm in rssi_dbm_by_receiver.items():
                    frame = FrameReceived(time_us, payload, rssi_dbm)
                    self.supervisor.send_to_node(receiver, frame)
            case CarrierSensed() | WorkloadWrite():
                message.time_us -= self.offset_us
                self.supervisor.send_to_node(message.node, message)
            # Both create their tasks at once, so each node's lock is taken in message order.
            case ScriptedWrite():
                self._start_task(self.supervisor.submit_write(message))
            case RunAction(command_id, action, nodes, value):
                results = [
                    self._start_task(self.supervisor.run_action(node, action, value))
                    for node in nodes
                ]
                self._start_task(_report_completion(self.link, command_id, results))

    def _start_task(self, coroutine: Coroutine[None, None, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(coroutine)
        self._action_tasks.add(task)
        task.add_done_callback(self._action_tasks.discard)
        return task

    def _forward_message(self, message: Message) -> None:
        if isinstance(message, Transmit | SenseCarrier):
            message.time_us += self.offset_us
            self.link.send_droppable_message(message)
        else:
            self.link.send_message(message)


async def _report_completion(
    link: Link, command_id: int, results: list[asyncio.Task[str | None]]
) -> None:
    errors = [error for result in results if (error := await result)]
    link.send_message(ActionCompleted(command_id, errors))


async def run_local_agent(
    directory: DataDirectory,
    assignment: Assignment,
    clock: MeshClock,
    launcher_socket: socket.socket,
) -> None:
    def handle_message(message: Message) -> None:
        if isinstance(message, Dismiss):
            link.closed.set()  # The socket stays open, so the launcher waits for the exit.
        else:
            agent.handle_message(message)

    agent = Agent(directory, assignment, clock)
    agent.link = link = Link(handle_message)
    await link.open(launcher_socket)
    await link.closed.wait()
    await agent.stop_nodes()
