"""What a repeater in a line of 16 infers from the sites: who hears whom, and which send helps."""

import random

import pytest

from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.access.neighbours import Neighbour
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.records import POSITION, SITE, SITE_UNIT_M, Cell, Message
from cellmesh.protocol.core.rows import TICK_MS, Form, Row
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from cellmesh.protocol.sync.queue import FRONT_VALUE
from cellmesh.protocol.sync.record_spread import create_spread
from cellmesh.protocol.sync.row_selection import RowSelector
from cellmesh.protocol.sync.row_spread import RowSpread
from tests.support.protocol_stack import ProtocolStack

REPEATER_COUNT = 16
OWN = 6
SPACING_M = 3_000
SPACING_CELLS = SPACING_M // 20
NEIGHBOURS = {OWN - 1: Neighbour(45, 0), OWN + 1: Neighbour(45, 0)}


@pytest.fixture
def relay(network):
    kinds = [NodeKind.REPEATER] * REPEATER_COUNT + [NodeKind.HANDHELD] * 20
    enrolments = [Enrolment(f"n{index}", kind, (), True, 22) for index, kind in enumerate(kinds)]
    nodes = provision_network(enrolments, network.radio, 45, -120, 20, random.Random(1))
    relay = ProtocolStack(nodes[OWN])
    for address in range(REPEATER_COUNT):
        site = (address * SPACING_M // SITE_UNIT_M, 0)
        relay.state.store.set_cell(Cell(address, SITE, 1, site), 0)
    return relay


@pytest.fixture
def coverage(relay):
    coverage = Coverage(relay.context, relay.grid, relay.state.store)
    coverage.update_shares(NEIGHBOURS)
    return coverage


def create_fix(address, zone, tick, stamp_tick=None):
    stamp = (tick if stamp_tick is None else stamp_tick) * TICK_MS
    return Row(address, Form.FIX, tick, Cell(address, POSITION, stamp, (zone * SPACING_CELLS, 0)))


def test_turn_reaches_the_near_zones_and_not_that_of_its_partner(relay, coverage):
    shares = coverage.shares[OWN]
    assert shares[OWN] > 0.9 > shares[OWN + 2] > shares[OWN + 4]
    assert shares[OWN + relay.grid.colour_count] < 0.01


def test_there_is_no_estimate_without_a_heard_repeater(coverage):
    coverage.update_shares({})
    row = create_fix(20, 0, 1)
    assert RowSpread(coverage).note_rows([row], [row], OWN - 1) is None


def test_turn_from_the_unserved_side_removes_more_lag_than_a_repeat(coverage):
    row, factors = create_fix(20, 0, 1), []
    for sender in (OWN - 2, OWN + 2):
        spread = RowSpread(coverage)
        spread.note_rows([row], [row], OWN - 2)
        factors.append(spread.note_rows([row], [], sender)[Form.FIX][0])
    assert factors[1] < factors[0] < 1


@pytest.mark.filterwarnings("error")
def test_row_that_is_repeated_without_end_keeps_a_finite_factor(coverage):
    row, spread = create_fix(20, 0, 1), RowSpread(coverage)
    assert coverage.shares[OWN].min() == 0
    senders = [*range(OWN - 6, OWN + 7)] * 200
    factors = [spread.note_rows([row], [], sender)[Form.FIX][0] for sender in senders]
    assert all(0 < factor <= 1 for factor in factors)


@pytest.mark.filterwarnings("error")
def test_there_is_no_estimate_for_a_repeater_that_reaches_no_zone(coverage):
    coverage.update_shares({OWN + 1: Neighbour(-40, 0)})
    row = create_fix(20, 0, 1)
    assert RowSpread(coverage).note_rows([row], [row], OWN + 1) is None


def test_position_is_in_the_zone_of_the_nearest_site(coverage):
    counts = coverage.count_points([complex(3.4 * SPACING_CELLS, 0), complex(9 * SPACING_CELLS, 9)])
    assert counts.nonzero()[0].tolist() == [3, 9]


def compute_send_value(relay, coverage, reader_zone, senders, weak_readers=frozenset()):
    """Return the value of a message from zone 0 after turns of `senders`."""
    relay.state.merge_rows([create_fix(20, 0, reader_zone + 1)], 0)
    relay.state.merge_rows([create_fix(21, reader_zone, reader_zone + 1)], 0)
    message = Message(20, 1, 1, 1, 1, 21, 0, (), b"text")
    spread = create_spread(relay.context, relay.state.store, coverage, message, weak_readers)
    for sender in senders:
        spread.note_frame(sender, 1)
    return spread.value


def test_send_is_worth_more_toward_the_reader_than_away_from_it(relay, coverage):
    values = [compute_send_value(relay, coverage, zone, [OWN - 2]) for zone in (1, OWN + 1)]
    assert values[1] > 2 * values[0]


def test_preference_for_messages_raises_the_value_of_a_send(relay, coverage):
    value = compute_send_value(relay, coverage, OWN + 1, [OWN - 2])
    boot = BootContext(relay.provisioning, {}, random.Random(1), 0, {"prefer": "messages"})
    relay.context = NodeContext(boot)
    assert compute_send_value(relay, coverage, OWN + 1, [OWN - 2]) > 1.5 * value


def test_unknown_preference_is_refused(relay):
    with pytest.raises(ValueError, match="prefer=rows"):
        NodeContext(BootContext(relay.provisioning, {}, random.Random(1), 0, {"prefer": "rows"}))


def test_send_is_worthless_once_the_repeaters_on_both_sides_have_sent(relay, coverage):
    senders = [OWN - 2, OWN + 2, OWN - 1, OWN + 1]
    assert compute_send_value(relay, coverage, OWN + 5, senders) < 1


def test_send_to_a_weak_reader_keeps_its_value_until_this_repeater_has_sent(relay, coverage):
    senders = [OWN - 2, OWN + 2, OWN - 1, OWN + 1]
    assert compute_send_value(relay, coverage, OWN + 5, senders, {20}) < 1
    assert compute_send_value(relay, coverage, OWN + 5, senders, {21}) > FRONT_VALUE
    assert compute_send_value(relay, coverage, OWN + 5, [*senders, OWN, OWN], {21}) < 1


def test_direct_message_on_terrain_is_worth_more(relay, coverage):
    senders = [OWN - 2, OWN + 2]
    value = compute_send_value(relay, coverage, OWN, senders)
    coverage.is_measured = True
    assert compute_send_value(relay, coverage, OWN, senders) > 2 * value


def test_position_that_has_lasted_goes_before_an_equally_exposed_new_one(relay, coverage):
    selector = RowSelector(relay.context, relay.grid, relay.state, coverage)
    relay.state.note_alive([20, 30], 0, 0)
    rows = [create_fix(20, 0, 1), create_fix(30, 0, 1)]
    selector.note_rows(rows, rows, 0, 0)
    assert selector.list_rows(1, 0)[0][0].address == 20
    proof = create_fix(30, 0, 4, stamp_tick=1)
    selector.note_rows([proof], [proof], 0, 0)
    assert selector.list_rows(1, 0)[0][0].address == 30
