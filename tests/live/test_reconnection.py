"""What the nodes of an agent do when it, or the launcher, has been away."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

import cellmesh
from cellmesh.client import NodeClient, RequestRefusedError
from cellmesh.client.directory import DataDirectory
from cellmesh.live import remote_agent, supervisor
from cellmesh.live.clock import MeshClock
from cellmesh.live.wall_clock import LEAD_NAME, WallClock
from cellmesh.simulation.forking import fork_process, kill_processes
from cellmesh.simulation.transport import parse_address
from tests.live.test_backup import wait_for_inbox
from tests.live.test_backup_commands import run_command
from tests.live.test_launcher import wait_for_mesh_time
from tests.live.test_machines import get_address, read_refusal, start_host, wait_for_state
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until, write_test_scenario

TOKEN = "a token for this test"


@pytest.fixture
def create_mesh(tmp_path, monkeypatch):
    """Share 1 has ana and cho."""

    def create_mesh(*events, **options):
        contents = "\n".join(["time_s,action,nodes,value", *events])
        scenario = write_test_scenario(tmp_path / "scenario", events=contents)
        arguments = ("--machines", 2, "--listen", "127.0.0.1:0")
        return LiveMesh(tmp_path, scenario, arguments=arguments, **options)

    monkeypatch.setenv("CELLMESH_TOKEN", TOKEN)
    return create_mesh


@contextlib.contextmanager
def suspend_host(mesh, process):
    process.send_signal(signal.SIGSTOP)
    wait_for_state(mesh, "unreachable")
    yield
    process.send_signal(signal.SIGCONT)


def kill_node(mesh, name):
    mesh.signal_node(name, signal.SIGKILL)
    wait_until(lambda: mesh.get_process(name).state == "stopped")


def read_process_field(pid, field):
    return subprocess.check_output(["ps", "-o", f"{field}=", "-p", str(pid)], text=True).strip()


@pytest.mark.parametrize("is_death_reported", [True, False])
def test_dead_node_stays_stopped_after_a_reconnection(create_mesh, tmp_path, is_death_reported):
    with create_mesh() as mesh, start_host(mesh, tmp_path / "share") as process:
        wait_for_state(mesh, "running")
        pid = mesh.get_process("ana").pid
        if is_death_reported:
            kill_node(mesh, "ana")
        with suspend_host(mesh, process):
            if not is_death_reported:
                os.kill(pid, signal.SIGKILL)
        wait_until(lambda: mesh.get_process("cho").state == "running")
        mesh.run_drill("kill", "cho")
        mesh.run_drill("start", "cho")  # A boot of ana would have begun before this one.
        assert mesh.get_process("ana").state == "stopped"
        assert mesh.run_drill("start", "ana").nodes[1].state == "running"


def test_dead_node_stays_stopped_when_its_agent_is_replaced(live_mesh):
    kill_node(live_mesh, "ana")
    pid = live_mesh.get_process("cho").pid
    os.kill(int(read_process_field(pid, "ppid")), signal.SIGKILL)
    wait_until(lambda: live_mesh.get_process("cho").pid not in (None, pid))
    live_mesh.run_drill("kill", "cho")
    assert live_mesh.run_drill("start", "cho").nodes[1].state == "stopped"


def test_missed_events_take_effect_at_the_reconnection(create_mesh, tmp_path):
    events = ["0,pause,ana,", "150,resume,ana,", "150,pause,cho,"]
    with create_mesh(*events) as mesh, start_host(mesh, tmp_path / "share") as process:
        wait_for_state(mesh, "running")
        cho_pid = mesh.get_process("cho").pid
        mesh.run_drill("start", "ana")  # It returns after the node's earlier actions.
        with suspend_host(mesh, process):
            wait_for_mesh_time(mesh, 160)
        wait_until(lambda: read_process_field(cho_pid, "stat")[0] == "T")
        with NodeClient(tmp_path / "share", "ana", TIMEOUT_S) as ana:
            assert ana.get_info().name == "ana"


def test_disk_event_of_an_unreachable_node_is_logged(create_mesh):
    with create_mesh("0,snapshot,ana,") as mesh:
        wait_until(lambda: "snapshot at time_s=0 is skipped: node 'ana'" in mesh.read_log())


def test_host_outlives_a_launcher_whose_disk_fails(create_mesh, tmp_path):
    with create_mesh() as mesh, start_host(mesh, tmp_path / "share") as process:
        wait_for_state(mesh, "running")
        path = mesh.data_directory / "mesh-time"
        path.rename(tmp_path / "mesh-time")
        assert mesh.process.wait(TIMEOUT_S) == 2
        assert f"error: cannot write {path}" in mesh.read_log()
        (tmp_path / "mesh-time").rename(path)
        mesh.arguments[-1] = get_address(mesh)
        mesh.start()
        wait_until(lambda: process.poll() is not None or mesh.get_process("ana").pid)
        assert process.poll() is None


def test_host_outlives_another_program_at_the_launchers_address(create_mesh, tmp_path):
    with create_mesh() as mesh, start_host(mesh, tmp_path / "share") as process:
        wait_for_state(mesh, "running")
        mesh.arguments[-1] = get_address(mesh)
        mesh.stop(signal.SIGKILL)
        with socket.create_server(parse_address(get_address(mesh))) as listener:
            listener.settimeout(TIMEOUT_S)
            with listener.accept()[0] as stream:
                stream.sendall(b"HTTP/1.1 503 Service Unavailable\r\n\r\n")
                assert any("not this version" in line for line in process.stderr)
        mesh.start()
        wait_until(lambda: process.poll() is not None or mesh.get_process("ana").pid)
        assert process.poll() is None


def test_wall_clock_lead_is_renewed_without_a_new_file(tmp_path):
    """A full disk refuses a new file."""
    wall_clock = WallClock(DataDirectory(tmp_path), MeshClock.start_at(0, 2))
    wall_clock.store_lead()
    (tmp_path / f"{LEAD_NAME}.tmp").mkdir()
    wall_clock.origin_s += 5000
    wall_clock.store_lead()
    assert json.loads((tmp_path / LEAD_NAME).read_text())["lead_s"] > 5000


def test_host_that_cannot_store_its_manifest_exits_with_the_cause(create_mesh, tmp_path):
    directory = tmp_path / "share"
    directory.mkdir()
    (directory / "launcher.lock").touch()
    (directory / "mesh.json.tmp").mkdir()
    with create_mesh() as mesh:
        assert "mesh.json: Is a directory" in read_refusal(mesh, directory)


def test_replaced_host_ends_or_restarts_its_sessions(create_mesh, tmp_path):
    with create_mesh() as mesh, start_host(mesh, tmp_path / "share") as process:
        wait_for_state(mesh, "running")
        pid = mesh.get_process("ana").pid
        with suspend_host(mesh, process):
            with start_host(mesh, tmp_path / "replacement"):
                wait_for_state(mesh, "running")
            wait_for_state(mesh, "unreachable")
        wait_for_state(mesh, "running")
        assert mesh.get_process("ana").pid != pid


def test_host_with_the_same_name_and_path_ends_the_earlier_one(create_mesh, tmp_path):
    directory = tmp_path / "share"
    with create_mesh() as mesh, start_host(mesh, directory) as process:
        wait_for_state(mesh, "running")
        directory.rename(tmp_path / "moved")
        with start_host(mesh, directory):
            assert process.wait(TIMEOUT_S) == 2
            assert "share 1 is now hosted by" in process.stderr.read()


@contextlib.contextmanager
def fork_host(mesh, directory):
    """Run a host with this process's patches."""

    def run_host():
        agent = remote_agent.RemoteAgent(DataDirectory(directory), 1)
        asyncio.run(agent.run(parse_address(get_address(mesh)), TOKEN))

    (directory / "sockets").mkdir(parents=True, exist_ok=True)
    pid = fork_process(run_host)
    try:
        yield
    finally:
        kill_processes([pid])


def test_host_with_a_slow_disk_joins(create_mesh, tmp_path, monkeypatch):
    def write_slowly(path, contents):
        time.sleep(2 * remote_agent.MAX_CLOCK_STEP_S)
        path.write_bytes(contents)

    monkeypatch.setattr(remote_agent, "write_private_file", write_slowly)
    with create_mesh() as mesh, fork_host(mesh, tmp_path / "share"):
        wait_for_state(mesh, "running")


def test_host_keeps_the_lead_that_it_gained_without_a_launcher(create_mesh, tmp_path, monkeypatch):
    monkeypatch.setattr(remote_agent, "RENEWAL_INTERVAL_S", 0.05)
    directory = tmp_path / "share"
    with create_mesh(speed=2) as mesh:
        with fork_host(mesh, directory):
            wait_for_state(mesh, "running")
            mesh.arguments[-1] = get_address(mesh)
            mesh.stop(signal.SIGKILL)
            wait_until((directory / LEAD_NAME).exists)
        lead_s = json.loads((directory / LEAD_NAME).read_text())["lead_s"] + 5000
        (directory / LEAD_NAME).write_text(json.dumps({"format_version": 2, "lead_s": lead_s}))
        mesh.start()
        boot_path = tmp_path / "boot-lead"

        async def record_boot_lead(directory, assignment, address, mesh_clock, node_clock, stream):
            wall_clock_s = node_clock.read_wall_clock_s(mesh_clock.read_us())
            boot_path.write_text(str(wall_clock_s - time.time()))

        monkeypatch.setattr(supervisor, "run_node", record_boot_lead)
        with fork_host(mesh, directory):
            assert float(wait_until(lambda: boot_path.exists() and boot_path.read_text())) >= lead_s


def test_host_with_other_code_of_the_same_version_is_refused(create_mesh, tmp_path, monkeypatch):
    package_directory = tmp_path / "other" / "cellmesh"
    shutil.copytree(Path(cellmesh.__file__).parent, package_directory)
    with (package_directory / "live" / "messages.py").open("a") as file:
        file.write("# Another release.\n")
    with create_mesh() as mesh:
        monkeypatch.setenv("PYTHONPATH", str(package_directory.parent))
        with start_host(mesh, tmp_path / "share") as process:
            wait_until(lambda: process.poll() is not None or mesh.get_process("ana").pid)
            assert process.poll() == 2
            assert "the launcher runs cellmesh" in process.stderr.read()


def test_cursor_alone_is_refused_only_on_a_host_that_lacks_its_entry(create_mesh, tmp_path):
    cursors = []  # With the name of the directory that issued each.
    with create_mesh() as mesh:
        for index, name in enumerate(("share", "share", "replacement", "share")):
            with start_host(mesh, tmp_path / name):
                wait_for_state(mesh, "running")
                with (
                    mesh.connect("ben") as ben,
                    NodeClient(tmp_path / name, "ana", TIMEOUT_S) as ana,
                ):
                    message = ben.send_message("ana", f"text {index}")
                    ben.wait_for_message(message.message_id, "delivered", TIMEOUT_S)
                    for cursor_name, cursor in cursors:
                        if cursor_name == name:
                            assert message.text in [item.text for item in ana.read_inbox(cursor)]
                        else:
                            with pytest.raises(RequestRefusedError, match="read again from 0"):
                                ana.read_inbox(cursor)
                    cursors.append((name, ana.get_info().inbox_cursor))
            wait_for_state(mesh, "unreachable")


def test_share_is_restored_on_a_replacement_machine(create_mesh, tmp_path):
    with create_mesh() as mesh:
        with start_host(mesh, tmp_path / "share"):
            wait_for_state(mesh, "running")
            with NodeClient(tmp_path / "share", "ana") as ana:
                ana.send_message("ben", "in the backup")
            run_command(tmp_path / "share", "backup", tmp_path / "backup")
        wait_for_state(mesh, "unreachable")
        arguments = ("restore", tmp_path / "backup", "--node", "ana")
        run_command(mesh.data_directory, *arguments, expected_error="'ana' is of share 1")
        run_command(tmp_path / "replacement", "restore", tmp_path / "backup")
        with start_host(mesh, tmp_path / "replacement"):
            wait_for_state(mesh, "running")
            with NodeClient(tmp_path / "replacement", "ana") as ana:
                assert [message.text for message in ana.list_sent_messages()] == ["in the backup"]
            wait_for_inbox(mesh, ["in the backup"])
