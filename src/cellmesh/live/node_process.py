"""One boot of one node: its host, its link to the agent, and its API socket."""

import os
import socket

from cellmesh.client.directory import DataDirectory
from cellmesh.client.requests import NodeRequest
from cellmesh.live.api_server import ApiServer
from cellmesh.live.clock import MeshClock
from cellmesh.live.link import Link
from cellmesh.live.messages import (
    Assignment,
    BeginShutdown,
    BootFailed,
    CarrierSensed,
    FrameReceived,
    Message,
    NodeStateChanged,
    ScriptedWrite,
    WorkloadWrite,
)
from cellmesh.live.node_api import NodeApi, SentMessageRecorder
from cellmesh.live.node_driver import NodeDriver
from cellmesh.live.node_lock import lock_for_boot, open_lock_file
from cellmesh.live.node_store import NodeStore
from cellmesh.live.scripted_writes import ScriptedWriteQueue
from cellmesh.live.store_identity import StoreIdentity
from cellmesh.node.clock import NodeClock
from cellmesh.node.host import HostDriver, NodeHost
from cellmesh.node.protocols import DEFAULT_PROTOCOL, get_node_factory
from cellmesh.protocol.sharing import clear_shared_results
from cellmesh.simulation.forking import disable_wakeup_preemption
from cellmesh.storage.store import StoreError


async def run_node(
    directory: DataDirectory,
    assignment: Assignment,
    address: int,
    mesh_clock: MeshClock,
    node_clock: NodeClock,
    agent_socket: socket.socket,
) -> None:
    """Return when the agent has gone. A completed shutdown or a disk error ends the process."""

    def create_host(host_driver: HostDriver) -> NodeHost:
        return NodeHost(
            provisioning,
            get_node_factory(assignment.manifest.protocol),
            assignment.manifest.options,
            store,
            SentMessageRecorder(store),
            node_clock,
            host_driver,
            sync_duration_us=0,
        )

    def handle_message(message: Message) -> None:
        match message:
            case FrameReceived():
                driver.receive_frame(message)
                clear_shared_results()
            case CarrierSensed():
                driver.complete_carrier_sense(message)
            case WorkloadWrite() if not driver.is_stale(message.time_us):
                api.submit_workload_write(message.write)
            case ScriptedWrite():
                scripted_writes.add_write(message)
            case BeginShutdown():
                driver.host.begin_shutdown(driver.advance_to_now())
                driver.update_timer()

    def measure_lateness_s(wall_clock_s: float) -> float:
        now_s = node_clock.read_wall_clock_s(mesh_clock.read_us())
        return (now_s - wall_clock_s) / mesh_clock.speed

    disable_wakeup_preemption()
    store_directory = directory.get_store_directory(address)
    identity = StoreIdentity(store_directory, assignment.manifest, assignment.keys, address)
    provisioning = assignment.keys.get_provisioning(address)
    store = NodeStore(
        store_directory,
        mesh_clock.speed,
        measure_lateness_s,
        identity.claim_database,
        provisioning if assignment.manifest.protocol == DEFAULT_PROTOCOL else None,
    )
    link = Link(handle_message)
    await link.open(agent_socket)
    driver = NodeDriver(create_host, mesh_clock, link)
    api = NodeApi(driver, store, directory, assignment.manifest)
    scripted_writes = ScriptedWriteQueue(api, driver, link.send_message)
    try:
        lock_file = open_lock_file(directory)
        lock_for_boot(lock_file, address)
        identity.verify_directory()
        driver.boot()
        api.reconcile_write_states()
    except StoreError as error:
        link.send_message(BootFailed(str(error)))
        raise
    server = ApiServer(NodeRequest, api.handle_request)
    await server.listen(directory.get_node_socket_path(address))
    link.send_message(NodeStateChanged(address, os.getpid()))
    with lock_file:
        await link.closed.wait()
