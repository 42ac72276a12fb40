"""The peak: an order, a burst of replies and calls for help, with a process killed in the midst."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from audit.checks.urgent import MAX_URGENT_BURST
from audit.clients import RecordingClient
from audit.mesh import Mesh
from audit.record import Recorder

_REPLY_SHARE = 1 / 8  # Of the radios, in each of the two bursts.
_CALLER_COUNT = 3
_BURST_DURATION_S = 30
_CALL_TIME_S = 20
_KILL_TIME_S = 23
_DRAIN_DURATION_S = 150  # Between the two bursts.


class Peak:
    def __init__(
        self,
        mesh: Mesh,
        recorder: Recorder,
        coordinator: RecordingClient,
        radios: list[RecordingClient],
        rng: random.Random,
    ) -> None:
        self._mesh = mesh
        self._recorder = recorder
        self._coordinator = coordinator
        self._radios = radios
        self._rng = rng

    def kill_channel_in_burst(self) -> None:
        self._run_burst(self._mesh.kill_channel)
        self._exceed_urgent_bound()
        self._recorder.sleep_for(_DRAIN_DURATION_S)

    def kill_launcher_in_burst(self) -> None:
        self._run_burst(self._mesh.kill_launcher)

    def _run_burst(self, kill_process: Callable[[], None]) -> None:
        radios, name = self._list_connected_radios(), self._coordinator.name
        repliers = self._rng.sample(radios, round(_REPLY_SHARE * len(radios)))
        callers = self._rng.sample(radios, _CALLER_COUNT)

        def send_reply(client: RecordingClient, delay_s: float) -> None:
            self._recorder.sleep_for(delay_s)
            client.send_message(name, "copy, pulling back")

        def call_for_help(client: RecordingClient, recipient: str) -> None:
            self._recorder.sleep_for(_CALL_TIME_S)
            client.send_message(recipient, "MAYDAY, two trapped", urgent=True)
            client.write_emergency(True)

        self._coordinator.send_message("#all", "Pull back to your safety zones", confirm=True)
        with ThreadPoolExecutor(len(repliers) + len(callers)) as executor:
            futures = [
                executor.submit(send_reply, client, self._rng.uniform(0, _BURST_DURATION_S))
                for client in repliers
            ]
            futures += [
                executor.submit(call_for_help, client, name if index else "#all")
                for index, client in enumerate(callers)
            ]
            self._recorder.sleep_for(_KILL_TIME_S)
            kill_process()
        for future in futures:
            future.result()

    def _exceed_urgent_bound(self) -> None:
        """The last message follows a restart, which must not reset the bound."""
        client = self._rng.choice(self._list_connected_radios())
        for _ in range(MAX_URGENT_BURST + 1):
            client.send_message(self._coordinator.name, urgent=True)
        self._mesh.run_drill("kill", client.name)
        self._mesh.run_drill("start", client.name)
        self._recorder.sleep_for(10)
        client.send_message(self._coordinator.name, urgent=True)

    def _list_connected_radios(self) -> list[RecordingClient]:
        return [client for client in self._radios if client.connected_event.is_set()]
