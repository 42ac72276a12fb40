"""A reader shows the last status of an owner that has stopped or died."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.effects import OwnerGone
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind
from tests.support.frame_loss import drop_frames, list_cell_kinds

LAST_STATUS = "need help"


def record_shown_values(mesh, reader):
    values = []
    mesh.get_host(reader).effects_observer = lambda _, effects: values.extend(
        copy.value for copy in effects.shown_copies
    )
    return values


def stop_after_status(mesh):
    copy = mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.wait_until(lambda: mesh.read_cell("ridge", "ana", copy.kind) == copy, 60)
    mesh.apply_action("shutdown", ["ana"])


def wait_until_gone(mesh, timeout_s):
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").state is OwnerState.GONE, timeout_s)


def test_returning_reader_shows_the_last_status(start_mesh):
    mesh = start_mesh()
    values = record_shown_values(mesh, "ben")
    mesh.apply_action("partition", ["ben"])
    stop_after_status(mesh)
    mesh.advance(300)
    mesh.apply_action("heal")
    wait_until_gone(mesh, 120)
    assert LAST_STATUS in values


@pytest.mark.parametrize("restart_count", [0, 1])
def test_owners_that_stop_soon_after_a_wipe_are_gone_once(start_mesh, restart_count):
    owners = [f"radio-{index}" for index in range(6)]
    mesh, events = start_mesh(("ben", *owners), duration_s=1500), []
    mesh.get_host("ben").effects_observer = lambda _, effects: events.extend(effects.events)
    for owner in owners:
        for action in ("crash", "start") * restart_count:
            mesh.apply_action(action, [owner])
        mesh.advance(60)
        for action in ("crash", "wipe", "start"):
            mesh.apply_action(action, [owner])
        mesh.write_cell(owner, StatusWrite(LAST_STATUS))
        mesh.apply_action("shutdown", [owner])
        mesh.advance(120)
        assert mesh.get_owner("ben", owner).state is OwnerState.GONE
        assert events.count(OwnerGone(mesh.get_index(owner))) == 1


def test_reader_that_returns_after_the_timeout_gets_the_last_status(start_mesh):
    mesh = start_mesh(duration_s=1800)
    mesh.apply_action("partition", ["ben"])
    mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.advance(60)
    mesh.apply_action("crash", ["ana"])
    mesh.advance(1000)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: CellKind.STATUS in mesh.get_owner("ben", "ana").last_known, 300)
    assert mesh.get_owner("ben", "ana").last_known[CellKind.STATUS].copy.value == LAST_STATUS
    assert mesh.get_owner("ben", "ana").state is OwnerState.GONE
    assert mesh.finish().violations == []


def boot_reader_after_stop(mesh):
    mesh.apply_action("crash", ["ben"])
    stop_after_status(mesh)
    mesh.advance(60)
    mesh.apply_action("start", ["ben"])
    mesh.advance(400)
    return mesh.get_owner("ben", "ana")


def test_reader_that_boots_after_the_stop_has_the_last_status_only_as_last_known(start_mesh):
    """The reader cannot exclude that its disk was restored, and that it showed a later one."""
    values = record_shown_values(mesh := start_mesh(), "ben")
    assert boot_reader_after_stop(mesh).last_known[CellKind.STATUS].copy.value == LAST_STATUS
    assert LAST_STATUS not in values


def test_reader_that_boots_after_the_stop_reports_the_owner_as_gone(start_mesh):
    view = boot_reader_after_stop(start_mesh())
    assert (view.state, view.cells) == (OwnerState.GONE, {})


def test_cells_that_a_gone_report_removed_are_last_known(start_mesh):
    mesh = start_mesh()
    stop_after_status(mesh)
    wait_until_gone(mesh, 120)
    view = mesh.get_owner("ben", "ana")
    assert (view.cells, view.has_shut_down, view.is_last_write_missing) == ({}, True, False)
    status = view.last_known[CellKind.STATUS]
    assert (status.copy.value, status.value_age_us > 0) == (LAST_STATUS, True)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ben"])
    mesh.advance(300)
    view = mesh.get_owner("ben", "ana")
    assert (view.cells, view.has_shut_down, view.is_reader_isolated) == ({}, True, False)
    stored = view.last_known[CellKind.STATUS]
    assert stored.copy == status.copy
    assert stored.value_age_us is None or stored.value_age_us > 300_000_000


def test_gone_report_tells_silence_and_isolation_from_a_shutdown(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("crash", ["ana"])
    wait_until_gone(mesh, 1000)
    view = mesh.get_owner("ben", "ana")
    assert (view.has_shut_down, view.is_reader_isolated) == (False, False)
    mesh.apply_action("crash", ["ridge", "cho"])
    mesh.advance(400)
    assert mesh.get_owner("ben", "ana").is_reader_isolated


@pytest.mark.parametrize("boot_count", [1, 2, 3])
def test_status_of_a_restarted_owner_is_shown_after_its_holder_restarts(start_mesh, boot_count):
    mesh = start_mesh(duration_s=1500)
    values = record_shown_values(mesh, "ben")
    mesh.apply_action("partition", ["ben"])
    for action in ("crash", "start") * boot_count:
        mesh.apply_action(action, ["ana"])
        mesh.advance(1)
    mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.wait_until(lambda: mesh.read_cell("ridge", "ana", CellKind.STATUS), 120)
    mesh.apply_action("crash", ["ana", "ridge", "cho"])
    mesh.apply_action("start", ["ridge", "cho"])
    mesh.apply_action("heal")
    mesh.advance(500)
    assert LAST_STATUS in values
    assert mesh.finish().violations == []


@pytest.mark.parametrize("has_moved", [False, True])
@pytest.mark.parametrize("partition", [["ben"], ["ana", "cho"]], ids=["reader", "owner"])
def test_evidence_that_withdraws_a_gone_report_brings_the_last_cells(
    start_mesh, partition, has_moved
):
    mesh = start_mesh(duration_s=2100)
    position = mesh.write_cell("ana", PositionWrite(45.001, -120.001))
    mesh.write_cell("ana", StatusWrite("all clear"))
    mesh.advance(60)
    mesh.apply_action("partition", partition)
    mesh.advance(600)
    if has_moved:
        position = mesh.write_cell("ana", PositionWrite(45.003, -120.002))
    copies = position, mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.advance(90)
    mesh.apply_action("crash", ["ana"])
    wait_until_gone(mesh, 300)
    mesh.apply_action("heal")
    mesh.advance(180)
    assert tuple(mesh.read_cell("ben", "ana", copy.kind) for copy in copies) == copies
    assert mesh.finish().violations == []


def test_last_position_is_shown_after_its_holders_restart(start_mesh):
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("partition", ["ben"])
    copy = mesh.write_cell("ana", PositionWrite(45.003, -120.002))
    mesh.wait_until(lambda: mesh.read_cell("ridge", "ana", copy.kind) == copy, 120)
    mesh.apply_action("crash", ["ana", "ridge", "cho"])
    mesh.apply_action("start", ["ridge", "cho"])
    mesh.apply_action("heal")
    mesh.advance(500)
    assert mesh.read_cell("ben", "ana", copy.kind) == copy


def test_status_that_arrives_after_the_gone_report_is_missing_and_then_last_known(
    start_mesh, monkeypatch
):
    mesh = start_mesh()
    with monkeypatch.context() as patch:
        reader = mesh.get_index("ben")
        drop_frames(patch, lambda frame, _: CellKind.STATUS in list_cell_kinds(frame), reader)
        stop_after_status(mesh)
        wait_until_gone(mesh, 960)
        view = mesh.get_owner("ben", "ana")
        assert (view.is_last_write_missing, CellKind.STATUS in view.last_known) == (True, False)
    mesh.advance(120)
    view = mesh.get_owner("ben", "ana")
    assert (view.state, view.is_last_write_missing) == (OwnerState.GONE, False)
    assert view.last_known[CellKind.STATUS].copy.value == LAST_STATUS
    assert mesh.finish().violations == []


@pytest.mark.parametrize("age_s", [240, None], ids=["dated", "from a disk"])
@pytest.mark.parametrize("restart_count", [0, 1, 9])
@pytest.mark.parametrize("has_earlier_status", [False, True])
def test_status_is_shown_although_its_owner_restarts_before_and_after_it(
    ana, ben, timeline, has_earlier_status, restart_count, age_s
):
    if has_earlier_status:
        ana.write_status("all clear")
    ben.receive_all(ana)
    for _ in range(restart_count):
        ana.restart()
    timeline.advance(60)
    status = ana.write_status(LAST_STATUS)
    ben.synchronize_clocks(ana.restart())
    timeline.advance(229)
    ben.merge_records(status, age_s=age_s)
    assert ben.view_owner(ana).cells[CellKind.STATUS].copy.value == LAST_STATUS
