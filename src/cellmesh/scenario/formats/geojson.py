"""The points of a GeoJSON file (RFC 7946) as nodes. Properties are columns."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from cellmesh.errors import InputError
from cellmesh.scenario.formats.records import Record, create_record
from cellmesh.scenario.source import Location, warn_of_skipped


class Geometry(msgspec.Struct):
    type: str
    coordinates: tuple[Any, ...] = ()  # Of a point: longitude, latitude and an optional altitude.


class Feature(msgspec.Struct, tag=True):
    geometry: Geometry | None = None
    properties: dict[str, Any] | None = None


class FeatureCollection(msgspec.Struct, tag=True):
    features: list[Feature]


def iterate_point_records(path: Path, document: object) -> Iterator[Record]:
    try:
        root = msgspec.convert(document, Feature | FeatureCollection)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: not a GeoJSON Feature or FeatureCollection: {error}") from error
    other_shapes = []
    for number, feature in enumerate([root] if isinstance(root, Feature) else root.features, 1):
        location = Location(path, number, "feature")
        if feature.geometry is None or feature.geometry.type != "Point":
            other_shapes.append(location)
            continue
        position = zip(("longitude", "latitude"), feature.geometry.coordinates, strict=False)
        yield create_record(location, [*(feature.properties or {}).items(), *position])
    warn_of_skipped(other_shapes, "feature", "whose geometry is not a Point")
