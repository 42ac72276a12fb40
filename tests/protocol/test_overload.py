"""The feedback loops that kept an overloaded mesh in its cold start, each on a single node."""

import random

import pytest

from cellmesh.protocol.access.contention import BACKLOG_ROUNDS, WindowBackoff
from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.access.slots import SlotKind, get_slot_grid
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import POSITION, Cell
from cellmesh.protocol.core.rows import TICK_MS, TICK_US, Form, Row
from cellmesh.protocol.places import pack_place
from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from cellmesh.protocol.sync.bulletins import BulletinUplink
from cellmesh.protocol.sync.offers import MAX_LACK_LAPS, Offers
from cellmesh.protocol.sync.queue import GossipQueue
from cellmesh.protocol.sync.reporter import Reporter
from cellmesh.protocol.sync.row_selection import RowSelector
from cellmesh.protocol.values import PLACE_KINDS
from cellmesh.protocol.wire.frames import LivenessSet


@pytest.fixture(scope="module")
def large_grid(network):
    kinds = [NodeKind.REPEATER] * 20 + [NodeKind.HANDHELD] * 280
    enrolments = [Enrolment(f"n{index}", kind, (), True, 22) for index, kind in enumerate(kinds)]
    nodes = provision_network(enrolments, network.radio, 45, -120, 20, random.Random(1))
    return get_slot_grid(nodes[0].network)


def create_congested_backoff(grid, attempt_count):
    """Return the backoff of a sender that has heard a grant in every fourth round."""
    backoff = WindowBackoff(grid)
    for number in range(0, BACKLOG_ROUNDS - 2, 4):
        backoff.note_grant(grid.get_slot(SlotKind.WINDOW, number), False)
    for _ in range(attempt_count):
        backoff.note_attempt(1, grid.get_slot(SlotKind.WINDOW, BACKLOG_ROUNDS))
    return backoff


def test_first_retry_in_congested_windows_waits_for_the_echo(large_grid):
    backoff = create_congested_backoff(large_grid, 1)
    slots = [large_grid.get_slot(SlotKind.WINDOW, BACKLOG_ROUNDS + count) for count in (1, 4)]
    assert [backoff.get_probability(slot, False) for slot in slots] == [0, 1]


def test_weak_sender_persists_while_few_senders_wait(large_grid):
    slot = large_grid.get_slot(SlotKind.WINDOW, BACKLOG_ROUNDS + 1)
    assert create_congested_backoff(large_grid, 20).get_probability(slot, False) > 0.25


def test_bulletin_takes_the_report_slots_where_those_are_as_long_as_a_turn(large_grid, ana):
    """A relay's turn drowns a radio at most repeaters, and the reports of other radios do not."""
    assert large_grid.report_count == 4
    ana.state.write_cell(PLACE_KINDS[0], pack_place(None), ana.now_us)
    uplink = BulletinUplink(ana.context, large_grid, ana.state)
    assert [kind for kind in SlotKind if uplink.draw_records(kind, 0)] == [SlotKind.REPORT]


def test_fix_after_missed_reports_goes_before_a_regular_one(ridge):
    coverage = Coverage(ridge.context, ridge.grid, ridge.state.store)
    selector = RowSelector(ridge.context, ridge.grid, ridge.state, coverage)
    for address, tick in ((1, 19), (9, 1), (1, 20), (9, 20)):
        ridge.state.note_alive([address], 0, 0)
        row = Row(address, Form.FIX, tick, Cell(address, POSITION, tick * TICK_MS, (tick, 0)))
        selector.note_rows([row], [row], 1, 0)
    assert selector.list_rows(1, 0)[0][0].address == 9


@pytest.mark.parametrize(("unheard_s", "expected"), [(300, False), (600, True), (1200, False)])
def test_owner_is_expiring_in_the_second_half_of_the_gone_timeout(ana, unheard_s, expected):
    reporter = Reporter(ana.context, ana.grid, ana.state)
    reporter.note_evidence(ana.mesh_us // TICK_US + 100)
    assert reporter.is_expiring(100 * TICK_US + unheard_s * SECOND_US) == expected


def create_dense_reporter(node, row_count):
    """Return a reporter whose last turns had `row_count` rows, and the tick of its first frame."""
    reporter = Reporter(node.context, node.grid, node.state)
    reporter.has_many_repeaters, reporter.best_margin_db = True, 20
    for _ in range(100):
        reporter.note_relayed_rows(row_count)
    first_tick = node.mesh_us // TICK_US
    for tick in (first_tick, first_tick + 6):
        reporter.note_sent_frame(tick * TICK_US)
    reporter.note_evidence(first_tick)
    return reporter, first_tick


def test_set_after_one_frame_confirms_the_next(ana):
    reporter, first_tick = create_dense_reporter(ana, 3)
    reporter.note_set(LivenessSet(first_tick // 2 + 1, range(ana.address + 1), ()), False, 0, 0)
    omitting_set = LivenessSet(first_tick // 2 + 4, range(ana.address + 1), ((ana.address, 0),))
    reporter.note_set(omitting_set, False, 0, (first_tick + 10) * TICK_US)
    assert reporter.get_unheard_us(10 * TICK_US) == 2 * TICK_US


@pytest.mark.parametrize(
    ("row_count", "margin_db", "expected_tick_count"), [(3, 0, 2), (3, 18, 10), (17, 0, 10)]
)
def test_only_a_near_relay_shows_a_loss_while_turns_are_full(
    ana, row_count, margin_db, expected_tick_count
):
    reporter, first_tick = create_dense_reporter(ana, row_count)
    item = LivenessSet(first_tick // 2 + 1, range(ana.address + 1), ((ana.address, 0),))
    reporter.note_set(item, False, margin_db, (first_tick + 10) * TICK_US)
    assert reporter.get_unheard_us(10 * TICK_US) == expected_tick_count * TICK_US


def test_few_of_many_holders_offer_a_record_within_two_laps(ana, ben, large_grid):
    message, due_count = ben.send_message("#all", "text"), 0
    lacked_us = MAX_LACK_LAPS * large_grid.lap_us
    for _ in range(large_grid.owner_count):
        offers = Offers(ana.context, large_grid)
        offers.relay_count = 20
        offers.note_lack(message, 0)
        offers.note_lack(message, lacked_us)
        assert offers.list_records() == [message]
        due_count += len(offers.list_due_records(lacked_us + 2 * large_grid.lap_us))
    assert due_count <= 5


def queue_message(sender, relay_count):
    queue = GossipQueue(sender.address, sender.grid)
    queue.set_peers(set(), relay_count)
    queue.push_record(message := sender.send_message("ben", "text"), 0.7, 0, 0)
    return queue, message


def list_due_items(queue, now_us):
    return [item for items in queue.list_due_items(now_us) for item in items]


@pytest.mark.parametrize("is_overheard", [False, True])
def test_sent_record_stays_queued_until_another_relay_is_heard_with_it(ana, is_overheard):
    queue, message = queue_message(ana, 20)
    queue.note_send(*list_due_items(queue, 0), 1)
    if is_overheard:
        queue.note_heard_record(message, 0.2, 7)
    assert len(list_due_items(queue, ana.grid.lap_us)) == (not is_overheard)
    assert not list_due_items(queue, GONE_TIMEOUT_US)


@pytest.mark.parametrize("relay_count", [0, 2, 20])
def test_unsent_message_that_no_other_relay_holds_stays_queued(ana, relay_count):
    assert len(list_due_items(queue_message(ana, relay_count)[0], GONE_TIMEOUT_US)) == 1
