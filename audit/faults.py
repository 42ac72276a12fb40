"""Fault sequences. Each worker owns its nodes, so that workers can overlap freely."""

import random
from collections.abc import Callable

from audit.checks.messages import RING_SIZE
from audit.clients import RecordingClient
from audit.mesh import Mesh
from audit.record import Recorder

_ACKNOWLEDGEMENT_TIMEOUT_S = 60
_FLAG_PROBABILITY = 0.1  # Of an urgent message, of one with `confirm`, and of an emergency write.
_PLACE_PROBABILITY = 0.25


class FaultWorker:
    def __init__(
        self,
        mesh: Mesh,
        recorder: Recorder,
        clients: list[RecordingClient],
        recipients: list[str],
        rng: random.Random,
    ) -> None:
        self._mesh = mesh
        self._recorder = recorder
        self._clients = clients
        self._recipients = recipients
        self._rng = rng

    def repeat_faults(self, first_index: int, end_s: float) -> None:
        """Cycle through the recoverable faults, and start none after `end_s`."""
        faults: list[Callable[[RecordingClient], None]] = [
            self._kill_node,
            self._restore_node,
            self._pause_node,
            self._wipe_node,
            self._partition_nodes,
            self._stop_node,
            self._wipe_isolated_node,
            self._kill_channel,
        ]
        index = first_index
        while self._recorder.get_time_s() < end_s:
            faults[index % len(faults)](self._rng.choice(self._clients))
            index += 1
            self._sleep_between(20, 60)

    def remove_nodes(self) -> None:
        """Destroy one node with its disk after an acknowledgement, and stop another for good."""
        destroyed, stopped = self._clients
        destroyed.write_emergency(True)
        destroyed.write_place(1)
        self._write_and_wait(destroyed)
        self._mesh.run_drill("kill", destroyed.name)
        self._mesh.wipe_disk(destroyed.name)
        self._mesh.run_drill("stop", stopped.name)

    def overflow_ring(self, end_s: float) -> None:
        """Fill an isolated sender's ring, then move it on while the recipient is still away."""
        sender, reader = self._clients
        self._mesh.run_drill("partition", reader.name)
        self._mesh.run_drill("partition", sender.name)
        self._sleep_between(5, 10)
        for _ in range(RING_SIZE + 2):
            sender.send_message(reader.name)
        self._mesh.run_drill("heal", sender.name)
        sent_count = 0
        while sent_count < 8 and self._recorder.get_time_s() < end_s:
            self._sleep_between(10, 20)
            sent_count += sender.send_message(reader.name) is not None
        self._sleep_between(30, 60)
        self._mesh.run_drill("heal", reader.name)

    def restart_repeaters(self, end_s: float) -> None:
        while self._recorder.get_time_s() < end_s:
            self._sleep_between(100, 200)
            name = self._rng.choice(self._clients).name
            self._mesh.run_drill("kill", name)
            self._sleep_between(10, 90)
            self._mesh.run_drill("start", name)

    def _kill_node(self, client: RecordingClient) -> None:
        self._write_and_wait(client)
        self._write_values(client)  # Still pending at the kill.
        self._mesh.run_drill("kill", client.name)
        self._restart_node(client)

    def _stop_node(self, client: RecordingClient) -> None:
        self._write_values(client)
        self._mesh.run_drill("stop", client.name)
        self._restart_node(client)

    def _pause_node(self, client: RecordingClient) -> None:
        self._write_values(client)
        self._mesh.pause_node(client.name, self._rng.uniform(10, 150))

    def _wipe_node(self, client: RecordingClient) -> None:
        self._write_and_wait(client)
        self._mesh.run_drill("kill", client.name)
        self._mesh.wipe_disk(client.name)
        self._restart_node(client)

    def _wipe_isolated_node(self, client: RecordingClient) -> None:
        self._write_and_wait(client)
        self._mesh.run_drill("kill", client.name)
        self._mesh.wipe_disk(client.name)
        self._mesh.run_drill("partition", client.name)
        self._restart_node(client)
        self._sleep_between(20, 60)
        self._mesh.run_drill("heal", client.name)

    def _restore_node(self, client: RecordingClient) -> None:
        self._write_values(client)
        self._mesh.run_drill("kill", client.name)
        self._mesh.snapshot_disk(client.name)
        self._mesh.run_drill("start", client.name)
        self._sleep_between(10, 30)
        self._write_and_wait(client)
        self._mesh.run_drill("kill", client.name)
        self._mesh.restore_disk(client.name)
        self._restart_node(client)

    def _partition_nodes(self, client: RecordingClient) -> None:
        names = [member.name for member in self._clients]
        self._mesh.run_drill("partition", *names)
        self._write_values(client)
        self._sleep_between(40, 160)
        self._mesh.run_drill("heal", *names)

    def _kill_channel(self, client: RecordingClient) -> None:
        self._write_values(client)
        self._sleep_between(0, 3)
        self._mesh.kill_channel()

    def _restart_node(self, client: RecordingClient) -> None:
        self._sleep_between(1, 60)
        self._mesh.run_drill("start", client.name)
        self._sleep_between(3, 20)
        if self._rng.random() < 0.7:  # Otherwise the republished values stay current.
            self._write_values(client)

    def _write_values(self, client: RecordingClient) -> str | None:
        """Return the id of the sent message."""
        client.write_unique_text("status")
        recipients = [name for name in self._recipients if name != client.name]
        urgent, confirm, has_emergency = (self._rng.random() < _FLAG_PROBABILITY for _ in range(3))
        if has_emergency:
            client.write_emergency(self._rng.random() < 0.6)
        if self._rng.random() < _PLACE_PROBABILITY:
            client.write_place(self._rng.choice((0, 1, 1, 6)))
        message = client.send_message(self._rng.choice(recipients), "", urgent, confirm)
        return message.message_id if message else None

    def _write_and_wait(self, client: RecordingClient) -> None:
        message_id = self._write_values(client)
        deadline_s = self._recorder.get_time_s() + _ACKNOWLEDGEMENT_TIMEOUT_S
        while (
            message_id not in client.acknowledged_ids and self._recorder.get_time_s() < deadline_s
        ):
            self._recorder.sleep_for(0.1)

    def _sleep_between(self, minimum_s: float, maximum_s: float) -> None:
        self._recorder.sleep_for(self._rng.uniform(minimum_s, maximum_s))
