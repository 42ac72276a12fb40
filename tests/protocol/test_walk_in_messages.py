"""A walk-in's message is of use to its readers only together with the walk-in's identity."""

import pytest

from cellmesh.protocol.core.records import MEMBER
from cellmesh.protocol.effects import MessageAcknowledged, MessageDelivered, RecipientUnknown
from cellmesh.protocol.interface import WriteState
from tests.support.frame_loss import drop_frames, list_cell_kinds
from tests.support.inbox import read_texts
from tests.support.open_bugs import check_limit, expect_miss, measure_wait_s


def test_message_to_a_channel_of_walk_ins_arrives_after_its_holders_restart(start_mesh):
    mesh = start_mesh(["ana"], ["dee", "eve", "fay"], 1800, walk_in_channels=["#aid"])
    mesh.apply_action("start", ["dee", "eve", "fay"])
    mesh.advance(120)
    holders = ["dee", "eve"]
    mesh.apply_action("partition", holders)
    mesh.send_message("dee", "#aid", "help")
    mesh.advance(180)
    assert read_texts(mesh, "eve") == ["help"]
    mesh.apply_action("crash", holders)
    mesh.apply_action("heal")
    mesh.apply_action("start", holders)
    mesh.wait_until(lambda: read_texts(mesh, "fay") == ["help"], 120)


@pytest.mark.parametrize("recipient", ["ben", "#all"])
def test_message_is_acknowledged_only_once_another_node_holds_the_identity(dee, recipient):
    message = dee.send_acknowledged_message(recipient, "help")
    assert dee.take_events(MessageAcknowledged) == []
    assert message.key not in dee.state.unacknowledged
    dee.state.note_held_elsewhere(dee.get_cell(dee, MEMBER))
    assert dee.take_events(MessageAcknowledged) == [MessageAcknowledged(message.id)]


def test_direct_message_waits_for_the_identity_which_then_survives_a_restart(ben, dee):
    assert ben.deliver_records(dee.send_message("ben", "hello")) == []
    ben.merge_records(dee.get_cell(dee, MEMBER))
    (event,) = ben.take_events(MessageDelivered)
    assert (event.sender_name, event.text) == ("dee", "hello")
    assert ben.restart().deliver_records(dee.send_message("ben", "again")) == ["again"]


def test_channel_message_does_not_wait_for_the_identity(ben, dee, timeline):
    ben.merge_records(dee.send_message("#all", "a"))
    timeline.advance(60)
    assert ben.take_inbox_entries() == ["a"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_reader_is_told_of_a_direct_message_that_it_cannot_decrypt(ben, dee, ridge, is_restarted):
    ben.merge_records(dee.send_message("ben", "help"), dee.send_message("#all", "later"))
    assert ben.wait_with_relay(ridge, 890) == []
    assert ben.wait_with_relay(ridge, 2700) == ["gap 1-1", "later"]
    if is_restarted:
        ben.restart()
    assert ben.deliver_records(dee.get_cell(dee, MEMBER)) == ["help (late)"]
    assert ben.restart().take_inbox_entries() == []


@pytest.mark.parametrize("is_restarted", [False, True])
def test_message_to_a_walk_in_is_pending_until_its_identity_arrives(ana, ben, dee, is_restarted):
    ana.synchronize_clocks(dee)
    header, later = ana.send_message("dee", "gate code 4711"), ana.send_message("#all", "later")
    ana.state.note_held_elsewhere(header)
    if is_restarted:
        ana.restart()
    assert ana.state.get_message_state(header.id) is WriteState.PENDING
    assert header.body is None
    ben.receive_all(ana)
    assert ben.take_inbox_entries() == ["later"]
    assert dee.deliver_records(header, later) == []
    ana.receive_all(dee)
    dee.receive_all(ana)
    assert dee.take_inbox_entries() == ["gate code 4711", "later"]
    ana.receive_all(dee)
    assert ana.state.get_message_state(header.id) is WriteState.DELIVERED


def test_message_to_a_running_walk_in_whose_identity_has_not_arrived_is_delivered(
    start_mesh, monkeypatch
):
    mesh = start_mesh(walk_in_names=["dee"])
    with monkeypatch.context() as patch:
        drop_frames(patch, lambda frame, _: MEMBER in list_cell_kinds(frame), mesh.get_index("ana"))
        mesh.apply_action("start", ["dee"])
        mesh.advance(60)
        assert mesh.get_owner("ana", "dee") is None
        message_id = mesh.send_message("ana", "dee", "report to base")
        mesh.advance(60)
        assert mesh.get_message_state(message_id) is WriteState.PENDING
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 120)
    assert read_texts(mesh, "dee") == ["report to base"]
    assert mesh.finish().violations == []


@pytest.mark.parametrize("is_identified", [False, True])
def test_mistyped_name_is_reported_once_every_walk_in_is_identified(
    ana, dee, timeline, is_identified
):
    ana.synchronize_clocks(dee)
    message, _ = (ana.send_message(name, "gate code 4711") for name in ("de", "dee"))
    for _ in range(30):
        timeline.advance(60)
        if is_identified:
            ana.receive_all(dee)
    assert ana.take_events(RecipientUnknown) == [RecipientUnknown(message.id)] * is_identified


@pytest.mark.parametrize("text", ["MAYDAY", "MAYDAY 7Qz " * 15])
def test_call_after_messages_to_an_unknown_walk_in_survives_its_sender(start_mesh, text):
    mesh = start_mesh(["ana", "ben"], ["dee", "eve"])
    mesh.apply_action("crash", ["ben"])
    mesh.get_node("ana")._state._may_lack_walk_in = lambda now_us: True  # As just after a boot.
    for name in ("dee", "eve"):
        mesh.send_message("ana", name, "Where are you?")
    call = mesh.send_message("ana", "#all", text, urgent=True)
    mesh.wait_until(lambda: mesh.get_message_state(call) is WriteState.ACKNOWLEDGED, 60)
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: mesh.read_inbox("ben"), 120)
    assert read_texts(mesh, "ben") == [text]
    assert len(mesh.read_inbox("ben")) == 1


@pytest.mark.parametrize("recipient", ["ben", "#all"])
@pytest.mark.parametrize(
    "unsealed_count",
    [1, 8, pytest.param(9, marks=expect_miss("journal/bug-call-waits-for-unsealed-message.md"))],
)
def test_call_of_the_next_boot_waits_for_no_message_to_an_unknown_walk_in(
    start_mesh, recipient, unsealed_count
):
    mesh = start_mesh(["ana", "ben"], ["dee"])
    mesh.apply_action("crash", ["ben"])
    mesh.get_node("ana")._state._may_lack_walk_in = lambda now_us: True  # As just after a boot.
    for _ in range(unsealed_count):
        mesh.send_message("ana", "dee", "Where are you?")
    mesh.advance(120)
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["ana"])
    mesh.advance(30)
    call = mesh.send_message("ana", recipient, "MAYDAY", urgent=True)
    mesh.wait_until(lambda: mesh.get_message_state(call) is WriteState.ACKNOWLEDGED, 60)
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["ben"])
    wait_s = measure_wait_s(mesh, lambda: mesh.read_inbox("ben"), 300)
    assert read_texts(mesh, "ben") == ["MAYDAY"]
    check_limit([wait_s], 120, 300)
    assert len(mesh.read_inbox("ben")) == 1


@pytest.mark.parametrize("recipient", ["ben", "#all"])
def test_unsealed_header_travels_past_direct_messages_to_others_and_only_once(ana, dee, recipient):
    ana.synchronize_clocks(dee)
    header = ana.send_message("dee", "unsealed")
    for _ in range(20):
        ana.send_message("cho", "for another reader")
    ana.restart()
    first, second = (ana.send_message(recipient, text) for text in "ab")
    assert [ana.state.list_attachments(each) for each in (first, second)] == [(header,), ()]
