"""The rate limit of calls for help across restarts and jumps of the mesh clock."""

import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.values import WriteRefusedError


def count_accepted_calls(node, prefix):
    """Call with new texts until one is refused."""
    for count in range(100):
        try:
            node.state.write_emergency(f"{prefix} {count}", node.now_us)
        except WriteRefusedError:
            break
    node.sync_effects()
    return count


@pytest.mark.parametrize(("time_off_s", "expected_count"), [(10, 0), (130, 2), (600, 6)])
def test_time_off_counts_before_the_mesh_clock_is_set(ana, time_off_s, expected_count):
    assert count_accepted_calls(ana, "before") == 6
    disk = ana.take_snapshot()
    ana.timeline.advance(time_off_s)
    ana.boot(disk, is_clock_set=False)
    assert count_accepted_calls(ana, "after") == expected_count


@pytest.mark.parametrize("wall_clock_error_s", [None, -3600])
def test_boot_that_cannot_tell_its_time_off_allows_one_call(ana, wall_clock_error_s):
    count_accepted_calls(ana, "before")
    disk = ana.take_snapshot()
    ana.timeline.advance(600)
    ana.wall_clock_error_s = wall_clock_error_s
    ana.boot(disk, is_clock_set=False)
    assert count_accepted_calls(ana, "after") == 1


def test_jump_of_the_mesh_clock_adds_no_token(ana):
    ana.boot({}, is_clock_set=False)
    assert count_accepted_calls(ana, "before") == 6
    ana.state.note_clock(1_900_000_000 * SECOND_US, ana.now_us)
    assert count_accepted_calls(ana, "after") == 0
