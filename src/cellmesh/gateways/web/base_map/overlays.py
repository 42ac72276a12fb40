"""A GeoJSON file (RFC 7946), validated and reduced to what the map draws."""

from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from cellmesh.errors import InputError
from cellmesh.scenario.source import read_text

MAX_OVERLAY_SIZE_BYTES = 16 << 20
NAME_KEYS = ("name", "title", "label")
STYLE_KEYS = ("stroke", "fill", "marker-color")  # Of the simplestyle convention.


class Coordinates(Struct, array_like=True):
    """Further elements, such as an altitude, are dropped."""

    longitude: Annotated[float, Meta(ge=-360, le=360)]
    latitude: Annotated[float, Meta(ge=-90, le=90)]


Line = list[Coordinates]


class Point(Struct, tag=True):
    coordinates: list[float | None]  # An empty geometry has no elements.

    def __post_init__(self) -> None:
        if self.coordinates:
            try:
                point = msgspec.convert(self.coordinates, Coordinates)
            except msgspec.ValidationError as error:
                raise ValueError(f"coordinates={self.coordinates}: {error}") from error
            self.coordinates = [point.longitude, point.latitude]


class MultiPoint(Struct, tag=True):
    coordinates: Line


class LineString(Struct, tag=True):
    coordinates: Line


class MultiLineString(Struct, tag=True):
    coordinates: list[Line]


class Polygon(Struct, tag=True):
    coordinates: list[Line]


class MultiPolygon(Struct, tag=True):
    coordinates: list[list[Line]]


Shape = Point | MultiPoint | LineString | MultiLineString | Polygon | MultiPolygon


class GeometryCollection(Struct, tag=True):
    geometries: "list[Shape | GeometryCollection]"


class Feature(Struct, tag=True):
    geometry: Shape | GeometryCollection | None = None
    properties: dict[str, Any] | None = None


class FeatureCollection(Struct, tag=True):
    features: list[Feature]


Document = FeatureCollection | Feature | GeometryCollection | Shape


class Overlay(Struct):
    name: str
    features: list[Feature]  # Each has a `Shape`, and only "name" and `STYLE_KEYS` as properties.


def read_overlay(path: Path) -> Overlay:
    try:
        document = msgspec.json.decode(read_text(path, MAX_OVERLAY_SIZE_BYTES), type=Document)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(
            f"{path}: not GeoJSON with longitude and latitude in degrees (WGS 84): {error}"
        ) from error
    if not (features := list(_iterate_features(document, {}))):
        raise InputError(f"{path}: no feature has a geometry")
    return Overlay(path.stem, features)


def _iterate_features(item: Document | None, properties: dict[str, str]) -> Iterator[Feature]:
    if isinstance(item, FeatureCollection):
        for feature in item.features:
            yield from _iterate_features(feature, {})
    elif isinstance(item, Feature):
        values = {key.lower(): value for key, value in (item.properties or {}).items() if value}
        values["name"] = next((values[key] for key in NAME_KEYS if key in values), "")
        texts = {key: str(values[key]) for key in ("name", *STYLE_KEYS) if key in values}
        yield from _iterate_features(item.geometry, texts)
    elif isinstance(item, GeometryCollection):
        for geometry in item.geometries:
            yield from _iterate_features(geometry, properties)
    elif item is not None and item.coordinates:
        yield Feature(item, properties)
