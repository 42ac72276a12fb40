"""A copy of a running `CellNode` that a test drives alone, on an idle channel."""

import contextlib
import copy
import io
import pickle
import random
from types import FunctionType

from cellmesh.protocol.access.slots import SlotGrid, get_slot_grid
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.node import CellNode
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.values import WriteRefusedError
from tests.support.protocol_stack import apply_records

MAX_FRAME_SIZE_BYTES = 255
MAX_TIMER_COUNT_PER_INSTANT = 1000


def get_clock_offset_us(node):
    """Return a `CellNode`'s mesh time minus its monotonic time."""
    return node._state.clock.offset_us


class DetachedNode:
    def __init__(self, mesh, index):
        host = mesh.get_host(index)
        self.provisioning = host.provisioning
        self.network = host.provisioning.network
        self.node = host.node
        self.now_us = host.clock.to_monotonic_us(mesh.now_us)
        self.records = dict(host.store.open())
        self.transmissions = []  # (mesh time, transmission)
        self._shared_objects = {}  # By id: what all copies share, because it is immutable.
        self.node = self.clone().node
        # A closure would be shared, and so refer to the original node.
        gossip = self.node._gossip
        gossip._repair._offer_record = gossip._records.offer_record

    @property
    def state(self):
        return self.node._state

    def clone(self):
        clone = copy.copy(self)
        clone.records, clone.transmissions = dict(self.records), []
        unpickler = pickle.Unpickler(io.BytesIO(self._serialize_node()))
        unpickler.persistent_load = self._shared_objects.__getitem__
        clone.node = unpickler.load()
        return clone

    def wait_for_slot(self, skip_count=0, kind=None):
        """Advance to the start of a later slot, and return its number."""
        grid, offset_us = get_slot_grid(self.network), get_clock_offset_us(self.node)
        slot = grid.find_next_slot(self.now_us + offset_us) + skip_count
        slot = slot if kind is None else grid.find_slot(kind, slot)
        self._advance_to(grid.get_start_us(slot) - offset_us)
        return slot

    def receive_frame(self, payload, rssi_dbm=-90):
        """Take a frame whose transmission is requested now, and advance to its end."""
        self._advance_to(self._get_arrival_us(payload))
        is_accepted = self.node.receive_frame(self.now_us, payload, rssi_dbm)
        self._apply_effects()
        return is_accepted

    def assert_ignored(self, payloads):
        """Require that each payload is counted, and that no other byte of the node changes."""
        clone, longest = self.clone(), bytes(MAX_FRAME_SIZE_BYTES)
        node = clone.node
        node.receive_frame(self._get_arrival_us(longest), longest, -90)  # Sets the node's time.
        rejected_count, state = node.rejected_frame_count, clone._serialize_node()
        for payload in payloads:
            assert not node.receive_frame(self._get_arrival_us(payload), payload, -90), payload
            assert node.rejected_frame_count == rejected_count + 1
            node.rejected_frame_count = rejected_count
        assert clone._serialize_node() == state

    def advance(self, duration_s):
        self._advance_to(self.now_us + int(duration_s * SECOND_US))

    def use_client_interface(self):
        """Read every owner and make every kind of write."""
        node, now_us = self.node, self.now_us
        members = [view.member for view in node.list_owners(now_us)]
        node.write_position(now_us, 45, now_us % 170)
        node.write_telemetry(now_us, now_us % 100, 20)
        node.write_status(now_us, str(now_us))
        node.send_message(now_us, "#all", "ok")
        with contextlib.suppress(WriteRefusedError):  # A walk-in's name or key may be invalid.
            node.send_message(now_us, members[-1].name, "ok")
        self._apply_effects()

    def reboot(self, seed=0):
        rng = random.Random(f"boot/{seed}")
        self.node = CellNode(BootContext(self.provisioning, dict(self.records), rng, 0, {}))
        self.now_us = 0
        self._apply_effects()

    def _get_arrival_us(self, payload):
        radio = self.network.radio
        return self.now_us + radio.turnaround_us + radio.airtime_us[len(payload)]

    def _advance_to(self, end_us):
        timer_count = 0
        while (due_us := self.node.next_deadline_us) < end_us:
            timer_count = timer_count + 1 if due_us <= self.now_us else 0
            assert timer_count < MAX_TIMER_COUNT_PER_INSTANT, "the deadline does not advance"
            self.now_us = max(self.now_us, due_us)
            self.node.handle_timer(self.now_us)
            self._apply_effects()
        self.now_us = end_us

    def _apply_effects(self):
        if (effects := self.node.take_effects()) is None:
            return
        apply_records(self.records, effects)
        if (transmission := effects.transmission) is not None:
            assert len(transmission.payload) <= MAX_FRAME_SIZE_BYTES
            assert sum(transmission.purpose_sizes_bytes.values()) == len(transmission.payload)
            self.transmissions.append((self.now_us + get_clock_offset_us(self.node), transmission))

    def _share_object(self, value):
        if not isinstance(value, Network | SlotGrid | FunctionType):
            return None
        self._shared_objects[id(value)] = value
        return id(value)

    def _serialize_node(self):
        pickler = pickle.Pickler(buffer := io.BytesIO())
        pickler.dispatch_table = {type({}.keys()): lambda keys: (frozenset, (tuple(keys),))}
        pickler.persistent_id = self._share_object
        pickler.dump(self.node)
        return buffer.getvalue()
