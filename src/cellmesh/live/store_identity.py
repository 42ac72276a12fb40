"""Whose database a node's directory holds.

A database names nodes by address, channels by rank and positions relative to the mesh's reference
point. Opened at another address or in another mesh, it would give them all a wrong meaning.
"""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from cellmesh.client.directory import Manifest
from cellmesh.errors import InputError
from cellmesh.live.keys import MeshKeys
from cellmesh.live.legacy_watermark import get_watermark_path, read_watermark
from cellmesh.live.store_keys import iterate_key_matches
from cellmesh.node.protocols import DEFAULT_PROTOCOL
from cellmesh.protocol.core.node_state import RECORD_FORMAT_KEY
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.storage.conversion.old_records import SESSION_KEY
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import Store, StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
IDENTITY_NAME = "identity.json"
FIRST_IDENTIFIED_RECORD_FORMAT = 3  # Its release was the first to write `IDENTITY_NAME`.


class _Identity(msgspec.Struct, frozen=True):
    format_version: int
    address: int
    name: str
    mesh_id: str


class StoreIdentity:
    def __init__(
        self, store_directory: Path, manifest: Manifest, keys: MeshKeys, address: int
    ) -> None:
        self._keys = keys
        self._path = store_directory / IDENTITY_NAME
        self._manifest = manifest
        self._identity = _Identity(
            FORMAT_VERSION, address, manifest.node_names[address], manifest.mesh_id
        )

    def verify_directory(self) -> None:
        """Call before the database is opened. Raise `StoreError` if it is another node's."""
        verify_identity(self._path.parent, self._manifest, self._identity.address)

    def claim_database(self, store: Store, records: dict[str, bytes], inbox_id: str) -> None:
        """Call before `records` change. Raise `StoreError` if they may be another node's."""
        if read_identity(self._path.parent):
            return
        self._verify_contents(store, records, inbox_id)
        try:
            write_private_file(self._path, msgspec.json.encode(self._identity))
        except OSError as error:
            raise StoreError(f"cannot write {self._path}: {error.strerror}") from error

    def _verify_contents(self, store: Store, records: dict[str, bytes], inbox_id: str) -> None:
        directory, name = self._path.parent, self._identity.name
        if self._manifest.protocol != DEFAULT_PROTOCOL:
            records = {}
        version = msgspec.msgpack.decode(records.get(RECORD_FORMAT_KEY, b"\0"))
        if 0 < version < self._manifest.first_record_format:
            raise StoreError(
                f"{directory} is from another mesh: its release is older than this mesh"
            )
        for owner_name in self._iterate_owner_names(store, records, inbox_id):
            if owner_name != name:
                raise StoreError(
                    f"{directory} is the database of node {owner_name!r}, not of {name!r}"
                )
        key_matches = set(iterate_key_matches(records, self._keys, self._identity.address))
        if key_matches == {False}:
            raise StoreError(f"{directory} is from another mesh: its records have other keys")
        is_unproven = 0 < version < FIRST_IDENTIFIED_RECORD_FORMAT and not key_matches
        if is_unproven and _read_inbox_id(directory) not in (None, inbox_id):
            raise StoreError(
                f"{directory} is from another mesh, or from before a wipe or restore of this "
                f"node: its {inbox_id=} is not that in {get_watermark_path(directory)}; "
                "delete that file if the database is this node's"
            )

    def _iterate_owner_names(
        self, store: Store, records: dict[str, bytes], inbox_id: str
    ) -> Iterator[str]:
        """Yield the owner's name according to each piece of evidence."""
        names = dict(enumerate(self._manifest.node_names))
        for address in _iterate_owner_addresses(records):
            yield names.get(address, f"address-{address}")
        if SESSION_KEY in records:
            return
        for entry in store.read_inbox(0, store.get_inbox_size()):
            event = entry.event
            if isinstance(event, MessageDelivered) and not event.recipient.startswith("#"):
                yield event.recipient
        directory = self._path.parent
        if records and _read_inbox_id(directory) not in (None, inbox_id):
            for address, name in names.items():
                if _read_inbox_id(directory.with_name(str(address))) == inbox_id:
                    yield name


def verify_identity(store_directory: Path, manifest: Manifest, address: int) -> None:
    """Raise `StoreError` if `store_directory` names another node, or its identity is damaged."""
    stored, name = read_identity(store_directory), manifest.node_names[address]
    if stored is None:
        return
    if (stored.address, stored.name) != (address, name):
        raise StoreError(
            f"{store_directory} is the database of node {stored.name!r} at "
            f"address={stored.address}, not of {name!r} at {address=}"
        )
    if stored.mesh_id != manifest.mesh_id:
        raise StoreError(
            f"{store_directory} is from another mesh, whose keys differ: it has "
            f"mesh_id={stored.mesh_id}, not {manifest.mesh_id}"
        )


def read_identity(store_directory: Path) -> _Identity | None:
    """Return None for a new directory, or one of an earlier release."""
    path = store_directory / IDENTITY_NAME
    try:
        return decode_versioned_json(path, path.read_bytes(), _Identity, FORMAT_VERSION)
    except FileNotFoundError:
        return None
    except InputError as error:
        raise StoreError(str(error)) from error
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise StoreError(
            f"cannot read {path}: {error}; delete it if the database is this node's"
        ) from error


def is_of_other_mesh(store_directory: Path, mesh_id: str) -> bool:
    """Return False if that is unknown."""
    try:
        contents = (store_directory / IDENTITY_NAME).read_bytes()
        return msgspec.json.decode(contents, type=_Identity).mesh_id != mesh_id
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return False


def _read_inbox_id(store_directory: Path) -> str | None:
    """Return the node's `inbox_id` at its upgrade from an earlier release, if known."""
    watermark = read_watermark(store_directory)
    return watermark.inbox_id if watermark else None


def _iterate_owner_addresses(records: dict[str, bytes]) -> Iterator[int]:
    """Record format 2 has the own session. Format 1 lists the sessions of each sender."""
    if session := records.get(SESSION_KEY):
        yield msgspec.msgpack.decode(session)[1]
    own_session_ids = {int(key.split("/")[1]) for key in records if key.startswith("sent/")}
    for key, value in records.items():
        if key.startswith("streams/") and any(
            session_id in own_session_ids for session_id, *_ in msgspec.msgpack.decode(value)
        ):
            yield int(key.removeprefix("streams/"))
