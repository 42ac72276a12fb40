"""A radio whose frames reach only radios that do not relay is not reported gone."""

from types import SimpleNamespace

import pytest

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.sync.engine import Gossip
from cellmesh.protocol.sync.uplink import Uplink
from cellmesh.protocol.sync.vouching import Voucher
from cellmesh.protocol.sync.window import Window
from cellmesh.protocol.wire.envelope import LOW_SLOT_BITS
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, LivenessSet
from tests.support.frame_loss import drop_frames
from tests.support.small_mesh import wait_for_non_relay
from tests.support.valley import generate_valley, list_nodes, start_valley


def test_neighbours_keep_an_unheard_radio_alive_until_it_crashes(monkeypatch):
    mesh = start_valley(generate_valley(20, 2, duration_s=3000), settling_time_s=200)
    reader = list_nodes(mesh, is_repeater=True)[0]
    owner = list_nodes(mesh, is_repeater=False)[-1]  # No successor repeats its rows.
    receive_frame = Gossip.receive_frame

    def receive_unless_relaying(gossip, arrival_us, payload, *arguments):
        sender = (int.from_bytes(payload[:2]) >> LOW_SLOT_BITS) % MAX_NODE_COUNT
        is_lost = sender == owner and gossip.relay is not None
        return not is_lost and receive_frame(gossip, arrival_us, payload, *arguments)

    monkeypatch.setattr(Gossip, "receive_frame", receive_unless_relaying)
    for _ in range(25):
        mesh.advance(60)
        assert mesh.get_owner(reader, owner).state is OwnerState.ALIVE
    mesh.apply_action("crash", [owner])
    mesh.advance(930)
    assert mesh.get_owner(reader, owner).state is OwnerState.GONE


def test_relay_whose_turns_are_lost_keeps_its_subtree_alive(start_mesh, monkeypatch):
    chain = ["ridge", "ana", "ben", "cho", "dev"]
    mesh = start_mesh(chain[1:], duration_s=3000)
    for sender_index, sender in enumerate(chain):
        for receiver_index, receiver in enumerate(chain):
            if abs(sender_index - receiver_index) > 1:
                mesh.set_link_blocked(sender, receiver, True)
    drop_frames(
        monkeypatch,
        lambda frame, grid: grid.get_kind(frame.slot) is SlotKind.TURN,
        mesh.get_index("ridge"),
    )
    for _ in range(25):
        mesh.advance(60)
        assert mesh.get_owner("ridge", "dev").state is OwnerState.ALIVE
    mesh.apply_action("crash", ["dev"])
    mesh.advance(930)
    assert mesh.get_owner("ridge", "dev").state is OwnerState.GONE


def test_running_neighbour_is_vouched_for_before_absent_ones(ana):
    voucher, heard_us = (
        Voucher(ana.context, ana.state.clock, ana.state.presence),
        ana.state.presence.heard_us,
    )
    for address, (relayed_s, heard_s) in enumerate([(60, 240)] * 5 + [(240, 780)], 1):
        heard_us[address] = relayed_s * SECOND_US
        voucher.note_neighbour(address)
        heard_us[address] = heard_s * SECOND_US
    items = []
    body = SimpleNamespace(items=items, add_item=lambda item, *_: items.append(item))
    voucher.add_sets(body, 0, 800 * SECOND_US)
    assert items[0].span == range(6, 7)


def test_expiring_radio_sends_evidence_although_the_windows_are_busy(start_mesh, monkeypatch):
    names = [f"radio-{index}" for index in range(4)]
    mesh = start_mesh(names, duration_s=1500)
    owner, window_times_us = mesh.get_index(wait_for_non_relay(mesh, names)), []
    monkeypatch.setattr(Window, "are_windows_idle", lambda *_: False)
    monkeypatch.setattr(Uplink, "_is_window_free", lambda *_: False)

    def record_and_drop_frame(frame, grid):
        if frame.origin.sender == owner and grid.get_kind(frame.slot) is SlotKind.WINDOW:
            window_times_us.append(frame.origin.time_us)
        return frame.origin.sender == owner

    drop_frames(monkeypatch, record_and_drop_frame)
    mesh.advance(870)
    assert len(set(window_times_us)) >= 4


def list_vouched_addresses(voucher, now_s):
    items = []
    body = SimpleNamespace(items=items, add_item=lambda item, *_: items.append(item))
    voucher.add_sets(body, 0, now_s * SECOND_US)
    return [item.span.start for item in items]


@pytest.mark.parametrize(("relayed_s", "now_s"), [(1000, 1366), (None, 250)])
def test_neighbour_is_vouched_for_in_its_second_cycle_if_a_set_omits_it(ana, relayed_s, now_s):
    """Without `relayed_s`, both have just booted."""
    clock, heard_us = ana.state.clock, ana.state.presence.heard_us
    voucher, omitted, unmentioned = Voucher(ana.context, clock, ana.state.presence), 10, 20
    for address in (omitted, unmentioned):
        if relayed_s is not None:
            heard_us[address] = relayed_s * SECOND_US
        voucher.note_neighbour(address)
        heard_us[address] = (now_s - 120) * SECOND_US
    assert list_vouched_addresses(voucher, now_s) == []
    step = (heard_us[omitted] + clock.offset_us) // LIVENESS_STEP_US
    voucher.note_set(LivenessSet(step, range(15), ((omitted, 0),)), 0, (now_s - 10) * SECOND_US)
    assert list_vouched_addresses(voucher, now_s) == [omitted]
    voucher.note_relayed_evidence(omitted, heard_us[omitted] + clock.offset_us)
    assert list_vouched_addresses(voucher, now_s) == []


def test_two_overheard_sets_stand_for_an_early_one(ana):
    clock, heard_us, address = ana.state.clock, ana.state.presence.heard_us, 10
    voucher = Voucher(ana.context, clock, ana.state.presence)
    voucher.note_neighbour(address)
    heard_us[address] = 130 * SECOND_US
    step = (heard_us[address] + clock.offset_us) // LIVENESS_STEP_US
    voucher.note_set(LivenessSet(step, range(15), ((address, 0),)), 0, 200 * SECOND_US)
    for time_s in (210, 220):
        assert list_vouched_addresses(voucher, time_s) == [address]
        item = LivenessSet(step, range(address, address + 1), ())
        voucher.receive_vouched_set(item, time_s * SECOND_US)
    assert list_vouched_addresses(voucher, 230) == []
    assert list_vouched_addresses(voucher, 340) == [address]


def test_radio_keeps_a_repeater_alive_that_no_other_node_hears(monkeypatch):
    mesh = start_valley(generate_valley(8, 2, duration_s=3000), settling_time_s=200)
    reader, owner = list_nodes(mesh, is_repeater=True)
    radios = list_nodes(mesh, is_repeater=False)
    for node in (reader, *radios[1:]):
        mesh.set_link_blocked(owner, node, True)
    drop_frames(monkeypatch, lambda x, _: x.origin.sender == owner and not x.origin.is_turn)
    # Otherwise the repeater recruits that radio, which a real mesh's faults can prevent.
    note_route = Backbone.note_route
    monkeypatch.setattr(
        Backbone, "note_route", lambda *args: args[1] != owner and note_route(*args)
    )
    for _ in range(25):
        mesh.advance(60)
        assert mesh.get_owner(reader, owner).state is OwnerState.ALIVE
    mesh.apply_action("crash", [owner])
    mesh.advance(930)
    assert mesh.get_owner(reader, owner).state is OwnerState.GONE
