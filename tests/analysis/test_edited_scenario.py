"""The commands that read a run refuse one whose scenario was edited afterwards."""

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.simulation.runner import run_scenario
from tests.analysis.test_trace import create_relay_setup


def run_command(command, run_directory):
    return CliRunner().invoke(main, [command, str(run_directory)])


@pytest.fixture
def run_directory(tmp_path):
    run_scenario(create_relay_setup(), tmp_path)
    run_command("check", tmp_path)
    return tmp_path


@pytest.mark.parametrize("command", ["check", "report", "trace"])
def test_reordered_nodes_are_refused(run_directory, command):
    path, summary = run_directory / "scenario" / "nodes.csv", run_directory / "summary.json"
    expected = summary.read_bytes()
    header, *rows = path.read_text().splitlines()
    path.write_text("\n".join([header, *reversed(rows), ""]))
    result = run_command(command, run_directory)
    assert (result.exit_code, "nodes.csv has changed since the run" in result.output) == (2, True)
    assert summary.read_bytes() == expected


@pytest.mark.parametrize("command", ["check", "report"])
def test_edited_settings_are_refused(run_directory, command):
    (run_directory / "scenario" / "scenario.toml").write_text("[channel]\nloss_probability = 1\n")
    result = run_command(command, run_directory)
    assert (result.exit_code, "scenario.toml has changed" in result.output) == (2, True)


def test_converted_line_endings_are_no_edit(run_directory):
    for path in (run_directory / "scenario").iterdir():
        path.write_bytes(path.read_bytes().replace(b"\r\n", b"\n").replace(b"\n", b"\r\n"))
    assert run_command("report", run_directory).exit_code == 0


@pytest.mark.parametrize(("name", "expected_status"), [("nodes copy.csv", 0), ("links.csv", 2)])
def test_added_file_is_an_edit_only_if_the_scenario_reads_it(run_directory, name, expected_status):
    (run_directory / "scenario" / name).write_text("a,b\n")
    assert run_command("report", run_directory).exit_code == expected_status
