"""The order of one sender's messages at a reader, while the sender keeps its disk."""

import itertools
import random

import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import LOSS
from cellmesh.protocol.effects import GapNoticed, MessageDelivered
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import RING_SIZE
from tests.support.open_bugs import check_limit, expect_miss

GAP_TIMEOUT_S = 480


@pytest.mark.parametrize("seed", range(40))
def test_reader_gets_its_messages_in_order_without_the_bodies_of_others(ana, ben, cho, seed):
    rng, sent = random.Random(seed), []
    for number in range(30):
        if rng.random() < 0.15:
            ana.restart()
        recipient = rng.choice(("#all", "#crew", "ben", "cho"))
        sent.append((recipient, str(number), ana.send_message(recipient, str(number))))
    for reader, recipients in ((ben, ("#all", "#crew", "ben")), (cho, ("#all", "cho"))):
        messages = [
            message if recipient in recipients else message._replace(body=None)
            for recipient, _, message in sent * 2
        ]
        rng.shuffle(messages)
        expected = [text for recipient, text, _ in sent if recipient in recipients]
        assert reader.deliver_records(*messages) == expected


def test_direct_message_does_not_wait_for_the_direct_messages_of_others(ana, ben):
    messages = [ana.send_message(name, name) for name in ("cho", "ben", "cho", "ridge", "ben")]
    assert ben.deliver_records(messages[1], messages[4]) == ["ben", "ben"]


def test_restarted_reader_repeats_no_message_and_keeps_a_blocked_one(ana, ben):
    first, second, third = (ana.send_message("#all", text) for text in "abc")
    assert ben.deliver_records(first, third) == ["a"]
    assert ben.restart().take_inbox_entries() == []
    assert ben.deliver_records(first, second) == ["b", "c"]


@pytest.mark.parametrize("recipients", list(itertools.product(("#all", "ben"), repeat=2)), ids=str)
@pytest.mark.parametrize("restart_count", [1, 2, 20])
def test_restarts_with_the_same_disk_give_no_notice(ana, ben, recipients, restart_count):
    for _ in range(20):
        first, second = map(ana.send_message, recipients, "ab")
        assert ben.deliver_records(first, second) == ["a", "b"]
        assert len(first.links) <= 1
        ana.merge_records(*ben.list_receipts())
        for _ in range(restart_count):
            ana.restart()


@pytest.mark.parametrize("seed", range(100))
def test_wiped_reader_gets_all_messages_in_order_although_it_had_confirmed_them(ana, ben, seed):
    rng, messages = random.Random(seed), []
    for number in range(20):
        if rng.random() < 0.3:
            ana.restart()
        messages.append(ana.send_message(rng.choice(("#all", "#crew", "ben", "ben")), str(number)))
        ben.merge_records(messages[-1])
        ana.merge_records(*ben.list_receipts()[-1:])
    records = messages + ben.list_receipts()
    ben.wipe().take_events()
    rng.shuffle(records)
    assert ben.deliver_records(*records) == list(map(str, range(20)))


def test_wiped_reader_waits_for_a_direct_message_that_it_had_confirmed(ana, ben):
    confirmed = ana.send_message("ben", "a")
    assert ben.deliver_records(confirmed) == ["a"]
    ana.merge_records(*ben.list_receipts())
    assert ben.wipe().deliver_records(ana.send_message("#all", "b")) == []
    assert ben.list_receipts() == []
    assert ben.deliver_records(confirmed) == ["a", "b"]


@pytest.mark.parametrize("recipient", ["#all", "ben"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_message_after_its_gap_notice_is_delivered_once_as_late(
    ana, ben, ridge, recipient, is_restarted
):
    messages = [ana.send_message(recipient, text) for text in "abcde"]
    assert ben.deliver_records(messages[0], *messages[3:]) == ["a"]
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S) == ["gap 2-3", "d", "e"]
    if is_restarted:
        ben.restart()
    assert ben.deliver_records(*messages, *messages) == ["b (late)", "c (late)"]


@pytest.mark.parametrize("recipient", ["ben", "#crew", "#all"])
@pytest.mark.parametrize("restart_count", [1, 9])
def test_gap_notice_covers_the_skipped_sessions_and_discards_none(
    ana, ben, ridge, recipient, restart_count
):
    skipped = [
        ana.restart().send_message("#all" if index else recipient, str(index))
        for index in range(restart_count + 1)
    ]
    ben.merge_records(ana.send_message("#all", "last"))
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S) == [f"gap 0-{len(skipped)}", "last"]
    assert ben.deliver_records(skipped[1]) == ["1 (late)"]
    ben.restart().restart()
    expected = [f"{index} (late)" for index in range(len(skipped)) if index != 1]
    assert ben.deliver_records(*skipped) == expected
    assert ben.restart().take_inbox_entries() == []


@pytest.mark.parametrize("restart_interval", [1, 50, 1000])
def test_gap_notice_is_immediate_once_the_missing_message_has_left_the_ring(
    ana, ben, restart_interval
):
    missed, later = ana.send_acknowledged_message("#all", "missed"), []
    for index in range(1, RING_SIZE + 1):
        later.append(ana.send_message("#all", "later"))
        if index % restart_interval == 0:
            ana.restart()
    assert ben.deliver_records(*later[:-1]) == []
    ben.merge_records(later[-1])
    gap, *deliveries = ben.take_events(GapNoticed | MessageDelivered)
    assert (gap.session_id, gap.last_number) == missed.link
    assert [each.message_id for each in deliveries] == [each.id for each in later]


def test_delivery_states_an_age_that_includes_the_time_blocked(ana, ben):
    first, second = (ana.send_message("#all", text) for text in "ab")
    ben.merge_records(second, age_s=240)
    ben.merge_records(first)
    assert [each.age_us for each in ben.take_events(MessageDelivered)] == [None, 241 * SECOND_US]


def test_only_the_recipient_can_read_a_direct_message(ana, ben, cho, ridge):
    message = ana.send_message("ben", "gate code 4711")
    assert compress_text("gate code 4711") not in message.body
    assert cho.deliver_records(message._replace(recipient=cho.address)) == []
    assert cho.wait_with_relay(ridge, 1000) == ["gap 1-1"]
    assert cho.list_receipts() == []
    assert ben.deliver_records(message) == ["gate code 4711"]


def send_messages(sender, names):
    return [sender.send_acknowledged_message(name, name) for name in names]


@pytest.mark.parametrize("recipient", ["#all", "ben"])
@pytest.mark.parametrize("restart_count", [0, 1, 2])
@pytest.mark.parametrize("delivered_names", [[], ["#all", "ben", "#crew"]])
def test_evicted_message_to_another_reader_gives_no_gap_notice(
    ana, ben, delivered_names, restart_count, recipient
):
    assert ben.deliver_records(*send_messages(ana, delivered_names)) == delivered_names
    missed = send_messages(ana, ["ridge", "cho"])
    messages = send_messages(ana.restart() if restart_count > 1 else ana, ["cho"] * RING_SIZE)
    messages.append((ana.restart() if restart_count else ana).send_message(recipient, "roll call"))
    assert ben.deliver_records(*messages, *missed) == ["roll call"]


@pytest.mark.parametrize("seed", range(60))
def test_evicted_messages_give_a_gap_notice_only_if_one_is_for_the_reader(ana, ben, seed):
    rng, messages = random.Random(seed), []
    names = rng.choices(["#all", "#crew", "ben", "cho", "ridge", "cho", "ridge"], k=6)
    names += ["cho"] * (RING_SIZE - 1) + [rng.choice(["#all", "#crew", "ben"])]
    if rng.random() < 0.3:
        names[rng.randrange(6, len(names))] = "ben"
    for index, name in enumerate(names):
        if rng.random() < (0.2 if index < 6 else 0.01):
            ana.restart()
        messages.append(ana.send_acknowledged_message(name, name))
    heard_count = rng.randrange(6)
    entries = ben.deliver_records(*messages[:heard_count], *reversed(messages[6:]))
    own_names = ("#all", "#crew", "ben")
    texts = [each for each in entries if not each.startswith("gap")]
    assert texts == [each for each in names[:heard_count] + names[6:] if each in own_names]
    is_missed = any(each in own_names for each in names[heard_count:6])
    if is_missed or "ben" not in names[6:-1]:  # That one may be nearly a ring old itself.
        assert len(entries) - len(texts) == is_missed


def test_walk_in_gets_a_gap_notice_for_a_message_that_expired_without_its_key(ana, dee):
    ana.state.note_alive([dee.address], ana.now_us, ana.now_us)
    assert ana.send_message("dee", "unsealed").body is None
    messages = send_messages(ana, ["cho"] * RING_SIZE + ["#all"])
    assert dee.deliver_records(*messages) == ["gap 0-2", "#all"]


@pytest.mark.parametrize("later_count", [0, 1])
def test_missing_message_of_a_lost_disk_gives_a_gap_notice(ana, ben, ridge, later_count):
    _, recovered = send_messages(ana, ["ben", "cho"])
    messages = send_messages(ana.wipe(), ["#all"] + ["cho"] * (RING_SIZE // 2 + 2))
    ana.merge_records(recovered)
    messages += send_messages(ana, ["cho"] * later_count + ["#all"])
    raised = [ana.state.store.get_record(each.key) for each in messages]
    ben.merge_records(ana.get_cell(ana, LOSS), *raised)
    entries = ben.wait_with_relay(ridge, GAP_TIMEOUT_S)
    expected = ["#all", "gap 0-2", "#all (order unknown)"]
    assert [each for each in entries if each != "reset"] == expected


@pytest.mark.parametrize(
    "recipient_count",
    [16, pytest.param(17, marks=expect_miss("journal/bug-needless-gap-notice.md"))],
)
def test_evicted_messages_to_many_other_readers_give_no_gap_notice(ana, ben, dee, recipient_count):
    ana.state.note_alive([dee.address], ana.now_us, ana.now_us)
    for index in range(recipient_count):
        ana.send_message(f"walk-in-{index}", "unsealed")
    *notices, text = ben.deliver_records(*send_messages(ana, ["cho"] * RING_SIZE + ["#all"]))
    assert text == "#all"
    check_limit([len(notices)], 0, 1)


@expect_miss("journal/bug-needless-gap-notice.md")
def test_messages_to_another_reader_that_are_evicted_later_give_no_gap_notice(ana, ben):
    messages = send_messages(ana, ["cho"] * 10 + ["#all"] + ["cho"] * (RING_SIZE - 3))
    *notices, text = ben.deliver_records(*reversed(messages[-RING_SIZE:]))
    assert text == "#all"
    check_limit([len(notices)], 0, 1)
