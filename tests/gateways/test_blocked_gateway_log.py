"""A gateway keeps serving while nothing reads its standard error."""

import contextlib
import os
import subprocess
import sys

from tests.support.gateways import Gateway
from tests.support.meshtastic_client import Error, open_client


def fill_pipe(descriptor):
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, bytes(4096))
    os.set_blocking(descriptor, True)


def test_refusal_that_cannot_be_logged_stops_no_text(stub_node):
    command = [sys.executable, "-m", "cellmesh", "gateway", "meshtastic", "--port", "0"]
    command += ["--data-directory", stub_node.data_directory, "--node", stub_node.name]
    with contextlib.ExitStack() as stack:
        read_descriptor, write_descriptor = os.pipe()
        stack.callback(os.close, read_descriptor)
        stack.callback(os.close, write_descriptor)
        fill_pipe(write_descriptor)
        process = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=write_descriptor, text=True)
        )
        stack.callback(process.kill)
        with open_client(Gateway(process.stdout.readline().split()[-1], None, process)) as client:
            client.read_handshake()
            client.send_packet(b"x" * 201)
            assert client.read_routing()[-1] == Error.TOO_LARGE
            stub_node.deliver_message(1, "base", "evacuate now")
            assert client.read_text() == "evacuate now"
