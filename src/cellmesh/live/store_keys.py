"""Whether records of formats 1 and 2, which name no mesh, were written under this mesh's keys."""

from collections.abc import Iterator

import msgspec

from cellmesh.live.keys import MeshKeys
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.crypto import decrypt_data, derive_pairwise_key


def iterate_key_matches(records: dict[str, bytes], keys: MeshKeys, address: int) -> Iterator[bool]:
    """Check each walk-in's public key, and each direct message to or from `address`."""
    public_keys = {each: member.public_key for each, member in keys.network.roster.items()}
    for walk_in, public_key in _iterate_walk_in_keys(records):
        public_keys[walk_in] = public_key
        if walk_in in keys.nodes:  # Each machine has only the keys of its own nodes.
            yield public_key == keys.nodes[walk_in].member.public_key
    for message_id, recipient, body in _iterate_messages(records):
        sender = message_id[0]
        peer = recipient if sender == address else sender
        if address in (sender, recipient) and peer != address and peer in public_keys:
            key = derive_pairwise_key(keys.nodes[address].private_key, public_keys[peer])
            yield decrypt_data(key, *message_id, body, b"") is not None


def _iterate_walk_in_keys(records: dict[str, bytes]) -> Iterator[tuple[int, bytes]]:
    for key, value in records.items():
        if key.startswith("member/"):
            address, *_, public_key = msgspec.msgpack.decode(value)
            yield address, public_key
        elif key.startswith("entries/member/"):
            member = msgspec.msgpack.decode(value)[1]
            yield member["address"], member["public_key"]


def _iterate_messages(records: dict[str, bytes]) -> Iterator[tuple[MessageId, int, bytes]]:
    """Yield the id, the recipient and the body."""
    for key, value in records.items():
        if key.startswith("entry/"):
            recipient, body = msgspec.msgpack.decode(value)
        elif key.startswith("entries/message/"):
            recipient, _, body = msgspec.msgpack.decode(value)[3:6]
        else:
            continue
        yield MessageId(*map(int, key.split("/")[-3:])), recipient, body
