"""Each held message that is for a reader, and readable, is in its inbox exactly once."""

import pytest

from cellmesh.protocol.core.records import LOSS, MEMBER
from cellmesh.protocol.roster_interface import RosterChange
from cellmesh.protocol.signatures import derive_administrator_key
from cellmesh.protocol.values import RING_SIZE
from tests.support.open_bugs import check_limit, expect_miss

GAP_TIMEOUT_S = 480


@pytest.fixture
def change_roster(provisionings, network):
    private_keys = [each.private_key for each in provisionings.values()]
    key = derive_administrator_key(network.key, private_keys)

    def change(signer, subject, **fields):
        signer.state.change_roster(RosterChange(key, subject.address, **fields), signer.now_us)
        return signer.take_inbox_entries()

    return change


def fill_ring(sender, recipient):
    return [sender.send_acknowledged_message(recipient, "filler") for _ in range(RING_SIZE)]


def test_retained_message_is_delivered_when_its_senders_key_arrives(ben, cho, dee):
    dee.state.note_held_elsewhere(identity := dee.get_cell(dee, MEMBER))
    retained = dee.send_acknowledged_message("ben", "return to base")
    assert ben.deliver_records(*fill_ring(dee, "#crew")[-1:], retained) == ["gap 1-1"]
    assert ben.deliver_records(identity) == ["return to base (late)"]
    assert ben.restart().deliver_records(retained) == []


@pytest.mark.parametrize("has_predecessor", [True, False])
def test_joined_channel_brings_its_retained_message(ana, cho, change_roster, has_predecessor):
    messages = [ana.send_acknowledged_message("#crew", text) for text in ("first", "staging")]
    cho.merge_records(*messages[not has_predecessor :], *fill_ring(ana, "ben"))
    assert change_roster(cho, cho, channels=("#all", "#crew")) == ["staging (late)"]
    assert cho.restart().take_inbox_entries() == []


def test_message_that_turns_up_below_the_ring_is_delivered_once(ana, ben):
    missed = ana.send_acknowledged_message("#all", "missed")
    assert ben.deliver_records(*fill_ring(ana, "#all"))[0] == "gap 0-1"
    assert ben.deliver_records(missed, missed) == ["missed (late)"]
    assert ben.state.store.get_record(missed.key) is None


def test_old_message_that_a_restored_sender_raises_is_not_repeated(ana, ben, change_roster):
    change_roster(ben, ben, name="Engine 7")
    first = ana.send_message("#all", "evacuate now")
    snapshot = ana.take_snapshot()
    ana.state.note_held_elsewhere(first)
    later = [each for _ in range(3) for each in fill_ring(ana.restart(), "#all")]
    assert len(ben.deliver_records(first, *later)) == 1 + len(later)
    ana.restart(snapshot).merge_records(later[-1]._replace(chain_id=first.chain_id + 1))
    raised = ana.state.store.get_record(first.key)
    assert raised.rank > later[-1].rank
    assert ben.restart().deliver_records(raised) == []


@pytest.mark.parametrize("is_restored", [False, True], ids=["wipe", "restore"])
def test_message_of_another_disk_does_not_displace_a_retained_one(ana, ben, ridge, is_restored):
    first = ana.send_message("ben", "first")
    snapshot = ana.take_snapshot() if is_restored else {}
    ana.state.note_held_elsewhere(first)
    second = ana.restart().send_acknowledged_message("ben", "second")
    ridge.merge_records(first, second, *fill_ring(ana, "cho"))
    assert ben.deliver_records(first) == ["first"]
    if not ana.restart(snapshot).state.store.get_record(first.key):
        ana.send_message("ben", "third")
    ana.receive_all(ridge)
    ridge.receive_all(ana)
    ben.receive_all(ridge)
    assert "second" in (each.split()[0] for each in ben.take_inbox_entries())


def test_gap_notice_discards_no_number_that_a_restored_sender_reuses(ana, ben, ridge):
    common = ana.send_message("#all", "common")
    snapshot = ana.take_snapshot()
    ben.deliver_records(common, *(ana.send_message("#all", text) for text in "ab"))
    ana.restart(snapshot)
    *missed, last = (ana.send_message("#all", text) for text in "cdefg")
    ben.merge_records(last)
    assert "gap 0-5" in ben.wait_with_relay(ridge, GAP_TIMEOUT_S)
    assert ben.deliver_records(*missed) == [f"{text} (late)" for text in "cdef"]


def test_gap_in_one_session_covers_no_message_of_a_lost_disk(ana, ben, ridge):
    common = ana.send_message("#all", "common")
    snapshot = ana.take_snapshot()
    lost = [ana.send_message(name, name) for name in ("ben", "#all", "#crew")]
    ana.restart(snapshot)
    second, _, fourth = (ana.send_message("#all", text) for text in "234")
    ben.merge_records(common, second, fourth)
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S) == ["common", "2", "gap 3-3", "4"]
    assert ben.deliver_records(*lost[1:]) == []
    entries = [each.split()[0] for each in ben.deliver_records(lost[0])]
    assert entries == ["reset", "ben", "#all", "#crew"]


def test_revoked_senders_undelivered_messages_get_one_gap_notice_each(ana, ben, change_roster):
    messages = [ana.send_message("#all", text) for text in "abcde"]
    other = ana.send_message("cho", "f")
    assert ben.deliver_records(messages[0], *messages[2:4]) == ["a"]
    assert change_roster(ben, ana, revoked=(ana.address,)) == ["gap 2-4"]
    assert ben.restart().deliver_records(*messages, other) == ["gap 5-5"]
    assert ben.restart().take_inbox_entries() == []


def test_reader_that_knew_no_message_of_a_revoked_sender_gets_a_gap_notice(ana, ben, change_roster):
    messages = [ana.restart().send_message("ben", text) for text in "ab"]
    assert change_roster(ben, ana, revoked=(ana.address,)) == []
    assert ben.deliver_records(*reversed(messages)) == ["gap 0-2", "gap 0-1"]


def test_notice_for_a_revoked_sender_spans_no_delivered_message(ana, cho, change_roster):
    """The delivered one is of a channel that the reader has left."""
    messages = [ana.send_message(name, "text") for name in ("#crew", "#all", "#crew")]
    assert cho.deliver_records(*messages) == ["text"]
    assert change_roster(cho, ana, revoked=(ana.address,)) == []
    assert change_roster(cho, cho, channels=("#crew",)) == ["gap 1-1", "gap 3-3"]


def test_revoked_sender_that_has_kept_its_disk_gives_no_reset_notice(ana, ben, change_roster):
    """The gap notice for a message of its earlier boot follows that for a later one."""
    messages = [ana.send_message("ben", "earlier")]
    ana.restart()
    messages += [ana.send_message(name, "later") for name in ("#all", "cho")]
    change_roster(ben, ana, revoked=(ana.address,))
    assert ben.deliver_records(messages[1], messages[0], messages[2]) == ["gap 0-2", "gap 0-1"]


def test_revoked_sender_that_has_reported_a_lost_disk_gives_one_reset_notice(
    ana, ben, change_roster
):
    """No gap notice can stand for the lost disk's message."""
    ana.send_message("ben", "lost")
    status = ana.write_status("lost")
    ana.wipe().merge_records(status)
    later = [ana.restart().send_message("ben", text) for text in "ab"]
    change_roster(ben, ana, revoked=(ana.address,))
    assert ben.deliver_records(ana.get_cell(ana, LOSS), *later) == ["reset", "gap 0-1", "gap 0-2"]


def test_late_message_of_a_later_disk_marks_the_next_of_the_lost_one(ana, cho, change_roster):
    cho.timeline.advance(60)
    lost = [ana.send_message("#all", text) for text in "ab"]
    later = ana.wipe().send_message("#crew", "later")
    assert cho.deliver_records(later, lost[0], age_s=30) == ["reset", "a"]
    assert change_roster(cho, cho, channels=("#all", "#crew")) == ["later (late)"]
    assert cho.deliver_records(lost[1], age_s=30) == ["b (order unknown)"]


@pytest.mark.parametrize("has_first", [False, True])
def test_gap_notice_spans_no_retained_message_that_a_joined_channel_has_brought(
    ana, cho, change_roster, has_first
):
    names = ("#all", "cho", "#crew", "cho")
    first, _, retained, _ = (ana.send_acknowledged_message(name, name) for name in names)
    *fillers, last = fill_ring(ana, "ridge")
    cho.deliver_records(*[first] * has_first, last, retained)
    assert change_roster(cho, cho, channels=("#all", "#crew")) == ["#crew (late)"]
    entries = cho.deliver_records(*fillers, ana.send_message("#all", "next"))
    assert entries == ["gap 2-2" if has_first else "gap 0-2", "gap 4-4", "next"]


def test_message_is_late_after_a_retained_one_of_a_joined_channel(ana, cho, change_roster):
    earlier, retained = (ana.send_acknowledged_message(name, name) for name in ("#all", "#crew"))
    cho.merge_records(fill_ring(ana, "ridge")[-1], retained)
    assert change_roster(cho, cho, channels=("#all", "#crew")) == ["#crew (late)"]
    assert cho.deliver_records(earlier) == ["#all (late)"]


def test_gap_notices_follow_the_links_although_a_restore_has_raised_a_stamp(ben, dee, ridge):
    """The reader has the bodies, and lacks the walk-in's key."""
    first, second = (dee.send_message("ben", text) for text in "ab")
    ben.merge_records(first._replace(stamp=second.stamp + 60_000), second)
    assert ben.wait_with_relay(ridge, 2400) == ["gap 1-1", "gap 2-2"]


def test_message_of_an_earlier_boot_is_late_after_a_retained_one(ana, cho, change_roster):
    earlier = ana.send_acknowledged_message("#all", "#all")
    retained = ana.restart().send_acknowledged_message("#crew", "#crew")
    cho.merge_records(fill_ring(ana, "ridge")[-1], retained)
    assert change_roster(cho, cho, channels=("#all", "#crew")) == ["#crew (late)"]
    assert cho.restart().deliver_records(earlier) == ["#all (late)"]


def test_message_is_late_after_a_retained_one_that_the_store_has_released(ana, cho, change_roster):
    earlier, retained = (ana.send_acknowledged_message("#crew", text) for text in "ab")
    cho.merge_records(fill_ring(ana, "ridge")[-1], retained)
    assert change_roster(cho, cho, channels=("#all", "#crew")) == ["b (late)"]
    ana.send_acknowledged_message("#all", "missing")
    assert cho.deliver_records(ana.send_message("#crew", "blocked")) == []
    assert cho.state.store.get_record(retained.key) is None
    assert cho.deliver_records(earlier) == ["a (late)"]


@pytest.mark.parametrize("is_found", [False, True])
def test_gap_from_number_zero_lets_no_message_of_another_disk_skip_its_predecessor(
    ana, ben, ridge, is_found
):
    ana.send_message("cho", "common")
    snapshot = ana.take_snapshot()
    ana.restart()
    lost = [ana.send_message("#all", f"lost {number}") for number in (2, 3, 4)]
    ana.restart(snapshot)
    ben.merge_records([ana.send_message("#all", f"new {number}") for number in (2, 3, 4)][-1])
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S) == ["gap 0-3", "new 4"]
    assert ben.deliver_records(*lost[1:]) == ["reset"]
    assert 2 in ben.state.list_missing_messages(ana.address, False)[0].numbers
    entries = ben.deliver_records(*lost[:is_found]) + ben.wait_with_relay(ridge, GAP_TIMEOUT_S)
    first_entries = ["gap 0-1", "lost 2 (order unknown)"] if is_found else ["gap 0-2"]
    assert entries == [*first_entries, "lost 3 (order unknown)", "lost 4 (order unknown)"]


def test_gap_for_a_recovered_message_reorders_none_of_the_restored_disk(ana, ben, ridge):
    ben.deliver_records(ana.send_message("#all", "common"))
    snapshot = ana.take_snapshot()
    ana.restart()
    *_, recovered = (ana.send_message("cho", "lost") for _ in range(2))
    ana.restart(snapshot)
    earlier = [ana.send_message("#all", text) for text in "abc"]
    ana.restart().merge_records(recovered)
    ben.merge_records(ana.send_message("#all", "d"))
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana]) == ["reset", "gap 0-3"]
    entries = ben.deliver_records(*reversed(earlier))
    assert [each.split()[0] for each in entries if each != "reset"] == list("abcd")


@expect_miss("journal/bug-unmarked-message-out-of-order.md")
def test_lost_disks_message_is_marked_after_a_joined_channels_later_one(ana, cho, change_roster):
    """The restored disk's clock lags, so the lost ring evicts its message."""
    common = ana.send_acknowledged_message("#all", "common")
    snapshot = ana.take_snapshot()
    ana.wall_clock_error_s = 3600
    ana.restart().send_acknowledged_message("ridge", "filler")
    lost = ana.send_acknowledged_message("#all", "lost")
    newest = fill_ring(ana, "ridge")[-1]
    ana.wall_clock_error_s = 0
    ana.restart(snapshot).send_message("#all", "missing")
    later = ana.send_message("#crew", "later")
    assert cho.deliver_records(common, newest, later) == ["common"]
    assert change_roster(cho, cho, channels=("#all", "#crew")) == ["later (late)"]
    entries = cho.deliver_records(lost)
    assert entries[-1].startswith("lost")
    check_limit([entries.count("lost")], 0, 1)
