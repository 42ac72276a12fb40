"""What an interrupted or failed command leaves behind, and its exit status."""

import json
import os
import resource
import signal

import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

from cellmesh.analysis.history import finalize
from cellmesh.analysis.parallel import WorkerExitError
from cellmesh.cli.main import main
from cellmesh.simulation import runner
from cellmesh.simulation.setup import RunSetup
from tests.simulation import test_run_command
from tests.simulation.test_run_command import (
    LONG_RUN,
    TIMEOUT_S,
    assert_partial_history,
    finish_command,
    is_running,
    list_children,
    needs_proc,
    wait_until,
)
from tests.support.history_builder import create_close_scenario

start_command = test_run_command.start_command


def invoke_command(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)


def interrupt_simulation(setup, scheduler, report_progress):
    scheduler.advance(100_000_000)
    raise KeyboardInterrupt


@pytest.mark.parametrize("is_complete", [True, False])
def test_interrupt_during_the_conversion_keeps_the_history(is_complete, tmp_path, monkeypatch):
    write_table = finalize._write_table

    def interrupt_and_write_table(*arguments):
        signal.raise_signal(signal.SIGTERM)
        write_table(*arguments)

    monkeypatch.setattr(finalize, "_write_table", interrupt_and_write_table)
    if not is_complete:
        monkeypatch.setattr(runner, "play_to_end", interrupt_simulation)
    (tmp_path / "nodes.csv").write_text("name,kind,lat,lon\na,base,39,-121\nb,base,39.01,-121")
    directory = tmp_path / "run"
    result = invoke_command(
        "run", tmp_path / "nodes.csv", "--duration", 10, "--in-process", "--output", directory
    )
    assert result.exit_code == 130
    assert ("cellmesh check" if is_complete else "partial history is in") in result.output
    manifest = json.loads((directory / "history/manifest.json").read_text())
    assert manifest["is_complete"] is is_complete
    assert pq.read_table(directory / "history/events.parquet").num_rows
    assert invoke_command("check", directory).exit_code == (0 if is_complete else 2)


def test_write_error_names_the_file_and_keeps_the_history(start_command, tmp_path):
    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))

    process = start_command(*LONG_RUN, "--in-process", preexec_fn=limit_file_size)
    assert "File too large: 'result/history/parts/" in finish_command(process, 3)
    assert_partial_history(tmp_path / "result")


def test_name_that_the_terminal_cannot_encode_is_escaped(start_command, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONIOENCODING", "latin-1")
    text = "name,kind,lat,lon\na,base,39,-121\n山,base,39.01,-121"
    (tmp_path / "nodes.csv").write_text(text, encoding="utf-8")
    process = start_command("run", "nodes.csv", "--without", "山", "--duration", "10")
    assert "\\u5c71" in finish_command(process, 0)


def test_conversion_survives_a_killed_process(tmp_path, monkeypatch):
    convert_events, parent_id = finalize._convert_events, os.getpid()

    def convert_events_in_parent(*arguments):
        if os.getpid() != parent_id:
            os.kill(os.getpid(), signal.SIGKILL)
        return convert_events(*arguments)

    setup = RunSetup(create_close_scenario(2, 10, 20))
    expected = runner.run_scenario(setup, tmp_path / "a").summary["history_sha256"]
    monkeypatch.setattr(finalize, "_convert_events", convert_events_in_parent)
    summary = runner.run_scenario(setup, tmp_path / "b", job_count=2).summary
    assert summary["history_sha256"] == expected


@pytest.mark.parametrize(
    ("error", "expected_status"),
    [(KeyboardInterrupt(), 130), (WorkerExitError("exitcode=-9"), 3), (MemoryError(), 3)],
)
@pytest.mark.parametrize(
    ("arguments", "function_name"),
    [
        (["run"], "cellmesh.cli.run.load_edited_scenario"),
        (["compare"], "cellmesh.cli.compare.load_edited_scenario"),
        (["capacity"], "cellmesh.cli.capacity.generate_series"),
        (["check", "."], "cellmesh.analysis.checker.check_run"),
        (["soak"], "cellmesh.cli.soak.report_outcomes"),
    ],
)
def test_failure_is_not_a_broken_promise(
    arguments, function_name, error, expected_status, monkeypatch
):
    def raise_error(*arguments):
        raise error

    monkeypatch.setattr(function_name, raise_error)
    assert invoke_command(*arguments).exit_code == expected_status


@needs_proc
@pytest.mark.parametrize(
    ("kills_worker", "signal_number", "expected_status"),
    [
        (False, signal.SIGTERM, 130),
        (False, signal.SIGKILL, -signal.SIGKILL),
        (True, signal.SIGTERM, 130),
    ],
)
def test_soak_leaves_no_process(
    start_command, tmp_path, kills_worker, signal_number, expected_status
):
    process = start_command("soak", "--jobs", "2", "--sizes", "tiny", "--max-failures", "0")
    wait_until(lambda: len(list(tmp_path.glob("cellmesh-*/cellmesh-soak-*"))) >= 2)
    child_ids = list_children(process)
    try:
        if kills_worker:
            os.kill(child_ids[-1], signal.SIGKILL)
            wait_until(lambda: set(list_children(process)) - set(child_ids))
            child_ids += list_children(process)
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_S) == expected_status
        wait_until(lambda: not any(map(is_running, child_ids)))
    finally:
        for child_id in filter(is_running, child_ids):
            os.kill(child_id, signal.SIGKILL)
    assert expected_status < 0 or not list(tmp_path.glob("cellmesh-*"))
