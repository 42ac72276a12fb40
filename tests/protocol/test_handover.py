"""A crew behind a radio whose turns no repeater receives, as among many repeaters."""

import math
from itertools import combinations

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.core.records import STATUS
from cellmesh.protocol.sync.repair import Repair
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts
from tests.support.open_bugs import check_limit, expect_miss, measure_wait_s

REPEATERS = [f"ridge-{index}" for index in range(8)]


def start_crew_mesh(monkeypatch, seed):
    """ "far" reaches the repeaters through "middle" and then "bridge"."""
    pairs = [*combinations([*REPEATERS, "base", "bridge"], 2)]
    pairs.remove(("base", "bridge"))
    pairs += [("bridge", "middle"), ("middle", "far")]
    mesh = start_linked_mesh([*REPEATERS, "base", "bridge", "middle", "far"], pairs, seed=seed)
    for address in range(len(REPEATERS)):
        drop_frames(
            monkeypatch,
            lambda frame, grid: frame.origin.is_turn and frame.origin.sender not in grid.repeaters,
            address,
        )
    mesh.advance(400)
    return mesh


@pytest.mark.parametrize("seed", [1, 2])
def test_relayed_message_and_status_reach_the_repeaters_in_windows(monkeypatch, seed):
    mesh = start_crew_mesh(monkeypatch, seed)
    for name in REPEATERS:  # The first windows are lost, and the crew's relays echo each other.
        mesh.set_link_blocked("bridge", name, True)
    mesh.send_message("middle", "base", "from the middle")
    mesh.advance(2)
    mesh.send_message("far", "base", "from the end")
    status = mesh.write_cell("far", StatusWrite("at the end"))
    mesh.advance(60)
    for name in REPEATERS:
        mesh.set_link_blocked("bridge", name, False)
    mesh.wait_until(lambda: len(read_texts(mesh, "base")) == 2, 180)
    mesh.wait_until(lambda: mesh.read_cell("base", "far", STATUS) == status, 600, 10)


@expect_miss("journal/bug-weak-readers-behind-ridges.md#open")
def test_relayed_status_reaches_the_repeaters_without_a_sweep(monkeypatch):
    """In a larger store, a repeater's random filter seldom has its range."""
    monkeypatch.setattr(Repair, "add_sweep", lambda *arguments, **options: None)
    delays_s = []
    for seed in (1, 2):
        with monkeypatch.context() as patch:
            mesh = start_crew_mesh(patch, seed)
            for name in REPEATERS:
                mesh.set_link_blocked("bridge", name, True)
            status = mesh.write_cell("far", StatusWrite("at the end"))
            mesh.advance(240)
            assert mesh.read_cell("bridge", "far", STATUS) == status
            for name in REPEATERS:
                mesh.set_link_blocked("bridge", name, False)

            def has_status(mesh=mesh, status=status):
                copy = mesh.read_cell("base", "far", STATUS)
                assert copy in (None, status)
                return copy == status

            delays_s.append(measure_wait_s(mesh, has_status, 300, 10))
    check_limit(delays_s, 120, math.inf)
