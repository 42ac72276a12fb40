"""JSON objects with a `format_version`, which is checked before their other fields."""

from pathlib import Path
from typing import TypeVar

import msgspec

from cellmesh.errors import InputError

_Value = TypeVar("_Value")


class _VersionHeader(msgspec.Struct):
    format_version: int = 1  # Some files of format 1 do not state it.


def decode_versioned_json(
    path: Path,
    contents: bytes,
    value_type: type[_Value],
    supported_version: int,
    min_version: int | None = None,
) -> _Value:
    """Raise `InputError` for another version, and `msgspec.DecodeError` for invalid `contents`.

    `value_type` also reads the versions from `min_version`.
    """
    version = msgspec.json.decode(contents, type=_VersionHeader).format_version
    if not (min_version or supported_version) <= version <= supported_version:
        raise InputError(
            f"{path} has format_version={version}; "
            f"this program supports format_version={supported_version}"
        )
    return msgspec.json.decode(contents, type=value_type)
