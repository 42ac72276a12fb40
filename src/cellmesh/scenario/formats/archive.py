"""The ZIP containers of `.xlsx` and `.kmz` files."""

import contextlib
import io
import zipfile
import zlib
from collections.abc import Iterator
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario.limits import MAX_FILE_SIZE_BYTES

# What `zipfile` and `openpyxl` raise for damaged, encrypted or incomplete content.
CONTENT_ERRORS = (
    *(zipfile.BadZipFile, zlib.error, EOFError, RuntimeError),
    *(KeyError, OSError, SyntaxError, TypeError, ValueError),
)


@contextlib.contextmanager
def open_archive(path: Path, content: bytes) -> Iterator[zipfile.ZipFile]:
    """Refuse an oversized archive. Invalid content, also in the block, raises `InputError`."""
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            if sum(member.file_size for member in archive.infolist()) > MAX_FILE_SIZE_BYTES:
                raise InputError(
                    f"{path}: the unpacked file exceeds the limit of "
                    f"{MAX_FILE_SIZE_BYTES >> 20} MiB"
                )
            yield archive
    except CONTENT_ERRORS as error:
        raise InputError(f"{path}: not a valid, unencrypted {path.suffix} file: {error}") from error
