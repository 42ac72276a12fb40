"""What a node learns about its links from the frames that it accepts."""

from dataclasses import dataclass

from alternatives.rooted.context import DISTANT_PAST_US, NodeContext
from alternatives.rooted.mail.directory import Directory
from alternatives.rooted.wire.frames import MAX_POWER_REDUCTION_DB, MAX_SCORE, POWER_STEP_DB, Route

NEIGHBOUR_TIMEOUT_S = 480
EXPIRY_SHARE = 0.4
CROWD_SIZE = 40  # In a larger mesh, a repeater is polled seldom and so is remembered for longer.
RECENT_S = 40
RECENT_SMOOTHING = 0.35
STALE_SMOOTHING = 0.8
SAMPLE_COUNT = 5
MOVEMENT_DEVIATION_DB = 7  # Fading rarely explains a larger change.
SINGLE_SAMPLE_PENALTY_DB = 3
SILENCE_PER_PENALTY_DB_S = 20
RELAY_SILENCE_FACTOR = 2.5
MAX_SILENCE_PENALTY_DB = 4
REPEATER_POWER_ADVANTAGE_DB = 5
MAX_RADIO_SCORE = 31
REPEATER_BASE_SCORE = 64
MAX_SCORED_MARGIN_DB = 22


@dataclass(slots=True, eq=False)
class Neighbour:
    address: int
    is_repeater: bool
    margin_db: float  # Smoothed received power above the sensitivity, at its full power.
    heard_us: int
    route: Route | None = None
    route_us: int = DISTANT_PAST_US
    mean_margin_db: float = 0  # Over the last `sample_count` frames; it varies less.
    sample_count: int = 0
    failure_count: int = 0  # Frames to it that went unanswered since its last answer.


class Neighbours:
    def __init__(self, context: NodeContext, directory: Directory) -> None:
        self._context = context
        self._directory = directory
        self._recent_us = context.scale_delay_us(RECENT_S)
        self._silence_unit_us = context.scale_delay_us(SILENCE_PER_PENALTY_DB_S)
        self.table: dict[int, Neighbour] = {}

    def note_frame(self, sender: int, full_power_rssi_dbm: int, now_us: int) -> Neighbour:
        margin_db = full_power_rssi_dbm - self._context.radio.sensitivity_dbm
        neighbour = self.table.get(sender)
        if neighbour is None:
            is_repeater = self._directory.is_repeater(sender)
            neighbour = self.table[sender] = Neighbour(sender, is_repeater, margin_db, now_us)
        else:
            is_fixed = neighbour.is_repeater and self._context.is_repeater
            is_recent = is_fixed or now_us - neighbour.heard_us < self._recent_us
            weight = RECENT_SMOOTHING if is_recent else STALE_SMOOTHING
            neighbour.margin_db += weight * (margin_db - neighbour.margin_db)
            neighbour.heard_us = now_us
        deviation_db = margin_db - neighbour.mean_margin_db
        has_moved = abs(deviation_db) > MOVEMENT_DEVIATION_DB
        neighbour.sample_count = min(neighbour.sample_count + 1, 2 if has_moved else SAMPLE_COUNT)
        neighbour.mean_margin_db += deviation_db / neighbour.sample_count
        return neighbour

    def expire_neighbours(self, now_us: int) -> None:
        timeout_us = self._context.scale_delay_us(NEIGHBOUR_TIMEOUT_S)
        is_fixed = self._context.is_repeater and len(self.table) > CROWD_SIZE
        self.table = {
            address: each
            for address, each in self.table.items()
            if now_us - each.heard_us
            < timeout_us * (2 if is_fixed and each.is_repeater else EXPIRY_SHARE)
        }
        for neighbour in self.table.values():
            neighbour.failure_count //= 2

    def get_two_way_margin_db(self, neighbour: Neighbour) -> float:
        if neighbour.is_repeater and not self._context.is_repeater:
            return neighbour.margin_db - REPEATER_POWER_ADVANTAGE_DB
        return neighbour.margin_db

    def estimate_link_margin_db(self, neighbour: Neighbour, now_us: int) -> float:
        """Return a cautious two-way margin. Only a weak link's strongest frames are measured."""
        silence_db = (now_us - neighbour.heard_us) / self._silence_unit_us
        if neighbour.route is not None and neighbour.route.is_relay:  # It sends more often.
            silence_db *= RELAY_SILENCE_FACTOR
        is_stronger = neighbour.is_repeater and not self._context.is_repeater
        return (
            neighbour.mean_margin_db
            - REPEATER_POWER_ADVANTAGE_DB * is_stronger
            - SINGLE_SAMPLE_PENALTY_DB / neighbour.sample_count
            - min(silence_db, MAX_SILENCE_PENALTY_DB)
        )

    def get_power_reduction_db(self, neighbour: Neighbour, target_margin_db: float) -> int:
        """Return the reduction with which a frame reaches `neighbour` at `target_margin_db`."""
        advantage = self._context.is_repeater - neighbour.is_repeater
        margin_db = neighbour.margin_db + REPEATER_POWER_ADVANTAGE_DB * advantage
        step_count = int((margin_db - target_margin_db) // POWER_STEP_DB)
        return min(max(0, step_count * POWER_STEP_DB), MAX_POWER_REDUCTION_DB)

    def compute_score(self) -> int:
        """Return this node's merit as root. Central, high repeaters hear the others best."""
        if not self._context.is_repeater:
            return min(MAX_RADIO_SCORE, 1 + int(3 * len(self.table) ** 0.5))
        margins_db = sum(
            min(each.margin_db, MAX_SCORED_MARGIN_DB) if each.is_repeater else 1
            for each in self.table.values()
        )
        return min(MAX_SCORE, REPEATER_BASE_SCORE + int(5 * max(margins_db, 0) ** 0.5))
