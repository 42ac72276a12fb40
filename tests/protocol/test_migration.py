"""Node records of format 1. tests/compatibility has whole data directories of that format."""

import msgspec
import pytest

from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.mail.recipients import get_channel_code
from cellmesh.protocol.migration import RECORD_FORMAT_VERSION
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import CellKind, MessageId, pack_telemetry
from cellmesh.protocol.wire.crypto import encrypt_data

SESSION_ID = 0xCAFE
EPOCH = 3
VALUES = {
    CellKind.IDENTITY: "Ana",
    CellKind.POSITION: (12, -7),
    CellKind.TELEMETRY: pack_telemetry(80, 21),
    CellKind.STATUS: "on scene",
}
STATES = (WriteState.DELIVERED, WriteState.ACKNOWLEDGED, WriteState.PENDING)
MESSAGE_IDS = [MessageId(0, SESSION_ID, number) for number in (1, 2, 3)]


def boot_from_values(stack, values):
    return stack.boot_successor({key: msgspec.msgpack.encode(each) for key, each in values.items()})


@pytest.fixture
def message_values(ana, ben, network):
    """Return a direct message of "ana" to "ben", and two of her channel messages."""
    key = ana.state.directory.get_pairwise_key(ben.session.owner)
    contents = [
        (ben.session.owner, encrypt_data(key, *MESSAGE_IDS[0], compress_text("first"), b"")),
        *((get_channel_code(network, "#all"), compress_text(text)) for text in ("second", "third")),
    ]
    return [(f"entry/0/{SESSION_ID}/{number}", each) for number, each in enumerate(contents, 1)]


@pytest.fixture
def sender(ana, message_values):
    values = {"format": 1, "epoch": EPOCH, "streams/0": [(SESSION_ID, 3, 0, 0, None)]}
    values |= {f"cell/{kind}": ((EPOCH, SESSION_ID, 9), value) for kind, value in VALUES.items()}
    values |= {f"sent/{SESSION_ID}/{number}": state for number, state in enumerate(STATES, 1)}
    return boot_from_values(ana, values | dict(message_values))


@pytest.fixture
def reader(ben, message_values, provisionings):
    """It has delivered the first message, and knows a walk-in."""
    dee = provisionings["dee"].member
    values = {"format": 1, "epoch": 1, "streams/0": [(SESSION_ID, 1, 1, 0, None)]}
    values[f"member/{dee.address}"] = dee.address, dee.name, dee.kind, dee.channels, dee.public_key
    return boot_from_values(ben, values | dict(message_values[:1]))


def test_own_cells_and_message_states_survive_the_migration_and_the_next_boot(sender):
    for boot_count, stack in enumerate((sender, sender.boot_successor()), 1):
        assert stack.session.epoch == EPOCH + boot_count
        assert [cell.value for cell in stack.state.owner.cells] == list(VALUES.values())
        assert tuple(map(stack.state.outbox.get_state, MESSAGE_IDS)) == STATES
        pending = stack.state.store.get_message(MESSAGE_IDS[2])
        assert pending in stack.state.unacknowledged_entries.values()


def test_first_sync_replaces_every_record_of_format_1(sender, reader):
    for stack in (sender, reader):
        assert msgspec.msgpack.decode(stack.records["format"]) == RECORD_FORMAT_VERSION
        prefixes = {key.partition("/")[0] for key in stack.records}
        assert not prefixes & {"epoch", "cell", "member", "entry", "sent", "streams"}


def test_stored_messages_arrive_once_and_before_a_new_one_without_a_notice(sender, reader):
    assert not any(isinstance(event, MessageDelivered) for event in reader.boot_events)
    messages = [
        *map(sender.state.store.get_message, MESSAGE_IDS),
        sender.send_message("ben", "new"),
    ]
    events = reader.merge_entries(*reversed(messages))
    assert [getattr(event, "text", event) for event in events] == ["second", "third", "new"]


def test_stored_direct_message_can_still_be_decrypted(sender, ben):
    (event,) = ben.merge_entries(sender.state.store.get_message(MESSAGE_IDS[0]))
    assert event.text == "first"


def test_reader_keeps_its_receipt_and_the_walk_in(reader, provisionings):
    dee = provisionings["dee"].member
    assert reader.state.directory.get_member(dee.address) == dee
    assert reader.state.store.get_receipt(MESSAGE_IDS[0]) is not None


def test_records_of_a_later_format_are_refused(ana):
    with pytest.raises(ValueError, match=f"record_format_version={RECORD_FORMAT_VERSION + 1}"):
        boot_from_values(ana, {"format": RECORD_FORMAT_VERSION + 1})
