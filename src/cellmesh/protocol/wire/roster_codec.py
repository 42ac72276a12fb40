"""Bit coding of a walk-in's identity, and of the administrator's entries and revocations."""

from typing import Any

from cellmesh.protocol.core.recipients import list_roster_channels
from cellmesh.protocol.core.records import MEMBER, REVOCATION, SIGNED_KINDS, Cell
from cellmesh.protocol.core.signed_cells import list_versions
from cellmesh.protocol.key_tree import LABEL_SIZE_BYTES, list_subsets
from cellmesh.protocol.provisioning import ADDRESS_BITS, KEY_SIZE_BYTES, Network, NodeKind
from cellmesh.protocol.roster_interface import MAX_NAME_COUNT, MAX_REVOKED_COUNT
from cellmesh.protocol.signatures import SIGNATURE_SIZE_BYTES
from cellmesh.protocol.wire.bits import BitReader, BitWriter
from cellmesh.protocol.wire.text_codec import read_text, write_text

MEMBERSHIP_KINDS = (MEMBER, *SIGNED_KINDS)
NODE_KINDS = tuple(kind.value for kind in NodeKind)
DELAY_ORDER = 8
AGE_ORDER = 20
MAX_AGE_MS = 1 << 50


def write_membership(writer: BitWriter, network: Network, cell: Cell) -> None:
    if cell.kind == MEMBER:
        name, kind, channels, public_key = cell.value
        _write_identity(writer, name, kind, public_key)
        _write_channels(writer, network, channels)
        return
    newest, *older = list_versions(cell)
    _write_version(writer, network, newest)
    writer.write_unsigned(len(older))
    for version in older:
        writer.write_unsigned(newest.stamp - version.stamp, AGE_ORDER)
        _write_version(writer, network, version)


def read_membership(reader: BitReader, network: Network, kind: int) -> tuple[Any, ...]:
    """Return the value of a cell of one of `MEMBERSHIP_KINDS`."""
    if kind == MEMBER:
        name, node_kind, public_key = _read_identity(reader)
        return name, node_kind, _read_channels(reader, network), public_key
    value = _read_version(reader, network, kind)
    older = tuple(
        (reader.read_unsigned(AGE_ORDER, MAX_AGE_MS), _read_version(reader, network, kind))
        for _ in range(reader.read_unsigned())
    )
    return (*value, older) if older else value


def _write_version(writer: BitWriter, network: Network, version: Cell) -> None:
    if version.kind == REVOCATION:
        revoked, delay_s, copies, signature = version.value
        writer.write_unsigned(len(revoked) - 1)
        for address in revoked:
            writer.write_bits(address, ADDRESS_BITS)
        writer.write_unsigned(delay_s, DELAY_ORDER)
        writer.write_bytes(copies + signature)
        return
    names, channels, identity, *ages_ms, signature = version.value
    writer.write_unsigned(len(names))
    for name in names:
        write_text(writer, name)
    _write_channels(writer, network, channels)
    if writer.write_flag(identity is not None):
        _write_identity(writer, *identity)
    writer.write_flag(bool(ages_ms))
    for age_ms in ages_ms:
        if writer.write_flag(age_ms is not None) and writer.write_flag(age_ms > 0):
            writer.write_unsigned(age_ms, AGE_ORDER)
    writer.write_bytes(signature)


def _read_version(reader: BitReader, network: Network, kind: int) -> tuple[Any, ...]:
    if kind == REVOCATION:
        count = reader.read_unsigned(0, MAX_REVOKED_COUNT - 1) + 1
        revoked = tuple(reader.read_bits(ADDRESS_BITS) for _ in range(count))
        delay_s = reader.read_unsigned(DELAY_ORDER)
        copies = reader.read_bytes(LABEL_SIZE_BYTES * len(list_subsets(revoked)))
        return revoked, delay_s, copies, reader.read_bytes(SIGNATURE_SIZE_BYTES)
    return (
        tuple(read_text(reader) for _ in range(reader.read_unsigned(0, MAX_NAME_COUNT))),
        _read_channels(reader, network),
        _read_identity(reader) if reader.read_flag() else None,
        *((_read_field_age(reader), _read_field_age(reader)) if reader.read_flag() else ()),
        reader.read_bytes(SIGNATURE_SIZE_BYTES),
    )


def _read_field_age(reader: BitReader) -> int | None:
    if not reader.read_flag():
        return None
    return reader.read_unsigned(AGE_ORDER, MAX_AGE_MS) if reader.read_flag() else 0


def _write_identity(writer: BitWriter, name: str, kind: str, public_key: bytes) -> None:
    write_text(writer, name)
    writer.write_unsigned(NODE_KINDS.index(kind))
    writer.write_bytes(public_key)


def _read_identity(reader: BitReader) -> tuple[str, str, bytes]:
    name, kind = read_text(reader), NODE_KINDS[reader.read_unsigned(0, len(NODE_KINDS) - 1)]
    return name, kind, reader.read_bytes(KEY_SIZE_BYTES)


def _write_channels(writer: BitWriter, network: Network, channels: tuple[str, ...]) -> None:
    roster_channels = list_roster_channels(network)
    writer.write_unsigned(len(channels), 2)
    for channel in channels:
        if writer.write_flag(channel in roster_channels):
            writer.write_unsigned(roster_channels.index(channel), 2)
        else:
            write_text(writer, channel)


def _read_channels(reader: BitReader, network: Network) -> tuple[str, ...]:
    roster_channels = list_roster_channels(network)
    return tuple(
        roster_channels[reader.read_unsigned(2, len(roster_channels) - 1)]
        if reader.read_flag()
        else read_text(reader)
        for _ in range(reader.read_unsigned(2))
    )
