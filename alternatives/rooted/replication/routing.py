"""The tree that decides which nodes relay. It affects speed only.

Each node names a parent on its cheapest path to an elected root, and a node with a child relays.
The root's liveness travels as an age, so a lost root expires everywhere at about the same time.
"""

from collections import Counter

from alternatives.rooted.context import NodeContext
from alternatives.rooted.replication.neighbours import Neighbour, Neighbours
from alternatives.rooted.wire.frames import MAX_COST, MAX_SCORE, Route

# (least two-way margin in dB, cost of the link): about twice the expected transmission count.
LINK_COSTS = ((10, 2), (6, 3), (4, 5), (2.5, 9), (1, 18), (-0.5, 36), (-2.5, 60))
WEAK_LINK_COST = 90
# On a strong link a failure mostly means a collision, which another parent would not avoid.
STRONG_MARGIN_DB = 7
STRONG_FAILURE_COST = 1
FAILURE_COST = 4
RADIO_FORWARDING_COST = 2
EXHAUSTED_COST = 8
# These bias the choice of a parent, but are not advertised.
IDLE_NEIGHBOUR_COST = 3
IDLE_COST_PER_NEIGHBOUR = 0.5  # In a crowd, each further relay loads many nodes.
SHARING_WEIGHT = 2
SILENT_RELAY_COST = 10
SILENCE_COST_PER_S = 1
MAX_CHECKED_HOP_COUNT = 5
PARENT_ADVANTAGE = 2.5

ROOT_TIMEOUT_S = 80
ROOT_TIMEOUT_PER_MEMBER_S = 1
MAX_ROOT_TIMEOUT_S = 200
ADOPTION_MARGIN_S = 15  # A root that is this close to its timeout is not adopted.
CHILD_BEACON_COUNT = 4
RELAY_SILENCE_S = 35
CHALLENGE_SCORE_MARGIN = 16
EXHAUSTED_SCORE = 0  # It asks another radio to take over as root.
MIN_BEACON_INTERVAL_S = 14
BEACON_INTERVAL_PER_NEIGHBOUR_S = 4
MAX_BEACON_INTERVAL_S = 400


class Router:
    def __init__(self, context: NodeContext, neighbours: Neighbours) -> None:
        self._context = context
        self._neighbours = neighbours
        self.root: int | None = None
        self.root_score = 0
        self.root_heard_us = 0  # A lower bound of the time at which the root sent `root_score`.
        self.root_since_us = 0
        self.parent: Neighbour | None = None
        self._parent_since_us = 0
        self._recent_us = context.scale_delay_us(RELAY_SILENCE_S)
        self.load = 0.0  # Of the channel. It explains a neighbour's silence.
        self.cost = MAX_COST
        self.children: dict[int, int] = {}  # When each last named this node as its parent.
        self.is_exhausted = False  # A radio whose duty cycle limits its relaying.
        self.has_news = False  # The neighbours should soon hear this node's route.
        member_count = len(context.network.roster)
        self._timeout_us = context.scale_delay_us(
            min(ROOT_TIMEOUT_S + ROOT_TIMEOUT_PER_MEMBER_S * member_count, MAX_ROOT_TIMEOUT_S)
        )
        # A node that hears of no root becomes one. Repeaters, and small meshes, wait less.
        self._first_election_us = (
            context.draw_delay_us(1, 6)
            if context.is_repeater
            else context.draw_delay_us(4 + 0.2 * member_count, 10 + 0.4 * member_count)
        )

    @property
    def is_root(self) -> bool:
        return self.root == self._context.address

    @property
    def is_relay(self) -> bool:
        return bool(self.children) or self.is_root

    def list_adjacent_relays(self) -> set[int]:
        """Return the parent and the children that have children."""
        children = filter(None, map(self._neighbours.table.get, self.children))
        relays = {each.address for each in children if each.route and each.route.is_relay}
        if self.parent is not None and not self.is_root:
            relays.add(self.parent.address)
        return relays

    def get_beacon_interval_us(self) -> int:
        """Return the longest silence of a leaf. It keeps all beacons near a tenth of the air."""
        neighbour_count = len(self._neighbours.table)
        member_count = len(self._context.network.roster)
        interval_s = BEACON_INTERVAL_PER_NEIGHBOUR_S * max(neighbour_count, member_count / 3)
        return self._context.scale_delay_us(
            min(max(MIN_BEACON_INTERVAL_S, interval_s), MAX_BEACON_INTERVAL_S)
        )

    def get_election_us(self) -> int | None:
        """Return when this node becomes root unless it hears of one; None if it is the root."""
        if self.root is None:
            return self._first_election_us
        return None if self.is_root else self.root_heard_us + self._timeout_us

    def describe_route(self, now_us: int, is_score_steady: bool = False) -> Route | None:
        """A steady score ignores a small fall, which far nodes would hear of late."""
        if self.root is None:
            return None
        if self.is_root:
            score, self.root_heard_us = self._compute_score(), now_us
            is_small_fall = score and 0 < self.root_score - score < CHALLENGE_SCORE_MARGIN
            if not (is_score_steady and is_small_fall):
                self.root_score = score
        parent = None if self.parent is None else self.parent.address
        age_us = now_us - self.root_heard_us
        return Route(self.root, self.root_score, age_us, self.cost, parent, self.is_relay)

    def become_root(self, now_us: int) -> None:
        self.follow_root(self._context.address, self._compute_score(), now_us, now_us)
        self.has_news = True
        self.choose_parent(now_us)

    def follow_root(self, root: int, score: int, heard_us: int, now_us: int) -> None:
        self.has_news |= self.is_relay
        self.root, self.root_score, self.root_heard_us = root, score, heard_us
        self.root_since_us = now_us
        self.parent = None

    def note_route(
        self, sender: Neighbour, route: Route, sent_us: int, now_us: int, stale_us: int
    ) -> bool:
        """Return whether the sender follows a lesser root, and so needs to hear this node's.

        A root whose last sign of life is `stale_us` older than another root's gives way to it.
        """
        address, heard_us = self._context.address, sent_us - route.root_age_us
        sender.route, sender.route_us = route, now_us
        if route.parent == address and route.root != sender.address:
            self.has_news |= not self.is_relay
            self.children[sender.address] = now_us
        else:
            self.children.pop(sender.address, None)
        if route.root == self.root:
            if heard_us > self.root_heard_us and not self.is_root:
                self.root_score, self.root_heard_us = route.root_score, heard_us
            return False
        is_handover = sender.address == self.root
        if route.root == address:
            if is_handover:
                self.become_root(now_us)
            return False
        margin_us = self._context.scale_delay_us(ADOPTION_MARGIN_S)
        own_heard_us = now_us if self.is_root else self.root_heard_us
        if now_us - heard_us > self._timeout_us - margin_us or own_heard_us - heard_us > stale_us:
            return self.root is not None
        if (
            self.root is None
            or is_handover
            or (route.root_score, route.root) > (self.root_score, self.root)
            or heard_us - own_heard_us > stale_us
        ):
            self.follow_root(route.root, route.root_score, heard_us, now_us)
            return False
        return True

    def challenge_root(self, now_us: int) -> None:
        if self.root is None or self.is_root:
            return
        if self._context.is_repeater:
            if self._compute_score() > min(self.root_score + CHALLENGE_SCORE_MARGIN, MAX_SCORE):
                self.become_root(now_us)
        elif (
            self.root_score == EXHAUSTED_SCORE
            and not self.is_exhausted
            and self._context.rng.random() * len(self._neighbours.table) < 1
        ):
            self.become_root(now_us)

    def expire_children(self, now_us: int) -> None:
        since_us = now_us - int(CHILD_BEACON_COUNT * self.get_beacon_interval_us())
        self.children = {key: at_us for key, at_us in self.children.items() if at_us > since_us}

    def choose_parent(self, now_us: int, is_beaconing: bool = False) -> None:
        """The root has no parent; it names the neighbour that is to acknowledge its own data.

        `is_beaconing` says that relays send frames unasked, as they do under carrier sense.
        """
        context, previous = self._context, self.parent
        silent_us = now_us - context.scale_delay_us(RELAY_SILENCE_S)
        expired_us = now_us - 4 * self.get_beacon_interval_us() - self._timeout_us // 2
        idle_cost = IDLE_NEIGHBOUR_COST + IDLE_COST_PER_NEIGHBOUR * len(self._neighbours.table)
        child_counts = Counter(
            each.route.parent
            for each in self._neighbours.table.values()
            if each.route is not None and each.route.cost and each.route_us >= expired_us
        )
        best_key, self.parent, self.cost = float("inf"), None, MAX_COST
        for each in self._neighbours.table.values():
            route = each.route
            if route is None or each.route_us < expired_us:
                continue
            margin_db = self._neighbours.estimate_link_margin_db(each, now_us)
            cost = next((cost for least, cost in LINK_COSTS if margin_db >= least), WEAK_LINK_COST)
            is_strong = margin_db >= STRONG_MARGIN_DB
            cost += each.failure_count * (STRONG_FAILURE_COST if is_strong else FAILURE_COST)
            if not self.is_root:
                if route.root != self.root or (route.cost and route.parent == context.address):
                    continue
                path_cost = self._check_path_cost(each) if is_beaconing else route.cost
                if path_cost is None:
                    continue
                cost += path_cost
                cost += RADIO_FORWARDING_COST * (route.cost > 0 and not each.is_repeater)
            if is_beaconing and (route.is_relay or each is previous):
                cost += self._get_silence_cost(each, now_us)
            key = cost - PARENT_ADVANTAGE * (each is previous)
            if route.cost:  # The fewer other children it has, the likelier it could be a leaf.
                is_shared = route.is_relay and (each is not previous or child_counts[each.address])
                key += idle_cost / (1 + SHARING_WEIGHT * max(is_shared, child_counts[each.address]))
            if route.is_relay and each.heard_us < silent_us:
                key += SILENT_RELAY_COST * (now_us - each.heard_us) / (now_us - silent_us)
            if key < best_key:
                best_key, self.parent, self.cost = key, each, min(cost, MAX_COST)
        self.cost = min(self.cost + EXHAUSTED_COST * self.is_exhausted, MAX_COST)
        if self.parent is not previous:
            self._parent_since_us = now_us
        if self.is_root:
            self.cost = 0
        elif self.parent is not previous and self.parent and self.parent.route:
            self.has_news |= not self.parent.route.is_relay or bool(self.children)

    def _check_path_cost(self, neighbour: Neighbour) -> int | None:
        """Return the least cost that the known routes allow; None if they lead to this node."""
        table, cost = self._neighbours.table, 0
        ancestor: Neighbour | None = neighbour
        for hop_count in range(MAX_CHECKED_HOP_COUNT):
            if ancestor is None or (route := ancestor.route) is None or route.root != self.root:
                break
            cost = max(cost, route.cost + LINK_COSTS[0][1] * hop_count)
            if not route.cost or route.parent is None:
                break
            if route.parent == self._context.address:
                return None
            parent = table.get(route.parent)
            is_later = parent is not None and parent.route_us > ancestor.route_us - self._recent_us
            ancestor = parent if is_later else None
        return cost

    def _get_silence_cost(self, relay: Neighbour, now_us: int) -> int:
        """A relay that has missed several of its frames is probably out of range."""
        since_us = (
            relay.heard_us
            if relay.route and relay.route.is_relay
            else max(relay.heard_us, self._parent_since_us)
        )
        excess_s = (now_us - since_us) / self._context.scale_delay_us(1) - RELAY_SILENCE_S / max(
            0.2, 1 - self.load
        )
        return int(max(0, excess_s) * SILENCE_COST_PER_S)

    def _compute_score(self) -> int:
        return EXHAUSTED_SCORE if self.is_exhausted else self._neighbours.compute_score()
