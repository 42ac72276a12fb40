"""What nodes send after a restart, and what they omit because all others may have restarted too."""

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import POSITION
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import FrameOrigin, SessionParity
from tests.support.detached_node import DetachedNode

RADIO_NAMES = [f"radio-{index}" for index in range(40)]


@pytest.mark.parametrize("has_relay_restarted", [False, True])
def test_restart_is_announced_at_once_only_to_a_running_relay(start_mesh, has_relay_restarted):
    mesh = start_mesh()
    ana, session = DetachedNode(mesh, "ana"), mesh.get_node("ridge")._state.owner.session
    ana.reboot()
    uplink = ana.node._gossip.uplink
    assert uplink.draw_extra_slot(1, 0) is None
    origin = FrameOrigin(session.owner, session.session_id + has_relay_restarted, 0, True)
    uplink.note_turn(origin, False, 0)
    assert (uplink.draw_extra_slot(1, 0) is None) == has_relay_restarted


def test_no_clock_is_sent_to_a_neighbour_that_has_caught_up(ana, ben, ridge):
    def receive_turn(sender, first_slot, lag_s):
        slot = ana.grid.find_slot(SlotKind.TURN, first_slot)
        request_us = ana.grid.get_start_us(slot) + lag_s * SECOND_US
        ana.envelope.open_frame(request_us, sender.seal_items(slot, []))
        return ana.envelope.has_lagging_neighbour

    assert receive_turn(ridge, 100, 10)
    assert receive_turn(ben, 200, 0)
    assert not receive_turn(ridge, 300, 0)


def test_relay_that_hears_no_other_returns_from_parity_to_rows(start_mesh):
    ridge = DetachedNode(start_mesh(RADIO_NAMES), "ridge")
    gossip, slot, has_parity = ridge.node._gossip, ridge.wait_for_slot(kind=SlotKind.TURN), []
    gossip.relay.note_session_differences(len(RADIO_NAMES), len(RADIO_NAMES))
    for _ in range(60):
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, ridge.now_us)
        has_parity.append(SessionParity in map(type, body.items))
    assert sum(has_parity[:10]) > 5
    assert sum(has_parity[30:]) < 10


@pytest.mark.parametrize(
    ("is_echoed", "has_parity"), [(False, False), (False, True), (True, False)]
)
def test_restarted_radio_takes_a_window_for_a_lost_position(start_mesh, is_echoed, has_parity):
    mesh = start_mesh(RADIO_NAMES)
    name = next(each for each in RADIO_NAMES if mesh.get_node(each)._gossip.relay is None)
    radio = DetachedNode(mesh, name)
    route = radio.node._gossip._backbone.route
    radio.reboot()
    gossip, owner, now_us = radio.node._gossip, radio.state.owner, 35 * SECOND_US
    gossip._backbone.route = route
    radio.state.acknowledge_entry(owner.session)
    radio.state.unacknowledged_entries.clear()
    gossip.uplink.start_report(gossip.uplink.find_report_slot(1), 0)
    if is_echoed:
        owner.acknowledge_cell(POSITION, owner.cells[POSITION])
    gossip.uplink.note_turn(FrameOrigin(route.parent, 0, 0, True), has_parity, now_us)
    assert (gossip.uplink.find_window(100, now_us) is None) == (is_echoed or has_parity)


@pytest.mark.parametrize(("created_us", "expected"), [(-SECOND_US, False), (0, True)])
def test_stored_session_enters_parity_only_with_evidence_since_the_boot(
    ana, ben, created_us, expected
):
    ben.merge_entries(ana.session)
    ben.context.flush_deferred_records()
    ben = ben.boot_successor()
    ben.merge_entries(ana.session, created_us=created_us)
    assert ben.state.is_session_fresh(ana.session.owner) == expected
