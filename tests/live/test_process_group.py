"""A process that a test has stopped stays stopped when the shell that started the tests exits."""

import subprocess
import sys
from pathlib import Path

import pytest

# It stops a child, lets its parent exit, and prints whether the child is still stopped.
JOB_PROGRAM = """
import contextlib, os, signal, subprocess, sys
from tests.support.process_group import anchor_process_group

signal.signal(signal.SIGHUP, signal.SIG_IGN)
with anchor_process_group() if sys.argv[1] == "True" else contextlib.nullcontext():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        child.send_signal(signal.SIGSTOP)
        os.waitpid(child.pid, os.WUNTRACED)
        os.kill(os.getppid(), signal.SIGKILL)
        sys.stdin.readline()
        print(os.waitpid(child.pid, os.WCONTINUED | os.WNOHANG)[0] == 0)
        child.kill()
"""
SHELL_PROGRAM = "import subprocess, sys; subprocess.run(sys.argv[1:], process_group=0)"


@pytest.mark.parametrize("is_anchored", [False, True])
def test_stopped_child_stays_stopped_only_in_an_anchored_group(is_anchored):
    job = [sys.executable, "-c", JOB_PROGRAM, str(is_anchored)]
    with subprocess.Popen(
        [sys.executable, "-c", SHELL_PROGRAM, *job],
        cwd=Path(__file__).parents[2],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as shell:
        shell.wait()
        assert shell.communicate("\n")[0] == f"{is_anchored}\n"
