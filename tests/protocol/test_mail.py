"""Order, gap notices, late marks and reset notices of the inbox, and the ring of the outbox."""

import itertools
import random

import msgspec
import pytest

from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.effects import (
    GapNoticed,
    HistoryReset,
    MessageAcknowledged,
    MessageDelivered,
    MessageExpired,
    ReceiptReceived,
)
from cellmesh.protocol.entries import Receipt, WalkIn
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import RING_SIZE, WriteRefusedError
from tests.support.inbox_events import describe_delivery
from tests.support.protocol_stack import ProtocolStack


def describe_events(events):
    """Return a text for each message, a range for each gap, and the type of a reset notice."""
    descriptions = []
    for event in events:
        if isinstance(event, MessageDelivered):
            descriptions.append(describe_delivery(event))
        elif isinstance(event, GapNoticed):
            descriptions.append((event.first_number, event.last_number))
        elif isinstance(event, HistoryReset):
            descriptions.append(HistoryReset)
    return descriptions


def deliver_entries(reader, *entries):
    return describe_events(reader.merge_entries(*entries))


def deliver_new_message(reader, message):
    return describe_events(reader.merge_entries(message, created_us=reader.now_us + 1))


def skip_gap(reader, sender):
    reader.state.inbox.skip_gap(sender.session.owner, reader.now_us)
    return describe_events(reader.take_events())


@pytest.mark.parametrize("seed", range(40))
def test_reader_gets_its_messages_in_order_without_those_of_others(ana, ben, cho, seed):
    rng, sent = random.Random(seed), []
    for number in range(30):
        if rng.random() < 0.15:
            ana = ana.boot_successor()
        recipient = rng.choice(("#all", "#crew", "ben", "cho"))
        sent.append((recipient, str(number), ana.send_message(recipient, str(number))))
    for reader, recipients in ((ben, ("#all", "#crew", "ben")), (cho, ("#all", "cho"))):
        messages = [message for recipient, _, message in sent if recipient in recipients] * 2
        rng.shuffle(messages)
        expected = [text for recipient, text, _ in sent if recipient in recipients]
        assert deliver_entries(reader, *messages) == expected


def test_restarted_reader_repeats_no_message_and_keeps_a_blocked_one(ana, ben):
    first, second, third = (ana.send_message("#all", text) for text in "abc")
    assert deliver_entries(ben, first, third) == ["a"]
    ben = ben.boot_successor()
    assert describe_events(ben.boot_events) == []
    assert deliver_entries(ben, first, second) == ["b", "c"]


@pytest.mark.parametrize("recipient", ["#all", "ben"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_message_after_its_gap_notice_is_delivered_once_as_late(ana, ben, recipient, is_restarted):
    messages = [ana.send_message(recipient, text) for text in "abcde"]
    assert deliver_entries(ben, messages[0], *messages[3:]) == ["a"]
    assert skip_gap(ben, ana) == [(2, 3), "d", "e"]
    ben = ben.boot_successor() if is_restarted else ben
    assert deliver_entries(ben, *messages, *messages) == ["b (late)", "c (late)"]


def test_gap_is_beyond_the_ring_only_when_the_missing_message_has_left_it(ana, ben):
    ana.state.acknowledge_entry(ana.send_message("#all", "missed"))
    ben.merge_entries(*(ana.send_message("#all", "later") for _ in range(RING_SIZE - 1)))
    assert not ben.state.inbox.is_beyond_ring(ana.session.owner)
    ben.merge_entries(ana.send_message("#all", "later"))
    assert ben.state.inbox.is_beyond_ring(ana.session.owner)
    assert skip_gap(ben, ana) == [(1, 1), *["later"] * RING_SIZE]


def test_delivery_states_an_age_that_includes_the_time_blocked(ana, ben):
    first, second = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(second, created_us=-240 * SECOND_US)
    events = ben.merge_entries(first, created_us=DISTANT_PAST_US)
    assert [event.age_us for event in events] == [None, ben.now_us + 240 * SECOND_US]


@pytest.mark.parametrize("is_restored", [False, True], ids=["wipe", "restore"])
def test_lost_disk_gives_one_reset_notice_and_marks_an_overtaken_message(ana, ben, is_restored):
    first = ana.send_message("#all", "a")
    ana.take_events()
    snapshot = dict(ana.records) if is_restored else {}
    second, overtaken = (ana.send_message("#all", text) for text in "bc")
    assert deliver_entries(ben, first, second) == ["a", "b"]
    ana = ana.boot_successor(snapshot)
    assert deliver_new_message(ben, ana.send_message("#all", "d")) == [HistoryReset, "d"]
    assert deliver_entries(ben, overtaken) == ["c (late)"]
    assert deliver_new_message(ben, ana.send_message("#all", "e")) == ["e"]


@pytest.mark.parametrize("recipients", list(itertools.product(("#all", "ben"), repeat=2)), ids=str)
def test_restart_with_the_same_disk_gives_no_reset_notice(ana, ben, recipients):
    first = ana.send_message(recipients[0], "a")
    assert deliver_entries(ben, first) == ["a"]
    ana.merge_entries(*filter(None, [ben.state.store.get_receipt(first.id)]))
    ana = ana.boot_successor().boot_successor()
    assert deliver_new_message(ben, ana.send_message(recipients[1], "b")) == ["b"]


def test_message_of_a_walk_in_waits_for_its_identity(provisionings, ben):
    dee = ProtocolStack(provisionings["dee"])
    assert deliver_entries(ben, dee.send_message("ben", "hello")) == []
    (event,) = ben.merge_entries(WalkIn(dee.context.member))
    assert (event.sender_name, event.text) == ("dee", "hello")


def test_only_the_recipient_can_read_a_direct_message(ana, ben, cho):
    message = ana.send_message("ben", "gate code 4711")
    assert compress_text("gate code 4711") not in message.body
    redirected = msgspec.structs.replace(message, recipient=cho.session.owner)
    assert deliver_entries(cho, redirected) == [(1, 1)]
    assert cho.state.store.get_receipt(message.id) is None
    assert deliver_entries(ben, message) == ["gate code 4711"]


def test_message_states_advance_once_and_survive_restarts(ana, ben):
    message = ana.send_message("ben", "call in")
    ana = ana.boot_successor()
    assert ana.state.outbox.get_state(message.id) is WriteState.PENDING
    for _ in range(2):
        ana.state.acknowledge_entry(message)
    assert ana.take_events() == [MessageAcknowledged(message.id)]
    ana = ana.boot_successor()
    assert ana.state.outbox.get_state(message.id) is WriteState.ACKNOWLEDGED
    ben.merge_entries(message)
    receipt = ben.state.store.get_receipt(message.id)
    assert ana.merge_entries(receipt, receipt) == [ReceiptReceived(message.id)]
    assert ana.boot_successor().state.outbox.get_state(message.id) is WriteState.DELIVERED


def test_full_ring_refuses_a_send_until_its_oldest_message_is_acknowledged(ana):
    oldest, *others = (ana.send_message("#all", "text") for _ in range(RING_SIZE))
    for message in others:
        ana.state.acknowledge_entry(message)
    ana = ana.boot_successor()
    with pytest.raises(WriteRefusedError, match="the ring is full"):
        ana.send_message("#all", "refused")
    assert ana.context.take_effects() is None
    ana.state.acknowledge_entry(oldest)
    newest = ana.send_message("#all", "accepted")
    states = [ana.state.outbox.get_state(each.id) for each in (oldest, others[0], newest)]
    assert states == [None, WriteState.ACKNOWLEDGED, WriteState.PENDING]


def test_only_an_undelivered_direct_message_expires(ana):
    undelivered, delivered = (ana.send_message(name, "text") for name in ("ben", "cho"))
    ana.state.acknowledge_entry(undelivered)
    ana.merge_entries(Receipt(delivered.id))
    events, record_counts = [], []
    for _ in range(3):
        for _ in range(RING_SIZE):
            ana.state.acknowledge_entry(ana.send_message("#all", "text"))
        events += ana.take_events()
        record_counts.append(len(ana.records))
    expiries = [event for event in events if isinstance(event, MessageExpired)]
    assert expiries == [MessageExpired(undelivered.id)]
    assert record_counts[1] == record_counts[2]


@pytest.mark.parametrize("recipient", ["ana", "dee", "#unknown"])
def test_send_to_an_invalid_recipient_changes_nothing(ana, recipient):
    with pytest.raises(WriteRefusedError, match=recipient):
        ana.send_message(recipient, "text")
    assert ana.context.take_effects() is None
    assert ana.send_message("ben", "text").number == 1


def test_receipt_of_an_expired_message_is_reported_once(ana):
    expired = ana.send_message("ben", "text")
    ana.state.acknowledge_entry(expired)
    for _ in range(RING_SIZE):
        ana.send_message("#all", "text")
    assert MessageExpired(expired.id) in ana.take_events()
    assert ana.merge_entries(*[Receipt(expired.id)] * 2) == [ReceiptReceived(expired.id)]
    assert ana.state.outbox.get_state(expired.id) is WriteState.DELIVERED
