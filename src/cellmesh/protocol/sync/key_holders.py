"""Which revocations a neighbour lacks, as far as its refused frames and its announcements show.

A revoked radio can forge all of this, so it only decides what is announced.
"""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.core.clock import MeshClock
from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.sync.fragments import get_short_fingerprint
from cellmesh.protocol.sync.framing import PAST_SLOT_COUNT, Framer
from cellmesh.protocol.sync.key_requests import MAX_SLOT
from cellmesh.protocol.wire.envelope import has_clock_header, open_frame, read_clock_slot


class KeyHolders:
    def __init__(self, grid: SlotGrid, clock: MeshClock, framer: Framer) -> None:
        self._grid = grid
        self._clock = clock
        self._framer = framer
        self._keys = framer.keys
        self._other_offset_us: int | None = None
        self._announced: dict[int, tuple[set[int], int]] = {}  # By sender: fingerprints, and when.

    @property
    def other_offset_us(self) -> int:
        """The clock of the last refused frame minus the monotonic one."""
        return self._clock.offset_us if self._other_offset_us is None else self._other_offset_us

    def note_clock(self, slot: int, request_us: int) -> None:
        if slot < MAX_SLOT:
            self._other_offset_us = self._grid.get_start_us(slot) - request_us

    def list_revocations(self, now_us: int) -> list[Cell]:
        return self._keys.list_current_revocations(now_us + self._clock.offset_us)

    def list_accepted_keys(self, now_us: int) -> list[bytes]:
        return self._keys.split_keys(now_us + self._clock.offset_us)[1]

    def find_slot(self, time_us: int) -> int:
        return self._grid.find_next_slot(time_us + self._clock.offset_us)

    def identify_key(self, payload: bytes, request_us: int) -> tuple[bytes | None, int | None]:
        """Return the key of a refused frame and its slot, each if this node can tell it."""
        has_clock, keys = has_clock_header(payload), self._keys.map_known_keys()
        for offset_us in (self._clock.offset_us, self.other_offset_us)[has_clock:]:
            min_slot = self._grid.find_next_slot(request_us + offset_us) - PAST_SLOT_COUNT
            for key in keys:
                if opened := open_frame(key, payload, min_slot):
                    return key, opened[0].slot
        return None, read_clock_slot(payload) if has_clock else None

    def note_fingerprints(self, sender: int, fingerprints: set[int], now_us: int) -> None:
        self._announced[sender] = (fingerprints, now_us)

    def list_lacking_revocations(self, sender: int, key: bytes | None, now_us: int) -> list[Cell]:
        """Without a known `key`, `sender` holds what it has recently used or announced."""
        fingerprints, since_us = set[int](), now_us - self._grid.catch_up_us
        if key is None:
            key = self._framer.get_sender_key(sender, self.find_slot(since_us))
            announced, announced_us = self._announced.get(sender, (fingerprints, since_us))
            fingerprints = announced if announced_us > since_us else fingerprints
        if key in self.list_accepted_keys(now_us):
            return []
        held = self._keys.map_known_keys().get(key or b"", frozenset())
        return [
            each
            for each in self.list_revocations(now_us)
            if each not in held and get_short_fingerprint(each) not in fingerprints
        ]

    def is_awaited(self, sender: int, refused_us: int, now_us: int) -> bool:
        """Return whether a node that was refused at `refused_us` may still need the key."""
        key = self._framer.get_sender_key(sender, self.find_slot(refused_us))
        is_recent = now_us < refused_us + self._grid.catch_up_us
        return is_recent and key not in self.list_accepted_keys(now_us)
