"""The layout of a data directory, and the part of it that clients read."""

import contextlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
RETIRED_FORMAT_VERSION = 2  # Of a manifest with a retired address.
_MAX_SOCKET_PATH_SIZE_BYTES = 100  # sun_path holds 104 bytes on macOS and 108 on Linux.
# Earlier releases stored these with the protocol that "cells" replaced.
_RETIRED_PROTOCOL = "cells-contention"
_RETIRED_OPTIONS = ("access", "second_pass")


class AddedRadio(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    kind: str
    latitude: float
    longitude: float
    channels: tuple[str, ...]
    is_retired: bool = False  # A restore has removed the radio. No other gets its address.
    former_name: str = ""  # Of a retired radio, if it has run in this directory.


class Manifest(msgspec.Struct, frozen=True):
    format_version: int
    mesh_id: str
    scenario: str
    protocol: str
    options: dict[str, str]
    share: int  # The one that this directory holds. The launcher's is 0.
    share_count: int
    node_names: tuple[str, ...]  # By address.
    first_record_format: int = 1  # No node of this mesh has stored an earlier record format.
    added_radios: tuple[AddedRadio, ...] = ()  # The last of `node_names`. Share 0 has them.

    @property
    def scenario_node_count(self) -> int:
        return len(self.node_names) - len(self.added_radios)

    def get_share(self, address: int) -> int:
        return address % self.share_count if address < self.scenario_node_count else 0

    def map_node_names(self) -> dict[int, str]:
        """Return the names by address, without the retired addresses."""
        names = dict(enumerate(self.node_names))
        for address, radio in enumerate(self.added_radios, self.scenario_node_count):
            if radio.is_retired:
                del names[address]
        return names

    def list_share_addresses(self, share: int) -> list[int]:
        return [each for each in self.map_node_names() if self.get_share(each) == share]

    def get_address(self, name: str) -> int:
        known_names = list(self.map_node_names().values())
        return self.node_names.index(resolve_name("node", name, known_names))

    def add_radio(self, radio: AddedRadio) -> "Manifest":
        """Return the manifest with `radio` at the next address. A retired one frees its name."""
        if radio.is_retired:
            radio = msgspec.structs.replace(radio, name=f"address-{len(self.node_names)}")
        return msgspec.structs.replace(
            self,
            format_version=RETIRED_FORMAT_VERSION if radio.is_retired else self.format_version,
            node_names=(*self.node_names, radio.name),
            added_radios=(*self.added_radios, radio),
        )

    def remove_added_radios(self) -> "Manifest":
        names = self.node_names[: self.scenario_node_count]
        return msgspec.structs.replace(self, node_names=names, added_radios=())


class DataDirectory:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self.manifest_path = self.path / "mesh.json"
        self.radio_path = self.path / "radio.json"  # Only in the output of `cellmesh provision`.
        self.socket_directory = self.path / "sockets"
        self.control_socket_path = self.socket_directory / "control.sock"

    def get_node_socket_path(self, address: int) -> Path:
        return self.socket_directory / f"{address}.sock"

    def get_modem_port_path(self, address: int) -> Path:
        return self.socket_directory / f"{address}.tty"

    def get_store_directory(self, address: int) -> Path:
        return self.path / "nodes" / str(address)

    def read_manifest(self) -> Manifest:
        try:
            return decode_manifest(self.manifest_path, self.manifest_path.read_bytes())
        except FileNotFoundError as error:
            raise InputError(
                f"{self.path} holds no mesh; start `cellmesh up` on it and wait until it is up"
            ) from error
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"cannot read {self.manifest_path}: {error}") from error


@contextlib.contextmanager
def shorten_socket_path(path: Path) -> Iterator[str]:
    """Yield an address for `path` that fits in sun_path. A long one needs Linux's /proc."""
    if len(os.fsencode(path)) <= _MAX_SOCKET_PATH_SIZE_BYTES:
        yield str(path)
        return
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        yield f"/proc/self/fd/{descriptor}/{path.name}"
    finally:
        os.close(descriptor)


def resolve_name(noun: str, name: str, known_names: Sequence[str]) -> str:
    """Return the one of `known_names` that equals `name`, in any letter case."""
    if name in known_names:
        return name
    # Imported here, so that a command with an exact name starts faster.
    from cellmesh.scenario.names import get_lookup_key
    from cellmesh.scenario.source import format_suggestion, quote_value

    key = get_lookup_key(name)
    for known_name in known_names:
        if get_lookup_key(known_name) == key:
            return known_name
    raise InputError(f"unknown {noun} {quote_value(name)}{format_suggestion(name, known_names)}")


def decode_manifest(path: Path, contents: bytes) -> Manifest:
    manifest = decode_versioned_json(
        path, contents, Manifest, RETIRED_FORMAT_VERSION, FORMAT_VERSION
    )
    if manifest.protocol not in ("cells", _RETIRED_PROTOCOL):
        return manifest
    options = {key: value for key, value in manifest.options.items() if key not in _RETIRED_OPTIONS}
    return msgspec.structs.replace(manifest, protocol="cells", options=options)
