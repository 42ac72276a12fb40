"""A message's body: its coded text, which for a direct message is encrypted for its two ends."""

from cellmesh.protocol.text import compress_text, decompress_text
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.crypto import decrypt_data, derive_pairwise_key, encrypt_data


class MessageBodies:
    def __init__(self, private_key: bytes) -> None:
        self._private_key = private_key

    def seal_text(self, message_id: MessageId, text: str, public_key: bytes | None) -> bytes:
        body = compress_text(text)
        if public_key is None:
            return body
        key = derive_pairwise_key(self._private_key, public_key)
        return encrypt_data(key, *message_id, body, b"")

    def open_body(self, message_id: MessageId, body: bytes, public_key: bytes | None) -> str | None:
        try:
            if public_key is None:
                return decompress_text(body)
            key = derive_pairwise_key(self._private_key, public_key)
            plaintext = decrypt_data(key, *message_id, body, b"")
            return None if plaintext is None else decompress_text(plaintext)
        except ValueError:
            return None
