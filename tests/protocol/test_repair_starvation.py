"""Neither a lost request nor a backlog of mail stops the repair of a known difference."""

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import STATUS
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.entries import CellWrite, Receipt
from cellmesh.protocol.gossip.queue import URGENT_ROUNDS, GossipQueue
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.mail.recipients import FIRST_HASHED_CODE
from cellmesh.protocol.store import CELLS_TOPIC, Scope, get_bucket_scope
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Digest, Fragment, Inventory

CELL_SCOPE = get_bucket_scope(CELLS_TOPIC, 0)


def send_requests(reader, repair):
    body = reader.envelope.create_body(HeaderForm.SHORT, reader.grid.find_slot(SlotKind.REPORT, 0))
    repair.add_requests(body)
    return [item.scope for item in body.items]


def create_repair_with_difference(reader, holder):
    repair = Repair(reader.context, reader.grid, reader.state, lambda *_: None)
    digest = Digest(CELL_SCOPE, holder.state.store.compute_digest(CELL_SCOPE), False)
    repair.receive_digest(digest, holder.session.owner, 1, 0, 0)
    return repair


def test_unanswered_request_is_repeated_a_bounded_number_of_times(ana, ben):
    repair, scopes = create_repair_with_difference(ben, ana), []
    for time_s in range(0, 3600, 5):
        repair.review_blocked_messages(time_s * SECOND_US)
        scopes += send_requests(ben, repair)
    assert scopes == [CELL_SCOPE] * 4


def test_requests_for_mail_do_not_starve_one_for_cells(ana, ben):
    repair, scopes = create_repair_with_difference(ben, ana), []
    mail_scope = Scope(ben.session.owner)
    for _ in range(6):
        repair.request_scope(mail_scope)
        scopes += send_requests(ben, repair)
    assert scopes == [*[mail_scope] * 4, CELL_SCOPE, mail_scope]


def test_backlog_of_mail_does_not_starve_a_requested_write(ana):
    queue, sent_entries = GossipQueue(SECOND_US), []
    write = CellWrite(ana.session, STATUS, 1, "need help", 1)
    queue.request_item(write, DISTANT_PAST_US, 1, 0)
    for now_us in range(0, URGENT_ROUNDS * SECOND_US, SECOND_US):
        queue.request_item(ana.send_message("#all", "text"), DISTANT_PAST_US, 1, now_us)
        items = (item for _, item in queue.list_due_items(now_us))
        entry = min(items, key=lambda item: item.get_backlog_rank()).content
        queue.add_exposure(entry.key, 1, None)
        sent_entries.append(entry)
    assert sent_entries[0] != write
    assert sent_entries.count(write) == 1


def test_former_relay_stops_requesting_a_channel_that_it_does_not_store(ben):
    repair, scope = (
        Repair(ben.context, ben.grid, ben.state, lambda *_: None),
        Scope(FIRST_HASHED_CODE),
    )
    repair.request_scope(scope)
    assert send_requests(ben, repair) == [scope]
    repair.receive_inventory(Inventory(scope, (1, 2, 3)), 0, 1, 0, 0)
    assert not repair.has_requests()


def test_relay_that_answers_a_reader_offers_other_relays_no_delivered_message(ana, ridge):
    delivered, undelivered = (ana.send_message("ben", text) for text in "ab")
    ridge.merge_entries(delivered, undelivered, Receipt(delivered.id))
    offered, scope = [], Scope(delivered.recipient)
    repair = Repair(ridge.context, ridge.grid, ridge.state, lambda held, *_: offered.append(held))
    repair.is_relay = True
    request = Digest(scope, ridge.state.store.compute_digest(scope), True)
    repair.receive_digest(request, delivered.recipient, 0, 1, 0)
    for time_s in (5, 600):  # The second inventory answers a request that "ridge" has not heard.
        repair.receive_inventory(Inventory(scope, ()), 0, 1, 1, time_s * SECOND_US)
    assert [held.entry for held in offered] == [undelivered, delivered, undelivered]


def test_requests_that_expire_early_do_not_starve_the_last_fragments():
    queue, sent_fragments = GossipQueue(SECOND_US), []
    fragments = [Fragment(1, index, 4, b"") for index in range(4)]
    for now_us in range(0, 8 * URGENT_ROUNDS * SECOND_US, 2 * URGENT_ROUNDS * SECOND_US):
        assert queue.list_due_items(now_us) == []
        for fragment in fragments:
            queue.request_item(fragment, DISTANT_PAST_US, 1, now_us)
        (_, item), *_ = queue.list_due_items(now_us)
        queue.add_exposure(item.content.key, 1, None)
        sent_fragments.append(item.content)
    assert sent_fragments == fragments


def test_relay_advertises_next_the_mail_that_a_reader_has_requested_twice(ana, ben, ridge):
    ridge.merge_entries(*(ana.send_message(name, "text") for name in ("ben", "cho", "#all")))
    repair = Repair(ridge.context, ridge.grid, ridge.state, lambda *_: None)
    repair.is_relay, scope, now_us, scopes = True, Scope(ben.session.owner), 600 * SECOND_US, []
    for _ in range(2):
        repair.receive_digest(Digest(scope, 0, True), ben.session.owner, 0, 1, now_us)
        body = ridge.envelope.create_body(HeaderForm.SHORT, ridge.grid.find_slot(SlotKind.TURN, 0))
        repair.add_digests(body, 1, now_us)
        scopes += [item.scope for item in body.items]
    assert [each == scope for each in scopes] == [False, True]
