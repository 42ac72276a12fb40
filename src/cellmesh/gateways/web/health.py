"""The state of the mesh, as far as one node can measure it. Durations are mesh seconds."""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence

from msgspec import Struct

from cellmesh.client.model import NodeInfo
from cellmesh.gateways.web.message_entry import MessageEntry
from cellmesh.gateways.web.radio_record import Sighting

# The maximum leaves five minutes before a gone report. It also applies until the cycle is known.
MIN_OVERDUE_THRESHOLD_S = 120
MAX_OVERDUE_THRESHOLD_S = 600
OVERDUE_CYCLE_COUNT = 1.5  # See journal/mesh-health.md.
CYCLE_QUANTILE = 0.9
CYCLE_WINDOW_S = 1800
CHANNEL_WINDOW_S = 300
DELAY_WINDOW_S = 900


class Cadence(Struct, frozen=True):
    cycle_s: float | None = None  # The age that a running radio's evidence reaches.
    overdue_threshold_s: float = MAX_OVERDUE_THRESHOLD_S


class Health(Struct, frozen=True):
    """None means unknown."""

    radios: Cadence = Cadence()
    repeaters: Cadence = Cadence()
    channel_use: float | None = None  # The share of time with a frame that it decoded or sent.
    transmit_use: float | None = None
    median_heard_age_s: float | None = None  # Of the other radios that are alive.
    p95_heard_age_s: float | None = None
    unfinished_message_count: int | None = None  # The node's own.
    oldest_unfinished_age_s: float | None = None
    max_message_delay_s: float | None = None  # Of those that arrived within `DELAY_WINDOW_S`.

    def get_cadence(self, sighting: Sighting) -> Cadence:
        return self.repeaters if sighting.kind == "repeater" else self.radios


class HealthMonitor:
    """Serves one connection to the node."""

    def __init__(self, info: NodeInfo) -> None:
        self._start_uptime_s = info.uptime_s
        self._infos = deque([info])
        self._heard_times: dict[int, float] = {}  # By address, as is the next.
        # (uptime, the age that the evidence had when newer arrived), in descending order of age.
        self._peak_ages: dict[int, deque[tuple[float, float]]] = defaultdict(deque)

    def measure_health(
        self,
        info: NodeInfo,
        now: float,
        sightings: Iterable[Sighting],
        entries: Iterable[MessageEntry],
    ) -> Health:
        """Call after each poll. `now` is the real Unix time."""
        others = [s for s in sightings if s.state == "alive" and s.address != info.address]
        for sighting in others:
            self._record_evidence(info, now, sighting)
        heard_ages_s = [each.compute_heard_age_s(now, info.speed) for each in others]
        unfinished_ages_s, delays_s = [], []
        for entry in entries:
            age_s = max(0, now - entry.timestamp) * info.speed
            if entry.is_unfinished():
                unfinished_ages_s.append(age_s)
            elif entry.state == "received" and entry.sent_at and age_s <= DELAY_WINDOW_S:
                delays_s.append((entry.timestamp - entry.sent_at) * info.speed)
        return Health(
            self._compute_cadence(info, [each for each in others if each.kind != "repeater"]),
            self._compute_cadence(info, [each for each in others if each.kind == "repeater"]),
            *self._measure_channel_use(info),
            _get_quantile(heard_ages_s, 0.5),
            _get_quantile(heard_ages_s, 0.95),
            len(unfinished_ages_s),
            max(unfinished_ages_s, default=None),
            max(delays_s, default=None),
        )

    def _record_evidence(self, info: NodeInfo, now: float, sighting: Sighting) -> None:
        """Only a silence that has ended counts, so a dead radio does not raise the threshold."""
        peak_ages = self._peak_ages[sighting.address]
        heard_at = self._heard_times.get(sighting.address)
        if sighting.heard_at is not None and sighting.heard_at != heard_at:
            self._heard_times[sighting.address] = sighting.heard_at
            if heard_at is not None:
                age_s = (now - heard_at) * info.speed
                while peak_ages and peak_ages[-1][1] <= age_s:
                    peak_ages.pop()
                peak_ages.append((info.uptime_s, age_s))
        while peak_ages and peak_ages[0][0] < info.uptime_s - CYCLE_WINDOW_S:
            peak_ages.popleft()

    def _compute_cadence(self, info: NodeInfo, sightings: Sequence[Sighting]) -> Cadence:
        """Each radio counts once, with its longest silence: a neighbour is heard far more often."""
        peaks = (self._peak_ages[each.address] for each in sightings)
        cycle_s = _get_quantile([each[0][1] for each in peaks if each], CYCLE_QUANTILE)
        if cycle_s is None or info.uptime_s - self._start_uptime_s < MAX_OVERDUE_THRESHOLD_S:
            return Cadence()  # So far, only the short silences can have ended.
        threshold_s = 60 * math.ceil(OVERDUE_CYCLE_COUNT * cycle_s / 60)
        threshold_s = min(MAX_OVERDUE_THRESHOLD_S, max(MIN_OVERDUE_THRESHOLD_S, threshold_s))
        return Cadence(cycle_s, threshold_s)

    def _measure_channel_use(self, info: NodeInfo) -> tuple[float | None, float | None]:
        self._infos.append(info)
        while self._infos[1].uptime_s <= info.uptime_s - CHANNEL_WINDOW_S:
            self._infos.popleft()
        first = self._infos[0]
        if (duration_s := info.uptime_s - first.uptime_s) < CHANNEL_WINDOW_S / 10:
            return None, None
        transmit_use = (info.transmitted_airtime_s - first.transmitted_airtime_s) / duration_s
        receive_use = (info.received_airtime_s - first.received_airtime_s) / duration_s
        return receive_use + transmit_use, transmit_use


def _get_quantile(values: Sequence[float], quantile: float) -> float | None:
    """Use the nearest rank."""
    return sorted(values)[math.ceil(quantile * len(values)) - 1] if values else None
