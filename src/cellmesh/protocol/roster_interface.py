"""The part of a node's contract with its host that changes and reads the roster."""

from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, runtime_checkable

from cellmesh.protocol.provisioning import Member

MAX_NAME_COUNT = 8  # That the administrator gives one radio. Its entry lists them all.
MAX_REVOKED_COUNT = 32  # A revocation then has about 730 bytes.


@dataclass(frozen=True, slots=True)
class RosterChange:
    """The node signs it with `administrator_key`, and does not store that key."""

    administrator_key: bytes = field(repr=False)
    address: int
    added_member: Member | None = None
    name: str | None = None
    channels: tuple[str, ...] | None = None
    # Makes it a revocation: `address`, and those revoked earlier, which the node may not know.
    revoked: tuple[int, ...] = ()
    previous_stamp: int = 0  # Of the last change of this entry, which the node may not know.


class RosterEntry(NamedTuple):
    """What one node knows of one radio."""

    member: Member  # With the provisioned name and the current channels.
    names: tuple[str, ...]  # Those that the administrator gave it. The last is the current one.
    is_on_roster: bool
    is_revoked: bool
    is_pending: bool  # A change was signed here, and no other node is known to hold it.
    version: int = 0  # It differs for each change of the name or channels; 0 before the first.
    stamp: int = 0  # Of the last change of the name or channels.


class RosterView(NamedTuple):
    entries: list[RosterEntry]  # In address order.
    key_switch_in_us: int  # Until the last known replacement of the network key, or 0.
    # Revoked concurrently with others. Each lacks that key, but their labels together give it.
    exposed_addresses: tuple[int, ...]
    has_clock: bool = True  # Until then, the node signs nothing.
    is_catching_up: bool = False  # It may yet hear of changes from before its boot.


@runtime_checkable
class RosterNode(Protocol):
    """Optional additions to `MeshNode`."""

    def change_roster(self, now_us: int, change: RosterChange) -> RosterEntry:
        """Raises `WriteRefusedError`."""

    def validate_signer(self, now_us: int, administrator_key: bytes) -> None:
        """Raises the `WriteRefusedError` that any change with that key would."""

    def view_roster(self, now_us: int) -> RosterView: ...
