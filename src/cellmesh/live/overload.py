"""Detects that a machine is too slow for its live mesh. See journal/slow-host.md."""

import asyncio
import logging

from cellmesh.client.model import TransmissionCounts
from cellmesh.live.router import Router

WINDOW_S = 10  # Real time.
MAX_LATE_SHARE = 0.2  # Of the transmissions. An idle machine shifts up to 5%.
MAX_STALLED_SHARE = 0.1  # Of the running nodes.
MIN_LATE_COUNT = 3  # A small mesh has only a few transmissions in a window.
WARNING_WINDOW_COUNT = 2  # One stall, such as a frozen process, affects only one window.
RECOVERY_WINDOW_COUNT = 6

_logger = logging.getLogger(__name__)


class OverloadMonitor:
    def __init__(self, router: Router, speed: float) -> None:
        self.warning: str | None = None  # Set while the mesh is overloaded.
        self._router = router
        self._advice = "use a lower --speed" if speed > 1 else "use more cores or --machines"
        self._counts = TransmissionCounts()
        self._late_window_count = self._timely_window_count = 0  # Consecutive ones.

    async def review_windows(self) -> None:
        while True:
            await asyncio.sleep(WINDOW_S)
            self.review_window()

    def review_window(self) -> None:
        symptoms = list(filter(None, (self._review_transmissions(), self._review_stalls())))
        self._late_window_count = self._late_window_count + 1 if symptoms else 0
        self._timely_window_count = 0 if symptoms else self._timely_window_count + 1
        if self._late_window_count >= WARNING_WINDOW_COUNT:
            was_overloaded = self.warning is not None
            self.warning = (
                f"the host is too slow for this mesh: {', and '.join(symptoms)}. Frames are "
                f"lost, so messages and positions are late; stop other programs, or {self._advice}"
            )
            if not was_overloaded:
                _logger.warning("%s", self.warning)
        elif self.warning and self._timely_window_count >= RECOVERY_WINDOW_COUNT:
            self.warning = None
            _logger.info("the host is no longer too slow for this mesh")

    def _review_transmissions(self) -> str | None:
        previous, self._counts = self._counts, self._router.transmission_counts
        if self._counts.on_time < previous.on_time or self._counts.shifted < previous.shifted:
            previous = TransmissionCounts()  # The channel process has restarted.
        counts = self._counts
        late_count = counts.shifted + counts.dropped - previous.shifted - previous.dropped
        total_count = late_count + counts.on_time - previous.on_time
        if late_count < MIN_LATE_COUNT or late_count <= MAX_LATE_SHARE * total_count:
            return None
        return f"{late_count} of the last {total_count} transmissions missed their time"

    def _review_stalls(self) -> str | None:
        router = self._router
        stalled_nodes, router.stalled_nodes = router.stalled_nodes, set()
        running_count = max(len(stalled_nodes), sum(pid is not None for pid in router.pids))
        if len(stalled_nodes) <= MAX_STALLED_SHARE * running_count:
            return None
        sessions = filter(None, (router.sessions[node] for node in stalled_nodes))
        hosts = ", ".join(sorted({session.host or "this machine" for session in sessions}))
        location = f" (on {hosts})" if hosts else ""
        return f"{len(stalled_nodes)} of {running_count} nodes ran over 1 s late{location}"
