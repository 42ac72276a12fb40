"""The transmissions that a node has planned within the current round."""

import bisect
from collections.abc import Callable

from cellmesh.protocol.context import NEVER_US

Action = Callable[[int], object]  # Takes the current time.


class Agenda:
    def __init__(self) -> None:
        self._actions: list[tuple[int, Action]] = []

    @property
    def next_time_us(self) -> int:
        return self._actions[0][0] if self._actions else NEVER_US

    def add_action(self, time_us: int, action: Action) -> None:
        bisect.insort(self._actions, (time_us, action), key=lambda planned: planned[0])

    def pop_action(self) -> tuple[int, Action]:
        return self._actions.pop(0)

    def clear_actions(self) -> None:
        self._actions.clear()
