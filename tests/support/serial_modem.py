"""A live mesh with emulated modems, and `cellmesh node` on one of them."""

import signal
import subprocess

from cellmesh.client import NodeClient
from cellmesh.client.directory import DataDirectory
from tests.support.live_mesh import (
    SCENARIO_TOML,
    TIMEOUT_S,
    LiveMesh,
    start_cellmesh,
    stop_process,
    write_test_scenario,
)


def write_modem_scenario(directory, preset="MediumFast", **contents_by_stem):
    write_test_scenario(directory, **contents_by_stem)
    (directory / "scenario.toml").write_text(f'{SCENARIO_TOML}[radio]\npreset = "{preset}"\n')
    return directory


def create_modem_mesh(directory, *modem_names, **scenario_options):
    scenario = write_modem_scenario(directory / "scenario", **scenario_options)
    return LiveMesh(directory, scenario, 1, [f"--modem={name}" for name in modem_names])


def get_port_path(mesh, name):
    directory = DataDirectory(mesh.data_directory)
    return directory.get_modem_port_path(directory.read_manifest().get_address(name))


def run_cellmesh(*arguments):
    """Return the exit status and all output."""
    process = start_cellmesh(*arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        output = process.communicate(timeout=TIMEOUT_S)[0]
    finally:
        process.kill()
    return process.returncode, output


class SerialRadio:
    """It is provisioned at construction. As a context manager, it runs `cellmesh node`."""

    def __init__(self, mesh, name):
        self.name = name
        self.data_directory = mesh.data_directory.with_name(f"radio-{name}")
        self.log_path = mesh.log_path.with_name(f"radio-{name}.log")
        self.port_path = get_port_path(mesh, name)
        self.process = None
        arguments = ("--data-directory", mesh.data_directory, "--output", self.data_directory)
        status, output = run_cellmesh("provision", name, *arguments)
        assert status == 0, output

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception_info):
        self.stop(signal.SIGKILL)
        assert "Traceback" not in self.read_log(), self.read_log()

    def start(self):
        with self.log_path.open("a") as log:
            self.process = start_cellmesh(
                *("node", "--data-directory", self.data_directory, "--serial", self.port_path),
                stdout=subprocess.PIPE,
                stderr=log,
            )
        while "Ctrl-C" not in (line := self.process.stdout.readline()):
            assert line, self.read_log()

    def stop(self, signal_number=signal.SIGTERM):
        self.process.stdout.close()
        return stop_process(self.process, signal_number)

    def read_log(self):
        return self.log_path.read_text()

    def connect(self):
        return NodeClient(self.data_directory, self.name, TIMEOUT_S)
