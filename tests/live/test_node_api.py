"""The node API on a running mesh. The tests share one mesh and do not stop its nodes."""

import contextlib
import json
import math
import socket
import threading
import time

import pytest

from cellmesh.client import RequestRefusedError, UnavailableError
from cellmesh.client.model import InboxMessage, NodeView, SentMessage
from cellmesh.client.requests import MAX_REQUEST_SIZE_BYTES
from cellmesh.errors import InputError
from tests.support.live_mesh import RADIOS, REPEATER, TIMEOUT_S, LiveMesh, wait_until


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    # The directory's name makes the socket paths longer than sun_path.
    with LiveMesh(tmp_path_factory.mktemp("long name é" * 10)) as mesh:
        yield mesh


@pytest.fixture
def ana(mesh):
    with mesh.connect("ana") as client:
        yield client


@pytest.fixture
def ben(mesh):
    with mesh.connect("ben") as client:
        yield client


@contextlib.contextmanager
def open_raw_socket(mesh):
    with socket.socket(socket.AF_UNIX) as stream:
        stream.settimeout(TIMEOUT_S)
        with contextlib.chdir(mesh.data_directory):
            stream.connect("sockets/1.sock")
        yield stream


def read_until(subscription, is_expected):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not is_expected(change := subscription.read_change(TIMEOUT_S)):
        assert time.monotonic() < deadline_s, f"no expected change within timeout_s={TIMEOUT_S}"
    return change


def test_cell_write_is_acknowledged_and_read_with_version_and_ages(ana, ben):
    # A write before the first contact gets a second version, on the mesh's clock.
    wait_until(lambda: ana.get_node("ben").state == "alive")
    with ben.subscribe(["nodes"]) as subscription:
        write = ana.set_status("en route ✓")
        assert (write.value, write.state) == ("en route ✓", "pending")
        assert ana.wait_for_cell(write, TIMEOUT_S).state == "acknowledged"
        view = read_until(
            subscription,
            lambda change: (
                isinstance(change, NodeView)
                and change.status
                and change.status.version == write.version
            ),
        )
    assert (view.name, view.state, view.status.value) == ("ana", "alive", "en route ✓")
    assert ben.get_node("ANA").last_heard_s > 0
    assert ana.get_node("ana").status.age_s > 0
    assert [node.name for node in ben.list_nodes()] == [REPEATER, *RADIOS]


def test_unacknowledged_write_times_out_and_is_superseded(mesh, ana):
    mesh.run_drill("partition", "ana")
    try:
        with ana.subscribe(["writes"]) as subscription:
            first_write = ana.set_display_name("first")
            assert ana.wait_for_cell(first_write, 0.3).state == "pending"
            second_write = ana.set_display_name("second")
            assert ana.wait_for_cell(first_write, TIMEOUT_S).state == "superseded"
            read_until(subscription, lambda change: change == second_write)
    finally:
        mesh.run_drill("heal")


def test_direct_message_is_followed_to_delivery(ana, ben):
    cursor = ben.get_info().inbox_cursor
    with ana.subscribe(["writes"]) as writes, ben.subscribe(["inbox"]) as inbox:
        message = ana.send_message("ben", "water at the gate")
        assert message.state == "pending"
        item = read_until(inbox, lambda change: change and change.text == message.text)
        delivered = read_until(
            writes,
            lambda change: (
                isinstance(change, SentMessage)
                and (change.message_id, change.state) == (message.message_id, "delivered")
            ),
        )
    assert isinstance(item, InboxMessage)
    assert (item.message_id, item.sender, item.recipient) == (message.message_id, "ana", "ben")
    assert ana.wait_for_message(message.message_id, "acknowledged", TIMEOUT_S) == delivered
    assert ana.list_sent_messages()[-1] == delivered
    assert item in ben.read_inbox(cursor)
    assert item not in ben.read_inbox(item.cursor)
    with ben.subscribe(["inbox"], after_cursor=item.cursor - 1) as replay:
        assert replay.read_change(TIMEOUT_S) == item


@pytest.mark.parametrize(
    ("method", "arguments", "expected_cause"),
    [
        ("set_position", (95, 0), "latitude=95"),
        ("set_position", (0, -181), "longitude=-181"),
        ("set_position", (math.nan, 0), "finite"),
        ("set_telemetry", (101, 20), "battery_percent=101"),
        ("set_telemetry", (50.5, 20), "battery_percent"),
        ("set_status", ("é" * 17,), "34 bytes"),
        ("set_status", ("\udc80",), "not valid Unicode"),
        ("set_display_name", ("x" * 41,), "41 bytes"),
        ("send_message", ("ben", "x" * 201), "201 bytes"),
        ("send_message", ("ben", "x" * 10**6), "the limit"),
        ("send_message", ("ben", " "), "text is empty"),
        ("send_message", ("benn", "hello"), "unknown node 'benn'"),
        ("send_message", ("#nobody", "hello"), "#nobody"),
        ("get_sent_message", ("nonsense",), "nonsense"),
        ("read_inbox", (10**6,), "has no entry at after_cursor"),
        ("read_inbox", (-1,), "after_cursor"),
    ],
)
def test_invalid_request_is_refused_and_changes_nothing(ana, method, arguments, expected_cause):
    def read_state():
        view = ana.get_node("ana")
        values = [cell and cell.value for cell in (view.status, view.display_name)]
        return values, len(ana.list_sent_messages())

    expected_state = read_state()
    with pytest.raises(RequestRefusedError, match=expected_cause):
        getattr(ana, method)(*arguments)
    assert read_state() == expected_state


def test_unknown_node_name_gets_suggestion(mesh):
    with pytest.raises(InputError, match=r"unknown node 'ridg'.*ridge"):
        mesh.connect("ridg")


def test_malformed_lines_get_errors_and_keep_connection(mesh):
    lines = [b"", b"\xff\xfe", b"[]", b'{"method": "fly"}', b'{"method": "get_info", "x": 1}']
    lines += [b'{"method": "set_status", "text": "\xff"}', b'{"x":' + b"[" * 100_000]
    with open_raw_socket(mesh) as stream, stream.makefile("rb") as responses:
        for line in lines:
            stream.sendall(line + b"\n")
            assert json.loads(responses.readline())["error"]["code"] == "invalid_request"
        stream.sendall(b'{"method": "get_info"}\n')
        assert json.loads(responses.readline())["result"]["name"] == "ana"
        stream.sendall(b"x" * (MAX_REQUEST_SIZE_BYTES + 1))
        assert "exceeds the limit" in json.loads(responses.readline())["error"]["message"]


def test_client_that_does_not_read_does_not_stall_node(mesh, ana):
    with open_raw_socket(mesh) as stream:
        stream.settimeout(0.5)
        with pytest.raises(TimeoutError):  # The node stops reading once its responses back up.
            for _ in range(100_000):
                stream.sendall(b'{"method": "list_nodes"}\n' * 100)
        message = ana.send_message("cho", "still here")
        assert ana.wait_for_message(message.message_id, "delivered", TIMEOUT_S).state == "delivered"
    assert ana.get_info().name == "ana"


def test_request_of_vanished_client_is_still_applied(mesh, ana):
    with open_raw_socket(mesh) as stream:
        stream.sendall(b'{"method": "set_status", "text": "sent and left"}\n')
    wait_until(lambda: (status := ana.get_node("ana").status) and status.value == "sent and left")


def test_closing_subscription_ends_blocked_read(ana):
    subscription = ana.subscribe([])
    threading.Timer(0.05, subscription.close).start()
    with pytest.raises(UnavailableError):
        subscription.read_change(TIMEOUT_S)
