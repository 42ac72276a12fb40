"""No disk of a node reuses a cursor, and the cursors of earlier releases keep their meaning."""

import contextlib
import itertools
import json
import os
import shutil
import sqlite3
import time

import pytest

from cellmesh.client import RequestRefusedError
from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live import cursors
from cellmesh.live.cursors import count_read_entries
from cellmesh.live.mesh_directory import MeshRequest, load_mesh
from cellmesh.live.node_store import NodeStore
from cellmesh.live.store_identity import StoreIdentity
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.values import MessageId
from cellmesh.simulation.forking import fork_process
from cellmesh.storage.sqlite import DATABASE_NAME, SqliteStore
from tests.live.test_backup import extract_release
from tests.live.test_write_outcomes import deliver_text, run_after_cursor
from tests.support.live_mesh import TIMEOUT_S, LiveMesh

RELEASES = ["dd29bf4", "5bce3e4", "f06650b"]


@contextlib.contextmanager
def boot_store(directory, entry_count=0, **options):
    """Yield the store after it has gained `entry_count` entries."""
    with contextlib.closing(NodeStore(directory, **options)) as store:
        store.open()
        store.write([], [MessageDelivered(MessageId(1, 1, 1), "ana", "#all", "text")] * entry_count)
        store.sync()
        yield store


def append_entries(directory, entry_count):
    """Return all cursors."""
    with boot_store(directory, entry_count) as store:
        return [entry.cursor for entry in store.read_inbox(0, 1000)]


@pytest.mark.parametrize("is_wiped", [True, False])
@pytest.mark.parametrize("clock_s", [None, 0, 1_800_000_000, 10**11])
def test_replaced_disk_refuses_exactly_the_lost_cursors(tmp_path, monkeypatch, is_wiped, clock_s):
    """The clock is right, unset, stopped, or thousands of years ahead."""
    if clock_s is not None:
        monkeypatch.setattr(cursors.time, "time_ns", lambda: clock_s * 10**9)
    append_entries(tmp_path / "first" / "0", 3)
    if not is_wiped:
        shutil.copytree(tmp_path / "first", tmp_path / "second")
    old_cursors = append_entries(tmp_path / "first" / "0", 3)
    new_cursors = append_entries(tmp_path / "second" / "0", 5)
    assert new_cursors == sorted(set(new_cursors))
    assert new_cursors[-1] < 2**53
    with boot_store(tmp_path / "second" / "0") as store:
        for count, cursor in enumerate(new_cursors, 1):
            assert count_read_entries(store, cursor, None) == count
            assert count_read_entries(store, cursor - 1, None) == count - 1
            received_at = store.read_inbox(count - 1, 1)[0].wall_clock_s
            assert count_read_entries(store, count, received_at) == count
        earlier_release_cursors = [1, 5]
        for cursor in old_cursors[0 if is_wiped else 3 :] + earlier_release_cursors:
            with pytest.raises(InputError, match="read again from 0"):
                count_read_entries(store, cursor, None)


def test_cursors_increase_after_the_clock_is_set_back(tmp_path, monkeypatch):
    append_entries(tmp_path / "0", 2)
    earlier_time_ns = time.time_ns() - 3600 * 10**9
    monkeypatch.setattr(cursors.time, "time_ns", lambda: earlier_time_ns)
    all_cursors = append_entries(tmp_path / "0", 2)
    assert all_cursors == sorted(set(all_cursors))


@pytest.mark.parametrize("release", RELEASES)
def test_stored_cursors_resume_after_the_upgrade(tmp_path, release):
    extract_release(tmp_path, release)
    stored = json.loads((tmp_path / "node-states.json").read_bytes())["ben"]["inbox"]
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh, mesh.connect("ben") as ben:
        deliver_text(mesh, "ana", "after the upgrade")
        items = ben.read_inbox()
        for count, item in enumerate(stored, 1):
            for received_at in (None, item["received_at"]):
                expected = items[count:]
                assert ben.read_inbox(item["cursor"], received_at)[: len(expected)] == expected
        last_text = stored[-1]["text"]
        for cursor in (len(stored), len(stored) + 2):  # The second is of a lost later disk.
            output = run_after_cursor(mesh, "inbox", cursor).output
            assert last_text not in output
            assert all(item.text in output for item in items[len(stored) :])


def test_cursors_that_the_earlier_release_refused_stay_refused(tmp_path):
    path = extract_release(tmp_path, "f06650b") / "2.inbox-watermark"
    fields = {"max_reused_cursor": 1, "restored_cursor": 1}
    path.write_text(json.dumps(json.loads(path.read_text()) | fields))
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh:
        for _ in range(2):
            for cursor in (1, 2):
                result = run_after_cursor(mesh, "inbox", cursor)
                assert (result.exit_code, "--after-received-at" in result.output) == (2, True)
                with mesh.connect("ben") as ben, pytest.raises(RequestRefusedError):
                    ben.read_inbox(cursor)
            mesh.restart()


def test_database_that_was_restored_before_the_upgrade_changes_its_inbox_id(tmp_path):
    path = extract_release(tmp_path, "f06650b") / "2.inbox-watermark"
    watermark = json.loads(path.read_text())
    path.write_text(json.dumps(watermark | {"cursor": 90, "marker": None}))
    with boot_store(path.with_name("2")) as store:
        assert store.settings.inbox_id != watermark["inbox_id"]
        assert store.settings.max_reused_cursor == 90


@pytest.mark.parametrize("release", RELEASES)
def test_upgrade_survives_a_kill_at_any_commit_or_sync(tmp_path, release):
    def upgrade_store(directory):
        """Return what the protocol and the clients get."""
        identity = StoreIdentity(directory, mesh.manifest, mesh.keys, 2)
        identity.verify_directory()
        store = NodeStore(directory, verify_contents=identity.claim_database)
        with contextlib.closing(store):
            records, settings = store.open(), store.settings
            inbox = store.read_inbox(0, 1000)
        return (
            records,
            inbox,
            store.sent_messages,
            settings.inbox_id,
            settings.max_sequential_cursor,
        )

    def run_upgrade():
        def exit_before(function):
            return lambda *arguments: os._exit(9) if next(counter) == step else function(*arguments)

        counter, patch = itertools.count(1), pytest.MonkeyPatch()
        patch.setattr(os, "fsync", exit_before(os.fsync))
        for name in ("_commit_rows", "_write_commit_count"):
            patch.setattr(SqliteStore, name, exit_before(getattr(SqliteStore, name)))
        upgrade_store(directory)

    nodes_directory = extract_release(tmp_path, release)
    for path in nodes_directory.glob("*.inbox-watermark"):  # A marker would reveal each copy.
        path.write_text(json.dumps(json.loads(path.read_text()) | {"marker": None}))
    mesh = load_mesh(DataDirectory(nodes_directory.parent), MeshRequest(None, None, {}, None))
    expected = upgrade_store(shutil.copytree(nodes_directory, tmp_path / "uninterrupted") / "2")
    assert expected[-1] == len(expected[1]) > 0
    for step in itertools.count(1):
        directory = shutil.copytree(nodes_directory, tmp_path / f"killed-{step}") / "2"
        exit_status = os.waitpid(fork_process(run_upgrade), 0)[1]
        assert upgrade_store(directory) == expected, step
        if exit_status == 0:
            break
        assert os.WEXITSTATUS(exit_status) == 9
    assert step > 5


def test_damaged_row_id_repeats_no_entry_in_a_subscription(live_mesh):
    for text in ("m1", "m2"):
        deliver_text(live_mesh, "ana", text)
    with live_mesh.connect("ben") as ben:
        stored_items = ben.read_inbox()
    live_mesh.run_drill("kill", "ben")
    path = live_mesh.data_directory / "nodes" / "2" / DATABASE_NAME
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript("UPDATE inbox SET cursor = cursor | 64 WHERE cursor = 2")
    live_mesh.run_drill("start", "ben")
    with live_mesh.connect("ben") as ben, ben.subscribe(["inbox"], 0) as subscription:
        for text in ("m3", "m4"):
            deliver_text(live_mesh, "ana", text)
        items = [subscription.read_change(TIMEOUT_S) for _ in range(4)]
    assert [(item.ordinal, item.text) for item in items] == [(n, f"m{n}") for n in range(1, 5)]
    assert items[:2] == stored_items
