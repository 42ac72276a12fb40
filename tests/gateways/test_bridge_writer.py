"""The order, the labels and the retries of the requests that wait in a TAK or MQTT gateway."""

import shutil
import threading
import time

import pytest
from msgspec.structs import replace

from cellmesh.client import requests
from cellmesh.client.model import Position, SentMessage
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import open_bridge
from cellmesh.gateways.bridge.items import Message, NodeStatus, PlaceWrite, Request
from cellmesh.gateways.follower import locate_node
from tests.support.live_mesh import LiveMesh, wait_until

DANA, ELI = ("uid-1", "Dana"), ("uid-2", "Eli")


@pytest.fixture
def bridge(stub_node):
    with open_bridge(locate_node(stub_node.data_directory, "base"), "tak") as bridge:
        wait_until(lambda: bridge.feed.list_items(NodeStatus))
        yield bridge


def add_message(bridge, text, user=DANA, recipient="#all", urgent=False):
    bridge.writer.add_request(Request(text[:20], user, Message(recipient, text, urgent)))


def wait_for_texts(stub_node, count):
    wait_until(lambda: len(stub_node.sent_messages) >= count)
    return [each.text for each in stub_node.sent_messages]


def refuse_messages(stub_node, reason, recipient="#all"):
    """Return a semaphore that counts the refusals."""
    refusals = threading.Semaphore(0)

    def refuse_message(request):
        if isinstance(request, requests.SendMessage) and request.recipient == recipient:
            refusals.release()
            raise InputError(reason)

    stub_node.handle_request = refuse_message
    return refusals


def test_alert_overtakes_other_users_but_not_its_own_cancellation(stub_node, bridge):
    with bridge.feed.lock:
        add_message(bridge, "chat", ELI)
        add_message(bridge, "cancelled", ("", "Dana"))
        add_message(bridge, "alert", urgent=True)
        add_message(bridge, "later")
    assert wait_for_texts(stub_node, 4) == ["cancelled", "alert", "chat", "later"]


def test_repeat_of_a_refused_request_follows_the_requests_before_it(stub_node, bridge):
    refuse_messages(stub_node, "text is invalid")
    add_message(bridge, "second")
    wait_until(lambda: bridge.feed.list_items(Request)[0].state == "refused")
    stub_node.handle_request = lambda request: None
    with bridge.feed.lock:
        add_message(bridge, "first")
        add_message(bridge, "second")
    assert wait_for_texts(stub_node, 2) == ["first", "second"]


@pytest.mark.parametrize("reason", ["the node is shutting down", "unknown channel '#all'"])
def test_temporary_refusal_keeps_the_request_and_its_successors(stub_node, bridge, reason):
    refusals = refuse_messages(stub_node, reason)
    add_message(bridge, "first", urgent=True)
    add_message(bridge, "second", recipient="ana")
    for _ in range(3):
        assert refusals.acquire(timeout=20)
    stub_node.handle_request = lambda request: None
    assert wait_for_texts(stub_node, 2) == ["first", "second"]
    assert stub_node.sent_messages[0].urgent


def test_recipient_that_the_node_never_knew_or_has_dropped_is_refused(stub_node, bridge):
    stub_node.set_view(replace(stub_node.views[1], channels=("#all",)))
    wait_until(lambda: "#crew-07" not in bridge.feed.recipient_keys)
    for index, recipient in enumerate(("#crew-07", "nobody")):
        refuse_messages(stub_node, "unknown recipient", recipient)
        add_message(bridge, recipient, recipient=recipient)
        wait_until(lambda index=index: bridge.feed.list_items(Request)[index].state == "refused")


def test_time_in_the_queue_is_labelled_and_cuts_no_text(stub_node, bridge):
    longest_text = "x" * 200
    bridge.feed.contact_time = time.time() - 3600 * 5
    add_message(bridge, "Hold")
    add_message(bridge, longest_text)
    first, notice, second = wait_for_texts(stub_node, 3)
    assert first.startswith("[delayed up to 5 h ") and first.endswith(" min] Hold")
    assert notice.startswith("[cellmesh] The next message was delayed up to 5 h")
    assert second == longest_text


@pytest.mark.parametrize(("inbox_id", "expected_count"), [("first-disk", 0), ("new-disk", 1)])
def test_displaced_record_is_no_lost_disk(stub_node, bridge, inbox_id, expected_count):
    add_message(bridge, "Evacuate")
    wait_until(lambda: bridge.feed.list_items(Request)[0].state == "pending")
    stub_node.stop()
    later_message = SentMessage("later", time.time(), "#all", "k", "acknowledged")
    stub_node.inbox_id, stub_node.sent_messages = inbox_id, [later_message] * 1000
    stub_node.start()
    add_message(bridge, "end")
    wait_until(lambda: stub_node.sent_messages[-1].text == "end")
    texts = [each.text for each in stub_node.sent_messages if "Evacuate" in each.text]
    assert texts == ["[possibly sent before] Evacuate"] * expected_count


@pytest.mark.parametrize(
    ("inbox_id", "boot_ids", "expected_text"),
    [
        ("first-disk", ("a", "b", "c"), "Evacuate"),
        ("first-disk", ("a", "c"), "[possibly sent before] Evacuate"),
        ("new-disk", ("c",), "[possibly sent before] Evacuate"),
    ],
)
def test_attempt_without_a_response_is_stored_first(stub_node, inbox_id, boot_ids, expected_text):
    """A gateway that dies during an attempt leaves the store as it is at that attempt."""

    def copy_store(request):
        if isinstance(request, requests.SendMessage):
            shutil.copy(store_path, copy_path)

    locator = locate_node(stub_node.data_directory, "base")
    store_path = locator.get_state_path("tak", "sqlite")
    copy_path = locator.get_state_path("mqtt", "sqlite")
    stub_node.boot_ids, stub_node.handle_request = ("a", "b"), copy_store
    with open_bridge(locator, "tak") as bridge:
        with bridge.feed.lock:
            add_message(bridge, "Evacuate")
            bridge.save_state()
        wait_until(lambda: bridge.feed.list_items(Request)[0].state == "pending")
    stub_node.inbox_id, stub_node.boot_ids, stub_node.sent_messages = inbox_id, boot_ids, []
    stub_node.handle_request = lambda request: None
    with open_bridge(locator, "mqtt"):
        assert wait_for_texts(stub_node, 1) == [expected_text]


def test_retry_with_another_label_finds_the_first_attempt(tmp_path):
    with LiveMesh(tmp_path) as mesh, mesh.connect("ana") as ana:
        message = ana.send_message("#all", "Hold", "Hold")
        with open_bridge(locate_node(mesh.data_directory, "ana"), "mqtt") as bridge:
            bridge.feed.contact_time = time.time() - 600
            add_message(bridge, "Hold")
            wait_until(lambda: bridge.feed.list_items(Request)[0].message_id == message.message_id)
        assert len(ana.list_sent_messages()) == 1


def test_pending_place_is_written_again_after_a_lost_disk(tmp_path):
    with (
        LiveMesh(tmp_path) as mesh,
        open_bridge(locate_node(mesh.data_directory, "ana"), "tak") as bridge,
        mesh.connect("ben") as ben,
    ):
        mesh.run_drill("partition", "ana")
        place = PlaceWrite(7, "Wires", "", (Position(39.37, -121.02),))
        bridge.writer.add_request(Request("1", DANA, place))
        wait_until(lambda: bridge.feed.list_items(Request)[0].state == "pending")
        mesh.run_drill("kill", "ana")
        shutil.rmtree(mesh.data_directory / "nodes" / "1")
        for path in (mesh.data_directory / "nodes").glob("1.*"):
            path.unlink()
        mesh.run_drill("start", "ana")
        mesh.run_drill("heal")
        wait_until(lambda: [each.place.name for each in ben.list_places()] == ["Wires"])
        wait_until(lambda: bridge.feed.list_items(Request)[0].is_finished)
