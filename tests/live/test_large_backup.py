"""An incident log above 2 GiB, the limit of SQLite's serialization and of a plain ZIP member."""

import contextlib
import shutil
import sqlite3

import pytest

from tests.live.test_backup import extract_release
from tests.live.test_backup_commands import run_command

ROW_SIZE_BYTES = 1 << 26
ROW_COUNT = 33


@pytest.mark.slow
def test_log_above_two_gibibytes_is_backed_up_and_restored(tmp_path):
    """It needs twice that space on the disk."""
    directory, restored_directory = extract_release(tmp_path, "f06650b").parent, tmp_path / "new"
    path = directory / "gateways" / "large.sqlite"
    try:
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            database.execute("PRAGMA synchronous = OFF")
            database.execute("CREATE TABLE log (number, contents)")
            rows = ((number, ROW_SIZE_BYTES) for number in range(ROW_COUNT))
            database.executemany("INSERT INTO log VALUES (?, zeroblob(?))", rows)
        assert path.stat().st_size > 1 << 31
        run_command(directory, "backup", tmp_path / "backup")
        path.unlink()
        run_command(restored_directory, "restore", tmp_path / "backup")
        restored_path = restored_directory / path.relative_to(directory)
        with contextlib.closing(sqlite3.connect(restored_path)) as database:
            query = "SELECT number FROM log WHERE contents = zeroblob(?)"
            numbers = [number for (number,) in database.execute(query, (ROW_SIZE_BYTES,))]
        assert numbers == list(range(ROW_COUNT))
    finally:
        shutil.rmtree(tmp_path)  # pytest keeps the directories of its last three runs.
