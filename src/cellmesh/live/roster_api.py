"""The roster's part of the node API, and the names by which clients address nodes."""

import contextlib
import re
from collections.abc import Callable, Sequence
from functools import partial

from cellmesh.client import model, requests
from cellmesh.client.directory import DataDirectory, Manifest, resolve_name
from cellmesh.errors import InputError
from cellmesh.protocol.interface import MeshNode
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.roster_interface import RosterChange, RosterEntry, RosterNode, RosterView
from cellmesh.protocol.values import WriteRefusedError
from cellmesh.scenario.names import get_lookup_key
from cellmesh.scenario.roster_values import parse_roster_channels, parse_roster_name

_PLACEHOLDER_PATTERN = re.compile(r"address-[0-9]+")


class RosterApi:
    """`manifest` is that of the launch. The one in `directory` has the radios added since."""

    def __init__(
        self,
        directory: DataDirectory,
        manifest: Manifest,
        get_node: Callable[[], tuple[MeshNode, int]],
    ) -> None:
        self._directory = directory
        self._manifest = manifest
        self._names = _map_known_names(manifest)
        self._get_node = get_node

    def get_name(self, node: MeshNode, address: int) -> str:
        """Return the provisioned name. This runs no timer of `node`."""
        if address not in self._names:
            self._reload_names()
        if address in self._names:
            return self._names[address]
        entries = node.view_roster(0).entries if isinstance(node, RosterNode) else ()
        names = (each.member.name for each in entries if each.member.address == address)
        return next(names, f"address-{address}")

    def resolve_address(self, name: str) -> int:
        if name not in self._names.values():
            self._reload_names()
        for address, each in self._names.items():
            # A node with an earlier manifest may have given an added radio's name to another.
            if each == name and address < self._manifest.scenario_node_count:
                return address
        pairs = self._list_names()
        # A client may have got a message before its sender's name.
        if address_set := {each for _, each in pairs if name == f"address-{each}"}:
            return address_set.pop()
        key = get_lookup_key(resolve_numbered_name("node", name, [each for each, _ in pairs]))
        addresses = {address for each, address in pairs if get_lookup_key(each) == key}
        if len(addresses) > 1:
            raise InputError(
                f"concurrent roster changes gave {name=} to {len(addresses)} radios; "
                f"use {' or '.join(f'address-{each}' for each in sorted(addresses))}"
            )
        return addresses.pop()

    def get_roster(self) -> model.Roster:
        view = self._view_roster()
        entries = {each.member.address: self.convert_entry(each) for each in view.entries}
        exposed_names = tuple(entries[each].name for each in view.exposed_addresses)
        return model.Roster(list(entries.values()), view.key_switch_in_us / 1e6, exposed_names)

    def validate_addition(self, request: requests.ValidateAddition) -> requests.AddressUsage:
        """Refuse whatever would fail after the launcher has provisioned a radio."""
        name = request.name
        key = get_lookup_key(_parse_new_name(name))
        node, now_us = self._get_node()
        if not isinstance(node, RosterNode):
            raise InputError(f"protocol {self._manifest.protocol!r} has no roster changes")
        view = node.view_roster(now_us)
        for entry in view.entries:
            names = (self.convert_entry(entry).name, *entry.names)
            if key in map(get_lookup_key, names) and (entry.is_on_roster or entry.is_revoked):
                raise InputError(f"{name=} is or was that of {names[0]!r} on the roster")
        try:
            node.validate_signer(now_us, request.administrator_key)
        except WriteRefusedError as error:
            raise InputError(str(error)) from error
        return requests.AddressUsage(view.entries[-1].member.address, view.is_catching_up)

    def create_change(self, request: requests.RosterRequest) -> RosterChange:
        key = request.administrator_key
        if isinstance(request, requests.RevokeRadio):
            address = self.resolve_address(request.name)
            return RosterChange(key, address, revoked=(address, *request.revoked_addresses))
        channels = None if request.channels is None else parse_roster_channels(request.channels)
        create_entry_change = partial(
            RosterChange, key, channels=channels, previous_stamp=request.previous_stamp
        )
        if isinstance(request, requests.AddRadio):
            identity = request.identity
            name = self._parse_unused_name(identity.name, identity.address)
            member = Member(
                identity.address,
                name,
                NodeKind(identity.kind),
                parse_roster_channels(identity.channels),
                identity.public_key,
            )
            return create_entry_change(identity.address, member)
        address = self.resolve_address(request.name)
        if request.roster_name is None:
            if channels is None:
                raise InputError("the change has neither a new name nor channels")
            return create_entry_change(address)
        name = self._parse_unused_name(request.roster_name, address)
        return create_entry_change(address, name=name)

    def convert_entry(self, entry: RosterEntry) -> model.RosterEntry:
        member = entry.member
        return model.RosterEntry(
            member.address,
            self._names.get(member.address, member.name),
            entry.names[-1] if entry.names else None,
            member.kind,
            member.channels,
            "revoked" if entry.is_revoked else "member" if entry.is_on_roster else "walk_in",
            entry.is_pending,
            entry.version,
            entry.stamp,
        )

    def _reload_names(self) -> None:
        with contextlib.suppress(InputError):  # The roster names the radio later.
            self._names = _map_known_names(self._directory.read_manifest())

    def _parse_unused_name(self, text: str, address: int) -> str:
        name = _parse_new_name(text)
        self._reload_names()
        for other_name, other in self._list_names():
            if other != address and get_lookup_key(other_name) == get_lookup_key(name):
                owner_name = self.get_name(self._get_node()[0], other)
                raise InputError(f"{name=} is or was a name of {owner_name!r}")
        return name

    def _list_names(self) -> list[tuple[str, int]]:
        """Return each present and former name, with its address."""
        pairs = [(name, address) for address, name in self._names.items()]
        for member, names, *_ in self._view_roster().entries:
            is_added = member.address not in self._names
            pairs += ((name, member.address) for name in (*[member.name] * is_added, *names))
        return pairs

    def _view_roster(self) -> RosterView:
        node, now_us = self._get_node()
        if isinstance(node, RosterNode):
            return node.view_roster(now_us)
        members = (owner.member for owner in node.list_owners(now_us))
        return RosterView([RosterEntry(each, (), True, False, False) for each in members], 0, ())


def _map_known_names(manifest: Manifest) -> dict[int, str]:
    """The roster may name a retired address, for which a manifest has a placeholder."""
    return {key: name for key, name in enumerate(manifest.node_names) if name != f"address-{key}"}


def _parse_new_name(text: str) -> str:
    name = parse_roster_name(text)
    if _PLACEHOLDER_PATTERN.fullmatch(get_lookup_key(name)):
        raise InputError(f"{name=} is reserved for a radio whose name a node has not heard")
    return name


def resolve_numbered_name(noun: str, name: str, known_names: Sequence[str]) -> str:
    """An error suggests no name with another number, such as crew02-1 for "crew 1"."""
    if name in known_names:
        return name
    numbers = list_numbers(name)
    candidates = [each for each in known_names if list_numbers(each)[: len(numbers)] == numbers]
    return resolve_name(noun, name, candidates)


def list_numbers(name: str) -> list[int]:
    return list(map(int, re.findall(r"\d+", name)))
