"""The body of a key query. With the clock header it fills a report slot."""

import hashlib
from typing import NamedTuple

from cellmesh.protocol.core.records import Cell, compute_fingerprint
from cellmesh.protocol.provisioning import ADDRESS_BITS
from cellmesh.protocol.wire.bits import BitReader, BitWriter

QUERY_SIZE_BYTES = 7  # The body of any announcement is longer.
CHECK_COUNT = 3
CHECK_BITS = 15


class KeyQuery(NamedTuple):
    responder: int
    is_request: bool  # The sender may lack a revocation of the responder. Otherwise it offers one.
    checks: frozenset[int] = frozenset()  # Of up to `CHECK_COUNT` of its revocations in force.


def compute_check(version: Cell, slot: int) -> int:
    """Return a hash that is never 0. It is salted, so a false match does not recur."""
    data = hashlib.blake2s(f"{compute_fingerprint(version)}/{slot}".encode()).digest()
    return 1 + int.from_bytes(data) % ((1 << CHECK_BITS) - 1)


def encode_query(query: KeyQuery) -> bytes:
    writer = BitWriter()
    writer.write_bits(query.responder, ADDRESS_BITS)
    writer.write_flag(query.is_request)
    for check in [*sorted(query.checks), *[0] * (CHECK_COUNT - len(query.checks))]:
        writer.write_bits(check, CHECK_BITS)
    return writer.to_bytes()


def decode_query(body: bytes) -> KeyQuery:
    reader = BitReader(body)
    responder, is_request = reader.read_bits(ADDRESS_BITS), reader.read_flag()
    checks = frozenset(reader.read_bits(CHECK_BITS) for _ in range(CHECK_COUNT))
    return KeyQuery(responder, is_request, checks - {0})
