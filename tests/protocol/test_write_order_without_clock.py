"""The order of statuses across lost disks, where no node has a wall clock."""

import pytest

from cellmesh.protocol.core.records import POSITION, STATUS
from cellmesh.protocol.core.rows import Form


@pytest.fixture(autouse=True)
def unset_wall_clocks(ana, ben):
    for node in (ana, ben):
        node.wall_clock_error_s = None
        node.wipe()


def exchange_statuses(owner, reader):
    """Return the statuses that the two show after they have exchanged all records."""
    for _ in range(2):
        owner.timeline.advance(30)
        reader.receive_all(owner)
        owner.receive_all(reader)
    own_view = owner.view_owner(owner)  # A wiped owner lists an adopted status as `last_known`.
    views = ({**own_view.last_known, **own_view.cells}, reader.view_owner(owner).cells)
    return {cells[STATUS].copy.value for cells in views}


@pytest.mark.parametrize("has_contact", [True, False])
def test_statuses_keep_their_order_above_a_lost_one(ana, ben, has_contact):
    """Without contact, only the successor's receipt tells the snapshot from a current disk."""
    ana.wall_clock_error_s = 0
    ana.restart().write_status("lost")
    ben.receive_all(ana)
    ana.wall_clock_error_s = None
    ana.wipe().write_status("all clear")
    if has_contact:
        ana.synchronize_clocks(ben)
    snapshot = ana.take_snapshot()
    ana.write_status("need help")
    assert exchange_statuses(ana, ben) == {"need help"}
    ana.restart(snapshot)
    assert exchange_statuses(ana, ben) == {"need help"}


def test_receipt_of_an_overwritten_status_outranks_those_of_earlier_disks(ana, ben):
    ben.wall_clock_error_s = 0
    ben.wipe()
    for index in range(6):
        ana.boot({}, is_clock_set=False)
        ana.write_status("overwritten")
        snapshot = ana.take_snapshot()
        ana.write_status(f"last {index}")
        assert exchange_statuses(ana, ben) == {f"last {index}"}
        assert exchange_statuses(ana.restart(snapshot), ben) == {f"last {index}"}
    assert len(ben.list_receipts()) == 3


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_restored_position_waits_for_a_receipt_that_no_row_carries(ana, ben, is_overwritten):
    ben.wall_clock_error_s = 0
    ben.wipe()
    if is_overwritten:
        stored = ana.write_position(45.1)
        snapshot = ana.take_snapshot()
    ana.synchronize_clocks(ben)
    other = ana.write_position(45.2)
    ben.receive_all(ana)
    if not is_overwritten:
        stored = ana.wipe().write_position(45.1)
        snapshot = ana.take_snapshot()
    ana.restart(snapshot).synchronize_clocks(ben)
    for _ in range(2):
        assert ana.receive_frame(ben, (), [(ana, Form.FIX)])
        ben.receive_frame(ana, (), [(ana, Form.FIX)])
        ana.timeline.advance(30)
    ana.receive_all(ben)
    ben.receive_all(ana)
    expected = other if is_overwritten else stored
    assert ben.view_owner(ana).cells[POSITION].copy.value == expected.value


def test_status_on_the_mesh_clock_outranks_a_lost_one_that_arrives_later(ana, ben):
    ana.synchronize_clocks(ben)
    _, lost = (ana.write_status(text) for text in ("first", "second"))
    ana.wipe().synchronize_clocks(ben)
    ben.merge_records(ana.write_status("third"), lost)
    assert ben.get_cell(ana, STATUS).value == "third"


def test_restored_status_yields_to_one_that_has_replaced_it(ana, ben):
    ana.restart().write_status("all clear")
    exchange_statuses(ana, ben)
    snapshot = ana.take_snapshot()
    ana.wipe().write_status("need help")
    assert exchange_statuses(ana, ben) == {"need help"}
    assert exchange_statuses(ana.restart(snapshot), ben) == {"need help"}


def test_adopted_status_yields_to_a_later_one(ana, ben):
    writes = []
    for text in ("all clear", "need help", "rescued"):
        writes.append(ana.write_status(text))
        ana.wipe().synchronize_clocks(ben)
    for write in writes:
        ana.merge_records(write)
        assert ana.get_cell(ana, STATUS).value == write.value
        ana.restart()


@pytest.mark.parametrize("boot_count", [6, 7, 8, 20])
def test_status_after_a_wipe_outranks_those_of_many_boots(ana, ben, boot_count):
    snapshots = []
    for index in range(boot_count):
        last = ana.write_status(f"boot {index}")
        ana.synchronize_clocks(ben)
        snapshots.append(ana.restart().take_snapshot())
    ben.merge_records(last)
    for snapshot in snapshots:
        assert exchange_statuses(ana.restart(snapshot), ben) == {last.value}
    ana.wipe().write_status("need help")
    assert exchange_statuses(ana.restart(), ben) == {"need help"}


def test_status_survives_a_second_wipe(ana, ben):
    ana.wall_clock_error_s = 0
    ana.restart()
    ana.wall_clock_error_s, writes = None, []
    for text in ("all clear", "need help"):
        ana.synchronize_clocks(ben)
        writes.append(ana.write_status(text))
        ana.wipe()
    ben.merge_records(*reversed(writes))
    assert exchange_statuses(ana, ben) == {"need help"}
