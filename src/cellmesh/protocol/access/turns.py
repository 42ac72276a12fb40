"""A relay's turn in the lap, its colour, chosen from what it and its neighbours hear."""

from collections import deque
from dataclasses import dataclass

from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.sites import assign_colours
from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.entries import Site
from cellmesh.protocol.store import EntryStore
from cellmesh.protocol.wire.frames import Claim, TurnUsage

# A relay cannot hear those that share its turn, so it sometimes probes: it sends in another turn.
# The probability starts at a half, and is a third after `PROBE_LAPS`.
PROBE_LAPS = 2
MIN_PROBE_PROBABILITY = 1 / 24
CLAIM_TIMEOUT_LAPS = 24  # For a radio, which may have resigned. A repeater's claim stays.
TWO_HOP_COST = 1.5  # Divided among the relays heard here, since each is a parallel path.
MOVE_RATE = 1.5
MOVE_COST_RATIO = 0.8
MENTION_COUNT = 3  # Other relays' claims in a beacon.
COST_EXPONENT = 2
LOSS_SMOOTHING = 0.15
NORMAL_LOSS = 0.2
LOSS_COST = 6
SECOND_LIMIT = 0.7
SITE_SETTLE_LAPS = 4
BORROW_PROBABILITY = 0.5


@dataclass(slots=True)
class KnownClaim:
    claim: Claim
    confirmed_us: int
    mentioned_us: int = DISTANT_PAST_US  # When a neighbour last said that it hears this relay.
    send_count: int = 0


class TurnScheduler:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, neighbours: Neighbours, store: EntryStore
    ) -> None:
        self._store = store
        self._context = context
        self._grid = grid
        self._neighbours = neighbours
        self._claims: dict[int, KnownClaim] = {}
        self._claim = Claim(context.address, grid.initial_colours.get(context.address, 0), 0)
        self._site_colours = (self._claim.colour, self._claim.colour)
        self._site_counts = deque([0], maxlen=SITE_SETTLE_LAPS + 1)
        self._lap_count = 0
        self._planned_lap = -1
        self._slots: list[int] = []  # Of the planned lap.
        self._heard_turns: deque[int] = deque(maxlen=grid.colour_count)
        self._sent_turns: deque[int] = deque(maxlen=grid.colour_count)
        self._losses = [0.0] * grid.colour_count  # Of this relay's turns, at its peers.
        self.needs_beacon = True
        self.has_backlog = False  # Then the relay also borrows colours that are free for two hops.

    def start_relaying(self) -> None:
        self._lap_count, self._slots, self.needs_beacon = 0, [], True

    def count_free_colours(self, now_us: int) -> int:
        return self._compute_costs(now_us).count(0)

    def has_news(self) -> bool:
        return any(known.claim.lap and not known.send_count for known in self._claims.values())

    def note_turn(self, slot: int, is_own: bool) -> None:
        (self._sent_turns if is_own else self._heard_turns).append(
            self._grid.count_slots(SlotKind.TURN, slot)
        )

    def note_peer_usage(self, usage: TurnUsage, slot: int) -> None:
        """Interference that no relay can decode shows only as turns that a peer misses."""
        colour = self._claim.colour
        if self._get_mask(self._sent_turns, slot) >> colour & 1:
            is_lost = not usage.heard_mask >> colour & 1
            self._losses[colour] += LOSS_SMOOTHING * (is_lost - self._losses[colour])

    def note_usage(self, usage: TurnUsage, now_us: int) -> None:
        for index, claim in enumerate(usage.claims):
            if claim.address == self._context.address:
                continue
            known = self._claims.get(claim.address)
            if known is None:
                known = self._claims[claim.address] = KnownClaim(claim, now_us)
            elif claim != known.claim and (index == 0 or claim.lap > known.claim.lap):
                known.claim, known.send_count = claim, 0
            known.confirmed_us = now_us
            if index:
                known.mentioned_us = now_us
                known.send_count = max(known.send_count, 1)

    def build_usage(self, slot: int, is_resigning: bool, now_us: int) -> TurnUsage:
        relays = self._neighbours.list_relays(now_us)
        claims = [known for address, known in self._claims.items() if address in relays]
        self._context.rng.shuffle(claims)
        claims.sort(key=lambda known: min(known.send_count, 2))
        claims = [
            known
            for index, known in enumerate(claims[:MENTION_COUNT])
            if not index or known.send_count < 2
        ]
        for known in self._claims.values():
            known.send_count += known in claims or known.claim.address not in relays
        mentions = (known.claim for known in claims)
        return TurnUsage(
            (self._claim, *mentions), self._get_mask(self._heard_turns, slot), is_resigning
        )

    def find_turn(self, first_slot: int, now_us: int) -> int:
        grid = self._grid
        while not self._slots or self._slots[-1] < first_slot:
            current_lap = grid.count_slots(SlotKind.TURN, first_slot) // grid.colour_count
            self._planned_lap = max(current_lap, self._planned_lap + 1)
            self._slots = [
                grid.get_slot(SlotKind.TURN, self._planned_lap * grid.colour_count + colour)
                for colour in sorted(self._plan_lap(now_us))
            ]
        return next(slot for slot in self._slots if slot >= first_slot)

    def _get_mask(self, turns: deque[int], slot: int) -> int:
        """Return the colours of those `turns` that lie in the lap before `slot`."""
        colour_count = self._grid.colour_count
        first_turn = self._grid.count_slots(SlotKind.TURN, slot) - colour_count
        return sum({1 << turn % colour_count for turn in turns if turn >= first_turn})

    def _plan_lap(self, now_us: int) -> list[int]:
        rng, costs = self._context.rng, self._compute_costs(now_us)
        # Each colour is open to about one of the neighbours in a lap, or all would take it.
        probability = MOVE_RATE / (2 + len(self._neighbours.list_relays(now_us)))
        open_colours = [each for each in range(len(costs)) if rng.random() < probability]
        self._lap_count += 1
        if self._context.address in self._grid.initial_colours:
            colour, second_colour = self._get_site_colours()
            self._claim = self._claim._replace(colour=colour)
            is_free = (
                not costs[second_colour]
                and len(self._neighbours.list_relays(now_us)) < len(costs) * SECOND_LIMIT
            )
            colours = {colour, second_colour} if is_free else {colour}
            # Repeaters that lack each other's sites may share turns, and so never exchange them.
            if 2 * rng.random() < 1 - self._site_counts[-1] / len(self._grid.repeaters):
                colours, self.needs_beacon = {rng.randrange(len(costs))}, True
        else:
            colours = {self._choose_colour(costs, open_colours)}
        if self.has_backlog:
            colours.update(
                each
                for each in open_colours
                if not costs[each] and rng.random() < BORROW_PROBABILITY
            )
        return list(colours)

    def _get_site_colours(self) -> tuple[int, int]:
        """Return this repeater's colours. They are random until the set of sites has settled."""
        grid, address = self._grid, self._context.address
        entries = (self._store.get_entry(("site", each)) for each in grid.repeaters)
        sites = tuple(entry for entry in entries if isinstance(entry, Site))
        self._site_counts.append(len(sites))
        if len(sites) in (len(grid.repeaters), self._site_counts[0]) and sites:
            self._site_colours = assign_colours(sites, grid.colour_count).get(
                address, self._site_colours
            )
        return self._site_colours

    def _choose_colour(self, costs: list[float], open_colours: list[int]) -> int:
        """Move to a quieter colour if one is open; return that of this lap, which may be a probe."""
        rng, is_new = self._context.rng, self._lap_count == 1
        colours = sorted(rng.sample(range(len(costs)), len(costs)), key=costs.__getitem__)
        best = next((each for each in colours if is_new or each in open_colours), None)
        if best is not None and (
            is_new or costs[best] < MOVE_COST_RATIO * costs[self._claim.colour]
        ):
            self._claim = Claim(self._context.address, best, self._planned_lap)
            self.needs_beacon = True
        if rng.random() >= max(
            PROBE_LAPS / (self._lap_count + 2 * PROBE_LAPS), MIN_PROBE_PROBABILITY
        ):
            return self._claim.colour
        self.needs_beacon = True
        colours.remove(self._claim.colour)
        return rng.choice(colours[: len(costs) // 2])

    def _compute_costs(self, now_us: int) -> list[float]:
        grid, neighbours = self._grid, self._neighbours
        neighbours.update_median(now_us)
        two_hop_cost = TWO_HOP_COST / max(1, len(neighbours.list_relays(now_us)))
        since_us = now_us - CLAIM_TIMEOUT_LAPS * grid.lap_us
        colours = {
            address: known.claim.colour % grid.colour_count
            for address, known in self._claims.items()
            if known.confirmed_us > since_us or address in grid.initial_colours
        }
        self._losses = [loss * (1 - 1 / CLAIM_TIMEOUT_LAPS) for loss in self._losses]
        costs = [LOSS_COST * two_hop_cost * max(0, loss - NORMAL_LOSS) for loss in self._losses]
        for address, colour in colours.items():
            if address in neighbours:
                costs[colour] += (
                    min(4, neighbours.compute_distance(neighbours[address]) ** -COST_EXPONENT) / 2
                )
            if self._claims[address].mentioned_us > since_us:
                costs[colour] += two_hop_cost
        return costs
