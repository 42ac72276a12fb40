"""Runs `cellmesh up`, applies faults to its processes and disks, and records them."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import astuple

from audit.layout import CELLMESH_COMMAND
from audit.record import Action, Fault, Recorder
from cellmesh.client import MeshClient
from cellmesh.client.model import MeshStatus, TransmissionCounts
from cellmesh.client.requests import DrillAction

_POLL_INTERVAL_S = 0.05


class Mesh:
    def __init__(self, directory: Path, node_names: list[str], recorder: Recorder) -> None:
        self.data_directory = directory / "mesh"
        self.ready_event = threading.Event()
        self._directory = directory
        self._node_names = node_names
        self._recorder = recorder
        self._launcher: subprocess.Popen[str] | None = None
        self._ended_channel_counts: list[TransmissionCounts] = []
        self._channel_lock = threading.Lock()

    def launch(self) -> None:
        log_path = self._directory / "mesh.log"
        command = [*CELLMESH_COMMAND, "up", str(self._directory / "scenario")]
        command += ["--data-directory", str(self.data_directory)]
        command += ["--speed", str(self._recorder.speed)]
        with self._record_fault("start", self._node_names), log_path.open("a") as log:
            self._launcher = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log, text=True
            )
            assert self._launcher.stdout
            if not any("Ctrl-C" in line for line in self._launcher.stdout):
                raise RuntimeError(f"`cellmesh up` exited before it was ready; see {log_path}")
        self.ready_event.set()

    def terminate(self) -> None:
        if self._launcher:
            self._launcher.terminate()
            self._launcher.communicate()

    def kill_launcher(self) -> None:
        """Return once the launcher's death has ended every node process."""
        assert self._launcher
        status = self.get_status()
        pids = [node.pid for node in status.nodes if node.pid]
        self._ended_channel_counts.append(status.transmission_counts)
        self.ready_event.clear()
        with self._record_fault("kill", self._node_names):
            self._launcher.kill()
            self._launcher.communicate()
            while _is_any_process_running(pids):
                time.sleep(_POLL_INTERVAL_S)

    def kill_channel(self) -> None:
        """Return once the launcher has started another channel process."""
        with self._channel_lock:
            status = self.get_status()
            if not status.channel_pid:
                return
            self._ended_channel_counts.append(status.transmission_counts)
            with self._record_fault("kill_channel", []):
                os.kill(status.channel_pid, signal.SIGKILL)
            while self.get_status().channel_pid in (None, status.channel_pid):
                time.sleep(_POLL_INTERVAL_S)

    def count_transmissions(self) -> TransmissionCounts:
        """Return the sum over all channel processes so far."""
        counts = [*self._ended_channel_counts, self.get_status().transmission_counts]
        return TransmissionCounts(*map(sum, zip(*map(astuple, counts), strict=True)))

    def get_status(self) -> MeshStatus:
        return MeshClient(self.data_directory).get_status()

    def run_drill(self, action: DrillAction, *names: str) -> None:
        with self._record_fault(action, names):
            MeshClient(self.data_directory).run_drill(action, names)

    def pause_node(self, name: str, duration_s: float) -> None:
        pid = self.get_status().nodes[self._node_names.index(name)].pid
        if pid is None:
            return  # The checks report the unexpected exit.
        with self._record_fault("pause", [name]):
            os.kill(pid, signal.SIGSTOP)
        self._recorder.sleep_for(duration_s)
        with self._record_fault("resume", [name]):
            os.kill(pid, signal.SIGCONT)

    def wipe_disk(self, name: str) -> None:
        with self._record_fault("wipe", [name]):
            shutil.rmtree(self._get_store_directory(name))

    def snapshot_disk(self, name: str) -> None:
        with self._record_fault("snapshot", [name]):
            shutil.copytree(self._get_store_directory(name), self._get_snapshot_directory(name))

    def restore_disk(self, name: str) -> None:
        with self._record_fault("restore", [name]):
            shutil.rmtree(self._get_store_directory(name))
            self._get_snapshot_directory(name).rename(self._get_store_directory(name))

    def _get_store_directory(self, name: str) -> Path:
        return self.data_directory / "nodes" / str(self._node_names.index(name))

    def _get_snapshot_directory(self, name: str) -> Path:
        return self._directory / f"snapshot-{self._node_names.index(name)}"

    @contextlib.contextmanager
    def _record_fault(self, action: Action, names: Sequence[str]) -> Iterator[None]:
        start_s = self._recorder.get_time_s()
        yield
        self._recorder.add_event(Fault(action, list(names), start_s, self._recorder.get_time_s()))


def _is_any_process_running(pids: list[int]) -> bool:
    command = ["ps", "-o", "stat=", "-p", ",".join(map(str, pids))]
    states = subprocess.run(command, capture_output=True, text=True).stdout.split()
    return any(not state.startswith("Z") for state in states)
