"""What a restore keeps of the roster that it replaces: the revocations, and the used addresses."""

import contextlib
from collections.abc import Iterable
from itertools import chain, zip_longest

import msgspec

from cellmesh.client.administrator_file import (
    AdministratorFile,
    lock_administrator_file,
    read_administrator_file,
    write_administrator_file,
)
from cellmesh.client.directory import DataDirectory, Manifest
from cellmesh.errors import InputError
from cellmesh.live.backup import open_store_copy
from cellmesh.live.kept_revocations import (
    REVOCATIONS_NAME,
    collect_addresses,
    find_revocations,
    read_revocations,
    write_revocations,
)
from cellmesh.live.store_identity import is_of_other_mesh
from cellmesh.protocol.core.clock import MILLISECOND_US, MIN_CLOCK_US
from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.core.revocations import sign_revocation
from cellmesh.protocol.roster_interface import MAX_REVOKED_COUNT
from cellmesh.storage.sqlite import DATABASE_NAME
from cellmesh.storage.store import StoreError


def collect_revocations(
    directory: DataDirectory, mesh_id: str, addresses: Iterable[int]
) -> set[Cell]:
    """Return those of the stopped nodes at `addresses`. A damaged database has none."""
    versions: set[Cell] = set()
    for store_directory in map(directory.get_store_directory, addresses):
        with contextlib.suppress(StoreError), open_store_copy(store_directory) as copy:
            if copy and not is_of_other_mesh(store_directory, mesh_id):
                versions |= find_revocations(copy.records)
    return versions


def keep_revocations(
    directory: DataDirectory, staging: DataDirectory, versions: set[Cell]
) -> set[Cell]:
    """Add `versions` and the backup's to those that the nodes take at their boot. Return all."""
    with lock_administrator_file(directory):
        for each in (directory, staging):
            with contextlib.suppress(StoreError):  # The databases or the administrator have them.
                versions = versions | read_revocations(each.path)
        if versions:
            write_revocations(directory, versions)
        else:
            (directory.path / REVOCATIONS_NAME).unlink(missing_ok=True)
    return versions


def restore_administrator_file(
    directory: DataDirectory, staging: DataDirectory, versions: set[Cell]
) -> set[Cell]:
    """Take the backup's names, and the revoked radios of both files and of `versions`.

    Return new revocations for the radios that `versions` lack.
    """
    restored, current = map(_read_optional_file, (staging, directory))
    if not (newest := restored or current):
        return set()
    files = [each for each in (restored, current) if each and each.key == newest.key]
    stamps = dict(sorted(chain(*(each.stamps.items() for each in files))))
    if any(directory.path.glob(f"nodes/*/{DATABASE_NAME}")):  # Then those decide.
        files = [each for each in files if not each.may_have_undone_revocations]
    elif restored and restored.may_have_undone_revocations:
        files.remove(restored)
    covered = collect_addresses(versions)
    addresses = covered.union(chain(*(each.revoked_addresses for each in files)))
    names = restored.names if restored else {}
    contents = AdministratorFile(newest.key, tuple(sorted(addresses)), names, stamps=stamps)
    write_administrator_file(directory, contents)
    # Each lists its own radio first, and all others that fit. It is in force at any time.
    stamp, missing = MIN_CLOCK_US // MILLISECOND_US, sorted(addresses - covered)
    return {
        sign_revocation(
            newest.key, address, stamp, [address, *(addresses - {address})][:MAX_REVOKED_COUNT], 0
        )
        for address in missing
    }


def retire_later_radios(restored: Manifest, current: Manifest) -> Manifest:
    """Return `restored` with the addresses that only `current` has given out, as retired ones.

    Raise `InputError` if they gave one address to different radios: the cell mirror, the
    revocations and the gateways' records of one would apply to the other.
    """
    manifest = restored.remove_added_radios()
    for radio, present in zip_longest(restored.added_radios, current.added_radios):
        name = present and (present.former_name if present.is_retired else present.name)
        if radio and not radio.is_retired and name and name != radio.name:
            raise InputError(
                f"the backup has {radio.name!r} at address={len(manifest.node_names)}, which this "
                f"directory gave to {name!r}; restore it to a new directory"
            )
        if radio is None or (radio.is_retired and name):
            radio = msgspec.structs.replace(radio or present, is_retired=True, former_name=name)
        manifest = manifest.add_radio(radio)
    return manifest


def _read_optional_file(directory: DataDirectory) -> AdministratorFile | None:
    try:
        return read_administrator_file(directory)
    except InputError:
        return None
