"""A scenario continues whole across a stop of the launcher, and across a node's boot."""

import json
import signal

import pytest

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live import entry_points
from cellmesh.live.mesh_directory import (
    MeshRequest,
    TimeCheckpoint,
    create_mesh,
    load_mesh,
    write_mesh,
)
from tests.live.test_launcher import run_refused_launcher, wait_for_mesh_time
from tests.support.live_mesh import LiveMesh, wait_until, write_test_scenario


def write_scenario(tmp_path, message_times_s=(), events=()):
    messages = [f"{time_s},ana,#all,{time_s}" for time_s in message_times_s]
    return write_test_scenario(
        tmp_path / "scenario",
        messages="\n".join(["time_s,sender,recipient,text", *messages]),
        events="\n".join(["time_s,action,nodes,value", *events]),
    )


def set_mesh_time(mesh, time_s):
    (mesh.data_directory / "mesh-time").write_text(f"{time_s * 1_000_000:020}\n")


def assert_sent_times(mesh, expected_times_s):
    def list_sent_times_s():
        return [int(message.text) for message in ana.list_sent_messages()]

    with mesh.connect("ana") as ana:
        wait_until(lambda: expected_times_s[-1] in list_sent_times_s())
        assert list_sent_times_s() == list(expected_times_s)


def test_every_message_is_sent_once_across_stops(tmp_path):
    times_s = range(100)
    with LiveMesh(tmp_path, write_scenario(tmp_path, times_s), speed=50) as mesh:
        for _ in range(4):
            mesh.restart()
        assert_sent_times(mesh, times_s)


def test_message_at_the_time_of_its_senders_start_is_sent(tmp_path):
    scenario = write_scenario(tmp_path, [5, 30], ["5,start,ana,"])
    with LiveMesh(tmp_path, scenario, speed=20) as mesh:
        wait_until(lambda: mesh.get_process("ana").pid)
        assert_sent_times(mesh, [5, 30])


def test_message_is_sent_after_its_sender_was_delayed(tmp_path):
    with LiveMesh(tmp_path, write_scenario(tmp_path, [20, 60]), speed=20) as mesh:
        mesh.signal_node("ana", signal.SIGSTOP)
        wait_for_mesh_time(mesh, 40)
        mesh.signal_node("ana", signal.SIGCONT)
        assert_sent_times(mesh, [20, 60])


def test_crashed_node_waits_for_its_wipe_and_start_after_a_resume(tmp_path):
    events = ["3000,crash,ana cho,", "3020,wipe,ana,", "3020,start,ana,"]
    with LiveMesh(tmp_path, write_scenario(tmp_path, events=events)) as mesh:
        with mesh.connect("ana") as ana:
            inbox_id = ana.get_info().inbox_id
        mesh.stop()
        set_mesh_time(mesh, 3010)
        mesh.start()
        wait_until(lambda: mesh.get_process("ana").pid)
        with mesh.connect("ana") as ana:
            assert ana.get_info().inbox_id != inbox_id
        assert mesh.get_process("cho").state == "running"


def test_node_that_a_drill_started_early_boots_until_the_scenario_stops_it(tmp_path):
    events = ["3000,start,ana ben,", "3010,crash,ana,", "6000,start,ana,"]
    with LiveMesh(tmp_path, write_scenario(tmp_path, events=events)) as mesh:
        mesh.run_drill("start", "ana")
        mesh.restart()
        assert [node.state for node in mesh.get_status().nodes[1:3]] == ["running", "stopped"]
        mesh.stop()
        set_mesh_time(mesh, 3020)
        mesh.start()
        assert [node.state for node in mesh.get_status().nodes[1:3]] == ["stopped", "running"]
        mesh.run_drill("start", "ana")
        mesh.restart()
        assert mesh.get_process("ana").state == "running"


def test_repeater_that_is_paused_at_its_boot_writes_its_position(tmp_path):
    events = ["5,start,ridge,", "5,pause,ridge,", "40,resume,ridge,"]
    with LiveMesh(tmp_path, write_scenario(tmp_path, events=events), speed=20) as mesh:
        wait_until(lambda: mesh.get_process("ridge").pid)
        with mesh.connect("ridge") as ridge:
            assert wait_until(lambda: ridge.get_node("ridge").position).value.latitude > 39


def test_wipe_of_a_node_that_a_drill_has_started_is_logged(tmp_path):
    events = ["0,crash,ana,", *(f"{time_s},wipe,ana," for time_s in range(5, 2000, 5))]
    with LiveMesh(tmp_path, write_scenario(tmp_path, events=events)) as mesh:
        wait_until(lambda: mesh.get_process("ana").state == "stopped")
        mesh.run_drill("start", "ana")
        wait_until(lambda: "wipe of node 'ana' is skipped" in mesh.read_log())


@pytest.mark.parametrize("is_default_scenario", [False, True])
def test_interrupted_creation_continues_only_with_its_own_scenario(
    tmp_path, monkeypatch, is_default_scenario
):
    def interrupt_creation(directory, mesh):
        raise InterruptedError(mesh.manifest.scenario)

    def run_mesh(scenario_source):
        request = MeshRequest(scenario_source, None, {}, None)
        entry_points.run_mesh(DataDirectory(tmp_path / "mesh"), request, 1, None, None)

    monkeypatch.setattr(entry_points, "configure_process", lambda: None)
    monkeypatch.setattr(entry_points, "write_mesh", interrupt_creation)
    scenario = write_scenario(tmp_path)
    with pytest.raises(InterruptedError):
        run_mesh(None if is_default_scenario else str(scenario))
    if is_default_scenario:
        with pytest.raises(InterruptedError, match=r"(?i)millbrook"):
            run_mesh(None)
    else:
        with pytest.raises(InputError, match="with its SCENARIO and options again"):
            run_mesh(None)
    with LiveMesh(tmp_path, scenario) as mesh:
        assert json.loads((mesh.data_directory / "mesh.json").read_text())["scenario"] == "scenario"


def create_long_path(parent, size_bytes):
    path = parent
    while (remaining_size_bytes := size_bytes - len(str(path))) > 200:
        path /= "d" * 150
    return path / ("d" * (remaining_size_bytes - 1))


def test_path_is_refused_only_beyond_the_limit_of_sqlite(tmp_path):
    scenario = write_scenario(tmp_path)
    path = create_long_path(tmp_path, 600)
    assert "SQLite limits it to 479" in run_refused_launcher(scenario, "--data-directory", path)
    assert list(tmp_path.iterdir()) == [scenario]
    mesh = LiveMesh(tmp_path, scenario)
    mesh.data_directory = create_long_path(tmp_path, 479)
    with mesh:
        assert "4 of 4 nodes running" in mesh.banner


def test_truncated_mesh_time_is_refused(tmp_path):
    (tmp_path / "mesh-time").write_bytes(TimeCheckpoint.encode_time(60_000_000)[:10])
    with pytest.raises(InputError, match="mesh-time: it is truncated"):
        TimeCheckpoint(DataDirectory(tmp_path)).read_time_us()


def test_launch_fails_if_no_node_boots(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        pass
    for path in mesh.data_directory.glob("nodes/*/store.sqlite3"):
        path.unlink()
        path.symlink_to(tmp_path / "unmounted")
    error_output = run_refused_launcher("--data-directory", mesh.data_directory)
    assert "error: no node is running; node 'ridge' failed to boot" in error_output


def test_scenario_matches_a_copy_with_the_default_sensitivity_of_an_earlier_release(tmp_path):
    directory = DataDirectory(tmp_path)
    source = write_test_scenario(tmp_path / "source")
    request = MeshRequest(str(source), None, {}, None)
    settings = "[radio]\nspreading_factor = 9\n"
    (source / "scenario.toml").write_text(f"{settings}sensitivity_dbm = -131.5\n")
    write_mesh(directory, create_mesh(request))
    (source / "scenario.toml").write_text(settings)
    assert load_mesh(directory, request).scenario.settings.radio.sensitivity_dbm == -131.5
    (source / "scenario.toml").write_text(f"{settings}sensitivity_dbm = -120\n")
    with pytest.raises(InputError, match="differs"):
        load_mesh(directory, request)


def resume_edited_mesh(tmp_path, file_name, old_text, new_text):
    nodes = "name,kind,latitude,longitude\nridge,repeater,39.4,-121\nana,handheld,39.39,-121\n"
    source = write_test_scenario(tmp_path / "source", nodes=nodes)
    directory = DataDirectory(tmp_path / "mesh")
    write_mesh(directory, create_mesh(MeshRequest(str(source), None, {}, None)))
    path = directory.path / "scenario" / file_name
    path.write_text(path.read_text().replace(old_text, new_text))
    return load_mesh(directory, MeshRequest(None, None, {}, None))


@pytest.mark.parametrize(
    ("file_name", "old_text", "new_text", "expected"),
    [
        ("nodes.csv", "#all", "#all #crew", "channels of 'ana' was edited from '#all' to '#all #c"),
        ("nodes.csv", "handheld", "vehicle", "kind of 'ana' was edited from 'handheld' to 'vehi"),
        ("nodes.csv", "#all,yes", "#all,no", "on_roster of 'ana' was edited from 'yes' to 'no'"),
        ("nodes.csv", ",27,", ",30,", "tx_power_dbm of 'ridge' was edited from 27 to 30"),
        ("nodes.csv", "ana", "anna", "restore the names"),
        ("scenario.toml", "tolerance_m = 20", "tolerance_m = 5", "was edited from 20 to 5"),
    ],
)
def test_edit_of_a_provisioned_value_is_refused(tmp_path, file_name, old_text, new_text, expected):
    with pytest.raises(InputError, match=expected):
        resume_edited_mesh(tmp_path, file_name, old_text, new_text)


def test_edit_of_a_value_that_only_the_channel_uses_applies(tmp_path):
    mesh = resume_edited_mesh(tmp_path, "nodes.csv", ",15,", ",30,")
    assert mesh.scenario.nodes[0].antenna_height_m == 30


def test_stored_scenario_opens_although_later_input_rules_refuse_it(tmp_path):
    nodes = "name,kind,latitude,longitude\nridge,repeater,{},0\nana,handheld,0.001,0\n"
    source = write_test_scenario(tmp_path / "scenario", nodes=nodes.format(0.002))
    with LiveMesh(tmp_path, source) as mesh:
        pass
    text, directory = "Bring:\n2 ax,hose,pump,water", mesh.data_directory / "scenario"
    for name, contents in {  # dd29bf4 accepted and stored these.
        "nodes.csv": nodes.format(0),
        "tracks.csv": "name,time_s,latitude,longitude\nana,0,0.001,0\nana,900,0,0\n",
        "messages.csv": f'time_s,sender,recipient,text\n900,ana,#all,"{text}"\n',
        "events.csv": f'time_s,action,nodes,value\n900,status,ana,"{text}"\n',
    }.items():
        (directory / name).write_text(contents)
    request = MeshRequest(None, None, {}, None)
    scenario = load_mesh(DataDirectory(mesh.data_directory), request).scenario
    assert (scenario.messages[0].text, scenario.events[0].value) == (text, text)
    assert scenario.nodes[1].track[-1] == (900, 0, 0)


def test_scenario_matches_a_copy_that_kept_its_waypoint_without_a_fix(tmp_path):
    nodes = "name,kind,latitude,longitude\nana,handheld,0.001,0\n"
    tracks = "name,time_s,latitude,longitude\nana,0,0.001,0\nana,900,0,0\n"
    source = write_test_scenario(tmp_path / "scenario", nodes=nodes, tracks=tracks)
    directory, request = DataDirectory(tmp_path / "mesh"), MeshRequest(str(source), None, {}, None)
    write_mesh(directory, create_mesh(request))
    (directory.path / "scenario" / "tracks.csv").write_text(tracks)  # As dd29bf4 stored it.
    assert len(load_mesh(directory, request).scenario.nodes[0].track) == 2
