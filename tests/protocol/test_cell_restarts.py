"""Restarts and lost disks neither delay a gone report nor bring back an old value."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import END
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.core.store import MAX_ROW_LOG_SIZE
from cellmesh.protocol.effects import GoneWithdrawn
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)


def restart_node(mesh, node, *disk_actions):
    for action in ("crash", *disk_actions, "start"):
        mesh.apply_action(action, [node])


def get_state(mesh, reader="ben"):
    return mesh.get_owner(reader, "ana").state


@pytest.mark.parametrize("restart_times_s", [(720,), (300, 500, 700)])
def test_restart_does_not_renew_the_timeout_of_a_dead_radio(start_mesh, restart_times_s):
    mesh = start_mesh(duration_s=1100)
    mesh.apply_action("crash", ["ana"])
    crash_us = mesh.now_us
    for time_s in restart_times_s:
        mesh.advance_to(crash_us + time_s * SECOND_US)
        restart_node(mesh, "ben")
    mesh.advance_to(crash_us + 860 * SECOND_US)
    assert get_state(mesh) is OwnerState.CATCHING_UP
    # Each crash loses the time since the last stored silence, which is at most 30 s.
    mesh.advance_to(crash_us + (900 + 30 * len(restart_times_s)) * SECOND_US)
    assert get_state(mesh) is OwnerState.GONE
    assert mesh.finish().violations == []


@expect_miss("journal/bug-rebooting-reader-never-reports-gone.md")
def test_rolled_back_reader_reports_no_owner_that_its_lost_disk_had_heard(start_mesh):
    """No node has a write of the lost disk, so the reader cannot notice the rollback."""
    mesh = start_mesh(duration_s=2000)
    mesh.apply_action("quiet")
    mesh.apply_action("partition", ["ana"])
    mesh.advance(600)
    mesh.apply_action("snapshot", ["ben"])
    mesh.apply_action("partition", ["ana", "ben"])
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").last_heard_age_us < 10 * SECOND_US, 120)
    restart_node(mesh, "ben", "restore")
    mesh.apply_action("heal", ["ben"])
    wait_s = measure_wait_s(mesh, lambda: get_state(mesh) is OwnerState.GONE, 960, 10)
    assert {each.kind for each in mesh.finish().violations} <= {"false_gone"}
    check_limit([870 - wait_s], 0, 600)


def test_evidence_just_before_a_crash_outranks_the_stored_silence(start_mesh):
    mesh = start_mesh(duration_s=1700)
    mesh.apply_action("partition", ["ana"])
    mesh.advance(700)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").last_heard_age_us < 60 * SECOND_US, 120)
    mesh.apply_action("partition", ["ben"])
    restart_node(mesh, "ben")
    mesh.advance(860)
    assert get_state(mesh) is OwnerState.CATCHING_UP
    assert mesh.finish().violations == []


def test_reader_that_was_off_during_a_shutdown_reports_it(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("crash", ["ben"])
    mesh.apply_action("shutdown", ["ana"])
    mesh.advance(120)
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: get_state(mesh) is OwnerState.GONE, 300)
    assert mesh.finish().violations == []


def test_wiped_reader_reports_no_shutdown_that_its_lost_disk_had_seen_end(start_mesh):
    mesh = start_mesh(duration_s=2000)
    mesh.send_message("ben", "#all", "before the wipe")
    mesh.apply_action("shutdown", ["ana"])
    mesh.advance(120)
    mesh.apply_action("partition", ["ana", "ben"])
    mesh.apply_action("start", ["ana"])
    mesh.wait_until(lambda: get_state(mesh) is OwnerState.ALIVE, 300)
    restart_node(mesh, "ben", "wipe")
    mesh.apply_action("heal", ["ben"])
    for _ in range(85):
        mesh.advance(10)
        assert get_state(mesh) is OwnerState.CATCHING_UP
    mesh.wait_until(lambda: get_state(mesh) is OwnerState.GONE, 80)
    assert mesh.finish().violations == []


def test_restarted_readers_show_the_position_of_a_wiped_owner(start_mesh):
    mesh, readers = start_mesh(), ["ridge", "ben", "cho"]
    old_copy = mesh.write_cell("ana", PositionWrite(45.003, -120.002))
    mesh.advance(90)
    assert mesh.read_cell("ben", "ana", CellKind.POSITION) == old_copy
    mesh.apply_action("crash", readers)
    restart_node(mesh, "ana", "wipe")
    expected = mesh.write_cell("ana", PositionWrite(45.001, -120.004)).value
    mesh.advance(180)
    mesh.apply_action("start", readers)
    mesh.wait_until(lambda: mesh.read_cell("ben", "ana", CellKind.POSITION), 180)
    assert mesh.read_cell("ben", "ana", CellKind.POSITION).value == expected
    assert mesh.finish().violations == []


def test_wall_clock_step_does_not_revive_the_position_of_a_restored_disk(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", PositionWrite(45.003, -120.002))
    mesh.advance(60)
    mesh.apply_action("snapshot", ["ana"])
    restart_node(mesh, "ana")
    expected = mesh.write_cell("ana", PositionWrite(45.001, -120.004)).value
    mesh.advance(120)
    mesh.apply_action("clock_step", ["ana"], -3600)
    restart_node(mesh, "ana", "restore")
    mesh.advance(240)
    assert mesh.get_owner("ana", "ana").last_known[CellKind.POSITION].copy.value == expected
    assert mesh.read_cell("ben", "ana", CellKind.POSITION).value == expected
    assert mesh.finish().violations == []


def test_adopted_status_is_not_dated_to_its_adoption(start_mesh):
    mesh = start_mesh(duration_s=1200)

    def shows_status(text):
        copy = mesh.read_cell("ben", "ana", CellKind.STATUS)
        return copy.value == text

    mesh.write_cell("ana", StatusWrite("all fine"))
    mesh.advance(60)
    mesh.apply_action("snapshot", ["ana"])
    mesh.apply_action("partition", ["ben"])
    mesh.write_cell("ana", StatusWrite("need help"))
    mesh.advance(400)
    mesh.apply_action("partition", ["ana", "ben"])
    restart_node(mesh, "ana", "restore")
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").last_heard_age_us < 60 * SECOND_US, 180)
    assert shows_status("all fine")
    mesh.apply_action("heal")
    mesh.wait_until(lambda: shows_status("need help"), 180)
    age_us = mesh.get_owner("ben", "ana").cells[CellKind.STATUS].value_age_us
    assert age_us is None or age_us >= 400 * SECOND_US


@pytest.mark.parametrize("running_time_s", [0.1, 5, 15])
@pytest.mark.parametrize("stop_action", ["crash", "shutdown"])
def test_shutdown_soon_after_a_wipe_is_reported(start_mesh, stop_action, running_time_s):
    mesh = start_mesh(duration_s=1200)
    for _ in range(2):
        mesh.apply_action(stop_action, ["ana"])
        mesh.advance(60)
        mesh.apply_action("start", ["ana"])
        mesh.advance(120)
    assert get_state(mesh) is OwnerState.ALIVE
    restart_node(mesh, "ana", "wipe")
    mesh.advance(running_time_s)
    mesh.apply_action("shutdown", ["ana"])
    mesh.advance(120)
    assert get_state(mesh) is OwnerState.GONE
    assert mesh.finish().violations == []


def test_timeout_omits_the_time_for_which_the_reader_was_off(start_mesh):
    """The reader cannot exclude that it heard the owner just now, and was then restored."""
    mesh = start_mesh(duration_s=1600)
    mesh.apply_action("crash", ["ana", "ben"])
    mesh.advance(600)
    mesh.apply_action("start", ["ben"])
    mesh.advance(330)
    view = mesh.get_owner("ben", "ana")
    assert view.state is not OwnerState.ALIVE
    assert (view.cells, CellKind.POSITION in view.last_known) == ({}, True)
    mesh.advance(571)
    assert get_state(mesh) is OwnerState.GONE
    assert mesh.finish().violations == []


@pytest.mark.parametrize("is_shut_down", [False, True])
def test_gone_owner_returns_without_the_cells_that_it_has_replaced(start_mesh, is_shut_down):
    mesh, shown_values = start_mesh(duration_s=1800), set()
    mesh.write_cell("ana", StatusWrite("all clear"))
    mesh.advance(60)
    if is_shut_down:
        mesh.apply_action("shutdown", ["ana"])
        mesh.advance(60)
    mesh.apply_action("partition", ["ana"])
    mesh.wait_until(lambda: get_state(mesh) is OwnerState.GONE, 960)
    if is_shut_down:
        mesh.apply_action("start", ["ana"])
    writes = StatusWrite("need help"), PositionWrite(45.003, -120.002)
    copies = [mesh.write_cell("ana", write) for write in writes]
    mesh.advance(120)
    mesh.apply_action("heal")
    for _ in range(480):
        mesh.advance(0.25)
        cells = mesh.get_owner("ben", "ana").cells
        shown_values |= {cells[copy.kind].copy.value for copy in copies if copy.kind in cells}
    assert shown_values == {copy.value for copy in copies}
    assert CellKind.TELEMETRY in cells
    assert mesh.finish().violations == []


def test_gone_report_that_a_client_has_read_survives_a_crash(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("shutdown", ["ana"])
    mesh.wait_until(lambda: get_state(mesh) is OwnerState.GONE, 120, step_s=0.005)
    restart_node(mesh, "ben")
    assert get_state(mesh) is OwnerState.GONE


def test_notice_of_an_earlier_boot_does_not_mark_a_running_owner_as_gone(ana, ben, timeline):
    ana.write_position(45)
    ben.receive_all(ana)
    ana.state.end_session(ana.now_us)
    end = ana.get_cell(ana, END)
    ana.restart()
    timeline.advance(70)
    ben.synchronize_clocks(ana)
    timeline.advance(10)
    ben.merge_records(end, age_s=91)
    timeline.advance(120)
    view = ben.view_owner(ana)
    assert (view.state, CellKind.POSITION in view.cells) == (OwnerState.ALIVE, True)


@pytest.mark.parametrize("is_shut_down", [False, True])
def test_gone_owner_that_is_only_heard_of_is_catching_up(ana, ben, timeline, is_shut_down):
    def note_evidence(time_s):
        ben.state.note_alive([ana.address], time_s * SECOND_US, ben.now_us)
        return ben.view_owner(ana).state

    if is_shut_down:
        ana.state.end_session(0)
        ben.merge_records(ana.get_cell(ana, END), age_s=1)
        timeline.advance(59)
        assert note_evidence(30) is OwnerState.GONE
    timeline.advance(1000 - ben.now_us / SECOND_US)
    assert note_evidence(90) is OwnerState.GONE
    assert note_evidence(990) is OwnerState.CATCHING_UP
    assert ben.take_events(GoneWithdrawn) == [GoneWithdrawn(ana.address)]
    timeline.advance(889)
    assert ben.view_owner(ana).state is OwnerState.CATCHING_UP
    timeline.advance(1)
    assert ben.view_owner(ana).state is OwnerState.GONE


def test_report_is_withdrawn_if_the_frame_of_the_notice_proves_the_next_boot(ana, ben, timeline):
    ben.receive_all(ana)
    ana.state.end_session(ana.now_us)
    end, ended_us = ana.get_cell(ana, END), ben.now_us
    timeline.advance(60)
    ben.state.merge_record(end, ended_us, ben.now_us)
    ben.state.note_alive([ana.address], ben.now_us, ben.now_us)
    ben.sync_effects()
    timeline.advance(1)
    assert ben.view_owner(ana).state is OwnerState.CATCHING_UP
    assert ben.take_events(GoneWithdrawn) == [GoneWithdrawn(ana.address)]


def test_second_restart_does_not_renew_the_timeout_of_a_dead_radio(ana, ben, timeline):
    timeline.advance(600)
    ben.restart().state.note_alive([ana.address], -615 * SECOND_US, 0)
    ben.restart()
    timeline.advance(300)
    assert ben.view_owner(ana).state is OwnerState.GONE


@pytest.mark.parametrize("write_count", [1, MAX_ROW_LOG_SIZE, 2 * MAX_ROW_LOG_SIZE + 1])
def test_crashed_reader_returns_the_last_shown_position_to_a_restored_owner(ana, ben, write_count):
    def show_position():
        ben.synchronize_clocks(ana)
        ben.receive_frame(ana, row_forms=[(ana, Form.FULL)])
        cell = ben.view_owner(ana).cells.get(CellKind.POSITION)
        return cell and cell.copy.value

    ana.write_position(45)
    show_position()
    snapshot = ana.take_snapshot()
    for number in range(write_count):
        expected = ana.write_position(45.01 + number / 100).value
        assert show_position() == expected
    ana.restart(snapshot)
    ben.restart().timeline.advance(30)
    assert show_position() is None
    ana.receive_all(ben)
    ben.timeline.advance(30)
    assert show_position() == expected


def test_boots_shorter_than_the_catch_up_time_count_toward_the_timeout(ana, ben, ridge, timeline):
    ana.write_position(45)
    ben.receive_all(ana)
    states = []
    for _ in range(9):
        ben.restart().synchronize_clocks(ridge)
        timeline.advance(121)
        states.append(ben.view_owner(ana).state)
    assert states == [OwnerState.CATCHING_UP] * 7 + [OwnerState.GONE] * 2


@expect_miss("journal/bug-rebooting-reader-never-reports-gone.md")
def test_reader_that_was_off_reports_a_dead_radio_once_it_has_caught_up(start_mesh):
    mesh = start_mesh(duration_s=2400)
    mesh.apply_action("crash", ["ana", "ben"])
    mesh.advance(1000)
    mesh.apply_action("start", ["ben"])
    mesh.advance(1)
    wait_s = measure_wait_s(mesh, lambda: get_state(mesh) is not OwnerState.CATCHING_UP, 1000)
    assert get_state(mesh) is OwnerState.GONE
    finish_without_violation(mesh)
    check_limit([wait_s], 300, 900)


@expect_miss("journal/bug-restarted-reader-keeps-shutdown.md")
def test_restarted_reader_drops_a_shutdown_at_evidence_of_a_later_boot(start_mesh):
    """The owner leaves the range, so its evidence can precede the cells of that boot."""
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("shutdown", ["ana"])
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").has_shut_down, 120)
    mesh.apply_action("crash", ["ben"])
    mesh.advance(100)
    mesh.apply_action("start", ["ana"])
    boot_us, wrong_count = mesh.now_us, 0
    mesh.advance(300)
    mesh.apply_action("partition", ["ana"])
    mesh.apply_action("start", ["ben"])
    for _ in range(300):
        mesh.advance(1)
        view = mesh.get_owner("ben", "ana")
        age_us = view.last_heard_age_us
        wrong_count += view.has_shut_down and age_us is not None and mesh.now_us - age_us > boot_us
    assert not view.has_shut_down
    finish_without_violation(mesh)
    check_limit([wrong_count], 0, 120)
