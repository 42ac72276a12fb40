"""Mutual TLS 1.3 between the holders of one token. See journal/machine-transport.md.

Python 3.11 has no pre-shared keys in TLS. Instead, every machine derives the same Ed25519 key and
self-signed certificate from the token, and trusts that certificate alone.
"""

import datetime
import functools
import hashlib
import os
import secrets
import ssl
import tempfile

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

_KEY_SALT = b"cellmesh-link/2"
_SUBJECT = x509.Name.from_rfc4514_string("CN=cellmesh")


@functools.cache
def create_context(token: str, alpn_protocol: str, is_server: bool) -> ssl.SSLContext:
    # The scrypt paper's parameters for interactive use. They slow down guessing a weak token.
    seed = hashlib.scrypt(os.fsencode(token), salt=_KEY_SALT, n=1 << 14, r=8, p=1, dklen=32)
    key = Ed25519PrivateKey.from_private_bytes(seed)
    certificate_pem = _create_certificate(key).public_bytes(serialization.Encoding.PEM)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=certificate_pem.decode())
    context.set_alpn_protocols([alpn_protocol])
    password = secrets.token_hex().encode()  # `ssl` loads a key from a file only.
    key_pem = key.private_bytes(
        serialization.Encoding.PEM,
        serialization.PrivateFormat.PKCS8,
        serialization.BestAvailableEncryption(password),
    )
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(certificate_pem + key_pem)
        context.load_cert_chain(file.name, password=password)
    return context


def _create_certificate(key: Ed25519PrivateKey) -> x509.Certificate:
    """It is valid at any time, because the machines' clocks need not be set."""
    return x509.CertificateBuilder(
        issuer_name=_SUBJECT,
        subject_name=_SUBJECT,
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=datetime.datetime(1950, 1, 1),
        not_valid_after=datetime.datetime(9999, 12, 31),
    ).sign(key, None)
