"""The layers of one node below gossip, which a test drives without a channel."""

import random

from cellmesh.protocol.access.slots import get_slot_grid
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.migration import migrate_records
from cellmesh.protocol.state import ReplicatedState
from cellmesh.protocol.wire.envelope import Envelope, HeaderForm


def apply_records(records, effects):
    for record in effects.records:
        if record.value is None:
            records.pop(record.key, None)
        else:
            records[record.key] = record.value


class ProtocolStack:
    def __init__(self, provisioning, records=(), rng=None):
        self.records = dict(records)
        self.now_us = 0
        self._rng = rng or random.Random(provisioning.member.address)
        self.context = NodeContext(BootContext(provisioning, dict(records), self._rng, 0, {}))
        migrate_records(self.context)
        self.clock = MeshClock(self.context)
        self.state = ReplicatedState(self.context, self.clock)
        self.grid = get_slot_grid(provisioning.network)
        self.envelope = Envelope(self.context, self.grid, self.clock, self.state)
        self.boot_events = self.take_events()

    @property
    def session(self):
        return self.state.owner.session

    def boot_successor(self, records=None):
        """Return the next boot, from `records` or else from the synced disk."""
        self.take_events()
        records = self.records if records is None else records
        return ProtocolStack(self.context.provisioning, records, self._rng)

    def take_events(self):
        """Sync the pending records, and return the pending events."""
        if (effects := self.context.take_effects()) is None:
            return []
        apply_records(self.records, effects)
        return effects.events

    def send_message(self, recipient, text):
        return self.state.store.get_message(self.state.send_message(self.now_us, recipient, text))

    def merge_entries(self, *entries, created_us=0):
        """Merge one entry a second, and return the events."""
        for entry in entries:
            self.now_us += SECOND_US
            self.state.merge_entry(entry, created_us, self.now_us)
        return self.take_events()

    def seal_items(self, slot, items, form=HeaderForm.WITH_CLOCK):
        body = self.envelope.create_body(form, slot)
        assert all(map(body.add_item, items)), f"{items=} do not fit into {slot=}"
        return self.envelope.seal_frame(form, slot, body, ()).payload

    def seal_data(self, slot, data):
        """Authenticate `data` as a body, whatever its content and size."""
        body = self.envelope.create_body(HeaderForm.WITH_CLOCK, slot)
        body.writer.write_bytes(data)
        return self.envelope.seal_frame(HeaderForm.WITH_CLOCK, slot, body, ()).payload
