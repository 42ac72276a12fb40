"""A blocked reader asks every holder for the missing messages before it reports a gap."""

import msgspec
import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.entries import MessageRequest
from cellmesh.protocol.gossip.gaps import MAX_EVIDENCE_LAG_US
from cellmesh.protocol.gossip.message_requests import MessageRequester
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.store import MAX_HELD_REQUEST_COUNT, Scope
from cellmesh.protocol.wire.frames import Digest
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox_events import describe_events


def create_requester(stack):
    """Return (requester, repair, the list of the entries that the requester offers)."""
    repair, offers = Repair(stack.context, stack.grid, stack.state, lambda *_: None), []
    requester = MessageRequester(
        stack.context, stack.clock, stack.state, repair, lambda held, *_: offers.append(held.entry)
    )
    return requester, repair, offers


def list_requests(stack):
    return [entry for entry in stack.state.new_entries if isinstance(entry, MessageRequest)]


def receive_matching_digest(stack, repair, topic):
    digest = Digest(Scope(topic), stack.state.store.compute_digest(Scope(topic)), False)
    repair.receive_digest(digest, 3, 1, 0, stack.now_us)


@pytest.mark.parametrize("recipient", ["ben", "#all"])
def test_holder_whose_digests_are_lost_supplies_the_message(start_mesh, monkeypatch, recipient):
    mesh = start_mesh(duration_s=1800)
    mesh.apply_action("partition", ["ana", "cho"])
    first_id = mesh.send_message("ana", recipient, "first")
    mesh.wait_until(lambda: mesh.get_message_state(first_id) is not WriteState.PENDING, 180)
    mesh.apply_action("crash", ["cho"])
    second_id = mesh.send_message("ana", recipient, "second")
    second = mesh.get_node("ana")._state.store.get_message(second_id)
    mesh.apply_action("crash", ["ana"])
    mesh.get_node("ridge")._state.merge_entry(second, mesh.now_us, mesh.now_us)
    mesh.apply_action("heal")
    mesh.apply_action("start", ["cho"])
    for name in ("receive_digest", "receive_inventory", "add_requests", "add_digests"):
        monkeypatch.setattr(mesh.get_node("cho")._gossip._repair, name, lambda *_: None)
    mesh.wait_until(lambda: len(mesh.read_inbox("ben")) >= 2, 600)
    assert describe_events(each.event for each in mesh.read_inbox("ben")) == ["first", "second"]


def test_request_follows_a_matching_digest_and_names_every_missing_number(ana, ben):
    messages = [ana.send_message("#all", "text") for _ in range(6)]
    ben.merge_entries(messages[0], messages[3], messages[5])
    requester, repair, _ = create_requester(ben)
    requester.request_messages(repair.gap_timer.timeout_us)
    assert list_requests(ben) == []
    receive_matching_digest(ben, repair, messages[0].recipient)
    requester.request_messages(repair.gap_timer.timeout_us)
    assert [request.numbers for request in list_requests(ben)] == [(2, 3, 5)]


def test_request_of_another_reader_suppresses_the_own(ana, ben, cho):
    missing, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    requester, repair, _ = create_requester(ben)
    receive_matching_digest(ben, repair, blocked.recipient)
    timeout_us = repair.gap_timer.timeout_us
    request = MessageRequest(cho.session.owner, *missing.id[:2], (1,), 0)
    requester.receive_request(request, True, timeout_us)
    requester.request_messages(timeout_us + timeout_us // 5)
    assert list_requests(ben) == []


def test_unanswered_requests_back_off_while_the_sender_is_heard(ana, ben):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    requester, repair, _ = create_requester(ben)
    receive_matching_digest(ben, repair, blocked.recipient)
    for now_us in range(ben.now_us, 3600 * SECOND_US, ben.grid.lap_us):
        ben.state.replica.note_evidence([blocked.owner], now_us, now_us)
        requester.request_messages(now_us)
    assert 10 <= len(list_requests(ben)) <= 30


def test_unsolved_digests_defer_the_request_until_the_gap_timeout_runs(ana, ben):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    requester, repair, _ = create_requester(ben)
    receive_matching_digest(ben, repair, blocked.recipient)
    since_us = ben.now_us
    for now_us in range(since_us, 3600 * SECOND_US, ben.grid.lap_us):
        repair.receive_digest(Digest(Scope(blocked.recipient), 1, False), 3, 1, 0, now_us)
        requester.request_messages(now_us)
        if list_requests(ben):
            break
    remaining_us = repair.gap_timer.get_deadline_us(blocked, since_us) - now_us
    assert repair.gap_timer.timeout_us / 2 < remaining_us < repair.gap_timer.timeout_us


def test_holder_answers_with_the_messages_to_that_reader(ana, ben, ridge):
    messages = [ana.send_message(name, "text") for name in ("ben", "cho", "#all", "ben")]
    ridge.merge_entries(*messages[:3])
    requester, _, offers = create_requester(ridge)
    request = MessageRequest(ben.session.owner, *messages[0].id[:2], (1, 2, 3, 4), 0)
    requester.receive_request(request, False, ridge.now_us)
    assert offers == [messages[0], messages[2]]
    assert list_requests(ridge) == [
        msgspec.structs.replace(request, numbers=(1, 3), is_answer=True)
    ]


@pytest.mark.parametrize("has_arrived", [False, True])
def test_answer_extends_the_wait_until_its_message_arrives(ana, ben, has_arrived):
    held, _, blocked = (ana.send_message("ben", text) for text in "abc")
    ben.merge_entries(blocked, ana.boot_successor({}).boot_successor().session)
    requester, repair, _ = create_requester(ben)
    answer = MessageRequest(ben.session.owner, *held.id[:2], (1,), 0, is_answer=True)
    requester.receive_request(answer, True, ben.now_us)
    ben.merge_entries(*[held] * has_arrived)
    repair.gap_timer.update_contacts(ben.now_us)
    assert (repair.gap_timer.get_deadline_us(blocked, 0) < MAX_EVIDENCE_LAG_US) == has_arrived


def test_requests_are_bounded_and_reach_no_disk_or_digest(ridge):
    store, records = ridge.state.store, dict(ridge.records)
    digests = {scope: bucket.digest for scope, bucket in store.buckets.items()}
    requests = [MessageRequest(1, 0, each, (1,), 0) for each in range(MAX_HELD_REQUEST_COUNT + 1)]
    ridge.merge_entries(*requests)
    assert [each for each in requests if each.key in store.entries] == requests[1:]
    assert ridge.records == records
    assert {scope: bucket.digest for scope, bucket in store.buckets.items()} == digests


def test_wiped_reader_gets_a_confirmed_message_that_its_relay_never_held():
    nodes = [Node(name, NodeKind.REPEATER, 45.01, -120, 15, 27, ()) for name in ("hall", "ridge")]
    nodes += [
        Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)) for name in ("ana", "ben")
    ]
    mesh = Simulation(RunSetup(Scenario("square", Settings(duration_s=2400), tuple(nodes))))
    for link in (("hall", "ben"), ("ben", "hall"), ("ridge", "ana"), ("ana", "ridge")):
        mesh.set_link_blocked(*link, True)
    mesh.advance(300)
    mesh.apply_action("crash", ["ridge"])
    mesh.advance(150)
    mesh.send_message("ana", "ben", "direct")
    mesh.send_message("ana", "#all", "old")
    mesh.advance(200)
    mesh.apply_action("crash", ["ben"])
    mesh.apply_action("wipe", ["ben"])
    for name in ("ridge", "ben"):
        mesh.apply_action("start", [name])
        mesh.advance(300)
    mesh.send_message("ana", "#all", "new")
    mesh.advance(120)
    assert describe_events(each.event for each in mesh.read_inbox("ben")) == [
        "direct",
        "old",
        "new",
    ]


@pytest.mark.parametrize("is_sender_heard", [False, True])
def test_overloaded_relay_requests_only_while_the_gap_timeout_runs(ana, ben, is_sender_heard):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    requester, repair, _ = create_requester(ben)
    receive_matching_digest(ben, repair, blocked.recipient)
    for now_us in range(ben.now_us, 3600 * SECOND_US, ben.grid.lap_us):
        ben.state.replica.note_evidence([blocked.owner] * is_sender_heard, now_us, now_us)
        if now_us < repair.gap_timer.get_deadline_us(blocked, ben.now_us):
            requester.request_messages(now_us, is_overloaded=True)
    assert bool(list_requests(ben)) != is_sender_heard
