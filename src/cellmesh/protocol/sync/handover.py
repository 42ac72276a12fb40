"""The records that a radio sends in windows, because no repeater may have received its turn.

Among many repeaters every turn is taken, so a radio's turns reach only the radios near it. Those
acknowledge a message, and echo it to each other. Only a window takes it to a repeater.
"""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import Key, Record
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.sync.offers import OFFER_TIMEOUT_ROUNDS, Offers
from cellmesh.protocol.sync.overheard import OverheardMessages

ECHO_LAPS = 2  # A repeater that has a message has sent it by then.


class Handover:
    def __init__(
        self, grid: SlotGrid, store: RecordStore, overheard: OverheardMessages, offers: Offers
    ) -> None:
        self._grid = grid
        self._store = store
        self._overheard = overheard
        self._offers = offers
        self._received_us: dict[Key, int] = {}
        self._offered_us = DISTANT_PAST_US
        # This radio relays, and its parent is a repeater that misses its turns.
        self.are_turns_local = False

    def add_message(self, record: Record, now_us: int) -> None:
        """Take an own message that a radio has acknowledged, or one that this radio relays."""
        pairs = (*self._received_us.items(), (record.key, now_us))
        self._received_us = {key: time_us for key, time_us in pairs if key in self._overheard}

    def offer_messages(self, now_us: int) -> None:
        """Offer those that no repeater was heard with. Call this when one is heard."""
        for key, received_us in reversed(self._received_us.items()):
            is_due = ECHO_LAPS * self._grid.lap_us < now_us - received_us < GONE_TIMEOUT_US
            if is_due and key in self._overheard and (record := self._store.get_record(key)):
                self._offers.add_record(record, now_us)
                self._offered_us = now_us

    def note_lack(self, record: Record, sender: int, now_us: int) -> None:
        """Take a filter or request of `sender`, which lacks `record`."""
        if self.are_turns_local and sender in self._grid.initial_colours:
            self._offers.note_lack(record, now_us)
            self._offered_us = now_us

    def needs_window(self, now_us: int) -> bool:
        timeout_us = OFFER_TIMEOUT_ROUNDS * self._grid.round_us
        return self._offers.due_us <= now_us < self._offered_us + timeout_us
