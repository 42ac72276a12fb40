"""A row's size must not grow with the time for which a radio has stood still."""

from cellmesh.protocol.cells.rows import POSITION, TELEMETRY, TICK_US, Form
from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.frames import FrameOrigin, Rows
from cellmesh.protocol.wire.row_codec import write_rows


def test_full_row_of_a_stationary_radio_keeps_its_size(ana):
    owner, sizes_bits = ana.state.owner, []
    for now_us in range(0, 2880 * TICK_US, TICK_US):
        owner.write_position(now_us, 45.01, -120.01)
        owner.write_cell(now_us, TELEMETRY, 1)
        owner.acknowledge_cell(POSITION, owner.cells[POSITION])
        row, writer = ana.state.get_row(ana.session.owner, Form.FULL, now_us), BitWriter()
        write_rows(writer, Rows((row,)), FrameOrigin(row.address, 0, now_us, False))
        sizes_bits.append(writer.size_bits)
    assert max(sizes_bits) == max(sizes_bits[:60])
