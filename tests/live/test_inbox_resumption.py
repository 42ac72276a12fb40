"""A client that resumes its inbox notices a restored disk."""

import shutil

import pytest

from cellmesh.client import RequestRefusedError
from tests.support.live_mesh import wait_until


def deliver_message(mesh, text):
    """Return ben's `inbox_id`, and its entry for a new message."""
    with mesh.connect("ana") as ana, mesh.connect("ben") as ben:
        ana.send_message("ben", text)
        (item,) = wait_until(
            lambda: [item for item in ben.read_inbox() if getattr(item, "text", None) == text]
        )
        return ben.get_info().inbox_id, item


@pytest.mark.parametrize("relative_path", ["nodes/2", "."])
def test_restore_is_detected_and_restart_is_not(live_mesh, tmp_path, relative_path):
    path = live_mesh.data_directory / relative_path
    first_id, first_item = deliver_message(live_mesh, "in the backup")
    live_mesh.stop()
    shutil.copytree(path, tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))
    live_mesh.start()
    restarted_id, lost_item = deliver_message(live_mesh, "after the backup")
    assert restarted_id == first_id
    live_mesh.stop()
    shutil.rmtree(path)
    (tmp_path / "backup").rename(path)
    live_mesh.start()
    restored_id, newest_item = deliver_message(live_mesh, "after the restore")
    assert newest_item.cursor >= lost_item.cursor
    assert restored_id != first_id
    live_mesh.restart()
    with live_mesh.connect("ben") as ben:
        assert ben.get_info().inbox_id == restored_id
        assert newest_item in ben.read_inbox(first_item.cursor, first_item.received_at)
        assert newest_item in ben.read_inbox(first_item.cursor)
        for received_at in (lost_item.received_at, None):
            with pytest.raises(RequestRefusedError, match="read again from 0"):
                ben.read_inbox(lost_item.cursor, received_at)
            with pytest.raises(RequestRefusedError, match="read again from 0"):
                ben.subscribe(["inbox"], lost_item.cursor, received_at)
