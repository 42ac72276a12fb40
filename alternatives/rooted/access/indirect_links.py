"""The link between a radio that hears no repeater, the child, and the radio that is its parent."""

from alternatives.rooted.context import DISTANT_PAST_US
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.state import NodeState

PARENT_MARGIN_DB = 14
MIN_KEPT_MARGIN_DB = 11
SILENT_PARENT_ROUNDS = 2
CHILD_TIMEOUT_ROUNDS = 27  # A child names its parent twice in this time.
PARTING_ROUND_COUNT = 10  # A child needs the schedule until its next parent has heard it.
OFFER_PROBABILITY = 0.4  # In a round, without a child. Other radios may offer the schedule too.
DIRECT_COST = 4  # Of a typical path through a repeater.
LESSER_ROOT_MEMORY_ROUNDS = 30
OFFERING_RADIO_COUNT = 4  # Of the radios that hear a neighbour outside the rounds.
STRONG_OFFER_WEIGHT = 2
OFFER_ROUND_COUNT = 3


class IndirectLinks:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._rng = state.context.rng
        self._offer_count = 0  # The rounds, this one included, in which it may send the schedule.
        self._lesser_root_us = DISTANT_PAST_US
        self._targets: list[Neighbour] = []  # The children, the last ones, or a radio outside.

    @property
    def has_children(self) -> bool:
        return bool(self._state.router.children) and not self._state.can_collect

    def note_lesser_root(self, sender: Neighbour, period_us: int, now_us: int) -> None:
        """A neighbour does not follow the rounds. One that was only paused soon hears them."""
        state, elapsed_us = self._state, now_us - self._lesser_root_us
        if elapsed_us > LESSER_ROOT_MEMORY_ROUNDS * period_us:
            self._lesser_root_us = now_us
        elif elapsed_us > period_us and not state.can_collect:
            count = OFFERING_RADIO_COUNT * (
                STRONG_OFFER_WEIGHT if sender.margin_db >= PARENT_MARGIN_DB else 1
            )
            if self._rng.random() * len(state.neighbours.table) < count:
                self._offer_count, self._targets = (
                    max(self._offer_count, OFFER_ROUND_COUNT),
                    [sender],
                )

    def note_direct_radio(self, address: int, now_us: int) -> None:
        """A radio that reports without a route hears a repeater, so it could be a parent."""
        state, parent = self._state, self._state.router.parent
        neighbour, route = state.neighbours.table[address], state.router.describe_route(now_us)
        if state.schedule is None or route is None or neighbour.is_repeater or neighbour is parent:
            return
        if (
            parent is None
            or parent.margin_db < PARENT_MARGIN_DB
            or now_us - parent.route_us > SILENT_PARENT_ROUNDS * state.schedule.period_us
        ):
            is_relay = neighbour.margin_db >= PARENT_MARGIN_DB  # It is worth a further relay.
            neighbour.route = route._replace(cost=DIRECT_COST, parent=None, is_relay=is_relay)
            neighbour.route_us = now_us

    def begin_round(self, period_us: int, now_us: int) -> bool:
        """Return whether this node sends the schedule in this round."""
        self._drop_former_children(now_us - CHILD_TIMEOUT_ROUNDS * period_us)
        self._offer_count = max(self._offer_count - 1, PARTING_ROUND_COUNT * self.has_children)
        if self.has_children:
            self._targets = list(
                filter(None, map(self._state.neighbours.table.get, self._state.router.children))
            )
        self._keep_parent(now_us - SILENT_PARENT_ROUNDS * period_us)
        is_offering = self.has_children or self._rng.random() < OFFER_PROBABILITY
        return self._offer_count > 0 and is_offering

    def get_child_reduction_db(self, margin_db: int, default_db: int) -> int:
        """Return the power reduction that reaches every target of the schedule at `margin_db`."""
        neighbours = self._state.neighbours
        return min(
            (neighbours.get_power_reduction_db(each, margin_db) for each in self._targets),
            default=default_db,
        )

    def _keep_parent(self, since_us: int) -> None:
        """A new parent lacks the news that wait at the old one, so a good link is not given up."""
        router = self._state.router
        parent = router.parent
        if parent is None or parent.is_repeater or parent.margin_db < MIN_KEPT_MARGIN_DB:
            return
        if parent.route and parent.route.parent is not None and parent.route_us > since_us:
            for each in self._state.neighbours.table.values():
                if not (each is parent or each.is_repeater or each.address in router.children):
                    each.route = None

    def _drop_former_children(self, since_us: int) -> None:
        """Radios that resume together form a tree of their own until they hear the rounds."""
        router, table = self._state.router, self._state.neighbours.table
        for address, named_us in list(router.children.items()):
            route = table[address].route if address in table else None
            is_outside = route is not None and not self._state.directory.is_repeater(route.root)
            if is_outside or named_us < since_us:
                del router.children[address]
