"""Loss of chosen frames, as if another sender always shared their slots."""

from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.sync.framing import Framer
from cellmesh.protocol.wire.frames import Update


def drop_frames(monkeypatch, is_dropped, receiver=None):
    """Make `receiver`, or every node, refuse the frames for which `is_dropped(frame, grid)`."""
    open_payload = Framer.open_payload

    def open_kept_payload(framer, request_us, payload):
        frame = open_payload(framer, request_us, payload)
        if frame is None or receiver not in (None, framer._context.address):
            return frame
        return None if is_dropped(frame, framer._grid) else frame

    monkeypatch.setattr(Framer, "open_payload", open_kept_payload)


def list_cell_kinds(frame):
    """Return the kinds of the cells that `frame` carries outside its rows."""
    contents = (item.content for item in frame.items if isinstance(item, Update))
    return [each.kind for each in contents if isinstance(each, Cell)]
