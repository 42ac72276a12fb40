"""The users of a TAK server or a broker read the node's direct messages only by an option."""

import pytest
from lxml import etree

from cellmesh.client.model import Position
from tests.support.mqtt_client import MqttClient
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway, Mosquitto

OPTION_LISTS = [(), ("--forward-direct-messages",)]


def deliver_messages(stub_node, text):
    stub_node.deliver_message(1, "base", text, urgent=True, position=Position(39.5, -121))
    stub_node.deliver_message(1, "#command", f"after {len(stub_node.inbox)}")


@pytest.mark.parametrize("options", OPTION_LISTS)
def test_tak_users_get_only_the_header_of_a_direct_message(stub_node, options):
    deliver_messages(stub_node, "stored secret")
    with (
        ScriptedTakServer() as server,
        BridgeGateway("tak", stub_node.data_directory, "base", server.url, *options),
    ):
        server.accept_connection()
        server.wait_for_chat("after 1")
        deliver_messages(stub_node, "live secret")
        server.wait_for_chat("after 3")
    stream = b"".join(map(etree.tostring, server.events)).decode()
    assert ("stored secret" in stream) == ("live secret" in stream) == bool(options)
    assert "[URGENT] [to base] " in stream and "(sent from 39.50000, -121.00000)" in stream


@pytest.mark.parametrize("options", OPTION_LISTS)
def test_broker_keeps_no_direct_text_of_an_earlier_gateway(tmp_path, stub_node, options):
    with Mosquitto(tmp_path / "broker") as broker, MqttClient(broker, "m") as client:
        arguments = ("mqtt", stub_node.data_directory, "base", broker.url, "--prefix", "m")
        with BridgeGateway(*arguments, "--forward-direct-messages"):
            deliver_messages(stub_node, "stored secret")
            client.wait_for_json("inbox/first-disk-2")
        with BridgeGateway(*arguments, *options):
            deliver_messages(stub_node, "live secret")
            client.wait_for_json("inbox/first-disk-4")
            for topic in ("inbox/first-disk-1", "inbox/first-disk-3"):
                message = client.wait_for_json(topic, sender="ana", urgent=True)
                assert ("secret" in message["text"]) == bool(options)
        assert ("live secret" in str(client.history)) == bool(options)
