"""The relays, and the radios that offer to relay, that this node hears."""

import math
import statistics
from dataclasses import dataclass

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.wire.frames import Route, TurnUsage

MARGIN_SMOOTHING = 0.25  # Averages 7 frames, which reduces fading of 3 dB to about 1 dB.
PATH_LOSS_DB_PER_DECADE = 40  # Over ground. It only has to order the relays by distance.
CAPTURE_DB = 6
MAX_RECEPTION_SHARE = 0.95
SHARE_DECIMALS = 3  # Processors differ in the last bits of a logarithm.
NEARNESS_SCALE = 1.7  # The range of a relay, as a multiple of the median distance of those heard.
MIN_NEARNESS = 0.1  # Two relays at the limit of their range still share some readers.
SINGLE_PATH_EXPOSURE = 0.25  # The share of turns that the relay after the next also receives.
GOOD_MARGIN_DB = 7  # Fading of 3 dB loses 1% of the frames at this margin.
ONE_WAY_MISSED_COUNT = 4  # Successive turns. After two, a relay has looked for another colour.
NEIGHBOUR_TIMEOUT_LAPS = 7  # A link that loses half of its frames times out once in 128 laps.


@dataclass(slots=True)
class Neighbour:
    margin_db: float  # Of its frames above the sensitivity.
    heard_us: int
    turn_us: int = DISTANT_PAST_US  # When this node last heard it in a turn.
    route: Route | None = None
    usage: TurnUsage | None = None
    usage_us: int = DISTANT_PAST_US
    failure_count: float = 0  # This node's reports that had no echo while it was the parent.
    missed_turn_count: int = 0  # This node's successive turns that it has reported as missed.
    delivery_ratio: float = 0.5  # The share of laps in which this node receives one of its turns.

    def is_one_way(self) -> bool:
        return self.missed_turn_count >= ONE_WAY_MISSED_COUNT

    def compute_interference(self) -> float:
        """Return how often this node's frames reach it. RSSI overrates a link that fades out."""
        return 1.0 if self.margin_db > GOOD_MARGIN_DB else self.delivery_ratio


class Neighbours(dict[int, Neighbour]):
    def __init__(self, turn_interval_us: int) -> None:
        self._turn_interval_us = turn_interval_us
        self.timeout_us = NEIGHBOUR_TIMEOUT_LAPS * turn_interval_us
        self._median_margin_db = 0.0

    def note_frame(self, sender: int, margin_db: float, now_us: int) -> Neighbour:
        neighbour = self.get(sender)
        if neighbour is None:
            neighbour = self[sender] = Neighbour(margin_db, now_us)
        neighbour.margin_db += MARGIN_SMOOTHING * (margin_db - neighbour.margin_db)
        neighbour.heard_us = now_us
        return neighbour

    def list_relays(self, now_us: int) -> dict[int, Neighbour]:
        since_us = now_us - self.timeout_us
        return {address: each for address, each in self.items() if each.turn_us > since_us}

    def update_delivery_ratios(self, now_us: int) -> None:
        """Take one sample of each relay. Call this about once in a lap."""
        since_us = now_us - 1.25 * self._turn_interval_us  # Laps differ in length.
        for relay in self.list_relays(now_us).values():
            is_received = relay.turn_us > since_us
            relay.delivery_ratio += (is_received - relay.delivery_ratio) / NEIGHBOUR_TIMEOUT_LAPS

    def update_median(self, now_us: int) -> None:
        if relays := self.list_relays(now_us).values():
            self._median_margin_db = statistics.median(relay.margin_db for relay in relays)

    def compute_distance(self, neighbour: Neighbour) -> float:
        """Return the neighbour's distance by RSSI, as a multiple of the median relay's."""
        return math.pow(
            10, (self._median_margin_db - neighbour.margin_db) / PATH_LOSS_DB_PER_DECADE
        )

    def compute_nearness(self, neighbour: Neighbour) -> float:
        """Return the share of this node's readers that the neighbour is taken to reach."""
        distance = self.compute_distance(neighbour) / NEARNESS_SCALE
        return MIN_NEARNESS + (1 - MIN_NEARNESS) * math.exp(-(distance**2))
