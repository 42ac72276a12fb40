"""A live mesh that lacks descriptors, or a writable log."""

import contextlib
import os
import resource
import signal
import socket
import subprocess

import pytest

from cellmesh.client import MeshClient, UnavailableError
from cellmesh.client.directory import DataDirectory, shorten_socket_path
from cellmesh.live.api_server import MAX_CONNECTION_COUNT
from cellmesh.simulation.forking import raise_open_file_limit
from tests.live.test_machines import get_address, start_host, wait_for_state
from tests.support.live_mesh import (
    TIMEOUT_S,
    LiveMesh,
    start_cellmesh,
    stop_process,
    wait_until,
    write_test_scenario,
)

CONNECTION_COUNT = 600

pytestmark = pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="needs Linux")


@pytest.fixture
def speed():
    return 10


@pytest.fixture
def mesh(tmp_path, monkeypatch, speed):
    """The launcher starts with a soft limit of 128 open files."""
    monkeypatch.setenv("CELLMESH_TOKEN", "a token for this test")
    mesh = LiveMesh(tmp_path, speed=speed, arguments=("--machines", 2, "--listen", "127.0.0.1:0"))
    raise_open_file_limit(2 * CONNECTION_COUNT)
    mesh.popen_options["preexec_fn"] = lambda: set_open_file_limit(0, 128)
    with mesh:
        yield mesh


def set_open_file_limit(pid, soft_limit):
    _, hard_limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def connect_socket(path):
    stream = socket.socket(socket.AF_UNIX)
    with shorten_socket_path(path) as address:
        stream.connect(address)
    return stream


def try_request(send_request):
    with contextlib.suppress(UnavailableError):
        return send_request()


@pytest.mark.parametrize("socket_name", ["2.sock", "control.sock"])
def test_excess_clients_are_refused_under_a_low_descriptor_limit(mesh, socket_name):
    pid = mesh.get_process("ben").pid
    with contextlib.ExitStack() as stack:
        path = mesh.data_directory / "sockets" / socket_name
        streams = [stack.enter_context(connect_socket(path)) for _ in range(CONNECTION_COUNT)]
        assert b"max_connection_count" in streams[-1].recv(1000)
        streams[MAX_CONNECTION_COUNT - 2].sendall(b"{}\n")
        assert b"invalid_request" in streams[MAX_CONNECTION_COUNT - 2].recv(1000)
    assert wait_until(lambda: try_request(lambda: mesh.get_process("ben"))).pid == pid


@pytest.mark.parametrize("speed", [0.01])
def test_node_serves_again_after_it_could_not_accept(mesh):
    """A commit needs a descriptor too, and its failure stops the node. At `speed`, none is due."""
    pid = mesh.get_process("ben").pid
    set_open_file_limit(pid, 3)
    with connect_socket(mesh.data_directory / "sockets" / "2.sock") as stream:
        wait_until(lambda: "accept" in mesh.read_log())
        set_open_file_limit(pid, 128)
        stream.sendall(b'{"method": "get_info"}\n')
        assert b'"ben"' in stream.recv(1000)


def test_host_joins_among_connections_without_the_token(mesh, tmp_path):
    host, port = get_address(mesh).split(":")
    with contextlib.ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            stack.enter_context(socket.create_connection((host, port)))
        assert len(os.listdir(f"/proc/{mesh.process.pid}/fd")) < 100
        with start_host(mesh, tmp_path / "share"):
            wait_for_state(mesh, "running")
    assert "cannot accept" not in mesh.read_log()


def test_dead_node_is_stopped_although_its_socket_cannot_be_removed(live_mesh):
    path = DataDirectory(live_mesh.data_directory).get_node_socket_path(1)
    path.unlink()
    path.mkdir()  # Unlike a file mode, this makes `unlink` fail for root too.
    assert live_mesh.run_drill("kill", "ana").nodes[1].state == "stopped"
    path.rmdir()
    assert live_mesh.run_drill("start", "ana").nodes[1].state == "running"


def test_mesh_runs_while_the_log_is_blocked_and_logs_afterwards(tmp_path):
    directory = DataDirectory(tmp_path / "mesh")
    arguments = (write_test_scenario(tmp_path / "scenario"), "--data-directory", directory.path)
    reader, writer = socket.socketpair()
    with contextlib.suppress(BlockingIOError):
        while True:
            writer.send(b"\n" * 1024, socket.MSG_DONTWAIT)
    with writer:
        process = start_cellmesh("up", *arguments, stdout=subprocess.DEVNULL, stderr=writer)
    try:
        with reader, reader.makefile() as log:
            wait_until(directory.control_socket_path.exists)
            client = MeshClient(directory.path)
            os.kill(wait_until(lambda: try_request(client.get_status)).nodes[1].pid, signal.SIGKILL)
            wait_until(lambda: client.get_status().nodes[1].state == "stopped")
            assert client.run_drill("start", ["ana"]).nodes[1].state == "running"
            reader.settimeout(TIMEOUT_S)
            assert any("node 'ana'" in line for line in log)
    finally:
        stop_process(process)


def test_node_and_channel_restart_while_the_log_is_unwritable(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    directory = DataDirectory(tmp_path / "mesh")
    arguments = (write_test_scenario(tmp_path / "scenario"), "--data-directory", directory.path)
    with open("/dev/full", "w") as log:
        process = start_cellmesh("up", *arguments, stdout=subprocess.DEVNULL, stderr=log)
    try:
        wait_until(directory.control_socket_path.exists)
        client = MeshClient(directory.path)
        status = wait_until(lambda: try_request(client.get_status))
        os.kill(status.nodes[1].pid, signal.SIGKILL)
        wait_until(lambda: client.get_status().nodes[1].state == "stopped")
        assert client.run_drill("start", ["ana"]).nodes[1].state == "running"
        os.kill(status.channel_pid, signal.SIGKILL)
        wait_until(lambda: client.get_status().channel_pid not in (None, status.channel_pid))
    finally:
        stop_process(process)
