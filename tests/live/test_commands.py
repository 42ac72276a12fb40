"""The client and drill commands on a running mesh."""

import json
import signal
import subprocess

import pytest
from click.testing import CliRunner

from cellmesh.cli.client_text import format_change
from cellmesh.cli.main import main
from cellmesh.live.views import convert_inbox_entry
from cellmesh.protocol.effects import GapNoticed
from cellmesh.storage.store import InboxEntry
from tests.support.live_mesh import LiveMesh, start_cellmesh, stop_process


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    with LiveMesh(tmp_path_factory.mktemp("commands")) as mesh:
        yield mesh


def run_command(mesh, *arguments, expected_status=0):
    result = CliRunner().invoke(main, [*arguments, "--data-directory", str(mesh.data_directory)])
    assert result.exit_code == expected_status, result.output
    return json.loads(result.stdout) if "--json" in arguments else result.output


def test_message_text_cannot_control_terminal(mesh):
    text = "\x1b[2Jline\n9 forged \u202e 火"
    sent = run_command(mesh, "send", "ben", text, "--node", "ana", "--wait", "delivered", "--json")
    assert (sent["text"], sent["state"]) == (text, "delivered")
    item = run_command(mesh, "inbox", "--node", "ben", "--json")[-1]
    assert (item["type"], item["text"]) == ("message", text)
    output = run_command(mesh, "inbox", "--node", "ben", "--after", str(item["cursor"] - 1))
    assert output.endswith("ana -> ben: \\x1b[2Jline\\n9 forged \\u202e 火\n")
    assert "delivered" in run_command(mesh, "inbox", "--node", "ana", "--sent")


def test_set_takes_negative_numbers_and_shows_in_node_list(mesh):
    node = ("--node", "cho")
    write = run_command(mesh, "set", "position", "39.38", "-121.03", *node, "--json")
    assert write["value"] == pytest.approx({"latitude": 39.38, "longitude": -121.03}, abs=2e-4)
    run_command(mesh, "set", "telemetry", "55", "-3", *node)
    run_command(mesh, "set", "display-name", "Cho\x07", *node)
    assert "acknowledged" in run_command(mesh, "set", "status", "resting", *node, "--wait")
    row = run_command(mesh, "nodes", *node).splitlines()[-1]
    assert all(part in row for part in ("cho (Cho\\x07)", "55%", "-3 °C", "resting"))
    assert "scenario" in run_command(mesh, "set", "position", "auto", *node)


@pytest.mark.parametrize("values", [("39.36,", "-121.01"), ("39.36, -121.01",), ("39.36,-121.01",)])
def test_set_takes_position_as_node_list_prints_it(mesh, values):
    write = run_command(mesh, "set", "position", *values, "--node", "ben", "--json")
    assert write["value"] == pytest.approx({"latitude": 39.36, "longitude": -121.01}, abs=2e-4)


def test_set_takes_text_like_an_option_after_double_dash(mesh):
    options = ["--node", "ben", f"--data-directory={mesh.data_directory}", "--json"]
    result = CliRunner().invoke(main, ["set", *options, "status", "--", "--away"])
    assert json.loads(result.stdout)["value"] == "--away"


@pytest.mark.parametrize(
    ("arguments", "expected_cause"),
    [
        (("set", "position", "95", "0"), "latitude=95.0 is outside"),
        (("set", "position", "39"), "LATITUDE LONGITUDE"),
        (("set", "position", "39,38"), "LATITUDE LONGITUDE"),
        (("set", "status", "--wiat"), "No such option"),
        (("set", "telemetry", "full", "20"), "'full' is not a valid integer"),
        (("send", "#all", "x", "--wait", "delivered"), "needs a direct message or --confirm"),
        (("kill", "nobody"), "unknown node 'nobody'"),
    ],
)
def test_invalid_command_exits_with_cause(mesh, arguments, expected_cause):
    assert expected_cause in run_command(mesh, *arguments, "--node", "ana", expected_status=2)
    assert {node.state for node in mesh.get_status().nodes} == {"running"}


def test_drills_change_processes_and_partitions(mesh):
    for drill in ("kill", "stop"):
        assert "3 running, 1 stopped" in run_command(mesh, drill, "--node", "cho")
        assert "not running" in run_command(mesh, "inbox", "--node", "cho", expected_status=2)
        assert "stopped" in run_command(mesh, "nodes").splitlines()[-1]
        assert run_command(mesh, "start", "cho", "--json")["nodes"][3]["state"] == "running"
    assert "2 partitioned" in run_command(mesh, "partition", "ana", "cho")
    send = ("send", "ben", "across", "--node", "ana", "--wait", "delivered", "--timeout", "1")
    assert "not delivered after 1 s" in run_command(mesh, *send, expected_status=1)
    assert "1 partitioned" in run_command(mesh, "heal", "ana")
    assert "0 partitioned" in run_command(mesh, "heal")
    assert "at least one node" in run_command(mesh, "partition", expected_status=2)


def test_watch_prints_changes_until_interrupted(mesh):
    run_command(mesh, "send", "ana", "watched", "--node", "ben", "--wait", "delivered")
    arguments = ("--node", "ana", "--topic", "inbox", "--after", 0, "--json")
    with start_cellmesh(
        "watch", "--data-directory", mesh.data_directory, *arguments, stdout=subprocess.PIPE
    ) as process:
        assert json.loads(process.stdout.readline())["text"] == "watched"
        assert stop_process(process, signal.SIGINT) == 0


def test_directory_without_mesh_is_reported(tmp_path):
    result = CliRunner().invoke(main, ["nodes", "--data-directory", str(tmp_path)])
    assert (result.exit_code, "holds no mesh" in result.output) == (2, True)


def test_gap_notice_names_sender_and_range():
    item = convert_inbox_entry(InboxEntry(4, 0, GapNoticed(1, "ana", 9, 3, 170)))
    assert format_change(item).endswith("GAP: messages 3 to 170 of ana were missed")


def test_zero_fix_is_refused_and_keeps_position(mesh):
    write = run_command(mesh, "set", "position", "39.36", "-121.01", "--node", "ben", "--json")
    output = run_command(mesh, "set", "position", "0", "0", "--node", "ben", expected_status=2)
    assert "without a fix" in output
    view = run_command(mesh, "nodes", "--node", "ben", "--json")[2]
    assert view["position"]["value"] == write["value"]
