"""A call for help does not wait for the rest of a batch that a slow link has yet to carry."""

import json
import time

import pytest

from cellmesh.gateways.bridge.bridge import SERVER_TIMEOUT_S
from cellmesh.gateways.bridge.feed import HISTORY_SIZE
from cellmesh.gateways.tak.connection import WINDOW_SIZE
from cellmesh.gateways.tak.events import ALERT_TYPE, CANCEL_TYPE, PONG_TYPE
from tests.support.live_mesh import wait_until
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.scripted_servers import ScriptedBroker, ScriptedTakServer
from tests.support.servers import BridgeGateway
from tests.support.stub_node import add_emergency, create_view
from tests.support.tak_user import format_event


class StallingTakServer(ScriptedTakServer):
    """Its pongs wait from when `is_stalled` returns true until `resume`."""

    def __init__(self, is_stalled):
        super().__init__()
        self.held_pongs = []
        self._is_stalled = is_stalled

    def resume(self):
        with self._send_lock:
            self._is_stalled = lambda server: False
        self.send_events(*self.held_pongs)

    def send_events(self, *events):
        with self._send_lock:
            if events and PONG_TYPE in events[0] and self._is_stalled(self):
                self.held_pongs += events
                return
        super().send_events(*events)

    def list_alert_types(self):
        return [e.get("type") for e in self.events if e.get("type") in (ALERT_TYPE, CANCEL_TYPE)]


class SlowBroker(ScriptedBroker):
    reply_delay_s = 0.1

    def send_data(self, data):
        time.sleep(self.reply_delay_s)
        super().send_data(data)


class ListingBroker(ScriptedBroker):
    """Its replies wait behind retained messages from the first UNSUBACK until `finish_listing`."""

    held_replies = None
    _has_finished = False

    def send_data(self, data):
        with self._send_lock:
            if not self._has_finished and (self.held_replies or data.startswith(b"\xb0")):
                self.held_replies = (self.held_replies or b"") + data
            else:
                self._peer.sendall(data)

    def send_retained_message(self):
        topic = b"m/nodes/removed/state"
        body = len(topic).to_bytes(2) + topic + b"\0alive"
        super().send_data(bytes([0x31, len(body)]) + body)

    def finish_listing(self):
        with self._send_lock:
            self._has_finished = True
            self._peer.sendall(self.held_replies)


@pytest.mark.parametrize("answered_chat_count", [-1, 0], ids=["first_pong", "history"])
def test_call_overtakes_a_stalled_tak_batch(stub_node, answered_chat_count):
    for index in range(HISTORY_SIZE):
        stub_node.deliver_message(2, "#all", f"chat {index};")
    with (
        StallingTakServer(lambda x: len(x.list_chat_texts()) > answered_chat_count) as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        server.accept_connection()
        wait_until(lambda: server.held_pongs)
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "trapped"))
        stub_node.deliver_message(1, "#all", "hold")
        stub_node.deliver_message(1, "#all", "evacuate", urgent=True)
        server.wait_for_chat("evacuate")
        server.wait_for_event(type=ALERT_TYPE)
        texts = server.list_chat_texts()
        assert texts.index("hold") < texts.index("[URGENT] evacuate")
        assert sum(text.startswith("chat") for text in texts) <= 2 * WINDOW_SIZE

        stub_node.set_view(add_emergency(stub_node.views[1], 2, "", active=False))
        server.resume()
        server.wait_for_chat(f"chat {HISTORY_SIZE - 1};")
        server.wait_for_chat("has ended")
        assert server.list_alert_types()[-1] == CANCEL_TYPE


def test_end_of_a_call_precedes_the_next_call_in_a_stalled_tak_batch(stub_node):
    stub_node.set_view(add_emergency(stub_node.views[1], 1, "first"))
    with (
        StallingTakServer(StallingTakServer.list_alert_types) as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        server.accept_connection()
        wait_until(lambda: server.held_pongs)
        stub_node.set_view(add_emergency(stub_node.views[1], 2, "", active=False))
        stub_node.set_view(add_emergency(stub_node.views[1], 3, "second"))
        wait_until(lambda: server.list_alert_types().count(ALERT_TYPE) > 1)
        assert server.list_alert_types()[:3] == [ALERT_TYPE, CANCEL_TYPE, ALERT_TYPE]


def test_urgent_message_follows_all_that_a_stalled_replay_has_of_its_sender(stub_node):
    texts = [f"chat {index};" for index in range(200)]
    for text in texts:
        stub_node.deliver_message(2, "#all", text)
    with (
        StallingTakServer(lambda x: x.list_chat_texts().count(texts[0]) > 1) as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        server.accept_connection()
        server.wait_for_chat(texts[-1])
        contact = '<contact callsign="Dana" endpoint="*:-1:stcp"/>'
        server.send_events(format_event("uid", "a-f-G-U-C", contact))
        wait_until(lambda: server.held_pongs)
        stub_node.deliver_message(2, "#all", "evacuate", urgent=True)
        server.wait_for_chat("evacuate")
        *replayed_texts, last_text = server.list_chat_texts()[len(texts) :]
        assert (list(dict.fromkeys(replayed_texts)), last_text) == (texts, "[URGENT] evacuate")


@expect_miss("the replayed chats that precede an urgent message are written without pacing")
def test_call_overtakes_the_replayed_chats_of_another_radios_urgent_message(stub_node):
    texts = [f"chat {index};" for index in range(200)]
    for text in texts:
        stub_node.deliver_message(2, "#all", text)
    with (
        StallingTakServer(lambda x: x.list_chat_texts().count(texts[0]) > 1) as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        server.accept_connection()
        server.wait_for_chat(texts[-1])
        contact = '<contact callsign="Dana" endpoint="*:-1:stcp"/>'
        server.send_events(format_event("uid", "a-f-G-U-C", contact))
        wait_until(lambda: server.held_pongs)
        stub_node.deliver_message(2, "#all", "evacuate", urgent=True)
        server.wait_for_chat("evacuate")
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "trapped"))
        alert = server.wait_for_event(type=ALERT_TYPE)
        preceding_events = server.events[: server.events.index(alert)]
    chat_count = sum(each.findtext("detail/remarks") in texts for each in preceding_events)
    check_limit(
        [chat_count - len(texts)], promised=2 * WINDOW_SIZE, tolerated=2 * WINDOW_SIZE + len(texts)
    )


def test_call_overtakes_a_slow_mqtt_batch(stub_node):
    def list_inbox_texts():
        payloads = dict(broker.payloads)
        return [json.loads(v)["text"] for k, v in payloads.items() if k.startswith("m/inbox/")]

    stub_node.views += [create_view(address, f"r{address}") for address in range(4, 500)]
    stub_node.deliver_message(2, "#all", "routine")
    stub_node.deliver_message(1, "#all", "hold")
    with (
        SlowBroker(receive_maximum=1) as broker,
        BridgeGateway("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m"),
    ):
        broker.accept_connection()
        wait_until(lambda: "m/nodes/r4/state" in broker.payloads)
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "trapped"))
        stub_node.deliver_message(1, "#all", "evacuate", urgent=True)
        wait_until(lambda: b"trapped" in broker.payloads.get("m/nodes/ana/emergency", b""))
        wait_until(lambda: "evacuate" in list_inbox_texts())
        assert "m/nodes/r499/state" not in broker.payloads
        assert [each for each in list_inbox_texts() if each != "routine"] == ["hold", "evacuate"]

        broker.reply_delay_s = 0
        wait_until(lambda: broker.payloads.get("m/status") == b"online")
        assert "m/nodes/r499/state" in broker.payloads and "routine" in list_inbox_texts()
        assert b"trapped" in broker.payloads["m/nodes/ana/emergency"]


def test_long_list_of_retained_topics_delays_no_call_and_ends_no_connection(stub_node):
    def continue_listing(text, min_end_time_s=0):
        broker.send_retained_message()
        has_call = text in broker.payloads.get("m/nodes/ana/emergency", b"")
        return has_call and time.monotonic() > min_end_time_s

    with (
        ListingBroker() as broker,
        BridgeGateway("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m"),
    ):
        broker.accept_connection()
        wait_until(lambda: broker.held_replies)
        min_end_time_s = time.monotonic() + SERVER_TIMEOUT_S + 3
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "lost"))
        wait_until(lambda: continue_listing(b"lost"))
        stub_node.set_view(add_emergency(stub_node.views[1], 2, "trapped"))
        wait_until(lambda: continue_listing(b"trapped", min_end_time_s))
        broker.finish_listing()
        wait_until(lambda: broker.payloads.get("m/status") == b"online")
        assert broker.payloads["m/nodes/removed/state"] == b""
        assert b"trapped" in broker.payloads["m/nodes/ana/emergency"]
