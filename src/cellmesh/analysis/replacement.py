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
    _remove_abandoned_files(path)
    try:
        with temporary_path.open("w", encoding="utf-8", newline="") as file:
            yield file
        temporary_path.replace(path)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from error
    finally:
        with contextlib.suppress(OSError):
            temporary_path.unlink()


def _remove_abandoned_files(path: Path) -> None:
    """Remove each temporary file of `path` whose process no longer exists."""
    for temporary_path in path.parent.glob(f".{path.name}.[0-9]*.tmp"):
        with contextlib.suppress(OSError, OverflowError, ValueError):
            try:
                os.kill(int(temporary_path.name.split(".")[-2]), 0)
            except ProcessLookupError:
                temporary_path.unlink()
