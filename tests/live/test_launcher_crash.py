"""The scenario's writes across a crash of the launcher."""

import signal

import pytest

from tests.live.test_launcher import wait_for_mesh_time
from tests.live.test_resumed_scenario import assert_sent_times, write_scenario
from tests.support.live_mesh import LiveMesh


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-dropped-scenario-writes.md"
)
def test_message_that_was_not_stored_at_the_crash_is_sent_after_the_resume(tmp_path):
    with LiveMesh(tmp_path, write_scenario(tmp_path, [100, 160])) as mesh:
        mesh.signal_node("ana", signal.SIGSTOP)
        wait_for_mesh_time(mesh, 130)
        mesh.stop(signal.SIGKILL)
        mesh.start()
        assert_sent_times(mesh, [100, 160])
