"""The root's watch for collisions in the message windows.

The number of windows follows the messages that arrive. Where few repeaters listen, many senders in
one window yield no message at all, so the root also counts the windows that it senses as busy
without decoding a frame. See journal/missing-messages.md.
"""

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.layout import MESSAGE_SLOT_COUNT, Layout
from alternatives.rooted.context import NodeContext
from alternatives.rooted.mesh_size import is_large_mesh


class WindowMonitor:
    def __init__(self, context: NodeContext, agenda: Agenda) -> None:
        self._context = context
        self._agenda = agenda
        self._samples_us: list[int] = []  # Still to be taken in this round.
        self._busy_us: list[int] = []  # The samples that no decoded frame explains.
        self._past_collision_count = 0
        self.is_sensing = False

    @property
    def collision_count(self) -> int:
        """The number of this round's windows with a collision."""
        return len(self._busy_us)

    def begin_round(self, layout: Layout) -> None:
        """In a large mesh, other repeaters capture most of what the root cannot decode."""
        self._past_collision_count, self._busy_us = self.collision_count, []
        if not is_large_mesh(self._context.network):
            slots = range(layout.message_slot, layout.slot_count, MESSAGE_SLOT_COUNT)
            self._samples_us = [layout.get_slot_start_us(n) + layout.slot_us // 2 for n in slots]
            self._plan_sample()

    def take_past_collision_count(self) -> int:
        """Return the previous round's `collision_count`, once."""
        count, self._past_collision_count = self._past_collision_count, 0
        return count

    def note_frame(self, start_us: int, arrival_us: int) -> None:
        self._busy_us = [each for each in self._busy_us if not start_us <= each <= arrival_us]

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        if is_busy:
            self._busy_us.append(now_us)
        self._plan_sample()

    def _plan_sample(self) -> None:
        if self._samples_us:
            self._agenda.plan_action(self._samples_us.pop(0), self._begin_sensing)

    def _begin_sensing(self, now_us: int) -> None:
        self._context.effects.sense_carrier = self.is_sensing = True
