"""A flooding node's copies of other nodes' cells."""

from dataclasses import dataclass, field

from cellmesh.baselines.packet import Packet, Port
from cellmesh.baselines.transmitter import SECOND_US
from cellmesh.protocol.interface import CellView, OwnerState, OwnerView
from cellmesh.protocol.provisioning import Member, Network, NodeKind
from cellmesh.protocol.values import CellCopy

ONLINE_TIMEOUT_US = 2 * 3600 * SECOND_US


@dataclass(slots=True)
class TableEntry:
    heard_us: int
    copies: dict[int, CellCopy] = field(default_factory=dict)


class NodeTable:
    def __init__(self, network: Network, max_size: int) -> None:
        self._roster = network.roster
        self._max_size = max_size
        self._walk_ins: dict[int, Member] = {}
        self._entries: dict[int, TableEntry] = {}  # Least recently heard first.
        self._gone_heard_us: dict[int, int] = {}

    def get_online_count(self) -> int:
        return len(self._entries)

    def record_packet(self, now_us: int, packet: Packet) -> CellCopy | None:
        """Note that the source was heard; return the packet's cell version if it is now shown.

        The originals have no session order, so the session that was heard last wins.
        """
        entry = self._entries.pop(packet.source, None) or TableEntry(now_us)
        entry.heard_us = now_us
        self._entries[packet.source] = entry
        if packet.port > Port.STATUS:
            return None
        if packet.member and packet.source not in self._roster:
            self._walk_ins[packet.source] = packet.member
        held = entry.copies.get(packet.port)
        if held and held.session_id == packet.session_id and held.sequence >= packet.number:
            return None
        copy = entry.copies[packet.port] = packet.get_cell_copy()
        return copy

    def evict_owners(self, now_us: int) -> list[int]:
        """Remove and return the owners that timed out or exceed the table size."""
        evicted: list[int] = []
        for address, entry in self._entries.items():
            is_overfull = 0 < self._max_size < len(self._entries) - len(evicted)
            if not is_overfull and now_us - entry.heard_us < ONLINE_TIMEOUT_US:
                break
            evicted.append(address)
        for address in evicted:
            self._gone_heard_us[address] = self._entries.pop(address).heard_us
        return evicted

    def list_addresses(self) -> set[int]:
        return {*self._roster, *self._entries, *self._gone_heard_us}

    def find_address(self, name: str) -> int | None:
        members = (*self._roster.values(), *self._walk_ins.values())
        return next((member.address for member in members if member.name == name), None)

    def get_member(self, address: int) -> Member:
        """Return the member, with a placeholder name for a walk-in whose identity is unheard."""
        member = self._roster.get(address) or self._walk_ins.get(address)
        return member or Member(address, f"!{address:08x}", NodeKind.HANDHELD, (), b"")

    def get_owner(self, now_us: int, address: int) -> OwnerView | None:
        member = self.get_member(address)
        if entry := self._entries.get(address):
            cells = {kind: CellView(copy, None) for kind, copy in entry.copies.items()}
            return OwnerView(member, OwnerState.ALIVE, now_us - entry.heard_us, cells)
        if address in self._gone_heard_us:
            return OwnerView(member, OwnerState.GONE, now_us - self._gone_heard_us[address], {})
        if address in self._roster:
            return OwnerView(member, OwnerState.CATCHING_UP, None, {})
        return None
