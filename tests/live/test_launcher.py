"""`cellmesh up`: its data directory, its processes and the scenario that it plays."""

import json
import signal
import stat
import subprocess

import pytest

from cellmesh.client import RequestRefusedError, UnavailableError
from cellmesh.protocol.values import RING_SIZE
from tests.support.live_mesh import (
    TIMEOUT_S,
    LiveMesh,
    is_process_running,
    start_cellmesh,
    wait_until,
    write_test_scenario,
)


def run_refused_launcher(*arguments):
    process = start_cellmesh("up", *arguments, stderr=subprocess.PIPE)
    try:
        _, error_output = process.communicate(timeout=TIMEOUT_S)
    finally:
        process.kill()
    assert process.returncode == 2, error_output
    return error_output


def wait_for_mesh_time(mesh, time_s):
    wait_until(lambda: mesh.get_status().mesh_time_s >= time_s)


def wait_for_new_messages(client, message_count):
    expected_count = len(client.list_sent_messages()) + message_count
    wait_until(lambda: len(client.list_sent_messages()) >= expected_count)


def test_restart_resumes_cells_inbox_and_sent_messages(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        with mesh.connect("ana") as ana, mesh.connect("ben") as ben:
            ana.set_status("on scene")
            message = ana.send_message("ben", "hold the line")
            message = ana.wait_for_message(message.message_id, "delivered", TIMEOUT_S)
            expected_inbox, inbox_id = ben.read_inbox(), ben.get_info().inbox_id
        assert [item.text for item in expected_inbox] == ["hold the line"]
        mesh.stop(signal.SIGKILL)
        mesh.start()
        with mesh.connect("ana") as ana, mesh.connect("ben") as ben:
            assert wait_until(lambda: ana.get_node("ana").status).value == "on scene"
            assert ana.list_sent_messages() == [message]
            assert (ben.read_inbox(), ben.get_info().inbox_id) == (expected_inbox, inbox_id)
            reply = ben.send_message("ana", "the keys still match")
            reply = ben.wait_for_message(reply.message_id, "delivered", TIMEOUT_S)
            assert reply.state == "delivered"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_launcher(tmp_path, signal_number):
    with LiveMesh(tmp_path) as mesh:
        status = mesh.get_status()
        mesh.signal_node("ben", signal.SIGSTOP)
        assert mesh.stop(signal_number) == (0 if signal_number == signal.SIGINT else -9)
        pids = [status.channel_pid, *(node.pid for node in status.nodes)]
        wait_until(lambda: not any(map(is_process_running, pids)))
        with pytest.raises(UnavailableError, match="is not running"):
            mesh.connect("ana")


def test_directory_is_private_and_refuses_other_meshes(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        target = ("--data-directory", mesh.data_directory)
        assert f"pid {mesh.process.pid}" in run_refused_launcher(*target)
        with mesh.connect("ana") as ana:
            assert ana.get_info().name == "ana"
        paths = [mesh.data_directory, *mesh.data_directory.rglob("*")]
        assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600, 0o700}
    assert "differs" in run_refused_launcher("millbrook", *target)
    assert "--protocol" in run_refused_launcher(*target, "--protocol", "flood-repeaters")
    manifest_path = mesh.data_directory / "mesh.json"
    manifest_path.write_text('{"format_version": 99}')
    assert "format_version=99" in run_refused_launcher(*target)
    manifest_path.unlink()
    assert "databases exist" in run_refused_launcher(mesh.scenario, *target)


def test_invalid_arguments_write_nothing(tmp_path):
    scenario = write_test_scenario(tmp_path / "scenario")
    arguments = (scenario, "--data-directory")
    assert "not empty" in run_refused_launcher(*arguments, tmp_path)
    assert "colour" in run_refused_launcher(*arguments, tmp_path / "mesh", "--option", "colour=1")
    assert "--listen" in run_refused_launcher(*arguments, tmp_path / "mesh", "--machines", "2")
    assert list(tmp_path.iterdir()) == [scenario]


def test_equal_scenarios_get_different_keys_and_sessions(tmp_path):
    values = set()
    for name in ("first", "second"):
        with LiveMesh(tmp_path / name) as mesh, mesh.connect("ana") as ana:
            keys = json.loads((mesh.data_directory / "keys.json").read_text())
            values |= {keys["network"]["key"], ana.send_message("#all", "ready").message_id}
    assert len(values) == 4


def test_periodic_writes_keep_value_that_client_set(tmp_path):
    with LiveMesh(tmp_path, speed=100) as mesh:
        with mesh.connect("ana") as ana:
            position = ana.set_position(39.4, -121.1).value
            ana.set_telemetry(7, -5)
        mesh.restart()
        wait_for_mesh_time(mesh, mesh.get_status().mesh_time_s + 130)
        with mesh.connect("ana") as ana:
            view = ana.get_node("ana")
            assert view.position.value.latitude == position["latitude"]
            assert view.telemetry.value.battery_percent == 7
            ana.release_cell("position")
            wait_until(lambda: abs(ana.get_node("ana").position.value.latitude - 39.369) < 0.001)


def test_scenario_is_played_once_across_restarts(tmp_path):
    scenario = write_test_scenario(
        tmp_path / "scenario",
        messages="time_s,sender,recipient,text\n"
        + "".join(f"{time_s},ana,#all,at {time_s}\n" for time_s in range(10, 4000, 10)),
        events="time_s,action,nodes,value\n4000,start,cho,\n",
    )
    with LiveMesh(tmp_path, scenario, speed=20) as mesh:
        for _ in range(2):
            mesh.restart()
            assert mesh.get_process("cho").state == "stopped"
            with mesh.connect("ana") as ana:
                wait_for_new_messages(ana, 2)
                times_s = [int(message.text[3:]) for message in ana.list_sent_messages()]
    assert times_s == sorted(set(times_s))


def test_scenario_events_act_on_real_processes_and_disks(tmp_path):
    events = [
        *("20,partition,ana,", "30,status,ana,old", "40,snapshot,ana,", "50,status,ana,new"),
        "60,crash,ana,",
        *("60,restore,ana,", "60,start,ana,", "60,pause,ben,", "61,resume,ben,", "70,crash,ben,"),
        *("70,wipe,ben,", "70,clock_unset,ben,", "70,clock_step,ben,-9", "70,start,ben,"),
        *("70,partition,ben cho,", "70,heal,cho,", "70,shutdown,cho,", "70,loss,,0.5"),
    ]
    scenario = write_test_scenario(
        tmp_path / "scenario", events="\n".join(["time_s,action,nodes,value", *events])
    )
    with LiveMesh(tmp_path, scenario, speed=5) as mesh:
        with mesh.connect("ben") as ben:
            inbox_id = ben.get_info().inbox_id
        first_pids = [node.pid for node in mesh.get_status().nodes]
        wait_until(lambda: mesh.get_process("cho").state == "stopped")
        wait_until(lambda: mesh.get_process("ben").pid not in (None, first_pids[2]))
        wait_until(lambda: mesh.get_process("ana").pid not in (None, first_pids[1]))
        assert [node.partition for node in mesh.get_status().nodes] == [0, 1, 2, 0]
        with mesh.connect("ana") as ana, mesh.connect("ben") as ben:
            assert ben.get_info().inbox_id != inbox_id
            assert wait_until(lambda: ana.get_node("ana").status).value == "old"


def test_full_ring_refuses_send_and_survives_kill(live_mesh):
    live_mesh.run_drill("partition", "ana")
    texts = []
    with live_mesh.connect("ana") as ana, pytest.raises(RequestRefusedError, match="ring"):
        for index in range(1000):
            texts.append(ana.send_message("ben", str(index)).text)
    assert len(texts) >= RING_SIZE
    live_mesh.run_drill("kill", "ana")
    live_mesh.run_drill("start", "ana")
    live_mesh.run_drill("heal")
    with live_mesh.connect("ana") as ana, live_mesh.connect("ben") as ben:
        messages = ana.list_sent_messages()
        assert [message.text for message in messages] == texts
        last_message = ana.wait_for_message(messages[-1].message_id, "delivered", TIMEOUT_S)
        assert last_message.state == "delivered"
        assert [item.text for item in ben.read_inbox()] == texts
