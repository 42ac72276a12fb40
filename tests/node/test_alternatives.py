"""The frozen protocols in alternatives/ still run."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from cellmesh.scenario.writing import write_scenario
from tests.support.valley import generate_valley


@pytest.mark.parametrize("package", ["rooted", "sessions"])
def test_protocol_delivers_through_the_protocol_option(tmp_path, package):
    """The valley is large enough for the rounds of "rooted", which lower the transmit power."""
    protocol = f"alternatives.{package}.node:CellNode"
    write_scenario(generate_valley(42, 6), tmp_path / "valley")
    command = [sys.executable, "-m", "cellmesh", "run", tmp_path / "valley", "--in-process"]
    result = subprocess.run(
        [*command, "--protocol", protocol, "--output", tmp_path / "run"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads((tmp_path / "run" / "summary.json").read_bytes())
    assert (summary["protocol"], summary["message_delivery_ratio"]) == (protocol, 1)
