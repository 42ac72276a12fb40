"""One reader gets any part of a sender's records, in any order, and gives up on the rest.

The sender restarts with wrong clocks and loses disks, and the reader joins a channel.
"""

import random

import pytest

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.records import FORK, LOSS, Cell, Message
from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered
from cellmesh.protocol.roster_interface import RosterChange
from cellmesh.protocol.signatures import derive_administrator_key
from tests.support.protocol_stack import ProtocolStack, Timeline
from tests.support.ring_size import set_ring_size

RECIPIENTS = ("#all", "#all", "#all", "#crew", "#crew", "cho", "ridge")
PROVISIONED_RECIPIENTS = ("#all", "cho")  # Those of the reader, which may join "#crew".
WALL_CLOCK_ERRORS_S = (0, 0, None, -3600, 3600)
READER_COUNT = 10  # For each history of the sender.


class SenderHistory:
    def __init__(self, provisionings, rng, has_lost_disk, ring_size):
        self.rng = rng
        self.ring_size = ring_size
        self.node = ProtocolStack(provisionings["ana"], Timeline(), rng.random())
        self.messages = []  # In send order. The text is the index.
        self.recipients = []
        self.predecessors = []  # By index: the indexes that the sending disk had sent before.
        self.sent_indexes = frozenset()
        self.updates = {}  # Each version of its records, with the attachments that it first had.
        self.run_actions(0 if has_lost_disk else 3, 2 if has_lost_disk else 7)
        snapshot, sent_indexes = self.node.take_snapshot(), self.sent_indexes
        for _ in range(rng.choice((1, 1, 2)) * has_lost_disk):
            self.run_actions(1, 4)
            is_restored = rng.random() < 0.8
            self.sent_indexes = sent_indexes if is_restored else frozenset()
            self.restart_node(snapshot if is_restored else {})
        self.run_actions(1, 3)

    def run_actions(self, min_count, max_count):
        actions = [self.send_messages] * 5 + [self.restart_node] * 2 + [self.hear_record]
        for _ in range(self.rng.randint(min_count, max_count)):
            self.rng.choice(actions)()
            self.note_updates()
            self.node.timeline.advance(self.rng.choice((1, 7, 31)))

    def send_messages(self):
        for _ in range(self.rng.choice((1, 1, 2, self.ring_size))):
            self.recipients.append(recipient := self.rng.choice(RECIPIENTS))
            index = len(self.messages)
            self.messages.append(self.node.send_acknowledged_message(recipient, str(index)))
            self.predecessors.append(self.sent_indexes)
            self.sent_indexes |= {index}
            self.note_updates()

    def restart_node(self, records=None):
        self.node.wall_clock_error_s = self.rng.choice(WALL_CLOCK_ERRORS_S)
        self.node.restart(records)

    def hear_record(self):
        if self.updates:
            self.pass_record(self.node)

    def note_updates(self):
        for record in self.node.list_records():
            is_notice = isinstance(record, Cell) and record.kind in (FORK, LOSS)
            if is_notice or isinstance(record, Message):
                self.updates.setdefault(record, self.node.state.list_attachments(record))

    def list_links(self, session_id):
        messages = (each for each in self.messages if each.session_id == session_id)
        return [link for each in messages for link in each.links]

    def pass_record(self, receiver):
        record, attachments = self.rng.choice(list(self.updates.items()))
        if isinstance(record, Message) and self.rng.random() < 0.1:
            record = record._replace(body=None)
        receiver.state.note_clock(max(receiver.mesh_us, record.stamp * 1000), receiver.now_us)
        for each in (*attachments, record):
            receiver.state.merge_record(each, DISTANT_PAST_US, receiver.now_us)


def read_inbox(provisionings, sender):
    """Return the entries of a new reader."""
    rng, reader = sender.rng, ProtocolStack(provisionings["cho"], Timeline())
    private_keys = [each.private_key for each in provisionings.values()]
    key = derive_administrator_key(reader.provisioning.network.key, private_keys)

    def skip_hole():
        if hole := reader.state._gaps._find_first_hole(sender.node.address):
            reader.state._inbox.skip_hole(hole, reader.now_us)
        return hole

    def join_channel():
        change = RosterChange(key, reader.address, channels=("#all", "#crew"))
        reader.state.change_roster(change, reader.now_us)

    actions = [lambda: sender.pass_record(reader)] * 8 + [skip_hole] * 2
    actions += [reader.restart, join_channel]
    for _ in range(rng.randint(3, 12)):
        rng.choice(actions)()
    while skip_hole():
        pass
    return reader.take_events(GapNoticed | HistoryReset | MessageDelivered)


def has_gap_notice(sender, entries, index):
    """A notice from number 0 also stands for what its session's disk had sent, or recovered."""
    message = sender.messages[index]
    return any(
        gap.first_number <= message.number <= gap.last_number
        if gap.session_id == message.session_id
        else gap.first_number == 0
        and any(
            index in sender.predecessors[later] | {later}
            for later, each in enumerate(sender.messages)
            if each.session_id == gap.session_id or each.link in sender.list_links(gap.session_id)
        )
        for gap in entries
        if isinstance(gap, GapNoticed)
    )


def check_delivery(sender, earlier_entries, event):
    index = int(event.text)
    delivered = [int(each.text) for each in earlier_entries if isinstance(each, MessageDelivered)]
    assert index not in delivered, f"{index=} is delivered twice"
    for earlier in () if event.is_late else sender.predecessors[index]:
        if sender.recipients[earlier] in PROVISIONED_RECIPIENTS and earlier not in delivered:
            assert has_gap_notice(sender, earlier_entries, earlier), f"{earlier=} is skipped"
    # Without a reset notice, a gap can hide that the later message is of another disk.
    has_reset_notice = any(isinstance(each, HistoryReset) for each in earlier_entries)
    has_gap = any(isinstance(each, GapNoticed) for each in earlier_entries)
    for later in () if event.is_late or event.is_order_unknown else delivered:
        is_hidden = has_gap and not has_reset_notice and index not in sender.predecessors[later]
        assert later < index or is_hidden, f"{index=} follows {later=} without a mark"


@pytest.mark.parametrize(
    ("ring_size", "seeds"),
    [
        (4, range(100)),
        (4, (405, 1513, 1880, 5332, 8902, 9845)),
        (6, (20072, 32483)),
        pytest.param(4, range(100, 2000), marks=pytest.mark.slow),
    ],
    ids=str,
)
@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_reader_skips_no_message_without_a_notice_and_reorders_none_without_a_mark(
    provisionings, monkeypatch, has_lost_disk, ring_size, seeds
):
    set_ring_size(monkeypatch, ring_size)
    for seed in seeds:
        sender = SenderHistory(provisionings, random.Random(seed), has_lost_disk, ring_size)
        for _ in range(READER_COUNT if sender.updates else 0):
            entries = read_inbox(provisionings, sender)
            try:
                for count, event in enumerate(entries):
                    if isinstance(event, MessageDelivered):
                        check_delivery(sender, entries[:count], event)
            except AssertionError as error:
                error.add_note("\n".join(map(str, [f"{seed=}", *sender.updates, *entries])))
                raise
