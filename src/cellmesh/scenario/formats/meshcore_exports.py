"""The contact lists of MeshCore's app, command-line client and map."""

from pathlib import Path

import msgspec

from cellmesh.scenario.formats.radios import Radio, convert_document, create_records
from cellmesh.scenario.formats.records import Record
from cellmesh.scenario.model import NodeKind
from cellmesh.scenario.source import Location

# By advertisement type: companion, repeater, room server and sensor.
KINDS_BY_TYPE = {1: NodeKind.HANDHELD, 2: NodeKind.REPEATER, 3: NodeKind.BASE, 4: NodeKind.BASE}
COMPANION_TYPE = 1
IDENTIFIER_LENGTH = 8  # Of the public key's hexadecimal digits.


class Position(msgspec.Struct, frozen=True):
    latitude: float | None = None
    longitude: float | None = None


class Contact(Position, frozen=True):
    """The app has `name` and `latitude`; the client and the map have `adv_name` and `adv_lat`."""

    public_key: str = ""
    type: int = 0
    custom_name: str | None = None
    name: str | None = None
    adv_name: str | None = None
    adv_lat: float | None = None
    adv_lon: float | None = None


class AppExport(msgspec.Struct):
    """An export of the whole configuration also describes the exporting radio."""

    contacts: list[Contact]
    name: str = ""
    public_key: str = ""
    position_settings: Position | None = None


def create_contact_records(path: Path, contacts: list[Contact]) -> list[Record]:
    return create_records(
        Radio(
            Location(path, number, "contact"),
            contact.public_key[:IDENTIFIER_LENGTH] or f"contact {number}",
            contact.custom_name or contact.name or contact.adv_name or "",
            KINDS_BY_TYPE.get(contact.type, ""),
            (contact.latitude or contact.adv_lat or 0, contact.longitude or contact.adv_lon or 0),
        )
        for number, contact in enumerate(contacts, 1)
    )


def list_app_records(path: Path, document: object) -> list[Record]:
    export = convert_document(path, document, AppExport, "MeshCore")
    if own := export.position_settings:
        export.contacts.append(
            Contact(own.latitude, own.longitude, export.public_key, COMPANION_TYPE, export.name)
        )
    return create_contact_records(path, export.contacts)


def list_contact_records(path: Path, items: object) -> list[Record]:
    return create_contact_records(path, convert_document(path, items, list[Contact], "MeshCore"))
