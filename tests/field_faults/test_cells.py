"""Faults of positions, ages and restarts that users of other meshes have reported."""

from cellmesh.node.writes import PositionWrite, StatusWrite, TelemetryWrite
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind, unpack_position
from cellmesh.scenario.geometry import compute_distance_m

READERS = ("ridge", "ben", "cho")


def read_values(mesh, kind):
    """Return what each reader shows for "ana"."""
    copies = [mesh.read_cell(reader, "ana", kind) for reader in READERS]
    return [copy and copy.value for copy in copies]


def wait_for_value(mesh, copy, timeout_s=60):
    mesh.wait_until(lambda: set(read_values(mesh, copy.kind)) == {copy.value}, timeout_s)


def test_radio_without_gps_stays_alive_with_an_old_fix(start_mesh):
    mesh = start_mesh(duration_s=1600)
    fix = mesh.write_cell("ana", PositionWrite(45.003, -120.002))
    for battery_percent in range(50, 40, -1):
        mesh.write_cell("ana", TelemetryWrite(battery_percent, 20))
        mesh.advance(120)
        assert read_values(mesh, CellKind.POSITION) == [fix.value] * 3
    for reader in READERS:
        view = mesh.get_owner(reader, "ana")
        assert view.state is OwnerState.ALIVE
        assert 1200 <= view.cells[CellKind.POSITION].value_age_us / 1e6 <= 1260
        assert view.last_heard_age_us / 1e6 <= 180
    assert mesh.finish().violations == []


def test_correction_of_a_wrong_first_fix_reaches_every_reader(start_mesh):
    mesh = start_mesh()
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", PositionWrite(45.018, -120))
    mesh.advance(10)
    correction = mesh.write_cell("ana", PositionWrite(45.0005, -120.0005))
    assert compute_distance_m(unpack_position(correction.value), (45.0005, -120.0005)) <= 20
    wait_for_value(mesh, correction)
    assert mesh.finish().violations == []
    assert read_values(mesh, CellKind.POSITION) == [correction.value] * 3


def test_repeater_reboot_does_not_reset_the_age_of_a_dead_radio(start_mesh):
    mesh = start_mesh(duration_s=1400)
    wait_for_value(mesh, mesh.write_cell("ana", StatusWrite("last")))
    mesh.apply_action("crash", ["ana"])
    mesh.advance(600)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ridge"])
    mesh.advance(180)
    assert mesh.get_owner("ben", "ana").state is OwnerState.ALIVE
    for reader in READERS:
        age_us = mesh.get_owner(reader, "ana").last_heard_age_us
        assert age_us is None or age_us / 1e6 >= 779
    mesh.advance(150)
    # The wiped repeater may have heard the radio just before its wipe, so "gone" could be false.
    for expected_repeater_state in (OwnerState.CATCHING_UP, OwnerState.GONE):
        for reader in READERS:
            view = mesh.get_owner(reader, "ana")
            assert view.state is (expected_repeater_state if reader == "ridge" else OwnerState.GONE)
            assert not view.cells
        mesh.advance(600)
    assert mesh.finish().violations == []


def test_new_epoch_wins_after_a_reset_behind_a_partition(start_mesh):
    mesh = start_mesh(duration_s=1100)
    for number in range(20):
        old_copy = mesh.write_cell("ana", StatusWrite(f"old {number}"))
        mesh.advance(1)
    wait_for_value(mesh, old_copy)
    mesh.apply_action("partition", ["ana", "ben"])
    for action in ("crash", "wipe", "clock_unset", "start"):
        mesh.apply_action(action, ["ana"])
    new_copy = mesh.write_cell("ana", StatusWrite("new"))
    mesh.advance(200)
    assert read_values(mesh, CellKind.STATUS) == ["old 19", "new", "old 19"]
    mesh.apply_action("heal")
    wait_for_value(mesh, new_copy, timeout_s=120)
    for _ in range(300):
        mesh.advance(1)
        assert read_values(mesh, CellKind.STATUS) == ["new"] * 3
    assert mesh.read_cell("cho", "ana", CellKind.STATUS).epoch > old_copy.epoch
    assert mesh.finish().violations == []
