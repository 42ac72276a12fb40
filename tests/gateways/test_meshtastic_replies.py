"""Reactions, replies and alerts keep their meaning as mesh messages."""

import pytest
from meshtastic.protobuf.portnums_pb2 import PortNum

from tests.support.gateways import run_gateway
from tests.support.live_mesh import wait_until
from tests.support.meshtastic_client import Error, open_client


@pytest.fixture
def gateway(stub_node):
    with run_gateway("meshtastic", stub_node.data_directory, "base") as gateway:
        yield gateway


@pytest.fixture
def client(gateway):
    with open_client(gateway) as client:
        client.read_handshake()
        yield client


def send_data(client, text, portnum=PortNum.TEXT_MESSAGE_APP, **fields):
    client.send_packet(b"", id=78, decoded={"portnum": portnum, "payload": text.encode()} | fields)


def expect_sent_texts(stub_node, expected_texts):
    wait_until(lambda: len(stub_node.sent_messages) == len(expected_texts))
    assert [message.text for message in stub_node.sent_messages] == expected_texts


def test_reaction_quotes_a_text_of_an_earlier_connection(gateway, client, stub_node):
    question = "Evacuate the east road?"
    client.send_packet(question.encode(), id=4241)
    expect_sent_texts(stub_node, [question])
    with open_client(gateway) as second_client:
        second_client.read_handshake()
        send_data(second_client, "👍", emoji=1, reply_id=4241)
        expect_sent_texts(stub_node, [question, f'[reaction to base: "{question}"] 👍'])


def test_reply_quotes_as_much_of_a_received_text_as_fits(client, stub_node):
    stub_node.deliver_message(1, "#all", "火" * 30)
    packet_id = client.read_packet(PortNum.TEXT_MESSAGE_APP).id
    stub_node.deliver_message(2, "#all", "a later question")
    labels = {2: f'[reply to ana: "{"火" * 20}…"] ', 165: '[reply to ana: "火火火…"] '}
    labels |= {190: "[reply] ", 200: ""}
    for size_bytes in labels:
        send_data(client, "x" * size_bytes, reply_id=packet_id)
    expect_sent_texts(stub_node, [label + "x" * size for size, label in labels.items()])


def test_reaction_to_an_unknown_text_is_refused_but_a_reply_is_sent(client, stub_node):
    send_data(client, "👍", emoji=1, reply_id=5)
    assert client.read_routing()[2] == Error.BAD_REQUEST
    send_data(client, "on my way", reply_id=5)
    expect_sent_texts(stub_node, ["[reply] on my way"])
