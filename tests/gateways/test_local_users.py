"""Only the data directory's owner is served without a token."""

import os
import socket
import subprocess
import sys

import pytest

from cellmesh.gateways.local_users import read_peer_uid
from tests.support.gateways import run_gateway

OTHER_UID = 65534
# It imports as this user, and then connects as another.
CLIENT_SCRIPT = """
import contextlib, encodings.idna, os, socket, sys
os.setuid(int(sys.argv[1]))
with socket.create_connection(("127.0.0.1", int(sys.argv[2])), 60) as stream:
    with contextlib.suppress(ConnectionError):
        stream.sendall(b"\\x94\\xc3\\x00\\x02\\x18\\x05")  # A request for the handshake.
        print(len(stream.recv(1)) or "", end="")
"""


@pytest.mark.parametrize(
    ("family", "host"), [(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::1")]
)
def test_peer_is_identified_until_it_closes_its_socket(family, host):
    try:
        listener = socket.create_server((host, 0), family=family)
    except OSError:
        pytest.skip(f"needs the address {host}")
    with listener, socket.create_connection(listener.getsockname()[:2]) as client:
        stream, peer_address = listener.accept()
        with stream:
            assert read_peer_uid(stream.getsockname(), peer_address) == os.geteuid()
            client.close()
            assert read_peer_uid(stream.getsockname(), peer_address) is None
        assert read_peer_uid((host, 1), listener.getsockname()) is None


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another user")
def test_meshtastic_port_serves_only_the_owner(stub_node):
    with run_gateway("meshtastic", stub_node.data_directory, "base") as gateway:

        def is_served(uid):
            command = [sys.executable, "-c", CLIENT_SCRIPT, str(uid), str(gateway.port)]
            return subprocess.run(command, capture_output=True, check=True).stdout == b"1"

        assert is_served(0)
        assert not is_served(OTHER_UID)
        os.chown(stub_node.data_directory, OTHER_UID, -1)
        assert is_served(OTHER_UID)
        assert not is_served(OTHER_UID - 1)
