"""The launcher's view of the mesh, and the routing between the agents and the channel."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from cellmesh.channel.medium import MAIN_GROUP
from cellmesh.client.model import TransmissionCounts
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.messages import (
    ActionCompleted,
    CarrierSensed,
    ChannelReport,
    FrameEnded,
    Message,
    NodeFailed,
    NodeStalled,
    NodeStateChanged,
    RunAction,
    ScriptedWrite,
    ScriptedWriteHandled,
    SenseCarrier,
    SetConditions,
    SetListening,
    Transmit,
    WorkloadWrite,
    WriteId,
)
from cellmesh.live.node_targets import NodeTargets
from cellmesh.scenario.model import Action


@dataclass(eq=False, slots=True)
class AgentSession:
    """One connection of one agent."""

    link: Link
    nodes: Sequence[int]
    host: str | None = None
    pending_commands: dict[int, asyncio.Future[list[str]]] = field(default_factory=dict)


class Router:
    def __init__(self, node_count: int, loss_probability: float, clock: MeshClock) -> None:
        self.sessions: list[AgentSession | None] = [None] * node_count  # By node.
        self.pids: list[int | None] = [None] * node_count
        self.conditions = SetConditions([MAIN_GROUP] * node_count, loss_probability, 0)
        self.transmission_counts = TransmissionCounts()
        self.stalled_nodes: set[int] = set()  # Since `OverloadMonitor` last took them.
        self.targets = NodeTargets()
        self.handle_node_start: Callable[[int], None] = lambda node: None
        self.handle_attachment: Callable[[Sequence[int]], None] = lambda nodes: None
        self.handle_write_confirmation: Callable[[WriteId], None] = lambda write_id: None
        self._clock = clock
        self._unsent_starts: set[int] = set()  # Nodes that were started without a session.
        self._channel_link: Link | None = None
        self._command_ids = itertools.count()

    def add_node(self) -> None:
        """Its agent boots it. The next channel process is the first to know it."""
        self.targets.enabled_nodes.add(len(self.pids))
        self.sessions.append(None)
        self.pids.append(None)
        self.conditions.groups.append(MAIN_GROUP)
        self._channel_link = None

    def attach_channel(self, link: Link) -> None:
        self._channel_link = link
        self.transmission_counts = TransmissionCounts()
        link.send_message(self.conditions)
        link.send_message(SetListening([node for node, pid in enumerate(self.pids) if pid], True))

    def attach_agent(self, session: AgentSession) -> asyncio.Future[list[list[str]]]:
        """Bring the agent's nodes to their intended state. The result lists the errors."""
        for node in session.nodes:
            self.sessions[node] = session
        self._unsent_starts.difference_update(session.nodes)
        result = asyncio.gather(
            *(
                self._send_command(session, *command)
                for command in self.targets.list_commands(session.nodes)
            )
        )
        self.handle_attachment(session.nodes)
        return result

    def detach_agent(self, session: AgentSession) -> None:
        nodes = [node for node in session.nodes if self.sessions[node] is session]
        for node in nodes:
            self.sessions[node] = self.pids[node] = None
        self._send_to_channel(SetListening(nodes, False))
        for future in session.pending_commands.values():
            if not future.done():
                future.set_result([f"the agent on {session.host or 'this machine'} disconnected"])

    def run_action(
        self, action: Action, nodes: Sequence[int], value: float | None = None
    ) -> asyncio.Future[list[list[str]]]:
        """Send the action at once. The result lists each agent's errors."""
        if action in (Action.PARTITION, Action.HEAL, Action.LOSS):
            self._change_conditions(action, nodes, value)
            nodes = ()
        elif action is Action.START:
            self._unsent_starts.update(node for node in nodes if not self.sessions[node])
        return asyncio.gather(
            *(
                self._send_command(session, action, session_nodes, command_value)
                for _, targets, command_value in self.targets.record_action(action, nodes, value)
                for session, session_nodes in self._group_by_session(targets).items()
            )
        )

    def send_to_node(self, message: CarrierSensed | WorkloadWrite) -> None:
        if session := self.sessions[message.node]:
            session.link.send_droppable_message(message)

    def send_scripted_write(self, message: ScriptedWrite) -> None:
        if session := self.sessions[message.node]:
            session.link.send_message(message)

    def handle_channel_message(self, message: Message) -> None:
        match message:
            case FrameEnded(time_us, payload, rssi_dbm_by_receiver):
                for session, nodes in self._group_by_session(rssi_dbm_by_receiver).items():
                    receptions = {node: rssi_dbm_by_receiver[node] for node in nodes}
                    session.link.send_droppable_message(FrameEnded(time_us, payload, receptions))
            case CarrierSensed():
                self.send_to_node(message)
            case ChannelReport(counts):
                self.transmission_counts = counts

    def handle_agent_message(self, session: AgentSession, message: Message) -> None:
        match message:
            case Transmit() | SenseCarrier() if self._channel_link:
                self._channel_link.send_droppable_message(message)
            case NodeStateChanged(node, pid) if self.sessions[node] is session:
                self.pids[node] = pid
                self._send_to_channel(SetListening([node], pid is not None))
                if pid is not None:
                    self.targets.failed_nodes.discard(node)
                    self.handle_node_start(node)
            case NodeFailed(node) if node not in self._unsent_starts:
                self.targets.record_failure(node)
            case NodeStalled(node):
                self.stalled_nodes.add(node)
            case ScriptedWriteHandled(write_id) if write_id:
                self.handle_write_confirmation(write_id)
            case ActionCompleted(command_id, errors):
                future = session.pending_commands.pop(command_id)
                if not future.done():
                    future.set_result(errors)

    def _change_conditions(self, action: Action, nodes: Sequence[int], value: float | None) -> None:
        groups = self.conditions.groups
        if action is Action.LOSS:
            self.conditions.loss_probability = value or 0
        else:
            group = max(groups) + 1 if action is Action.PARTITION else MAIN_GROUP
            for node in nodes or range(len(groups)):
                groups[node] = group
        self.conditions.time_us = self._clock.read_us()
        self._send_to_channel(self.conditions)

    def _group_by_session(self, nodes: Iterable[int]) -> dict[AgentSession, list[int]]:
        nodes_by_session = defaultdict(list)
        for node in nodes:
            if session := self.sessions[node]:
                nodes_by_session[session].append(node)
        return nodes_by_session

    def _send_command(
        self, session: AgentSession, action: Action, nodes: list[int], value: float | None = None
    ) -> asyncio.Future[list[str]]:
        command_id = next(self._command_ids)
        session.pending_commands[command_id] = future = asyncio.Future[list[str]]()
        session.link.send_message(RunAction(command_id, action, nodes, value))
        return future

    def _send_to_channel(self, message: Message) -> None:
        if self._channel_link:
            self._channel_link.send_message(message)
