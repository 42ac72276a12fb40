"""Names, channels and keys: the roster, and the walk-in radios learned since."""

from alternatives.rooted.context import NodeContext
from cellmesh.protocol.core.recipients import get_channel_code, is_direct, list_roster_channels
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.values import WriteRefusedError
from cellmesh.protocol.wire.crypto import derive_pairwise_key

MEMBER_KEY_PREFIX = "member/"


class Directory:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._walk_ins = {
            address: Member(address, name, NodeKind(kind), tuple(channels), public_key)
            for _, (address, name, kind, channels, public_key) in context.load_records(
                MEMBER_KEY_PREFIX
            )
        }
        if context.address not in context.network.roster:
            self._walk_ins[context.address] = context.member

    def add_member(self, member: Member) -> None:
        address = member.address
        if address in self._context.network.roster or address == self._context.address:
            return
        if self._walk_ins.get(address) != member:
            self._walk_ins[address] = member
            fields = (address, member.name, member.kind, member.channels, member.public_key)
            self._context.store_record(f"{MEMBER_KEY_PREFIX}{address}", fields)

    def get_member(self, address: int) -> Member | None:
        return self._context.network.roster.get(address) or self._walk_ins.get(address)

    def list_members(self) -> list[Member]:
        members = {**self._context.network.roster, **self._walk_ins}
        return [members[address] for address in sorted(members)]

    def is_repeater(self, address: int) -> bool:
        member = self.get_member(address)
        return member is not None and member.kind is NodeKind.REPEATER

    def get_name(self, address: int) -> str:
        member = self.get_member(address)
        return f"address-{address}" if member is None else member.name

    def resolve_recipient(self, recipient: str) -> int:
        network = self._context.network
        if recipient.startswith("#"):
            if recipient in list_roster_channels(network) or any(
                recipient in member.channels for member in self._walk_ins.values()
            ):
                return get_channel_code(network, recipient)
            raise WriteRefusedError(f"unknown recipient: no node is on channel {recipient!r}")
        if recipient == self._context.member.name:
            raise WriteRefusedError(f"recipient {recipient!r} is the sender")
        for member in self.list_members():
            if member.name == recipient:
                return member.address
        raise WriteRefusedError(f"unknown recipient: no node is named {recipient!r}")

    def is_addressed_to(self, recipient: int, address: int) -> bool:
        """Return whether `address` is, or for lack of knowledge may be, among the recipients."""
        if is_direct(recipient):
            return recipient == address
        network = self._context.network
        if address not in network.roster:
            return True
        return any(
            get_channel_code(network, channel) == recipient
            for channel in network.roster[address].channels
        )

    def get_pairwise_key(self, address: int) -> bytes:
        """Raise ValueError if the node's public key is unknown or invalid."""
        member = self.get_member(address)
        if member is None:
            raise ValueError(f"the public key of address={address} is unknown")
        return derive_pairwise_key(self._context.provisioning.private_key, member.public_key)
