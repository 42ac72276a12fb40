"""The records that a radio holds and the relays seem to lack.

Hundreds of radios may hold the same one. So each waits for a time whose probability doubles with
every echo time: the first of n holders sends after log2(owner count / n) of them, and few others
do before its echo. In a small mesh a radio offers at the first lack, and withdraws when another
node supplies that owner's records. Otherwise a long backlog would outlast every holder's delay.
"""

import math

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import NEVER_US, NodeContext
from cellmesh.protocol.core.records import Key, Record, is_end

SETTLE_ROUNDS = 8  # A record has been echoed by then, if any relay has it.
DOUBLING_ROUNDS = 1.5
# A relay that lacks a record mostly gets it from another. So a radio offers one only after it has
# been lacked for a lap for each further relay in range, up to this count, and no relay has had it.
MAX_LACK_LAPS = 8
PARALLEL_SLOWDOWN = 8  # Of the doubling, for those offers.
MAX_PARALLEL_ATTEMPT_COUNT = 4  # Among many relays, an unechoed offer then needs a renewal.
OFFER_TIMEOUT_ROUNDS = 40  # Without a renewal or an echo.
MAX_TRACKED_RECORD_COUNT = 1024


class Offers:
    def __init__(self, context: NodeContext, grid: SlotGrid) -> None:
        self._context = context
        self._grid = grid
        self._records: dict[Key, tuple[Record, int]] = {}  # With the time from which each is due.
        self._lacked_us: dict[Key, int] = {}  # Since when no relay has been heard with each.
        self._awaited_keys: list[Key] = []  # Of the offers that a relay has requested by number.
        self._delay_us = 0  # One draw for all present offers, so that one holder sends them all.
        self._renewed_us = 0
        self.due_us = NEVER_US  # Of the first.
        self.relay_count = 0  # Those that this node hears.

    def has_records(self) -> bool:
        return bool(self._records or self._lacked_us)

    def list_records(self) -> list[Record]:
        return [record for record, _ in self._records.values()]

    def list_due_records(self, now_us: int) -> list[tuple[Record, int]]:
        return [pair for pair in self._records.values() if pair[1] <= now_us]

    def note_lack(self, record: Record, now_us: int) -> None:
        """Take a relay's filter or request, which lacks `record`."""
        lacked_us, is_own = self._lacked_us, record.owner == self._context.address
        since_us = lacked_us.setdefault(record.key, now_us)
        if len(lacked_us) > MAX_TRACKED_RECORD_COUNT:
            del lacked_us[next(iter(lacked_us))]
        max_lap_count = 0 if self._grid.is_small else 1 if is_own else MAX_LACK_LAPS
        lap_count = min(self.relay_count - 1, max_lap_count)
        # Under a duty cycle limit the next filter is minutes away, and a radio has more airtime.
        if self._grid.are_turns_limited or now_us >= since_us + lap_count * self._grid.lap_us:
            # Among many relays, hundreds of holders would join in before a busy turn has the echo.
            slowdown = PARALLEL_SLOWDOWN if lap_count == MAX_LACK_LAPS else 1
            self._add_record(record, None if is_own else 0, now_us, slowdown)

    def add_record(self, record: Record, now_us: int) -> None:
        """Offer `record` at once, and before the others. Few other radios can hold it."""
        self._add_record(record, None, now_us)
        self._records = {record.key: self._records[record.key]} | self._records

    def prefer_record(self, key: Key) -> None:
        """Put an offer behind only those preferred earlier. A gap timeout may be running for it."""
        keys = dict.fromkeys((*self._awaited_keys, key))
        awaited = {each: self._records[each] for each in keys if each in self._records}
        self._awaited_keys, self._records = list(awaited), awaited | self._records

    def note_presence(self, record: Record) -> None:
        """Take a relay's filter, which probably has `record`."""
        if self.relay_count >= MAX_SPARSE_COUNT and not self._grid.is_small:
            self._lacked_us.pop(record.key, None)

    def note_other_supplier(self, record: Record) -> None:
        """Take the echo of a record that this node has not sent. Later lacks renew the offers.

        Another radio's send is no such sign, because it may reach no relay.
        """
        is_own = record.owner == self._context.address
        if self._grid.is_small and record.key in self._lacked_us and not is_own:
            for key in [each for each in self._lacked_us if each[0] == record.owner]:
                del self._lacked_us[key]
                self.remove_record(key)

    def note_attempts(self, attempt_count: int) -> None:
        """Take the number of this node's windows without an echo."""
        if self.relay_count >= MAX_SPARSE_COUNT and attempt_count >= MAX_PARALLEL_ATTEMPT_COUNT:
            for key in self._records:
                self._lacked_us.pop(key, None)
            self.clear_records()

    def note_overheard_record(self, record: Record, is_relay: bool, now_us: int) -> None:
        """Take a new record from outside the turns. Its sender may stop before a relay has it."""
        # Readers need an end within 120 s.
        min_delay_us = 0 if is_end(record) else SETTLE_ROUNDS * self._grid.round_us
        self._add_record(record, None if is_relay else min_delay_us, now_us)

    def note_echo(self, record: Record, now_us: int) -> bool:
        """Take proof that a relay holds `record`; return whether it was offered."""
        self._lacked_us.pop(record.key, None)
        offer = self._records.get(record.key)
        if is_offered := offer is not None and record.order >= offer[0].order:
            self._renewed_us = now_us
            self.remove_record(record.key)
        return is_offered

    def note_repeated_record(self, record: Record, now_us: int) -> None:
        """Take another radio's send. It matters only under a duty cycle limit."""

    def remove_record(self, key: Key) -> None:
        if self._records.pop(key, None):
            self.due_us = min((due_us for _, due_us in self._records.values()), default=NEVER_US)

    def expire_records(self, now_us: int) -> None:
        """The relays' next filters renew those that they still lack."""
        since_us = now_us - OFFER_TIMEOUT_ROUNDS * self._grid.round_us
        if max(self._renewed_us, self.due_us) < since_us:
            self.clear_records()

    def clear_records(self) -> None:
        self._records.clear()
        self.due_us = NEVER_US

    def _add_record(
        self, record: Record, min_delay_us: int | None, now_us: int, slowdown: int = 1
    ) -> None:
        """A `min_delay_us` of None means that this node sends it at once."""
        if not self._records:
            rank = self._context.rng.random() * self._grid.owner_count
            self._delay_us = round(DOUBLING_ROUNDS * math.log2(1 + rank) * self._grid.round_us)
        due_us = now_us + (0 if min_delay_us is None else min_delay_us + slowdown * self._delay_us)
        old, old_due_us = self._records.get(record.key, (record, due_us))
        fuller = max(old, record, key=lambda each: each.order)
        self._records[record.key] = (fuller, min(due_us, old_due_us))
        self._renewed_us, self.due_us = now_us, min(self.due_us, due_us)
