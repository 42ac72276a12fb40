"""Revocations, and the sequence of network secrets that a set of them gives.

Each revocation has a secret for all radios but those that it lists. The network's secret joins
those of enough revocations to list every revoked radio, so each of these lacks a part of it.
"""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from cellmesh.protocol.core.clock import MILLISECOND_US
from cellmesh.protocol.core.records import REVOCATION, Cell
from cellmesh.protocol.core.signed_cells import compute_switch_ms, sign_version
from cellmesh.protocol.key_tree import decrypt_secret, encrypt_secret


class Revocation(NamedTuple):
    version: Cell
    addresses: tuple[int, ...]
    switch_us: int  # On the mesh clock.
    secret: bytes  # Empty at a node that it lists.


class KeyPeriod(NamedTuple):
    start_us: int  # On the mesh clock.
    revocations: tuple[Revocation, ...]  # Those whose secrets make the key, the longest first.

    @property
    def secret(self) -> bytes:
        return b"".join(each.secret for each in self.revocations)


def sign_revocation(
    administrator_key: bytes, address: int, stamp: int, addresses: Iterable[int], delay_s: int
) -> Cell:
    """`addresses` has `address`, and each radio that was revoked earlier."""
    revoked = tuple(sorted(addresses))
    copies = encrypt_secret(administrator_key, revoked, _encode_salt(stamp, revoked))
    value = (revoked, delay_s, copies)
    return sign_version(administrator_key, Cell(address, REVOCATION, stamp, value))


def open_revocation(version: Cell, key_tree_labels: bytes, own_address: int) -> Revocation:
    revoked, _, copies, _ = version.value
    salt = _encode_salt(version.stamp, revoked)
    secret = decrypt_secret(key_tree_labels, own_address, revoked, salt, copies)
    switch_us = compute_switch_ms(version) * MILLISECOND_US
    return Revocation(version, revoked, switch_us, secret or b"")


def list_key_periods(revocations: Iterable[Revocation]) -> list[KeyPeriod]:
    """Return the periods after that of the provisioned key, in time order."""
    periods: list[KeyPeriod] = []
    selected: tuple[Revocation, ...] = ()
    for revocation in sorted(revocations, key=lambda each: (each.switch_us, each.version.order)):
        if revocation in (selected := _select_revocations((*selected, revocation))):
            periods.append(KeyPeriod(revocation.switch_us, selected))
    return periods


def _select_revocations(revocations: Iterable[Revocation]) -> tuple[Revocation, ...]:
    """An omitted one is omitted from any superset, so two nodes need only exchange the results."""
    selected, addresses = [], set[int]()
    for each in sorted(revocations, key=lambda x: (len(x.addresses), x.version.order))[::-1]:
        if not addresses.issuperset(each.addresses):
            selected.append(each)
            addresses.update(each.addresses)
    return tuple(selected)


def _encode_salt(stamp: int, revoked: tuple[int, ...]) -> bytes:
    return msgspec.msgpack.encode((stamp, revoked))
