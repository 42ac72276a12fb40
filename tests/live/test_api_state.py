"""The bounds on what the node API keeps."""

from cellmesh.client.model import SentMessage
from cellmesh.live.node_store import MAX_SENT_MESSAGE_COUNT, NodeStore
from cellmesh.live.subscriptions import Subscriber
from cellmesh.protocol.effects import StoreRecord


def create_messages(count):
    return [SentMessage(f"1-00-{index}", 0, "ben", "text", "pending") for index in range(count)]


def test_sent_messages_are_bounded_and_hidden_from_protocol(tmp_path):
    messages = create_messages(MAX_SENT_MESSAGE_COUNT + 5)
    store = NodeStore(tmp_path / "store")
    store.open()
    store.write([StoreRecord("epoch", b"1")])
    for message in messages:
        store.add_sent_message(message)
    assert store.advance_message_state("1-00-7", "delivered")
    assert not store.advance_message_state("1-00-7", "acknowledged")
    store.sync()
    store.close()
    assert store.open() == {"epoch": b"1"}
    assert list(store.sent_messages) == [message.message_id for message in messages[5:]]
    assert store.sent_messages["1-00-7"].state == "delivered"
    store.close()


def test_changes_for_slow_subscriber_are_coalesced():
    subscriber = Subscriber(["nodes", "writes"], 0)
    messages = create_messages(3 * MAX_SENT_MESSAGE_COUNT)
    for index, message in enumerate(messages):
        subscriber.notify_owners([index % 3])
        subscriber.notify_write(message)
    assert subscriber.take_changes() == ([0, 1, 2], messages[-MAX_SENT_MESSAGE_COUNT:])
    assert subscriber.take_changes() == ([], [])
