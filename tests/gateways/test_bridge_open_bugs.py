"""Open bugs of the TAK and MQTT gateways, each with a bound on its effect."""

import pytest
from msgspec.structs import replace

from cellmesh.client.model import LateCells
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import open_bridge
from cellmesh.gateways.bridge.items import Alert, Message, Outage, Request
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.tak.replay import ReplayLog
from tests.support.live_mesh import wait_until
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.stub_node import add_emergency, remove_cells


@pytest.fixture
def bridge(stub_node):
    with open_bridge(locate_node(stub_node.data_directory, "base"), "mqtt") as bridge:
        yield bridge


@expect_miss("a TAK broadcast has no receipt, and is repeated after only two reports")
def test_user_whose_link_fails_after_each_report_gets_a_chat_at_its_next_report():
    log, item = ReplayLog(), Outage(0, 1)

    def take_replay(now_s):
        log.record_report("uid", 60, now_s)
        return log.take_replay(now_s)

    for now_s in (0, 10, 20):
        take_replay(now_s)
    log.record_item(item, None)
    assert take_replay(30) == take_replay(40) == [item]  # The link loses both.
    missed_count = [item] != take_replay(50)
    assert take_replay(200) == [item]  # After its report has gone stale, the user gets everything.
    check_limit([missed_count], promised=0, tolerated=1)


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
    assert set(texts) == {"One more engine"}
    check_limit([len(texts)], promised=1, tolerated=2)


@expect_miss("a dismissal by name does not say which call its author saw")
def test_dismissal_that_waited_in_its_client_spares_a_later_call(stub_node, bridge):
    def show_call(sequence, text):
        view = add_emergency(stub_node.views[1], sequence, text)
        last_known = LateCells(emergency=view.emergency)
        stub_node.set_view(replace(remove_cells(view, "gone", 900), last_known=last_known))
        wait_until(lambda: list_active_texts() == [text])
        bridge.confirm_items(bridge.feed.list_items(Alert))

    def list_active_texts():
        return [each.text for each in bridge.feed.list_items(Alert) if each.is_active]

    show_call(1, "first")  # The client queues its dismissal here.
    show_call(2, "second")
    with pytest.raises(InputError, match="has changed since"):
        bridge.dismiss_last_known("ana", call_id="7-1")
    bridge.dismiss_last_known("ana")
    hidden_count = 1 - len(list_active_texts())
    stub_node.set_view(replace(stub_node.views[1], state="alive"))
    wait_until(lambda: list_active_texts() == ["second"])  # It returns when its radio is heard.
    check_limit([hidden_count], promised=0, tolerated=1)
