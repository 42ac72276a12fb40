"""A reader shows the last status of an owner that has stopped or died."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.cells.owner import MAX_PARENT_COUNT
from cellmesh.protocol.cells.rows import STATUS, Form
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.effects import CellAcknowledged, OwnerGone
from cellmesh.protocol.entries import CellWrite, Session
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.interface import CellView, OwnerState
from cellmesh.protocol.values import CellKind
from cellmesh.protocol.wire.frames import Update
from tests.support.frame_loss import drop_frames

LAST_STATUS = "need help"


def list_entry_types(frame):
    return [type(item.content) for item in frame.items if isinstance(item, Update)]


def record_shown_values(mesh, reader):
    values = []
    mesh.get_host(reader).effects_observer = lambda _, effects: values.extend(
        copy.value for copy in effects.shown_copies
    )
    return values


def stop_after_status(mesh):
    copy = mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.wait_until(lambda: mesh.read_cell("ridge", "ana", copy.kind) == copy, 60)
    mesh.apply_action("shutdown", ["ana"])


def wait_until_gone(mesh, timeout_s):
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").state is OwnerState.GONE, timeout_s)


def test_notice_brings_the_last_status_to_a_reader_without_repair(start_mesh, monkeypatch):
    mesh = start_mesh()
    values = record_shown_values(mesh, "ben")
    monkeypatch.setattr(Repair, "receive_digest", lambda *arguments: None)
    mesh.set_link_blocked("ana", "ben", True)
    mesh.apply_action("partition", ["ben"])
    mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.advance(40)
    mesh.apply_action("heal")
    stop_after_status(mesh)
    wait_until_gone(mesh, 120)
    assert LAST_STATUS in values


def test_reader_requests_the_last_status_until_it_arrives(start_mesh, monkeypatch):
    mesh = start_mesh()
    values = record_shown_values(mesh, "ben")
    monkeypatch.setattr(Repair, "add_digests", lambda *arguments: None)
    loss_end_us = mesh.now_us + 50_000_000
    drop_frames(
        monkeypatch,
        lambda frame, _: mesh.now_us < loss_end_us and CellWrite in list_entry_types(frame),
        mesh.get_index("ben"),
    )
    mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.advance(15)
    stop_after_status(mesh)
    wait_until_gone(mesh, 120)
    assert LAST_STATUS in values


def test_gone_report_says_that_the_last_status_is_missing_until_it_arrives(start_mesh, monkeypatch):
    mesh = start_mesh()
    loss_end_us = mesh.now_us + 300 * SECOND_US
    drop_frames(
        monkeypatch,
        lambda frame, _: mesh.now_us < loss_end_us and CellWrite in list_entry_types(frame),
        mesh.get_index("ben"),
    )
    stop_after_status(mesh)
    wait_until_gone(mesh, 200)
    view = mesh.get_owner("ben", "ana")
    assert (view.has_shut_down, view.is_last_write_missing) == (True, True)
    mesh.wait_until(lambda: not mesh.get_owner("ben", "ana").is_last_write_missing, 600)
    assert mesh.get_owner("ben", "ana").last_known[CellKind.STATUS].copy.value == LAST_STATUS


def test_returning_reader_shows_the_last_status(start_mesh):
    mesh = start_mesh()
    values = record_shown_values(mesh, "ben")
    mesh.apply_action("partition", ["ben"])
    stop_after_status(mesh)
    mesh.advance(300)
    mesh.apply_action("heal")
    wait_until_gone(mesh, 120)
    assert LAST_STATUS in values


@pytest.mark.parametrize("restart_count", [0, 1])
def test_owners_that_stop_soon_after_a_wipe_are_gone_once(start_mesh, restart_count):
    owners = [f"radio-{index}" for index in range(6)]
    mesh, events = start_mesh(("ben", *owners), duration_s=1500), []
    mesh.get_host("ben").effects_observer = lambda _, effects: events.extend(effects.events)
    for owner in owners:
        for action in ("crash", "start") * restart_count:
            mesh.apply_action(action, [owner])
        mesh.advance(60)
        for action in ("crash", "wipe", "start"):
            mesh.apply_action(action, [owner])
        mesh.write_cell(owner, StatusWrite(LAST_STATUS))
        mesh.apply_action("shutdown", [owner])
        mesh.advance(120)
        assert mesh.get_owner("ben", owner).state is OwnerState.GONE
        assert events.count(OwnerGone(mesh.get_index(owner))) == 1


def test_status_that_arrives_after_the_gone_report_is_shown(start_mesh, monkeypatch):
    mesh = start_mesh()
    values = record_shown_values(mesh, "ben")
    with monkeypatch.context() as patch:
        reader = mesh.get_index("ben")
        drop_frames(patch, lambda frame, _: CellWrite in list_entry_types(frame), reader)
        stop_after_status(mesh)
        wait_until_gone(mesh, 960)
    mesh.advance(120)
    assert LAST_STATUS in values
    assert mesh.get_owner("ben", "ana").state is OwnerState.GONE
    assert mesh.finish().violations == []


def test_reader_that_returns_after_the_timeout_shows_the_last_status(start_mesh):
    mesh = start_mesh(duration_s=1800)
    values = record_shown_values(mesh, "ben")
    mesh.apply_action("partition", ["ben"])
    mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.advance(60)
    mesh.apply_action("crash", ["ana"])
    mesh.advance(1000)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: LAST_STATUS in values, 300)
    assert mesh.get_owner("ben", "ana").state is OwnerState.GONE
    assert mesh.finish().violations == []


@pytest.mark.parametrize("restart_count", [0, 1])
@pytest.mark.parametrize("has_earlier_status", [False, True])
def test_status_is_shown_if_a_later_session_never_republishes_it(
    ana, ben, has_earlier_status, restart_count
):
    address = ana.session.owner
    key = ("cell", address, STATUS)
    ben.merge_entries(ana.session)
    ben.state.merge_rows([ana.state.get_row(address, Form.FULL, 0)], ben.now_us)
    if has_earlier_status:
        ana.state.owner.write_cell(0, STATUS, "all clear")
        ben.merge_entries(ana.state.store.get_entry(key))
    for _ in range(restart_count):
        ana = ana.boot_successor()
    expected = ana.state.owner.write_cell(0, STATUS, LAST_STATUS)
    ben.now_us = 300 * SECOND_US
    ben.merge_entries(ana.boot_successor().session, created_us=120 * SECOND_US)
    ben.merge_entries(ana.state.store.get_entry(key), created_us=60 * SECOND_US)
    assert ben.state.replica.get_cells(address, ben.now_us)[STATUS].copy == expected


def test_status_is_acknowledged_only_once_its_session_is_held(ana):
    """A node with a higher epoch of this owner stores the status, but cannot show it."""
    expected = CellAcknowledged(ana.state.owner.write_cell(0, STATUS, LAST_STATUS))
    ana.state.acknowledge_entry(ana.state.store.get_entry(("cell", ana.session.owner, STATUS)))
    assert expected not in ana.take_events()
    ana.state.acknowledge_entry(ana.session)
    assert expected in ana.take_events()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-last-status-not-shown.md"
)
def test_reader_that_boots_after_the_stop_shows_the_last_status(start_mesh):
    mesh = start_mesh()
    values = record_shown_values(mesh, "ben")
    mesh.apply_action("crash", ["ben"])
    stop_after_status(mesh)
    mesh.advance(60)
    mesh.apply_action("start", ["ben"])
    mesh.advance(400)
    assert LAST_STATUS in values


def test_reader_that_boots_after_the_stop_lists_the_last_status_as_unverified(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("crash", ["ben"])
    stop_after_status(mesh)
    mesh.advance(60)
    mesh.apply_action("start", ["ben"])
    mesh.advance(400)
    view = mesh.get_owner("ben", "ana")
    assert (view.state, view.cells) == (OwnerState.GONE, {})
    assert view.last_known[CellKind.STATUS].copy.value == LAST_STATUS


def test_cells_that_a_gone_report_removed_are_last_known(start_mesh):
    mesh = start_mesh()
    stop_after_status(mesh)
    wait_until_gone(mesh, 120)
    view = mesh.get_owner("ben", "ana")
    assert (view.cells, view.has_shut_down, view.is_last_write_missing) == ({}, True, False)
    status = view.last_known[CellKind.STATUS]
    assert (status.copy.value, status.value_age_us > 0) == (LAST_STATUS, True)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ben"])
    mesh.advance(300)
    view = mesh.get_owner("ben", "ana")
    assert (view.cells, view.has_shut_down, view.is_reader_isolated) == ({}, True, False)
    assert view.last_known[CellKind.STATUS] == CellView(status.copy, None)


def test_gone_report_tells_silence_and_isolation_from_a_shutdown(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("crash", ["ana"])
    wait_until_gone(mesh, 1000)
    view = mesh.get_owner("ben", "ana")
    assert (view.has_shut_down, view.is_reader_isolated) == (False, False)
    mesh.apply_action("crash", ["ridge", "cho"])
    mesh.advance(400)
    assert mesh.get_owner("ben", "ana").is_reader_isolated


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize("values", [(LAST_STATUS, "all clear"), ("all clear", LAST_STATUS)])
def test_later_write_of_an_expired_value_is_unverified(ana, ben, values, has_restarted):
    address = ana.session.owner
    key = ("cell", address, STATUS)
    ana.state.owner.write_cell(0, STATUS, values[0])
    ben.merge_entries(ana.state.store.get_entry(key), created_us=0)
    ben.now_us = 1000 * SECOND_US
    ben.state.replica.expire_owners(ben.now_us)
    for value in reversed(values):
        if has_restarted:
            ben.context.flush_deferred_records()
            ben = ben.boot_successor()
        ana = ana.boot_successor()
        expected = ana.state.owner.write_cell(0, STATUS, value)
        ben.merge_entries(ana.state.store.get_entry(key), created_us=DISTANT_PAST_US)
        ben.state.replica.expire_owners(ben.now_us)
        assert ben.state.replica.get_state(address) is OwnerState.GONE
        assert ben.state.replica.list_unverified_copies(address, ben.now_us) == [expected]


def test_status_after_many_missed_boots_is_unverified_once_its_owner_is_silent(ana, ben):
    address, replica = ana.session.owner, ben.state.replica
    key = ("cell", address, STATUS)
    shown = ana.state.owner.write_cell(0, STATUS, "all clear")
    ben.merge_entries(ana.state.store.get_entry(key), created_us=0)
    for _ in range(MAX_PARENT_COUNT + 1):
        ana = ana.boot_successor()
    expected = ana.state.owner.write_cell(0, STATUS, LAST_STATUS)
    ben.merge_entries(ana.state.store.get_entry(key), created_us=DISTANT_PAST_US)
    assert replica.list_unverified_copies(address, ben.now_us) == []
    replica.expire_owners(replica.catch_up_us)
    assert ben.context.effects.changed_owners == [address]
    assert replica.list_unverified_copies(address, replica.catch_up_us) == [expected]
    assert replica.get_cells(address, replica.catch_up_us)[STATUS].copy == shown


@pytest.mark.parametrize("boot_count", [1, 2, 3])
def test_status_of_a_restarted_owner_is_shown_after_its_holder_restarts(start_mesh, boot_count):
    mesh = start_mesh(duration_s=1500)
    values = record_shown_values(mesh, "ben")
    mesh.apply_action("partition", ["ben"])
    for action in ("crash", "start") * boot_count:
        mesh.apply_action(action, ["ana"])
        mesh.advance(1)
    copy = mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.wait_until(lambda: mesh.read_cell("ridge", "ana", copy.kind) == copy, 120)
    mesh.apply_action("crash", ["ana", "ridge", "cho"])
    mesh.apply_action("start", ["ridge", "cho"])
    mesh.apply_action("heal")
    mesh.advance(500)
    assert LAST_STATUS in values
    assert mesh.finish().violations == []


def test_earlier_session_is_not_shown_below_the_epoch_from_before_the_boot(ana, ben):
    address = ana.session.owner
    ben.merge_entries(ana.boot_successor().session)
    ben.context.flush_deferred_records()
    ben, ana = ben.boot_successor(), ana.boot_successor({})
    ana.state.owner.write_cell(0, STATUS, LAST_STATUS)
    write = ana.state.store.get_entry(("cell", address, STATUS))
    ana.merge_entries(ben.state.sessions.get_session(address))
    ben.merge_entries(ana.session)
    ben.state.merge_rows([ana.state.get_row(address, Form.FULL, 0)], ben.now_us)
    ben.merge_entries(write)
    assert ben.state.replica.get_state(address) is OwnerState.ALIVE
    assert STATUS not in ben.state.replica.get_cells(address, ben.now_us)


@pytest.mark.parametrize("has_moved", [False, True])
@pytest.mark.parametrize("partition", [["ben"], ["ana", "cho"]], ids=["reader", "owner"])
def test_evidence_that_withdraws_a_gone_report_brings_the_last_cells(
    start_mesh, partition, has_moved
):
    mesh = start_mesh(duration_s=2100)
    position = mesh.write_cell("ana", PositionWrite(45.001, -120.001))
    mesh.write_cell("ana", StatusWrite("all clear"))
    mesh.advance(60)
    mesh.apply_action("partition", partition)
    mesh.advance(600)
    if has_moved:
        position = mesh.write_cell("ana", PositionWrite(45.003, -120.002))
    copies = position, mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.advance(90)
    mesh.apply_action("crash", ["ana"])
    wait_until_gone(mesh, 300)
    mesh.apply_action("heal")
    mesh.advance(180)
    assert tuple(mesh.read_cell("ben", "ana", copy.kind) for copy in copies) == copies
    assert mesh.finish().violations == []


def test_second_gone_report_passes_on_a_status_that_no_row_vouched_for(ana, ben):
    address, replica = ana.session.owner, ben.state.replica
    expected = ana.state.owner.write_cell(0, STATUS, LAST_STATUS)
    ben.merge_entries(ana.session)
    replica.note_evidence([address], 60 * SECOND_US, 60 * SECOND_US)
    ben.now_us = 1000 * SECOND_US
    replica.expire_owners(ben.now_us)
    replica.note_evidence([address], 600 * SECOND_US, ben.now_us)
    ben.merge_entries(ana.state.store.get_entry(("cell", address, STATUS)), created_us=0)
    assert replica.get_state(address) is OwnerState.CATCHING_UP
    replica.expire_owners(1500 * SECOND_US)
    assert replica.get_state(address) is OwnerState.GONE
    assert expected in ben.context.effects.shown_copies


def test_republished_status_is_shown_after_its_holder_restarts(ana, ben):
    address = ana.session.owner
    key = ("cell", address, STATUS)
    ana.state.owner.write_cell(0, STATUS, "all clear")
    ben.merge_entries(ana.state.store.get_entry(key), created_us=0)
    ana.state.owner.write_cell(0, STATUS, LAST_STATUS)
    ben.now_us = 300 * SECOND_US
    ben.merge_entries(ana.boot_successor().state.store.get_entry(key), created_us=DISTANT_PAST_US)
    assert ben.state.replica.get_cells(address, ben.now_us)[STATUS].copy.value == LAST_STATUS


@pytest.mark.parametrize(
    ("lost_sequence", "created_us", "is_shown"),
    [(1, SECOND_US, True), (2, SECOND_US, False), (1, 0, False)],
)
def test_status_under_the_epoch_of_a_lost_session_is_shown_or_unverified(
    ana, ben, lost_sequence, created_us, is_shown
):
    address, replica = ana.session.owner, ben.state.replica
    lost = Session(address, ana.session.epoch, ana.session.session_id - 1)
    ben.merge_entries(CellWrite(lost, STATUS, lost_sequence, "all clear", 1), created_us=0)
    copy = ana.state.owner.write_cell(0, STATUS, LAST_STATUS)
    ben.merge_entries(ana.state.store.get_entry(("cell", address, STATUS)), created_us=created_us)
    assert (replica.get_cells(address, ben.now_us)[STATUS].copy == copy) == is_shown
    copies = replica.list_unverified_copies(address, ben.now_us + replica.catch_up_us)
    assert copies == ([] if is_shown else [copy])


def test_last_position_is_shown_after_its_holders_restart(start_mesh):
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("partition", ["ben"])
    copy = mesh.write_cell("ana", PositionWrite(45.003, -120.002))
    mesh.wait_until(lambda: mesh.read_cell("ridge", "ana", copy.kind) == copy, 120)
    mesh.apply_action("crash", ["ana", "ridge", "cho"])
    mesh.apply_action("start", ["ridge", "cho"])
    mesh.apply_action("heal")
    mesh.advance(500)
    assert mesh.read_cell("ben", "ana", copy.kind) == copy
