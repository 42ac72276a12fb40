"""Twenty radios under one repeater call for help in the same second."""

from itertools import combinations

from cellmesh.node.writes import EmergencyWrite
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)

CALLERS = [f"crew-{index}" for index in range(20)]
PROMISED_S = 120  # One window for each call takes 100 s.
TOLERATED_S = 600


@expect_miss("journal/bug-simultaneous-calls-collide.md")
def test_twenty_simultaneous_calls_reach_their_repeater_within_two_minutes(tmp_path):
    names = ["ridge", *CALLERS]
    mesh = start_linked_mesh(names, combinations(names, 2), tmp_path, duration_s=1200)
    mesh.advance(300)
    for name in CALLERS:
        mesh.write_cell(name, EmergencyWrite(f"{name} 39.3712 x7Kp, NW gully #4 Qz"))
    wait_s = measure_wait_s(
        mesh, lambda: all(mesh.get_owner("ridge", name).calls for name in CALLERS), TOLERATED_S, 5
    )
    finish_without_violation(mesh)
    check_limit([wait_s], PROMISED_S, TOLERATED_S)
