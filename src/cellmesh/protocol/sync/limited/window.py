"""The records in a limited node's windows. An echo may take minutes, so each has a retry timer."""

from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from cellmesh.protocol.core.records import (
    REVOCATION,
    Cell,
    Key,
    Message,
    Record,
    is_end,
    is_urgent,
)
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.limited.awaited import AwaitedRecords
from cellmesh.protocol.sync.limited.queue import CALL_SEND_COUNT, get_rank, is_relay_cell
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.relay import create_update
from cellmesh.protocol.sync.window import Window
from cellmesh.protocol.wire.frame_codec import FrameBody

MAX_RETRY_LAPS = 2  # Of the interval between turns.
MAX_ATTEMPT_COUNT = 8  # The interval grows no further.
MAX_JITTER = 1.5
CALL_CARRIER_COUNT = 3  # So many other nodes' sends of a call replace a radio's own.
CALL_DELAY_ROUNDS = 2  # A repeater with airtime has echoed it by then.
MAX_CALL_COUNT = 64


def is_pressing(record: Record) -> bool:
    """Return whether `record` is a call for help or a shutdown notice, or precedes a new key."""
    is_revocation = isinstance(record, Cell) and record.kind == REVOCATION
    return is_urgent(record) or is_end(record) or is_revocation


class _Attempt(NamedTuple):
    record: Record
    number: int
    retry_us: int


@dataclass
class _Call:
    carriers: set[int] = field(default_factory=set)
    offer_count: int = 0
    is_spread: bool = False


class LimitedOffers(Offers):
    """An offer is sent once. The next filter that lacks its record renews it."""

    @cached_property
    def _calls(self) -> dict[Record, _Call]:
        return {}

    def note_call(self, record: Record, carrier: int | None, is_echo: bool, now_us: int) -> None:
        """Take a send of a new call, by its author if `carrier` is None.

        Unless a repeater echoes it, no tree may reach all radios.
        """
        call = self._calls.setdefault(record, _Call())
        if carrier is not None:
            call.carriers.add(carrier)
        call.is_spread |= is_echo or len(call.carriers) >= CALL_CARRIER_COUNT
        is_due = not call.offer_count or (carrier is None and call.offer_count < CALL_SEND_COUNT)
        if call.is_spread:
            self.remove_record(record.key)
        elif is_due and record.key not in self._records:
            call.offer_count += 1
            self._add_record(record, CALL_DELAY_ROUNDS * self._grid.round_us, now_us)
        if len(self._calls) > MAX_CALL_COUNT:
            del self._calls[next(iter(self._calls))]

    def prefer_record(self, key: Key) -> None:
        """`LimitedWindow` has its own order, in which the awaited records already go first."""

    def note_overheard_record(self, record: Record, is_relay: bool, now_us: int) -> None:
        """Its author repeats it, and any holder offers it to a filter that lacks it."""

    def note_echo(self, record: Record, now_us: int) -> bool:
        return not self._is_carried(record) and super().note_echo(record, now_us)

    def note_repeated_record(self, record: Record, now_us: int) -> None:
        """Take another radio's send. Where echoes take minutes, all holders would join in."""
        offer = self._records.get(record.key)
        if offer and record.order >= offer[0].order and not self._is_carried(record):
            self.remove_record(record.key)

    def _is_carried(self, record: Record) -> bool:
        return record in self._calls and not self._calls[record].is_spread

    def expire_records(self, now_us: int) -> None:
        """An offer may wait for airtime for longer than the usual timeout."""


class LimitedWindow(Window):
    awaited: AwaitedRecords

    @cached_property
    def _attempts(self) -> dict[Key, _Attempt]:
        return {}

    def has_due_records(self, is_relay: bool, now_us: int) -> bool:
        return bool(self.list_due_records(is_relay, now_us))

    def has_backlog(self, now_us: int) -> bool:
        """A window is as long as a turn, so no backlog makes a radio relay."""
        return False

    def add_reservation(self, body: FrameBody, now_us: int) -> None:
        """Windows are mostly idle, and a grant would cost a relay a turn."""

    def add_records(self, body: FrameBody, now_us: int) -> None:
        """Records need the balance of their priority, so only `add_due_records` adds them."""

    def is_awaited(self, record: Record) -> bool:
        return record.key in self.awaited and record in self._offers.list_records()

    def count_attempts(self, record: Record) -> int:
        attempt = self._attempts.get(record.key)
        return attempt.number if attempt and attempt.record == record else 0

    def list_due_records(self, is_relay: bool, now_us: int) -> list[Record]:
        """Return them in the order of their sends. A relay sends its own in turns."""
        pending = self._state.unacknowledged
        if (is_relay and not self._state.is_ended) or not (
            pending or now_us >= self._offers.due_us
        ):
            return []
        offers = {record.key: record for record, _ in self._offers.list_due_records(now_us)}
        records = [
            each
            for key, each in pending.items()
            if key in offers
            or not self.count_attempts(each)
            or now_us >= self._attempts[key].retry_us
        ]
        records += [each for key, each in offers.items() if key not in pending]
        owners = {each.owner for each in records if isinstance(each, Message) and each.is_urgent}

        def compute_order(record: Record) -> tuple[int, ...]:
            """A call follows its sender's unsent messages. Retries would starve it."""
            if is_pressing(record) or (isinstance(record, Message) and record.owner in owners):
                return 0, record.key not in pending, self.count_attempts(record)
            if record.key in offers and record.key in self.awaited:
                return (1,)
            # Without an echo a relay may still hold it. Its request would make it an offer.
            is_retry = record.key not in offers and self.count_attempts(record) > 0
            return 2, not self._offsets.get(record.key), is_retry, get_rank(record)

        return sorted((each for each in records if not is_relay_cell(each)), key=compute_order)

    def add_due_records(
        self, body: FrameBody, records: list[Record], slot_bits: int, now_us: int
    ) -> None:
        """Only a record above `slot_bits` is fragmented. If the first does not fit, none does."""
        for key in self._attempts.keys() - self._state.unacknowledged.keys():
            del self._attempts[key]
        jitter, blocked_owners = self._context.rng.uniform(1, MAX_JITTER), set()
        for record in records:
            is_message = isinstance(record, Message)
            if is_message and record.owner in blocked_owners:
                continue
            if self._add_last_part(body, record, slot_bits):
                self._note_send(record, jitter, now_us)
            elif record is records[0]:
                break
            elif is_message:
                blocked_owners.add(record.owner)

    def _add_last_part(self, body: FrameBody, record: Record, slot_bits: int) -> bool:
        """Add `record` or its next fragment; return whether that completes it."""
        update, offset = create_update(self._state, record), self._offsets.get(record.key, 0)
        purpose = None if record.key in self._state.unacknowledged else Purpose.REPAIR
        if not body.add_item(update, purpose):
            if body.count_bits(update) <= slot_bits or not (
                fragment := self._fragmenter.add_fragment(body, update, offset, purpose)
            ):
                return False
            if (offset := fragment.offset + len(fragment.data)) < fragment.size_bytes:
                self._offsets[record.key] = offset
                return False
        self._offsets.pop(record.key, None)
        return True

    def _note_send(self, record: Record, jitter: float, now_us: int) -> None:
        grid, count = self._grid, self.count_attempts(record)
        self._offers.remove_record(record.key)
        if record.key not in self._state.unacknowledged:
            return
        if self._state.is_ended:
            interval_us = grid.round_us
        elif is_pressing(record):
            interval_us = min(grid.round_us * 2**count, grid.turn_interval_us)
        else:
            interval_us = min(2 * grid.lap_us * 3**count, MAX_RETRY_LAPS * grid.turn_interval_us)
        retry_us = now_us + round(jitter * interval_us)
        self._attempts[record.key] = _Attempt(record, min(count + 1, MAX_ATTEMPT_COUNT), retry_us)
