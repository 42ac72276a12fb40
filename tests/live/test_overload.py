"""A host that is too slow for its mesh says so."""

import logging
import os
import signal
import time

import pytest

from cellmesh.client.model import TransmissionCounts
from cellmesh.live.clock import MeshClock
from cellmesh.live.messages import ChannelReport, NodeStalled
from cellmesh.live.overload import OverloadMonitor
from cellmesh.live.router import AgentSession, Router
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until
from tests.support.serial_modem import run_cellmesh

NODE_COUNT = 20


def review_windows(*windows):
    """Each window is (the channel's cumulative counts, stalled nodes). Return each warning."""
    router = Router(NODE_COUNT, 0, MeshClock(0, 1))
    session = AgentSession(None, range(NODE_COUNT), "10.0.0.2")
    router.sessions, router.pids = [session] * NODE_COUNT, [1] * NODE_COUNT
    monitor, warnings = OverloadMonitor(router, 1), []
    for counts, stalled_nodes in windows:
        router.handle_channel_message(ChannelReport(TransmissionCounts(*counts)))
        for node in stalled_nodes:
            router.handle_agent_message(session, NodeStalled(node))
        monitor.review_window()
        warnings.append(monitor.warning)
    return warnings


def test_late_transmissions_are_logged_once_and_so_is_the_recovery(caplog):
    caplog.set_level(logging.INFO)
    counts = [(79, 16, 5), (158, 32, 10), (237, 48, 15), *[(300, 48, 15)] * 6]
    warnings = review_windows(*((each, ()) for each in counts))
    assert list(map(bool, warnings)) == [False, *[True] * 7, False]
    assert "21 of the last 100 transmissions missed their time" in warnings[1]
    assert caplog.messages == [warnings[1], "the host is no longer too slow for this mesh"]


def test_nodes_that_are_too_late_to_transmit_are_reported_with_their_machine():
    warning = review_windows(((), range(5)), ((), range(5)))[-1]
    assert "5 of 20 nodes ran over 1 s late (on 10.0.0.2)" in warning


@pytest.mark.parametrize(
    "windows",
    [
        [((80, 20), ()), ((160, 40), ())],  # At the limit.
        [((3, 2), ()), ((6, 4), ())],  # Too few to tell.
        [((), range(20)), ((), ()), ((), range(20))],  # Single stalls.
        [((), [0]), ((), [0])],  # One slow node.
        [((700, 200), ()), ((100, 0), ())],  # The channel has restarted.
    ],
)
def test_brief_or_slight_lateness_gives_no_warning(windows):
    assert not any(review_windows(*windows))


@pytest.mark.slow
def test_mesh_beyond_its_machines_speed_logs_a_warning(tmp_path):
    with LiveMesh(tmp_path, "crew", speed=300) as mesh:
        wait_until(lambda: "too slow for this mesh" in mesh.read_log())
        assert "use a lower --speed" in mesh.read_log()


@pytest.mark.slow
def test_mesh_whose_nodes_rarely_run_says_so(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        pids = [node.pid for node in mesh.get_status().nodes]
        deadline_s = time.monotonic() + TIMEOUT_S
        while not mesh.get_status().overload_warning:
            assert time.monotonic() < deadline_s
            for signal_number, duration_s in (signal.SIGSTOP, 1), (signal.SIGCONT, 0.1):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(duration_s)
        assert "too slow for this mesh" in mesh.read_log()
        assert "too slow" in run_cellmesh("nodes", "--data-directory", mesh.data_directory)[1]
