"""Drives one audit through its phases and writes the record."""

import random
import resource
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.checks.deliveries import DELIVERY_TIMEOUT_S
from audit.clients import RecordingClient
from audit.faults import FaultWorker
from audit.layout import NodeLayout, prepare_scenario
from audit.load import Load
from audit.mesh import Mesh
from audit.peak import Peak
from audit.record import Header, Phase, PhaseName, Recorder, Write

RECORD_NAME = "record.jsonl"
_MIN_RADIO_COUNT = 17
_MAX_OBSERVER_COUNT = 32
_FAULT_WORKER_COUNT = 4
_STEADY_DURATION_S = 240
_FAULT_DURATION_S = 1050  # Exceeds the 15.5 minutes after which a destroyed node must be gone.
_PARTITION_DURATION_S = 180


def record_audit(source: str, directory: Path, seed: int, speed: float | None) -> None:
    nodes = prepare_scenario(source, directory / "scenario")
    if sum(not node.is_repeater for node in nodes) < _MIN_RADIO_COUNT:
        sys.exit(f"scenario {source!r} has fewer than {_MIN_RADIO_COUNT} radios")
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    recorder = Recorder(directory / RECORD_NAME, speed or min(12, 3200 / len(nodes)), time.time())
    channels_by_node = {node.name: node.channels for node in nodes}
    walk_in_names = tuple(node.name for node in nodes if node.is_walk_in)
    recorder.add_event(
        Header(
            source, seed, recorder.speed, recorder.origin_unix_s, channels_by_node, walk_in_names
        )
    )
    for node in nodes:
        if node.is_repeater:  # The launcher writes this position at each boot.
            recorder.add_event(Write(node.name, "position", node.position, 0, 0, "unknown"))
    mesh = Mesh(directory, list(channels_by_node), recorder)
    try:
        mesh.launch()
        _Driver(nodes, mesh, recorder, seed).run_phases()
    finally:
        recorder.close()
        mesh.terminate()


class _Driver:
    def __init__(self, nodes: list[NodeLayout], mesh: Mesh, recorder: Recorder, seed: int) -> None:
        self._nodes = nodes
        self._mesh = mesh
        self._recorder = recorder
        self._rng = random.Random(seed)
        radios = [node.name for node in nodes if not node.is_repeater]
        repeaters = [node.name for node in nodes if node.is_repeater]
        self._repeaters = self._rng.sample(repeaters, min(len(repeaters), 2))
        self._radios = self._rng.sample(radios, min(len(radios), _MAX_OBSERVER_COUNT - 2))
        observers = {*self._radios, *self._repeaters}
        self._clients = {
            node.name: RecordingClient(
                mesh.data_directory, node.name, recorder, node.name in observers
            )
            for node in nodes
        }
        coordinator_name = self._radios[-1]  # No fault worker has it.
        self._load = Load(nodes, recorder, seed, 5 + len(nodes) / 40, coordinator_name)
        others = [self._clients[name] for name in radios if name != coordinator_name]
        self._peak = Peak(
            mesh, recorder, self._clients[coordinator_name], others, random.Random(f"{seed}/peak")
        )
        self._startup_duration_s = 300 + 0.9 * len(nodes)

    def run_phases(self) -> None:
        end_event = threading.Event()
        for node in self._nodes:
            client = self._clients[node.name]
            _start_thread(client.follow_node, self._mesh.ready_event, end_event)
            _start_thread(self._load.run_node, node, client, self._radios[:2])
        self._recorder.sleep_for(self._startup_duration_s)
        self._start_phase("steady")
        self._recorder.sleep_for(_STEADY_DURATION_S)
        self._start_phase("faults")
        self._run_faults()
        self._start_phase("peak")
        self._peak.kill_channel_in_burst()
        self._peak.kill_launcher_in_burst()
        self._mesh.launch()
        self._start_phase("recovery")
        self._recorder.sleep_for(self._startup_duration_s - _PARTITION_DURATION_S / 2)
        by_longitude = sorted(self._nodes, key=lambda node: node.position["longitude"])
        western_names = [node.name for node in by_longitude[: len(by_longitude) // 3]]
        self._mesh.run_drill("partition", *western_names)
        self._recorder.sleep_for(_PARTITION_DURATION_S)
        self._load.is_writing = False
        self._mesh.run_drill("heal", *western_names)
        self._start_phase("quiet")
        self._recorder.sleep_for(DELIVERY_TIMEOUT_S)
        self._start_phase("end")
        self._load.stop_event.set()
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda client: client.poll_views(()), self._clients.values()))
        end_event.set()

    def _run_faults(self) -> None:
        end_s = self._recorder.get_time_s() + _FAULT_DURATION_S
        last_start_s = end_s - 200
        with ThreadPoolExecutor(_FAULT_WORKER_COUNT + 3) as executor:
            futures = [
                executor.submit(self._create_worker(self._radios[:2]).remove_nodes),
                executor.submit(self._create_worker(self._radios[2:4]).overflow_ring, last_start_s),
            ]
            if self._repeaters:
                worker = self._create_worker(self._repeaters)
                futures.append(executor.submit(worker.restart_repeaters, last_start_s - 100))
            for index in range(_FAULT_WORKER_COUNT):
                worker = self._create_worker(self._radios[4 + 3 * index : 7 + 3 * index])
                futures.append(executor.submit(worker.repeat_faults, 2 * index, last_start_s))
        for future in futures:
            future.result()
        self._recorder.sleep_for(end_s - self._recorder.get_time_s())

    def _create_worker(self, names: list[str]) -> FaultWorker:
        clients = [self._clients[name] for name in names]
        recipients = self._radios[2:] + ["#all"] * 8
        rng = random.Random(self._rng.random())
        return FaultWorker(self._mesh, self._recorder, clients, recipients, rng)

    def _start_phase(self, name: PhaseName) -> None:
        time_s = self._recorder.get_time_s()
        counts = self._mesh.count_transmissions()
        self._recorder.add_event(Phase(name, time_s, counts))
        print(f"{time_s:5.0f} s: {name}; {counts}", flush=True)


def _start_thread(target: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()
