"""No client of a TAK server or an MQTT broker ends a radio's call for the other clients."""

import pytest

from tests.support.live_mesh import wait_until
from tests.support.mqtt_client import MqttClient
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway, Mosquitto
from tests.support.stub_node import add_emergency
from tests.support.tak_user import format_event


def test_call_that_an_mqtt_client_clears_is_published_again(tmp_path, stub_node):
    view = add_emergency(stub_node.views[1], 1, "two trapped")
    stub_node.set_view(view)
    with (
        Mosquitto(tmp_path / "broker") as broker,
        MqttClient(broker, "m") as client,
        BridgeGateway("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m"),
    ):
        client.wait_for_text("status", "online")
        for topic in ("nodes/ana/emergency", "nodes/ana/calls/7-1"):
            payload = client.payloads[topic]
            client.publish(topic, "", retain=True)
            client.wait_until(lambda topic=topic: (topic, "") in client.history)
            client.wait_for_text(topic, payload)
        stub_node.set_view(add_emergency(view, 2, "", active=False))
        client.wait_for_text("nodes/ana/emergency", None)
        client.publish("nodes/ana/emergency", "", retain=True)
        client.publish("send/1", {"recipient": "#all", "text": "end"})
        client.wait_for_json("sent/1", state="pending")
        assert "nodes/ana/emergency" not in client.payloads


@pytest.mark.parametrize("is_deletion", [False, True])
def test_alert_that_a_tak_user_removes_is_sent_again_at_once(stub_node, is_deletion):
    stub_node.set_view(add_emergency(stub_node.views[1], 1, "two trapped"))
    with (
        ScriptedTakServer() as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url),
    ):
        server.accept_connection()
        uid = server.wait_for_event(type="b-a-o-tbl").get("uid")
        removal = (
            format_event("1", "t-x-d-d", f'<link uid="{uid}"/><__forcedelete/>')
            if is_deletion
            else format_event(uid, "b-a-o-can", '<emergency cancel="true">ana</emergency>')
        )
        chat = f'<__chat id="{server.events[0].get("uid")}"/><remarks>dismiss nobody</remarks>'
        # The gateway answers each chat at once, so no periodic repeat is between the answers.
        server.send_events(
            format_event("2", "b-t-f", chat), removal, format_event("3", "b-t-f", chat)
        )
        wait_until(lambda: len(server.list_chat_texts()) == 2)
        types = [event.get("type") for event in server.events]
    assert types[types.index("b-t-f") :][:3] == ["b-t-f", "b-a-o-tbl", "b-t-f"]
