"""Loss of chosen frames, as if another sender always shared their slots."""

from cellmesh.protocol.wire.envelope import Envelope


def drop_frames(monkeypatch, is_dropped, receiver=None):
    """Make `receiver`, or every node, refuse the frames for which `is_dropped(frame, grid)`."""
    open_frame = Envelope.open_frame

    def open_kept_frame(envelope, request_us, payload):
        frame = open_frame(envelope, request_us, payload)
        if frame is None or receiver not in (None, envelope._context.address):
            return frame
        return None if is_dropped(frame, envelope._grid) else frame

    monkeypatch.setattr(Envelope, "open_frame", open_kept_frame)
