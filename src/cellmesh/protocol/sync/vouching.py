"""Evidence that a radio passes on for a neighbour whose own frames reach no relay."""

from collections.abc import Sequence

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.clock import MeshClock
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US, Presence
from cellmesh.protocol.core.rows import TICK_US, Form, Row
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, LivenessSet

STALE_AGE_US = 7 * LIVENESS_STEP_US  # A liveness set has shown newer evidence by then.
OMITTED_AGE_US = 5 * LIVENESS_STEP_US  # Suffices once a set has omitted the neighbour.
MIN_GAIN_US = 2 * LIVENESS_STEP_US  # Rounding to a step takes up to half of it.
MAX_EARLY_COUNT = 2  # Of all radios' sets for an omitted neighbour. Each displaces three fixes.
MAX_SET_COUNT = 3  # A third of a window. A report has room for one.


class Voucher:
    def __init__(self, context: NodeContext, clock: MeshClock, presence: Presence) -> None:
        self._context = context
        self._clock = clock
        self._heard_us = presence.heard_us
        # The newest evidence in any turn, of the neighbours that this node has heard since.
        self._relayed_us: dict[int, int] = {}
        self._repeaters: set[int] = set()
        self._omitted_addresses: set[int] = set()  # Those of which a relay has missed a frame.
        self._vouched_us: dict[int, tuple[int, ...]] = {}  # The last sets for those, of any radio.

    def note_neighbour(self, address: int) -> None:
        """Take a frame outside the turns, before its evidence is merged."""
        self._relayed_us.setdefault(address, self._heard_us[address])

    def note_repeater(self, address: int, now_us: int) -> None:
        """Take a repeater's turn, which may reach no other. Only an omission shows that."""
        self._repeaters.add(address)
        self._relayed_us.setdefault(address, now_us)

    def receive_vouched_set(self, item: LivenessSet, now_us: int) -> list[Row]:
        """Take a set outside the turns, before it is merged; return the heartbeats to pass on.

        A set of many owners yields only those whose evidence it renews by `MIN_GAIN_US`.
        """
        rows, lags = [], dict(item.exceptions)
        if len(item.span) == 1:
            self._note_vouched(item.span.start, now_us)
        for address in item.span:
            if address == self._context.address:
                continue
            mesh_us = (item.step - lags.get(address, 0)) * LIVENESS_STEP_US
            gain_us = mesh_us - self._clock.offset_us - self._heard_us[address]
            if lags.get(address) != 0 and (len(item.span) == 1 or gain_us >= MIN_GAIN_US):
                self.note_neighbour(address)
                rows.append(Row(address, Form.HEARTBEAT, mesh_us // TICK_US))
        return rows

    def note_rows(self, rows: Sequence[Row], sender: int) -> None:
        for row in rows:
            if row.address in self._relayed_us and row.address != sender:
                self.note_relayed_evidence(row.address, row.tick * TICK_US)

    def note_set(self, item: LivenessSet, sender: int, now_us: int) -> None:
        step_us = item.step * LIVENESS_STEP_US - self._clock.offset_us
        since_us = now_us - LIVENESS_STEP_US  # A radio's later frame may still be on its way.
        for address, relayed_us in list(self._relayed_us.items()):
            if address == sender:
                continue
            if item.mask >> address & 1:
                self.note_relayed_evidence(address, item.step * LIVENESS_STEP_US)
            elif (
                address in item.span
                and relayed_us < step_us <= self._heard_us[address]
                and (address in self._repeaters or self._heard_us[address] < since_us)
            ):
                self._omitted_addresses.add(address)

    def note_relayed_evidence(self, address: int, mesh_us: int) -> None:
        if (relayed_us := self._relayed_us.pop(address, None)) is not None:
            if mesh_us - self._clock.offset_us > relayed_us:
                relayed_us = mesh_us - self._clock.offset_us
                self._omitted_addresses.discard(address)
            is_behind = relayed_us + LIVENESS_STEP_US < self._heard_us[address]
            if is_behind or address in self._repeaters:
                self._relayed_us[address] = relayed_us
            else:
                self._omitted_addresses.discard(address)

    def add_sets(
        self,
        body: FrameBody,
        reserved_bits: int,
        now_us: int,
        max_count: int | None = MAX_SET_COUNT,
    ) -> None:
        """Add a set of one owner for the neighbours whose relayed evidence it renews the most."""
        addresses = [
            address
            for address, relayed_us in self._relayed_us.items()
            if self._is_stale(address, now_us)
            and self._heard_us[address] > max(relayed_us, now_us - GONE_TIMEOUT_US) + MIN_GAIN_US
        ]
        # The jitter keeps the neighbours of several such owners from all choosing the same one.
        rng = self._context.rng
        gains_us = {x: self._heard_us[x] - max(0, self._relayed_us[x]) for x in addresses}
        addresses.sort(key=lambda each: rng.random() * MIN_GAIN_US - gains_us[each])
        for address in addresses[:max_count]:
            step = (self._heard_us[address] + self._clock.offset_us) // LIVENESS_STEP_US
            item = LivenessSet(step, range(address, address + 1), ())
            if item not in body.items and body.add_item(item, None, reserved_bits):
                self._note_vouched(address, now_us)

    def _note_vouched(self, address: int, now_us: int) -> None:
        if address in self._omitted_addresses:
            self._vouched_us[address] = (*self._vouched_us.get(address, ()), now_us)[
                -MAX_EARLY_COUNT:
            ]

    def _is_stale(self, address: int, now_us: int) -> bool:
        """Without an omission, the evidence may be on its way, also for some time after a boot."""
        relayed_us = self._relayed_us[address]
        # A distant relay often omits a repeater, of which other turns have no rows.
        age_us = STALE_AGE_US if address in self._repeaters else OMITTED_AGE_US
        if address in self._omitted_addresses and relayed_us < now_us - age_us:
            times_us = self._vouched_us.get(address, ())
            if sum(each > now_us - MIN_GAIN_US for each in times_us) < MAX_EARLY_COUNT:
                return True
        return address not in self._repeaters and max(0, relayed_us) < now_us - STALE_AGE_US
