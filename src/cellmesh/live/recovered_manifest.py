"""What the nodes' files tell a restore about a damaged or missing `mesh.json`."""

import contextlib

import msgspec

from cellmesh.client.directory import AddedRadio, DataDirectory, Manifest
from cellmesh.errors import InputError
from cellmesh.live.backup_archive import BackupArchive
from cellmesh.live.keys import MeshKeys
from cellmesh.live.mesh_directory import KEYS_NAME
from cellmesh.live.store_identity import read_identity
from cellmesh.storage.store import StoreError


def is_manifest_lost(directory: DataDirectory) -> bool:
    """Return False for one of a later release."""
    try:
        directory.read_manifest()
    except InputError as error:
        return error.__cause__ is not None
    return False


def recover_manifest(
    directory: DataDirectory, archive: BackupArchive, manifest: Manifest
) -> Manifest | None:
    """Return the backup's `manifest` with the directory's mesh and added radios.

    Return None if no database names its node.
    """
    prefixes = {path.name.partition(".")[0] for path in directory.path.glob("nodes/*")}
    addresses = [int(each) for each in prefixes if each.isdecimal()]
    names, mesh_ids = {}, set()
    for address in addresses:
        with contextlib.suppress(StoreError):
            identity = read_identity(directory.get_store_directory(address))
            if identity and identity.address == address:
                names[address] = identity.name
                mesh_ids.add(identity.mesh_id)
    if not names:
        return None
    if manifest.mesh_id not in mesh_ids:
        return msgspec.structs.replace(manifest, mesh_id=min(mesh_ids))
    node_count = manifest.scenario_node_count
    for address, name in sorted(names.items()):
        if address < node_count and address not in archive.header.addresses:
            raise InputError(f"{directory.path} holds node {name!r}, which {archive.path} lacks")
    if KEYS_NAME not in archive.header.file_names:
        return manifest
    position = _read_reference_point(archive)  # Of the radios that the restore retires.
    manifest = manifest.remove_added_radios()
    for address in range(node_count, max(addresses) + 1):
        name = names.get(address, "")
        manifest = manifest.add_radio(AddedRadio(name, "handheld", *position, (), not name))
    return manifest


def _read_reference_point(archive: BackupArchive) -> tuple[float, float]:
    try:
        network = msgspec.json.decode(archive.read_file(KEYS_NAME), type=MeshKeys).network
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{archive.path} holds a damaged file: {KEYS_NAME}: {error}") from error
    return network.reference_latitude, network.reference_longitude
