"""When a reader that knew nothing of a sender's lost disk gets its reset notice."""

import random
import string

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Update
from tests.support.inbox_events import deliver_messages, describe_events, skip_gap


def create_snapshot(node):
    node.take_events()
    return dict(node.records)


@pytest.mark.parametrize("is_message_held", [False, True])
def test_notice_does_not_wait_for_the_next_delivery(ana, ben, is_message_held):
    _, overtaken = (ana.send_message("#all", text) for text in ("lost", "overtaken"))
    later = ana.boot_successor({}).send_message("#all", "later")
    assert deliver_messages(ben, later) == ["later"]
    assert deliver_messages(ben, overtaken if is_message_held else overtaken.session) == ["reset"]
    assert describe_events(ben.boot_successor().boot_events) == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-overtaken-message-is-withheld.md"
)
def test_notice_precedes_the_overtaking_message_although_no_node_knows_of_the_loss(ana, ben):
    overtaken = ana.send_message("#all", "overtaken")
    later = ana.boot_successor({}).send_message("#all", "later")
    assert deliver_messages(ben, later, overtaken)[0] != "later"


def test_old_session_gives_no_further_notice_of_an_announced_wipe(ana, ben):
    lost_session, ana = ana.session, ana.boot_successor({})
    ana.merge_entries(lost_session)
    messages = ana.send_message("#all", "a"), ana.boot_successor().send_message("#all", "b")
    assert deliver_messages(ben, *messages, lost_session) == ["reset", "a", "b"]


def test_early_notice_is_not_repeated_before_the_overtaken_message(ana, ben):
    first, second = (ana.send_message("#all", text) for text in "ab")
    later = ana.boot_successor({}).send_message("#all", "later")
    expected = ["later", "reset", "a (order unknown)", "b (order unknown)"]
    assert deliver_messages(ben, later, second, first) == expected


@pytest.mark.parametrize("recipient", ["ben", "#all"])
@pytest.mark.parametrize("is_held_first", [False, True])
def test_blocked_message_without_a_link_to_it_reveals_a_restore(ana, ben, recipient, is_held_first):
    snapshot = create_snapshot(ana)
    _, blocked = (ana.send_message(recipient, text) for text in ("lost", "blocked"))
    later = ana.boot_successor(snapshot).send_message("#all", "later")
    if is_held_first:
        assert deliver_messages(ben, blocked, later) == ["reset", "later"]
    else:
        assert deliver_messages(ben, later, blocked) == ["later", "reset"]


@pytest.mark.parametrize("is_sender_restarted", [False, True])
def test_link_into_an_old_gap_does_not_hide_a_restore(ana, ben, is_sender_restarted):
    ana.send_message("#all", "skipped")
    ana = ana.boot_successor() if is_sender_restarted else ana
    snapshot = create_snapshot(ana)
    ben.merge_entries(ana.send_message("#all", "shown"))
    assert skip_gap(ben, ana) == ["gap 1-1", "shown"]
    overtaken = ana.send_message("#all", "overtaken")
    later = ana.boot_successor(snapshot).send_message("#all", "later")
    assert deliver_messages(ben, later, overtaken)[0] == "reset"


def test_gap_at_the_start_of_its_own_session_does_not_explain_an_overtaken_message(ana, ben):
    ana.send_message("#all", "skipped")
    snapshot = create_snapshot(ana)
    overtaken = ana.send_message("#all", "overtaken")
    ben.merge_entries(ana.boot_successor(snapshot).send_message("#all", "later"))
    assert skip_gap(ben, ana) == ["gap 1-1", "later"]
    assert deliver_messages(ben, overtaken) == ["reset", "overtaken (late)"]


def test_new_history_of_a_restored_sender_does_not_put_its_last_session_before_the_loss(ana, ben):
    snapshot = create_snapshot(ana)
    overtaken = ana.send_message("#all", "overtaken")
    ana = ana.boot_successor(snapshot)
    later = ana.send_message("#all", "later")
    ben.merge_entries(ana.session)
    ana.merge_entries(overtaken)
    ben.merge_entries(ana.session, created_us=ben.now_us)
    assert deliver_messages(ben, later) == ["reset", "later"]


@pytest.mark.parametrize("letter_count", [5, 180])
def test_holder_reports_the_lost_disk_to_a_wiped_reader(start_mesh, letter_count):
    """The sender writes before it hears of its lost session, which its next one supersedes."""
    mesh = start_mesh()
    text = "".join(random.Random(1).choices(string.ascii_letters, k=letter_count))
    mesh.advance(60)
    mesh.apply_action("crash", ["ana", "ben", "cho"])
    mesh.apply_action("wipe", ["ana", "ben"])
    mesh.apply_action("start", ["ana"])
    mesh.send_message("ana", "ben", text)
    mesh.advance(300)
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: text in read_inbox(mesh, "ben"), 300)
    assert read_inbox(mesh, "ben") == ["reset", text]


def read_inbox(mesh, node):
    return describe_events(entry.event for entry in mesh.read_inbox(node))


def test_only_a_message_that_may_follow_the_loss_needs_the_flag(ana, ben):
    earlier = ana.send_message("#all", "earlier")
    ben.merge_entries(earlier)
    assert not ben.state.needs_lost_disk_flag(earlier.id)
    ana = ana.boot_successor({})
    unaware = ana.send_message("#all", "unaware")
    assert not ana.state.needs_lost_disk_flag(unaware.id)
    ana.merge_entries(earlier.session)
    aware = ana.send_message("#all", "aware")
    ben.merge_entries(unaware, aware, created_us=ben.now_us)
    flags = [ben.state.needs_lost_disk_flag(each.id) for each in (earlier, unaware, aware)]
    assert flags == [False, True, False]
    assert ana.state.needs_lost_disk_flag(unaware.id)


def test_flag_does_not_keep_a_message_out_of_a_frame(ana):
    body = ana.envelope.create_body(HeaderForm.SHORT, ana.grid.find_slot(SlotKind.WINDOW, 0))
    update = Update(ana.send_message("#all", "text"), 0)
    body.free_bits = body.count_bits(update)
    assert body.add_item(update._replace(has_lost_disk=True))
    assert body.items == [update]
