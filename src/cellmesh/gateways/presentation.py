"""Conversions that both gateways apply to what a node reports."""

import re
import time

from cellmesh.client.model import InboxGap

# C0 and C1 controls, and the two code points that XML 1.0 excludes.
CONTROL_CHARACTER_PATTERN = re.compile("[\x00-\x1f\x7f-\x9f\ufffe\uffff]")


def replace_control_characters(text: str) -> str:
    return CONTROL_CHARACTER_PATTERN.sub("\N{REPLACEMENT CHARACTER}", text)


def convert_age_to_timestamp(age_s: float | None, speed: float) -> float | None:
    """Return the real Unix time of an event that is `age_s` mesh seconds old."""
    return None if age_s is None else time.time() - age_s / speed


def describe_gap(gap: InboxGap) -> str:
    """The range counts all the sender's messages, including those to other recipients."""
    message_count = gap.last_number - gap.first_number + 1
    return (
        f"Missed up to {message_count} message{'' if message_count == 1 else 's'} from "
        f"{gap.sender} (numbers {gap.first_number} to {gap.last_number})."
    )
