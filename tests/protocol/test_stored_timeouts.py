"""A timeout from before a reader's restart waits while that reader is still catching up."""

from cellmesh.protocol.interface import OwnerState

LATE_NAMES = tuple(f"crew-{index}" for index in range(8))


def restart_slowly(start_mesh):
    """Return a mesh whose radios have booted 25 s apart, after "ana" was unheard for 760 s."""
    mesh = start_mesh(("ana", "ben", *LATE_NAMES), duration_s=2000)
    mesh.apply_action("partition", ["ana"])
    mesh.advance(760)
    mesh.apply_action("crash", ["ridge", "ben", *LATE_NAMES])
    mesh.apply_action("start", ["ridge", "ben"])
    for name in LATE_NAMES:
        mesh.advance(25)
        assert mesh.get_owner("ben", "ana").state is OwnerState.CATCHING_UP
        mesh.apply_action("start", [name])
    return mesh


def test_owner_that_is_heard_at_the_end_of_a_cold_start_is_not_reported_gone(start_mesh):
    mesh = restart_slowly(start_mesh)
    mesh.apply_action("heal")
    for _ in range(120):
        mesh.advance(1)
        assert mesh.get_owner("ben", "ana").state is not OwnerState.GONE
    assert mesh.get_owner("ben", "ana").state is OwnerState.ALIVE


def test_silent_owner_is_reported_gone_soon_after_a_cold_start(start_mesh):
    mesh = restart_slowly(start_mesh)
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").state is OwnerState.GONE, 120)


def test_radios_that_return_from_a_gone_report_postpone_no_timeout(start_mesh):
    mesh = start_mesh(("ana", "ben", *LATE_NAMES), duration_s=2600)
    mesh.apply_action("crash", LATE_NAMES)
    mesh.advance(1000)
    mesh.apply_action("crash", ["ana"])
    mesh.advance(760)
    mesh.apply_action("crash", ["ben"])
    mesh.apply_action("start", ["ben"])
    for name in LATE_NAMES:
        mesh.advance(25)
        mesh.apply_action("start", [name])
    assert mesh.get_owner("ben", "ana").state is OwnerState.GONE
