"""The links that the repeaters measure and publish, where distance does not predict them.

A `LINKS` cell has a level for each repeater of the roster. `LOST_LEVEL` says that the owner no
longer hears that repeater, which then has no turns until it writes a later cell. On flat ground no
repeater writes one. See journal/measured-links.md.
"""

import math
import random
import statistics
from collections.abc import Sequence

import numpy as np

from cellmesh.protocol.access.link_model import LEVEL_STEP_DB, MAX_LEVEL, OWN_LEVEL, LinkModel
from cellmesh.protocol.access.neighbours import PATH_LOSS_DB_PER_DECADE, Neighbours
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.access.turn_plan import TurnPlan, plan_turns
from cellmesh.protocol.core.clock import MILLISECOND_US
from cellmesh.protocol.core.records import LINKS, LOST_LEVEL, SITE, Cell
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.wire.frames import LinkChecks, compute_sender_check

MEASUREMENT_LAPS = 5  # By then, one end or the other has heard 95% of the links.
MAX_PREDICTION_ERROR_DB = 25  # Shadowing and antenna heights give a standard deviation of 7 dB.
MIN_LINK_COUNT = 8  # A repeater with fewer is on a chain, whose turns follow from claims.
MIN_ERROR_COUNT = 2  # Of one repeater's links with a greater error, which make it publish.
MIN_CELL_COUNT = 3  # So many repeaters' cells make all others publish.
# Chains' links are so weak that senders below the sensitivity jam them, which no level shows.
MAX_CHAIN_LINK_COUNT = 5
MAX_CHAIN_SHARE = 0.2  # With more such repeaters among those that have published, links are unused.
MAX_REPEATERS_PER_COLOUR = 3  # With more, no turn is free, and the cells take too long to spread.
MIN_LEVEL_CHANGE = 2  # Fading moves a margin into the next level at most.
MIN_WRITE_INTERVAL_LAPS = 2
SWITCH_DELAY_LAPS = 4  # From a cell's stamp to its plan, so that all repeaters switch in one lap.
MAX_SWITCH_DELAY_LAPS = 10  # While further cells keep arriving.
MIN_MONITORED_SHARE = 0.6  # Of a repeater's turns, at a repeater that may report it as lost.
SILENT_TURN_COUNT = 7  # Of a lost repeater, so that a bridge is reported sooner,
MIN_SILENT_LAPS = 3  # but not in less time, or sooner after a change of the plan.
RANK_DELAY_LAPS = 2  # For each repeater that receives it better, and so reports it first.

# Of sending the checks of the held cells in a turn: while one is missing, or recent, and otherwise.
MISSING_CHECK_PROBABILITY = 0.3
RECENT_CHECK_PROBABILITY = 0.1
MIN_CHECK_PROBABILITY = 0.02


def merge_cells(cells: list[Cell | None]) -> LinkModel:
    """`cells` is by zone. A collision hides a link in one direction, so the higher level counts."""
    stamps = np.array([cell.stamp if cell else -1 for cell in cells])
    levels = np.array([list(cell.value) if cell else [0] * len(cells) for cell in cells], np.uint8)
    is_lost = ((levels == LOST_LEVEL) & (stamps[:, None] > stamps)).any(0)
    levels[levels == LOST_LEVEL] = 0
    levels = np.maximum(levels, levels.T)
    np.fill_diagonal(levels, OWN_LEVEL)
    return LinkModel(levels, is_lost)


def _has_chains(model: LinkModel, cells: list[Cell | None]) -> bool:
    link_counts = (model.levels[list(map(bool, cells))] > 0).sum(1) - 1
    return bool((link_counts <= MAX_CHAIN_LINK_COUNT).mean() > MAX_CHAIN_SHARE)


class LinkTable:
    """Zones are in the order of the roster's repeaters."""

    def __init__(
        self, address: int, grid: SlotGrid, neighbours: Neighbours, store: RecordStore
    ) -> None:
        self._address = address
        self._grid = grid
        self._neighbours = neighbours
        self._store = store
        # Otherwise each repeater has a turn of its own, or a duty cycle limit leaves most idle.
        are_turns_shared = len(grid.repeaters) > grid.colour_count and not grid.are_turns_limited
        has_spare_turns = len(grid.repeaters) <= MAX_REPEATERS_PER_COLOUR * grid.colour_count
        self._is_enabled = are_turns_shared and has_spare_turns and address in grid.repeaters
        self._zone = grid.repeaters.index(address) if self._is_enabled else -1
        self._cells: list[Cell | None] = []
        self._has_heard_checks = False
        self._isolated_us = 0  # When this repeater last heard no other.
        self._is_plan_confirmed = False  # Since then, by its cells' stamps or by another's checks.
        self._changed_us = 0  # When `_cells` did.
        self._write_us = MEASUREMENT_LAPS * grid.lap_us  # No cell is written before this.
        self._planned_model: LinkModel | None = None
        self._planned_us = 0  # When `plan` last changed.
        self._pending_lap_count = 0  # Since `model` changed.
        self.model: LinkModel | None = None  # Of the held cells. None on flat ground.
        self.plan: TurnPlan | None = None

    def list_colours(self, lap_start_us: int, rng: random.Random, now_us: int) -> set[int]:
        """Return this repeater's colours in a lap that starts at that mesh time, given a plan."""
        self._update_model(now_us)
        if self._neighbours.list_relays(now_us).keys().isdisjoint(self._grid.repeaters):
            self._isolated_us, self._is_plan_confirmed = now_us, False
            return set()
        cells = list(filter(None, self._cells))
        if self.model != self._planned_model and 2 * len(cells) >= len(self._cells):
            self._pending_lap_count += 1
            switch_us = max(cell.stamp for cell in cells) * MILLISECOND_US
            switch_us += SWITCH_DELAY_LAPS * self._grid.lap_us
            is_due = lap_start_us >= switch_us or self._pending_lap_count > MAX_SWITCH_DELAY_LAPS
            if is_due and self.model is not None:
                self.plan = plan_turns(self.model, self._grid.colour_count)
                self._planned_model, self._planned_us = self.model, now_us
        if self.model == self._planned_model:
            self._pending_lap_count = 0
        if self.plan is None:
            return set()
        # After an absence the cells may be outdated, and their plan would jam the present one.
        isolated_us = lap_start_us - (now_us - self._isolated_us) - self._grid.lap_us
        self._is_plan_confirmed |= all(x.stamp * MILLISECOND_US > isolated_us for x in cells)
        turns = self.plan.turns if self._is_plan_confirmed else ()
        colours = {colour for colour, senders in enumerate(turns) if self._zone in senders}
        return colours or {rng.randrange(self._grid.colour_count)}

    def are_published(self) -> bool:
        """A radio holds only the cells that it has overheard, so their checks count too."""
        cells = self._store.cells[LINKS]
        cell_count = sum(cells[each] is not None for each in self._grid.repeaters)
        return self._has_heard_checks or cell_count >= MIN_CELL_COUNT

    def get_lost_share(self) -> float:
        """Return the share of the repeaters that the plan omits, and that may follow another."""
        return 0 if self._planned_model is None else 1 - float(self._planned_model.is_sender.mean())

    def claim_levels(self, evidence_us: Sequence[int], now_us: int) -> bytes | None:
        """Return the value of this repeater's cell, if a new version is due.

        `evidence_us` has, by address, the last time at which an owner is known to have run.
        """
        if not self._is_enabled or now_us < self._write_us:
            return None
        self._update_model(now_us)
        cell, model = self._cells[self._zone], self.model
        old_levels = cell.value if cell else bytes(len(self._cells))
        levels = [
            self._measure_level(zone, old_levels[zone], evidence_us[address], now_us)
            for zone, address in enumerate(self._grid.repeaters)
        ]
        if cell is None:
            is_due = model is not None or self._is_distance_misleading(now_us)
        else:
            is_due = model is not None and self._is_outdated(model, old_levels, levels)
        if not is_due:
            return None
        self._write_us = now_us + MIN_WRITE_INTERVAL_LAPS * self._grid.lap_us
        return bytes(levels)

    def draw_checks(self, salt: int, rng: random.Random, now_us: int) -> LinkChecks | None:
        """Return the checks for a turn, if any. Summaries take minutes to find a missing cell."""
        if self.model is None:
            return None
        probability = MIN_CHECK_PROBABILITY
        is_complete = all(self._cells[zone] for zone in np.flatnonzero(self.model.is_sender))
        if not is_complete or (self.plan is not None and not self._is_plan_confirmed):
            probability = MISSING_CHECK_PROBABILITY
        elif now_us < self._changed_us + SWITCH_DELAY_LAPS * self._grid.lap_us:
            probability = RECENT_CHECK_PROBABILITY
        return LinkChecks(self._compute_checks(salt)) if rng.random() < probability else None

    def list_differing_cells(self, item: LinkChecks, salt: int, now_us: int) -> list[Cell]:
        """If one is the older version, its send makes the holders of the newer one answer."""
        self._has_heard_checks = True
        self._update_model(now_us)
        own_checks = self._compute_checks(salt)
        self._is_plan_confirmed |= own_checks == item.checks and self.model == self._planned_model
        checks = zip(self._cells, own_checks, item.checks, strict=False)
        return [cell for cell, own_check, check in checks if cell and own_check != check]

    def _compute_checks(self, salt: int) -> tuple[int, ...]:
        return tuple(compute_sender_check(cell.stamp, salt) if cell else 0 for cell in self._cells)

    def _update_model(self, now_us: int) -> None:
        repeaters = self._grid.repeaters if self._is_enabled else []
        held_cells = (self._store.cells[LINKS][each] for each in repeaters)
        cells = [
            cell if cell and len(cell.value) == len(repeaters) else None for cell in held_cells
        ]
        if cells != self._cells:
            self._cells, self._changed_us = cells, now_us
            self.model = merge_cells(cells) if sum(map(bool, cells)) >= MIN_CELL_COUNT else None
            if self.model is not None and _has_chains(self.model, cells):
                self.model = self._planned_model = self.plan = None

    def _measure_level(self, zone: int, old_level: int, evidence_us: int, now_us: int) -> int:
        neighbour = self._neighbours.get(self._grid.repeaters[zone])
        since_us = now_us - MIN_SILENT_LAPS * self._grid.lap_us
        if neighbour is not None and (neighbour.heard_us > since_us or self.plan is None):
            return min(1 + int(max(0, neighbour.margin_db)) // LEVEL_STEP_DB, MAX_LEVEL)
        if self.model is None or self.model.is_lost[zone] or not self._is_plan_confirmed:
            return old_level
        if old_level == LOST_LEVEL:  # That repeater has written since, so only the link has failed.
            return 0
        # The plan may jam a link against the estimate, unless it has delivered a turn.
        is_confirmed = neighbour is not None and neighbour.heard_us > self._planned_us
        timeout_us = self._get_timeout_us(zone) * (1 if is_confirmed else 2)
        min_us = self._planned_us + MIN_SILENT_LAPS * self._grid.lap_us
        is_lost = old_level and now_us > max(min_us, evidence_us + timeout_us)
        return LOST_LEVEL if is_lost else old_level

    def _get_timeout_us(self, zone: int) -> float:
        """Return after how long a silence this repeater reports that of `zone` as lost."""
        if self.plan is None or not (turn_count := sum(zone in x for x in self.plan.turns)):
            return math.inf
        shares = self.plan.shares[zone, len(self._cells) :]
        if shares[self._zone] < MIN_MONITORED_SHARE:
            return math.inf
        rank: int = np.argsort(-shares, kind="stable").tolist().index(self._zone)
        lap_count = max(MIN_SILENT_LAPS, SILENT_TURN_COUNT / turn_count)
        return (lap_count + RANK_DELAY_LAPS * rank) * self._grid.lap_us

    def _is_outdated(self, model: LinkModel, old_levels: bytes, levels: list[int]) -> bool:
        """A changed margin waits for the pending plan, which it would otherwise postpone."""
        if model.is_lost[self._zone]:
            return True
        for zone, (old, new) in enumerate(zip(old_levels, levels, strict=True)):
            if LOST_LEVEL in (old, new):
                is_changed = old != new and (new == LOST_LEVEL or model.is_lost[zone])
            else:
                change = max(new - int(model.levels[self._zone, zone]), old - new)
                is_changed = model == self._planned_model and change >= MIN_LEVEL_CHANGE
            if is_changed:
                return True
        return False

    def _is_distance_misleading(self, now_us: int) -> bool:
        """Return whether this repeater hears many others, and some not as on flat ground."""
        sites = self._store.cells[SITE]
        if (own_site := sites[self._address]) is None:
            return False
        budgets_db = [
            relay.margin_db
            + PATH_LOSS_DB_PER_DECADE * math.log10(1 + math.dist(site.value, own_site.value))
            for address, relay in self._neighbours.list_relays(now_us).items()
            if (site := sites[address]) is not None
        ]
        if len(budgets_db) < MIN_LINK_COUNT:
            return False
        median_db = statistics.median(budgets_db)
        error_count = sum(abs(each - median_db) > MAX_PREDICTION_ERROR_DB for each in budgets_db)
        return error_count >= MIN_ERROR_COUNT
