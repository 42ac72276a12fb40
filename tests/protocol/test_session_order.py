"""The order of one sender's sessions at a reader: links, late marks and gaps between sessions."""

import itertools
import random

import pytest

from cellmesh.protocol.cells.rows import Form
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered
from cellmesh.protocol.entries import Receipt
from cellmesh.protocol.mail.lineage import MAX_ANCESTOR_COUNT
from cellmesh.protocol.values import RING_SIZE
from tests.support.inbox_events import describe_delivery

NOTICE_NAMES = {GapNoticed: "gap", HistoryReset: "reset"}


def describe_events(events):
    return [
        NOTICE_NAMES.get(type(event)) or describe_delivery(event)
        for event in events
        if isinstance(event, GapNoticed | HistoryReset | MessageDelivered)
    ]


def deliver_messages(reader, *messages, created_us=DISTANT_PAST_US):
    return describe_events(reader.merge_entries(*messages, created_us=created_us))


def send_confirmed_message(sender, recipient, text):
    message = sender.send_message(recipient, text)
    sender.state.acknowledge_entry(message)
    if not recipient.startswith("#"):
        sender.merge_entries(Receipt(message.id))
    return message


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))), ids=str)
def test_confirmed_message_connects_two_sessions_for_a_wiped_reader(ana, ben, order):
    messages = [send_confirmed_message(ana, "ben", "a")]
    ana = ana.boot_successor()
    messages += [send_confirmed_message(ana, "ben", "b"), ana.send_message("#all", "c")]
    assert deliver_messages(ben, *(messages[index] for index in order)) == ["a", "b", "c"]


@pytest.mark.parametrize("seed", range(100))
def test_wiped_reader_gets_no_notice_or_late_mark_from_a_sender_with_its_disk(ana, ben, seed):
    rng, messages, channel_texts = random.Random(seed), [], set()
    for number in range(20):
        if rng.random() < 0.3:
            ana = ana.boot_successor()
        recipient, text = rng.choice(("#all", "#crew", "ben", "ben")), f"{number:02}"
        messages.append(send_confirmed_message(ana, recipient, text))
        if recipient != "ben":
            channel_texts.add(text)
    rng.shuffle(messages)
    entries = deliver_messages(ben, *messages)
    assert entries == sorted(filter(str.isdigit, entries))
    assert channel_texts <= set(entries)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_linked_messages_of_unknown_age_are_not_late_after_a_reset(ana, ben, is_restarted):
    assert deliver_messages(ben, ana.send_message("#all", "a")) == ["a"]
    overtaken = ana.send_message("#all", "b")
    ana = ana.boot_successor({})
    ana.merge_entries(overtaken.session)
    first, second = (ana.send_message("#all", text) for text in "cd")
    assert deliver_messages(ben, first, created_us=ben.now_us) == ["reset", "c"]
    third = ana.boot_successor().send_message("#all", "e")
    ben = ben.boot_successor() if is_restarted else ben
    assert deliver_messages(ben, overtaken, third, second) == ["b (late)", "d", "e"]


def test_message_that_a_reset_overtook_is_marked_at_a_restarted_reader(ana, ben):
    first, overtaken = (ana.send_message("#all", text) for text in "ab")
    deliver_messages(ben, first, ana.boot_successor({}).send_message("#all", "c"))
    assert deliver_messages(ben.boot_successor(), overtaken) == ["b (order unknown)"]


def test_reader_that_once_lost_a_disk_gets_a_direct_message_from_a_restored_sender(ana, ben):
    lost_session, ben = ben.session, ben.boot_successor({})
    ben.merge_entries(lost_session)
    snapshot = dict(ana.records)
    ana = ana.boot_successor().boot_successor()
    assert deliver_messages(ben, ana.send_message("#all", "a")) == ["a"]
    message = ana.boot_successor(snapshot).send_message("ben", "b")
    assert deliver_messages(ben, message) == ["reset", "b (order unknown)"]


def test_gap_at_the_start_of_a_later_session_is_not_known_to_be_beyond_the_ring(ana, ben):
    send_confirmed_message(ana, "#all", "hidden by the gap")
    ana = ana.boot_successor()
    messages = [send_confirmed_message(ana, "#all", "text") for _ in range(RING_SIZE + 1)]
    assert deliver_messages(ben, *messages[1:]) == []
    assert not ben.state.inbox.is_beyond_ring(ana.session.owner)


@pytest.mark.parametrize("has_gap", [False, True])
def test_reset_notice_for_the_lost_session_does_not_stand_for_the_new_one(ana, ben, has_gap):
    first = ana.send_message("#all", "a")
    ana = ana.boot_successor({})
    if has_gap:
        ana.send_message("#all", "missing")
    ben.merge_entries(ana.session)
    assert deliver_messages(ben, first) == ["reset", "a"]
    entries = deliver_messages(ben, ana.send_message("#all", "b"), created_us=ben.now_us)
    if has_gap:
        ben.state.inbox.skip_gap(ana.session.owner, ben.now_us)
    assert entries + describe_events(ben.take_events()) == ["gap"] * has_gap + ["reset", "b"]


def test_restored_sender_starts_one_new_history_when_it_recovers_messages(ana):
    snapshot = dict(ana.records)
    first, second = (ana.send_message("#all", text) for text in "ab")
    ana = ana.boot_successor(snapshot)
    ana.merge_entries(first)
    session = ana.session
    assert session.history_id != first.session.history_id
    ana.merge_entries(second)
    assert ana.session == session


def test_session_is_on_the_disk_before_its_row_is_shown(ana, ben):
    ana = ana.boot_successor()
    address = ana.session.owner
    ana.state.owner.write_position(0, 45, -120)
    ben.merge_entries(ana.session)
    ben.state.merge_rows([ana.state.get_row(address, Form.FULL, 0)], ben.now_us)
    assert ben.state.replica.get_cells(address, ben.now_us)
    assert ben.boot_successor().state.sessions.get_session(address) == ana.session


@pytest.mark.parametrize("is_message_recovered", [False, True])
def test_sender_that_knows_of_its_lost_disk_tells_a_new_reader(ana, ben, is_message_recovered):
    overtaken, other = ana.send_message("ben", "a"), ana.send_message("cho", "b")
    ana = ana.boot_successor({})
    if is_message_recovered:
        ana = ana.boot_successor()  # Its epoch is then above that of the lost session.
    ana.merge_entries(other if is_message_recovered else other.session)
    messages = [ana.send_message("#all", text) for text in "cd"]
    assert deliver_messages(ben, *messages) == ["reset", "c", "d"]
    assert deliver_messages(ben, overtaken)[-1] in ("a (late)", "a (order unknown)")


@pytest.mark.parametrize("is_reversed", [False, True])
def test_sender_that_learns_of_its_lost_disk_between_two_sends_tells_the_reader(
    ana, ben, is_reversed
):
    other = ana.send_message("cho", "a")
    ana = ana.boot_successor({}).boot_successor()
    first = ana.send_message("#all", "b")
    ana.merge_entries(other)
    messages = [first, ana.send_message("#all", "c")]
    expected = ["reset", "b", "c"] if is_reversed else ["b", "reset", "c"]
    assert deliver_messages(ben, *messages[:: -1 if is_reversed else 1]) == expected


def test_later_gap_does_not_readmit_a_message_that_a_lost_disk_confirmed(ana, ben):
    confirmed, second = send_confirmed_message(ana, "ben", "a"), ana.send_message("#all", "b")
    missing, fourth = (ana.send_message("ben", text) for text in "cd")
    assert deliver_messages(ben, second, fourth) == ["b"]
    ben.state.inbox.skip_gap(ana.session.owner, ben.now_us)
    assert describe_events(ben.take_events()) == ["gap", "d"]
    assert deliver_messages(ben.boot_successor(), confirmed, missing) == ["c (late)"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-wiped-reader-omits-direct-message.md"
)
def test_wiped_reader_gets_a_confirmed_message_or_its_gap_notice(ana, ben):
    confirmed, later = send_confirmed_message(ana, "ben", "a"), ana.send_message("#all", "b")
    assert deliver_messages(ben, later, confirmed) != ["b"]


def test_message_is_not_late_if_the_lost_session_was_known_before_its_send(ana, ben):
    first = ana.send_message("#all", "a")
    ben.merge_entries(ana.session)
    second, sent_us = ana.boot_successor({}).send_message("#all", "b"), ben.now_us
    assert deliver_messages(ben, first) == ["a"]
    assert deliver_messages(ben, second, created_us=sent_us) == ["reset", "b"]


def test_reset_notice_follows_the_messages_that_provably_precede_the_loss(ana, ben):
    first = ana.send_message("#all", "a")
    ben.merge_entries(ana.session)
    ana = ana.boot_successor({})
    ben.merge_entries(ana.session, created_us=ben.now_us)
    second = ana.send_message("#all", "b")
    assert deliver_messages(ben, first) == ["a"]
    assert deliver_messages(ben, second, created_us=ben.now_us) == ["reset", "b"]


def test_late_mark_says_whether_it_is_proven(ana, ben):
    first, overtaken = (ana.send_message("#all", text) for text in "ab")
    ana = ana.boot_successor({})
    *_, unproven = ben.merge_entries(
        first, ana.send_message("#all", "c"), created_us=DISTANT_PAST_US
    )
    *_, newest = ben.merge_entries(ana.send_message("#all", "d"), created_us=ben.now_us)
    *_, late = ben.merge_entries(overtaken, created_us=DISTANT_PAST_US)
    marks = [(event.is_late, event.is_order_unknown) for event in (unproven, newest, late)]
    assert marks == [(False, True), (False, False), (True, False)]


def test_newest_message_of_unknown_age_is_not_late_after_a_wipe(ana, ben):
    deliver_messages(ben, ana.send_message("#all", "a"))
    message = ana.boot_successor({}).send_message("#all", "b")
    assert deliver_messages(ben, message) == ["reset", "b (order unknown)"]


def restore_after_one_session(sender, reader):
    """Return the restored sender. Of its lost disk, `reader` has only a session."""
    snapshot = dict(sender.records)
    sender = sender.boot_successor()
    sender.send_message("#all", "overtaken")
    reader.merge_entries(sender.session)
    return sender.boot_successor(snapshot)


@pytest.mark.parametrize("is_reader_restarted", [False, True])
@pytest.mark.parametrize("restart_count", [1, 2, 40])
def test_reader_that_knew_only_the_lost_session_gets_a_reset_notice(
    ana, ben, restart_count, is_reader_restarted
):
    ana = restore_after_one_session(ana, ben)
    for _ in range(restart_count):
        ana = ana.boot_successor()
    if is_reader_restarted:
        ben.merge_entries(ana.session)
        ben.context.flush_deferred_records()
        ben = ben.boot_successor()
    message = ana.send_message("#all", "a")
    assert deliver_messages(ben, message, created_us=ben.now_us) == ["reset", "a"]


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_restarts_give_no_reset_notice_and_name_few_ancestors(ana, ben, is_acknowledged):
    for _ in range(2 * MAX_ANCESTOR_COUNT):
        if is_acknowledged:
            ana.state.acknowledge_entry(ana.session)
        ana.context.flush_deferred_records()
        ana = ana.boot_successor()
        first, second = (ana.send_message("#all", text) for text in "ab")
        assert deliver_messages(ben, first, second) == ["a", "b"]
    assert len(first.ancestors) == (1 if is_acknowledged else MAX_ANCESTOR_COUNT)
    assert second.ancestors == ()


def test_two_superseded_sessions_of_one_epoch_give_a_reset_notice(ana, ben):
    snapshot, ana = dict(ana.records), ana.boot_successor()
    ben.merge_entries(ana.boot_successor().session, ana.session)
    message = ana.boot_successor(snapshot).send_message("#all", "a")
    assert deliver_messages(ben, message)[0] == "reset"


@pytest.mark.parametrize("is_loss_known", [False, True])
def test_earlier_gap_does_not_make_a_restored_senders_newest_message_late(ana, ben, is_loss_known):
    first, second, third = (ana.send_message("#all", text) for text in "abc")
    ana.take_events()
    snapshot = dict(ana.records)
    ben.merge_entries(second if is_loss_known else first, third)
    ben.state.skip_gap(ana.session.owner, ben.now_us)
    lost = ana.boot_successor()
    overtaking = lost.boot_successor().send_message("#all", "d")
    ana = ana.boot_successor(snapshot)
    ben.merge_entries(*[lost.session, ana.session] * is_loss_known, overtaking)
    assert deliver_messages(ben, ana.send_message("#all", "e")) == ["reset", "e (order unknown)"]


def deliver_after_sessions_in_another_partition(ana, ben, session_count):
    ana = restore_after_one_session(ana, ben)
    for _ in range(session_count):
        ana.state.acknowledge_entry(ana.session)  # By a relay that lacks the lost session.
        ana.context.flush_deferred_records()
        ana = ana.boot_successor()
    return deliver_messages(ben, ana.send_message("#all", "a"), created_us=ben.now_us)


@pytest.mark.parametrize("session_count", [2, MAX_ANCESTOR_COUNT])
def test_restore_is_noticed_after_sessions_in_another_partition(ana, ben, session_count):
    assert deliver_after_sessions_in_another_partition(ana, ben, session_count) == ["reset", "a"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-restore-looks-like-restart.md"
)
def test_restore_is_noticed_after_nine_sessions_in_another_partition(ana, ben):
    assert deliver_after_sessions_in_another_partition(ana, ben, 9) == ["reset", "a"]


@pytest.mark.parametrize("is_reader_restarted", [False, True])
def test_ancestor_of_a_held_message_reveals_a_restore(ana, ben, is_reader_restarted):
    snapshot, ana = dict(ana.records), ana.boot_successor()
    ana.send_message("ben", "lost")
    assert deliver_messages(ben, ana.boot_successor().send_message("ben", "blocked")) == []
    ben = ben.boot_successor() if is_reader_restarted else ben
    message = ana.boot_successor(snapshot).send_message("ben", "a")
    assert deliver_messages(ben, message) == ["reset", "a"]
