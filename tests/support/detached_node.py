"""A copy of a running `CellNode` that a test drives alone, on an idle channel."""

import contextlib
import copy
import io
import pickle
import random
from types import FunctionType

from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.node import CellNode
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.values import WriteRefusedError
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES

MAX_TIMER_COUNT_PER_INSTANT = 1000


def _is_sensing(node):
    return node._access.get_deadline_us() == NEVER_US


class DetachedNode:
    def __init__(self, mesh, index):
        mesh.wait_until(lambda: not _is_sensing(mesh.get_node(index)), 10, step_s=0.05)
        host = mesh.get_host(index)
        self.provisioning = host.provisioning
        self.network = host.provisioning.network
        self.node = host.node
        self.now_us = host.clock.to_monotonic_us(mesh.now_us)
        self.records = dict(host.store.open())
        self.payloads = []  # What the node has transmitted.
        self._options = mesh.setup.options
        self._sense_end_us = None
        self._shared_objects = {}  # By id: what all copies share, because it is immutable.
        self.node = self.clone().node

    def clone(self):
        clone = copy.copy(self)
        clone.records, clone.payloads = dict(self.records), []
        unpickler = pickle.Unpickler(io.BytesIO(self._serialize_node()))
        unpickler.persistent_load = self._shared_objects.__getitem__
        clone.node = unpickler.load()
        return clone

    def receive_frame(self, payload, rssi_dbm=-90):
        is_accepted = self.node.receive_frame(self.now_us, payload, rssi_dbm)
        self._apply_effects()
        return is_accepted

    def assert_ignored(self, payloads):
        """Require that each payload is counted, and that no other byte of the node changes."""
        self.receive_frame(b"\0")  # Brings the node's clock up to date.
        rejected_count, state = self.node.rejected_frame_count, self._serialize_node()
        for payload in payloads:
            assert not self.node.receive_frame(self.now_us, payload, -90), payload.hex()
            assert self.node.rejected_frame_count == rejected_count + 1
            self.node.rejected_frame_count = rejected_count
        assert self._serialize_node() == state

    def advance(self, duration_s):
        end_us = self.now_us + int(duration_s * SECOND_US)
        timer_count = 0
        while (due_us := min(self.node.next_deadline_us, self._sense_end_us or end_us)) < end_us:
            timer_count = timer_count + 1 if due_us <= self.now_us else 0
            assert timer_count < MAX_TIMER_COUNT_PER_INSTANT, "the deadline does not advance"
            self.now_us = max(self.now_us, due_us)
            if due_us == self._sense_end_us:
                self._sense_end_us = None
                self.node.handle_carrier_sense(self.now_us, False)
            else:
                self.node.handle_timer(self.now_us)
            self._apply_effects()
        self.now_us = end_us

    def use_client_interface(self):
        """Read every owner and make every kind of write."""
        node, now_us = self.node, self.now_us
        members = [view.member for view in node.list_owners(now_us)]
        node.write_position(now_us, 45, now_us % 170)
        node.write_telemetry(now_us, now_us % 100, 20)
        node.write_status(now_us, str(now_us))
        for recipient in ("#all", members[-1].name):
            with contextlib.suppress(WriteRefusedError):
                node.send_message(now_us, recipient, "ok")
        self._apply_effects()

    def reboot(self, seed=0):
        boot = BootContext(
            self.provisioning, dict(self.records), random.Random(seed), 0, self._options
        )
        self.node, self.now_us, self._sense_end_us = CellNode(boot), 0, None
        self._apply_effects()

    def _apply_effects(self):
        if (effects := self.node.take_effects()) is None:
            return
        for record in effects.records:
            self.records[record.key] = record.value
            if record.value is None:
                del self.records[record.key]
        if effects.sense_carrier:
            self._sense_end_us = self.now_us + self.network.radio.carrier_sense_us
        if effects.transmission is not None:
            payload = effects.transmission.payload
            assert len(payload) <= MAX_FRAME_SIZE_BYTES
            assert sum(effects.transmission.purpose_sizes_bytes.values()) == len(payload)
            self.payloads.append(payload)

    def _share_object(self, value):
        if not isinstance(value, Network | FunctionType):
            return None
        self._shared_objects[id(value)] = value
        return id(value)

    def _serialize_node(self):
        pickler = pickle.Pickler(buffer := io.BytesIO())
        pickler.persistent_id = self._share_object
        pickler.dump(self.node)
        return buffer.getvalue()
