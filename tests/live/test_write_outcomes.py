"""What a client is told about its writes when the node, the link or the client itself fails."""

import functools
import shutil
import signal
import subprocess

import msgspec
import pytest
from click.testing import CliRunner

from cellmesh.cli import client as client_commands
from cellmesh.cli.main import main
from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.connection import Connection
from tests.support.live_mesh import (
    REPEATER,
    TIMEOUT_S,
    LiveMesh,
    create_backup,
    restore_backup,
    restore_node_afterwards,
    start_cellmesh,
    wait_until,
    write_test_scenario,
)


def get_status_text(node):
    status = node.get_node(node.get_info().name).status
    return status and status.value


def start_command(mesh, *arguments):
    return start_cellmesh(
        *(*arguments, "--data-directory", mesh.data_directory, "--node", "ana"),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )


def test_interrupted_request_does_not_answer_the_next_one(live_mesh, monkeypatch):
    def interrupt_read(connection, timeout_s):
        raise KeyboardInterrupt

    with live_mesh.connect("ana") as ana:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Connection, "read_line", interrupt_read)
            ana.send_message("ben", "first")
        with pytest.raises(UnavailableError):
            ana.send_message("ben", "x" * 201)


def test_write_before_the_first_contact_is_acknowledged_and_read(tmp_path):
    events = "time_s,action,nodes,value\n0,partition,ana,"
    scenario = write_test_scenario(tmp_path / "scenario", events=events)
    with (
        LiveMesh(tmp_path, scenario) as mesh,
        mesh.connect("ana") as ana,
        mesh.connect("ben") as ben,
    ):
        write = ana.set_status("first")
        assert (write.state, ana.get_node("ben").state) == ("pending", "catching_up")
        mesh.run_drill("heal")
        outcome = ana.wait_for_cell(write, TIMEOUT_S)
        assert (outcome.state, outcome.value) == ("acknowledged", "first")
        status = wait_until(lambda: ben.get_node("ana").status)
        assert (status.value, status.version) == ("first", ana.get_node("ana").status.version)


def test_set_wait_fails_for_a_replaced_value(live_mesh):
    live_mesh.run_drill("partition", "ana")
    command = start_command(live_mesh, "set", "--wait", "status", "need help")
    with live_mesh.connect("ana") as ana:
        wait_until(lambda: get_status_text(ana))
        ana.set_status("need help now")
    assert "superseded" in command.communicate(timeout=TIMEOUT_S)[0]
    assert command.returncode == 1


def test_command_that_finds_a_frozen_node_writes_nothing(live_mesh, monkeypatch):
    monkeypatch.setattr(client_commands, "NodeClient", functools.partial(NodeClient, timeout_s=0.2))
    target = ["--data-directory", str(live_mesh.data_directory), "--node", "ana"]
    live_mesh.signal_node("ana", signal.SIGSTOP)
    try:
        for arguments in (["send", "ben", "pull back"], ["set", "status", "resting"]):
            assert CliRunner().invoke(main, [*arguments, *target]).exit_code == 2
    finally:
        live_mesh.signal_node("ana", signal.SIGCONT)
    with live_mesh.connect("ana") as ana:
        message = ana.send_message("ben", "after waking")
        ana.wait_for_message(message.message_id, "delivered", TIMEOUT_S)
        assert [message.text for message in ana.list_sent_messages()] == ["after waking"]
        assert get_status_text(ana) is None


def test_send_whose_node_dies_during_the_wait_does_not_exit_as_refused(live_mesh):
    live_mesh.run_drill("partition", "ana")
    command = start_command(live_mesh, "send", "ben", "pull back", "--wait", "delivered")
    with live_mesh.connect("ana") as ana:
        wait_until(ana.list_sent_messages)
    live_mesh.run_drill("kill", "ana")
    assert "check `cellmesh inbox --sent`" in command.communicate(timeout=TIMEOUT_S)[0]
    assert command.returncode == 1


def test_released_position_of_a_repeater_returns_to_its_site(live_mesh):
    def get_latitude():
        position = ridge.get_node(REPEATER).position
        return position and round(position.value.latitude, 2)

    with live_mesh.connect(REPEATER) as ridge:
        wait_until(get_latitude)
        ridge.set_position(39.45, -121.02)
    restart_node(live_mesh, REPEATER)
    with live_mesh.connect(REPEATER) as ridge:
        message = ridge.send_message("ben", "the boot is complete")
        ridge.wait_for_message(message.message_id, "acknowledged", TIMEOUT_S)
        assert get_latitude() == 39.45
        ridge.release_cell("position")
        wait_until(lambda: get_latitude() == 39.37)


def test_overlong_name_is_refused_before_its_lookup(live_mesh):
    name = "a" + "\u0301\u0323" * 500
    with live_mesh.connect("ana") as ana:
        for request in (
            lambda: ana.get_node(name),
            lambda: ana.send_message(name, "hello"),
            lambda: live_mesh.run_drill("kill", name),
        ):
            with pytest.raises(RequestRefusedError, match="length <= 256"):
                request()


def test_suggested_recipient_has_the_typed_number(tmp_path):
    nodes = "name,kind,latitude,longitude,channels\n" + "".join(
        f"{name},handheld,39.37,-121.02,#all\n" for name in ("base", "crew01-0", "crew02-1")
    )
    scenario = write_test_scenario(tmp_path / "scenario", nodes=nodes)
    with LiveMesh(tmp_path, scenario) as mesh, mesh.connect("base") as base:
        with pytest.raises(RequestRefusedError, match="did you mean 'crew01-0'"):
            base.send_message("crew 1", "hello")
        with pytest.raises(RequestRefusedError, match=r"unknown node 'crew03-1'$"):
            base.send_message("crew03-1", "hello")
        assert base.send_message("CREW02-1", "hello").recipient == "crew02-1"


def restart_node(mesh, name):
    mesh.run_drill("kill", name)
    mesh.run_drill("start", name)


def test_states_of_writes_survive_restarts(live_mesh):
    with live_mesh.connect("ana") as ana:
        acknowledged = ana.wait_for_cell(ana.set_status("on scene"), TIMEOUT_S)
        live_mesh.run_drill("partition", "ana")
        replaced, current = ana.set_status("resting"), ana.set_status("need help")
    for _ in range(2):
        restart_node(live_mesh, "ana")
    with live_mesh.connect("ana") as ana:
        states = [ana.get_cell_state(write) for write in (acknowledged, replaced, current)]
        assert states == ["acknowledged", "superseded", "pending"]
        live_mesh.run_drill("heal")
        assert ana.wait_for_cell(current, TIMEOUT_S).state == "acknowledged"
    live_mesh.run_drill("kill", "ana")
    shutil.rmtree(live_mesh.data_directory / "nodes" / "1")
    live_mesh.run_drill("partition", "ana")
    live_mesh.run_drill("start", "ana")
    with live_mesh.connect("ana") as ana:
        assert ana.get_cell_state(acknowledged) == "unknown"
        position = ana.set_position(39.4, -121.05)
        live_mesh.run_drill("heal")
        assert ana.wait_for_cell(position, TIMEOUT_S).state == "acknowledged"


def test_write_that_a_periodic_fix_replaced_is_superseded_after_a_crash(live_mesh):
    live_mesh.run_drill("partition", "ana")
    for _ in range(3):  # Any other sync before the crash stores the record of the fix.
        with live_mesh.connect("ana") as ana:
            write = ana.set_position(39.38, -121.03)
            ana.release_cell("position")
            wait_until(lambda: ana.get_node("ana").position.value.latitude < 39.375)
        restart_node(live_mesh, "ana")
        with live_mesh.connect("ana") as ana:
            assert ana.get_cell_state(write) == "superseded"


def test_writes_topic_reports_a_superseded_write(live_mesh):
    live_mesh.run_drill("partition", "ana")
    with live_mesh.connect("ana") as ana, ana.subscribe(["writes"]) as changes:
        replaced, current = ana.set_status("resting"), ana.set_status("need help")
        earlier_changes = list(iter(lambda: changes.read_change(TIMEOUT_S) or current, current))
    assert msgspec.structs.replace(replaced, state="superseded") in earlier_changes


def test_streamed_acknowledgement_survives_a_kill(tmp_path):
    with LiveMesh(tmp_path, speed=3) as mesh:
        with mesh.connect("ana") as ana, ana.subscribe(["writes"]) as changes:
            write = ana.set_status("on scene")
            expected = msgspec.structs.replace(write, state="acknowledged")
            wait_until(lambda: changes.read_change(TIMEOUT_S) == expected)
        mesh.run_drill("kill", "ana")
        mesh.run_drill("partition", "ana")
        mesh.run_drill("start", "ana")
        with mesh.connect("ana") as ana:
            assert ana.get_cell_state(write) == "acknowledged"


def deliver_text(mesh, sender, text):
    with mesh.connect(sender) as node:
        node.wait_for_message(node.send_message("ben", text).message_id, "delivered", TIMEOUT_S)


def replace_inbox(mesh):
    """Return the only entry of ben's first inbox, after a wiped one has reused its ordinal."""
    deliver_text(mesh, "ana", "first disk")
    with mesh.connect("ben") as ben:
        (entry,) = ben.read_inbox()
    mesh.run_drill("kill", "ben")
    shutil.rmtree(mesh.data_directory / "nodes" / "2")
    mesh.run_drill("start", "ben")
    deliver_text(mesh, "cho", "second disk")
    return entry


def test_commands_refuse_a_cursor_of_a_replaced_inbox(live_mesh):
    entry = replace_inbox(live_mesh)
    arguments = ["--data-directory", str(live_mesh.data_directory), "--node", "ben", "--after", "1"]
    for command in ("inbox", "watch"):
        result = CliRunner().invoke(
            main, [command, *arguments, "--after-received-at", repr(entry.received_at)]
        )
        assert (result.exit_code, "read again from 0" in result.output) == (2, True)
    with live_mesh.connect("ben") as ben:
        received_at = repr(ben.read_inbox()[0].received_at)
    result = CliRunner().invoke(main, ["inbox", *arguments, "--after-received-at", received_at])
    assert result.exit_code == 0, result.output


def run_after_cursor(mesh, command, cursor):
    target = ["--data-directory", str(mesh.data_directory), "--node", "ben"]
    return CliRunner().invoke(main, [command, *target, "--after", str(cursor)])


def read_newest_cursor(mesh):
    with mesh.connect("ben") as ben:
        return ben.read_inbox()[-1].cursor


def assert_cursor_refused(mesh, cursor):
    for command in ("inbox", "watch"):
        result = run_after_cursor(mesh, command, cursor)
        assert (result.exit_code, "read again from 0" in result.output) == (2, True)


def test_cursor_alone_skips_nothing_in_a_replaced_inbox(live_mesh):
    entry = replace_inbox(live_mesh)
    for _ in range(2):
        assert_cursor_refused(live_mesh, entry.cursor)
        restart_node(live_mesh, "ben")
    deliver_text(live_mesh, "cho", "beyond the first disk")
    for cursor in (0, read_newest_cursor(live_mesh)):
        assert run_after_cursor(live_mesh, "inbox", cursor).exit_code == 0


def test_cursor_alone_skips_nothing_after_a_restore_of_the_data_directory(live_mesh, tmp_path):
    create_backup(live_mesh, tmp_path / "backup")
    deliver_text(live_mesh, "ana", "before the restore")
    cursor = read_newest_cursor(live_mesh)
    restore_backup(live_mesh, tmp_path / "backup")
    deliver_text(live_mesh, "cho", "after the restore")
    resumed = run_after_cursor(live_mesh, "inbox", 1)
    assert resumed.exit_code == 2 or "after the restore" in resumed.output
    assert_cursor_refused(live_mesh, cursor)


def test_cursor_alone_skips_nothing_after_a_rollback_that_copies_no_file(live_mesh, tmp_path):
    live_mesh.stop()
    live_mesh.data_directory.rename(tmp_path / "snapshot")
    shutil.copytree(tmp_path / "snapshot", live_mesh.data_directory)
    live_mesh.start()
    deliver_text(live_mesh, "ana", "before the rollback")
    cursor = read_newest_cursor(live_mesh)
    restore_backup(live_mesh, tmp_path / "snapshot")
    deliver_text(live_mesh, "cho", "after the rollback")
    resumed = run_after_cursor(live_mesh, "inbox", 1)
    assert resumed.exit_code == 2 or "after the rollback" in resumed.output
    assert_cursor_refused(live_mesh, cursor)


def test_cursor_alone_is_accepted_for_an_entry_from_after_a_copy(live_mesh, tmp_path):
    create_backup(live_mesh, tmp_path / "copy")
    restore_backup(live_mesh, tmp_path / "copy")
    deliver_text(live_mesh, "ana", "after the copy")
    assert [run_after_cursor(live_mesh, "inbox", cursor).exit_code for cursor in (0, 1)] == [0, 0]
    cursor = read_newest_cursor(live_mesh)
    deliver_text(live_mesh, "ana", "unread")
    (line,) = run_after_cursor(live_mesh, "inbox", cursor).output.splitlines()
    assert line.endswith("unread")


def test_restore_that_loses_an_idempotency_key_changes_the_inbox_id(live_mesh, tmp_path):
    create_backup(live_mesh, tmp_path / "backup")
    with live_mesh.connect("ana") as ana:
        info = ana.get_info()
        ana.send_message("ben", "pull back", idempotency_key="order 1")
    restore_backup(live_mesh, tmp_path / "backup")
    with live_mesh.connect("ana") as ana:
        assert ana.list_sent_messages() or ana.get_info().inbox_id != info.inbox_id
        assert ana.list_sent_messages() or info.boot_ids[-1] not in ana.get_info().boot_ids


@pytest.mark.parametrize("lost_key", ["order 2", None])
def test_restore_of_one_node_changes_the_inbox_id_if_it_loses_a_key(live_mesh, tmp_path, lost_key):
    with live_mesh.connect("ana") as ana:
        inbox_id = ana.get_info().inbox_id
        ana.send_message("ben", "advance", idempotency_key="order 1")
    with (
        restore_node_afterwards(live_mesh, "ana", tmp_path / "backup"),
        live_mesh.connect("ana") as ana,
    ):
        boot_id = ana.get_info().boot_ids[-1]
        assert ana.get_info().inbox_id == inbox_id
        ana.send_message("ben", "pull back", idempotency_key=lost_key)
    with live_mesh.connect("ana") as ana:
        assert len(ana.list_sent_messages()) == 1
        assert boot_id not in ana.get_info().boot_ids
        assert (ana.get_info().inbox_id != inbox_id) == bool(lost_key)


def test_copy_from_the_boot_of_a_lost_key_changes_the_inbox_id(live_mesh, tmp_path):
    with live_mesh.connect("ana") as ana:
        info = ana.get_info()
        directory = live_mesh.data_directory / "nodes" / str(info.address)
        shutil.copytree(directory, tmp_path / "backup")
        ana.send_message("ben", "pull back", idempotency_key="order 1")
    live_mesh.run_drill("kill", "ana")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "backup", directory)
    live_mesh.run_drill("start", "ana")
    with live_mesh.connect("ana") as ana:
        assert ana.list_sent_messages() == []
        assert ana.get_info().inbox_id != info.inbox_id


def test_received_at_that_is_not_finite_does_not_bypass_the_cursor_checks(live_mesh):
    replace_inbox(live_mesh)
    arguments = ["--data-directory", str(live_mesh.data_directory), "--node", "ben", "--after", "1"]
    for command, value in [("inbox", "nan"), ("inbox", "inf"), ("watch", "nan")]:
        result = CliRunner().invoke(main, [command, *arguments, "--after-received-at", value])
        assert (result.exit_code, "must be finite" in result.output) == (2, True)
