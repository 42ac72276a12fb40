"""How a reader requests a missing message, for how long it waits, and what its notice covers."""

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.effects import GapNoticed
from cellmesh.protocol.entries import Receipt, Session, WalkIn
from cellmesh.protocol.gossip.differences import MAX_CANDIDATE_COUNT
from cellmesh.protocol.gossip.gaps import GapTimer
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.mail.outbox import MAX_SESSION_HEAD_COUNT
from cellmesh.protocol.mail.recipients import FIRST_HASHED_CODE
from cellmesh.protocol.store import INDEX_BITS, Scope
from cellmesh.protocol.values import RING_SIZE
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Digest, Inventory, Update
from tests.support.detached_node import DetachedNode
from tests.support.inbox_events import deliver_messages, describe_events, skip_gap
from tests.support.protocol_stack import ProtocolStack


def create_repair(reader):
    return Repair(reader.context, reader.grid, reader.state, lambda *_: None)


def list_requested_scopes(reader, repair):
    """Return the scopes that the reader's next report requests."""
    repair.review_blocked_messages(reader.now_us)
    body = reader.envelope.create_body(HeaderForm.SHORT, reader.grid.find_slot(SlotKind.REPORT, 0))
    repair.add_requests(body)
    return [item.scope for item in body.items]


def review_every_lap(reader, end_us):
    repair = create_repair(reader)
    for now_us in range(0, end_us, reader.grid.lap_us):
        repair.review_blocked_messages(now_us)


def get_deadline_us(reader, message, heard_us):
    reader.state.replica.note_evidence([message.owner], heard_us, heard_us)
    progress_us = reader.state.inbox.get_progress_us(message)
    return GapTimer(reader.grid, reader.state).get_deadline_us(message, progress_us)


def test_blocked_reader_requests_the_parts_of_a_large_topic(ana, ben):
    _, *messages = (ana.send_message("#all", "text") for _ in range(2 * MAX_CANDIDATE_COUNT))
    ben.merge_entries(*messages)
    repair, scope = create_repair(ben), Scope(messages[0].recipient)
    assert list_requested_scopes(ben, repair) == [scope]
    digest = Digest(scope, ana.state.store.compute_digest(scope), False)
    repair.receive_digest(digest, ana.session.owner, 1, 0, ben.now_us)
    assert scope in list_requested_scopes(ben, repair)[0].list_ancestors()


def test_request_that_exceeds_a_report_blocks_no_other_and_counts_as_unanswered(ben):
    repair, scope = create_repair(ben), Scope(ben.session.owner)
    repair.request_scope(scope)
    repair.request_scope(Scope(FIRST_HASHED_CODE, INDEX_BITS, 0))
    assert list_requested_scopes(ben, repair) == [scope]
    assert repair.unanswered_count == 1


@pytest.mark.parametrize("proof", [None, "receipt", "link", "link of a later message"])
def test_wiped_reader_stops_waiting_for_a_message_that_it_had_confirmed(ana, ben, proof):
    ben = ben.boot_successor()
    ben.merge_entries(Session(ben.session.owner, 1, 0))
    assert ben.state.owner.has_lost_disk  # That alone proves no receipt.
    receipt = Receipt(ana.send_message("ben", "a").id)
    if proof in ("receipt", "link"):
        (ben if proof == "receipt" else ana).merge_entries(receipt)
    blocked = ana.send_message("ben", "b")
    ben.merge_entries(blocked)
    if proof == "link of a later message":
        ana.merge_entries(Receipt(blocked.id))
        ben.merge_entries(ana.send_message("ben", "c"), created_us=ben.now_us)
    expected_us = GapTimer(ben.grid, ben.state).timeout_us + (0 if proof else GONE_TIMEOUT_US)
    assert get_deadline_us(ben, blocked, 10 * GONE_TIMEOUT_US) == expected_us


def test_reader_waits_for_a_wiped_sender_that_has_not_raised_its_epoch(ana, ben):
    ben.merge_entries(ana.boot_successor().session)
    ana = ana.boot_successor({})
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked, created_us=ben.now_us)
    assert get_deadline_us(ben, blocked, GONE_TIMEOUT_US) > GONE_TIMEOUT_US


def test_reader_waits_for_a_restarted_sender_that_lost_an_earlier_disk(ana, ben):
    ben.merge_entries(ana.send_message("#all", "before the wipe"))
    ana = ana.boot_successor({}).boot_successor()
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked, ana.boot_successor().session)
    assert get_deadline_us(ben, blocked, GONE_TIMEOUT_US) > GONE_TIMEOUT_US


def test_reader_waits_for_a_sender_whose_evidence_is_minutes_old(ana, ben):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    assert get_deadline_us(ben, blocked, GONE_TIMEOUT_US) > GONE_TIMEOUT_US + 240 * SECOND_US


def test_short_restart_of_a_possible_holder_renews_the_wait(ana, ben, cho):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked, cho.session, ana.boot_successor({}).boot_successor().session)
    timer = GapTimer(ben.grid, ben.state)
    timer.update_contacts(ben.now_us)
    ben.now_us = timer.timeout_us - 5 * SECOND_US
    ben.merge_entries(cho.boot_successor().session, created_us=ben.now_us)
    timer.update_contacts(ben.now_us)
    assert timer.get_deadline_us(blocked, 0) == ben.now_us + timer.timeout_us


@pytest.mark.parametrize("is_backlog", [False, True])
def test_only_the_backlog_of_a_restarted_sender_renews_the_wait(ana, ben, is_backlog):
    _, blocked, old = (ana.send_message("#all", text) for text in "abc")
    ana = ana.boot_successor()
    new = ana.send_message("#all", "d")
    ben.merge_entries(ana.boot_successor().session, blocked, created_us=DISTANT_PAST_US)
    ben.now_us = 2 * GONE_TIMEOUT_US
    if is_backlog:
        ben.merge_entries(old, created_us=DISTANT_PAST_US)
    else:
        ben.merge_entries(new, created_us=ben.now_us)
    assert (get_deadline_us(ben, blocked, ben.now_us) > ben.now_us) == is_backlog


def skip_sessions(sender, reader, recipient, restart_count):
    """Return one skipped message of each session, and the reader's gap notices."""
    messages = []
    for index in range(restart_count + 1):
        sender = sender.boot_successor()
        messages.append(sender.send_message("#all" if index else recipient, "skipped"))
        sender.state.acknowledge_entry(messages[-1])
    reader.merge_entries(sender.send_message("#all", "last"))
    reader.state.inbox.skip_gap(sender.session.owner, reader.now_us)
    return messages, [event for event in reader.take_events() if isinstance(event, GapNoticed)]


@pytest.mark.parametrize("recipient", ["ben", "#crew", "#all"])
@pytest.mark.parametrize("restart_count", [1, MAX_SESSION_HEAD_COUNT])
def test_gap_notices_cover_the_skipped_sessions(ana, ben, recipient, restart_count):
    messages, gaps = skip_sessions(ana, ben, recipient, restart_count)
    assert [gap.session_id for gap in gaps] == [message.id.session_id for message in messages]


@pytest.mark.parametrize("recipient", ["ben", "#crew", "#all"])
@pytest.mark.parametrize("restart_count", [MAX_SESSION_HEAD_COUNT + 1, 20])
def test_oldest_gap_notice_includes_the_unnamed_sessions(ana, ben, recipient, restart_count):
    messages, gaps = skip_sessions(ana, ben, recipient, restart_count)
    named_messages = messages[-1 - MAX_SESSION_HEAD_COUNT :]
    assert [gap.session_id for gap in gaps] == [each.id.session_id for each in named_messages]
    assert gaps[0].first_number == 0
    assert deliver_messages(ben, messages[0]) == ["skipped (late)"]


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_gap_notice_includes_a_session_that_a_ring_or_a_receipt_hides(ana, ben, is_confirmed):
    hidden = ana.send_message("ben", "hidden")
    ana.state.acknowledge_entry(hidden)
    if is_confirmed:  # By a disk that "ben" has since lost.
        ana.merge_entries(Receipt(hidden.id))
    ana, skipped_count = ana.boot_successor(), 1 if is_confirmed else RING_SIZE
    for _ in range(skipped_count):
        ana.state.acknowledge_entry(ana.send_message("#all", "skipped"))
    ben.merge_entries(ana.send_message("#all", "last"))
    assert skip_gap(ben, ana) == [f"gap 0-{skipped_count}", "last"]


def test_gap_notice_for_a_first_session_or_within_a_session_is_exact(ana, ben):
    ana.send_message("#all", "skipped")
    ben.merge_entries(ana.send_message("#all", "a"))
    assert skip_gap(ben, ana) == ["gap 1-1", "a"]
    ana = ana.boot_successor()
    first, _, third = (ana.send_message("#all", text) for text in "bcd")
    assert deliver_messages(ben, first, third) + skip_gap(ben, ana) == ["b", "gap 2-2", "d"]


def test_restarts_add_a_bounded_number_of_links(ana):
    for _ in range(20):
        ana = ana.boot_successor()
        assert len(ana.send_message("#all", "text").links) <= MAX_SESSION_HEAD_COUNT + 1


def test_gap_at_a_session_start_is_beyond_the_ring_once_the_previous_session_is_complete(ana, ben):
    first = ana.send_message("#all", "text")
    ana.state.acknowledge_entry(first)
    ana = ana.boot_successor()
    ana.state.acknowledge_entry(ana.send_message("#all", "evicted"))
    ben.merge_entries(first, *(ana.send_message("#all", "text") for _ in range(RING_SIZE)))
    assert ben.state.inbox.is_beyond_ring(ana.session.owner)


def test_match_with_one_relay_does_not_hide_the_inventory_of_another(ana, ben):
    _, blocked = (ana.send_message("ben", text) for text in "ab")
    ben.merge_entries(blocked, ana.boot_successor({}).boot_successor().session)
    repair, scope, now_us = create_repair(ben), Scope(ben.session.owner), 60 * SECOND_US
    repair.receive_inventory(Inventory(scope, (1, 2)), 0, 1, 0, now_us)
    match = Digest(scope, ben.state.store.compute_digest(scope), False)
    repair.receive_digest(match, ana.session.owner, 1, 0, now_us)
    assert repair.has_requests()
    assert repair.gap_timer.get_deadline_us(blocked, 0) == now_us + repair.gap_timer.timeout_us


def test_unsolved_digest_of_a_relay_renews_the_wait(ana, ben):
    _, blocked = (ana.send_message("ben", text) for text in "ab")
    ben.merge_entries(blocked, ana.boot_successor({}).boot_successor().session)
    repair, scope, now_us = create_repair(ben), Scope(ben.session.owner), 60 * SECOND_US
    digest = Digest(scope, ana.state.store.compute_digest(scope), False)
    repair.receive_digest(digest, ana.session.owner, 1, 0, now_us)
    assert repair.gap_timer.get_deadline_us(blocked, 0) == now_us + repair.gap_timer.timeout_us


@pytest.mark.parametrize("is_backlog", [False, True])
def test_backlog_of_another_sender_renews_the_wait(ana, ben, cho, is_backlog):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked, ana.boot_successor({}).boot_successor().session)
    ben.now_us = 2 * GONE_TIMEOUT_US
    ben.merge_entries(cho.send_message("#all", "c"), created_us=0 if is_backlog else ben.now_us)
    assert (get_deadline_us(ben, blocked, ben.now_us) > ben.now_us) == is_backlog


def test_channel_message_of_a_walk_in_waits_only_briefly_for_its_name(ben, provisionings):
    assert not deliver_messages(ben, ProtocolStack(provisionings["dee"]).send_message("#all", "a"))
    create_repair(ben).review_blocked_messages(ben.now_us + 60 * SECOND_US)
    assert describe_events(ben.take_events()) == ["a"]


def test_direct_message_of_a_walk_in_is_readable_without_its_identity(ben, provisionings):
    ben.merge_entries(ProtocolStack(provisionings["dee"]).send_message("ben", "help"))
    create_repair(ben).review_blocked_messages(ben.now_us + 60 * SECOND_US)
    assert describe_events(ben.take_events()) == ["help"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_reader_is_told_of_a_direct_message_that_it_cannot_decrypt(
    ben, provisionings, is_restarted
):
    dee = ProtocolStack(provisionings["dee"])
    identity = WalkIn(dee.context.member)
    dee.state.acknowledge_entry(identity)
    ben.merge_entries(dee.send_message("ben", "help"), dee.send_message("#all", "later"))
    review_every_lap(ben, GONE_TIMEOUT_US)
    assert ben.take_events() == []
    review_every_lap(ben, 4 * GONE_TIMEOUT_US)
    assert describe_events(ben.take_events()) == ["gap 1-1", "later"]
    ben = ben.boot_successor() if is_restarted else ben
    assert deliver_messages(ben, identity) == ["help (late)"]
    assert describe_events(ben.boot_successor().boot_events) == []


def test_late_message_that_waits_for_a_predecessor_survives_a_restart(ana, ben):
    messages, _ = skip_sessions(ana, ben, "#all", MAX_SESSION_HEAD_COUNT + 1)
    assert deliver_messages(ben, messages[1]) == []
    ben = ben.boot_successor().boot_successor()
    assert deliver_messages(ben, messages[0]) == ["skipped (late)"] * 2
    assert describe_events(ben.boot_successor().boot_events) == []


def test_reader_waits_for_a_sender_that_holds_the_message_in_spite_of_an_old_wipe(ana, ben):
    lost_session, ana = ana.session, ana.boot_successor({})
    ana.merge_entries(lost_session)
    ben.merge_entries(ana.send_message("#all", "after the wipe"))
    ana = ana.boot_successor()
    ana.send_message("#all", "missing")
    ana = ana.boot_successor()
    blocked = ana.send_message("#all", "blocked")
    ben.merge_entries(blocked, ana.boot_successor().session)
    assert get_deadline_us(ben, blocked, GONE_TIMEOUT_US) > GONE_TIMEOUT_US


@pytest.mark.parametrize("restart_count", [1, MAX_SESSION_HEAD_COUNT])
def test_gap_notices_after_a_complete_session_are_exact(ana, ben, restart_count):
    ana = ana.boot_successor()
    ben.merge_entries(ana.send_message("#all", "delivered"))
    _, gaps = skip_sessions(ana, ben, "#all", restart_count - 1)
    assert [gap.first_number for gap in gaps] == [1] * restart_count


@pytest.mark.parametrize("is_isolated", [False, True])
def test_reader_that_hears_no_node_needs_no_matching_relay(ana, ben, cho, is_isolated):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    now_us = 3 * GONE_TIMEOUT_US
    ben.state.replica.note_evidence([] if is_isolated else [cho.session.owner], now_us, now_us)
    review_every_lap(ben, now_us)
    assert describe_events(ben.take_events()) == ["gap 1-1", "b"] * is_isolated


def test_isolated_reader_waits_while_the_sender_is_not_gone(ana, ben):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    review_every_lap(ben, GONE_TIMEOUT_US - 60 * SECOND_US)
    assert ben.take_events() == []


def test_pause_does_not_count_as_isolation(ana, ben):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    repair = create_repair(ben)
    for time_s in (5, 420, 430):
        repair.review_blocked_messages(time_s * SECOND_US)
    assert ben.take_events() == []


@pytest.mark.parametrize("is_repaired", [False, True])
def test_known_difference_outlives_the_arrival_of_another_message(ana, ben, cho, is_repaired):
    missing, repair = ana.send_message("#all", "a"), create_repair(ben)
    scope = Scope(missing.recipient)
    repair.receive_digest(Digest(scope, missing.fingerprint, False), ana.session.owner, 1, 0, 0)
    ben.merge_entries(cho.send_message("#all", "b"), *[missing] * is_repaired)
    ben.now_us = 60 * SECOND_US
    assert (scope in list_requested_scopes(ben, repair)) != is_repaired


def test_backlog_to_another_reader_renews_the_wait_once_for_each_message(start_mesh):
    mesh = start_mesh()
    ben, ana = DetachedNode(mesh, "ben"), ProtocolStack(mesh.get_host("ana").provisioning)
    other, _, blocked = (ana.send_message(name, "text") for name in ("cho", "ben", "ben"))
    arrivals_us = []
    for message in (blocked, other, other):
        slot = ben.wait_for_slot(kind=SlotKind.WINDOW)
        assert ben.receive_frame(ana.seal_items(slot, [Update(message, DISTANT_PAST_US)]))
        arrivals_us.append(ben.now_us)
    assert ben.state.inbox.get_progress_us(blocked) == arrivals_us[1]


def test_restarted_reader_waits_for_a_sender_that_it_may_have_just_heard(ana, ben):
    _, blocked = (ana.send_message("#all", text) for text in "ab")
    ben.merge_entries(blocked)
    expected_us = get_deadline_us(ben, blocked, 0)
    ben = ben.boot_successor()
    assert GapTimer(ben.grid, ben.state).get_deadline_us(blocked, 0) == expected_us


@pytest.mark.parametrize("change", [None, "relay restarts", "whole topic matches"])
def test_outdated_digest_does_not_renew_the_wait(ana, ben, ridge, change):
    missing, blocked = (ana.send_message("ben", text) for text in "ab")
    ben.merge_entries(blocked, ridge.session, ana.boot_successor({}).boot_successor().session)
    repair, topic, relay = create_repair(ben), Scope(ben.session.owner), ridge.session.owner
    digest = Digest(topic._replace(depth=1), missing.fingerprint ^ blocked.fingerprint, False)
    repair.receive_digest(digest, relay, 1, 0, ben.now_us)
    if change == "relay restarts":
        ben.merge_entries(ridge.boot_successor().session)
    elif change:
        repair.receive_digest(Digest(topic, blocked.fingerprint, False), relay, 1, 0, ben.now_us)
    now_us = 60 * SECOND_US
    repair.retry_requests(now_us)
    is_renewed = (
        repair.gap_timer.get_deadline_us(blocked, 0) >= now_us + repair.gap_timer.timeout_us
    )
    assert is_renewed == (change is None)


def test_overtaken_message_of_a_lost_disk_is_shown_during_a_backlog(ana, ben, cho):
    _, overtaken = (ana.send_message("#all", text) for text in ("lost", "overtaken"))
    ben.merge_entries(ana.boot_successor({}).boot_successor().send_message("#all", "later"))
    ben.merge_entries(overtaken, created_us=DISTANT_PAST_US)
    for _ in range(10):
        ben.now_us += 30 * SECOND_US
        ben.merge_entries(cho.send_message("#all", "backlog"), created_us=DISTANT_PAST_US)
    assert get_deadline_us(ben, overtaken, 0) <= ben.now_us


@pytest.mark.parametrize("sign", ["old message", "answer", "predecessor", "relay differs"])
def test_only_a_sign_of_a_holder_renews_the_wait_of_an_overtaken_message(ana, ben, sign):
    lost, second, overtaken = (ana.send_message("#all", text) for text in "abc")
    ben.merge_entries(ana.boot_successor({}).boot_successor().send_message("#all", "later"))
    ben.merge_entries(overtaken, created_us=DISTANT_PAST_US)
    timer, ben.now_us = GapTimer(ben.grid, ben.state), 600 * SECOND_US
    timer.note_message(DISTANT_PAST_US, ben.now_us)
    if sign == "answer":
        timer.note_held_messages([lost.id], ben.now_us)
    elif sign == "relay differs":
        timer.note_unknown_entries(ben.now_us)
    elif sign == "predecessor":
        ben.merge_entries(second, created_us=DISTANT_PAST_US)
    deadline_us = timer.get_deadline_us(overtaken, ben.state.inbox.get_progress_us(overtaken))
    assert (deadline_us > ben.now_us) == (sign != "old message")


def test_lost_message_that_no_link_names_gets_a_gap_notice(ana, ben):
    ana.state.acknowledge_entry(ana.send_message("ben", "lost"))
    successor = ana.send_message("cho", "number 2")
    ana = ana.boot_successor({})
    ben.merge_entries(ana.send_message("ben", "later"))
    ana.merge_entries(successor)
    events = describe_events(ben.merge_entries(ana.send_message("ben", "last")))
    assert events + skip_gap(ben, ana) == ["gap 0-1", "reset", "last"]


def recover_message_to_another_reader(ana):
    """Return a message to "ben" that no link names, its overtaker, and the wiped sender."""
    lost, successor = ana.send_message("ben", "lost"), ana.send_message("cho", "number 2")
    ana = ana.boot_successor({})
    later = ana.send_message("#all", "later")
    ana.merge_entries(successor)
    return lost, later, ana


def test_message_that_no_link_names_is_awaited_after_a_restart_of_the_reader(ana, ben):
    lost, later, ana = recover_message_to_another_reader(ana)
    assert deliver_messages(ben, later, ana.send_message("#all", "last")) == ["later"]
    events = deliver_messages(ben.boot_successor(), lost)
    assert [each.split()[0] for each in events if each != "reset"] == ["lost", "last"]


def test_reader_with_a_reset_notice_in_time_awaits_no_unknown_recipient(ana, ben):
    ben.merge_entries(ana.session)
    _, later, ana = recover_message_to_another_reader(ana)
    last, following = (ana.send_message("#all", text) for text in ("last", "following"))
    assert last.lost_numbers and not following.lost_numbers
    assert deliver_messages(ben, later) == ["reset", "later"]
    assert deliver_messages(ben, last)[-1] == "last"


def test_sender_that_knew_of_its_loss_at_every_send_names_no_lost_number(ana):
    _, successor = ana.send_message("ben", "lost"), ana.send_message("cho", "number 2")
    ana = ana.boot_successor({})
    ana.merge_entries(successor.session)
    ana.send_message("ben", "later")
    ana.merge_entries(successor)
    assert ana.send_message("ben", "last").lost_numbers == ()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-overtaken-message-is-withheld.md"
)
def test_restored_senders_message_that_no_link_names_gets_a_gap_notice(ana, ben):
    ana.take_events()
    snapshot = dict(ana.records)
    _, successor = ana.send_message("ben", "lost"), ana.send_message("cho", "number 2")
    ana = ana.boot_successor(snapshot)
    ben.merge_entries(ana.send_message("ben", "later"))
    ana.merge_entries(successor)
    events = deliver_messages(ben, ana.send_message("ben", "last"))
    events += skip_gap(ben, ana) if ben.state.inbox.blocked_messages else []
    assert any(each.startswith("gap") for each in events)


def test_wait_is_bounded_if_a_restored_sender_recovered_the_link_during_its_shutdown(ana, ben):
    ben.merge_entries(ana.send_message("#all", "first"))
    ana.take_events()
    snapshot = dict(ana.records)
    _, recovered = ana.send_message("#all", "lost"), ana.send_message("cho", "recovered")
    ana = ana.boot_successor(snapshot)
    ana.state.owner.end_session(ana.now_us)
    ana.merge_entries(recovered)
    ana = ana.boot_successor()
    ben.merge_entries(blocked := ana.send_message("#all", "new"), created_us=ben.now_us)
    assert get_deadline_us(ben, blocked, 10 * GONE_TIMEOUT_US) < GONE_TIMEOUT_US
    assert ana.boot_successor().session.history_id == ana.session.history_id
