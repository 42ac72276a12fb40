"""Roster changes through the commands and the client of a live mesh."""

import base64
import json
import signal
import tarfile
from pathlib import Path

import msgspec
import pytest

from cellmesh.client import RequestRefusedError, RosterClient
from cellmesh.client.directory import DataDirectory
from cellmesh.live.backup import create_backup
from cellmesh.live.restore import restore_backup
from cellmesh.live.roster_api import RosterApi
from tests.live.test_backup import describe_items
from tests.live.test_fire_day import run_command
from tests.live.test_machines import start_host, wait_for_state
from tests.support.live_mesh import (
    NODES_CSV,
    RADIOS,
    REPEATER,
    TIMEOUT_S,
    LiveMesh,
    wait_until,
    write_test_scenario,
)


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    with LiveMesh(tmp_path_factory.mktemp("roster")) as mesh:
        wait_for_contact(mesh)
        yield mesh


def wait_for_contact(mesh, name="ana"):
    with mesh.connect(name) as node:
        wait_until(lambda: node.get_node("ridge").state == "alive" and node.get_node(name).position)


def read_entries(mesh, node_name):
    with RosterClient(mesh.data_directory, node_name) as client:
        return {entry.name: entry for entry in client.get_roster().entries}


def wait_for_entry(mesh, node_name, name, **fields):
    def has_fields():
        entry = read_entries(mesh, node_name).get(name)
        return entry and all(getattr(entry, key) == value for key, value in fields.items())

    wait_until(has_fields)


def list_texts(mesh, name):
    with mesh.connect(name) as node:
        items = node.read_inbox()
    return list(zip((item.sender for item in items), describe_items(items), strict=True))


def deliver_message(mesh, sender, recipient, text):
    run_command(mesh, sender, "send", recipient, text, "--confirm", "--wait", "delivered")


def test_added_radio_joins_without_a_restart_and_survives_one(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        wait_for_contact(mesh)
        deliver_message(mesh, "ana", "ben", "before")
        pid = mesh.get_process("ben").pid
        output = run_command(mesh, "ana", "roster", "add", "Dev", "--channels", "#Crew", "--wait")
        assert output.splitlines()[1].split() == ["Dev", "-", "handheld", "#crew", "member"]
        wait_for_entry(mesh, "ben", "Dev", state="member")
        deliver_message(mesh, "ben", "dev", "welcome")
        deliver_message(mesh, "dev", "#crew", "thanks")
        with mesh.connect("ben") as ben:
            wait_until(lambda: ben.get_node("dev").position)
        assert mesh.get_process("ben").pid == pid
        create_backup(DataDirectory(mesh.data_directory), tmp_path / "backup.zip", [])
        mesh.stop(signal.SIGKILL)
        mesh.data_directory = tmp_path / "restored"
        restore_backup(DataDirectory(mesh.data_directory), tmp_path / "backup.zip", [])
        mesh.start()
        deliver_message(mesh, "cho", "dev", "after")
        assert list_texts(mesh, "dev") == [("ben", "welcome"), ("cho", "reset"), ("cho", "after")]
        assert list_texts(mesh, "ben") == [("ana", "before"), ("Dev", "thanks")]


def test_radio_is_renamed_and_reassigned(mesh):
    arguments = ("roster", "set", "cho", "--name", "Engine 7", "--channels", "#crew #task")
    run_command(mesh, "ana", *arguments, "--wait")
    for name in ("ben", "cho"):
        wait_for_entry(mesh, name, "cho", roster_name="Engine 7", channels=("#crew", "#task"))
    deliver_message(mesh, "ben", "engine 7", "by the new name")
    deliver_message(mesh, "ben", "#task", "on the new channel")
    assert [text for _, text in list_texts(mesh, "cho")] == [
        "by the new name",
        "on the new channel",
    ]
    assert "cho = Engine 7" in run_command(mesh, "ben", "nodes")
    run_command(mesh, "ana", "roster", "set", "Engine 7", "--name", "Engine 8")
    output = run_command(
        mesh, "ana", "roster", "set", "ben", "--name", "ENGINE 7", expected_status=2
    )
    assert "is or was a name of 'cho'" in output


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("add", "BEN"), "is or was that of 'ben'"),
        (("add", "address-9"), "is reserved"),
        (("add", "#dev"), "starts with '#'"),
        (("add", "d" * 33), "the limit is 32"),
        (("add", "dev", "--channels", "crew"), "is not '#' followed by a name"),
        (("add", "dev", "--position", "10", "10"), "km from the centre"),
        (("add", "dev", "--position", "nan", "10"), "must be finite"),
        (("set", "ben"), "neither a new name nor channels"),
        (("set", "benn", "--name", "x"), "did you mean 'ben'"),
        (("set", "ben", "--name", "a\x1bb"), "control character"),
        (("revoke", "address-900"), "unknown node"),
        (("revoke", "ana"), "use another node"),
    ],
)
def test_invalid_change_is_refused_and_changes_nothing(arguments, expected, mesh):
    assert expected in run_command(mesh, "ana", "roster", *arguments, expected_status=2)
    assert len(mesh.get_status().nodes) == 4
    entries = read_entries(mesh, "ana")
    assert (entries["ben"].roster_name, entries["ana"].state) == (None, "member")


def test_radio_that_was_off_gets_the_new_key_and_keeps_its_messages(tmp_path):
    with LiveMesh(tmp_path, speed=20) as mesh:
        wait_for_contact(mesh)
        deliver_message(mesh, "ana", "ben", "before")
        mesh.run_drill("partition", "ben")
        run_command(mesh, "ben", "send", "ana", "pending")
        mesh.run_drill("kill", "ben")
        mesh.run_drill("heal")
        output = run_command(mesh, "ana", "roster", "revoke", "cho", "--wait")
        assert "revoked" in output and "The network key changes in" in output
        wait_for_entry(mesh, "cho", "cho", state="revoked")
        assert "is revoked" in run_command(mesh, "cho", "send", "#all", "x", expected_status=2)
        with RosterClient(mesh.data_directory, "ana") as ana:
            wait_until(lambda: not ana.get_roster().key_switch_in_s)
            with pytest.raises(RequestRefusedError, match="revoked already"):
                ana.revoke_radio("cho")
            message = ana.send_message("#all", "under the new key", confirm=True)
            mesh.run_drill("start", "ben")
            message = ana.wait_for_message(message.message_id, "delivered", TIMEOUT_S)
        assert (message.state, message.confirmation.recipient_count) == ("delivered", 1)
        wait_until(lambda: list_texts(mesh, "ana") == [("ben", "pending")])
        assert [text for _, text in list_texts(mesh, "ben")] == ["before", "under the new key"]
        stored = json.loads((mesh.data_directory / "administrator.json").read_text())
        assert stored["revoked_addresses"] == [3]


def test_mesh_of_an_earlier_release_takes_changes(tmp_path):
    with tarfile.open(
        Path(__file__).parents[1] / "compatibility/fixtures/f06650b.tar.xz"
    ) as archive:
        archive.extractall(tmp_path, filter="data")
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario", 20) as mesh:
        wait_for_contact(mesh)
        earlier_texts = list_texts(mesh, "ben")
        run_command(mesh, "ana", "roster", "revoke", "cho")
        run_command(mesh, "ana", "roster", "add", "new")
        with RosterClient(mesh.data_directory, "ana") as ana:
            wait_until(lambda: not ana.get_roster().key_switch_in_s)
        deliver_message(mesh, "new", "ben", "hello")
        assert earlier_texts and list_texts(mesh, "ben")[: len(earlier_texts)] == earlier_texts


def test_scenario_event_changes_a_live_roster(tmp_path):
    events = "time_s,action,nodes,value\n90,roster_name,ana ben,Ben Ortiz\n"
    with LiveMesh(tmp_path, write_test_scenario(tmp_path / "s", events=events), 20) as mesh:
        wait_for_entry(mesh, "cho", "ben", roster_name="Ben Ortiz")


def test_added_radio_runs_on_the_launchers_machine(tmp_path, monkeypatch):
    monkeypatch.setenv("CELLMESH_TOKEN", "a token for this test")
    with (
        LiveMesh(tmp_path, arguments=("--machines", 2, "--listen", "127.0.0.1:0")) as mesh,
        start_host(mesh, tmp_path / "share"),
    ):
        wait_for_state(mesh, "running")
        wait_for_contact(mesh, "ben")
        for name in ("dev", "eve"):
            run_command(mesh, "ben", "roster", "add", name)
        deliver_message(mesh, "eve", "ana", "hello")
        with RosterClient(tmp_path / "share", "ana") as ana:
            assert [item.sender for item in ana.read_inbox()] == ["eve"]
        assert DataDirectory(tmp_path / "share").read_manifest().node_names[-2:] == ("dev", "eve")


def test_added_radio_is_named_and_answered_before_its_entry_arrives(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        wait_for_contact(mesh)
        mesh.run_drill("partition", "ben")
        run_command(mesh, "ana", "roster", "add", "dev")
        with mesh.connect("ben") as ben:
            for name in ("dev", "address-4"):
                with pytest.raises(RequestRefusedError, match="has not heard of"):
                    ben.get_node(name)
        output = run_command(
            mesh, "ben", "roster", "set", "cho", "--name", "DEV", expected_status=2
        )
        assert "is or was a name of 'dev'" in output
        directory = DataDirectory(mesh.data_directory)
        launch_manifest = msgspec.structs.replace(
            directory.read_manifest(), node_names=(REPEATER, *RADIOS), added_radios=()
        )
        assert RosterApi(directory, launch_manifest, None).get_name(None, 4) == "dev"


def test_addition_that_the_node_would_refuse_boots_no_radio(mesh):
    path = mesh.data_directory / "administrator.json"
    contents = path.read_text()
    path.write_text(json.dumps({"key": base64.b64encode(bytes(32)).decode()}))
    try:
        output = run_command(mesh, "ana", "roster", "add", "dev", expected_status=2)
    finally:
        path.write_text(contents)
    assert "is not that of this mesh" in output
    assert len(mesh.get_status().nodes) == 4


def test_revocation_that_cannot_be_recorded_exits_with_status_1(tmp_path):
    nodes = NODES_CSV.replace("channels", "channels,on_roster") + "dev,handheld,39.37,-121,,no\n"
    events = "time_s,action,nodes,value\n90000,start,dev,\n"
    scenario = write_test_scenario(tmp_path / "s", nodes=nodes, events=events)
    with LiveMesh(tmp_path, scenario) as mesh:
        wait_for_contact(mesh)
        output = run_command(mesh, "ana", "roster", "revoke", "dev", "--wait")  # Never heard.
        assert output.splitlines()[1].split()[::4] == ["dev", "revoked"]
        (mesh.data_directory / "administrator.json.tmp").mkdir()
        output = run_command(mesh, "ana", "roster", "revoke", "cho", expected_status=1)
        assert "'cho' is revoked, but cannot write" in output


def test_scenario_event_waits_for_the_mesh_clock_and_a_refusal_is_logged(tmp_path):
    events = "time_s,action,nodes,value\n0,roster_revoke,ana cho,\n1,roster_name,ana cho,Cho\n"
    with LiveMesh(tmp_path, write_test_scenario(tmp_path / "s", events=events), 20) as mesh:
        wait_for_entry(mesh, "ben", "cho", state="revoked")
        wait_until(lambda: "time_s=1 is refused by node 'ana': 'cho' is revoked" in mesh.read_log())
