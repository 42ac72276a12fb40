"""When a reader that knew nothing of a sender's lost disk gets its reset notice."""

import random
import string

import msgspec
import pytest

from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.records import FORK, LOSS
from cellmesh.protocol.values import RING_SIZE
from tests.support.inbox_events import describe_events

GAP_TIMEOUT_S = 480


@pytest.mark.parametrize("letter_count", [5, 180])
def test_holder_reports_the_lost_disk_to_a_wiped_reader(start_mesh, letter_count):
    """The sender writes before it hears of its lost message, and only the relay holds both."""
    mesh = start_mesh()
    text = "".join(random.Random(1).choices(string.ascii_letters, k=letter_count))
    mesh.send_message("ana", "cho", "earlier")
    mesh.advance(60)
    mesh.apply_action("crash", ["ana", "ben", "cho"])
    mesh.apply_action("wipe", ["ana", "ben"])
    mesh.apply_action("start", ["ana"])
    mesh.send_message("ana", "ben", text)
    mesh.advance(300)
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: len(read_inbox(mesh, "ben")) == 2, 300)
    assert [each.split()[0] for each in read_inbox(mesh, "ben")] == ["reset", text]


@pytest.mark.parametrize("letter_count", [5, 180])
@pytest.mark.parametrize("absence_s", [330, 370])
def test_notice_precedes_the_overtaking_message_if_the_relay_knows_of_the_loss(
    start_mesh, absence_s, letter_count
):
    mesh = start_mesh(duration_s=3000)
    mesh.apply_action("crash", ["ben"])
    mesh.send_message("ana", "ben", "earlier")
    mesh.advance(60)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ana"])
    text = "".join(random.Random(1).choices(string.ascii_letters, k=letter_count))
    mesh.send_message("ana", "#all", text)
    mesh.advance(absence_s)
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: len(read_inbox(mesh, "ben")) == 3, 600)
    entries = [each.split()[0] for each in read_inbox(mesh, "ben")]
    assert entries.index("reset") < entries.index(text)


def test_message_of_a_restored_disk_carries_the_notice_of_a_later_wipe(ana, ben, ridge):
    common = ana.send_message("#all", "common")
    snapshot = ana.take_snapshot()
    overtaken = ana.send_message("#all", "overtaken")
    later = ana.restart(snapshot).send_message("#all", "later")
    ridge.merge_records(common, overtaken, later, ana.wipe().send_message("#all", "last"))
    assert ben.deliver_records(common) == ["common"]
    ben.synchronize_clocks(ridge)
    assert ben.receive_frame(ridge, [later])
    assert ben.take_inbox_entries() == ["reset", "later"]


def test_loss_cell_gives_a_notice_before_the_overtaking_message(ana, ben):
    earlier = ana.send_message("ben", "earlier")
    later = ana.wipe().send_message("#all", "later")
    ana.merge_records(earlier)
    assert ben.deliver_records(ana.get_cell(ana, LOSS), later) == ["reset", "later"]


def read_inbox(mesh, node):
    return describe_events(entry.event for entry in mesh.read_inbox(node))


@pytest.mark.parametrize("is_restored", [False, True], ids=["wipe", "restore"])
def test_lost_disk_gives_one_reset_notice_and_marks_an_overtaken_message(ana, ben, is_restored):
    first = ana.send_message("#all", "a")
    snapshot = ana.take_snapshot() if is_restored else {}
    second, overtaken = (ana.send_message("#all", text) for text in "bc")
    assert ben.deliver_records(first, second) == ["a", "b"]
    ana.restart(snapshot)
    assert ben.deliver_records(ana.send_message("#all", "d"), age_s=1) == ["reset", "d"]
    assert ben.deliver_records(overtaken) in (["c (late)"], ["c (order unknown)"])
    assert ben.deliver_records(ana.send_message("#all", "e"), age_s=1) == ["e"]


@pytest.mark.parametrize("recipient", ["ben", "#all"])
@pytest.mark.parametrize("is_restored", [False, True], ids=["wipe", "restore"])
def test_message_of_unknown_age_after_a_lost_disk_has_an_unknown_order(
    ana, ben, recipient, is_restored
):
    ben.wipe()
    snapshot = ana.take_snapshot() if is_restored else {}
    assert ben.deliver_records(ana.restart().restart().send_message("#all", "a")) == ["a"]
    message = ana.restart(snapshot).send_message(recipient, "b")
    assert ben.deliver_records(message) == ["reset", "b (order unknown)"]


@pytest.mark.parametrize("is_reader_restarted", [False, True])
@pytest.mark.parametrize("restart_count", [0, 1, 2, 9, 40])
@pytest.mark.parametrize("has_common_message", [False, True])
def test_restore_is_noticed_after_any_number_of_boots(
    ana, ben, has_common_message, restart_count, is_reader_restarted
):
    """Of the lost disk, the reader holds only the header of a message to another reader."""
    if has_common_message:
        assert ben.deliver_records(ana.send_message("#all", "common")) == ["common"]
    snapshot = ana.take_snapshot()
    ben.merge_records(ana.restart().send_message("cho", "lost")._replace(body=None))
    ana.restart(snapshot)
    for _ in range(restart_count):
        ana.restart()
    if is_reader_restarted:
        ben.restart()
    assert ben.deliver_records(ana.send_message("#all", "a"), age_s=1) == ["reset", "a"]


@pytest.mark.parametrize("is_header", [False, True])
def test_notice_neither_waits_for_the_next_delivery_nor_recurs(ana, ben, is_header):
    first, second = (ana.send_message("#all", text) for text in "ab")
    assert ben.deliver_records(ana.wipe().send_message("#all", "later")) == ["later"]
    assert ben.deliver_records(second._replace(body=None) if is_header else second) == ["reset"]
    assert ben.restart().take_inbox_entries() == []
    assert ben.deliver_records(second, first) == ["a (order unknown)", "b (order unknown)"]


@pytest.mark.parametrize("recipient", ["ben", "#all"])
@pytest.mark.parametrize("is_held_first", [False, True])
def test_blocked_message_without_a_link_to_it_reveals_a_restore(ana, ben, recipient, is_held_first):
    snapshot = ana.take_snapshot()
    _, blocked = (ana.send_message(recipient, text) for text in ("lost", "blocked"))
    later = ana.restart(snapshot).send_message("#all", "later")
    if is_held_first:
        assert ben.deliver_records(blocked, later) == ["reset", "later"]
    else:
        assert ben.deliver_records(later, blocked) == ["later", "reset"]


@pytest.mark.parametrize("is_sender_restarted", [False, True])
def test_link_into_an_old_gap_does_not_hide_a_restore(ana, ben, ridge, is_sender_restarted):
    ana.send_message("#all", "skipped")
    if is_sender_restarted:
        ana.restart()
    snapshot = ana.take_snapshot()
    ben.merge_records(ana.send_message("#all", "shown"))
    gap, shown = ben.wait_with_relay(ridge, GAP_TIMEOUT_S)
    assert (gap in ("gap 0-1", "gap 1-1"), shown) == (True, "shown")
    overtaken = ana.send_message("#all", "overtaken")
    later = ana.restart(snapshot).send_message("#all", "later")
    assert ben.deliver_records(later, overtaken)[0] == "reset"


def test_sender_that_knows_of_its_lost_disk_makes_a_new_reader_wait_for_the_lost_messages(ana, ben):
    earlier, other = ana.send_message("ben", "a"), ana.send_message("cho", "b")
    ana.wipe().restart().merge_records(other)
    messages = [ana.send_message("#all", text) for text in "cd"]
    assert ben.deliver_records(*messages, other._replace(body=None)) == []
    assert ben.deliver_records(earlier) == ["a", "reset", "c", "d"]


@pytest.mark.parametrize("is_reader_restarted", [False, True])
@pytest.mark.parametrize("is_message_held", [False, True])
@pytest.mark.parametrize("is_restored", [False, True], ids=["wipe", "restore"])
def test_lost_message_that_no_link_names_is_delivered_or_gets_a_gap_notice(
    ana, ben, ridge, is_restored, is_message_held, is_reader_restarted
):
    """The sender recovers only its successor, which is for another reader."""
    snapshot = ana.take_snapshot() if is_restored else {}
    lost, successor = ana.send_message("ben", "lost"), ana.send_message("cho", "number 2")
    assert ben.deliver_records(ana.restart(snapshot).send_message("ben", "later")) == ["later"]
    ana.merge_records(successor)
    headers = [successor._replace(body=None)] * is_message_held
    entries = ben.deliver_records(ana.send_message("ben", "last"), *headers)
    if is_reader_restarted:
        ben.restart()
    entries += ben.deliver_records(*[lost] * is_message_held)
    entries += ben.wait_with_relay(ridge, GAP_TIMEOUT_S)
    expected = [["reset", "lost"]] if is_message_held else [["reset", "gap"], ["gap", "reset"]]
    *notices, last = (each.split()[0] for each in entries)
    assert (notices in expected, last) == (True, "last"), entries


def test_notice_follows_the_overtaking_message_if_no_node_knew_of_the_loss(ana, ben):
    """A wiped disk equals a new one."""
    overtaken = ana.send_message("#all", "overtaken")
    later = ana.wipe().send_message("#all", "later")
    assert ben.deliver_records(later, overtaken) == ["later", "reset", "overtaken (order unknown)"]


def test_overtaken_message_is_marked_although_a_gap_notice_releases_it(ana, ben, ridge):
    first, _, overtaken = (ana.send_message("#all", text) for text in "abc")
    assert ben.deliver_records(first, overtaken) == ["a"]
    assert ben.deliver_records(ana.wipe().send_message("#all", "d"), age_s=1) == ["reset", "d"]
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S)[-1] in ("c (late)", "c (order unknown)")


def test_message_that_a_restored_sender_stamps_again_still_follows_its_gap_notice(ana, ben, ridge):
    ana.boot(is_clock_set=False)
    missed, shown = (ana.send_message("ben", text) for text in "ab")
    snapshot = ana.take_snapshot()
    ana.state.note_clock(None, ana.now_us)
    ben.merge_records(ana.state.store.get_record(shown.key))
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S)[-1] == "b"
    ana.restart(snapshot)
    assert ben.deliver_records(ana.state.store.get_record(missed.key)) == ["a (late)"]


def test_reader_does_not_wait_for_a_recovered_message_that_has_left_the_ring(ana, ben, ridge):
    recovered = ana.send_message("#all", "recovered")
    ana.wipe().send_acknowledged_message("#all", "before the recovery")
    ana.merge_records(recovered)
    ana.timeline.advance(60)
    for _ in range(RING_SIZE - 1):
        ana.send_acknowledged_message("#all", "later")
    assert recovered.link not in ana.state.store.rings[ana.address]
    ben.receive_all(ana)
    entries = ben.wait_with_relay(ridge, 3600, [ana])
    assert sum(each.startswith("later") for each in entries) == RING_SIZE - 1


@pytest.mark.parametrize("is_in_row", [False, True])
def test_sender_that_recovers_only_a_cell_announces_its_lost_disk(ana, ben, is_in_row):
    ana.write_position(45.1) if is_in_row else ana.write_status("on scene")
    ben.receive_all(ana)
    ana.send_message("ben", "lost")
    ana.wipe().receive_all(ben)
    assert ana.get_cell(ana, LOSS) in ana.state.unacknowledged.values()
    assert ben.receive_frame(ana, [ana.send_message("ben", "later")])
    assert ben.take_inbox_entries() == ["reset", "later"]


def test_second_lost_disk_is_announced_although_the_first_was(ana, ben):
    ben.merge_records(ana.send_message("ben", "first disk"))
    ben.merge_records(ana.wipe().send_message("ben", "second disk"), age_s=1)
    assert ben.take_inbox_entries() == ["first disk", "reset", "second disk"]
    ana.receive_all(ben)
    ben.merge_records(ana.send_message("ben", "before the backup"), age_s=1)
    snapshot = ana.restart().take_snapshot()
    ben.merge_records(ana.write_status("on scene"))
    ana.send_message("ben", "lost")
    ben.take_events()
    ana.restart(snapshot).receive_all(ben)
    assert ben.receive_frame(ana, [ana.send_message("ben", "later")])
    assert ben.take_inbox_entries() == ["reset", "later"]


def test_sender_that_learns_of_its_loss_after_a_send_announces_it_at_once(ana, ben):
    ben.merge_records(ana.write_status("on scene"))
    ana.send_message("ben", "lost")
    assert ben.deliver_records(ana.wipe().send_message("ben", "later")) == ["later"]
    ana.receive_all(ben)
    ben.receive_all(ana)
    assert ben.take_inbox_entries() == ["reset"]


@pytest.mark.parametrize("recipient", ["ben", "#all"])
def test_next_message_after_a_sender_learns_of_its_loss_brings_the_notice(ana, ben, cho, recipient):
    cho.merge_records(ana.write_status("on scene"))
    ana.send_message("ben", "lost")
    assert ben.deliver_records(ana.wipe().send_message("ben", "first")) == ["first"]
    ana.receive_all(cho)
    ana.send_message("ridge", "skipped")
    assert ben.deliver_records(ana.send_message(recipient, "second")) == ["reset", "second"]
    ben.receive_all(ana)
    assert ben.deliver_records(ana.send_message(recipient, "third")) == ["third"]


def test_lost_disks_message_is_marked_after_a_notice_that_includes_earlier_sessions(ana, ben):
    lost = ana.send_message("ben", "lost")
    ana.wipe().send_acknowledged_message("cho", "new chain")
    later = [ana.send_acknowledged_message("#all", "later") for _ in range(RING_SIZE + 1)]
    ben.merge_records(later[1]._replace(body=None), later[-1])
    assert ben.take_inbox_entries() == ["gap 0-2"]
    assert ben.deliver_records(lost, age_s=1) == ["reset", "lost (order unknown)"]


def test_message_of_a_wiped_disk_outlasts_a_whole_ring_of_the_next(ana, ben, ridge):
    lost = ana.send_message("ben", "lost")
    ana.wipe()
    later = [ana.send_acknowledged_message("ben", "later") for _ in range(RING_SIZE)]
    assert ben.deliver_records(*later) == ["later"] * RING_SIZE
    ridge.merge_records(*later, lost)
    ben.receive_all(ridge)
    assert ben.take_inbox_entries() == ["reset", "lost (order unknown)"]


@pytest.mark.parametrize("is_lost_boot_new", [False, True])
def test_message_that_a_restored_senders_ring_has_superseded_gives_a_notice(
    ana, ben, ridge, is_lost_boot_new
):
    common = ana.send_acknowledged_message("ben", "common")
    snapshot = ana.take_snapshot()
    lost = (ana.restart() if is_lost_boot_new else ana).send_message("ben", "lost")
    ana.restart(snapshot)
    later = [ana.send_acknowledged_message("ben", "later") for _ in range(RING_SIZE + 1)]
    assert "reset" not in ben.deliver_records(common, *later)
    ridge.merge_records(common, *later, common)
    assert ridge.get_cell(ana, FORK) is None
    ridge.merge_records(lost)
    ben.receive_all(ridge)
    assert ben.take_inbox_entries() == ["reset", "lost (order unknown)"]


def restore_with_marker(node, snapshot, is_clock_set=True):
    node.timeline.advance(10)
    node.boot(snapshot | {RESTORED_KEY: msgspec.msgpack.encode(True)}, is_clock_set)
    return node


@pytest.mark.parametrize("is_clock_set", [False, True])
@pytest.mark.parametrize("has_common_message", [False, True])
def test_known_restore_gives_one_notice_before_the_next_message(
    ana, ben, has_common_message, is_clock_set
):
    if has_common_message:
        assert ben.deliver_records(ana.send_message("ben", "common")) == ["common"]
    snapshot = ana.take_snapshot()
    ana.send_message("ben", "lost")
    later_id = restore_with_marker(ana, snapshot, is_clock_set).send_message("ben", "later").id
    ana.synchronize_clocks(ben)
    assert ben.receive_frame(ana, [ana.state.store.get_record(later_id)])
    assert ben.take_inbox_entries() == ["reset", "later"]
    ana.restart().synchronize_clocks(ben)
    assert ben.receive_frame(ana, [ana.send_message("ben", "last")])
    assert ben.take_inbox_entries() == ["last"]


def test_message_after_a_known_restore_supersedes_none_of_the_lost_disk(ana, ben, ridge):
    common = ana.send_acknowledged_message("cho", "common")
    snapshot = ana.take_snapshot()
    lost = [ana.send_acknowledged_message(name, "lost") for name in ["ben"] + ["cho"] * RING_SIZE]
    restore_with_marker(ana, snapshot)
    ridge.merge_records(common, *lost, *(ana.send_message(name, "new") for name in ("cho", "ben")))
    ben.receive_all(ridge)
    assert "lost" in (each.split()[0] for each in ben.take_inbox_entries())


def test_gap_before_an_earlier_message_with_a_higher_number_reveals_a_restore(ana, ben, ridge):
    snapshot = ana.take_snapshot()
    *_, earlier = (ana.send_message("ben", "earlier") for _ in range(3))
    assert ben.deliver_records(ana.restart(snapshot).send_message("ben", "later")) == ["later"]
    ben.merge_records(earlier)
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S) == [
        "reset",
        "gap 0-2",
        "earlier (order unknown)",
    ]


def test_attached_header_that_starts_a_boot_brings_the_notice(ana, ben, dee):
    ben.merge_records(ana.write_status("on scene"))
    ana.wipe().receive_all(ben)
    ana.state.note_alive([dee.address], ana.now_us, ana.now_us)
    assert ana.send_message("dee", "waits for the key").body is None
    assert ben.receive_frame(ana, [ana.send_message("#all", "later")])
    assert ben.take_inbox_entries() == ["reset", "later"]


@pytest.mark.parametrize("kind", [FORK, LOSS], ids=["fork", "loss"])
def test_lost_message_with_a_higher_stamp_and_number_is_marked_after_its_gap(ana, ben, ridge, kind):
    """The lost disk's clock was ahead, so its message looks like the next of the restored one."""
    common = ana.send_message("#all", "common")
    snapshot = ana.take_snapshot()
    ana.wall_clock_error_s = 3600
    ana.restart()
    *_, lost = (ana.send_message("#all", "need help") for _ in range(3))
    ana.wall_clock_error_s = 0
    later = ana.restart(snapshot).send_message("#all", "all clear")
    assert ben.deliver_records(common, later) == ["common", "all clear"]
    ana.merge_records(lost)
    ben.merge_records(ana.get_cell(ana, kind), lost)
    entries = ben.wait_with_relay(ridge, GAP_TIMEOUT_S)
    assert entries == ["reset", "gap 0-3", "need help (order unknown)"]


def test_gap_after_a_noticed_loss_gives_no_second_reset_notice(ana, ben, ridge):
    lost, first = ana.send_message("#all", "lost"), ana.wipe().send_message("#all", "first")
    assert ben.deliver_records(lost, first, age_s=0) == ["lost", "reset", "first"]
    ana.restart().send_message("#all", "missing")
    ben.merge_records(ana.send_message("#all", "last"), age_s=1)
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S) == ["gap 0-2", "last"]
