"""The programs in the docs of earlier releases run unchanged on the current code."""

import re
import subprocess
import sys

import pytest

from tests.support.live_mesh import LiveMesh
from tests.support.releases import clone_repository

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module", params=["f06650b", "8eba59e"])
def docs_directory(request, tmp_path_factory):
    return clone_repository(tmp_path_factory.mktemp("release"), request.param) / "docs"


def read_program(path):
    (program,) = re.findall(r"```python\n(.*?)```", path.read_text(encoding="utf-8"), re.DOTALL)
    return program


def run_python(directory, *arguments):
    command = [sys.executable, *arguments]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def test_client_program_sends_and_follows_its_inbox(docs_directory, tmp_path):
    command = [sys.executable, "-u", "-c", read_program(docs_directory / "client-api.md")]
    with LiveMesh(tmp_path, "crew", speed=5) as mesh:
        with mesh.connect("coordinator") as node:
            node.send_message("crew01-0", "radio check")
        with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout.readline() == "acknowledged\n"
                assert process.stdout.readline() == "delivered\n"
                assert "Position(" in process.stdout.readline()
                assert any("text='radio check'" in line for line in process.stdout)
            finally:
                process.kill()


@pytest.mark.parametrize("page", ["running.md", "text-coding.md"])
def test_library_program_runs(docs_directory, tmp_path, page):
    result = run_python(tmp_path, "-c", read_program(docs_directory / page))
    assert result.returncode == 0, result.stderr


def test_history_program_reads_a_run(docs_directory, tmp_path):
    arguments = ["run", "crew", "--duration", "600", "--in-process", "--output", "out/crew"]
    assert run_python(tmp_path, "-m", "cellmesh", *arguments).returncode == 0
    result = run_python(tmp_path, "-c", read_program(docs_directory / "history-format.md"))
    assert "version_id" in result.stdout, result.stderr


def test_example_protocol_runs_and_is_judged(docs_directory, tmp_path):
    arguments = ["run", "crew", "--duration", "1500", "--protocol", "one_hop:OneHopNode"]
    result = run_python(
        docs_directory / "examples", "-m", "cellmesh", *arguments, "--output", tmp_path
    )
    assert result.returncode == 1, result.stderr
    assert "loss_without_gap_notice" in (tmp_path / "details" / "violations.csv").read_text()
