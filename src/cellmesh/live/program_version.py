"""The version that a host must share with its launcher."""

from importlib.metadata import version

from cellmesh.simulation.remote import compute_source_digest


def compute_program_version() -> str:
    """Releases with one version number differ in their frames, so the source's digest is added."""
    return f"{version('cellmesh')}+{compute_source_digest('cellmesh').hex()[:12]}"
