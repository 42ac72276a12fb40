"""The administrator's signed changes to the provisioned roster.

Each is a cell of an address that it concerns, which any node may bring and none can forge. It
needs no evidence of its writer, so it stays in force while the administrator is off. A revocation
has a kind of its own. A node cannot tell an old disk from a current one, so it signs whatever it
holds, and `signed_cells.py` merges the result with the changes that it lacked.
"""

from cellmesh.protocol.context import NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.core.clock import MILLISECOND_US, MeshClock
from cellmesh.protocol.core.columns import iterate_column
from cellmesh.protocol.core.directory import Directory
from cellmesh.protocol.core.records import REVOCATION, ROSTER, SECOND_MS, SIGNED_KINDS, Cell, Key
from cellmesh.protocol.core.revocations import (
    KeyPeriod,
    Revocation,
    list_key_periods,
    open_revocation,
    sign_revocation,
)
from cellmesh.protocol.core.signed_cells import (
    Entry,
    compute_entry,
    is_version_authentic,
    list_versions,
    merge_versions,
    sign_version,
)
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.effects import RosterChanged
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.roster_interface import (
    MAX_NAME_COUNT,
    MAX_REVOKED_COUNT,
    RosterChange,
    RosterEntry,
    RosterView,
)
from cellmesh.protocol.signatures import derive_public_key
from cellmesh.protocol.values import WriteRefusedError

PENDING_KEY = "pending-roster"
MAX_SWITCH_DELAY_US = 300 * SECOND_US  # journal/key-announcements.md has the times of the spread.
MIN_SWITCH_DELAY_US = MAX_SWITCH_DELAY_US // 2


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
        self._catch_up_us = catch_up_us
        self._pending_keys: list[Key] = context.load_record(PENDING_KEY, [], list[tuple[int, int]])
        self._revocations: dict[Cell, Revocation] = {}  # By version.
        self.key_periods: list[KeyPeriod] = []
        for kind in SIGNED_KINDS:
            for cell in iterate_column(store.cells[kind]):
                self._apply_cell(cell)

    def validate_signer(self, administrator_key: bytes) -> None:
        """Raises `WriteRefusedError` unless this node can sign a change now."""
        if derive_public_key(administrator_key) != self._context.network.administrator_public_key:
            raise WriteRefusedError("administrator_key is not that of this mesh")
        if not self._clock.is_set:
            raise WriteRefusedError("the node has just booted and has no mesh clock yet; try again")

    def validate_clock_jump(self, mesh_us: int, now_us: int) -> None:
        """Raises `WriteRefusedError` if a jump would change the key before a revocation spreads."""
        lag_us = mesh_us - now_us - self._clock.offset_us
        if any(each.start_us > now_us + self._clock.offset_us for each in self.key_periods):
            raise WriteRefusedError(
                f"this radio's last change was signed on a clock that is {lag_us // SECOND_US} s "
                "ahead; repeat this one after the pending change of the network key"
            )

    def sign_change(self, change: RosterChange, now_us: int) -> Cell:
        """Return the cell for `merge_cell`. Raises `WriteRefusedError`."""
        key, address = change.administrator_key, change.address
        self.validate_signer(key)
        if change.revoked:
            return self._sign_revocation(change, now_us)
        stamp = max(self._compute_stamp(ROSTER, address, now_us), change.previous_stamp + 1)
        value = self._build_entry(change, stamp).to_value(stamp)
        return sign_version(key, Cell(address, ROSTER, stamp, value))

    def merge_cell(self, cell: Cell, created_us: int, is_written_here: bool) -> bool:
        """Return whether `cell` is authentic and changes the held one."""
        held = self._store.cells[cell.kind][cell.owner]
        if cell == held:
            return False
        held_versions = list_versions(held)
        public_key = self._context.network.administrator_public_key
        versions = [each for each in list_versions(cell) if each not in held_versions]
        if not all(is_version_authentic(public_key, each) for each in versions):
            return False
        if (merged := merge_versions(held_versions + versions)) == held:
            return False
        self._store.set_cell(merged, created_us)
        self._store.store_cell(merged)
        if is_written_here or merged == cell:
            self._set_pending(cell.key, is_written_here)
        self._apply_cell(merged)
        return True

    def has_revocation(self, version: Cell) -> bool:
        return version in self._revocations

    def acknowledge_cell(self, cell: Cell) -> None:
        if cell == self._store.cells[cell.kind][cell.owner]:
            self._set_pending(cell.key, False)

    def list_pending_cells(self) -> list[Cell]:
        cells = self._store.cells
        return list(filter(None, (cells[kind][owner] for owner, kind in self._pending_keys)))

    def view_entry(self, address: int) -> RosterEntry:
        """A revoked walk-in may never have been heard."""
        directory = self._directory
        unknown = Member(address, directory.get_name(address), NodeKind.HANDHELD, (), b"")
        held = self._store.cells[ROSTER][address]
        entry = compute_entry(held) if held else Entry((), (), None)
        return RosterEntry(
            directory.get_member(address) or unknown,
            directory.roster_names.get(address, ()),
            directory.is_on_roster(address),
            directory.is_revoked(address),
            self._is_pending(address),
            entry.name_stamp + entry.channels_stamp,
            max(entry.name_stamp, entry.channels_stamp),
        )

    def view_entries(self, first_contact_us: int, now_us: int) -> RosterView:
        directory, mesh_us = self._directory, now_us + self._clock.offset_us
        addresses = sorted(directory.revoked_addresses.union(directory.list_addresses()))
        return RosterView(
            list(map(self.view_entry, addresses)),
            max(0, self.key_periods[-1].start_us - mesh_us) if self.key_periods else 0,
            self._list_exposed_addresses(),
            self._clock.is_set,
            now_us < first_contact_us + self._catch_up_us,
        )

    def _is_pending(self, address: int) -> bool:
        if any(owner == address for owner, _ in self._pending_keys):
            return True
        return self._directory.is_revoked(address) and all(
            version.key in self._pending_keys
            for version, revocation in self._revocations.items()
            if address in revocation.addresses
        )

    def _compute_stamp(self, kind: int, owner: int, now_us: int) -> int:
        held = self._store.cells[kind][owner]
        return max(self._clock.compute_stamp(now_us, SECOND_MS), held.stamp + 1 if held else 0)

    def _sign_revocation(self, change: RosterChange, now_us: int) -> Cell:
        """While it has time to spread, it takes the cell and the key change of the last one.

        Of many revocations in a row, only one record then has to cross the mesh.
        """
        owner, switch_us = change.address, NEVER_US
        for period in self.key_periods[-1:]:
            if period.start_us >= now_us + self._clock.offset_us + MIN_SWITCH_DELAY_US:
                last = max(period.revocations, key=lambda each: each.switch_us)
                owner, switch_us = last.version.owner, last.switch_us
        stamp = self._compute_stamp(REVOCATION, owner, now_us)
        delay_s = max(0, min(switch_us - stamp * MILLISECOND_US, MAX_SWITCH_DELAY_US)) // SECOND_US
        revoked = self._list_revoked_addresses(change)
        return sign_revocation(change.administrator_key, owner, stamp, revoked, delay_s)

    def _list_exposed_addresses(self) -> tuple[int, ...]:
        """Two revocations that were signed without knowledge of each other leave one."""
        excluded = self.key_periods[-1].revocations[0].addresses if self.key_periods else ()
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

    def _build_entry(self, change: RosterChange, stamp: int) -> Entry:
        directory, address = self._directory, change.address
        name, is_on_roster = directory.get_name(address), directory.is_on_roster(address)
        if directory.is_revoked(address):
            raise WriteRefusedError(f"{name!r} is revoked")
        member = change.added_member or directory.get_member(address)
        if member is None or not (is_on_roster or change.added_member):
            raise WriteRefusedError(f"{name!r} is not on this node's roster; add it first")
        if is_on_roster and change.added_member:
            raise WriteRefusedError(f"{name!r} is on the roster already")
        is_provisioned = address in self._context.network.roster
        identity = None if is_provisioned else (member.name, member.kind.value, member.public_key)
        held = self._store.cells[ROSTER][address]
        entry = compute_entry(held) if held else Entry((), member.channels, identity)
        if change.name is not None:
            self._validate_name(change.name, address)
            if len(entry.names) >= MAX_NAME_COUNT and change.name not in entry.names:
                raise WriteRefusedError(f"{name!r} has had max_name_count={MAX_NAME_COUNT} names")
            names = (*(each for each in entry.names if each != change.name), change.name)
            entry = entry._replace(names=names, name_stamp=stamp)
        if change.channels is not None:
            entry = entry._replace(channels=change.channels, channels_stamp=stamp)
        # Merged versions can have more names. Those that have the earliest ones then stay.
        return entry._replace(names=entry.names[-MAX_NAME_COUNT:])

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
        context, address, versions = self._context, cell.owner, list_versions(cell)
        if cell.kind == ROSTER:
            names, channels, identity, *_ = compute_entry(cell)
            if identity is None:
                base = context.network.roster[address]
                identity = (base.name, base.kind, base.public_key)
            member = Member(address, identity[0], NodeKind(identity[1]), channels, identity[2])
            self._directory.set_entry(member, names)
            context.emit_event(RosterChanged(address, versions[0].stamp, channels))
            return
        for version in [x for x in self._revocations if x.owner == address and x not in versions]:
            del self._revocations[version]
        for version in (each for each in versions if each not in self._revocations):
            revocation = open_revocation(
                version, context.provisioning.key_tree_labels, context.address
            )
            self._revocations[version] = revocation
            self._directory.revoked_addresses.update(revocation.addresses)
            for each in revocation.addresses:
                context.emit_event(RosterChanged(each, version.stamp, None))
        self.key_periods = list_key_periods(self._revocations.values())
