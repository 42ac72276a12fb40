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
CLAIM_TIMEOUT_LAPS = 24  # For a radio, which may have resigned. A repeater's claim stays.
TWO_HOP_COST = 1.5  # Divided among the relays heard here, since each is a parallel path.
MOVE_RATE = 1.5
MOVE_COST_RATIO = 0.8
MENTION_COUNT = 3  # Other relays' claims in a beacon.
COST_EXPONENT = 2
LOSS_SMOOTHING = 0.15
NORMAL_LOSS = 0.2
LOSS_COST = 5
PEER_COST = 1
MAX_SPARSE_COUNT = 5
MIN_REPEATER_PERIOD = 2
MIN_RADIO_PERIOD = 6
SITE_SETTLE_LAPS = 4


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
        self.is_claim_confirmed = True  # A peer has received a turn of this colour.
        self._site_counts = deque([0], maxlen=SITE_SETTLE_LAPS + 1)
        self._lap_count = 0
        self._planned_lap = -1
        self._slots: list[int] = []  # Of the planned lap.
        self._heard_turns: deque[int] = deque(maxlen=grid.colour_count)
        self._sent_turns: deque[int] = deque(maxlen=grid.colour_count)
        self._peer_usages = [0.0] * grid.colour_count  # How often peers receive other relays.
        self._peer_turns: deque[int] = deque(maxlen=grid.colour_count)
        self._losses = [0.0] * grid.colour_count  # Of this relay's turns, at its peers.
        self.needs_beacon = True

    def start_relaying(self) -> None:
        self._lap_count, self._slots, self.needs_beacon = 0, [], True

    def list_free_colours(self, now_us: int) -> list[int]:
        return [colour for colour, cost in enumerate(self._compute_costs(now_us)) if not cost]

    def has_news(self) -> bool:
        return any(known.claim.lap and not known.send_count for known in self._claims.values())

    def note_sent_turn(self, slot: int) -> None:
        self._sent_turns.append(self._grid.count_slots(SlotKind.TURN, slot))

    def note_heard_turn(self, slot: int, is_peer: bool) -> None:
        self._heard_turns.append(self._grid.count_slots(SlotKind.TURN, slot))
        if is_peer:
            self._peer_turns.append(self._heard_turns[-1])

    def note_peer_usage(self, usage: TurnUsage, slot: int) -> int:
        """Return the colours of this relay's last turns that the peer missed."""
        colour, sent_mask = self._claim.colour, self._get_mask(self._sent_turns, slot)
        for other, share in enumerate(self._peer_usages):
            is_used = (usage.heard_mask & ~sent_mask) >> other & 1
            self._peer_usages[other] += LOSS_SMOOTHING * (is_used - share)
        if sent_mask >> colour & 1:
            is_lost = not usage.peer_mask >> colour & 1
            self.is_claim_confirmed |= not is_lost
            self._losses[colour] += LOSS_SMOOTHING * (is_lost - self._losses[colour])
        return sent_mask & ~usage.peer_mask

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
            (self._claim, *mentions),
            self._get_mask(self._heard_turns, slot),
            self._get_mask(self._peer_turns, slot),
            is_resigning,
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
        relays, repeaters = self._neighbours.list_relays(now_us), self._grid.initial_colours
        if self._context.address in repeaters and len(relays.keys() & repeaters) > MAX_SPARSE_COUNT:
            self._claim, self.is_claim_confirmed = (
                self._claim._replace(colour=self._get_site_colour()),
                True,
            )
            # Repeaters that lack each other's sites may share turns, and so never exchange them.
            probe_probability = (1 - self._site_counts[-1] / len(repeaters)) / 4
        else:
            self._move_claim(costs, open_colours)
            probe_probability = PROBE_LAPS / (self._lap_count + 2 * PROBE_LAPS)
        colours = self._list_reusable_colours(costs, now_us)
        if rng.random() < max(probe_probability, probability**2 / 2):
            colours.remove(rng.choice(sorted(colours)))
            colours.add(min(rng.sample(range(len(costs)), 2), key=costs.__getitem__))
            self.needs_beacon = True
        return list(colours)

    def _list_reusable_colours(self, costs: list[float], now_us: int) -> set[int]:
        """Halve the interval between turns while no relay within two hops claims the new ones."""
        colour, period = self._claim.colour, len(costs)
        min_period = MIN_REPEATER_PERIOD if self._context.is_repeater else MIN_RADIO_PERIOD
        min_period = max(min_period, 1 + len(self._neighbours.list_relays(now_us)))
        while period % 2 == 0 and (half := period // 2) >= min_period:
            if any(costs[(colour + half) % period :: period]):
                break
            period = half
        return set(range(colour % period, len(costs), period))

    def _get_site_colour(self) -> int:
        """Return this repeater's colour. It is random until the set of sites has settled."""
        grid, colour = self._grid, self._claim.colour
        entries = (self._store.get_entry(("site", each)) for each in grid.repeaters)
        sites = tuple(entry for entry in entries if isinstance(entry, Site))
        self._site_counts.append(len(sites))
        if len(sites) in (len(grid.repeaters), self._site_counts[0]) and sites:
            return assign_colours(sites, grid.colour_count).get(self._context.address, colour)
        return colour

    def _move_claim(self, costs: list[float], open_colours: list[int]) -> None:
        """Claim a quieter colour if one is open. Of equal ones, take the least often reused."""
        is_new = self._lap_count == 1 and self._context.address not in self._grid.initial_colours
        if not is_new and self._lap_count <= SITE_SETTLE_LAPS:
            return
        costs = [
            cost + PEER_COST * usage for cost, usage in zip(costs, self._peer_usages, strict=True)
        ]
        colours = sorted(
            self._context.rng.sample(range(len(costs)), len(costs)),
            key=lambda colour: (costs[colour], costs[colour - len(costs) // 2]),
        )
        best = next((each for each in colours if is_new or each in open_colours), None)
        if best is not None and (
            is_new or costs[best] < MOVE_COST_RATIO * costs[self._claim.colour]
        ):
            self._claim = Claim(self._context.address, best, self._planned_lap)
            self.needs_beacon, self.is_claim_confirmed = True, False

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
        costs = [LOSS_COST * max(0, loss - NORMAL_LOSS) for loss in self._losses]
        for address, colour in colours.items():
            if address in neighbours:
                costs[colour] += (
                    min(4, neighbours.compute_distance(neighbours[address]) ** -COST_EXPONENT) / 2
                )
            if self._claims[address].mentioned_us > since_us:
                costs[colour] += two_hop_cost
        return costs
