"""A send that is retried with its idempotency key."""

import pytest

from cellmesh.client import RequestRefusedError
from tests.support.live_mesh import wait_until


def test_retry_sends_nothing_even_after_kill(live_mesh):
    with live_mesh.connect("ana") as node:
        message_id = node.send_message("ben", "pull back", "key 1").message_id
        assert node.send_message("BEN", "pull back", "key 1").message_id == message_id
    live_mesh.run_drill("kill", "ana")
    live_mesh.run_drill("start", "ana")
    with live_mesh.connect("ana") as node:
        assert node.send_message("ben", "pull back", "key 1").message_id == message_id
        with pytest.raises(RequestRefusedError, match="another recipient or text"):
            node.send_message("ben", "advance", "key 1")
        with pytest.raises(RequestRefusedError, match="201"):
            node.send_message("ben", "x" * 201, "key 2")
        assert node.send_message("ben", "no key").idempotency_key is None
        node.send_message("ben", "last", "key 2")
    with live_mesh.connect("ben") as node:
        wait_until(lambda: "last" in [item.text for item in node.read_inbox()])
        assert [item.text for item in node.read_inbox()] == ["pull back", "no key", "last"]
