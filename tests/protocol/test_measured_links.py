"""Forty repeaters on either side of a ridge, on which two of them stand."""

import random

import numpy as np
import pytest

from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.access.links import (
    MEASUREMENT_LAPS,
    MIN_SILENT_LAPS,
    SWITCH_DELAY_LAPS,
    LinkTable,
    merge_cells,
)
from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.turn_plan import MAX_TURN_COUNT, plan_turns
from cellmesh.protocol.core.records import LINKS, LOST_LEVEL, SITE, Cell
from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from tests.support.protocol_stack import ProtocolStack

REPEATER_COUNT = 40
COLOUR_COUNT = 20
WEST, BRIDGES, EAST = range(19), (19, 20), range(21, REPEATER_COUNT)
SITES = [(address * 2, address * 7 % 11) for address in range(REPEATER_COUNT)]


def compute_margin_db(first, second):
    """Return None for a pair that the ridge parts."""
    is_parted = min(first, second) in WEST and max(first, second) in EAST
    return None if is_parted or first == second else 50 - abs(first - second) % 3 * 6


def create_cell(owner, stamp=1, lost=()):
    margins_db = [compute_margin_db(owner, other) for other in range(REPEATER_COUNT)]
    levels = [0 if margin_db is None else 1 + margin_db // 12 for margin_db in margins_db]
    levels = [LOST_LEVEL if other in lost else level for other, level in enumerate(levels)]
    return Cell(owner, LINKS, stamp, bytes(levels))


def create_cells():
    return [create_cell(owner) for owner in range(REPEATER_COUNT)]


def count_turns(plan):
    return np.bincount([zone for turn in plan.turns for zone in turn], minlength=REPEATER_COUNT)


class Repeater:
    """A link table with its store and its neighbours. Its clock equals the mesh clock."""

    def __init__(self, provisioning, cells=()):
        self.stack = ProtocolStack(provisioning)
        self.address, self.store = self.stack.address, self.stack.state.store
        self.lap_us, self.now_us = self.stack.grid.turn_interval_us, 0
        self.neighbours = Neighbours(self.lap_us)
        self.links = LinkTable(self.address, self.stack.grid, self.neighbours, self.store)
        self.evidence_us = [0] * REPEATER_COUNT
        for cell in (*(Cell(key, SITE, 1, site) for key, site in enumerate(SITES)), *cells):
            self.store.set_cell(cell, 0)

    def receive_checks(self, sender):
        """Return the cells that differ by the next checks that `sender` sends."""
        rng, item = self.stack.context.rng, None
        while item is None:
            item = sender.links.draw_checks(salt := rng.getrandbits(32), rng, sender.now_us)
        return self.links.list_differing_cells(item, salt, self.now_us)

    def run_laps(self, lap_count, margins=compute_margin_db, silent=()):
        """Return the cells that this repeater writes."""
        cells = []
        for _ in range(lap_count):
            self.now_us += self.lap_us
            self.colours = self.links.list_colours(self.now_us, self.stack.context.rng, self.now_us)
            for other in set(range(REPEATER_COUNT)) - set(silent):
                if (margin_db := margins(self.address, other)) is not None:
                    neighbour = self.neighbours.note_frame(other, margin_db, self.now_us)
                    neighbour.turn_us = self.evidence_us[other] = self.now_us
            if levels := self.links.claim_levels(self.evidence_us, self.now_us):
                cells.append(Cell(self.address, LINKS, self.now_us // 1000, levels))
                self.store.set_cell(cells[-1], self.now_us)
        return cells


@pytest.fixture
def nodes(network):
    enrolments = [
        Enrolment(f"n{index}", NodeKind.REPEATER, (), True, 27) for index in range(REPEATER_COUNT)
    ]
    return provision_network(enrolments, network.radio, 45, -120, 20, random.Random(1))


@pytest.fixture
def monitor(nodes):
    """The repeater that receives the first bridge best, once it follows the plan."""
    shares = plan_turns(merge_cells(create_cells()), COLOUR_COUNT).shares
    repeater = Repeater(nodes[shares[BRIDGES[0], REPEATER_COUNT:].argmax()], create_cells())
    assert repeater.run_laps(MEASUREMENT_LAPS + 1) == []
    repeater.receive_checks(repeater)
    return repeater


def test_bridges_get_the_most_turns_and_are_received_on_both_sides():
    plan = plan_turns(merge_cells(create_cells()), COLOUR_COUNT)
    counts, shares = count_turns(plan), plan.shares[:, REPEATER_COUNT:]
    assert counts[list(BRIDGES)].tolist() == [MAX_TURN_COUNT] * 2
    assert counts.min() == 1
    for side in (WEST, EAST):
        assert (counts * shares[:, side].mean(1))[list(BRIDGES)].sum() > 5


def test_link_that_only_one_end_has_heard_counts():
    cells = create_cells()
    expected = merge_cells(cells)
    cells[0] = cells[0]._replace(value=bytes(REPEATER_COUNT))
    assert merge_cells(cells) == expected


def test_plan_without_any_link_is_empty():
    cells = [Cell(owner, LINKS, 1, bytes(REPEATER_COUNT)) for owner in range(REPEATER_COUNT)]
    assert count_turns(plan_turns(merge_cells(cells), COLOUR_COUNT)).max() == 0


def test_lost_bridge_has_no_turn_until_it_writes_a_later_cell():
    cells, bridge = create_cells(), BRIDGES[0]
    cells[0] = create_cell(0, 2, [bridge])
    counts = count_turns(plan_turns(merge_cells(cells), COLOUR_COUNT))
    assert (counts[bridge], counts[BRIDGES[1]]) == (0, MAX_TURN_COUNT)
    cells[bridge] = create_cell(bridge, 3)
    assert count_turns(plan_turns(merge_cells(cells), COLOUR_COUNT))[bridge] == MAX_TURN_COUNT


@pytest.mark.parametrize(("blocked_count", "cell_count"), [(0, 0), (1, 0), (3, 1)])
def test_repeater_publishes_only_where_distance_misleads(nodes, blocked_count, cell_count):
    def compute_flat_margin_db(own, other):
        distance = abs(complex(*SITES[own]) - complex(*SITES[other]))
        shadowing_db = random.Random(other).gauss(0, 6) - 40 * (0 < other <= blocked_count)
        return 80 - 40 * np.log10(distance) + shadowing_db if distance else None

    assert len(Repeater(nodes[0]).run_laps(30, compute_flat_margin_db)) == cell_count


def test_repeater_publishes_once_three_others_have(nodes):
    repeater = Repeater(nodes[5], create_cells()[:3])
    assert [cell.value for cell in repeater.run_laps(30)] == [create_cell(5).value]


def test_best_neighbour_reports_a_silent_bridge_and_then_its_return(monitor):
    bridge = BRIDGES[0]
    assert monitor.run_laps(MIN_SILENT_LAPS, silent=[bridge]) == []
    (cell,) = monitor.run_laps(1, silent=[bridge])
    assert monitor.run_laps(30, silent=[bridge]) == []
    assert cell.value == create_cell(monitor.address, lost=[bridge]).value
    assert count_turns(monitor.links.plan)[bridge] == 0
    assert [cell.value for cell in monitor.run_laps(30)] == [create_cell(monitor.address).value]
    assert count_turns(monitor.links.plan)[bridge] == MAX_TURN_COUNT


def test_silent_bridge_of_which_others_bring_evidence_is_not_reported(monitor):
    for _ in range(10):
        monitor.evidence_us[BRIDGES[0]] = monitor.now_us
        assert monitor.run_laps(MIN_SILENT_LAPS, silent=BRIDGES[:1]) == []


def test_repeater_that_is_reported_as_lost_writes_a_later_cell(monitor):
    reporter = BRIDGES[0]
    monitor.store.set_cell(create_cell(reporter, monitor.now_us // 1000, [monitor.address]), 0)
    assert len(monitor.run_laps(30)) == 1
    assert not monitor.links.model.is_lost.any()


def test_plan_changes_at_a_time_that_the_stamp_gives(monitor):
    plan = monitor.links.plan
    stamp = (monitor.now_us + monitor.lap_us // 2) // 1000
    monitor.store.set_cell(create_cell(BRIDGES[1], stamp, [BRIDGES[0]]), 0)
    monitor.run_laps(SWITCH_DELAY_LAPS, silent=BRIDGES[:1])
    assert monitor.links.plan is plan
    monitor.run_laps(1, silent=BRIDGES[:1])
    assert count_turns(monitor.links.plan)[BRIDGES[0]] == 0


def test_plan_is_given_up_once_many_repeaters_turn_out_to_form_a_chain(monitor):
    for owner in range(REPEATER_COUNT):
        levels = [3 * (max(owner, x) < 25 or abs(owner - x) == 1) for x in range(REPEATER_COUNT)]
        monitor.store.set_cell(Cell(owner, LINKS, 2, bytes(levels)), 0)
    monitor.run_laps(1)
    assert (monitor.links.model, monitor.links.plan, monitor.colours) == (None, None, set())


def test_mesh_with_over_three_repeaters_for_each_turn_publishes_no_links(network):
    enrolments = [Enrolment(f"n{index}", NodeKind.REPEATER, (), True, 27) for index in range(61)]
    nodes = provision_network(enrolments, network.radio, 45, -120, 20, random.Random(1))
    repeater = Repeater(nodes[5], [Cell(owner, LINKS, 1, bytes([3] * 61)) for owner in range(3)])
    repeater.evidence_us = [0] * 61
    assert repeater.run_laps(30) == []


def test_cell_of_another_size_is_ignored(nodes):
    cells = [cell._replace(value=cell.value[1:]) for cell in create_cells()]
    repeater = Repeater(nodes[0], cells[1:])
    repeater.run_laps(SWITCH_DELAY_LAPS)
    assert repeater.links.model is None


def test_checks_reveal_a_missing_and_an_outdated_cell(nodes):
    cells = create_cells()
    sender = Repeater(nodes[0], cells[:-1])
    cells[7] = create_cell(7, 2)
    receiver = Repeater(nodes[1], cells)
    sender.run_laps(2)
    assert {x for _ in range(10) for x in receiver.receive_checks(sender)} == {cells[7], cells[-1]}


def test_returning_bridge_takes_one_turn_until_a_neighbour_has_the_same_cells(nodes):
    bridge = Repeater(nodes[BRIDGES[0]], create_cells())
    neighbour = Repeater(nodes[0], [create_cell(owner, 2) for owner in range(REPEATER_COUNT)])
    bridge.now_us = 10 * bridge.lap_us
    for sender, turn_count in ((neighbour, 1), (bridge, MAX_TURN_COUNT)):
        bridge.run_laps(2)
        sender.run_laps(2)
        bridge.receive_checks(sender)
        bridge.run_laps(2)
        assert len(bridge.colours) == turn_count


def test_returning_bridge_does_not_follow_its_old_plan_while_the_new_one_is_pending(nodes):
    bridge = Repeater(nodes[BRIDGES[0]], create_cells())
    bridge.now_us = 10 * bridge.lap_us
    bridge.run_laps(2)
    bridge.store.set_cell(create_cell(0, bridge.now_us // 1000, BRIDGES[1:]), 0)
    bridge.run_laps(1)
    bridge.receive_checks(bridge)
    bridge.run_laps(1)
    assert len(bridge.colours) == 1


def test_turn_is_not_taken_to_reach_the_near_zone_behind_the_ridge(nodes):
    repeater = Repeater(nodes[WEST[-1]], create_cells())
    repeater.run_laps(SWITCH_DELAY_LAPS + 1)
    coverage = Coverage(repeater.stack.context, repeater.stack.grid, repeater.store)
    coverage.update_shares(repeater.neighbours, repeater.links)
    shares = coverage.shares[coverage.own_zone]
    assert shares[EAST[0]] < 0.05 < 0.3 < shares[WEST[0]]
    assert coverage.get_reader_shares(coverage.own_zone)[WEST[0]] > shares[WEST[0]]
