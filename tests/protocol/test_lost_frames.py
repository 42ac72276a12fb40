"""A last write still reaches its readers if every frame of its usual path is lost."""

from cellmesh.node.writes import StatusWrite, TelemetryWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.values import CellKind
from tests.protocol.test_last_status import (
    LAST_STATUS,
    record_shown_values,
    stop_after_status,
    wait_until_gone,
)
from tests.support.frame_loss import drop_frames, list_cell_kinds
from tests.support.valley import generate_valley, list_nodes, start_valley


def test_notice_brings_the_last_status_to_a_reader_without_repair(start_mesh, monkeypatch):
    mesh = start_mesh()
    values = record_shown_values(mesh, "ben")
    monkeypatch.setattr(Repair, "receive_summary", lambda *_: None)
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
    loss_end_us = mesh.now_us + 50 * SECOND_US
    drop_frames(
        monkeypatch,
        lambda frame, _: mesh.now_us < loss_end_us and CellKind.STATUS in list_cell_kinds(frame),
        mesh.get_index("ben"),
    )
    mesh.write_cell("ana", StatusWrite(LAST_STATUS))
    mesh.advance(15)
    stop_after_status(mesh)
    wait_until_gone(mesh, 120)
    assert LAST_STATUS in values


def test_last_telemetry_takes_a_window_if_only_a_successor_repeats_the_heartbeat(monkeypatch):
    mesh = start_valley(generate_valley(40, 4, duration_s=1200))
    reader = list_nodes(mesh, is_repeater=True)[0]
    owner = list_nodes(mesh, is_repeater=False)[1]
    mesh.apply_action("quiet")
    mesh.advance(180)

    def is_full_report(frame, grid):
        rows = [row for item in frame.items for row in getattr(item, "rows", ())]
        has_telemetry = any(row.address == owner and row.telemetry for row in rows)
        return has_telemetry and grid.get_kind(frame.slot) is SlotKind.REPORT

    drop_frames(monkeypatch, is_full_report)
    reporter = mesh.get_node(owner)._gossip.uplink.reporter
    monkeypatch.setattr(reporter, "count_unheard_cycles", lambda now_us: 0)
    copy = mesh.write_cell(owner, TelemetryWrite(7, 40))
    mesh.wait_until(lambda: mesh.read_cell(reader, owner, CellKind.TELEMETRY) == copy, 120)
