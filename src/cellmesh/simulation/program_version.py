"""The version that machines must share. With other code they would give a wrong history."""

import hashlib
import importlib
import re
from importlib.metadata import version
from pathlib import Path

from cellmesh.node.protocols import get_protocol_entry

_SOURCE_SUFFIXES = (".py", ".msgpack")  # The text model is a MessagePack file.


def compute_program_version() -> str:
    """Releases with one version number differ in their frames, so the source's digest is added."""
    return f"{version('cellmesh')}+{compute_source_digest('cellmesh').hex()[:12]}"


def compute_source_digest(module_name: str) -> bytes:
    module = importlib.import_module(module_name)
    if hasattr(module, "__path__"):
        files = (path for root in module.__path__ for path in Path(root).rglob("*"))
        paths = sorted(path for path in files if path.suffix in _SOURCE_SUFFIXES)
    else:
        paths = [Path(module.__file__)] if module.__file__ else []
    digest = hashlib.sha256()
    for path in paths:
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.digest()


def compute_protocol_digest(protocol: str) -> bytes:
    """Cover the top-level module or package that defines the factory."""
    return compute_source_digest(re.split("[.:]", get_protocol_entry(protocol).factory_name)[0])
