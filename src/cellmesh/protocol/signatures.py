"""The administrator's key, from which its Ed25519 key and the key tree are derived."""

import hashlib
from collections.abc import Iterable
from functools import lru_cache

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

SIGNATURE_SIZE_BYTES = 64


def derive_administrator_key(network_key: bytes, private_keys: Iterable[bytes]) -> bytes:
    """Only the holder of all first provisioned keys can compute it, so every mesh has one."""
    return hashlib.blake2s(b"".join(private_keys), key=network_key, person=b"admin").digest()


def derive_public_key(administrator_key: bytes) -> bytes:
    return _get_signing_key(administrator_key).public_key().public_bytes_raw()


def sign_data(administrator_key: bytes, data: bytes) -> bytes:
    return _get_signing_key(administrator_key).sign(data)


@lru_cache(maxsize=64)  # Nodes that share an interpreter receive the same records.
def is_signature_valid(public_key: bytes, signature: bytes, data: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, data)
    except InvalidSignature:
        return False
    return True


def _get_signing_key(administrator_key: bytes) -> Ed25519PrivateKey:
    seed = hashlib.blake2s(administrator_key, person=b"signing").digest()
    return Ed25519PrivateKey.from_private_bytes(seed)
