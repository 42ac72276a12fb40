"""Reading an input file, and errors that name a file and line."""

import difflib
import logging
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from cellmesh.errors import InputError
from cellmesh.scenario.limits import MAX_FILE_SIZE_BYTES

MAX_QUOTED_LENGTH = 60
MAX_LISTED_LINE_COUNT = 10

logger = logging.getLogger(__name__)


class Location(NamedTuple):
    path: Path
    line_number: int

    def __str__(self) -> str:
        return f"{self.path}:{self.line_number}"

    def create_error(self, cause: str) -> InputError:
        return InputError(f"{self}: {cause}")


def warn_of_skipped(locations: Sequence[Location], noun: str, cause: str) -> None:
    """Log one warning for all `locations`, which are in one file."""
    if not locations:
        return
    line_numbers = list(dict.fromkeys(str(location.line_number) for location in locations))
    if len(line_numbers) > MAX_LISTED_LINE_COUNT:
        line_numbers[MAX_LISTED_LINE_COUNT:] = ["..."]
    logger.warning(
        "warning: %s:%s: skipped %d %s %s",
        *(locations[0].path, ",".join(line_numbers), len(locations)),
        *(noun if len(locations) == 1 else f"{noun}s", cause),
    )


def quote_value(value: object) -> str:
    """Return a bounded representation in which terminal control characters are escaped."""
    text = repr(value)
    return text if len(text) <= MAX_QUOTED_LENGTH else text[:MAX_QUOTED_LENGTH] + "..."


def format_suggestion(text: str, candidates: Iterable[str]) -> str:
    """Return "; did you mean ...?" for the most similar candidate, or "" if none is similar."""
    matches = difflib.get_close_matches(text[:MAX_QUOTED_LENGTH], list(candidates), n=1)
    return f"; did you mean {matches[0]!r}?" if matches else ""


def read_bytes(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_SIZE_BYTES + 1)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    if len(content) > MAX_FILE_SIZE_BYTES:
        raise InputError(f"{path}: the file exceeds the limit of {MAX_FILE_SIZE_BYTES >> 20} MiB")
    return content


def read_text(path: Path) -> str:
    content = read_bytes(path)
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        location = Location(path, content.count(b"\n", 0, error.start) + 1)
        raise location.create_error(
            'the file is not UTF-8 text; save it as UTF-8 ("CSV UTF-8" in a spreadsheet)'
        ) from error
