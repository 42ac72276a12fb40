"""A shutdown notice reaches every reader in 120 s beside other stops, backlogs and lost frames."""

import math

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.records import END, Cell, is_end
from cellmesh.protocol.sync.framing import Framer
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.sync.shutdown_notices import MAX_FRAME_COUNT
from cellmesh.protocol.wire.frames import CallMarker, Update
from tests.support.frame_loss import drop_frames, list_cell_kinds
from tests.support.inbox import read_texts
from tests.support.raw_text import create_raw_text

RADIO_COUNT = 8
RIDGE = 0


@pytest.fixture
def mesh(start_mesh):
    mesh = start_mesh([f"radio-{index}" for index in range(RADIO_COUNT)], duration_s=1500)
    mesh.wait_until(lambda: len(list_non_relays(mesh)) >= RADIO_COUNT - 1, 600)
    mesh.apply_action("loss", value=0)
    return mesh


@pytest.fixture
def sent_bodies(mesh, monkeypatch):
    bodies, create_transmission = [], Framer.create_transmission

    def record_body(framer, frame, *arguments):
        bodies.append(frame.body)
        return create_transmission(framer, frame, *arguments)

    monkeypatch.setattr(Framer, "create_transmission", record_body)
    return bodies


@pytest.fixture
def disabled_repair(monkeypatch):
    """Repair also brings a notice, but without a deadline."""
    for name in ("receive_summary", "receive_filter"):
        monkeypatch.setattr(Repair, name, lambda *_: None)


def list_non_relays(mesh):
    return [each for each in range(RADIO_COUNT + 1) if not mesh.get_node(each)._gossip.relay]


def list_ended_owners(frame):
    contents = (item.content for item in frame.items if isinstance(item, Update))
    return [each.owner for each in contents if isinstance(each, Cell) and is_end(each)]


def is_call_frame(frame):
    return CallMarker in map(type, frame.items)


def wait_for_report(mesh, reader, owner, timeout_s=120):
    mesh.wait_until(lambda: mesh.get_owner(reader, owner).has_shut_down, timeout_s, 0.2)


def test_notice_takes_a_turn_slot_if_its_reports_and_windows_are_lost(mesh, monkeypatch):
    owner = list_non_relays(mesh)[0]
    drop_frames(monkeypatch, lambda frame, grid: grid.get_kind(frame.slot) is not SlotKind.TURN)
    mesh.write_cell(owner, StatusWrite("off shift"))
    mesh.apply_action("shutdown", [owner])
    wait_for_report(mesh, RIDGE, owner)
    assert not mesh.get_owner(RIDGE, owner).is_last_write_missing


@pytest.mark.usefixtures("disabled_repair")
def test_radios_pass_notices_to_a_reader_whose_relay_has_stopped(mesh, monkeypatch):
    reader, owner = list_non_relays(mesh)[:2]
    drop_frames(monkeypatch, lambda frame, _: not is_call_frame(frame), reader)
    for sender in (RIDGE, owner):
        mesh.set_link_blocked(sender, reader, True)
    mesh.apply_action("shutdown", [RIDGE, owner])
    mesh.advance(120)
    assert all(mesh.get_owner(reader, each).has_shut_down for each in (RIDGE, owner))


def test_echo_of_a_relay_that_stops_does_not_acknowledge_a_notice(mesh, sent_bodies):
    owner = list_non_relays(mesh)[0]
    mesh.apply_action("partition", [RIDGE, owner])
    mesh.apply_action("shutdown", [RIDGE, owner])
    mesh.advance(28)
    assert any(x.origin.sender == RIDGE and owner in list_ended_owners(x) for x in sent_bodies)
    assert (owner, END) in mesh.get_node(owner)._state.unacknowledged


def test_next_turn_has_the_notices_of_others_beside_a_backlog(mesh, sent_bodies):
    owners = list_non_relays(mesh)[:3]
    for index in range(40):
        mesh.send_message(RIDGE, "#all", create_raw_text(150, index))
    for owner in owners:
        mesh.apply_action("shutdown", [owner])
        wait_for_report(mesh, RIDGE, owner, 30)
        sent_bodies.clear()
        mesh.wait_until(lambda: any(x.origin.sender == RIDGE for x in sent_bodies), 20, 0.2)
        mesh.wait_until(lambda: any(x.origin.is_turn for x in sent_bodies), 20, 0.2)
        turn = next(x for x in sent_bodies if x.origin.is_turn and x.origin.sender == RIDGE)
        assert owner in list_ended_owners(turn)


def test_stopping_relay_sends_its_notice_before_the_calls_of_others(mesh, sent_bodies):
    for index, sender in enumerate(list_non_relays(mesh)):
        mesh.send_message(sender, "#all", create_raw_text(120, index), urgent=True)
    mesh.wait_until(lambda: len(mesh.read_inbox(list_non_relays(mesh)[0])) >= 3, 300)
    mesh.apply_action("shutdown", [RIDGE])
    sent_bodies.clear()
    mesh.advance(30)
    turns = [
        each
        for each in sent_bodies
        if each.origin.sender == RIDGE and each.origin.is_turn and not is_call_frame(each)
    ]
    assert turns
    assert all(RIDGE in list_ended_owners(each) for each in turns)


@pytest.mark.usefixtures("disabled_repair")
def test_new_relay_repeats_a_recent_notice(mesh, sent_bodies):
    owner, holder = list_non_relays(mesh)[:2]
    mesh.apply_action("shutdown", [owner])
    mesh.advance(30)
    assert mesh.get_owner(holder, owner).has_shut_down
    mesh.get_node(holder)._gossip._backbone.renew_lease(mesh._read_monotonic_us(holder))
    mesh.apply_action("partition", [holder])
    sent_bodies.clear()
    mesh.advance(60)
    turns = [x for x in sent_bodies if x.origin.sender == holder and x.origin.is_turn]
    assert any(owner in list_ended_owners(each) for each in turns)


def test_every_report_of_a_stopping_radio_has_its_notice(mesh):
    owner = list_non_relays(mesh)[0]
    mesh.apply_action("partition", [owner])
    mesh.write_cell(owner, StatusWrite("off shift"))
    mesh.apply_action("shutdown", [owner])
    gossip = mesh.get_node(owner)._gossip
    now_us = mesh._read_monotonic_us(owner)
    slot = gossip.uplink.find_report_slot(
        gossip.grid.find_next_slot(now_us + gossip._clock.offset_us)
    )
    for is_extra in (True, False, True, False):
        body = gossip.uplink.build_report(slot, is_extra, now_us).body
        assert isinstance(body.items[0], Update)  # A reservation may leave it no room.
        assert list_cell_kinds(body) == [END]


def test_stopping_relay_sends_its_notice_in_its_report_slot(mesh, monkeypatch):
    reader = list_non_relays(mesh)[0]
    drop_frames(monkeypatch, lambda frame, grid: grid.get_kind(frame.slot) is not SlotKind.REPORT)
    mesh.apply_action("shutdown", [RIDGE])
    wait_for_report(mesh, reader, RIDGE, 30)


def test_holders_that_hear_nothing_send_few_frames(mesh, sent_bodies, monkeypatch):
    reader = list_non_relays(mesh)[0]
    mesh.apply_action("shutdown", [RIDGE])
    wait_for_report(mesh, reader, RIDGE, 30)
    drop_frames(monkeypatch, lambda *_: True)
    mesh.advance(120)
    senders = [each.origin.sender for each in sent_bodies if is_call_frame(each)]
    assert 0 < max(map(senders.count, senders)) <= MAX_FRAME_COUNT
    sent_bodies.clear()
    mesh.advance(120)
    assert not any(map(is_call_frame, sent_bodies))


def test_notice_that_a_repeater_has_echoed_takes_no_turn_slot(mesh, sent_bodies, monkeypatch):
    """Only the repeater itself repeats it in those, until it hears another relay's echo."""
    mesh.advance(120)  # A radio that has resigned counts as a relay for a neighbour timeout.
    owner, echo_times_us = list_non_relays(mesh)[0], [math.inf]

    def record_echo(frame, _):
        if frame.origin.is_turn and frame.origin.sender != owner and list_ended_owners(frame):
            echo_times_us.append(frame.origin.time_us)

    drop_frames(monkeypatch, record_echo, RIDGE)
    mesh.apply_action("shutdown", [owner])
    mesh.wait_until(
        lambda: any(x.origin.sender == RIDGE and list_ended_owners(x) for x in sent_bodies), 30, 0.2
    )
    mesh.advance(2)
    sent_bodies.clear()
    mesh.advance(120)
    origins = [each.origin for each in sent_bodies if is_call_frame(each)]
    assert all(each.sender == RIDGE and each.time_us < min(echo_times_us) for each in origins)
    assert len(origins) <= MAX_FRAME_COUNT


@pytest.mark.parametrize("delay_s", [0, 7, 14, 21, 28, 35])
def test_long_message_leaves_a_radio_that_stops_with_its_repeater(mesh, delay_s):
    mesh.advance(delay_s)
    sender, reader = list_non_relays(mesh)[:2]
    text = create_raw_text(50)  # It needs two windows.
    mesh.send_message(sender, "#all", text)
    mesh.apply_action("shutdown", [sender, "ridge"])
    mesh.wait_until(lambda: text in read_texts(mesh, reader), 120)
