"""Reading an input file, and errors that name a file and line."""

import difflib
import io
import itertools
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
    item_noun: str = ""  # What `line_number` counts instead of lines, such as "feature".

    def __str__(self) -> str:
        return format_locations([self])

    def create_error(self, cause: str) -> "LocatedError":
        return LocatedError(self, cause)


class LocatedError(InputError):
    def __init__(self, location: Location, cause: str) -> None:
        super().__init__(f"{location}: {cause}")
        self.location = location
        self.cause = cause


def format_locations(locations: Sequence[Location]) -> str:
    """Return "nodes.csv:3,7" or "sites.geojson: feature 3,7" for locations in one file."""
    path, _, item_noun = locations[0]
    numbers = list(map(str, sorted({location.line_number for location in locations})))
    if len(numbers) > MAX_LISTED_LINE_COUNT:
        numbers[MAX_LISTED_LINE_COUNT:] = ["..."]
    return f"{path}:{item_noun and f' {item_noun} '}{','.join(numbers)}"


def warn_of_skipped(locations: Iterable[Location], noun: str, cause: str) -> None:
    """Log one warning for each file among `locations`."""
    for _, group in itertools.groupby(sorted(locations), lambda location: location.path):
        file_locations = list(group)
        logger.warning(
            "warning: %s: skipped %d %s %s",
            *(format_locations(file_locations), len(file_locations)),
            *(noun if len(file_locations) == 1 else f"{noun}s", cause),
        )


def quote_value(value: object) -> str:
    """Return a bounded representation in which terminal control characters are escaped."""
    text = repr(value)
    return text if len(text) <= MAX_QUOTED_LENGTH else text[:MAX_QUOTED_LENGTH] + "..."


def format_suggestion(text: str, candidates: Iterable[str]) -> str:
    """Return "; did you mean ...?" for the most similar candidate, or "" if none is similar."""
    matches = difflib.get_close_matches(text[:MAX_QUOTED_LENGTH], list(candidates), n=1)
    return f"; did you mean {matches[0]!r}?" if matches else ""


def read_bytes(path: Path, max_size_bytes: int = MAX_FILE_SIZE_BYTES) -> bytes:
    try:
        with path.open("rb") as file:
            content = file.read(max_size_bytes + 1)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    if len(content) > max_size_bytes:
        raise InputError(f"{path}: the file exceeds the limit of {max_size_bytes >> 20} MiB")
    return content


def read_text(path: Path, max_size_bytes: int = MAX_FILE_SIZE_BYTES) -> str:
    content = read_bytes(path, max_size_bytes)
    try:
        return io.StringIO(content.decode("utf-8-sig"), newline=None).read()
    except UnicodeDecodeError as error:
        location = Location(path, content.count(b"\n", 0, error.start) + 1)
        raise location.create_error(
            'the file is not UTF-8 text; save it as UTF-8 ("CSV UTF-8" in a spreadsheet)'
        ) from error
