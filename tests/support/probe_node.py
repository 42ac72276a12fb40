"""A protocol for testing hosts and runners, and small scenarios to run it on."""

import hashlib
from dataclasses import replace

from cellmesh.protocol.effects import (
    CellStored,
    Effects,
    Purpose,
    SessionStarted,
    ShutdownCompleted,
    StoreRecord,
    Transmission,
)
from cellmesh.protocol.provisioning import NodeKind as ProvisionedKind
from cellmesh.protocol.values import (
    CellCopy,
    CellKind,
    MessageId,
    pack_position,
    pack_telemetry,
    validate_text,
)
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings

NEVER_US = 1 << 62


class PassiveNode:
    """Logs its inputs and stores its writes. It uses the radio only when a test tells it to."""

    reaction_delay_us = 0
    rejected_frame_count = 0

    def __init__(self, context):
        if context.options:
            raise ValueError(f"unknown options {sorted(context.options)}")
        self.context = context
        self.address = context.provisioning.member.address
        self.session_id = context.rng.getrandbits(32)
        self.epoch = int(context.stored_records.get("epoch", b"0")) + 1
        self.inputs = []
        self.next_deadline_us = NEVER_US
        self.timer_effects = []
        self.sequence = 0
        self.effects = Effects(
            records=[StoreRecord("epoch", b"%d" % self.epoch)],
            events=[SessionStarted(self.epoch, self.session_id)],
        )

    def log_input(self, *fields):
        self.inputs.append(fields)

    def take_effects(self):
        effects, self.effects = self.effects, None
        return effects

    def handle_timer(self, now_us):
        self.log_input("timer", now_us)
        self.effects = self.timer_effects.pop(0) if self.timer_effects else None
        self.next_deadline_us = now_us if self.timer_effects else NEVER_US

    def handle_carrier_sense(self, now_us, is_busy):
        self.log_input("carrier_sense", now_us, is_busy)

    def receive_frame(self, arrival_us, payload, rssi_dbm):
        self.log_input("frame", arrival_us, payload, rssi_dbm)
        return True

    def store_cell(self, now_us, kind, value):
        self.log_input("write", now_us, kind, value)
        self.sequence += 1
        copy = CellCopy(self.address, kind, self.epoch, self.session_id, self.sequence, value)
        record = StoreRecord(f"cell/{kind}", str(value).encode(), copy)
        self.effects = Effects(records=[record], events=[CellStored(copy)])
        return copy

    def write_position(self, now_us, latitude, longitude):
        return self.store_cell(now_us, CellKind.POSITION, pack_position(latitude, longitude))

    def write_telemetry(self, now_us, battery_percent, temperature_c):
        value = pack_telemetry(battery_percent, temperature_c)
        return self.store_cell(now_us, CellKind.TELEMETRY, value)

    def write_status(self, now_us, text):
        validate_text("status", text, 32)
        return self.store_cell(now_us, CellKind.STATUS, text)

    def send_message(self, now_us, recipient, text):
        self.log_input("send", now_us, recipient, text)
        self.sequence += 1
        message_id = MessageId(self.address, self.session_id, self.sequence)
        self.effects = Effects(records=[StoreRecord("message", text.encode(), message_id)])
        return message_id

    def begin_shutdown(self, now_us):
        self.log_input("shutdown", now_us)

    def list_owners(self, now_us):
        return []

    def get_owner(self, now_us, address):
        return None


class ChaoticNode(PassiveNode):
    """Derives each action from a hash of all its inputs, so any difference in them spreads."""

    def __init__(self, context):
        super().__init__(context)
        is_repeater = context.provisioning.member.kind is ProvisionedKind.REPEATER
        self.min_reaction_us = 3_000 if is_repeater else 900_000
        self.reaction_delay_us = self.min_reaction_us
        self.digest = repr((context.stored_records, context.wall_clock_s)).encode()
        self.next_deadline_us = context.rng.randrange(1_000_000)
        self.is_sensing = False
        self.is_shutting_down = False

    def log_input(self, *fields):
        self.digest = hashlib.sha256(self.digest + repr(fields).encode()).digest()

    def handle_timer(self, now_us):
        self.log_input("timer", now_us)
        self.next_deadline_us = now_us + 3_000_000 + 40_000 * self.digest[0]
        if self.digest[1] < 64:
            self.transmit()
        elif not self.is_sensing:
            self.is_sensing = True
            self.effects = Effects(sense_carrier=True)

    def handle_carrier_sense(self, now_us, is_busy):
        self.log_input("carrier_sense", now_us, is_busy)
        self.is_sensing = False
        if not is_busy:
            self.transmit()

    def transmit(self):
        records = [StoreRecord("digest", self.digest)] if self.digest[2] < 128 else []
        transmission = create_transmission(self.digest[: 1 + self.digest[3] % 32])
        self.effects = Effects(records=records, transmission=transmission)

    def receive_frame(self, arrival_us, payload, rssi_dbm):
        self.log_input("frame", arrival_us, payload, rssi_dbm)
        if self.digest[0] < 24:
            self.next_deadline_us = min(self.next_deadline_us, arrival_us + self.min_reaction_us)
        if self.is_shutting_down:
            self.effects = Effects(events=[ShutdownCompleted()])
        elif self.digest[1] < 64:
            self.effects = Effects(records=[StoreRecord("digest", self.digest)])
        return self.digest[2] < 200

    def store_cell(self, now_us, kind, value):
        copy = super().store_cell(now_us, kind, value)
        if self.digest[0] < 64:
            self.next_deadline_us = now_us
        return copy

    def begin_shutdown(self, now_us):
        self.log_input("shutdown", now_us)
        self.is_shutting_down = True


def create_transmission(payload):
    return Transmission(payload, 20, {Purpose.OVERHEAD: len(payload)})


def create_line_scenario(node_count, spacing_m=100, events=(), messages=(), **settings):
    """Return nodes n0, n1, ... from south to north. Every fifth is a repeater."""
    nodes = [
        Node(
            f"n{index}",
            NodeKind.HANDHELD,
            40 + index * spacing_m / 111_195,
            -120,
            1.5,
            22,
            ("#all",),
        )
        for index in range(node_count)
    ]
    nodes[4::5] = [
        replace(node, kind=NodeKind.REPEATER, antenna_height_m=15, channels=())
        for node in nodes[4::5]
    ]
    settings = Settings(**{"warmup_s": 0, "duration_s": 200, **settings})
    return Scenario("line", settings, tuple(nodes), tuple(messages), tuple(events))
