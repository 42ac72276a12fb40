"""The scenario's writes across a crash of the launcher or of an agent, and across a cut link."""

import json
import os
import signal

import pytest

from cellmesh.client import NodeClient
from tests.live.test_launcher import wait_for_mesh_time
from tests.live.test_machines import start_host, wait_for_state
from tests.live.test_reconnection import TOKEN, read_process_field
from tests.live.test_resumed_scenario import assert_sent_times, set_mesh_time, write_scenario
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, is_process_running, wait_until


def read_pending_items(mesh):
    return json.loads((mesh.data_directory / "pending-items.json").read_text())["items"]


def write_pending_items(mesh, *items):
    contents = json.dumps({"format_version": 1, "items": items})
    (mesh.data_directory / "pending-items.json").write_text(contents)


def create_pending_message(time_s):
    write = ["MessageSend", "#all", str(time_s)]
    return {"item_id": [time_s * 10**6, 0], "description": "write", "nodes": [1], "write": write}


@pytest.mark.slow
def test_message_that_was_not_stored_at_the_crash_is_sent_after_the_resume(tmp_path):
    with LiveMesh(tmp_path, write_scenario(tmp_path, [100, 160])) as mesh:
        mesh.signal_node("ana", signal.SIGSTOP)
        wait_for_mesh_time(mesh, 130)
        mesh.stop(signal.SIGKILL)
        mesh.start()
        assert_sent_times(mesh, [100, 160])


@pytest.mark.parametrize("fault", ["launcher crash", "launcher stop", "agent crash"])
def test_every_message_of_a_frozen_sender_is_sent_once(tmp_path, fault):
    times_s = range(0, 100, 2)
    with LiveMesh(tmp_path, write_scenario(tmp_path, times_s)) as mesh:
        pid = mesh.get_process("ana").pid
        os.kill(pid, signal.SIGSTOP)
        wait_for_mesh_time(mesh, mesh.get_status().mesh_time_s + 10)
        if fault == "agent crash":
            os.kill(int(read_process_field(pid, "ppid")), signal.SIGKILL)
            wait_until(lambda: mesh.get_process("ana").pid not in (None, pid))
        else:
            mesh.stop(signal.SIGKILL if fault == "launcher crash" else signal.SIGTERM)
            wait_until(lambda: not is_process_running(pid))
            mesh.start()
        assert_sent_times(mesh, times_s)
        wait_until(lambda: not read_pending_items(mesh))


def test_unconfirmed_items_are_not_played_twice(tmp_path):
    with LiveMesh(tmp_path, write_scenario(tmp_path, [1, 2, 60])) as mesh:
        with mesh.connect("ana") as ana:
            wait_until(lambda: len(ana.list_sent_messages()) >= 2)
        mesh.stop()
        wipe = {"item_id": [0, 0], "description": "wipe", "nodes": [1]}
        write_pending_items(mesh, wipe, *map(create_pending_message, [1, 2, 60]))
        mesh.start()
        assert_sent_times(mesh, [1, 2, 60])
        assert "wipe at time_s=0 was not confirmed" in mesh.read_log()


def test_write_that_dies_with_its_frozen_node_is_logged(tmp_path):
    with LiveMesh(tmp_path, write_scenario(tmp_path, range(0, 3000, 5))) as mesh:
        mesh.signal_node("ana", signal.SIGSTOP)
        wait_for_mesh_time(mesh, mesh.get_status().mesh_time_s + 10)
        mesh.run_drill("kill", "ana")
        wait_until(lambda: "may be skipped: node 'ana'" in mesh.read_log())


def test_messages_that_a_host_never_read_are_sent_or_logged(tmp_path, monkeypatch):
    def list_sent_times_s():
        with NodeClient(tmp_path / "share", "ana", TIMEOUT_S) as ana:
            return [int(message.text) for message in ana.list_sent_messages()]

    monkeypatch.setenv("CELLMESH_TOKEN", TOKEN)
    scenario = write_scenario(tmp_path, range(0, 3000, 10))
    arguments = ("--machines", 2, "--listen", "127.0.0.1:0")
    with LiveMesh(tmp_path, scenario, arguments=arguments) as mesh:
        with start_host(mesh, tmp_path / "share") as process:
            wait_for_state(mesh, "running")
            process.send_signal(signal.SIGSTOP)
            end_s = mesh.get_status().mesh_time_s + 25
            wait_for_mesh_time(mesh, end_s)
            process.kill()
            wait_for_state(mesh, "unreachable")
        with start_host(mesh, tmp_path / "share"):
            wait_for_state(mesh, "running")
            wait_until(lambda: max(list_sent_times_s(), default=0) > end_s)
            times_s, log = list_sent_times_s(), mesh.read_log()
    due_times_s = range(0, times_s[-1] + 1, 10)
    assert times_s == [each for each in due_times_s if f"time_s={each} is skipped" not in log]


@pytest.mark.parametrize("is_client_later", [True, False])
def test_repeated_status_replaces_only_an_earlier_status_of_a_client(live_mesh, is_client_later):
    wait_for_mesh_time(live_mesh, 1)
    with live_mesh.connect("ana") as ana:
        ana.set_status("mayday")
    live_mesh.stop()
    status = create_pending_message(0 if is_client_later else 5000)
    status["write"] = ["StatusWrite", "all clear"]
    write_pending_items(live_mesh, status, create_pending_message(5001))
    set_mesh_time(live_mesh, 5002)
    live_mesh.start()
    assert_sent_times(live_mesh, [5001])
    with live_mesh.connect("ana") as ana:
        assert ana.get_node("ana").status.value == ("mayday" if is_client_later else "all clear")
