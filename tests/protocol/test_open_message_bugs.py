"""Expected failures after a sender's restore. journal/open-message-bugs.md has the causes."""

import pytest

from cellmesh.protocol.core.records import LOSS
from cellmesh.protocol.values import RING_SIZE
from tests.support.open_bugs import check_limit, expect_miss

GAP_TIMEOUT_S = 480
EXPECT_MISS = expect_miss("journal/open-message-bugs.md")


@pytest.mark.parametrize("is_restored", [False, pytest.param(True, marks=EXPECT_MISS)])
def test_reader_waits_for_a_message_that_its_heard_sender_holds(ana, ben, ridge, is_restored):
    held, later = (ana.send_acknowledged_message("ben", text) for text in ("held", "later"))
    if is_restored:
        snapshot = ana.take_snapshot()
        lost = ana.restart().send_message("cho", "lost")
        ana.restart(snapshot).merge_records(lost)
        ben.merge_records(ana.get_cell(ana, LOSS))
    assert ana.state.store.get_record(held.key).body == held.body
    ben.merge_records(later)
    entries = ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana]) + ben.deliver_records(held)
    kinds = [each.split()[0] for each in entries]
    assert kinds == ["held", "later"] or entries[1:] == ["later", "held (late)"]
    check_limit([kinds.count("gap")], 0, 1)


@EXPECT_MISS
def test_retained_message_outlasts_the_ring_of_an_unnoticed_restore(ana, ben, ridge):
    common = ana.send_acknowledged_message("cho", "common")
    snapshot = ana.take_snapshot()
    lost = [ana.send_acknowledged_message(name, "lost") for name in ["ben"] + ["cho"] * RING_SIZE]
    ridge.merge_records(common, *lost)
    assert ridge.state.store.get_record(lost[0].key) is not None
    ana.restart(snapshot)
    ridge.merge_records(*(ana.send_message(name, "new") for name in ("cho", "ben")))
    ben.receive_all(ridge)
    kinds = [each.split()[0] for each in ben.wait_with_relay(ridge, GAP_TIMEOUT_S)]
    assert kinds.count("new") == 1
    assert "reset" in kinds[: kinds.index("new")]
    check_limit([1 - kinds.count("lost")], 0, 1)
