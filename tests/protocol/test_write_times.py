"""An owner orders the text cells of two disks by its wall clock, whatever the mesh clock did."""

import pytest

from cellmesh.protocol.core.records import STATUS

HOUR_S = 3600


def exchange_statuses(owner, reader):
    for _ in range(2):
        owner.timeline.advance(30)
        owner.receive_all(reader)
        reader.receive_all(owner)
    return {node.get_cell(owner, STATUS).value for node in (owner, reader)}


def test_status_on_a_paused_mesh_clock_outranks_an_earlier_one(ana, ben, ridge):
    paused_disk = ridge.take_snapshot()
    ana.timeline.advance(600)
    ben.merge_records(ana.write_status("all clear"))
    ana.timeline.advance(60)
    ridge.wall_clock_error_s = None
    ridge.boot(paused_disk)
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ridge)
    assert ana.write_status("need help").stamp < ben.get_cell(ana, STATUS).stamp
    assert exchange_statuses(ana.restart(), ben) == {"need help"}
    assert STATUS in ana.view_owner(ana).cells


def test_status_outranks_an_earlier_one_on_a_leading_mesh_clock_after_an_outage(ana, ben):
    ben.wall_clock_error_s = HOUR_S
    ana.synchronize_clocks(ben.restart())
    ben.wall_clock_error_s = 0
    ana.write_status("all clear")
    ben.receive_all(ana)
    ana.timeline.advance(120)
    ana.wipe().write_status("need help")
    disks = {node: node.take_snapshot() for node in (ana, ben)}
    ana.timeline.advance(600)
    for node, disk in disks.items():
        node.boot(disk)
    assert exchange_statuses(ana, ben) == {"need help"}


@pytest.mark.parametrize("later_error_s", [0, None])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_restored_status_of_a_leading_wall_clock_yields_to_its_successor(
    ana, ben, is_wiped, later_error_s
):
    ana.wall_clock_error_s = HOUR_S
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ben)
    ana.write_status("all clear")
    snapshot = ana.take_snapshot()
    ben.receive_all(ana)
    ana.wall_clock_error_s = later_error_s
    ana.restart({} if is_wiped else None).receive_all(ben)
    ana.write_status("need help")
    ben.receive_all(ana)
    assert exchange_statuses(ana.restart(snapshot), ben) == {"need help"}


def test_status_on_correct_clocks_travels_without_a_receipt(ana, ben):
    ana.wall_clock_error_s = 4
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ben)
    ana.timeline.advance(0.9)
    assert ana.state.list_attachments(ana.write_status("all clear")) == ()


def test_owner_does_not_show_a_status_that_it_knows_to_be_overwritten(ana):
    ana.write_status("all clear")
    snapshot = ana.take_snapshot()
    ana.write_status("need help")
    receipts = ana.list_receipts()
    ana.restart(snapshot).merge_records(*receipts)
    assert STATUS in ana.view_owner(ana).last_known
