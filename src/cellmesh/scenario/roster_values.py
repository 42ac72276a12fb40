"""The validation of a roster change's name and channels, in `events.csv` and in the node API."""

from collections.abc import Iterable

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.names import CONTROL_CHARACTER_PATTERN, normalize_name
from cellmesh.scenario.source import quote_value


def parse_roster_name(text: str) -> str:
    name = normalize_name(text)
    _validate_text("name", name, limits.MAX_NAME_SIZE_BYTES)
    if not name or name.startswith("#"):
        raise InputError(f"name={quote_value(name)} is empty, or starts with '#' like a channel")
    return name


def parse_roster_channels(texts: Iterable[str]) -> tuple[str, ...]:
    """Each of `texts` has one channel, or several with spaces or commas between them."""
    channels = tuple(
        dict.fromkeys(normalize_name(" ".join(texts).replace(",", " ")).lower().split())
    )
    if len(channels) > limits.MAX_CHANNELS_PER_NODE:
        raise InputError(
            f"channel_count={len(channels)} exceeds the limit of {limits.MAX_CHANNELS_PER_NODE}"
        )
    for channel in channels:
        _validate_text("channel", channel, limits.MAX_CHANNEL_NAME_SIZE_BYTES)
        if not is_channel_name(channel):
            raise InputError(f"channel={quote_value(channel)} is not '#' followed by a name")
    return channels


def is_channel_name(text: str) -> bool:
    return text.startswith("#") and text != "#" and "#" not in text[1:]


def _validate_text(parameter: str, text: str, max_size_bytes: int) -> None:
    if CONTROL_CHARACTER_PATTERN.search(text):
        raise InputError(f"{parameter}={quote_value(text)} contains a control character")
    if (size_bytes := len(text.encode())) > max_size_bytes:
        raise InputError(
            f"{parameter} has {size_bytes} bytes of UTF-8; the limit is {max_size_bytes}"
        )
