"""Replayed rows of an earlier boot yield no outdated version, and none that was never written."""

import pytest

from cellmesh.node.writes import PositionWrite
from cellmesh.protocol.values import CellKind


def record_turns(mesh, frame_count):
    """Return (time, payload) of the next frames in which "ridge" relays a new fix of "ana"."""
    copy, frames = mesh.write_cell("ana", PositionWrite(45.002, -120.002)), []
    mesh.wait_until(lambda: mesh.read_cell("ridge", "ana", CellKind.POSITION) == copy, 60, 0.05)

    def record_frame(time_us, effects):
        if effects.transmission and copy.owner in effects.transmission.row_owners:
            frames.append((time_us, effects.transmission.payload))

    mesh.get_host("ridge").effects_observer = record_frame
    mesh.wait_until(lambda: len(frames) >= frame_count, 120)
    return frames[:frame_count]


@pytest.mark.parametrize("is_reader_restarted", [False, True])
@pytest.mark.parametrize(
    ("frame_count", "previous_uptime_s", "replay_uptime_s"),
    [(1, 3300, 305), (1, 300, 305), (2, 3300, 305), (2, 300, 420), (2, 300, 305)],
)
def test_replayed_rows_of_the_previous_session_are_not_shown(
    start_mesh, frame_count, previous_uptime_s, replay_uptime_s, is_reader_restarted
):
    """The reader has accepted no later frame of the carrier. The replay keeps the intervals."""
    mesh = start_mesh(duration_s=previous_uptime_s + 700)
    mesh.advance(previous_uptime_s - 300)
    mesh.set_link_blocked("ridge", "ben", True)
    frames = record_turns(mesh, frame_count)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ana"])
    replay_us = mesh.now_us + replay_uptime_s * 10**6
    mesh.advance(150)
    current = mesh.write_cell("ana", PositionWrite(45.004, -120.004))
    mesh.advance_to(replay_us - 10**6)
    assert mesh.read_cell("ben", "ana", CellKind.POSITION) == current
    for action in ("partition", "crash", "start") if is_reader_restarted else ():
        mesh.apply_action(action, ["ben"])
    for time_us, payload in frames:
        mesh.advance_to(replay_us + time_us - frames[0][0])
        mesh.inject_frame("ben", payload)
        expected = None if is_reader_restarted else current
        assert mesh.read_cell("ben", "ana", CellKind.POSITION) == expected
    mesh.apply_action("heal")
    mesh.set_link_blocked("ridge", "ben", False)
    assert mesh.finish().violations == []


def test_wiped_reader_shows_only_written_versions_after_a_replay_of_an_old_session(start_mesh):
    """The reader has no wall clock, so it accepts the replay."""
    mesh = start_mesh(duration_s=1500)
    frames, written_copies = mesh.capture_frames(), set()
    for latitude in (45.002, 45.004):
        for action in ("crash", "start"):
            mesh.apply_action(action, ["ana"])
        mesh.write_cell("ana", PositionWrite(latitude, -120))
        mesh.advance(150)
        written_copies.add(mesh.read_cell("ana", "ana", CellKind.POSITION))
        mesh.capture_frames()
    for action in ("partition", "crash", "wipe", "clock_unset", "start"):
        mesh.apply_action(action, ["ben"])
    shown_copies = set()
    mesh.get_host("ben").effects_observer = lambda _, each: shown_copies.update(each.shown_copies)
    offset_us = mesh.now_us + 10**6 - frames[0].start_us
    for frame in frames:
        mesh.advance_to(frame.end_us + offset_us)
        mesh.inject_frame("ben", frame.payload)
    mesh.apply_action("heal")
    violations = mesh.finish().violations
    assert written_copies <= shown_copies
    assert [each for each in violations if each.kind == "unstored_value"] == []
    assert mesh.read_cell("ben", "ana", CellKind.POSITION) == max(written_copies)
