"""The frozen protocol in alternatives/ still runs."""

import json
import subprocess
import sys
from pathlib import Path

from cellmesh.scenario.writing import write_scenario
from tests.support.valley import generate_valley

PROTOCOL = "alternatives.rooted.node:CellNode"


def test_rooted_protocol_delivers_through_the_protocol_option(tmp_path):
    """The valley is large enough for rounds, in which nodes lower their transmit power."""
    write_scenario(generate_valley(42, 6), tmp_path / "valley")
    command = [sys.executable, "-m", "cellmesh", "run", tmp_path / "valley", "--in-process"]
    result = subprocess.run(
        [*command, "--protocol", PROTOCOL, "--output", tmp_path / "run"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    summary = json.loads((tmp_path / "run" / "summary.json").read_bytes())
    assert (summary["protocol"], summary["message_delivery_ratio"]) == (PROTOCOL, 1)
