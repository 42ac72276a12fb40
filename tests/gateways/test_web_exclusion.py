"""Who may not use a node's page, or its incident log."""

import os
import subprocess
import sys

import pytest

from cellmesh.errors import InputError
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.web.incident.records import Event
from cellmesh.gateways.web.incident.store import open_incident_store
from tests.support.gateways import CLIENT_TIMEOUT_S, run_gateway
from tests.support.live_mesh import start_cellmesh

OTHER_UID = 65534
TOKEN = "0123456789abcdef"
# It imports as this user, and then connects as another.
STATUS_SCRIPT = """
import encodings.idna, http.client, os, sys
os.setuid(int(sys.argv[1]))
connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[2]), timeout=60)
connection.request("GET", "/api/messages", headers={"Authorization": "Bearer " + sys.argv[3]})
print(connection.getresponse().status)
"""


def read_status(gateway, uid, token=""):
    command = [sys.executable, "-c", STATUS_SCRIPT, str(uid), str(gateway.port), token]
    return int(subprocess.check_output(command))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another user")
def test_other_users_need_a_token(stub_node):
    with run_gateway("web", stub_node.data_directory, "base", "--token", TOKEN) as gateway:
        assert [read_status(gateway, OTHER_UID, each) for each in ("", TOKEN)] == [403, 200]
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        assert [read_status(gateway, uid) for uid in (0, OTHER_UID)] == [200, 403]
        os.chown(stub_node.data_directory, OTHER_UID, -1)
        assert [read_status(gateway, uid) for uid in (OTHER_UID, OTHER_UID - 1)] == [200, 403]


def test_second_gateway_of_a_node_is_refused(stub_node):
    arguments = ("--data-directory", stub_node.data_directory, "--node", "base", "--port", 0)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with (
        run_gateway("web", stub_node.data_directory, "base"),
        start_cellmesh("gateway", "web", *arguments, **pipes) as process,
    ):
        try:
            assert "already running for node 'base'" in process.stdout.readline()
            assert process.wait(CLIENT_TIMEOUT_S) == 2
        finally:
            process.kill()


def test_log_is_not_written_into_another_mesh(stub_node):
    store = open_incident_store(locate_node(stub_node.data_directory, "base"))
    (manifest_path,) = stub_node.data_directory.glob("*.json")
    manifest_path.write_text(manifest_path.read_text().replace("stub-base", "other"))
    store.add_event(Event("key", "status", "ana", 1e9))
    store.flush()
    with pytest.raises(InputError, match="no longer holds this mesh"):
        store.read_events()
    assert not store.path.exists()
