"""Single rules under a duty cycle limit of 1%, which the fault tests show only in their sum."""

from collections import defaultdict
from itertools import combinations, pairwise

import pytest

from cellmesh.protocol.access.duty import AirtimeBudget
from cellmesh.protocol.access.slots import LIMITED_TURN_COUNT, SlotKind, get_slot_grid
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.sync.announcements import KeyAnnouncer
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.framing import Frame
from cellmesh.protocol.sync.key_answers import get_long_size_bytes
from cellmesh.protocol.sync.limited.awaited import AwaitedRecords
from cellmesh.protocol.sync.limited.queue import LimitedQueue
from cellmesh.protocol.sync.limited.renewals import ANSWER_NODE_COUNT, SWEEP_HOP_COUNT
from cellmesh.protocol.sync.limited.window import LimitedOffers, LimitedWindow
from cellmesh.protocol.sync.reception import RecordReceiver
from cellmesh.protocol.wire.frames import FrameOrigin
from cellmesh.scenario.model import RadioConfig
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.field_faults.test_roster import change_roster
from tests.protocol.test_limited_repair import start_star
from tests.protocol.test_small_mesh_backlog import send_messages
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts

LIMITED_RADIO = RadioConfig(max_duty_cycle=0.01)
REQUEST_COUNT = 10


def test_neighbouring_repeaters_of_a_deep_chain_take_different_turns(monkeypatch):
    names = [f"ridge-{index}" for index in range(SWEEP_HOP_COUNT + 1)]
    turn_indexes = defaultdict(set)

    def record_turn(frame, grid):
        if frame.origin.is_turn:
            turn = grid.count_slots(SlotKind.TURN, frame.slot)
            turn_indexes[frame.origin.sender].add(turn % LIMITED_TURN_COUNT)

    drop_frames(monkeypatch, record_turn)
    start_linked_mesh(names, pairwise(names), radio=LIMITED_RADIO).advance(900)
    assert len(turn_indexes) == len(names)
    for first, second in pairwise(range(len(names))):
        assert turn_indexes[first].isdisjoint(turn_indexes[second])


@pytest.mark.parametrize("is_turn", [False, True])
def test_key_is_announced_from_a_balance_below_the_longest_frame(monkeypatch, is_turn):
    mesh = start_star(are_radios_hidden=True)
    mesh.apply_action("crash", ["ben"])
    change_roster(mesh, "revoke", "dee")
    mesh.advance(1200)
    context = mesh.get_node("ridge")._state._context
    long_size_bytes = get_long_size_bytes(context, get_slot_grid(context.network))
    max_balance_us = context.radio.airtime_us[long_size_bytes] - 1
    get_balance_us = AirtimeBudget.get_balance_us
    monkeypatch.setattr(
        AirtimeBudget, "get_balance_us", lambda *x: min(get_balance_us(*x), max_balance_us)
    )
    other_method = "_choose_answer" if is_turn else "claim_turn"
    monkeypatch.setattr(KeyAnnouncer, other_method, lambda *_: None)
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: mesh.get_owner("ben", "dee").is_revoked, 900, 10)


def test_few_of_many_holders_answer_a_request(monkeypatch):
    radios = [f"radio-{index}" for index in range(4 * ANSWER_NODE_COUNT)]
    names = ["ridge", *radios]
    mesh = start_linked_mesh(names, combinations(names, 2), radio=LIMITED_RADIO)
    mesh.advance(600)
    message_id = mesh.send_message(author := radios[0], "#all", "missed")
    mesh.wait_until(lambda: all(read_texts(mesh, each) for each in radios[1:]), 900, 10)
    request = MissingMessages(message_id.sender, (message_id.number,), None)
    frame = Frame(FrameOrigin(len(radios), 0, 0, False), 0, (request,))
    answers = []
    monkeypatch.setattr(RecordReceiver, "offer_record", lambda *_: answers.append(holder))
    for holder in radios[:-1] * REQUEST_COUNT:
        mesh.get_node(holder)._gossip._answer_neighbour(frame, mesh._read_monotonic_us(holder))
    assert answers.count(author) == REQUEST_COUNT
    assert 2 < len(answers) / REQUEST_COUNT < len(radios) / 2


def create_awaited_records(holder, message):
    awaited = AwaitedRecords(holder.state.store)
    awaited.note_request(MissingMessages(message.owner, (message.number,), None))
    return awaited


def test_relay_sends_an_awaited_message_before_other_mail(ana, ben, ridge):
    ridge.merge_records(*(messages := [*send_messages(ana, 3), *send_messages(ben, 1)]))
    queue = LimitedQueue(ridge.address, ridge.grid)
    queue.set_peers(set(), 1)
    queue.awaited = create_awaited_records(ridge, messages[-1])
    for message in messages:
        queue.request_record(message, 1, ridge.now_us)
    records = [item.record for item in queue.list_waiting_items(ridge.now_us)]
    assert records == [messages[-1], *messages[:-1]]


def test_radio_sends_an_awaited_message_before_its_own_mail(ana, ben):
    ana.merge_records(message := ben.send_message("#all", "awaited"))
    own_messages, offers = send_messages(ana, 3), LimitedOffers(ana.context, ana.grid)
    window = LimitedWindow(
        ana.context, ana.grid, ana.state, Fragmenter(ana.context.network), offers
    )
    window.awaited = create_awaited_records(ana, message)
    offers.add_record(message, ana.now_us)
    records = window.list_due_records(False, offers.due_us)
    assert [each for each in records if isinstance(each, Message)] == [message, *own_messages]
