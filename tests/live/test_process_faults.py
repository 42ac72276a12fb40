"""Real signals and damaged databases under a running mesh."""

import contextlib
import os
import resource
import signal
import sqlite3
import subprocess

import pytest

from cellmesh.client import UnavailableError
from tests.support.live_mesh import TIMEOUT_S, is_process_running, wait_until


def assert_delivery(mesh, sender, recipient):
    with mesh.connect(sender) as client:
        message = client.send_message(recipient, "radio check")
        message = client.wait_for_message(message.message_id, "delivered", TIMEOUT_S)
    assert message.state == "delivered"


def get_database_path(mesh):
    return mesh.data_directory / "nodes" / "1" / "store.sqlite3"


def test_channel_is_restarted_under_running_nodes(live_mesh):
    before = live_mesh.run_drill("partition", "ana", "ben")
    os.kill(before.channel_pid, signal.SIGKILL)
    wait_until(lambda: live_mesh.get_status().channel_pid not in (None, before.channel_pid))
    with live_mesh.connect("ana") as ana:
        blocked = ana.send_message("cho", "still partitioned")
        assert_delivery(live_mesh, "ana", "ben")
        assert ana.get_sent_message(blocked.message_id).state != "delivered"
    assert live_mesh.get_status().nodes == before.nodes


def test_killed_agent_is_replaced_with_its_running_nodes(live_mesh):
    pids = [node.pid for node in live_mesh.run_drill("kill", "cho").nodes[:3]]
    os.kill(int(subprocess.check_output(["ps", "-o", "ppid=", "-p", str(pids[0])])), signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)))
    wait_until(
        lambda: all(node.pid not in (None, *pids) for node in live_mesh.get_status().nodes[:3])
    )
    assert live_mesh.get_process("cho").state == "stopped"
    assert_delivery(live_mesh, "ana", "ben")


def test_stopped_process_does_not_take_buffered_frames_as_fresh(live_mesh):
    assert_delivery(live_mesh, "ana", "cho")
    live_mesh.signal_node("cho", signal.SIGSTOP)
    assert_delivery(live_mesh, "ana", "ben")
    killed_at_s = live_mesh.run_drill("kill", "ana").mesh_time_s
    wait_until(lambda: live_mesh.get_status().mesh_time_s > killed_at_s + 20)
    live_mesh.run_drill("partition", "cho")
    live_mesh.signal_node("cho", signal.SIGCONT)
    with live_mesh.connect("cho") as cho:
        wait_until(lambda: max(cho.get_info().frame_lateness_counts) >= 1000)
        assert cho.get_node("ana").last_heard_s >= 15


def test_stop_drill_ends_frozen_process(live_mesh):
    live_mesh.signal_node("ana", signal.SIGSTOP)
    assert live_mesh.run_drill("stop", "ana").nodes[1].state == "stopped"


def test_corrupt_database_is_set_aside_and_node_rejoins(live_mesh):
    live_mesh.run_drill("kill", "ana")
    path = get_database_path(live_mesh)
    path.with_name("store.sqlite3-wal").unlink()
    path.write_bytes(b"damaged" * 1000)
    live_mesh.run_drill("start", "ana")
    preserved_path = live_mesh.data_directory / "nodes" / "1.corrupt-1" / path.name
    assert preserved_path.read_bytes() == b"damaged" * 1000
    assert str(preserved_path.parent) in live_mesh.read_log()
    assert_delivery(live_mesh, "ben", "ana")


def test_locked_database_refuses_boot_and_loses_nothing(live_mesh):
    live_mesh.run_drill("partition", "ana")
    with live_mesh.connect("ana") as ana:
        ana.set_status("need water")
        message_id = ana.send_message("ben", "pending").message_id
    live_mesh.run_drill("kill", "ana")
    live_mesh.run_drill("heal")
    uri = f"{get_database_path(live_mesh).as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        connection.execute("SELECT * FROM records").fetchall()
        with pytest.raises(UnavailableError, match="sqlite3 is still locked by another process"):
            live_mesh.run_drill("start", "ana")
    live_mesh.run_drill("start", "ana")
    with live_mesh.connect("ana") as ana:
        assert wait_until(lambda: ana.get_node("ana").status).value == "need water"
        assert ana.wait_for_message(message_id, "delivered", TIMEOUT_S).state == "delivered"


@pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="needs Linux")
def test_failed_disk_stops_node_without_confirming_write(live_mesh):
    with live_mesh.connect("ana") as ana:
        ana.set_status("stored")
        resource.prlimit(live_mesh.get_process("ana").pid, resource.RLIMIT_FSIZE, (2000, 2000))
        with pytest.raises(UnavailableError):
            ana.send_message("ben", "not stored")
    wait_until(lambda: live_mesh.get_process("ana").state == "stopped")
    assert "node 'ana' stopped: " in live_mesh.read_log()
    live_mesh.run_drill("start", "ana")
    with live_mesh.connect("ana") as ana:
        assert wait_until(lambda: ana.get_node("ana").status).value == "stored"
        assert ana.list_sent_messages() == []
