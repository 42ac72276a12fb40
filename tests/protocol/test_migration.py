"""Node records of formats 1 and 2. tests/compatibility has whole data directories of them."""

import msgspec
import pytest

from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.cells.rows import ROW_KINDS, SUBTICK_BITS
from cellmesh.protocol.clock import MIN_SET_WALL_CLOCK_S
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.entries import SESSION_ID_BITS, CellWrite, Message, Session
from cellmesh.protocol.gossip.gaps import GapTimer
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.mail.inbox import MAX_ABSENT_LINK_COUNT
from cellmesh.protocol.mail.recipients import get_channel_code
from cellmesh.protocol.migration import MIGRATED_HISTORY_ID, RECORD_FORMAT_VERSION
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import RING_SIZE, CellKind, MessageId, pack_telemetry
from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.crypto import encrypt_data
from tests.support.inbox_events import deliver_messages, skip_gap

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


def boot_with_stream(stack, entry_count, cursor, recipients):
    """`recipients` has, by number, the channel of each message of "ana" that the disk holds."""
    values = {"format": 1, "epoch": EPOCH}
    values["streams/0"] = [(SESSION_ID, entry_count, cursor, 0, b"")]
    for number, channel in recipients.items():
        body = (get_channel_code(stack.context.network, channel), compress_text(str(number)))
        values[f"entry/0/{SESSION_ID}/{number}"] = body
    return boot_from_values(stack, values)


def get_messages(stack, *numbers):
    return [stack.state.store.get_message(MessageId(0, SESSION_ID, each)) for each in numbers]


def boot_with_full_ring(stack, cursor, channel="#all"):
    """Messages 1 and 2 have left the ring."""
    last_number = RING_SIZE + 2
    recipients = dict.fromkeys(range(3, last_number + 1), channel)
    return boot_with_stream(stack, last_number, cursor, recipients)


def downgrade_to_format_2(stack):
    """Remove from a migrated disk what format 2 did not store."""
    cursors, gap_numbers, *_ = msgspec.msgpack.decode(stack.records["inbox/0"])
    values = {"format": 2, "inbox/0": (cursors, gap_numbers, None, [], False, False, [])}
    encoded = {key: msgspec.msgpack.encode(value) for key, value in values.items()}
    return stack.boot_successor(stack.records | encoded)


def test_reader_behind_the_migrated_ring_gets_a_gap_notice(ana, ben):
    ana = boot_with_full_ring(ana, 0)
    assert deliver_messages(ben, *get_messages(ana, 3, 4)) == []
    assert skip_gap(ben, ana) == ["gap 0-2", "3", "4"]


def test_first_new_message_to_a_reader_names_the_evicted_numbers(ana, cho):
    ana = boot_with_full_ring(ana, 0, "#crew")
    cho = boot_with_stream(cho, 1, 1, {1: "#all"})
    assert deliver_messages(cho, ana.send_message("cho", "new")) == []
    assert cho.state.inbox.is_beyond_ring(ana.session.owner)
    assert skip_gap(cho, ana) == ["gap 2-2", "new"]


def test_reader_does_not_await_the_sender_for_an_evicted_number(ana, ben):
    ana = boot_with_full_ring(ana, 0)
    (oldest,) = get_messages(ana, 3)
    ben.merge_entries(oldest)
    ben.state.replica.note_evidence([oldest.owner], GONE_TIMEOUT_US, GONE_TIMEOUT_US)
    timer = GapTimer(ben.grid, ben.state)
    assert timer.get_deadline_us(oldest, 0) == timer.timeout_us


@pytest.mark.parametrize("first_later_number", [2, 3])
def test_blocked_messages_of_two_migrated_sessions_keep_their_order(ana, ben, first_later_number):
    header = BitWriter()
    header.write_unsigned(1, 1)
    header.write_bits(SESSION_ID, SESSION_ID_BITS)
    header.write_unsigned(11, 1)
    values = {"format": 1, "epoch": EPOCH}
    values["streams/0"] = [(SESSION_ID, 11, 0, 0, b""), (7, 3, 0, 0, header.to_bytes())]
    ids = [(SESSION_ID, 10), (SESSION_ID, 11), (7, 2), (7, 3)]
    for (session_id, number), text in zip(ids, "abcd", strict=True):
        body = (get_channel_code(ana.context.network, "#all"), compress_text(text))
        values[f"entry/0/{session_id}/{number}"] = body
    ana = boot_from_values(ana, values)
    ids = [each for each in ids if each[1] >= first_later_number]
    ben.merge_entries(*(ana.state.store.get_message(MessageId(0, *each)) for each in ids[::-1]))
    later_texts = ["c", "d"] if first_later_number == 2 else []
    assert skip_gap(ben, ana) == ["gap 0-9", "a", "b", *later_texts]


def boot_with_sessions(stack, channels_by_session):
    """Return the messages of "ana". Each session has a channel, or None if evicted, by number."""
    values, ids = {"format": 1, "epoch": EPOCH, "streams/0": []}, []
    for session_id, channels in channels_by_session.items():
        values["streams/0"].append((session_id, len(channels), 0, 0, b""))
        for number, channel in enumerate(channels, 1):
            if channel is not None:
                code = get_channel_code(stack.context.network, channel)
                values[f"entry/0/{session_id}/{number}"] = (code, compress_text(channel))
                ids.append(MessageId(0, session_id, number))
    return list(map(boot_from_values(stack, values).state.store.get_message, ids))


def test_gap_notice_includes_the_migrated_sessions_that_no_link_names(ana, ben):
    evicted = dict.fromkeys(range(1, MAX_ABSENT_LINK_COUNT + 3), (None,))
    first, second = boot_with_sessions(ana, {1: ["#all"], 2: ["#crew"]})
    ben.merge_entries(first, *boot_with_sessions(ana, evicted | {SESSION_ID: ["#all"]}))
    assert skip_gap(ben, ana) == ["gap 0-1"] * MAX_ABSENT_LINK_COUNT + ["#all"]
    assert deliver_messages(ben, second) == ["#crew (late)"]


def test_earlier_migrated_session_is_late_after_a_message_that_lacked_its_link(ana, ben):
    """Format 2 linked a message only to those that its holder had."""
    earlier, _ = boot_with_sessions(ana, {1: ["#crew"], 2: ["#all"]})
    assert deliver_messages(ben, *boot_with_sessions(ana, {2: ["#all"]})) == ["#all"]
    ben = ben.boot_successor(ben.records | {"format": msgspec.msgpack.encode(2)})
    assert deliver_messages(ben, earlier) == ["#crew (late)"]


def test_migrated_message_needs_no_link_to_a_session_that_was_addressed_to_others(ana, cho):
    *_, message = boot_with_sessions(ana, {SESSION_ID: ["#crew"], 2: ["#crew", "#all"]})
    assert deliver_messages(boot_with_stream(cho, 1, 1, {1: "#crew"}), message) == ["#all"]


def test_held_message_waits_for_an_absent_predecessor(ana, ben):
    ana = boot_with_stream(ana, 4, 0, {1: "#all", 2: "#crew", 3: "#all", 4: "#all"})
    ben = boot_with_stream(ben, 4, 1, {1: "#all", 3: "#all", 4: "#all"})
    assert not any(isinstance(event, MessageDelivered) for event in ben.boot_events)
    assert deliver_messages(ben, *get_messages(ana, 2, 3, 4)) == ["2", "3", "4"]


def test_exact_copy_ends_the_wait_for_a_message_to_others(ana, cho, ridge):
    ana = boot_with_stream(ana, 3, 0, {1: "#all", 2: "#crew", 3: "#all"})
    ridge = boot_with_stream(ridge, 3, 3, {1: "#all", 3: "#all"})
    assert deliver_messages(cho, *get_messages(ridge, 1, 3)) == ["1"]
    assert deliver_messages(cho, *get_messages(ana, 3), *get_messages(ridge, 3)) == ["3"]
    assert get_messages(cho.boot_successor(), 3) == get_messages(ana, 3)


@pytest.mark.parametrize("is_format_2", [False, True])
def test_evicted_message_is_no_duplicate_and_no_sign_of_a_lost_disk(ana, ben, cho, is_format_2):
    evicted = get_messages(boot_with_stream(cho, 2, 2, {1: "#all", 2: "#all"}), 1, 2)
    ana, ben = boot_with_full_ring(ana, 0, "#crew"), boot_with_full_ring(ben, 130, "#crew")
    if is_format_2:
        ana, ben = map(downgrade_to_format_2, (ana, ben))
    assert deliver_messages(ben, *evicted) == []
    ana.merge_entries(*evicted)
    assert not ana.state.owner.has_lost_disk
    assert deliver_messages(ben, ana.send_message("ben", "new")) == ["new"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-upgrade-repeats-messages.md"
)
def test_disk_loss_that_format_2_inferred_from_an_evicted_message_gives_no_reset(ana, ben):
    ana, ben = boot_with_full_ring(ana, 0), boot_with_full_ring(ben, RING_SIZE + 2)
    values = {"lost-disk": True, "session": Session(0, EPOCH + 2, 7)}  # As `5bce3e4` stored them.
    ana.records |= {key: msgspec.msgpack.encode(value) for key, value in values.items()}
    message = downgrade_to_format_2(ana).send_message("#all", "new")
    assert deliver_messages(ben, message, created_us=0) == ["new"]


def test_sender_restored_from_format_1_notices_a_later_message(ana):
    ana = boot_with_stream(ana, 1, 0, {1: "#all"})
    (first,) = get_messages(ana, 1)
    ana.merge_entries(Message(first.session, 2, first.recipient, (), first.body))
    assert ana.state.owner.has_lost_disk


@pytest.mark.parametrize("is_format_2", [False, True])
def test_sender_wiped_at_the_upgrade_gives_a_reset_notice(ana, ben, is_format_2):
    ben = boot_with_stream(ben, 1, 1, {1: "#all"})
    ben = downgrade_to_format_2(ben) if is_format_2 else ben
    message = ana.send_message("#all", "new")
    assert deliver_messages(ben, message, created_us=0) == ["reset", "new"]


def get_migrated_stamp(stack, values, kind):
    records = boot_from_values(stack, values).records
    return msgspec.msgpack.decode(records[f"write/{kind}"], type=CellWrite).stamp


@pytest.mark.parametrize("kind", list(CellKind))
def test_migrated_stamps_keep_the_order_of_the_writes(ana, kind):
    versions = [(1, 0, 0), (1, 0, 1), (1, 2, 0), (1, 3, 0), (1, 2880, 0), (2, 0, 0), (150, 7, 0)]
    stamps = []
    for epoch, tick, counter in versions:
        cell = ((epoch, SESSION_ID, tick << SUBTICK_BITS | counter), VALUES[kind])
        values = {"format": 1, "epoch": epoch, f"cell/{kind}": cell}
        stamps.append(get_migrated_stamp(ana, values, kind))
    session = Session(0, 151, SESSION_ID, MIGRATED_HISTORY_ID)
    values = {"format": 2, f"write/{kind}": CellWrite(session, kind, 0, VALUES[kind], 0)}
    stamps.append(get_migrated_stamp(ana, values, kind))
    assert stamps == sorted(set(stamps))
    assert stamps[-1] < (1 << SUBTICK_BITS if kind in ROW_KINDS else MIN_SET_WALL_CLOCK_S)


def test_mail_of_format_4_lacks_only_the_last_fields(ana, ben):
    first, missing, blocked = (ana.send_message("#all", text) for text in "abc")
    assert deliver_messages(ben, first, blocked) == ["a"]
    records = ben.records | {"format": msgspec.msgpack.encode(4)}
    for key, value in ben.records.items():
        if key.startswith(("inbox/", "entries/message/")):
            records[key] = msgspec.msgpack.encode(msgspec.msgpack.decode(value)[:-1])
    assert deliver_messages(ben.boot_successor(records), missing) == ["b", "c"]
