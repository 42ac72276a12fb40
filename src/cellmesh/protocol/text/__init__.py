"""Short-text compression. docs/text-coding.md specifies the format."""

from cellmesh.protocol.text.codec import compress_text, decompress_text

__all__ = ["compress_text", "decompress_text"]
