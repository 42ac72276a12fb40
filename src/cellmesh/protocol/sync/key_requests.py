"""How a node that has just booted asks a mesh whose frames it cannot open for the network key.

It has no clock yet, and so sends nothing else. It times the request by the clock in those frames'
headers, but does not adopt that, because it is not authenticated.
"""

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import NEVER_US, NodeContext
from cellmesh.protocol.effects import Purpose, Transmission
from cellmesh.protocol.wire.envelope import Header, has_clock_header, read_clock_slot, seal_frame

MIN_WINDOW_COUNT = 2  # From which a request draws its own. The count doubles with each one heard.
MAX_WINDOW_COUNT = 64
MAX_SLOT = 1 << 44  # Half of what a header holds, so the request's slot fits into one.


class KeyRequester:
    def __init__(self, context: NodeContext, grid: SlotGrid, announcement_key: bytes) -> None:
        self._context = context
        self._grid = grid
        self._announcement_key = announcement_key
        self._offset_us: int | None = None  # The heard clock minus the monotonic one.
        self._slot = 0  # Of the next request.
        self._window_count = MIN_WINDOW_COUNT
        self._earliest_us = 0
        self.due_us = NEVER_US

    def note_unopened_frame(self, payload: bytes, request_us: int, now_us: int) -> None:
        """A corrupt frame prompts no request: a later one must be in a slot of the same clock."""
        grid, offset_us = self._grid, self._offset_us
        if offset_us is not None and self.due_us == NEVER_US:
            slot = grid.find_next_slot(
                request_us + offset_us + grid.airtimes_us[SlotKind.REPORT] // 2
            )
            if abs(grid.get_start_us(slot - 1) - offset_us - request_us) < (
                grid.get_deadline_us(slot) - grid.get_start_us(slot)
            ):
                earliest_us = max(self._earliest_us, now_us + grid.round_us // 2)
                skip_count = self._context.rng.randrange(self._window_count)
                first_slot = grid.find_next_slot(earliest_us + offset_us)
                self._slot = grid.find_slot(SlotKind.WINDOW, first_slot, skip_count)
                self.due_us = grid.get_start_us(self._slot) - offset_us
        if has_clock_header(payload) and read_clock_slot(payload) < MAX_SLOT:
            self._offset_us = grid.get_start_us(read_clock_slot(payload)) - request_us

    def postpone_request(self, now_us: int) -> None:
        """Call this at any request or announcement. One answer serves all who hear it."""
        self.due_us, self._earliest_us = NEVER_US, now_us + self._grid.turn_interval_us

    def note_request(self, now_us: int) -> None:
        self._window_count = min(2 * self._window_count, MAX_WINDOW_COUNT)
        self.postpone_request(now_us)

    def create_transmission(self) -> Transmission:
        context = self._context
        header = Header(True, context.address, context.session_id, self._slot)
        payload = seal_frame(self._announcement_key, header, b"")
        power_dbm = context.provisioning.max_tx_power_dbm
        return Transmission(payload, power_dbm, {Purpose.OVERHEAD: len(payload)})
