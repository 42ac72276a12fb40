"""Repeaters that boot together with all sites on their disks must not drown each other."""

import random

from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.access.turns import SITE_SETTLE_LAPS, TurnScheduler
from cellmesh.protocol.core.records import SITE, Cell
from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from tests.support.protocol_stack import ProtocolStack

REPEATER_COUNT = 40


def test_repeater_takes_one_turn_in_each_of_its_first_laps_and_more_if_it_stays_alone(network):
    enrolments = [
        Enrolment(f"n{index}", NodeKind.REPEATER, (), True, 27) for index in range(REPEATER_COUNT)
    ]
    nodes = provision_network(enrolments, network.radio, 45, -120, 20, random.Random(1))
    relay = ProtocolStack(nodes[0])
    for address in range(REPEATER_COUNT):
        relay.state.store.set_cell(Cell(address, SITE, 1, (address * 100, 0)), 0)
    grid, slot = relay.grid, 0
    scheduler = TurnScheduler(relay.context, grid, Neighbours(1), relay.state.store)
    laps = []
    for _ in range(SITE_SETTLE_LAPS + 2):
        slot = scheduler.find_turn(slot, 0) + 1
        laps.append(grid.count_slots(SlotKind.TURN, slot - 1) // grid.colour_count)
    assert laps == [*range(SITE_SETTLE_LAPS), SITE_SETTLE_LAPS, SITE_SETTLE_LAPS]
