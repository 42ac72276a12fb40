"""An agent: it connects the node processes of a `NodeSupervisor` to the launcher."""

import asyncio
import socket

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
    SenseCarrier,
    Transmit,
    WorkloadWrite,
)
from cellmesh.live.supervisor import NodeSupervisor


class Agent:
    """`link` may be replaced. The nodes keep running while it is closed, and hear nothing."""

    def __init__(self, directory: DataDirectory, assignment: Assignment, clock: MeshClock) -> None:
        self.launch_id = assignment.launch_id
        self.link = Link(self.handle_message)
        self.offset_us = 0  # The launcher's mesh time minus this machine's.
        self.supervisor = NodeSupervisor(directory, assignment, clock, self._forward_message)
        self._action_tasks: set[asyncio.Task[None]] = set()

    async def stop_nodes(self) -> None:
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
            case RunAction():
                task = asyncio.create_task(self._run_action(message, self.link))
                self._action_tasks.add(task)
                task.add_done_callback(self._action_tasks.discard)

    def _forward_message(self, message: Message) -> None:
        if isinstance(message, Transmit | SenseCarrier):
            message.time_us += self.offset_us
            self.link.send_droppable_message(message)
        else:
            self.link.send_message(message)

    async def _run_action(self, command: RunAction, link: Link) -> None:
        errors = await asyncio.gather(
            *(
                self.supervisor.run_action(node, command.action, command.value)
                for node in command.nodes
            )
        )
        link.send_message(ActionCompleted(command.command_id, [error for error in errors if error]))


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
