"""Random histories of three nodes without a channel, against an oracle that knows true time.

Only "ana" writes. A history ends with a heal, in which the nodes exchange all that they hold.
"""

import random

import msgspec
import pytest

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.core.shown_texts import ShownTexts
from cellmesh.protocol.effects import (
    CellAcknowledged,
    GapNoticed,
    HistoryReset,
    MessageAcknowledged,
    MessageDelivered,
    ReceiptReceived,
)
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.values import RING_SIZE, CellKind, WriteRefusedError
from tests.support.protocol_stack import RESTART_DURATION_S, ProtocolStack, Timeline
from tests.support.ring_size import set_ring_size

KINDS = (CellKind.POSITION, CellKind.STATUS)
RECIPIENTS = {"#all": {"ben", "cho"}, "#crew": {"ben"}, "ben": {"ben"}, "cho": {"cho"}}
GONE_TIMEOUT_US = 900_000_000
DELAYS_S = (0, 0, 0.3, 1, 7, 31, 31, 200, 1000)
WALL_CLOCK_ERRORS_S = (0, 0, None, -3600, 3600, 365 * 86400)


class History:
    def __init__(self, provisionings, seed, has_lost_disks):
        self.rng, self.has_lost_disks = random.Random(seed), has_lost_disks
        self.timeline = Timeline()
        self.nodes = {
            name: ProtocolStack(provisionings[name], self.timeline, seed)
            for name in ("ana", "ben", "cho")
        }
        self.owner = self.nodes["ana"]
        self.log = []
        self.writes = {}  # By value: (index, true time).
        self.sends = {}  # By id: (index, recipient).
        self.shown_indexes = {}  # By reader and kind.
        self.held_indexes = {}
        self.copied_values = set()
        self.inboxes = {name: [] for name in self.nodes}  # Of the present disks.
        self.snapshots = {}
        self.delivered_ids = set()  # To any disk.
        self.copied_ids = set()  # With their body, to another node.
        self.lost_disk_names = set()
        self.has_restored_disk = False
        self.status_readers = set()  # Those whose present disk has shown a status.
        self.contacts_us = {}  # By name: the first contact of its present disk.

    def run_action(self):
        actions = [self.write_cell, self.send_message, self.pass_frame] * 2
        actions += [self.pass_frame, self.restart_node, self.wait_for_gaps, self.shut_down]
        actions += [self.take_snapshot, self.lose_disk] * self.has_lost_disks
        self.rng.choice(actions)(self.rng.choice(list(self.nodes)))
        self.timeline.advance(delay_s := self.rng.choice(DELAYS_S))
        self.log.append(f"advance {delay_s} s")
        self.check_nodes()

    def write_cell(self, _):
        for _ in range(0 if self.owner.state.is_ended else self.rng.choice((1, 1, 3))):
            index = len(self.writes)
            if self.rng.random() < 0.5:
                value = self.owner.write_position(45 + index / 100).value
            else:
                value = self.owner.write_status(f"status {index}").value
            self.writes[value] = (index, self.timeline.now_us)
            self.log.append(f"write {index}: {value}")

    def send_message(self, _):
        for _ in range(0 if self.owner.state.is_ended else self.rng.choice((1, 1, 3))):
            recipient, index = self.rng.choice(list(RECIPIENTS)), len(self.sends)
            try:
                message = self.owner.send_message(recipient, str(index))
            except WriteRefusedError:
                return
            assert message.id not in self.sends
            self.sends[message.id] = (index, recipient)
            self.log.append(f"send {index} to {recipient}: {message}")

    def pass_frame(self, name):
        rng, receiver = self.rng, self.nodes[name]
        sender = rng.choice([each for each in self.nodes.values() if each is not receiver])
        if rng.random() < 0.7:
            receiver.synchronize_clocks(sender)
        share = rng.choice((0.3, 0.7, 1))
        records = [
            each._replace(body=None) if isinstance(each, Message) and rng.random() < 0.2 else each
            for each in sender.list_records()
            if rng.random() < share
        ]
        rng.shuffle(records)
        row_forms = [(self.owner, rng.choice(list(Form)))][: rng.randrange(3)]
        if receiver.receive_frame(sender, records, row_forms):
            self.note_copies(records)
            forms = [form for _, form in row_forms]
            self.log.append(f"{name} receives from {sender.address}: {records} {forms}")

    def note_copies(self, records):
        self.copied_ids.update(
            each.id for each in records if isinstance(each, Message) and each.body
        )

    def restart_node(self, name, records=None):
        node = self.nodes[name]
        self.timeline.advance(RESTART_DURATION_S * (records is not None))
        self.check_nodes()
        synced_us = node.boot_us + node.state.clock.stored_us - node.state.clock.offset_us
        if self.contacts_us.get(name, 0) >= max(synced_us, node.boot_us):
            self.contacts_us.pop(name, None)  # No sync has followed it, so the disk lacks it.
        if not self.has_lost_disks:
            node.wall_clock_error_s = self.rng.choice(WALL_CLOCK_ERRORS_S)
        node.boot(records, is_clock_set := self.rng.random() < 0.7)
        self.log.append(f"restart {name}: {node.wall_clock_error_s=} {is_clock_set=}")

    def wait_for_gaps(self, name):
        state, now_us = self.nodes[name].state, self.nodes[name].now_us
        self.log.append(f"{name} hears that a relay lacks its missing messages")
        for missing in state.list_missing_messages(self.owner.address, False):
            state.note_lacked_elsewhere(missing, now_us)

    def shut_down(self, name):
        if self.owner.state.is_ended:
            self.restart_node("ana")
        elif name == "ana":
            self.owner.state.end_session(self.owner.now_us)
            self.log.append("end")

    def take_snapshot(self, name):
        self.snapshots[name] = (self.nodes[name].take_snapshot(), list(self.inboxes[name]))
        self.log.append(f"snapshot {name}")

    def lose_disk(self, name):
        is_restored = name in self.snapshots and self.rng.random() < 0.7
        records, inbox = self.snapshots[name] if is_restored else ({}, [])
        if is_restored and name == "ana" and len(self.log) % 2:  # As after `cellmesh restore`.
            records = records | {RESTORED_KEY: msgspec.msgpack.encode(True)}
        self.log.append(f"{name} loses its disk: {is_restored=} {RESTORED_KEY in records=}")
        self.restart_node(name, records)
        self.inboxes[name] = list(inbox)
        self.lost_disk_names.add(name)
        self.status_readers.discard(name)
        self.contacts_us.pop(name, None)
        self.has_restored_disk |= is_restored

    def check_nodes(self):
        for name, node in reversed(self.nodes.items()):  # The owner's events depend on the others'.
            if node.state.first_contact_us != NEVER_US:
                self.contacts_us.setdefault(name, node.boot_us + node.state.first_contact_us)
            for event in node.take_events():
                self.check_event(name, event)
            shown_copies, node.shown_copies = node.shown_copies, []
            view = node.view_owner(self.owner)
            for copy in shown_copies + [each.copy for each in view.cells.values()]:
                self.check_shown_copy(name, copy)
            silence_us = node.now_us if view.last_heard_age_us is None else view.last_heard_age_us
            assert view.state is OwnerState.GONE or min(silence_us, node.now_us) < GONE_TIMEOUT_US
            for kind, cell in (view.cells | view.last_known).items():
                written_us = self.writes[cell.copy.value][1]
                age_us = cell.value_age_us
                assert age_us is None or age_us >= self.timeline.now_us - written_us, (name, kind)
            for kind in KINDS:
                cell = (view.cells | view.last_known).get(kind)
                assert (cell is None) == (node.get_cell(self.owner, kind) is None), (name, kind)
                index = self.writes[cell.copy.value][0] if cell else -1
                if not {"ana", name} & self.lost_disk_names:
                    assert index >= self.held_indexes.get((name, kind), -1), (name, kind)
                self.held_indexes[name, kind] = index
                if cell and name != "ana":
                    self.copied_values.add(cell.copy.value)

    def check_shown_copy(self, name, copy):
        """A version may go back only if both its owner and the reader have lost it.

        A status also needs a restore, since an empty disk adopts or withholds it as a guess.
        """
        index, key = self.writes[copy.value][0], (name, copy.kind)
        may_go_back = {"ana", name} <= self.lost_disk_names
        if copy.kind == CellKind.STATUS:
            may_go_back &= self.has_restored_disk
            self.status_readers.add(name)
        assert index >= self.shown_indexes.get(key, 0) or may_go_back, key
        self.shown_indexes[key] = index

    def check_event(self, name, event):
        if isinstance(event, MessageAcknowledged):
            assert event.message_id in self.copied_ids
        elif isinstance(event, CellAcknowledged):
            assert event.copy.value in self.copied_values
        elif isinstance(event, ReceiptReceived):
            assert event.message_id in self.delivered_ids
        elif isinstance(event, HistoryReset):
            assert "ana" in self.lost_disk_names
        elif isinstance(event, MessageDelivered):
            self.check_delivery(name, event)
        if isinstance(event, GapNoticed | HistoryReset | MessageDelivered):
            self.inboxes[name].append(event)
            self.log.append(f"{name}: {event}")

    def check_delivery(self, name, event):
        index, recipient = self.sends[event.message_id]
        assert (event.text, event.recipient, name in RECIPIENTS[recipient]) == (
            str(index),
            recipient,
            True,
        )
        indexes = self.list_delivered_indexes(name)
        assert index not in indexes, f"{name} gets {index} twice"
        is_marked = event.is_late or event.is_order_unknown
        assert is_marked or index > max(indexes, default=-1), f"{name} gets {index} unmarked"
        assert not event.is_late or self.has_entry(name, GapNoticed | HistoryReset)
        assert not event.is_order_unknown or self.has_entry(name, HistoryReset)
        if "ana" not in self.lost_disk_names:
            for message_id, (earlier, other) in self.sends.items():
                if earlier < index and name in RECIPIENTS[other] and earlier not in indexes:
                    assert self.has_gap(name, message_id), f"{name} silently skips {earlier}"
        self.delivered_ids.add(event.message_id)

    def list_delivered_indexes(self, name):
        return [int(each.text) for each in self.inboxes[name] if isinstance(each, MessageDelivered)]

    def has_entry(self, name, entry_type):
        return any(isinstance(each, entry_type) for each in self.inboxes[name])

    def has_gap(self, name, message_id):
        """Without a lost disk, one sender's numbers continue across its sessions."""
        gaps = (each for each in self.inboxes[name] if isinstance(each, GapNoticed))
        return any(each.first_number <= message_id.number <= each.last_number for each in gaps)

    def exchange_all(self):
        for receiver in self.nodes.values():
            for sender in self.nodes.values():
                if receiver is not sender:
                    receiver.synchronize_clocks(sender)
                    self.note_copies(sender.list_records())
                    receiver.receive_all(sender)
                    self.check_nodes()

    def heal_and_check(self):
        if self.owner.state.is_ended:
            self.restart_node("ana")
        self.log.append("heal")
        expected_indexes = {kind: self.find_last_held_write(kind) for kind in KINDS}
        for node in self.nodes.values():
            if not node.state.clock.is_set:
                node.state.note_clock(None, node.now_us)
        for _ in range(3):
            self.timeline.advance(40)
            self.exchange_all()
        while any(
            each.state.list_missing_messages(self.owner.address, False)
            for each in self.nodes.values()
        ):
            assert self.log.count("retry") < 60, "a reader waits for an hour"
            self.log.append("retry")
            for name in self.nodes:
                self.wait_for_gaps(name)
            self.timeline.advance(60)
            self.exchange_all()
        self.exchange_all()
        for name, node in self.nodes.items():
            view = node.view_owner(self.owner)
            # An owner lists what it has adopted as last known, and so does a status's new reader.
            adopted = view.last_known if node is self.owner and name in self.lost_disk_names else {}
            if node is not self.owner and self.may_withhold_status(name):
                adopted = {k: cell for k, cell in view.last_known.items() if k == CellKind.STATUS}
            assert (view.state, view.last_known) == (OwnerState.ALIVE, adopted), name
            cells = {**adopted, **view.cells}
            indexes = {kind: self.writes[cell.copy.value][0] for kind, cell in cells.items()}
            assert {kind: indexes.get(kind) for kind in KINDS} == expected_indexes, name
            assert set(node.list_records()) == set(self.owner.list_records()), name
        ring = self.owner.state.store.rings[self.owner.address]
        for message in self.owner.state.store.list_messages(self.owner.address):
            index, recipient = self.sends[message.id]
            for name in RECIPIENTS[recipient] if message.body else ():
                assert index in self.list_delivered_indexes(name), f"{name} lacks {index}"
            if not self.lost_disk_names and message.link in ring:
                expected = (
                    WriteState.DELIVERED if recipient in self.nodes else WriteState.ACKNOWLEDGED
                )
                assert self.owner.state.get_message_state(message.id) is expected, index

    def may_withhold_status(self, name):
        """A disk cannot tell that it is a node's first, unless it met the mesh before the write."""
        guess = self.owner.view_owner(self.owner).last_known.get(CellKind.STATUS)
        if guess is None or name in self.status_readers:
            return False
        return self.contacts_us[name] >= self.writes[guess.copy.value][1]

    def find_last_held_write(self, kind):
        views = (node.view_owner(self.owner) for node in self.nodes.values())
        cells = filter(None, ((view.cells | view.last_known).get(kind) for view in views))
        return max((self.writes[cell.copy.value][0] for cell in cells), default=None)


@pytest.mark.parametrize(
    "seeds", [range(100), pytest.param(range(100, 3000), marks=pytest.mark.slow)], ids=str
)
@pytest.mark.parametrize("ring_size", [4, RING_SIZE])
@pytest.mark.parametrize("has_lost_disks", [False, True], ids=["any clocks", "lost disks"])
def test_random_history_keeps_the_promises(
    provisionings, monkeypatch, has_lost_disks, ring_size, seeds
):
    """Either the wall clocks are arbitrary and the disks are kept, or the reverse."""
    run_histories(provisionings, monkeypatch, has_lost_disks, ring_size, seeds)


@pytest.mark.parametrize(("ring_size", "seed"), [(RING_SIZE, 437), (4, 2165), (4, 2250)])
def test_cell_from_a_third_clock_is_accepted_within_two_minutes(
    provisionings, monkeypatch, ring_size, seed
):
    run_histories(provisionings, monkeypatch, False, ring_size, [seed])


def test_search_finds_a_guess_that_an_older_disk_withholds(provisionings, monkeypatch):
    """Planted: no disk records its first contact."""
    monkeypatch.setattr(ShownTexts, "note_contact", lambda *_: None)
    history = History(provisionings, 0, True)
    history.exchange_all()
    history.timeline.advance(60)
    history.nodes["ben"].context.store_record("any sync", True)
    history.check_nodes()
    guess = history.owner.write_status("guess")
    history.writes[guess.value] = (0, history.timeline.now_us)
    history.copied_values.add(guess.value)
    history.lose_disk("ana")
    history.owner.merge_records(guess)
    history.restart_node("ben")
    with pytest.raises(AssertionError, match=r"^ben"):
        history.heal_and_check()


def run_histories(provisionings, monkeypatch, has_lost_disks, ring_size, seeds):
    set_ring_size(monkeypatch, ring_size)
    for seed in seeds:
        history = History(provisionings, seed, has_lost_disks)
        try:
            for _ in range(history.rng.randint(5, 50)):
                history.run_action()
            history.heal_and_check()
        except Exception as error:
            error.add_note("\n".join([f"{seed=}", *history.log]))
            raise
