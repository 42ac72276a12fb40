"""The `sh` blocks of docs/getting-started.md work as they are written."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

from cellmesh.client import NodeClient
from tests.support.live_mesh import start_cellmesh, stop_process, wait_until

PAGE_PATH = Path(__file__).parents[2] / "docs" / "getting-started.md"
SPEED = 10  # The page's mesh runs at speed 1.


def list_code_blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", PAGE_PATH.read_text(), re.M | re.S)


def run_script(blocks, directory):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    result = subprocess.run(
        ["bash", "-exc", "".join(blocks)],
        cwd=directory,
        env=os.environ | {"PATH": path},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_commands_of_the_page_succeed(tmp_path):
    (tmp_path / "nodes.csv").write_text(list_code_blocks("csv")[0])
    blocks = list_code_blocks("sh")
    up_index = next(index for index, text in enumerate(blocks) if text.startswith("cellmesh up"))
    output = run_script(blocks[:up_index], tmp_path)
    assert len(re.findall(r"^Wrong answers +0$", output, re.M)) == 3
    assert "broken" not in output
    assert (tmp_path / "out" / "first" / "report.html").is_file()

    arguments = [*shlex.split(blocks[up_index])[1:], "--speed", SPEED]
    with start_cellmesh(*arguments, cwd=tmp_path, stdout=subprocess.PIPE) as launcher:
        try:
            assert launcher.stdout.readline().startswith("valley is up")
            output = run_script(blocks[up_index + 1 :], tmp_path)
            assert "ana -> base: Spot fire east of the ridge" in output
            with NodeClient(tmp_path / "mesh", "base") as node:
                wait_until(lambda: "Need water" in [item.text for item in node.read_inbox()])
        finally:
            stop_process(launcher)
