"""The actions that a node has planned in the current round."""

from collections.abc import Callable

from alternatives.rooted.access.layout import MAX_LATENESS_US
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.context import NEVER_US

Action = Callable[[int], None]


class Agenda:
    def __init__(self, transmitter: Transmitter) -> None:
        self._transmitter = transmitter
        self._times_us: dict[Action, int] = {}
        self.next_us = NEVER_US

    def plan_action(self, time_us: int, action: Action) -> None:
        """An action has one time; planning it again moves it."""
        self._times_us[action] = time_us
        self.next_us = min(self._times_us.values())

    def run_next_action(self, now_us: int) -> None:
        """Skip the action if it has missed its slot or the radio is busy."""
        action = min(self._times_us, key=self._times_us.__getitem__)
        time_us = self._times_us.pop(action)
        self.next_us = min(self._times_us.values(), default=NEVER_US)
        if now_us - time_us <= MAX_LATENESS_US and now_us >= self._transmitter.idle_us:
            action(now_us)

    def clear_actions(self) -> None:
        self._times_us.clear()
        self.next_us = NEVER_US
