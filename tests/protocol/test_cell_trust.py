"""What a reader shows of a recording, and of a cell that another member has forged."""

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.core.records import STATUS, Cell
from cellmesh.protocol.values import CellKind
from tests.support.open_bugs import PromiseMissedError, expect_miss


@pytest.mark.parametrize("readers", [["ben"], ["ben", "cho"]], ids=str)
@expect_miss("journal/bug-replay-shows-old-value.md")
def test_wiped_readers_show_no_replayed_status(start_mesh, readers):
    """They have the inputs of readers that were wiped at the time of the recording."""
    mesh = start_mesh(duration_s=1500)
    frames = mesh.capture_frames()
    for action in ("crash", "start"):  # A new session sends whole rows.
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", StatusWrite("old"))
    mesh.advance(240)
    mesh.capture_frames()
    mesh.write_cell("ana", StatusWrite("new"))
    mesh.advance(120)
    for action in ("partition", "crash", "wipe", "start"):
        mesh.apply_action(action, readers)
    mesh.advance(1)
    offset_us = mesh.now_us - frames[0].start_us
    for frame in frames:
        mesh.advance_to(frame.end_us + offset_us)
        for reader in readers:
            mesh.inject_frame(reader, frame.payload)
    mesh.advance(180)
    replayed = mesh.read_cell("ben", "ana", CellKind.STATUS)
    mesh.apply_action("heal")

    def shows_current_status():
        copy = mesh.read_cell("ben", "ana", CellKind.STATUS)
        return copy is not None and copy.value == "new"

    mesh.wait_until(shows_current_status, 120)
    if replayed is not None:
        assert replayed.value == "old"
        raise PromiseMissedError(f"{replayed=}")


@expect_miss("journal/promise-review.md: a member can forge cells")
def test_reader_shows_no_status_that_another_member_has_forged(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("crash", ["ana"])
    forger = mesh.get_node("ridge")
    stamp = forger._state.clock.compute_stamp(forger._now_us, 1)
    forged = Cell(mesh.get_index("ana"), STATUS, stamp, "forged")
    forger._state.merge_record(forged, forger._now_us, forger._now_us)
    mesh.advance(300)
    copy = mesh.read_cell("ben", "ana", CellKind.STATUS)
    findings = {(each.kind, each.owner) for each in mesh.finish().violations}
    assert findings <= {("unstored_value", "ana"), ("late_gone", "ana")}
    if copy is not None:
        assert copy.value == "forged"
        raise PromiseMissedError(f"{copy=}")
