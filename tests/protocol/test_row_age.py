"""A row's size must not grow with the time for which a radio has stood still."""

from cellmesh.protocol.core.records import TELEMETRY
from cellmesh.protocol.core.rows import TICK_MS, Form
from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.frames import FrameOrigin, Rows
from cellmesh.protocol.wire.row_codec import write_rows


def test_full_row_of_a_stationary_radio_keeps_its_size(ana, timeline):
    sizes_bits = []
    for _ in range(2880):
        ana.write_position(45.01)
        ana.state.write_cell(TELEMETRY, 1, ana.now_us)
        row, writer = ana.state.get_row(ana.address, Form.FULL, ana.now_us), BitWriter()
        write_rows(writer, Rows((row,)), FrameOrigin(row.address, 0, ana.mesh_us, False))
        sizes_bits.append(writer.size_bits)
        timeline.advance(TICK_MS / 1000)
    assert max(sizes_bits) == max(sizes_bits[:120])
