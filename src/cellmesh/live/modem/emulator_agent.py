"""The process that stands in a live mesh for a node that runs on a serial modem.

To the launcher it is that node's agent. Starting the node plugs the modem in, and stopping it
unplugs the modem. The scenario's writes and its other events do not reach the node.
"""

import os
import socket
from collections.abc import Sequence

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.mesh_directory import StoredMesh
from cellmesh.live.messages import (
    ActionCompleted,
    Assignment,
    CarrierSensed,
    Dismiss,
    FrameEnded,
    Message,
    NodeStateChanged,
    RunAction,
    ScriptedWrite,
    ScriptedWriteHandled,
)
from cellmesh.live.modem.emulator import ModemEmulator
from cellmesh.live.modem.kiss import verify_preamble
from cellmesh.scenario.model import Action, RadioConfig


def resolve_modem_nodes(
    mesh: StoredMesh, names: Sequence[str], speed: float, scenario_location: object
) -> list[int]:
    """Validate the values of `--modem`, and return their addresses."""
    nodes = sorted(set(map(mesh.manifest.get_address, names)))
    for node in nodes:
        if share := mesh.manifest.get_share(node):
            raise InputError(
                f"--modem needs a node of share 0, but {mesh.manifest.node_names[node]!r} is of "
                f"share {share}"
            )
    if nodes and speed != 1:
        raise InputError(f"--modem runs in real time, so it needs --speed 1, not {speed:g}")
    if nodes:
        verify_preamble(mesh.scenario.settings.radio, scenario_location or mesh.scenario.name)
    return nodes


async def run_emulator_agent(
    radio: RadioConfig,
    directory: DataDirectory,
    assignment: Assignment,
    clock: MeshClock,
    launcher_socket: socket.socket,
) -> None:
    """`assignment` has one node."""
    [(node, keys)] = assignment.keys.nodes.items()
    modem: ModemEmulator | None = None

    def run_action(action: Action) -> None:
        nonlocal modem
        if action is Action.START and modem is None:
            path, send = directory.get_modem_port_path(node), link.send_droppable_message
            modem = ModemEmulator(path, node, radio, keys.max_tx_power_dbm, clock, send)
            link.send_message(NodeStateChanged(node, os.getpid()))
        elif action in (Action.CRASH, Action.SHUTDOWN) and modem:
            modem.close()
            modem = None
            link.send_message(NodeStateChanged(node, None))

    def handle_message(message: Message) -> None:
        match message:
            case FrameEnded(time_us, payload, rssi_dbm_by_receiver) if modem:
                modem.receive_packet(time_us, payload, rssi_dbm_by_receiver[node])
            case CarrierSensed(is_busy=is_locked) if modem:
                modem.complete_lock_query(is_locked)
            case ScriptedWrite(write_id=write_id):
                link.send_message(ScriptedWriteHandled(write_id))
            case RunAction(command_id, action, nodes):
                if nodes:
                    run_action(action)
                link.send_message(ActionCompleted(command_id, []))
            case Dismiss():
                link.closed.set()

    link = Link(handle_message)
    await link.open(launcher_socket)
    await link.closed.wait()
    run_action(Action.CRASH)
