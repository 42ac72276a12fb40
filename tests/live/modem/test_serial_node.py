"""`cellmesh provision`, `node` and `up --modem`, as real commands."""

import asyncio
import base64
import contextlib
import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.client import UnavailableError
from cellmesh.client.directory import DataDirectory
from cellmesh.live import entry_points
from cellmesh.live.modem import radio_directory, serial_node
from tests.support.live_mesh import (
    NODES_CSV,
    RADIOS,
    REPEATER,
    TIMEOUT_S,
    wait_until,
    write_test_scenario,
)
from tests.support.serial_modem import (
    SerialRadio,
    create_modem_mesh,
    run_cellmesh,
    write_modem_scenario,
)


def deliver_message(client, recipient, text):
    message = client.send_message(recipient, text)
    assert client.wait_for_message(message.message_id, "delivered", TIMEOUT_S).state == "delivered"


def list_texts(client):
    return [item.text for item in client.read_inbox()]


def test_serial_node_survives_an_unplugged_modem_a_kill_and_a_restore(tmp_path):
    with create_modem_mesh(tmp_path, "ana") as mesh, SerialRadio(mesh, "ana") as radio:
        with radio.connect() as ana, mesh.connect("ben") as ben:
            deliver_message(ana, "ben", "from the modem")
            deliver_message(ben, "ana", "to the modem")
            mesh.run_drill("kill", "ana")
            wait_until(lambda: "reconnecting" in radio.read_log())
            message = ana.send_message("ben", "while unplugged")
            mesh.run_drill("start", "ana")
            state = ana.wait_for_message(message.message_id, "delivered", TIMEOUT_S).state
            assert state == "delivered"
            assert list_texts(ben) == ["from the modem", "while unplugged"]
        archive = tmp_path / "ana.zip"
        assert run_cellmesh("backup", archive, "--data-directory", radio.data_directory)[0] == 0
        radio.stop(signal.SIGKILL)
        radio.data_directory = tmp_path / "restored"
        assert run_cellmesh("restore", archive, "--data-directory", radio.data_directory)[0] == 0
        radio.start()
        with radio.connect() as ana:
            assert list_texts(ana) == ["to the modem"]
            deliver_message(ana, "ben", "after the restore")
        assert radio.stop() == 0
        with mesh.connect("ben") as ben:
            wait_until(lambda: ben.get_node("ana").has_shut_down)


def test_node_restarts_after_a_suspend_and_a_second_signal_ends_its_shutdown(tmp_path, monkeypatch):
    async def run_node(node, radio):
        def get_boot_count():
            with contextlib.suppress(UnavailableError), radio.connect() as client:
                return len(client.get_info().boot_ids)

        is_ready = asyncio.Event()
        task = asyncio.create_task(node.run(lambda name: is_ready.set()))
        await is_ready.wait()
        origin_s = serial_node._read_monotonic_origin_s()
        monkeypatch.setattr(serial_node, "_read_monotonic_origin_s", lambda: origin_s + 60)
        await asyncio.to_thread(wait_until, lambda: get_boot_count() == 2)
        node.request_stop()
        task.cancel()
        await asyncio.sleep(0.2)
        assert not task.done()  # A repeater uses all 30 s of its shutdown.
        node.request_stop()
        assert (await asyncio.wait([task], timeout=20))[0] and get_boot_count() is None

    with create_modem_mesh(tmp_path, REPEATER) as mesh:
        radio = SerialRadio(mesh, REPEATER)
        directory = DataDirectory(radio.data_directory)
        provisioned = radio_directory.read_radio(directory)
        node = serial_node.SerialNode(directory, provisioned, str(radio.port_path))
        asyncio.run(run_node(node, radio))


@pytest.mark.slow
def test_mesh_of_serial_nodes_only_delivers_messages_and_the_repeaters_site(tmp_path):
    with (
        create_modem_mesh(tmp_path, REPEATER, *RADIOS, preset="LongFast") as mesh,
        SerialRadio(mesh, REPEATER),
        SerialRadio(mesh, "ana") as first,
        SerialRadio(mesh, "ben") as second,
        first.connect() as ana,
        second.connect() as ben,
    ):
        deliver_message(ana, "ben", "out")
        deliver_message(ben, "ana", "back")
        position = wait_until(lambda: ana.get_node(REPEATER).position).value
        assert position.latitude == pytest.approx(39.37, abs=1e-3)


@pytest.mark.slow
def test_added_radio_runs_on_a_modem_and_revokes_another(tmp_path):
    with create_modem_mesh(tmp_path) as mesh:
        with mesh.connect("ben") as ben:
            deliver_message(ben, "ana", "a roster change needs the mesh clock")
        options = ("--data-directory", mesh.data_directory, "--node", "ben", "--wait")
        status, output = run_cellmesh("roster", "add", "dee", "--position", 39.37, -121, *options)
        assert status == 0, output
        mesh.arguments.append("--modem=dee")
        mesh.restart()
        with SerialRadio(mesh, "dee") as radio, radio.connect() as dee:
            deliver_message(dee, "ana", "before")
            shutil.copy(mesh.data_directory / "administrator.json", radio.data_directory)
            options = ("--data-directory", radio.data_directory, "--node", "dee", "--wait")
            status, output = run_cellmesh("roster", "revoke", "cho", *options)
            assert status == 0, output
            with mesh.connect("ana") as ana:
                wait_until(lambda: ana.get_node("cho").state == "gone")
            deliver_message(dee, "ana", "after")


@pytest.fixture
def invoke(tmp_path, monkeypatch):
    """Run a command in this process, without its umask and log handler."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(radio_directory.os, "umask", lambda mask: None)
    for module in (entry_points, serial_node):
        monkeypatch.setattr(module, "configure_process", lambda: None)
    write_modem_scenario(tmp_path / "valley")
    write_test_scenario(tmp_path / "short-preamble")

    def invoke_command(command):
        return CliRunner().invoke(main, command.split())

    result = invoke_command(
        "provision ridge --scenario valley --data-directory mesh --output ridge"
    )
    assert result.exit_code == 0, result.output
    return invoke_command


def test_radios_share_the_network_key_and_hold_only_their_own_private_key(invoke, tmp_path):
    assert invoke("provision ANA --data-directory mesh --output ana").exit_code == 0
    keys = json.loads((tmp_path / "mesh" / "keys.json").read_text())
    administrator = json.loads((tmp_path / "mesh" / "administrator.json").read_text())
    for address, name in enumerate(["ridge", "ana"]):
        paths = [path for path in (tmp_path / name).rglob("*") if path.is_file()]
        contents = "".join(path.read_text() for path in paths)
        assert keys["network"]["key"] in contents and administrator["key"] not in contents
        private_keys = [node["private_key"] for node in keys["nodes"].values()]
        assert [key for key in private_keys if key in contents] == [private_keys[address]]
        assert len(base64.b64decode(private_keys[address])) == 32
        assert (tmp_path / name).stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    ("command", "expected_error"),
    [
        ("provision ana --data-directory new --output out", "pass --scenario"),
        ("provision anna --data-directory mesh --output out", "unknown node"),
        ("provision ana --data-directory mesh --output ridge", "holds a mesh or a radio"),
        ("provision ana --data-directory mesh --output valley", "is not empty"),
        ("provision ana --data-directory ridge --output out", "use `cellmesh node`"),
        ("provision ana --data-directory mesh --output out --scenario crew", "differs from crew"),
        (
            "provision ana --data-directory new --output out --scenario short-preamble",
            "`preamble_symbols = 16`",
        ),
        ("up short-preamble --data-directory new --modem ana", "`preamble_symbols = 16`"),
        ("up valley --data-directory new --modem anna", "unknown node"),
        ("up valley --data-directory new --modem ana --speed 2", "needs --speed 1"),
        ("up valley --data-directory new --modem ana --machines 2", "is of share 1"),
        ("up --data-directory ridge", "use `cellmesh node`"),
        ("nodes --data-directory ridge", "`cellmesh nodes --node NAME`"),
        ("node --data-directory mesh --serial missing", "holds no provisioned radio"),
        ("node --data-directory ridge --serial missing", "No such file or directory"),
        ("node --data-directory ridge --serial valley/nodes.csv", "it is not a serial port"),
    ],
)
def test_bad_input_is_refused_and_creates_nothing(invoke, tmp_path, command, expected_error):
    result = invoke(command)
    assert (result.exit_code, expected_error in result.output) == (2, True), result.output
    assert not (tmp_path / "new").exists() and not (tmp_path / "out").exists()


def test_radio_of_a_later_release_is_refused(invoke, tmp_path):
    (tmp_path / "ridge" / "radio.json").write_text('{"format_version": 2}')
    assert "format_version=2" in invoke("node --data-directory ridge --serial missing").output


def test_backup_of_a_radio_does_not_replace_its_whole_mesh(invoke, tmp_path):
    assert run_cellmesh("backup", "ridge.zip", "--data-directory", "ridge")[0] == 0
    status, output = run_cellmesh("restore", "ridge.zip", "--data-directory", "mesh")
    assert (status, "holds one provisioned radio" in output) == (2, True)
    assert (tmp_path / "mesh" / "keys.json").exists()


def test_base_returns_to_its_site_and_shuts_down_at_a_signal_to_its_group(tmp_path):
    nodes = NODES_CSV.replace("ana,handheld", "ana,base")
    with create_modem_mesh(tmp_path, "ana", nodes=nodes) as mesh, SerialRadio(mesh, "ana") as radio:
        with radio.connect() as ana:
            deliver_message(ana, "ben", "in contact")
            site = ana.get_node("ana").position.value
            ana.set_position(39.38, -121.03)
            ana.release_cell("position")
            assert ana.get_node("ana").position.value == site
        pid = radio.process.pid
        for child_pid in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            os.kill(int(child_pid), signal.SIGTERM)
        assert radio.stop() == 0
        with mesh.connect("ben") as ben:
            wait_until(lambda: ben.get_node("ana").has_shut_down)
