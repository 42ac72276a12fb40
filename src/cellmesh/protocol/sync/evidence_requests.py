"""A radio that has left the range of many repeaters asks any radio for evidence of all owners.

Its links are then too weak for a peer frame, and for most turns of a relay that it recruits. So the
request and the answer use the windows of the weak radios, at full power. A set of only its sender
is a request. See journal/bug-weak-reader-reports-gone.md.
"""

from collections import deque

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.access.weak_windows import WEAK_WINDOW_ROUNDS, WeakWindows
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US, Presence
from cellmesh.protocol.sync.absences import MIN_ABSENCE_LAPS
from cellmesh.protocol.sync.framing import Frame
from cellmesh.protocol.sync.liveness import Liveness, build_own_set
from cellmesh.protocol.sync.vouching import MIN_GAIN_US, STALE_AGE_US
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LivenessSet

MAX_REQUEST_COUNT = 16  # For each absence. At 3 dB, about one in five gets an answer through.
BUSY_FRAME_COUNT = 8  # In the time of an absence. With as many, the repeaters have failed for all.
SEND_PROBABILITY = 0.5  # In a window. Several radios may have the same request, or its answer.
ANSWER_WINDOW_COUNT = 4  # A request comes once in about so many, and most answers are lost.


class EvidenceRequests:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        presence: Presence,
        liveness: Liveness,
        windows: WeakWindows,
    ) -> None:
        self._context = context
        self._grid = grid
        self._presence = presence
        self._liveness = liveness
        self._windows = windows
        self._absence_us = MIN_ABSENCE_LAPS * grid.turn_interval_us
        self._period_us = WEAK_WINDOW_ROUNDS * grid.round_us
        self._frames_us = deque([DISTANT_PAST_US] * BUSY_FRAME_COUNT, BUSY_FRAME_COUNT)
        self._request_count = 0  # Those that remain.
        self._repeater_us = self._answer_deadline_us = DISTANT_PAST_US
        self._request_us = 0  # No request is sent before this.
        self._has_stale_evidence = False

    def note_frame(self, frame: Frame, now_us: int) -> None:
        sender = frame.origin.sender
        self._frames_us.append(now_us)
        if sender in self._grid.initial_colours:
            self._repeater_us, self._has_stale_evidence = now_us, False
            self._request_count = MAX_REQUEST_COUNT
            return
        for span in (item.span for item in frame.items if type(item) is LivenessSet):
            if len(span) > 1:
                self._answer_deadline_us, self._request_us = DISTANT_PAST_US, now_us + MIN_GAIN_US
            elif span.start == sender:
                self._request_us = max(self._request_us, now_us + self._period_us * 3 // 2)
                if now_us < self._repeater_us + self._absence_us and not self._context.is_repeater:
                    duration_us = ANSWER_WINDOW_COUNT * self._period_us + self._grid.round_us
                    self._answer_deadline_us = now_us + duration_us

    def review_evidence(self, was_dense: bool, now_us: int) -> None:
        """`was_dense`: this node heard many repeaters before it last lost them."""
        since_us = now_us - self._absence_us
        self._has_stale_evidence = (
            was_dense
            and not (self._context.is_repeater or self._grid.are_turns_limited)
            and max(self._repeater_us, self._frames_us[0]) < since_us
            and any(
                now_us - GONE_TIMEOUT_US < each < now_us - STALE_AGE_US
                for each in self._presence.heard_us
            )
        )

    def find_window(self, first_slot: int, now_us: int) -> int | None:
        return self._grid.find_slot(SlotKind.WINDOW, first_slot) if self._is_due(now_us) else None

    def draw_access(self, slot: int, now_us: int) -> bool:
        is_due = self._is_due(now_us) and self._windows.is_kept(slot)
        return is_due and self._context.rng.random() < SEND_PROBABILITY

    def fill_window(self, body: FrameBody, now_us: int) -> None:
        if now_us < self._answer_deadline_us:
            self._liveness.add_window_set(body, now_us)
        else:
            self._request_count -= 1
            self._request_us = now_us + self._period_us * 3 // 2  # The next window is the answer's.
            body.add_item(build_own_set(body))

    def _is_due(self, now_us: int) -> bool:
        return now_us < self._answer_deadline_us or (
            self._has_stale_evidence and self._request_count > 0 and now_us >= self._request_us
        )
