"""Bit coding of the texts in cells."""

from cellmesh.protocol.text import compress_text, decompress_text
from cellmesh.protocol.values import MAX_MESSAGE_SIZE_BYTES
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError


def write_text(writer: BitWriter, text: str) -> None:
    writer.write_sized_bytes(compress_text(text))


def read_text(reader: BitReader, max_size_bytes: int = MAX_MESSAGE_SIZE_BYTES) -> str:
    try:
        text = decompress_text(reader.read_sized_bytes())
    except ValueError as error:
        raise MalformedFrameError(f"invalid text: {error}") from error
    if len(text.encode()) > max_size_bytes:
        raise MalformedFrameError(f"text exceeds max_size_bytes={max_size_bytes}")
    return text
