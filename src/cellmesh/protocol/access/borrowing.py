"""Further turns for a relay with a backlog, by reservation ALOHA on the unclaimed colours.

A relay contends only for a colour in which it heard nothing a lap ago. It then keeps the colour
until its backlog ends or a peer reports the turn lost, so relays seldom collide twice.
"""

from collections import deque
from collections.abc import Container

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import NodeContext

BORROW_PROBABILITY = 0.5  # The best for two relays that contend for one colour.


class TurnBorrower:
    def __init__(self, context: NodeContext, grid: SlotGrid) -> None:
        self._context = context
        self._grid = grid
        self._heard_turns: deque[int] = deque(maxlen=grid.colour_count)
        self._reserved_turns: dict[int, int] = {}  # By colour: the last turn that was borrowed.

    def note_heard_turn(self, slot: int) -> None:
        self._heard_turns.append(self._grid.count_slots(SlotKind.TURN, slot))

    def release_colours(self, colour_mask: int) -> None:
        for colour in [each for each in self._reserved_turns if colour_mask >> each & 1]:
            del self._reserved_turns[colour]

    def borrow_turn(self, slot: int, free_colours: Container[int]) -> bool:
        """Return whether to send in `slot`."""
        grid = self._grid
        turn, colour = grid.count_slots(SlotKind.TURN, slot), grid.get_colour(slot)
        previous_turn = turn - grid.colour_count
        if colour not in free_colours or previous_turn in self._heard_turns:
            return False
        is_reserved = self._reserved_turns.get(colour) == previous_turn
        if is_borrowed := is_reserved or self._context.rng.random() < BORROW_PROBABILITY:
            self._reserved_turns[colour] = turn
        return is_borrowed
