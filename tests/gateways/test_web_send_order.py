"""The order of a page's messages across a pause of its gateway."""

import contextlib
import http.client
import json
import os
import signal

from tests.support.gateways import run_gateway
from tests.support.live_mesh import TIMEOUT_S


def post_message(connection, text):
    body = json.dumps({"recipient": "ben", "text": text})
    connection.request("POST", "/api/messages", body, {"Content-Type": "application/json"})


def test_request_that_the_page_has_aborted_is_not_sent(stub_node):
    def open_connection():
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=TIMEOUT_S)
        return contextlib.closing(connection)

    expected_texts = [f"cancel {index}" for index in range(10)]
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        for text in expected_texts:
            gateway.process.send_signal(signal.SIGSTOP)
            os.waitpid(gateway.process.pid, os.WUNTRACED)
            with open_connection() as connection:
                post_message(connection, "go")
            with open_connection() as connection:
                post_message(connection, text)
                gateway.process.send_signal(signal.SIGCONT)
                assert connection.getresponse().status == 200
    assert [message.text for message in stub_node.sent_messages] == expected_texts
