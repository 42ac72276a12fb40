"""How a call for help gets to a relay while a storm of other messages fills the windows.

Its sender also tries two report slots in each round. If no relay echoes it, the radios that have
overheard it try too: their links to the relays fade independently of the sender's.
"""

import numpy as np

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.recipients import is_direct
from cellmesh.protocol.core.records import Key, Message, Record, is_urgent
from cellmesh.protocol.core.store import RecordStore

URGENT_SLOT_COUNT = 2
EAGER_ATTEMPT_COUNT = 6  # So many successive rounds have an attempt.
ECHO_ROUNDS = 1.5  # A captured call has mostly had its echo by then.
# About ten radios overhear a frame that no relay captures. Those with the best links repeat it.
CARRIER_MARGINS_DB = (8, 28)
CARRIER_PROBABILITIES = (0.03, 0.4)
MAX_CALL_AGE_US = 120 * SECOND_US  # Then repair has taken over.


def list_predecessors(store: RecordStore, record: Record, now_us: int) -> list[Message]:
    """Return the recent messages that the readers of `record` must have first, newest first."""
    messages = []
    while isinstance(record, Message) and record.links:
        previous = store.rings[record.owner].get(record.links[0])
        if previous is None:
            break
        # Without a receipt, a direct message may still be queued at a distant relay.
        max_age_us = GONE_TIMEOUT_US if is_direct(previous.recipient) else MAX_CALL_AGE_US
        if store.get_created_us(previous) < now_us - max_age_us:
            break
        if previous.body is not None and not store.has_receipt(previous):
            messages.append(previous)
        record = previous
    return messages


class UrgentCalls:
    def __init__(self, context: NodeContext, grid: SlotGrid, state: NodeState) -> None:
        self._rng = context.rng
        self._state = state
        self._echo_timeout_us = round(ECHO_ROUNDS * grid.round_us)
        self._carried: dict[Key, tuple[Record, int]] = {}  # With the time of its first frame.
        self.margin_db = 0.0  # Of this radio's best link to a repeater.
        self.attempt_count = 0  # In windows, since the last echo of an own record.

    def has_own_call(self) -> bool:
        return any(map(is_urgent, self._state.unacknowledged.values()))

    def has_call(self) -> bool:
        return bool(self._carried) or self.has_own_call()

    def get_probability(self) -> float:
        """It falls with the failed attempts, so that many calls cannot jam each other."""
        ratio = EAGER_ATTEMPT_COUNT / max(EAGER_ATTEMPT_COUNT, self.attempt_count)
        return ratio**2 * self.has_own_call()

    def note_overheard_call(self, record: Record, now_us: int) -> None:
        """Take an urgent record that is new here, from a frame of its owner outside the turns."""
        self._carried[record.key] = (record, now_us)

    def note_echo(self, record: Record) -> None:
        self._carried.pop(record.key, None)

    def draw_carried_records(self, now_us: int) -> list[Record]:
        """Return the overheard call to repeat now, if any, and then its predecessors."""
        for key, (record, heard_us) in list(self._carried.items()):
            if (age_us := now_us - heard_us) > MAX_CALL_AGE_US:
                del self._carried[key]
            elif age_us > self._echo_timeout_us:
                decay = min(1, 4 * self._echo_timeout_us / age_us) ** 2
                probability = np.interp(self.margin_db, CARRIER_MARGINS_DB, CARRIER_PROBABILITIES)
                if self._rng.random() < probability * decay:
                    return [record, *list_predecessors(self._state.store, record, now_us)]
        return []
