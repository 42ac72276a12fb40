"""The bounds on what the node API keeps."""

from cellmesh.client.model import CellWrite, SentMessage, Version
from cellmesh.live.cell_states import MAX_VERSION_COUNT, MAX_WRITE_COUNT, CellStates
from cellmesh.live.node_store import MAX_SENT_MESSAGE_COUNT, NodeStore
from cellmesh.live.subscriptions import Subscriber
from cellmesh.live.views import get_version
from cellmesh.protocol.effects import CellStored, StoreRecord
from cellmesh.protocol.values import CellCopy, CellKind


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


def test_late_acknowledgement_does_not_displace_an_unsent_newer_write():
    subscriber = Subscriber(["writes"], 0)
    earlier = CellWrite("status", "resting", Version(1, 7, 1), "acknowledged")
    newest = CellWrite("status", "need help", Version(1, 7, 2), "pending")
    subscriber.notify_write(newest)
    subscriber.notify_replaced_write(earlier)
    assert subscriber.take_changes() == ([], [earlier, newest])


def create_status(epoch, sequence, text):
    return CellCopy(1, CellKind.STATUS, epoch, 7, sequence, text)


def test_cell_states_are_bounded_and_never_guessed(tmp_path):
    def get_states(*copies):
        return [states.get_state("status", get_version(copy)) for copy in copies]

    store = NodeStore(tmp_path / "store")
    store.open()
    states = CellStates(store)
    copies = [create_status(1, index, str(index)) for index in range(MAX_WRITE_COUNT + 1)]
    for copy in copies:
        states.record_store(CellStored(copy))
        if copy.sequence < 2:
            states.record_acknowledgement(copy)
    republished = [copies[-1]]
    for epoch in range(2, 2 * MAX_VERSION_COUNT):
        republished.append(create_status(epoch, 1, copies[-1].value))
        states.record_store(CellStored(republished[-1], republished[-2]))
    store.sync()
    store.close()
    store.open()
    states = CellStates(store)
    assert len(store.cell_records) == MAX_WRITE_COUNT
    assert get_states(*copies[:3], copies[-1]) == [
        "unknown",
        "acknowledged",
        "superseded",
        "pending",
    ]
    assert not states.is_current(republished[-2])
    states.record_acknowledgement(republished[-2])
    assert get_states(copies[-1], *republished[-2:]) == ["acknowledged", "acknowledged", "pending"]

    # A restored disk cannot know whether its pending write was acknowledged later.
    pending, lost = create_status(50, 1, "pending"), create_status(51, 1, "from the lost disk")
    states.record_store(CellStored(pending))
    states.record_store(CellStored(create_status(52, 1, lost.value), lost))
    assert get_states(pending, lost) == ["unknown", "pending"]
    store.close()


def test_superseded_write_does_not_displace_an_unsent_acknowledgement():
    subscriber = Subscriber(["writes"], 0)
    steps = [(1, "acknowledged"), (2, "superseded"), (2, "acknowledged"), (3, "superseded")]
    writes = [CellWrite("status", "", Version(1, 7, sequence), state) for sequence, state in steps]
    for write in writes:
        subscriber.notify_replaced_write(write)
    assert subscriber.take_changes() == ([], writes[2:])
