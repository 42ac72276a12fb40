"""The point placemarks of a KML or KMZ file as nodes. `ExtendedData` fields are columns."""

import contextlib
import logging
import posixpath
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

from lxml import etree

from cellmesh.errors import InputError
from cellmesh.scenario.formats.archive import open_archive
from cellmesh.scenario.formats.records import Record, create_record
from cellmesh.scenario.formats.xml_document import locate_element, parse_xml
from cellmesh.scenario.header import normalize_keyword
from cellmesh.scenario.kinds import KIND_COLUMN_SYNONYMS, KINDS
from cellmesh.scenario.source import Location, quote_value, read_bytes, warn_of_skipped

DEFAULT_ROOT_NAME = "doc.kml"
MAX_ROOT_CANDIDATE_COUNT = 20  # Each may parse the whole archive.

logger = logging.getLogger(__name__)


def get_link_target(link: etree._Element) -> str:
    return link.findtext("*/{*}href", "").strip()


def read_document(path: Path) -> etree._Element:
    """In a KMZ, each `<NetworkLink>` to another member becomes a `<Folder>` with its content."""
    content = read_bytes(path)
    if path.suffix.lower() != ".kmz":
        return parse_xml(path, content)
    with open_archive(path, content) as archive:
        names = [name for name in archive.namelist() if name.lower().endswith(".kml")]
        if not names:
            raise InputError(f"{path}: the archive holds no .kml file")

        def read_member(name: str, unread_names: list[str]) -> etree._Element:
            unread_names.remove(name)
            document = parse_xml(path / name, archive.read(name))
            for link in list(document.iter("{*}NetworkLink")):
                target = posixpath.join(posixpath.dirname(name), get_link_target(link))
                for linked_name in map(posixpath.normpath, (target, unquote(target))):
                    if linked_name in unread_names:
                        link.tag = "Folder"
                        link.append(read_member(linked_name, unread_names))
            return document

        names.sort(key=lambda name: name.count("/"))
        root = read_member(names[0], unread_names := list(names))
        if DEFAULT_ROOT_NAME in unread_names:
            root = read_member(DEFAULT_ROOT_NAME, unread_names := list(names))
        elif DEFAULT_ROOT_NAME not in names:  # The first member may be a layer of a later one.
            for name in unread_names[:MAX_ROOT_CANDIDATE_COUNT]:
                with contextlib.suppress(InputError):
                    document = read_member(name, remaining_names := list(names))
                    if set(remaining_names) < set(unread_names):
                        root, unread_names = document, remaining_names
    for name in unread_names:
        logger.warning("warning: %s: %s is not read: no document links to it", path, name)
    return root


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


def find_container_kind(placemark: etree._Element, location: Location) -> str:
    """Return the kind that an enclosing `<Folder>` is named after, as in "Repeaters", or "".

    The innermost applies, but a kind's own name precedes a synonym, as in "Repeaters/Portable".
    """
    titles = (each.findtext("{*}name", "") for each in placemark.iterancestors("{*}Folder"))
    all_keywords = (normalize_keyword(title).removesuffix("s") for title in titles)
    keywords = [keyword for keyword in all_keywords if keyword in KINDS]
    keyword = min(keywords, key=lambda each: each != KINDS[each].value, default="")
    if len({KINDS[each] for each in keywords}) > 1:
        logger.warning(
            "warning: %s: the folders name several kinds (%s); using kind=%s",
            *(location, ", ".join(reversed(keywords)), KINDS[keyword].value),
        )
    return keyword


def iterate_placemark_records(path: Path) -> Iterator[Record]:
    other_shapes = []
    root = read_document(path)
    for link in root.iter("{*}NetworkLink"):
        target = quote_value(get_link_target(link))
        logger.warning("warning: %s: the <NetworkLink> to %s is not read", path, target)
    has_several_documents = root.find(".//{*}kml") is not None  # Their line numbers overlap.
    for number, placemark in enumerate(root.iter("{*}Placemark"), 1):
        location = locate_element(path, placemark)
        if has_several_documents:
            location = Location(path, number, "placemark")
        points = placemark.findall(".//{*}Point")
        if len(points) != 1:
            other_shapes.append(location)
            continue
        _, fields = create_record(location, iterate_fields(placemark, points[0]))
        own_kinds = (fields.pop(name) for name in ("kind", *KIND_COLUMN_SYNONYMS) if name in fields)
        fields["kind"] = next(own_kinds, "") or find_container_kind(placemark, location)
        yield Record(location, fields)
    warn_of_skipped(other_shapes, "placemark", "without exactly one <Point>")
