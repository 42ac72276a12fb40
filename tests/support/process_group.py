"""Keeps the tests' process group from being orphaned.

When a group with a stopped member loses its last link to the rest of its session, the kernel sends
SIGHUP and SIGCONT to all members. That happens when the shell of `nohup pytest &` exits, and
resumes a node that a test has stopped.
"""

import contextlib
import os
import subprocess
import sys

# Its child joins the group `sys.argv[1]`, and is that link. Both exit when their input closes.
ANCHOR_PROGRAM = """
import subprocess, sys
with subprocess.Popen(["cat"], process_group=int(sys.argv[1])):
    print(flush=True)
"""


@contextlib.contextmanager
def anchor_process_group():
    command = [sys.executable, "-c", ANCHOR_PROGRAM, str(os.getpgrp())]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, process_group=0, **pipes) as anchor:
        anchor.stdout.readline()
        try:
            yield
        finally:
            anchor.kill()  # A forked process may still hold the input open.
