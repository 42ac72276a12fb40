"""A mesh in two shares, joined over loopback TCP."""

import contextlib
import os
import re
import signal
import subprocess

import pytest
from click.testing import CliRunner

from audit.attach import attach_command
from cellmesh.client import NodeClient, UnavailableError
from cellmesh.simulation.forking import set_parent_death_signal
from tests.support.live_mesh import (
    TIMEOUT_S,
    LiveMesh,
    start_cellmesh,
    stop_process,
    wait_until,
)


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    """Share 1 has ana and cho."""
    monkeypatch.setenv("CELLMESH_TOKEN", "a token for this test")
    arguments = ("--machines", 2, "--listen", "127.0.0.1:0")
    with LiveMesh(tmp_path, arguments=arguments) as mesh:
        yield mesh


def get_address(mesh):
    return re.search(r"127\.0\.0\.1:\d+", mesh.banner)[0]


@contextlib.contextmanager
def start_host(mesh, directory, share=1):
    arguments = (get_address(mesh), "--data-directory", directory, "--share", share)
    # A stopped host in pytest's process group would get SIGCONT when that group is orphaned.
    options = {"process_group": 0, "preexec_fn": set_parent_death_signal}
    with start_cellmesh("host", *arguments, stderr=subprocess.PIPE, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_refusal(mesh, directory, share=1):
    with start_host(mesh, directory, share) as process:
        assert process.wait(TIMEOUT_S) == 2
        return process.stderr.read()


def wait_for_state(mesh, state):
    wait_until(lambda: {node.state for node in mesh.get_status().nodes[1::2]} == {state})


def deliver_message(mesh, text):
    with mesh.connect("ben") as ben:
        message = ben.send_message("ana", text)
        assert ben.wait_for_message(message.message_id, "delivered", TIMEOUT_S).state == "delivered"


def test_machine_returns_after_silence_and_after_power_loss(mesh, tmp_path):
    directory = tmp_path / "share"
    with start_host(mesh, directory) as process:
        wait_for_state(mesh, "running")
        deliver_message(mesh, "first")
        pid = mesh.get_process("ana").pid
        os.kill(process.pid, signal.SIGSTOP)
        wait_for_state(mesh, "unreachable")
        with pytest.raises(UnavailableError, match="not connected"):
            mesh.run_drill("kill", "ana")
        os.kill(process.pid, signal.SIGCONT)
        wait_for_state(mesh, "running")
        assert mesh.get_process("ana").pid == pid
        deliver_message(mesh, "second")
    wait_for_state(mesh, "unreachable")
    with start_host(mesh, directory) as process:
        wait_for_state(mesh, "running")
        deliver_message(mesh, "third")
        with NodeClient(directory, "ana") as ana:
            assert [item.text for item in ana.read_inbox()] == ["first", "second", "third"]
        assert mesh.run_drill("kill", "cho").nodes[3].state == "stopped"
        with pytest.raises(UnavailableError, match="hosts share 1"):
            mesh.connect("ana")
        mesh.stop()
        assert process.wait(TIMEOUT_S) == 0


def test_machine_rejoins_restarted_launcher(mesh, tmp_path):
    with start_host(mesh, tmp_path / "share") as process:
        wait_for_state(mesh, "running")
        mesh.arguments[-1] = get_address(mesh)
        mesh.stop(signal.SIGKILL)
        mesh.start()
        wait_for_state(mesh, "running")
        deliver_message(mesh, "after the restart")
        assert stop_process(process) == 0


def test_audit_merges_the_records_of_both_machines(mesh, tmp_path):
    def run_audit(*arguments):
        return CliRunner().invoke(attach_command, list(map(str, arguments)), catch_exceptions=False)

    def record_and_check():
        for target in record_paths.items():
            run_audit("final", *target)
        result = run_audit("check", *record_paths.values())
        assert result.exit_code == 0, result.output
        return "Timing misses: 0" in result.output and result.output

    record_paths = {
        mesh.data_directory: tmp_path / "0.jsonl",
        tmp_path / "share": tmp_path / "1.jsonl",
    }
    with start_host(mesh, tmp_path / "share"):
        wait_for_state(mesh, "running")
        for target in record_paths.items():
            run_audit("load", *target, "--interval-s", 0.3, "--duration-s", 2)
        assert "final_state_missing" in run_audit("check", *record_paths.values()).output
        assert " 0 inbox entries" not in wait_until(record_and_check)


def test_unsuitable_machine_is_refused(mesh, tmp_path, monkeypatch):
    with start_host(mesh, tmp_path / "share"):
        wait_for_state(mesh, "running")
        assert "share 1 is hosted by" in read_refusal(mesh, tmp_path / "other")
    assert "outside 1 to 1" in read_refusal(mesh, tmp_path / "other", share=2)
    manifest_path = tmp_path / "share" / "mesh.json"
    manifest_path.write_text(manifest_path.read_text().replace('"mesh_id":"', '"mesh_id":"0'))
    assert "another mesh" in read_refusal(mesh, tmp_path / "share")
    monkeypatch.setenv("CELLMESH_TOKEN", "a different test token")
    assert "tokens differ" in read_refusal(mesh, tmp_path / "other")
