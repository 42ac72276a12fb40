"""What a relay sends in its turn, which is gathering, distribution, acknowledgement and repair."""

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.entries import Entry, Receipt, Session
from cellmesh.protocol.gossip.fragments import Fragmenter
from cellmesh.protocol.gossip.liveness import add_liveness_set
from cellmesh.protocol.gossip.queue import GossipQueue, QueuedItem
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.gossip.row_selection import MIN_ROW_SIZE_BITS, RowSelector, count_row_bits
from cellmesh.protocol.gossip.sketches import add_sketch
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.state import ReplicatedState
from cellmesh.protocol.store import HeldEntry
from cellmesh.protocol.wire.frame_codec import FrameBody, encode_entry
from cellmesh.protocol.wire.frames import Fragment, Sketch, Update

BEACON_SIZE_BYTES = 45  # The longest header, the tag, a route, the turn usage and a liveness set.
MIN_ENTRY_SIZE_BITS = 48
DIGEST_COUNT = 1  # In a frame that has no spare room.
MIN_DIGEST_PRIORITY = 0.3
SPARE_DIGEST_COUNT = 4
SKETCH_SHARE = 0.7
MISMATCH_SMOOTHING = 0.1
DENSITY_SMOOTHING = 0.25
TYPICAL_ROW_COUNT = 25


class Relay:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        clock: MeshClock,
        state: ReplicatedState,
        repair: Repair,
        fragmenter: Fragmenter,
    ) -> None:
        self._context = context
        self._clock = clock
        self._state = state
        self._repair = repair
        self._fragmenter = fragmenter
        self._max_entry_size_bytes = grid.sizes_bytes[SlotKind.TURN] - BEACON_SIZE_BYTES
        self.queue = GossipQueue(grid.round_us)
        self.rows = RowSelector(context, grid, state)
        self._mismatch_share = 1.0
        self._densities = [1.0, 0.1]  # Of differences from other relays: in sessions, and in rows.
        repair.start_relaying()

    def spread_entry(self, held: HeldEntry, now_us: int) -> None:
        if isinstance(held.entry, Session) and held.created_us == DISTANT_PAST_US:
            return  # It was solved for, and the readers that lack it can do the same.
        if isinstance(held.entry, Receipt):
            self.queue.remove_item(("message", *held.entry.id))
        for content in self._split_entry(held.entry):
            self.queue.add_item(content, type(held.entry), held.created_us, now_us)

    def offer_entry(self, held: HeldEntry, demand: float, now_us: int) -> None:
        for content in self._split_entry(held.entry):
            self.queue.request_item(content, held.created_us, demand, now_us)

    def fill_turn(self, body: FrameBody, slot: int, has_spare_airtime: bool, now_us: int) -> None:
        """Liveness and new entries go first. Rows and the backlog then get half of the rest each."""
        repair, rng = self._repair, self._context.rng
        add_liveness_set(
            body, self._state.replica.heard_us, self._clock.offset_us, self._context.rng
        )
        recent_items: list[tuple[float, QueuedItem]] = []
        backlog: list[tuple[float, QueuedItem]] = []
        for deficit, item in self.queue.list_due_items(now_us):
            is_recent = now_us - item.created_us < 4 * repair.settle_us
            is_urgent = is_recent and not isinstance(item.content, Session)
            (recent_items if is_urgent else backlog).append((deficit, item))
        self._add_updates(body, recent_items, 0)
        # Rows and digests are of no use to the readers whose sessions differ from this relay's.
        if rng.random() < self._mismatch_share**2:
            self._add_updates(body, backlog, 0)
            add_sketch(body, self._state, False, self._densities[False], rng)
            return
        rows, due_count = self.rows.list_rows(body.free_bits // MIN_ROW_SIZE_BITS, now_us)
        due_bits = count_row_bits(body, rows[:due_count])
        is_idle = has_spare_airtime and 2 * due_bits < body.free_bits and not backlog
        has_sketch = is_idle and rng.random() < SKETCH_SHARE
        if is_idle and not has_sketch:
            repair.add_digests(body, SPARE_DIGEST_COUNT, 0, now_us)
        else:
            repair.add_digests(body, DIGEST_COUNT, MIN_DIGEST_PRIORITY, now_us)
        # The share varies, so that the largest entries fit at times.
        reserved_bits = min(due_bits, rng.randint(0, body.free_bits))
        repair.add_requests(body, (body.free_bits + reserved_bits) // 2)
        repair.add_replies(body, (body.free_bits + reserved_bits) // 2)
        self._add_updates(body, backlog, reserved_bits)
        has_repeats = has_spare_airtime and not has_sketch
        self.rows.add_rows(body, rows if has_repeats else rows[:due_count], slot, now_us)
        if has_sketch:
            add_sketch(body, self._state, True, self._densities[True], rng)

    def note_sketch(self, sketch: Sketch, density: float, is_exact: bool) -> None:
        """Take the result of `merge_sketch`."""
        has_rows = sketch.has_rows
        estimate = self._densities[has_rows]
        sample = density if is_exact else min(max(1.5 * density, estimate), 1)
        self._densities[has_rows] += DENSITY_SMOOTHING * (sample - estimate)
        if not has_rows:
            self.note_session_check(not density, MAX_NODE_COUNT // sketch.stride)

    def note_session_check(self, is_equal: bool, owner_count: int) -> None:
        """Take the result of comparing sessions with those of another relay's frame."""
        weight = MISMATCH_SMOOTHING * (min(1, owner_count / TYPICAL_ROW_COUNT) if is_equal else 1)
        self._mismatch_share += weight * ((not is_equal) - self._mismatch_share)

    def _add_updates(
        self, body: FrameBody, items: list[tuple[float, QueuedItem]], reserved_bits: int
    ) -> None:
        for deficit, item in items:
            if body.free_bits - reserved_bits < MIN_ENTRY_SIZE_BITS:
                break
            update = Update(item.content, item.created_us + self._clock.offset_us)
            if body.add_item(update, None if deficit else Purpose.REPAIR, reserved_bits):
                self.queue.add_exposure(item.content.key, 1)

    def _split_entry(self, entry: Entry) -> list[Entry] | list[Fragment]:
        if len(encode_entry(self._context.network, entry)) <= self._max_entry_size_bytes:
            return [entry]
        return self._fragmenter.split_entry(entry, is_stored=True)
