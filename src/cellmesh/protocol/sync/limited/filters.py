"""When a limited node sends filters unprompted. Summaries would cost the relays' airtime."""

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.sync.limited.sweep import SWEEP_PERIOD_US

DELAY_US = SWEEP_PERIOD_US // 9  # Other relays' turns of the same sweep bring most records by then.
ABSENCE_COUNT = 3  # After an absence. A filter or its answers may be lost, or a record hidden.


class FilterTimer:
    def __init__(self) -> None:
        self._remaining_count = 0
        self.due_us = NEVER_US

    def note_missed_turn(self, is_absence: bool, now_us: int) -> None:
        self._remaining_count = max(self._remaining_count, ABSENCE_COUNT if is_absence else 1)
        self.due_us = min(self.due_us, now_us + DELAY_US * (not is_absence))

    def note_send(self, now_us: int) -> None:
        self._remaining_count -= 1
        self.due_us = now_us + 2 * SWEEP_PERIOD_US if self._remaining_count > 0 else NEVER_US
