"""Client writes that fault scripts make, with texts from empty to the size limit."""

import random

from cellmesh.node.writes import DisplayNameWrite, StatusWrite
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    MessageId,
)
from cellmesh.scenario.generation.texts import generate_text
from cellmesh.soak.context import FaultContext

ALPHABETS = ("abcdefghij 0123", "Q~#|{}\\^", "приветéñ", "火水山", "🔥🚒a\0\n")


def draw_text(rng: random.Random, max_size_bytes: int) -> str:
    """Return a non-empty text. One in four has the largest size that fits."""
    size_bytes = max_size_bytes if rng.random() < 0.25 else rng.randint(4, min(40, max_size_bytes))
    text = "".join(rng.choices(rng.choice(ALPHABETS), k=size_bytes))
    return text.encode()[:size_bytes].decode(errors="ignore")


def draw_recipient(context: FaultContext, rng: random.Random, sender: int) -> str:
    """Return another node, or any node's channel."""
    node = context.nodes[(sender + rng.randrange(1, len(context.nodes))) % len(context.nodes)]
    return rng.choice(node.channels) if node.channels and rng.random() < 0.6 else node.name


def write_text_cell(context: FaultContext, rng: random.Random, node: int) -> None:
    if rng.random() < 0.15:
        context.write_cell(node, DisplayNameWrite(draw_text(rng, MAX_DISPLAY_NAME_SIZE_BYTES)))
    else:
        text = draw_text(rng, MAX_STATUS_SIZE_BYTES) if rng.random() < 0.9 else ""
        context.write_cell(node, StatusWrite(text))


def send_random_message(context: FaultContext, rng: random.Random, sender: int) -> MessageId | None:
    text = draw_text(rng, MAX_MESSAGE_SIZE_BYTES) if rng.random() < 0.4 else generate_text(rng)
    return context.send_message(sender, draw_recipient(context, rng, sender), text)


def write_anything(context: FaultContext, rng: random.Random, node: int) -> None:
    """Write a text cell, a message, both or neither, so that a nearby fault has data at risk."""
    if rng.random() < 0.6:
        write_text_cell(context, rng, node)
    if rng.random() < 0.6:
        send_random_message(context, rng, node)
