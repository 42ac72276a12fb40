"""Three cases in which a node departs from the usual rules of summaries and turns."""

from collections import Counter
from itertools import pairwise

import pytest

from cellmesh.protocol.access.borrowing import TurnBorrower
from cellmesh.protocol.core.records import TELEMETRY
from cellmesh.protocol.sync.window import BACKLOG_RECORD_COUNT
from cellmesh.protocol.values import pack_telemetry
from cellmesh.protocol.wire.frames import ALL_TOPIC, ROWS_TOPIC
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.protocol.test_dense_repair import DenseNode
from tests.support.inbox import read_texts


@pytest.mark.parametrize("has_restarted", [False, True])
def test_reader_requests_a_held_row_only_while_it_lacks_its_proof(ana, ben, ridge, has_restarted):
    ana.write_position(45)
    ana.state.write_cell(TELEMETRY, pack_telemetry(80, 20), ana.now_us)
    ridge.receive_all(ana)
    ben.receive_all(ridge)
    if has_restarted:
        ben.restart().wait_with_relay(ridge, 10, [ana])
    assert ben.get_cell(ana, TELEMETRY) == ridge.get_cell(ana, TELEMETRY) is not None
    relay, reader = DenseNode(ridge, is_relay=True), DenseNode(ben)
    reader.repair.set_role(False, ben.now_us)
    reader.advance_in_contact(300)
    requests = []
    for _ in range(8):  # A hash alone matches once in 32 times.
        reader.receive_summary(relay, ROWS_TOPIC)
        requests += reader.take_requests()
    assert {each.topic for each in requests} == ({ROWS_TOPIC} if has_restarted else set())


@pytest.mark.parametrize("has_weak_reader", [False, True])
def test_overheard_summary_does_not_replace_that_for_a_weak_reader(monkeypatch, has_weak_reader):
    names = ["ridge-a", "ridge-b", "ben"]
    mesh, exposures = start_linked_mesh(names, pairwise(names)), []
    mesh.advance(200)
    gossip = mesh.get_node("ridge-b")._gossip
    monkeypatch.setattr(
        gossip._repair.summarizer,
        "note_heard_summary",
        lambda item, exposure, _: exposures.extend([exposure] * (ALL_TOPIC in item.topics)),
    )
    for _ in range(20):
        if has_weak_reader:
            now_us = mesh._read_monotonic_us("ridge-b")
            gossip.relay.weak_readers.note_marker(mesh.get_index("ben"), [ALL_TOPIC], now_us)
        mesh.advance(10)
    assert (max(exposures) == 0) is has_weak_reader


@pytest.mark.parametrize(("sender", "is_borrowing"), [("ana", True), ("ben", False)])
def test_radio_under_a_repeater_borrows_turns_only_for_its_own_backlog(
    monkeypatch, sender, is_borrowing
):
    names, borrowed_counts = ["cho", "ridge", "ana", "ben"], Counter()
    borrow_turn = TurnBorrower.borrow_turn

    def count_borrowed_turn(borrower, *arguments):
        borrowed_counts[borrower._context.address] += (result := borrow_turn(borrower, *arguments))
        return result

    mesh = start_linked_mesh(names, pairwise(names))
    mesh.advance(300)
    monkeypatch.setattr(TurnBorrower, "borrow_turn", count_borrowed_turn)
    texts = [f"report {index} from the north flank" for index in range(5 * BACKLOG_RECORD_COUNT)]
    for text in texts:
        mesh.send_message(sender, "#all", text)
    mesh.wait_until(lambda: read_texts(mesh, "cho") == texts, 900, 10)
    assert (borrowed_counts[mesh.get_index("ana")] > 0) is is_borrowing
