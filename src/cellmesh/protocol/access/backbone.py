"""Which radios relay: a distance-vector spanning tree, whose inner nodes take turns.

No data follows the tree. It only makes sure that the relays form a connected set which every radio
hears. A repeater always relays, and a radio relays while a neighbour names it as its parent.
"""

from cellmesh.protocol.access.neighbours import GOOD_MARGIN_DB, Neighbour, Neighbours
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.clock import MeshClock
from cellmesh.protocol.core.rows import TICK_US
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.wire.frames import Route

HOP_COST = 1  # The unit. A link costs 11 at a margin of 4 dB, 37 at 2 dB and 61 at 1 dB.
RADIO_COST = 8  # For a parent that is a radio: a repeater at 5 dB is better.
RECRUIT_COST = 20  # For a parent that does not relay yet: a repeater at 3 dB is better.
BYPASS_COST = 30  # For a radio as the parent of a repeater: only a link of 1 dB is worse.
ONE_WAY_COST = 6  # For each dB below 0, without echoes: from -4 dB, a radio at 5 dB is better.
MAX_DEFICIT_DB = 4  # A link this far below 0 costs 345, so a route with one stays below MAX_COST.
HYSTERESIS_COST = 3  # The cost of an error of 1 dB in a margin of 6 dB.
# Under a duty cycle limit, routes are minutes old, and a new parent disturbs the next sweeps.
LIMITED_HYSTERESIS_COST = 5
LOOP_COST = 200  # For a neighbour whose old route may lead through this repeater.
MAX_COST = 1000  # Ends a count to infinity, and allows 100 hops between radios.
ROOT_TIMEOUT_LAPS = 12  # A neighbour timeout, and half as long again to find another parent.
ROOT_SPREAD_LAPS = 6  # A new root crosses a mesh of repeaters in this time.
RECRUIT_LAPS = 2  # A recruited radio has had its first turn by then.
SILENT_PARENT_LAPS = 3  # A link that loses 20% of the turns is silent for so long once in 125.
INTERFERENCE_DB_PER_CYCLE = 6  # The capture threshold: an unechoed report was that much too weak.
MAX_INTERFERENCE_DB = 12  # A link that is still good then does not fail for its margin.
INTERFERENCE_DECAY = 0.98  # In each review. It halves in two leases.
FULL_POWER_MARGIN_DB = 22  # Half of any further margin is given up,
MAX_BACKOFF_DB = 12  # up to this.
RENEWAL_MARGIN_DB = 4  # Fading of 3 dB loses a tenth of the frames, so few retries are needless.
BOOT_LAPS = 2  # An empty bucket has paid for four short turns by then.
LEASE_LAPS = 12  # Until a recruited radio announces its resignation: one root timeout.
BACKLOG_LEASE_LAPS = 3  # The same for a radio that relays only for its own backlog.
RESIGNATION_LAPS = 6  # Until it then stops: two cycles, in which a child has two tokens.


class Backbone:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, clock: MeshClock, neighbours: Neighbours
    ) -> None:
        self._context = context
        self._grid = grid
        self._clock = clock
        self._neighbours = neighbours
        self._rank = context.address + MAX_NODE_COUNT * (not context.is_repeater)
        self._root_ticks: dict[int, tuple[int, int]] = {}  # By rank: the tick, and when it rose.
        self._roots_learned_us: dict[int, int] = {}  # By rank.
        self._recruited_us = DISTANT_PAST_US
        self._named_us = DISTANT_PAST_US  # When a radio last named this node as its parent.
        self._child_us = DISTANT_PAST_US  # The same for any node but a root, which needs no route.
        self._is_root = False
        self._advertised_route: Route | None = None
        self._advertised_us = DISTANT_PAST_US
        self._recruiting_us = DISTANT_PAST_US  # The last advertisement outside a turn.
        self._offer_addresses: set[int] = set()  # Neighbours to which this node can offer a route.
        self.interference_db = 0.0  # Estimated, at the relays, above their sensitivity.
        self._is_unheard = False  # Two reports or more have had no echo.
        # Under a limit, a repeater that boots with this node has to accrue airtime for its turns.
        lap_count = BOOT_LAPS * (grid.are_turns_limited and bool(grid.repeaters))
        self._recruitment_start_us = lap_count * grid.turn_interval_us
        self.hears_repeater = False
        self._depends_on_parent = False
        self.route: Route | None = None
        self.is_relay = context.is_repeater

    @property
    def is_root(self) -> bool:
        return self._is_root

    def get_parent(self) -> Neighbour | None:
        route = self.route
        return None if route is None or route.parent is None else self._neighbours.get(route.parent)

    def list_repeater_margins(self, now_us: int) -> list[float]:
        return [
            self._compute_margin_db(relay)
            for address, relay in self._neighbours.list_relays(now_us).items()
            if address in self._grid.initial_colours
        ]

    def compute_backoff_db(self, now_us: int) -> int:
        """Return by how much to lower a report's power, for the weak radios in the same slot."""
        margins_db = self.list_repeater_margins(now_us)
        if len(margins_db) <= MAX_SPARSE_COUNT or self.is_relay or self.interference_db > 1:
            return 0
        backoff_db = min((max(margins_db) - FULL_POWER_MARGIN_DB) / 2, MAX_BACKOFF_DB)
        return max(0, min(round(backoff_db), self._context.provisioning.max_tx_power_dbm))

    def has_radio_parent(self) -> bool:
        return self.route is not None and self.route.parent not in (None, *self._grid.repeaters)

    def has_one_way_parent(self) -> bool:
        """Return whether this node's frames reach its parent below the sensitivity."""
        return (parent := self.get_parent()) is not None and self._compute_margin_db(parent) < 0

    def may_recruit_without_offer(self) -> bool:
        """In range of a repeater, the neighbours of a weak radio are mostly as weak."""
        return self.has_radio_parent() and not (self.is_relay or self.hears_repeater)

    def has_idle_parent(self, now_us: int) -> bool:
        return (parent := self.get_parent()) is not None and not self._is_relaying(parent, now_us)

    def has_probed(self, now_us: int) -> bool:
        """Return whether this radio, which hears no node, has looked for one in the last lap."""
        is_recent = now_us < self._recruiting_us + self._grid.turn_interval_us
        return is_recent and not self._context.is_repeater and self.get_parent() is None

    def estimate_interference(self, unheard_cycle_count: float) -> None:
        """Raise the margin that all links need. A report without an echo has failed at every relay.

        The estimate outlasts the next echo, or the radio would return to the relays that missed it.
        """
        sample_db = min(INTERFERENCE_DB_PER_CYCLE * (unheard_cycle_count - 1), MAX_INTERFERENCE_DB)
        self.interference_db = max(sample_db, INTERFERENCE_DECAY * self.interference_db)
        self._is_unheard = sample_db >= INTERFERENCE_DB_PER_CYCLE

    def list_peers(self, now_us: int) -> set[int]:
        """Return the relays among this node's parent and children, and its few good links.

        The tree omits a good link on which turns collide, and only a peer reports collisions.
        """
        parent, address = self.get_parent(), self._context.address
        relays = self._neighbours.list_relays(now_us)
        is_sparse = len(relays) < MAX_SPARSE_COUNT
        return {
            key
            for key, relay in relays.items()
            if relay is parent
            or (relay.route and relay.route.parent == address)
            or (is_sparse and relay.route and self._compute_link_cost(relay) == HOP_COST)
        }

    def list_renewal_peers(self, now_us: int) -> set[int]:
        """Under a duty cycle limit, the tree takes longer to form than evidence to expire."""
        relays = self._neighbours.list_relays(now_us)
        near = {key for key, each in relays.items() if each.margin_db > RENEWAL_MARGIN_DB}
        return near | self.list_peers(now_us)

    def has_dependent_radio(self, now_us: int) -> bool:
        """Return whether this radio relays for another, which the repeaters do not reach."""
        lease_us = (LEASE_LAPS + RESIGNATION_LAPS) * self._grid.turn_interval_us
        return not self._context.is_repeater and now_us < self._named_us + lease_us

    def has_child(self, now_us: int, lap_count: int = LEASE_LAPS + RESIGNATION_LAPS) -> bool:
        return now_us < self._child_us + lap_count * self._grid.turn_interval_us

    def is_leaf(self, now_us: int, lap_count: int = LEASE_LAPS + RESIGNATION_LAPS) -> bool:
        """Return whether this radio's parent is a repeater, and it has had no child for so long."""
        return (
            not self._context.is_repeater
            and self.route is not None
            and self.route.parent in self._grid.initial_colours
            and not self.has_child(now_us, lap_count)
        )

    def is_provisional(self) -> bool:
        """Return whether this radio shares the colours of a small mesh with its parent, a repeater.

        Most of its children only miss that repeater while it restarts or is jammed.
        """
        return (
            self._grid.is_small
            and not self._context.is_repeater
            and self.route is not None
            and self.route.parent in self._grid.initial_colours
        )

    def renew_lease(self, now_us: int) -> None:
        """Relay for a backlog. It needs no time to find another parent, so the lease is short."""
        elapsed_us = (LEASE_LAPS - BACKLOG_LEASE_LAPS) * self._grid.turn_interval_us
        self._recruited_us = max(self._recruited_us, now_us - elapsed_us)

    def is_resigning(self, now_us: int) -> bool:
        is_expired = now_us > self._recruited_us + LEASE_LAPS * self._grid.turn_interval_us
        return is_expired and not (self._context.is_repeater or self._is_root)

    def needs_children(self, now_us: int) -> bool:
        """Return whether this radio stops, or repeats nothing, unless a child names it soon."""
        return self.is_resigning(now_us) or self.is_leaf(now_us, LEASE_LAPS)

    def note_route(self, sender: int, neighbour: Neighbour, route: Route, now_us: int) -> bool:
        """Return whether the route has to be chosen again at once."""
        previous, neighbour.route = neighbour.route, route
        self._roots_learned_us.setdefault(route.root_rank, now_us)
        if route.root_tick > self._root_ticks.get(route.root_rank, (-1, 0))[0]:
            self._root_ticks[route.root_rank] = (route.root_tick, now_us)
        if route.parent == self._context.address:
            elapsed_laps = (LEASE_LAPS - BACKLOG_LEASE_LAPS) * self.is_provisional()
            named_us = now_us - elapsed_laps * self._grid.turn_interval_us
            self._recruited_us = max(self._recruited_us, named_us)
            if route.cost:
                self._child_us = max(self._child_us, named_us)
            if sender not in self._grid.repeaters:
                self._named_us = now_us
            return not self.is_relay
        # A relay's route is often about to improve without help, so it must be seen twice.
        is_stable = neighbour.turn_us < now_us or (previous and previous[0] == route.root_rank)
        if is_stable and self._can_improve_route(sender):
            self._offer_addresses.add(sender)
        else:
            self._offer_addresses.discard(sender)
        return self.route is None or route.root_rank < self.route.root_rank

    def needs_advertisement(self, now_us: int) -> bool:
        route, parent, advertised = self.route, self.get_parent(), self._advertised_route
        if route is None:
            return False
        if self._offer_addresses:
            return True
        if self.is_relay and (advertised is None or advertised.root_rank != route.root_rank):
            return True
        if parent is None or self.needs_recruitment(now_us):
            return self.needs_recruitment(now_us)
        is_weak = self._compute_link_cost(parent) > RADIO_COST + RECRUIT_COST
        lap_count = RECRUIT_LAPS if self._is_unheard else LEASE_LAPS  # An offer may have been lost.
        return is_weak and now_us > self._advertised_us + lap_count * self._grid.turn_interval_us

    def needs_recruitment(self, now_us: int) -> bool:
        """Return whether to name a parent that does not relay or soon stops, or to look for one."""
        parent = self.get_parent()
        return (
            (parent is not None or self._is_root)
            and now_us >= self._recruiting_us + RECRUIT_LAPS * self._grid.turn_interval_us
            and (
                parent is None
                or not self._is_relaying(parent, now_us)
                or (parent.usage is not None and parent.usage.is_resigning and not self._is_root)
            )
        )

    def get_advertisement(self, now_us: int) -> Route | None:
        if self.route is not None and self._is_root:
            return self.route._replace(root_tick=(now_us + self._clock.offset_us) // TICK_US)
        return self.route

    def note_advertisement(self, is_turn: bool, now_us: int) -> None:
        """A radio's turn recruits nobody if it collides with that of a relay hidden from it."""
        if not is_turn or self._context.is_repeater:
            self._recruiting_us = now_us
        self._advertised_route, self._advertised_us = self.route, now_us
        self._offer_addresses.clear()

    def choose_route(self, now_us: int) -> None:
        context, grid = self._context, self._grid
        self._neighbours.update_delivery_ratios(now_us)
        since_us = now_us - self._neighbours.timeout_us
        neighbours = {
            key: each for key, each in self._neighbours.items() if each.heard_us > since_us
        }
        for neighbour in neighbours.values():
            if neighbour is not self.get_parent():
                neighbour.failure_count *= 1 - 1 / LEASE_LAPS
        repeaters = [each for key, each in neighbours.items() if key in grid.initial_colours]
        self.hears_repeater = bool(repeaters)
        self._depends_on_parent = len(repeaters) < MAX_SPARSE_COUNT and not context.is_repeater
        # Among many, each sends its route seldom. They all have one root, so any route serves.
        if len(repeaters) >= MAX_SPARSE_COUNT and not context.is_repeater:
            routes = (each.route for each in repeaters if each.route)
            known = min(routes, key=lambda each: (each.root_rank, each.cost), default=None)
            for repeater in repeaters:
                repeater.route = repeater.route or known
        route = self._find_best_route(neighbours, None, now_us)
        if route is not None and route.parent is not None and self.may_recruit_without_offer():
            # Offers are often lost. A radio that has made none is taken to have the same parent.
            cost = route.cost - self._compute_link_cost(neighbours[route.parent]) + HOP_COST
            route = self._find_best_route(neighbours, route._replace(cost=cost), now_us)
        hears_relay = any(self._is_relaying(each, now_us) for each in neighbours.values())
        may_recruit = now_us >= self._recruitment_start_us
        if route is None:
            self._is_root = self.is_relay or (may_recruit and not hears_relay)
        else:
            outranks_radio = self._rank < MAX_NODE_COUNT <= route.root_rank
            self._is_root = outranks_radio or (self._is_root and self._rank < route.root_rank)
        if self._is_root:
            # A relay needs a second one, whose echoes acknowledge its own writes.
            partners = sorted(
                (key for key in neighbours if may_recruit or key in grid.repeaters),
                key=lambda key: (
                    self._compute_link_cost(neighbours[key])
                    + RECRUIT_COST * (not self._is_relaying(neighbours[key], now_us))
                    + (RADIO_COST + BYPASS_COST) * (key not in grid.repeaters)
                ),
            )
            power_dbm = context.provisioning.max_tx_power_dbm
            route = Route(self._rank, 0, 0, next(iter(partners), None), power_dbm)
        if route and self.route and route.root_rank < MAX_NODE_COUNT <= self.route.root_rank:
            # A group has found a repeater. The children that still need this relay name it again.
            expired_us = now_us - LEASE_LAPS * grid.turn_interval_us
            self._recruited_us = min(self._recruited_us, expired_us)
            self._child_us = min(self._child_us, expired_us)
        self.route = route
        lease_us = (LEASE_LAPS + RESIGNATION_LAPS) * grid.turn_interval_us
        is_recruited = now_us < self._recruited_us + lease_us
        self.is_relay = context.is_repeater or self._is_root or is_recruited
        self._offer_addresses = {
            key for key in self._offer_addresses if self._can_improve_route(key)
        }

    def _is_relaying(self, neighbour: Neighbour, now_us: int) -> bool:
        return neighbour.turn_us > now_us - self._neighbours.timeout_us

    def _compute_margin_db(self, neighbour: Neighbour) -> float:
        """Return the margin in the weaker direction."""
        margin_db, power_dbm = neighbour.margin_db, self._context.provisioning.max_tx_power_dbm
        if neighbour.route is not None:
            margin_db -= max(0, neighbour.route.tx_power_dbm - power_dbm)
        return margin_db

    def _compute_link_cost(self, neighbour: Neighbour) -> int:
        margin_db = self._compute_margin_db(neighbour)
        shortfall_db = max(0, GOOD_MARGIN_DB + self.interference_db - margin_db)
        shortfall_db += neighbour.failure_count
        # Among few repeaters, no other one receives what a one-way parent misses.
        deficit_db = min(max(0, -margin_db), MAX_DEFICIT_DB) * self._depends_on_parent
        cost = min(shortfall_db, GOOD_MARGIN_DB + deficit_db) ** 3 / 4 + shortfall_db
        # The estimate takes all weak links to the cap, but one below 0 dB fails in idle slots too.
        cost += ONE_WAY_COST * max(0, -margin_db) * self.interference_db / MAX_INTERFERENCE_DB
        return HOP_COST + round(cost)

    def _find_best_route(
        self, neighbours: dict[int, Neighbour], default_route: Route | None, now_us: int
    ) -> Route | None:
        """`default_route` stands for the route of each neighbour that has advertised none."""
        scored_routes = (
            self._score_route(address, neighbour.route or default_route, now_us)
            for address, neighbour in neighbours.items()
        )
        return min(filter(None, scored_routes), default=(0, 0, None))[2]

    def _score_route(
        self, address: int, route: Route | None, now_us: int
    ) -> tuple[int, int, Route] | None:
        """Return (root rank, score, this node's route through the neighbour), if it has one."""
        neighbour, context = self._neighbours[address], self._context
        if route is None or route.root_rank == self._rank:
            return None
        if route.parent == context.address and route.cost:
            return None
        tick, tick_us = self._root_ticks[route.root_rank]
        if now_us > tick_us + TICK_US + ROOT_TIMEOUT_LAPS * self._grid.turn_interval_us:
            return None
        if address not in self._grid.repeaters and self._is_root_spreading(route.root_rank, now_us):
            return None
        link_cost = self._compute_link_cost(neighbour)
        cost = score = route.cost + link_cost
        if address not in self._grid.repeaters:
            cost += RADIO_COST
            score += RADIO_COST + BYPASS_COST * context.is_repeater
        elif context.is_repeater and not (neighbour.is_one_way() or self._grid.are_turns_limited):
            cost = route.cost + HOP_COST  # A constant, so that fading does not move the radios.
        if cost > MAX_COST:
            return None
        score -= HYSTERESIS_COST * (neighbour is self.get_parent())
        if self._grid.are_turns_limited and context.is_repeater:
            score += self._compute_change_cost(route) * (neighbour is not self.get_parent())
        is_silent = neighbour.turn_us < now_us - SILENT_PARENT_LAPS * self._grid.turn_interval_us
        if not self._is_relaying(neighbour, now_us) or (is_silent and not self.is_relay):
            score += RECRUIT_COST
        power_dbm = context.provisioning.max_tx_power_dbm
        return route.root_rank, score, Route(route.root_rank, tick, cost, address, power_dbm)

    def _compute_change_cost(self, route: Route) -> int:
        own = self._advertised_route
        may_loop = own is not None and own.root_rank == route.root_rank and route.cost >= own.cost
        return LIMITED_HYSTERESIS_COST + LOOP_COST * may_loop

    def _is_root_spreading(self, root_rank: int, now_us: int) -> bool:
        """Return whether the repeaters in range are likely to learn of that root by themselves.

        A radio that is recruited meanwhile destroys their turns for a whole lease.
        """
        spread_us = ROOT_SPREAD_LAPS * self._grid.turn_interval_us
        if now_us > self._roots_learned_us[root_rank] + spread_us:
            return False
        ranks = [
            relay.route.root_rank
            for address, relay in self._neighbours.list_relays(now_us).items()
            if relay.route and address in self._grid.repeaters
        ]
        return bool(ranks) and root_rank < min(ranks)

    def _can_improve_route(self, address: int) -> bool:
        neighbour = self._neighbours[address]
        own, other = self.route, neighbour.route
        if own is None or other is None:
            return False
        cost = own.cost + self._compute_link_cost(neighbour) + RADIO_COST + RECRUIT_COST
        cost += BYPASS_COST * (address in self._grid.repeaters)
        return (own.root_rank, cost + HYSTERESIS_COST) < (other.root_rank, other.cost)
