"""Detects an edit of a run's scenario, whose node indexes and settings the history relies on."""

import hashlib
from collections.abc import Collection
from pathlib import Path

from cellmesh.analysis.history.schema import SCENARIO_DIRECTORY_NAME
from cellmesh.analysis.history.tables import Manifest
from cellmesh.errors import InputError
from cellmesh.scenario.directory import is_scenario_file
from cellmesh.scenario.elevation_file import is_elevation_file


def hash_scenario_files(output_directory: Path) -> dict[str, str]:
    """Return the SHA-256 by file name. A conversion of line endings does not change it."""
    directory = output_directory / SCENARIO_DIRECTORY_NAME
    paths = sorted(filter(is_scenario_file, directory.glob("*")))
    elevation_paths = filter(is_elevation_file, directory.glob("*"))
    return {
        path.name: hashlib.sha256(path.read_bytes().replace(b"\r\n", b"\n")).hexdigest()
        for path in paths
    } | {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in elevation_paths}


def validate_scenario_files(
    output_directory: Path, manifest: Manifest, file_names: Collection[str] = ()
) -> None:
    """Raise `InputError` if one of `file_names`, by default any file, has changed since the run."""
    expected = manifest.scenario_sha256_by_file
    if not expected:  # An earlier release wrote the history.
        return
    try:
        hashes = hash_scenario_files(output_directory)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    for name in sorted(file_names or expected.keys() | hashes.keys()):
        if hashes.get(name) != expected.get(name):
            raise InputError(
                f"{output_directory / SCENARIO_DIRECTORY_NAME / name} has changed since the run, "
                "so the results would be wrong; restore it, or run the changed scenario"
            )
