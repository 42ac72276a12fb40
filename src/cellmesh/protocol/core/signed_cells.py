"""The merge of the administrator's cells, which loses no change whatever its signer knew.

A cell holds each signed version that no other one subsumes. Usually that is one, and the cell is
that version. Otherwise its value ends with the older versions, each as (age in ms, value), and its
stamp is raised by their count, so that it outranks each of them.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec

from cellmesh.protocol.core.records import ROSTER, SECOND_MS, Cell
from cellmesh.protocol.signatures import is_signature_valid, sign_data

Identity = tuple[str, str, bytes]  # The name, the kind and the public key.


class Entry(NamedTuple):
    """A field's stamp is that of the change that set it, or 0 if none has."""

    names: tuple[str, ...]  # The last is the current one.
    channels: tuple[str, ...]
    identity: Identity | None  # None for a radio of the provisioned roster.
    name_stamp: int = 0
    channels_stamp: int = 0

    @classmethod
    def from_version(cls, version: Cell) -> "Entry":
        names, channels, identity, *ages_ms, _ = version.value
        stamps = (0 if each is None else version.stamp - each for each in ages_ms or (0, 0))
        return cls(names, channels, identity, *stamps)

    def to_value(self, stamp: int) -> tuple[Any, ...]:
        """Return the unsigned value. It omits the fields' ages if both are 0."""
        ages_ms = [stamp - each if each else None for each in self[3:]]
        return *self[:3], *(() if ages_ms == [0, 0] else ages_ms)


def sign_version(administrator_key: bytes, unsigned: Cell) -> Cell:
    signature = sign_data(administrator_key, msgspec.msgpack.encode(unsigned))
    return unsigned._replace(value=(*unsigned.value, signature))


def is_version_authentic(public_key: bytes, version: Cell) -> bool:
    data = msgspec.msgpack.encode(version._replace(value=version.value[:-1]))
    return is_signature_valid(public_key, version.value[-1], data)


def list_versions(cell: Cell | None) -> list[Cell]:
    """Return the signed versions, newest first."""
    if cell is None or isinstance(cell.value[-1], bytes):
        return [cell] if cell else []
    stamp = cell.stamp - len(cell.value[-1])
    pairs = ((0, cell.value[:-1]), *cell.value[-1])
    return [Cell(cell.owner, cell.kind, stamp - age_ms, value) for age_ms, value in pairs]


def merge_versions(versions: Iterable[Cell]) -> Cell:
    """The result depends only on the set of `versions`, which have one key."""
    kept: list[Cell] = []
    for version in sorted(set(versions), key=lambda each: each.order, reverse=True):
        if not any(_subsumes_version(later, version) for later in kept):
            kept.append(version)
    newest = kept[0]
    older = tuple((newest.stamp - each.stamp, each.value) for each in kept[1:])
    if not older:
        return newest
    return newest._replace(stamp=newest.stamp + len(older), value=(*newest.value, older))


def compute_entry(cell: Cell) -> Entry:
    """Return all names that any version has, and the channels that were set last."""
    entries = [Entry.from_version(each) for each in reversed(list_versions(cell))]
    names: tuple[str, ...] = ()
    for entry in sorted(entries, key=lambda each: each.name_stamp):
        names = (*(each for each in names if each not in entry.names), *entry.names)
    assigned = max(reversed(entries), key=lambda each: each.channels_stamp)
    name_stamp = max(each.name_stamp for each in entries)
    return assigned._replace(names=names, identity=entries[-1].identity, name_stamp=name_stamp)


def compute_switch_ms(revocation: Cell) -> int:
    """Return the time of the mesh clock from which that version's secret is in force."""
    return revocation.stamp + int(revocation.value[1]) * SECOND_MS


def _subsumes_version(later: Cell, version: Cell) -> bool:
    if version.kind != ROSTER:  # Its key is in force until the later one's switch.
        is_superset = set(later.value[0]) >= set(version.value[0])
        return is_superset and compute_switch_ms(later) <= compute_switch_ms(version)
    new, old = Entry.from_version(later), Entry.from_version(version)
    return (
        set(new.names) >= set(old.names)
        and new.name_stamp >= old.name_stamp
        and new.channels_stamp >= old.channels_stamp
    )
