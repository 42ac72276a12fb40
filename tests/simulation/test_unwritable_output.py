"""The exit status holds when the error message cannot be written, as on a full disk."""

import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize("unbuffered", ["", "1"])
@pytest.mark.parametrize(
    ("argument", "expected_status"), [("missing", 2), ("--seed=x", 2), ("crew", 3)]
)
def test_failure_does_not_exit_as_a_broken_promise(tmp_path, argument, expected_status, unbuffered):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with os.fdopen(write_descriptor, "w") as pipe:
        result = subprocess.run(
            [sys.executable, "-m", "cellmesh", "run", argument, "--in-process", "--duration", "10"],
            stdout=pipe,
            stderr=pipe,
            cwd=tmp_path,
            env=os.environ | {"PYTHONUNBUFFERED": unbuffered},
        )
    assert result.returncode == expected_status
