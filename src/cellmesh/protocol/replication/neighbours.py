"""What a node learns about its links from the frames that it accepts."""

import math
from dataclasses import dataclass

from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, NodeContext
from cellmesh.protocol.mail.directory import Directory
from cellmesh.protocol.replication.pace import Pace
from cellmesh.protocol.wire.frames import MAX_RANK, MAX_SCORE

NEIGHBOUR_TIMEOUT_US = 400 * SECOND_US
RANK_TIMEOUT_US = 150 * SECOND_US
ROUTE_REFRESH_US = 4 * SECOND_US
MARGIN_SMOOTHING = 0.4
REPEATER_POWER_ADVANTAGE_DB = 5
FAILURE_PENALTY_DB = 5
NEEDY_MEMORY_US = 90 * SECOND_US
NEAR_MARGIN_DB = 35
TREE_FAILURE_PENALTY_DB = 2  # Along a tree most failures are collisions.
SILENT_PARENT_COST = 10
MARGIN_DECAY_DB_PER_S = 0.04
# (least two-way margin in dB, cost of the link): about twice the expected transmission count.
LINK_COSTS = ((10, 2), (6, 3), (3, 5), (0, 8))
RELIABLE_LINK_COST = 3
WEAK_LINK_COST = 14
RADIO_FORWARDING_COST = 2
IDLE_RADIO_COST = 2.5
PARENT_ADVANTAGE = 1.2
CHILD_HOLD_US = 30 * SECOND_US  # For this long, a child cannot become the parent.
REPEATER_BASE_SCORE = 32
MAX_SCORED_MARGIN_DB = 30


@dataclass(slots=True)
class Neighbour:
    address: int
    is_repeater: bool
    margin_db: float  # Smoothed received power above the sensitivity.
    heard_us: int
    rank: int = MAX_RANK
    rank_us: int = DISTANT_PAST_US
    score: int = 0
    needy_us: int = DISTANT_PAST_US  # When it last sent a request.
    struggling_us: int = DISTANT_PAST_US  # When it last asked for a block, or escalated an offer.
    child_us: int = DISTANT_PAST_US  # When it last named this node as its next hop.
    relayed_us: int = DISTANT_PAST_US  # When it last sent a block unasked.
    leased_us: int = DISTANT_PAST_US  # The same, under a lease that is not about to expire.
    failure_count: int = 0  # Unanswered requests and offers since the last answer.


class Neighbours:
    def __init__(self, context: NodeContext, directory: Directory, pace: Pace) -> None:
        self._pace = pace
        self._context = context
        self._directory = directory
        self.table: dict[int, Neighbour] = {}
        self.repeater_count = 0
        self._route: tuple[int, Neighbour | None] = (MAX_RANK, None)
        self._route_expiry_us = DISTANT_PAST_US

    @property
    def last_rank(self) -> int:
        return self._route[0]

    def note_frame(self, sender: int, rssi_dbm: int, now_us: int, is_full_power: bool) -> Neighbour:
        margin_db = rssi_dbm - self._context.radio.sensitivity_dbm
        neighbour = self.table.get(sender)
        if neighbour is None:
            is_repeater = self._directory.is_repeater(sender)
            neighbour = self.table[sender] = Neighbour(sender, is_repeater, margin_db, now_us)
            self.repeater_count += is_repeater
        elif is_full_power:
            is_recent = now_us - neighbour.heard_us < 40 * SECOND_US
            is_fixed = neighbour.is_repeater and self._context.is_repeater
            weight = MARGIN_SMOOTHING if is_recent or is_fixed else 0.8
            neighbour.margin_db += weight * (margin_db - neighbour.margin_db)
        neighbour.heard_us = now_us
        return neighbour

    def note_rank(self, neighbour: Neighbour, rank: int, now_us: int) -> None:
        neighbour.rank, neighbour.rank_us = rank, now_us
        if rank + self._get_link_cost(neighbour) < self._route[0]:
            self._route_expiry_us = DISTANT_PAST_US

    def note_failure(self, address: int) -> None:
        if address in self.table:
            self.table[address].failure_count += 1
            self._route_expiry_us = DISTANT_PAST_US

    def forget_ranks(self) -> None:
        for neighbour in self.table.values():
            neighbour.rank_us = neighbour.child_us = DISTANT_PAST_US
        self._route_expiry_us = DISTANT_PAST_US

    def expire_neighbours(self, now_us: int) -> None:
        self.table = {
            address: neighbour
            for address, neighbour in self.table.items()
            if now_us - neighbour.heard_us < NEIGHBOUR_TIMEOUT_US
        }
        self.repeater_count = sum(neighbour.is_repeater for neighbour in self.table.values())
        for neighbour in self.table.values():
            neighbour.failure_count //= 2

    def get_route(self, now_us: int) -> tuple[int, Neighbour | None]:
        """Return the cost of the best known path to the sequencer, and its first hop."""
        if now_us >= self._route_expiry_us:
            self._route_expiry_us = now_us + ROUTE_REFRESH_US
            if self._pace.is_routed:
                self._route = self._choose_tree_route(now_us)
                return self._route
            self._route = min(
                (
                    (min(MAX_RANK, neighbour.rank + self._get_link_cost(neighbour)), neighbour)
                    for neighbour in self.table.values()
                    if now_us - neighbour.rank_us < RANK_TIMEOUT_US
                ),
                key=lambda route: (route[0], -route[1].margin_db),
                default=(MAX_RANK, None),
            )
        return self._route

    def count_needy_neighbours(self, now_us: int) -> int:
        """Count the near neighbours that have lately sent a request."""
        return sum(
            now_us - each.needy_us < NEEDY_MEMORY_US and each.margin_db >= NEAR_MARGIN_DB
            for each in self.table.values()
        )

    def has_detour_nearby(self, now_us: int) -> bool:
        """Return whether a neighbour would have a better route if it knew this node's rank."""
        rank = self.get_route(now_us)[0] + RADIO_FORWARDING_COST + IDLE_RADIO_COST
        return any(
            now_us - each.struggling_us < RANK_TIMEOUT_US
            or (now_us - each.rank_us < RANK_TIMEOUT_US and each.rank > rank + RELIABLE_LINK_COST)
            for each in self.table.values()
            if self._pace.is_large_tree
            and not each.is_repeater
            and 0 < each.margin_db < NEAR_MARGIN_DB
        )

    def choose_forwarder(self, now_us: int) -> Neighbour | None:
        """Return the best repeater, other than the sequencer, that reaches the sequencer."""
        return max(
            (each for each in self.table.values() if each.is_repeater and 0 < each.rank <= 3),
            key=lambda each: self.estimate_margin_db(each, now_us) - 4 * each.rank,
            default=None,
        )

    def estimate_margin_db(self, neighbour: Neighbour, now_us: int) -> float:
        """Return the two-way margin, less an allowance for movement since it was measured."""
        age_s = (now_us - neighbour.heard_us) / SECOND_US
        return self.get_two_way_margin_db(neighbour) - MARGIN_DECAY_DB_PER_S * age_s

    def get_two_way_margin_db(self, neighbour: Neighbour) -> float:
        penalty_db = TREE_FAILURE_PENALTY_DB if self._pace.is_routed else FAILURE_PENALTY_DB
        margin_db = neighbour.margin_db - penalty_db * neighbour.failure_count
        if neighbour.is_repeater and not self._context.is_repeater:
            return margin_db - REPEATER_POWER_ADVANTAGE_DB
        return margin_db

    def compute_score(self) -> int:
        """Return this node's merit as sequencer. Central, high repeaters hear the others best."""
        if not self._context.is_repeater:
            return min(REPEATER_BASE_SCORE - 1, 1 + int(3 * len(self.table) ** 0.5))
        margins_db = sum(
            min(neighbour.margin_db, MAX_SCORED_MARGIN_DB) if neighbour.is_repeater else 1
            for neighbour in self.table.values()
        )
        return min(MAX_SCORE, REPEATER_BASE_SCORE + int(2 * max(margins_db, 0) ** 0.5))

    def draw_volunteer_delay_us(self) -> int:
        """Return a backoff after which few of the nodes that could do a job will have done it."""
        if self._context.is_repeater:
            return self._context.draw_delay_us(0.2, 1.0 + self.repeater_count)
        head_start_s = 0.3 + min(self.repeater_count, 4) ** 2 * 2
        return self._context.draw_delay_us(head_start_s, head_start_s + 1.5 * len(self.table))

    def _choose_tree_route(self, now_us: int) -> tuple[int, Neighbour | None]:
        """Prefer the present parent, and radios that already relay, so that few radios do."""
        relay_since_us = now_us - 3 * self._pace.block_interval_us
        timeout_us = NEIGHBOUR_TIMEOUT_US if self._pace.is_large_tree else RANK_TIMEOUT_US
        best_key = (math.inf, 0)
        route: tuple[int, Neighbour | None] = (MAX_RANK, None)
        for each in self.table.values():
            if now_us - each.rank_us >= timeout_us or now_us - each.child_us < CHILD_HOLD_US:
                continue
            rank = min(MAX_RANK, each.rank + self._get_link_cost(each))
            is_idle_radio = each.rank and not each.is_repeater and each.relayed_us < relay_since_us
            cost = rank + IDLE_RADIO_COST * bool(is_idle_radio)
            cost += SILENT_PARENT_COST * (each.failure_count > 0 and each.heard_us < relay_since_us)
            key = (cost - PARENT_ADVANTAGE * (each is self._route[1]), each.address)
            if key < best_key:
                best_key, route = key, (rank, each)
        return route

    def _get_link_cost(self, neighbour: Neighbour) -> int:
        margin_db = self.get_two_way_margin_db(neighbour)
        cost = next((cost for least, cost in LINK_COSTS if margin_db >= least), WEAK_LINK_COST)
        if self._pace.is_large_tree and cost > RELIABLE_LINK_COST:
            cost += cost // 2  # Any hidden terminal destroys a weak frame.
        is_forwarding_radio = neighbour.rank > 0 and not neighbour.is_repeater
        return cost + RADIO_FORWARDING_COST * is_forwarding_radio
