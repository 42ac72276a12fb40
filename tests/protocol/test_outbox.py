"""A sender's ring, the states of its messages, and their receipts."""

import msgspec
import pytest

from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.records import LOSS, MEMBER
from cellmesh.protocol.effects import (
    MessageAcknowledged,
    MessageConfirmed,
    MessageExpired,
    ReceiptReceived,
)
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.values import RING_SIZE, WriteRefusedError

MessageEvent = MessageAcknowledged | MessageExpired | ReceiptReceived


def list_states(sender, *messages):
    return [sender.state.get_message_state(each.id) for each in messages]


def test_message_states_advance_once_and_survive_restarts(ana, ben):
    message = ana.send_message("ben", "call in")
    assert list_states(ana.restart(), message) == [WriteState.PENDING]
    ana.state.note_held_elsewhere(message._replace(body=None))
    assert ana.take_events(MessageEvent) == []
    for _ in range(2):
        ana.state.note_held_elsewhere(message)
    assert ana.take_events(MessageEvent) == [MessageAcknowledged(message.id)]
    assert list_states(ana.restart(), message) == [WriteState.ACKNOWLEDGED]
    ben.merge_records(message)
    ana.merge_records(*ben.list_receipts() * 2)
    assert ana.take_events(MessageEvent) == [ReceiptReceived(message.id)]
    assert list_states(ana.restart(), message) == [WriteState.DELIVERED]


def test_full_ring_refuses_a_send_until_its_oldest_message_is_acknowledged(ana):
    oldest = ana.send_message("#all", "text")
    others = [ana.send_acknowledged_message("#all", "text") for _ in range(RING_SIZE - 1)]
    ana.restart()
    with pytest.raises(WriteRefusedError, match="the ring is full"):
        ana.send_message("#all", "refused")
    assert ana.context.take_effects() is None
    ana.state.note_held_elsewhere(oldest)
    newest = ana.send_message("#all", "accepted")
    expected = [None, WriteState.ACKNOWLEDGED, WriteState.PENDING]
    assert list_states(ana, oldest, others[0], newest) == expected


def test_only_an_undelivered_direct_message_expires(ana, cho):
    undelivered, delivered = (ana.send_acknowledged_message(to, "text") for to in ("ben", "cho"))
    cho.merge_records(delivered)
    ana.merge_records(*cho.list_receipts())
    record_counts = []
    for _ in range(3):
        for _ in range(RING_SIZE):
            ana.send_acknowledged_message("#all", "text")
        record_counts.append(len(ana.restart().records))
    assert ana.take_events(MessageExpired) == [MessageExpired(undelivered.id)]
    assert record_counts[1] == record_counts[2]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_receipt_of_an_expired_message_is_reported_once(ana, ben, is_restarted):
    ben.merge_records(expired := ana.send_acknowledged_message("ben", "text"))
    for _ in range(RING_SIZE):
        ana.send_message("#all", "text")
    assert ana.take_events(MessageExpired) == [MessageExpired(expired.id)]
    for _ in range(2):
        (ana.restart() if is_restarted else ana).merge_records(*ben.list_receipts())
    assert ana.take_events(MessageEvent) == [ReceiptReceived(expired.id)]


@pytest.mark.parametrize("recovered_count", [RING_SIZE, RING_SIZE - 1])
def test_pending_message_of_a_backup_does_not_leave_the_ring_in_silence(ana, recovered_count):
    """Only a whole ring of its own boot proves that it was acknowledged."""
    first = ana.send_message("#all", "first")
    snapshot = ana.take_snapshot()
    ana.state.note_held_elsewhere(first)
    later = [ana.send_acknowledged_message("#all", "later") for _ in range(recovered_count)]
    ana.restart(snapshot).send_message("#all", "after the restore")
    ana.take_events()
    ana.merge_records(*reversed(later))
    expected = MessageAcknowledged if recovered_count == RING_SIZE else MessageExpired
    assert ana.take_events(MessageEvent) == [expected(first.id)]


def test_walk_in_prompts_a_new_list_of_an_orders_recipients(ana, dee):
    message_id = ana.state.send_message("#all", "pull back", ana.now_us, needs_confirmation=True)
    ana.merge_records(dee.get_cell(dee, MEMBER))
    assert ana.take_events(MessageConfirmed) == [MessageConfirmed(message_id, ())]
    assert dee.address in ana.state.get_confirmation(message_id).missing


@pytest.mark.parametrize("recipient", ["ana", "dee", "#unknown"])
def test_send_to_an_invalid_recipient_changes_nothing(ana, recipient):
    with pytest.raises(WriteRefusedError, match=recipient):
        ana.send_message(recipient, "text")
    assert ana.context.take_effects() is None
    assert ana.send_message("ben", "text").number == 1


def test_unacknowledged_receipt_survives_a_restart(ana, ben):
    ben.merge_records(ana.send_message("ben", "text"))
    (receipt,) = ben.list_receipts()
    assert receipt in ben.restart().state.unacknowledged.values()
    ben.state.note_held_elsewhere(receipt)
    ben.context.flush_deferred_records()
    assert receipt not in ben.restart().state.unacknowledged.values()


def test_receipts_cover_the_messages_around_a_gap_and_not_those_in_it(ana, ben, ridge):
    messages = [ana.send_acknowledged_message("ben", text) for text in "abc"]
    ben.merge_records(messages[0], messages[2])
    assert ben.wait_with_relay(ridge, 480) == ["a", "gap 2-2", "c"]
    ana.merge_records(*ben.state.unacknowledged.values())
    expected = [WriteState.DELIVERED, WriteState.ACKNOWLEDGED, WriteState.DELIVERED]
    assert list_states(ana, *messages) == expected
    ben.merge_records(messages[1])
    ana.merge_records(*ben.state.unacknowledged.values())
    assert list_states(ana, *messages) == [WriteState.DELIVERED] * 3


def test_receipts_reach_a_sender_that_filled_its_ring_while_cut_off(ana, ben, ridge):
    """The relay has the later receipts before the sender gets any."""
    messages = [ana.send_acknowledged_message("ben", "early") for _ in range(4)]
    ben.merge_records(*messages)
    ridge.receive_all(ben)
    messages += [ana.send_message("ben", "later") for _ in range(RING_SIZE)]
    ben.merge_records(*messages[4:])
    ridge.receive_all(ben)
    ana.receive_all(ridge)
    confirmed_ids = [event.message_id for event in ana.take_events(ReceiptReceived)]
    assert sorted(confirmed_ids) == [each.id for each in messages]


@pytest.mark.parametrize("lost_count", [1, RING_SIZE - 1, RING_SIZE])
def test_recovered_message_evicts_no_later_one_of_a_lagging_clock(ana, ben, timeline, lost_count):
    timeline.advance(600)
    recovered = [ana.send_acknowledged_message("ben", "lost disk") for _ in range(lost_count)]
    ana.wall_clock_error_s = -300
    ana.wipe()
    messages = [ana.send_acknowledged_message("ben", "later") for _ in range(RING_SIZE)]
    ana.restart().merge_records(*recovered)
    expired = ana.take_events(MessageExpired)
    ben.receive_all(ana)
    entries = [each.split()[0] for each in ben.take_inbox_entries()]
    assert (entries.count("lost"), entries.count("later")) == (lost_count, len(messages))
    assert ("gap" in entries, expired) == (False, [])


@pytest.mark.parametrize("is_loss_first", [False, True])
def test_whole_ring_of_a_new_disk_evicts_the_messages_of_the_lost_one(ana, ridge, is_loss_first):
    """Only the loss cell tells a holder which of the two disks is the lost one."""
    lost = [ana.send_acknowledged_message("ben", "lost disk") for _ in range(RING_SIZE)]
    ana.wipe()
    later = [ana.send_acknowledged_message("ben", "later") for _ in range(RING_SIZE)]
    ana.merge_records(lost[-1])
    loss = ana.get_cell(ana, LOSS)
    ridge.merge_records(*[loss] * is_loss_first, *lost, *later[:-1])
    assert len(ridge.state.store.rings[ana.address]) == 2 * RING_SIZE - 1
    ridge.merge_records(later[-1], *lost, loss)
    for node in (ana, ridge):
        assert set(node.state.store.rings[ana.address].values()) == set(later)
        assert set(node.state.store.list_messages(ana.address)) == {lost[-1], *later}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_restamped_messages_of_a_backup_evict_no_later_one(ana, ridge, is_restarted):
    """They were sent before the clock was set, so the restored disk stamps them again."""
    ana.boot({}, is_clock_set=False)
    first = [ana.send_message("#all", "first") for _ in range(2)]
    snapshot = ana.take_snapshot()
    ana.state.note_clock(None, ana.now_us)
    for message in first:
        ana.state.note_held_elsewhere(ana.state.store.get_record(message.key))
    if is_restarted:
        ana.restart()
    later = [ana.send_acknowledged_message("#all", "later") for _ in range(RING_SIZE)]
    ridge.merge_records(*later)
    ridge.receive_all(ana.restart(snapshot))
    ana.receive_all(ridge)
    for node in (ana, ridge):
        assert set(later) <= set(node.state.store.list_messages(ana.address))


def test_restored_sender_refuses_a_ring_above_a_pending_message_of_its_backup(ana):
    """It has no loss cell until its clock is set."""
    pending = ana.send_message("#all", "pending")
    ana.boot(ana.take_snapshot() | {RESTORED_KEY: msgspec.msgpack.encode(True)}, False)
    for _ in range(RING_SIZE - 1):
        ana.send_message("#all", "later")
    with pytest.raises(WriteRefusedError, match="ring is full"):
        ana.send_message("#all", "refused")
    ana.state.note_clock(None, ana.now_us)
    assert pending.key in ana.state.unacknowledged


def test_lost_ring_evicts_no_pending_message_that_only_the_backup_has_sealed(ana, dee):
    ana.state.note_alive([dee.address], ana.now_us, ana.now_us)
    unsealed = ana.send_message("dee", "unsealed")
    snapshot = ana.take_snapshot()
    ana.restart()
    lost = [ana.send_acknowledged_message("#all", "lost") for _ in range(RING_SIZE)]
    ana.restart(snapshot).take_events()
    ana.merge_records(dee.get_cell(dee, MEMBER), *lost)
    assert ana.take_events(MessageExpired) == []
    assert unsealed.key in ana.state.unacknowledged
    assert set(lost) <= set(ana.state.store.list_messages(ana.address))


def test_pending_message_of_a_backup_evicts_none_of_the_later_ring(ana):
    first = ana.send_message("#all", "first")
    snapshot = ana.take_snapshot()
    ana.state.note_held_elsewhere(first)
    ana.restart()
    later = [ana.send_acknowledged_message("#all", "later") for _ in range(RING_SIZE)]
    ana.restart(snapshot).merge_records(*reversed(later))
    assert set(ana.state.store.rings[ana.address].values()) == set(later)
    assert ana.take_events(MessageExpired) == [MessageExpired(first.id)]


def test_stores_agree_after_a_second_loss_cell(ana, ben, ridge):
    """The first one has evicted the first disk's messages at one holder, unlike the second."""
    first = [ana.send_acknowledged_message("#all", "first") for _ in range(RING_SIZE + 1)]
    ana.wipe()
    second = [ana.send_acknowledged_message("#all", "second") for _ in range(RING_SIZE)]
    ana.merge_records(first[-1])
    ridge.merge_records(*first, *second, ana.get_cell(ana, LOSS))
    ana.wipe().merge_records(second[-1])
    for node in (ben, ridge):
        node.merge_records(ana.get_cell(ana, LOSS), *second, *first[::-1])
        assert set(node.state.store.list_messages(ana.address)) == {*first[1:], *second}
