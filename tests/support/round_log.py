"""The decoded frames of a running simulation, for tests that follow its rounds."""

from typing import NamedTuple

from cellmesh.protocol.wire.frames import Content, Header, Role
from tests.support.valley import decode_frame

STEP_S = 0.02  # Shorter than the gap between a broadcast and its round.


class LoggedFrame(NamedTuple):
    sender: int
    end_us: int
    header: Header
    content: Content

    @property
    def starts_round(self):
        return self.header.role is Role.BROADCAST and self.header.schedule is not None


class RoundLog:
    def __init__(self, mesh):
        self._mesh = mesh
        self._frames = mesh.capture_frames()

    def take_frames(self):
        """Return the frames that have ended since the last call."""
        network, frames = self._mesh.provisionings[0].network, self._frames[:]
        self._frames.clear()
        return [
            LoggedFrame(each.sender, each.end_us, *decode_frame(network, each.payload)[1:])
            for each in frames
        ]

    def collect_schedules(self, duration_s):
        self.take_frames()
        self._mesh.advance(duration_s)
        return [each.header.schedule for each in self.take_frames() if each.starts_round]

    def finish_round(self, timeout_s=300):
        """Return the frames up to the next broadcast with a schedule, which is the last."""
        frames = []

        def has_broadcast():
            frames.extend(self.take_frames())
            return frames and frames[-1].starts_round

        self._mesh.wait_until(has_broadcast, timeout_s, STEP_S)
        return frames

    def iterate_rounds(self, timeout_s):
        """Yield the result of `finish_round` until the caller stops, or raise `TimeoutError`."""
        deadline_us = self._mesh.now_us + timeout_s * 1_000_000
        while self._mesh.now_us < deadline_us:
            yield self.finish_round()
        raise TimeoutError(f"no round met the condition within {timeout_s=}")
