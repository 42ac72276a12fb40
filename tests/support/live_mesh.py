"""A small live mesh for tests, run by the real `cellmesh up` command."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cellmesh.client import MeshClient, NodeClient

REPEATER = "ridge"
RADIOS = ("ana", "ben", "cho")
TIMEOUT_S = 120
# All four nodes hear one another. "#crew" has ana and ben.
NODES_CSV = """name,kind,latitude,longitude,channels
ridge,repeater,39.3700,-121.0200,
ana,handheld,39.3690,-121.0210,#all #crew
ben,handheld,39.3680,-121.0190,#all #crew
cho,vehicle,39.3710,-121.0180,#all
"""
SCENARIO_TOML = "[channel]\nloss_probability = 0\nshadowing_db = 0\n"


def wait_until(get_result, timeout_s=TIMEOUT_S):
    """Return the first true result of `get_result`."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline_s, f"no result within timeout_s={timeout_s}"
        time.sleep(0.05)
    return result


def write_test_scenario(directory, **contents_by_stem):
    """Write the four-node scenario. A keyword such as `events` adds or replaces a CSV file."""
    directory.mkdir(parents=True)
    (directory / "scenario.toml").write_text(SCENARIO_TOML)
    for stem, contents in {"nodes": NODES_CSV, **contents_by_stem}.items():
        (directory / f"{stem}.csv").write_text(contents, encoding="utf-8")
    return directory


def start_cellmesh(*arguments, **popen_options):
    command = [sys.executable, "-m", "cellmesh", *map(str, arguments)]
    return subprocess.Popen(command, text=True, **popen_options)


def stop_process(process, signal_number=signal.SIGTERM):
    """Return the exit status."""
    process.send_signal(signal_number)
    try:
        return process.wait(TIMEOUT_S)
    finally:
        process.kill()


def is_process_running(pid):
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True).stdout
    return state.strip()[:1] not in (b"", b"Z")


class LiveMesh:
    """As a context manager, it starts the mesh and stops it. `arguments` go to `cellmesh up`."""

    def __init__(self, directory, scenario=None, speed=10, arguments=()):
        self.data_directory = Path(directory) / "mesh"
        self.log_path = Path(directory) / "mesh.log"
        self.scenario = scenario or write_test_scenario(Path(directory) / "scenario")
        self.arguments = ["--speed", speed, *arguments]
        self.popen_options = {}
        self.process = None
        self.banner = ""

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception_info):
        self.stop()
        assert "Traceback" not in self.read_log(), self.read_log()

    def start(self):
        with self.log_path.open("a") as log:
            self.process = start_cellmesh(
                *("up", self.scenario, "--data-directory", self.data_directory, *self.arguments),
                stdout=subprocess.PIPE,
                stderr=log,
                **self.popen_options,
            )
        self.banner = ""
        while "Ctrl-C" not in self.banner:
            line = self.process.stdout.readline()
            assert line, self.read_log()
            self.banner += line

    def stop(self, signal_number=signal.SIGTERM):
        self.process.stdout.close()
        return stop_process(self.process, signal_number)

    def restart(self):
        assert self.stop() == 0
        self.start()

    def read_log(self):
        return self.log_path.read_text()

    def connect(self, node_name):
        return NodeClient(self.data_directory, node_name, TIMEOUT_S)

    def get_status(self):
        return MeshClient(self.data_directory).get_status()

    def run_drill(self, action, *node_names):
        return MeshClient(self.data_directory).run_drill(action, node_names)

    def get_process(self, node_name):
        return next(node for node in self.get_status().nodes if node.name == node_name)

    def signal_node(self, node_name, signal_number):
        os.kill(self.get_process(node_name).pid, signal_number)


def create_backup(mesh, path):
    mesh.stop()
    shutil.copytree(mesh.data_directory, path, ignore=shutil.ignore_patterns("*.sock"))
    mesh.start()


def restore_backup(mesh, path):
    mesh.stop()
    shutil.rmtree(mesh.data_directory)
    path.rename(mesh.data_directory)
    mesh.start()


@pytest.fixture
def live_mesh(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        yield mesh
