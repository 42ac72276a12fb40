"""Loss of chosen frames, as if another sender always shared their slots."""

from cellmesh.protocol.wire.envelope import Envelope


def drop_frames(monkeypatch, is_dropped):
    """Make every node refuse the frames for which `is_dropped(frame, grid)` is true."""
    open_frame = Envelope.open_frame

    def open_kept_frame(envelope, request_us, payload):
        frame = open_frame(envelope, request_us, payload)
        return None if frame is None or is_dropped(frame, envelope._grid) else frame

    monkeypatch.setattr(Envelope, "open_frame", open_kept_frame)
