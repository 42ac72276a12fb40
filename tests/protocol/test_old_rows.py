"""The row of a radio that was off for long, and has written nothing since."""

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.records import TELEMETRY
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.values import pack_telemetry
from cellmesh.protocol.wire.frame_codec import decode_items
from cellmesh.protocol.wire.frames import Rows


@pytest.mark.parametrize("off_s", [0, 1980, 11 * 3600, 64 * 3600])
def test_full_row_fits_into_a_report(ana, off_s):
    ana.timeline.advance(60)
    ana.write_status("ok")
    ana.state.write_cell(TELEMETRY, pack_telemetry(80, 25), ana.now_us)
    ana.write_position(45.05)
    disk = ana.take_snapshot()
    ana.timeline.now_us += off_s * 1_000_000
    ana.boot(disk)
    item, body = (
        Rows((ana.state.get_row(ana.address, Form.FULL, 0),)),
        ana.create_body(SlotKind.REPORT),
    )
    assert body.add_item(item)
    assert decode_items(ana.context.network, body.origin, body.writer.to_bytes()) == (item,)
