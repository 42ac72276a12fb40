"""Opens the SQLite files that the page's gateway keeps in the data directory."""

import contextlib
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

from cellmesh.errors import InputError


@contextlib.contextmanager
def open_database(
    path: Path,
    format_version: int,
    table_definitions: Sequence[str],
    earlier_versions: Sequence[int] = (),
) -> Iterator[sqlite3.Connection]:
    """Create whatever is missing: a restore of the data directory may replace the file.

    A file of one of `earlier_versions` keeps its version, until the caller sets it.
    """
    path.parent.mkdir(mode=0o700, exist_ok=True)
    with contextlib.closing(sqlite3.connect(path, timeout=1)) as database, database:
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version not in (0, format_version, *earlier_versions):
            raise InputError(
                f"{path} has format_version={version}; "
                f"this program supports format_version={format_version}"
            )
        for definition in table_definitions:
            database.execute(f"CREATE TABLE IF NOT EXISTS {definition}")
        if version == 0:
            database.execute(f"PRAGMA user_version = {format_version}")
        yield database
