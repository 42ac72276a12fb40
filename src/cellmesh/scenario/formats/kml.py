"""The point placemarks of a KML or KMZ file as nodes. `ExtendedData` fields are columns."""

from collections.abc import Iterator
from pathlib import Path

from lxml import etree

from cellmesh.errors import InputError
from cellmesh.scenario.formats.archive import open_archive
from cellmesh.scenario.formats.records import Record, create_record
from cellmesh.scenario.formats.xml_document import locate_element, parse_xml
from cellmesh.scenario.header import normalize_keyword
from cellmesh.scenario.kinds import KIND_COLUMN_SYNONYMS, KINDS
from cellmesh.scenario.source import read_bytes, warn_of_skipped


def read_document(path: Path) -> etree._Element:
    content = read_bytes(path)
    if path.suffix.lower() == ".kmz":
        with open_archive(path, content) as archive:
            names = [name for name in archive.namelist() if name.lower().endswith(".kml")]
            if not names:
                raise InputError(f"{path}: the archive holds no .kml file")
            content = archive.read(names[0])
    return parse_xml(path, content)


def iterate_fields(
    placemark: etree._Element, point: etree._Element
) -> Iterator[tuple[str, object]]:
    for data in placemark.iterfind("{*}ExtendedData/{*}Data"):
        yield data.get("name", ""), data.findtext("{*}value")
    for data in placemark.iterfind("{*}ExtendedData/{*}SchemaData/{*}SimpleData"):
        yield data.get("name", ""), data.text
    yield "name", placemark.findtext("{*}name")
    text = point.findtext("{*}coordinates", "")
    # More than longitude, latitude and altitude means decimal commas, which must fail to parse.
    coordinates = text.split(",") if text.count(",") <= 2 else [text, text]
    yield from zip(("longitude", "latitude"), coordinates, strict=False)


def find_container_kind(placemark: etree._Element) -> str:
    """Return the kind that an enclosing `<Folder>` is named after, as in "Repeaters", or ""."""
    for container in placemark.iterancestors("{*}Folder"):
        keyword = normalize_keyword(container.findtext("{*}name", "")).removesuffix("s")
        if keyword in KINDS:
            return keyword
    return ""


def iterate_placemark_records(path: Path) -> Iterator[Record]:
    other_shapes = []
    for placemark in read_document(path).iter("{*}Placemark"):
        location = locate_element(path, placemark)
        points = placemark.findall(".//{*}Point")
        if len(points) != 1:
            other_shapes.append(location)
            continue
        _, fields = create_record(location, iterate_fields(placemark, points[0]))
        own_kinds = (fields.pop(name) for name in ("kind", *KIND_COLUMN_SYNONYMS) if name in fields)
        fields["kind"] = next(own_kinds, "") or find_container_kind(placemark)
        yield Record(location, fields)
    warn_of_skipped(other_shapes, "placemark", "without exactly one <Point>")
