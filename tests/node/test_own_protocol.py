"""`--protocol MODULE:FACTORY`, and the example of docs/own-protocol.md."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.live_mesh import TIMEOUT_S, write_test_scenario

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
# Unlike `python -m cellmesh`, the script does not have the current directory on its path.
SCRIPT_PATH = Path(sys.executable).with_name("cellmesh")
PROTOCOL = "one_hop:OneHopNode"
SHORT_RUN = ("run", "scenario", "--duration", "500")


@pytest.fixture
def directory(tmp_path):
    shutil.copy(DOCS_DIRECTORY / "examples" / "one_hop.py", tmp_path)
    messages = "time_s,sender,recipient,text\n400,ana,ben,radio check\n"
    write_test_scenario(tmp_path / "scenario", messages=messages)
    return tmp_path


def start_command(directory, *arguments):
    return subprocess.Popen(
        [SCRIPT_PATH, *arguments],
        cwd=directory,
        env=os.environ | {"CELLMESH_TOKEN": "0123456789abcdef"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def run_command(directory, *arguments, expected_status):
    process = start_command(directory, *arguments)
    output, _ = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == expected_status, output
    return output


def test_command_of_the_page_reports_silent_loss(directory):
    command = re.search("```sh\n(.*)\n```", (DOCS_DIRECTORY / "own-protocol.md").read_text())[1]
    assert PROTOCOL in run_command(directory, *shlex.split(command)[1:], expected_status=1)
    violations = (directory / "one-hop" / "details" / "violations.csv").read_text()
    assert "loss_without_gap_notice" in violations


def test_example_delivers_on_lossless_channel_with_equal_history_in_both_modes(directory):
    hashes = set()
    for name, flags in (("processes", ()), ("objects", ("--in-process",))):
        arguments = (*SHORT_RUN, "--protocol", PROTOCOL, "--output", name, *flags)
        run_command(directory, *arguments, expected_status=0)
        summary = json.loads((directory / name / "summary.json").read_bytes())
        assert (summary["protocol"], summary["message_delivery_ratio"]) == (PROTOCOL, 1)
        hashes.add(summary["history_sha256"])
    assert len(hashes) == 1


def test_compare_takes_own_protocol(directory):
    arguments = ("scenario", "--duration", "200", "--protocol", PROTOCOL, "--output", "result")
    assert PROTOCOL in run_command(directory, "compare", *arguments, expected_status=0)
    assert (directory / "result" / "chart.png").is_file()


@pytest.mark.parametrize("command", [SHORT_RUN, ("up", "scenario", "--data-directory", "mesh")])
@pytest.mark.parametrize(
    ("protocol", "source", "expected"),
    [
        ("mine", "", "or MODULE:FACTORY"),
        ("absent:Node", "", "No module named 'absent'"),
        ("./mine.py:Node", "", "as MODULE:FACTORY"),
        ("mine:Node", "", "has no attribute 'Node'"),
        ("mine:Node", "\ndef (", "mine.py, line 2"),
        ("mine:Node", "Node = 3", "is not a class or function"),
        ("mine:Node", "def Node(context):\n    return 1 / 0", "mine.py, line 2"),
        ("mine:Node", "def Node(context):\n    return object()", "MeshNode: next_deadline_us"),
    ],
)
def test_unusable_protocol_is_input_error(directory, command, protocol, source, expected):
    (directory / "mine.py").write_text(source)
    output = run_command(directory, *command, "--protocol", protocol, expected_status=2)
    assert expected in output
    assert "Traceback" not in output
    assert not (directory / "mesh").exists()


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("bytes(256), power_dbm, {purpose: 256}", "size_bytes=256"),
        ("b'', power_dbm, {}", "size_bytes=0"),
        ("payload, 99, {purpose: len(payload)}", "tx_power_dbm=99"),
        ("payload, -10, {purpose: len(payload)}", "tx_power_dbm=-10"),
    ],
)
def test_invalid_transmission_ends_run(directory, arguments, expected):
    path = directory / "one_hop.py"
    original = "payload, power_dbm, {purpose: len(payload)}"
    path.write_text(path.read_text().replace(original, arguments))
    assert expected in run_command(directory, *SHORT_RUN, "--protocol", PROTOCOL, expected_status=3)


@pytest.mark.parametrize(("suffix", "host_status", "run_status"), [("", 0, 0), ("# edited", 2, 3)])
def test_host_needs_equal_protocol_source(directory, suffix, host_status, run_status):
    host_directory = directory / "host"
    host_directory.mkdir()
    (host_directory / "one_hop.py").write_text((directory / "one_hop.py").read_text() + suffix)
    arguments = ("--protocol", PROTOCOL, "--listen", "127.0.0.1:0", "--hosts", "1")
    with start_command(directory, *SHORT_RUN, *arguments) as launcher:
        try:
            address = launcher.stdout.readline().split()[-1]
            output = run_command(host_directory, "host", address, expected_status=host_status)
            assert ("different code" in output) == bool(suffix)
            assert launcher.wait(TIMEOUT_S) == run_status
        finally:
            launcher.kill()
