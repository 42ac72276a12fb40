"""Nodes without a channel. A test passes their records and rows, in the order that it chooses.

They use only the public interface of `NodeState`, under the transport's contract: every time that
a node is given is a lower bound, and a frame from a clock that lags is refused.
"""

import random

from cellmesh.protocol.access.slots import SlotKind, get_slot_grid
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import ROW_KINDS, STATUS, Receipt
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.sync.framing import Framer
from cellmesh.protocol.sync.liveness import Liveness
from cellmesh.protocol.wire.bodies import MessageBodies
from cellmesh.protocol.wire.envelope import Header, seal_frame
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US
from tests.support.inbox_events import describe_events

START_WALL_CLOCK_S = 1_800_000_005  # A mesh clock that starts from it starts at a whole minute.
RESTART_DURATION_S = 10  # More than two correct wall clocks and the mesh clock differ by.


def apply_records(records, effects):
    for record in effects.records:
        if record.value is None:
            records.pop(record.key, None)
        else:
            records[record.key] = record.value


class Timeline:
    """True time, which runs the timers of its nodes."""

    def __init__(self):
        self.now_us = 0
        self.nodes = []

    def advance(self, duration_s):
        end_us = self.now_us + round(duration_s * SECOND_US)
        while (node := min(self.nodes, key=lambda each: each.review_us)).review_us <= end_us:
            self.now_us = max(self.now_us, node.review_us)
            node.state.review_timeouts(node.now_us)
            node.sync_effects()
        self.now_us = end_us


class ProtocolStack:
    def __init__(self, provisioning, timeline=None, seed=0):
        self.provisioning = provisioning
        self.address = provisioning.member.address
        self.grid = get_slot_grid(provisioning.network)
        self.timeline = timeline or Timeline()
        self.timeline.nodes.append(self)
        self.wall_clock_error_s = 0  # None if the wall clock is unset. It applies from a boot.
        self.gap_timeout_us = None  # The catch-up time by default. It applies from a boot.
        self.records = {}  # The disk.
        self.events = []
        self.shown_copies = []
        self._rng = random.Random(f"{seed}/{self.address}")
        self.boot()

    @property
    def now_us(self):
        return self.timeline.now_us - self.boot_us

    @property
    def mesh_us(self):
        return self.now_us + self.state.clock.offset_us

    @property
    def review_us(self):
        return self.boot_us + self.state.next_review_us

    def boot(self, records=None, is_clock_set=True):
        """Boot now, from `records` or else from the disk.

        With `is_clock_set`, the node has heard no mesh and started its own clock.
        """
        self.records = dict(self.records if records is None else records)
        error_s = self.wall_clock_error_s
        self.boot_us = self.timeline.now_us
        wall_s = 0 if error_s is None else START_WALL_CLOCK_S + self.boot_us / SECOND_US + error_s
        self.context = NodeContext(
            BootContext(self.provisioning, self.records, self._rng, wall_s, {})
        )
        bodies = MessageBodies(self.provisioning.private_key)
        self.state = NodeState(self.context, bodies, self.grid.catch_up_us, self.gap_timeout_us)
        self.framer = Framer(self.context, self.grid, self.state)
        if is_clock_set:
            self.state.note_clock(None, 0)
        self.sync_effects()

    def restart(self, records=None):
        self.timeline.advance(RESTART_DURATION_S)
        self.sync_effects()
        self.boot(records)
        return self

    def wipe(self):
        return self.restart({})

    def take_snapshot(self):
        self.sync_effects()
        return dict(self.records)

    def sync_effects(self):
        """Do what `CellNode.take_effects` and the host do."""
        if self.context.needs_sync():
            self.state.clock.store_time(self.now_us)
        if (effects := self.context.take_effects()) is not None:
            apply_records(self.records, effects)
            self.events += effects.events
            self.shown_copies += effects.shown_copies

    def take_events(self, event_type=object):
        self.sync_effects()
        events, self.events = self.events, []
        return [event for event in events if isinstance(event, event_type)]

    def take_inbox_entries(self):
        return describe_events(self.take_events())

    def send_message(self, recipient, text):
        message_id = self.state.send_message(recipient, text, self.now_us)
        self.sync_effects()
        return self.state.store.get_record(message_id)

    def send_acknowledged_message(self, recipient, text):
        self.state.note_held_elsewhere(message := self.send_message(recipient, text))
        return message

    def write_status(self, text):
        self.state.write_cell(STATUS, text, self.now_us)
        self.sync_effects()
        return self.get_cell(self, STATUS)

    def write_position(self, latitude):
        copy = self.state.write_position(latitude, -120, self.now_us)
        self.sync_effects()
        return copy

    def get_cell(self, owner, kind):
        return self.state.store.get_record((owner.address, kind))

    def list_receipts(self):
        return [each for each in self.state.store.iterate_records() if isinstance(each, Receipt)]

    def list_records(self):
        """Return all records, with the row cells."""
        keys = ((node.address, kind) for node in self.timeline.nodes for kind in ROW_KINDS)
        store = self.state.store
        return [*store.iterate_records(), *filter(None, map(store.get_record, keys))]

    def view_owner(self, owner):
        return self.state.view_owner(owner.provisioning.member, self.now_us)

    def merge_records(self, *records, age_s=None):
        """Merge one record a second. An `age_s` of None is unknown."""
        for record in records:
            self.timeline.advance(1)
            created_us = DISTANT_PAST_US if age_s is None else self.now_us - age_s * SECOND_US
            self.state.merge_record(record, created_us, self.now_us)
            self.sync_effects()

    def deliver_records(self, *records, age_s=None):
        """Merge `records`, and return the inbox entries since the last call."""
        self.merge_records(*records, age_s=age_s)
        return self.take_inbox_entries()

    def receive_frame(self, sender, records=(), row_forms=()):
        """Take `records`, and a row for each (owner, form); return whether that is accepted."""
        state, now_us = self.state, self.now_us
        if not sender.state.clock.is_set or sender.mesh_us < self.mesh_us:
            return False
        state.note_clock(sender.mesh_us, now_us)
        for record in records:
            created_us = sender.state.store.get_created_us(record)
            if created_us != DISTANT_PAST_US:
                created_us += sender.boot_us - self.boot_us
            for attachment in sender.state.list_attachments(record):
                state.merge_record(attachment, DISTANT_PAST_US, now_us)
            state.note_held_elsewhere(record)
            state.merge_record(record, created_us, now_us)
        rows = [sender.state.get_row(each.address, form, sender.now_us) for each, form in row_forms]
        state.merge_rows(rows, now_us)
        state.note_contact(sender.address, sender.context.session_id, now_us, now_us)
        self.sync_effects()
        return True

    def synchronize_clocks(self, other):
        for receiver, sender in ((self, other), (other, self), (self, other)):
            receiver.receive_frame(sender)

    def receive_all(self, sender):
        """Share a clock with `sender`, and take all its records and rows."""
        self.synchronize_clocks(sender)
        row_forms = [(node, Form.FULL) for node in self.timeline.nodes]
        assert self.receive_frame(sender, sender.list_records(), row_forms)

    def wait_with_relay(self, relay, duration_s, heard_nodes=()):
        """Stay in contact with a relay that lacks what this node does, and has `heard_nodes`."""
        for _ in range(duration_s // 10):
            self.timeline.advance(10)
            self.synchronize_clocks(relay)
            self.state.note_alive([each.address for each in heard_nodes], self.now_us, self.now_us)
            for sender in list(self.state.store.rings):
                for missing in self.state.list_missing_messages(sender, False):
                    self.state.note_lacked_elsewhere(missing, self.now_us)
        return self.take_inbox_entries()

    def create_liveness(self, now_us):
        """Return the liveness sets of a node that has relayed from its boot until `now_us`."""
        liveness = Liveness(self.context, self.state)
        for time_us in range(0, now_us, LIVENESS_STEP_US):
            liveness.compute_gains(time_us)
        return liveness

    def create_body(self, kind=SlotKind.TURN, now_us=0):
        slot = self.grid.find_next_slot(now_us + self.state.clock.offset_us)
        return self.framer.create_frame(self.grid.find_slot(kind, slot)).body

    def seal_items(self, slot, items, has_clock=True):
        frame = self.framer.create_frame(slot, has_clock)
        assert all(map(frame.body.add_item, items)), f"{items=} do not fit into {slot=}"
        return self.framer.create_transmission(frame, slot, ()).payload

    def seal_data(self, slot, data):
        """Authenticate `data` as a body, whatever its content and size."""
        header = Header(True, self.address, self.context.session_id, slot)
        return seal_frame(self.context.network.key, header, data)
