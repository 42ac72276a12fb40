"""Frames that repeat what no node lacks must not take the airtime of a backlog."""

import pytest

from cellmesh.protocol.access.backbone import LEASE_LAPS
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.entries import Session
from cellmesh.protocol.gossip.window import BACKLOG_ENTRY_COUNT
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import FrameOrigin
from tests.support.detached_node import DetachedNode


@pytest.fixture
def mesh(start_mesh):
    mesh = start_mesh()
    mesh.advance(300)
    return mesh


@pytest.fixture
def repeater(mesh):
    return DetachedNode(mesh, "ridge")


@pytest.fixture
def radio(mesh):
    names = (name for name in ("ana", "ben", "cho") if mesh.get_node(name)._gossip.relay is None)
    return DetachedNode(mesh, next(names))


def test_radio_without_spare_airtime_reports_at_most_once_in_a_lap(radio, monkeypatch):
    gossip, slots = radio.node._gossip, []
    monkeypatch.setattr(gossip.uplink, "start_report", lambda slot, _: slots.append(slot))
    gossip._budget.spend_airtime(radio.now_us, 0.8 * gossip._budget.get_balance_us(radio.now_us))
    radio.advance(4 * gossip.grid.lap_us / 1e6)
    assert 3 <= len(slots) <= 4


def test_relay_stops_sending_parity_that_covers_all_sessions(repeater):
    gossip = repeater.node._gossip
    gossip.relay._session_density = 0.3
    for _ in range(15):
        slot = repeater.wait_for_slot(kind=SlotKind.TURN)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, repeater.now_us)
    assert not gossip.relay.are_sessions_missing()


def test_radio_that_is_recruited_in_a_settled_mesh_assumes_no_cold_start(radio):
    gossip = radio.node._gossip
    gossip._backbone.renew_lease(radio.now_us)
    gossip._review_role(radio.now_us)
    assert not gossip.relay.are_sessions_missing()


def test_relay_acknowledges_a_session_that_its_owner_repeats_in_a_turn(repeater):
    relay, session = repeater.node._gossip.relay, repeater.state.sessions.get_session(1)
    relay.acknowledgements.demands.clear()
    origin = FrameOrigin(session.owner, session.session_id, 0, is_turn=True)
    relay.note_received_entry(session, origin, 1, False, repeater.now_us)
    assert session.key in relay.acknowledgements.demands


def test_relay_sends_a_requested_session_that_parity_cannot_replace(repeater):
    relay, state, now_us = repeater.node._gossip.relay, repeater.state, repeater.now_us
    restart = Session(1, 2, 5000, state.sessions.get_session(1).history_id)
    state.merge_entry(restart, now_us, now_us)
    relay._session_density = 0.3
    relay.queue.remove_item(restart.key)
    relay.offer_entry(state.store.entries[restart.key], 1, now_us)
    assert restart.key in relay.queue.list_keys()


def test_offers_of_entries_that_every_radio_holds_are_no_reason_to_relay(radio):
    window = radio.node._gossip._window
    window._echoed_us = radio.now_us
    for owner in range(20, 20 + BACKLOG_ENTRY_COUNT):
        window.offer_entry(Session(owner, 1, 1000 + owner), radio.now_us)
    assert not window.has_backlog(radio.now_us)


def test_radio_resigns_soon_after_its_backlog_ends(radio):
    gossip = radio.node._gossip
    gossip._backbone.renew_lease(radio.now_us)
    assert not gossip._backbone.is_resigning(radio.now_us + gossip.grid.lap_us)
    assert gossip._backbone.is_resigning(radio.now_us + LEASE_LAPS // 2 * gossip.grid.lap_us)
