"""The last writes of a radio that loses every report slot still reach its readers."""

from cellmesh.node.writes import TelemetryWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import TELEMETRY, TICK_US, Form
from cellmesh.protocol.gossip.reporter import Reporter
from cellmesh.protocol.values import CellKind, pack_telemetry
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


def test_repeats_of_an_earlier_row_do_not_postpone_the_window(ana):
    reporter, address = Reporter(ana.context, ana.grid, ana.state), ana.context.address
    ana.state.owner.write_cell(0, TELEMETRY, pack_telemetry(50, 20))
    earlier_row = ana.state.get_row(address, Form.FULL, 0)
    ana.state.owner.write_cell(3 * TICK_US, TELEMETRY, pack_telemetry(7, 40))
    reporter.unechoed_row = reporter.choose_row(3 * TICK_US)
    ana.state.replica.note_evidence((address + 1,), 3 * TICK_US, 3 * TICK_US)
    reporter.relayed_row_count = 10
    reporter.note_echo(earlier_row)
    assert reporter.needs_window(3 * TICK_US)
