"""What the GPX and KML readers share."""

from pathlib import Path

from lxml import etree

from cellmesh.scenario.source import Location


def parse_xml(path: Path, content: bytes) -> etree._Element:
    try:
        return etree.fromstring(
            content, etree.XMLParser(resolve_entities=False, remove_comments=True)
        )
    except etree.XMLSyntaxError as error:
        raise Location(path, error.lineno or 1).create_error(f"invalid XML: {error.msg}") from error


def locate_element(path: Path, element: etree._Element) -> Location:
    return Location(path, element.sourceline or 1)
