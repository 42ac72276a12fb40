"""Which radios say that they receive few repeaters, and for how long a relay believes it."""

import random

import pytest

from cellmesh.protocol.access.links import MIN_CELL_COUNT, LinkTable
from cellmesh.protocol.access.neighbours import Neighbour, Neighbours
from cellmesh.protocol.core.records import LINKS, Cell
from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from cellmesh.protocol.sync.weak_readers import WeakReaders, is_weak_reader
from cellmesh.protocol.wire.frames import LinkChecks
from tests.support.protocol_stack import ProtocolStack


@pytest.fixture
def radio(network):
    kinds = [NodeKind.REPEATER] * 16 + [NodeKind.HANDHELD]
    enrolments = [Enrolment(f"n{index}", kind, (), True, 22) for index, kind in enumerate(kinds)]
    return ProtocolStack(
        provision_network(enrolments, network.radio, 45, -120, 20, random.Random(1))[-1]
    )


@pytest.fixture
def links(radio):
    return LinkTable(radio.address, radio.grid, Neighbours(1), radio.state.store)


def is_marked(radio, links, repeater_count):
    neighbours = Neighbours(radio.grid.turn_interval_us)
    for address in range(repeater_count):
        neighbours[address] = Neighbour(20, 0, 0, delivery_ratio=0.9)
    return is_weak_reader(radio.grid, neighbours, links, 0)


def test_radio_is_weak_if_it_receives_few_repeaters_that_have_published_links(radio, links):
    for owner in range(MIN_CELL_COUNT):  # One repeater with a wrong site publishes on flat ground.
        assert not is_marked(radio, links, 2)
        radio.state.store.set_cell(Cell(owner, LINKS, 1, bytes(16)), 0)
    assert is_marked(radio, links, 2)
    assert not is_marked(radio, links, 12)


def test_radio_that_has_missed_the_links_learns_of_them_from_their_checks(radio, links):
    assert links.list_differing_cells(LinkChecks((1,) * 16), 1, 0) == []
    assert is_marked(radio, links, 2)


def test_marker_outlasts_two_lost_reports(radio):
    readers = WeakReaders(radio.grid)
    readers.note_marker(20, [20, 1024], 0)
    assert readers.list_addresses(3 * radio.grid.cycle_us) == {20}
    assert readers.list_addresses(4 * radio.grid.cycle_us) == set()
    assert readers.has_reader([1023, 1024], 3 * radio.grid.cycle_us)
    assert not readers.has_reader([1024], 4 * radio.grid.cycle_us)
