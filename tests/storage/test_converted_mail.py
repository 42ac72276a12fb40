"""Messages of record formats 1 to 5. tests/compatibility has whole data directories of them."""

import random

import msgspec
import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import FORK, LOSS, MEMBER, Receipt
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.values import RING_SIZE, MessageId
from cellmesh.protocol.wire.bodies import MessageBodies
from cellmesh.storage.conversion.dropped_messages import SentText
from tests.support.old_disks import (
    NODES,
    Core,
    create_format_1_values,
    create_format_5_values,
    create_session,
    format_text,
)

EVICTED_COUNT = 2


@pytest.fixture(params=[1, 5])
def create_values(request):
    """Return the values of a disk that holds the messages of ana that `is_held` accepts."""

    def create(sessions, cursors=None, is_held=lambda link: True):
        if request.param == 5:
            links = [(key, n) for key, names in sessions.items() for n in range(1, len(names) + 1)]
            return create_format_5_values(sessions, cursors, set(filter(is_held, links)))
        sessions = {
            key: [name if is_held((key, n)) else None for n, name in enumerate(names, 1)]
            for key, names in sessions.items()
        }
        return create_format_1_values(sessions, cursors)

    return create


def test_message_states_survive_the_conversion_and_the_next_boot():
    states = [WriteState.DELIVERED, WriteState.ACKNOWLEDGED, WriteState.PENDING]
    format_1 = create_format_1_values({1: ["ben", "#all", "#all"]})
    format_5 = create_format_5_values({1: ["ben", "#all", "#all"]})
    for index, state in enumerate(states):
        format_1[f"sent/1/{index + 1}"] = format_5[f"outbox/{index}"][2] = state
    for values in (format_1, format_5):
        ana = Core("ana", values)
        for boot in (ana, ana.boot_successor()):
            assert [boot.state.get_message_state(MessageId(0, 1, n)) for n in (1, 2, 3)] == states
            assert list(boot.state.unacknowledged) == [(0, LOSS), (0, 1, 3)]


@pytest.mark.parametrize("seed", range(5))
def test_messages_arrive_once_and_before_a_new_one_without_a_notice(create_values, seed):
    """The numbers of the first session exceed those of the new messages."""
    sessions = {1: ["ben", "cho"] * 3 + ["#all"], 2: ["cho", "ben"], 3: ["cho"]}
    ana = Core("ana", create_values(sessions))
    values = create_values({1: sessions[1][:5]}, {1: 5})
    ben, ridge = Core("ben", values, [(1, 1), (1, 3), (1, 5)]), Core("ridge", values)
    ana.send_message("ben", "new")
    messages = random.Random(seed).sample(ana.list_messages(), 11)
    assert ben.boot_entries + ben.merge_records(*messages) == ["1.7", "2.2", "new"]
    assert ben.boot_successor().boot_entries == ridge.merge_records(*messages) == []
    assert ridge.state.store.cells[FORK][0] is None
    assert ben.list_messages() == ridge.list_messages() == ana.list_messages()


def test_reader_sends_the_receipt_of_a_stored_delivery(create_values):
    ana = Core("ana", create_values({1: ["ben"]}))
    ben = Core("ben", create_values({1: ["ben"]}, {1: 1}), [(1, 1)])
    (receipt,) = [each for each in ben.state.unacknowledged.values() if isinstance(each, Receipt)]
    ana.merge_records(receipt)
    assert ana.state.get_message_state(MessageId(0, 1, 1)) is WriteState.DELIVERED


def test_sender_copy_replaces_that_of_a_holder_that_knows_less():
    sessions = {1: ["#all", "cho"], 2: ["ben"]}
    ana = Core("ana", create_format_5_values(sessions))
    ben = Core(
        "ben", create_format_5_values(sessions, {1: 1, 2: 1}, {(1, 1), (2, 1)}), [(1, 1), (2, 1)]
    )
    copies = ben.list_messages()
    assert copies[-1].links == ((1, 1),)
    assert ana.merge_records(*copies) == ben.merge_records(*ana.list_messages()) == []
    assert ben.list_messages() == ana.list_messages()
    assert ana.list_messages()[-1].links == ((1, 2),)
    assert ben.merge_records(ana.send_message("ben", "new")) == ["new"]


def test_message_to_another_reader_that_passes_last_is_no_fork():
    ana = Core("ana", create_format_5_values({1: ["cho"], 2: ["cho", "ben"]}))
    ben = Core("ben")
    assert ben.merge_records(*reversed(ana.list_messages())) == ["2.2"]
    assert ben.merge_records(ana.send_message("ben", "new")) == ["new"]


def test_earlier_session_is_late_after_a_message_that_lacked_its_link():
    earlier, _ = Core("ana", create_format_1_values({1: ["#crew"], 2: ["#all"]})).list_messages()
    ben = Core("ben", create_format_1_values({2: ["#all"]}, {2: 1}), [(2, 1)])
    assert ben.merge_records(earlier) == ["1.1 (late)"]


def test_held_message_waits_for_an_absent_predecessor(create_values):
    sessions = {1: ["#all", "#crew", "#all", "#all"]}
    ben = Core("ben", create_values(sessions, {1: 1}, lambda link: link[1] != 2), [(1, 1)])
    assert ben.boot_entries == []
    messages = Core("ana", create_values(sessions)).list_messages()
    assert ben.merge_records(*messages) == ["1.2", "1.3", "1.4"]


def test_header_ends_the_wait_for_a_message_to_others(create_values):
    sessions = {1: ["#all", "#crew", "#all"]}
    cho = Core("cho", create_values(sessions, {1: 1}, lambda link: link[1] != 2), [(1, 1)])
    header = Core("ana", create_values(sessions)).list_messages()[1]._replace(body=None)
    assert cho.boot_entries + cho.merge_records(header) == ["1.3"]


def test_message_with_a_gap_notice_is_still_delivered_late(create_values):
    sessions = {1: ["ben", "ben"]}
    ben = Core("ben", create_values(sessions, {1: 2}, lambda link: link[1] == 2), [(1, 2)])
    messages = Core("ana", create_values(sessions)).list_messages()
    assert ben.merge_records(*messages) == ["1.1 (late)"]
    assert ben.boot_successor().boot_entries == []


def create_full_ring(create_values, recipient="#all", cursors=None):
    sessions = {1: [recipient] * (RING_SIZE + EVICTED_COUNT)}
    return create_values(sessions, cursors, lambda link: link[1] > EVICTED_COUNT)


def test_reader_behind_the_ring_gets_a_gap_notice_at_once(create_values):
    messages = Core("ana", create_full_ring(create_values)).list_messages()
    expected = ["gap 0-2", *(format_text(message.link) for message in messages)]
    assert Core("ben").merge_records(*messages) == expected


def test_first_new_message_follows_a_notice_of_the_evicted_numbers(create_values):
    ana = Core("ana", create_full_ring(create_values, "#crew"))
    cho = Core("cho", create_values({1: ["#all"]}, {1: 1}), [(1, 1)])
    ana.send_message("cho", "new")
    assert cho.merge_records(*ana.list_messages()) == ["gap 2-3", "new"]


def test_ring_that_ends_at_a_session_gives_a_gap_notice_and_no_reset(create_values):
    sessions = {1: ["#all"] * 5, 2: ["#all"] * 3, 3: ["#all"] * RING_SIZE}
    ana = Core("ana", create_values(sessions))
    ben = Core("ben", create_values({1: ["#all"] * 4}, {1: 4}), [(1, n) for n in range(1, 5)])
    messages = ana.list_messages()
    assert [message.link for message in messages] == [(3, n + 1) for n in range(RING_SIZE)]
    assert ana.state.store.cells[LOSS][0] in ana.state.unacknowledged.values()
    entries = ben.merge_records(*messages, ana.send_message("ben", "new"))
    assert entries == ["gap 0-3", *(format_text(message.link) for message in messages), "new"]


@pytest.mark.parametrize("first_later_number", [2, 3])
def test_blocked_messages_of_two_sessions_with_a_header_keep_their_order(first_later_number):
    sessions = {9: [None] * 9 + ["#all"] * 2, 7: ["#all"] * 2}
    values = create_format_1_values(sessions, has_headers=True)
    values["streams/0"].reverse()
    messages = Core("ana", values).list_messages()
    ben = Core("ben")
    assert not ben.merge_records(*(m for m in messages[::-1] if m.number >= first_later_number))
    later_entries = ["7.2"] if first_later_number == 2 else ["gap 0-2"]
    assert ben.wait_out_of_range() == ["gap 0-9", "9.10", "9.11", *later_entries, "7.3"]


def test_message_below_a_gap_across_sessions_is_delivered_late(create_values):
    sessions = {1: ["ben"], 2: ["ben"] * 3, 3: ["ben"]}
    *messages, last = Core("ana", create_values(sessions)).list_messages()
    ben = Core("ben", create_values({1: ["ben"]}, {1: 1}), [(1, 1)])
    assert ben.merge_records(last) + ben.wait_out_of_range() == ["gap 0-3", "3.1"]
    assert ben.merge_records(*messages) == ["2.1 (late)", "2.2 (late)", "2.3 (late)"]


def test_evicted_message_is_no_duplicate_and_no_sign_of_a_lost_disk(create_values):
    evicted = Core("cho", create_values({1: ["#all"] * EVICTED_COUNT})).list_messages()
    last_number = RING_SIZE + EVICTED_COUNT
    ana = Core("ana", create_full_ring(create_values, "#crew"))
    inbox = [(1, number + 1) for number in range(last_number)]
    ben = Core("ben", create_full_ring(create_values, "#crew", {1: last_number}), inbox)
    assert ben.merge_records(*evicted) == ana.merge_records(*evicted) == []
    assert not ana.state.has_lost_disk
    assert ben.merge_records(ana.send_message("ben", "new")) == ["new"]


def test_disk_loss_that_format_2_inferred_from_an_evicted_message_gives_no_reset():
    values = {"format": 2, "lost-disk": True, "session": create_session(5, 7, history_id=0)}
    values["entries/message/0/9/1"] = [3, create_session(0, 9, 1), 1, 1024, [], b""]
    values["outbox/0"] = [0, [1024, 9, 1], "acknowledged"]
    ben = Core("ben", {"format": 2, "inbox/0": [{9: 1}, {9: 0}, None]}, [(9, 1)])
    assert ben.merge_records(Core("ana", values).send_message("#all", "new")) == ["new"]


def test_restored_sender_notices_a_later_message_and_follows_it(create_values):
    ana = Core("ana", create_values({1: ["#all"]}))
    ben = Core("ben", create_values({1: ["#all"] * 2}, {1: 2}), [(1, 1), (1, 2)])
    ana.merge_records(*ben.list_messages())
    assert ana.state.has_lost_disk
    assert ben.merge_records(ana.send_message("ben", "new")) == ["reset", "new"]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_sender_that_lost_its_disk_at_the_upgrade_gives_a_reset_notice(create_values, is_wiped):
    ana = Core("ana", {} if is_wiped else create_values({1: ["#all"]}))
    ben = Core("ben", create_values({1: ["#all"] * 2}, {1: 2}), [(1, 1), (1, 2)])
    assert ben.merge_records(ana.send_message("#all", "new")) == ["reset", "new (order unknown)"]


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        ((False, False), ["reset", "2.1 (order unknown)"]),
        ((True, False), ["reset", "2.1 (order unknown)"]),
        ((False, True), ["2.1 (order unknown)"]),
    ],
    ids=["unknown", "due", "noticed"],
)
def test_disk_loss_before_the_upgrade_gives_one_reset_notice(flags, expected):
    values = create_format_5_values({1: ["#all"]}, {1: 1})
    values["inbox/0"] += [[], *flags]
    if any(flags):
        values["entries/session/0"] = create_session(2, 2, 78)
    ana = Core("ana", create_format_5_values({2: ["#all"]}, history_ids={2: 78}))
    assert Core("ben", values, [(1, 1)]).merge_records(*ana.list_messages()) == expected


def test_order_across_four_sessions_survives_a_holder_that_knows_less():
    sessions = {1: ["#all", "ben"], 2: ["cho"], 3: ["dee"], 4: ["#all"]}
    _, direct, _, third, last = Core("ana", create_format_5_values(sessions)).list_messages()
    held_links = {(1, 1), (2, 1)}
    copies = Core("cho", create_format_5_values(sessions, None, held_links)).list_messages()
    ben = Core("ben")
    assert ben.merge_records(*copies, third, last) == ["1.1"]
    assert ben.merge_records(direct) == ["1.2", "4.1"]


def test_order_in_which_a_holder_discovered_the_sessions_does_not_count():
    values = create_format_1_values({1: ["ben"], 2: ["ben"], 3: ["ben"]}, has_headers=True)
    ana, (first, second, third) = Core("ana", values), values["streams/0"]
    del values["entry/0/3/2"]
    values["streams/0"] = [first, (*third[:-1], None), second]
    assert ana.merge_records(*Core("ridge", values).list_messages()) == []
    assert Core("ben").merge_records(*ana.list_messages()[::-1]) == ["1.1", "2.2", "3.2"]


def test_links_of_two_holders_that_form_a_cycle_end_in_a_gap_notice():
    first, second = Core("ana", create_format_1_values({1: ["ben"], 2: ["ben"]})).list_messages()
    ben = Core("ben")
    assert ben.merge_records(second, first._replace(links=(second.link,))) == []
    assert ben.wait_out_of_range() == ["gap 0-1", "1.1 (late)", "2.1"]


def test_message_to_others_that_a_delivered_message_names_is_not_awaited():
    sessions = {1: ["#all", "cho"], 2: ["dee", "#crew", "#all"]}
    values = create_format_5_values(sessions, {1: 1, 2: 2}, {(1, 1), (2, 2)})
    last = Core("ana", create_format_5_values(sessions)).list_messages()[-1]
    assert (1, 2) in last.links
    assert Core("ben", values, [(1, 1), (2, 2)]).merge_records(last) == ["2.3"]


def test_receipts_cover_runs_of_deliveries_and_no_missing_message(create_values):
    sessions = {1: ["ben", "#all", "ben", "ben", "ben", "ben", "ben"]}
    values = create_values(sessions, {1: 7}, lambda link: link[1] != 4)
    ben = Core("ben", values, [(1, number) for number in (1, 2, 3, 5, 6, 7)])
    receipts = ben.state.unacknowledged.values()
    assert [(each.number, each.last_number) for each in receipts] == [(1, 3), (5, 7)]


@pytest.mark.parametrize("holder", ["ana", "ridge"])
def test_last_message_to_a_recipient_is_retained_below_the_ring(create_values, holder):
    store = Core(holder, create_values({1: ["#crew"] + ["cho"] * (RING_SIZE + 2)})).state.store
    assert len(store.rings[0]) == RING_SIZE
    assert Core("ben").merge_records(*store.list_messages(0)) == ["1.1"]


def test_old_delivery_is_not_repeated_after_two_rings_of_later_ones(create_values):
    sessions = {1: ["#all"] + ["ben"] * (2 * RING_SIZE + 4)}
    links = [(1, index + 1) for index in range(len(sessions[1]))]
    values = create_values(sessions, dict(links), lambda link: link in links[-RING_SIZE:])
    ben = Core("ben", values, links)
    (first,) = Core("cho", create_values({1: ["#all"]})).list_messages()
    assert ben.boot_entries + ben.merge_records(first) == []


def convert_to_format_7(core):
    """Return the records that 0.5.0 would have, with none retained and no delivery listed."""
    core.take_entries()
    records = {"format": msgspec.msgpack.encode(7)}
    for key, data in core.records.items():
        if key.startswith("cursors/"):
            fields = msgspec.msgpack.decode(data)
            records[key] = msgspec.msgpack.encode([*fields[:3], [], *fields[3:]])
        elif not key.startswith(("format", "delivered/", "retained/")):
            records[key] = data
    return records


def test_held_message_that_format_7_skipped_is_delivered_and_no_other(create_values):
    ben = Core("ben")
    ben.merge_records(*Core("ana", create_values({1: ["#all"] * 3})).list_messages())
    upgraded = Core("ben", records=convert_to_format_7(ben), inbox=[(1, 1), (1, 3)])
    assert upgraded.boot_entries == ["1.2 (late)"]
    assert upgraded.boot_successor().boot_entries == []


def test_sender_rebuilds_the_last_messages_that_an_earlier_conversion_dropped(create_values):
    names = ["#crew", "ben", "ridge"] + ["cho"] * RING_SIZE
    first = Core("ana", create_values({1: names}))
    sent_texts = [
        SentText(MessageId(0, 1, number), name, format_text((1, number)), name == "ridge")
        for number, name in enumerate(names, 1)
    ]
    store = Core("ana", records=convert_to_format_7(first), sent_texts=sent_texts).state.store
    messages = store.list_messages(0)
    assert len(messages) == RING_SIZE + 2
    assert Core("ben").merge_records(*messages) == ["1.1", "1.2"]
    for original in first.state.store.list_messages(0):
        store.add_message(original)
        assert store.get_record(original.key) == original


def test_key_that_a_walk_ins_message_carried_keeps_it_readable():
    dee, ben = NODES["dee"], NODES["ben"].member
    message_id = MessageId(dee.member.address, 7, 1)
    body = MessageBodies(dee.private_key).seal_text(message_id, "help", ben.public_key)
    fields = [3, [0, message_id.sender, 1, 7, 77], 1, ben.address, [], body]
    fields += [False, [], False, False, [], dee.member.public_key]
    store = Core("ridge", {"format": 5, "entries/message/4/7/1": fields}).state.store
    reader = Core("ben")
    assert reader.merge_records(*store.iterate_records()) == ["help"]
    reader.merge_records(Core("dee").state.store.cells[MEMBER][message_id.sender])
    assert reader.state.directory.get_member(message_id.sender) == dee.member


def test_upgraded_records_have_a_format_that_earlier_releases_refuse():
    """0.4.0 and 0.5.0 both read the formats up to 7."""
    records = Core("ana", records=convert_to_format_7(Core("ana"))).records
    assert msgspec.msgpack.decode(records["format"]) > 7


class NeedlessGapError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=NeedlessGapError, reason="journal/conversion.md")
def test_reader_waits_for_a_converted_message_while_its_sender_is_heard(create_values):
    ana, ben = Core("ana", create_values({1: ["ben"] * 3})), Core("ben")
    first, missing, last = ana.list_messages()
    entries = ben.merge_records(first, last, ana.state.store.cells[LOSS][0])
    for time_us in range(0, 600 * SECOND_US, 10 * SECOND_US):
        ben.state.note_contact(0, 1, time_us, time_us)
        for request in ben.state.list_missing_messages(0, False):
            ben.state.note_lacked_elsewhere(request, time_us)
        ben.state.review_timeouts(time_us)
    entries += ben.merge_records(missing)
    assert entries in (["1.1", "1.2", "1.3"], ["1.1", "gap 2-2", "1.3", "1.2 (late)"])
    if "gap 2-2" in entries:
        raise NeedlessGapError(entries)
