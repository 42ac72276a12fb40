"""The background load: periodic writes, random messages and the observers' polls.

The load is uneven: senders follow Zipf's law, and half of the direct messages go to one radio.
"""

import random
import sched
import statistics
import threading
from collections.abc import Callable

from audit.clients import RecordingClient
from audit.layout import NodeLayout
from audit.record import Recorder

POSITION_PERIOD_S = 30
TELEMETRY_PERIOD_S = 120
_URGENT_PROBABILITY = 0.03
_CONFIRM_PROBABILITY = 0.03
_TEXTS = (
    "",
    "copy",
    "Spot fire 200 m east of the ridge, need one engine",
    "Agua baja, volvemos en 15 minutos 🚒",
    "Structure group has finished on the north road and is moving to the bridge unless needed",
)


class Load:
    def __init__(
        self,
        nodes: list[NodeLayout],
        recorder: Recorder,
        seed: int,
        poll_period_s: float,
        coordinator_name: str,
    ) -> None:
        self.is_writing = True
        self.stop_event = threading.Event()
        self._recorder = recorder
        self._seed = seed
        self._poll_period_s = poll_period_s
        self._radio_names = [node.name for node in nodes if not node.is_repeater]
        # Messages an hour in the whole mesh: 140 with 30 radios, and 500 with 600.
        self._message_period_s = 3600 / (120 / len(self._radio_names) + 0.63)
        self._coordinator_name = coordinator_name
        names = random.Random(f"{seed}/ranks").sample(self._radio_names, len(self._radio_names))
        mean_weight = statistics.fmean(1 / rank for rank in range(1, len(names) + 1))
        self._rate_factors = {name: 1 / rank / mean_weight for rank, name in enumerate(names, 1)}

    def run_node(self, node: NodeLayout, client: RecordingClient, removed_names: list[str]) -> None:
        rng = random.Random(f"{self._seed}/load/{node.name}")
        get_time_s = self._recorder.get_time_s
        scheduler = sched.scheduler(get_time_s, self._recorder.sleep_for)

        def repeat_action(action: Callable[[], object], period_s: float, is_random: bool) -> None:
            def run_action() -> None:
                if not self.stop_event.is_set():
                    delay_s = rng.expovariate(1 / period_s) if is_random else period_s
                    scheduler.enter(delay_s, 0, run_action)
                    action()

            scheduler.enter(rng.uniform(0, period_s * (1 + is_random)), 0, run_action)

        def repeat_write(write: Callable[[], object], period_s: float, is_random: bool) -> None:
            repeat_action(lambda: self.is_writing and write(), period_s, is_random)

        def write_position() -> None:
            client.write_cell("position", node.get_position(get_time_s()))

        def write_telemetry() -> None:
            battery_percent = max(0, 100 - int(get_time_s() + battery_offset_s) // 360)
            temperature_c = 20 + (rng.random() < 0.2)
            client.write_cell(
                "telemetry", {"battery_percent": battery_percent, "temperature_c": temperature_c}
            )

        def send_message() -> None:
            peer = rng.choice([name for name in self._radio_names if name != node.name])
            busy_peer = peer if node.name == self._coordinator_name else self._coordinator_name
            client.send_message(
                rng.choice([*node.channels, peer, busy_peer]),
                rng.choice(_TEXTS),
                urgent=rng.random() < _URGENT_PROBABILITY,
                confirm=rng.random() < _CONFIRM_PROBABILITY,
            )

        battery_offset_s = rng.uniform(0, 7200)
        repeat_write(write_telemetry, TELEMETRY_PERIOD_S, False)
        if not node.is_repeater:
            period_s = self._message_period_s
            repeat_write(write_position, POSITION_PERIOD_S, False)
            repeat_write(send_message, period_s / self._rate_factors[node.name], True)
            repeat_write(lambda: client.write_unique_text("status"), 3 * period_s, True)
            repeat_write(lambda: client.write_unique_text("display_name"), 12 * period_s, True)
        if client.is_observer:
            repeat_action(lambda: client.poll_views(removed_names), self._poll_period_s, False)
        scheduler.run()
