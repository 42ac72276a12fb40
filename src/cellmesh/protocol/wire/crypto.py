"""AES-CCM for frames, under the network key, and for direct messages, under a pairwise key."""

import struct
from functools import lru_cache

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from cellmesh.protocol.provisioning import KEY_SIZE_BYTES

NONCE_PREFIX = 1  # Stored direct messages are encrypted with it, so it never changes.
TAG_SIZE_BYTES = 4
NONCE_FORMAT = struct.Struct(">BHII")  # Prefix, address, session id, counter.


@lru_cache(maxsize=16)
def _get_cipher(key: bytes) -> AESCCM:
    return AESCCM(key, TAG_SIZE_BYTES)


def encrypt_with_nonce(key: bytes, nonce: bytes, plaintext: bytes, associated: bytes) -> bytes:
    return _get_cipher(key).encrypt(nonce, plaintext, associated)


def decrypt_with_nonce(
    key: bytes, nonce: bytes, ciphertext: bytes, associated: bytes
) -> bytes | None:
    """Return None if authentication fails."""
    try:
        return _get_cipher(key).decrypt(nonce, ciphertext, associated)
    except InvalidTag:
        return None


def encrypt_data(
    key: bytes, address: int, session_id: int, counter: int, plaintext: bytes, associated: bytes
) -> bytes:
    nonce = NONCE_FORMAT.pack(NONCE_PREFIX, address, session_id, counter)
    return encrypt_with_nonce(key, nonce, plaintext, associated)


def decrypt_data(
    key: bytes, address: int, session_id: int, counter: int, ciphertext: bytes, associated: bytes
) -> bytes | None:
    nonce = NONCE_FORMAT.pack(NONCE_PREFIX, address, session_id, counter)
    return decrypt_with_nonce(key, nonce, ciphertext, associated)


@lru_cache(maxsize=64)
def derive_pairwise_key(private_key: bytes, public_key: bytes) -> bytes:
    """Raise ValueError if `public_key` is a low-order point."""
    secret = X25519PrivateKey.from_private_bytes(private_key).exchange(
        X25519PublicKey.from_public_bytes(public_key)
    )
    return HKDF(SHA256(), KEY_SIZE_BYTES, salt=None, info=b"cellmesh direct message").derive(secret)
