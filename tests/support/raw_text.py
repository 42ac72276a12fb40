import random

from cellmesh.protocol.text import compress_text


def create_raw_text(size_bytes, seed=0):
    """Return a text that does not compress."""
    rng = random.Random(size_bytes + 1000 * seed)
    while True:
        text = "".join(rng.choices("~^|`{}\\[]", k=size_bytes))
        if len(compress_text(text)) == size_bytes + 1:
            return text
