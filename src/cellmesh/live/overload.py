"""Warns when the machine is too slow for its mesh. See journal/release-check.md."""

import logging

from cellmesh.client.model import TransmissionCounts

WINDOW_FRAME_COUNT = 500
MAX_LATE_SHARE = 0.2  # Of a window's frames. An idle machine shifts up to 8%.

_logger = logging.getLogger(__name__)


class OverloadMonitor:
    """Logs only a change. An overload ends at half of `MAX_LATE_SHARE`."""

    def __init__(self, speed: float) -> None:
        self._speed = speed
        self._frame_count = self._late_count = 0
        self._is_overloaded = False

    def note_report(self, previous: TransmissionCounts, counts: TransmissionCounts) -> None:
        late_count = counts.shifted + counts.dropped - previous.shifted - previous.dropped
        self._late_count += late_count
        self._frame_count += late_count + counts.on_time - previous.on_time
        if self._frame_count < WINDOW_FRAME_COUNT:
            return
        late_share = self._late_count / self._frame_count
        detail = f"{late_share:.0%} of the last {self._frame_count} frames were sent late"
        self._frame_count = self._late_count = 0
        if not self._is_overloaded and late_share > MAX_LATE_SHARE:
            self._is_overloaded = True
            _logger.warning(
                "this machine is too slow for the mesh at speed %g: %s, so more are lost than the "
                "radio model predicts; lower --speed, free some cores, or use --machines",
                self._speed,
                detail,
            )
        elif self._is_overloaded and late_share < MAX_LATE_SHARE / 2:
            self._is_overloaded = False
            _logger.warning("this machine is fast enough again: %s", detail)
