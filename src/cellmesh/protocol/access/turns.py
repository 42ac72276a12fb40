"""A relay's turn in the lap, its colour, chosen from what it and its neighbours hear.

A colour costs a relay what its frames would destroy: the turns of the relays that it hears, and
their reception of their peers. journal/deep-meshes.md has the measurements.
"""

from collections import deque

from cellmesh.protocol.access.links import LinkTable
from cellmesh.protocol.access.neighbours import GOOD_MARGIN_DB, Neighbours
from cellmesh.protocol.access.sites import assign_colours
from cellmesh.protocol.access.slots import MIN_COLOUR_COUNT, SlotGrid, SlotKind
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.records import SITE, Cell
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.wire.frames import Claim, TurnUsage, compute_sender_check

# A relay cannot hear those that share its turn, so it sometimes probes: it sends in another turn.
# The probability starts at a half, and is a third after `PROBE_LAPS`.
PROBE_LAPS = 2
LOSS_MEMORY_LAPS = 24  # Over 3 neighbour timeouts, so that a relay tries other colours first.
MOVE_RATE = 1.5  # Of the relays in range, about this many may take a given colour in one lap.
MOVE_COST = 0.3  # Twice the standard deviation of an estimated delivery ratio.
LOSS_SMOOTHING = 0.15  # Two lost turns in a row exceed NORMAL_LOSS, and one does not.
NORMAL_LOSS = 0.2  # Of a link with a margin of 3 dB and no interference.
MAX_MISSED_COUNT = 2  # Successive turns that a peer misses before they are taken to collide.
HEARD_COST = 0.1  # Of an unclaimed colour in use. Its sender gives it up only on hearing a claim.
BLOCKING_COST = MOVE_COST + 2 * HEARD_COST  # Enough for a move to any unclaimed colour.
LOSS_COST = 5  # Losing 60% of the turns costs as much as a neighbour's claim and its mention.
MAX_SPARSE_COUNT = 5  # A repeater in a line receives two others on either side.
SITE_SETTLE_LAPS = 4  # A site crosses a dense mesh in this time.
MIN_RADIO_PERIOD = 6  # A turn in 6 is a radio's whole duty cycle of 10%.
MAX_REUSE_COST = 0.5  # Less than the cost of one neighbour that is received in most laps.
MIN_REPEATER_PERIOD = 2  # A turn in 2 is a repeater's whole duty cycle of 33%.
MIN_SITE_PERIOD = 4  # The interferer is then 3 hops from a receiver: 19 dB below the sender.


class TurnScheduler:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, neighbours: Neighbours, store: RecordStore
    ) -> None:
        self._store = store
        self._context = context
        self._grid = grid
        self._neighbours = neighbours
        self._colour = grid.initial_colours.get(context.address, 0)
        self._is_claim_confirmed = True  # A peer has received a turn of this colour.
        self._is_colour_fixed = False  # It is a site colour among many repeaters.
        self._site_counts = deque([0], maxlen=SITE_SETTLE_LAPS + 1)
        self._lap_count = 0
        self._planned_lap = -1
        self._slots: list[int] = []  # Of the planned lap.
        self._sent_turns: deque[int] = deque(maxlen=grid.colour_count)
        self._heard_turns: deque[tuple[int, int]] = deque(maxlen=grid.colour_count)  # With senders.
        # By peer: the last turn that it reported on, and how many it has missed in a row.
        self._peer_reports: dict[int, tuple[int, int]] = {}
        # By (neighbour, itself or its peer): the colour, and when the neighbour mentioned it.
        self._mentions: dict[tuple[int, int], tuple[int, int]] = {}
        self._mention_count = 0
        self._losses = [0.0] * grid.colour_count  # Of this relay's turns, at its peers.
        self.links = LinkTable(context.address, grid, neighbours, store)
        self.peers: set[int] = set()
        self.needs_beacon = True
        self.is_site_pending = False  # No other relay has been heard with this repeater's site.

    def start_relaying(self) -> None:
        self._lap_count, self._slots, self.needs_beacon = 0, [], True

    def is_settling(self) -> bool:
        """Many new relays that each take several colours collide, and so never meet."""
        return self._lap_count <= SITE_SETTLE_LAPS and self._grid.colour_count > MIN_COLOUR_COUNT

    def list_free_colours(self, now_us: int) -> list[int]:
        return [colour for colour, cost in enumerate(self._compute_costs(now_us)) if not cost]

    def draw_idle_turn(self, slot: int, now_us: int) -> int | None:
        """Return a turn of the lap after `slot` whose colour is neither claimed nor heard."""
        grid, heard_turns = self._grid, self._list_heard_turns(slot)
        colours = set(self.list_free_colours(now_us))
        colours -= {turn % grid.colour_count for turn, _ in heard_turns}
        turns = [grid.find_slot(SlotKind.TURN, slot, count) for count in range(grid.colour_count)]
        turns = [each for each in turns if grid.get_colour(each) in colours]
        return self._context.rng.choice(turns) if turns else None

    def is_turn_idle(self, slot: int, relays: set[int]) -> bool:
        """Return whether the colour of `slot` is not heard, and none of `relays` claims it."""
        colours = [turn for turn, _ in self._list_heard_turns(slot)]
        usages = filter(None, (self._neighbours[address].usage for address in relays))
        colours += (usage.claims[0].colour for usage in usages)
        return self._grid.get_colour(slot) not in (x % self._grid.colour_count for x in colours)

    def note_sent_turn(self, slot: int) -> None:
        self._sent_turns.append(self._grid.count_slots(SlotKind.TURN, slot))

    def note_heard_turn(self, slot: int, sender: int) -> None:
        self._heard_turns.append((self._grid.count_slots(SlotKind.TURN, slot), sender))

    def get_missed_count(self, peer: int) -> int:
        """Among many repeaters, lost turns are normal and other paths exist, so none count."""
        return 0 if self._is_colour_fixed else self._peer_reports.get(peer, (0, 0))[1]

    def are_turns_lost(self) -> bool:
        """Return whether a peer misses this relay's turns, or none has received one yet."""
        missed_counts = map(self.get_missed_count, self.peers)
        # A usage covers one lap, so it seldom confirms turns that a duty cycle limit makes rare.
        is_confirmed = self._is_claim_confirmed or self._grid.are_turns_limited
        return (
            bool(self.peers)
            and not self._is_colour_fixed
            and (not is_confirmed or max(missed_counts) >= MAX_MISSED_COUNT)
        )

    def note_peer_usage(self, usage: TurnUsage, peer: int, slot: int) -> tuple[int, int]:
        """Return the colours of this relay's last turns that `peer` received, and missed."""
        colour_count, checks = self._grid.colour_count, dict(enumerate(usage.sender_checks))
        first_turn = self._grid.count_slots(SlotKind.TURN, slot) - colour_count
        masks = [0, 0]
        for turn in (each for each in self._sent_turns if each >= first_turn and checks):
            colour = turn % colour_count
            is_lost = checks.get(colour) != compute_sender_check(self._context.address, turn)
            masks[is_lost] |= 1 << colour
            reported_turn, missed_count = self._peer_reports.get(peer, (-1, 0))
            if colour == self._colour and turn > reported_turn:  # Each usage covers a whole lap.
                self._peer_reports[peer] = (turn, (missed_count + 1) * is_lost)
                self._is_claim_confirmed |= not is_lost
                self._losses[colour] += LOSS_SMOOTHING * (is_lost - self._losses[colour])
        return masks[False], masks[True]

    def note_usage(self, usage: TurnUsage, now_us: int) -> None:
        for address, colour in usage.claims:
            if address != self._context.address:
                self._mentions[usage.claims[0].address, address] = (colour, now_us)

    def build_usage(self, slot: int, is_resigning: bool, now_us: int) -> TurnUsage:
        """Return this relay's claim, with that of one peer in rotation."""
        since_us = now_us - self._neighbours.timeout_us
        usages = [  # A relay whose turns collide here is known only from its claim in a window.
            each.usage
            for key, each in self._neighbours.items()
            if each.usage
            and max(each.turn_us, each.usage_us) > since_us
            and (key in self.peers or each.margin_db > GOOD_MARGIN_DB or each.turn_us <= since_us)
        ]
        claims = [Claim(self._context.address, self._colour)]
        if usages:
            self._mention_count += 1
            claims.append(usages[self._mention_count % len(usages)].claims[0])
        # Only a peer that can change its colour needs them.
        is_needed = not (self._is_colour_fixed and self.peers <= self._grid.initial_colours.keys())
        checks = [0] * self._grid.colour_count * is_needed
        for turn, sender in self._list_heard_turns(slot) if is_needed else ():
            checks[turn % len(checks)] = compute_sender_check(sender, turn)
        return TurnUsage(tuple(claims), tuple(checks), is_resigning)

    def find_turn(self, first_slot: int, now_us: int) -> int:
        grid = self._grid
        while not self._slots or self._slots[-1] < first_slot:
            current_lap = grid.count_slots(SlotKind.TURN, first_slot) // grid.colour_count
            self._planned_lap = max(current_lap, self._planned_lap + 1)
            self._slots = [
                grid.get_slot(SlotKind.TURN, self._planned_lap * grid.colour_count + colour)
                for colour in sorted(self._plan_lap(first_slot, now_us))
            ]
        return next(slot for slot in self._slots if slot >= first_slot)

    def _list_heard_turns(self, slot: int) -> list[tuple[int, int]]:
        """Return (turn, sender) of the turns that were received in the lap before `slot`."""
        first_turn = self._grid.count_slots(SlotKind.TURN, slot) - self._grid.colour_count
        return [each for each in self._heard_turns if each[0] >= first_turn]

    def _plan_lap(self, slot: int, now_us: int) -> set[int]:
        rng, costs = self._context.rng, self._compute_costs(now_us)
        relays, repeaters = self._neighbours.list_relays(now_us), self._grid.initial_colours
        # Each colour is open to about one of the neighbours in a lap, or all would take it.
        probability = MOVE_RATE / (2 + len(relays))
        open_colours = [each for each in range(len(costs)) if rng.random() < probability]
        self._lap_count += 1
        sites = tuple(
            filter(None, (self._store.cells[SITE][each] for each in self._grid.repeaters))
        )
        heard_count = sum(each.delivery_ratio for key, each in relays.items() if key in repeaters)
        is_dense = heard_count > MAX_SPARSE_COUNT
        has_site_colour = self._context.address in repeaters and (
            is_dense or len(sites) == len(repeaters) > MAX_SPARSE_COUNT
        )
        self._is_colour_fixed = has_site_colour and is_dense
        lap_slot = self._grid.get_slot(SlotKind.TURN, self._planned_lap * len(costs))
        planned_colours = self.links.list_colours(self._grid.get_start_us(lap_slot), rng, now_us)
        if planned_colours:
            self._colour, self._is_claim_confirmed = min(planned_colours), True
            probe_probability = self.links.get_lost_share() / 4
        elif has_site_colour:
            colour = self._get_site_colour(sites)
            # Sites follow one axis, so a winding chain can give one colour to a repeater's two
            # neighbours. Both then hear of the other's claim, and one moves.
            if is_dense or not self._is_site_colour_shared(colour, sites):
                self._colour, self._is_claim_confirmed = colour, True
            else:
                self._move_claim(costs, open_colours, slot, now_us)
            # Repeaters that lack each other's sites may share turns, and so never exchange them.
            is_unknown = is_dense and self.is_site_pending
            probe_probability = 0.5 if is_unknown else (1 - len(sites) / len(repeaters)) / 4
        else:
            self._move_claim(costs, open_colours, slot, now_us)
            probe_probability = PROBE_LAPS / (self._lap_count + 2 * PROBE_LAPS)
        if planned_colours:
            colours = planned_colours
        elif self.is_settling():
            colours = {self._colour}
        elif has_site_colour and not is_dense and len(repeaters) > len(costs):
            colours = self._list_reusable_colours(
                self._colour, costs, MIN_SITE_PERIOD, MAX_REUSE_COST
            )
        else:
            min_period = MIN_REPEATER_PERIOD if self._context.is_repeater else MIN_RADIO_PERIOD
            colours = self._list_reusable_colours(
                self._colour, costs, max(min_period, 1 + len(relays)), 0
            )
        if rng.random() < max(probe_probability, probability**2 / 2):
            colours.remove(rng.choice(sorted(colours)))
            colours.add(min(rng.sample(range(len(costs)), 2), key=costs.__getitem__))
            self.needs_beacon = True
        return colours

    def _list_reusable_colours(
        self, colour: int, costs: list[float], min_period: int, max_cost: float
    ) -> set[int]:
        """Halve the interval between turns while the new ones cost at most `max_cost`."""
        period = len(costs)
        while period % 2 == 0 and (half := period // 2) >= min_period:
            if sum(costs[(colour + half) % period :: period]) > max_cost:
                break
            period = half
        return set(range(colour % period, len(costs), period))

    def _get_site_colour(self, sites: tuple[Cell, ...]) -> int:
        """Return this repeater's colour. It is unchanged until the set of `sites` has settled."""
        grid, colour = self._grid, self._colour
        self._site_counts.append(len(sites))
        if len(sites) in (len(grid.repeaters), self._site_counts[0]) and sites:
            return assign_colours(sites, grid.colour_count).get(self._context.address, colour)
        return colour

    def _is_site_colour_shared(self, colour: int, sites: tuple[Cell, ...]) -> bool:
        """Return whether a repeater within two hops is assigned `colour` too, and claims it."""
        colours = assign_colours(sites, self._grid.colour_count)
        return any(
            mentioned_colour == colour == colours.get(address)
            for (_, address), (mentioned_colour, _) in self._mentions.items()
        )

    def _list_blocking_colours(self, now_us: int) -> set[int]:
        """Return the colours whose claim would deny further turns to a repeater."""
        relays, colour_count = self._neighbours.list_relays(now_us), self._grid.colour_count
        return {
            colour
            for address, relay in relays.items()
            if relay.usage and (self._context.is_repeater or address in self._grid.initial_colours)
            for colour in self._list_reusable_colours(
                relay.usage.claims[0].colour, [0] * colour_count, 1 + len(relays), 0
            )
        }

    def _move_claim(
        self, costs: list[float], open_colours: list[int], slot: int, now_us: int
    ) -> None:
        """Claim a cheaper colour if one is open."""
        is_new = self._lap_count == 1 and self._context.address not in self._grid.initial_colours
        if not is_new and self._lap_count <= SITE_SETTLE_LAPS:
            return
        self._losses = [loss * (1 - 1 / LOSS_MEMORY_LAPS) for loss in self._losses]
        heard_colours = {turn % len(costs) for turn, _ in self._list_heard_turns(slot)}
        blocking_colours = self._list_blocking_colours(now_us)
        costs = [
            costs[colour]
            + BLOCKING_COST * (colour in blocking_colours)
            + LOSS_COST * max(0, loss - NORMAL_LOSS)
            + HEARD_COST * (colour in heard_colours - blocking_colours)
            for colour, loss in enumerate(self._losses)
        ]
        colours = list(range(len(costs))) if is_new else open_colours
        self._context.rng.shuffle(colours)
        best = min(colours, key=costs.__getitem__, default=self._colour)
        if is_new or costs[best] + MOVE_COST < costs[self._colour]:
            self._colour, self.needs_beacon, self._is_claim_confirmed = best, True, False

    def _compute_costs(self, now_us: int) -> list[float]:
        neighbours, costs = self._neighbours, [0.0] * self._grid.colour_count
        neighbours.update_median(now_us)
        for key, (colour, mentioned_us) in list(self._mentions.items()):
            if mentioned_us > now_us - neighbours.timeout_us:
                costs[colour % len(costs)] += neighbours[key[0]].compute_interference()
            else:
                del self._mentions[key]
        return costs
