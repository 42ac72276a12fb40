"""Names, channels and keys: the roster, and the walk-in radios learned since."""

from typing import Protocol

from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.recipients import (
    FIRST_CHANNEL_CODE,
    get_channel_code,
    is_direct,
    list_roster_channels,
    map_recipient_names,
)
from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.values import MessageId, WriteRefusedError


class BodyCodec(Protocol):
    """Codes a message's text. `public_key` is that of the other end of a direct message."""

    def seal_text(self, message_id: MessageId, text: str, public_key: bytes | None) -> bytes:
        """Raises ValueError for an invalid key."""

    def open_body(self, message_id: MessageId, body: bytes, public_key: bytes | None) -> str | None:
        """Return None if `body` is not valid."""


class Directory:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._roster = context.network.roster
        self._walk_ins: dict[int, Member] = {}
        if context.address not in self._roster:
            self._walk_ins[context.address] = context.member
        self.roster_names: dict[int, tuple[str, ...]] = {}  # For each address with a signed entry.
        self.revoked_addresses: set[int] = set()
        # The name of each recipient code that includes this node. It changes in place.
        self.own_recipients = dict(map_recipient_names(context.network, context.member))
        # Senders with an older roster skip messages to this node's new channels, and from those.
        self.unskippable_recipients: set[int] = set()

    def set_entry(self, member: Member, names: tuple[str, ...]) -> None:
        """Take the administrator's entry, which outranks a walk-in's own identity."""
        context, address = self._context, member.address
        self._roster = {**self._roster, address: member}
        self._walk_ins.pop(address, None)
        self.roster_names[address] = names
        if address == context.address:
            self.own_recipients.clear()
            self.own_recipients.update(map_recipient_names(context.network, member))
            provisioned = map_recipient_names(context.network, context.member)
            codes = self.own_recipients.keys() - provisioned.keys()
            self.unskippable_recipients = codes and codes | set(filter(is_direct, provisioned))

    def is_on_roster(self, address: int) -> bool:
        return address in self._roster

    def is_revoked(self, address: int) -> bool:
        return address in self.revoked_addresses

    def add_member(self, cell: Cell) -> None:
        name, kind, channels, public_key = cell.value
        if cell.owner not in self._roster and cell.owner != self._context.address:
            member = Member(cell.owner, name, NodeKind(kind), channels, public_key)
            self._walk_ins[cell.owner] = member

    def get_member(self, address: int) -> Member | None:
        return self._roster.get(address) or self._walk_ins.get(address)

    def find_member(self, name: str) -> Member | None:
        return next((member for member in self.list_members() if member.name == name), None)

    def count_members(self) -> int:
        return len(self._roster) + len(self._walk_ins)

    def list_addresses(self) -> list[int]:
        return [*self._roster, *self._walk_ins]

    def list_members(self) -> list[Member]:
        members = {**self._roster, **self._walk_ins}
        return [members[address] for address in sorted(members)]

    def get_name(self, address: int) -> str:
        member = self.get_member(address)
        return f"address-{address}" if member is None else member.name

    def get_roster_name(self, address: int) -> str | None:
        names = self.roster_names.get(address)
        return names[-1] if names else None

    def resolve_channel(self, channel: str) -> int:
        network = self._context.network
        if channel in list_roster_channels(network) or any(
            channel in member.channels for member in self.list_members()
        ):
            return get_channel_code(network, channel)
        raise WriteRefusedError(f"unknown recipient: no node is on channel {channel!r}")

    def may_share_reader(self, first: int, second: int) -> bool:
        """Return whether a node is, or for lack of knowledge may be, among both recipients."""
        address, other = sorted((first, second))
        if address >= FIRST_CHANNEL_CODE or address == other:
            return True  # An unknown walk-in may be on any two channels.
        member = self.get_member(address)
        if member is None or address in self.roster_names:  # It may hold another entry.
            return other >= FIRST_CHANNEL_CODE
        return other in map_recipient_names(self._context.network, member)
