"""Tasks that a test controls through files, and a Dask cluster on loopback."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from cellmesh.simulation.forking import set_parent_death_signal
from cellmesh.sweep.tasks import Task
from tests.support.live_mesh import wait_until

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
LOOPBACK_OPTIONS = ("--host", "127.0.0.1", "--no-dashboard", "--dashboard-address", "127.0.0.1:0")


def square_number(directory, number):
    """Record the attempt, and wait for as long as the file `hold-NUMBER` exists."""
    with Path(directory, f"attempts-{number}").open("a") as file:
        file.write(f"{os.getpid()} {os.getppid()}\n")
    wait_until(lambda: not Path(directory, f"hold-{number}").exists())
    return number * number


def kill_own_process():
    os.kill(os.getpid(), signal.SIGKILL)


def create_tasks(directory, numbers):
    return [
        Task(square_number, (str(directory), number), int, "cells", f"square {number}")
        for number in numbers
    ]


def list_attempts(directory, number):
    """Return each attempt's process id and parent process id."""
    path = directory / f"attempts-{number}"
    lines = path.read_text().splitlines() if path.exists() else []
    return [tuple(map(int, line.split())) for line in lines]


class DaskCluster(contextlib.ExitStack):
    """Its processes have a working directory and a cache directory of their own."""

    def __init__(self, directory):
        super().__init__()
        self._directory = directory
        directory.mkdir()
        path = directory / "scheduler.json"
        self.scheduler = self._start_process("scheduler", "--port", "0", "--scheduler-file", path)
        wait_until(lambda: path.exists() and path.read_text().endswith("}"))
        self.address = json.loads(path.read_text())["address"]

    def start_worker(self, thread_count=1, import_directory=REPOSITORY_DIRECTORY):
        options = ("--no-nanny", "--nthreads", str(thread_count))
        return self._start_process("worker", self.address, *options, path=import_directory)

    def _start_process(self, *arguments, path=REPOSITORY_DIRECTORY):
        variables = dict.fromkeys(("XDG_CACHE_HOME", "TMPDIR"), str(self._directory))
        with (self._directory / "dask.log").open("a") as log:
            process = subprocess.Popen(
                [sys.executable, "-m", "dask", *arguments, *LOOPBACK_OPTIONS],
                cwd=self._directory,
                env={**os.environ, **variables, "PYTHONPATH": str(path)},
                stderr=log,
                preexec_fn=set_parent_death_signal,
            )
        self.enter_context(process)
        self.callback(process.kill)
        return process
