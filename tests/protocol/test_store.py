"""The entry store, and the differences that its digests reveal."""

import random
from functools import reduce
from operator import xor

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellmesh.protocol.entries import Message, Receipt, Session
from cellmesh.protocol.gossip.differences import (
    MAX_CANDIDATE_COUNT,
    find_missing_entries,
    solve_difference,
    split_scope,
)
from cellmesh.protocol.mail.recipients import FIRST_CHANNEL_CODE
from cellmesh.protocol.store import (
    CELLS_TOPIC,
    UNDELIVERED_TOPIC,
    Scope,
    get_bucket_scope,
)
from cellmesh.protocol.values import RING_SIZE

SENDER = 500
CHANNEL_SCOPE = Scope(FIRST_CHANNEL_CODE)


def create_messages(count, recipient=FIRST_CHANNEL_CODE, sender=SENDER, first_number=1, epoch=1):
    session = Session(sender, epoch, 1000 * epoch)
    return [Message(session, first_number + index, recipient, (), b"") for index in range(count)]


def fill_store(stack, entries):
    store = stack.state.store
    for entry in entries:
        if store.is_new(entry):
            store.add_entry(entry, 0, 0)
    return store


def get_entries(held_entries):
    return {held.entry for held in held_entries}


def find_missing(holder, reader, scope=CHANNEL_SCOPE):
    missing = find_missing_entries(holder, scope, reader.compute_digest(scope))
    return None if missing is None else get_entries(missing)


@pytest.mark.parametrize("seed", range(3))
def test_store_keeps_the_newest_ring_in_any_order_and_across_a_restart(ridge, ana, seed):
    messages = create_messages(2 * RING_SIZE + 10)
    store = fill_store(ridge, random.Random(seed).sample(messages, len(messages)))
    expected_digest = fill_store(ana, messages[-RING_SIZE:]).compute_digest(CHANNEL_SCOPE)
    for each in (store, ridge.boot_successor().state.store):
        assert get_entries(each.list_entries(CHANNEL_SCOPE)) == set(messages[-RING_SIZE:])
        assert each.compute_digest(CHANNEL_SCOPE) == expected_digest
        assert not any(map(each.is_new, messages))


def test_channel_traffic_evicts_no_message_of_another_recipient_sender_or_session(ridge):
    others = [
        *create_messages(1, recipient=7, epoch=2),
        *create_messages(1, sender=SENDER + 1),
        *create_messages(1),
    ]
    store = fill_store(ridge, others + create_messages(2 * RING_SIZE, first_number=2, epoch=2))
    assert [store.get_message(message.id) for message in others] == others


def test_receipts_are_evicted_a_ring_after_their_messages(ridge):
    messages = create_messages(2 * RING_SIZE + 5, recipient=7)
    store = fill_store(ridge, [entry for each in messages for entry in (each, Receipt(each.id))])
    assert [each for each in messages if store.get_receipt(each.id)] == messages[5:]
    assert store.list_undelivered_messages() == []


def test_delivered_message_stays_delivered_after_receipts_from_another_recipient(ridge):
    messages = create_messages(1, 7) + create_messages(RING_SIZE + 5, 8, first_number=2)
    store = fill_store(ridge, [entry for each in messages for entry in (each, Receipt(each.id))])
    assert store.list_undelivered_messages() == []


@pytest.mark.parametrize("step", [1, -1])
def test_receipt_marks_its_message_delivered_in_either_order(ridge, step):
    first, second = create_messages(2, recipient=7)
    store = fill_store(ridge, [first, second, Receipt(first.id)][::step])
    assert get_entries(store.list_undelivered_messages()) == {second}
    assert store.get_message(first.id) == first


@settings(deadline=None, derandomize=True, database=None)
@given(st.lists(st.tuples(st.integers(0, 2**32 - 1), st.booleans()), max_size=40))
def test_solution_sums_to_the_difference(terms):
    values = [value for value, _ in terms]
    difference = reduce(xor, (value for value, is_included in terms if is_included), 0)
    indexes = solve_difference(values, difference)
    assert reduce(xor, (values[index] for index in indexes), 0) == difference
    assert solve_difference(values, difference | 1 << 32) is None


@pytest.mark.parametrize("missing_count", [0, 1, 5, 12])
def test_digest_identifies_any_subset_of_a_small_scope(ridge, ana, missing_count):
    messages = create_messages(12)
    expected = set(random.Random(0).sample(messages, missing_count))
    reader = fill_store(ana, [each for each in messages if each not in expected])
    assert find_missing(fill_store(ridge, messages), reader) == expected


@pytest.mark.parametrize("held_count", [0, 90, 99])
def test_digest_identifies_the_newest_or_all_entries_of_a_large_scope(ridge, ana, held_count):
    messages = create_messages(100)
    holder, reader = fill_store(ridge, messages), fill_store(ana, messages[:held_count])
    assert find_missing(holder, reader) == set(messages[held_count:])


def test_digest_with_an_unknown_entry_has_no_solution(ridge, ana):
    messages = create_messages(6)
    assert find_missing(fill_store(ridge, messages[1:]), fill_store(ana, messages[:-1])) is None


def test_digest_with_a_superseded_entry_yields_its_successor(ridge, ana):
    old, new = Session(SENDER, 1, 9), Session(SENDER, 2, 5)
    holder, reader = fill_store(ridge, [old, new, old]), fill_store(ana, [old])
    assert find_missing(holder, reader, get_bucket_scope(CELLS_TOPIC, SENDER)) == {new}


def test_digest_with_a_delivered_message_yields_its_receipt(ridge, ana):
    (message,) = create_messages(1, recipient=7)
    holder, reader = fill_store(ridge, [message, Receipt(message.id)]), fill_store(ana, [message])
    scope = get_bucket_scope(UNDELIVERED_TOPIC, SENDER)
    assert find_missing(holder, reader, scope) == {Receipt(message.id)}


@pytest.mark.parametrize("sender_count", [1, 4, 120])
def test_parts_of_a_large_scope_cover_it_and_identify_old_entries(ridge, ana, sender_count):
    messages = [
        message
        for sender in range(SENDER, SENDER + sender_count)
        for message in create_messages(120 // sender_count, sender=sender)
    ]
    expected = set(messages[::9])
    holder = fill_store(ridge, messages)
    reader = fill_store(ana, [each for each in messages if each not in expected])
    assert find_missing(holder, reader) != expected
    parts = list(split_scope(holder, CHANNEL_SCOPE))
    entry_counts = [len(holder.list_entries(part)) for part in parts]
    assert sum(entry_counts) == len(messages)
    assert max(entry_counts) < MAX_CANDIDATE_COUNT
    assert set().union(*(find_missing(holder, reader, part) for part in parts)) == expected
