"""A machine that is too slow for its mesh says so."""

from cellmesh.client.model import TransmissionCounts
from cellmesh.live.overload import OverloadMonitor
from tests.support.live_mesh import LiveMesh, wait_until


def test_only_the_start_and_the_end_of_an_overload_are_logged(caplog):
    monitor, log_sizes = OverloadMonitor(4), []
    for late_count in (100, 101, 400, 50, 49, 0):
        monitor.note_report(TransmissionCounts(), TransmissionCounts(500 - late_count, late_count))
        log_sizes.append(len(caplog.messages))
    assert log_sizes == [0, 1, 1, 1, 2, 2]
    assert "too slow for the mesh at speed 4: 20% of the last 500 frames" in caplog.messages[0]


def test_mesh_beyond_its_machines_speed_logs_a_warning(tmp_path):
    with LiveMesh(tmp_path, "crew", speed=300) as mesh:
        wait_until(lambda: "too slow for the mesh at speed 300" in mesh.read_log())
