"""What the exports of all mesh apps share: radios whose owners chose their names and positions."""

import logging
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.coordinates import NO_FIX_CAUSE, is_within_limits
from cellmesh.scenario.formats.records import Record, create_record
from cellmesh.scenario.geometry import NO_FIX, Coordinates
from cellmesh.scenario.kinds import KINDS
from cellmesh.scenario.names import (
    CONTROL_CHARACTER_PATTERN,
    append_suffix,
    get_lookup_key,
    normalize_name,
    truncate_name,
)
from cellmesh.scenario.source import Location, format_locations, warn_of_skipped

Document = TypeVar("Document")

logger = logging.getLogger(__name__)


class Radio(NamedTuple):
    location: Location
    identifier: str
    name: str
    role: str  # Empty if the export has no roles.
    coordinates: Coordinates
    grid_size_m: float = 0  # If the radio shares only the centre of its square of a grid.


def convert_document(
    path: Path, document: object, document_type: type[Document], app_name: str
) -> Document:
    try:
        return msgspec.convert(document, document_type, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: invalid {app_name} node list: {error}") from error


def warn_of_approximate_positions(radios: Iterable[Radio]) -> None:
    if approximate := [radio for radio in radios if radio.grid_size_m]:
        logger.warning(
            "warning: %s: these radios share only an approximate position, the centre of a grid "
            "square, so their links are unreliable until you correct it in nodes.csv: %s",
            format_locations([radio.location for radio in approximate]),
            ", ".join(f"{each.name!r} ({each.grid_size_m / 1000:.1f} km)" for each in approximate),
        )


def create_records(radios: Iterable[Radio]) -> list[Record]:
    """Make the names valid and distinct. Their owners chose them, so the user cannot edit them."""
    named_radios, without_fix, out_of_range = [], [], []
    for radio in radios:
        if radio.coordinates == NO_FIX:
            without_fix.append(radio.location)
            continue
        if not is_within_limits(radio.coordinates):
            out_of_range.append(radio.location)
            continue
        name = normalize_name(CONTROL_CHARACTER_PATTERN.sub(" ", radio.name)).lstrip("# ")
        name = truncate_name(name, limits.MAX_ROSTER_NAME_SIZE_BYTES)
        named_radios.append(radio._replace(name=name or radio.identifier))
    warn_of_skipped(without_fix, "node", NO_FIX_CAUSE)
    cause = f"beyond latitude {limits.MAX_ABSOLUTE_LATITUDE} or longitude 180"
    warn_of_skipped(out_of_range, "node", cause)
    name_counts = Counter(get_lookup_key(radio.name) for radio in named_radios)
    warn_of_approximate_positions(named_radios)
    records = []
    for location, identifier, name, role, (latitude, longitude), _ in named_radios:
        if name_counts[get_lookup_key(name)] > 1:
            name = append_suffix(name, f" {identifier}", limits.MAX_ROSTER_NAME_SIZE_BYTES)
        kind = role if role.lower() in KINDS else ""  # Later firmware may add roles.
        fields = {"name": name, "kind": kind, "latitude": latitude, "longitude": longitude}
        records.append(create_record(location, fields.items()))
    return records
