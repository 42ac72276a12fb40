"""Reports the time that a message has waited before its node, where `delay_s` starts."""

from typing import NamedTuple

from cellmesh.gateways.presentation import MIN_REPORTED_DELAY_S, NOTICE_PREFIX, format_duration
from cellmesh.protocol.values import MAX_MESSAGE_SIZE_BYTES


class LabelledText(NamedTuple):
    text: str
    notice: str | None = None  # A message to send first, if the label does not fit.


def add_delay_label(text: str, max_delay_s: float, may_be_repeat: bool = False) -> LabelledText:
    """An invalid `text` stays as it is, so that the node refuses it."""
    is_valid = text.strip() and len(text.encode()) <= MAX_MESSAGE_SIZE_BYTES
    labels = ["possibly sent before"] if may_be_repeat else []
    if max_delay_s >= MIN_REPORTED_DELAY_S:
        labels.append(f"delayed up to {format_duration(max_delay_s)}")
    if not (labels and is_valid):
        return LabelledText(text)
    label = ", ".join(labels)
    if len(f"[{label}] {text}".encode()) <= MAX_MESSAGE_SIZE_BYTES:
        return LabelledText(f"[{label}] {text}")
    return LabelledText(text, f"{NOTICE_PREFIX} The next message was {label}.")
