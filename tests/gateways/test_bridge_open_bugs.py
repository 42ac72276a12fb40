"""Open bugs of the TAK and MQTT gateways, each with a bound on its effect."""

import pytest

from cellmesh.gateways.bridge.bridge import open_bridge
from cellmesh.gateways.bridge.items import Message, Request
from cellmesh.gateways.follower import locate_node
from tests.support.live_mesh import wait_until
from tests.support.open_bugs import check_limit, expect_miss


@pytest.fixture
def bridge(stub_node):
    with open_bridge(locate_node(stub_node.data_directory, "base"), "mqtt") as bridge:
        yield bridge


@expect_miss("a node that has lost its disk cannot tell whether a pending message had left it")
def test_pending_request_is_sent_once_across_a_lost_disk(stub_node, bridge):
    def add_message(text):
        bridge.writer.add_request(Request(text, (text,), Message("#all", text)))

    add_message("One more engine")
    wait_until(lambda: bridge.feed.list_items(Request)[0].state == "pending")
    stub_node.stop()
    transmitted_messages = stub_node.sent_messages  # Its acknowledgement has yet to arrive.
    stub_node.inbox_id, stub_node.sent_messages = "second-disk", []
    stub_node.start()
    add_message("end")
    wait_until(lambda: stub_node.sent_messages and stub_node.sent_messages[-1].text == "end")
    texts = [each.text for each in transmitted_messages + stub_node.sent_messages[:-1]]
    assert texts[0] == "One more engine"
    assert set(texts[1:]) <= {"[possibly sent before] One more engine"}
    check_limit([len(texts)], promised=1, tolerated=2)
