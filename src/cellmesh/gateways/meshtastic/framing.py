"""The stream framing: two start bytes, a 16-bit big-endian size, then a protobuf payload."""

from collections.abc import Iterator
from io import BufferedIOBase

START_BYTES = b"\x94\xc3"
MAX_PAYLOAD_SIZE_BYTES = 512
HTTP_VERSION_PREFIX = b" HTTP/"


class FramingError(Exception):
    """The peer does not speak the Meshtastic protocol."""


def encode_frame(payload: bytes) -> bytes:
    return START_BYTES + len(payload).to_bytes(2) + payload


def read_payloads(stream: BufferedIOBase) -> Iterator[bytes]:
    """Yield each complete frame's payload until `stream` ends. Bytes between frames are skipped.

    An HTTP request line raises `FramingError`, because any web page can make a browser post a
    frame to a loopback port.
    """
    skipped_bytes = b""
    while byte := stream.read(1):
        skipped_bytes = (skipped_bytes + byte)[-len(HTTP_VERSION_PREFIX) :]
        if skipped_bytes == HTTP_VERSION_PREFIX:
            raise FramingError("received an HTTP request on the Meshtastic port")
        if skipped_bytes.endswith(START_BYTES):
            skipped_bytes = b""
            size_bytes = int.from_bytes(stream.read(2))
            if 0 < size_bytes <= MAX_PAYLOAD_SIZE_BYTES:
                payload = stream.read(size_bytes)
                if len(payload) == size_bytes:
                    yield payload
