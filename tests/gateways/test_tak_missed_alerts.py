"""A position report that has waited on its way to the gateway proves no connection."""

from types import SimpleNamespace

import pytest
from lxml import etree
from msgspec.structs import replace

from cellmesh.gateways.bridge.bridge import Bridge
from cellmesh.gateways.bridge.items import Alert, NodeStatus
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.tak.events import ALERT_TYPE, CHAT_TYPE, EventEncoder
from cellmesh.gateways.tak.missed_alerts import MissedAlerts
from tests.support.open_bugs import check_limit, expect_miss

ENDED_CALL = Alert(1, "ana", False, "trapped", None, None, None, False, call_id="7-1")


class Connection:
    """The gateway's side of one user. The server confirms each event at once."""

    def __init__(self, bridge):
        self.feed = bridge.feed
        self.missed_alerts = MissedAlerts(bridge.feed, EventEncoder(bridge.locator, "#all"))
        self.feed.set_item(NodeStatus(is_connected=True))

    def broadcast_call(self, alert, has_receipt=False):
        self.feed.set_item(alert)
        chats = self.missed_alerts.encode_receipt_requests(alert)
        self.feed.record_shown([alert])
        if has_receipt:
            self._send_receipts([chats])

    def report_position(self, has_receipt=False):
        """Return the number of alerts that the gateway sends for the report."""
        self.missed_alerts.record_report("uid", "Dana", is_live=True)
        events = self.missed_alerts.take_events()
        self.missed_alerts.confirm_events()
        if has_receipt:
            self._send_receipts(events)
        return len(select_events(events, ALERT_TYPE))

    def _send_receipts(self, events):
        for chat in select_events(events, CHAT_TYPE):
            self.missed_alerts.record_receipt(chat.find("detail/__chat").get("messageId"))


def select_events(events, event_type):
    parts = b"".join(events).split(b"</event>")[:-1]
    elements = (etree.fromstring(x[x.find(b"<event") :] + b"</event>") for x in parts)
    return [each for each in elements if each.get("type") == event_type]


@pytest.fixture
def bridge(stub_node):
    return Bridge(locate_node(stub_node.data_directory, "base"), "tak")


@pytest.mark.parametrize("is_user_known", [False, True])
def test_report_from_before_a_calls_broadcast_does_not_use_up_its_repeat(bridge, is_user_known):
    connection = Connection(bridge)
    if is_user_known:
        connection.report_position()
    bridge.feed.set_item(ENDED_CALL)
    assert connection.report_position() == 0
    connection.broadcast_call(ENDED_CALL)
    assert [connection.report_position() for _ in range(2)] == [1, 0]


@pytest.mark.parametrize(
    "has_sent_receipt",
    [True, pytest.param(False, marks=expect_miss("without a receipt, one repeat counts as seen"))],
)
def test_user_who_leaves_after_each_report_gets_a_missed_alert(bridge, has_sent_receipt):
    connection = Connection(bridge)
    connection.report_position()
    connection.broadcast_call(ENDED_CALL, has_sent_receipt)
    connection.report_position()
    connection.broadcast_call(replace(ENDED_CALL, call_id="7-2"))
    assert connection.report_position() == 1  # The user has left before it arrives.
    bridge.save_state()
    connection = Connection(Bridge(bridge.locator, "tak"))
    alert_count = connection.report_position(has_receipt=True)
    assert connection.report_position() == 0
    check_limit([1 - alert_count], promised=0, tolerated=1)


def test_repeats_wait_for_a_receipt_that_may_be_on_its_way(bridge, monkeypatch):
    clock = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s, time=lambda: clock.now_s)
    monkeypatch.setattr("cellmesh.gateways.tak.missed_alerts.time", clock)
    connection = Connection(bridge)
    connection.report_position()
    connection.broadcast_call(ENDED_CALL, has_receipt=True)
    connection.broadcast_call(replace(ENDED_CALL, call_id="7-2"))
    repeat_times_s = []
    for now_s in range(0, 600, 3):
        clock.now_s = now_s
        repeat_times_s += [now_s] * connection.report_position()
    assert repeat_times_s == [0, 60, 180, 420]


@expect_miss("a repeat that the user's link has lost starts the backoff of a minute")
def test_user_who_returns_after_a_lost_repeat_gets_the_alert_at_its_next_report(
    bridge, monkeypatch
):
    clock = SimpleNamespace(now_s=0, monotonic=lambda: clock.now_s, time=lambda: clock.now_s)
    monkeypatch.setattr("cellmesh.gateways.tak.missed_alerts.time", clock)
    connection = Connection(bridge)
    connection.report_position()
    connection.broadcast_call(ENDED_CALL, has_receipt=True)
    connection.broadcast_call(replace(ENDED_CALL, call_id="7-2"))
    assert connection.report_position() == 1  # The user's link fails before it arrives.
    return_time_s, delays_s = 6, []
    for now_s in range(return_time_s, 600, 3):
        clock.now_s = now_s
        delays_s += [now_s - return_time_s] * connection.report_position(has_receipt=True)
    assert len(delays_s) == 1
    check_limit(delays_s, promised=0, tolerated=60 - return_time_s)
