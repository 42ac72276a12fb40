"""Replacing a file of results, so that an interruption leaves the earlier one whole."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO


@contextlib.contextmanager
def open_replacement(path: Path) -> Iterator[TextIO]:
    """Yield a UTF-8 file that becomes `path` if the block completes. An `OSError` names `path`."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    try:
        with temporary_path.open("w", encoding="utf-8", newline="") as file:
            yield file
        temporary_path.replace(path)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from error
    finally:
        with contextlib.suppress(OSError):
            temporary_path.unlink()
