"""The feedback loops that kept an overloaded mesh in its cold start, each on a single node."""

import random

import pytest

from cellmesh.protocol.access.contention import BACKLOG_ROUNDS, WindowBackoff
from cellmesh.protocol.access.slots import SlotKind, get_slot_grid
from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.cells.rows import SUBTICK_BITS, TICK_US, Cell, Form, Row
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.entries import Receipt, Session, Site, WalkIn
from cellmesh.protocol.gossip.acknowledgements import PendingAcknowledgements
from cellmesh.protocol.gossip.queue import GossipQueue
from cellmesh.protocol.gossip.reporter import MAX_UNECHOED_COUNT, Reporter
from cellmesh.protocol.gossip.row_selection import RowSelector
from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from cellmesh.protocol.store import CELLS_TOPIC, get_bucket_scope
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import SessionParity, Update
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text


@pytest.fixture
def mesh(start_mesh):
    return start_mesh([f"radio-{index}" for index in range(12)])


@pytest.fixture
def repeater(mesh):
    """Return a repeater that hears ten other relays, many of whose sessions differ from its own."""
    node = DetachedNode(mesh, "ridge")
    node.node._gossip.relay.queue.set_peers(set(), relay_count=10)
    node.node._gossip.relay._session_density = 0.5
    return node


@pytest.fixture(scope="module")
def large_grid(network):
    kinds = [NodeKind.REPEATER] * 20 + [NodeKind.HANDHELD] * 280
    enrolments = [Enrolment(f"n{index}", kind, (), True, 22) for index, kind in enumerate(kinds)]
    nodes = provision_network(enrolments, network.radio, 45, -120, 20, random.Random(1))
    return get_slot_grid(nodes[0].network)


def fill_overloaded_turn(mesh, repeater):
    """Return the items of a turn, with more overheard new messages in the queue than it holds."""
    gossip, now_us = repeater.node._gossip, repeater.now_us
    sender = ProtocolStack(mesh.get_host("radio-0").provisioning)
    for size_bytes in (20, 20, 20, 10, 10, 5, 1, 1):
        message = sender.send_message("#all", create_raw_text(size_bytes))
        gossip.relay.queue.add_item(message, 3, now_us, now_us)
        gossip.relay.queue.add_exposure(message.key, 0.5, 99)
    slot = gossip.grid.find_slot(SlotKind.TURN, 1000)
    body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
    gossip.relay.fill_turn(body, slot, False, now_us)
    return [item.content if type(item) is Update else item for item in body.items]


def test_repeated_sessions_do_not_displace_the_acknowledgement_of_a_message(ana, ridge):
    message = ana.send_message("#all", "text")
    entries = [message, *(Session(owner, 1, owner) for owner in range(10, 20))]
    ridge.merge_entries(*entries)
    pending = PendingAcknowledgements(ridge.state.store)
    pending.demands = {entry.key: 1 for entry in entries}
    body = ridge.envelope.create_body(HeaderForm.SHORT, ridge.grid.find_slot(SlotKind.TURN, 0))
    pending.flush_items(body)
    assert message.fingerprint in [item.fingerprint for item in body.items]


@pytest.mark.parametrize(
    ("is_listed", "row_count", "cycle_s", "expected"),
    [(True, 0, 180, False), (True, 100, 180, True), (False, 0, 5, False), (False, 0, 180, True)],
)
def test_session_is_announced_again_only_if_an_echo_was_to_be_expected(
    ana, is_listed, row_count, cycle_s, expected
):
    state, reporter = ana.state, Reporter(ana.context, ana.grid, ana.state)
    state.acknowledge_entry(ana.session)
    state.replica.note_evidence(range(10, 20), 0, 0)
    reporter.listed_session = ana.session if is_listed else None
    reporter.relayed_row_count = row_count
    for index in range(MAX_UNECHOED_COUNT + 1):
        state.owner.write_position(0, 45 + index / 100, -120)
        reporter.start_cycle(index, index * cycle_s * SECOND_US)
        reporter.unechoed_row = state.get_row(ana.session.owner, Form.FIX, 0)
    assert (ana.session.key in state.unacknowledged_entries) == expected


@pytest.mark.parametrize("is_overheard", [False, True])
def test_entry_stays_queued_until_another_relay_is_heard_with_it(ana, is_overheard):
    queue = GossipQueue(ana.grid.round_us)
    queue.set_peers(set(), relay_count=20)
    queue.add_item(ana.session, 0.7, 0, 0)
    queue.add_exposure(ana.session.key, 1, None)
    if is_overheard:
        queue.add_exposure(ana.session.key, 0.2, 7)
    assert len(queue.list_due_items(ana.grid.lap_us)) == (not is_overheard)
    assert not queue.list_due_items(GONE_TIMEOUT_US)


def test_parity_gets_turns_although_messages_could_fill_all(mesh, repeater):
    parity_count = 0
    for _ in range(40):
        repeater.node._gossip.relay._session_density = 0.5
        parity_count += SessionParity in map(type, fill_overloaded_turn(mesh, repeater))
    assert 4 <= parity_count <= 20


def test_requested_site_is_sent_although_messages_could_fill_the_turn(mesh, repeater):
    site = Site(50, 0, (3, 4))
    repeater.node._gossip.relay.queue.request_item(site, DISTANT_PAST_US, 1, repeater.now_us)
    repeater.node._gossip.relay._session_density = 0
    assert site in fill_overloaded_turn(mesh, repeater)


def test_requested_restart_is_not_left_to_parity(repeater):
    relay, now_us = repeater.node._gossip.relay, repeater.now_us + GONE_TIMEOUT_US
    session = Session(5, 2, 1234, 77)
    repeater.state.merge_entry(session, now_us, now_us)
    relay.queue.remove_item(session.key)
    relay.offer_entry(repeater.state.store.entries[session.key], 1, now_us)
    assert session.key in relay.queue.list_keys()


def test_superseded_session_is_answered_while_parity_is_sent(mesh, repeater):
    sender, relay = (
        ProtocolStack(mesh.get_host("radio-0").provisioning),
        repeater.node._gossip.relay,
    )
    slot = repeater.wait_for_slot(kind=SlotKind.WINDOW)
    repeater.state.merge_entry(Session(sender.session.owner, 9, 1234, 77), 0, repeater.now_us)
    repeater.state.new_entries.clear()
    relay.queue.remove_item(sender.session.key)
    relay._session_density = 0.5
    assert repeater.receive_frame(
        sender.seal_items(slot, [Update(sender.session, DISTANT_PAST_US)])
    )
    assert sender.session.key in relay.queue.list_keys()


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


@pytest.mark.parametrize("relay_count", [0, 2, 20])
def test_unsent_message_that_no_other_relay_holds_stays_queued(ana, relay_count):
    queue, message = GossipQueue(ana.grid.round_us), ana.send_message("ben", "text")
    queue.set_peers(set(), relay_count)
    queue.add_item(message, 2, 0, 0)
    assert len(queue.list_due_items(GONE_TIMEOUT_US)) == 1


@pytest.mark.parametrize(("sender_count", "expected_count"), [(1, 1), (2, 1), (3, 0)])
def test_direct_message_that_few_relays_have_sent_stays_queued(ana, sender_count, expected_count):
    queue, message = GossipQueue(ana.grid.round_us), ana.send_message("ben", "text")
    queue.set_peers(set(), relay_count=20)
    queue.add_item(message, 2, 0, 0)
    for sender in range(sender_count):
        queue.add_exposure(message.key, 0.4, sender)
    assert len(queue.list_due_items(GONE_TIMEOUT_US)) == expected_count


def test_identity_that_one_relay_has_sent_stays_queued(ana):
    queue, identity = GossipQueue(ana.grid.round_us), WalkIn(ana.context.member)
    queue.set_peers(set(), relay_count=20)
    queue.add_item(identity, 2, 0, 0)
    queue.add_exposure(identity.key, 0.4, 0)
    assert len(queue.list_due_items(GONE_TIMEOUT_US)) == 1


def test_old_receipt_of_a_held_message_is_forwarded_although_it_is_overheard(mesh, repeater):
    relay, now_us = repeater.node._gossip.relay, repeater.now_us
    message = ProtocolStack(mesh.get_host("radio-0").provisioning).send_message("radio-1", "text")
    for entry in (message, receipt := Receipt(message.id)):
        repeater.state.merge_entry(entry, DISTANT_PAST_US, now_us)
    relay.spread_entry(repeater.state.store.entries[receipt.key], now_us)
    relay.queue.add_exposure(receipt.key, 1, 99)
    assert receipt in [item.content for _, item in relay.queue.list_due_items(now_us)]


def test_repeater_whose_site_is_unacknowledged_sends_it_in_every_turn(repeater):
    gossip, site = repeater.node._gossip, Site(repeater.provisioning.member.address, 9, (3, 4))
    repeater.state.merge_entry(site, DISTANT_PAST_US, repeater.now_us)
    repeater.state.take_custody(repeater.state.store.get_entry(site.key))
    gossip.relay.queue.remove_item(site.key)
    assert gossip.relay.repeat_site(repeater.now_us)
    assert site.key in gossip.relay.queue.list_keys()


def test_fix_after_missed_reports_goes_before_a_regular_one(ridge):
    selector = RowSelector(ridge.context, ridge.grid, ridge.state)
    for address, tick in ((1, 19), (9, 1), (1, 20), (9, 20)):
        ridge.state.replica.note_evidence([address], 0, 0)
        row = Row(address, Form.FIX, tick, Cell(tick << SUBTICK_BITS, (tick, 0)))
        selector.note_rows([row], [row], 1, 0)
    assert selector.list_rows(Form.FIX, 1, 0)[0][0].address == 9


@pytest.mark.parametrize(("unheard_s", "expected"), [(300, False), (600, True), (1200, False)])
def test_owner_is_expiring_in_the_second_half_of_the_gone_timeout(ana, unheard_s, expected):
    reporter = Reporter(ana.context, ana.grid, ana.state)
    reporter.note_evidence(100)
    assert reporter.is_expiring(100 * TICK_US + unheard_s * SECOND_US) == expected


@pytest.mark.parametrize("probability", [0, 1])
def test_extra_frame_with_only_a_request_needs_admission(mesh, probability):
    radio = DetachedNode(mesh, "radio-5")
    gossip, slot = radio.node._gossip, radio.wait_for_slot(kind=SlotKind.REPORT)
    gossip.uplink.admission._probability = probability
    gossip.uplink._extra_share, gossip.uplink.reporter.unechoed_row = 0, None
    gossip._repair.request_scope(get_bucket_scope(CELLS_TOPIC, 0))
    assert (gossip.uplink.build_report(slot, True, radio.now_us) is not None) == probability


def test_request_for_mail_needs_no_admission_while_the_windows_are_free(mesh):
    radio = DetachedNode(mesh, "radio-5")
    gossip, slot = radio.node._gossip, radio.wait_for_slot(kind=SlotKind.REPORT)
    gossip.uplink.admission._probability = 0
    gossip.uplink._extra_share, gossip.uplink.reporter.unechoed_row = 0, None
    gossip._repair.request_own_topics()
    assert gossip.uplink.build_report(slot, True, radio.now_us) is not None
