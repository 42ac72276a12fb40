"""The inbox watermark and the wall clock's lead: released formats open, later ones are refused."""

import contextlib
import json
import time

import pytest

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.clock import MeshClock
from cellmesh.live.node_store import NodeStore
from cellmesh.live.pending_items import PENDING_ITEMS_NAME, PendingItems
from cellmesh.live.wall_clock import LEAD_NAME, WallClock
from cellmesh.protocol.effects import StoreRecord
from cellmesh.storage.sqlite import SqliteStore
from cellmesh.storage.store import StoreError

LATER_CONTENTS = '{"format_version": 9}'


def read_inbox_id(store_directory):
    store = NodeStore(store_directory)
    try:
        store.open()
        store.sync()
        return store.settings.inbox_id
    finally:
        store.close()


def launch_wall_clock(directory):
    """Return the lead with which a launch at speed 2 starts."""
    wall_clock = WallClock(DataDirectory(directory), MeshClock.start_at(0, 2))
    wall_clock.store_lead()
    return wall_clock.origin_s - time.time()


def read_upgraded_inbox_id(directory):
    with contextlib.closing(SqliteStore(directory / "0")) as store:
        store.open()
        store.write([StoreRecord("client-api/settings", b'{"inbox_id": "earlier"}')])
        store.sync()
    return read_inbox_id(directory / "0")


def test_watermark_without_version_keeps_the_inbox_id(tmp_path):
    fields = {"inbox_id": "earlier", "cursor": 0, "received_at": None}
    (tmp_path / "0.inbox-watermark").write_text(json.dumps(fields))
    assert read_upgraded_inbox_id(tmp_path) == "earlier"


def test_lead_of_format_1_is_kept_and_upgraded(tmp_path):
    path = tmp_path / LEAD_NAME
    path.write_text("5000\n")
    assert launch_wall_clock(tmp_path) == pytest.approx(5000, abs=20)
    stored = json.loads(path.read_text())
    assert stored["format_version"] == 2
    assert stored["lead_s"] > 5000
    assert launch_wall_clock(tmp_path) == pytest.approx(stored["lead_s"], abs=20)


@pytest.mark.parametrize(
    ("file_name", "open_file", "error_type"),
    [
        ("0.inbox-watermark", read_upgraded_inbox_id, StoreError),
        ("0.inbox-checkpoint", lambda directory: read_inbox_id(directory / "0"), StoreError),
        ("0.cell-mirror", lambda directory: read_inbox_id(directory / "0"), StoreError),
        (LEAD_NAME, launch_wall_clock, InputError),
        (
            PENDING_ITEMS_NAME,
            lambda directory: PendingItems(DataDirectory(directory), 0),
            InputError,
        ),
    ],
)
def test_later_format_is_refused_and_unchanged(tmp_path, file_name, open_file, error_type):
    (tmp_path / file_name).write_text(LATER_CONTENTS)
    with pytest.raises(error_type, match=f"{file_name} has format_version=9"):
        open_file(tmp_path)
    assert (tmp_path / file_name).read_text() == LATER_CONTENTS
