"""What a relay puts into its turns, and what a reader takes from them."""

import random

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import POSITION, TELEMETRY, Cell, Form, Row
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.entries import CellWrite, Receipt
from cellmesh.protocol.gossip.redelivery import Redelivery
from cellmesh.protocol.store import HeldEntry
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Digest, Rows, Update
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text

TIMEOUT_US = 50 * SECOND_US


def test_recruited_radio_forwards_what_it_overhears_from_repeaters():
    """Its child hears no repeater."""
    nodes = [
        Node(f"repeater-{index}", NodeKind.REPEATER, 45.01, -120 + index * 1e-3, 15, 27, ())
        for index in range(7)
    ] + [
        Node(name, NodeKind.HANDHELD, 45 + index * 4e-4, -120, 1.5, 22, ("#all",))
        for index, name in enumerate(("sender", "parent", "child"))
    ]
    mesh = Simulation(RunSetup(Scenario("ridge", Settings(duration_s=900), tuple(nodes))))
    for other in range(8):
        mesh.set_link_blocked("child", other, True)
        mesh.set_link_blocked(other, "child", True)
    mesh.advance(400)
    sent_ids = []
    mesh.get_host("parent").effects_observer = lambda _, effects: sent_ids.extend(
        effects.transmission.message_ids if effects.transmission else ()
    )
    for link in (("sender", "parent"), ("parent", "sender")):
        mesh.set_link_blocked(*link, True)
    for index in range(8):
        mesh.send_message("sender", "#all", f"order {index}")
        mesh.advance(40)
    assert len(set(sent_ids)) == 8
    assert len(sent_ids) >= 12  # Most are repeated, as at any relay that is alone.


def test_old_long_message_goes_before_unsent_rows(start_mesh):
    mesh = start_mesh([f"radio-{index}" for index in range(40)])
    ridge = DetachedNode(mesh, "ridge")
    sender = ProtocolStack(mesh.get_host("radio-0").provisioning)
    message, sent_count = sender.send_message("#all", create_raw_text(50)), 0
    gossip = ridge.node._gossip
    gossip.relay.queue.set_peers(set(), relay_count=10)
    for slot in range(1000, 1040):
        gossip.relay.rows._lags = [[1.0] * 1024 for _ in Form]
        gossip.relay.queue.request_item(message, DISTANT_PAST_US, 1, ridge.now_us)
        slot = gossip.grid.find_slot(SlotKind.TURN, slot)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, ridge.now_us)
        sent_count += any(type(item) is Update and item.content == message for item in body.items)
    assert sent_count > 30


def test_reader_that_lacks_sessions_takes_the_senders_own_row(start_mesh):
    mesh = start_mesh()
    ben, sender = DetachedNode(mesh, "ben"), ProtocolStack(mesh.get_host("ana").provisioning)
    for _ in range(2):  # A higher epoch than the one that "ben" holds.
        sender = sender.boot_successor()
    ben.state.merge_entry(sender.session, ben.now_us, ben.now_us)
    slot = ben.wait_for_slot(kind=SlotKind.TURN)
    tick = ben.state.get_row(ben.provisioning.member.address, Form.HEARTBEAT, ben.now_us).tick
    cell, other = Cell(tick << 20, (77, 77)), mesh.get_index("cho")
    rows = tuple(Row(each, Form.FIX, tick, cell) for each in (sender.session.owner, other))
    assert ben.receive_frame(sender.seal_items(slot, [Rows(rows, session_check=1)]))
    assert ben.state.get_cells(sender.session.owner)[POSITION] == cell
    assert ben.state.get_cells(other)[POSITION] != cell


@pytest.mark.parametrize("has_receipt", [False, True])
def test_undelivered_message_is_repeated_with_a_backoff(ana, ridge, has_receipt):
    first, second = (ana.send_message("ben", text) for text in ("first", "second"))
    ridge.merge_entries(first, second, *([Receipt(first.id)] if has_receipt else []))
    redelivery = Redelivery(ridge.state.store, TIMEOUT_US)
    attempts = {
        time_s: held.entry
        for time_s in range(3600)
        if (held := redelivery.choose_message(first.recipient, time_s * SECOND_US))
    }
    assert set(attempts.values()) == {second if has_receipt else first}
    assert TIMEOUT_US <= min(attempts) * SECOND_US < 2 * TIMEOUT_US
    assert 5 < len(attempts) < 20


def test_idle_relay_without_spare_airtime_advertises_several_digests(start_mesh):
    ridge = DetachedNode(start_mesh(), "ridge")
    gossip, slot = ridge.node._gossip, ridge.wait_for_slot(kind=SlotKind.TURN)
    body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
    gossip.relay.rows._lags = [[0.0] * 1024 for _ in Form]
    gossip.relay.fill_turn(body, slot, False, ridge.now_us)
    assert len({item.scope for item in body.items if type(item) is Digest}) > 1


def test_relay_without_a_peer_repeats_a_write_that_it_returns_to_the_owner(start_mesh):
    ridge = DetachedNode(start_mesh(), "ridge")
    relay = ridge.node._gossip.relay
    relay.queue.set_peers(set(), relay_count=0)
    write = CellWrite(ridge.state.sessions.get_session(1), TELEMETRY, 1, 1, 1)
    relay.spread_entry(HeldEntry(write, DISTANT_PAST_US, ridge.now_us, 0), ridge.now_us)
    relay.queue.add_exposure(write.key, 1, None)
    assert write in [item.content for _, item in relay.queue.list_due_items(ridge.now_us)]


@pytest.mark.parametrize("lag_s", [0, 0.5])
def test_turn_that_is_late_within_its_slot_shows_a_lagging_clock(ana, ridge, lag_s):
    slot = ana.grid.find_slot(SlotKind.TURN, 100)
    request_us = ana.grid.get_start_us(slot) + int(lag_s * SECOND_US)
    assert ana.envelope.open_frame(request_us, ridge.seal_items(slot, []))
    assert ana.envelope.has_lagging_neighbour == bool(lag_s)


def test_relay_without_spare_airtime_sends_requested_messages_before_rows(start_mesh):
    mesh = start_mesh([f"radio-{index}" for index in range(12)])
    ridge = DetachedNode(mesh, "ridge")
    sender = ProtocolStack(mesh.get_host("radio-0").provisioning)
    messages = [sender.send_message("#all", create_raw_text(20, index)) for index in range(6)]
    gossip, counts = ridge.node._gossip, {False: 0, True: 0}
    slot = gossip.grid.find_slot(SlotKind.TURN, 500)
    for has_spare_airtime in [False, True] * 300:
        gossip.relay.rows._lags = [[0.5] * 1024 for _ in Form]
        for message in messages:
            gossip.relay.queue.request_item(message, DISTANT_PAST_US, 1, ridge.now_us)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, has_spare_airtime, ridge.now_us)
        contents = [item.content for item in body.items if type(item) is Update]
        counts[has_spare_airtime] += sum(content in messages for content in contents)
    assert counts[False] > 1.1 * counts[True]


def test_backlog_does_not_starve_the_rows_of_a_radio_without_spare_airtime(start_mesh):
    mesh = start_mesh([f"radio-{index}" for index in range(20)])
    radio = DetachedNode(mesh, mesh.get_node("ridge")._gossip._backbone.route.parent)
    sender = ProtocolStack(mesh.get_host("radio-0").provisioning)
    messages = [sender.send_message("#all", create_raw_text(5, index)) for index in range(30)]
    gossip, turn_count, row_turn_count = radio.node._gossip, 300, 0
    assert not gossip.relay.queue.has_parallel_paths()
    slot = gossip.grid.find_slot(SlotKind.TURN, 500)
    for _ in range(turn_count):
        gossip.relay.rows._lags = [[0.5] * 1024 for _ in Form]
        for message in messages:
            gossip.relay.queue.request_item(message, DISTANT_PAST_US, 1, radio.now_us)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, radio.now_us)
        row_bits = sum(body.count_bits(item) for item in body.items if type(item) is Rows)
        row_turn_count += row_bits > 0.45 * (body.writer.size_bits + body.free_bits)
    assert row_turn_count > 0.2 * turn_count


def test_changed_mail_is_advertised_although_parity_fills_the_turns(start_mesh):
    """A reader that missed every send of the last message has no other sign of it."""
    mesh = start_mesh([f"radio-{index}" for index in range(40)])
    ridge = DetachedNode(mesh, "ridge")
    sender = ProtocolStack(mesh.get_host("radio-0").provisioning)
    message, gossip = sender.send_message("#all", "Pull back"), ridge.node._gossip
    gossip.relay.queue.set_peers(set(), relay_count=10)
    ridge.node._state.merge_entry(message, ridge.now_us, ridge.now_us)
    advertised_count = 0
    for lap in range(1, 6):
        gossip.relay._session_density = 1
        now_us = ridge.now_us + lap * 45 * SECOND_US
        slot = gossip.grid.find_next_slot(now_us + gossip._clock.offset_us)
        slot = gossip.grid.find_slot(SlotKind.TURN, slot)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, now_us)
        advertised_count += any(
            type(item) is Digest and item.scope.topic == message.recipient for item in body.items
        )
    assert advertised_count == 5


def test_exact_sets_of_limited_turns_leave_room_for_the_longest_message(start_mesh, monkeypatch):
    mesh = start_mesh([f"radio-{index}" for index in range(48)])
    ridge, rng = DetachedNode(mesh, "ridge"), random.Random(1)
    gossip, now_us = ridge.node._gossip, ridge.now_us + 1200 * SECOND_US
    monkeypatch.setattr(gossip.grid, "are_turns_limited", True)
    for owner in range(48):
        ridge.state.replica.note_evidence([owner], now_us - rng.randrange(500) * SECOND_US, now_us)
    sender = ProtocolStack(mesh.get_host("radio-0").provisioning)
    messages = [sender.send_message("#all", create_raw_text(size)) for size in range(20, 120)]
    message = [each for each in messages if gossip.relay._split_entry(each) == [each]][-1]
    slot, sent_count, exact_count = (
        gossip.grid.find_next_slot(now_us + gossip._clock.offset_us),
        0,
        0,
    )
    slot = gossip.grid.find_slot(SlotKind.TURN, slot)
    for _ in range(20):
        gossip.relay.queue.request_item(message, now_us, 1, now_us)
        body = gossip._envelope.create_body(HeaderForm.WITH_CLOCK, slot)
        body.add_item(gossip._turns.build_usage(slot, False, now_us))
        gossip.relay.fill_turn(body, slot, False, now_us)
        sent_count += any(type(item) is Update and item.content == message for item in body.items)
        exact_count += not gossip._liveness._has_yielded
    assert min(sent_count, exact_count) >= 10
