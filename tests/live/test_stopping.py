"""A signal ends every process of a mesh, and the death of an agent ends none of the others."""

import asyncio
import contextlib
import os
import signal
import sqlite3
import subprocess
import threading

import pytest

from cellmesh.client.directory import DataDirectory
from cellmesh.live import remote_listener
from cellmesh.live.entry_points import run_mesh, run_until_signal
from cellmesh.live.mesh_directory import MeshRequest
from cellmesh.live.processes import ChildProcess
from cellmesh.simulation.forking import fork_process
from cellmesh.simulation.transport import parse_address
from tests.live.test_machines import get_address, start_host, wait_for_state
from tests.support.live_mesh import (
    TIMEOUT_S,
    LiveMesh,
    start_cellmesh,
    wait_until,
    write_test_scenario,
)


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    monkeypatch.setenv("CELLMESH_TOKEN", "a token for this test")
    with LiveMesh(tmp_path, arguments=("--machines", 2, "--listen", "127.0.0.1:0")) as mesh:
        yield mesh


def list_child_pids(pid):
    rows = subprocess.check_output(["ps", "-A", "-o", "pid=,ppid="], text=True).splitlines()
    return [int(child) for child, parent in map(str.split, rows) if int(parent) == pid]


def test_agent_that_dies_during_the_first_boots_is_restarted(tmp_path):
    def kill_agent():
        wait_until(lambda: mesh.process is not previous_process)
        [pid] = wait_until(lambda: list(filter(list_child_pids, list_child_pids(mesh.process.pid))))
        os.kill(pid, signal.SIGKILL)
        for connection in connections:
            connection.close()

    with LiveMesh(tmp_path) as mesh:
        previous_process = mesh.process
    paths = mesh.data_directory.glob("nodes/*/store.sqlite3")
    connections = [sqlite3.connect(path, check_same_thread=False) for path in paths]
    for connection in connections:
        connection.execute("SELECT * FROM records").fetchall()  # The lock delays the boot.
    threading.Thread(target=kill_agent, daemon=True).start()
    with mesh:
        assert "an agent was killed by SIGKILL" in mesh.read_log()
        assert "4 of 4 nodes running" in mesh.banner


def test_mesh_is_up_although_an_event_outlasts_the_first_boots(tmp_path):
    events = "time_s,action,nodes\n0,shutdown,ana\n"
    scenario = write_test_scenario(tmp_path / "scenario", events=events)
    with start_cellmesh("up", scenario, "--data-directory", tmp_path / "mesh") as process:
        try:
            wait_until(DataDirectory(tmp_path / "mesh").control_socket_path.exists, TIMEOUT_S)
        finally:
            process.terminate()


def test_interrupt_ends_a_host_that_is_reconnecting(mesh, tmp_path, monkeypatch):
    def run_interrupted_launcher():
        def interrupt_launcher(status, address):
            signal.raise_signal(signal.SIGINT)
            os.kill(process.pid, signal.SIGCONT)

        directory, address = DataDirectory(mesh.data_directory), parse_address(get_address(mesh))
        run_mesh(directory, MeshRequest(None, None, {}, None), 1, address, interrupt_launcher)

    monkeypatch.setattr(remote_listener, "CONFIRMATION_TIMEOUT_S", TIMEOUT_S)  # For a busy machine.
    with start_host(mesh, tmp_path / "share") as process:
        wait_for_state(mesh, "running")
        process.send_signal(signal.SIGSTOP)
        mesh.stop(signal.SIGKILL)
        assert os.waitpid(fork_process(run_interrupted_launcher), 0)[1] == 0
        assert not any("cannot connect" in line for line in process.stderr)
        assert process.wait(TIMEOUT_S) == 0


def test_signal_is_not_lost_during_a_timeout():
    async def run_main():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0):
                try:
                    await asyncio.Event().wait()
                finally:
                    signal.raise_signal(signal.SIGINT)
                    await asyncio.sleep(5)
        pytest.fail("the signal did not cancel the task")

    run_until_signal(run_main())


def test_cancellation_is_not_lost_when_a_child_exits_at_the_same_time():
    async def cancel_wait():
        process = ChildProcess("a child", lambda _: asyncio.Event().wait(), lambda _: None)
        await process.open_link()
        task = asyncio.create_task(process.wait_for_exit(TIMEOUT_S))
        await asyncio.sleep(0)
        process.link.closed.set()
        task.cancel()
        await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(cancel_wait())
