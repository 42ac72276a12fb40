"""The last commit installs from a wheel and a git URL, and runs outside its checkout.

These tests download the dependencies.
"""

import json
import shutil
import subprocess
import sys

import pytest

from tests.support.releases import clone_repository

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("source_kind", ["wheel", "git"])
def test_installed_package_runs_millbrook_and_reports_it(tmp_path, source_kind):
    def run_command(name, *arguments):
        subprocess.run([tmp_path / "venv" / "bin" / name, *arguments], cwd=tmp_path, check=True)

    clone_directory = clone_repository(tmp_path / "clone")
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "venv"], check=True)
    source = f"git+{clone_directory.as_uri()}"
    if source_kind == "wheel":
        run_command("pip", "wheel", "-q", "--no-deps", clone_directory)
        (source,) = tmp_path.glob("*.whl")
    run_command("pip", "install", "-q", source)
    shutil.rmtree(clone_directory)
    run_command("cellmesh", "run", "--duration", "120", "--output", "run")
    run_command("cellmesh", "report", "run")
    summary = json.loads((tmp_path / "run" / "summary.json").read_bytes())
    assert summary["history_sha256"] in (tmp_path / "run" / "report.html").read_text()
