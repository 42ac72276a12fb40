"""Messages after a sender's restore. journal/open-message-bugs.md has the open causes."""

import msgspec
import pytest

from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.records import LOSS
from cellmesh.protocol.values import RING_SIZE
from tests.support.open_bugs import check_limit, expect_miss

GAP_TIMEOUT_S = 480
EXPECT_MISS = expect_miss("journal/open-message-bugs.md")


@pytest.mark.parametrize("is_restored", [False, True])
def test_reader_waits_for_a_message_that_its_heard_sender_holds(ana, ben, ridge, is_restored):
    held, later = (ana.send_acknowledged_message("ben", text) for text in ("held", "later"))
    if is_restored:
        snapshot = ana.take_snapshot()
        lost = [ana.restart().send_message("cho", "lost") for _ in range(2)]
        ana.restart(snapshot).merge_records(lost[-1])
        ben.merge_records(ana.get_cell(ana, LOSS))
    assert ana.state.store.get_record(held.key).body == held.body
    ben.merge_records(later)
    entries = ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana]) + ben.deliver_records(held)
    assert entries == ["held", "later"]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_sender_withdraws_its_claim_to_a_message_that_it_lacks(ana, ben, ridge, is_wiped):
    """The first lost disk has sent "second" below the last message of the backup."""
    first, second = (ana.send_acknowledged_message("ben", text) for text in ("first", "second"))
    kept = ana.wipe().send_acknowledged_message("cho", "kept")
    snapshot = ana.take_snapshot()
    lost = [ana.restart().send_message("cho", "lost") for _ in range(2)]
    ana.restart(snapshot).merge_records(lost[-1])
    claim = ana.get_cell(ana, LOSS)
    assert claim.value == kept.stamp
    ben.merge_records(claim, second)
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana]) == []
    if is_wiped:
        ana.wipe().merge_records(claim)
    else:
        ana.merge_records(second)
    ben.merge_records(ana.get_cell(ana, LOSS), claim)
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana])[-1] == "second"
    assert ben.deliver_records(first) == ["first (late)"]


def test_reader_stops_waiting_for_a_claimed_message_once_a_ring_has_followed(ana, ben, ridge):
    """It lacks the headers of that ring, so it has no proof of the eviction."""
    _, held = (ana.send_acknowledged_message("ben", text) for text in ("evicted", "held"))
    ana.restart(ana.take_snapshot() | {RESTORED_KEY: msgspec.msgpack.encode(True)})
    ben.merge_records(claim := ana.get_cell(ana, LOSS), held)
    assert claim.value == held.stamp
    first, *_, last = (ana.send_acknowledged_message("cho", "later") for _ in range(RING_SIZE))
    ben.merge_records(first, last)
    entries = ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana])
    assert [each.split()[0] for each in entries if each != "reset"] == ["gap", "held"]


def read_kinds(reader, relay):
    reader.receive_all(relay)
    return [each.split()[0] for each in reader.wait_with_relay(relay, GAP_TIMEOUT_S)]


@pytest.mark.parametrize("is_reversed", [False, True])
def test_retained_message_outlasts_the_ring_of_an_unnoticed_restore(ana, ben, ridge, is_reversed):
    common = ana.send_acknowledged_message("cho", "common")
    snapshot = ana.take_snapshot()
    lost = [ana.send_acknowledged_message(name, "lost") for name in ["ben"] + ["cho"] * RING_SIZE]
    ridge.merge_records(common, *lost)
    assert ridge.state.store.get_record(lost[0].key) is not None
    ana.restart(snapshot)
    later = [ana.send_message(name, "new") for name in ("cho", "ben")]
    ridge.merge_records(*(later[::-1] if is_reversed else later))
    ridge.restart().merge_records(ana.restart().send_message("ben", "last"))
    kinds = read_kinds(ben, ridge)
    assert [kinds.count(each) for each in ("lost", "new", "last")] == [1, 1, 1]
    assert "reset" in kinds[: kinds.index("new")]


@pytest.mark.parametrize("is_holder_first", [False, pytest.param(True, marks=EXPECT_MISS)])
def test_message_of_an_absent_holder_outlasts_two_rings_of_an_unnoticed_restore(
    ana, ben, cho, ridge, is_holder_first
):
    """With `is_holder_first`, the holder catches up before any other node hears its message."""
    common = ana.send_acknowledged_message("ben", "common")
    snapshot = ana.take_snapshot()
    cho.merge_records(common, lost := ana.send_acknowledged_message("ben", "lost"))
    ana.restart(snapshot)
    later = [ana.send_acknowledged_message("ben", "later") for _ in range(2 * RING_SIZE)]
    for node in (ben, ridge):
        node.merge_records(common, *later)
    if is_holder_first:
        cho.merge_records(later[-1])
    ridge.merge_records(*filter(None, [cho.state.store.get_record(lost.key)]))
    kinds = read_kinds(ben, ridge)
    assert kinds.count("later") == len(later)
    check_limit([1 - kinds.count("lost")], 0, 1)


def test_restart_without_a_lost_disk_retains_one_message_for_each_recipient(ana, ridge):
    first = ana.send_acknowledged_message("ben", "first")
    ana.restart()
    later = [ana.send_acknowledged_message(name, "later") for name in ["cho"] * RING_SIZE + ["ben"]]
    ridge.merge_records(first, *later)
    assert ridge.state.store.get_record(first.key) is None


def test_message_waits_for_what_its_sender_has_recovered_of_two_lost_disks(ana, ben):
    first = [ana.send_message("ben", text) for text in ("missing", "held")]
    second = ana.wipe().send_message("ben", "second")
    ana.wipe().merge_records(*first, second)
    entries = ben.deliver_records(first[1], second, ana.send_message("ben", "third"))
    entries += ben.deliver_records(first[0])
    kinds = [each.split()[0] for each in entries]
    assert sorted(set(kinds) - {"reset"}) == ["held", "missing", "second", "third"]
    assert "reset" in kinds[: kinds.index("third")]
    assert kinds[-1] == "third"


def test_sender_claims_no_predecessor_that_an_earlier_loss_cell_has_evicted(ana, ben, ridge):
    """The second loss cell does not prove that eviction to a new reader."""
    _, retained = (ana.send_acknowledged_message("ben", text) for text in ("evicted", "retained"))
    ana.wipe().send_acknowledged_message("cho", "new chain")
    ana.merge_records(retained)
    for _ in range(RING_SIZE):
        ana.send_acknowledged_message("cho", "later")
    snapshot = ana.take_snapshot()
    ana.timeline.advance(60)
    status = ana.write_status("lost")
    ana.restart(snapshot).merge_records(status)
    ben.receive_all(ana)
    entries = ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana])
    assert [each.split()[0] for each in entries if each != "reset"] == ["gap", "retained"]


def test_reader_stops_waiting_for_a_claim_that_its_sender_never_withdraws(ana, ben, ridge):
    """The sender never hears the first disk's message, which would disprove its claim."""
    _, second = (ana.send_acknowledged_message("ben", text) for text in ("first", "second"))
    ana.wipe().send_acknowledged_message("cho", "kept")
    ana.restart(ana.take_snapshot() | {RESTORED_KEY: msgspec.msgpack.encode(True)})
    ben.merge_records(ana.get_cell(ana, LOSS), second)
    assert ben.wait_with_relay(ridge, 880, [ana]) == []
    assert ben.wait_with_relay(ridge, 60, [ana])[-1] == "second"


def test_loss_cell_follows_a_restamped_message_whose_predecessor_is_evicted(ana, ben, ridge):
    """The lost disk's clock was ahead, so its ring has evicted the restored disk's message."""
    ana.send_acknowledged_message("cho", "common")
    snapshot = ana.take_snapshot()
    ana.wall_clock_error_s = 3600
    ana.restart()
    lost = [ana.send_acknowledged_message("cho", "lost") for _ in range(RING_SIZE + 2)]
    ana.wall_clock_error_s = 0
    ana.restart(snapshot).send_acknowledged_message("cho", "evicted")
    ana.restart().merge_records(lost[-1])
    ana.timeline.advance(7200)
    ana.boot(is_clock_set=False)
    blocked = ana.send_message("ben", "blocked")
    ana.state.note_clock(None, ana.now_us)
    ben.merge_records(ana.get_cell(ana, LOSS), ana.state.store.get_record(blocked.key))
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana])[-1].startswith("blocked")


@expect_miss("journal/bug-recovered-message-evicts-ring.md")
def test_lost_ring_evicts_no_later_message_of_an_unnoticed_restore(ana, ben, ridge):
    """The lost disk's clock was ahead. A message of the backup would look the same."""
    common = ana.send_acknowledged_message("ben", "common")
    snapshot = ana.take_snapshot()
    ana.wall_clock_error_s = 3600
    ana.restart()
    lost = [ana.send_acknowledged_message("cho", "lost") for _ in range(RING_SIZE + 2)]
    ana.wall_clock_error_s = 0
    ana.restart(snapshot)
    later = [ana.send_acknowledged_message("ben", text) for text in ("first", "last")]
    ridge.merge_records(common, *later, *lost)
    ridge.receive_all(ana.restart())
    ana.receive_all(ridge)
    ridge.receive_all(ana)
    kinds = read_kinds(ben, ridge)
    assert "last" in kinds
    assert "first" in kinds or "gap" in kinds
    check_limit([1 - kinds.count("first")], 0, 1)
