"""The administrator's signed changes to the provisioned roster.

Each is a cell of the address that it concerns, which any node may bring and none can forge. It
needs no evidence of its writer, so it stays in force while the administrator is off. A revocation
has a kind of its own, so that no entry outranks it.
"""

from typing import NamedTuple

import msgspec

from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.clock import MILLISECOND_US, MeshClock
from cellmesh.protocol.core.columns import iterate_column
from cellmesh.protocol.core.directory import Directory
from cellmesh.protocol.core.records import (
    REVOCATION,
    ROSTER,
    SECOND_MS,
    SIGNED_KINDS,
    Cell,
    Key,
    is_newer_cell,
)
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.effects import RosterChanged
from cellmesh.protocol.key_tree import decrypt_secret, encrypt_secret
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.roster_interface import (
    MAX_NAME_COUNT,
    MAX_REVOKED_COUNT,
    RosterChange,
    RosterEntry,
    RosterView,
)
from cellmesh.protocol.signatures import derive_public_key, is_signature_valid, sign_data
from cellmesh.protocol.values import WriteRefusedError

PENDING_KEY = "pending-roster"
MAX_SWITCH_DELAY_US = 300 * SECOND_US  # journal/roster.md has the measured times of the spread.


class Revocation(NamedTuple):
    """Of the revocations whose `switch_us` has come, the last in order gives the network key."""

    revoked_count: int
    cell: Cell
    switch_us: int  # On the mesh clock.
    secret: bytes | None  # None at a node that it excludes.

    @property
    def order(self) -> tuple[int, ...]:
        return self.revoked_count, *self.cell.order


class Roster:
    def __init__(
        self,
        context: NodeContext,
        clock: MeshClock,
        store: RecordStore,
        directory: Directory,
        catch_up_us: int,
    ) -> None:
        self._context = context
        self._clock = clock
        self._store = store
        self._directory = directory
        self._switch_delay_s = min(catch_up_us, MAX_SWITCH_DELAY_US) // SECOND_US
        self._pending_keys: list[Key] = context.load_record(PENDING_KEY, [], list[tuple[int, int]])
        self.revocations: list[Revocation] = []  # In order.
        for kind in SIGNED_KINDS:
            for cell in iterate_column(store.cells[kind]):
                self._apply_cell(cell)

    def sign_change(self, change: RosterChange, now_us: int) -> Cell:
        """Return the cell for `merge_cell`. Raises `WriteRefusedError`."""
        key, address = change.administrator_key, change.address
        if derive_public_key(key) != self._context.network.administrator_public_key:
            raise WriteRefusedError("administrator_key is not that of this mesh")
        if not self._clock.is_set:
            raise WriteRefusedError("the node has just booted and has no mesh clock yet; try again")
        kind = REVOCATION if change.revoked else ROSTER
        held = self._store.cells[kind][address]
        stamp = max(self._clock.compute_stamp(now_us, SECOND_MS), held.stamp + 1 if held else 0)
        if change.revoked:
            revoked = self._list_revoked_addresses(change)
            copies = encrypt_secret(key, revoked, _encode_salt(stamp, revoked))
            cell = Cell(address, kind, stamp, (revoked, self._switch_delay_s, copies))
        else:
            cell = Cell(address, kind, stamp, self._build_entry(change))
        signature = sign_data(key, msgspec.msgpack.encode(cell))
        return cell._replace(value=(*cell.value, signature))

    def merge_cell(self, cell: Cell, created_us: int, is_written_here: bool) -> bool:
        """Return whether `cell` is new and authentic."""
        if not is_newer_cell(cell, self._store.cells[cell.kind][cell.owner]):
            return False
        data = msgspec.msgpack.encode(cell._replace(value=cell.value[:-1]))
        public_key = self._context.network.administrator_public_key
        if not is_signature_valid(public_key, cell.value[-1], data):
            return False
        self._store.set_cell(cell, created_us)
        self._store.store_cell(cell)
        self._set_pending(cell.key, is_written_here)
        self._apply_cell(cell)
        return True

    def acknowledge_cell(self, cell: Cell) -> None:
        if cell == self._store.cells[cell.kind][cell.owner]:
            self._set_pending(cell.key, False)

    def list_pending_cells(self) -> list[Cell]:
        cells = self._store.cells
        return list(filter(None, (cells[kind][owner] for owner, kind in self._pending_keys)))

    def view_entry(self, member: Member) -> RosterEntry:
        address, directory = member.address, self._directory
        return RosterEntry(
            member,
            directory.roster_names.get(address, ()),
            directory.is_on_roster(address),
            directory.is_revoked(address),
            any(key[0] == address for key in self._pending_keys),
        )

    def view_entries(self, now_us: int) -> RosterView:
        mesh_us = now_us + self._clock.offset_us
        return RosterView(
            list(map(self.view_entry, self._directory.list_members())),
            max(0, self.revocations[-1].switch_us - mesh_us) if self.revocations else 0,
            self._list_exposed_addresses(),
        )

    def _list_exposed_addresses(self) -> tuple[int, ...]:
        """Two revocations that were signed without knowledge of each other leave one."""
        excluded = self.revocations[-1].cell.value[0] if self.revocations else ()
        return tuple(sorted(self._directory.revoked_addresses.difference(excluded)))

    def _list_revoked_addresses(self, change: RosterChange) -> tuple[int, ...]:
        directory, address = self._directory, change.address
        revoked = directory.revoked_addresses.union(change.revoked)
        if self._context.address in revoked:
            raise WriteRefusedError("a revoked radio cannot send the change; use another node")
        if directory.is_revoked(address) and address not in self._list_exposed_addresses():
            raise WriteRefusedError(f"{directory.get_name(address)!r} is revoked already")
        if len(revoked) > MAX_REVOKED_COUNT:
            raise WriteRefusedError(
                f"revoked_count={len(revoked)} exceeds max_revoked_count={MAX_REVOKED_COUNT}; "
                "provision a new mesh"
            )
        return tuple(sorted(revoked))

    def _build_entry(self, change: RosterChange) -> tuple[object, ...]:
        directory, address = self._directory, change.address
        name, is_on_roster = directory.get_name(address), directory.is_on_roster(address)
        if directory.is_revoked(address):
            raise WriteRefusedError(f"{name!r} is revoked")
        member = change.added_member or directory.get_member(address)
        if member is None or not (is_on_roster or change.added_member):
            raise WriteRefusedError(f"{name!r} is not on this node's roster; add it first")
        if is_on_roster and change.added_member:
            raise WriteRefusedError(f"{name!r} is on the roster already")
        names = directory.roster_names.get(address, ())
        if change.name is not None:
            self._validate_name(change.name, address)
            names = (*(each for each in names if each != change.name), change.name)
        if len(names) > MAX_NAME_COUNT:
            raise WriteRefusedError(f"{name!r} has had max_name_count={MAX_NAME_COUNT} names")
        is_provisioned = address in self._context.network.roster
        identity = None if is_provisioned else (member.name, member.kind.value, member.public_key)
        return names, member.channels if change.channels is None else change.channels, identity

    def _validate_name(self, name: str, address: int) -> None:
        """A node with an older roster would send a reused name's messages to the wrong radio."""
        for member in self._directory.list_members():
            names = (member.name, *self._directory.roster_names.get(member.address, ()))
            if member.address != address and name.casefold() in map(str.casefold, names):
                raise WriteRefusedError(f"{name=} is or was a name of {member.name!r}")

    def _set_pending(self, key: Key, is_pending: bool) -> None:
        if (key in self._pending_keys) != is_pending:
            others = [each for each in self._pending_keys if each != key]
            self._pending_keys = others + [key] * is_pending
            self._context.store_record(PENDING_KEY, self._pending_keys)

    def _apply_cell(self, cell: Cell) -> None:
        context, address = self._context, cell.owner
        if cell.kind == ROSTER:
            names, channels, identity, _ = cell.value
            if identity is None:
                base = context.network.roster[address]
                identity = (base.name, base.kind, base.public_key)
            member = Member(address, identity[0], NodeKind(identity[1]), channels, identity[2])
            self._directory.set_entry(member, names)
            context.emit_event(RosterChanged(address, cell.stamp, channels))
            return
        revoked, delay_s, copies, _ = cell.value
        labels, salt = context.provisioning.key_tree_labels, _encode_salt(cell.stamp, revoked)
        revocation = Revocation(
            len(revoked),
            cell,
            cell.stamp * MILLISECOND_US + delay_s * SECOND_US,
            decrypt_secret(labels, context.address, revoked, salt, copies),
        )
        others = (each for each in self.revocations if each.cell.owner != address)
        self.revocations = sorted((*others, revocation), key=lambda each: each.order)
        self._directory.revoked_addresses.update(revoked)
        for each in revoked:
            context.emit_event(RosterChanged(each, cell.stamp, None))


def _encode_salt(stamp: int, revoked: tuple[int, ...]) -> bytes:
    return msgspec.msgpack.encode((stamp, revoked))
