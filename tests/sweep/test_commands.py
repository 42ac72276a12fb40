"""The commands give equal results in local processes, on a cluster and after an interruption."""

import json
import re
import signal
import socket
import subprocess
import sys

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from tests.support.live_mesh import start_cellmesh, stop_process
from tests.support.sweeps import DaskCluster

SITES = ("sites", "jacksboro", "--add", 1, "--seeds", "1,2", "--duration", 120)


@pytest.fixture(scope="module")
def scheduler(tmp_path_factory):
    with DaskCluster(tmp_path_factory.mktemp("sweep") / "cluster") as cluster:
        cluster.start_worker(thread_count=2)
        yield cluster.address


def run_command(*arguments, expected_status=0):
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == expected_status, result.output
    return result


def read_results(directory):
    results = json.loads((directory / "results.json").read_text())
    assert results["cases"]
    for case in results["cases"]:
        del case["wall_time_s"]
    return results, (directory / "table.txt").read_text()


@pytest.mark.parametrize(
    "arguments",
    [
        ("compare", "crew", "--variant", "texts", "--duration", 120),
        ("capacity", "--protocol", "cells", "--radios", "3,4", "--seeds", 1, "--duration", 300),
    ],
)
def test_cluster_gives_the_local_results(tmp_path, scheduler, arguments):
    run_command(*arguments, "--jobs", 2, "--output", tmp_path / "local")
    run_command(*arguments, "--scheduler", scheduler, "--output", tmp_path / "dask")
    assert read_results(tmp_path / "dask") == read_results(tmp_path / "local")


def test_soak_prints_the_same_failures_on_a_cluster(scheduler):
    arguments = ("soak", "--seeds", 5, "--sizes", "tiny", "--protocol", "flood")
    local_output, cluster_output = (
        re.sub("CPU time.*", "", run_command(*arguments, *options, expected_status=1).stdout)
        for options in (("--jobs", 1), ("--scheduler", scheduler))
    )
    assert cluster_output == local_output


def test_killed_command_resumes_on_a_cluster_in_the_same_directory(tmp_path, scheduler, caplog):
    run_command(*SITES, "--jobs", 2, "--output", tmp_path / "whole")
    arguments = (*SITES, "--output", tmp_path / "resumed")
    with start_cellmesh(*arguments, "--jobs", 1, stderr=subprocess.PIPE) as process:
        first_line = next(line for line in process.stderr if line.startswith("Ran "))
        stop_process(process, signal.SIGKILL)
    assert first_line in run_command(*arguments, "--scheduler", scheduler).stderr
    assert "Resuming" in caplog.text
    assert read_results(tmp_path / "resumed") == read_results(tmp_path / "whole")


@pytest.mark.parametrize("address", ["", "ftp://127.0.0.1:1"])
def test_invalid_scheduler_address_is_refused(address):
    result = run_command("soak", "--scheduler", address, expected_status=2)
    assert "--scheduler" in result.stderr


def test_port_that_never_answers_is_refused(monkeypatch):
    monkeypatch.setattr("cellmesh.sweep.cluster.CONNECT_TIMEOUT_S", 0.2)
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"tcp://127.0.0.1:{server.getsockname()[1]}"
        result = run_command("soak", "--scheduler", address, expected_status=2)
    assert "no scheduler answered" in result.stderr


@pytest.mark.parametrize("scheme", ["tls", "http"])
def test_unusable_scheme_is_refused_without_a_traceback(scheme, scheduler):
    arguments = ("soak", "--scheduler", scheduler.replace("tcp", scheme))
    with start_cellmesh(*arguments, stderr=subprocess.PIPE) as process:
        error_text = process.stderr.read()
        assert process.wait() == 2
    assert "cannot connect" in error_text and "Traceback" not in error_text


def test_missing_extra_is_named(monkeypatch):
    monkeypatch.delitem(sys.modules, "cellmesh.sweep.cluster", raising=False)
    monkeypatch.setitem(sys.modules, "distributed", None)
    result = run_command("soak", "--scheduler", "127.0.0.1:1", expected_status=2)
    assert "extra `dask`" in result.stderr
