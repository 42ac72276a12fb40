"""The last writes of a radio that loses every report slot still reach its readers."""

from cellmesh.node.writes import TelemetryWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.values import CellKind
from tests.support.frame_loss import drop_frames
from tests.support.valley import generate_valley, list_nodes, start_valley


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
