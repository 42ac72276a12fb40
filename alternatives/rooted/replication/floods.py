"""Under carrier sense, spaces out the floods of one epoch floor or correction.

Every reader of an owner may originate the same item, until the owner's new row has reached it.
"""

from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import Correction, EpochFloor, Item

FIRST_INTERVAL_S = 8
MAX_INTERVAL_S = 45
MEMORY_S = 150


class OwnerFloodLimiter:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._floods: dict[Item, tuple[int, int]] = {}  # (last time, interval until the next)

    def admit_item(self, item: Item, now_us: int) -> bool:
        """Return whether to send or relay `item`. Each flood doubles the interval to the next."""
        if self._state.schedule is not None or not isinstance(item, EpochFloor | Correction):
            return True
        scale_delay_us = self._state.context.scale_delay_us
        since_us = now_us - scale_delay_us(MEMORY_S)
        self._floods = {key: each for key, each in self._floods.items() if each[0] > since_us}
        flooded_us, interval_us = self._floods.get(item, (since_us, 0))
        if now_us < flooded_us + interval_us:
            return False
        interval_us = max(2 * interval_us, scale_delay_us(FIRST_INTERVAL_S))
        self._floods[item] = now_us, min(interval_us, scale_delay_us(MAX_INTERVAL_S))
        return True
