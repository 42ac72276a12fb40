"""Rows name no session, and must never be shown as versions of the wrong one."""

import random

import pytest

from cellmesh.node.writes import PositionWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.binding import SessionTable
from cellmesh.protocol.cells.rows import SUBTICK_BITS, TICK_US, Cell, Form, Row
from cellmesh.protocol.entries import SESSION_ID_MODULUS, Session
from cellmesh.protocol.values import CellKind
from cellmesh.protocol.wire.frames import Rows
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack

OWNERS = range(30)
SESSIONS = [Session(each, 1, random.Random(each).randrange(SESSION_ID_MODULUS)) for each in OWNERS]


def create_table(*sessions):
    table = SessionTable()
    for session in sessions:
        table.set_session(session)
    return table


def create_successor(session):
    return Session(session.owner, session.epoch + 1, session.session_id // 3, session.history_id)


def infer_sessions(reader, sender, salts):
    return [
        reader.infer_session(salt, OWNERS, sender.compute_check(salt, OWNERS)) for salt in salts
    ]


@pytest.mark.parametrize(
    "other",
    [
        Session(7, 1, SESSIONS[7].session_id + 1),
        Session(7, 2, SESSIONS[7].session_id),
        Session(7, 1, SESSIONS[7].session_id, 1),
    ],
    ids=["id", "epoch", "history"],
)
def test_check_differs_only_if_a_listed_owners_session_does(other):
    first, second = create_table(*SESSIONS), create_table(*SESSIONS, other)
    for salt in range(100):
        assert first.compute_check(salt, OWNERS) != second.compute_check(salt, OWNERS)
        assert first.compute_check(salt, OWNERS[8:]) == second.compute_check(salt, OWNERS[8:])


def test_one_missing_session_is_inferred_from_two_frames():
    reader, sender = create_table(*SESSIONS[1:]), create_table(*SESSIONS)
    assert infer_sessions(reader, sender, (1, 2)) == [None, SESSIONS[0]]


def test_one_restart_is_inferred_from_two_frames():
    successor = create_successor(SESSIONS[7])
    reader, sender = create_table(*SESSIONS), create_table(*SESSIONS, successor)
    assert infer_sessions(reader, sender, (1, 2)) == [None, successor]


def test_two_frames_with_one_salt_confirm_no_session():
    """Relays share a slot, so a replay can give a reader two frames with the same equation."""
    sender = create_table(*SESSIONS, create_successor(SESSIONS[7]))
    assert infer_sessions(create_table(*SESSIONS), sender, (1, 1)) == [None, None]


@pytest.mark.parametrize(
    ("held", "actual"),
    [
        (SESSIONS[2:], SESSIONS),
        (SESSIONS, [*SESSIONS, *map(create_successor, SESSIONS[:2])]),
        (SESSIONS[1:], [*SESSIONS, create_successor(SESSIONS[7])]),
        (SESSIONS, [*SESSIONS, create_successor(create_successor(SESSIONS[7]))]),
        (SESSIONS, [*SESSIONS, Session(7, 1, 12345)]),
        ([*SESSIONS, create_successor(SESSIONS[7])], SESSIONS),
    ],
    ids=["two missing", "two owners", "missing and restart", "two restarts", "wipe", "old sender"],
)
def test_no_session_is_inferred_from_any_other_difference(held, actual):
    assert not any(infer_sessions(create_table(*held), create_table(*actual), range(200)))


def send_position(reader, carrier, session, form, point):
    """Send a turn with a current fix of `session`; return the copy that the reader then shows."""
    reader.advance(TICK_US / 1e6)
    slot = reader.wait_for_slot(kind=SlotKind.TURN)
    tick = carrier.grid.get_start_us(slot) // TICK_US
    row = Row(session.owner, form, tick, Cell(tick << SUBTICK_BITS, point), None, (0, 0))
    check = create_table(session).compute_check(slot, [session.owner])
    assert reader.receive_frame(carrier.seal_items(slot, [Rows((row,), check)]))
    return reader.node.get_owner(reader.now_us, session.owner).cells[CellKind.POSITION].copy


@pytest.mark.parametrize("form", [Form.FIX, Form.FULL])
def test_row_is_shown_only_under_its_own_session(start_mesh, form):
    mesh = start_mesh()
    reader, carrier = DetachedNode(mesh, "ben"), ProtocolStack(mesh.get_host("ridge").provisioning)
    old_session = reader.state.sessions.get_session(mesh.get_index("ana"))
    new_session = create_successor(old_session)
    old_copy = send_position(reader, carrier, old_session, form, (10, 10))
    assert old_copy != mesh.read_cell("ben", "ana", CellKind.POSITION)
    assert send_position(reader, carrier, new_session, form, (20, 20)) == old_copy
    send_position(reader, carrier, new_session, form, (20, 20))
    new_copy = send_position(reader, carrier, new_session, form, (20, 20))
    assert (new_copy.epoch, new_copy.session_id) == new_session.order
    assert new_copy.value != old_copy.value
    for _ in range(4):
        assert send_position(reader, carrier, old_session, form, (30, 30)) == new_copy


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
    mesh = start_mesh(duration_s=1500)
    frames, written_copies = mesh.capture_frames(), set()
    for latitude in (45.002, 45.004):
        for action in ("crash", "start"):
            mesh.apply_action(action, ["ana"])
        written_copies.add(mesh.write_cell("ana", PositionWrite(latitude, -120)))
        mesh.advance(150)
        mesh.capture_frames()
    for action in ("partition", "crash", "wipe", "start"):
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
