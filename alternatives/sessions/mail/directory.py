"""Names, channels and keys: the roster, and the walk-in radios learned since."""

from alternatives.sessions.context import NodeContext
from alternatives.sessions.entries import Message
from alternatives.sessions.mail.recipients import get_channel_code, is_direct, list_roster_channels
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.values import WriteRefusedError
from cellmesh.protocol.wire.crypto import derive_pairwise_key


class Directory:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._walk_ins: dict[int, Member] = {}
        self._public_keys: dict[int, bytes] = {}  # From messages, for lack of a walk-in's identity.

    def add_member(self, member: Member) -> None:
        self._walk_ins[member.address] = member

    def note_public_key(self, message: Message) -> None:
        if message.public_key:
            self._public_keys[message.owner] = message.public_key

    def get_public_key(self, address: int) -> bytes | None:
        member = self.get_member(address)
        return self._public_keys.get(address) if member is None else member.public_key

    def get_member(self, address: int) -> Member | None:
        return self._context.network.roster.get(address) or self._walk_ins.get(address)

    def count_members(self) -> int:
        return len(self._context.network.roster) + len(self._walk_ins)

    def list_members(self) -> list[Member]:
        members = {**self._context.network.roster, **self._walk_ins}
        return [members[address] for address in sorted(members)]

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
        network, member = self._context.network, self.get_member(address)
        return member is None or any(
            get_channel_code(network, channel) == recipient for channel in member.channels
        )

    def get_pairwise_key(self, address: int) -> bytes:
        """Raise ValueError if the node's public key is unknown or invalid."""
        if (public_key := self.get_public_key(address)) is None:
            raise ValueError(f"the public key of address={address} is unknown")
        return derive_pairwise_key(self._context.provisioning.private_key, public_key)
